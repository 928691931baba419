//! A restarted rank replays its predecessors' steps: by their receipts, and then by their forecasts.
//!
//! Forecasts do not say how far they came true, and anything that fitted them may have left the rank. So
//! it follows them for as long as that is possible at all. It breaks new ground only where a predecessor
//! would have needed a correction, which would be among the receipts if anything after it had left:
//!
//! - the program asks for something that is not forecast;
//! - the forecast message has come, and is synchronous, or is one that a receive with no forecast would take;
//! - its source has sent so many others that it would be out of the forecast's reach; or
//! - the daemon has found that no predecessor can have had that message.

use super::{Engine, OTHER_CALLS, WhenFull};
use crate::Rank;
use crate::rank::mailbox::{Fates, Hitch, Mailbox};
use crate::rank::replay_log::ReplayLog;
use crate::rank::{Buffer, Port, Report, Request, Stall};
use crate::receipt::{Outcome, Receipt, is_glance, mix};
use std::collections::BTreeSet;

const MISFIT: Stall = Stall::Diverged("a receive does not fit the message that it got the first time");
const NEVER_SENT: Stall =
    Stall::Diverged("it waits for a message that it got the first time, and that was not sent again");

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Replay {
    has_caught_up: bool,
    /// The source whose next message is needed.
    pub needs: Option<Rank>,
    /// The latest [`Report::Awaiting`], and the latest that the daemon has found to be in vain.
    awaiting: Option<(Rank, u64)>,
    pub exhausted: Option<(Rank, u64)>,
    /// The digests of the predecessors' [`Receipt::Wrote`].
    written: BTreeSet<u64>,
}

/// Why the next receipt cannot be replayed yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Missing {
    /// The program has yet to post a receive, or to make a send.
    Call,
    Message,
}

/// What the receipts say of the current call.
pub enum Recorded {
    Decided(Outcome),
    Missed,
    /// The receipts have ended, and the call decides for itself.
    Nothing,
}

impl<B: Buffer> Engine<B> {
    /// Starts a later incarnation, from a checkpoint or from nothing, with the receipts that follow it.
    pub fn resume(&mut self, port: &mut impl Port, receipts: Vec<u8>) -> Result<(), Stall> {
        self.replay_log = ReplayLog::new(receipts, self.short_base);
        // The checkpoint may be of a replay that had passed some of these receipts.
        let mut written = self.replay.take().map(|replay| replay.written).unwrap_or_default();
        let mut fates = Fates::default();
        for receipt in self.replay_log.ahead() {
            match receipt {
                Receipt::Wrote(digest) => _ = written.insert(digest),
                other => fates.foresee(&other),
            }
        }
        self.mailbox.start_replay(fates);
        self.replay = Some(Replay { written, ..Replay::default() });
        if !self.is_sending && self.acknowledgements.is_empty() {
            self.report_written(port);
        }
        self.owes_new_ground = false;
        self.throttled.clear();
        self.needed = None;
        self.reliance.restart();
        self.choices.is_holding_out = false;
        self.replay_receipts(port).map(drop)
    }

    /// Starts the first incarnation after an archive's cut. Nothing that a rank did after its capture has reached anyone,
    /// so the ground is new, unless it was itself still behind a predecessor.
    pub fn resume_from_cut(&mut self, port: &mut impl Port, receipts: Vec<u8>) -> Result<(), Stall> {
        let is_new = receipts.is_empty() && !self.may_trail_predecessor();
        self.resume(port, receipts)?;
        if is_new {
            self.break_new_ground(port);
        }
        Ok(())
    }

    /// Call when a whole message or acknowledgement has been appended. Timing may order those of different streams, so this is a sum.
    #[inline]
    pub(super) fn note_written(&mut self, port: &mut impl Port, to: Rank) {
        self.written = self.written.wrapping_add(mix(mix(*self.mailbox.sent_digest(to), 1), to.into()));
        self.report_written(port);
    }

    #[inline]
    fn report_written(&mut self, port: &mut impl Port) {
        port.wrote(self.written);
        if self.replay.as_ref().is_some_and(|replay| replay.written.contains(&self.written)) {
            port.report(Report::Repeated);
        }
    }

    /// Whether receipts remain to be replayed.
    pub fn is_replaying_receipts(&self) -> bool {
        self.replay_log.remaining() > 0
    }

    /// The bytes of those receipts.
    pub fn left_to_replay(&self) -> u64 {
        self.replay_log.remaining() as u64
    }

