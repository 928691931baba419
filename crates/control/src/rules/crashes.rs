//! Whether a rank that a signal has killed is restarted again.
//!
//! Linux does not say who sent a signal that was fatal, so each death is judged by its circumstances. The stronger
//! the evidence that the rank brought it on itself, the fewer such deaths end the job. All are forgotten once the
//! rank has got further than it ever had. In a rank that sends nothing, only its checkpoints show that.

use super::Ledger;
use super::safety::NOTHING_WRONG;
use crate::What;
use regrow_protocol::Rank;
use regrow_protocol::roster::Circumstance;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Signals that a program brings on itself.
const FAULTS: [(i32, &str); 5] =
    [(4, "SIGILL"), (6, "SIGABRT"), (7, "SIGBUS"), (8, "SIGFPE"), (11, "SIGSEGV")];
const SIGKILL: i32 = 9;
/// So many of those at one point end the job.
pub const MOST_FAULTS: u32 = 3;
/// More than a replay is likely to take before it comes to where its predecessor died.
const SEVERAL_CHECKPOINTS: u64 = 3;

pub fn is_fault(signal: i32) -> bool {
    FAULTS.iter().any(|&(fault, _)| fault == signal)
}

/// A rank's deaths since it last got further.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Crashes {
    /// The most sends and receives that it had made at any death.
    furthest: u64,
    /// When the first of them was.
    since_ms: u64,
    counts: BTreeMap<Cause, u32>,
    /// The checkpoint that it was last restored from.
    checkpoint: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
enum Cause {
    Fault,
    Memory,
    /// It may be the program's doing, such as an alarm or a fault in a second thread, or that of a script that
    /// polices memory. It may as well be a kill from outside that has met the rank in a long computation.
    Unknown,
    /// The program was not running, or was at a point that it has passed unharmed.
    Outside,
}

impl Crashes {
    /// Earlier faults were at another point, if its last life got several checkpoints further. They still count as deaths
    /// of unknown cause, since a slow replay may take as many on its way to the same point.
    pub(super) fn note_restore(&mut self, checkpoint: u64) {
        if checkpoint
            >= std::mem::replace(&mut self.checkpoint, checkpoint).saturating_add(SEVERAL_CHECKPOINTS)
            && let Some(faults) = self.counts.get_mut(&Cause::Fault)
        {
            let earlier = std::mem::replace(faults, 1) - 1;
            *self.counts.entry(Cause::Unknown).or_default() += earlier;
        }
    }

    /// Gives the cause, if the job is to end for it.
    fn add(&mut self, signal: i32, progress: u64, circumstance: Circumstance, unix_ms: u64) -> Option<Cause> {
        if progress > self.furthest || self.counts.is_empty() {
            *self = Crashes { furthest: progress, since_ms: unix_ms, counts: BTreeMap::new(), ..*self };
        }
        let is_same_point = circumstance == Circumstance::Running && progress == self.furthest;
        let cause = match (is_fault(signal), is_same_point) {
            // How far a rank gets with too little memory depends on what else runs on its machine.
            _ if circumstance == Circumstance::OutOfMemory => Cause::Memory,
            (true, true) => Cause::Fault,
            (true, false) | (false, true) => Cause::Unknown,
            (false, false) => Cause::Outside,
        };
        let count = self.counts.entry(cause).or_default();
        *count += 1;
        if *count >= cause.limit() {
            return Some(cause);
        }
        let unexplained: u32 =
            [Cause::Fault, Cause::Unknown].iter().filter_map(|it| self.counts.get(it)).sum();
        (unexplained >= Cause::Unknown.limit()).then_some(Cause::Unknown)
    }
}

impl Cause {
    fn limit(self) -> u32 {
        match self {
            Cause::Fault => MOST_FAULTS,
            Cause::Memory => 8,
            Cause::Unknown => 50,
            // Only a program that does nothing but kill this rank gets that far, and the job must not wait for ever.
            Cause::Outside => 1000,
        }
    }

    fn report(self, signal: &str, progress: u64) -> String {
        let (times, point) = (self.limit(), format!("after {progress} sends and receives"));
        match self {
            Cause::Fault => format!(
                "was killed by {signal} {times} times at the same point, {point}.\n\
                 That is a fault in the program, which restarting cannot cure."
            ),
            Cause::Memory => format!(
                "ran out of memory {times} times at the same point or before it, {point}.\n\
                 The kernel killed it with {signal}. Give it more memory, or put fewer ranks on each machine."
            ),
            Cause::Unknown => format!(
                "was killed by {signal} {times} times at the same point, {point}.\n\
                 Check whether it crashes there, or is killed for the memory or the time that it takes."
            ),
            Cause::Outside => format!(
                "was killed from outside {times} times, last by {signal}, without getting any further.\n\
                 Find what keeps killing it."
            ),
        }
    }
}

impl Ledger {
    pub(super) fn crashed(&mut self, rank: Rank, signal: i32, progress: u64, circumstance: Circumstance) {
        let name = signal_name(signal);
        if !self.protected {
            self.record(What::RankGivenUp { rank, since_ms: self.unix_ms });
            return self.halt(format!(
                "rank {rank} was killed by {name}, and protection is off.\n\
                 {NOTHING_WRONG} Run without --protection off to have it restarted."
            ));
        }
        if signal == SIGKILL && self.is_doomed(rank) {
            return self.restart_alone(rank, self.home(rank), "it was killed in a rehearsal".into());
        }
        let crashes = &mut self.notes.entry(rank).or_default().crashes;
        let Some(cause) = crashes.add(signal, progress, circumstance, self.unix_ms) else {
            let why = if circumstance == Circumstance::OutOfMemory { ", as memory ran out" } else { "" };
            return self.restart_alone(rank, self.home(rank), format!("it was killed by {name}{why}"));
        };
        let (report, since_ms) = (cause.report(&name, crashes.furthest), crashes.since_ms);
        self.record(What::RankGivenUp { rank, since_ms });
        self.end(128 + signal, format!("rank {rank} {report}"));
    }
}

pub(super) fn signal_name(signal: i32) -> String {
    let others = [(1, "SIGHUP"), (2, "SIGINT"), (9, "SIGKILL"), (13, "SIGPIPE"), (15, "SIGTERM")];
    let known = FAULTS.iter().chain(&others).find(|&&(number, _)| number == signal);
    known.map_or_else(|| format!("signal {signal}"), |&(_, name)| name.into())
}
