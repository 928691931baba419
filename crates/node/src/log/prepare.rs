//! Gives a growing log its memory before the rank gets there, on a thread of its own.
//!
//! Until its first trim a log writes only pages that have never been touched. Left to fault them in, the rank
//! and then the event loop would each stop for every 4 KiB, in the middle of an exchange. This is only for
//! computers with cores to spare: on a rank's core, one long stop costs the job more than many short ones.

use regrow_shm::{HUGE_PAGE, Pages};
use std::ops::Range;
use std::sync::{LazyLock, mpsc};

/// The most that is prepared beyond what the rank has begun.
const LEAD: u64 = 4 * HUGE_PAGE as u64;

static PREPARER: LazyLock<mpsc::Sender<(Pages, Range<u64>)>> = LazyLock::new(|| {
    let (sender, jobs) = mpsc::channel::<(Pages, Range<u64>)>();
    let work = move || jobs.into_iter().for_each(|(pages, range)| pages.prepare(range));
    // If no thread can be had, pages are faulted in.
    let _ = std::thread::Builder::new().name("preparer".into()).spawn(work);
    sender
});

/// How far into its memory a log has come. Pages that have never been used are handed out in order.
#[derive(Default)]
pub struct Frontier {
    begun: u64,
    prepared: u64,
}

impl Frontier {
    /// The rank has begun the page that ends at `end`.
    pub fn reach(&mut self, end: u64) {
        self.begun = self.begun.max(end);
    }

    /// `backlog` is what the log holds.
    pub fn prepare(&mut self, pages: &Pages, backlog: u64) {
        if let Some(range) = self.due(backlog) {
            let _ = PREPARER.send((pages.clone(), range));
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
            frontier.reach(count * PAGE);
            frontier.due(count * filled)
        };
        (1..=pages).filter_map(begin).collect()
    }

    #[test]
    fn a_growing_log_is_prepared_once_and_a_bounded_way_ahead() {
        let ranges = prepared(1024, PAGE);
        assert!(ranges.windows(2).all(|pair| pair[0].end == pair[1].start));
        assert_eq!(ranges.last().unwrap().end, 1024 * PAGE + LEAD);
    }

    #[test]
    fn a_small_or_sparse_log_is_given_nothing() {
        assert_eq!(prepared(16, PAGE), []);
        assert_eq!(prepared(4096, 1000), []);
    }
}
