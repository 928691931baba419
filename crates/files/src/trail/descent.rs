//! Knows a process again in a second run by its *descent*: which child it is of which child, and so on.
//!
//! Processes of one name often make the same look. One that took another's would leave that one to wait for good.

use crate::claims::{Key, key};
use regrow_sys::process::real_pid;
use std::sync::atomic::{AtomicI32, AtomicU64, Ordering::Relaxed};

/// The process that the others describe. Its child has a copy of them, or shares them until `exec`.
static PROCESS: AtomicI32 = AtomicI32::new(0);
static DESCENT: AtomicU64 = AtomicU64::new(0);
static CHILDREN: AtomicU64 = AtomicU64::new(0);

pub fn own() -> Key {
    let descent = DESCENT.load(Relaxed);
    if PROCESS.load(Relaxed) == real_pid() { descent } else { key(&(descent, CHILDREN.load(Relaxed))) }
}

pub fn set(descent: Key) {
    DESCENT.store(descent, Relaxed);
    CHILDREN.store(0, Relaxed);
    PROCESS.store(real_pid(), Relaxed);
}

/// Comes before this process starts another.
pub fn note_child() {
    if PROCESS.load(Relaxed) != real_pid() {
        set(own());
    }
    CHILDREN.fetch_add(1, Relaxed);
}
