//! The rank keeps the process id that its first incarnation had, and the ids of its threads, its process group and its session.
//!
//! Programs put it in file names and seeds, and compare it to notice a fork. The C library goes on
//! using the real one. Where the program hands its own back to the kernel, it is translated.

use regrow_shm::FirstIds;
use regrow_snapshot::owners::present_tid;
use regrow_snapshot::revived::{self, first_tid, real_tid};
use regrow_sys::process::{arguments_with_ids, real_pid, thread_id};
use regrow_sys::{Returned, Syscall, raw, role};
use std::sync::atomic::{AtomicI32, AtomicU64, Ordering::Relaxed};

pub static PID: AtomicI32 = AtomicI32::new(0);
pub static PARENT: AtomicI32 = AtomicI32::new(0);
pub static GROUP: AtomicI32 = AtomicI32::new(0);
pub static SESSION: AtomicI32 = AtomicI32::new(0);
/// When the first incarnation started, in ticks since its machine did.
pub static START: AtomicU64 = AtomicU64::new(0);

/// What `getpgid` or `getsid` says of this process.
pub fn real(number: i64) -> i32 {
    Syscall { number, args: [0; 6] }.execute() as i32
}

/// Another process that is in the rank's group or its session has the same id for that as the rank.
pub fn show_group(call: Syscall, result: Returned) -> Returned {
    match call.number {
        libc::SYS_getpgid if result == real(call.number).into() => GROUP.load(Relaxed).into(),
        libc::SYS_getsid if result == real(call.number).into() => SESSION.load(Relaxed).into(),
        _ => result,
    }
}

/// A wait may be for any child in the rank's group.
pub fn translate_wait(call: Syscall) -> Syscall {
    let group = GROUP.load(Relaxed);
    match call.number {
        libc::SYS_wait4 if group > 1 && call.int(0) == -group => call.with(0, 0),
        libc::SYS_waitid if call.int(0) == libc::P_PGID as i32 && call.int(1) == group => {
            call.with(1, real(libc::SYS_getpgid) as usize)
        }
        _ => call,
    }
}

/// The system calls that take or give the id of the rank's process group or its session.
pub fn translate_group(call: Syscall) -> Option<Returned> {
    let (pid, group) = (PID.load(Relaxed), GROUP.load(Relaxed));
    let is_own = [0, pid].contains(&call.int(0));
    let present = || real(libc::SYS_getpgid);
    match call.number {
        _ if crate::is_inside() => None,
        libc::SYS_getpgrp => Some(group.into()),
        libc::SYS_getpgid if is_own => Some(group.into()),
        libc::SYS_getsid if is_own => Some(SESSION.load(Relaxed).into()),
        libc::SYS_kill if group > 1 && call.int(0) == -group && group != present() => {
            Some(call.with(0, 0).execute())
        }
        libc::SYS_getpriority | libc::SYS_setpriority
            if call.int(0) == libc::PRIO_PGRP as i32 && call.int(1) == group =>
        {
            Some(call.with(1, 0).execute())
        }
        libc::SYS_setpgid if is_own => {
            let wanted = if call.int(1) == 0 { pid } else { call.int(1) };
            let meant = if wanted == pid {
                real_pid()
            } else if wanted == group {
                present()
            } else {
                wanted
            };
            let result = call.with(0, 0).with(1, meant as usize).execute();
            GROUP.store(if result == 0 { wanted } else { group }, Relaxed);
            Some(result)
        }
        libc::SYS_setpgid if call.int(1) == group => Some(call.with(1, present() as usize).execute()),
        libc::SYS_setsid => Some(match call.execute() {
            failed @ ..0 => failed,
            _ => {
                [&GROUP, &SESSION].iter().for_each(|id| id.store(pid, Relaxed));
                pid.into()
            }
        }),
        _ => None,
    }
}

#[unsafe(no_mangle)]
pub extern "C" fn getpid() -> libc::pid_t {
    if role::is_rank() { PID.load(Relaxed) } else { shown_pid() }
}

#[unsafe(no_mangle)]
pub extern "C" fn gettid() -> libc::pid_t {
    let tid = thread_id();
    if role::is_rank() { shown_tid(tid) } else { tid }
}

pub fn shown_tid(real: i32) -> i32 {
    swap_main(first_tid(real))
}

pub fn first_ids() -> FirstIds {
    /// So many fit on the board.
    const MOST: usize = 2000;
    let tids = [real_pid()].into_iter().chain(revived::tids().filter(|&tid| tid != real_pid()));
    let pairs = tids.map(|tid| [shown_tid(tid), tid]).filter(|[first, real]| first != real);
    FirstIds { start: START.load(Relaxed), pairs: pairs.take(MOST).collect() }
}

pub fn is_thread(tid: i32) -> bool {
    raw(libc::SYS_tgkill, [real_pid() as usize, tid as usize, 0, 0]) == 0
}

