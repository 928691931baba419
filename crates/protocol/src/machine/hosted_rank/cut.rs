//! One rank's part in an archive: it captures at the cut, and hands that checkpoint over once it is durable.
//!
//! It takes no later checkpoint until then. So no sender trims, or shortens a tail, by more than the
//! archive's checkpoint of its receiver contains.
//!
//! Nobody waits for a rank that is slow to capture, as one is that computes or has been stopped. It is *isolated*: it
//! is given no message, keeps its sender log, and loses its lease. Whenever it captures, it has learnt nothing and changed
//! nothing since, so that capture belongs to the cut like any other. If that cannot be arranged, the archive is given up.
//!
//! The cut of a stop is never released, so isolation would spare nobody. There the ranks that are away go first, and
//! the others run on until those have captured.

use super::checkpoints::AWAY_AFTER;
use super::{Held, HostedRank, Stage};
use crate::Time;
use crate::machine::archiving::{Task, give_up};
use crate::machine::{Context, World};
use crate::message::Pressure;
use crate::roster::Phase;
use std::time::Duration;

/// A rank that has not captured after this long is isolated.
const ISOLATED_AFTER: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Progress {
    #[default]
    Unprepared,
    Prepared,
    /// Its next capture is the cut's.
    Due,
    /// The same, and the others need not wait for it.
    Isolated,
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
    due_since: Time,
    was_isolated: bool,
    /// It has used a file or ended while it was isolated, so it has no capture that fits the cut.
    has_missed: bool,
}

impl HostedRank {
    pub(super) fn follow_archives(&mut self, cx: &mut Context<impl World>) {
        let attempt = cx.roster.archives.attempt;
        let archive = attempt.map(|attempt| attempt.number);
        if self.cut.archive != archive {
            self.cut = Cut { archive, ..Cut::default() };
            self.incoming.withhold(false, cx);
        }
        if attempt.is_some_and(|attempt| attempt.phase == Phase::Cutting)
            && self.cut.progress == Progress::Prepared
        {
            (self.cut.progress, self.cut.due_since) = (Progress::Due, cx.now);
        }
    }

    /// Does what it can of `phase`, and says whether that was all.
    pub fn advance_archive(&mut self, phase: Phase, cx: &mut Context<impl World>) -> bool {
        match (self.cut.progress, self.cut.archive) {
            _ if self.cut.has_missed => return false,
            (Progress::Unprepared, _) if self.recovering || self.is_withholding() || self.heir.owes() => {}
            (Progress::Unprepared, _) if is_last(cx) && self.is_away(cx) => {
                (self.cut.progress, self.cut.due_since) = (Progress::Due, cx.now);
            }
            // It will soon have captured, or be away. A checkpoint that is under way at the cut would keep the others held.
            (Progress::Unprepared, _)
                if self.schedule.is_capturing && !self.is_away(cx) || self.is_joining(cx) => {}
            (Progress::Unprepared, _) if !self.checkpoint_replicator.is_busy() => {
                (self.cut.progress, self.schedule.is_called) = (Progress::Prepared, false);
            }
            (Progress::Due | Progress::Isolated, Some(archive)) => {
                self.checkpoint_alone(cx);
                self.isolate_if_late(archive, cx);
            }
            (Progress::Captured, Some(archive)) if phase == Phase::Writing => {
                if let Some((id, from)) = self.checkpoint_replicator.durable_copy(cx) {
                    self.cut.progress = Progress::Fetching;
                    cx.world.archive(Task::Copy { archive, id, from });
                } else if self.checkpoint_replicator.needs_fresh() {
                    let reason =
                        format!("the vaults have lost the checkpoint of rank {}", self.incarnation_id.rank);
                    self.lose_cut(&reason, cx);
                }
            }
            _ => {}
        }
        match phase {
            Phase::Preparing => !matches!(self.cut.progress, Progress::Unprepared | Progress::Due),
            Phase::Cutting => self.cut.progress >= Progress::Isolated,
            Phase::Writing | Phase::Publishing(_) => self.cut.progress == Progress::Written,
        }
    }

    fn isolate_if_late(&mut self, archive: u64, cx: &mut Context<impl World>) {
        if self.is_late(ISOLATED_AFTER, cx)
            && !is_last(cx)
            && self.stage == Stage::Running
            && cx.world.isolate(self.incarnation_id.rank)
        {
            (self.cut.progress, self.cut.was_isolated) = (Progress::Isolated, true);
            self.review_lanes(cx);
            self.incoming.withhold(true, cx);
            self.hold(Held::Cut(archive));
        }
    }

    /// A request for a capture that is older than the cut counts, so a rank that stays away holds the others only once.
    fn is_late(&self, by: Duration, cx: &Context<impl World>) -> bool {
        let asked = if self.schedule.is_capturing { self.schedule.asked } else { Time::MAX };
        self.cut.progress == Progress::Due
            && cx.roster.archives.attempt.is_some_and(|attempt| attempt.phase == Phase::Cutting)
            && cx.now >= self.cut.due_since.min(asked) + by
    }

