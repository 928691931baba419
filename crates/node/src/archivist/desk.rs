//! The part of the archivist that waits for the job directory.

use super::{Done, Part};
use crate::blocking::Blocking;
use crate::checkpoint::Fetched;
use crate::log::LargeFile;
use crate::member::Member;
use crate::memfd::private_memory;
use crate::rank_process::GIVEN_UP_AFTER;
use regrow_job::{Index, JobDir, RankState};
use regrow_protocol::machine::Manifest;
use regrow_protocol::roster::{Archived, Proposal, Step};
use regrow_protocol::{CheckpointId, Destination, IncarnationId, ORIGIN, Rank};
use regrow_undo::Undo;
use regrow_undo::outage::{may_pass, outlast, wait_out};
use regrow_vault::{Checksums, Progress, Source, with_patience};
use std::fs::File;
use std::io::{self, BufWriter, ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::Receiver;
use std::thread::{self, Scope, ScopedJoinHandle};
use std::time::Duration;

/// How many ranks' parts a machine writes at once. One core compresses less than a disk takes.
const WRITERS: usize = 4;

/// Only writes overlap, so nothing is written after it has been discarded.
pub enum ArchiveTask {
    Write { part: Part, id: CheckpointId, checkpoint: Fetched },
    SyncOwnDisks { archive: u64, may_lack: bool },
    Publish(Index),
    Discard { archive: u64, all: bool },
    Prune(Vec<Archived>),
}

pub struct Desk {
    pub job: JobDir,
    pub store: PathBuf,
    pub member: Member,
    pub notify: Box<dyn Fn(Done) + Send + Sync>,
    /// No archive up to this number is wanted any more.
    pub discarded: AtomicU64,
}

impl Desk {
    pub fn work(&self, tasks: Receiver<ArchiveTask>, _: &Blocking) {
        thread::scope(|scope| self.work_in(scope, tasks));
    }

    fn work_in<'a>(&'a self, scope: &'a Scope<'a, '_>, tasks: Receiver<ArchiveTask>) {
        let mut writers: Vec<ScopedJoinHandle<()>> = Vec::new();
        // This machine's parts of the latest archive.
        let mut parts: Vec<(u64, Rank)> = Vec::new();
        for task in tasks {
            // A job that goes on is in no hurry, and needs its cores.
            let beside = if matches!(&task, ArchiveTask::Write { part, .. } if part.is_last) {
                WRITERS - 1
            } else {
                0
            };
            for writer in writers.drain(..writers.len().saturating_sub(beside)) {
                writer.join().expect("a panic ends the process");
            }
            let cleared = match task {
                ArchiveTask::Write { part, id, checkpoint } => {
                    let archive = part.archive;
                    parts.retain(|&(of, _)| of == archive);
                    parts.push((archive, id.rank));
                    match thread::Builder::new().spawn_scoped(scope, move || self.write(part, id, checkpoint))
                    {
                        Ok(writer) => writers.push(writer),
                        Err(cause) => self.fail(archive, format!("cannot start a thread: {cause}")),
                    }
                    continue;
                }
                ArchiveTask::SyncOwnDisks { archive, may_lack } => {
                    if let Err(cause) = crate::unsynced::sync(&self.job, may_lack) {
                        self.fail(archive, format!("cannot sync {cause}"));
                        self.discarded.fetch_max(archive, Ordering::Relaxed);
                    }
                    continue;
                }
                ArchiveTask::Publish(index) => {
                    self.publish(index);
                    continue;
                }
                ArchiveTask::Discard { archive, all: true } => self.discard(archive),
                ArchiveTask::Discard { archive, all: false } => parts
                    .extract_if(.., |&mut (of, _)| of == archive)
                    .try_for_each(|(_, rank)| self.job.own_archive(archive).remove_part(rank)),
                ArchiveTask::Prune(kept) => self.prune(&kept),
            };
            if let Err(cause) = cleared {
                tracing::warn!("cannot delete an archive from {}: {cause}", self.job.path().display());
            }
        }
    }

    fn discard(&self, archive: u64) -> io::Result<()> {
        self.job.own_archive(archive).remove()?;
        let newest = self.job.archives()?.first().map(|it| it.name.number);
        // Archives that are out of sight may come back.
        if newest.is_none() && self.job.was_archived() || self.job.is_latest()? != Some(true) {
            return Ok(());
        }
        Undo::in_job(self.job.path()).thin_out(newest).map_err(io::Error::other)
    }

    fn prune(&self, kept: &[Archived]) -> io::Result<()> {
        let kept = self.job.with_fallback(kept)?;
        self.job.prune_archives(&kept)?;
        if self.job.is_superseded()? {
            return Ok(());
        }
        let oldest = kept.iter().map(|archived| archived.number).min().unwrap_or(0);
        Undo::in_job(self.job.path()).forget_before(oldest).map_err(io::Error::other)
    }

    pub fn load(&self, incarnation_id: IncarnationId, _: &Blocking) {
        let archive = self.job.origin().expect("only a resumed job loads");
        let patience = crate::timeouts::disk_timeout(self.job.description());
        let source = archive.clone();
        let read = move |sink: &mut Sink| Ok(source.read_part(incarnation_id.rank, sink)?.state.number);
        let loaded = copy(read, self.store.clone(), patience, GIVEN_UP_AFTER);
        let path = archive.path();
        match loaded {
            Ok((number, checkpoint)) => {
                if checkpoint.manifest.exit.is_some() {
                    self.note_start(incarnation_id.rank);
                }
                (self.notify)(Done::Loaded { incarnation_id, number, checkpoint })
            }
            Err(finding) if finding.kind() == ErrorKind::InvalidData => {
                if let Err(cause) = archive.mark_damaged(&finding.to_string()) {
                    tracing::warn!("cannot mark {} as damaged: {cause}", path.display());
                }
                let reason = format!("the archive {} is damaged: {finding}", path.display());
                self.member.propose(Proposal::Halt { incarnation_id, reason });
            }
            Err(cause) => {
                let reason = format!("cannot read the archive {}: {cause}", path.display());
                self.member.propose(Proposal::Unfit { incarnation_id, reason });
            }
        }
    }

    /// Makes an empty log of claims for a rank that had exited. No rank takes a lock until each has one.
    fn note_start(&self, rank: Rank) {
        let _ = rustix::fs::mkdir(self.job.claims(), rustix::fs::Mode::RWXU);
        if let Err(cause) = File::create(self.job.claims().join(format!("{rank}.0.0"))) {
            tracing::warn!("cannot note that rank {rank} had exited: {cause}");
        }
    }

    fn write(
        &self,
        Part { archive, is_last, open_files, user_signals }: Part,
        id: CheckpointId,
        checkpoint: Fetched,
    ) {
        let is_wanted = || archive > self.discarded.load(Ordering::Relaxed);
        let directory = self.job.own_archive(archive);
        let (source, printed) = (checkpoint.pin(), printed(&checkpoint.manifest));
        let read = |buffer: &mut [u8], at| source.read_at(buffer, at);
        // An error here is the write's to report.
        if let Ok(Some(path)) = Undo::in_job(self.job.path()).first_lost_before_cut(archive, &open_files) {
            return (self.notify)(Done::LostFile { archive, rank: id.rank, path });
        }
        let write = |_| {
            let open_files = Undo::in_job(self.job.path()).look_at(&open_files, is_last)?;
            let state = RankState {
                number: id.number,
                printed,
                verdict: (*checkpoint.manifest.verdict).clone(),
                open_files,
                user_signals,
            };
            let file = directory.write_part(id.rank, state, source.len(), read, is_wanted)?;
            if !is_last {
                // It may never be read, and would push the program's files out of memory.
                let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed);
            }
            Ok(())
        };
        match wait_out(|cause| may_pass(cause) && source.failure.get().is_none() && is_wanted(), write) {
            Ok(()) => (self.notify)(Done::Written { archive, rank: id.rank }),
            // The next attempt has another checkpoint.
            Err(cause) if source.failure.get().is_some() => {
                let reason =
                    format!("the checkpoint of rank {} cannot be read back from the store: {cause}", id.rank);
                self.member.propose(Proposal::Archive(Step::GiveUp {
                    number: archive,
                    reason,
                    is_lasting: false,
                }));
            }
            Err(cause) => {
                self.fail(archive, format!("cannot write in {}: {cause}", self.job.path().display()))
            }
        }
    }

    fn publish(&self, index: Index) {
        let (number, path) = (index.archived.number, self.job.path().display());
        let publish = |_| {
            self.job.require_own()?;
            let undo = self.job.undo();
            undo.begin().and_then(|()| undo.note_published(number))?;
            // An archive without a stamp is better than none, and the resume insists on one.
            let _ = undo.renew_stamp(self.job.description().id);
            self.job.own_archive(number).publish(index.clone())
        };
        match wait_out(|cause| may_pass(cause) && number > self.discarded.load(Ordering::Relaxed), publish) {
            Ok(bytes) => self.member.propose(Proposal::Archive(Step::Published { number, bytes })),
            Err(cause) if cause.kind() == ErrorKind::NotFound => self.fail(
                number,
                format!(
                    "all machines have written to {path}, and yet {cause}. \
                     Archives need a job directory that all machines share, and not a copy on each"
                ),
            ),
            Err(cause) => self.fail(number, format!("cannot complete it in {path}: {cause}")),
        }
    }

    fn fail(&self, number: u64, reason: String) {
        self.member.propose(Proposal::Archive(Step::GiveUp { number, reason, is_lasting: true }));
    }
}

