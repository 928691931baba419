//! What threads decide and learn beside the rank's one sequence of calls.
//!
//! Any thread makes such *notes* at any time, with no session. They become receipts at the rank's next call, and so before
//! anything that depends on them can leave it. A successor reads them all before its threads go on.
//!
//! A note that is missing only leaves a thread to itself, as if there were none. The digests then judge its replay.

pub use super::sums::take_warning;
use super::{draws, entries, sums, timers, uses};
use crate::is_inside;
use regrow_protocol::receipt::Receipt;
use regrow_sys::process::sleep;
use regrow_sys::role;
use serde::{Deserialize, Serialize};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed, Ordering::SeqCst};
use std::sync::{Mutex, MutexGuard, OnceLock};
use std::time::Duration;

/// A receipt has no more than this many runs or values.
pub(super) const MOST_IN_NOTE: usize = 64;

static HAS_NEWS: AtomicBool = AtomicBool::new(false);
/// From before a capture until it is known whether there are notes to follow.
static IS_HELD: AtomicBool = AtomicBool::new(false);

static AWAITS_PEERS: AtomicBool = AtomicBool::new(false);
/// Marks a thread that [`is_busy`]. Every system call asks that, and a `thread_local!` may allocate, and cannot be unwound from.
static BUSY: OnceLock<libc::pthread_key_t> = OnceLock::new();

#[derive(Serialize, Deserialize)]
pub(super) enum Note {
    Order(uses::Note),
    Values(Vec<draws::Note>),
    LetGo(sums::Note),
    Timers(timers::Note),
    Entries(entries::Note),
}

/// Bounds what notes cost a program that would make millions. Each checkpoint renews it.
pub(super) struct Budget {
    spent: u64,
    since: Option<Duration>,
}

impl Budget {
    pub const NEW: Budget = Budget { spent: 0, since: None };
    const AT_ONCE: u64 = 200_000;
    const IN_A_MILLISECOND: u64 = 50;

    /// False if it is used up.
    pub fn spend(&mut self, now: Duration) -> bool {
        self.spent += 1;
        let passed = now.saturating_sub(*self.since.get_or_insert(now)).as_millis() as u64;
        self.spent <= Self::AT_ONCE + Self::IN_A_MILLISECOND * passed
    }

    /// The same for one that no checkpoint renews. It never saves up more than a new one has.
    pub fn spend_steadily(&mut self, now: Duration) -> bool {
        let passed = self.since.map_or(0, |since| now.saturating_sub(since).as_millis() as u64);
        if self.spent < Self::IN_A_MILLISECOND * passed {
            *self = Budget::NEW;
        }
        self.spend(now)
    }
}

/// Runs `action`, unless this is no rank, or a signal handler that has interrupted Regrow.
pub(super) fn apart<T>(action: impl FnOnce() -> T) -> Option<T> {
    (BUSY.get().is_some() && role::is_open() && !is_inside()).then(|| apart_in_any_job(action))
}

/// The same for what has to be done with protection off too, and within the runtime.
pub(super) fn apart_in_any_job<T>(action: impl FnOnce() -> T) -> T {
    let Some(&key) = BUSY.get() else { return action() };
    // SAFETY: the key exists, and its value is never followed.
    let set = |value| unsafe { libc::pthread_setspecific(key, value) };
    set(std::ptr::dangling());
    let result = action();
    set(std::ptr::null());
    result
}

/// Call as the process starts. The first keys need no allocation.
pub fn prepare() {
    let mut key = 0;
    // SAFETY: it only fills `key`.
    if unsafe { libc::pthread_key_create(&raw mut key, None) } == 0 {
        BUSY.get_or_init(|| key);
    }
}

/// Whether this thread may have one of these locks. A handler that has interrupted it must not wait for that.
pub fn is_busy() -> bool {
    // SAFETY: the key exists.
    BUSY.get().is_some_and(|&key| unsafe { !libc::pthread_getspecific(key).is_null() })
}

/// It never sleeps in the mutex. That call would be diverted, and leave frames deep in the program's stack.
pub(super) fn lock<T>(state: &Mutex<T>) -> MutexGuard<'_, T> {
    for tries in 0u64.. {
        match state.try_lock() {
            Ok(state) => return state,
            Err(_) if tries < 100 => std::hint::spin_loop(),
            Err(_) if tries < 200 => rustix::thread::sched_yield(),
            Err(_) => nap(),
        }
    }
    unreachable!("it waits for ever")
}

fn nap() {
    sleep(Duration::from_micros(100));
}

/// The same for a thread that is about to make a note or follow one.
pub(super) fn lock_to_decide<T>(state: &Mutex<T>) -> MutexGuard<'_, T> {
    loop {
        if let Some(state) = Some(lock(state)).filter(|_| !IS_HELD.load(SeqCst)) {
            return state;
        }
        nap();
    }
}

/// Call with the lock under which a note has been made.
pub(super) fn announce() {
    if !has_news() {
        HAS_NEWS.store(true, SeqCst);
    }
}

#[inline]
pub fn has_news() -> bool {
    HAS_NEWS.load(SeqCst)
}

/// The contents of the receipts that are due.
pub fn take_news() -> Vec<Vec<u8>> {
    HAS_NEWS.store(false, SeqCst);
    let notes = uses::take_notes().into_iter().chain(draws::take_notes());
    let notes = notes.chain(sums::take_notes()).chain(timers::take_notes()).chain(entries::take_notes());
    notes.map(|note| postcard::to_stdvec(&note).expect("a Vec has room")).collect()
}

/// Call before a capture. No thread decides anything from when this returns until [`release`].
pub fn hold() {
    IS_HELD.store(true, SeqCst);
    uses::renew();
    draws::renew();
}

/// Says whether replay is waiting for other ranks. No thread is late meanwhile.
pub fn set_awaits_peers(awaits: bool) {
    AWAITS_PEERS.store(awaits, Relaxed);
}

pub(super) fn awaits_peers() -> bool {
    AWAITS_PEERS.load(Relaxed)
}

pub fn release() {
    IS_HELD.store(false, SeqCst);
}

/// Call as a later incarnation begins, with the receipts that it is to replay.
pub fn inherit(receipts: &[u8]) {
    for (receipt, _) in Receipt::all(receipts) {
        let Receipt::Threads(bytes) = receipt else { continue };
        match postcard::from_bytes(&bytes) {
            Ok(Note::Order(note)) => uses::inherit(note),
            Ok(Note::Values(notes)) => draws::inherit(notes),
            Ok(Note::LetGo(note)) => sums::inherit(note),
            Ok(Note::Timers(note)) => timers::inherit(note),
            Ok(Note::Entries(note)) => entries::inherit(note),
            Err(_) => {}
        }
    }
}
