//! One checker for each promise.
//!
//! A checker never looks inside the protocol. It judges from [`Fact`]s: what really reached a logger,
//! a disk, a rank or the console, and what the programs themselves say that they sent and received.

mod answer;
mod carried;
mod cleared;
mod compared;
mod copies;
mod cut;
mod durable;
mod ground;
mod halting;
mod history;
mod hold;
mod inherited;
mod leaning;
mod lease;
mod losses;
mod memory;
mod output;
mod progress;
mod redundancy;
mod saved;
mod stated;
mod survivors;

pub use losses::fatal_losses;
pub use memory::weigh;

use crate::Scenario;
use crate::workload::{Entry, Record};
use regrow_protocol::machine::{Manifest, Stretch, Tail};
use regrow_protocol::receipt::Receipt;
use regrow_protocol::roster::{End, Roster};
use regrow_protocol::{
    CheckpointId, CopyId, Destination, Incarnation, IncarnationId, MachineId, ORIGIN, Rank, Time,
};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::Range;
use std::time::Duration;

/// How long a healed job gets to repair itself and tidy up.
const TIME_TO_REST: Duration = Duration::from_secs(90);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum Promise {
    /// Nothing leaves a rank before the receipts that it depends on are saved on k machines.
    SavedFirst,
    /// Every later incarnation inherits the receipts that anything has depended on.
    SavedForGood,
    /// Whoever has a payload or a receipt has every receipt that it depends on, unless that is safe.
    PastIsCarried,
    /// All incarnations of a rank, and all that others got from it, agree on one history.
    OneHistory,
    /// A restarted rank follows forecasts until no predecessor can ship more than it has sent again.
    NewGroundIsNew,
    /// A restarted rank does nothing new until it has repeated all that survivors have.
    ComparedFirst,
    /// A job that finishes has the failure-free answer, with no message lost, repeated or reordered.
    SameAnswer,
    SurvivorsGoOn,
    FreedAfterDurable,
    HaltsOnlyBeyondLimits,
    NeverHangs,
    OutputOnce,
    BoundedMemory,
    OneLeaseHolder,
    RedundancyReturns,
    /// An archive is a state that the whole job was in, files included.
    OneCut,
    /// No rank, however long it computes, keeps the others held at the cut of an archive.
    CutsAreBrief,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub promise: Promise,
    pub what: String,
}

/// How far a rank has taken the stream of each source that it has heard from.
pub type Taken = BTreeMap<Rank, u64>;

/// How bytes leave a rank.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    Daemon,
    Lane,
}

