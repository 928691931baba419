//! A rank's process: when it runs, sleeps, is captured, and dies.
//!
//! A rank whose call is pending sleeps until its daemon does something for it. So a call that could
//! have gone on by itself shows as a hang, as it would in the library.

use super::lanes::carrying::stretches;
use super::lanes::{OpenEnds, RankLanes};
use super::link::{Link, Stream};
use super::relay::Relay;
use super::vault::Checkpoint;
use super::{DaemonState, Event};
use crate::checkers::Fact;
use crate::env::{self, Env, trace};
use crate::network::Node;
use crate::workload::{Entry, Program, Step};
use crate::{Bug, Moment, consensus};
use regrow_protocol::machine::RankEvent;
use regrow_protocol::rank::Stall;
use regrow_protocol::roster::{Circumstance, Proposal};
use regrow_protocol::{IncarnationId, MachineId, Time, carry};
use std::time::Duration;

const SIGSEGV: i32 = 11;

/// How long a choice waits for its forecast outcome, once it could have another.
const HOLD_OUT: Duration = Duration::from_millis(2);

/// A rank waits once this many of its events are unread, as it would for a full ring.
const MOST_EVENTS: usize = 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// It has a turn coming, and nothing brings that forward.
    Busy,
    /// Anything that its daemon does for it gives it a turn.
    Asleep,
    /// It stands still until its daemon has seen the capture.
    Captured,
    AwaitingLease,
    Exited,
    Dead,
}

pub struct Process {
    pub incarnation_id: IncarnationId,
    pub program: Program,
    pub link: Link,
    pub state: State,
    pub must_capture: bool,
    /// Until when it runs a child, which changes files all the while.
    pub child_until: Time,
    /// The daemon has left its events unread, because its loggers lag.
    pub is_held_up: bool,
    pub(super) relay: Relay,
    pub ends: OpenEnds,
    /// Until when the kernel keeps it from running.
    pub frozen_until: Time,
    pub(super) node: Node,
    machine: MachineId,
    /// The receipts to resume with, until its first turn.
    script: Option<Vec<u8>>,
    turn: u64,
    /// Missed polls in a row. The longer it has polled in vain, the less often it is simulated.
    misses: u32,
    holds_out_until: Option<Time>,
}

impl Process {
    pub fn start(
        incarnation_id: IncarnationId,
        here: &DaemonState,
        from: Option<&Checkpoint>,
        script: &[u8],
        env: &mut Env,
    ) -> Process {
        let lanes = env.scenario.lanes.map(|_| RankLanes::new(incarnation_id, here, env));
        let scenario = &env.scenario;
        let tails = from.iter().flat_map(|from| from.manifest.tails.iter().zip(&from.tails));
        let streams = tails.map(|(tail, bytes)| (tail.stream, Stream::new(tail.base, bytes.clone())));
        let taken = from.map(|from| from.taken.clone()).unwrap_or_default();
        let mut process = Process {
            incarnation_id,
            program: from.map_or_else(
                || Program::new(&scenario.workload, incarnation_id.rank, scenario.carries()),
                |c| c.program.clone(),
            ),
            link: Link::new(
                scenario.inbox_size,
                scenario.log_size,
                taken,
                streams.collect(),
                lanes,
                env.rng.any(),
            ),
            state: State::Exited,
            must_capture: false,
            child_until: Time::ZERO,
            is_held_up: false,
            relay: Relay::default(),
            ends: OpenEnds::default(),
            frozen_until: Time::ZERO,
            node: here.node,
            machine: here.id,
            script: (incarnation_id.incarnation > 0).then(|| script.to_vec()),
            turn: 0,
            misses: 0,
            holds_out_until: None,
        };
        if from.is_none_or(|from| from.manifest.exit.is_none()) {
            let delay = env.rng.micros(100, 50_000);
            process.next_turn(State::Busy, delay, env);
        }
        env.homes.insert(incarnation_id, here.node);
        process.call_daemon(env);
        process
    }

    pub fn is_alive(&self) -> bool {
        !matches!(self.state, State::Exited | State::Dead)
    }

    /// Gives it a turn, if it is in the state that this ends.
    pub fn wake(&mut self, from: State, env: &mut Env) {
        if self.state == from {
            let delay = env.rng.up_to(env.scenario.reaction);
            self.next_turn(State::Busy, delay, env);
        }
    }

    pub fn call_daemon(&mut self, env: &mut Env) {
        if !std::mem::replace(&mut self.relay.is_due, true) {
            let neglect = env.scenario.lanes.filter(|_| self.ends.has_outlet()).map(|lanes| lanes.neglect);
            let delay = env.rng.up_to(env.scenario.reaction + neglect.unwrap_or_default());
            env.tell(self.node, delay, Event::Relay(self.incarnation_id));
        }
    }

    pub fn kill(&mut self, signal: i32, env: &mut Env) {
        self.state = State::Dead;
        if self.program.engine.is_in_replay() {
            env.count("crashes while replaying");
        }
        if self.is_in_mid_frame() {
            env.count("ranks killed between a claim and its shipping");
        }
        self.link.events.retain(|event| !matches!(event, RankEvent::Captured { .. }));
        env.observe(Fact::Crashed(self.incarnation_id));
        let proposal = Proposal::Crashed {
            incarnation_id: self.incarnation_id,
            signal,
            progress: self.program.progress() as u64,
            circumstance: Circumstance::Running,
        };
        env.after(Duration::ZERO, env::Event::Consensus(consensus::Event::Propose(self.node, proposal)));
    }

