//! Gets one rank's receipts saved: acknowledged by k loggers of its replica set.
//!
//! The first k loggers that answer promptly get each receipt at once. The others get them in
//! batches, and so are never far behind when one of the first falls silent.
//!
//! Carried receipts wait for the next tick, unless something is held up by them. Ahead of each batch goes what the
//! logger lacks of the unsafe end of the rank's [`Ring`], so the same k answers make that safe.

mod reading;

use super::checkpoint_replicator::DurableCheckpoint;
use super::insertions::Insertions;
use super::parcel;
use super::peers::Peers;
use super::receipt_buffer::ReceiptBuffer;
use super::ring::Ring;
use super::{Context, Peer, World};
use crate::message::{Carrying, Message, ReceiptSpan, Writer};
use crate::receipt::{Deliveries, Receipt};
use crate::roster::ReplicaSet;
use crate::{IncarnationId, MachineId, Time};
use std::collections::VecDeque;
use std::time::Duration;

/// A logger that has kept us waiting this long gives its place to the next.
const LATE: Duration = Duration::from_millis(10);
/// How often the loggers that are not waited for are brought up to date.
const STANDBY: Duration = Duration::from_millis(50);
/// They are sooner if they lack this many bytes. All of a machine's ranks send theirs at about the same
/// moment, and a large burst would be on the link ahead of receipts that somebody is waiting for.
const STANDBY_BYTES: u64 = 2 << 10;
/// After this long, a batch or its acknowledgement may have been lost.
const RETRY: Duration = Duration::from_millis(200);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Logger {
    machine: MachineId,
    sent: u64,
    /// What was sent after this may be lingering on the way, because nothing waited for it then.
    hurried: u64,
    /// As a member of the current set. Zero until it has answered.
    acknowledged: u64,
    /// The same three, in the rank's ring.
    ring_sent: u64,
    ring_hurried: u64,
    ring_acknowledged: u64,
    last_sent: Option<Time>,
    waiting_since: Option<Time>,
    /// When the latest batch that it acknowledged was sent.
    heard: Option<Time>,
    /// When the last batch was sent that the latest rewind made up for.
    rewound: Option<Time>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ReceiptReplicator {
    writer: Writer,
    /// The receipts that no durable checkpoint covers.
    receipt_buffer: ReceiptBuffer,
    /// Where those that this incarnation replays end.
    inherited: u64,
    /// Zero until even the inherited receipts are saved again, under this incarnation.
    saved: u64,
    /// How far receipts must be saved before what the rank sends next may leave, even on a lane.
    needed: u64,
    /// Where the latest carried receipt ends. Whatever takes no lane needs that too.
    carried: u64,
    /// What follows this can wait for the next tick.
    due: u64,
    pub ring: Ring,
    pub peers: Peers,
    /// The same as `needed` and `due`, in the ring.
    ring_needed: u64,
    ring_due: u64,
    /// Since the last flush: whether something has come to wait for all that there is, and whether there was a tick.
    is_hurried: bool,
    has_ticked: bool,
    /// `None` in a job that carries no receipts.
    insertions: Option<Insertions>,
    /// Where each forecast ends that is not yet needed, and how many came before those.
    forecasts: VecDeque<u64>,
    forecasts_passed: u64,
    /// Likewise for those that are not yet saved.
    unsaved_forecasts: VecDeque<u64>,
    forecasts_saved: u64,
    /// When the buffer was last trimmed. Loggers free their copies when they next get a batch.
    trimmed: Option<Time>,
    loggers: Vec<Logger>,
    scratch: Vec<u8>,
}

impl ReceiptReplicator {
    pub fn new(
        incarnation_id: IncarnationId,
        base: u64,
        inherited: Vec<u8>,
        ring: Ring,
        carries: bool,
    ) -> ReceiptReplicator {
        let mut receipt_buffer = ReceiptBuffer::starting_at(base);
        receipt_buffer.append(&inherited);
        ReceiptReplicator {
            writer: Writer { incarnation_id, set: 0 },
            inherited: receipt_buffer.end(),
            needed: receipt_buffer.end(),
            carried: 0,
            due: receipt_buffer.end(),
            ring,
            peers: Peers::default(),
            ring_needed: 0,
            ring_due: 0,
            is_hurried: false,
            has_ticked: false,
            insertions: carries.then(|| Insertions::after(receipt_buffer.end())),
            forecasts: VecDeque::new(),
            forecasts_passed: 0,
            unsaved_forecasts: VecDeque::new(),
            forecasts_saved: 0,
            receipt_buffer,
            saved: if incarnation_id.incarnation == 0 { base } else { 0 },
            trimmed: None,
            loggers: Vec::new(),
            scratch: Vec::new(),
        }
    }

    pub fn end(&self) -> u64 {
        self.receipt_buffer.end()
    }

    /// Where the receipts that this incarnation replays end.
    pub fn inherited(&self) -> u64 {
        self.inherited
    }

    /// How many bytes of receipts await a durable checkpoint.
    pub fn uncovered(&self) -> u64 {
        self.receipt_buffer.size()
    }

    pub fn saved(&self) -> u64 {
        self.saved
    }

    /// How many bytes are saved of the receipts that this incarnation has made itself, if it may carry them.
    pub fn own_saved(&self) -> u64 {
        self.insertions.as_ref().map_or(0, |insertions| insertions.own_end(self.saved).made)
    }

    /// Whether the loggers have yet to acknowledge something that is due.
    pub fn is_waiting(&self) -> bool {
        self.due > self.saved || self.ring_due > self.ring.safe()
    }

    /// Whether there is something that can wait for the next tick.
    pub fn is_putting_off(&self) -> bool {
        self.end() > self.due.max(self.saved) || self.ring.end() > self.ring_due.max(self.ring.safe())
    }

    /// How many of this incarnation's forecasts are saved.
    pub fn forecasts_saved(&self) -> u64 {
        self.forecasts_saved
    }

    /// How many bytes of this incarnation's own receipts are not saved.
    pub fn unsaved(&self) -> u64 {
        self.end() - self.saved.max(self.inherited)
    }

    /// Whether all that has been saved is on k members of the current set.
    pub fn is_settled(&self, k: usize) -> bool {
        self.saved > 0 && self.acknowledged_by(k) >= self.saved && self.peers.are_saved(k)
    }

    /// A time at which this incarnation had not been sealed out: k loggers took a batch sent then or later.
    pub fn unsealed_at(&self, k: usize) -> Option<Time> {
        kth_greatest(self.loggers.iter().map(|logger| logger.heard), k).flatten()
    }

    pub fn append(&mut self, receipt: &Receipt) {
        self.scratch.clear();
        receipt.encode(&mut self.scratch);
        self.receipt_buffer.append(&self.scratch);
        self.due = self.end();
        if receipt.holds_sends() {
            self.need_all();
        } else if let Receipt::Forecast(_) = receipt {
            self.forecasts.push_back(self.end());
            self.unsaved_forecasts.push_back(self.end());
        }
    }

    pub fn append_deliveries(&mut self, deliveries: &Deliveries) {
        self.receipt_buffer.append(deliveries.encoded());
        self.need_all();
    }

    /// Appends receipts that the rank may have handed to others by itself.
    pub fn append_carried(&mut self, encoded: &[u8]) {
        self.receipt_buffer.append(encoded);
        match self.insertions {
            Some(_) => self.carried = self.end(),
            None => self.need_all(),
        }
    }

    /// Appends a receipt that the daemon has made.
    pub fn insert(&mut self, receipt: &Receipt) {
        let start = self.end();
        self.append(receipt);
        self.insertions.iter_mut().for_each(|insertions| insertions.push(start..self.receipt_buffer.end()));
    }

    /// How far receipts must be saved before the daemon may release what the rank does next.
    pub fn needed(&self) -> u64 {
        self.needed.max(self.carried)
    }

    /// Something waits for the carried receipts so far, the rank's own and those that it has taken.
    pub fn hurry(&mut self) {
        (self.needed, self.is_hurried) = (self.needed(), self.insertions.is_some());
    }

    /// The rank may have acted on any forecast so far.
    pub fn need_all(&mut self) {
        self.needed = self.end();
        self.forecasts_passed += self.forecasts.drain(..).len() as u64;
    }

    /// The rank has acted on one of this incarnation's first `count` forecasts.
    pub fn need_forecasts(&mut self, count: u64) {
        while self.forecasts_passed < count
            && let Some(end) = self.forecasts.pop_front()
        {
            (self.needed, self.forecasts_passed) = (end.max(self.needed), self.forecasts_passed + 1);
        }
    }

    pub fn trim(&mut self, checkpoint: &DurableCheckpoint, now: Time) {
        assert!(
            (self.receipt_buffer.base()..=self.end()).contains(&checkpoint.receipts()),
            "it covers other receipts"
        );
        if checkpoint.receipts() > self.receipt_buffer.base() {
            self.receipt_buffer.trim(checkpoint.receipts());
            self.insertions.iter_mut().for_each(|insertions| insertions.trim(checkpoint.receipts()));
            self.trimmed = Some(now);
        }
    }

    pub fn tick(&mut self) {
        self.receipt_buffer.tick();
        self.has_ticked = self.insertions.is_some();
    }

    /// From now on only this set's acknowledgements count. What is saved stays saved.
    pub fn move_to(&mut self, set: &ReplicaSet, k: usize) {
        self.writer.set = set.version;
        self.peers.move_to(set.loggers(k));
        let logger = |&machine: &MachineId| {
            let sent = self.loggers.iter().find(|old| old.machine == machine).map_or(0, |old| old.sent);
            Logger {
                machine,
                sent,
                hurried: sent,
                acknowledged: 0,
                ring_sent: 0,
                ring_hurried: 0,
                ring_acknowledged: 0,
                last_sent: None,
                waiting_since: None,
                heard: None,
                rewound: None,
            }
        };
        self.loggers = set.loggers(k).iter().map(logger).collect();
    }

    /// Sends what is due.
    pub fn flush(&mut self, cx: &mut Context<impl World>) {
        self.review_due(cx);
        self.peers.flush(self.writer, cx);
        let (now, end, safe) = (cx.now, self.end(), self.ring.safe());
        let is_late = |logger: &Logger| logger.waiting_since.is_some_and(|since| now >= since + LATE);
        let mut prompt = 0;
        for index in 0..self.loggers.len() {
            let logger = &self.loggers[index];
            let idle_for = |time| logger.last_sent.is_none_or(|sent| now >= sent + time);
            let is_awaited = prompt < cx.config.replicas;
            prompt += usize::from(!is_late(logger) && !cx.is_shunned(logger.machine));
            let window =
                logger.acknowledged.max(self.receipt_buffer.base()) + cx.config.limits.receipts_in_flight;
            let news = end.min(window).saturating_sub(logger.sent.max(self.receipt_buffer.base()));
            let news = if logger.sent < self.due { news } else { 0 };
            let has_news = news > 0 || self.ring_due > safe.max(logger.ring_sent);
            let is_due = news >= STANDBY_BYTES || has_news && (is_awaited || idle_for(STANDBY));
            let is_behind = logger.acknowledged < self.due
                || self.ring_due > safe.max(logger.ring_acknowledged)
                || self.trimmed.is_some() && logger.heard <= self.trimmed;
            let is_urgent = is_awaited
                && (self.needed > self.saved.max(logger.acknowledged)
                    || self.ring_needed > safe.max(logger.ring_acknowledged));
            let must_hurry = is_urgent
                && (logger.hurried < self.needed.min(logger.sent)
                    || logger.ring_hurried < self.ring_needed.min(logger.ring_sent));
            if is_due || must_hurry || is_behind && idle_for(RETRY) {
                self.send(index, end.min(window), is_urgent, cx);
            }
        }
    }

    fn review_due(&mut self, cx: &mut Context<impl World>) {
        self.due = self.due.max(self.needed);
        if cx.config.carries {
            self.ring.look(cx);
        }
        if std::mem::take(&mut self.is_hurried) {
            (self.ring_needed, self.ring_due) = (self.ring.end(), self.ring.end());
        }
        if std::mem::take(&mut self.has_ticked) {
            (self.due, self.ring_due) = (self.end(), self.ring.end());
        }
    }

    /// Asks every logger to answer, and so to show that this incarnation has not been sealed out.
    pub fn ping(&mut self, cx: &mut Context<impl World>) {
        for index in 0..self.loggers.len() {
            self.send(index, 0, true, cx);
        }
    }

    pub fn handle_saved(
        &mut self,
        from: MachineId,
        writer: Writer,
        [end, ring]: [u64; 2],
        sent: Time,
        gap: bool,
        k: usize,
    ) {
        let Some(logger) = self.loggers.iter_mut().find(|logger| logger.machine == from) else { return };
        if writer != self.writer {
            return;
        }
        logger.acknowledged = logger.acknowledged.max(end);
        logger.ring_acknowledged = logger.ring_acknowledged.max(ring);
        logger.heard = logger.heard.max(Some(sent));
        // Every batch behind a missing one reports the gap, and to rewind for each would feed on itself.
        if gap && Some(sent) > logger.rewound {
            (logger.sent, logger.rewound) = (logger.acknowledged, logger.last_sent);
            logger.ring_sent = logger.ring_acknowledged;
        }
        let is_behind = logger.acknowledged < logger.sent || logger.ring_acknowledged < logger.ring_sent;
        logger.waiting_since = is_behind.then_some(sent);
        if ring > self.ring.safe() {
            self.ring
                .note_safe(kth_greatest(self.loggers.iter().map(|it| it.ring_acknowledged), k).unwrap_or(0));
        }
        let acknowledged = self.acknowledged_by(k);
        if acknowledged >= self.inherited {
            self.saved = self.saved.max(acknowledged);
            while self.unsaved_forecasts.pop_front_if(|end| *end <= self.saved).is_some() {
                self.forecasts_saved += 1;
            }
        }
    }

    fn acknowledged_by(&self, k: usize) -> u64 {
        kth_greatest(self.loggers.iter().map(|logger| logger.acknowledged), k).unwrap_or(0)
    }

    /// Sends a logger what it lacks up to `end`, and at least an empty batch.
    fn send(&mut self, index: usize, end: u64, urgent: bool, cx: &mut Context<impl World>) {
        let (now, batch) = (cx.now, cx.config.limits.batch);
        let span = ReceiptSpan { base: self.receipt_buffer.base(), inherited: self.inherited };
        let logger = &mut self.loggers[index];
        logger.last_sent = Some(now);
        logger.waiting_since.get_or_insert(now);
        let (ring_safe, ring_end) = (self.ring.safe(), self.ring.end());
        let start = std::mem::replace(&mut logger.ring_sent, ring_end).max(ring_safe);
        if start < ring_end && logger.machine != cx.config.me {
            for (part, body) in parcel::parts(self.ring.unsafe_from(start, cx), cx.config.limits.parcel) {
                let message =
                    Message::Carried { writer: self.writer, safe: ring_safe, start, end: ring_end, part };
                cx.world.send(Peer::Machine(logger.machine), &message, body);
            }
        }
        loop {
            let at = logger.sent.max(self.receipt_buffer.base());
            let body = self.receipt_buffer.run(at, end.saturating_sub(at).min(batch));
            let carrying = self.insertions.as_ref().map(|insertions| {
                let [own_base, own_end] =
                    [span.base, at + body.len() as u64].map(|at| insertions.own_end(at));
                Carrying { own_base, own_end, ring_safe, ring_end }
            });
            let message = Message::Receipts { writer: self.writer, span, at, sent: now, urgent, carrying };
            cx.world.send(Peer::Machine(logger.machine), &message, body);
            logger.sent = at + body.len() as u64;
            if urgent {
                (logger.hurried, logger.ring_hurried) = (logger.sent, ring_end);
            }
            if logger.sent >= end {
                break;
            }
        }
    }
}

/// The greatest value that at least `k` of `values` reach.
fn kth_greatest<T: Ord>(values: impl Iterator<Item = T> + Clone, k: usize) -> Option<T> {
    values.clone().filter(|value| values.clone().filter(|other| other >= value).count() >= k).max()
}
