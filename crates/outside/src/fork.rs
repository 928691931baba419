//! Makes the calls that copy the process, so that the copy can put right what its parent's other threads have left.
//!
//! `pthread_atfork` would not do: other libraries' handlers may come first, and `_Fork` and `clone` run none.
//!
//! Only the heap needs this. A copy takes no turn with the rank's receipts, and only tries Regrow's other locks.

use crate::children::without_signals;
use crate::syscall::{Returned, Syscall};
use libc::{CLONE_VM, SYS_clone, SYS_clone3, SYS_fork};
use std::sync::OnceLock;

static HANDLER: OnceLock<fn()> = OnceLock::new();

/// The handler is the first thing that a copy runs.
pub fn set_fork_handler(handler: fn()) {
    HANDLER.get_or_init(|| handler);
}

/// Makes the call if it starts a process with memory of its own, which goes on with this stack.
pub fn fork(call: Syscall) -> Option<Returned> {
    let is_plain = |flags: usize, stack: usize| flags & CLONE_VM as usize == 0 && stack == 0;
    let is_fork = call.number == SYS_fork
        || call.number == SYS_clone && is_plain(call.args[0], call.args[1])
        || call.number == SYS_clone3 && call.input(0).is_some_and(|it: [usize; 6]| is_plain(it[0], it[5]));
    is_fork.then(|| {
        without_signals(|| {
            let result = call.execute_for_regrow();
            if let (0, Some(handler)) = (result, HANDLER.get()) {
                handler();
            }
            result
        })
    })
}
