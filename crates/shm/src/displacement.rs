//! Brings a rank back to its own core, if the scheduler has put it on another rank's.
//!
//! Where ranks have every core, one that has to give way to its daemon is often moved in with a neighbour. The core that it has
//! left is free a moment later, but the scheduler takes tens of milliseconds to notice, and the whole job goes at half speed.
//! So the daemons give each rank a core that is no other's. Of two ranks on one core, at least one is then in the wrong place,
//! and knows where to go. It is bound only on the way there, so its threads and children have all the cores. See journal/binding.md.

use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity, sched_yield};
use std::ops::Range;
use std::time::Duration;

/// An offer of the core that takes this long has been accepted.
const TURN: Duration = Duration::from_micros(30);
/// The least time between returns. A longer one does harm: a rank that returns may find another on its core, which must then go too.
const PAUSE: Duration = Duration::from_micros(500);

#[derive(Default)]
pub struct Displacement {
    /// When the rank last went to its core. `None` until it has had one.
    returned: Option<Duration>,
}

impl Displacement {
    /// Call as a wait begins. The first takes the rank to its core in any case, so that its memory comes to lie near that.
    #[inline]
    pub fn settle(&mut self, own_core: Option<usize>, now: Duration) {
        if let (None, Some(core)) = (self.returned, own_core) {
            self.returned = Some(now);
            visit(core);
        }
    }

    /// Lets others have the core, from `now`.
    pub fn offer_core(&mut self, own_core: Option<usize>, now: Duration) {
        sched_yield();
        if let Some(core) = own_core.filter(|&core| core != sched_getcpu())
            && self.should_return(now..crate::clock())
        {
            visit(core);
        }
    }

    /// Call after an offer of a core that is not the rank's own.
    fn should_return(&mut self, offer: Range<Duration>) -> bool {
        let is_due = self.returned.is_none_or(|returned| offer.end >= returned + PAUSE);
        let should_return = is_due && offer.end >= offer.start + TURN;
        if should_return {
            self.returned = Some(offer.end);
        }
        should_return
    }
}

#[cold]
fn visit(core: usize) {
    on_core(core, || ());
}

/// Runs `action` on that core if this thread is allowed it, and leaves it allowed the same ones as before.
pub fn on_core<T>(core: usize, action: impl FnOnce() -> T) -> T {
    let allowed = sched_getaffinity(None).ok().filter(|it| core < CpuSet::MAX_CPU && it.is_set(core));
    let Some(allowed) = allowed else { return action() };
    let mut only = CpuSet::new();
    only.set(core);
    let _ = sched_setaffinity(None, &only);
    let result = action();
    // Somebody else may have bound it meanwhile.
    if sched_getaffinity(None) == Ok(only) {
        let _ = sched_setaffinity(None, &allowed);
    }
    result
}

#[cfg(all(test, not(loom)))]
mod tests {
    use super::*;

    /// How often a rank returns whose offers at these milliseconds each take so long.
    fn returns(offers: impl Iterator<Item = u64>, len: Duration) -> usize {
        let mut rank = Displacement::default();
        offers.map(Duration::from_millis).filter(|&at| rank.should_return(at..at + len)).count()
    }

    #[test]
    fn a_rank_that_is_moved_in_with_another_at_each_tick_goes_back_each_time() {
        assert_eq!(returns((0..10_000).step_by(100), 4 * TURN), 100);
    }

    #[test]
    fn a_rank_stays_on_a_core_that_nothing_else_wants() {
        assert_eq!(returns(0..10_000, TURN / 10), 0);
    }

    #[test]
    fn a_rank_that_has_often_gone_back_still_does_so_at_once() {
        assert_eq!(returns(0..10_000, 4 * TURN), 10_000);
        assert_eq!(returns([7; 10].into_iter(), 4 * TURN), 1);
    }

    #[test]
    fn a_visit_leaves_a_thread_the_cores_that_it_had() {
        let allowed = sched_getaffinity(None).unwrap();
        for core in (0..CpuSet::MAX_CPU + 1).filter(|&core| core % 16 == 0 || core == sched_getcpu()) {
            visit(core);
            assert_eq!(sched_getaffinity(None), Ok(allowed));
        }
    }
}