/// Something that happened. `taken` is `None` if the rank has exited and needs nothing more.
#[derive(Debug)]
pub enum Fact<'a> {
    Decided(&'a Roster),
    /// The machine died, or was paused or cut off.
    Failed(MachineId),
    DrainOrdered(MachineId),
    SlowedDown(MachineId),
    Crashed(IncarnationId),
    BeyondLimits,
    /// More machines than the job can lose have been cut off, and will come back.
    Partitioned,
    /// Nothing has been wrong since then. Repeated as time passes.
    Healed(Time),
    /// With the receipts to replay, which start `at` this position.
    Started {
        incarnation_id: IncarnationId,
        machine: MachineId,
        at: u64,
        receipts: &'a [u8],
        taken: Option<&'a Taken>,
        tails: &'a [Tail],
    },
    /// A restarted rank has this of a stream, from its checkpoint and from what its daemon has kept.
    LogBegins {
        incarnation_id: IncarnationId,
        tail: Tail,
    },
    NewGround(IncarnationId),
    /// Its daemon has been told that its sender log is full.
    LogFilled(IncarnationId),
    Stopped(IncarnationId),
    /// Its daemon has seen the process exit.
    Closed(Rank),
    /// Some program has finished an op.
    Advanced,
    Noted(IncarnationId, &'a Entry),
    Receipt {
        incarnation_id: IncarnationId,
        receipt: &'a Receipt,
    },
    /// The latest receipt, of this length, came from the rank, and is not one that its daemon wrote.
    WasReported(IncarnationId, u64),
    /// The machine has come to hold these carried receipts.
    Kept {
        machine: MachineId,
        stretches: &'a [Stretch<'a>],
        /// Otherwise they are one of the answers to a gather, and may depend on the others.
        is_complete: bool,
    },
    /// A logger was given these receipts, and told that a checkpoint covers all before `base`.
    Handed {
        logger: MachineId,
        incarnation_id: IncarnationId,
        base: u64,
        range: Range<u64>,
    },
    Acknowledged {
        logger: MachineId,
        incarnation_id: IncarnationId,
        end: u64,
    },
    /// Its daemon has read this many more bytes of its stderr, some of which may be repeats.
    ReadStderr(IncarnationId, u64),
    Appended {
        incarnation_id: IncarnationId,
        to: Destination,
        at: u64,
        bytes: &'a [u8],
    },
    Shipped {
        incarnation_id: IncarnationId,
        to: Destination,
        at: u64,
        bytes: &'a [u8],
        route: Route,
    },
    /// They are in its inbox, or it has taken them from the `lane` of this incarnation of the source.
    Delivered {
        incarnation_id: IncarnationId,
        source: Rank,
        bytes: &'a [u8],
        end: u64,
        lane: Option<Incarnation>,
    },
    /// A sender has been told how much of its stream the receiver has.
    Answered {
        sender: IncarnationId,
        by: IncarnationId,
    },
    Freed {
        rank: Rank,
        to: Destination,
        end: u64,
    },
    Pinned {
        id: CheckpointId,
        taken: Option<&'a Taken>,
    },
    /// The capture that is pinned has been given another id.
    Repinned {
        id: CheckpointId,
        taken: Option<&'a Taken>,
        tails: &'a [Tail],
    },
    /// It will never be durable, and the next capture gets its number.
    Discarded(CheckpointId),
    Deposited(CheckpointId),
    Stored {
        vault: MachineId,
        copy: CopyId,
    },
    /// The replica has acknowledged the pledge of this incarnation's checkpoint.
    Pledged {
        replica: MachineId,
        incarnation_id: IncarnationId,
        number: u64,
    },
    /// Its daemon sends out a certificate for it.
    Certifying {
        incarnation_id: IncarnationId,
        number: u64,
    },
    /// The replica has acknowledged the certificate of this incarnation's checkpoint.
    Certified {
        replica: MachineId,
        incarnation_id: IncarnationId,
        number: u64,
    },
    /// Its daemon has asked for it to be started again, from its stored checkpoint.
    Jumped(IncarnationId),
    /// Its daemon has asked for all replica sets to be forgotten but the one of these machines.
    Settled {
        incarnation_id: IncarnationId,
        members: &'a [MachineId],
    },
    /// `until` is by the simulator's clock.
    Leased {
        incarnation_id: IncarnationId,
        until: Time,
        /// The cut that its changes are marked with.
        cut: u64,
    },
    /// Its daemon has ended its lease, and lets the cut of this archive pass before it has captured.
    Isolated {
        incarnation_id: IncarnationId,
        archive: u64,
    },
    /// It has started a program that uses files until then.
    RanChild {
        incarnation_id: IncarnationId,
        until: Time,
    },
    /// It has been made valid, with these checkpoints in order of rank.
    Archived {
        number: u64,
        parts: &'a [(CheckpointId, &'a Manifest)],
    },
    /// The console has gone on from the middle of a piece that was left with the job.
    JoinedLeftOutput(Rank, Destination),
    /// The console has synced these.
    Printed {
        rank: Rank,
        to: Destination,
        bytes: &'a [u8],
    },
    /// Its daemon has told the others of its exit.
    Exited {
        incarnation_id: IncarnationId,
        record: &'a Record,
    },
    /// Some rank's checkpoints are intact on only this many machines, and the job has been told.
    ShortOfCopies {
        copies: usize,
        can_lose: usize,
    },
    Ended(Option<&'a End>),
}

/// The state of a job that has been healed.
pub struct Survey<'a> {
    pub healed_for: Duration,
    pub roster: &'a Roster,
    pub can_lose: usize,
    pub should_lose: usize,
    /// Each machine that is up, with the size of its protocol state, and its intact checkpoints in order.
    pub machines: Vec<(MachineId, usize, Vec<CopyId>)>,
}

