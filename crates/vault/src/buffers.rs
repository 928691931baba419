//! The memory in which arriving copies may wait for the disk. The more there is, the less often a checkpoint stops the ranks.
//!
//! Making and clearing its pages would be a third of a checkpoint's work, so they are kept for the next. The kernel counts them as
//! available meanwhile, and takes them as it would a cached file's.

use crate::page::{PAGE, Page};
use std::io;
use std::sync::Mutex;

#[derive(Default)]
pub struct Buffers(Mutex<State>);

#[derive(Default)]
struct State {
    allowed: u64,
    /// The bytes of the copies that are likely to arrive together.
    expected: u64,
    taken: u64,
    idle: Vec<Page>,
}

impl Buffers {
    pub fn allow(&self, allowed: u64, expected: u64) {
        let mut state = self.0.lock().unwrap();
        (state.allowed, state.expected) = (allowed, expected);
    }

    /// Tells `work` how many bytes it may use for a copy of this length. All get the same part of theirs, while there is any.
    pub fn lend<T>(&self, length: u64, work: impl FnOnce(u64) -> T) -> T {
        let mut state = self.0.lock().unwrap();
        let fair = (length as f64 * state.allowed as f64 / state.expected.max(1) as f64) as u64;
        let bytes = fair.min(length).min(state.allowed.saturating_sub(state.taken));
        state.taken += bytes;
        drop(state);
        let outcome = work(bytes);
        self.0.lock().unwrap().taken -= bytes;
        outcome
    }

    pub fn page(&self) -> io::Result<Page> {
        let idle = self.0.lock().unwrap().idle.pop();
        idle.map_or_else(Page::new, Ok)
    }

    /// No more are kept than a round of checkpoints is likely to use.
    pub fn keep(&self, mut page: Page) {
        if page.discard().is_ok() {
            let mut state = self.0.lock().unwrap();
            if ((state.idle.len() * PAGE) as u64) < state.allowed.min(state.expected) {
                state.idle.push(page);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_are_used_again_and_no_more_are_kept_than_are_allowed() {
        let (buffers, page) = (Buffers::default(), PAGE as u64);
        let idle = || buffers.0.lock().unwrap().idle.len();
        for (allowed, expected, kept) in [(9, 3, 3), (2, 3, 2), (0, 3, 0)] {
            buffers.allow(allowed * page, expected * page);
            let pages = [(); 5].map(|()| buffers.page().unwrap());
            assert_eq!(idle(), 0);
            pages.into_iter().for_each(|page| buffers.keep(page));
            assert_eq!(idle(), kept);
        }
    }

    #[test]
    fn copies_that_are_larger_than_expected_get_no_more_than_is_allowed_in_all() {
        let buffers = Buffers::default();
        buffers.allow(100, 200);
        let three = || buffers.lend(120, |a| buffers.lend(120, |b| buffers.lend(120, |c| [a, b, c])));
        assert_eq!([three(), three()], [[60, 40, 0]; 2]);
    }
}
