//! Which ranks shared a machine when the job began.
//!
//! Collectives choose their messages by it. A replay must make the same sends wherever it runs, so this never
//! changes, neither when a rank moves nor when the job is resumed. It can cost time, but never changes a result.

use crate::Rank;
use serde::{Deserialize, Serialize};

/// Bounds what a daemon has to tell a rank. Any later machines are taken to be like the last that is listed.
const MOST_RUNS: usize = 32;

/// Runs of like machines, each as a number of machines and the ranks on each. By default no ranks share one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FirstPlacement(Vec<(u32, u32)>);

/// From the number of ranks on each machine, in the order of the ranks.
impl FromIterator<u32> for FirstPlacement {
    fn from_iter<I: IntoIterator<Item = u32>>(counts: I) -> Self {
        let counts: Vec<u32> = counts.into_iter().filter(|&count| count > 0).collect();
        Self(counts.chunk_by(u32::eq).map(|run| (run.len() as u32, run[0])).take(MOST_RUNS).collect())
    }
}

impl FirstPlacement {
    /// Whether it may be of a job with this many ranks. One that is empty or was cut short says less.
    pub fn fits(&self, ranks: u32) -> bool {
        let dealt: u128 =
            self.0.iter().map(|&(machines, each)| u128::from(machines) * u128::from(each)).sum();
        if (1..MOST_RUNS).contains(&self.0.len()) { dealt == ranks.into() } else { dealt <= ranks.into() }
    }

    /// The lowest rank on the machine of `rank`.
    pub fn first_beside(&self, rank: Rank) -> Rank {
        let (mut first, mut each) = (0, 1);
        for &(machines, ranks) in &self.0 {
            each = ranks.max(1);
            if (rank - first) / each < machines {
                break;
            }
            first += machines * each;
        }
        rank - (rank - first) % each
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranks_are_grouped_as_they_were_dealt_and_further_ones_like_the_last() {
        let placement = FirstPlacement::from_iter([3, 0, 3, 1, 2]);
        let firsts: Vec<Rank> = (0..12).map(|rank| placement.first_beside(rank)).collect();
        assert_eq!(firsts, [0, 0, 0, 3, 3, 3, 6, 7, 7, 9, 9, 11]);
    }
}
