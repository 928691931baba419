//! The vault's part of its machine's memory: a pool of huge pages.
//!
//! Copies stay in those as far as the daemon allows. The others wait there for the disk. Making and clearing pages would be a third of a
//! checkpoint's work, so they are made ahead and kept for the next. The kernel counts idle ones as available, and takes them as it would a cached file's.

use crate::page::{PAGE, Page};
use std::io;
use std::sync::{Condvar, Mutex};
use std::time::Duration;

/// How long a machine with no disk waits to be allowed more. Logs and staging may yet give some back.
const PATIENCE: Duration = Duration::from_secs(3);

/// What the daemon lets its vault take, in bytes.
#[derive(Clone, Copy, Debug)]
pub struct Allowance {
    /// A copy that would take those in memory beyond this goes to the store.
    pub for_copies: u64,
    /// Beyond this, those that are in memory are moved there.
    pub most_for_copies: u64,
    /// For fetched checkpoints, from now on, with the ranks that are restored from them.
    pub for_fetches: u64,
    /// The pages that are to be kept ready, with those in use, and whether those that lack are made before they are needed.
    pub ready: u64,
    pub makes_ahead: bool,
    /// For arriving copies that wait for the disk.
    pub buffers: u64,
    /// The copies that are likely to arrive together.
    pub expected: u64,
    /// Transfers that begin now make do with about 1 MiB each, in place of some 10, and are slower.
    pub is_frugal: bool,
    /// By how much the copies in memory may grow from now on, with those in a store on tmpfs.
    pub growth: u64,
}

impl Default for Allowance {
    fn default() -> Allowance {
        Allowance {
            for_copies: 0,
            most_for_copies: u64::MAX,
            for_fetches: 0,
            ready: 0,
            makes_ahead: false,
            buffers: 0,
            expected: 0,
            is_frugal: false,
            growth: u64::MAX,
        }
    }
}

#[derive(Default)]
pub struct Pool(Mutex<State>, Condvar);

#[derive(Default)]
struct State {
    allowed: Allowance,
    /// By copies.
    held: u64,
    /// What arriving copies are likely to take beyond that.
    promised: u64,
    /// As buffers.
    lent: u64,
    idle: Vec<Page>,
}

/// A writer's part of the buffers.
pub struct Lent<'a> {
    pool: &'a Pool,
    pub bytes: u64,
}

impl State {
    fn idle_bytes(&self) -> u64 {
        (self.idle.len() * PAGE) as u64
    }

    /// No more are kept than a round of checkpoints is likely to use.
    fn wanted_idle(&self) -> u64 {
        let Allowance { ready, buffers, expected, .. } = self.allowed;
        ready.saturating_sub(self.held).max(buffers.min(expected))
    }

    fn lacks_page(&self) -> bool {
        self.allowed.makes_ahead && self.held + self.idle_bytes() + PAGE as u64 <= self.allowed.ready
    }

    fn has_room(&self, bytes: u64) -> bool {
        self.held.saturating_add(bytes) <= self.allowed.for_copies
    }
}

impl Pool {
    pub fn allow(&self, allowed: Allowance) {
        self.0.lock().unwrap().allowed = allowed;
        self.1.notify_all();
    }

    pub fn is_frugal(&self) -> bool {
        self.0.lock().unwrap().allowed.is_frugal
    }

    pub fn held(&self) -> u64 {
        self.0.lock().unwrap().held
    }

    /// Whether copies of so many bytes could come to stay in memory now.
    pub fn has_room(&self, bytes: u64) -> bool {
        self.0.lock().unwrap().has_room(bytes.max(1))
    }

    /// Says whether a new copy of about so many bytes fits beside those that are arriving, and then counts on it.
    pub fn promise(&self, bytes: u64) -> bool {
        let mut state = self.0.lock().unwrap();
        let fits = state.has_room(state.promised.saturating_add(bytes.max(1)));
        state.promised += if fits { bytes } else { 0 };
        fits
    }

    pub fn end_promise(&self, bytes: u64) {
        self.0.lock().unwrap().promised -= bytes;
    }

    pub fn can_grow(&self, bytes: u64) -> bool {
        self.0.lock().unwrap().allowed.growth >= bytes
    }

    /// Takes `bytes` for a fetch, if they are there.
    pub fn can_spare(&self, bytes: u64) -> bool {
        let for_fetches = &mut self.0.lock().unwrap().allowed.for_fetches;
        for_fetches.checked_sub(bytes.max(1)).map(|left| *for_fetches = left).is_some()
    }

    pub fn is_overfull(&self) -> bool {
        let state = self.0.lock().unwrap();
        state.held > state.allowed.most_for_copies
    }

