//! Forecasts the sources of wildcard receives, by finding where the latest ones have come in that order before.
//!
//! Like a compressor, it takes the longest match in its history, and expects what followed that to follow
//! again. So it learns a halo exchange in a few steps, and then also the gathering in every hundredth.
//! The longer a match has held, the further ahead it is trusted.

use super::{Plan, TOP_UP, renewal};
use crate::forecast::{Forecast, Outcomes};
use crate::{ORIGIN, Rank};
use std::collections::VecDeque;

/// The longest cycle that can be found.
const HORIZON: usize = 1 << 14;
/// A receive that is still unmatched after this many more is left out of the history.
const OVERDUE: usize = 1 << 12;
/// The most deliveries that pass between searches, in traffic that has no cycle.
const LONGEST_REST: u32 = 1 << 10;

const NOBODY: Rank = Rank::MAX;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Cycles {
    pub plan: Plan,
    /// The number of the next wildcard receive.
    pub next: u64,
    /// The first one that is not in the history, which is in the order of posting.
    frontier: u64,
    /// The sources of those from the frontier on, once matched.
    recent: VecDeque<Option<Rank>>,
    history: Vec<Rank>,
    /// The length of the cycle, or zero, and for how many receives it has held.
    period: usize,
    run: usize,
    /// How many receives have followed the cycle since it was found.
    confirmed: u32,
    /// Whether the plan was made from this cycle.
    is_planned: bool,
    rest: u32,
    next_search: u64,
}

impl Cycles {
    pub fn new() -> Cycles {
        Cycles {
            plan: Plan::default(),
            next: ORIGIN,
            frontier: ORIGIN,
            recent: VecDeque::new(),
            history: Vec::new(),
            period: 0,
            run: 0,
            confirmed: 0,
            is_planned: false,
            rest: 0,
            next_search: 0,
        }
    }

    pub fn note_delivery(&mut self, wildcard: u64, source: Rank) {
        let Some(place) = wildcard.checked_sub(self.frontier).map(|place| place as usize) else { return };
        if self.recent.len() <= place {
            self.recent.resize(place + 1, None);
        }
        self.recent[place] = Some(source);
        while self.recent.front().is_some_and(Option::is_some) || self.recent.len() > OVERDUE {
            let source = self.recent.pop_front().flatten().unwrap_or(NOBODY);
            self.extend(source);
        }
    }

    pub fn note_cancelled(&mut self, wildcard: u64) {
        self.note_delivery(wildcard, NOBODY);
    }

    /// A forecast to write before the next receive is posted, if the plan is wrong or running out.
    pub fn propose(&mut self, evidence: u32) -> Option<Forecast> {
        let first = if self.is_planned { self.plan.end().max(self.next) } else { self.next };
        if self.period == 0 || self.run < evidence as usize {
            return None;
        }
        // Each forecast spells out the cycle, so a long one is written less often.
        let count = renewal(first - self.next, self.run as u64, TOP_UP.max(8 * self.period as u64))?;
        self.is_planned = true;
        let lead = first - self.frontier;
        let lap = &self.history[self.history.len() - self.period..];
        let cycle = lap.iter().take((lead + count) as usize).copied().collect();
        let (count, lead) = (count as u32, u32::try_from(lead).ok()?);
        Some(Forecast { first, outcomes: Outcomes::Wildcards { count, lead, cycle } })
    }

    fn extend(&mut self, source: Rank) {
        if self.history.len() == 2 * HORIZON {
            self.history.drain(..HORIZON - 1);
        }
        let fits = self.period > 0 && self.history[self.history.len() - self.period] == source;
        self.history.push(source);
        self.frontier += 1;
        if fits {
            (self.run, self.confirmed) = (self.run + 1, self.confirmed.saturating_add(1));
            return;
        }
        (self.period, self.is_planned) = (0, false);
        if self.frontier >= self.next_search {
            // A search takes some microseconds, which only a cycle that lasts repays.
            self.rest =
                if self.confirmed >= 64 { 0 } else { (self.rest + 1 + self.rest / 4).min(LONGEST_REST) };
            self.next_search = self.frontier + u64::from(self.rest / 4);
            self.confirmed = 0;
            (self.period, self.run) = longest_match(&self.history);
        }
    }
}

/// How far back the end of `history` has its longest match, and the length of that.
///
/// A match that overlaps itself is a loop that is going on, and counts for all of that loop. Otherwise the
/// end of the same loop's previous run would match better, and forecast that this one ends too.
#[inline(never)]
fn longest_match(history: &[Rank]) -> (usize, usize) {
    let last = history.len() - 1;
    let (mut best, mut to_beat) = ((0, 0), 0);
    for distance in 1..=last.min(HORIZON) {
        let end = last - distance;
        if to_beat > end || to_beat >= HORIZON {
            break;
        }
        if history[end] == history[last] && history[end - to_beat] == history[last - to_beat] {
            let pairs = history[..=end].iter().rev().zip(history.iter().rev());
            let length = pairs.take(HORIZON).take_while(|(then, now)| then == now).count();
            if length > to_beat {
                (best, to_beat) =
                    ((distance, length), if length >= distance { length + distance } else { length });
            }
        }
    }
    best
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Which receives of `sources` were not forecast rightly.
    fn surprises(sources: impl Iterator<Item = Rank>) -> Vec<u64> {
        let (mut cycles, mut surprises) = (Cycles::new(), Vec::new());
        for (receive, source) in (ORIGIN..).zip(sources) {
            if let Some(forecast) = cycles.propose(8) {
                cycles.plan.insert(1, forecast);
            }
            if cycles.plan.at(receive).and_then(|(_, it)| it.source_for(receive, None)) != Some(source) {
                surprises.push(receive - ORIGIN);
            }
            cycles.next += 1;
            cycles.note_delivery(receive, source);
        }
        surprises
    }

    #[test]
    fn a_halo_with_a_gathering_in_every_hundredth_step_is_learnt_after_two_of_those() {
        let step = |step: u32| {
            let gathering = [1, 9, 4].into_iter().filter(move |_| step % 100 == 99);
            (0..8).chain(gathering)
        };
        let surprises = surprises((0..20_000).flat_map(step));
        assert!(surprises.len() < 80 && surprises.iter().all(|&at| at < 1700), "{surprises:?}");
    }

    #[test]
    fn a_cycle_is_found_again_after_traffic_that_has_none() {
        let noise = (0..50_000u64).map(|i| ((i * i).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 60) as Rank);
        let surprises = surprises(noise.chain((0..5).cycle().take(5000)));
        assert!(surprises.last() < Some(&51_000), "{:?}", surprises.last());
    }

    #[test]
    fn the_longest_cycle_outlasts_the_trimming_of_the_history() {
        let lap = (0..HORIZON as u64).map(|i| ((i * i).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 60) as Rank);
        let surprises = surprises(lap.cycle().take(4 * HORIZON));
        assert!(surprises.last() < Some(&(2 * HORIZON as u64)), "{:?}", surprises.last());
    }

    #[test]
    fn a_receive_that_is_never_matched_does_not_keep_all_later_deliveries() {
        let mut cycles = Cycles::new();
        for receive in (ORIGIN + 2 * OVERDUE as u64..).take(10) {
            cycles.note_delivery(receive, 1);
            assert!(cycles.recent.len() <= OVERDUE);
        }
    }
}
