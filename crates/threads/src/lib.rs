//! The threads of a rank: whose clock readings are recorded, what they are called, and what they decide among themselves
//! (`order`). Nothing here needs a session.

#![allow(non_upper_case_globals, reason = "the kernel's names")]

pub mod collectors;
pub mod ids;
pub mod lookups;
pub mod order;
pub mod python;
pub mod unplaced_output;

use regrow_snapshot::running_time;
use regrow_sys::process::{sleep, thread};
use regrow_sys::{Syscall, role};
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

/// How long to wait for another thread's turn with the receipts to end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Patience {
    Brief,
    Endless,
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

/// What the runtime says of the calling thread.
pub struct Runtime {
    /// Whether it is inside Regrow already, as it is when a signal handler has interrupted it there.
    pub is_inside: fn() -> bool,
    /// Runs the handler of a signal from the user, if one is due.
    pub before_sleep: fn() -> Sleep,
}

static RUNTIME: OnceLock<Runtime> = OnceLock::new();
static RECORDED_THREAD: AtomicUsize = AtomicUsize::new(0);
/// An address on the stack of whoever last had a session.
static ENTERED_AT: AtomicUsize = AtomicUsize::new(0);

/// The thread that is ending the process, if one is.
static EXITING_THREAD: AtomicUsize = AtomicUsize::new(0);

/// Makes the calling thread the one whose clock readings and random numbers are recorded. Other
/// threads take theirs in an order that timing decides, which one sequence of receipts cannot hold.
pub fn note_recorded_thread() {
    RECORDED_THREAD.store(thread(), Relaxed);
}

#[inline]
pub fn is_recorded_thread() -> bool {
    RECORDED_THREAD.load(Relaxed) == thread()
}

pub fn open(runtime: Runtime) {
    extern "C" fn in_child() {
        role::set_open(false);
    }
    RUNTIME.get_or_init(|| runtime);
    note_recorded_thread();
    role::note_process();
    // SAFETY: the handler lives as long as the process, since this library is never unloaded.
    unsafe { libc::pthread_atfork(None, None, Some(in_child)) };
    role::set_open(true);
}

#[inline]
pub fn is_inside() -> bool {
    RUNTIME.get().is_some_and(|it| (it.is_inside)())
}

pub fn before_sleep() -> Sleep {
    RUNTIME.get().map_or(Sleep::AsAsked, |it| (it.before_sleep)())
}

/// From now on other threads get no turn, as if the process had ended already. One that is busy could take every turn.
pub fn begin_exit() {
    EXITING_THREAD.store(thread(), Relaxed);
}

/// False if the calling thread is to have no session just now. It does not return once another is ending the process.
#[inline]
pub fn may_enter() -> bool {
    if lookups::is_under_way() {
        return false;
    }
    while ![0, thread()].contains(&EXITING_THREAD.load(Relaxed)) && !is_inside() && role::is_rank() {
        sleep(Duration::from_secs(1));
    }
    true
}

/// Call after each session, with an address on the stack.
#[inline]
pub fn note_entered_at(address: usize) {
    ENTERED_AT.store(address, Relaxed);
}

/// Whether the last session was entered from this part of a stack. It is true only once for each.
pub fn has_entered_from(frames: Range<usize>) -> bool {
    frames.contains(&ENTERED_AT.load(Relaxed)) && frames.contains(&ENTERED_AT.swap(0, Relaxed))
}

/// A thread that polls for another's work sleeps for less than this, as a rule.
const LONG_SLEEP: Duration = Duration::from_millis(500);
/// In milliseconds.
static END_OF_LONG_SLEEP: AtomicU64 = AtomicU64::new(0);

/// The [`running_time`] at which the main thread's latest long sleep ends.
pub fn end_of_long_sleep() -> Duration {
    Duration::from_millis(END_OF_LONG_SLEEP.load(Relaxed))
}

pub fn note_sleep(call: Syscall, length: Duration) {
    let is_sleep = matches!(call.number, libc::SYS_nanosleep | libc::SYS_clock_nanosleep);
    if is_sleep && length >= LONG_SLEEP && is_recorded_thread() {
        END_OF_LONG_SLEEP.store(running_time().saturating_add(length).as_millis() as u64, Relaxed);
    }
}
