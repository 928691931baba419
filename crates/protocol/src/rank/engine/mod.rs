//! Sends, waits and polls: each decides and records while live, and replays its steps after a restart.

mod readings;
mod recording;
mod replay;
mod service;
mod waits;

use super::envelope::{Envelope, Header};
use super::mailbox::Mailbox;
use super::predictor::{Choices, Cycles, Named, Timing};
use super::replay_log::ReplayLog;
use super::{
    Address, Arrival, Buffer, Capture, Pattern, Payload, PendingSend, Port, Recalled, Report, Request, Stall,
};
use crate::lateness::{Occasion, Reason};
use crate::receipt::{Call, GLANCE_BITS, Outcome, Receipt, Tally, is_glance};
use crate::{ORIGIN, Rank};
use recording::Reliance;
use replay::{Missing, Replay};
use service::Service;
use std::collections::{BTreeSet, VecDeque};

/// How many outcomes must have followed a pattern before it is forecast.
const EVIDENCE: u32 = 8;

/// The most pieces that one poll takes from the inbox, so that a flood cannot keep it from returning.
const PIECES_PER_POLL: usize = 256;

const OTHER_CALLS: Stall = Stall::Diverged("it made other calls than it did the first time");

/// What a call does about acknowledgements for which the sender log has no room.
#[derive(Clone, Copy, PartialEq, Eq)]
enum WhenFull {
    Wait,
    /// No checkpoint is taken in a look outside, so two ranks that waited there could each need the other's.
    Leave,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Engine<B> {
    mailbox: Mailbox<B>,
    replay_log: ReplayLog,
    /// Set from a restart until the rank breaks new ground.
    replay: Option<Replay>,
    /// Whether it has done that with acknowledgements left, which [`Report::NewGround`] has to follow.
    owes_new_ground: bool,
    /// Whether replay ended at a look outside, and all such looks since have been passed, with no send.
    has_only_passed: bool,
    timing: Timing,
    /// Whether the receipts of observations are reported as [carried](Report::Carried).
    is_carrying: bool,
    evidence: u32,
    named: Named,
    cycles: Cycles,
    choices: Choices,
    reliance: Reliance,
    service: Service,
    call: Call,
    /// The call of the latest [short receipt](crate::short_receipt) that was made or replayed.
    short_base: Call,
    /// The latest missed poll that has no receipt yet.
    missed: Option<Call>,
    /// Whether that run includes a call that was passed, of which the daemon knows nothing.
    has_passed: bool,
    /// Whether it includes a call that is no observation.
    has_missed_other: bool,
    /// The latest poll that has been told that it missed. Both the rank and its daemon may record that.
    told_of_miss: Call,
    skipped_glances: Vec<(Call, Outcome)>,
    /// The message that the latest probe of any source found, until a receive is posted that accepts it.
    probed: Option<Pattern>,
    sends: Tally,
    /// A digest of all the bytes of the messages and acknowledgements that have been appended whole.
    written: u64,
    /// Whether a send has begun since the last receipt.
    has_sent: bool,
    /// Whether a send is waiting for room. Nothing else may be appended in the middle of it.
    is_sending: bool,
    /// Acknowledgements that have their receipt, and go into the log before anything else.
    acknowledgements: VecDeque<PendingSend>,
    /// How many of those precede the send that is under way.
    acknowledgements_ahead: usize,
    throttled: BTreeSet<Rank>,
    unexpected_limit: usize,
    /// The latest [`Report::Needs`].
    needed: Option<(Rank, u64)>,
}

impl<B: Buffer> Engine<B> {
    /// Beyond `unexpected_limit` bytes of unexpected messages, sources that nobody awaits are throttled.
    pub fn new(ranks: u32, unexpected_limit: usize) -> Self {
        Engine {
            mailbox: Mailbox::new(ranks, slack(EVIDENCE), unexpected_limit),
            replay_log: ReplayLog::default(),
            replay: None,
            owes_new_ground: false,
            has_only_passed: false,
            timing: Timing::After,
            is_carrying: false,
            evidence: EVIDENCE,
            named: Named::new(),
            cycles: Cycles::new(),
            choices: Choices::new(),
            reliance: Reliance::default(),
            service: Service::default(),
            call: ORIGIN,
            short_base: 0,
            missed: None,
            has_passed: false,
            has_missed_other: false,
            told_of_miss: 0,
            skipped_glances: Vec::new(),
            probed: None,
            sends: Tally::default(),
            written: 0,
            has_sent: false,
            is_sending: false,
            acknowledgements: VecDeque::new(),
            acknowledgements_ahead: 0,
            throttled: BTreeSet::new(),
            unexpected_limit,
            needed: None,
        }
    }