/// Copies a checkpoint out of an archive, which may be deleted while the rank still needs its tail. `read` gives its
/// number. The store may take `patience` over one call, and the job directory may give nothing for `limit`.
fn copy(
    read: impl Fn(&mut Sink) -> io::Result<u64> + Send + 'static,
    store: PathBuf,
    patience: Duration,
    limit: Duration,
) -> io::Result<(u64, Fetched)> {
    let work = move |progress: &Progress| {
        let load_into = |file: File| {
            let landing = Landing {
                file: LargeFile::new(file),
                checksums: Checksums::default(),
                buffer: Vec::new(),
                patience,
                progress,
            };
            let mut sink = BufWriter::with_capacity(1 << 20, landing);
            let number = read(&mut sink).and_then(|number| sink.flush().map(|()| number));
            // Dropping the buffer would wait for the store once more.
            let (Landing { file, checksums, .. }, _) = sink.into_parts();
            Ok((number?, Fetched::open(file, &checksums, patience, &Blocking::outside_the_loop())?))
        };
        let on_disk = with_patience(patience, move |_| tempfile::tempfile_in(store)).flatten();
        on_disk.and_then(load_into).or_else(|cause| match cause.kind() {
            ErrorKind::InvalidData => Err(cause),
            _ => outlast(|| private_memory("regrow-checkpoint").and_then(load_into)),
        })
    };
    with_patience(limit.max(patience * 2), work).flatten()
}

