//! Until `MPI_Init`, one process may take the rank's place from another that is still running. The outbox can have only
//! one writer, so each has this lock while it takes the place, and while it uses one that is not yet its own for good.
//!
//! It is the kernel's lock on the link, which ends with its process and is not inherited.

use crate::fd;
use rustix::fs::{FlockOperation, fcntl_lock};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// The kernel does not count. Only one thread at a time uses the link.
static DEPTH: AtomicU32 = AtomicU32::new(0);

pub struct HandoverLock(());

impl HandoverLock {
    /// Call only in a process that has inherited a link.
    pub fn take() -> HandoverLock {
        if DEPTH.fetch_add(1, Relaxed) == 0 {
            let lock = || fcntl_lock(fd::inherited(fd::LINK), FlockOperation::LockExclusive);
            let _ = rustix::io::retry_on_intr(lock);
        }
        HandoverLock(())
    }
}

impl Drop for HandoverLock {
    fn drop(&mut self) {
        if DEPTH.fetch_sub(1, Relaxed) == 1 {
            let _ = fcntl_lock(fd::inherited(fd::LINK), FlockOperation::Unlock);
        }
    }
}
