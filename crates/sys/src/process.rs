//! The calling process and thread, as the kernel knows them, and the calls that start or name others.

use crate::Syscall;
use libc::*;
use std::arch::asm;
use std::ops::Range;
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
    Syscall { number: SYS_tgkill, args: args.map(|it| it as usize) }.execute();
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

/// Those of a call that starts a process or a thread.
pub fn flags_of(call: Syscall) -> i32 {
    match call.number {
        SYS_clone => call.args[0] as i32,
        SYS_clone3 => call.input::<u64>(0).unwrap_or(0) as i32,
        SYS_vfork => CLONE_VM | CLONE_VFORK,
        _ => 0,
    }
}

pub fn starts_thread(call: Syscall) -> bool {
    flags_of(call) & CLONE_THREAD != 0
}

pub fn suspends_parent(call: Syscall) -> bool {
    flags_of(call) & CLONE_VFORK != 0
}

/// Which arguments of a call are ids of processes or threads.
pub fn arguments_with_ids(call: Syscall) -> Range<usize> {
    match call.number {
        SYS_tgkill | SYS_rt_tgsigqueueinfo | SYS_kcmp => 0..2,
        SYS_getpriority | SYS_setpriority if call.int(0) == PRIO_PROCESS as i32 => 1..2,
        SYS_ioprio_get | SYS_ioprio_set if call.int(0) == 1 => 1..2,
        SYS_perf_event_open => 1..2,
        SYS_kill
        | SYS_tkill
        | SYS_rt_sigqueueinfo
        | SYS_prlimit64
        | SYS_getpgid
        | SYS_getsid
        | SYS_setpgid
        | SYS_pidfd_open
        | SYS_sched_getaffinity
        | SYS_sched_setaffinity
        | SYS_sched_getparam
        | SYS_sched_setparam
        | SYS_sched_getscheduler
        | SYS_sched_setscheduler
        | SYS_sched_getattr
        | SYS_sched_setattr
        | SYS_sched_rr_get_interval
        | SYS_get_robust_list
        | SYS_move_pages
        | SYS_migrate_pages
        | SYS_process_vm_readv
        | SYS_process_vm_writev => 0..1,
        _ => 0..0,
    }
}
