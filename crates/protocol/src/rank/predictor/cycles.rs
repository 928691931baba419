//! Forecasts deliveries, by finding where the latest ones have happened before.
//!
//! Like a compressor, it takes the longest match in its history, and expects what followed that to follow
//! again. So it learns a halo exchange in a few steps, and then also the reduction in every hundredth.
//! The longer a match has held, the further ahead it is trusted.

use super::Plan;
use crate::forecast::{Forecast, Outcomes, Turn};
use crate::{ORIGIN, Rank};
use std::collections::{BTreeMap, VecDeque};

/// The longest cycle that can be found, and the most receives that one forecast is for.
const HORIZON: usize = 1 << 14;
/// A receive that is still unmatched after this many more is left out of the history.
const OVERDUE: usize = 1 << 12;
/// The most deliveries that pass between searches, in traffic that has no cycle.
const LONGEST_REST: u32 = 1 << 10;
/// Forecasts at posting go on while this many more of them have fitted than not, and are then only sampled.
const MOST_CREDIT: i32 = 64;

const NOBODY: Rank = Rank::MAX;

/// A delivery, in a form that repeats.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Symbol {
    source: Rank,
    /// Its sequence number, less that of the same source's previous symbol.
    step: i16,
    /// Tells a collective from a halo with the same neighbour.
    context: u16,
}

const GAP: Symbol = Symbol { source: NOBODY, step: 0, context: 0 };

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Cycles {
    pub plan: Plan,
    /// The first receive that is not in the history, which is in the order of posting.
    frontier: u64,
    /// The source, sequence number and context of receives from the frontier on, once matched.
    recent: VecDeque<Option<(Rank, u64, u64)>>,
    history: Vec<Symbol>,
    /// The sequence number of each source's latest symbol, at its [`place_of`].
    latest: Vec<Option<u64>>,
    /// The length of the cycle, or zero, and for how many symbols it has held.
    period: usize,
    run: usize,
    /// How many symbols have followed the cycle since it was found.
    confirmed: u32,
    /// Whether the plan was made from this cycle.
    is_planned: bool,
    /// No cycle is trusted until the history has this receive, whose posting did not fit the last.
    doubted: u64,
    rest: u32,
    next_search: u64,
    credit: i32,
}

impl Cycles {
    pub fn new() -> Cycles {
        Cycles {
            plan: Plan::default(),
            frontier: ORIGIN,
            recent: VecDeque::new(),
            history: Vec::new(),
            latest: Vec::new(),
            period: 0,
            run: 0,
            confirmed: 0,
            is_planned: false,
            doubted: 0,
            rest: 0,
            next_search: 0,
            credit: MOST_CREDIT,
        }
    }

    #[inline]
    pub fn note_delivery(&mut self, receive: u64, source: Rank, sequence: u64, context: u64) {
        let Some(place) = receive.checked_sub(self.frontier).map(|place| place as usize) else { return };
        if place == 0 {
            self.recent.pop_front();
            let symbol = self.symbol((source, sequence, context));
            self.extend(symbol);
        } else {
            if self.recent.len() <= place {
                self.recent.resize(place + 1, None);
            }
            self.recent[place] = Some((source, sequence, context));
        }
        while self.recent.front().is_some_and(Option::is_some) || self.recent.len() > OVERDUE {
            let symbol = self.recent.pop_front().flatten().map_or(GAP, |delivery| self.symbol(delivery));
            self.extend(symbol);
        }
    }

    #[inline]
    fn symbol(&mut self, (source, sequence, context): (Rank, u64, u64)) -> Symbol {
        if self.latest.len() <= place_of(source) {
            self.latest.resize(place_of(source) + 1, None);
        }
        let previous = self.latest[place_of(source)].replace(sequence).unwrap_or(sequence.wrapping_sub(1));
        let context = (context.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48) as u16;
        Symbol { source, step: sequence.wrapping_sub(previous) as i16, context }
    }

    pub fn note_cancelled(&mut self, receive: u64) {
        self.note_delivery(receive, NOBODY, 0, 0);
    }

    /// Whether a cycle is forecasting. A receive that is posted meanwhile needs no forecast of its own.
    pub fn is_trusted(&self, evidence: u32) -> bool {
        self.period > 0 && self.run >= evidence as usize && self.frontier > self.doubted
    }

    /// The posting of this receive shows that the cycle has ended.
    pub fn doubt(&mut self, receive: u64) {
        (self.doubted, self.is_planned) = (receive, false);
    }

    /// A forecast to write before this receive is posted, if the plan is wrong or running out.
    #[inline]
    pub fn propose(&mut self, receive: u64, evidence: u32) -> Option<Forecast> {
        let count = self.run.min(HORIZON) as u64;
        let first = if self.is_planned { self.plan.end().max(receive) } else { receive };
        if !self.is_trusted(evidence) || first > receive + count / 2 {
            return None;
        }
        self.forecast(first, count)
    }

