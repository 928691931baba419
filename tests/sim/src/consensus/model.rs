//! The real rules, behind a consensus that always has a quorum and takes its time.
//!
//! Commands are decided in any order. Each machine hears of decisions after its own delay, and a
//! machine that was declared lost may run on for seconds before it finds out.

use crate::Bug;
use crate::checkers::Fact;
use crate::daemon::{self, Daemon};
use crate::env::{self, Env, trace};
use crate::faults;
use crate::network::{Health, Node, Plane, node};
use regrow_control::{Berth, Command, Ledger, PAUSE_PER_MACHINE, Silence, deal_ranks};
use regrow_protocol::{MachineId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

const RETRY: Duration = Duration::from_millis(100);
/// A larger job has its commands decided in batches, as far apart as a real leader's.
const FEW_MACHINES: usize = 64;

#[derive(Debug)]
pub enum Event {
    Start,
    /// A machine asks for a command, until it gets through.
    Submit(Node, Command),
    Decide(Command),
    DecideBatch,
    /// The failure detector looks around.
    Review,
    /// A machine hears of the latest roster, if it can.
    Inform(Node),
}

pub struct Model {
    pub ledger: Ledger,
    silent_since: BTreeMap<MachineId, Time>,
    /// A verdict is on its way.
    is_judging: bool,
    batch: Vec<Command>,
    next_batch: Time,
}

impl Model {
    pub fn new(env: &mut Env) -> Model {
        later(Event::Start, env);
        let ledger = Ledger::new(env.scenario.replicas, env.scenario.protected)
            .carrying(env.scenario.carries())
            .storing(env.scenario.copies);
        let ledger = env.scenario.past().iter().fold(ledger, Ledger::going_on_from);
        let unasked = env.has(Bug::MoveUnasked).then_some(regrow_control::USUAL_CALM);
        let ledger = ledger.rebalancing_after(env.scenario.rebalance_after.or(unasked));
        Model {
            ledger,
            silent_since: BTreeMap::new(),
            is_judging: false,
            batch: Vec::new(),
            next_batch: Time::ZERO,
        }
    }

    pub fn handle(&mut self, event: Event, daemons: &[Daemon], env: &mut Env) {
        match event {
            Event::Start => {
                let founders = env.scenario.founders();
                let blocks = deal_ranks(env.scenario.workload.ranks(), &founders);
                let berth = |(daemon, ranks): (&Daemon, _)| Berth {
                    name: daemon.description.name.clone(),
                    ranks,
                    machine: (!env.network.is_dead(daemon.here.node))
                        .then(|| (daemon.here.id, daemon.description.clone())),
                    voter: None,
                };
                self.decide(&[Command::Start(daemons.iter().zip(blocks).map(berth).collect())], env);
                self.review(env);
            }
            Event::Submit(from, _) if env.network.is_dead(from) => {}
            Event::Submit(from, command) => {
                let is_heard = env.network.sites[from].health == Health::Up
                    && env.network.reaches(Some(from), None, Plane::Control);
                if is_heard && self.ledger.has_started() {
                    later(Event::Decide(command), env);
                } else {
                    after(RETRY, Event::Submit(from, command), env);
                }
            }
            Event::Decide(command @ Command::Propose(_)) if daemons.len() > FEW_MACHINES => {
                if self.batch.is_empty() {
                    after(self.next_batch.saturating_sub(env.now), Event::DecideBatch, env);
                }
                self.batch.push(command);
            }
            Event::Decide(command) => {
                self.is_judging &= !matches!(command, Command::Silence(_));
                self.decide(&[command], env);
            }
            Event::DecideBatch => {
                self.next_batch = env.now + PAUSE_PER_MACHINE * daemons.len() as u32;
                let batch = std::mem::take(&mut self.batch);
                self.decide(&batch, env);
            }
            Event::Review => self.review(env),
            Event::Inform(to) if env.network.is_dead(to) => {}
            Event::Inform(to) if !env.network.reaches(None, Some(to), Plane::Control) => {
                after(RETRY, Event::Inform(to), env);
            }
            Event::Inform(to) if self.ledger.roster().is_lost(daemons[to].here.id) => {
                let is_paused = env.network.sites[to].health == Health::Paused;
                if is_paused || env.rng.one_in(2) {
                    let delay = env.rng.millis(10, 2000);
                    after(delay, Event::Inform(to), env);
                } else {
                    env.after(Duration::ZERO, env::Event::Faults(faults::Event::Dismiss(to)));
                }
            }
            Event::Inform(to) => {
                let is_stale = env.rng.percent(env.scenario.stale_rosters);
                let delay = if is_stale { env.rng.millis(100, 3000) } else { delay(env) };
                env.tell(to, delay, daemon::Event::Roster(self.ledger.roster().clone()));
            }
        }
    }

    fn decide(&mut self, commands: &[Command], env: &mut Env) {
        let before = self.ledger.roster().clone();
        for command in commands {
            trace!(env, "decided: {command:?}");
        }
        self.ledger.apply(env.now.as_millis() as u64, commands);
        let roster = self.ledger.roster();
        if roster.version > before.version {
            env.observe(Fact::Decided(roster));
            for &id in roster.machines.keys().filter(|&&id| !(roster.is_lost(id) && before.is_lost(id))) {
                after(Duration::ZERO, Event::Inform(node(id)), env);
            }
        }
    }

    fn review(&mut self, env: &mut Env) {
        let (timeout, wait) = (env.scenario.failure_timeout, env.scenario.wait_for_machines);
        after(timeout / 6, Event::Review, env);
        if let Some(number) = self.ledger.due_balance_review(env.now.as_millis() as u64) {
            later(Event::Decide(Command::ReviewBalance(number)), env);
        }
        let mut silence = Silence::default();
        for &id in self.ledger.roster().machines.keys() {
            if self.ledger.roster().is_lost(id) || !env.network.is_silent(node(id)) {
                self.silent_since.remove(&id);
                continue;
            }
            let silent_for = env.now - *self.silent_since.entry(id).or_insert(env.now);
            if silent_for >= timeout {
                silence.overdue.insert(id);
            } else if silent_for >= timeout / 3 {
                silence.suspects.insert(id);
            }
            silence.expired |= silent_for >= wait;
        }
        let verdict = Command::Silence(silence);
        if !self.is_judging && !self.ledger.is_void(&verdict) {
            self.is_judging = true;
            later(Event::Decide(verdict), env);
        }
    }
}

/// Usually short, and now and then as long as the scenario allows.
fn delay(env: &mut Env) -> Duration {
    env.rng.micros(100, env.scenario.deliberation.as_micros() as usize)
}

fn later(event: Event, env: &mut Env) {
    after(delay(env), event, env);
}

pub fn after(delay: Duration, event: Event, env: &mut Env) {
    env.after(delay, env::Event::Consensus(super::Event::Model(event)));
}
