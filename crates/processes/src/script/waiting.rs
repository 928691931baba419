//! A process of the script that waits for the rank, or for another that does. It captures itself there, and the
//! rank keeps the image. If the rank is restored and then ends, the image is restored too, and its wait returns.

use super::image::{self, Taken};
use super::sharing::{descriptors, outlets};
use super::{board, companions, members};
use libc::*;
use regrow_files::ProcessLocks;
use regrow_files::fence::{self, Fence};
use regrow_sys::limits::lift_limits;
use regrow_sys::process::{real_pid, sleep, thread};
use regrow_sys::{Op, Returned, Syscall, end_incarnation, family, procfs, role};
use rustix::process::{Pid, Signal};
use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicUsize};
use std::time::Duration;

/// The name of an image begins with one of these, and ends with the [`digest`] of the process's children.
pub const IMAGE: &str = "regrow-script-image";
/// An image of a process that has other children too.
pub const CROWDED: &str = "regrow-script-crowded";

pub const OUTDATED: &str = "its script had begun to act on a signal, or beside the program, and no checkpoint holds \
                            how far it got";

/// A wait looks this often for the rank to have called `MPI_Init`. Most are short, so it starts at the least.
pub const NAPS: (Duration, Duration) = (Duration::from_micros(50), Duration::from_millis(20));

/// In a restored process, the child that it had. That has ended, and it has yet to be told.
static ENDED_CHILD: AtomicI32 = AtomicI32::new(0);

/// In a restored process, the first few of the other children that it had.
static LOST_CHILDREN: [AtomicI32; 8] = [const { AtomicI32::new(0) }; 8];

/// This process's child that is the rank, or an ancestor of it.
static CHILD_ABOVE_RANK: AtomicI32 = AtomicI32::new(0);
/// This process, once it has found that it [observes](family::observes) the rank.
static OBSERVER: AtomicI32 = AtomicI32::new(0);
/// The thread that has left an image. Whatever it does next will be done again if that is restored.
static CAPTURED_THREAD: AtomicUsize = AtomicUsize::new(0);
/// The process that has left one, or is about to, and has not gone on since. A copy of it has another id.
static CAPTURED_PROCESS: AtomicI32 = AtomicI32::new(0);
/// The process that has withdrawn its image, until the fence for that is saved. Its other threads must wait too.
static WITHDRAWING_PROCESS: AtomicI32 = AtomicI32::new(0);
// Raising a fence makes calls of its own.
thread_local!(static IS_WITHDRAWING: std::cell::Cell<bool> = const { std::cell::Cell::new(false) });
/// The thread that waits in that process.
static WAITING_THREAD: AtomicUsize = AtomicUsize::new(0);
/// Whether it had other children then. It may rightly act when one of those ends.
static IS_CROWDED: AtomicBool = AtomicBool::new(false);
/// How long a machine that shuts down is given to send its signal to every process.
const SHUTDOWN: Duration = Duration::from_secs(1);

/// Whether this process is in a wait that [`is_untrapped_bash`].
static IS_HEEDLESS: AtomicBool = AtomicBool::new(false);
/// Whether it has had a `SIGINT` there.
static HAS_DROPPED: AtomicBool = AtomicBool::new(false);

/// Without job control, which would give `wait4` options, bash sets a handler of `SIGINT` for each wait. So the one before
/// that shows whether there is a trap. The one that it has for the sake of `trap ... EXIT` blocks other signals, and no trap does.
/// `trap - INT` sets that one too, and then only its name tells it from a trap.
fn is_untrapped_bash(wait: Syscall) -> bool {
    let (before, [for_exit, _, _, mask]) =
        (crate::signals::BEFORE_INTERRUPT.load(Relaxed), action_of(SIGVTALRM));
    // SAFETY: the name ends with a NUL.
    let for_reset = || unsafe { dlsym(RTLD_DEFAULT, c"termsig_sighandler".as_ptr()) } as usize;
    wait.int(2) == 0
        && procfs::link(real_pid() as u32, "exe").ends_with(b"/bash")
        && (before == SIG_DFL || before == for_exit && mask != 0 || before == for_reset())
}

/// In the handler of a user's `SIGINT`: whether the script will go on as if there had been none.
pub fn drops_interrupt() -> bool {
    IS_HEEDLESS.load(Relaxed) && {
        HAS_DROPPED.store(true, Relaxed);
        true
    }
}

