//! The calling process and thread, as the kernel knows them.

use crate::Syscall;
use std::arch::asm;
use std::time::Duration;

/// The address of this thread's control block. Unlike its tid, that survives a restore.
#[inline]
pub fn thread() -> usize {
    let pointer;
    // SAFETY: the x86-64 TLS ABI keeps the block's own address in its first word.
    unsafe { asm!("mov {}, fs:0", out(reg) pointer, options(nostack, readonly, preserves_flags)) };
    pointer
}

#[inline]
pub fn has_had_threads() -> bool {
    unsafe extern "C" {
        /// Nonzero until the process first starts a thread.
        static __libc_single_threaded: u8;
    }
    // SAFETY: only the one thread that exists ever changes it.
    unsafe { __libc_single_threaded == 0 }
}

#[inline]
pub fn real_pid() -> i32 {
    rustix::process::getpid().as_raw_nonzero().get()
}

#[inline]
pub fn thread_id() -> i32 {
    rustix::thread::gettid().as_raw_pid()
}

/// Sends this thread a signal, as the kernel does with the failure of a call.
pub fn raise(signal: i32) {
    let args = [real_pid(), thread_id(), signal, 0, 0, 0];
    Syscall { number: libc::SYS_tgkill, args: args.map(|it| it as usize) }.execute();
}

/// A signal may end it early.
pub fn sleep(time: Duration) {
    let _ = rustix::thread::nanosleep(&time.try_into().expect("it is short"));
}

/// The vDSO would make the same system call, from where the kernel traps it.
pub fn processor_time(clock: libc::clockid_t) -> Duration {
    let mut time = rustix::time::Timespec::default();
    crate::raw(libc::SYS_clock_gettime, [clock as usize, &raw mut time as usize, 0, 0]);
    time.try_into().unwrap_or_default()
}

/// What `ps` calls this thread.
pub fn command_name() -> String {
    rustix::thread::name().unwrap_or_default().to_string_lossy().into_owned()
}

pub fn is_command(names: &[&str]) -> bool {
    rustix::thread::name().is_ok_and(|own| names.iter().any(|name| name.as_bytes() == own.to_bytes()))
}
