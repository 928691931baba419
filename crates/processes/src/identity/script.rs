//! A restored process of the script goes on knowing itself by its first id.

use super::procfs::id_in;
use regrow_sys::process::{arguments_with_ids, real_pid};
use regrow_sys::{Returned, Syscall, upcalls};
use regrow_threads::ids::{FIRST, RESTORED};
use std::sync::atomic::Ordering::Relaxed;

/// Makes a call that has the first id.
#[inline(never)]
pub fn translate(call: Syscall) -> Option<Returned> {
    translate_own(call).or_else(|| crate::script::members::answer(call))
}

fn translate_own(call: Syscall) -> Option<Returned> {
    let (first, real) = (FIRST.load(Relaxed), RESTORED.load(Relaxed));
    (first != real && real == real_pid()).then_some(())?;
    make_with_id(call, first, real)
}

/// The process, or the negated group, that the call or its path is about.
pub fn id_of(call: Syscall) -> Option<i32> {
    match call.place() {
        Some(place) => id_in(call.path(place.argument), b"/proc/").map(|it| it.0),
        None => arguments_with_ids(call).next().map(|at| call.int(at)),
    }
}

/// Makes the call with `real` in place of `first`, if it has that.
pub fn make_with_id(call: Syscall, first: i32, real: i32) -> Option<Returned> {
    let Some(place) = call.place() else {
        let at = arguments_with_ids(call).find(|&at| call.int(at) == first)?;
        return Some(upcalls::make(call.with(at, real as usize)));
    };
    let (_, rest) = id_in(call.path(place.argument), b"/proc/").filter(|it| it.0 == first)?;
    let path = [format!("/proc/{real}").as_bytes(), rest, b"\0"].concat();
    Some(upcalls::make(call.with(place.argument, path.as_ptr() as usize)))
}
