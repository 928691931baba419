//! Whether this computer has cores to spare, and what follows from that.

use regrow_protocol::MachineId;
use regrow_protocol::roster::Roster;
use std::net::SocketAddr;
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

/// With `--machines`, several machines share one computer.
pub fn is_one_computer(other: SocketAddr, here: SocketAddr) -> bool {
    other.ip() == here.ip() || other.ip().is_loopback()
}

/// How many daemons and ranks share the computer of the machine `me`.
pub fn on_this_computer(me: MachineId, roster: &Roster) -> (usize, usize) {
    let here = roster.machines.get(&me).map(|machine| machine.address);
    let is_here = |id: &MachineId| {
        roster.machines.get(id).is_some_and(|machine| {
            !machine.lost && here.is_some_and(|here| is_one_computer(machine.address, here))
        })
    };
    let daemons = roster.machines.keys().filter(|id| is_here(id)).count();
    let runs = roster.ranks.runs().filter(|(_, placement)| is_here(&placement.machine));
    (daemons, runs.map(|(ranks, _)| ranks.len()).sum())
}
