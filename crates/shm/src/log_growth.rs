//! Gives a growing sender log its memory, several huge pages at a time.
//!
//! Until its first trim a log writes only pages that have never been touched, and a fault for each 4 KiB costs ten times as much.
//! The rank does this itself. A thread of the daemon would stop one rank at a time, and each time the whole job. Ranks that
//! send alike come to the end of a batch in the same step. See journal/log-growth.md.

use crate::layout::{HUGE_PAGE, MAPPED_AHEAD, Mapping, SMALL_PAGE};
use regrow_huge_pages::Allowance;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// A smaller log has small pages.
const SMALL_LOG: usize = 4 * HUGE_PAGE;
/// For each batch the kernel waits until a thread of its own has run on every busy core, which takes as long as clearing tens of MiB.
/// So each is twice as large as the last, up to this. A log thus never has more memory ahead of it than it has used.
const LARGEST_BATCH: usize = MAPPED_AHEAD;
/// A rank that has waited for this long may be waiting for a neighbour's batch.
pub const LONG_ENOUGH_TO_GROW: Duration = Duration::from_micros(250);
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
        }
    }
}

impl LogGrowth {
    /// The rank is about to write the page that starts at `offset`.
    #[inline]
    pub fn begin_page(&mut self, mapping: &Mapping, offset: usize, page_size: usize) {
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

    /// Ranks that send by turns would take their batches by turns too, while the others wait. This makes them do it together.
    #[inline]
    pub fn use_wait(&mut self, mapping: &Mapping, page_size: usize) {
        if std::mem::take(&mut self.is_running_out) {
            self.grow_from(self.done, mapping, page_size);
        }
    }

    #[inline]
    fn grow_from(&mut self, offset: usize, mapping: &Mapping, page_size: usize) {
        let budget = mapping.header().from_daemon.log_pages.load(Relaxed) as usize * page_size;
        if let Some(batch) = self.batch_from(offset, budget.min(mapping.log_len()))
            && !self.back(mapping, batch)
        {
            (self.done, self.last_batch) = (self.done + self.done / 2, HUGE_PAGE);
        }
    }

    /// The log may use the memory before `budget`.
    #[inline]
    fn batch_from(&mut self, offset: usize, budget: usize) -> Option<Range<usize>> {
        if offset < self.done || !offset.is_multiple_of(HUGE_PAGE) || offset + HUGE_PAGE > budget {
            return None;
        }
        self.last_batch = LARGEST_BATCH.min(2 * self.last_batch);
        self.done = (offset + self.last_batch).min(budget / HUGE_PAGE * HUGE_PAGE);
        Some(offset..self.done)
    }

    /// Says whether that was worth it. If it fails, pages are faulted in.
    #[cold]
    fn back(&mut self, mapping: &Mapping, batch: Range<usize>) -> bool {
        // SAFETY: `log` checks the bounds, and neither advice changes a byte.
        let advise =
            |at, len, advice| unsafe { regrow_huge_pages::advise(mapping.log(at, len), len, advice) };
        let mut allowance = Allowance::new(WORTH_IN_FAULTS * self.fault);
        let is_huge = allowance.spend(batch.len() as u64, || {
            // Collapsing needs a small page to start from.
            batch.clone().step_by(HUGE_PAGE).all(|page| advise(page, 1, libc::MADV_POPULATE_WRITE))
                && advise(batch.start, batch.len(), libc::MADV_COLLAPSE)
        });
        if is_huge {
            self.backed = batch.end;
        }
        !allowance.is_used_up()
    }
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
    fn a_log_gets_nothing_ahead_while_it_is_small_or_beyond_its_budget() {
        assert_eq!(batches(8 * MIB, usize::MAX), []);
        assert_eq!(batches(71 * MIB, 71 * MIB).last(), Some(&(68 * MIB..70 * MIB)));
    }
}
