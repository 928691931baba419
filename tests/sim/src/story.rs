//! Scripts one run by hand, so that a test reads as what happened. Every checker still watches.

use crate::daemon::{Process, State};
use crate::network::{Node, node};
use crate::workload::Workload;
use crate::{Cut, Outcome, Scenario, Sim};
use regrow_protocol::machine::Peer;
use regrow_protocol::message::Message;
use regrow_protocol::roster::{End, Placement};
use regrow_protocol::{Incarnation, MachineId, Rank, Time};
use std::time::Duration;

/// How long a story waits for something that should happen.
const PATIENCE: Duration = Duration::from_secs(120);

pub struct Story(Sim);

/// How a story ended. No promise was broken on the way.
pub struct Ending {
    pub outcome: Outcome,
    /// Indexed by rank.
    pub incarnations: Vec<Incarnation>,
}

impl Story {
    /// A job that has just started.
    pub fn new(scenario: Scenario) -> Story {
        let mut story = Story(Sim::new(scenario));
        let ranks = story.0.env.scenario.workload.ranks();
        story.run_until(|story| (0..ranks).all(|rank| story.process(rank).is_some()));
        story
    }

    /// A ring of 100 steps, with one rank on each machine, that checkpoints only when told to.
    pub fn ring(ranks: u32, replicas: usize) -> Story {
        Story::new(Scenario::calm(Workload::ring(ranks, 100), replicas))
    }

    pub fn now(&self) -> Time {
        self.0.env.now
    }

    pub fn placement(&self, rank: Rank) -> &Placement {
        &self.0.ledger().expect("the job has started").roster().ranks[rank as usize]
    }

    pub fn machine_of(&self, rank: Rank) -> MachineId {
        self.placement(rank).machine
    }

    /// The members of the rank's replica set other than its own machine, in order of preference.
    pub fn partners_of(&self, rank: Rank) -> Vec<MachineId> {
        self.placement(rank).sets.last().expect("a rank has a set").members[1..].to_vec()
    }

    /// The machines that are up, and have a checkpoint of the rank.
    pub fn holders_of(&self, rank: Rank) -> Vec<MachineId> {
        let up = self
            .0
            .daemons
            .iter()
            .map(|daemon| &daemon.here)
            .filter(|here| !self.0.env.network.is_dead(here.node));
        up.filter(|here| here.vault.copies.keys().any(|id| id.checkpoint.rank == rank))
            .map(|here| here.id)
            .collect()
    }

    /// How many steps the rank's present incarnation has behind it.
    pub fn steps_of(&self, rank: Rank) -> u64 {
        self.process(rank).map_or(0, |process| process.program.record.steps)
    }

    /// How many durable checkpoints `regrow status` would show.
    pub fn checkpoints_of(&self, rank: Rank) -> u64 {
        let mut statuses = self.0.daemons[node(self.machine_of(rank))].machine.statuses();
        statuses.find(|status| status.incarnation_id.rank == rank).map_or(0, |status| status.checkpoints)
    }

    pub fn can_lose(&self) -> usize {
        self.0.budget()
    }

    /// What `regrow status` would show, which takes no account of failures that the job has not noticed.
    pub fn claims_to_lose(&self) -> u32 {
        self.0.ledger().map_or(0, |ledger| ledger.can_lose(ledger.suspects()))
    }

    /// All the machines in the same rack.
    pub fn rack_of(&self, machine: MachineId) -> Vec<MachineId> {
        let rack = &self.0.daemons[node(machine)].description.rack;
        self.0.daemons.iter().filter(|it| it.description.rack == *rack).map(|it| it.here.id).collect()
    }

    /// How often something in the simulator's tally has happened.
    pub fn count(&self, what: &str) -> u64 {
        self.0.env.tally.get(what).copied().unwrap_or(0)
    }

    #[track_caller]
    pub fn run_until(&mut self, has_happened: impl Fn(&Story) -> bool) -> &mut Story {
        let deadline = self.now() + PATIENCE;
        self.0.env.is_held = true;
        while !has_happened(self) {
            let goes_on = self.0.step();
            assert_eq!(self.0.env.checkers.violation, None);
            assert!(goes_on, "the job ended first: {:?}", self.0.end());
            assert!(self.now() < deadline, "it never happened");
        }
        self.0.env.is_held = false;
        self
    }