/// What several checkers need to know.
struct Common {
    now: Time,
    scenario: Scenario,
    /// The latest that has been decided for each rank.
    incarnations: Vec<Incarnation>,
    version: u64,
    is_beyond_limits: bool,
    /// The replicas that have the certificate of each incarnation's checkpoints, by number.
    certificates: BTreeMap<(IncarnationId, u64), BTreeSet<MachineId>>,
    /// The program depends on something unrecorded, so its incarnations need not agree.
    diverges: bool,
    /// Its threads print in any order, so a failure amid their lines may halt it.
    races: bool,
}

type TentativePiece = (IncarnationId, Destination, u64, Vec<u8>);

type Verdict = Result<(), String>;

/// Fails a check with this message, unless the condition holds.
macro_rules! ensure {
    ($condition:expr, $($message:tt)*) => {
        let holds: bool = $condition;
        if !holds {
            return Err(format!($($message)*));
        }
    };
}
use ensure;

pub struct Checkers {
    /// The first, after which the run stops.
    pub violation: Option<Violation>,
    common: Common,
    copies: copies::Copies,
    saved: saved::Saved,
    carried: carried::Carried,
    cleared: cleared::Cleared,
    inherited: inherited::Inherited,
    history: history::History,
    ground: ground::Ground,
    compared: compared::Compared,
    /// What each rank has shipped on lanes, and to whom and at which position, that is not yet part of its history.
    tentative: BTreeMap<Rank, Vec<TentativePiece>>,
    /// How a replay has left its history beyond the limits, where all k holders of a receipt may be lost, and in its stream to
    /// which rank. The job must halt, unless that rank has been restarted too.
    parting: Option<(Violation, Option<Rank>)>,
    answer: answer::Answer,
    survivors: survivors::Survivors,
    durable: durable::Durable,
    leaning: leaning::Leaning,
    halting: halting::Halting,
    progress: progress::Progress,
    output: output::Output,
    memory: memory::Memory,
    lease: lease::Leases,
    redundancy: redundancy::Redundancy,
    cut: cut::Cut,
    hold: hold::Hold,
}

impl Checkers {
    pub fn new(scenario: &Scenario) -> Checkers {
        let common = Common {
            now: Time::ZERO,
            scenario: scenario.clone(),
            incarnations: vec![0; scenario.workload.ops.len()],
            version: 0,
            is_beyond_limits: false,
            certificates: BTreeMap::new(),
            diverges: scenario.workload.contains(|&op| op == crate::workload::Op::Diverge),
            races: scenario.workload.contains(|op| matches!(op, crate::workload::Op::Race(_))),
        };
        Checkers {
            violation: None,
            common,
            copies: Default::default(),
            saved: Default::default(),
            carried: Default::default(),
            cleared: Default::default(),
            inherited: Default::default(),
            history: Default::default(),
            ground: Default::default(),
            compared: Default::default(),
            tentative: Default::default(),
            parting: None,
            answer: Default::default(),
            survivors: Default::default(),
            durable: Default::default(),
            leaning: Default::default(),
            halting: Default::default(),
            progress: Default::default(),
            output: Default::default(),
            memory: Default::default(),
            lease: Default::default(),
            redundancy: Default::default(),
            cut: Default::default(),
            hold: Default::default(),
        }
    }

    pub fn observe(&mut self, now: Time, fact: &Fact) {
        self.common.now = now;
        match fact {
            Fact::Decided(roster) if roster.version > self.common.version => {
                self.common.version = roster.version;
                for (latest, placement) in self.common.incarnations.iter_mut().zip(roster.ranks.iter()) {
                    *latest = placement.incarnation.max(*latest);
                }
            }
            &Fact::Certified { replica, incarnation_id, number } => {
                self.common.certificates.entry((incarnation_id, number)).or_default().insert(replica);
            }
            Fact::BeyondLimits => {
                self.common.is_beyond_limits = true;
            }
            _ => {}
        }
        if self.violation.is_none() {
            self.violation = self.check(fact).err();
        }
    }

