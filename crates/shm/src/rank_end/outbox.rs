//! What a rank tells its daemon, and when it wakes it.

use super::RankEnd;
use crate::layout::{Header, RECEIPT_RING};
use crate::record::Record;
use crate::tally::Counted;
use crate::{receipt_ring, sync};
use regrow_protocol::lateness::Awaited;
use std::sync::atomic::Ordering::{Relaxed, Release, SeqCst};

/// The daemon is woken once this many records have waited for it.
const MOST_UNHURRIED: u32 = 16 << 10;

impl RankEnd {
    /// Puts a record in the outbox, waiting for room. A short one allocates nothing.
    pub fn tell(&mut self, record: &Record) {
        self.mention(record);
        self.is_urgent = true;
    }

    /// The same, for a record that can wait for the daemon's next tick.
    pub(super) fn mention(&mut self, record: &Record) {
        let only = if let Record::Appended { to, .. } = *record { Some(Counted::BytesFor(to)) } else { None };
        if self.is_muted {
            return;
        }
        while let Some(reading) = self.counters.next_to_repeat(&self.mapping.header().counters, only) {
            self.push(&Record::Counter(reading));
        }
        self.push(record);
    }

    #[inline]
    pub(crate) fn count(&mut self, counted: Counted, amount: u32) -> bool {
        self.counters.add(&self.mapping.header().counters, counted, amount)
    }

    fn push(&mut self, record: &Record) {
        self.unhurried += 1;
        self.is_urgent |= self.unhurried >= MOST_UNHURRIED;
        self.scratch.clear();
        postcard::to_io(record, &mut self.scratch).expect("a Vec accepts every write");
        while !self.outbox.push([&self.scratch]) {
            self.await_room();
        }
    }

    /// Like [`mention`](Self::mention), for whole encoded receipts that the daemon need only pass on. They take half of the ring at most.
    #[inline]
    pub(super) fn mention_receipts(&mut self, encoded: &[u8]) {
        if self.is_muted {
            return;
        }
        let written = self.header().counters.receipts();
        while receipt_ring::unread(&self.mapping, written) + encoded.len() > RECEIPT_RING {
            self.await_room();
        }
        // Once is enough, as the ring passes half full.
        self.is_urgent |=
            (RECEIPT_RING / 2).wrapping_sub(receipt_ring::unread(&self.mapping, written)) < encoded.len();
        let written = receipt_ring::write(&self.mapping, written, encoded);
        self.counters.set_receipts(&self.mapping.header().counters, written);
    }

    #[cold]
    fn await_room(&mut self) {
        self.is_urgent = true;
        self.wake_daemon();
        // The daemon leaves the outbox alone while the rank is far ahead of its loggers.
        self.header().waits[Awaited::Receipts].start(crate::clock());
        let _ = rustix::thread::nanosleep(&rustix::thread::Timespec { tv_sec: 0, tv_nsec: 100_000 });
        self.header().waits[Awaited::Receipts].stop(crate::clock());
    }

    /// Wakes the daemon, if it sleeps and there is anything urgent for it.
    #[inline]
    pub fn wake_daemon(&mut self) {
        self.has_stamped = false;
        if std::mem::take(&mut self.has_taken) && !self.is_urgent {
            // As with a doorbell: either the daemon sees the room when it dozes, or we see its flag.
            sync::fence(SeqCst);
            self.is_urgent = self.header().from_daemon.inbox_is_full.load(Relaxed) != 0;
        }
        if std::mem::take(&mut self.is_urgent) | std::mem::take(&mut self.carrying.has_given_up) {
            self.unhurried = 0;
            let Header { from_rank, daemon_doorbell, .. } = self.header();
            from_rank.urgent.store(from_rank.urgent.load(Relaxed).wrapping_add(1), Release);
            if daemon_doorbell.ring() {
                sync::wake_daemon();
            }
        }
    }

    /// Call before returning to the program.
    #[inline(always)]
    pub fn leave(&mut self) {
        let has_news = self.is_urgent | self.has_taken | self.has_stamped | self.carrying.has_given_up;
        let is_stirred = self.sending.is_stirred() | self.loggers.is_stirred();
        if has_news | is_stirred | self.header().from_rank.is_away.load(Relaxed).ne(&0) {
            self.hand_over();
        }
    }

    #[inline(never)]
    fn hand_over(&mut self) {
        if self.will_linger() {
            return self.wake_daemon();
        }
        self.mind_before_leaving();
        self.step_away();
    }

    /// Leaves to the daemon whatever could not be shipped.
    #[inline]
    pub(super) fn step_away(&mut self) {
        if self.loggers.is_minding() {
            // The daemon sees this if the alarm wakes it.
            self.header().from_rank.is_away.store(1, Release);
            self.is_away = false;
        } else {
            self.set_away(self.sending.is_stuck());
        }
        self.wake_daemon();
    }

    #[inline]
    pub(super) fn set_away(&mut self, is_away: bool) {
        let word = &self.mapping.header().from_rank.is_away;
        if word.load(Relaxed) != u32::from(is_away) {
            word.store(is_away.into(), Release);
        }
        self.is_urgent |= !std::mem::replace(&mut self.is_away, is_away) && is_away;
    }
}
