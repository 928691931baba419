//! Reads a file that the program has open, without disturbing it.
//!
//! The program's descriptor may be for writing only, or may see a stale cache, so the file is opened anew. But closing
//! any descriptor of a file drops the process's locks on it. So that is done by a short-lived process which shares this
//! one's memory, and has descriptors of its own.

use rustix::fs::{Mode, OFlags};
use rustix::io::{Errno, Result};
use rustix::process::{Pid, WaitOptions};
use std::arch::asm;
use std::os::fd::{AsRawFd, BorrowedFd};

const STACK: usize = 64 << 10;

struct Errand<'a> {
    path: String,
    buffer: &'a mut [u8],
    start: u64,
    result: Result<()>,
}

/// Fills `buffer` from `start`, as far as the file goes.
pub fn read(file: BorrowedFd, buffer: &mut [u8], start: u64) -> Result<()> {
    let path = format!("/proc/self/fd/{}", file.as_raw_fd());
    let mut errand = Errand { path, buffer, start, result: Err(Errno::INTR) };
    let mut stack = Vec::<u128>::with_capacity(STACK / size_of::<u128>());
    // No signal of the program's may be handled there, on that stack.
    let before = mask_signals(u64::MAX);
    let child: i64;
    // SAFETY: the child runs on a stack of its own, which is aligned, and never leaves this block. This thread is
    // suspended until it has exited, so it alone uses the errand. It sends no signal as it ends, so the program's own
    // waits do not see it.
    unsafe {
        asm!(
            "syscall",
            "test rax, rax",
            "jnz 2f",
            "mov rdi, rdx",
            "call {run}",
            "mov eax, {exit}",
            "xor edi, edi",
            "syscall",
            "2:",
            run = sym run,
            exit = const libc::SYS_exit,
            inlateout("rax") libc::SYS_clone => child,
            in("rdi") i64::from(libc::CLONE_VM | libc::CLONE_VFORK),
            in("rsi") stack.spare_capacity_mut().as_mut_ptr_range().end,
            in("rdx") &raw mut errand,
            lateout("rcx") _, lateout("r11") _,
        );
    }
    if let Some(child) = Pid::from_raw(child.max(0) as i32) {
        let _ = rustix::process::waitpid(Some(child), WaitOptions::from_bits_retain(libc::__WCLONE as u32));
    }
    mask_signals(before);
    if child < 0 { Err(Errno::from_raw_os_error(-child as i32)) } else { errand.result }
}

extern "C" fn run(errand: &mut Errand) {
    errand.result = rustix::fs::open(&errand.path, OFlags::CLOEXEC, Mode::empty()).and_then(|file| {
        let mut done = 0;
        while let len @ 1.. =
            rustix::io::pread(&file, &mut errand.buffer[done..], errand.start + done as u64)?
        {
            done += len;
        }
        Ok(())
    });
}

/// Returns the mask that there was.
fn mask_signals(mask: u64) -> u64 {
    let mut before = 0;
    // SAFETY: the kernel reads one mask and writes the other, and both are ours.
    unsafe {
        asm!(
            "syscall",
            inlateout("rax") libc::SYS_rt_sigprocmask => _,
            in("rdi") i64::from(libc::SIG_SETMASK), in("rsi") &raw const mask, in("rdx") &raw mut before,
            in("r10") size_of::<u64>(),
            lateout("rcx") _, lateout("r11") _,
            options(nostack),
        );
    }
    before
}
