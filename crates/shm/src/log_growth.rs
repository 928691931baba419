//! Gives a growing sender log its memory, several huge pages at a time.
//!
//! Until its first trim a log writes only pages that have never been touched, and a fault for each 4 KiB costs ten times as much.
//! Whenever one rank stops for memory, so does the whole job. So all ranks do that at the same [moments](regrow_beat), and each
//! then takes enough to last until the next. One that runs out sooner takes a batch by itself. See journal/log-growth.md.

use crate::layout::{HUGE_PAGE, MAPPED_AHEAD, Mapping, SMALL_PAGE};
use regrow_huge_pages::Allowance;
use rustix::time::{ClockId, clock_gettime};
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// A smaller log has small pages.
const SMALL_LOG: usize = 4 * HUGE_PAGE;
/// For each batch the kernel waits until a thread of its own has run on every busy core, which takes as long as clearing tens of MiB.
/// So each is twice as large as the last, up to this. A log thus never has more memory ahead of it than it has used.
const LARGEST_BATCH: usize = MAPPED_AHEAD;
/// The largest batch lasts for two of these at 160 MB/s.
const PERIOD: Duration = regrow_beat::CALM_TICK.saturating_mul(2);
/// A rank that has waited for this long may be waiting for a neighbour's batch.
const LONG_ENOUGH_TO_GROW: Duration = Duration::from_micros(250);
/// A huge page is worth this many faults. Small ones cost more than those: to read, to list at each capture, and to free.
const WORTH_IN_FAULTS: u32 = (HUGE_PAGE / SMALL_PAGE * 3 / 2) as u32;
/// In a fault that takes longer, the rank has probably lost its core.
const LONGEST_FAULT: Duration = Duration::from_micros(50);

/// Pages that have never been used are handed out in order.
pub struct LogGrowth {
    /// Nothing before this is to be backed any more.
    done: usize,
    last_batch: usize,
    /// The furthest page that the rank has begun.
    used: usize,
    /// The end of the last batch that got its huge pages.
    backed: usize,
    /// What a small page has lately cost. In a virtual machine either kind may be the dearer, by what the host has yet to supply.
    fault: Duration,
    /// Whether a few more messages like the latest long one would need the next batch.
    is_running_out: bool,
    /// The next beat, by the [`clock`](crate::clock), and what had been used at the last.
    beat: Duration,
    used_at_beat: usize,
    allowance: Allowance,
    /// Whether huge pages have been given up until `done`.
    is_pausing: bool,
}

impl Default for LogGrowth {
    fn default() -> LogGrowth {
        LogGrowth {
            done: SMALL_LOG,
            last_batch: HUGE_PAGE,
            used: 0,
            backed: 0,
            fault: Duration::ZERO,
            is_running_out: false,
            beat: Duration::ZERO,
            used_at_beat: 0,
            allowance: Allowance::default(),
            is_pausing: false,
        }
    }
}

impl LogGrowth {
    /// The rank is about to write the page that starts at `offset`.
    #[inline]
    pub fn begin_page(&mut self, mapping: &Mapping, offset: usize, page_size: usize) {
        // A rank that only polls never waits.
        if offset > self.used && crate::clock() >= self.beat {
            self.grow_on_beat(mapping, page_size);
        }
        self.grow_from(offset, mapping, page_size);
        if offset > self.used.max(self.backed) && offset.is_multiple_of(SMALL_PAGE) {
            let began = crate::clock();
            // SAFETY: `log` checks the bounds, and the page is empty.
            unsafe { mapping.log(offset, 1).write_volatile(0) };
            self.fault = (63 * self.fault + LONGEST_FAULT.min(crate::clock() - began)) / 64;
        }
        self.used = self.used.max(offset);
    }

    pub fn has_huge_pages(&self) -> bool {
        self.used < self.backed + HUGE_PAGE && self.backed > 0
    }

    pub fn note_long_message(&mut self, len: usize) {
        self.is_running_out = (self.used..self.used + 2 * len + HUGE_PAGE).contains(&self.done);
    }

    /// Call during a wait that `began` then.
    #[inline]
    pub fn use_wait(&mut self, began: Duration, now: Duration, mapping: &Mapping, page_size: usize) {
        if now >= self.beat {
            self.grow_on_beat(mapping, page_size);
        }
        // Ranks that send long messages by turns would take their batches by turns too, while the others wait.
        if now - began >= LONG_ENOUGH_TO_GROW && std::mem::take(&mut self.is_running_out) {
            self.grow_from(self.done, mapping, page_size);
        }
    }

    #[inline]
    fn grow_from(&mut self, offset: usize, mapping: &Mapping, page_size: usize) {
        if let Some(batch) = self.batch_from(offset, budget(mapping, page_size)) {
            self.back(mapping, batch);
        }
    }

    #[cold]
    fn grow_on_beat(&mut self, mapping: &Mapping, page_size: usize) {
        let calendar = clock_gettime(ClockId::Realtime).try_into().unwrap_or_default();
        self.beat = crate::clock() + regrow_beat::until_next_from(calendar, PERIOD);
        if let Some(batch) = self.batch_on_beat(budget(mapping, page_size)) {
            self.back(mapping, batch);
        }
    }

