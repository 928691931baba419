//! The user's signals to the whole job, on their way from a daemon to one rank.
//!
//! Each is known by a number that only grows, also over a resume. The rank takes it at a point that replay can find again,
//! or else the daemon takes it and sends it. So it is delivered once.

use crate::sync::{AtomicU32, AtomicU64};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

/// A *kind* is an index into this.
pub const USER_SIGNALS: [i32; 2] =
    [rustix::process::Signal::USR1.as_raw(), rustix::process::Signal::USR2.as_raw()];

#[derive(Default)]
#[repr(C, align(64))]
pub struct UserSignals {
    /// Of each kind, the latest. A number has the leg in its upper half, and counts from 1 in its lower.
    posted: [AtomicU64; 2],
    taken: [AtomicU64; 2],
    /// Whether the program would die of one, when the rank last looked.
    is_fatal: [AtomicU32; 2],
    has_news: AtomicU32,
}

impl UserSignals {
    /// The job has had `count` of this kind in this leg. Says whether that is news, for which to wake the rank.
    pub(crate) fn post(&self, kind: usize, leg: u32, count: u32) -> bool {
        let number = u64::from(leg) << 32 | u64::from(count);
        let is_news = count > 0 && self.posted[kind].load(Relaxed) < number;
        if is_news {
            self.posted[kind].store(number, SeqCst);
            self.has_news.store(1, SeqCst);
        }
        is_news
    }

    pub fn posted(&self) -> [u64; 2] {
        [0, 1].map(|kind| self.posted[kind].load(Relaxed))
    }

    #[inline]
    pub fn has_news(&self) -> bool {
        self.has_news.load(Relaxed) != 0
    }

    /// Call before looking at what is pending.
    #[inline]
    pub fn clear_news(&self) {
        if self.has_news() {
            self.has_news.swap(0, SeqCst);
        }
    }

    #[inline]
    pub fn is_pending(&self, kind: usize) -> bool {
        self.posted[kind].load(Relaxed) > self.taken[kind].load(Relaxed)
    }

    /// The number of the next that is pending, which the caller must then deliver.
    pub fn take(&self, kind: usize) -> Option<u64> {
        let (posted, taken) = (self.posted[kind].load(SeqCst), self.taken[kind].load(SeqCst));
        let next = taken.max(posted >> 32 << 32).saturating_add(1);
        (taken < posted && self.taken[kind].compare_exchange(taken, next, SeqCst, SeqCst).is_ok())
            .then_some(next)
    }

    /// Earlier incarnations have had all up to `number`. Gives the latest that any has had.
    pub fn skip_to(&self, kind: usize, number: u64) -> u64 {
        self.taken[kind].fetch_max(number, SeqCst).max(number)
    }

    pub fn set_fatal(&self, kind: usize, is_fatal: bool) {
        self.is_fatal[kind].store(is_fatal.into(), Relaxed);
    }

    pub fn is_fatal(&self, kind: usize) -> bool {
        self.is_fatal[kind].load(Relaxed) != 0
    }
}
