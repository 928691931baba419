//! A lock that knows which thread has it, survives a restore, and never calls the C library.

pub use regrow_interpose::has_had_threads;
use regrow_interpose::thread;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::Duration;

/// A thread that waits for another offers its core this many times, and then naps between tries.
pub const EAGER_TRIES: u64 = 1000;
pub const NAP: Duration = Duration::from_micros(50);

pub struct OwnerLock(AtomicUsize);

pub struct Taken<'a>(&'a OwnerLock);

impl OwnerLock {
    pub const fn new() -> OwnerLock {
        OwnerLock(AtomicUsize::new(0))
    }

    #[inline]
    pub fn is_taken(&self) -> bool {
        self.0.load(Relaxed) != 0
    }

    pub fn is_mine(&self) -> bool {
        self.0.load(Relaxed) == thread()
    }

    #[inline]
    pub fn take(&self) -> Taken<'_> {
        self.try_take().or_else(|| self.take_within(Duration::MAX)).expect("it waits for ever")
    }

    #[inline]
    pub fn try_take(&self) -> Option<Taken<'_>> {
        // An exchange that fails still waits for all earlier stores, and each call to MPI asks again for the stack that it is on.
        if self.is_taken() {
            return None;
        } else if !has_had_threads() {
            self.0.store(thread(), Relaxed);
            std::sync::atomic::compiler_fence(Acquire);
            return Some(Taken(self));
        }
        self.0.compare_exchange(0, thread(), Acquire, Relaxed).ok().map(|_| Taken(self))
    }

    /// For a child of `fork`, in which the thread that had the lock does not exist.
    pub fn force_open(&self) {
        self.0.store(0, Release);
    }

    #[cold]
    pub fn take_within(&self, patience: Duration) -> Option<Taken<'_>> {
        for _ in 0..EAGER_TRIES {
            if let Some(taken) = self.try_take() {
                return Some(taken);
            }
            rustix::thread::sched_yield();
        }
        (0..patience.as_nanos() / NAP.as_nanos()).find_map(|_| {
            let _ = rustix::thread::nanosleep(&NAP.try_into().expect("it is short"));
            self.try_take()
        })
    }
}

impl Drop for Taken<'_> {
    #[inline]
    fn drop(&mut self) {
        self.0.0.store(0, Release);
    }
}
