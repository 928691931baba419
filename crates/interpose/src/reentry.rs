//! The two ways in which a layer may need the topmost. They are set before any call is routed.

use regrow_sys::{Returned, Syscall};
use std::sync::OnceLock;

pub struct Reentry {
    pub make: fn(Syscall) -> Returned,
    pub watch_copy: fn(),
}

pub static REENTRY: OnceLock<Reentry> = OnceLock::new();

/// Routes a call that takes the place of the program's, and makes it if need be. It must start no child.
pub fn make(call: Syscall) -> Returned {
    (REENTRY.get().expect("a call has been routed").make)(call)
}

/// In a copy of the process, whose own system calls the kernel has to be asked to trap again.
pub fn watch_copy() {
    REENTRY.get().inspect(|it| (it.watch_copy)());
}