/// Bash heeds it after all if its command dies of `SIGINT`, and in the builtin `wait`, where it sends itself another.
fn heed_interrupt(signal: i32) {
    if signal == SIGINT && HAS_DROPPED.load(Relaxed) {
        board().note_terminated();
    }
}

/// Comes before each call. A captured process that acts before the rank has left has been sent a signal, and runs a
/// trap such as that for `EXIT`. It is about to die and the rank with it, so the trap is not due yet.
pub fn forestall(call: Syscall) {
    let is_beside_wait = WAITING_THREAD.load(Relaxed) != thread()
        && (has_image() || is_this_process(&WITHDRAWING_PROCESS) && !IS_WITHDRAWING.get());
    if is_beside_wait && reaches_outside(call) {
        return withdraw_image();
    } else if CAPTURED_THREAD.load(Relaxed) != thread() || !has_effect(call) {
        return;
    }
    CAPTURED_THREAD.store(0, Relaxed);
    if board().has_rank_left() {
        return;
    }
    if board().is_script_ending_rank() || IS_CROWDED.load(Relaxed) {
        return withdraw_image();
    }
    if has_trap() {
        sleep(SHUTDOWN);
        let own = real_pid() as u32;
        let is_below = |rank| !procfs::link(rank, "exe").is_empty() && family::ancestors(rank).contains(&own);
        if board().has_rank_left() {
            return;
        } else if board().rank_process().is_some_and(is_below) {
            // This may still be the trap for `EXIT`, which a restored script would run again.
            return withdraw_image();
        }
    }
    end_incarnation(&board())
}

/// A trap for one of these signals is meant to act while the program runs, for example to ask it to end.
fn has_trap() -> bool {
    [SIGUSR1, SIGUSR2, SIGALRM, SIGTERM].into_iter().any(is_trapped)
}

fn is_trapped(signal: i32) -> bool {
    ![SIG_DFL, SIG_IGN, handler_of(SIGVTALRM)].contains(&handler_of(signal))
}

/// Whether the handler of this signal is about to leave an image out of date. It may only note the signal, for later.
pub fn outdates_image(signal: i32) -> bool {
    has_image() && is_trapped(signal)
}

pub fn has_image() -> bool {
    is_this_process(&CAPTURED_PROCESS) && !board().has_rank_left()
}

fn is_this_process(process: &AtomicI32) -> bool {
    let process = process.load(SeqCst);
    process != 0 && process == real_pid()
}

/// Whether this `kill` is for a monitor that a restore has left out. The script would take an error for its own failure.
pub fn ends_lost_child(call: Syscall) -> bool {
    call.int(0) > 0 && LOST_CHILDREN.iter().any(|lost| lost.load(Relaxed) == call.int(0))
}

/// Comes before `kill`. A rank that its own script ends has not failed, and must not be restarted.
pub fn note_signal(call: Syscall) {
    let (target, signal, own) = (call.int(0), call.int(1), real_pid());
    heed_interrupt(signal);
    let is_ending = [SIGHUP, SIGINT, SIGQUIT, SIGABRT, SIGKILL, SIGALRM, SIGTERM].contains(&signal);
    let is_alive = |&rank: &u32| is_ending && !procfs::link(rank, "exe").is_empty();
    let Some(rank) = board().rank_process().filter(is_alive) else { return };
    let group = |pid: i32| rustix::process::getpgid(Pid::from_raw(pid)).ok().map(Pid::as_raw_pid);
    let is_aimed = match target {
        // That is how a shell dies of a signal that it has caught.
        _ if target == own => false,
        1.. => target as u32 == rank || family::ancestors(rank).contains(&(target as u32)),
        0 => group(rank as i32) == group(own),
        _ => group(rank as i32) == target.checked_neg(),
    };
    // Otherwise this is the trap for `EXIT` of a script that has been sent a signal itself.
    let is_meant = CAPTURED_THREAD.load(Relaxed) != thread()
        || IS_CROWDED.load(Relaxed)
        || has_trap()
        || procfs::name(own as u32) == "timeout";
    // A `SIGTERM` from outside that the script passes on may be a shutdown's, which the job has to survive.
    if is_aimed && is_meant && !board().is_terminated() {
        board().note_ending_signal(signal);
    }
}

/// What another thread has only read is in no image either.
fn reaches_outside(call: Syscall) -> bool {
    call.place().is_some()
        || call.op().takes_descriptor() && call.number != SYS_mmap
        || has_effect(call)
        || !matches!(regrow_files::trail::judge(call), Ok(None))
}

fn has_effect(call: Syscall) -> bool {
    matches!(call.op(), Op::Start | Op::Exec(_) | Op::Exit)
        || matches!(call.stream_written(), Some(1 | 2))
        || regrow_files::may_change(call)
}

