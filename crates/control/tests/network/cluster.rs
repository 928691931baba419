//! Control planes on a seeded network, with a stand-in for the data path, checked for agreement as they run.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use regrow_control::{Config, Control, Founder, Output, Standing, View};
use regrow_protocol::roster::{Machine, Proposal};
use regrow_protocol::{Life, MachineId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::{Ipv4Addr, SocketAddr};
use std::time::{Duration, Instant};

pub const MS: Duration = Duration::from_millis(1);
pub const SECOND: Duration = Duration::from_secs(1);

pub struct Cluster {
    pub rng: Xoshiro256PlusPlus,
    pub now: Time,
    pub machines: Vec<Slot>,
    pub k: usize,
    pub ranks: u32,
    pub protected: bool,
    pub wait_for_machines: Duration,
    pub loss: f64,
    pub jitter: Duration,
    /// The longest that a packet is held up if its machine has not sent to that peer for half a minute.
    pub cold_path: Duration,
    /// What the first machine sends to the second is lost.
    pub cuts: BTreeSet<(usize, usize)>,
    /// These get datagrams, and no frames.
    pub firewalled: BTreeSet<usize>,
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

enum Happening {
    Message(Vec<u8>),
    Timer(Time),
    Refused(MachineId),
    /// The data path finishes whatever the roster asks of it.
    Tend,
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
            wait_for_machines: 60 * SECOND,
            loss: 0.0,
            jitter: MS,
            cold_path: Duration::ZERO,
            cuts: BTreeSet::new(),
            firewalled: BTreeSet::new(),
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
        let described = Machine { name, rack, address: address(machine), pid: 0, platform: 0, lost: false };
        let config = Config {
            first_life,
            protected: self.protected,
            wait_for_machines: self.wait_for_machines,
            ..Config::new(id, described, self.ranks, self.k, self.founders.clone())
        };
        let control = Control::new(config, self.rng.random(), self.now, self.now.as_millis() as u64);
        self.machines[machine] = Slot { id: Some(id), control: Some(control), ..Slot::default() };
        self.drain(machine);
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
        let (id, witness, now) = (self.id(machine), self.any(), self.now);
        self.machines[witness].control.as_mut().unwrap().handle_unreachable(now, id);
        self.drain(witness);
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
        self.drain(machine);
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

    fn schedule(&mut self, time: Time, machine: usize, happening: Happening) {
        self.sequence += 1;
        self.queue.insert((time, self.sequence), (machine, happening));
    }

    fn happen(&mut self, machine: usize, happening: Happening) {
        let (now, slot) = (self.now, &mut self.machines[machine]);
        let Some(control) = &mut slot.control else { return };
        if slot.paused_until > now {
            let waking = slot.paused_until;
            return self.schedule(waking, machine, happening);
        }
        let began = Instant::now();
        match happening {
            Happening::Message(_) if slot.flooded_until > now => return,
            Happening::Message(bytes) => control.handle_message(now, &bytes),
            Happening::Refused(id) => control.handle_refused(now, id),
            Happening::Timer(time) if slot.timer == Some(time) => {
                slot.timer = None;
                control.handle_timeout(now);
            }
            Happening::Timer(_) => return,
            Happening::Tend => {
                slot.is_tending = false;
                for (rank, placement) in (0..).zip(slot.view.roster.ranks.iter()) {
                    let life = Life { rank, incarnation: placement.incarnation };
                    if Some(placement.machine) == slot.id && placement.sets.len() > 1 {
                        control.propose(
                            now,
                            Proposal::Settled { life, set: placement.sets.last().unwrap().version },
                        );
                        control.propose(now, Proposal::CaughtUp { life });
                    }
                    if let Some(order) = slot.id.and_then(|id| slot.view.roster.prepares_for(id))
                        && Some(placement.machine) == slot.id
                    {
                        let set = placement.sets.last().unwrap().version;
                        control.propose(now, Proposal::Movable { life, order, set });
                    }
                }
            }
        }
        slot.busy += began.elapsed();
        self.drain(machine);
    }

    fn drain(&mut self, machine: usize) {
        let mut control = self.machines[machine].control.take().unwrap();
        let began = Instant::now();
        let (outputs, view) =
            (Vec::from_iter(std::iter::from_fn(|| control.poll_output())), control.poll_view());
        self.machines[machine].busy += began.elapsed();
        outputs.into_iter().for_each(|output| self.transmit(machine, output));
        if let Some(view) = view {
            self.check(machine, &view);
            let slot = &mut self.machines[machine];
            slot.view = view;
            if !std::mem::replace(&mut slot.is_tending, true) {
                let delay = self.random_time(300 * MS);
                self.schedule(self.now + delay, machine, Happening::Tend);
            }
        }
        let timeout = control.poll_timeout();
        if self.machines[machine].timer.replace(timeout) != Some(timeout) {
            self.schedule(timeout.max(self.now), machine, Happening::Timer(timeout));
        }
        // A daemon exits as soon as it is told that it may, or must.
        let slot = &mut self.machines[machine];
        slot.control = matches!(slot.view.standing, Standing::Joining | Standing::Member).then_some(control);
        slot.refuses = slot.control.is_none();
    }

    fn transmit(&mut self, from: usize, output: Output) {
        let arrival = self.now + MS / 5 + self.random_time(self.jitter);
        let (to, bytes) = match output {
            Output::Datagram { address, bytes } => (index(address), bytes),
            Output::Frame { address, .. } if self.firewalled.contains(&index(address)) => return,
            Output::Frame { address, bytes, .. } => {
                self.machines[from].connections.insert(index(address));
                self.machines[index(address)].connections.insert(from);
                (index(address), bytes)
            }
            Output::Knock { at, address } => {
                let to = index(address);
                if self.machines[to].refuses
                    && !self.cuts.contains(&(from, to))
                    && !self.cuts.contains(&(to, from))
                {
                    self.schedule(arrival, from, Happening::Refused(at));
                }
                return;
            }
        };
        let arrival = arrival + self.warm_up(from, to);
        (self.now, from, to, &bytes).hash(&mut self.trace);
        self.machines[from].sent += 1;
        self.machines[from].sent_bytes += bytes.len() as u64;
        if self.cuts.contains(&(from, to)) || self.rng.random_bool(self.loss) {
            return;
        }
        if self.rng.random_bool(self.loss) {
            let late = arrival + self.random_time(SECOND);
            self.schedule(late, to, Happening::Message(bytes.clone()));
        }
        self.schedule(arrival, to, Happening::Message(bytes));
    }

    /// How long a packet waits for its path to be set up.
    fn warm_up(&mut self, from: usize, to: usize) -> Duration {
        let departure = match self.machines[from].departures.get(&to) {
            Some(&last) if self.now < last + 30 * SECOND => last.max(self.now),
            _ if self.cold_path.is_zero() => self.now,
            _ => self.now + self.random_time(self.cold_path),
        };
        self.machines[from].departures.insert(to, departure);
        departure - self.now
    }

    fn check(&mut self, machine: usize, view: &View) {
        let before = self.machines[machine].view.roster.version;
        assert!(view.roster.version >= before, "m{machine} went back to an older roster");
        if view.roster.version > before {
            let mut digest = DefaultHasher::new();
            view.roster.hash(&mut digest);
            let agreed = *self.versions.entry(view.roster.version).or_insert(digest.finish());
            assert_eq!(digest.finish(), agreed, "m{machine} disagrees about version {}", view.roster.version);
        }
    }
}
