//! Lets one thread into the library at a time, in a program that asked for `MPI_THREAD_MULTIPLE`.
//!
//! It was given less, but many programs never look, and their threads would corrupt the library's state.
//! Any other program has promised that its threads take turns, and pays for no lock.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Mutex, MutexGuard, PoisonError};

use crate::environment::this_thread;
use crate::global::Global;

const NOBODY: u64 = 0;

static IS_ENABLED: AtomicBool = AtomicBool::new(false);
static LOCK: Mutex<()> = Mutex::new(());
/// The holder comes in again if one of the program's callbacks calls MPI.
static HOLDER: AtomicU64 = AtomicU64::new(NOBODY);
/// Only the holder uses this. It is not on the stack, so that the lock can be given up further down.
static GUARD: Global<Option<MutexGuard<'static, ()>>> = Global::new(None);

pub struct EntryLock(());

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
        (!is_mine()).then(acquire).map(Self)
    }

    /// For an error handler of the program's, which may leave by `longjmp` and never come back.
    pub fn without<T>(action: impl FnOnce() -> T) -> T {
        if !is_mine() {
            return action();
        }
        release();
        let result = action();
        acquire();
        result
    }
}

impl Drop for EntryLock {
    fn drop(&mut self) {
        // A handler may have jumped out of a nested call, and into the callback that made it.
        if is_mine() {
            release();
        }
    }
}

fn is_mine() -> bool {
    HOLDER.load(Relaxed) == this_thread()
}

fn acquire() {
    let guard = LOCK.lock().unwrap_or_else(PoisonError::into_inner);
    HOLDER.store(this_thread(), Relaxed);
    GUARD.with(|kept| *kept = Some(guard));
}

fn release() {
    let _guard = GUARD.with(Option::take);
    HOLDER.store(NOBODY, Relaxed);
}