/// For the sake of `trap ... EXIT`, bash gives one handler to all the signals that would end it.
fn handler_of(signal: i32) -> usize {
    action_of(signal)[0]
}

/// The handler, the flags, the restorer and the mask.
fn action_of(signal: i32) -> [usize; 4] {
    let mut action = [0usize; 4];
    let args = [signal as usize, 0, &raw mut action as usize, size_of::<u64>(), 0, 0];
    let call = Syscall { number: SYS_rt_sigaction, args };
    crate::signals::set_bare_action(call).unwrap_or_else(|| call.execute());
    action
}

pub fn wait(call: Syscall) -> Returned {
    let mut status = 0;
    let mut usage = [0u64; size_of::<rusage>() / 8];
    let call = if call.args[3] == 0 { call.with(3, &raw mut usage as usize) } else { call };
    let (call_for_us, mut nap) = (call.with(1, &raw mut status as usize), NAPS.0);
    IS_HEEDLESS.store(is_untrapped_bash(call), Relaxed);
    let result = loop {
        let is_patient = call.int(2) & WNOHANG == 0;
        let has_joined = is_patient && leave_image();
        if let child @ 1.. = ENDED_CHILD.load(Relaxed)
            && (call.int(0) <= 0 || call.int(0) == child)
        {
            ENDED_CHILD.store(0, Relaxed);
            status = board().child_status();
            call.output(3, [0u8; size_of::<rusage>()]);
            break child.into();
        }
        if !is_patient {
            break members::reap(call_for_us);
        } else if has_joined && !has_image() {
            break companions::wait_for_child(call_for_us);
        }
        let options = call.int(2) | if has_joined { 0 } else { WNOHANG };
        match call_for_us.with(2, options as usize).execute() {
            0 if is_patient => drop(rustix::thread::nanosleep(&lengthen(&mut nap))),
            result => break result,
        }
    };
    IS_HEEDLESS.store(false, Relaxed);
    if result <= 0 {
        return result;
    } else if WIFSIGNALED(status) {
        heed_interrupt(WTERMSIG(status));
    }
    // It may have been the program. The script has not killed it, since to send a signal is a change. One that dies so
    // each time is left to the script in the end.
    let is_killed = WIFSIGNALED(status) && [SIGKILL, SIGTERM].contains(&WTERMSIG(status));
    if is_killed && super::fences::can_start_afresh() && !board().wants_core() && !has_met_limit(call, status)
    {
        end_incarnation(&board());
    }
    let is_rank = board().rank_process() == Some(result as u32);
    let takes_rank_along = || CHILD_ABOVE_RANK.load(Relaxed) == result as i32 && !board().has_rank_left();
    if WIFSIGNALED(status) && (is_rank || takes_rank_along()) {
        if !board().has_script_sent(WTERMSIG(status)) {
            // The rank will be restarted, so what follows it in the script is not due yet.
            end_incarnation(&board());
        }
        board().note_rank_left();
    } else if is_rank && WIFEXITED(status) {
        // It may have exited without the C library.
        board().note_rank_left();
    }
    call.output(1, status);
    result
}

/// Whether the child may have died of the script's `ulimit -t`. The kernel judges that by ticks, which are rough under load.
fn has_met_limit(wait: Syscall, status: i32) -> bool {
    let seconds = |time: timeval| time.tv_sec as f64 + time.tv_usec as f64 / 1e6;
    let used = wait.input(3).map_or(0.0, |[user, system]: [timeval; 2]| seconds(user) + seconds(system));
    WTERMSIG(status) == SIGKILL && board().cpu_limit().is_some_and(|limit| used >= f64::from(limit) / 2.0)
}

/// `sigsuspend`, which is how `timeout` and the shell's `wait` wait.
pub fn suspend(call: Syscall) -> Returned {
    let mut nap = NAPS.0;
    while !leave_image() {
        let nap = lengthen(&mut nap);
        let args = [0, 0, &raw const nap as usize, call.args[0], call.args[1], 0];
        if let failed @ ..0 = (Syscall { number: SYS_ppoll, args }).execute() {
            return failed;
        }
    }
    if has_image() { call.execute() } else { companions::suspend(call) }
}

pub fn digest(children: &[u32]) -> String {
    format!("{:x}", xxhash_rust::xxh3::xxh3_64(format!("{children:?}").as_bytes()))
}

