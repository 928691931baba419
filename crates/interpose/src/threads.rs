//! Who is calling: the thread whose clock readings are recorded, another of the rank's, or a child.

pub mod lookups;
pub mod names;
pub mod notes;
pub mod order;
pub mod sharing;
pub mod values;

use crate::Session;
use regrow_sys::limits::lift_limits;
use regrow_sys::process::{real_pid, sleep, thread};
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicUsize};
use std::time::Duration;

/// How long to wait for another thread's turn with the receipts to end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Patience {
    Brief,
    Endless,
}

type Action<'a> = &'a mut dyn FnMut(&mut Session);

#[derive(Clone, Copy)]
pub struct Entrance {
    /// Runs the action in a session, perhaps after a checkpoint. It does not if patience runs out, or if `is_inside`.
    pub enter: fn(Patience, Action),
    /// Whether this thread is inside Regrow already, as it is when a signal handler has interrupted it there.
    pub is_inside: fn() -> bool,
    /// Runs the handler of a signal from the user, if one is due.
    pub before_sleep: fn() -> Sleep,
}

/// What becomes of a sleep that the program is about to begin.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sleep {
    AsAsked,
    /// The program has been given a signal.
    Interrupted,
    /// It follows a poll that has missed in replay, where no answer comes sooner for waiting.
    Needless,
}

static ENTRANCE: OnceLock<Entrance> = OnceLock::new();
static IS_OPEN: AtomicBool = AtomicBool::new(false);
static RECORDED_THREAD: AtomicUsize = AtomicUsize::new(0);
/// An address on the stack of whoever last had a session.
static ENTERED_AT: AtomicUsize = AtomicUsize::new(0);
/// The rank's real pid, or zero while a capture may be about to change it.
static PROCESS: AtomicI32 = AtomicI32::new(0);
static HAS_HAD_CHILD: AtomicBool = AtomicBool::new(false);

/// The thread that is ending the process, if one is.
static EXITING_THREAD: AtomicUsize = AtomicUsize::new(0);

/// Makes the calling thread the one whose clock readings and random numbers are recorded. Other
/// threads take theirs in an order that timing decides, which one sequence of receipts cannot hold.
pub fn note_recorded_thread() {
    RECORDED_THREAD.store(thread(), Relaxed);
}

pub fn is_recorded_thread() -> bool {
    RECORDED_THREAD.load(Relaxed) == thread()
}

pub fn open(entrance: Entrance) {
    extern "C" fn in_child() {
        close();
    }
    ENTRANCE.get_or_init(|| entrance);
    note_recorded_thread();
    note_process();
    // SAFETY: the handler lives as long as the process, since this library is never unloaded.
    unsafe { libc::pthread_atfork(None, None, Some(in_child)) };
    IS_OPEN.store(true, Release);
}

pub fn close() {
    IS_OPEN.store(false, Release);
}

/// True in the rank, and in a child that shares its memory until it calls `exec`.
pub fn is_open() -> bool {
    IS_OPEN.load(Acquire)
}

/// True in the rank alone. That costs a system call once it has had a child.
pub fn is_rank() -> bool {
    is_open() && (!HAS_HAD_CHILD.load(Relaxed) || [0, real_pid()].contains(&PROCESS.load(Relaxed)))
}

/// Call before another process may get this one's memory, or a copy of it.
pub fn expect_child() {
    HAS_HAD_CHILD.store(true, Relaxed);
}

pub fn note_process() {
    PROCESS.store(real_pid(), Relaxed);
}

pub fn forget_process() {
    PROCESS.store(0, Relaxed);
}

pub fn is_inside() -> bool {
    ENTRANCE.get().is_some_and(|entrance| (entrance.is_inside)())
}

pub fn before_sleep() -> Sleep {
    ENTRANCE.get().map_or(Sleep::AsAsked, |entrance| (entrance.before_sleep)())
}

/// From now on other threads get no turn, as if the process had ended already. One that is busy could take every turn.
pub fn begin_exit() {
    EXITING_THREAD.store(thread(), Relaxed);
}

/// `None` if the call has to go unrecorded.
pub fn enter<T>(patience: Patience, action: impl FnOnce(&mut Session) -> T) -> Option<T> {
    enter_under_limits(patience, |session| {
        // Those that may wait are the ones that use files.
        let _lifted = (patience == Patience::Endless).then(lift_limits);
        action(session)
    })
}

/// The same for an `action` that lifts the program's limits itself, if it has to.
pub fn enter_under_limits<T>(patience: Patience, action: impl FnOnce(&mut Session) -> T) -> Option<T> {
    if lookups::is_under_way() {
        return None;
    }
    while ![0, thread()].contains(&EXITING_THREAD.load(Relaxed)) && !is_inside() && is_rank() {
        sleep(Duration::from_secs(1));
    }
    let (mut action, mut result) = (Some(action), None);
    (ENTRANCE.get()?.enter)(patience, &mut |session| {
        result = action.take().map(|action| action(session));
    });
    ENTERED_AT.store(&raw const action as usize, Relaxed);
    result
}

/// Whether the last session was entered from this part of a stack. It is true only once for each.
pub fn has_entered_from(frames: Range<usize>) -> bool {
    frames.contains(&ENTERED_AT.load(Relaxed)) && frames.contains(&ENTERED_AT.swap(0, Relaxed))
}