    pub fn run(&mut self, turn: u64, env: &mut Env) {
        if turn != self.turn || !matches!(self.state, State::Busy | State::Asleep) {
            return;
        }
        if env.now < self.frozen_until {
            return self.next_turn(State::Busy, self.frozen_until - env.now, env);
        }
        self.state = State::Asleep;
        let before = self.program.progress();
        self.link.time = self.link.time.max(env.now.as_nanos() as u64);
        let worked = self.work(env);
        self.show_diary(env);
        self.serve_lanes(env);
        let deadline = self.holds_out_until.unwrap_or(env.now + HOLD_OUT);
        self.holds_out_until = self.program.engine.is_holding_out().then_some(deadline);
        match worked {
            Ok(()) => {}
            Err(Stall::Pending) if self.link.has_mail() => self.wake(State::Asleep, env),
            Err(Stall::Pending) if self.holds_out_until.is_some() => {
                self.next_turn(State::Asleep, deadline.saturating_sub(env.now), env);
            }
            Err(Stall::Pending) => {}
            Err(stall @ (Stall::Diverged(_) | Stall::Damaged(_))) => {
                self.stop(State::Dead, RankEvent::Halt(stall.reason()))
            }
        }
        trace!(
            env,
            "{:?} is {:?} at op {} {:?}",
            self.incarnation_id,
            self.state,
            self.program.progress(),
            self.program.op()
        );
        if self.program.progress() > before {
            env.observe(Fact::Advanced);
        }
        // A daemon that has found the rank congested comes back to it by itself.
        if self.relay.has_news(&self.link) && !self.is_held_up {
            self.call_daemon(env);
        }
    }

    fn show_diary(&mut self, env: &mut Env) {
        for entry in self.link.diary.drain(..) {
            let Entry::Kept(record) = entry else {
                env.observe(Fact::Noted(self.incarnation_id, &entry));
                continue;
            };
            let stretches = &stretches(carry::Entry::all(&record));
            env.observe(Fact::Kept { machine: self.machine, stretches, is_complete: true });
            let origin = env.rng.pick(stretches).origin;
            env.reach(Moment::Keep, env.homes[&origin], origin.rank);
        }
    }

    fn work(&mut self, env: &mut Env) -> Result<(), Stall> {
        if let Some(script) = self.script.take() {
            if env.scenario.origin.is_some() && self.incarnation_id.incarnation == 1 {
                self.program.engine.resume_from_cut(&mut self.link, script)?;
            } else {
                self.program.engine.resume(&mut self.link, script)?;
            }
        }
        if self.holds_out_until.take_if(|deadline| env.now >= *deadline).is_some() {
            env.count("choices that held out in vain");
            self.program.engine.stop_holding_out();
        }
        if self.link.events.len() >= env.scenario.lanes.map_or(MOST_EVENTS, |lanes| lanes.most_events) {
            return Ok(());
        }
        // The library notices a request at its next call, or in the middle of a pending one.
        if self.must_capture && !env.rng.one_in(4) {
            return self.capture(env);
        }
        for _ in 0..env.rng.scale(1, 16) {
            let step = match self.program.step(&mut self.link) {
                Err(Stall::Pending) if self.must_capture => return self.capture(env),
                step => step?,
            };
            self.misses = if step == Step::Missed { self.misses + 1 } else { 0 };
            match step {
                Step::Ran => continue,
                Step::Missed if self.program.engine.is_replaying_receipts() || self.link.has_mail() => {
                    continue;
                }
                Step::Missed => {
                    self.next_turn(State::Asleep, Duration::from_micros(20 << (2 * self.misses).min(14)), env)
                }
                Step::Compute(time) => self.next_turn(State::Busy, time, env),
                Step::Child(time) => {
                    self.child_until = env.now + time;
                    env.observe(Fact::RanChild {
                        incarnation_id: self.incarnation_id,
                        until: self.child_until,
                    });
                    self.next_turn(State::Busy, time, env);
                }
                Step::Effect => self.stop(State::AwaitingLease, RankEvent::Effect),
                Step::Linger if env.may_finish && !env.is_held => {
                    self.program.stop_lingering();
                    continue;
                }
                Step::Linger => self.next_turn(State::Asleep, Duration::from_millis(200), env),
                Step::Exit(exit) => {
                    self.stop(State::Exited, RankEvent::Exited(exit));
                    env.reach(Moment::Exit, self.node, self.incarnation_id.rank);
                }
                Step::Crash => self.kill(SIGSEGV, env),
            }
            return Ok(());
        }
        self.wake(State::Asleep, env);
        Ok(())
    }

    fn capture(&mut self, env: &mut Env) -> Result<(), Stall> {
        let capture = self.program.engine.capture(&mut self.link)?;
        if let Some(lanes) = self.link.lanes.as_mut().filter(|_| !env.has(Bug::CaptureIsNoHold)) {
            lanes.gate.note_capture();
        }
        if self.program.engine.is_replaying_receipts() {
            env.count("captures during replay");
        } else if self.program.engine.is_in_replay() {
            env.count("captures while following forecasts");
        }
        self.stop(State::Captured, RankEvent::Captured { capture, image_len: env.scenario.image_len });
        Ok(())
    }

    fn stop(&mut self, state: State, event: RankEvent) {
        self.state = state;
        self.link.events.push_back(event);
    }

    fn next_turn(&mut self, state: State, delay: Duration, env: &mut Env) {
        self.state = state;
        self.turn += 1;
        env.tell(self.node, delay, Event::Run { incarnation_id: self.incarnation_id, turn: self.turn });
    }
}
