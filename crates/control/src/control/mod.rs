//! One machine's control plane.
//!
//! A driver calls the `handle_*` methods and [`Control::propose`] as things happen, then drains
//! [`Control::poll_output`], looks at [`Control::poll_view`], and sleeps until [`Control::poll_timeout`].
//! The methods are in one file for each duty: `joining`, `detecting`, `deciding`, `spreading`, `leaving`.

mod deciding;
mod detecting;
mod joining;
mod leaving;
mod spreading;

use crate::consensus::Consensus;
use crate::founding::Founding;
use crate::history::History;
use crate::inquest::Inquests;
use crate::message::{self, Body, Header, MAX_DATAGRAM, Output, Peer};
use crate::pulse::Contact;
use crate::swim::Swim;
use crate::watch::Watch;
use crate::{Config, JobState, Ledger, Standing, View, pace};
use deciding::Agenda;
pub use deciding::PAUSE_PER_MACHINE;
use detecting::Neighbours;
use leaving::Farewell;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use regrow_protocol::{MachineId, Time};
use spreading::Spread;
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

pub struct Control {
    config: Config,
    rng: Xoshiro256PlusPlus,
    /// The wall clock when the driver's clock read zero.
    unix_ms_at_zero: u64,
    /// The wall clock when this daemon started.
    born: u64,
    now: Time,
    next_tick: Time,
    tick: u64,

    standing: Standing,
    history: History,
    contact: Contact,
    /// `None` once the job has started.
    founding: Option<Founding>,
    /// `None` unless this machine votes, or ever did. It must remember its votes in case it is asked again.
    consensus: Option<Consensus>,
    agenda: Agenda,
    spread: Spread,
    farewell: Farewell,

    neighbours: Neighbours,
    swim: Swim,
    watch: Watch,
    inquests: Inquests,
    /// The tick in which it last received anything.
    last_heard: u64,
    /// How many pings it has sent.
    pings: u64,
    /// The tick at which each broken connection was reported, for as long as repeats are ignored.
    hints: Vec<(MachineId, u64)>,

    outputs: VecDeque<Output>,
    /// Something has come in since Raft was last advanced.
    unsettled: bool,
    view: View,
    /// The decision that `view` shows.
    view_index: u64,
    view_is_new: bool,
}

impl Control {
    /// `unix_ms` is the wall clock at `now`. It only dates events, and orders the daemons of one machine.
    pub fn new(config: Config, seed: u64, now: Time, unix_ms: u64) -> Control {
        assert!(!config.founders.is_empty(), "a job has founders");
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut control = Control {
            swim: Swim::new(config.id, BTreeSet::new(), rng.random()),
            rng,
            unix_ms_at_zero: unix_ms.saturating_sub(now.as_millis() as u64),
            born: unix_ms,
            now,
            next_tick: now + pace::tick(&config),
            tick: 0,
            standing: Standing::Joining,
            history: History::new(
                config.past.iter().fold(
                    Ledger::new(config.k, config.protected)
                        .carrying(config.carries)
                        .storing(config.copies)
                        .rebalancing_after(config.rebalance_after)
                        .keeping_archives(config.keep_archives),
                    Ledger::going_on_from,
                ),
            ),
            contact: Contact::default(),
            founding: Some(Founding::new(&config)),
            consensus: None,
            agenda: Agenda::default(),
            spread: Spread::default(),
            farewell: Farewell::default(),
            neighbours: Neighbours::default(),
            watch: Watch::default(),
            inquests: Inquests::default(),
            last_heard: 0,
            pings: 0,
            hints: Vec::new(),
            outputs: VecDeque::new(),
            unsettled: true,
            view: View::default(),
            view_index: 0,
            view_is_new: false,
            config,
        };
        control.introduce();
        control
    }

    /// Takes an authenticated datagram or frame.
    pub fn handle_message(&mut self, now: Time, bytes: &[u8]) {
        let Some((header, body)) = message::decode(bytes) else { return };
        self.now = now;
        self.unsettled = true;
        if self.is_over() || !self.accepts(&header, &body) {
            return;
        }
        if header.pulse.started || self.founding.is_some() {
            self.contact.hear(header.pulse);
        }
        self.last_heard = self.tick;
        let from = header.from;
        match body {
            Body::Hello { machine, is_returning: true, .. }
                if self.member(from.id).is_none() && self.is_unwanted(&machine.name) =>
            {
                return self.send(from, &Body::Dismissed { is_drained: true });
            }
            Body::Hello { machine, first_life, born, .. } => self.greet(from, machine, first_life, born),
            Body::Present(voter) => self.founding.iter_mut().for_each(|founding| founding.hear(voter)),
            // Its header must not make this machine fetch a ledger that it is not in yet.
            Body::UnderWay => return,
            Body::Dismissed { is_drained } => return self.take_dismissal(is_drained),
            Body::Swim(packet) if self.neighbours.row.contains(&from.id) => self.swim.handle(&packet),
            Body::Swim(_) | Body::News => {}
            Body::Ping { asked, for_another } => self.send(from, &Body::Pong { asked, for_another }),
            Body::Pong { asked, for_another: None } => self.take_answer(from.id, asked, true),
            Body::Pong { asked, for_another: Some(asker) } => {
                self.send(asker, &Body::Vouch { target: from.id, asked });
            }
            Body::Relay { target, asked } => {
                self.send(target, &Body::Ping { asked, for_another: Some(from) })
            }
            Body::Vouch { target, asked } => self.take_answer(target, asked, false),
            Body::Report(findings) => self.take_report(from.id, &findings),
            Body::Deaf => self.inquests.disregard_refusal(from.id),
            Body::Superseded(machine) => self.depose(machine),
            Body::Raft(bytes) => self.take_raft(from.id, &bytes),
            Body::Submit { commands, hops } => self.take_submission(commands, hops),
            Body::Fetch => self.serve(from, header.index),
            Body::Decisions(decisions) => self.take_decisions(&header, decisions),
            Body::Ledger(ledger) => self.history.install(header.index, *ledger),
        }
        self.digest_decisions();
        self.note_index(&header);
        self.note_farewell(&header);
    }

