//! Machines come and go: the start, joining, and the verdict on silence.

use super::balancing::FAILURE_COMES_FIRST;
use super::placing::Loads;
use super::safety::{NOTHING_WRONG, list};
use super::{Berth, Ledger, Silence, partners};
use crate::What;
use regrow_protocol::roster::{ENOUGH_RACKS, Machine, Placement, Places, ReplicaSet};
use regrow_protocol::{MachineId, Rank};
use std::collections::BTreeSet;
use std::sync::Arc;

/// How many lost machines the roster lists for the user's sake, besides those that a set still names.
const LOST_KEPT: usize = 128;

impl Ledger {
    pub(super) fn start(&mut self, berths: &[Berth]) {
        self.revise();
        let (founders, mut absent) = (Vec::from_iter(berths.chunk_by(|a, b| a.name == b.name)), Vec::new());
        for &own in &founders {
            match &own[0].machine {
                Some((id, machine)) => self.admit(*id, machine, own[0].voter, self.unix_ms),
                None => absent.push(own),
            }
        }
        self.lineage = self.seats.first().copied();
        let width = self.copies.widest_set(self.k);
        // A machine whose rack nobody has named is a rack of its own.
        let racks = BTreeSet::from_iter(self.live().map(|(_, machine)| &machine.rack)).len();
        let has_racks = (ENOUGH_RACKS..self.seats.len()).contains(&racks);
        *self.places_mut() =
            Places::new(founders.iter().map(|it| Some(it[0].machine.as_ref()?.0)), self.k, width, has_racks);
        let listed = std::mem::take(&mut self.seats);
        self.seats = partners::interleave(&self.roster, &listed);
        for own in &absent {
            let (machine, reason) = (own[0].name.clone(), "it never started".into());
            self.record(What::MachineLost { machine, rack: String::new(), reason, silent_ms: 0 });
        }
        let present = self.seats.len();
        if present < self.fewest_machines() {
            return self.halt(format!(
                "the job could not start. It needs {} machines, and only {present} came (not {}).\n\
                 Check that `regrow node` runs on each machine, and that they can reach each other.",
                self.fewest_machines(),
                list(absent.iter().map(|own| &own[0].name)),
            ));
        }

        let count = berths.iter().map(|berth| berth.ranks.end).max().unwrap_or(0);
        let mut homes = vec![None; count as usize];
        for berth in berths {
            for rank in berth.ranks.clone() {
                homes[rank as usize] = berth.machine.as_ref().map(|(id, _)| *id);
            }
        }
        let mut loads = Loads::new(self, homes.iter().flatten().copied());
        for own in absent {
            // Nobody knows its size, but it was probably like the others.
            let size = self.roster.machines[&listed[0]].size;
            let ranks = Vec::from_iter(own.iter().flat_map(|berth| berth.ranks.clone()));
            let found = loads.place_from(ranks.len(), size, &[], |_, _| true).expect("a machine has come");
            for (rank, home) in ranks.into_iter().zip(found) {
                homes[rank as usize] = Some(home);
            }
        }
        let incarnation = self.roster.first_incarnation();
        let unplaced = |home: Option<MachineId>| Placement {
            machine: home.expect("the berths cover every rank"),
            incarnation,
            sets: Vec::new(),
            recovering: false,
            exit: None,
        };
        Arc::make_mut(&mut self.roster).ranks = homes.into_iter().map(unplaced).collect();
        self.await_ranks();
        self.partners = partners::found(width, &self.roster, &listed);
        let balance = Arc::make_mut(&mut Arc::make_mut(&mut self.roster).balance);
        for own in founders.iter().filter(|own| !own[0].ranks.is_empty()) {
            balance.further.extend(own[1..].iter().map(|berth| (berth.ranks.start, balance.blocks.len())));
            balance.blocks.push((own[0].ranks.start, own[0].machine.as_ref().map(|it| it.0)));
        }
        self.repair_partners();
        self.append_sets();
        // Nothing has been carried yet, so there is nothing to sweep.
        Arc::make_mut(&mut self.roster).era = 0;
        let (ranks, machines) = (count, present as u32);
        let archives = &mut Arc::make_mut(&mut self.roster).archives;
        archives.pause = archives.kept.last().map_or([0; 2], |from| [from.unix_ms, self.unix_ms]);
        self.record(match self.roster.archives.kept.last() {
            Some(&from) => What::Resumed { ranks, machines, from },
            None => What::Started { ranks, machines },
        });
    }

    /// The live machines with the same name or address. Only one daemon at a time can have either.
    pub(super) fn namesakes(&self, machine: &Machine) -> impl Iterator<Item = MachineId> {
        let is_namesake = |other: &Machine| other.name == machine.name || other.address == machine.address;
        self.live().filter(move |(_, other)| is_namesake(other)).map(|(id, _)| id)
    }

