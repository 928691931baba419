//! Passes what a rank has done to the `Machine`, in the order that the protocol asks of a daemon.
//!
//! Output comes by a pipe, apart from the reports. So the daemon reads the output, then the note of
//! the latest missed poll, then the reports, and only then passes on a receipt for the miss, and the
//! output. The rank may run between any two of those readings.

use super::Daemon;
use super::link::Link;
use super::process::State;
use crate::checkers::Fact;
use crate::env::{Env, trace};
use crate::{Bug, Moment};
use regrow_protocol::machine::{Misses, RankEvent, TICK};
use regrow_protocol::message::Pressure;
use regrow_protocol::rank::Report;
use regrow_protocol::receipt::{Call, Deliveries, Receipt};
use regrow_protocol::{Destination, IncarnationId};

pub struct Relay {
    pub is_due: bool,
    /// Read from the pipe, and not yet passed on.
    output: Vec<(Destination, Vec<u8>)>,
    /// The note, once it has been read after `output`.
    note: Option<Call>,
    misses: Misses,
    pressure: Pressure,
}

impl Default for Relay {
    fn default() -> Relay {
        Relay {
            is_due: false,
            output: Vec::new(),
            note: None,
            misses: Misses::default(),
            pressure: Pressure::None,
        }
    }
}

impl Relay {
    pub fn has_news(&self, link: &Link) -> bool {
        !(link.events.is_empty() && link.pipe.is_empty() && self.output.is_empty())
            || link.inbox_has_room
            || link.pressure() != self.pressure
    }
}

impl Daemon {
    pub(super) fn relay(&mut self, incarnation_id: IncarnationId, env: &mut Env) {
        let Some(process) = self.here.process(incarnation_id) else { return };
        if env.neglected == Some(incarnation_id) {
            return env.tell(process.node, TICK, super::Event::Relay(incarnation_id));
        }
        process.relay.is_due = false;
        let pressure = process.link.pressure();
        let has_changed = std::mem::replace(&mut process.relay.pressure, pressure) != pressure;
        if std::mem::take(&mut process.link.inbox_has_room) {
            env.count("full inboxes");
            self.pass(incarnation_id, RankEvent::InboxHasRoom, env);
        }
        if has_changed {
            if pressure == Pressure::Full {
                env.observe(Fact::LogFilled(incarnation_id));
                env.count("full logs");
            }
            self.pass(incarnation_id, RankEvent::Pressure(pressure), env);
        }
        while self.relay_next(incarnation_id, env) {}
        let process = self.here.process(incarnation_id).expect("only a roster stops a rank");
        process.wake(State::Asleep, env);
        let is_due = |digest: &mut u64| *digest % 8 == 1 && self.machine.may_witness(incarnation_id.rank);
        if !process.is_held_up
            && let Some(digest) = process.link.wrote.take_if(is_due)
        {
            self.pass(incarnation_id, RankEvent::Inserted(Receipt::Wrote(digest)), env);
        }
    }

    /// Takes one step, and says whether to take another.
    fn relay_next(&mut self, incarnation_id: IncarnationId, env: &mut Env) -> bool {
        let is_congested = self.machine.is_congested(incarnation_id.rank);
        let process = self.here.process(incarnation_id).expect("only a roster stops a rank");
        if process.withholds_append(env) {
            env.count("appends that a struck rank had not told of");
            if process.state != State::Dead {
                env.tell(process.node, process.frozen_until - env.now, super::Event::Relay(incarnation_id));
            }
            return false;
        }
        let (link, relay) = (&mut process.link, &mut process.relay);
        if is_congested {
            env.count("congested ranks");
            process.is_held_up = true;
            return false;
        }
        let reads_output = relay.output.is_empty() && !link.pipe.is_empty();
        if reads_output || !relay.output.is_empty() && relay.note.is_none() {
            if reads_output {
                relay.output = std::mem::take(&mut link.pipe);
            } else {
                relay.note = Some(link.note);
            }
            let is_overtaken = env.rng.one_in(4);
            if is_overtaken {
                process.call_daemon(env);
            }
            return !is_overtaken;
        }
        // A rank stands still after any other event, and all of its output must be read before that one.
        let is_routine = |event: &mut _| matches!(event, RankEvent::Report(_) | RankEvent::Appended { .. });
        if let Some(event) = link.events.pop_front_if(is_routine) {
            let mut made = Vec::new();
            if let RankEvent::Report(Report::Receipt(receipt) | Report::Carried(receipt)) = &event {
                receipt.encode(&mut made);
            }
            self.pass(incarnation_id, event, env);
            if !made.is_empty() {
                env.observe(Fact::WasReported(incarnation_id, made.len() as u64));
            }
        } else if let Some(note) = relay.note.take() {
            let output = std::mem::take(&mut relay.output);
            // Like the real daemon, which reads all that a pipe holds at once.
            let [stdout, stderr] = [Destination::Stdout, Destination::Stderr].map(|to| {
                Vec::from_iter(output.iter().filter(|part| part.0 == to).flat_map(|part| part.1.clone()))
            });
            let (to, len) = (Destination::Stdout, stdout.len() as u64);
            let note = if env.has(Bug::ForgetMisses) { 0 } else { note };
            if len > 0 {
                link.stream(to).bytes.extend(stdout);
                self.pass_after_misses(incarnation_id, RankEvent::Appended { to, len }, note, env);
            }
            if !stderr.is_empty() {
                self.pass_after_misses(incarnation_id, RankEvent::Stderr(stderr), note, env);
            }
        } else if let Some(event) = link.events.pop_front() {
            let note = link.note;
            if let RankEvent::Captured { .. } = event {
                process.must_capture = false;
                process.wake(State::Captured, env);
            }
            self.pass_after_misses(incarnation_id, event, note, env);
        } else {
            return false;
        }
        true
    }

