//! Lets one thread into MPI at a time under `MPI_THREAD_MULTIPLE`, and keeps the order in which they came.
//!
//! The rank then still makes one sequence of calls. A thread that has to wait in MPI [steps aside](step_aside), and enters again.
//!
//! Nothing is noted while only the main thread enters. Once another has, MPI is *shared*: each entry is a [note](super::notes),
//! and so is each file call and each recorded reading of a clock. Whatever has left the rank thus has all entries before it on
//! record, and beyond the record any thread may come next.
//!
//! Unlike [other orders](super::uses) this one is never dropped, since receipts would go to the wrong thread. A replay that
//! cannot follow it halts.

use super::names::{self, Name};
use super::notes::{self, MOST_IN_NOTE};
use crate::{is_inside, is_recorded_thread};
use regrow_snapshot::running_time;
use regrow_sys::process::{has_had_threads, processor_time, sleep, thread};
use regrow_sys::role;
use rustix::thread::futex;
use serde::{Deserialize, Serialize};
use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize, Ordering::Relaxed, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

const SPINS: u32 = 400;
const NAP: Duration = Duration::from_millis(20);
/// How much later than [`SLOWER`] allows the next thread may be in replay, while the process is idle and while it computes.
const FOR_CALL: (Duration, Duration) = (Duration::from_secs(30), Duration::from_secs(300));
/// A thread that waits for another with a time limit may take fewer readings, so replay passes over those sooner.
const FOR_READING: (Duration, Duration) = (Duration::from_secs(1), FOR_CALL.1);
const SLOWER: u32 = 4;
/// A thread that has done no more than this between two polls is only waiting. Each poll is a note, so it rests after it.
const NO_WORK: Duration = Duration::from_micros(20);
const REST: Duration = Duration::from_micros(50);

/// The thread that has entered, or zero. These two are changed under the lock of `STATE`, or by the only thread.
static HOLDER: AtomicUsize = AtomicUsize::new(0);
static ENTRIES: AtomicU64 = AtomicU64::new(0);
/// Whether the holder has entered for [`Purpose::Local`].
static IS_LOCAL: AtomicBool = AtomicBool::new(false);
static IS_SHARED: AtomicBool = AtomicBool::new(false);
/// Whether a thread that has something to do is waiting to enter.
static IS_WANTED: AtomicBool = AtomicBool::new(false);
static HOOKS: OnceLock<Hooks> = OnceLock::new();
static STATE: Mutex<State> = Mutex::new(State::NEW);

thread_local! {
    /// The [`running_time`] at which this thread last left.
    static LEFT_AT: Cell<Option<Duration>> = const { Cell::new(None) };
}

pub struct Hooks {
    /// Ends the sleep of a thread that waits in MPI.
    pub wake_holder: fn(),
    /// Runs a wait without any lock of an interpreter's, which the awaited thread may need.
    pub beside_others: fn(&dyn Fn()),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Purpose {
    /// To MPI, or on a file.
    Call,
    Reading,
    /// A call to MPI that never communicates. It has no place in the order, since libraries make such calls under their own
    /// locks, as mpi4py does in each collective.
    Local,
}

/// Entries in a row by one thread.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Run {
    thread: Name,
    purpose: Purpose,
    entries: u64,
    /// The longest that it had stayed away before one of them, in milliseconds.
    absence: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Note {
    /// How many entries came before these. Those that are in no note were the main thread's.
    first: u64,
    /// In the first note, which may have no runs: how long it was until MPI became shared, in milliseconds.
    age: u64,
    runs: Vec<Run>,
}

struct Waiter {
    thread: usize,
    name: Name,
    is_local: bool,
    /// False if it has stepped aside, and what it waits for has not come. It then enters only if no other would.
    is_ready: bool,
    /// Nonzero once it has been told to look again.
    bell: Arc<AtomicU32>,
}

struct State {
    waiters: VecDeque<Waiter>,
    unreported: Option<Note>,
    /// A predecessor's next entries, and how many come before and up to the end of those.
    ahead: VecDeque<Run>,
    ahead_from: u64,
    known: u64,
    /// The most that the main thread can have stayed away before an entry that is in no note.
    age: u64,
    began: Duration,
    /// How long the holder had stayed away, and whether it is to rest as it leaves.
    absence: Duration,
    rests: bool,
    /// For a rank that is replayed alone: how long threads are held at the end of the record, and when that began.
    last_wait: (Duration, Option<Duration>),
}

impl State {
    const NEW: State = State {
        waiters: VecDeque::new(),
        unreported: None,
        ahead: VecDeque::new(),
        ahead_from: 0,
        known: 0,
        age: 0,
        began: Duration::ZERO,
        absence: Duration::ZERO,
        rests: false,
        last_wait: (Duration::ZERO, None),
    };

