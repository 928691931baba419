//! Which child has the trail (`files::trail`). Only one that started while the rank had no other can be run again.

use crate::Session;
use regrow_files::claims::{Key, key};
use regrow_files::session::Layer;
use regrow_files::trail;
use regrow_sys::Role;
use serde::{Deserialize, Serialize};

/// What the receipt that announces a child says of its trail.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Trailhead {
    /// Tells the job directory from a copy of it.
    pub home: Key,
    id: Key,
}

impl Trailhead {
    /// Live. `None` if the job directory cannot be used, which a command can do without.
    pub(super) fn new(session: &regrow_files::session::Session) -> Option<Trailhead> {
        let id = key(&(session.recorder.position(), Role::Rank.board().incarnation()));
        Some(Trailhead { home: session.home_of_fences()?, id })
    }
}

impl Session<'_> {
    /// Live: `family` is about to start, perhaps for the second time.
    pub(super) fn give_trail(&mut self, family: u64, head: Option<Trailhead>, is_repeat: bool) {
        match head.filter(|_| self.processes.children.trailed.is_none()) {
            Some(head) => {
                self.files().begin_trail(family, head.id, is_repeat);
                self.processes.children.trailed = Some(family);
            }
            None if is_repeat => self.files().halt_for_child(),
            None => {}
        }
    }

    /// Live: the child has ended.
    pub(super) fn require_trail_followed(&self, family: u64) {
        if self.processes.children.trailed == Some(family) {
            trail::require_caught_up(&Role::Rank.board());
        }
    }

    /// All that the child has left is in receipts.
    pub(super) fn take_back_trail(&mut self, family: u64) {
        if self.processes.children.trailed.take_if(|it| *it == family).is_some() {
            trail::discard(&Role::Rank.board(), || self.recorder.await_lease());
        }
    }
}
