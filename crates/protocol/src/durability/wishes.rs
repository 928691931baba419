//! The interval that a machine keeps, where each chooses its own. Nothing here bears on safety.
//!
//! Whoever falls due first calls all that are coupled to it, so the shortest interval would hold. Among hundreds of machines, one has
//! always measured no cost, or has just joined and measured nothing. So a machine answers each call with the interval that it
//! wishes for, and keeps the longest but one of those around it. A wish is not passed on. See journal/choosing-the-interval.md.

use crate::{MachineId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// A neighbour repeats its wish at each checkpoint. One that has not for this many of its intervals is a neighbour no more.
const LASTS: u32 = 2;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Wishes {
    /// `None` if the user has given the interval.
    pub own: Option<Duration>,
    /// With the time at which each lapses.
    heard: BTreeMap<MachineId, (Duration, Time)>,
}

impl Wishes {
    pub fn hear(&mut self, from: MachineId, wish: Duration, now: Time) {
        self.heard.insert(from, (wish, now.saturating_add(wish.saturating_mul(LASTS))));
    }

    /// Returns the interval to keep. One slow neighbour among several does not lengthen it.
    pub fn choose(&mut self, own: Duration, now: Time) -> Duration {
        self.own = Some(own);
        self.heard.retain(|_, &mut (_, lapses)| now < lapses);
        let mut wishes = Vec::from_iter(self.heard.values().map(|&(wish, _)| wish));
        wishes.sort();
        wishes.get(wishes.len().saturating_sub(2)).map_or(own, |&wish| wish.max(own))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn kept(own: u64, heard: &[u64], after: u64) -> u64 {
        let mut wishes = Wishes::default();
        for (from, &wish) in (0..).zip(heard) {
            wishes.hear(MachineId(from), Duration::from_secs(wish), Time::ZERO);
        }
        wishes.choose(Duration::from_secs(own), Duration::from_secs(after)).as_secs()
    }

    #[test]
    fn a_machine_keeps_the_longest_wish_but_one_and_never_less_than_its_own() {
        assert_eq!([kept(5, &[], 0), kept(5, &[40], 0), kept(5, &[300, 6, 40], 0)], [5, 40, 40]);
        assert_eq!(kept(60, &[5, 6, 300], 0), 60);
    }

    #[test]
    fn the_wish_of_a_machine_that_no_longer_answers_lapses() {
        assert_eq!([kept(5, &[40], 79), kept(5, &[40], 80)], [40, 5]);
    }
}