    pub fn with_timing(self, timing: Timing) -> Self {
        Engine { timing, ..self }
    }

    /// For a driver that has a [`Carrier`](crate::carry::Carrier).
    pub fn with_carrying(self, is_carrying: bool) -> Self {
        Engine { is_carrying, ..self }
    }

    /// Forecasts on less evidence than is wise, so that a short test has many that go wrong.
    pub fn with_evidence(mut self, evidence: u32) -> Self {
        self.mailbox.reach.slack = slack(evidence);
        Engine { evidence, ..self }
    }

    /// Prepares for a checkpoint. The engine must be captured before it is used again.
    pub fn capture(&mut self, port: &mut impl Port) -> Result<Capture, Stall> {
        // What is taken now, its sender may free.
        self.take_pieces(port, 16 * PIECES_PER_POLL)?;
        self.replay_receipts(port)?;
        self.record_misses(port);
        self.report_reliance(port);
        Ok(Capture {
            taken: self.mailbox.taken(),
            unreplayed: self.replay_log.remaining() as u64,
            deliveries: self.mailbox.deliveries,
        })
    }

    pub fn start_send(
        &mut self,
        address: Address,
        payload: &(impl Payload + ?Sized),
        synchronous: bool,
    ) -> PendingSend {
        let (Address { to, context, tag }, len) = (address, payload.size());
        self.sends.add([u64::from(to) << 1 | u64::from(synchronous), context, tag as u64, len as u64]);
        (self.has_sent, self.has_only_passed) = (true, false);
        self.choices.note_send();
        let header = Header::Message(Envelope { context, tag, len: len as u64, synchronous });
        PendingSend::new(to, header, self.mailbox.number_send(to, synchronous))
    }

    /// Appends the message. No call but `poll_recall` may be made until this one has finished.
    pub fn poll_send(
        &mut self,
        port: &mut impl Port,
        sending: &mut PendingSend,
        payload: &(impl Payload + ?Sized),
    ) -> Result<(), Stall> {
        if self.is_replaying_receipts() && self.replay_log.contradicts(self.sends) {
            return Err(Stall::Diverged("it made other sends than it did the first time"));
        }
        self.record_misses(port);
        self.report_reliance(port);
        if !self.is_sending {
            self.acknowledgements_ahead = self.acknowledgements.len();
        }
        while self.acknowledgements_ahead > 0 && self.append_acknowledgement(port) {
            self.acknowledgements_ahead -= 1;
        }
        let digest = self.mailbox.sent_digest(sending.to);
        self.is_sending = self.acknowledgements_ahead > 0 || !sending.append(port, payload, digest);
        if self.is_sending {
            return self.await_room(port);
        }
        self.note_written(port, sending.to);
        self.replay_receipts(port).map(drop)
    }

    pub fn receive(&mut self, port: &mut impl Port, pattern: Pattern, buffer: B) -> Request {
        // Programs expect a wildcard to get what they have just probed. Replay must not give it a
        // message from elsewhere, by a forecast whose correction was lost.
        let probed = self.probed.take_if(|probed| pattern.includes(*probed));
        let pattern = Pattern { source: probed.unwrap_or(pattern).source, ..pattern };
        let (index, expected) = self.expect(port, pattern);
        self.mailbox.post(pattern, index, expected, buffer)
    }

