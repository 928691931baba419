//! The rules: how each decided [`Command`] turns one roster into the next.
//!
//! Every machine applies the same commands in the same order to its own [`Ledger`], so a decision
//! travels as a few bytes, however many placements it changes. Nothing here depends on Raft.

mod aborts;
mod archives;
mod arrivals;
mod balancing;
mod copies;
mod crashes;
mod draining;
mod gray;
mod links;
mod machines;
mod orders;
mod outages;
mod partners;
mod places;
mod placing;
mod ranks;
mod rehearsing;
mod relief;
mod repairs;
mod safety;
mod seats;
mod slowness;
mod spreading;
mod stores;
mod sweeps;

use crate::{Event, JobState, What};
use balancing::Balancing;
use links::Links;
use ranks::RankNotes;
use regrow_protocol::roster::{End, Finish, Machine, Proposal, Roster, Shortage};
use regrow_protocol::{Copies, IncarnationId, MachineId, Rank};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use sweeps::Sweeps;

pub use archives::{LEAST_ARCHIVES_KEPT, Past, STOPPED};
pub use balancing::USUAL_CALM;
pub use crashes::{MOST_FAULTS, is_fault};
pub(crate) use links::REVIEW_EVERY;
pub(crate) use places::evenly_spaced_first;
pub(crate) use safety::{HALTED, NOTHING_WRONG, list, name_ranks};
pub(crate) use seats::{VoterId, Voters, voters_for};

/// Enough for the whole story of 84 machines lost with 8 ranks each.
const EVENTS_KEPT: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Command {
    /// Starts the job on the founders that have come.
    Start(Vec<Berth>),
    /// Adds a spare. A member with its address is dead, unless that was born later. So is a silent one with its name.
    Join {
        id: MachineId,
        machine: Machine,
        /// When its daemon started, in milliseconds since the Unix epoch.
        born: u64,
    },
    Silence(Silence),
    Propose(Proposal),
    /// Records the consensus group's own membership. Without it, `can_lose` ignores the voters.
    Voters {
        elected: Vec<VoterId>,
        learners: Vec<VoterId>,
    },
    /// Time has passed, while links are bad. Reviews are numbered.
    ReviewLinks(u64),
    /// Time has passed, and ranks may be due to move. These are numbered too.
    ReviewBalance(u64),
}

/// One founder's part in the start. A founder with several blocks of ranks has as many berths in a row.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Berth {
    pub name: String,
    pub ranks: Range<Rank>,
    /// `None` if the founder never came. Others take its ranks.
    pub machine: Option<(MachineId, Machine)>,
    /// The name under which this very daemon has been voting, if it has.
    pub voter: Option<VoterId>,
}

/// All the machines that do not answer at present. It replaces the previous `Silence`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Silence {
    /// Silent, but not yet for long. The rules do not count on these.
    pub suspects: BTreeSet<MachineId>,
    /// Silent for the failure timeout. These are lost, if the job can do without all that are silent.
    pub overdue: BTreeSet<MachineId>,
    /// One has been silent for `wait_for_machines`. If the job cannot do without them, it halts.
    pub expired: bool,
    /// For about how long the first of the overdue has been silent. It is for the history, and decides nothing.
    pub silent_ms: u64,
}

impl Silence {
    pub fn overdue(machines: impl IntoIterator<Item = MachineId>) -> Silence {
        Silence { overdue: machines.into_iter().collect(), ..Silence::default() }
    }
}