    #[cold]
    fn forecast(&mut self, first: u64, count: u64) -> Option<Forecast> {
        self.is_planned = true;
        let lead = first - self.frontier;
        let lap = &self.history[self.history.len() - self.period..];
        let mut gained: BTreeMap<Rank, i64> = BTreeMap::new();
        let turn = |symbol: &Symbol| {
            let gained = gained.entry(symbol.source).or_default();
            *gained += i64::from(symbol.step);
            let latest = self.latest.get(place_of(symbol.source)).copied().flatten();
            let sequence = latest.map_or(0, |at| at.wrapping_add_signed(*gained));
            Turn { source: symbol.source, sequence, stride: 0 }
        };
        let mut cycle: Vec<Turn> = lap.iter().take((lead + count) as usize).map(turn).collect();
        cycle.iter_mut().for_each(|turn| turn.stride = gained[&turn.source] as u32);
        let (count, lead) = (count as u32, u32::try_from(lead).ok()?);
        Some(Forecast { first, outcomes: Outcomes::Deliveries { count, lead, cycle } })
    }

    /// Whether to forecast this receive as it is posted. A wrong guess doubles its receipts.
    pub fn is_worth_guessing(&self, receive: u64) -> bool {
        self.credit > 0 || receive.is_multiple_of(61)
    }

    pub fn note_guess(&mut self, has_fitted: bool) {
        self.credit = (self.credit + if has_fitted { 1 } else { -1 }).clamp(-4, MOST_CREDIT);
    }

    #[inline]
    fn extend(&mut self, symbol: Symbol) {
        if self.history.len() == 2 * HORIZON {
            self.history.drain(..HORIZON - 1);
        }
        let fits = self.period > 0 && self.history[self.history.len() - self.period] == symbol;
        self.history.push(symbol);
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

/// `NOBODY` comes first, and then the ranks.
fn place_of(source: Rank) -> usize {
    source.wrapping_add(1) as usize
}

/// How far back the end of `history` has its longest match, and the length of that.
///
/// A match that overlaps itself is a loop that is going on, and counts for all of that loop. Otherwise the
/// end of the same loop's previous run would match better, and forecast that this one ends too.
#[inline(never)]
fn longest_match(history: &[Symbol]) -> (usize, usize) {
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

    /// Which receives of `sources` were not forecast rightly, given that each source sends in order.
    fn surprises(sources: impl Iterator<Item = (Rank, u64)>) -> Vec<u64> {
        let (mut cycles, mut sequences, mut surprises) = (Cycles::new(), [ORIGIN; 16], Vec::new());
        for (receive, (source, context)) in (ORIGIN..).zip(sources) {
            if let Some(forecast) = cycles.propose(receive, 8) {
                cycles.plan.insert(1, forecast);
            }
            let sequence = &mut sequences[source as usize];
            if cycles.plan.at(receive).and_then(|(_, it)| it.message_for(receive))
                != Some((source, *sequence))
            {
                surprises.push(receive - ORIGIN);
            }
            cycles.note_delivery(receive, source, *sequence, context);
            *sequence += 1;
        }
        surprises
    }

    #[test]
    fn a_halo_with_a_reduction_in_every_hundredth_step_is_learnt_after_two_of_those() {
        let step = |step: u32| {
            let reduction = [(1, 1), (9, 1), (4, 1)].into_iter().filter(move |_| step % 100 == 99);
            (0..8).map(|source| (source, 0)).chain(reduction)
        };
        let surprises = surprises((0..20_000).flat_map(step));
        assert!(surprises.len() < 80 && surprises.iter().all(|&at| at < 1700), "{surprises:?}");
    }

    #[test]
    fn a_cycle_is_found_again_after_traffic_that_has_none() {
        let noise = (0..50_000u64).map(|i| ((i * i).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 60) as Rank);
        let surprises = surprises(noise.chain((0..5).cycle().take(5000)).map(|source| (source, 0)));
        assert!(surprises.last() < Some(&51_000), "{:?}", surprises.last());
    }

    #[test]
    fn the_longest_cycle_outlasts_the_trimming_of_the_history() {
        let lap = (0..HORIZON as u64).map(|i| ((i * i).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 60) as Rank);
        let surprises = surprises(lap.cycle().take(4 * HORIZON).map(|source| (source, 0)));
        assert!(surprises.last() < Some(&(2 * HORIZON as u64)), "{:?}", surprises.last());
    }

    #[test]
    fn a_receive_that_is_never_matched_does_not_keep_all_later_deliveries() {
        let mut cycles = Cycles::new();
        for receive in (ORIGIN + 2 * OVERDUE as u64..).take(10) {
            cycles.note_delivery(receive, 1, receive, 0);
            assert!(cycles.recent.len() <= OVERDUE);
        }
    }
}
