//! Process-wide kernel state that nothing needs to check beforehand. It travels on the stack of
//! `capture`, and is put back while all threads are still parked.

use std::array;
use std::sync::atomic::Ordering::SeqCst;

use rustix::fs::Mode;
use rustix::io::Result;
use rustix::mm::{MapFlags, MlockAllFlags, MsyncFlags, ProtFlags};
use rustix::process::umask;

use crate::park::{PARK_SIGNAL, Parked};
use crate::procfs;
use crate::queued::{Queue, Queued};
use crate::scratch::Table;
use crate::sys::{self, SignalAction, signals_in, syscall};
use crate::timers::Timers;

pub struct Process {
    actions: [SignalAction; 64],
    /// Signals that are waiting for any thread. They come back once each, without their `siginfo`.
    pending: u64,
    /// These come back as they were, and are left out of the sets of pending signals. `None` if they are too many.
    queued: Option<Queue>,
    timers: Timers,
    limits: [Limit; Limit::KINDS],
    umask: Mode,
    is_dumpable: bool,
    may_use_amx: bool,
    locks_new_mappings: bool,
}

/// These have effects when they are taken or sent: the first sets its interval timer again, and the others end each other.
const NOT_TAKEN: [i32; 7] =
    [libc::SIGALRM, libc::SIGKILL, libc::SIGCONT, libc::SIGSTOP, libc::SIGTSTP, libc::SIGTTIN, libc::SIGTTOU];
const NOT_OURS: u64 = !(1 << (PARK_SIGNAL - 1));

const ARCH_GET_XCOMP_PERM: usize = 0x1022;
const ARCH_REQ_XCOMP_PERM: usize = 0x1023;
const XFEATURE_XTILEDATA: usize = 18;

impl Process {
    pub fn save(parked: &Parked, text: &mut Table<u8>) -> Result<Process> {
        // A timer that fires meanwhile must be saved as a timer or as a signal: not both, not neither.
        let mut pending = save_pending(parked, text)?;
        let mut timers = loop {
            let timers = Timers::save(text)?;
            let before = std::mem::replace(&mut pending, save_pending(parked, text)?);
            if before == pending {
                break timers;
            }
        };
        let not_taken = NOT_TAKEN.iter().fold(0, |set, signal| set | 1 << (signal - 1));
        let with_values = (!not_taken | timers.signals()) & NOT_OURS;
        let queued = Queued::save(with_values, pending, parked, text)?;
        queued.iter().flatten().filter_map(Queued::timer).try_for_each(|id| timers.look_again(id))?;
        let mask = umask(Mode::empty());
        umask(mask);
        let mut features = 0u64;
        // SAFETY: the kernel fills `features`, if it knows the call.
        let _ = unsafe { syscall!(SYS_arch_prctl, ARCH_GET_XCOMP_PERM, &raw mut features) };
        Ok(Process {
            // SAFETY: this only asks.
            is_dumpable: unsafe { syscall!(SYS_prctl, libc::PR_GET_DUMPABLE) } != Ok(0),
            may_use_amx: features >> XFEATURE_XTILEDATA & 1 == 1,
            locks_new_mappings: locks_new_mappings(),
            actions: array::from_fn(|index| SignalAction::of(index as i32 + 1)),
            pending: pending & !with_values,
            queued,
            timers,
            limits: array::from_fn(Limit::get),
            umask: mask,
        })
    }

    pub fn timers(&self) -> &Timers {
        &self.timers
    }

    pub fn has_too_many_signals(&self) -> bool {
        self.queued.is_none()
    }

    pub fn restore(&self, parked: &Parked) -> Result<()> {
        umask(self.umask);
        // SAFETY: both only set flags.
        unsafe {
            if !self.is_dumpable {
                syscall!(SYS_prctl, libc::PR_SET_DUMPABLE, 0)?;
            }
            if self.may_use_amx {
                syscall!(SYS_arch_prctl, ARCH_REQ_XCOMP_PERM, XFEATURE_XTILEDATA)?;
            }
        }
        for (signal, action) in (1..).zip(&self.actions) {
            // SAFETY: the same action was installed before, and its code is back at the same address.
            unsafe { action.install(signal) };
        }
        for signal in signals_in(self.pending) {
            // SAFETY: every thread has signals blocked, so this only makes it pending again.
            unsafe { syscall!(SYS_kill, sys::pid(), signal)? };
        }
        for thread in parked.threads() {
            for signal in signals_in(thread.pending.load(SeqCst)) {
                // SAFETY: as above.
                unsafe { syscall!(SYS_tgkill, sys::pid(), thread.tid.load(SeqCst), signal)? };
            }
        }
        self.queued.iter().flatten().try_for_each(|it| it.send(parked))?;
        self.timers.restore(parked)?;
        if self.locks_new_mappings && may_lock(self.limits[libc::RLIMIT_MEMLOCK as usize].soft) {
            rustix::mm::mlockall(MlockAllFlags::FUTURE | MlockAllFlags::ONFAULT)?;
        }
        // Limits come last, since the program may have lowered them below what restoring needs.
        self.limits.iter().enumerate().try_for_each(|(kind, limit)| limit.set_as_far_as_allowed(kind))
    }
}

/// Whether `mlockall` is in force. Only a new mapping shows that.
fn locks_new_mappings() -> bool {
    // SAFETY: the mapping is new, and is never touched.
    unsafe {
        rustix::mm::mmap_anonymous(std::ptr::null_mut(), 1, ProtFlags::empty(), MapFlags::PRIVATE).is_ok_and(
            |page| {
                let is_locked =
                    rustix::mm::msync(page, 1, MsyncFlags::INVALIDATE) == Err(rustix::io::Errno::BUSY);
                rustix::mm::munmap(page, 1).is_ok() && is_locked
            },
        )
    }
}

/// Under a lower limit than the program had, its mappings would fail.
fn may_lock(limit: u64) -> bool {
    Limit::get(libc::RLIMIT_MEMLOCK as usize).soft >= limit.max(1)
}

/// Notes each thread's pending signals in the thread, and returns those of the process.
fn save_pending(parked: &Parked, text: &mut Table<u8>) -> Result<u64> {
    for thread in parked.threads() {
        thread.pending.store(procfs::signal_set(thread.captured_tid, "SigPnd:", text)? & NOT_OURS, SeqCst);
    }
    Ok(procfs::hex(procfs::value(text, "ShdPnd:")?)? & NOT_OURS)
}

#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct Limit {
    pub soft: u64,
    pub hard: u64,
}

impl Limit {
    pub const KINDS: usize = 16;

    pub fn get(kind: usize) -> Limit {
        let mut limit = Limit::default();
        // SAFETY: the kernel fills `limit`.
        let _ = unsafe { syscall!(SYS_prlimit64, 0, kind, 0, &raw mut limit) };
        limit
    }

    /// Hard limits often follow a machine's memory, and a lower one is no reason to refuse a restore.
    pub fn set_as_far_as_allowed(self, kind: usize) -> Result<()> {
        let allowed = Limit::get(kind).hard;
        let limit = Limit { soft: self.soft.min(allowed), hard: self.hard.min(allowed) };
        // SAFETY: the kernel only reads `limit`.
        unsafe { syscall!(SYS_prlimit64, 0, kind, &raw const limit, 0) }.map(drop)
    }
}
