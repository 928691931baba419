//! The rank keeps the process id that its first incarnation had.
//!
//! Programs put it in file names and seeds, and compare it to notice a fork. The C library goes on
//! using the real one. Where the program hands its own back to the kernel, it is translated.

use crate::Session;
use crate::session::Question;
use crate::syscall::{Returned, Syscall};
use crate::threads::{self, real_pid};
use regrow_snapshot::owners::present_tid;
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};

static PID: AtomicI32 = AtomicI32::new(0);
static PARENT: AtomicI32 = AtomicI32::new(0);

impl Session<'_> {
    pub(crate) fn learn_identity(&mut self) {
        let (pid, parent) = self.remember(Question::about(libc::SYS_getpid, 0), |_| {
            (real_pid(), rustix::process::Pid::as_raw(rustix::process::getppid()))
        });
        PID.store(pid, Relaxed);
        PARENT.store(parent, Relaxed);
    }
}

#[unsafe(no_mangle)]
pub extern "C" fn getpid() -> libc::pid_t {
    if threads::is_rank() { PID.load(Relaxed) } else { real_pid() }
}

/// The system calls that take or give the id of a process or a thread.
pub fn translate(mut call: Syscall) -> Option<Returned> {
    let (shown, real) = (PID.load(Relaxed), real_pid());
    let ids = match call.number {
        libc::SYS_getppid => return Some(PARENT.load(Relaxed).into()),
        libc::SYS_timer_create | libc::SYS_clock_getres => return None,
        libc::SYS_kill if call.int(0) == PARENT.load(Relaxed) => return signal_parent(call),
        _ if shown == real => return None,
        // A thread learns that it is the main one by finding that its id is the process's.
        libc::SYS_gettid => return (call.execute() == real.into()).then_some(shown.into()),
        libc::SYS_tgkill | libc::SYS_rt_tgsigqueueinfo => 0..2,
        libc::SYS_getpriority | libc::SYS_setpriority => 1..2,
        _ => 0..1,
    };
    let mut is_changed = false;
    for id in call.args[ids].iter_mut().filter(|id| **id as i32 == shown) {
        (*id, is_changed) = (real as usize, true);
    }
    is_changed.then(|| call.execute())
}

/// Whether the caller has this id, or had it before a restore. Zero stands for the caller.
pub fn is_own_thread(tid: i32) -> bool {
    tid == 0 || present_tid(tid).unwrap_or(tid) == rustix::thread::gettid().as_raw_nonzero().get()
}

/// The id of the first parent may be a stranger's by now.
fn signal_parent(call: Syscall) -> Option<Returned> {
    if crate::script::is_lost() && call.int(1) != 0 {
        crate::script::halt(
            "it sends a signal to the script that started it, which has no process between a failure and the end of \
             the program. Use a file instead",
        );
    }
    let parent = rustix::process::getppid()?;
    Some(call.with(0, parent.as_raw_pid() as usize).execute())
}

/// A tid from before a restore lives on in the id of a thread's CPU clock, and in the C library's timers.
pub fn translate_thread(mut call: Syscall) -> Option<Returned> {
    let takes_clock =
        [libc::SYS_clock_gettime, libc::SYS_clock_getres, libc::SYS_clock_nanosleep, libc::SYS_timer_create];
    if !takes_clock.contains(&call.number) {
        return None;
    }
    // Such an id is the complement of the tid, followed by three bits that say what is measured.
    let clock = Some(call.int(0)).filter(|&clock| clock < 0);
    let present = |id: i32, clock: i32| match id == PID.load(Relaxed) && clock & 4 == 0 {
        true if threads::is_rank() => Some(real_pid()),
        _ => present_tid(id),
    };
    let clock = clock.and_then(|clock| Some(!present(!(clock >> 3), clock)? << 3 | clock & 7));
    let event = (call.number == libc::SYS_timer_create).then(|| call.input::<libc::sigevent>(1)).flatten();
    let event =
        event.filter(|event| event.sigev_notify & libc::SIGEV_THREAD_ID != 0).and_then(|mut event| {
            event.sigev_notify_thread_id = present_tid(event.sigev_notify_thread_id)?;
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

/// If `path` is in the rank's directory under `/proc`, what follows that directory.
pub fn in_own_proc(path: &[u8]) -> Option<&[u8]> {
    let rest = path.strip_prefix(b"/proc/")?;
    let (name, rest) = rest.split_at(rest.iter().position(|&byte| byte == b'/').unwrap_or(rest.len()));
    let pid: i32 = str::from_utf8(name).ok()?.parse().ok()?;
    (pid == PID.load(Relaxed)).then_some(rest)
}