    /// The entry that the record has after so many.
    fn recorded(&self, entries: u64) -> Option<Run> {
        let of_main = Run { thread: names::MAIN, purpose: Purpose::Call, entries: 1, absence: self.age };
        if entries < self.ahead_from { Some(of_main) } else { self.ahead.front().copied() }
    }

    fn next_waiter(&self) -> Option<&Waiter> {
        match self.recorded(ENTRIES.load(Relaxed)) {
            Some(run) => self.waiters.iter().find(|it| it.is_local || it.name == run.thread),
            None => self.waiters.iter().find(|it| it.is_ready).or(self.waiters.front()),
        }
    }

    fn is_next(&self, own: Run) -> bool {
        match self.recorded(ENTRIES.load(Relaxed)) {
            _ if own.purpose == Purpose::Local => true,
            Some(run) => run.thread == own.thread,
            None => match self.waiters.iter().find(|it| it.is_ready) {
                Some(first) => first.thread == thread(),
                None => true,
            },
        }
    }

    /// Call after any change.
    fn ring(&self) {
        IS_WANTED.store(self.waiters.iter().any(|it| it.is_ready), SeqCst);
        if let Some(next) =
            self.next_waiter().filter(|it| HOLDER.load(Relaxed) == 0 && it.bell.swap(1, SeqCst) == 0)
        {
            let _ = futex::wake(&next.bell, futex::Flags::PRIVATE, 1);
        }
    }

    fn pass_recorded(&mut self, entries: u64) {
        if ENTRIES.fetch_add(entries, Relaxed) >= self.ahead_from {
            self.ahead[0].entries -= entries;
            self.ahead.pop_front_if(|run| run.entries == 0);
        }
    }

    /// Says whether this thread has entered.
    fn try_to_enter(&mut self, own: Run) -> bool {
        while HOLDER.load(Relaxed) == 0 && self.is_next(own) {
            match self.recorded(ENTRIES.load(Relaxed)).map(|run| (run.purpose, run.entries)) {
                _ if own.purpose == Purpose::Local => {}
                Some((purpose, _)) if purpose == own.purpose => self.pass_recorded(1),
                // The clocks notice a reading that is left out, or added.
                Some((Purpose::Reading, left_out)) => {
                    self.pass_recorded(left_out);
                    self.ring();
                    continue;
                }
                Some(_) => {}
                None if self.is_held_at_end() => return false,
                None => self.note(own),
            }
            hold(own.purpose);
            return true;
        }
        false
    }

    fn is_held_at_end(&mut self) -> bool {
        let (wait, since) = &mut self.last_wait;
        is_shared() && !wait.is_zero() && running_time() < *since.get_or_insert_with(running_time) + *wait
    }

    fn note(&mut self, own: Run) {
        let first = ENTRIES.fetch_add(1, Relaxed);
        if !is_shared() || !role::is_open() {
            return;
        }
        let runs = &mut self.unreported.get_or_insert(Note { first, age: 0, runs: Vec::new() }).runs;
        match runs.last_mut().filter(|run| (run.thread, run.purpose) == (own.thread, own.purpose)) {
            Some(run) => (run.entries, run.absence) = (run.entries + 1, run.absence.max(own.absence)),
            None => runs.push(own),
        }
        notes::announce();
    }

