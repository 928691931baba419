//! Gets a rank ready to leave a machine that is being drained, or is crowded or slow.
//!
//! The move itself is a restart like any other. What makes it safe is that there is nothing to replay: all
//! that the rank does after its last capture is put aside unseen. It gets no receipt, so nothing that follows
//! from it is released and no lease is granted, and the successor does it as if for the first time.
//! If the move is called off, the rank goes on from there, and has only waited.

use super::{HostedRank, NO_ROOM, Stage};
use crate::Time;
use crate::machine::{Context, RankEvent, Verdict, World};
use crate::message::Pressure;
use crate::roster::Proposal;
use std::time::Duration;

/// The least that a rank gets to reach a durable checkpoint. Its neighbours on the machine may be waiting.
const LEAST_PATIENCE: Duration = Duration::from_secs(60);
/// The share of a machine's memory that ranks may take who come to it unasked. The rest is for their checkpoints and logs.
const PERCENT_OF_MEMORY: u64 = 60;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Moving {
    /// The drain or move that it is getting ready for, and since when.
    order: Option<(u64, Time)>,
    step: Step,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
enum Step {
    #[default]
    Staying,
    /// It runs on while another rank here is away, since it would be held until that has captured. So it does while
    /// any is in replay: a partner of that may be waiting for its lease, and can be captured only afterwards.
    Waiting,
    /// It calls its neighbours to a checkpoint first, while it runs on, so that its last checkpoint has short tails.
    Trimming { is_captured: bool },
    /// The next capture is the last.
    Capturing,
    /// With what it has done since, and the set on which its checkpoint was last reported to be.
    Held { aside: Vec<RankEvent>, reported: Option<u64> },
}

impl Moving {
    pub fn is_held(&self) -> bool {
        matches!(self.step, Step::Held { .. })
    }

    /// Whether the capture that is pinned, or is about to be, is the last here.
    pub fn needs_capture(&self) -> bool {
        matches!(self.step, Step::Capturing | Step::Held { .. })
    }

    /// Gives the event back, unless it has to wait. Drivers pass on few that do, as a held rank is congested.
    pub fn admit(&mut self, event: RankEvent) -> Option<RankEvent> {
        match (&mut self.step, event) {
            (_, event @ (RankEvent::InboxHasRoom | RankEvent::Pressure(_))) => return Some(event),
            (Step::Held { aside, .. }, event) => aside.push(event),
            (_, event) => return Some(event),
        }
        None
    }
}

impl HostedRank {
    pub(super) fn follow_drain(&mut self, cx: &mut Context<impl World>) {
        // An archive needs a capture of every rank, which one that is held could not give. None begins meanwhile.
        let may_begin = cx.roster.end.is_none() && cx.roster.archives.attempt.is_none();
        let order = cx.roster.order_for(self.incarnation_id.rank).filter(|_| may_begin);
        if order != self.moving.order.map(|(order, _)| order) {
            self.moving.order = order.map(|order| (order, cx.now));
            self.take_step(if order.is_some() { Step::Waiting } else { Step::Staying }, cx);
        }
    }

    pub fn delays_move(&self, cx: &Context<impl World>) -> bool {
        self.moving.order.is_some() && self.is_away(cx)
    }

    pub fn replays_before_move(&self) -> bool {
        self.moving.order.is_some() && (self.recovering || self.is_withholding() || self.heir.owes())
    }

    /// Ranks that are away go first.
    pub fn begin_moving(&mut self, is_any_away: bool, is_any_in_replay: bool, cx: &Context<impl World>) {
        self.moving.step = match self.moving.step {
            Step::Waiting if is_any_in_replay => {
                // Nobody here is held for that, so it uses up no patience.
                return self.moving.order.iter_mut().for_each(|(_, since)| *since = cx.now);
            }
            Step::Waiting if self.is_away(cx) => Step::Capturing,
            Step::Waiting if is_any_away => return,
            Step::Waiting if self.has_long_tails(cx) => Step::Trimming { is_captured: false },
            Step::Waiting => Step::Capturing,
            _ => return,
        };
    }

    /// Call once a capture has been pinned.
    pub(super) fn hold_if_moving(&mut self, verdict: &Verdict, cx: &mut Context<impl World>) {
        let risk = self.risk_of_unasked_move(verdict, cx);
        match (&self.moving.step, verdict.roots()) {
            (Step::Staying | Step::Waiting | Step::Held { .. }, _) => {}
            (_, Some(roots)) => {
                self.refuse_to_move(format!("could not be restored elsewhere, because it {roots}"), cx)
            }
            _ if let Some(risk) = risk => self.refuse_to_move(risk, cx),
            (Step::Trimming { .. }, None) => self.moving.step = Step::Trimming { is_captured: true },
            (Step::Capturing, None) => self.moving.step = Step::Held { aside: Vec::new(), reported: None },
        }
    }

    fn risk_of_unasked_move(&self, verdict: &Verdict, cx: &Context<impl World>) -> Option<String> {
        let reluctance = if let Verdict::Risky(reason) = verdict { Some(reason.clone()) } else { None };
        let moves = &cx.roster.balance.moves;
        let to = *moves.get(&self.incarnation_id.rank)?;
        let ranks = moves.values().filter(|&&other| other == to).count() + cx.roster.ranks.on(to).count();
        let image_len = self.checkpoint_replicator.latest().map_or(0, |(_, manifest)| manifest.image_len);
        let memory = |id| cx.roster.machines.get(&id).map_or(0, |machine| machine.size.memory);
        let (there, here) = (
            memory(to) / ranks as u64,
            memory(cx.config.me) / cx.roster.ranks.on(cx.config.me).count() as u64,
        );
        let is_too_small = there < here && (1..image_len).contains(&(there / 100 * PERCENT_OF_MEMORY));
        reluctance.or(is_too_small.then(|| format!("might not fit in the memory of {}", cx.roster.name(to))))
    }

    pub(super) fn tick_moving(&mut self, cx: &mut Context<impl World>) {
        let Some((order, since)) = self.moving.order else { return };
        let is_stored = !self.checkpoint_replicator.is_busy()
            && self.checkpoint_replicator.is_settled(cx.config.replicas);
        let patience = LEAST_PATIENCE.max(cx.config.wait_for_machines);
        let has_last =
            self.checkpoint_replicator.latest().is_some_and(|(_, manifest)| manifest.exit.is_some());
        match &mut self.moving.step {
            Step::Staying => {}
            _ if cx.now >= since + patience => {
                let reason = format!(
                    "was not moved within {} s. It, or another rank that has to move, has called neither MPI \
                     nor a file or a clock, or its checkpoint could not be stored",
                    patience.as_secs()
                );
                self.refuse_to_move(reason, cx);
            }
            Step::Waiting | Step::Trimming { .. } | Step::Capturing
                if cx.world.is_capture_put_off(self.incarnation_id.rank) =>
            {
                self.refuse_to_move(NO_ROOM.into(), cx)
            }
            Step::Held { .. } if self.checkpoint_replicator.needs_fresh() => {
                self.take_step(Step::Capturing, cx)
            }
            Step::Held { reported, .. } => {
                if is_stored && reported.replace(self.set) != Some(self.set) {
                    cx.world.propose(Proposal::Movable {
                        incarnation_id: self.incarnation_id,
                        order,
                        set: self.set,
                    });
                }
            }
            // A rank that has exited does nothing more, and its last checkpoint says so.
            step if has_last => *step = Step::Held { aside: Vec::new(), reported: None },
            Step::Waiting => {}
            Step::Trimming { is_captured: false } if self.stage == Stage::Running => {
                self.need_checkpoint(Pressure::Filling);
            }
            Step::Trimming { .. } | Step::Capturing if self.checkpoint_replicator.is_busy() => {}
            Step::Trimming { is_captured }
                if self.log.received_backlog() > cx.config.limits.longest_tails =>
            {
                *is_captured = false;
                self.need_checkpoint(Pressure::Filling);
            }
            step @ (Step::Trimming { .. } | Step::Capturing) => {
                *step = Step::Capturing;
                self.checkpoint_alone(cx);
            }
        }
    }

    fn refuse_to_move(&mut self, reason: String, cx: &mut Context<impl World>) {
        let Some((order, _)) = self.moving.order else { return };
        cx.world.propose(Proposal::Immovable { incarnation_id: self.incarnation_id, order, reason });
        // One that is held may have been reported as movable, and may yet be moved. It stays so until that is decided.
        if !self.moving.is_held() {
            self.moving.step = Step::Staying;
        }
        self.moving.order = Some((order, cx.now));
    }

    /// Takes up whatever has been put aside.
    fn take_step(&mut self, next: Step, cx: &mut Context<impl World>) {
        if let Step::Held { aside, .. } = std::mem::replace(&mut self.moving.step, next) {
            aside.into_iter().for_each(|event| self.handle_rank(event, cx));
        }
    }
}
