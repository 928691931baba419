//! Control planes on a seeded network, with a stand-in for the data path, checked for agreement as they run.

mod happenings;

use happenings::Happening;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use regrow_control::{Config, Control, Founder, View};
use regrow_protocol::roster::{Machine, Proposal};
use regrow_protocol::{MachineId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::hash::DefaultHasher;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

pub const MS: Duration = Duration::from_millis(1);
pub const SECOND: Duration = Duration::from_secs(1);

pub struct Cluster {
    pub rng: Xoshiro256PlusPlus,
    pub now: Time,
    pub machines: Vec<Slot>,
    pub k: usize,
    pub ranks: u32,
    pub protected: bool,
    /// False if each machine has its own copy of the job directory.
    pub shares_directory: bool,
    pub wait_for_machines: Duration,
    pub loss: f64,
    pub jitter: Duration,
    /// The longest that a packet is held up if its machine has not sent to that peer for half a minute.
    pub cold_path: Duration,
    /// What the first machine sends to the second is lost.
    pub cuts: BTreeSet<(usize, usize)>,
    /// These get datagrams, and no frames.
    pub firewalled: BTreeSet<usize>,
    /// A firewall refuses connections to these, whatever else is cut.
    pub rejecting: BTreeSet<usize>,
    /// Of what these send, only datagrams arrive.
    pub narrow: BTreeSet<usize>,
    /// How far the wall clock of the next machine to boot is ahead.
    pub skew: Duration,
    /// A digest of everything sent.
    pub trace: DefaultHasher,
    founders: Vec<Founder>,
    queue: BTreeMap<(Time, u64), (usize, Happening)>,
    sequence: u64,
    /// The digest of each roster version that any machine has shown.
    versions: BTreeMap<u64, u64>,
}

#[derive(Default)]
pub struct Slot {
    pub id: Option<MachineId>,
    pub control: Option<Control>,
    pub view: View,
    /// Whether its kernel refuses connections while no daemon runs.
    pub refuses: bool,
    pub paused_until: Time,
    /// Until then its socket is full, and drops whatever comes.
    pub flooded_until: Time,
    /// The real time that its control plane has taken.
    pub busy: Duration,
    pub sent: u64,
    pub sent_bytes: u64,
    /// Those it has exchanged frames with.
    pub connections: BTreeSet<usize>,
    /// When its latest packet for each machine left, or will.
    pub departures: BTreeMap<usize, Time>,
    timer: Option<Time>,
    is_tending: bool,
}

fn address(machine: usize) -> SocketAddr {
    (Ipv4Addr::from(0x0a00_0000 + machine as u32), 1).into()
}

fn index(address: SocketAddr) -> usize {
    let SocketAddr::V4(address) = address else { unreachable!() };
    (address.ip().to_bits() - 0x0a00_0000) as usize
}

impl Cluster {
    /// No daemon runs yet. Racks are dealt in blocks.
    pub fn new(seed: u64, machines: usize, racks: usize, k: usize) -> Cluster {
        let founder = |i| Founder {
            name: format!("m{i}"),
            address: address(i),
            rack: format!("r{}", i * racks / machines),
            slots: None,
            spare: false,
        };
        Cluster {
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
            now: Time::ZERO,
            machines: (0..machines).map(|_| Slot::default()).collect(),
            k,
            ranks: 4 * machines as u32,
            protected: true,
            shares_directory: true,
            wait_for_machines: 60 * SECOND,
            loss: 0.0,
            jitter: MS,
            cold_path: Duration::ZERO,
            cuts: BTreeSet::new(),
            firewalled: BTreeSet::new(),
            rejecting: BTreeSet::new(),
            narrow: BTreeSet::new(),
            skew: Duration::ZERO,
            trace: DefaultHasher::new(),
            founders: (0..machines).map(founder).collect(),
            queue: BTreeMap::new(),
            sequence: 0,
            versions: BTreeMap::new(),
        }
    }

    pub fn started(mut self) -> Cluster {
        self.boot_all(0..self.machines.len());
        self.until_whole();
        self
    }

    pub fn boot_all(&mut self, machines: impl IntoIterator<Item = usize>) {
        for machine in machines {
            self.boot(machine);
            let gap = self.random_time(2 * MS);
            self.run(gap);
        }
    }

    pub fn boot(&mut self, machine: usize) {
        self.boot_as(machine, self.machines[machine].id.is_none());
    }

    pub fn boot_as(&mut self, machine: usize, first_life: bool) {
        let id = MachineId(self.rng.random());
        let (name, rack) = (format!("m{machine}"), self.rack(machine));
        let described = Machine {
            name,
            rack,
            address: address(machine),
            pid: 0,
            platform: 0,
            size: Default::default(),
            lost: false,
        };
        let config = Config {
            first_life,
            shares_directory: self.shares_directory,
            protected: self.protected,
            wait_for_machines: self.wait_for_machines,
            ..Config::new(id, described, self.ranks, self.k, self.founders.clone())
        };
        let control =
            Control::new(config, self.rng.random(), self.now, (self.now + self.skew).as_millis() as u64);
        self.machines[machine] = Slot { id: Some(id), control: Some(control), ..Slot::default() };
        self.collect(machine);
    }

    /// Boots a machine that is not a founder.
    pub fn add_spare(&mut self) -> usize {
        self.machines.push(Slot::default());
        self.boot(self.machines.len() - 1);
        self.machines.len() - 1
    }

    pub fn rack(&self, machine: usize) -> String {
        self.founders[machine % self.founders.len()].rack.clone()
    }

    pub fn power_off(&mut self, machine: usize) {
        self.machines[machine].control = None;
    }

    /// Only the daemon dies, so one of its peers sees a connection break.
    pub fn kill(&mut self, machine: usize) {
        self.power_off(machine);
        self.machines[machine].refuses = true;
        let witness = self.any();
        self.break_connection(witness, machine);
    }

    pub fn break_connection(&mut self, witness: usize, machine: usize) {
        let (id, now) = (self.id(machine), self.now);
        self.machines[witness].control.as_mut().unwrap().handle_unreachable(now, id);
        self.collect(witness);
    }

    pub fn pause(&mut self, machine: usize, duration: Duration) {
        self.machines[machine].paused_until = self.now + duration;
    }

    /// Loses what `senders` send to all the others.
    pub fn mute(&mut self, senders: &[usize]) {
        for other in (0..self.machines.len()).filter(|other| !senders.contains(other)) {
            self.cuts.extend(senders.iter().map(|&sender| (sender, other)));
        }
    }

    pub fn deafen(&mut self, receivers: &[usize]) {
        for other in (0..self.machines.len()).filter(|other| !receivers.contains(other)) {
            self.cuts.extend(receivers.iter().map(|&receiver| (other, receiver)));
        }
    }

    pub fn isolate(&mut self, machines: &[usize]) {
        self.mute(machines);
        self.deafen(machines);
    }

    pub fn propose(&mut self, machine: usize, proposal: Proposal) {
        self.machines[machine].control.as_mut().unwrap().propose(self.now, proposal);
        self.collect(machine);
    }

    pub fn id(&self, machine: usize) -> MachineId {
        self.machines[machine].id.unwrap()
    }

    pub fn find(&self, id: MachineId) -> usize {
        self.machines.iter().position(|slot| slot.id == Some(id)).unwrap()
    }

    pub fn running(&self) -> Vec<usize> {
        (0..self.machines.len()).filter(|&i| self.machines[i].control.is_some()).collect()
    }

    pub fn any(&mut self) -> usize {
        let running = self.running();
        running[self.rng.random_range(0..running.len())]
    }

    pub fn leader(&self) -> usize {
        self.machines.iter().position(|slot| slot.control.as_ref().is_some_and(Control::is_leader)).unwrap()
    }

    pub fn voters(&self) -> Vec<usize> {
        let voters = self.machines[self.leader()].control.as_ref().unwrap().ledger().voting_machines();
        voters.into_iter().map(|id| self.find(id)).collect()
    }

    /// The latest view of all.
    pub fn view(&self) -> &View {
        let views = self.machines.iter().map(|slot| &slot.view);
        views.max_by_key(|view| (view.roster.version, view.events.len(), view.has_quorum)).unwrap()
    }

    /// The machines that have been lost, in any life.
    pub fn lost(&self) -> BTreeSet<usize> {
        let lost = self.view().roster.machines.values().filter(|machine| machine.lost);
        lost.map(|machine| index(machine.address)).collect()
    }

    pub fn random_time(&mut self, most: Duration) -> Duration {
        Duration::from_micros(self.rng.random_range(0..=most.as_micros() as u64))
    }

    pub fn run(&mut self, duration: Duration) {
        let end = self.now + duration;
        while let Some(entry) = self.queue.first_entry().filter(|entry| entry.key().0 <= end) {
            let ((time, _), (machine, happening)) = entry.remove_entry();
            self.now = time;
            self.happen(machine, happening);
        }
        self.now = end;
    }

    /// Returns how long it took.
    #[track_caller]
    pub fn until(&mut self, limit: Duration, holds: impl Fn(&Cluster) -> bool) -> Duration {
        let start = self.now;
        while !holds(self) {
            assert!(self.now - start < limit, "gave up waiting at {:?}:\n{}", self.now, self.describe());
            self.run(5 * MS);
        }
        self.now - start
    }

    pub fn all(&self, holds: impl Fn(&View) -> bool) -> bool {
        self.machines.iter().all(|slot| slot.control.is_none() || holds(&slot.view))
    }

    /// Until the roster lists exactly the running daemons, and all of them see full redundancy.
    #[track_caller]
    pub fn until_whole(&mut self) -> Duration {
        self.until(40 * SECOND, Cluster::is_whole)
    }

    pub fn is_whole(&self) -> bool {
        let (running, roster) = (self.running(), &self.view().roster);
        let margin = if self.protected { (self.k - 1).min(running.len().saturating_sub(self.k)) } else { 0 };
        let is_current = |view: &View| view.roster.version == roster.version && view.suspects.is_empty();
        self.all(|view| is_current(view) && view.has_quorum && view.can_lose == margin as u32)
            && running.iter().all(|&machine| !roster.is_lost(self.id(machine)))
            && roster.machines.values().filter(|machine| !machine.lost).count() == running.len()
            && roster.ranks.iter().all(|rank| !rank.recovering && rank.sets.len() == 1)
            && roster.end.is_none()
    }

    pub fn describe(&self) -> String {
        let events = self.view().events.iter().filter(|event| !event.what.to_string().starts_with("rank"));
        let mut lines: Vec<String> =
            events.map(|event| format!("{} {}", event.unix_ms, event.what)).collect();
        for (i, Slot { id, control, view, .. }) in self.machines.iter().enumerate().take(24) {
            let View { standing, has_quorum, can_lose, suspects, .. } = view;
            let (version, leads) = (view.roster.version, control.as_ref().map(Control::is_leader));
            lines.push(format!(
                "m{i} {id:?} {leads:?} {standing:?} v{version} {has_quorum} {can_lose} {suspects:?}"
            ));
        }
        lines.join("\n")
    }
}