    #[track_caller]
    pub fn run_for(&mut self, time: Duration) -> &mut Story {
        let until = self.now() + time;
        self.run_until(|story| story.now() >= until)
    }

    /// Runs until rank 0 has done this many more steps.
    #[track_caller]
    pub fn run_steps(&mut self, steps: u64) -> &mut Story {
        let goal = self.steps_of(0) + steps;
        self.run_until(|story| story.steps_of(0) >= goal)
    }

    /// Runs until the rank has been captured.
    #[track_caller]
    pub fn start_checkpoint(&mut self, rank: Rank) -> &mut Story {
        let home = node(self.machine_of(rank));
        self.run_until(|story| story.process(rank).is_some() && !story.has_pinned(home, rank));
        let process = self.0.daemons[home].here.processes.get_mut(&rank).expect("it has started");
        process.must_capture = true;
        process.wake(State::Asleep, &mut self.0.env);
        self.run_until(|story| story.has_pinned(home, rank))
    }

    /// Runs until a new checkpoint of the rank is durable.
    #[track_caller]
    pub fn checkpoint(&mut self, rank: Rank) -> &mut Story {
        let home = node(self.machine_of(rank));
        self.start_checkpoint(rank).run_until(|story| !story.has_pinned(home, rank))
    }

    #[track_caller]
    pub fn crash(&mut self, rank: Rank) -> &mut Story {
        assert!(self.0.crash(rank), "rank {rank} is not running");
        self
    }

    /// Runs until the rank has a process of this incarnation.
    #[track_caller]
    pub fn await_incarnation(&mut self, rank: Rank, incarnation: Incarnation) -> &mut Story {
        self.run_until(|story| {
            story.process(rank).is_some_and(|process| process.incarnation_id.incarnation == incarnation)
        })
    }

    pub fn lose(&mut self, machines: impl IntoIterator<Item = MachineId>) -> &mut Story {
        self.0.lose(&machines.into_iter().map(node).collect::<Vec<_>>());
        self
    }

    pub fn lose_machines_of(&mut self, ranks: impl IntoIterator<Item = Rank>) -> &mut Story {
        self.lose(ranks.into_iter().map(|rank| self.machine_of(rank)).collect::<Vec<_>>())
    }

    /// The machine dies, and a daemon with an empty disk takes its name.
    pub fn restart(&mut self, machine: MachineId) -> &mut Story {
        self.0.kill(node(machine), false);
        self.0.replace(node(machine), true);
        self
    }

    /// A machine with a new name joins, in the rack of one that is dead.
    pub fn add_spare_for(&mut self, dead: MachineId) -> &mut Story {
        self.0.replace(node(dead), false);
        self
    }

    pub fn drain(&mut self, machine: MachineId) -> &mut Story {
        self.0.drain(&[node(machine)]);
        self
    }

    pub fn pause(&mut self, machine: MachineId) -> &mut Story {
        self.0.silence(&[node(machine)], None, None);
        self
    }

    pub fn cut_off(&mut self, machines: impl IntoIterator<Item = MachineId>, cut: Cut) -> &mut Story {
        self.0.silence(&machines.into_iter().map(node).collect::<Vec<_>>(), Some(cut), None);
        self
    }

    pub fn damage_copies_on(&mut self, machine: MachineId) -> &mut Story {
        assert!(self.0.daemons[node(machine)].here.damage(|_| true, &mut self.0.env), "it has no copy");
        self
    }

    pub fn fill_disk_of(&mut self, machine: MachineId) -> &mut Story {
        self.0.daemons[node(machine)].here.vault.is_full = true;
        self
    }

    /// It neither reads nor writes until `heal`.
    pub fn hang_disk_of(&mut self, machine: MachineId) -> &mut Story {
        self.0.daemons[node(machine)].here.vault.is_slow = true;
        self
    }

    pub fn notice_store_of(&mut self, machine: MachineId) -> &mut Story {
        self.0.report_store(node(machine));
        self
    }

