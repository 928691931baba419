//! Keeps a waiting rank on the core where it has settled, if there is one for each rank.
//!
//! When a daemon takes a rank's core for a moment, the scheduler may move that rank to another's. It then takes milliseconds
//! to use the idle core again, and the whole job waits. To bind ranks would prevent that, but their threads and children
//! would inherit it. So a rank moves back by itself, unless the scheduler insists. See journal/steady-step.md.

use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};
use std::time::Duration;

/// The scheduler would not leave two ranks on one core for this long.
const SETTLED_AFTER: Duration = Duration::from_millis(100);
/// A rank that is moved more often than this is wanted elsewhere, and settles anew.
const MOST_RETURNS: u32 = 3;
const COUNTED_FOR: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Home {
    /// The CPU, and since when.
    place: Option<(usize, Duration)>,
    returns: u32,
    counted_since: Duration,
}

impl Home {
    /// Call in a wait, with nothing else to do.
    #[inline]
    pub fn keep(&mut self, now: Duration) {
        self.way_back(sched_getcpu(), now).into_iter().for_each(move_to);
    }

    #[inline]
    fn way_back(&mut self, cpu: usize, now: Duration) -> Option<usize> {
        let (home, since) = *self.place.get_or_insert((cpu, now));
        if cpu == home {
            return None;
        }
        if now >= self.counted_since + COUNTED_FOR {
            (self.returns, self.counted_since) = (0, now);
        }
        self.returns += 1;
        if now < since + SETTLED_AFTER || self.returns > MOST_RETURNS {
            self.place = Some((cpu, now));
            return None;
        }
        Some(home)
    }
}

/// The CPUs that this thread may use stay the same.
#[cold]
fn move_to(cpu: usize) {
    let Ok(allowed) = sched_getaffinity(None) else { return };
    let mut only = CpuSet::new();
    only.set(cpu);
    if allowed.is_set(cpu) && sched_setaffinity(None, &only).is_ok() {
        let _ = sched_setaffinity(None, &allowed);
    }
}

#[cfg(all(test, not(loom)))]
mod tests {
    use super::*;

    /// Where a rank goes that finds itself on each CPU at each millisecond.
    fn moves<const N: usize>(looks: [(usize, u64); N]) -> [Option<usize>; N] {
        let mut home = Home::default();
        looks.map(|(cpu, ms)| home.way_back(cpu, Duration::from_millis(ms)))
    }

    #[test]
    fn a_rank_goes_back_only_to_a_cpu_on_which_it_had_settled() {
        let looks = [(0, 1000), (5, 1050), (5, 1200), (6, 1201), (5, 1202), (7, 9000)];
        assert_eq!(moves(looks), [None, None, None, Some(5), None, Some(5)]);
    }

    #[test]
    fn a_rank_that_is_moved_again_and_again_settles_where_it_is_put() {
        let looks = [(1, 1000), (2, 2000), (2, 2010), (2, 2020), (2, 2030), (2, 2040), (1, 3000)];
        assert_eq!(moves(looks), [None, Some(1), Some(1), Some(1), None, None, Some(2)]);
    }

    #[test]
    fn a_thread_that_has_moved_may_use_the_same_cpus_as_before() {
        let allowed = sched_getaffinity(None).unwrap();
        (0..CpuSet::MAX_CPU).filter(|&cpu| allowed.is_set(cpu)).take(2).for_each(move_to);
        assert_eq!(sched_getaffinity(None).unwrap(), allowed);
    }
}
