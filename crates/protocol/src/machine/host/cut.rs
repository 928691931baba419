//! One rank's part in an archive: it captures at the cut, and hands that checkpoint over once it is durable.
//!
//! It takes no later checkpoint until then. So no sender trims, or shortens a tail, by more than the
//! archive's checkpoint of its receiver contains.

use super::{Held, Host};
use crate::machine::archiving::{Task, give_up};
use crate::machine::{Context, World};
use crate::message::Pressure;
use crate::roster::Phase;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Progress {
    #[default]
    Unprepared,
    Prepared,
    /// Its next capture is the cut's.
    Due,
    Captured,
    /// The driver has been asked to copy that checkpoint.
    Fetching,
    /// The driver has it, whatever the vaults now delete.
    Fetched,
    Written,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Cut {
    /// The number of the archive that is being made.
    archive: Option<u64>,
    progress: Progress,
}

impl Host {
    pub(super) fn follow_archives(&mut self, cx: &Context<impl World>) {
        let attempt = cx.roster.archives.attempt;
        let archive = attempt.map(|attempt| attempt.number);
        if self.cut.archive != archive {
            self.cut = Cut { archive, progress: Progress::Unprepared };
        }
        if attempt.is_some_and(|attempt| attempt.phase == Phase::Cutting)
            && self.cut.progress == Progress::Prepared
        {
            self.cut.progress = Progress::Due;
        }
    }

    /// Does what it can of `phase`, and says whether that was all.
    pub fn advance_archive(&mut self, phase: Phase, cx: &mut Context<impl World>) -> bool {
        match (self.cut.progress, self.cut.archive) {
            // The cut gives the open round up, and a capture that was meant for that would keep its whole tails.
            (Progress::Unprepared, _) if !self.replaying && !self.storing.is_busy() && !self.is_joining() => {
                self.cut.progress = Progress::Prepared;
            }
            // It has exited, or was not free when the cut's round was called.
            (Progress::Due, _) => self.checkpoint_alone(cx),
            (Progress::Captured, Some(archive)) if phase == Phase::Writing => {
                if let Some((id, from)) = self.storing.durable_copy(cx.config.me) {
                    self.cut.progress = Progress::Fetching;
                    cx.world.archive(Task::Copy { archive, id, from });
                } else if self.storing.needs_fresh() {
                    let reason = format!("the vaults have lost the checkpoint of rank {}", self.life.rank);
                    give_up(archive, reason, false, cx);
                    self.cut.progress = Progress::Fetching;
                }
            }
            _ => {}
        }
        match phase {
            Phase::Preparing => self.cut.progress >= Progress::Prepared,
            // Until its tails are decided, a receiver's later capture could shorten them.
            Phase::Cutting => self.cut.progress >= Progress::Captured && !self.is_listening(),
            Phase::Writing | Phase::Publishing(_) => self.cut.progress == Progress::Written,
        }
    }

    pub fn handle_copy(&mut self, archive: u64, is_written: bool) {
        if self.cut.archive == Some(archive) && self.cut.progress >= Progress::Fetching {
            let progress = if is_written { Progress::Written } else { Progress::Fetched };
            self.cut.progress = self.cut.progress.max(progress);
        }
    }

    /// Why the rank has not reached the cut, completing a sentence that starts with its name.
    pub fn excuse(&self) -> &'static str {
        if self.replaying {
            "is still replaying"
        } else if self.storing.is_busy() {
            "is still storing an earlier checkpoint"
        } else {
            "has not called MPI, or used a file or a clock, and only there can it be captured"
        }
    }

    pub(super) fn is_due_for_cut(&self) -> bool {
        self.cut.progress == Progress::Due
    }

    pub(super) fn is_kept_from_capturing(&self) -> bool {
        // A sender that is stopped for want of this checkpoint may be the one that all are waiting for.
        self.has_cut_to_keep()
            || self.cut.progress == Progress::Prepared && self.schedule.need < Pressure::Full
    }

    pub(super) fn has_cut_to_keep(&self) -> bool {
        matches!(self.cut.progress, Progress::Captured | Progress::Fetching)
    }

    pub(super) fn is_held_at_cut(&self) -> bool {
        matches!(self.held.front(), Some((_, Held::Cut(_))))
    }

    /// Call when a checkpoint has been pinned.
    pub(super) fn note_pin(&mut self) {
        if let Cut { archive: Some(archive), progress: Progress::Due } = self.cut {
            self.cut.progress = Progress::Captured;
            self.hold(Held::Cut(archive));
        }
    }

    /// Queues the pinned checkpoint. One that was captured at a cut does not wait for the other ranks.
    pub(super) fn hold_checkpoint(&mut self) {
        let cut = self.cut.archive.filter(|_| self.cut.progress == Progress::Captured).map(Held::Cut);
        match cut.and_then(|cut| self.held.iter().position(|&(_, held)| held == cut)) {
            Some(at) => self.held.insert(at, (self.held[at].0, Held::Checkpoint)),
            None => self.hold(Held::Checkpoint),
        }
    }
}
