//! Which directories machines share, found by leaving marks in them, and whether the store can be written.

use super::dialogue::{Disk, Plan};
use super::findings::{Findings, Topic};
use super::sizing::State;
use bytesize::ByteSize;
use regrow_job::{Description, JobDir};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::Instant;

/// Enough to time a disk roughly.
const TRIAL: usize = 8 << 20;
/// For the job's output and the daemons' logs.
const LEAST_ROOM: u64 = 16 << 20;

/// A file that is removed when this is dropped.
pub struct Mark(PathBuf);

impl Mark {
    pub fn leave(directory: &Path, id: u64, name: &str, text: &str) -> io::Result<Mark> {
        let path = directory.join(format!("{}{name}", prefix(id)));
        let mut file = File::create_new(&path)?;
        let mark = Mark(path);
        file.write_all(text.as_bytes())?;
        file.sync_all().map(|()| mark)
    }

    pub fn path(&self) -> &Path {
        &self.0
    }
}

impl Drop for Mark {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.0);
    }
}

pub fn mark_job_directory(
    job: &Description,
    path: &Path,
    state: State,
    findings: &mut Findings,
) -> Option<Mark> {
    let (shown, directory) = (path.display(), nearest_existing(path));
    findings.pass(Topic::Files);
    if let Err(refusal) = JobDir::check_place(path) {
        findings.fatal(Topic::Files, refusal.to_string());
    }
    let (free, archive) = (free(directory), u64::from(job.ranks) * state.bytes);
    let needed =
        LEAST_ROOM + archive * if job.archive_every.is_some() { u64::from(job.keep_archives) + 1 } else { 0 };
    let lacking = |what, bytes| {
        let (free, bytes) = (ByteSize(free), ByteSize(bytes));
        format!(
            "{shown} has room for {free}, and {what} {bytes} or more. Make room, or name another with --job."
        )
    };
    if free < needed {
        findings.fatal(Topic::Files, lacking("the job's output and archives need", needed));
    } else if free < archive {
        findings.warn(Topic::Files, lacking("`regrow stop` needs", archive));
    }
    let failed = |cause: &_| {
        findings.fatal(
            Topic::Files,
            format!("cannot make the job directory {shown}: {cause}. Name another with --job."),
        );
    };
    Mark::leave(directory, job.id, "job", "").inspect_err(failed).ok()
}

pub fn look_for_marks(Plan { job, job_mark, cwd_marks }: &Plan, findings: &mut Findings) {
    if let Some(directory) =
        job_mark.as_ref().filter(|mark| !regrow_nfs::exists(mark)).and_then(|mark| mark.parent())
    {
        let text = format!(
            "it does not share {}, where the job directory would be. Put that on a shared file system with --job.",
            directory.display()
        );
        findings.fatal(Topic::Files, text);
    }
    job.working_directories().into_iter().for_each(|it| check_working_directory(it, cwd_marks, findings));
}

fn check_working_directory(directory: &Path, marks: &[PathBuf], findings: &mut Findings) {
    let cwd = directory.display();
    if !directory.is_dir() {
        findings.fatal(
            Topic::Files,
            format!("it has no {cwd} for the ranks to start in. Name another with --cwd."),
        );
    } else if marks.iter().any(|mark| mark.parent() == Some(directory) && !regrow_nfs::exists(mark)) {
        let text = format!(
            "it has a {cwd} of its own. Files that ranks write there are lost with it, and the job halts if it \
             needs them. Work on a shared file system."
        );
        findings.warn(Topic::Files, text);
    }
}

pub fn try_store(
    job: &Description,
    name: &str,
    computer: &str,
    findings: &mut Findings,
) -> Option<(Disk, Mark)> {
    let directory = nearest_existing(&job.store);
    if directory == job.store
        && let Err(refusal) = regrow_job::claim_store(directory)
    {
        findings.fatal(Topic::Store, refusal.to_string());
        return None;
    }
    let own = job.store_of(name, None);
    if let Err(cause) = regrow_vault::Vault::check(&own) {
        let text = format!("cannot use the store {}: {cause}. Choose another with --store.", own.display());
        findings.fatal(Topic::Store, text);
        return None;
    }
    let attempt = || {
        let mark = Mark::leave(directory, job.id, &format!("store-{name}"), computer)?;
        let (free, mut file) = (free(directory), tempfile::tempfile_in(directory)?);
        // Zeros might never reach a disk that compresses.
        let mut bytes = vec![0; TRIAL];
        getrandom::fill(&mut bytes).map_err(|cause| io::Error::other(cause.to_string()))?;
        let began = Instant::now();
        file.write_all(&bytes)?;
        file.sync_all()?;
        let rate = (TRIAL as f64 / began.elapsed().as_secs_f64()) as u64;
        let is_in_memory = rustix::fs::statfs(directory)?.f_type == libc::TMPFS_MAGIC;
        io::Result::Ok((Disk { free, is_in_memory, rate }, mark))
    };
    let failed = |cause: &_| {
        let text = format!(
            "cannot write and sync a file in {}: {cause}. Checkpoints are kept there; choose another with --store.",
            directory.display()
        );
        findings.fatal(Topic::Store, text);
    };
    attempt().inspect_err(failed).ok()
}

/// Call once every examiner has left its mark.
pub fn look_for_sharers(own: &Mark, id: u64, computer: &str, findings: &mut Findings) {
    let directory = own.path().parent().expect("a mark is in a directory");
    let (entries, prefix) =
        (regrow_nfs::read_dir(directory).into_iter().flatten().flatten(), prefix(id) + "store-");
    let mut marks = entries.filter(|entry| entry.file_name().to_string_lossy().starts_with(&prefix));
    if marks.any(|mark| regrow_nfs::read_to_string(mark.path()).is_ok_and(|other| other != computer)) {
        let text = format!(
            "other computers see {} too. All copies of a checkpoint would be on one file server, and all would \
             wait for it. Name a disk of each machine's own with --store.",
            directory.display()
        );
        findings.warn(Topic::Store, text);
    }
}

fn prefix(id: u64) -> String {
    format!(".regrow-doctor-{id:016x}-")
}

/// The doctor makes no directory, so it tries the one that the job would make its own in.
fn nearest_existing(path: &Path) -> &Path {
    path.ancestors().find(|path| regrow_nfs::exists(path)).unwrap_or(path)
}

fn free(directory: &Path) -> u64 {
    rustix::fs::statvfs(directory).map_or(0, |system| system.f_bavail.saturating_mul(system.f_frsize))
}