    pub fn forget(&mut self, request: Request) {
        self.mailbox.requests.forget(request);
    }

    /// Starts a call to one of the `poll_` methods below, which is then repeated until it finishes.
    pub fn begin(&mut self) {
        self.call = (self.call | GLANCE_BITS) + 1;
    }

    /// Starts a call to `poll_recall` that replay may leave out, or add. One that it adds misses.
    pub fn begin_glance(&mut self) {
        self.call += 1;
    }

    /// Numbers the calls from here on higher than `call`, which an engine in another process has made.
    /// This engine's receipts begin here, since any that it has made so far went nowhere.
    pub fn skip_to(&mut self, call: Call) {
        (self.call, self.short_base) = (self.call.max(call), 0);
    }

    /// The rank's last word to others: sends the acknowledgements that it still owes.
    pub fn poll_finish(&mut self, port: &mut impl Port) -> Result<(), Stall> {
        if self.recall(port, WhenFull::Wait)? == Recalled::Live {
            self.note(port, None);
        }
        self.report_reliance(port);
        Ok(())
    }

    /// Does what a wait or a poll owes whatever it asks: replays, and acknowledges synchronous sends.
    #[inline(always)]
    fn progress(&mut self, port: &mut impl Port) -> Result<Option<Missing>, Stall> {
        self.progress_or(port, WhenFull::Wait)
    }

    #[inline(always)]
    fn progress_or(&mut self, port: &mut impl Port, when_full: WhenFull) -> Result<Option<Missing>, Stall> {
        let owes_any = self.replay.is_some()
            | self.mailbox.has_matches_due()
            | !self.mailbox.owed.is_empty()
            | !self.acknowledgements.is_empty();
        if owes_any { self.settle(port, when_full) } else { Ok(None) }
    }

    #[inline(never)]
    fn settle(&mut self, port: &mut impl Port, when_full: WhenFull) -> Result<Option<Missing>, Stall> {
        let missing = self.replay_receipts(port)?;
        if self.is_sending {
            return Ok(missing);
        }
        let is_due = self.replay.is_none() && !is_glance(self.call);
        if is_due {
            self.match_deferred(port);
        }
        if is_due && !self.mailbox.owed.is_empty() {
            // An acknowledgement takes a place among the program's sends, so its moment needs a receipt.
            port.explain(Occasion::Other(Reason::Synchronous));
            self.record(port, Receipt::Acknowledged { call: self.call });
            self.queue_acknowledgements();
        }
        if !self.acknowledgements.is_empty() {
            // Some may have been left by an earlier call. Like a send, they leave after all that the rank has learnt since.
            self.record_misses(port);
            self.report_reliance(port);
            while self.append_acknowledgement(port) {}
        }
        if !self.acknowledgements.is_empty() && when_full == WhenFull::Wait {
            self.await_room(port)?;
        }
        Ok(missing)
    }

    /// False if there is none, or no room for all of it.
    #[inline]
    fn append_acknowledgement(&mut self, port: &mut impl Port) -> bool {
        let is_appended = self
            .acknowledgements
            .front_mut()
            .is_some_and(|sending| sending.append(port, &[], self.mailbox.sent_digest(sending.to)));
        if let Some(appended) = self.acknowledgements.pop_front_if(|_| is_appended) {
            self.note_written(port, appended.to);
            self.report_new_ground(port);
        }
        is_appended
    }

    #[inline]
    fn match_deferred(&mut self, port: &mut impl Port) {
        if self.mailbox.has_matches_due() {
            self.mailbox.match_deferred();
            self.report_matches(port);
        }
    }

    fn queue_acknowledgements(&mut self) {
        self.acknowledgements.extend(
            self.mailbox
                .owed
                .drain(..)
                .map(|(to, sequence)| PendingSend::new(to, Header::Acknowledgement(sequence), None)),
        );
    }

