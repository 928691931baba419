//! A *stamp* is a witness, outside the job directory, of how far the job has got. The job directory lists each first.
//! So if it meets one that it does not know, it has been put back in time, or a copy of it has run.
//!
//! ```text
//! user.regrow.ID              an extended attribute of a directory in which the job works, with the time of a stamp
//! user.regrow.ID.2            the same from one of the first voters of a leg that has no launcher
//! .regrow-stamps-UID/ID       a file with the same, where the job's first directory takes no attribute, or has many
//! JOB/stamps/TIME             a stamp that this job directory knows
//! ```

use crate::{Changed, Error, Undo, directory};
use rustix::fs::{self, AtFlags, CWD, XattrFlags};
use std::collections::BTreeSet;
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

pub(crate) const ATTRIBUTE: &str = "user.regrow.";
const HIDDEN: &str = ".regrow-stamps-";
const STAMPS: &str = "stamps";
/// Leaves the user room in the one block that ext4 has for a directory's attributes.
const MOST_ATTRIBUTES: usize = 40;

/// Nanoseconds since 1970.
pub(crate) type Stamp = u64;

pub(crate) fn is_hidden(name: &[u8]) -> bool {
    name.starts_with(HIDDEN.as_bytes())
}

fn hidden_in(directory: &Path) -> PathBuf {
    directory.join(format!("{HIDDEN}{}", rustix::process::geteuid().as_raw()))
}

fn parse(text: &[u8]) -> Option<Stamp> {
    str::from_utf8(text).ok()?.parse().ok()
}

fn attributes(directory: &Path) -> Vec<String> {
    let mut names = vec![0; 1 << 16];
    let len = fs::listxattr(directory, &mut names).unwrap_or(0);
    let names = names[..len].split(|&byte| byte == 0);
    names.filter_map(|it| Some(str::from_utf8(it).ok()?.strip_prefix(ATTRIBUTE)?.into())).collect()
}

/// The stamps of `directory` whose names are wanted.
fn read(directory: &Path, is_wanted: impl Fn(&str) -> bool) -> io::Result<Vec<Stamp>> {
    // An NFS client drops the attributes that it has cached once it sees that the directory has changed.
    crate::recording::refresh(directory)?;
    let mut stamps = Vec::new();
    for name in attributes(directory).into_iter().filter(|it| is_wanted(it)) {
        let mut value = [0; 32];
        let len = fs::getxattr(directory, format!("{ATTRIBUTE}{name}"), &mut value)?;
        stamps.extend(parse(&value[..len]));
    }
    let names = crate::recording::found(directory::list(&hidden_in(directory)))?.unwrap_or_default();
    for name in names.iter().filter_map(|it| str::from_utf8(it).ok()).filter(|it| is_wanted(it)) {
        stamps.extend(parse(&regrow_nfs::read(hidden_in(directory).join(name))?));
    }
    Ok(stamps)
}

fn write(directory: &Path, name: &str, stamp: Stamp, may_add_name: bool) -> io::Result<()> {
    let (others, text) = (attributes(directory), stamp.to_string());
    if (others.len() < MOST_ATTRIBUTES || others.iter().any(|it| it == name))
        && fs::setxattr(directory, format!("{ATTRIBUTE}{name}"), text.as_bytes(), XattrFlags::empty()).is_ok()
    {
        return Ok(directory::sync(directory)?);
    } else if !may_add_name {
        return Err(ErrorKind::Unsupported.into());
    }
    let (hidden, draft) = (hidden_in(directory), format!("draft-{name}"));
    directory::make(&hidden)?;
    let mut file = std::fs::File::create(hidden.join(&draft))?;
    file.write_all(text.as_bytes()).and_then(|()| file.sync_all())?;
    std::fs::rename(hidden.join(draft), hidden.join(name))?;
    Ok(directory::sync(&hidden).and_then(|()| directory::sync(directory))?)
}

fn is_of(job: u64) -> impl Fn(&str) -> bool {
    move |name| name.split('.').next() == Some(&format!("{job:x}"))
}

impl Undo {
    pub(crate) fn working_directories(&self) -> impl Iterator<Item = PathBuf> {
        self.places.iter().filter(|(_, is_cwd)| *is_cwd).map(|(path, _)| path.clone())
    }

    /// Takes the stamps that a working directory does not.
    fn around_job(&self) -> PathBuf {
        self.job.join("..")
    }

    pub(crate) fn known_stamps(&self) -> Result<BTreeSet<Stamp>, Error> {
        let path = self.job.join(STAMPS);
        Ok(directory::list(&path)
            .map_err(Error::io("read", path))?
            .iter()
            .filter_map(|it| parse(it))
            .collect())
    }

