//! The few functions of higher layers that lower ones need, and cannot be handed. They are set as a process starts.

use crate::{Returned, Syscall};
use std::sync::OnceLock;

pub struct Upcalls {
    pub make: fn(Syscall) -> Returned,
    /// In a copy of the process: has the kernel trap its own system calls again.
    pub watch_copy: fn(),
    /// Answers a listing of `/proc` by the rank, if that needs other ids.
    pub list_processes: fn(Syscall) -> Option<Returned>,
    /// Puts the rank's first ids into so many bytes of its line in `/proc`, and gives their new length.
    pub disguise_status: fn(&mut [u8], usize) -> Option<usize>,
    /// Hands on to a successor that the rank has been asked to end.
    pub carry_termination: fn(),
}

static UPCALLS: OnceLock<Upcalls> = OnceLock::new();

pub fn set(upcalls: Upcalls) {
    UPCALLS.get_or_init(|| upcalls);
}

pub fn get() -> &'static Upcalls {
    UPCALLS.get().expect("the process has started")
}

/// Routes a call that takes the place of the program's, and makes it if need be. It must start no child.
pub fn make(call: Syscall) -> Returned {
    (get().make)(call)
}
