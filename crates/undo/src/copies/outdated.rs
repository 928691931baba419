//! A job directory may be older than the job's files: a snapshot has put it back, or its copy has run while it was away.
//! Nothing within it can show that, but a [stamp](crate::stamps) that it does not know can.

use super::restored::digest_if_small;
use crate::copies::{AtCut, OpenFile};
use crate::rollback::past::identify;
use crate::search::MOST_ENTRIES;
use crate::{Error, Undo, as_path, stamps};
use std::collections::{BTreeSet, VecDeque};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

impl Undo {
    fn directories_of(&self, files: &[OpenFile]) -> BTreeSet<PathBuf> {
        let used = files.iter().filter_map(|file| match file.needed {
            None => Some(as_path(&file.path)),
            Some(_) => as_path(&file.path).parent().filter(|_| file.is_output()),
        });
        used.map(PathBuf::from).chain(self.working_directories()).filter(|it| it.is_absolute()).collect()
    }

    /// Call once the files are back. `job` is its id.
    pub fn stamp(&self, job: u64, files: &[OpenFile]) -> Result<(), Error> {
        self.stamp_anew(job, &self.directories_of(files))
    }

    /// Refuses if the job has changed the files at a time of which this job directory knows nothing. The archive is of that `time`.
    pub fn check_stamps(&self, job: u64, time: SystemTime, files: &[OpenFile]) -> Result<(), Error> {
        let directories = self.directories_of(files);
        if !self.has_unknown_stamps(job, &directories)? {
            return Ok(());
        }
        let known = self.known_stamps()?.last().map(|&it| SystemTime::UNIX_EPOCH + Duration::from_nanos(it));
        let began = known.unwrap_or(time);
        // That leg may have worked on copies, or the files may have been restored since. New ones may be anybody's.
        let is_later =
            |path: &Path| regrow_nfs::metadata(path).and_then(|it| it.modified()).is_ok_and(|it| it > began);
        let outputs = files.iter().filter(|it| it.is_output()).map(|it| (it, as_path(&it.path)));
        // A restore may give them new times.
        if outputs
            .clone()
            .any(|(it, path)| it.digest.is_some() && is_later(path) && it.digest == digest_if_small(path))
        {
            return Ok(());
        }
        let outputs = BTreeSet::from_iter(outputs.filter(|(it, path)| self.is_at(it, path)).map(|it| it.1));
        let (logs, mut findings) = (self.common_logs()?, BTreeSet::new());
        for path in outputs.iter().map(PathBuf::from).chain(self.all_under(directories)) {
            let Ok(status) = regrow_nfs::symlink_metadata(&path) else { continue };
            if status.is_file()
                && is_later(&path)
                && (outputs.contains(&*path) || status.created().ok().is_none_or(|it| it <= time))
                && identify(path.as_os_str().as_bytes())?.is_some_and(|(_, id)| !logs.contains(&id))
            {
                findings.insert(format!(
                    "{} has changed, and the job has run further than it knows",
                    path.display()
                ));
            }
        }
        if findings.is_empty() { Ok(()) } else { Err(Error::Outdated(findings)) }
    }

    /// The files, the nearest first. The job directory is left out, and so is any copy of it.
    fn all_under(&self, tops: BTreeSet<PathBuf>) -> Vec<PathBuf> {
        let (mut files, mut seen, mut left) = (Vec::new(), 0, VecDeque::from_iter(tops.iter().cloned()));
        let is_job = |it: &Path| regrow_nfs::exists(it.join("undo").join(super::TOKEN));
        while let Some(directory) = left.pop_front().filter(|_| seen < MOST_ENTRIES) {
            for entry in regrow_nfs::read_dir(&directory).into_iter().flatten().flatten() {
                seen += 1;
                match (entry.file_type(), entry.path()) {
                    _ if stamps::is_hidden(entry.file_name().as_bytes()) => {}
                    (Ok(kind), path) if kind.is_file() => files.push(path),
                    (Ok(kind), path) if kind.is_dir() && !tops.contains(&path) && !is_job(&path) => {
                        left.push_back(path);
                    }
                    _ => {}
                }
            }
        }
        files
    }

    /// Refuses if an open output has changed its length since archive `cut`, and there is no record of it.
    pub(super) fn check_outputs(&self, cut: u64, files: &[OpenFile]) -> Result<(), Error> {
        let (mut changed, logs) = (Vec::new(), self.common_logs()?);
        for file in files.iter().filter(|it| it.is_output() && !logs.contains(&it.id)) {
            let (AtCut::File { len }, path) = (file.after_cut, self.job.join(as_path(&file.path))) else {
                continue;
            };
            if identify(path.as_os_str().as_bytes())?.is_some_and(|(_, id)| id == file.id)
                && regrow_nfs::metadata(&path).is_ok_and(|it| it.len() != len)
            {
                changed.push((file.id, path));
            }
        }
        if let Some(past) = if changed.is_empty() { None } else { self.past_at(cut)? } {
            let recorded = past.changed_files();
            changed.retain(|(id, _)| !recorded.contains(id));
        }
        let finding =
            |(_, path): &(_, PathBuf)| format!("it has no record of a change to {}", path.display());
        if changed.is_empty() { Ok(()) } else { Err(Error::Outdated(changed.iter().map(finding).collect())) }
    }
}