/// The roster, and whatever else the rules must remember.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ledger {
    k: usize,
    protected: bool,
    copies: Copies,
    keep_archives: u32,
    /// The first machine of the start. It tells this job from a second start of the same job directory.
    lineage: Option<MachineId>,
    roster: Arc<Roster>,
    /// The set that each live machine's ranks write to.
    partners: BTreeMap<MachineId, Arc<[MachineId]>>,
    /// The live machines, by their places in the tree that spreads decisions.
    seats: Vec<MachineId>,
    voters: Voters,
    suspects: Arc<BTreeSet<MachineId>>,
    /// Some suspects are overdue, and the job cannot do without them.
    waiting: bool,
    /// A machine or a copy has been lost, and the repair has not finished.
    degraded: bool,
    sweeps: Sweeps,
    /// When each live machine was born. For a founder, the job's start stands in.
    births: BTreeMap<MachineId, u64>,
    /// The live machines whose daemons have said that a signal ends them.
    signalled: BTreeSet<MachineId>,
    /// The first rank that was restarted from or on each machine.
    restarts: BTreeMap<MachineId, Rank>,
    /// The number of each live machine's latest report on its store, on whether it is gray, and on its file systems.
    store_reports: BTreeMap<MachineId, u64>,
    gray_reports: BTreeMap<MachineId, u64>,
    outage_reports: BTreeMap<MachineId, u64>,
    links: Links,
    balancing: Balancing,
    /// The last machine that a rank has left for its file server's errors, and when.
    bad_mount: Option<(MachineId, u64)>,
    notes: BTreeMap<Rank, RankNotes>,
    /// They go into the roster only at the end, since each change would copy them there.
    finishes: BTreeMap<Rank, Finish>,
    /// The latest report on copies from each incarnation that has made any, and its number.
    shortages: BTreeMap<IncarnationId, (u64, Shortage)>,
    /// The machines that have still to do their part of an archive's phase.
    awaited: Arc<BTreeSet<MachineId>>,
    /// The ranks that the others wait for in `MPI_Init`.
    absent: Arc<BTreeSet<Rank>>,
    /// The ranks that an aborted job still waits for.
    owing_output: Arc<BTreeSet<Rank>>,
    events: Arc<Vec<Event>>,
    /// The time of the command being applied.
    unix_ms: u64,
}

impl Ledger {
    pub fn new(k: usize, protected: bool) -> Ledger {
        assert!(k >= 1, "a job needs at least one replica");
        Ledger {
            k,
            protected,
            copies: Copies::Whole,
            keep_archives: LEAST_ARCHIVES_KEPT,
            lineage: None,
            roster: Arc::default(),
            partners: BTreeMap::new(),
            seats: Vec::new(),
            voters: Voters::new(k),
            suspects: Arc::default(),
            waiting: false,
            degraded: false,
            sweeps: Sweeps::default(),
            births: BTreeMap::new(),
            signalled: BTreeSet::new(),
            restarts: BTreeMap::new(),
            store_reports: BTreeMap::new(),
            gray_reports: BTreeMap::new(),
            outage_reports: BTreeMap::new(),
            links: Links::default(),
            balancing: Balancing::default(),
            bad_mount: None,
            notes: BTreeMap::new(),
            finishes: BTreeMap::new(),
            shortages: BTreeMap::new(),
            awaited: Arc::default(),
            absent: Arc::default(),
            owing_output: Arc::default(),
            events: Arc::default(),
            unix_ms: 0,
        }
    }