    pub fn kill_console(&mut self) -> &mut Story {
        self.0.console.die(&mut self.0.env);
        self
    }

    /// Loses every message of the data path that `is_lost` picks, by sender and receiver, until `heal`.
    pub fn lose_messages(&mut self, is_lost: impl Fn(Peer, Peer, &Message) -> bool + 'static) -> &mut Story {
        self.0.env.censor = Some(Box::new(is_lost));
        self
    }

    /// Until `heal`.
    pub fn withhold_rosters_from(&mut self, machine: MachineId) -> &mut Story {
        self.0.env.uninformed = Some(node(machine));
        self
    }

    /// The rank's daemon reads none of its events until `heal`.
    pub fn neglect(&mut self, rank: Rank) -> &mut Story {
        self.0.env.neglected = self.process(rank).map(|process| process.incarnation_id);
        self
    }

    #[track_caller]
    pub fn freeze(&mut self, rank: Rank, lasts: Duration) -> &mut Story {
        assert!(self.0.freeze(rank, lasts), "rank {rank} is not running");
        self
    }

    pub fn has_lane(&self, from: Rank, to: Rank) -> bool {
        self.process(from).is_some_and(|process| process.ends.has_outlet_to(to))
    }

    /// Whether the rank has claimed bytes for a lane, and has yet to ship them.
    pub fn is_in_mid_frame(&self, rank: Rank) -> bool {
        self.process(rank).is_some_and(Process::is_in_mid_frame)
    }

    /// Whether the rank holds the lock on the socket of a lane.
    pub fn is_reading_socket(&self, rank: Rank) -> bool {
        self.process(rank).is_some_and(|process| process.ends.sockets_being_read().next().is_some())
    }

    /// Ends every pause, cut and loss of messages, mends disks, and brings the console back.
    pub fn heal(&mut self) -> &mut Story {
        (self.0.env.censor, self.0.env.uninformed, self.0.env.neglected) = (None, None, None);
        self.0.console.revive(&mut self.0.env);
        for node in 0..self.0.daemons.len() {
            let vault = &mut self.0.daemons[node].here.vault;
            (vault.is_full, vault.is_slow) = (false, false);
            if self.0.env.network.is_silent(node) && !self.0.env.network.is_dead(node) {
                self.0.release(node);
            }
        }
        self
    }

    /// From here on the job may halt without breaking a promise.
    pub fn beyond_limits(&mut self) -> &mut Story {
        self.0.env.observe(crate::checkers::Fact::BeyondLimits);
        self
    }

    #[track_caller]
    pub fn finish(&mut self) -> Ending {
        self.0.nemesis.healed = Some(self.now());
        let outcome = self.0.run();
        assert_eq!(outcome.violation, None);
        let ranks = 0..self.0.env.scenario.workload.ranks();
        Ending { outcome, incarnations: ranks.map(|rank| self.placement(rank).incarnation).collect() }
    }

    fn process(&self, rank: Rank) -> Option<&Process> {
        self.0.daemons[self.0.home(rank)?].here.processes.get(&rank)
    }

    fn has_pinned(&self, home: Node, rank: Rank) -> bool {
        self.0.daemons[home].here.vault.pinned.contains_key(&rank)
    }
}

impl Ending {
    /// The checkers have compared the answer, the messages and the output of any job that finished.
    #[track_caller]
    pub fn assert_same_as_failure_free(&self) -> &Ending {
        assert_eq!(self.outcome.end, Some(End { code: 0, halted: false, report: String::new() }));
        self
    }

    #[track_caller]
    pub fn assert_restarted_only(&self, ranks: &[Rank]) -> &Ending {
        let restarted = (0..).zip(&self.incarnations).filter(|&(_, &incarnation)| incarnation > 0);
        assert_eq!(restarted.map(|(rank, _)| rank).collect::<Vec<Rank>>(), ranks);
        self
    }

    #[track_caller]
    pub fn assert_reported(&self, code: i32, words: &str) -> &Ending {
        let end = self.outcome.end.as_ref().expect("the job ended");
        assert!(end.code == code && end.report.contains(words), "{end:?}");
        self
    }
}
