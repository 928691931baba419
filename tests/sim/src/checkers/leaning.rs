//! A checkpoint leaves out only what its receivers can be brought back with.
//!
//! When one is certified, every receiver that it leans on must have a checkpoint with those bytes that is stored and pledged. So
//! must those that this one leans on, along every path whose machines the job may lose together. That is searched here path by
//! path, and owes nothing to the protocol's counters.

use super::durable::Durable;
use super::{Common, Fact, Verdict, ensure};
use regrow_protocol::machine::Tail;
use regrow_protocol::{Basis, CheckpointId, Destination, IncarnationId, MachineId, ORIGIN, Rank};
use std::collections::{BTreeMap, BTreeSet};

type Machines = BTreeSet<MachineId>;

/// What goes with the machines on a path. Those of one rack are not told apart once they are too many for k.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Lost {
    Few(Machines),
    Rack(String),
}

/// The checkpoints that are taken to hold, in the order in which the search came to them.
#[derive(Default)]
struct Seen {
    all: BTreeSet<(CheckpointId, Lost)>,
    order: Vec<(CheckpointId, Lost)>,
}

/// What has been shown to hold stays so, and is remembered up to this many.
const MOST_SEEN: usize = 1 << 16;

#[derive(Default)]
pub struct Leaning {
    /// Each incarnation's machine, and the tails that it began with. A repair answers for what those leave out.
    lives: BTreeMap<IncarnationId, (MachineId, Vec<Tail>)>,
    tails: BTreeMap<CheckpointId, Vec<Tail>>,
    /// The replicas that have the pledge of each incarnation's checkpoints, by number.
    pledges: BTreeMap<(IncarnationId, u64), Machines>,
    racks: BTreeMap<MachineId, String>,
    has_had_few_racks: bool,
    seen: Seen,
}

impl Leaning {
    pub fn observe(&mut self, fact: &Fact, durable: &Durable, common: &Common) -> Verdict {
        match *fact {
            Fact::Decided(roster) => {
                self.racks.extend(roster.machines.iter().map(|(&id, machine)| (id, machine.rack.clone())));
                let live = roster.machines.values().filter(|machine| !machine.lost);
                self.has_had_few_racks |= BTreeSet::from_iter(live.map(|machine| &machine.rack)).len() < 3;
            }
            Fact::Started { incarnation_id, machine, .. } => {
                drop(self.lives.insert(incarnation_id, (machine, Vec::new())))
            }
            Fact::LogBegins { incarnation_id, tail } => {
                for (receiver, floor) in left_out(incarnation_id.rank, &[tail], &[], durable) {
                    ensure!(
                        common.is_beyond_limits
                            || self
                                .supports(incarnation_id.rank, receiver, floor, durable, common)
                                .next()
                                .is_some(),
                        "{incarnation_id:?} lacks its bytes for rank {receiver} up to {floor}, which are stored nowhere"
                    );
                }
                self.lives.get_mut(&incarnation_id).expect("it has started").1.push(tail);
            }
            Fact::Repinned { id, tails, .. } => {
                self.tails.insert(id, tails.to_vec());
                let leans = self.leanings(id, durable).next().filter(|_| id.basis == Basis::SelfContained);
                ensure!(leans.is_none(), "{id:?} needs no certificate, and leans on {leans:?}");
            }
            Fact::Pledged { replica, incarnation_id, number } => {
                self.pledges.entry((incarnation_id, number)).or_default().insert(replica);
            }
            Fact::Certifying { incarnation_id, number } => {
                let mut seen = Some(std::mem::take(&mut self.seen))
                    .filter(|it| it.all.len() < MOST_SEEN)
                    .unwrap_or_default();
                let revisions = durable.stored(incarnation_id.rank, common).map(|(id, _)| id);
                let mut revisions =
                    revisions.filter(|&id| (writer(id), id.number) == (incarnation_id, number));
                ensure!(
                    revisions.any(|id| self.holds(
                        id,
                        &Lost::Few(Machines::new()),
                        &mut seen,
                        durable,
                        common
                    )),
                    "checkpoint {number} of {incarnation_id:?} was certified, and rests on one that is not stored"
                );
                self.seen = seen;
            }
            _ => {}
        }
        Ok(())
    }

    /// Whether all is stored that `id` needs, if the machines that are `lost` have gone with its own.
    fn holds(
        &self,
        id: CheckpointId,
        lost: &Lost,
        seen: &mut Seen,
        durable: &Durable,
        common: &Common,
    ) -> bool {
        let Some(lost) = self.lose(lost, self.lives[&writer(id)].0, common) else { return true };
        if !seen.all.insert((id, lost.clone())) {
            return true;
        }
        let before = seen.order.len();
        seen.order.push((id, lost.clone()));
        let holds = self.leanings(id, durable).all(|(receiver, floor)| {
            let mut supports = self.supports(id.rank, receiver, floor, durable, common);
            supports.any(|support| self.holds(support, &lost, seen, durable, common))
        });
        if !holds {
            seen.order.drain(before..).for_each(|it| _ = seen.all.remove(&it));
        }
        holds
    }

    /// `None` if the job need not survive that.
    fn lose(&self, lost: &Lost, machine: MachineId, common: &Common) -> Option<Lost> {
        let rack = self.racks.get(&machine).filter(|_| !self.has_had_few_racks);
        let is_one_rack = match lost {
            Lost::Rack(own) => rack == Some(own),
            Lost::Few(few) if few.len() + usize::from(!few.contains(&machine)) < common.k().max(2) => {
                return Some(Lost::Few(few | &Machines::from([machine])));
            }
            Lost::Few(few) => few.iter().all(|other| self.racks.get(other) == rack),
        };
        rack.filter(|_| is_one_rack).cloned().map(Lost::Rack)
    }

    fn leanings(&self, id: CheckpointId, durable: &Durable) -> impl Iterator<Item = (Rank, u64)> {
        left_out(id.rank, self.tails.get(&id).map_or(&[], |tails| tails), &self.lives[&writer(id)].1, durable)
    }

    /// The receiver's checkpoints that a jump would find, and that have the sender's stream up to `floor`.
    fn supports(
        &self,
        sender: Rank,
        receiver: Rank,
        floor: u64,
        durable: &Durable,
        common: &Common,
    ) -> impl Iterator<Item = CheckpointId> {
        let is_pledged = |id: CheckpointId| {
            self.pledges.get(&(writer(id), id.number)).is_some_and(|it| it.len() >= common.k())
        };
        let stored = durable.stored(receiver, common).filter(move |&(id, _)| is_pledged(id));
        stored
            .filter(move |(_, taken)| taken.is_none_or(|it| it.get(&sender) >= Some(&floor)))
            .map(|(id, _)| id)
    }
}

/// Each receiver whose tail begins beyond its durable checkpoint and beyond the `first` tail, and where.
fn left_out(
    sender: Rank,
    tails: &[Tail],
    first: &[Tail],
    durable: &Durable,
) -> impl Iterator<Item = (Rank, u64)> {
    tails.iter().filter_map(move |tail| {
        let inherited =
            first.iter().find(|it| it.stream == tail.stream).map_or(ORIGIN, |it| it.base.position);
        let (receiver, floor) = (tail.receiver()?, tail.base.position);
        (floor > inherited && !durable.covers(sender, Destination::Rank(receiver), floor))
            .then_some((receiver, floor))
    })
}

fn writer(id: CheckpointId) -> IncarnationId {
    IncarnationId { rank: id.rank, incarnation: id.incarnation }
}