    fn check(&mut self, fact: &Fact) -> Result<(), Violation> {
        let common = &self.common;
        self.cut.observe(fact, common).map_err(Promise::OneCut.broken())?;
        self.hold.observe(fact, common).map_err(Promise::CutsAreBrief.broken())?;
        // The others judge a rank by all that it has done since the program's start.
        if common.scenario.origin.is_some() {
            self.lease.observe(fact, common).map_err(Promise::OneLeaseHolder.broken())?;
            self.progress.observe(fact, common).map_err(Promise::NeverHangs.broken())?;
            self.halting.observe(fact, common).map_err(Promise::HaltsOnlyBeyondLimits.broken())?;
            self.answer.observe(fact, common).map_err(Promise::SameAnswer.broken())?;
            return self.output.observe(fact, common).map_err(Promise::OutputOnce.broken());
        }
        if common.scenario.protected {
            self.copies.observe(fact, common).map_err(Promise::PastIsCarried.broken())?;
            let relied =
                self.saved.observe(fact, &self.copies, common).map_err(Promise::SavedFirst.broken())?;
            if common.scenario.carries() {
                self.carried.observe(fact, &self.copies, common).map_err(Promise::PastIsCarried.broken())?;
                let awaited = self.saved.awaited.take();
                self.cleared
                    .observe(fact, awaited, &self.copies, common)
                    .map_err(Promise::PastIsCarried.broken())?;
            }
            self.inherited.observe(fact, relied, common).map_err(Promise::SavedForGood.broken())?;
            self.redundancy.observe(fact, relied, common).map_err(Promise::RedundancyReturns.broken())?;
            self.durable.observe(fact, common).map_err(Promise::FreedAfterDurable.broken())?;
            self.leaning.observe(fact, &self.durable, common).map_err(Promise::FreedAfterDurable.broken())?;
        }
        self.check_history(fact).or_else(|violation| self.put_off(violation, fact))?;
        if let Fact::Ended(Some(End { code: 0, .. })) = fact
            && let Some((violation, to)) = self.parting.take()
            && to.is_none_or(|to| self.common.incarnations[to as usize] == 0)
        {
            return Err(violation);
        }
        let common = &self.common;
        // That bug is there to show that `answer` can fire.
        if common.scenario.bug != Some(crate::Bug::HideDivergence) {
            self.compared.observe(fact, common).map_err(Promise::ComparedFirst.broken())?;
        }
        self.survivors.observe(fact, common).map_err(Promise::SurvivorsGoOn.broken())?;
        self.lease.observe(fact, common).map_err(Promise::OneLeaseHolder.broken())?;
        self.memory.observe(fact, common).map_err(Promise::BoundedMemory.broken())?;
        self.progress.observe(fact, common).map_err(Promise::NeverHangs.broken())?;
        self.halting.observe(fact, common).map_err(Promise::HaltsOnlyBeyondLimits.broken())?;
        self.answer.observe(fact, common).map_err(Promise::SameAnswer.broken())?;
        self.output.observe(fact, common).map_err(Promise::OutputOnce.broken())
    }

    fn put_off(&mut self, violation: Violation, fact: &Fact) -> Result<(), Violation> {
        let to = match *fact {
            _ if !self.common.is_beyond_limits || !self.common.scenario.carries() => return Err(violation),
            Fact::Appended { to: Destination::Rank(to), .. } => Some(to),
            Fact::Appended { .. } | Fact::NewGround(_) => None,
            _ => return Err(violation),
        };
        (self.parting, self.common.diverges) = (Some((violation, to)), true);
        Ok(())
    }

