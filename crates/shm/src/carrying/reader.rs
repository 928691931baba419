//! The daemon's side of a rank's [ring](super::ring). It believes nothing there without a check.

use super::ring::KeptRing;
use super::summary;
use crate::layout::Setup;
use crate::ring::Corrupt;
use regrow_protocol::carry::{Entry, Safe, entries_of};
use regrow_protocol::machine::{Assurance, RingState};
use std::io;
use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

pub struct RingReader {
    ring: KeptRing,
    state: RingState,
    freed: u64,
    is_damaged: bool,
}

impl RingReader {
    pub(crate) fn open(link: BorrowedFd, setup: &Setup) -> io::Result<RingReader> {
        Ok(RingReader {
            ring: setup.map_ring(link, 0)?,
            state: RingState::default(),
            freed: 0,
            is_damaged: false,
        })
    }

    /// Each figure only grows.
    pub fn state(&mut self) -> RingState {
        let (from_rank, old) = (&self.ring.header().from_rank, self.state);
        let (safe, shared) = (from_rank.safe.load(Acquire), from_rank.shared.load(Acquire));
        let (end, made) = (self.ring.end(), from_rank.made.load(Relaxed));
        self.is_damaged |= !(safe.max(old.end)..=self.freed + self.ring.capacity()).contains(&end)
            || !(old.shared..=made).contains(&shared);
        if !self.is_damaged {
            self.state = RingState { safe: safe.max(old.safe), end, shared };
        }
        self.state
    }

    /// It stops at a record that is damaged.
    pub fn read(&mut self, range: Range<u64>, mut each: impl FnMut(Entry)) {
        let read = self.ring.read(range, |record| {
            Entry::all(record).try_for_each(|entry| entry.map(&mut each).map_err(|_| Corrupt))
        });
        self.is_damaged |= read.is_err();
    }

    /// The same, with [summaries](super::summary) in place of the records that they stand for.
    pub fn read_unsafe(&mut self, range: Range<u64>, mut each: impl FnMut(Entry)) {
        let mut start = range.start;
        for summary in summary::within(&self.ring, range.clone()) {
            self.read(start..summary.records.start, &mut each);
            self.is_damaged |= entries_of(&summary.frame).try_for_each(|entry| entry.map(&mut each)).is_err();
            start = summary.records.end;
        }
        self.read(start..range.end, each);
    }

    /// Whether the program has been found to have written over it.
    pub fn is_damaged(&self) -> bool {
        self.is_damaged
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
