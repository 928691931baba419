//! Checks the pages of one sender log that are on disk, in turn. There is no other copy of them, but a restart of their
//! rank makes them again. Found now, damage costs that restart. Found by a recovery, it would be a second failure.

use super::page::Page;
use super::reading::CHUNK;
use crate::blocking::{Pending, Workers};
use regrow_protocol::Time;
use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

/// One [`CHUNK`] is read in this time.
const PERIOD: Duration = Duration::from_millis(500);

pub struct Scrubber {
    workers: Workers,
    /// In the order of their turns. Some have been freed.
    pages: VecDeque<Weak<Page>>,
    checking: Option<Pending<()>>,
    due: Time,
}

impl Scrubber {
    pub fn new(workers: Workers) -> Scrubber {
        Scrubber { workers, pages: VecDeque::new(), checking: None, due: Time::ZERO }
    }

    pub fn watch(&mut self, page: &Arc<Page>) {
        if self.pages.len() == self.pages.capacity() {
            self.pages.retain(|page| page.strong_count() > 0);
            self.pages.reserve(self.pages.len());
        }
        self.pages.push_back(Arc::downgrade(page));
    }

    /// A disk that hangs is no failure here, since nothing may ever need these pages.
    pub fn tick(&mut self, now: Time) -> io::Result<()> {
        if let Some(checking) = &self.checking {
            let Some(outcome) = checking.poll() else { return Ok(()) };
            (self.checking, self.due) = (None, now + PERIOD);
            return outcome;
        }
        let (mut turn, mut bytes) = (Vec::new(), 0);
        while now >= self.due
            && bytes < CHUNK
            && let Some(page) = self.pages.pop_front()
        {
            if let Some(len) = page.upgrade().map(|page| page.len_on_disk()) {
                bytes += len;
                turn.push(page);
            }
        }
        if !turn.is_empty() {
            self.pages.extend(turn.iter().cloned());
            self.checking = Some(self.workers.run("log-scrub", move |blocking| {
                turn.iter()
                    .filter_map(Weak::upgrade)
                    .try_for_each(|page| page.read_into(0, &mut [], blocking))
            }));
        }
        Ok(())
    }
}