    /// The checkpoint may have come after some of these entries, or have them ahead already.
    fn inherit(&mut self, Note { mut first, age, runs }: Note, entries: u64) {
        self.age = self.age.max(age);
        if self.recorded(entries).is_none() {
            (self.ahead_from, self.known) = (first.max(entries), first.max(entries));
        }
        for run in runs {
            let end = first + run.entries;
            if (first..end).contains(&self.known) {
                self.ahead.push_back(Run { entries: end - self.known, ..run });
                // So those that came before have a receipt.
                self.unreported = None;
                self.known = end;
            }
            first = end;
        }
    }
}

/// How long the lock has been free in replay, for a thread that has not come.
#[derive(Default)]
struct Stall {
    entries: u64,
    /// Counted by naps, so that a stop under a debugger is no part of it.
    lasted: Duration,
    worked_before: Duration,
}

impl Stall {
    fn is_in_vain(&mut self, awaited: Run) -> bool {
        let (entries, worked) = (ENTRIES.load(Relaxed), processor_time(libc::CLOCK_PROCESS_CPUTIME_ID));
        if entries != self.entries || self.lasted.is_zero() || worked < self.worked_before {
            *self = Stall { entries, lasted: Duration::ZERO, worked_before: worked };
        }
        self.lasted += NAP;
        let late = self.lasted.saturating_sub(Duration::from_millis(awaited.absence) * SLOWER);
        let (if_idle, if_busy) = if awaited.purpose == Purpose::Call { FOR_CALL } else { FOR_READING };
        late > if_busy || late > if_idle && worked - self.worked_before < self.lasted / 4
    }
}

/// Leaves when it is dropped.
pub struct Entry(());

impl Drop for Entry {
    #[inline]
    fn drop(&mut self) {
        // A handler may have jumped out of a nested call, and into the callback that made it.
        leave();
    }
}

/// Says whether this thread had entered.
#[inline]
pub fn leave() -> bool {
    let had_entered = is_holder();
    match had_entered {
        true if has_had_threads() => leave_among_threads(),
        true => HOLDER.store(0, Relaxed),
        false => {}
    }
    had_entered
}

pub fn enable(hooks: Hooks) {
    HOOKS.get_or_init(|| hooks);
    notes::lock(&STATE).began = running_time();
}

#[inline]
pub fn is_holder() -> bool {
    HOLDER.load(Relaxed) == thread()
}

#[inline]
pub fn is_shared() -> bool {
    IS_SHARED.load(SeqCst)
}

#[inline]
pub fn is_wanted() -> bool {
    IS_WANTED.load(SeqCst)
}

/// Call before a second thread first enters, at a point of the main thread's calls that replay finds again.
pub fn share() {
    with_state(|mut state| {
        // The main thread may be within a call. That has no note, and must not be overtaken.
        let first = ENTRIES.load(Relaxed);
        if !IS_SHARED.swap(true, SeqCst) && state.recorded(first).is_none() && role::is_open() {
            let age = running_time().saturating_sub(state.began).as_millis() as u64;
            state.unreported = Some(Note { first, age, runs: Vec::new() });
            notes::announce();
        }
    })
}

/// `None` if this thread has entered already, or is a signal handler that has interrupted Regrow.
#[inline]
pub fn enter(purpose: Purpose) -> Option<Entry> {
    enter_after(purpose, || {})
}

/// The same, where `prepare` runs first if there may be other threads.
#[inline]
pub fn enter_after(purpose: Purpose, prepare: impl FnOnce()) -> Option<Entry> {
    // A callback of a local call may make any other, which needs its place in the order.
    let is_nested = is_holder();
    if is_nested && (purpose == Purpose::Local || !IS_LOCAL.load(Relaxed) || is_inside()) {
        return None;
    } else if is_nested {
        leave();
    }
    let entry = if has_had_threads() {
        prepare();
        enter_among_threads(purpose)?
    } else {
        ENTRIES.store(ENTRIES.load(Relaxed) + u64::from(purpose != Purpose::Local), Relaxed);
        hold(purpose);
        Entry(())
    };
    if is_nested {
        std::mem::forget(entry);
        return None;
    }
    Some(entry)
}

#[inline]
fn hold(purpose: Purpose) {
    HOLDER.store(thread(), Relaxed);
    IS_LOCAL.store(purpose == Purpose::Local, Relaxed);
}

#[inline(never)]
fn enter_among_threads(purpose: Purpose) -> Option<Entry> {
    (!is_inside()).then(|| {
        notes::apart_in_any_job(|| await_entry(notes::lock_to_decide(&STATE), purpose, true));
        Entry(())
    })
}

/// Lets other threads in, and returns when this one has entered again: once it has been [roused](rouse), or no other would.
pub fn step_aside() {
    with_state(|state| {
        HOLDER.store(0, Relaxed);
        LEFT_AT.set(Some(running_time()));
        await_entry(state, Purpose::Call, false)
    })
}

/// What a thread that has stepped aside was waiting for may have come.
pub fn rouse(thread: usize) {
    with_state(|mut state| {
        let place = state.waiters.iter().position(|it| it.thread == thread && !it.is_ready);
        let waiter = place.and_then(|place| state.waiters.remove(place));
        state.waiters.extend(waiter.map(|it| Waiter { is_ready: true, ..it }));
        state.ring();
    })
}

/// Call when the rank is replayed alone. The thread that ended it must get there before another runs out of receipts.
pub fn hold_at_end(wait: Duration) {
    with_state(|mut state| state.last_wait = (wait, None))
}

/// Whether other threads have yet to repeat, or to finish, an entry.
pub fn are_others_behind() -> bool {
    let is_behind = |state: MutexGuard<State>| {
        state.recorded(ENTRIES.load(Relaxed)).is_some() || HOLDER.load(Relaxed) != 0
    };
    is_shared() && !is_holder() && !is_inside() && with_state(is_behind)
}

/// Call when the rank has polled in vain for long.
pub fn note_idle_poll() {
    with_state(|mut state| state.rests = state.absence < NO_WORK)
}

/// Whether an entry beyond the record has no receipt yet.
pub fn has_unreported() -> bool {
    with_state(|state| state.unreported.as_ref().is_some_and(|it| !it.runs.is_empty()))
}

fn with_state<T>(action: impl FnOnce(MutexGuard<'static, State>) -> T) -> T {
    notes::apart_in_any_job(|| action(notes::lock(&STATE)))
}

fn await_entry(mut state: MutexGuard<'static, State>, purpose: Purpose, is_ready: bool) {
    let name = if is_recorded_thread() { names::MAIN } else { names::own() };
    let left_at = LEFT_AT.get().unwrap_or(state.began);
    let absence = if is_shared() { running_time().saturating_sub(left_at) } else { Duration::ZERO };
    let own = Run { thread: name, purpose, entries: 1, absence: absence.as_millis() as u64 };
    if !(is_ready && state.try_to_enter(own)) {
        let (bell, mut stall) = (Arc::new(AtomicU32::new(0)), Stall::default());
        state.waiters.push_back(Waiter {
            thread: thread(),
            name,
            is_local: purpose == Purpose::Local,
            is_ready,
            bell: bell.clone(),
        });
        state.ring();
        loop {
            let is_replayed = state.recorded(ENTRIES.load(Relaxed)).is_some();
            let is_first =
                state.next_waiter().is_some_and(|it| it.thread == thread() && (it.is_ready || is_replayed));
            drop(state);
            let has_napped = await_bell(&bell, is_first, !is_replayed);
            state = notes::lock_to_decide(&STATE);
            bell.store(0, SeqCst);
            if state.try_to_enter(own) {
                break;
            }
            match state.recorded(ENTRIES.load(Relaxed)).filter(|_| HOLDER.load(Relaxed) == 0) {
                Some(awaited) if has_napped && stall.is_in_vain(awaited) => state = give_up(state, awaited),
                Some(_) => {}
                None => stall = Stall::default(),
            }
        }
        state.waiters.retain(|it| it.thread != thread());
        state.ring();
    }
    state.absence = absence;
}

/// Says whether it has slept a whole [`NAP`].
fn await_bell(bell: &AtomicU32, is_first: bool, is_live: bool) -> bool {
    let hooks = HOOKS.get().expect("it has been enabled");
    if is_first && (0..SPINS).inspect(|_| std::hint::spin_loop()).any(|_| bell.load(SeqCst) != 0) {
        return false;
    } else if is_first && is_live {
        (hooks.wake_holder)();
    }
    let (nap, has_napped) = (NAP.try_into().expect("it is short"), Cell::new(false));
    (hooks.beside_others)(&|| {
        has_napped
            .set(futex::wait(bell, futex::Flags::PRIVATE, 0, Some(&nap)) == Err(rustix::io::Errno::TIMEDOUT))
    });
    has_napped.get()
}

fn give_up(mut state: MutexGuard<'_, State>, awaited: Run) -> MutexGuard<'_, State> {
    if awaited.purpose == Purpose::Call {
        drop(state);
        let reason = regrow_protocol::halt::diverged(
            "its threads did not call MPI and use files in the same order as the first time, as when a mutex or a queue \
             decides that",
        );
        regrow_sys::halt_by(&role::Role::Rank.board(), &reason);
    }
    state.pass_recorded(awaited.entries);
    state.ring();
    state
}

#[inline(never)]
fn leave_among_threads() {
    let rests = with_state(|mut state| {
        HOLDER.store(0, Relaxed);
        if is_shared() && !IS_LOCAL.load(Relaxed) {
            LEFT_AT.set(Some(running_time()));
        }
        if !state.waiters.is_empty() {
            state.ring();
        }
        std::mem::take(&mut state.rests)
    });
    if rests {
        sleep(REST);
    }
}

pub(super) fn take_notes() -> Vec<notes::Note> {
    let Some(Note { mut first, age, runs }) = notes::lock(&STATE).unreported.take() else {
        return Vec::new();
    };
    let pieces = runs.chunks(MOST_IN_NOTE).chain(runs.is_empty().then_some(&[][..]));
    let notes = pieces.map(|runs| {
        let next = first + runs.iter().map(|run| run.entries).sum::<u64>();
        notes::Note::Entries(Note { first: std::mem::replace(&mut first, next), age, runs: runs.into() })
    });
    notes.collect()
}

pub(super) fn inherit(note: Note) {
    notes::lock(&STATE).inherit(note, ENTRIES.load(Relaxed));
}

#[cfg(test)]
mod tests {
    use super::*;

    fn note(first: u64, runs: &[(Name, u64)]) -> Note {
        let run =
            |&(thread, entries): &(Name, u64)| Run { thread, purpose: Purpose::Call, entries, absence: 0 };
        Note { first, age: 0, runs: runs.iter().map(run).collect() }
    }

    #[test]
    fn entries_before_the_first_note_are_the_main_threads_and_later_ones_are_followed_once() {
        let mut state = State::NEW;
        for note in [note(5, &[]), note(5, &[(7, 2)]), note(5, &[(7, 2), (8, 1)])] {
            state.inherit(note, 3);
        }
        assert_eq!([3, 4, 5].map(|entries| state.recorded(entries).unwrap().thread), [0, 0, 7]);
        assert_eq!(Vec::from(state.ahead), note(0, &[(7, 2), (8, 1)]).runs);
    }
}
