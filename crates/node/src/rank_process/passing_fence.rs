//! Tells a process that has raised a fence when the receipt of that is saved.
//!
//! An effect's permit would not do, since the rank could take it for the answer to a later request of its own.

use super::RankProcess;
use regrow_protocol::machine::Machine;

#[derive(Clone, Copy, Default)]
pub enum PassingFence {
    #[default]
    None,
    Taken,
    /// Its receipt lies before this position.
    Before(u64),
}

impl RankProcess {
    /// Call when `machine` has had all of the rank's events.
    pub fn check_passing_fence(&mut self, machine: &Machine) {
        let Some(unsaved) = machine.unsaved(self.incarnation_id.rank) else { return };
        if let PassingFence::Taken = self.passing_fence {
            self.passing_fence = PassingFence::Before(unsaved.end);
        }
        if matches!(self.passing_fence, PassingFence::Before(end) if end <= unsaved.start) {
            self.passing_fence = PassingFence::None;
            self.board.note_passing_fence_saved();
        }
    }
}
