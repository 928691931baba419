//! Which daemons the console talks to, and about what.
//!
//! Every machine is collected from, but a view is as large as the job, so only a few are watched.
//! A slow round of probes shows that the job is alive, and finds news that the watched ones missed.

use regrow_control::View;
use regrow_job::Request;
use regrow_protocol::roster::{Proposal, Roster};
use regrow_protocol::{MachineId, Time};
use regrow_wire::Mesh;
use std::collections::{BTreeSet, HashMap, HashSet};
use std::net::SocketAddr;
use std::time::Duration;

const WATCHED: usize = 5;
const PROBE_EVERY: Duration = Duration::from_secs(1);
/// How many addresses to try in each turn, while no quorum is answering.
const SEARCH_WIDTH: usize = 8;

#[derive(Default)]
pub struct Contacts {
    /// Machines that have been sent `Watch`, or `Collect`, on a connection that has not failed since.
    watched: BTreeSet<MachineId>,
    collected: HashSet<MachineId>,
    /// Machines that have answered on such a connection.
    answering: BTreeSet<MachineId>,
    /// Machines whose connection failed after the job had ended. They are not dialled again.
    departed: HashSet<MachineId>,
    /// Addresses that have refused a connection since any machine last answered.
    refusing: HashSet<SocketAddr>,
    probed: HashMap<SocketAddr, Time>,
    next_probe: Time,
    cursor: usize,
}

impl Contacts {
    pub fn heard_from(&mut self, machine: MachineId) {
        self.answering.insert(machine);
        self.refusing.clear();
    }

    pub fn any_answer(&self) -> bool {
        !self.answering.is_empty()
    }

    pub fn note_failures(&mut self, mesh: &mut Mesh, job_has_ended: bool) {
        for failure in mesh.drain_failures() {
            if let Some(machine) = failure.peer {
                self.forget(machine);
                self.departed.extend(job_has_ended.then_some(machine));
            }
            if let Some(address) = failure.address {
                self.probed.remove(&address);
                if failure.error.is_refusal() {
                    self.refusing.insert(address);
                } else {
                    self.refusing.remove(&address);
                }
            }
        }
    }

    /// Hangs up on lost machines, and watches others in their place.
    pub fn follow(&mut self, mesh: &mut Mesh, roster: &Roster) {
        for (&id, _) in roster.machines.iter().filter(|(_, machine)| machine.lost) {
            mesh.forget(id);
            self.forget(id);
        }
        let unwatched = self.answering.difference(&self.watched).copied();
        for machine in unwatched.take(WATCHED - self.watched.len()).collect::<Vec<_>>() {
            if mesh.reply(machine, |frame| Request::Watch.encode(frame)) {
                self.watched.insert(machine);
            }
        }
    }

    /// Becomes the console of every machine that does not have it as such yet.
    pub fn collect(&mut self, mesh: &mut Mesh, roster: &Roster) {
        for (&id, machine) in &roster.machines {
            if !machine.lost && !self.departed.contains(&id) && self.collected.insert(id) {
                mesh.send(id, machine.address, |frame| Request::Collect.encode(frame));
            }
        }
    }

    /// Lets the daemons know that they have no console.
    pub fn stop_collecting(&mut self, mesh: &mut Mesh) {
        for machine in std::mem::take(&mut self.collected) {
            mesh.forget(machine);
            self.forget(machine);
        }
    }

    /// Asks the next machine for its view if it is time to, or the next few if there is no quorum.
    pub fn probe(
        &mut self,
        mesh: &mut Mesh,
        now: Time,
        has_quorum: bool,
        roster: &Roster,
        known: &[SocketAddr],
    ) {
        if has_quorum && now < self.next_probe {
            return;
        }
        self.next_probe = now + PROBE_EVERY;
        let mut addresses = live_addresses(roster);
        if !has_quorum {
            addresses.extend(known);
        }
        for _ in 0..addresses.len().min(if has_quorum { 1 } else { SEARCH_WIDTH }) {
            self.cursor = (self.cursor + 1) % addresses.len();
            let address = addresses[self.cursor];
            if self.probed.get(&address).is_none_or(|&last| now - last >= PROBE_EVERY) {
                self.probed.insert(address, now);
                mesh.send_to_address(address, |frame| Request::Status.encode(frame));
            }
        }
    }

    /// Gives `proposal` to a few machines. Any one that has a quorum will do.
    pub fn propose(&self, mesh: &mut Mesh, proposal: &Proposal) {
        let others = self.answering.difference(&self.watched).take(WATCHED);
        for &machine in self.watched.iter().chain(others) {
            mesh.reply(machine, |frame| Request::Propose(proposal.clone()).encode(frame));
        }
    }

    /// Whether nothing listens where the job's machines should. `known` stands in for an empty roster.
    pub fn all_refuse(&self, roster: &Roster, known: &[SocketAddr]) -> bool {
        let refuse =
            |addresses: &[SocketAddr]| addresses.iter().all(|address| self.refusing.contains(address));
        !self.refusing.is_empty()
            && if roster.machines.is_empty() { refuse(known) } else { refuse(&live_addresses(roster)) }
    }

    /// The machines that may have output still to hand over.
    pub fn awaited(&self, view: &View) -> impl Iterator<Item = MachineId> {
        self.collected.iter().copied().filter(|machine| !view.suspects.contains(machine))
    }

    fn forget(&mut self, machine: MachineId) {
        self.watched.remove(&machine);
        self.collected.remove(&machine);
        self.answering.remove(&machine);
    }
}

fn live_addresses(roster: &Roster) -> Vec<SocketAddr> {
    roster.machines.values().filter(|machine| !machine.lost).map(|machine| machine.address).collect()
}
