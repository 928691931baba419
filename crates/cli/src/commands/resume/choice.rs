//! Which archive to go on from: the one that was named, or else the newest that is whole, if it can run here. Nothing here changes any of the program's files.

use crate::words::way_on::when;
use crate::words::{Result, refusal, say};
use regrow_job::{Archive, Index, JobDir, Label};
use regrow_protocol::roster::Archived;
use std::io::{self, ErrorKind};
use std::thread;

/// An archive up to this size is read through here, so that damage is found before any file is put back.
/// One computer would take too long over a larger one. Each machine checks its own share of it in any case.
const READ_THROUGH: u64 = 8 << 30;
const READERS: usize = 8;

pub struct Choice {
    pub archive: Archive,
    pub index: Index,
    pub labels: Vec<Label>,
    /// Those before it, newest first.
    pub older: Vec<(Archive, Index)>,
    /// Of any archive that has been begun.
    pub greatest_number: u64,
}

/// `None` if the job has no archive at all. `confirmed` are those that its machines last knew of.
///
/// What is passed over is lost for good, so an error that may pass is a reason to refuse.
pub fn choose(job: &JobDir, confirmed: &[Archived], wanted: Option<u64>) -> Result<Option<Choice>> {
    let unlisted = |cause| {
        refusal!(
            "cannot read the archives in {}: {cause}. Nothing was changed. Repair that, and resume again.",
            job.path().display()
        )
    };
    let (archives, greatest_number) =
        (job.archives().map_err(unlisted)?, job.greatest_archive_number().map_err(unlisted)?);
    let newest = archives.first().map_or(0, |archive| archive.name.number);
    for gone in confirmed.iter().filter(|it| it.number > newest) {
        say(format_args!(
            "the archive {} is gone, or its index is",
            job.kept_archive(gone.number).path().display()
        ));
    }
    let has_any =
        job.origin().is_some() || !archives.is_empty() || !confirmed.is_empty() || job.was_archived();
    if let Some(wanted) =
        wanted.filter(|&it| has_any && archives.iter().all(|archive| archive.name.number != it))
    {
        let describe =
            |it: &Archive| Some(format!("{} of {}", it.name.number, when(&it.index().ok()?.archived)));
        let kept = Vec::from_iter(archives.iter().rev().filter_map(describe));
        let kept = if kept.is_empty() { "none that is whole".into() } else { kept.join(", ") };
        return Err(refusal!("the job has no archive {wanted}. It has {kept}. Nothing was changed."));
    }
    let mut archives =
        archives.into_iter().filter(|archive| wanted.is_none_or(|it| archive.name.number <= it));
    while let Some(archive) = archives.next() {
        match unless_damaged(&archive, examine(&archive))? {
            Ok((index, labels)) => {
                let whole =
                    |older| Ok(unless_damaged(&older, older.index())?.ok().map(|index| (older, index)));
                let older = archives.map(whole).filter_map(Result::transpose).collect::<Result<_>>()?;
                return Ok(Some(Choice { archive, index, labels, older, greatest_number }));
            }
            Err(finding) if wanted.is_some() => {
                let path = archive.path();
                return Err(refusal!(
                    "the archive {} is damaged: {finding}. Nothing was changed. Choose another.",
                    path.display()
                ));
            }
            Err(finding) => {
                say(format_args!(
                    "the archive {} is damaged, and is not used: {finding}",
                    archive.path().display()
                ));
            }
        }
    }
    if has_any {
        return Err(refusal!(
            "every archive of the job in {} is damaged or gone, so it cannot go on. Nothing was changed. Bring its archives/ back from a backup, or run it again.",
            job.path().display()
        ));
    }
    Ok(None)
}

/// The inner error says what is wrong with the archive itself.
fn unless_damaged<T>(archive: &Archive, outcome: io::Result<T>) -> Result<io::Result<T>> {
    match outcome {
        Err(cause) if !matches!(cause.kind(), ErrorKind::InvalidData | ErrorKind::NotFound) => Err(refusal!(
            "cannot read the archive {}: {cause}. Nothing was changed. Repair that, or delete it to go on without it.",
            archive.path().display()
        )),
        outcome => Ok(outcome),
    }
}

fn examine(archive: &Archive) -> io::Result<(Index, Vec<Label>)> {
    let (index, labels) = (archive.index()?, archive.labels()?);
    if index.archived.bytes <= READ_THROUGH {
        let read_share = |first: usize| {
            let mut ranks = (0..labels.len() as u32).skip(first).step_by(READERS);
            ranks.try_for_each(|rank| archive.read_part(rank, &mut io::sink()).map(drop))
        };
        thread::scope(|scope| {
            let readers = Vec::from_iter((0..READERS).map(|first| scope.spawn(move || read_share(first))));
            readers.into_iter().try_for_each(|reader| reader.join().expect("a panic ends the process"))
        })?;
    }
    Ok((index, labels))
}

impl Choice {
    /// A restore would find these out too, but only on the machines, and after the files had been put back.
    ///
    /// This computer's CPU counts only if ranks `may_run_here`.
    pub fn check_build(&self, job: &JobDir, may_run_here: bool) -> Result<()> {
        regrow_node::check_build(job).map_err(|cause| {
            refusal!("{cause}. Nothing was changed. Bring that back from a backup, or put the old file back, and resume again.")
        })?;
        if may_run_here && self.index.cpu != regrow_snapshot::platform() {
            return Err(refusal!(
                "this computer's CPU has other features than those that the job ran on, so it could crash or compute other bits. Nothing was changed. Resume on machines of the same kind."
            ));
        }
        Ok(())
    }
}
