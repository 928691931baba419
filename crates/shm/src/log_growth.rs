//! Gives a growing sender log its memory, several huge pages at a time.
//!
//! Until its first trim a log writes only pages that have never been touched, and a fault for each 4 KiB costs ten times as much.
//! The rank does this itself. A batch takes milliseconds, for which the whole job waits. So all ranks take what they will
//! need at the same moments of the calendar, and in between only if that was too little. See journal/log-growth.md.

use crate::layout::{HUGE_PAGE, MAPPED_AHEAD, Mapping};
use regrow_huge_pages::Allowance;
use rustix::time::{ClockId, clock_gettime};
use std::ops::Range;

/// Between beats, a batch is no more than this part of what the log has used, so little is taken that the job never uses.
const SHARE: usize = 4;
const LARGEST_BATCH: usize = 8 * HUGE_PAGE;
const BEATS_PER_SECOND: i64 = 2;

/// Pages that have never been used are handed out in order.
#[derive(Default)]
pub struct LogGrowth {
    /// Nothing before this is to be backed any more.
    done: usize,
    /// Where the furthest page starts that has been begun, and where it did at the last two beats.
    used: usize,
    used_at_beats: [usize; 2],
    beat: i64,
    budget: usize,
}

impl LogGrowth {
    /// The rank is about to write the page that starts at `offset`. The log may use the memory before `budget`.
    #[inline]
    pub fn begin_page(&mut self, mapping: &Mapping, offset: usize, budget: usize) {
        let batch = self.batch_from(offset, budget.min(mapping.log_len()));
        self.take(mapping, batch);
    }

    /// Call in each wait or poll.
    #[inline]
    pub fn keep_time(&mut self, mapping: &Mapping) {
        if self.used > self.used_at_beats[0].max(SHARE * HUGE_PAGE) {
            let now = clock_gettime(ClockId::Realtime);
            let batch =
                self.batch_at(now.tv_sec * BEATS_PER_SECOND + now.tv_nsec * BEATS_PER_SECOND / 1_000_000_000);
            self.take(mapping, batch);
        }
    }

    #[inline]
    fn take(&mut self, mapping: &Mapping, batch: Option<Range<usize>>) {
        if batch.is_some_and(|batch| !back(mapping, batch)) {
            self.done += self.done / 2;
        }
    }

    /// It lasts until the next beat, unless the log grows by half as much again as since the last.
    #[inline]
    fn batch_at(&mut self, beat: i64) -> Option<Range<usize>> {
        if std::mem::replace(&mut self.beat, beat) == beat {
            return None;
        }
        let grown = self.used.saturating_sub(self.used_at_beats[1].max(SHARE * HUGE_PAGE));
        self.used_at_beats = [self.used_at_beats[1], self.used];
        let end = (self.used + MAPPED_AHEAD.min(grown + grown / 2)).next_multiple_of(HUGE_PAGE);
        self.batch(self.done.max(self.used).next_multiple_of(HUGE_PAGE)..end)
    }

    /// What the budget allows of `wanted`.
    fn batch(&mut self, wanted: Range<usize>) -> Option<Range<usize>> {
        let batch = wanted.start..wanted.end.min(self.budget / HUGE_PAGE * HUGE_PAGE);
        self.done = self.done.max(batch.start).max(batch.end);
        Some(batch).filter(|batch| !batch.is_empty())
    }

    #[inline]
    fn batch_from(&mut self, offset: usize, budget: usize) -> Option<Range<usize>> {
        (self.used, self.budget) = (self.used.max(offset), budget);
        if offset < self.done.max(SHARE * HUGE_PAGE) || !offset.is_multiple_of(HUGE_PAGE) {
            return None;
        }
        self.batch(offset..offset + LARGEST_BATCH.min(1 << (offset / SHARE).ilog2()))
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
    fn a_log_that_grows_steadily_is_soon_backed_only_at_beats_and_not_far_ahead() {
        for pages_per_beat in [3, 40, 300, 450] {
            let (mut growth, mut backed) = (LogGrowth::default(), 8 * MIB);
            for page in 0..10_000 {
                let (offset, beat) = (page << 16, page / pages_per_beat);
                let between = growth.batch_from(offset, usize::MAX);
                assert!(between.is_none() || page < 128 + 2 * pages_per_beat, "{pages_per_beat}: {page}");
                for batch in between.into_iter().chain(growth.batch_at(beat as i64)) {
                    assert_eq!(std::mem::replace(&mut backed, batch.end), batch.start);
                    assert!(backed <= offset + (pages_per_beat << 17) + HUGE_PAGE);
                }
            }
        }
    }

    #[test]
    fn a_log_gets_nothing_ahead_while_it_is_small_or_beyond_its_budget() {
        assert_eq!(batches(8 * MIB, usize::MAX), []);
        assert_eq!(batches(71 * MIB, 71 * MIB).last(), Some(&(64 * MIB..70 * MIB)));
    }
}