    /// Why the archive has to be given up now, completing a sentence that starts with the rank's name.
    pub fn hindrance(&self, cx: &Context<impl World>) -> Option<&'static str> {
        let (archives, is_late) = (&cx.roster.archives, self.is_late(AWAY_AFTER, cx));
        if self.cut.has_missed {
            Some("used a file or ended after the cut, before it could be captured")
        } else if is_late && is_last(cx) {
            // Only once, or ranks that are away by turns would never let the job stop.
            (archives.failures == 0).then_some("is computing, and the others go on until it can be captured")
        } else if is_late {
            Some("cannot be captured now, and is starting, ending, using a file or running another program")
        } else if self.cut.was_isolated && is_last(cx) || self.is_isolated() && archives.is_stopping {
            Some("was not captured in time, and the job is stopping")
        } else if self.is_isolated() && !cx.roster.preparing().is_empty() {
            Some("was not captured in time, and a machine is being drained")
        } else {
            None
        }
    }

    pub(super) fn is_isolated(&self) -> bool {
        self.cut.progress == Progress::Isolated
    }

    /// Call when the rank has used the world outside, or is about to.
    pub(super) fn note_outside_use(&mut self) {
        self.cut.has_missed |= self.is_isolated();
    }

    /// Whether all ranks have been told to capture for the archive.
    pub(super) fn is_cutting(&self, cx: &Context<impl World>) -> bool {
        cx.roster.archives.attempt.is_some_and(|attempt| attempt.phase >= Phase::Cutting)
    }

    /// Whether a sender that has captured for this archive should wait for this rank to. Only `heavy` tails wait for long.
    pub(super) fn has_yet_to_capture_for(&self, archive: u64, is_heavy: bool) -> bool {
        self.cut.archive == Some(archive)
            && self.cut.progress < Progress::Captured
            && (is_heavy || !self.is_isolated())
    }

    pub fn handle_copy(&mut self, archive: u64, is_written: bool) {
        if self.cut.archive == Some(archive) && self.cut.progress >= Progress::Fetching {
            let progress = if is_written { Progress::Written } else { Progress::Fetched };
            self.cut.progress = self.cut.progress.max(progress);
        }
    }

    /// Why the rank has not reached the cut, completing a sentence that starts with its name.
    pub fn excuse(&self) -> &'static str {
        if self.recovering {
            "is still replaying"
        } else if self.checkpoint_replicator.is_busy() {
            "is still storing an earlier checkpoint"
        } else {
            "has not called MPI, or used a file or a clock, and only there can it be captured"
        }
    }

    /// The archive that the pinned capture is for.
    pub(super) fn cut_of_capture(&self) -> Option<u64> {
        self.cut.archive.filter(|_| self.cut.progress == Progress::Captured)
    }

    pub(super) fn is_kept_from_capturing(&self) -> bool {
        // A sender that is stopped for want of this checkpoint, or has heavy tails, may be the one that all are waiting for.
        self.has_cut_to_keep()
            || self.cut.progress == Progress::Prepared
                && self.schedule.need < Pressure::Full
                && !self.schedule.is_called
    }

    pub(super) fn has_cut_to_keep(&self) -> bool {
        matches!(self.cut.progress, Progress::Captured | Progress::Fetching)
    }

    /// Call when the latest checkpoint is gone. If that was the cut's, the archive is given up.
    pub(super) fn lose_cut(&mut self, reason: &str, cx: &mut Context<impl World>) {
        if let (Progress::Captured, Some(archive)) = (self.cut.progress, self.cut.archive) {
            give_up(archive, reason.into(), false, cx);
            self.cut.progress = Progress::Fetching;
        }
    }

    pub fn awaits_cut(&self) -> bool {
        self.held.iter().any(|(_, held)| matches!(held, Held::Cut(_)))
    }

    pub(super) fn is_held_at_cut(&self) -> bool {
        matches!(self.held.front(), Some((_, Held::Cut(_))))
    }

    /// Call when a checkpoint has been pinned.
    pub(super) fn note_pin(&mut self, cx: &mut Context<impl World>) {
        match (self.cut.progress, self.cut.archive) {
            (Progress::Due, Some(archive)) => self.hold(Held::Cut(archive)),
            (Progress::Isolated, _) => self.incoming.withhold(false, cx),
            _ => return,
        }
        self.cut.progress = Progress::Captured;
    }

    /// Queues the pinned checkpoint. One that was captured at a cut does not wait for the other ranks.
    pub(super) fn hold_checkpoint(&mut self, cx: &mut Context<impl World>) {
        // An isolated rank's place in the queue is from before its capture, which may depend on later receipts.
        let is_at_cut = self.cut.progress == Progress::Captured && !self.cut.was_isolated;
        let cut = self.cut.archive.filter(|_| is_at_cut).map(Held::Cut);
        match cut.and_then(|cut| self.held.iter().position(|&(_, held)| held == cut)) {
            Some(at) => self.held.insert(at, (self.held[at].0, Held::Checkpoint)),
            None => self.hold(Held::Checkpoint),
        }
        self.flush(cx);
    }
}

fn is_last(cx: &Context<impl World>) -> bool {
    cx.roster.archives.attempt.is_some_and(|attempt| attempt.is_last)
}