    /// Call it at [`poll_timeout`](Self::poll_timeout), after handing over all that has been received.
    pub fn handle_timeout(&mut self, now: Time) {
        self.now = now;
        self.unsettled = true;
        if now < self.next_tick {
            return;
        }
        // Ticks that were missed are not made up, and answers get time to arrive between any two.
        // They keep their phase, which the driver has made that of the other machines.
        let length = pace::tick(&self.config);
        let earliest = now + length / 2;
        let past = (earliest - self.next_tick).as_nanos() % length.as_nanos();
        self.next_tick = earliest + length - Time::from_nanos(past as u64);
        if self.is_over() {
            return;
        }
        self.tick += 1;
        self.contact.silence += 1;
        self.tick_spreading();
        if self.ledger().roster().end.is_some() {
            return self.tick_farewell();
        }
        self.tick_deciding();
        if self.founding.is_some() {
            self.tick_joining();
        } else {
            self.tick_detecting();
        }
        self.check_cut_off();
    }

    pub fn poll_timeout(&self) -> Time {
        self.agenda.held_until().map_or(self.next_tick, |time| time.min(self.next_tick))
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.settle();
        self.outputs.pop_front()
    }

    /// The view, if it has changed since this last gave one.
    pub fn poll_view(&mut self) -> Option<View> {
        self.settle();
        std::mem::take(&mut self.view_is_new).then(|| self.view.clone())
    }

    pub fn ledger(&self) -> &Ledger {
        &self.history.ledger
    }

    pub fn is_leader(&self) -> bool {
        !self.is_over() && self.consensus.as_ref().is_some_and(Consensus::is_leader)
    }

    /// Does the work that is worth doing only once for many inputs.
    fn settle(&mut self) {
        if !std::mem::take(&mut self.unsettled) {
            return;
        }
        if !self.is_over() {
            self.decide();
            self.push_decisions();
            self.bid_farewell();
            while let Some((to, packet)) = self.swim.poll_packet() {
                self.send_to_member(to, &Body::Swim(packet));
            }
        }
        self.refresh_view();
    }

    fn refresh_view(&mut self) {
        let ledger = &self.history.ledger;
        let has_quorum = ledger.roster().end.is_some()
            || (!self.is_over()
                && self.contact.silence < pace::FAILURE
                && self.contact.pulse.leader.is_some());
        // Without a quorum nobody keeps the ledger's suspects up to date.
        let suspects = if has_quorum { ledger.suspects().clone() } else { Arc::new(self.seem_silent()) };
        let old = &self.view;
        if (self.view_index, old.has_quorum, &old.standing, &old.suspects)
            == (self.history.index, has_quorum, &self.standing, &suspects)
        {
            return;
        }
        self.view = View {
            roster: ledger.roster().clone(),
            can_lose: if has_quorum { ledger.can_lose(&suspects) } else { 0 },
            suspects,
            state: if matches!(self.standing, Standing::CutOff(_)) {
                JobState::Halted
            } else {
                ledger.state()
            },
            events: ledger.events().clone(),
            has_quorum,
            standing: self.standing.clone(),
        };
        self.view_index = self.history.index;
        self.view_is_new = true;
    }

    fn seem_silent(&self) -> BTreeSet<MachineId> {
        let decided = self.ledger().suspects().iter().copied();
        decided.chain(self.swim.suspects()).chain(self.watch.silent()).collect()
    }

    /// Whether this machine has no further part in the job. One that may leave still answers.
    fn is_over(&self) -> bool {
        matches!(self.standing, Standing::Lost | Standing::Drained | Standing::CutOff(_))
    }

    /// Where a machine that is not lost can be reached.
    fn member(&self, id: MachineId) -> Option<Peer> {
        let machine = self.ledger().roster().machines.get(&id).filter(|machine| !machine.lost)?;
        Some(Peer { id, address: machine.address })
    }

    fn header(&self, to: Option<MachineId>) -> Header {
        Header {
            from: Peer { id: self.config.id, address: self.config.machine.address },
            to,
            lineage: self.ledger().lineage(),
            index: self.history.index,
            ended: self.ledger().roster().end.is_some(),
            pulse: self.contact.pulse,
        }
    }

    fn send(&mut self, Peer { id, address }: Peer, body: &Body) {
        let bytes = message::encode(&self.header(Some(id)), body);
        self.outputs.push_back(if bytes.len() <= MAX_DATAGRAM {
            Output::Datagram { to: Some(id), address, bytes }
        } else {
            Output::Frame { to: id, address, bytes }
        });
    }

    fn send_to_member(&mut self, id: MachineId, body: &Body) {
        if let Some(peer) = self.member(id).filter(|_| id != self.config.id) {
            self.send(peer, body);
        }
    }
}
