//! A rank's ends of its lanes, as the daemon sees them.

use super::{IDLE, PERIOD};
use regrow_protocol::Rank;
use regrow_shm::lane::{LaneMemory, Outlet, Stream};
use std::collections::BTreeMap;
use std::sync::Arc;

/// A stream is busy once this much has been appended to it without a lane, within a [`PERIOD`] or two.
pub(super) const BUSY: u32 = 16;
/// A rank gets logger lanes once this many holds have begun, in the same time.
pub(super) const OFTEN_HELD: u32 = 64;

/// One stream of a lane.
pub struct End(pub(super) Arc<LaneMemory>, pub(super) usize);

/// A rank's part in the lanes.
#[derive(Default)]
pub struct Ends {
    pub outlets: BTreeMap<Rank, End>,
    pub(super) inlets: BTreeMap<Rank, End>,
    /// The appends to each receiver that has no outlet. They are halved in each period.
    pub(super) appends: BTreeMap<Rank, u32>,
    pub(super) busy: Vec<Rank>,
    /// For how many more periods it gets no lane.
    pub(super) unfit_for: u64,
    /// Its holds, which are halved likewise.
    pub(super) holds: u32,
    /// Whether its loggers have answered on their lanes, since the last tick.
    pub was_answered: bool,
    pub(super) has_marks: bool,
}

impl End {
    pub(super) fn stream(&self) -> &Stream {
        self.0.stream(self.1)
    }

    pub(super) fn outlet(&self) -> &Outlet {
        self.0.outlet(self.1)
    }

    pub fn note_shipped_by_daemon(&self, end: u64) {
        self.outlet().note_shipped_by_daemon(end);
    }
}

impl Ends {
    pub fn note_append(&mut self, to: Rank) {
        let count = self.appends.entry(to).or_default();
        *count += 1;
        if *count == BUSY {
            self.busy.push(to);
        }
    }

    pub fn note_hold(&mut self) {
        self.holds = self.holds.saturating_add(1);
    }

    /// The daemon has to be woken anyway for a send that has no lane.
    pub(super) fn wants_loggers(&self) -> bool {
        self.holds >= OFTEN_HELD && !self.outlets.is_empty() && self.unfit_for == 0
    }

    /// The rank could not take a lane. Left open, that would delay each message until its daemon gave up on the sender.
    pub fn note_refusal(&mut self) {
        self.unfit_for = IDLE.as_secs() / PERIOD.as_secs();
        self.give_up();
    }

    pub(super) fn give_up(&self) {
        self.outlets.values().chain(self.inlets.values()).for_each(|end| end.0.note_broken());
    }
}

impl Drop for Ends {
    fn drop(&mut self) {
        self.give_up();
    }
}