pub fn lengthen(nap: &mut Duration) -> rustix::thread::Timespec {
    *nap = (*nap + *nap / 8).min(NAPS.1);
    (*nap).try_into().expect("it is short")
}

/// Says whether the rank has called `MPI_Init`. Until then nobody knows which process it is.
fn leave_image() -> bool {
    // A busy daemon may be later than the rank in saying where the line of ancestors ends.
    let Some(rank) = board().first_process().and(board().rank_process()) else { return false };
    let own = real_pid() as u32;
    // A tracer comes here for each call of the rank's.
    if is_this_process(&OBSERVER) {
        return true;
    }
    let ancestors = family::ancestors(rank);
    let place = ancestors.iter().position(|&pid| pid == own);
    let Some(place) = place.filter(|_| ENDED_CHILD.load(Relaxed) == 0) else { return true };
    // This may be a Python that was the rank until its child took over.
    role::set_open(false);
    let _lifted = lift_limits();
    let above_rank = place.checked_sub(1).map_or(rank, |below| ancestors[below]);
    CHILD_ABOVE_RANK.store(above_rank as i32, Relaxed);
    die_with_parent();
    if family::observes(own, rank) {
        OBSERVER.store(own as i32, Relaxed);
        return true;
    }
    super::tee::take_over_in_script();
    super::alarm::publish();
    let mut others = procfs::children(own);
    let digest = digest(&others);
    let is_parent = others.extract_if(.., |child| *child == above_rank).count() == 1;
    // The capture makes calls of its own.
    CAPTURED_THREAD.store(0, Relaxed);
    WAITING_THREAD.store(thread(), Relaxed);
    CAPTURED_PROCESS.store(own as i32, Relaxed);
    let ids = [&[rank], &ancestors[..]].concat();
    let published = match is_parent {
        true => {
            capture(above_rank as i32, &others, &digest, &ids, ProcessLocks::own(place, descriptors(own)))
        }
        false => image::refusal("", "it does not simply wait for the rank"),
    };
    IS_CROWDED.store(!others.is_empty(), Relaxed);
    if is_parent && published.is_some() {
        CAPTURED_THREAD.store(thread(), Relaxed);
    }
    if let Some(file) = published {
        image::publish(file);
        // Another thread, or a handler, may have gone on during the capture.
        if CAPTURED_PROCESS.load(Relaxed) == 0 {
            withdraw_image();
        }
    }
    true
}

/// The rank and the first process do this too, so the whole line ends with a daemon that is killed.
/// The kernel sends the signal when the *thread* that has started this process ends, and only the main one is sure to stay.
pub fn die_with_parent() {
    let parent = rustix::process::getppid().map_or(0, |pid| pid.as_raw_pid() as u32);
    let is_known = rustix::fs::stat(format!("/proc/{parent}/task/{parent}/children")).is_ok();
    if !is_known || procfs::children(parent).contains(&(rustix::process::getpid().as_raw_pid() as u32)) {
        let _ = rustix::process::set_parent_process_death_signal(Some(Signal::KILL));
    }
}

/// `None` in the restored process. The `ids` are those of the rank and its ancestors.
fn capture(child: i32, others: &[u32], digest: &str, ids: &[u32], locks: ProcessLocks) -> Option<OwnedFd> {
    let kind = if others.is_empty() { IMAGE } else { CROWDED };
    match image::take(kind, digest, &outlets(real_pid() as u32)) {
        Taken::Original(file) => file,
        Taken::Restored => {
            members::note_return();
            board().set_former_ids(&[ids, others].concat());
            LOST_CHILDREN.iter().zip(others).for_each(|(lost, &pid)| lost.store(pid as i32, Relaxed));
            die_with_parent();
            if let Err(reason) = locks.retake(&board()) {
                super::halt(&format!("the script that started it cannot be brought back: {reason}"));
            }
            ENDED_CHILD.store(child, Relaxed);
            let _ = rustix::process::kill_process(rustix::process::getpid(), Signal::CHILD);
            None
        }
    }
}

/// The image that the rank has would lose or repeat what this process does next. Its next wait leaves another.
pub fn withdraw_image() {
    let _lifted = lift_limits();
    WITHDRAWING_PROCESS.store(real_pid(), SeqCst);
    CAPTURED_PROCESS.store(0, SeqCst);
    image::withdraw();
    let was_withdrawing = IS_WITHDRAWING.replace(true);
    fence::raise(Fence::Trap, OUTDATED);
    IS_WITHDRAWING.set(was_withdrawing);
    WITHDRAWING_PROCESS.store(0, SeqCst);
}