    /// Takes `bytes` for a copy, unless that is to go to the store. One on tmpfs has no more memory than this has.
    pub fn hold(&self, bytes: u64, has_disk: bool) -> io::Result<bool> {
        let mut state = self.0.lock().unwrap();
        if !state.has_room(bytes) || has_disk && state.allowed.growth < bytes {
            return Ok(false);
        }
        state.held += bytes;
        if has_disk {
            state.allowed.growth -= bytes;
            return Ok(true);
        }
        drop(state);
        self.grow(bytes).inspect_err(|_| self.release(bytes)).map(|()| true)
    }

    pub fn release(&self, bytes: u64) {
        let mut state = self.0.lock().unwrap();
        state.held -= bytes;
        state.allowed.growth = state.allowed.growth.saturating_add(bytes);
        self.1.notify_all();
    }

    /// Takes `bytes` for a store in memory. Its file system would go on until the kernel killed a process.
    pub fn grow(&self, bytes: u64) -> io::Result<()> {
        let is_short = |state: &mut State| state.allowed.growth < bytes;
        let (mut state, _) = self.1.wait_timeout_while(self.0.lock().unwrap(), PATIENCE, is_short).unwrap();
        let refusal = || io::Error::new(io::ErrorKind::StorageFull, "it is in memory, of which none is left");
        state.allowed.growth = state.allowed.growth.checked_sub(bytes).ok_or_else(refusal)?;
        Ok(())
    }

    /// The buffers for a copy of this length. All get the same part of theirs, while there are any.
    pub fn lend(&self, length: u64) -> Lent<'_> {
        let mut state = self.0.lock().unwrap();
        let Allowance { buffers, expected, .. } = state.allowed;
        let fair = (length as f64 * buffers as f64 / expected.max(1) as f64) as u64;
        let bytes = fair.min(length).min(buffers.saturating_sub(state.lent));
        state.lent += bytes;
        Lent { pool: self, bytes }
    }

    pub fn page(&self) -> io::Result<Page> {
        let idle = self.0.lock().unwrap().idle.pop();
        idle.map_or_else(Page::new, Ok)
    }

    pub fn keep(&self, mut page: Page) {
        if page.discard().is_ok() {
            let mut state = self.0.lock().unwrap();
            if state.idle_bytes() < state.wanted_idle() {
                state.idle.push(page);
            }
        }
    }

    /// Whether [`tend`](Self::tend) has anything to do.
    pub fn needs_tending(&self) -> bool {
        let state = self.0.lock().unwrap();
        state.lacks_page() || state.idle_bytes() > 2 * state.wanted_idle() + PAGE as u64
    }

    /// Makes or frees one page, and says whether to go on.
    pub fn tend(&self) -> bool {
        let mut state = self.0.lock().unwrap();
        if state.idle_bytes() >= state.wanted_idle() + PAGE as u64 {
            let surplus = state.idle.pop();
            drop(state);
            return surplus.is_some();
        }
        let is_lacking = state.lacks_page();
        drop(state);
        let Some(Ok(mut page)) = is_lacking.then(Page::new) else { return false };
        page.touch();
        page.discard().map(|()| self.0.lock().unwrap().idle.push(page)).is_ok()
    }
}

impl Drop for Lent<'_> {
    fn drop(&mut self) {
        self.pool.0.lock().unwrap().lent -= self.bytes;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HUGE: u64 = PAGE as u64;

    #[test]
    fn pages_are_used_again_and_no_more_are_kept_than_are_allowed() {
        let pool = Pool::default();
        let idle = || pool.0.lock().unwrap().idle.len();
        for (allowed, expected, kept) in [(9, 3, 3), (2, 3, 2), (0, 3, 0)] {
            pool.allow(Allowance {
                buffers: allowed * HUGE,
                expected: expected * HUGE,
                ..Default::default()
            });
            let pages = [(); 5].map(|()| pool.page().unwrap());
            assert_eq!(idle(), 0);
            pages.into_iter().for_each(|page| pool.keep(page));
            assert_eq!(idle(), kept);
        }
    }

    #[test]
    fn pages_are_made_ahead_of_the_copies_and_freed_when_those_shrink() {
        let pool = Pool::default();
        for (ready, held, idle) in [(7, 0, 7), (12, 2, 10), (3, 0, 1)] {
            pool.allow(Allowance {
                for_copies: u64::MAX,
                ready: ready * HUGE,
                makes_ahead: true,
                ..Default::default()
            });
            assert!(pool.hold(held * HUGE, true).unwrap() && pool.needs_tending());
            while pool.tend() {}
            assert_eq!(pool.0.lock().unwrap().idle.len(), idle);
            assert!(!pool.needs_tending());
        }
    }

    #[test]
    fn copies_that_are_larger_than_expected_get_no_more_than_is_allowed_in_all() {
        let pool = Pool::default();
        pool.allow(Allowance { buffers: 100, expected: 200, ..Default::default() });
        let three = || [(); 3].map(|()| pool.lend(120)).map(|lent| lent.bytes);
        assert_eq!([three(), three()], [[60, 40, 0]; 2]);
    }
}
