//! How the console finds the job, and follows what becomes of it.
//!
//! A few machines are watched. A slow round of probes shows that the job is alive, and finds news
//! that the watched ones missed. Without a quorum, every address is tried in turn.

use crate::contact::client::Client;
use crate::contact::news::News;
use regrow_job::Request;
use regrow_protocol::roster::{Proposal, Roster};
use regrow_protocol::{MachineId, Time};
use regrow_transport::{Failure, Mesh};
use std::collections::{BTreeSet, HashMap, HashSet};
use std::net::SocketAddr;
use std::time::Duration;

const WATCHED: usize = 5;
const PROBE_EVERY: Duration = Duration::from_secs(1);
/// How many addresses to try in each turn, while no quorum is answering.
const SEARCH_WIDTH: usize = 8;
/// A job's heartbeat changes sooner than this.
const HEARTBEAT_LASTS: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Contacts {
    /// Machines that have been sent `Watch`, on a connection that has not failed since.
    watched: BTreeSet<MachineId>,
    /// Machines that have answered on such a connection.
    answering: BTreeSet<MachineId>,
    /// Addresses that have refused a connection since any machine last answered.
    refusing: HashSet<SocketAddr>,
    probed: HashMap<SocketAddr, Time>,
    next_probe: Time,
    cursor: usize,
    /// The heartbeat in the job directory, and when it was first seen to be that.
    heartbeat: Option<(String, Time)>,
}

impl Contacts {
    pub fn heard_from(&mut self, mesh: &Mesh, machine: MachineId) {
        if mesh.is_connected(machine) {
            self.answering.insert(machine);
        }
        self.refusing.clear();
    }

    pub fn any_answer(&self) -> bool {
        !self.answering.is_empty()
    }

    pub fn note_failure(&mut self, failure: &Failure) {
        if let Some(machine) = failure.peer {
            self.forget(machine);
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

    /// Hangs up on lost machines, and watches others in their place. Hangs up on what a search has left too.
    pub fn follow(&mut self, client: &mut Client, roster: &Roster, news: &News) {
        for (&id, _) in roster.machines.iter().filter(|(_, machine)| machine.lost) {
            client.mesh.forget(id);
            self.forget(id);
        }
        let unwatched = self.answering.difference(&self.watched).copied();
        for machine in unwatched.take(WATCHED - self.watched.len()).collect::<Vec<_>>() {
            if client.mesh.reply(machine, |frame| Request::Watch.encode(frame)) {
                self.watched.insert(machine);
            }
        }
        let is_in_use = |machine| self.watched.contains(&machine) || news.may_come_from(machine);
        self.answering.retain(|&machine| is_in_use(machine) || !client.tidy(machine));
    }

    /// Asks the next machine for its summary, if it is time to.
    pub fn probe(&mut self, client: &mut Client, now: Time) {
        if now < self.next_probe {
            return;
        }
        self.next_probe = now + PROBE_EVERY;
        self.cursor = (self.cursor + 1) % client.routes.len().max(1);
        let next = client.routes.keys().nth(self.cursor).copied();
        // With a watched one, so that a silent relay does not make the whole job seem silent.
        for machine in self.watched.first().copied().into_iter().chain(next) {
            client.send(machine, |frame| Request::ViewSummary.encode(frame));
        }
    }

    /// Asks at the next few addresses, and through no relay.
    pub fn search(&mut self, client: &mut Client, now: Time, roster: &Roster, known: &[SocketAddr]) {
        let mut addresses = live_addresses(roster);
        addresses.extend(known);
        for _ in 0..addresses.len().min(SEARCH_WIDTH) {
            if !client.has_sockets_to_spare() {
                return;
            }
            self.cursor = (self.cursor + 1) % addresses.len();
            let address = addresses[self.cursor];
            if self.probed.get(&address).is_none_or(|&last| now - last >= PROBE_EVERY) {
                self.probed.insert(address, now);
                client.mesh.send_to_address(address, |frame| Request::ViewSummary.encode(frame));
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

    pub fn note_heartbeat(&mut self, heartbeat: String, now: Time) {
        self.heartbeat.take_if(|(known, _)| *known != heartbeat);
        self.heartbeat.get_or_insert((heartbeat, now));
    }

    /// Whether refusals may be a firewall's.
    pub fn has_heartbeat(&self, now: Time) -> bool {
        self.heartbeat.as_ref().is_some_and(|&(_, seen)| now < seen + HEARTBEAT_LASTS)
    }

    pub fn forget(&mut self, machine: MachineId) {
        self.watched.remove(&machine);
        self.answering.remove(&machine);
    }
}

fn live_addresses(roster: &Roster) -> Vec<SocketAddr> {
    roster.machines.values().filter(|machine| !machine.lost).map(|machine| machine.address).collect()
}
