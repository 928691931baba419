//! Sends, waits and polls: each decides and records while live, and follows its receipts during replay.

use super::envelope::{self, Envelope, Header};
use super::mailbox::{Mailbox, Missing};
use super::script::Script;
use super::{
    Address, Answer, Buffer, Capture, HowMany, Pattern, Port, Query, Recalled, Report, Request, Stall, Status,
};
use crate::receipt::{Call, GLANCE_BITS, Outcome, Receipt, Tally, is_glance};
use crate::{ORIGIN, Rank};
use std::collections::{BTreeSet, VecDeque};

/// The most pieces that one poll takes from the inbox, so that a flood cannot keep it from returning.
const PIECES_PER_POLL: usize = 256;

/// The most requests that one answer names, which bounds the size of a receipt.
const MOST_INDICES: usize = 4096;

const OTHER_CALLS: Stall = Stall::Diverged("it made other calls than it did the first time");

/// A message on its way into the sender log.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Sending {
    to: Rank,
    header: [u8; envelope::SIZE],
    appended: usize,
    /// Completes when a synchronous send has been matched.
    pub request: Option<Request>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Engine<B> {
    mailbox: Mailbox<B>,
    script: Script,
    /// It has been restarted, and has not yet reported [`Report::NewGround`].
    is_retracing: bool,
    call: Call,
    /// The latest missed poll that has no receipt yet.
    missed: Option<Call>,
    /// The latest poll that has been told that it missed. Both the rank and its daemon may record that.
    told_of_miss: Call,
    sends: Tally,
    /// Whether a send has begun since the last receipt.
    has_sent: bool,
    /// Acknowledgements that have their receipt, and go into the log before anything else.
    acknowledgements: VecDeque<Sending>,
    throttled: BTreeSet<Rank>,
    unmatched_limit: usize,
}

impl<B: Buffer> Engine<B> {
    /// Beyond `unmatched_limit` bytes of unmatched messages, sources that nobody awaits are throttled.
    pub fn new(ranks: u32, unmatched_limit: usize) -> Self {
        Engine {
            mailbox: Mailbox::new(ranks),
            script: Script::default(),
            is_retracing: false,
            call: ORIGIN,
            missed: None,
            told_of_miss: 0,
            sends: Tally::default(),
            has_sent: false,
            acknowledgements: VecDeque::new(),
            throttled: BTreeSet::new(),
            unmatched_limit,
        }
    }

    /// Starts a later incarnation, from a checkpoint or from nothing, with the receipts that follow it.
    pub fn resume(&mut self, port: &mut impl Port, receipts: Vec<u8>) -> Result<(), Stall> {
        self.script = Script::new(receipts);
        self.mailbox.live = false;
        self.is_retracing = true;
        self.throttled.clear();
        self.replay(port).map(drop)
    }

    pub fn is_replaying(&self) -> bool {
        !self.mailbox.live
    }

    /// Prepares for a checkpoint. The engine must be captured before it is used again.
    pub fn capture(&mut self, port: &mut impl Port) -> Result<Capture, Stall> {
        // What is taken now, its sender may free.
        self.drain(port, 16 * PIECES_PER_POLL)?;
        self.replay(port)?;
        self.record_misses(port);
        Ok(Capture {
            taken: self.mailbox.taken(),
            unreplayed: self.script.remaining() as u64,
            deliveries: self.mailbox.deliveries,
        })
    }

    pub fn start_send(&mut self, address: Address, len: usize, synchronous: bool) -> Sending {
        let Address { to, context, tag } = address;
        self.sends.add([u64::from(to) << 1 | u64::from(synchronous), context, tag as u64, len as u64]);
        self.has_sent = true;
        let header = Header::Message(Envelope { context, tag, len: len as u64, synchronous }).encode();
        Sending { to, header, appended: 0, request: self.mailbox.number_send(to, synchronous) }
    }

