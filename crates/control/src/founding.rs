//! Before the start, when machines know each other only by name and address.
//!
//! The job's description fixes a few founders as Raft's first voters. Every founder says hello to them,
//! and their leader proposes the start. Four things keep a restarted daemon from voting as its
//! predecessor, whose promises it has forgotten:
//!
//! 1. Only a `first_life` takes up a founding vote. In a job that has a launcher, only the launcher's daemons have one.
//! 2. Each voter binds a founding vote to the first daemon that claims it, and hears no other.
//! 3. Nobody who has heard that the job is under way proposes a start, and a start needs a hello from
//!    every founder or a long wait, in which any running member says so.
//! 4. A start needs most of all the founders in their first life, which each has only once. It needs
//!    every one of them unless they share the job directory, since a copy can come back unused.
//!
//! A window remains if a marker of a first life is wiped: before the start, towards voters that never
//! heard the predecessor; or afterwards, if all that a start needs restart so while no
//! member can be reached. Either could start the job twice. The two would differ in lineage, and so
//! ignore each other.

use crate::electing::spread;
use crate::message::Peer;
use crate::rules::{VoterId, evenly_spaced_first, voters_for};
use crate::{Berth, Config, Founder, pace};
use regrow_protocol::MachineId;
use regrow_protocol::roster::Machine;
use std::collections::{BTreeMap, BTreeSet};

pub(crate) struct Founding {
    /// The vote with id `i + 1` is at `i`.
    votes: Vec<Vote>,
    /// The latest daemon to say hello under each founder's name.
    arrivals: BTreeMap<String, (MachineId, Machine)>,
    /// The founders that have said hello in their first life.
    first_lives: BTreeSet<String>,
    /// Ticks since a new founder arrived.
    quiet: u64,
    /// Ticks since this machine started.
    age: u64,
    pub under_way: bool,
}

struct Vote {
    founder: Founder,
    holder: Option<Peer>,
    /// Ticks since it answered.
    silence: u64,
}

/// No job starts without most of these in their first life.
pub fn first_voters(founders: &[Founder], k: usize) -> Vec<&Founder> {
    let candidates = evenly_spaced_first(founders, voters_for(k));
    spread(candidates.map(|founder| (founder, founder.rack.as_str())).collect(), voters_for(k))
}

impl Founding {
    pub fn new(config: &Config) -> Founding {
        let vote = |founder: &Founder| Vote { founder: founder.clone(), holder: None, silence: 0 };
        let votes = first_voters(&config.founders, config.k).into_iter().map(vote).collect();
        let mut founding = Founding {
            votes,
            arrivals: BTreeMap::new(),
            first_lives: BTreeSet::new(),
            quiet: 0,
            age: 0,
            under_way: false,
        };
        founding.arrive(config, config.id, config.machine.clone(), config.first_life);
        founding
    }

    pub fn voters(&self) -> impl ExactSizeIterator<Item = &Founder> {
        self.votes.iter().map(|vote| &vote.founder)
    }

    pub fn holder(&self, voter: VoterId) -> Option<Peer> {
        self.votes.get((voter as usize).checked_sub(1)?)?.holder
    }

    pub fn vote_of(&self, machine: MachineId) -> Option<VoterId> {
        (1..)
            .zip(&self.votes)
            .find(|(_, vote)| vote.holder.is_some_and(|held| held.id == machine))
            .map(|(id, _)| id)
    }

    /// Returns whether this has bound a vote.
    pub fn arrive(&mut self, config: &Config, id: MachineId, machine: Machine, first_life: bool) -> bool {
        if !self.arrivals.contains_key(&machine.name) {
            if !config.founders.iter().any(|founder| founder.name == machine.name) {
                return false;
            }
            self.quiet = 0;
        }
        let vote = self.votes.iter_mut().find(|vote| vote.founder.name == machine.name);
        let free = vote.filter(|vote| first_life && vote.holder.is_none());
        let has_bound = free.map(|vote| vote.holder = Some(Peer { id, address: machine.address })).is_some();
        self.first_lives.extend(first_life.then(|| machine.name.clone()));
        self.arrivals.insert(machine.name.clone(), (id, machine));
        has_bound
    }

