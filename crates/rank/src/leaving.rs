//! A rank that exits with 0 and without `MPI_Finalize`. MPICH lets such a job succeed, so the others must not wait for it there.

use crate::runtime::{Runtime, try_with, with};
use regrow_interpose::Patience;
use regrow_protocol::rank::Address;
use std::ffi::c_void;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

static HAS_SUCCEEDED: AtomicBool = AtomicBool::new(false);

unsafe extern "C" {
    fn on_exit(handler: extern "C" fn(i32, *mut c_void), argument: *mut c_void) -> i32;
}

/// Has such a rank send an empty message to each of `addresses`.
pub fn send_unless_finalized(addresses: Vec<Address>) {
    extern "C" fn note_code(code: i32, _: *mut c_void) {
        HAS_SUCCEEDED.store(code as u8 == 0, Relaxed);
    }
    with(|runtime| runtime.last_messages = addresses);
    // SAFETY: the handler lives as long as the process, since this library is never unloaded.
    unsafe { on_exit(note_code, std::ptr::null_mut()) };
}

/// This comes after the program's own exit handlers and destructors, any of which may yet call `MPI_Finalize`.
#[used]
#[unsafe(link_section = ".fini_array")]
static SEND: extern "C" fn() = {
    extern "C" fn send() {
        if HAS_SUCCEEDED.load(Relaxed) {
            try_with(Patience::Brief, Runtime::send_last_messages);
        }
    }
    send
};
