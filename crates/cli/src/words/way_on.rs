//! The sentence that says how to go on with a job that has ended early.

use crate::words::units;
use jiff::Zoned;
use regrow_job::JobDir;
use regrow_protocol::Rank;
use regrow_protocol::roster::{Archived, End};
use std::fs::DirEntry;

/// The end's report, and after it the way on. If the program itself ended the job, that is at most a core file.
pub fn after(end: &End, is_stopped: bool, job: &JobDir) -> String {
    let way_on = match end.halted || is_stopped {
        true => Some(after_failure(job)),
        false if is_interruption(end) => from_archive(job),
        false => (end.code > 128).then(|| after_crash(job)).flatten(),
    };
    way_on.map_or_else(|| end.report.clone(), |way_on| format!("{} {way_on}", end.report))
}

/// Whether a signal to `regrow run` ended the job.
pub fn is_interruption(end: &End) -> bool {
    end.code > 128 && end.report.starts_with("interrupted")
}

pub fn after_failure(job: &JobDir) -> String {
    if job.is_replaced() {
        return format!("Another job has been started in {} since.", job.path().display());
    } else if job.is_superseded().unwrap_or(false) {
        return format!(
            "The job has been resumed since. Watch it with: regrow attach {}",
            job.path().display()
        );
    }
    if job.committed_end().is_some_and(|end| end.code == 0) && job.last_exit_record().is_none() {
        return "One machine's farewell says that it ended with code 0, so do not run it again. The rest of that record, in its views/, is damaged or cannot be read.".into();
    }
    // The server may go or come back between two looks.
    let before = job.check_archives_are_readable();
    from_archive(job).unwrap_or_else(|| match before.and_then(|()| job.check_archives_are_readable()) {
        Ok(()) => "There is no archive to go on from, so the job must be started again. --archive-every writes them.".into(),
        Err(cause) => format!(
            "Its archives cannot be read just now: {cause}. Keep the job directory, and when they can be, go on with: regrow resume {}",
            job.path().display()
        ),
    })
}

/// Whether a job that has ended has an archive to go on from, or a core file that its last words name.
pub fn needs_directory(job: &JobDir) -> bool {
    let last = job.last_exit_record();
    let is_done = last.as_ref().is_some_and(|it| it.end.code == 0 && !it.view.roster.has_ended_early());
    job.was_archived() && !is_done || last.is_some_and(|it| it.end.code > 128) && after_crash(job).is_some()
}

fn after_crash(job: &JobDir) -> Option<String> {
    let directory = job.leg_path().join("crash");
    let core = |entry: DirEntry| {
        let rank: Rank = entry.file_name().to_str()?.strip_prefix("core.")?.parse().ok()?;
        Some((entry.metadata().ok()?.modified().ok()?, rank))
    };
    let (_, rank) = regrow_nfs::read_dir(&directory).ok()?.flatten().filter_map(core).max()?;
    let [program, core] = ["program", "core"].map(|name| directory.join(format!("{name}.{rank}")));
    Some(format!("See where rank {rank} crashed with: gdb {} {}", program.display(), core.display()))
}

fn from_archive(job: &JobDir) -> Option<String> {
    let here = std::env::current_dir().unwrap_or_default();
    let path = job.path().strip_prefix(here).ok().filter(|path| !path.as_os_str().is_empty());
    let (when, path) = (when(&job.newest_archive()?), path.unwrap_or(job.path()).display());
    Some(format!("Go on from the archive of {when} with: regrow resume {path}"))
}

/// The local time of an archive's cut, with its date unless that is today.
pub fn when(archive: &Archived) -> String {
    let cut = units::local(archive.unix_ms);
    cut.strftime(if cut.date() == Zoned::now().date() { "%T" } else { "%F %T" }).to_string()
}