/// The `fcntl` that says who gets a descriptor's signals.
pub fn set_owner(call: Syscall) -> Option<Returned> {
    const F_SETOWN_EX: i32 = 15;
    match call.int(1) {
        libc::F_SETOWN if role::is_rank() => Some(call.with(2, meant_thread(call.int(2)) as usize).execute()),
        F_SETOWN_EX if role::is_rank() => {
            let owner = call.input::<[i32; 2]>(2).map(|[kind, id]| [kind, meant_thread(id)])?;
            Some(call.with(2, owner.as_ptr() as usize).execute())
        }
        _ => None,
    }
}

/// A thread learns that it is the main one by finding that its id is the process's, even in a rank that has started afresh.
fn swap_main(tid: i32) -> i32 {
    match [first_tid(real_pid()), PID.load(Relaxed)] {
        [one, other] | [other, one] if tid == one => other,
        _ => tid,
    }
}

/// The real id of the thread that is meant. The C library passes real ones, and the program those that it was shown.
///
/// Only the main thread's real id can also be another's first, since the rest are [skipped](revived::skip_ids).
pub fn meant_thread(id: i32) -> i32 {
    match real_tid(swap_main(id)) {
        real if real == id => present_tid(id).unwrap_or(id),
        real if is_thread(real) && id != thread_id() => real,
        _ => id,
    }
}

/// The same call by the rank, with the ids that the kernel knows.
pub fn with_real_ids(mut call: Syscall) -> Syscall {
    use libc::*;
    let (shown, arguments) = (PID.load(Relaxed), arguments_with_ids(call));
    // Another process may have the first id of a thread by now, so that counts only where a thread is asked for.
    let begins_with_process = [SYS_kill, SYS_rt_sigqueueinfo, SYS_tgkill, SYS_rt_tgsigqueueinfo]
        .iter()
        .chain(&[SYS_pidfd_open, SYS_getpgid, SYS_getsid, SYS_setpgid, SYS_prlimit64])
        .chain(&[SYS_process_vm_readv, SYS_process_vm_writev])
        .any(|&number| number == call.number);
    let is_by_first_id = call.int(0) == shown && shown != real_pid();
    for at in arguments {
        call.args[at] = match call.int(at) {
            ..=0 => continue,
            // Whoever names the process by its first id names the thread so too.
            id if at == 1 && begins_with_process && is_by_first_id => real_tid(swap_main(id)),
            id if at > 0 || !begins_with_process => meant_thread(id),
            id if id == shown => real_pid(),
            id => id,
        } as usize;
    }
    call
}

/// Whether the caller has this id, or had it before a restore. Zero stands for the caller.
pub fn is_own_thread(tid: i32) -> bool {
    tid == 0 || meant_thread(tid) == thread_id()
}

/// A tid from before a restore lives on in the id of a thread's CPU clock, and in the C library's timers.
pub fn translate_thread(mut call: Syscall) -> Option<Returned> {
    let takes_clock =
        [libc::SYS_clock_gettime, libc::SYS_clock_getres, libc::SYS_clock_nanosleep, libc::SYS_timer_create];
    if !takes_clock.contains(&call.number) {
        return None;
    }
    let moved =
        |id| role::is_rank().then(|| meant_thread(id)).filter(|&real| real != id).or_else(|| present_tid(id));
    // Such an id is the complement of the tid, followed by three bits that say what is measured.
    let clock = Some(call.int(0)).filter(|&clock| clock < 0);
    let present = |id: i32, clock: i32| match id == PID.load(Relaxed) && clock & 4 == 0 {
        true if role::is_rank() => Some(real_pid()),
        _ => moved(id),
    };
    let clock = clock.and_then(|clock| Some(!present(!(clock >> 3), clock)? << 3 | clock & 7));
    let event = (call.number == libc::SYS_timer_create).then(|| call.input::<libc::sigevent>(1)).flatten();
    let event =
        event.filter(|event| event.sigev_notify & libc::SIGEV_THREAD_ID != 0).and_then(|mut event| {
            event.sigev_notify_thread_id = moved(event.sigev_notify_thread_id)?;
            Some(event)
        });
    if let Some(clock) = clock {
        call = call.with(0, clock as usize);
    }
    if let Some(event) = &event {
        call = call.with(1, std::ptr::from_ref(event) as usize);
    }
    (clock.is_some() || event.is_some()).then(|| call.execute())
}

/// The first id of a process of the script.
pub static FIRST: AtomicI32 = AtomicI32::new(0);
/// Zero until it has been restored. Its children have other ids.
pub static RESTORED: AtomicI32 = AtomicI32::new(0);

/// Call in the restored process, with what [`shown_pid`] gave before its capture.
pub fn keep_pid(first: i32) {
    FIRST.store(first, Relaxed);
    RESTORED.store(real_pid(), Relaxed);
}

pub fn shown_pid() -> i32 {
    let real = real_pid();
    if real == RESTORED.load(Relaxed) { FIRST.load(Relaxed) } else { real }
}