    /// Whether it has been restarted, and has not broken new ground.
    pub fn is_in_replay(&self) -> bool {
        self.replay.is_some()
    }

    /// Replays up to the receipt of a call that no forecast answers, and leaves that at the head of the replay log.
    pub(super) fn recorded(&mut self, port: &mut impl Port, when_full: WhenFull) -> Result<Recorded, Stall> {
        loop {
            let missing = self.progress_or(port, when_full)?;
            if self.replay.is_none() {
                return Ok(Recorded::Nothing);
            } else if !self.is_replaying_receipts() {
                // A predecessor may have passed this point without the glance.
                if is_glance(self.call) {
                    return Ok(Recorded::Nothing);
                }
                self.break_new_ground(port);
                continue;
            }
            match (self.replay_log.next_bound(self.call), missing) {
                (Some(Receipt::Missed { .. }), _) => {
                    self.told_of_miss = self.call;
                    self.replay_receipts(port)?;
                    return Ok(Recorded::Missed);
                }
                (Some(Receipt::Decided { call, outcome }), None) if call == self.call => {
                    return Ok(Recorded::Decided(outcome));
                }
                (Some(Receipt::Decided { call, .. } | Receipt::Acknowledged { call }), _)
                    if call > self.call && is_glance(self.call) =>
                {
                    return Ok(Recorded::Missed);
                }
                (_, Some(Missing::Message)) => self.take_missing(port)?,
                (None, _) if is_glance(self.call) => return Ok(Recorded::Missed),
                _ => return Err(OTHER_CALLS),
            }
        }
    }

    pub(super) fn take_missing(&mut self, port: &mut impl Port) -> Result<(), Stall> {
        // A wait-for probe takes a rank that awaits a message to have sent all that it can without it.
        if self.acknowledgements.is_empty() {
            self.take_needed(port, None)
        } else {
            self.take_or_stall(port, None)
        }
    }

    /// Replays every receipt from before the current call ended, and says whether the call has its own.
    /// The forecasts that it could have used are then in force.
    pub(super) fn has_correction(&mut self, port: &mut impl Port) -> Result<bool, Stall> {
        while self.progress(port)? == Some(Missing::Message) {
            self.take_needed(port, None)?;
        }
        match self.replay_log.next_bound(self.call) {
            Some(Receipt::Decided { call, .. }) => Ok(call <= self.call),
            Some(Receipt::Acknowledged { call }) if call <= self.call && !is_glance(self.call) => {
                Err(OTHER_CALLS)
            }
            _ => Ok(false),
        }
    }

    /// Replays receipts until one needs something that is missing, or is for the caller to answer.
    #[inline]
    pub(super) fn replay_receipts(&mut self, port: &mut impl Port) -> Result<Option<Missing>, Stall> {
        if self.replay.is_none() { Ok(None) } else { self.catch_up(port) }
    }

    #[cold]
    fn catch_up(&mut self, port: &mut impl Port) -> Result<Option<Missing>, Stall> {
        while self.replay.as_ref().is_some_and(|replay| !replay.has_caught_up) {
            match self.replay_log.head() {
                Some(Receipt::Delivery { receive, .. }) if receive >= self.mailbox.next_receive => {
                    return Ok(Some(Missing::Call));
                }
                Some(Receipt::Delivery { source, sequence, receive }) => {
                    let replayed = self.mailbox.replay_delivery(source, sequence, receive);
                    self.report_matches(port);
                    if !self.need(replayed)? {
                        return Ok(Some(Missing::Message));
                    }
                }
                Some(Receipt::Forecast(forecast)) => {
                    self.mailbox.fates.note_adopted(&forecast);
                    self.adopt(0, forecast);
                }
                Some(Receipt::Missed { through }) if through < self.call || through == self.told_of_miss => {}
                Some(Receipt::Decided { call, outcome }) if call < self.call && is_glance(call) => {
                    self.skipped_glances.push((call, outcome));
                }
                Some(Receipt::Sent(tally)) if tally.count > self.sends.count => {
                    return Ok(Some(Missing::Call));
                }
                Some(
                    Receipt::Sent(_)
                    | Receipt::Printed(_)
                    | Receipt::Stderr { .. }
                    | Receipt::Fence
                    | Receipt::Receiver(_)
                    | Receipt::Wrote(_)
                    | Receipt::Backlog(_)
                    | Receipt::Threads(_)
                    | Receipt::Placed { .. },
                ) => {}
                Some(Receipt::Acknowledged { call }) if call == self.call => self.queue_acknowledgements(),
                Some(_) => break,
                None => {
                    self.replay_log = ReplayLog::default();
                    self.replay.iter_mut().for_each(|replay| replay.has_caught_up = true);
                    port.report(Report::CaughtUp);
                    break;
                }
            }
            self.short_base = self.replay_log.pop();
        }
        Ok(None)
    }

