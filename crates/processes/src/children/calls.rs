//! The calls of a child, and of all that descend from it.

use regrow_files as files;
use regrow_files::safeguards::{self, Actor};
use regrow_shm::fd::LENT_BOARD;
use regrow_sys::{Op, Returned, Role, Syscall, failure};
use std::cell::Cell;

pub fn route(call: Syscall) -> Option<Returned> {
    thread_local!(static IS_INSIDE: Cell<bool> = const { Cell::new(false) });
    // Regrow's own descriptors are closed through the C library too, between a claim and its call.
    let was_inside = IS_INSIDE.replace(true);
    if !was_inside {
        files::end_claims_of_thread(call);
    }
    let result = match call.op() {
        // Python closes every descriptor before it starts a program.
        Op::Close(LENT_BOARD) => Some(failure(libc::EBADF)),
        Op::CloseRange => Some(files::close_range_but(call, LENT_BOARD..=LENT_BOARD)),
        _ => safeguards::change(Actor::Unrecorded(Role::Child, &crate::script::CHECKS), call),
    };
    IS_INSIDE.set(was_inside);
    result
}
