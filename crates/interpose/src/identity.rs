//! The rank keeps the process id that its first incarnation had, and the ids of its process group and its session.
//!
//! Programs put it in file names and seeds, and compare it to notice a fork. The C library goes on
//! using the real one. Where the program hands its own back to the kernel, it is translated.

use crate::Session;
use crate::session::Question;
use crate::syscall::{Returned, Syscall};
use crate::threads::{self, real_pid};
use regrow_snapshot::owners::present_tid;
use std::sync::atomic::{AtomicI32, AtomicU64, Ordering::Relaxed};

static PID: AtomicI32 = AtomicI32::new(0);
static PARENT: AtomicI32 = AtomicI32::new(0);
static GROUP: AtomicI32 = AtomicI32::new(0);
static SESSION: AtomicI32 = AtomicI32::new(0);
/// When the first incarnation started, in ticks since its machine did.
static START: AtomicU64 = AtomicU64::new(0);

impl Session<'_> {
    pub(crate) fn learn_identity(&mut self) {
        let (pid, parent, [group, session], start) =
            self.remember(Question::about(libc::SYS_getpid, 0), |_| {
                (
                    real_pid(),
                    rustix::process::Pid::as_raw(rustix::process::getppid()),
                    [libc::SYS_getpgid, libc::SYS_getsid].map(real),
                    regrow_shm::start_of(real_pid() as u32),
                )
            });
        PID.store(pid, Relaxed);
        PARENT.store(parent, Relaxed);
        GROUP.store(group, Relaxed);
        SESSION.store(session, Relaxed);
        START.store(start.unwrap_or(0), Relaxed);
    }
}

/// Puts the first incarnation's ids and its start into the `len` bytes that have been read from `/proc/self/stat`, and returns
/// their new length. By those a library such as psutil tells a process from another that has been given its id.
pub fn disguise_status(buffer: &mut [u8], len: usize) -> Option<usize> {
    let line = buffer[..len].strip_suffix(b"\n")?;
    // The name is in brackets, and may contain anything.
    let (from, to) = (line.iter().position(|&it| it == b' ')?, line.iter().rposition(|&it| it == b')')? + 1);
    let mut fields = Vec::from_iter(str::from_utf8(&line[to..]).ok()?.split(' ').map(str::to_owned));
    *fields.get_mut(20)? = START.load(Relaxed).to_string();
    (fields[3], fields[4]) = (GROUP.load(Relaxed).to_string(), SESSION.load(Relaxed).to_string());
    let line =
        [PID.load(Relaxed).to_string().as_bytes(), &line[from..to], fields.join(" ").as_bytes(), b"\n"]
            .concat();
    buffer.get_mut(..line.len())?.copy_from_slice(&line);
    Some(line.len())
}

/// What `getpgid` or `getsid` says of this process.
fn real(number: i64) -> i32 {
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
        _ if threads::is_inside() => None,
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
