//! Lets a thread use files while another waits inside MPI, perhaps for what those files will bring about.
//!
//! The waiting thread keeps its lock, and lends the runtime to one *guest* at a time. It does so where it could also
//! take a checkpoint. Timing decides where that is, so it has a receipt (`runtime/threads.rs`).

use crate::owner_lock::{NAP, OwnerLock, Taken};
use crate::runtime::Runtime;
use std::ptr::null_mut;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicPtr};

/// Held by the guest, from when it begins to wait.
static GUEST: OwnerLock = OwnerLock::new();
static OFFER: AtomicPtr<Runtime> = AtomicPtr::new(null_mut());
static IS_LENT: AtomicBool = AtomicBool::new(false);

pub fn is_waiting() -> bool {
    GUEST.is_taken()
}

pub fn is_me() -> bool {
    GUEST.is_mine()
}

/// For a child of `fork`, in which a thread that was waiting does not exist.
pub fn forget() {
    GUEST.force_open();
}

/// Returns when the guest has finished. One must [be waiting](is_waiting).
#[cold]
pub fn lend(runtime: &mut Runtime) {
    IS_LENT.store(true, Relaxed);
    OFFER.store(runtime, Release);
    pause_until(|| (!IS_LENT.load(Acquire)).then_some(()));
}

/// Waits for `lock`, and returns it. But if the thread that has it lends the runtime first, runs `action` on that.
#[cold]
pub fn visit<'a>(lock: &'a OwnerLock, action: &mut dyn FnMut(&mut Runtime)) -> Option<Taken<'a>> {
    let guest = GUEST.take();
    let arrival = pause_until(|| {
        let offered = OFFER.swap(null_mut(), Acquire);
        if !offered.is_null() {
            return Some(Err(offered));
        }
        regrow_shm::wake_self();
        lock.try_take().map(Ok)
    });
    arrival
        .map_err(|runtime| {
            // SAFETY: `lend` gave up its only reference, and does not return until `IS_LENT` is cleared.
            action(unsafe { &mut *runtime });
            // The lender must not take this guest for the next.
            drop(guest);
            IS_LENT.store(false, Release);
        })
        .ok()
}

pub fn pause_until<T>(mut attempt: impl FnMut() -> Option<T>) -> T {
    for tries in 0u64.. {
        match attempt() {
            Some(result) => return result,
            None if tries < crate::owner_lock::EAGER_TRIES => rustix::thread::sched_yield(),
            None => drop(rustix::thread::nanosleep(&NAP.try_into().expect("it is short"))),
        }
    }
    unreachable!("it waits for ever")
}
