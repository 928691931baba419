//! The one console that takes the ranks' output, from daemons or from files that they left, into the journal.

use super::journal::Writer;
use super::streams::{Entry, StreamId, Streams};
use regrow_job::JobDir;
use regrow_protocol::message::{Ack, Message};
use regrow_protocol::roster::Roster;
use regrow_protocol::{MachineId, Mark};
use std::io;
use std::ops::Range;
use std::time::{Duration, Instant};

/// Less than a resume waits for the last leg's collector.
const LOOK_EVERY: Duration = Duration::from_secs(5);

/// After an error it must be dropped: what it has received may not be what the journal holds.
pub struct Collector {
    job: JobDir,
    streams: Streams,
    journal: Writer,
    /// When it last looked for a later leg.
    looked: Option<Instant>,
    is_carried_over: bool,
}

impl Collector {
    /// `None` while another console is collecting.
    pub fn take_over(job: &JobDir) -> io::Result<Option<Collector>> {
        let mut streams = Streams::default();
        let journal =
            Writer::open(job.leg_path(), job.description().id, |stream, entry| streams.apply(stream, entry))?;
        Ok(journal.map(|journal| Collector {
            job: job.clone(),
            streams,
            journal,
            looked: None,
            is_carried_over: false,
        }))
    }

    /// Whether the job has been stopped and resumed, as while this console was paused. The next leg prints what the journal lacks.
    fn is_carried_over(&mut self) -> bool {
        if !self.is_carried_over && self.looked.is_none_or(|it| it.elapsed() >= LOOK_EVERY) {
            self.looked = Some(Instant::now());
            self.is_carried_over = matches!(self.job.is_superseded(), Ok(true))
                && self.job.committed_end().is_some_and(|end| end.code == regrow_control::STOPPED);
        }
        self.is_carried_over
    }

    pub fn handle(
        &mut self,
        roster: &Roster,
        daemon: MachineId,
        message: &Message,
        body: &[u8],
    ) -> io::Result<()> {
        if self.is_carried_over() {
            return Ok(());
        }
        if let Message::StreamStatus(stream_status) = message
            && stream_status.base.position
                > self.streams.received(StreamId { rank: stream_status.from.rank, to: stream_status.to })
        {
            // What the sender has freed, it may have left in the job directory first.
            self.gather_left_output(false)?;
        }
        match self.streams.handle(roster, daemon, message, body) {
            Some((stream, entry)) => self.journal.append(stream, entry),
            None => Ok(()),
        }
    }

    /// Takes each piece that continues its stream.
    ///
    /// A piece beyond a gap is taken only if the job `is_over`. Its digest cannot be known, and
    /// a sender would take a wrong one for a replay that has diverged.
    pub fn gather_left_output(&mut self, is_over: bool) -> io::Result<()> {
        if self.is_carried_over() {
            return Ok(());
        }
        for piece in self.job.left_output()? {
            let stream = StreamId { rank: piece.rank, to: piece.destination };
            let (Range { start, end }, received) = (piece.positions.clone(), self.streams.received(stream));
            if end <= received || start > received && !is_over {
                continue;
            }
            let Some(bytes) = self.job.read_left_output(&piece)? else { continue };
            if start > received {
                let gap = Entry::Gap(Mark { position: start, ..Mark::START });
                self.streams.apply(stream, gap);
                self.journal.append(stream, gap)?;
            }
            if let Some(entry) = self.streams.accept(stream, start, &bytes) {
                self.journal.append(stream, entry)?;
            }
        }
        Ok(())
    }

    pub fn keep_lock(&mut self) -> io::Result<()> {
        self.journal.lock.keep()
    }

    pub fn needs_sync(&self) -> bool {
        self.streams.needs_sync()
    }

    pub fn sync(&mut self) -> io::Result<()> {
        self.journal.sync()?;
        self.streams.synced();
        Ok(())
    }

    pub fn poll_ack(&mut self) -> Option<(MachineId, Ack)> {
        self.streams.poll_ack()
    }
}
