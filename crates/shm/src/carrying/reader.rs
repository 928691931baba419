//! The daemon's side of a rank's [ring](super::ring). It believes nothing there without a check.

use super::ring::KeptRing;
use crate::layout::Setup;
use crate::ring::Corrupt;
use regrow_protocol::carry::{Entry, Safe};
use regrow_protocol::machine::{Assurance, RingState};
use std::io;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

pub struct RingReader {
    ring: KeptRing,
    state: RingState,
    freed: u64,
}

impl RingReader {
    pub(crate) fn open(link: BorrowedFd, setup: &Setup) -> io::Result<RingReader> {
        Ok(RingReader { ring: setup.map_ring(link, 0)?, state: RingState::default(), freed: 0 })
    }

    /// Each figure only grows.
    pub fn state(&mut self) -> RingState {
        let (from_rank, old) = (&self.ring.header().from_rank, self.state);
        let (safe, shared) = (from_rank.safe.load(Acquire), from_rank.shared.load(Acquire));
        let end = self.ring.end().clamp(old.end, self.freed + self.ring.capacity());
        self.state = RingState { safe: safe.clamp(old.safe, end), end, shared: shared.max(old.shared) };
        self.state
    }

    pub fn read(&self, range: Range<u64>, mut each: impl FnMut(Entry)) -> Result<(), Corrupt> {
        self.ring.read(range, |record| {
            Entry::all(record).try_for_each(|entry| entry.map(&mut each).map_err(|_| Corrupt))
        })
    }

    /// From now on it gets nothing from a lane whose inlet has been closed, and after the last seal nothing at all.
    pub fn seal(&self, is_last: bool) {
        self.ring.seal(is_last);
    }

    pub fn assure(&mut self, Assurance { saved, safe, freed, spans_racks }: Assurance) {
        let from_daemon = &self.ring.header().from_daemon;
        self.freed = self.freed.max(freed);
        from_daemon.freed.store(self.freed, Release);
        from_daemon.spans_racks.store(spans_racks.into(), Relaxed);
        from_daemon.set_safe(Safe { saved, kept: safe });
    }
}
