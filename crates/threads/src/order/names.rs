//! Names for threads that are the same in replay. Their ids are not, and a race with `malloc` may decide their addresses.

use crate::{is_inside, is_recorded_thread};
use regrow_sys::process::thread;
use regrow_sys::{Syscall, role};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Mutex;

/// It says which of its parent's threads this is.
pub type Name = u32;

pub const MAIN: Name = 0;

/// By the address of each one's control block, which the C library uses again.
static GIVEN: Mutex<BTreeMap<usize, Name>> = Mutex::new(BTreeMap::new());

thread_local! {
    static OWN: Cell<Option<Name>> = const { Cell::new(None) };
    static STARTED: Cell<u32> = const { Cell::new(0) };
}

/// Call within [`notes::apart`](super::notes::apart).
pub fn own() -> Name {
    let name = OWN.get().or_else(|| is_recorded_thread().then_some(MAIN)).unwrap_or_else(|| {
        let given = super::notes::lock(&GIVEN).get(&thread()).copied();
        given.unwrap_or((thread() >> 12) as Name)
    });
    OWN.set(Some(name));
    name
}

/// Call before any system call.
#[inline]
pub fn note_start(call: Syscall) {
    let (flags, block) = match call.number {
        libc::SYS_clone => (call.args[0], call.args[4]),
        libc::SYS_clone3 if let Some(args) = call.input::<[usize; 8]>(0) => (args[0], args[7]),
        _ => return,
    };
    if flags & libc::CLONE_THREAD as usize != 0 && role::is_open() && !is_inside() {
        super::notes::apart(|| {
            STARTED.set(STARTED.get().wrapping_add(1));
            let name = own().wrapping_mul(0x9e37_79b9).wrapping_add(STARTED.get());
            super::notes::lock(&GIVEN).insert(block, name);
        });
    }
}