type Sink<'a> = BufWriter<Landing<'a>>;

/// A file that may be on the store, with the checksums of what has been written to it.
struct Landing<'a> {
    file: Arc<LargeFile>,
    checksums: Checksums,
    /// It is lent to the thread that makes each write, and lost if that hangs.
    buffer: Vec<u8>,
    patience: Duration,
    progress: &'a Progress,
}

impl Write for Landing<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.progress.note()?;
        let (file, mut copy, at) =
            (self.file.clone(), std::mem::take(&mut self.buffer), self.checksums.covered());
        bytes.clone_into(&mut copy);
        self.buffer =
            with_patience(self.patience, move |_| file.file().write_all_at(&copy, at).map(|()| copy))??;
        self.checksums.update(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn printed(manifest: &Manifest) -> [u64; 2] {
    let end =
        |stream| manifest.tails.iter().find(|tail| tail.stream == stream).map_or(ORIGIN, |tail| tail.end);
    [Destination::Stdout, Destination::Stderr].map(end)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_archive_in_a_job_directory_that_hangs_is_given_up() {
        let (_mend, hang) = std::sync::mpsc::channel();
        let read = move |_: &mut Sink| hang.recv().map_err(io::Error::other);
        let limit = Duration::from_millis(100);
        let error = copy(read, std::env::temp_dir(), limit, limit).err().unwrap();
        assert!(error.to_string().contains("has not answered"), "{error}");
    }
}
