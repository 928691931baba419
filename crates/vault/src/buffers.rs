//! The vault's part of its machine's memory.
//!
//! Most of that is for arriving copies to wait for the disk in. The more there is, the less often a checkpoint stops the ranks. Making and clearing its pages would be a third of a checkpoint's work, so they are kept for the next. The kernel counts them as
//! available meanwhile, and takes them as it would a cached file's.

use crate::page::{PAGE, Page};
use std::io;
use std::sync::{Condvar, Mutex};
use std::time::Duration;

/// How long a store in memory waits to be allowed more. Logs and staging may yet give some back.
const PATIENCE: Duration = Duration::from_secs(3);

/// What the daemon lets its vault take.
#[derive(Clone, Copy, Debug)]
pub struct Allowance {
    /// For arriving copies that wait for the disk.
    pub buffers: u64,
    /// The bytes of the copies that are likely to arrive together.
    pub expected: u64,
    /// Transfers that begin now make do with about 1 MiB each, in place of some 10, and are slower.
    pub is_frugal: bool,
    /// By how much a store in memory may grow from now on.
    pub growth: u64,
}

impl Default for Allowance {
    fn default() -> Allowance {
        Allowance { buffers: 0, expected: 0, is_frugal: false, growth: u64::MAX }
    }
}

#[derive(Default)]
pub struct Buffers(Mutex<State>, Condvar);

#[derive(Default)]
struct State {
    allowed: Allowance,
    taken: u64,
    idle: Vec<Page>,
}

impl Buffers {
    pub fn allow(&self, allowed: Allowance) {
        self.0.lock().unwrap().allowed = allowed;
        self.1.notify_all();
    }

    pub fn is_frugal(&self) -> bool {
        self.0.lock().unwrap().allowed.is_frugal
    }

    /// Takes `bytes` for a store in memory, if they are there now and need not be spared.
    pub fn grow_ahead(&self, bytes: u64) -> bool {
        let allowed = &mut self.0.lock().unwrap().allowed;
        !allowed.is_frugal && allowed.growth.checked_sub(bytes).map(|left| allowed.growth = left).is_some()
    }

    /// Takes `bytes` for a store in memory. Its file system would go on until the kernel killed a process.
    pub fn grow(&self, bytes: u64) -> io::Result<()> {
        let is_short = |state: &mut State| state.allowed.growth < bytes;
        let (mut state, _) = self.1.wait_timeout_while(self.0.lock().unwrap(), PATIENCE, is_short).unwrap();
        let refusal = || io::Error::new(io::ErrorKind::StorageFull, "it is in memory, of which none is left");
        state.allowed.growth = state.allowed.growth.checked_sub(bytes).ok_or_else(refusal)?;
        Ok(())
    }

    /// Tells `work` how many bytes it may use for a copy of this length. All get the same part of theirs, while there is any.
    pub fn lend<T>(&self, length: u64, work: impl FnOnce(u64) -> T) -> T {
        let mut state = self.0.lock().unwrap();
        let Allowance { buffers, expected, .. } = state.allowed;
        let fair = (length as f64 * buffers as f64 / expected.max(1) as f64) as u64;
        let bytes = fair.min(length).min(buffers.saturating_sub(state.taken));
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
            if ((state.idle.len() * PAGE) as u64) < state.allowed.buffers.min(state.allowed.expected) {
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
            buffers.allow(Allowance {
                buffers: allowed * page,
                expected: expected * page,
                ..Default::default()
            });
            let pages = [(); 5].map(|()| buffers.page().unwrap());
            assert_eq!(idle(), 0);
            pages.into_iter().for_each(|page| buffers.keep(page));
            assert_eq!(idle(), kept);
        }
    }

    #[test]
    fn copies_that_are_larger_than_expected_get_no_more_than_is_allowed_in_all() {
        let buffers = Buffers::default();
        buffers.allow(Allowance { buffers: 100, expected: 200, ..Default::default() });
        let three = || buffers.lend(120, |a| buffers.lend(120, |b| buffers.lend(120, |c| [a, b, c])));
        assert_eq!([three(), three()], [[60, 40, 0]; 2]);
    }
}
