//! Whether this computer has cores to spare, and what follows from that.

use regrow_protocol::MachineId;
use regrow_protocol::roster::Roster;
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cores {
    /// One for every rank, and two for every daemon: for its event loop, and for what it does in the background.
    ToSpare,
    Shared,
}

impl Cores {
    pub fn of(me: MachineId, roster: &Roster) -> Cores {
        let here = roster.machines.get(&me).map(|machine| machine.address.ip());
        // With `--machines`, several share one computer.
        let is_here = |id: &MachineId| {
            roster.machines.get(id).is_some_and(|machine| {
                !machine.lost && (Some(machine.address.ip()) == here || machine.address.ip().is_loopback())
            })
        };
        let daemons = roster.machines.keys().filter(|id| is_here(id)).count();
        let runs = roster.ranks.runs().filter(|(_, placement)| is_here(&placement.machine));
        let ranks: usize = runs.map(|(ranks, _)| ranks.len()).sum();
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        if ranks + 2 * daemons <= cores { Cores::ToSpare } else { Cores::Shared }
    }

    /// How long a rank or an event loop keeps looking for work, and offering its core to others, before it sleeps.
    ///
    /// Being woken costs as much as a whole exchange. But on shared cores, whatever only looks keeps the
    /// scheduler from seeing where there is room.
    pub fn spin(self) -> Duration {
        match self {
            Cores::ToSpare => Duration::from_millis(3),
            Cores::Shared => Duration::from_micros(200),
        }
    }
}