    fn pass_after_misses(
        &mut self,
        incarnation_id: IncarnationId,
        event: RankEvent,
        note: Call,
        env: &mut Env,
    ) {
        let process = self.here.process(incarnation_id).expect("only a roster stops a rank");
        if let Some(receipt) = process.relay.misses.receipt_before(&event, note) {
            self.pass(incarnation_id, receipt, env);
        }
        self.pass(incarnation_id, event, env);
    }

    fn pass(&mut self, incarnation_id: IncarnationId, mut event: RankEvent, env: &mut Env) {
        trace!(env, "{:?} <- {incarnation_id:?} {event:?}", self.here.id);
        if let (RankEvent::Stderr(_), Some(process)) = (&event, self.here.process(incarnation_id)) {
            process.link.has_own_stderr = true;
        }
        match event {
            RankEvent::Report(Report::Receipt(ref receipt)) => {
                env.observe(Fact::Receipt { incarnation_id, receipt });
                // As in the real daemon.
                let (mut encoded, mut deliveries) = (Vec::new(), Deliveries::default());
                receipt.encode(&mut encoded);
                if deliveries.push(&encoded) {
                    event = RankEvent::Deliveries(deliveries);
                }
            }
            RankEvent::Inserted(ref receipt) | RankEvent::Report(Report::Carried(ref receipt)) => {
                env.observe(Fact::Receipt { incarnation_id, receipt })
            }
            RankEvent::Report(Report::Repeated) => env.count("messages that a receipt showed to be repeats"),
            RankEvent::Report(Report::Throttle(_)) => env.count("throttles"),
            RankEvent::Report(Report::Foreseen { ref mut forecasts, .. }) if env.has(Bug::IgnoreForeseen) => {
                *forecasts = 0;
            }
            RankEvent::Report(Report::Awaiting { .. }) => {
                env.reach(Moment::Await, self.here.node, incarnation_id.rank)
            }
            RankEvent::Report(Report::NewGround) => {
                env.observe(Fact::NewGround(incarnation_id));
                env.reach(Moment::NewGround, self.here.node, incarnation_id.rank);
            }
            RankEvent::Exited(_) => env.observe(Fact::Closed(incarnation_id.rank)),
            RankEvent::Stderr(ref bytes) => {
                env.observe(Fact::ReadStderr(incarnation_id, bytes.len() as u64));
            }
            RankEvent::Appended { to, len } => {
                let link = &mut self.here.process(incarnation_id).expect("it has just appended").link;
                if env.has(if to == Destination::Stdout { Bug::PrintUnsafe } else { Bug::ResendUnsafe }) {
                    link.lanes.iter_mut().for_each(|lanes| lanes.carrying.ring.is_hidden = true);
                }
                let stream = link.stream(to);
                let at = stream.announced;
                stream.announced += len;
                if to == Destination::Stdout {
                    let mark =
                        stream.base.after_in(to, &stream.bytes[..(stream.announced - stream.start) as usize]);
                    env.observe(Fact::Receipt { incarnation_id, receipt: &Receipt::Printed(mark) });
                } else if let (Destination::Rank(rank), regrow_protocol::ORIGIN) = (to, at) {
                    env.observe(Fact::Receipt { incarnation_id, receipt: &Receipt::Receiver(rank) });
                }
                env.observe(Fact::Appended { incarnation_id, to, at, bytes: stream.read(at..at + len) });
            }
            _ => {}
        }
        self.drive(env, |machine, now, world| machine.handle_rank(incarnation_id.rank, event, now, world));
    }
}