    /// Appends the message. No other call may be made until this one has finished.
    pub fn poll_send(
        &mut self,
        port: &mut impl Port,
        sending: &mut Sending,
        payload: &[u8],
    ) -> Result<(), Stall> {
        if self.is_replaying() && self.script.contradicts(self.sends) {
            return Err(Stall::Diverged("it made other sends than it did the first time"));
        }
        self.record_misses(port);
        if sending.append(port, payload) { self.replay(port).map(drop) } else { self.await_room(port) }
    }

    pub fn receive(&mut self, port: &mut impl Port, pattern: Pattern, buffer: B) -> Request {
        let request = self.mailbox.post(pattern, buffer);
        self.report_matches(port);
        request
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

    /// Waits for a request, and uses it up.
    pub fn poll_wait(
        &mut self,
        port: &mut impl Port,
        request: Request,
    ) -> Result<(Status, Option<B>), Stall> {
        let is_send = self.mailbox.requests.is_send(request);
        loop {
            let missing = self.progress(port)?;
            let bound = match self.script.next_bound(self.call) {
                Some(Receipt::Decided { call, .. }) if call <= self.call => return Err(OTHER_CALLS),
                Some(Receipt::Acknowledged { call }) => call <= self.call,
                // Its receipt is still to be made, which only a live rank can do.
                None => is_send && self.is_replaying(),
                _ => false,
            };
            if !bound && let Some((status, buffer)) = self.mailbox.requests.collect(request) {
                if is_send {
                    self.pass_synchronous_send(port)?;
                }
                return Ok((status, buffer));
            }
            let needs_receipts = bound || self.mailbox.requests.posted(request).is_some();
            if self.is_replaying() && needs_receipts && missing != Some(Missing::Message) {
                return Err(OTHER_CALLS);
            }
            if !self.is_replaying() && !self.mailbox.requests.is_filling(request) {
                self.break_new_ground(port);
            }
            self.take_or_stall(port, None)?;
        }
    }

    /// Answers a query, without using up its requests.
    pub fn poll_query(&mut self, port: &mut impl Port, query: Query) -> Result<Answer, Stall> {
        match self.recorded(port)? {
            Recorded::Missed if query.blocking => return Err(OTHER_CALLS),
            Recorded::Missed => return Ok(Answer::Missed),
            Recorded::Decided(outcome) => loop {
                if let Some(answer) = self.answer(query, &outcome)? {
                    self.pop_and_replay(port)?;
                    return Ok(answer);
                }
                self.take_or_stall(port, None)?;
            },
            Recorded::Nothing => {}
        }
        let mut pieces = 0;
        loop {
            if let Some(outcome) = self.decide(query) {
                let answer = self.answer(query, &outcome)?.expect("it was decided by what is here");
                self.record(port, Receipt::Decided { call: self.call, outcome });
                return Ok(answer);
            }
            pieces += 1;
            match self.take_or_stall(port, query.probe) {
                Ok(()) if query.blocking || pieces < PIECES_PER_POLL => self.progress(port)?,
                Ok(()) | Err(Stall::Pending) if !query.blocking => {
                    self.miss(port);
                    return Ok(Answer::Missed);
                }
                stall => return stall.map(|()| unreachable!("a blocking query goes on")),
            };
        }
    }

    /// Cancels a receive, unless it has been matched. Either way it must still be waited for.
    pub fn poll_cancel(&mut self, port: &mut impl Port, request: Request) -> Result<(), Stall> {
        match self.recorded(port)? {
            Recorded::Missed => {}
            Recorded::Decided(Outcome::Cancelled) if self.mailbox.cancel(request) => {
                self.pop_and_replay(port)?;
            }
            Recorded::Decided(_) => return Err(OTHER_CALLS),
            Recorded::Nothing if self.mailbox.cancel(request) => {
                self.record(port, Receipt::Decided { call: self.call, outcome: Outcome::Cancelled });
            }
            Recorded::Nothing => self.miss(port),
        }
        Ok(())
    }

    /// Records what `read` finds outside the process, or repeats what it found the first time.
    /// Finding nothing new costs no receipt of its own.
    pub fn poll_read(
        &mut self,
        port: &mut impl Port,
        read: impl FnOnce() -> Option<Outcome>,
    ) -> Result<Option<Outcome>, Stall> {
        Ok(match self.poll_recall(port)? {
            Recalled::Missed => None,
            Recalled::Found(outcome) => Some(outcome),
            Recalled::Live => {
                let found = read();
                self.note(port, found.clone());
                found
            }
        })
    }

    /// The first half of `poll_read`. If the call is live, `note` or `pass` must come next.
    pub fn poll_recall(&mut self, port: &mut impl Port) -> Result<Recalled, Stall> {
        match self.recorded(port)? {
            Recorded::Missed => Ok(Recalled::Missed),
            Recorded::Decided(outcome @ (Outcome::Number(_) | Outcome::Bytes(_))) => {
                self.pop_and_replay(port)?;
                Ok(Recalled::Found(outcome))
            }
            Recorded::Decided(_) => Err(OTHER_CALLS),
            Recorded::Nothing => Ok(Recalled::Live),
        }
    }

    pub fn note(&mut self, port: &mut impl Port, found: Option<Outcome>) {
        match found {
            Some(outcome) => self.record(port, Receipt::Decided { call: self.call, outcome }),
            None => self.miss(port),
        }
    }

    /// A miss that timing did not decide, so that nothing need wait for it to be saved.
    pub fn pass(&mut self) {
        self.missed = Some(self.call);
    }

    /// For an engine in another process to go on from, before any message has been sent or received:
    /// the latest call, and how many bytes of receipts are still to be replayed.
    pub fn bookmark(&mut self, port: &mut impl Port) -> (Call, u64) {
        self.record_misses(port);
        (self.call, self.script.remaining() as u64)
    }

    pub fn skip_to(&mut self, call: Call) {
        self.call = call;
    }

    /// The rank's last word to others: sends the acknowledgements that it still owes.
    pub fn poll_finish(&mut self, port: &mut impl Port) -> Result<(), Stall> {
        self.poll_read(port, || None).map(drop)
    }

    /// Replays up to the current call's own receipt, and leaves that at the head of the script.
    fn recorded(&mut self, port: &mut impl Port) -> Result<Recorded, Stall> {
        loop {
            let missing = self.progress(port)?;
            if !self.is_replaying() {
                self.break_new_ground(port);
                return Ok(Recorded::Nothing);
            }
            match (self.script.next_bound(self.call), missing) {
                (Some(Receipt::Missed { .. }), _) => {
                    self.told_of_miss = self.call;
                    self.replay(port)?;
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
                (_, Some(Missing::Message)) => self.take_or_stall(port, None)?,
                (None, _) if is_glance(self.call) => return Ok(Recorded::Missed),
                _ => return Err(OTHER_CALLS),
            }
        }
    }

    /// The outcome that what has arrived allows, if any.
    fn decide(&mut self, query: Query) -> Option<Outcome> {
        if let Some((source, sequence)) = query.probe.and_then(|pattern| self.mailbox.probe(pattern)) {
            return Some(Outcome::Probed { source, sequence });
        }
        let requests = &self.mailbox.requests;
        let mut complete =
            (0..).zip(query.requests).filter(|&(_, &r)| requests.is_complete(r)).map(|(i, _)| i);
        match query.how_many {
            HowMany::One => complete.next().map(Outcome::One),
            HowMany::Several => {
                let indices: Vec<u32> = complete.take(MOST_INDICES).collect();
                (!indices.is_empty()).then_some(Outcome::Several(indices))
            }
            HowMany::All => (complete.count() == query.requests.len()).then_some(Outcome::All),
        }
    }

    /// The answer that an outcome stands for, once all that it names has arrived.
    fn answer(&mut self, query: Query, outcome: &Outcome) -> Result<Option<Answer>, Stall> {
        let requests = &self.mailbox.requests;
        let all_complete = |indices: &mut dyn Iterator<Item = u32>| {
            let mut all = true;
            for index in indices {
                // A receive's delivery has its receipt before any outcome that names it.
                let request = query.requests.get(index as usize).filter(|&&r| requests.posted(r).is_none());
                all &= requests.is_complete(*request.ok_or(OTHER_CALLS)?);
            }
            Ok(all)
        };
        Ok(match (outcome, query.how_many) {
            (&Outcome::Probed { source, sequence }, _) if query.probe.is_some() => {
                self.mailbox.probed(source, sequence).map(Answer::Probed)
            }
            (&Outcome::One(index), HowMany::One) => {
                all_complete(&mut [index].into_iter())?.then_some(Answer::One(index))
            }
            (Outcome::Several(indices), HowMany::Several) => {
                all_complete(&mut indices.iter().copied())?.then(|| Answer::Several(indices.clone()))
            }
            (Outcome::All, HowMany::All) => {
                all_complete(&mut (0..query.requests.len() as u32))?.then_some(Answer::All)
            }
            _ => return Err(OTHER_CALLS),
        })
    }

    /// Does what a wait or a poll owes whatever it asks: replays, and acknowledges synchronous sends.
    fn progress(&mut self, port: &mut impl Port) -> Result<Option<Missing>, Stall> {
        let missing = self.replay(port)?;
        if self.mailbox.live && !self.mailbox.owed.is_empty() && !is_glance(self.call) {
            // An acknowledgement takes a place among the program's sends, so its moment needs a receipt.
            self.record(port, Receipt::Acknowledged { call: self.call });
            self.queue_acknowledgements();
        }
        while let Some(sending) = self.acknowledgements.front_mut() {
            if !sending.append(port, &[]) {
                self.await_room(port)?;
            }
            self.acknowledgements.pop_front();
        }
        Ok(missing)
    }

    /// Replays receipts until one needs something that is missing, or is for the caller to answer.
    fn replay(&mut self, port: &mut impl Port) -> Result<Option<Missing>, Stall> {
        while self.is_replaying() {
            match self.script.head() {
                Some(
                    Receipt::Delivery { source, .. }
                    | Receipt::Decided { outcome: Outcome::Probed { source, .. }, .. },
                ) if source >= self.mailbox.ranks() => {
                    return Err(Stall::Diverged("a receipt names a rank that does not exist"));
                }
                Some(Receipt::Delivery { source, sequence, receive }) => {
                    if let missing @ Some(_) = self.mailbox.replay_delivery(source, sequence, receive)? {
                        self.report_matches(port);
                        return Ok(missing);
                    }
                }
                Some(Receipt::Missed { through }) if through < self.call || through == self.told_of_miss => {}
                Some(Receipt::Decided { call, .. }) if call < self.call && is_glance(call) => {}
                Some(Receipt::Sent(tally)) if tally.count > self.sends.count => {
                    return Ok(Some(Missing::Call));
                }
                Some(Receipt::Sent(_) | Receipt::Printed(_)) => {}
                Some(Receipt::Acknowledged { call }) if call == self.call => self.queue_acknowledgements(),
                Some(_) => break,
                None => {
                    port.report(Report::CaughtUp);
                    self.mailbox.go_live();
                    self.report_matches(port);
                    break;
                }
            }
            self.script.pop();
        }
        Ok(None)
    }

    /// Timing decided nothing here. But without a receipt, a replay that has diverged and waits for an
    /// acknowledgement that will never come would look just like a faithful one.
    fn pass_synchronous_send(&mut self, port: &mut impl Port) -> Result<(), Stall> {
        self.told_of_miss = self.call;
        if self.is_replaying() {
            return self.replay(port).map(drop);
        }
        self.record(port, Receipt::Missed { through: self.call });
        Ok(())
    }

    fn break_new_ground(&mut self, port: &mut impl Port) {
        if std::mem::take(&mut self.is_retracing) {
            port.report(Report::NewGround);
        }
    }

    fn pop_and_replay(&mut self, port: &mut impl Port) -> Result<(), Stall> {
        self.script.pop();
        self.replay(port).map(drop)
    }

    fn queue_acknowledgements(&mut self) {
        self.acknowledgements.extend(self.mailbox.owed.drain(..).map(|(to, sequence)| Sending {
            to,
            header: Header::Acknowledgement(sequence).encode(),
            appended: 0,
            request: None,
        }));
    }

    /// The sender log is full. The ranks that could relieve it may be waiting for this one to take theirs.
    fn await_room(&mut self, port: &mut impl Port) -> Result<(), Stall> {
        self.drain(port, PIECES_PER_POLL)?;
        self.replay(port)?;
        Err(Stall::Pending)
    }

    fn drain(&mut self, port: &mut impl Port, pieces: usize) -> Result<(), Stall> {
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
        let mailbox = &mut self.mailbox;
        let Some(taken) = port.take(|source, bytes, end| mailbox.ingest(source, bytes, end).map(|()| source))
        else {
            for source in std::mem::take(&mut self.throttled) {
                if self.mailbox.unmatched_bytes < self.unmatched_limit / 2 || self.awaits(source, probe) {
                    port.report(Report::Unthrottle(source));
                } else {
                    self.throttled.insert(source);
                }
            }
            return Err(Stall::Pending);
        };
        let source = taken?;
        self.report_matches(port);
        if self.mailbox.unmatched_bytes > self.unmatched_limit
            && !self.awaits(source, probe)
            && self.throttled.insert(source)
        {
            port.report(Report::Throttle(source));
        }
        Ok(())
    }

    fn awaits(&self, source: Rank, probe: Option<Pattern>) -> bool {
        let replay_needs = match self.script.head() {
            Some(Receipt::Delivery { source: needed, sequence, .. })
            | Some(Receipt::Decided { outcome: Outcome::Probed { source: needed, sequence }, .. }) => {
                needed == source && !self.mailbox.has_arrived(source, sequence)
            }
            _ => false,
        };
        replay_needs
            || probe.is_some_and(|pattern| pattern.source.is_none_or(|probed| probed == source))
            || self.mailbox.awaits(source)
    }

    fn report_matches(&mut self, port: &mut impl Port) {
        if !self.mailbox.receipts.is_empty() {
            self.record_preceding(port);
            self.mailbox.receipts.drain(..).for_each(|receipt| port.report(Report::Receipt(receipt)));
        }
        if let Some(source) = self.mailbox.drawn_from.take().filter(|source| self.throttled.contains(source))
        {
            port.report(Report::Throttle(source));
        }
    }

    fn record(&mut self, port: &mut impl Port, receipt: Receipt) {
        self.record_preceding(port);
        port.report(Report::Receipt(receipt));
    }

    fn miss(&mut self, port: &mut impl Port) {
        (self.missed, self.told_of_miss) = (Some(self.call), self.call);
        port.missed(self.call);
    }

    fn record_preceding(&mut self, port: &mut impl Port) {
        // A miss that is still unrecorded came after the latest send.
        if std::mem::take(&mut self.has_sent) {
            port.report(Report::Receipt(Receipt::Sent(self.sends)));
        }
        self.record_misses(port);
    }

    fn record_misses(&mut self, port: &mut impl Port) {
        if let Some(through) = self.missed.take() {
            port.report(Report::Receipt(Receipt::Missed { through }));
        }
    }
}

/// What the receipts say of the current call.
enum Recorded {
    Decided(Outcome),
    Missed,
    /// Replay is over, and the call decides for itself.
    Nothing,
}

impl Sending {
    /// Appends what there is room for, and says whether that was all.
    fn append(&mut self, port: &mut impl Port, payload: &[u8]) -> bool {
        let in_header = self.appended.min(envelope::SIZE);
        self.appended +=
            port.append(self.to, [&self.header[in_header..], &payload[self.appended - in_header..]]);
        self.appended == envelope::SIZE + payload.len()
    }
}