    /// What the log lacks to last for twice as long as it has to, at its latest pace.
    fn batch_on_beat(&mut self, budget: usize) -> Option<Range<usize>> {
        let growth = self.used - std::mem::replace(&mut self.used_at_beat, self.used);
        let ahead = (2 * growth).min(self.used).min(LARGEST_BATCH - HUGE_PAGE);
        let end = (self.used + ahead).next_multiple_of(HUGE_PAGE).min(budget / HUGE_PAGE * HUGE_PAGE);
        if growth == 0 || end <= self.done || self.is_pausing {
            return None;
        }
        // The price of a batch is known only afterwards, so none is more than twice as large as one that was worth it.
        let end = end.min(self.done + 2 * self.last_batch);
        self.last_batch = self.last_batch.max(end - self.done);
        Some(std::mem::replace(&mut self.done, end)..end)
    }

    /// The log may use the memory before `budget`.
    #[inline]
    fn batch_from(&mut self, offset: usize, budget: usize) -> Option<Range<usize>> {
        if offset < self.done || !offset.is_multiple_of(HUGE_PAGE) || offset + HUGE_PAGE > budget {
            return None;
        }
        (self.last_batch, self.is_pausing) = (LARGEST_BATCH.min(2 * self.last_batch), false);
        self.done = (offset + self.last_batch).min(budget / HUGE_PAGE * HUGE_PAGE);
        Some(offset..self.done)
    }

    /// If that fails or was not worth it, pages are faulted in for a while.
    #[cold]
    fn back(&mut self, mapping: &Mapping, batch: Range<usize>) {
        // SAFETY: `log` checks the bounds, and neither advice changes a byte.
        let advise =
            |at, len, advice| unsafe { regrow_huge_pages::advise(mapping.log(at, len), len, advice) };
        self.allowance.fair_cost = WORTH_IN_FAULTS * self.fault;
        let is_huge = self.allowance.spend(batch.len() as u64, || {
            // Collapsing needs a small page to start from.
            batch.clone().step_by(HUGE_PAGE).all(|page| advise(page, 1, libc::MADV_POPULATE_WRITE))
                && advise(batch.start, batch.len(), libc::MADV_COLLAPSE)
        });
        if is_huge {
            self.backed = batch.end;
        }
        if self.allowance.is_used_up() {
            self.done = (self.done + self.done / 2).next_multiple_of(HUGE_PAGE);
            (self.last_batch, self.allowance, self.is_pausing) = (HUGE_PAGE, Allowance::default(), true);
        }
    }
}

fn budget(mapping: &Mapping, page_size: usize) -> usize {
    (mapping.header().from_daemon.log_pages.load(Relaxed) as usize * page_size).min(mapping.log_len())
}

#[cfg(all(test, not(loom)))]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    /// The batches of a log that grows to `used`, and then uses all its pages again.
    fn batches(used: usize, budget: usize) -> Vec<Range<usize>> {
        let (mut growth, pages) = (LogGrowth::default(), (0..used).step_by(64 << 10));
        pages.clone().chain(pages).filter_map(|offset| growth.batch_from(offset, budget)).collect()
    }

    #[test]
    fn a_growing_log_is_backed_once_and_a_bounded_way_ahead() {
        for used in (9..300).map(|mib| mib * MIB) {
            let batches = batches(used, usize::MAX);
            assert!(batches.windows(2).all(|pair| pair[0].end == pair[1].start));
            assert!((used..used + LARGEST_BATCH.min(used)).contains(&batches.last().unwrap().end));
        }
    }

    #[test]
    fn a_log_that_grows_steadily_takes_memory_only_on_the_beat_and_none_once_it_has_stopped() {
        for pages_a_beat in [1, 7, 40, 333, 700] {
            let (mut growth, mut off_beat) = (LogGrowth::default(), Vec::new());
            for (page, offset) in (0..400 * MIB).step_by(64 << 10).enumerate() {
                if page % pages_a_beat == 0 {
                    growth.batch_on_beat(usize::MAX);
                    assert!(growth.done <= SMALL_LOG.max(offset + LARGEST_BATCH));
                }
                off_beat.extend(growth.batch_from(offset, usize::MAX).map(|_| page / pages_a_beat));
                growth.used = offset;
            }
            assert!(off_beat.iter().all(|&beat| beat < 2), "{pages_a_beat}: {off_beat:?}");
            growth.batch_on_beat(usize::MAX);
            assert_eq!(growth.batch_on_beat(usize::MAX), None);
        }
    }

    #[test]
    fn a_beat_takes_nothing_beyond_the_budget() {
        let mut growth = LogGrowth { used: 7 * MIB, ..LogGrowth::default() };
        assert_eq!(growth.batch_on_beat(11 * MIB), Some(8 * MIB..10 * MIB));
    }

    #[test]
    fn a_beat_risks_little_on_huge_pages_that_are_untried_and_nothing_on_those_that_were_too_dear() {
        let fast = || LogGrowth { used: 100 * MIB, done: 102 * MIB, ..LogGrowth::default() };
        assert_eq!(fast().batch_on_beat(usize::MAX), Some(102 * MIB..106 * MIB));
        assert_eq!(LogGrowth { is_pausing: true, ..fast() }.batch_on_beat(usize::MAX), None);
    }

    #[test]
    fn a_log_gets_nothing_ahead_while_it_is_small_or_beyond_its_budget() {
        assert_eq!(batches(8 * MIB, usize::MAX), []);
        assert_eq!(batches(71 * MIB, 71 * MIB).last(), Some(&(68 * MIB..70 * MIB)));
    }
}