    pub fn hear(&mut self, voter: VoterId) {
        if let Some((_, vote)) = (1..).zip(&mut self.votes).find(|(id, _)| *id == voter) {
            vote.silence = 0;
        }
    }

    pub fn tick(&mut self) {
        self.quiet += 1;
        self.age += 1;
        self.votes.iter_mut().for_each(|vote| vote.silence += 1);
    }

    pub fn silent_voters(&self) -> impl Iterator<Item = &str> {
        self.votes.iter().filter(|vote| vote.silence >= pace::SUSPECT).map(|vote| vote.founder.name.as_str())
    }

    /// Whether this is a founder that has no reason yet to look for the job anywhere but at its first voters.
    pub fn expects_start(&self, config: &Config) -> bool {
        config.first_life
            && self.arrivals.contains_key(&config.machine.name)
            && self.votes.iter().any(|vote| vote.silence < pace::FAILURE)
    }

    /// The founders that have not come in their first life, if they are too many. The job may be under way on them.
    pub fn too_many_missing<'a>(&self, config: &'a Config) -> Option<Vec<&'a str>> {
        let names = config.founders.iter().map(|founder| founder.name.as_str());
        let needed = if config.shares_directory { names.len() / 2 + 1 } else { names.len() };
        (self.first_lives.len() < needed)
            .then(|| names.filter(|&name| !self.first_lives.contains(name)).collect())
    }

    /// The start, once all founders have come, or the rest are no longer worth waiting for.
    pub fn berths(&self, config: &Config) -> Option<Vec<Berth>> {
        if self.under_way || self.quiet < self.patience(config) || self.too_many_missing(config).is_some() {
            return None;
        }
        let berths = |(founder, blocks): (&Founder, Vec<_>)| {
            let machine = self.arrivals.get(&founder.name).cloned();
            let voter = machine.as_ref().and_then(|(id, _)| self.vote_of(*id));
            let (name, none) = (founder.name.clone(), blocks.is_empty().then_some(0..0));
            let berth = move |ranks| Berth { name: name.clone(), ranks, machine: machine.clone(), voter };
            blocks.into_iter().chain(none).map(berth)
        };
        let dealt = config.order.deal(config.ranks, &config.founders);
        Some(config.founders.iter().zip(dealt).flat_map(berths).collect())
    }

    /// Whether the start has been due for a long time.
    pub fn is_stuck(&self, config: &Config) -> bool {
        self.quiet > self.patience(config).saturating_add(pace::STUCK)
    }

    /// Absences that look like one failure get a short wait. More look like a slow scheduler.
    fn patience(&self, config: &Config) -> u64 {
        let absent = config.founders.len() - self.arrivals.len();
        if absent == 0 {
            return 0;
        }
        let wait = |times: u32| {
            pace::ticks(config, (config.wait_for_founders * times).min(config.wait_for_machines))
        };
        // A straggler gets as long as any scheduler takes, however promptly all the others came.
        let short = wait(1).max(wait(2).saturating_sub(self.age - self.quiet));
        if self.quiet < short {
            return short;
        }
        let racks = |with_present: bool| {
            let counts = |founder: &&Founder| with_present || !self.arrivals.contains_key(&founder.name);
            config.founders.iter().filter(counts).map(|founder| &founder.rack).collect::<BTreeSet<_>>().len()
        };
        let is_one_failure = absent < config.k || (racks(false) == 1 && racks(true) >= 3);
        if is_one_failure && self.arrivals.len() >= config.k {
            short
        } else {
            pace::ticks(config, config.wait_for_machines)
        }
    }
}