    pub(super) fn pop_and_replay(&mut self, port: &mut impl Port) -> Result<(), Stall> {
        self.short_base = self.replay_log.pop();
        self.replay_receipts(port).map(drop)
    }

    /// Says whether a match that the receipts prove has been repeated, and notes what it needs if not.
    pub(super) fn need(&mut self, repeated: Result<(), Hitch>) -> Result<bool, Stall> {
        let needs = match repeated {
            Ok(()) => None,
            Err(Hitch::Awaits(source)) => Some(source),
            Err(Hitch::Impossible) => return Err(MISFIT),
        };
        self.replay.iter_mut().for_each(|replay| replay.needs = needs);
        Ok(needs.is_none())
    }

    /// Gives these receives their forecast messages, or else breaks new ground. Every receipt from before
    /// the current call ended must have been replayed, except for the call's own.
    pub(super) fn follow_forecasts(
        &mut self,
        port: &mut impl Port,
        requests: &[Request],
    ) -> Result<(), Stall> {
        self.follow(port, |mailbox| requests.iter().try_for_each(|&request| mailbox.follow_forecast(request)))
    }

    /// Likewise, for whatever `attempt` needs.
    pub(super) fn follow(
        &mut self,
        port: &mut impl Port,
        attempt: impl Fn(&mut Mailbox<B>) -> Result<(), Hitch>,
    ) -> Result<(), Stall> {
        while self.is_in_replay() {
            let followed = attempt(&mut self.mailbox);
            self.report_matches(port);
            if followed == Err(Hitch::Impossible) {
                // A later receipt proves that a predecessor did get past this call.
                if self.is_replaying_receipts() {
                    return Err(OTHER_CALLS);
                }
                self.break_new_ground(port);
            } else if self.need(followed)? {
                break;
            } else {
                self.take_needed(port, None)?;
            }
        }
        Ok(())
    }

    /// Takes a piece for a call that cannot finish without the message that replay needs, or else without
    /// the rest of `request`'s, or its acknowledgement.
    ///
    /// The daemon hears of every such wait, even if receipts prove that it ended. Forecasts leave no tally
    /// of sends, so a source whose replay has diverged may be found out only by a wait-for probe through here.
    pub(super) fn take_needed(
        &mut self,
        port: &mut impl Port,
        request: Option<Request>,
    ) -> Result<(), Stall> {
        if let Some(source) = self.needed_source(request) {
            self.mailbox.fill_destinations(source);
        }
        let taken = self.take_or_stall(port, None);
        if taken == Err(Stall::Pending)
            && let Some(arriving @ (source, end)) = request.and_then(|it| self.mailbox.arriving(it))
            && self.needed.replace(arriving) != Some(arriving)
        {
            port.report(Report::Needs { source, end });
        }
        let (Err(Stall::Pending), Some(source), Some(replay)) =
            (taken, self.needed_source(request), &mut self.replay)
        else {
            return taken;
        };
        let wait = (source, self.mailbox.taken_from(source));
        if replay.exhausted == Some(wait) && self.replay_log.remaining() > 0 {
            return Err(NEVER_SENT);
        } else if replay.awaiting.replace(wait) != Some(wait) {
            port.report(Report::Awaiting { source, taken: wait.1 });
        }
        taken
    }

    /// In replay, the source without more of whose stream the call that waits for `request` cannot end.
    #[inline]
    fn needed_source(&self, request: Option<Request>) -> Option<Rank> {
        self.replay.as_ref()?.needs.or_else(|| self.mailbox.requests.peer(request?))
    }

    pub(super) fn break_new_ground(&mut self, port: &mut impl Port) {
        assert!(
            self.replay.take().is_some_and(|it| it.has_caught_up),
            "ground is new after the last receipt"
        );
        self.owes_new_ground = true;
        self.report_new_ground(port);
        self.mailbox.go_live();
        self.report_matches(port);
    }

    /// A predecessor may have had room for the acknowledgements that a file call has left.
    pub(super) fn report_new_ground(&mut self, port: &mut impl Port) {
        if self.acknowledgements.is_empty() && std::mem::take(&mut self.owes_new_ground) {
            port.report(Report::NewGround);
        }
    }
}
