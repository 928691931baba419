//! Evens out what machines log and store for others.
//!
//! A repair keeps what it can of each set, so a lost machine's duty goes to stand-ins, and a newcomer gets little. This
//! hands places from machines that have more than their share to those that have less. Each change lowers the sum of the
//! squares of the duties, so it comes to an end.

use super::Ledger;
use crate::What;
use regrow_protocol::MachineId;
use std::collections::{BTreeMap, BTreeSet};

/// In percent of the mean. Less is not worth copying a machine's checkpoints for.
const TOLERATED: usize = 115;

/// For how many ranks a machine is among the first k of the set, which are asked first, and is in the set at all.
type Duty = [usize; 2];

struct Duties<'a> {
    ledger: &'a Ledger,
    of: BTreeMap<MachineId, Duty>,
    /// The most that needs no relief.
    tolerated: Duty,
    /// The machines that may get a place. Each gets one at a time, so that the copying is spread too.
    takers: BTreeSet<MachineId>,
}

impl Ledger {
    /// Takes one step. The next waits until the checkpoints have been copied for this one.
    pub(super) fn spread_duties(&mut self) {
        if !self.balancing.has_uneven_sets || !self.is_calm() || self.roster.archives.attempt.is_some() {
            return;
        }
        let hosts = self.rank_counts();
        let mut duties = Duties::new(self, &hosts);
        let changes =
            Vec::from_iter(hosts.iter().filter_map(|(id, &ranks)| duties.relieve(&self.partners[id], ranks)));
        self.balancing.has_uneven_sets = !changes.is_empty();
        if !changes.is_empty() {
            self.record(What::CopiesSpread {
                machines: self.names(&changes.iter().map(|it| it.0).collect()),
            });
            self.partners.extend(changes.into_iter().map(|(_, set)| (set[0], set.into())));
            self.revise();
            self.append_sets();
        }
    }
}

impl<'a> Duties<'a> {
    fn new(ledger: &'a Ledger, hosts: &BTreeMap<MachineId, usize>) -> Duties<'a> {
        let doubted = ledger.doubted();
        let is_sound = |id: &MachineId| !doubted.contains(id) && !ledger.roster.full_stores.contains(id);
        // A spare is left free for the duty that comes with ranks.
        let takers = hosts.keys().copied().filter(is_sound).collect();
        let mut duties = Duties { ledger, of: BTreeMap::new(), tolerated: [0; 2], takers };
        for (id, &ranks) in hosts {
            duties.count(&ledger.partners[id], |duty| *duty += ranks);
        }
        let total = |kind: usize| duties.of.values().map(|duty| duty[kind]).sum::<usize>();
        duties.tolerated = [0, 1].map(|kind| total(kind) * TOLERATED / 100 / hosts.len());
        duties
    }

    fn count(&mut self, set: &[MachineId], change: impl Fn(&mut usize)) {
        for (place, &member) in set.iter().enumerate() {
            let kinds = usize::from(place >= self.ledger.k)..;
            self.of.entry(member).or_default()[kinds].iter_mut().for_each(&change);
        }
    }

    /// The member that is relieved, and the set after that.
    fn relieve(&mut self, set: &[MachineId], ranks: usize) -> Option<(MachineId, Vec<MachineId>)> {
        let is_burdened =
            |&place: &usize| (0..2).any(|kind| self.of[&set[place]][kind] > self.tolerated[kind]);
        let (mut most, mut best) = ([0; 2], None);
        for place in (1..set.len()).filter(is_burdened) {
            for &taker in &self.takers {
                let gain = self.gain(set, place, taker, ranks);
                if gain > most {
                    let mut changed = set.to_vec();
                    match set.iter().position(|&member| member == taker) {
                        Some(other) => changed.swap(place, other),
                        None => changed[place] = taker,
                    }
                    let others = changed.iter().copied().filter(|&member| member != taker);
                    let crowds = !set.contains(&taker)
                        && self.ledger.roster.places.crowds(self.ledger.k, taker, others);
                    if !crowds && self.is_as_spread(&changed, set) {
                        (most, best) = (gain, Some((place, changed)));
                    }
                }
            }
        }
        let (place, changed) = best?;
        self.count(set, |duty| *duty -= ranks);
        self.count(&changed, |duty| *duty += ranks);
        self.takers.remove(&changed[place]);
        Some((set[place], changed))
    }

    /// How much more even each kind of duty gets, if `taker` has that place. One that is a member gives its own in exchange.
    fn gain(&self, set: &[MachineId], place: usize, taker: MachineId, ranks: usize) -> [isize; 2] {
        let k = self.ledger.k;
        let changes = match set.iter().position(|&member| member == taker) {
            Some(other) => [place < k && other >= k, false],
            None => [place < k, true],
        };
        let gain =
            |kind: usize| self.of[&set[place]][kind] as isize - (self.of[&taker][kind] + ranks) as isize;
        [0, 1].map(|kind| if changes[kind] { gain(kind) } else { 0 })
    }

    /// Whether `new` has as many racks, also among its first k, and no more members in one.
    fn is_as_spread(&self, new: &[MachineId], old: &[MachineId]) -> bool {
        let racks = |set: &[MachineId], places: usize| {
            let mut racks = BTreeMap::<&str, usize>::new();
            for id in set.iter().take(places) {
                *racks.entry(&self.ledger.roster.machines[id].rack).or_default() += 1;
            }
            (racks.len(), racks.into_values().max())
        };
        [self.ledger.k, old.len()].into_iter().all(|places| {
            let (new, old) = (racks(new, places), racks(old, places));
            new.0 >= old.0 && new.1 <= old.1
        })
    }
}
