//! Gives a growing sender log its memory, several huge pages at a time.
//!
//! Until its first trim a log writes only pages that have never been touched, and a fault for each 4 KiB costs ten times as much.
//! The rank does this itself. A thread of the daemon would stop one rank at a time, and each time the whole job. Ranks that
//! send alike come to the end of a batch in the same step. See journal/log-growth.md.

use crate::layout::{HUGE_PAGE, Mapping};
use regrow_huge_pages::Allowance;
use std::ops::Range;

/// A batch is no more than this part of what the log has used, so little is taken that the job never uses.
const SHARE: usize = 4;
const LARGEST_BATCH: usize = 8 * HUGE_PAGE;

/// Pages that have never been used are handed out in order.
#[derive(Default)]
pub struct LogGrowth {
    /// Nothing before this is to be backed any more.
    done: usize,
}

impl LogGrowth {
    /// The rank is about to write the page that starts at `offset`. The log may use the memory before `budget`.
    #[inline]
    pub fn begin_page(&mut self, mapping: &Mapping, offset: usize, budget: usize) {
        if let Some(batch) = self.batch_from(offset, budget.min(mapping.log_len()))
            && !back(mapping, batch)
        {
            self.done += self.done / 2;
        }
    }

    #[inline]
    fn batch_from(&mut self, offset: usize, budget: usize) -> Option<Range<usize>> {
        if offset < self.done.max(SHARE * HUGE_PAGE) || !offset.is_multiple_of(HUGE_PAGE) {
            return None;
        }
        let len = LARGEST_BATCH.min(1 << (offset / SHARE).ilog2());
        self.done = (offset + len).min(budget / HUGE_PAGE * HUGE_PAGE).max(offset);
        Some(offset..self.done).filter(|batch| !batch.is_empty())
    }
}

/// Says whether that was worth it. If it fails, pages are faulted in.
#[cold]
fn back(mapping: &Mapping, batch: Range<usize>) -> bool {
    // SAFETY: `log` checks the bounds, and neither advice changes a byte.
    let advise = |at, len, advice| unsafe { regrow_huge_pages::advise(mapping.log(at, len), len, advice) };
    let mut allowance = Allowance::default();
    allowance.spend(batch.len() as u64, || {
        // Collapsing needs a small page to start from.
        batch.clone().step_by(HUGE_PAGE).all(|page| advise(page, 1, libc::MADV_POPULATE_WRITE))
            && advise(batch.start, batch.len(), libc::MADV_COLLAPSE)
    });
    !allowance.is_used_up()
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
            assert!((used..used + LARGEST_BATCH.min(used / 4)).contains(&batches.last().unwrap().end));
        }
    }

    #[test]
    fn a_log_gets_nothing_ahead_while_it_is_small_or_beyond_its_budget() {
        assert_eq!(batches(8 * MIB, usize::MAX), []);
        assert_eq!(batches(71 * MIB, 71 * MIB).last(), Some(&(64 * MIB..70 * MIB)));
    }
}
