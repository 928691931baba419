//! Holds back what a handler prints to stdout about a signal from outside, until it is clear that the rank lives on.
//!
//! Many handlers print a line and raise the signal again. The rank's successor gets no signal, so it would not print that
//! line, and the job would halt for a replay that differs. Such a line goes to stderr, which a replay need not repeat.

use libc::*;
use regrow_sys::process::thread;
use regrow_sys::{Returned, Syscall, buffer, raw};
use std::sync::atomic::{AtomicU8, AtomicUsize, Ordering::SeqCst};

/// The thread whose words are held, or zero. Only that one uses the others.
static THREAD: AtomicUsize = AtomicUsize::new(0);
static WORDS: [AtomicU8; 8192] = [const { AtomicU8::new(0) }; 8192];
static LEN: AtomicUsize = AtomicUsize::new(0);

/// Call before the handler.
pub fn hold() {
    let _ = THREAD.compare_exchange(0, thread(), SeqCst, SeqCst);
}

/// Comes before each call. The result is that of a write which is held. Any call that dying does not need ends the holding.
pub fn before_call(call: Syscall) -> Option<Returned> {
    if THREAD.load(SeqCst) != thread() {
        return None;
    }
    let room = &WORDS[LEN.load(SeqCst)..];
    match call.number {
        SYS_write if call.int(0) == STDOUT_FILENO && call.args[2] <= room.len() => {
            // SAFETY: the kernel would read these bytes.
            let bytes = unsafe { buffer(call.args[1], call.args[2]) };
            room.iter().zip(&*bytes).for_each(|(word, &byte)| word.store(byte, SeqCst));
            LEN.fetch_add(bytes.len(), SeqCst);
            return Some(bytes.len() as Returned);
        }
        SYS_rt_sigaction | SYS_gettid | SYS_kill | SYS_tkill | SYS_tgkill => {}
        // Regrow closes a file of its own as it notes who sends a signal.
        SYS_close if call.int(0) != STDOUT_FILENO => {}
        // The first line that stdio prints comes after these.
        SYS_fstat | SYS_newfstatat | SYS_ioctl if call.int(0) == STDOUT_FILENO => {}
        _ => release(false),
    }
    None
}

/// Call after the handler.
pub fn release(is_dying: bool) {
    if THREAD.load(SeqCst) != thread() {
        return;
    }
    // No other thread may begin to hold meanwhile, and the write must not be held.
    THREAD.store(usize::MAX, SeqCst);
    let (words, len) = (WORDS.as_ptr(), LEN.swap(0, SeqCst));
    if len > 0 && is_dying {
        raw(SYS_write, [STDERR_FILENO as usize, words as usize, len, 0]);
    } else if len > 0 {
        // SAFETY: the bytes are ours. This goes through the C library so as to be recorded.
        unsafe { write(STDOUT_FILENO, words.cast(), len) };
    }
    THREAD.store(0, SeqCst);
}
