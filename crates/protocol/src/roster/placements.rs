//! Where every rank is. Each daemon keeps this, and copies it whenever it changes.
//!
//! A machine's ranks are neighbours, and nearly always alike. So they are kept as one run, and a
//! copy shares every placement with its original.

use super::Placement;
use crate::{MachineId, Rank};
use serde::{Deserialize, Serialize};
use std::ops::{Index, Range};
use std::sync::Arc;

/// Only keeps garbage from passing for a job that takes minutes to walk through.
const MOST_RANKS: Rank = 1 << 24;

/// Reads like a list that is indexed by rank. No run is empty, or equal to the next.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "Vec<Run>")]
pub struct Placements(Arc<Vec<Run>>);

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Run {
    /// The first rank of the next run.
    end: Rank,
    placement: Arc<Placement>,
}

impl Placements {
    pub fn len(&self) -> usize {
        self.start_of(self.0.len()) as usize
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn get(&self, rank: usize) -> Option<&Placement> {
        self.0.get(self.run_of(rank)).map(|run| &*run.placement)
    }

    /// One for each rank. Prefer [`runs`](Self::runs) or [`distinct`](Self::distinct), which are shorter.
    pub fn iter(&self) -> impl Iterator<Item = &Placement> + Clone {
        self.runs().flat_map(|(ranks, placement)| ranks.map(move |_| placement))
    }

    /// Neighbouring ranks that have equal placements, in order.
    pub fn runs(&self) -> impl Iterator<Item = (Range<Rank>, &Placement)> + Clone {
        self.0.iter().enumerate().map(|(at, run)| (self.start_of(at)..run.end, &*run.placement))
    }

    /// Every placement that some rank has, at least once.
    pub fn distinct(&self) -> impl Iterator<Item = &Placement> {
        self.0.iter().map(|run| &*run.placement)
    }

    pub fn on(&self, machine: MachineId) -> impl Iterator<Item = Rank> {
        self.runs().filter(move |(_, placement)| placement.machine == machine).flat_map(|(ranks, _)| ranks)
    }

    pub fn push(&mut self, placement: Placement) {
        let end = self.len() as Rank + 1;
        let runs = Arc::make_mut(&mut self.0);
        match runs.last_mut().filter(|last| *last.placement == placement) {
            Some(last) => last.end = end,
            None => runs.push(Run { end, placement: Arc::new(placement) }),
        }
    }

    pub fn update(&mut self, rank: Rank, change: impl FnOnce(&mut Placement)) {
        self.update_alike(rank..rank + 1, change);
    }

    /// `ranks` must have equal placements.
    pub fn update_alike(&mut self, ranks: Range<Rank>, change: impl FnOnce(&mut Placement)) {
        let at = self.run_of(ranks.start as usize);
        let (start, old) = (self.start_of(at), self.0[at].clone());
        assert!(!ranks.is_empty() && ranks.end <= old.end, "{ranks:?} are not within one run");
        let mut placement = Placement::clone(&old.placement);
        change(&mut placement);
        placement.sets.shrink_to_fit();

        let before = (start < ranks.start).then(|| Run { end: ranks.start, ..old.clone() });
        let own = Run { end: ranks.end, placement: Arc::new(placement) };
        let after = (own.end < old.end).then_some(old);
        let runs = Arc::make_mut(&mut self.0);
        runs.splice(at..=at, [before, Some(own), after].into_iter().flatten());
        for at in (at.saturating_sub(1)..(at + 3).min(runs.len() - 1)).rev() {
            if runs[at].placement == runs[at + 1].placement {
                runs.remove(at);
            }
        }
    }

    fn run_of(&self, rank: usize) -> usize {
        self.0.partition_point(|run| run.end as usize <= rank)
    }

    fn start_of(&self, run: usize) -> Rank {
        run.checked_sub(1).map_or(0, |before| self.0[before].end)
    }
}

impl Index<usize> for Placements {
    type Output = Placement;

    fn index(&self, rank: usize) -> &Placement {
        self.get(rank).expect("the job has that rank")
    }
}

impl FromIterator<Placement> for Placements {
    fn from_iter<I: IntoIterator<Item = Placement>>(each: I) -> Placements {
        let mut placements = Placements::default();
        each.into_iter().for_each(|placement| placements.push(placement));
        placements
    }
}

impl TryFrom<Vec<Run>> for Placements {
    type Error = &'static str;

    fn try_from(runs: Vec<Run>) -> Result<Placements, &'static str> {
        let is_sound = runs.is_sorted_by(|one, next| one.end < next.end)
            && runs.iter().all(|run| (1..=MOST_RANKS).contains(&run.end));
        is_sound.then(|| Placements(Arc::new(runs))).ok_or("the runs of ranks are out of order")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    fn on(machine: u64) -> Placement {
        Placement { machine: MachineId(machine), incarnation: 0, sets: vec![], recovering: false, exit: None }
    }

    #[test]
    fn placements_are_empty_until_a_rank_is_placed() {
        assert!(Placements::default().is_empty());
        assert!(!Placements::from_iter([on(0)]).is_empty());
    }

    #[test]
    fn runs_that_are_empty_out_of_order_or_endless_are_refused() {
        let decode = |ends: &[Rank]| {
            let runs =
                ends.iter().zip(0..).map(|(&end, machine)| Run { end, placement: Arc::new(on(machine)) });
            postcard::from_bytes::<Placements>(&postcard::to_stdvec(&Vec::from_iter(runs)).unwrap())
        };
        assert!(decode(&[2, MOST_RANKS]).is_ok());
        for ends in [[0, 2], [2, 2], [3, 2], [2, MOST_RANKS + 1]] {
            assert!(decode(&ends).is_err(), "{ends:?}");
        }
    }

    proptest! {
        #[test]
        fn placements_read_like_a_list_and_have_the_fewest_runs(moves in prop::collection::vec((0..12u32, 0..3u64), 0..40)) {
            let mut list = vec![on(0); 12];
            let mut placements = Placements::from_iter(list.clone());
            for (rank, machine) in moves {
                list[rank as usize] = on(machine);
                placements.update(rank, |placement| placement.machine = MachineId(machine));
                prop_assert!(placements.iter().eq(&list));
                prop_assert!((0..=12).all(|rank| placements.get(rank) == list.get(rank)));
                prop_assert_eq!(placements.runs().count(), list.chunk_by(PartialEq::eq).count());
            }
            let bytes = postcard::to_stdvec(&placements).unwrap();
            prop_assert_eq!(postcard::from_bytes::<Placements>(&bytes), Ok(placements));
        }
    }
}