    /// The member that is certainly dead, since this daemon was born later and has its port.
    pub(crate) fn superseded_by(&self, machine: &Machine, born: u64) -> Option<MachineId> {
        let has_port = |(_, other): &(MachineId, &Machine)| other.address == machine.address;
        self.live().find(has_port).map(|(id, _)| id).filter(|id| self.births.get(id) <= Some(&born))
    }

    /// Whether a namesake keeps a daemon out for now. One at the same address has given up its port, and so is dead.
    /// One elsewhere may be alive, and would come back to oust the newcomer in its turn.
    pub(super) fn is_name_held(&self, machine: &Machine, born: u64) -> bool {
        self.namesakes(machine).any(|other| {
            if self.roster.machines[&other].address == machine.address {
                // A request may outlive its daemon, and must not oust the one that came after.
                self.births.get(&other) > Some(&born)
            } else {
                !self.suspects.contains(&other) || self.protected && self.would_expose(&[other].into())
            }
        })
    }

    /// Gives the machines that it has ousted, for [`replace`](Self::replace).
    pub(super) fn join(&mut self, id: MachineId, machine: &Machine, born: u64) -> BTreeSet<MachineId> {
        let predecessors = self.namesakes(machine).collect();
        self.revise();
        self.mark_lost(&predecessors, "a new daemon has taken its place", 0);
        for (&earlier, _) in self.roster.machines.clone().iter().filter(|(_, it)| it.name == machine.name) {
            self.places_mut().inherit(id, earlier);
        }
        self.admit(id, machine, None, born);
        self.begin_probation(id);
        self.record(What::MachineJoined { machine: machine.name.clone(), rack: machine.rack.clone() });
        predecessors
    }

    pub(super) fn is_news(&self, silence: &Silence) -> bool {
        let (silent, overdue) = self.silent_and_overdue(silence);
        silent != *self.suspects
            || self.waiting == overdue.is_empty()
            || (self.waiting
                && (silence.expired || self.obstacle(&silent).is_none() && !self.would_expose(&silent)))
    }

    pub(super) fn judge(&mut self, silence: &Silence) {
        let (silent, overdue) = self.silent_and_overdue(silence);
        let is_at_stake = !overdue.is_empty() && self.protected;
        let obstacle = if is_at_stake { self.obstacle(&silent) } else { None };
        let must_wait = obstacle.is_some() || is_at_stake && !silence.expired && self.would_expose(&silent);
        let names: Vec<String> = silent.iter().map(|&id| self.roster.name(id).to_owned()).collect();
        let has_changed = silent != *self.suspects;
        self.suspects = Arc::new(silent);
        let was_waiting = std::mem::replace(&mut self.waiting, must_wait);
        match obstacle {
            Some(report) if silence.expired => self.halt(report),
            _ if must_wait && was_waiting && !has_changed => {}
            _ if must_wait => self.record(What::Waiting { machines: names, silent_ms: silence.silent_ms }),
            _ => {
                if was_waiting {
                    self.record(What::WaitOver);
                }
                if !overdue.is_empty() {
                    self.lose_after(&overdue, "it stopped answering", silence.silent_ms);
                }
            }
        }
    }

    pub(super) fn lose(&mut self, lost: &BTreeSet<MachineId>, reason: &str) {
        self.lose_after(lost, reason, 0);
    }

    fn lose_after(&mut self, lost: &BTreeSet<MachineId>, reason: &str, silent_ms: u64) {
        self.revise();
        self.mark_lost(lost, reason, silent_ms);
        self.replace(lost);
    }

    fn silent_and_overdue(&self, silence: &Silence) -> (BTreeSet<MachineId>, BTreeSet<MachineId>) {
        let is_live = |id: &MachineId| !self.roster.is_lost(*id);
        let overdue = silence.overdue.iter().copied().filter(is_live).collect();
        (silence.suspects.union(&silence.overdue).copied().filter(is_live).collect(), overdue)
    }

    fn admit(&mut self, id: MachineId, machine: &Machine, voter: Option<super::VoterId>, born: u64) {
        self.births.insert(id, born);
        self.machines_mut().insert(id, Machine { lost: false, ..machine.clone() });
        self.seats.push(id);
        self.unused_mut().insert(id);
        self.voters.enrol(id, voter);
    }

