//! Carries the job's output over from one leg to the next.
//!
//! What a rank printed after an archive's cut is printed again after a resume, and need not come out the
//! same. So the next leg's journal starts with each stream as far as the cut, and no further.
//!
//! Nothing passes the cut of a stop. But a restarted rank may be stopped behind what its predecessor printed. So all
//! is carried over then, as if the job had run on.
//!
//! A leg may have had no console, as after `--no-start`. What it was left to print passes on to the next, and its journal
//! is not cut again for the same archive.

use super::journal::{self, Item, Reader, Writer};
use super::streams::{Entry, StreamId, Streams};
use regrow_job::{ArchiveName, JobDir, Label};
use regrow_protocol::Destination;
use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

/// A console that has heard of the end takes no longer than this to collect the last output.
const COLLECTOR_PATIENCE: Duration = Duration::from_secs(10);

/// Output that the old journal lacks is in the archive, or was left in the job directory.
pub fn carry_over(
    from: &JobDir,
    to: &Path,
    archive: ArchiveName,
    labels: &[Label],
    is_from_stop: bool,
) -> io::Result<()> {
    let (id, is_unseen) = (from.description().id, journal::is_unseen(from.leg_path())?);
    let origin = from.description().resumed.as_ref().and_then(|resumed| resumed.archives.last());
    let is_cut_already = is_unseen && origin == Some(&archive);
    let mut writer = Writer::open(to, id, |_, _| {})?.ok_or(io::ErrorKind::ResourceBusy)?;
    journal::mark_unseen(to)?;
    let (mut reader, mut streams) = (Reader::new(from.leg_path(), id), Streams::default());
    let cut_of = |stream: StreamId| {
        let printed =
            labels.get(stream.rank as usize)?.state.printed[usize::from(stream.to == Destination::Stderr)];
        Some(if is_from_stop { u64::MAX } else { printed })
    };
    let carry = |writer: &mut Writer, stream, at: u64, entry: Entry| match (entry, cut_of(stream)) {
        (Entry::Bytes(bytes), Some(cut)) if at < cut => {
            writer.append(stream, Entry::Bytes(&bytes[..bytes.len().min((cut - at) as usize)]))
        }
        (Entry::Gap(mark), Some(cut)) if mark.position <= cut => writer.append(stream, entry),
        _ => Ok(()),
    };
    while let Some(Item { stream, entry, is_carried }) = reader.next()? {
        writer.is_carrying = is_carried || !is_unseen;
        if is_cut_already {
            writer.append(stream, entry)?;
        } else {
            carry(&mut writer, stream, streams.received(stream), entry)?;
        }
        streams.apply(stream, entry);
    }
    // After a stop or a crash, no console has printed these.
    writer.is_carrying = false;
    for piece in from.left_output()? {
        let stream = StreamId { rank: piece.rank, to: piece.destination };
        let at = streams.received(stream);
        if piece.positions.contains(&at)
            && let Some(bytes) = from.read_left_output(&piece)?
            && let Some(entry) = streams.accept(stream, piece.positions.start, &bytes)
        {
            carry(&mut writer, stream, at, entry)?;
        }
    }
    writer.sync()
}

/// For a job that has ended. Otherwise this leg and the next might both print its last output.
pub fn await_collector(job: &JobDir) {
    let deadline = Instant::now() + COLLECTOR_PATIENCE;
    while regrow_job::LockName::of_console(job.leg_path()).is_held() && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(20));
    }
}
