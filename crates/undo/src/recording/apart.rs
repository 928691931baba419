//! Runs the recorder where the program cannot notice it: in a short-lived thread with descriptors and a umask of its own.
//!
//! Among the program's descriptors it would take numbers that other threads were to get, or find none left. And closing
//! any descriptor of a file drops the locks that were taken through the same table.

use crate::system_call;
use rustix::fs::Mode;
use rustix::io::{Errno, Result};
use std::arch::asm;
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};

/// The thread that was started last.
static LATEST: AtomicI32 = AtomicI32::new(0);

/// Whether this is such a thread, in which a descriptor's number does not mean what it does to the program.
pub fn is_recorders_thread() -> bool {
    let latest = LATEST.load(Relaxed);
    latest != 0 && latest == rustix::thread::gettid().as_raw_pid()
}

/// In `work` the program's descriptors are reached through `/proc/self/fd`, and its own through `/proc/thread-self/fd`.
pub fn run(work: impl FnOnce() -> Result<()>) -> Result<()> {
    let (mut work, mut result) = (Some(work), Err(Errno::INTR));
    let mut errand: &mut dyn FnMut() =
        &mut || result = leave_descriptors().and_then(|()| work.take().map_or(Ok(()), |work| work()));
    // No signal of the program's may be handled there.
    let before = mask_signals(u64::MAX);
    let shared = libc::CLONE_VM | libc::CLONE_FILES | libc::CLONE_SIGHAND | libc::CLONE_THREAD;
    let thread: i64;
    // SAFETY: this thread is suspended until the other has exited. So that one may use the errand, the thread-local
    // storage, and the stack below this frame, which is aligned for a call. It never leaves this block.
    unsafe {
        asm!(
            "syscall",
            "test rax, rax",
            "jnz 2f",
            "mov rdi, rdx",
            "call {enter}",
            "mov eax, {exit}",
            "xor edi, edi",
            "syscall",
            "2:",
            enter = sym enter,
            exit = const libc::SYS_exit,
            inlateout("rax") libc::SYS_clone => thread,
            in("rdi") i64::from(shared | libc::CLONE_VFORK), in("rsi") 0, in("rdx") &raw mut errand,
            lateout("rcx") _, lateout("r11") _,
        );
    }
    // It is listed among the process's threads for a moment longer. Yielding could cost a whole time slice.
    let process = rustix::process::getpid().as_raw_pid() as u64;
    // SAFETY: no signal is sent, and no memory handed over.
    while thread > 0 && unsafe { system_call(libc::SYS_tgkill, [process, thread as u64, 0, 0, 0]) }.is_ok() {
        let _ = rustix::thread::nanosleep(&rustix::thread::Timespec { tv_sec: 0, tv_nsec: 1000 });
    }
    mask_signals(before);
    if thread < 0 { Err(Errno::from_raw_os_error(-thread as i32)) } else { result }
}

extern "C" fn enter(errand: &mut &mut dyn FnMut()) {
    LATEST.store(rustix::thread::gettid().as_raw_pid(), Relaxed);
    errand();
    LATEST.store(0, Relaxed);
}

/// Begins an empty table. Before Linux 5.9 it begins as a copy.
fn leave_descriptors() -> Result<()> {
    rustix::process::umask(Mode::empty());
    let (all, table) =
        ([0, u32::MAX.into(), libc::CLOSE_RANGE_UNSHARE.into(), 0, 0], libc::CLONE_FILES as u64);
    // SAFETY: the program's own table stays as it is, and this thread uses none of the descriptors in it.
    unsafe {
        system_call(libc::SYS_close_range, all)
            .or_else(|_| system_call(libc::SYS_unshare, [table, 0, 0, 0, 0]))
    }
}

/// Returns the mask that there was.
fn mask_signals(mask: u64) -> u64 {
    // A rank's clock may make a call that is trapped, which is fatal while the trap's signal is blocked.
    let (mask, mut before) = (mask & !(1 << (libc::SIGSYS - 1)), 0u64);
    let (new, old) = (&raw const mask as u64, &raw mut before as u64);
    // SAFETY: the kernel reads one mask and writes the other, and both are ours.
    let _ = unsafe { system_call(libc::SYS_rt_sigprocmask, [libc::SIG_SETMASK as u64, new, old, 8, 0]) };
    before
}
