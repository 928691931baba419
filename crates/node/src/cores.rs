//! Whether this computer has cores to spare, and what follows from that.

use crate::rank_process::RankProcess;
use regrow_protocol::roster::Roster;
use regrow_protocol::{MachineId, Rank};
use rustix::thread::{CpuSet, sched_getaffinity};
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cores {
    /// One for every rank, and two for every daemon: for its event loop, and for what it does in the background.
    ToSpare,
    OneForEachRank,
    Shared,
}

impl Cores {
    pub fn of(me: MachineId, roster: &Roster) -> Cores {
        let (daemons, ranks) = on_this_computer(me, roster);
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        match cores.checked_sub(ranks) {
            Some(left) if left >= 2 * daemons => Cores::ToSpare,
            Some(_) => Cores::OneForEachRank,
            None => Cores::Shared,
        }
    }

    /// Tells a rank how to wait. Where ranks fill the computer and are not bound, each has a core to return to. All the daemons
    /// there deal them out alike.
    pub fn tell(self, rank_process: &RankProcess, me: MachineId, roster: &Roster) {
        let own_core = || {
            let rank = rank_process.incarnation_id.rank;
            let place = ranks_on_this_computer(me, roster).flatten().position(|other| other == rank)?;
            allowed().nth(place)
        };
        let has_one = self == Cores::OneForEachRank && rank_process.cpus.is_empty();
        rank_process.link.set_cores(self.rank_spin(), has_one.then(own_core).flatten());
    }

    /// How long a rank keeps looking for work, and offering its core to others, before it sleeps.
    ///
    /// Being woken costs as much as a whole exchange, and delays every rank that waits for this one. But on shared cores,
    /// whatever only looks keeps the scheduler from seeing where there is room.
    pub fn rank_spin(self) -> Duration {
        match self {
            Cores::ToSpare | Cores::OneForEachRank => Duration::from_millis(5),
            Cores::Shared => Duration::from_micros(200),
        }
    }

    /// What a held send costs the job beyond its time to saved, since the daemons that save its receipt take cores from ranks.
    pub fn cost_of_waking_loggers(self) -> Duration {
        match self {
            Cores::ToSpare => Duration::from_micros(50),
            Cores::OneForEachRank | Cores::Shared => Duration::from_millis(1),
        }
    }

    /// Like `rank_spin`, for the event loop.
    pub fn daemon_spin(self) -> Duration {
        match self {
            Cores::ToSpare => Duration::from_millis(3),
            Cores::OneForEachRank => Duration::ZERO,
            Cores::Shared => Duration::from_micros(200),
        }
    }
}

fn allowed() -> impl Iterator<Item = u32> + Clone {
    let allowed = sched_getaffinity(None).unwrap_or_default();
    (0..CpuSet::MAX_CPU as u32).filter(move |&cpu| allowed.is_set(cpu as usize))
}

/// The core on which the event loop should wake for its routine work, if several daemons share a computer that has none free.
///
/// Daemons that write to each other are drawn to one core. They then take their turns there one after another, while the whole job
/// waits for that core's rank. Apart, they stop it only once, as they do on machines of their own.
pub fn for_ticks(me: MachineId, roster: &Roster) -> Option<u32> {
    let (daemons, ranks) = on_this_computer(me, roster);
    let place = roster.machines.keys().filter(|&&id| is_beside(me, id, roster)).position(|&id| id == me)?;
    let mut allowed = allowed();
    (daemons > 1 && ranks == allowed.clone().count()).then(|| allowed.nth(place * ranks / daemons))?
}

/// With `--machines`, several machines share one computer.
pub fn is_one_computer(other: SocketAddr, here: SocketAddr) -> bool {
    other.ip() == here.ip() || other.ip().is_loopback()
}

/// How many daemons and ranks share the computer of the machine `me`.
pub fn on_this_computer(me: MachineId, roster: &Roster) -> (usize, usize) {
    let daemons = roster.machines.keys().filter(|&&id| is_beside(me, id, roster)).count();
    (daemons, ranks_on_this_computer(me, roster).map(|ranks| ranks.len()).sum())
}

fn ranks_on_this_computer(me: MachineId, roster: &Roster) -> impl Iterator<Item = Range<Rank>> {
    roster.ranks.runs().filter(move |(_, it)| is_beside(me, it.machine, roster)).map(|(ranks, _)| ranks)
}

fn is_beside(me: MachineId, other: MachineId, roster: &Roster) -> bool {
    let both = roster.machines.get(&me).zip(roster.machines.get(&other));
    both.is_some_and(|(me, other)| !other.lost && is_one_computer(other.address, me.address))
}
