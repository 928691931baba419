//! Which thread's clock readings are recorded, and how each thread gets its turn with the receipts.

pub mod lookups;

use crate::Session;
use regrow_snapshot::running_time;
use regrow_sys::Syscall;
use regrow_sys::limits::lift_limits;
use regrow_sys::process::{sleep, thread};
use regrow_sys::role;
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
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

pub fn is_recorded_thread() -> bool {
    RECORDED_THREAD.load(Relaxed) == thread()
}

pub fn open(entrance: Entrance) {
    extern "C" fn in_child() {
        role::set_open(false);
    }
    ENTRANCE.get_or_init(|| entrance);
    note_recorded_thread();
    role::note_process();
    // SAFETY: the handler lives as long as the process, since this library is never unloaded.
    unsafe { libc::pthread_atfork(None, None, Some(in_child)) };
    role::set_open(true);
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
    while ![0, thread()].contains(&EXITING_THREAD.load(Relaxed)) && !is_inside() && role::is_rank() {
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