    fn mark_lost(&mut self, lost: &BTreeSet<MachineId>, reason: &str, silent_ms: u64) {
        self.note_last_holders(lost);
        for &id in lost {
            let Machine { name: machine, rack, .. } = self.roster.machines[&id].clone();
            let was_doomed = self.roster.orders.doomed_machines.contains_key(&id);
            let reason = if was_doomed { format!("{reason}, in a rehearsal") } else { reason.into() };
            self.record(What::MachineLost { machine, rack, reason, silent_ms });
            self.note_lost_holder(id);
            self.note_failure(id);
            self.strike_off(id);
            self.degraded = self.protected;
        }
    }

    pub(super) fn strike_off(&mut self, id: MachineId) {
        self.machines_mut().get_mut(&id).expect("it was live").lost = true;
        Arc::make_mut(&mut self.suspects).remove(&id);
        self.leave_seat(id);
        if !self.unused_mut().remove(&id) {
            self.begin_era();
        }
        self.births.remove(&id);
        self.signalled.remove(&id);
        self.forget_store(id);
        self.forget_gray(id);
        self.forget_outage(id);
        self.forget_pace(id);
        self.balancing.mounts.remove(&id);
        self.stir();
        self.links.forget(id);
        self.voters.strike(id);
        Arc::make_mut(&mut Arc::make_mut(&mut self.roster).departed).push_back(id);
        if self.roster.orders.doomed_machines.contains_key(&id) {
            self.orders_mut().doomed_machines.remove(&id);
        }
    }

    /// Mends the sets after machines have come or gone, and restarts the ranks of those just `lost`.
    pub(super) fn replace(&mut self, lost: &BTreeSet<MachineId>) {
        if let Some(report) = self.obstacle(&BTreeSet::new()) {
            return self.halt(report);
        }
        if !lost.is_empty() {
            self.call_moves_off(FAILURE_COMES_FIRST);
        }
        self.review_drains();
        self.repair_partners();
        let mut loads = Loads::new(self, self.roster.ranks.iter().map(|rank| rank.machine));
        let mut moves = Vec::new();
        for &id in lost {
            let ranks: Vec<Rank> = self.roster.ranks.on(id).collect();
            let name = self.roster.name(id);
            if !self.protected && !ranks.is_empty() {
                return self.halt(format!(
                    "machine {name} was lost with rank {}, and protection is off.\n\
                     {NOTHING_WRONG} Run without --protection off to survive this.",
                    list(ranks.iter()),
                ));
            }
            let homes = loads.rehouse(self, id).into_iter();
            moves.extend(homes.map(|(rank, home)| (rank, home, format!("{name} was lost"))));
        }
        for (rank, home, reason) in moves {
            self.restart(rank, home, reason);
        }
        self.append_sets();
        self.forget_departed();
    }

    pub(super) fn repair_partners(&mut self) {
        partners::repair(
            self.k,
            self.copies.widest_set(self.k),
            &self.roster,
            &self.roster.places,
            &self.doubted(),
            &mut self.partners,
        );
    }

    /// Gives a new set to each rank whose last is not its incarnation's, or not its machine's.
    pub(super) fn append_sets(&mut self) {
        let roster = Arc::make_mut(&mut self.roster);
        let before = roster.ranks.clone();
        for (ranks, Placement { machine, incarnation, sets, .. }) in before.runs() {
            let members = self.partners[machine].clone();
            let due = ReplicaSet { version: roster.version, writer: *incarnation, members };
            if !sets.last().is_some_and(|set| set.writer == due.writer && set.members == due.members) {
                let unused = Arc::make_mut(&mut roster.unused);
                due.members.iter().for_each(|member| _ = unused.remove(member));
                roster.ranks.update_alike(ranks, |rank| rank.sets.push(due));
            }
        }
        if roster.ranks != before {
            roster.layout += 1;
            self.seat_hosts();
            self.begin_era();
        }
    }

    pub(super) fn forget_departed(&mut self) {
        while self.roster.departed.len() > LOST_KEPT {
            let oldest = self.roster.departed[0];
            let names_it = |set: &ReplicaSet| set.members.contains(&oldest);
            if self.roster.ranks.distinct().flat_map(|rank| &rank.sets).any(names_it) {
                return;
            }
            Arc::make_mut(&mut Arc::make_mut(&mut self.roster).departed).pop_front();
            self.machines_mut().remove(&oldest);
            self.places_mut().forget(oldest);
            if self.roster.orders.drains.contains_key(&oldest) {
                self.orders_mut().drains.remove(&oldest);
            }
        }
    }

    fn places_mut(&mut self) -> &mut Places {
        Arc::make_mut(&mut Arc::make_mut(&mut self.roster).places)
    }

    pub(crate) fn live(&self) -> impl Iterator<Item = (MachineId, &Machine)> {
        self.roster.machines.iter().filter(|(_, machine)| !machine.lost).map(|(&id, machine)| (id, machine))
    }
}
