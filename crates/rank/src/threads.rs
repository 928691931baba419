//! What the library needs for `MPI_THREAD_MULTIPLE`. Any other program has promised that its threads take turns, and pays for no lock.

use crate::owner_lock::has_had_threads;
use crate::runtime::with;
use regrow_interpose::entries::{self, Entry, Purpose};
use regrow_protocol::rank::Request;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

static IS_MULTIPLE: AtomicBool = AtomicBool::new(false);

/// From now on any thread may call in at any time, if it [enters](enter) first.
pub fn allow_multiple() {
    let has_daemon = with(|runtime| runtime.has_daemon());
    regrow_interpose::enable_entries(if has_daemon { regrow_shm::wake_self } else { || {} });
    IS_MULTIPLE.store(true, Relaxed);
}

#[inline(always)]
pub fn is_multiple() -> bool {
    IS_MULTIPLE.load(Relaxed)
}

/// Whether another thread may call in while this one waits.
pub fn may_be_several() -> bool {
    is_multiple() && has_had_threads()
}

/// Waits for this thread's turn in the library. `None` if it needs none, or has it already. A call that `is_local` never
/// communicates.
#[inline(always)]
pub fn enter(is_local: bool) -> Option<Entry> {
    #[inline(never)]
    fn enter(is_local: bool) -> Option<Entry> {
        if is_local {
            return entries::enter(Purpose::Local);
        }
        entries::enter_after(Purpose::Call, regrow_interpose::share_entries)
    }
    if is_multiple() { enter(is_local) } else { None }
}

/// For an error handler of the program's, which may leave by `longjmp` and never come back.
pub fn outside<T>(action: impl FnOnce() -> T) -> T {
    let has_left = entries::leave();
    let result = action();
    if has_left {
        std::mem::forget(enter(false));
    }
    result
}

/// Has other threads make their waits anew: those for `request`, which has been used up, or else all.
#[inline]
pub fn rouse(request: Option<Request>) {
    if entries::is_shared() {
        with(|runtime| runtime.rouse(request));
    }
}
