//! What happens to each control plane, and what the network does with its answers.

use super::{Cluster, MS, SECOND, index};
use rand::RngExt;
use regrow_control::{Output, Standing, View};
use regrow_protocol::roster::Proposal;
use regrow_protocol::{IncarnationId, MachineId, Time};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::{Duration, Instant};

pub(super) enum Happening {
    Message(Vec<u8>),
    Timer(Time),
    Refused(MachineId),
    /// The data path finishes whatever the roster asks of it.
    Tend,
}

impl Cluster {
    fn schedule(&mut self, time: Time, machine: usize, happening: Happening) {
        self.sequence += 1;
        self.queue.insert((time, self.sequence), (machine, happening));
    }

    pub(super) fn happen(&mut self, machine: usize, happening: Happening) {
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
                    let incarnation_id = IncarnationId { rank, incarnation: placement.incarnation };
                    if Some(placement.machine) == slot.id && placement.sets.len() > 1 {
                        control.propose(
                            now,
                            Proposal::Settled { incarnation_id, set: placement.sets.last().unwrap().version },
                        );
                        control.propose(now, Proposal::CaughtUp { incarnation_id });
                        control.propose(now, Proposal::Repaired { incarnation_id });
                    }
                    if let Some(order) = slot.id.and_then(|id| slot.view.roster.prepares_for(id))
                        && Some(placement.machine) == slot.id
                    {
                        let set = placement.sets.last().unwrap().version;
                        control.propose(now, Proposal::Movable { incarnation_id, order, set });
                    }
                }
            }
        }
        slot.busy += began.elapsed();
        self.collect(machine);
    }

    pub(super) fn collect(&mut self, machine: usize) {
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
            Output::Datagram { address, bytes, .. } => (index(address), bytes),
            Output::Frame { address, .. } if self.firewalled.contains(&index(address)) => return,
            Output::Frame { .. } if self.narrow.contains(&from) => return,
            Output::Frame { address, bytes, .. } => {
                self.machines[from].connections.insert(index(address));
                self.machines[index(address)].connections.insert(from);
                (index(address), bytes)
            }
            Output::Knock { at, address } => {
                let to = index(address);
                if self.rejecting.contains(&to)
                    || self.machines[to].refuses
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