    /// The sender log is full. The ranks that could relieve it may be waiting for this one to take theirs.
    fn await_room(&mut self, port: &mut impl Port) -> Result<(), Stall> {
        self.take_arrivals(port)?;
        Err(Stall::Pending)
    }

    /// Takes in what has arrived, so that its senders can go on. That may be done at any time, and need not be repeated in replay.
    pub fn take_arrivals(&mut self, port: &mut impl Port) -> Result<(), Stall> {
        self.take_pieces(port, PIECES_PER_POLL)?;
        self.replay_receipts(port).map(drop)
    }

    fn take_pieces(&mut self, port: &mut impl Port, pieces: usize) -> Result<(), Stall> {
        for _ in 0..pieces {
            match self.take_or_stall(port, None) {
                Err(Stall::Pending) => break,
                taken => taken?,
            }
        }
        Ok(())
    }

    /// Takes one piece from the inbox. Taking no more than is needed leaves the rest with its sender.
    fn take_or_stall(&mut self, port: &mut impl Port, probe: Option<Pattern>) -> Result<(), Stall> {
        self.match_deferred(port);
        let mailbox = &mut self.mailbox;
        mailbox.go_on_in_place(port);
        let ingest = |arrival: Arrival| match arrival.bytes {
            [] => Ok((arrival.source, true)),
            _ => mailbox.ingest(arrival).map(|()| (arrival.source, false)),
        };
        let Some(taken) = port.take(ingest) else {
            if !self.throttled.is_empty() {
                self.unthrottle(port, probe);
            }
            return Err(Stall::Pending);
        };
        let (source, is_verdict) = taken?;
        if !is_verdict {
            self.mailbox.fill_in_place(source, port);
        } else if let Some(replay) = &mut self.replay {
            replay.exhausted = Some((source, self.mailbox.taken_from(source)));
            self.mailbox.note_rest_is_new(source);
        }
        self.report_matches(port);
        if self.mailbox.keeps_too_much_back() {
            self.mailbox.fill_destinations(source);
        }
        if self.mailbox.unexpected_bytes > self.unexpected_limit
            && !self.awaits(source, probe)
            && (self.replay.is_none() || self.mailbox.is_far_ahead(source, self.unexpected_limit))
            && self.throttled.insert(source)
        {
            port.report(Report::Throttle(source));
        }
        Ok(())
    }

    #[cold]
    fn unthrottle(&mut self, port: &mut impl Port, probe: Option<Pattern>) {
        let mut throttled = std::mem::take(&mut self.throttled);
        let has_room = self.mailbox.unexpected_bytes < self.unexpected_limit / 2;
        // Replay would stand still for a round trip whenever one of the survivors' streams ran dry.
        let reserve = self.replay.as_ref().map(|_| self.unexpected_limit / 2 / throttled.len());
        let is_running_low =
            |source| reserve.is_some_and(|reserve| self.mailbox.is_running_low(source, reserve));
        let is_wanted = |&source: &Rank| has_room || self.awaits(source, probe) || is_running_low(source);
        for source in throttled.extract_if(.., is_wanted) {
            port.report(Report::Unthrottle(source));
        }
        self.throttled = throttled;
    }

    fn awaits(&self, source: Rank, probe: Option<Pattern>) -> bool {
        self.replay.as_ref().is_some_and(|replay| replay.needs == Some(source))
            || probe.is_some_and(|pattern| pattern.source.is_none_or(|probed| probed == source))
            || self.mailbox.awaits(source)
            // A one-sided message may lie behind any number of unexpected ones.
            || self.service.is_open_to(source) && self.replay.is_none() && !self.is_sending
    }
}

/// How many messages a foreseen one may overtake. It is few in a short test, so that the limit is met.
fn slack(evidence: u32) -> u64 {
    2 * u64::from(evidence).pow(2)
}
