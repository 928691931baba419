//! Gives a growing log its memory before the rank gets there, in huge pages.
//!
//! Until its first trim a log writes only pages that have never been touched. Left to fault them in, the rank would
//! stop for every 4 KiB, in the middle of an exchange. Huge pages cost a fraction of that, but making them takes a
//! rank's core for longer at a time. So all logs of the job do it at the same moments, each on a thread of its own.

use regrow_shm::{HUGE_PAGE, Pages};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The most that is prepared beyond what the rank has begun. A log that grows by more in a beat faults the rest in.
const LEAD: u64 = 64 * HUGE_PAGE as u64;

/// How far into its memory a log has come. Pages that have never been used are handed out in order.
#[derive(Default)]
pub struct Frontier {
    begun: u64,
    prepared: u64,
    /// Where the range ends that a thread will prepare at the next beat, or zero if none is waiting.
    wanted: Arc<AtomicU64>,
}

impl Frontier {
    /// The rank has begun the page that ends at `end`, and the log holds `backlog` bytes.
    pub fn reach(&mut self, end: u64, backlog: u64, pages: &Pages) {
        self.begun = self.begun.max(end);
        let Some(range) = self.due(backlog).filter(|_| !regrow_vault::races('l')) else { return };
        if self.wanted.swap(range.end, Relaxed) == 0 {
            let (pages, wanted) = (pages.clone(), Arc::clone(&self.wanted));
            // If no thread can be had, pages are faulted in from now on.
            let _ = std::thread::Builder::new().name("preparer".into()).spawn(move || {
                regrow_vault::sleep_until_beat();
                pages.prepare(range.start..wanted.swap(0, Relaxed));
            });
        }
    }

    fn due(&mut self, backlog: u64) -> Option<Range<u64>> {
        // A rank that writes a little to each of many pages would be given memory that it never uses.
        let lead = if backlog >= self.begun / 2 { backlog.min(LEAD) } else { 0 };
        let start = self.prepared.max(self.begun.next_multiple_of(HUGE_PAGE as u64));
        let end = self.begun + lead - (self.begun + lead) % HUGE_PAGE as u64;
        (start < end).then(|| {
            self.prepared = end;
            start..end
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAGE: u64 = 64 << 10;

    /// What is prepared while `pages` are begun, and `filled` bytes of each are kept.
    fn prepared(pages: u64, filled: u64) -> Vec<Range<u64>> {
        let mut frontier = Frontier::default();
        let begin = |count| {
            frontier.begun = count * PAGE;
            frontier.due(count * filled)
        };
        (1..=pages).filter_map(begin).collect()
    }

    #[test]
    fn a_growing_log_is_prepared_once_and_a_bounded_way_ahead() {
        let ranges = prepared(4096, PAGE);
        assert!(ranges.windows(2).all(|pair| pair[0].end == pair[1].start));
        assert_eq!(ranges.last().unwrap().end, 4096 * PAGE + LEAD);
    }

    #[test]
    fn a_small_or_sparse_log_is_given_nothing() {
        assert_eq!(prepared(16, PAGE), []);
        assert_eq!(prepared(4096, 1000), []);
    }
}