    /// What leaves on a lane joins its rank's history once all that it depends on is safe. Until then it may be lost
    /// together with all who have seen it.
    fn check_history(&mut self, fact: &Fact) -> Result<(), Violation> {
        let Checkers { common, history, ground, carried, copies, tentative, .. } = self;
        let mut judge = |fact: &Fact| {
            history.observe(fact, common).map_err(Promise::OneHistory.broken())?;
            ground.observe(fact, common).map_err(Promise::NewGroundIsNew.broken())
        };
        let rank = match *fact {
            _ if !common.scenario.carries() => return judge(fact),
            Fact::Shipped { incarnation_id, .. }
            | Fact::Appended { incarnation_id, .. }
            | Fact::NewGround(incarnation_id)
            | Fact::Exited { incarnation_id, .. } => incarnation_id.rank,
            Fact::Delivered { source, .. } => source,
            _ => return judge(fact),
        };
        let pieces = tentative.entry(rank).or_default();
        if let Fact::Shipped { incarnation_id, to, at, bytes, route: Route::Lane } = *fact {
            pieces.push((incarnation_id, to, at, bytes.to_vec()));
        }
        let safe = pieces.extract_if(.., |(by, to, at, bytes)| {
            carried.is_safe(*by, *to, *at + bytes.len() as u64, copies)
        });
        for (incarnation_id, to, at, ref bytes) in safe {
            judge(&Fact::Shipped { incarnation_id, to, at, bytes, route: Route::Lane })?;
        }
        match *fact {
            Fact::Shipped { route: Route::Lane, .. } => Ok(()),
            Fact::Delivered { incarnation_id, source, bytes, end, lane: lane @ Some(incarnation) } => {
                let stream = (IncarnationId { rank, incarnation }, Destination::Rank(incarnation_id.rank));
                let pieces = pieces.iter().filter(|(by, to, ..)| (*by, *to) == stream);
                let (bytes, end) =
                    history::strip_tentative(bytes, end, pieces.map(|(.., at, bytes)| (*at, &bytes[..])))
                        .ok_or_else(|| {
                            format!(
                                "{incarnation_id:?} got bytes up to {end} that {:?} never shipped",
                                stream.0
                            )
                        })
                        .map_err(Promise::OneHistory.broken())?;
                judge(&Fact::Delivered { incarnation_id, source, bytes, end, lane })
            }
            _ => judge(fact),
        }
    }

    pub fn is_replaced(&self, incarnation_id: IncarnationId) -> bool {
        !self.common.is_current(incarnation_id)
    }

    /// How often each kind of outcome was foreseen or corrected, before something that left a rank, and what was carried.
    pub fn tally(&self) -> impl Iterator<Item = (&&'static str, &u64)> {
        self.saved.tally.iter().chain(&self.carried.tally).chain(&self.survivors.tally)
    }

    /// The machines whose loss would take with it receipts that the rank has made.
    pub fn holders(&self, rank: Rank) -> Vec<MachineId> {
        self.copies.holders(IncarnationId { rank, incarnation: self.common.incarnations[rank as usize] })
    }

    /// Whether the job has repaired itself and tidied up. It is a violation to take too long.
    pub fn is_at_rest(&self, survey: &Survey) -> Result<bool, Violation> {
        let common = &self.common;
        let scenario = &common.scenario;
        if common.is_beyond_limits
            || common.diverges
            || scenario.odd_platform
            || !scenario.protected
            || scenario.origin.is_some()
        {
            return Ok(true);
        }
        let verdict = (self.redundancy.inspect(survey, common).map_err(Promise::RedundancyReturns.broken()))
            .and_then(|()| memory::inspect(survey, common).map_err(Promise::BoundedMemory.broken()));
        match verdict {
            Err(violation) if survey.healed_for > TIME_TO_REST => Err(violation),
            verdict => Ok(verdict.is_ok()),
        }
    }
}

impl Common {
    fn k(&self) -> usize {
        self.scenario.replicas
    }

    fn is_certified(&self, CheckpointId { rank, incarnation, number, .. }: CheckpointId) -> bool {
        let replicas = self.certificates.get(&(IncarnationId { rank, incarnation }, number));
        replicas.is_some_and(|replicas| replicas.len() >= self.k())
    }

    fn is_current(&self, incarnation_id: IncarnationId) -> bool {
        self.incarnations[incarnation_id.rank as usize] == incarnation_id.incarnation
    }
}

impl Promise {
    fn broken(self) -> impl Fn(String) -> Violation {
        move |what| Violation { promise: self, what }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} is broken: {}", self.promise, self.what)
    }
}

/// Whether `bytes`, which start at `at` in a stream, agree with `known` wherever both have something.
fn agrees(known: &[u8], at: u64, bytes: &[u8]) -> bool {
    let known = known.get(offset(at)..).unwrap_or_default();
    let common = known.len().min(bytes.len());
    known[..common] == bytes[..common]
}

/// A position, counted from the start of its stream.
fn offset(position: u64) -> usize {
    (position - ORIGIN) as usize
}
