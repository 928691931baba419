//! State of the whole library.

use std::cell::RefCell;

/// A variable that the thread inside MPI may use. Not thread-local, as threads may take turns.
pub struct Global<T>(RefCell<T>);

// SAFETY: up to MPI_THREAD_SERIALIZED the program lets one thread in at a time and orders their turns. Above it,
// `regrow_rank::threads::enter` does. Others come in only while that thread waits, which no `visit` does.
unsafe impl<T> Sync for Global<T> {}

impl<T> Global<T> {
    pub const fn new(value: T) -> Self {
        Self(RefCell::new(value))
    }

    /// `visit` must not call the program, which may call MPI again.
    #[inline(always)]
    pub fn with<R>(&self, visit: impl FnOnce(&mut T) -> R) -> R {
        visit(&mut self.0.borrow_mut())
    }
}
