//! Logger lanes: a rank's real [`Asks`], and the machines that answer them.
//!
//! A daemon gives a rank any k-1 of the loggers that the protocol allows, and now and then others in their place.
//! An ask may be answered late, as it is where every rank computes, and a lane may lose its tail.

use super::carrying::stretches;
use super::rank::RankLanes;
use crate::checkers::Fact;
use crate::daemon::{self, Daemon, State};
use crate::env::Env;
use crate::network::node;
use crate::{Bug, Moment};
use regrow_protocol::carry::entries_of;
use regrow_protocol::lane::{Asks, Clearance};
use regrow_protocol::machine::{Peer, Stretch};
use regrow_protocol::{IncarnationId, MachineId, Time};
use std::cell::RefCell;
use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

/// How often, in ticks, a rank that has logger lanes gets new ones.
const RENEWED: usize = 8;

#[derive(Debug)]
pub struct LoggerLane {
    asker: IncarnationId,
    /// The asker's and the logger's.
    machines: [MachineId; 2],
    last_arrivals: [Time; 2],
    is_open: bool,
    is_broken: bool,
}

type Shared = Rc<RefCell<LoggerLane>>;

#[derive(Debug)]
pub enum Word {
    Open,
    Ask(u64, Vec<u8>),
    Answer(u64),
}

/// A word arrives, which was sent then.
#[derive(Debug)]
pub struct Event(Shared, Word, Time);

/// A rank's side.
pub struct Asking {
    asks: Asks<()>,
    lanes: Vec<Shared>,
}

/// A logger's side.
#[derive(Default)]
pub struct Answering {
    lanes: Vec<Shared>,
    /// The asks that have been answered and not freed, each as a list of stretches.
    kept: VecDeque<(IncarnationId, Vec<u8>)>,
    freed: u64,
}

fn say(shared: &Shared, word: Word, env: &mut Env) {
    let (lane, to) = (&mut *shared.borrow_mut(), usize::from(!matches!(word, Word::Answer(_))));
    let absence = if env.rng.one_in(16) { env.rng.micros(100, 300_000) } else { Duration::ZERO };
    let arrival = env.now + env.scenario.latency + env.rng.up_to(env.scenario.latency) + absence;
    lane.last_arrivals[to] = lane.last_arrivals[to].max(arrival);
    let event = daemon::Event::LoggerLane(Event(shared.clone(), word, env.now));
    env.tell(node(lane.machines[to]), lane.last_arrivals[to] - env.now, event);
}

impl Answering {
    pub fn logged(&self) -> Range<u64> {
        self.freed..self.freed + self.kept.len() as u64
    }

    pub fn free(&mut self, end: u64) {
        self.kept.drain(..(end - std::mem::replace(&mut self.freed, end)) as usize);
    }

    pub fn close(&mut self, is_refused: impl Fn(IncarnationId) -> bool, env: &Env) {
        for lane in
            self.lanes.extract_if(.., |lane| is_refused(lane.borrow().asker) || Rc::strong_count(lane) == 1)
        {
            lane.borrow_mut().is_open = env.has(Bug::AnswerAfterSeal);
        }
    }

    pub fn show(&self, mut each: impl FnMut(IncarnationId, Stretch)) {
        for (asker, list) in &self.kept {
            Stretch::all(list).for_each(|stretch| each(*asker, stretch));
        }
    }
}

impl RankLanes {
    /// Uses the answers that have come, and asks for whatever is still held.
    pub(super) fn ask_loggers(&mut self, env: &mut Env) {
        let Some(Asking { asks, lanes }) = &mut self.asking else { return };
        while asks.settle(&mut self.gate, &mut self.carrying.carrier).is_some() {}
        let cleared = self.gate.cleared(self.cleared);
        let mut latest = self.outlets.values().filter_map(|(_, backlog)| backlog.pieces.back());
        if latest.all(|piece| cleared.covers(piece.needs) || asks.would_clear(piece.needs)) {
            return;
        }
        let holds = if env.has(Bug::AskAcrossCapture) && self.cleared.holds > 0 {
            u64::MAX
        } else {
            self.cleared.holds
        };
        let keep = |record: &[u8]| self.carrying.ring.push(record);
        match asks.ask(&self.gate, &mut self.carrying.carrier, Clearance { holds, ..self.cleared }, keep, ())
        {
            Some((number, frame)) => {
                lanes.iter().for_each(|lane| say(lane, Word::Ask(number, frame.to_vec()), env))
            }
            None => env.count("asks that could not be made"),
        }
        self.carrying.publish_shared();
    }
}

