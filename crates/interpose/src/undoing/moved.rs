//! Makes the absolute paths of a rank, its script and its children follow the [directories that were moved](regrow_undo::copies::moved).

use crate::files::{parent, second_place};
use crate::syscall::Syscall;
use regrow_shm::Board;
use regrow_undo::copies::moved::Moves;
use std::ffi::CString;
use std::sync::atomic::{AtomicPtr, Ordering};

/// The latest leg in which this process has looked, and what it found. No lock would be safe in a handler or after a fork.
static KNOWN: AtomicPtr<(u32, Option<Moves>)> = AtomicPtr::new(std::ptr::null_mut());

/// The call to make in the place of this one. `paths` keeps what that points to.
#[inline(never)]
pub fn follow(mut call: Syscall, paths: &mut Vec<CString>) -> Syscall {
    let places = crate::route::place_of(call).into_iter().chain(second_place(call)).map(|it| it.argument);
    for argument in places.chain((call.number == libc::SYS_execve).then_some(0)) {
        if let Some(path) = Some(call.path(argument)).filter(|it| it.starts_with(b"/")).and_then(moved) {
            call = call.with(argument, paths.push_mut(path).as_ptr() as usize);
        }
    }
    call
}

fn moved(path: &[u8]) -> Option<CString> {
    let board = Board::lent().or_else(Board::inherited)?;
    let leg @ 1.. = board.leg() else { return None };
    // SAFETY: what it points to is never changed or freed.
    let moves = match unsafe { KNOWN.load(Ordering::Acquire).as_ref() } {
        Some((of, moves)) if *of == leg => moves,
        _ => {
            let moves = crate::outage::patiently(|_| Moves::read(&board.undo()))
                .unwrap_or_else(|errno| crate::script::halt_by(&board, &super::complaint(errno)));
            let known = Box::leak(Box::new((leg, moves)));
            KNOWN.store(known, Ordering::Release);
            &known.1
        }
    };
    let moved = moves.as_ref()?.follow(path)?;
    // The job directory itself may have been put under the old path.
    CString::new(moved).ok().filter(|_| !path.starts_with(&[parent(&board.undo()), b"/"].concat()))
}