    fn unknown_stamps(
        &self,
        directories: &BTreeSet<PathBuf>,
        is_wanted: impl Fn(&str) -> bool,
    ) -> Result<BTreeSet<Stamp>, Error> {
        let mut found = BTreeSet::new();
        for path in directories.iter().chain([&self.around_job()]) {
            found.extend(read(path, &is_wanted).map_err(Error::io("read the stamps of", path))?);
        }
        Ok(&found - &self.known_stamps()?)
    }

    pub(crate) fn has_unknown_stamps(
        &self,
        job: u64,
        directories: &BTreeSet<PathBuf>,
    ) -> Result<bool, Error> {
        Ok(!self.unknown_stamps(directories, is_of(job))?.is_empty())
    }

    fn list_stamps(&self, stamps: impl IntoIterator<Item = Stamp>) -> Result<(), Error> {
        let path = self.job.join(STAMPS);
        let list = || {
            directory::make(&path)?;
            stamps
                .into_iter()
                .try_for_each(|it| std::fs::File::create(path.join(it.to_string())).map(drop))?;
            io::Result::Ok(directory::sync(&path).and_then(|()| directory::sync(&self.job))?)
        };
        list().map_err(Error::io("write in", &path))
    }

    /// With `is_quiet` no rank is running, so the directories can be given their times of modification back.
    fn put_stamp(&self, name: &str, directories: &BTreeSet<PathBuf>, is_quiet: bool) -> Result<(), Error> {
        let stamp = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as Stamp;
        self.list_stamps([stamp])?;
        let (around_job, mut times) = (self.around_job(), Vec::new());
        let mut put = |path: &PathBuf| {
            let status = || fs::statx(CWD, path, AtFlags::STATX_FORCE_SYNC, Changed::FIELDS);
            let before = status()?;
            // A program may count the names in its other directories, or remove those.
            write(
                path,
                name,
                stamp,
                *path == around_job || self.working_directories().any(|it| it == *path),
            )?;
            let modified = (before.stx_mtime.tv_sec, before.stx_mtime.tv_nsec);
            if is_quiet && status().is_ok_and(|it| (it.stx_mtime.tv_sec, it.stx_mtime.tv_nsec) != modified) {
                crate::attributes::set_modified(path, modified);
            }
            times.push((path.clone(), Changed::of(&before)));
            io::Result::Ok(())
        };
        let unstamped = Vec::from_iter(directories.iter().filter(|it| put(it).is_err()));
        if let Some(cwd) = self.working_directories().find(|it| unstamped.contains(&it)) {
            put(&around_job).map_err(|cause| Error::Unstamped { cwd, cause })?;
        }
        match self.note_times(times.iter().map(|(path, time)| (path.as_path(), *time))) {
            // A job that has had no archive is shown no earlier times.
            Err(errno) if io::Error::from(errno).kind() == ErrorKind::NotFound => Ok(()),
            noted => noted.map_err(Error::io("write in", &self.directory)),
        }
    }

    /// For a resume that has put the files back, and so answers for every stamp that is there. `job` is its id.
    pub(crate) fn stamp_anew(&self, job: u64, directories: &BTreeSet<PathBuf>) -> Result<(), Error> {
        self.list_stamps(self.unknown_stamps(directories, is_of(job))?)?;
        self.put_stamp(&format!("{job:x}"), directories, true)
    }

    /// Call when a job that has archives has got further. A stamp that the job directory does not know stays.
    pub fn renew_stamp(&self, job: u64) -> Result<(), Error> {
        let (name, directories) = (format!("{job:x}"), self.working_directories().collect());
        match self.unknown_stamps(&directories, |it| it == name)?.is_empty() {
            true => self.put_stamp(&name, &directories, false),
            false => Ok(()),
        }
    }

    /// For the first voter of this `number`, before it starts a leg. False if that has happened before, or the job has
    /// got further, and this job directory does not know it.
    pub fn stamp_vote(&self, job: u64, number: usize) -> Result<bool, Error> {
        let (own, directories) = (format!("{job:x}.{number}"), self.working_directories().collect());
        if !self.unknown_stamps(&directories, |it| it == own || it == format!("{job:x}"))?.is_empty() {
            return Ok(false);
        }
        self.put_stamp(&own, &directories, false).map(|()| true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_directory_in_which_the_job_was_started_gets_a_hidden_one() {
        let top = tempfile::tempdir().unwrap();
        let [job, cwd, out] = ["job", "cwd", "out"].map(|name| top.path().canonicalize().unwrap().join(name));
        for path in [&job, &cwd, &out] {
            std::fs::create_dir(path).unwrap();
            for number in 0..MOST_ATTRIBUTES {
                let _ = fs::setxattr(path, format!("{ATTRIBUTE}x{number}"), b"", XattrFlags::empty());
            }
        }
        Undo::in_job(&job).working_in(&cwd, None).stamp_anew(7, &[cwd.clone(), out.clone()].into()).unwrap();
        assert_eq!([cwd, out].map(|it| hidden_in(&it).exists()), [true, false]);
    }
}