impl Daemon {
    /// Closes those that the protocol no longer allows.
    pub(in crate::daemon) fn review_logger_lanes(&mut self, env: &mut Env) {
        self.here.answering.close(|asker| !self.machine.may_answer(asker), env);
        for process in self.here.processes.values_mut().filter(|_| !env.has(Bug::AskLostLoggers)) {
            let is_barred = |lane: &Shared| {
                self.machine.loggers_to_ask(process.incarnation_id).all(|it| it != lane.borrow().machines[1])
            };
            if let Some(rank) = &mut process.link.lanes {
                rank.asking.take_if(|asking| asking.lanes.iter().any(is_barred));
            }
        }
    }

    pub(in crate::daemon) fn open_logger_lanes(&mut self, env: &mut Env) {
        let others = env.scenario.replicas - 1;
        if !env.scenario.carries() || !env.scenario.carrying.has_logger_lanes || others == 0 {
            return;
        }
        for process in self.here.processes.values_mut().filter(|it| it.is_alive() && it.ends.has_outlet()) {
            let (asker, Some(rank)) = (process.incarnation_id, &mut process.link.lanes) else { continue };
            let is_lasting = env.scenario.lanes.is_some_and(|lanes| lanes.lifetime.is_none());
            if rank.asking.is_some() && (is_lasting || !env.rng.one_in(RENEWED)) {
                continue;
            }
            let mut loggers = Vec::from_iter(self.machine.loggers_to_ask(asker));
            env.rng.shuffle(&mut loggers);
            let Some(loggers) = loggers.get(..others) else { continue };
            let open = |&logger: &MachineId| {
                let (machines, last_arrivals) = ([self.here.id, logger], [Time::ZERO; 2]);
                let lane = LoggerLane { asker, machines, last_arrivals, is_open: false, is_broken: false };
                let lane = Rc::new(RefCell::new(lane));
                say(&lane, Word::Open, env);
                lane
            };
            rank.asking = Some(Asking { asks: Asks::new(others), lanes: loggers.iter().map(open).collect() });
        }
    }

    pub(in crate::daemon) fn handle_logger_lane(&mut self, Event(shared, word, sent): Event, env: &mut Env) {
        let LoggerLane { asker, mut machines, is_open, is_broken, .. } = *shared.borrow();
        machines.rotate_left(usize::from(matches!(word, Word::Answer(_))));
        let [from, to] = machines.map(Peer::Machine);
        if is_broken
            || !env.network.lets_through(from, to, sent, &mut env.rng)
            || env.rng.percent(env.network.weather.lost) && env.rng.one_in(4)
        {
            return shared.borrow_mut().is_broken = true;
        }
        match word {
            Word::Open if self.machine.may_answer(asker) => {
                shared.borrow_mut().is_open = true;
                self.here.answering.lanes.push(shared);
            }
            Word::Ask(number, frame) if is_open => {
                let (mut stretches, mut list) = (stretches(entries_of(&frame)), Vec::new());
                stretches.retain(|it| it.origin == asker || !env.has(Bug::AskForOwnOnly));
                env.observe(Fact::Kept { machine: self.here.id, stretches: &stretches, is_complete: true });
                stretches.iter().for_each(|stretch| stretch.encode(&mut list));
                self.here.answering.kept.push_back((asker, list));
                say(&shared, Word::Answer(number), env);
                env.count(if env.checkers.is_replaced(asker) {
                    "zombies' asks answered"
                } else {
                    "asks answered"
                });
                env.reach(Moment::Keep, node(machines[0]), asker.rank);
            }
            Word::Open | Word::Ask(..) => env.count("asks refused"),
            Word::Answer(number) => {
                let Some(process) = self.here.process(asker) else { return };
                let asking = process.link.lanes.as_mut().and_then(|lanes| lanes.asking.as_mut());
                let Some(Asking { asks, lanes }) = asking else { return };
                let Some(logger) = lanes.iter().position(|lane| Rc::ptr_eq(lane, &shared)) else { return };
                if env.has(Bug::OneAnswerForAll) {
                    (0..lanes.len()).for_each(|logger| _ = asks.handle_answer(logger, number));
                } else {
                    assert!(asks.handle_answer(logger, number), "answers come in order");
                }
                process.wake(State::Asleep, env);
            }
        }
    }
}