    /// Applies commands that were decided together. Void ones change nothing.
    pub fn apply<'a>(&mut self, unix_ms: u64, commands: impl IntoIterator<Item = &'a Command>) {
        // Mending the sets takes a look at every machine, and a whole rack may join at once.
        let (mut has_newcomers, suspects) = (false, self.suspects.clone());
        for command in commands {
            if !matches!(command, Command::Join { .. }) && std::mem::take(&mut has_newcomers) {
                self.replace(&BTreeSet::new());
            }
            if self.is_void(command) {
                continue;
            }
            // Leaders' clocks differ, and the history should read in order.
            self.unix_ms = self.unix_ms.max(unix_ms);
            match command {
                Command::Start(berths) => self.start(berths),
                Command::Join { id, machine, born } => {
                    let predecessors = self.join(*id, machine, *born);
                    has_newcomers = predecessors.is_empty();
                    if !has_newcomers {
                        self.replace(&predecessors);
                    }
                }
                Command::Silence(silence) => self.judge(silence),
                Command::Propose(proposal) => self.grant(proposal),
                Command::ReviewLinks(_) => self.links.review(),
                Command::ReviewBalance(_) => self.review_balance(),
                Command::Voters { elected, learners } => {
                    self.voters.elected.clone_from(elected);
                    self.voters.learners.clone_from(learners);
                }
            }
        }
        if has_newcomers {
            self.replace(&BTreeSet::new());
        }
        if suspects != self.suspects && self.roster.end.is_none() {
            self.name_heirs();
        }
        // In this order, since the drain of an idle machine may be over at once, and ranks may have been bound for that.
        self.advance_moves();
        self.advance_drains();
        self.end_recounts();
        // While more machines are being lost, what the job can lose is about to change, and is no news.
        if self.degraded && self.roster.end.is_none() && self.suspects.is_empty() && self.is_repaired() {
            self.degraded = false;
            self.record(What::RedundancyRestored { can_lose: self.can_lose(&self.suspects) });
        }
    }

    /// Whether `command` would change nothing. Every proposal is void once it has been applied.
    pub fn is_void(&self, command: &Command) -> bool {
        match command {
            _ if self.roster.end.is_some() => true,
            Command::Start(_) => self.has_started(),
            _ if !self.has_started() => true,
            Command::Join { id, machine, born } => {
                self.roster.machines.contains_key(id) || self.is_name_held(machine, *born)
            }
            Command::Silence(silence) => !self.is_news(silence),
            Command::Propose(proposal) => !self.is_open(proposal),
            Command::ReviewLinks(number) => Some(*number) != self.next_link_review(),
            Command::ReviewBalance(number) => *number != self.next_balance_review(),
            Command::Voters { elected, learners } => self.voters.are(elected, learners),
        }
    }

    pub fn has_started(&self) -> bool {
        self.roster.version > 0
    }

    pub fn roster(&self) -> &Arc<Roster> {
        &self.roster
    }

    pub fn events(&self) -> &Arc<Vec<Event>> {
        &self.events
    }

    /// The machines that the latest [`Silence`] named, and that are not lost.
    pub fn suspects(&self) -> &Arc<BTreeSet<MachineId>> {
        &self.suspects
    }

    pub fn state(&self) -> JobState {
        match &self.roster.end {
            Some(End { halted: true, .. }) => JobState::Halted,
            Some(_) if self.roster.is_stopped() => JobState::Stopped,
            Some(_) => JobState::Finished,
            None if !self.has_started() => JobState::Starting,
            None if self.waiting || self.roster.ranks.distinct().any(|rank| rank.recovering) => {
                JobState::Recovering
            }
            None => JobState::Running,
        }
    }

    /// When the latest decision was made.
    pub(crate) fn unix_ms(&self) -> u64 {
        self.unix_ms
    }

    pub(crate) fn lineage(&self) -> Option<MachineId> {
        self.lineage
    }

    /// The roster, as its next version.
    fn revise(&mut self) -> &mut Roster {
        let roster = Arc::make_mut(&mut self.roster);
        roster.version += 1;
        roster
    }

    fn machines_mut(&mut self) -> &mut BTreeMap<MachineId, Machine> {
        Arc::make_mut(&mut Arc::make_mut(&mut self.roster).machines)
    }

    fn record(&mut self, what: What) {
        let events = Arc::make_mut(&mut self.events);
        let number = events.last().map_or(1, |event| event.number + 1);
        if events.len() == EVENTS_KEPT {
            events.drain(..EVENTS_KEPT / 8);
        }
        events.push(Event { number, unix_ms: self.unix_ms, what });
    }

    fn end(&mut self, code: i32, report: String) {
        self.close(End { code, halted: false, report });
    }

    fn halt(&mut self, report: String) {
        self.close(End { code: HALTED, halted: true, report });
    }

    fn close(&mut self, end: End) {
        Arc::make_mut(&mut self.roster).archives.attempt = None;
        if !self.end_by_abort(Some(&end.report)) {
            self.declare(end);
        }
    }

    fn declare(&mut self, end: End) {
        let finishes = Arc::new(std::mem::take(&mut self.finishes));
        let roster = self.revise();
        (roster.end, roster.finishes) = (Some(end.clone()), finishes);
        self.record(What::Ended(end));
    }
}
