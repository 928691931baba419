//! Groups: ordered sets of world ranks.

pub mod calls;

use crate::constants::{CONGRUENT, ERR_GROUP, GROUP_EMPTY, GROUP_NULL, SIMILAR, UNEQUAL};
use crate::handle::object;

/// Equal groups have equal representations.
#[derive(Debug, PartialEq, Eq)]
pub enum Group {
    /// The world, and any row or column of a grid: the same few bytes at any size.
    Strided { first: u32, stride: u32, len: u32 },
    Listed {
        members: Box<[u32]>,
        /// Ranks in the group, ordered by their world ranks.
        by_world_rank: Box<[u32]>,
    },
}

object!(Group, "group", GROUP_NULL, ERR_GROUP, |raw| (raw == GROUP_EMPTY).then(|| Group::from_iter([])));

impl FromIterator<u32> for Group {
    fn from_iter<I: IntoIterator<Item = u32>>(members: I) -> Self {
        let members: Box<[u32]> = members.into_iter().collect();
        let len = members.len() as u32;
        let mut steps = members.windows(2).map(|pair| pair[1].saturating_sub(pair[0]));
        let stride = steps.next().unwrap_or(1);
        if stride > 0 && steps.all(|step| step == stride) {
            return Self::Strided { first: members.first().copied().unwrap_or(0), stride, len };
        }
        let mut by_world_rank: Box<[u32]> = (0..len).collect();
        by_world_rank.sort_by_key(|&rank| members[rank as usize]);
        Self::Listed { members, by_world_rank }
    }
}

impl Group {
    #[inline]
    pub fn len(&self) -> usize {
        match self {
            Self::Strided { len, .. } => *len as usize,
            Self::Listed { members, .. } => members.len(),
        }
    }

    #[inline]
    pub fn world_rank(&self, rank: usize) -> u32 {
        match self {
            Self::Strided { first, stride, .. } => first + stride * rank as u32,
            Self::Listed { members, .. } => members[rank],
        }
    }

    #[inline]
    pub fn rank_of(&self, world_rank: u32) -> Option<usize> {
        match self {
            Self::Strided { first, stride, len } => {
                let distance = world_rank.checked_sub(*first)?;
                (distance.is_multiple_of(*stride) && distance / stride < *len)
                    .then_some((distance / stride) as usize)
            }
            Self::Listed { members, by_world_rank } => {
                let found = by_world_rank.binary_search_by_key(&world_rank, |&rank| members[rank as usize]);
                Some(by_world_rank[found.ok()?] as usize)
            }
        }
    }

    pub fn contains(&self, world_rank: u32) -> bool {
        self.rank_of(world_rank).is_some()
    }

    pub fn members(&self) -> impl Iterator<Item = u32> {
        (0..self.len()).map(|rank| self.world_rank(rank))
    }

    pub fn is_within(&self, other: &Self) -> bool {
        self.members().all(|member| other.contains(member))
    }

    /// `MPI_CONGRUENT`, `MPI_SIMILAR` or `MPI_UNEQUAL`.
    pub fn compare(&self, other: &Self) -> i32 {
        match self.len() == other.len() && self.is_within(other) {
            true if self == other => CONGRUENT,
            true => SIMILAR,
            false => UNEQUAL,
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::Group;

    #[test]
    fn a_column_of_a_large_grid_keeps_no_list() {
        assert_eq!(
            (5..4096).step_by(64).collect::<Group>(),
            Group::Strided { first: 5, stride: 64, len: 64 }
        );
    }

    proptest! {
        #[test]
        fn translates_both_ways(members in prop::sample::subsequence(Vec::from_iter(0..12_u32), 0..6).prop_shuffle()) {
            let group: Group = members.iter().copied().collect();
            prop_assert_eq!(&group.members().collect::<Vec<_>>(), &members);
            for world_rank in 0..20 {
                prop_assert_eq!(group.rank_of(world_rank), members.iter().position(|&member| member == world_rank));
            }
        }
    }
}
