//! Makes the calls that copy the process, so that the copy can put right what its parent's other threads have left.
//!
//! `pthread_atfork` would not do: other libraries' handlers may come first, and `_Fork` and `clone` run none.
//!
//! The heap, the runtime and the limits need this. A copy only tries Regrow's other locks.

use crate::limits::impose_on_child;
use crate::masks::without_signals;
use crate::{Returned, Syscall};
use libc::{CLONE_VM, SYS_clone, SYS_clone3, SYS_fork};
use std::sync::OnceLock;

static HANDLER: OnceLock<fn()> = OnceLock::new();

/// The handler is the first thing that a copy runs.
pub fn set_fork_handler(handler: fn()) {
    HANDLER.get_or_init(|| handler);
}

/// The kernel's `struct clone_args`, and where that has the stack and its size.
type Arguments = [usize; 11];
const STACK: usize = 5;
const STACK_SIZE: usize = 6;

/// Makes the call if it starts a process with memory of its own. That goes on with this stack for now. The result
/// includes the stack pointer that the call has asked for, or zero.
pub fn fork(call: Syscall) -> Option<(Returned, usize)> {
    let mut arguments = Arguments::default();
    let (flags, stack, call) = match call.number {
        SYS_fork => (0, 0, call),
        SYS_clone => (call.args[0], call.args[1], call.with(1, 0)),
        SYS_clone3 if call.args[1] <= size_of::<Arguments>() => {
            for (index, word) in arguments.iter_mut().enumerate().take(call.args[1] / size_of::<usize>()) {
                *word = call.with(0, call.args[0] + index * size_of::<usize>()).input(0)?;
            }
            let [start, size] = [STACK, STACK_SIZE].map(|index| std::mem::take(&mut arguments[index]));
            // The kernel refuses one without the other.
            let top = start.checked_add(size).filter(|_| (start == 0) == (size == 0))?;
            (arguments[0], top, call.with(0, arguments.as_ptr() as usize))
        }
        _ => return None,
    };
    (flags & CLONE_VM as usize == 0).then(|| {
        without_signals(|| {
            let result = call.execute_for_regrow();
            if result == 0 {
                (crate::upcalls::get().watch_copy)();
                HANDLER.get().inspect(|handler| handler());
                impose_on_child(true);
            }
            (result, stack)
        })
    })
}
