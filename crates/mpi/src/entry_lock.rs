//! Lets one thread into the library at a time, in a program that asked for `MPI_THREAD_MULTIPLE`.
//!
//! It was given less, but many programs never look, and their threads would corrupt the library's state.
//! Any other program has promised that its threads take turns, and pays for no lock.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::environment::this_thread;

const NOBODY: u64 = 0;

static IS_ENABLED: AtomicBool = AtomicBool::new(false);
static LOCK: Mutex<()> = Mutex::new(());
/// The holder comes in again if one of the program's callbacks calls MPI.
static HOLDER: AtomicU64 = AtomicU64::new(NOBODY);

pub struct EntryLock {
    _guard: MutexGuard<'static, ()>,
}

impl EntryLock {
    pub fn enable() {
        IS_ENABLED.store(true, Relaxed);
    }

    /// `None` if the lock is not in use, or this thread has it already.
    #[inline(always)]
    pub fn take() -> Option<Self> {
        if IS_ENABLED.load(Relaxed) { Self::wait() } else { None }
    }

    #[inline(never)]
    fn wait() -> Option<Self> {
        (HOLDER.load(Relaxed) != this_thread()).then(|| {
            let _guard = LOCK.lock().unwrap_or_else(PoisonError::into_inner);
            HOLDER.store(this_thread(), Relaxed);
            Self { _guard }
        })
    }
}

impl Drop for EntryLock {
    fn drop(&mut self) {
        HOLDER.store(NOBODY, Relaxed);
    }
}
