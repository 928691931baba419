//! The lease under which a rank changes files.

use super::RankEnd;
use crate::record::Record;
use crate::sync;
use regrow_protocol::lateness::Awaited;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::time::Duration;

impl RankEnd {
    /// Says whether it may be using files. See [`DaemonEnd::isolate`](crate::DaemonEnd::isolate).
    pub fn note_outside_use(&self, is_using: bool) {
        let word = &self.header().from_rank.outside;
        let count = word.load(Relaxed);
        if count.is_multiple_of(2) != is_using && !self.is_muted {
            word.store(count + 1, Release);
        }
    }

    /// Waits until every receipt so far is saved, all that the rank has kept is safe, and this incarnation is sure to
    /// be the only one that changes files for at least `slack`. It must not be muted.
    pub fn await_lease(&mut self, slack: Duration) {
        self.note_outside_use(true);
        // Either a daemon that ends the lease sees that, or we see that it has.
        sync::fence(SeqCst);
        self.has_unsaved |= self.carrying.has_unsafe();
        while self.has_unsaved || crate::clock() + slack >= self.lease_end() {
            let permitted = self.header().from_daemon.effects_permitted.load(Acquire);
            self.tell(&Record::Effect);
            let is_first = permitted == 0 && self.setup.incarnation > 0;
            self.wait_until(if is_first { Awaited::Predecessor } else { Awaited::Lease }, |end| {
                end.header().from_daemon.effects_permitted.load(Acquire) != permitted
            });
            self.has_unsaved = false;
        }
    }

    /// By [`clock`](crate::clock).
    pub fn lease_end(&self) -> Duration {
        Duration::from_nanos(self.header().from_daemon.lease.load(Relaxed))
    }

    /// The cut that a change falls after, if it is made straight after [`await_lease`](Self::await_lease).
    pub fn cut(&self) -> u64 {
        self.header().from_daemon.cut.load(Relaxed)
    }
}
