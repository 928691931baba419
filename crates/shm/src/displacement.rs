//! Brings a rank back to its core, if the scheduler has put it on another rank's.
//!
//! Where ranks have every core, one that has to give way to its daemon is often moved in with a neighbour. The core that it has
//! left is free a moment later, but the scheduler takes tens of milliseconds to notice, and the whole job goes at half speed.
//! So a rank that has just been moved, and keeps finding its new core in use, tries the old one. It is bound only on the way there.
//! See journal/short-path.md.

use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity, sched_yield};
use std::time::Duration;

/// An offer of the core that takes this long has been accepted.
const TURN: Duration = Duration::from_micros(30);
/// So many in a row show a rank there. A daemon needs fewer.
const TURNS: u32 = 3;
/// Turns that are further apart are not in a row.
const APART: Duration = Duration::from_millis(10);
/// After this long, the old core is no more likely to be free than any other.
const LATELY: Duration = Duration::from_millis(100);
/// The second undoes the first, if that has been no better.
const RETURNS: u32 = 2;

#[derive(Default)]
pub struct Displacement {
    core: Option<usize>,
    /// The core that the rank was on before, and when the scheduler moved it.
    left: Option<(usize, Duration)>,
    returns: u32,
    turns: u32,
    latest_turn: Duration,
}

impl Displacement {
    /// Call as a wait begins.
    #[inline]
    pub fn look(&mut self, now: Duration) {
        self.note_core(sched_getcpu(), now);
    }

    /// Lets others have the core, from `now`. The rank `may_return` unless there are more ranks than cores.
    pub fn offer_core(&mut self, now: Duration, may_return: bool) {
        sched_yield();
        if let Some(core) = self.after_offer(sched_getcpu(), now, crate::clock()).filter(|_| may_return) {
            visit(core);
            self.core = Some(sched_getcpu());
        }
    }

    /// Says whether it is another than before.
    #[inline]
    fn note_core(&mut self, core: usize, now: Duration) -> bool {
        let left = self.core.replace(core).filter(|&earlier| earlier != core);
        if let Some(left) = left {
            (self.left, self.returns, self.turns) = (Some((left, now)), 0, 0);
        }
        left.is_some()
    }

    /// The core to go to, if any.
    fn after_offer(&mut self, core: usize, offered: Duration, now: Duration) -> Option<usize> {
        if self.note_core(core, now) || now < offered + TURN {
            return None;
        }
        let is_in_a_row = offered < std::mem::replace(&mut self.latest_turn, now) + APART;
        self.turns = if is_in_a_row { self.turns.saturating_add(1) } else { 1 };
        let (old, moved) = self.left.filter(|_| self.turns >= TURNS && self.returns < RETURNS)?;
        (now < moved + LATELY).then(|| {
            (self.left, self.returns, self.turns) = (Some((core, moved)), self.returns + 1, 0);
            old
        })
    }
}

/// Moves this thread to a core that it is allowed, and leaves it allowed the same ones as before.
#[cold]
fn visit(core: usize) {
    let Ok(allowed) = sched_getaffinity(None) else { return };
    if core < CpuSet::MAX_CPU && allowed.is_set(core) {
        let mut only = CpuSet::new();
        only.set(core);
        // Somebody else may bind it while it waits for that core.
        if sched_setaffinity(None, &only).is_ok() && sched_getaffinity(None) == Ok(only) {
            let _ = sched_setaffinity(None, &allowed);
        }
    }
}

#[cfg(all(test, not(loom)))]
mod tests {
    use super::*;

    const MS: fn(u64) -> Duration = Duration::from_millis;

    /// The cores to which a rank goes that was moved from 1 to 2 at time zero, if its offers at these times are all accepted.
    fn returns(offers: impl Iterator<Item = u64>) -> Vec<usize> {
        let mut rank = Displacement { core: Some(1), ..Displacement::default() };
        rank.note_core(2, Duration::ZERO);
        let mut offer = |at| {
            let to = rank.after_offer(rank.core?, MS(at), MS(at) + 4 * TURN)?;
            rank.core = Some(to);
            Some(to)
        };
        offers.filter_map(&mut offer).collect()
    }

    #[test]
    fn a_rank_that_was_moved_in_with_another_goes_back_and_gives_up_if_that_is_no_better() {
        assert_eq!(returns(0..4), [1]);
        assert_eq!(returns(0..1000), [1, 2]);
    }

    #[test]
    fn a_rank_stays_if_its_core_is_seldom_wanted_or_it_was_moved_long_ago() {
        assert_eq!(returns((0..100).step_by(20)), []);
        assert_eq!(returns(100..200), []);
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
