//! Whether this computer has a core for every rank that the job puts on it, and two for every daemon:
//! one for its courier, and one for what it does in the background.

use regrow_protocol::MachineId;
use regrow_protocol::roster::Roster;

pub fn are_to_spare(roster: &Roster, me: MachineId) -> bool {
    let Some(here) = roster.machines.get(&me).map(|machine| machine.address.ip()) else { return false };
    // With `--machines`, several share one computer.
    let is_here = |id: &MachineId| {
        roster.machines.get(id).is_some_and(|machine| {
            !machine.lost && (machine.address.ip() == here || machine.address.ip().is_loopback())
        })
    };
    let daemons = roster.machines.keys().filter(|id| is_here(id)).count();
    let ranks = roster.ranks.iter().filter(|placement| is_here(&placement.machine)).count();
    std::thread::available_parallelism().is_ok_and(|cores| ranks + 2 * daemons <= cores.get())
}
