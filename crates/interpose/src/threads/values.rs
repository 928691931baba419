//! What threads other than the main one are told: random numbers, and the time in a parallel region of OpenMP.
//!
//! Each is a [note](super::notes), known by its thread and its count there. Any random number will do for any draw. But a reading
//! is true only for the same piece of work, so it is kept only while [the order](super::order) decides each thread's share.

use super::names::{self, Name};
use super::notes::{self, Budget, MOST_IN_NOTE};
use super::order::{self, Shared};
use crate::syscall::{Returned, Syscall, buffer};
use regrow_snapshot::running_time;
use serde::{Deserialize, Serialize};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

/// In place of a region's number.
const RANDOM: u64 = 0;

/// How many regions the main thread has begun and ended. So it is odd in one, and is then that one's number.
static REGION: AtomicU64 = AtomicU64::new(0);
/// Whether the program shares out work in a way that has no order.
static HAS_FREE_WORK: AtomicBool = AtomicBool::new(false);
static IS_SPENT: AtomicBool = AtomicBool::new(false);
static STATE: Mutex<State> = Mutex::new(State {
    unreported: Vec::new(),
    inherited: BTreeMap::new(),
    readers: BTreeMap::new(),
    budget: Budget::NEW,
});

thread_local! {
    static DRAWN: Cell<u64> = const { Cell::new(0) };
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key {
    region: u64,
    thread: Name,
    count: u64,
}

pub type Note = (Key, u64);

/// A thread in the present region.
#[derive(Default)]
struct Reader {
    readings: u64,
    /// Its processor time at its first replayed reading, and at its latest since.
    worked: Option<[Duration; 2]>,
}

struct State {
    unreported: Vec<Note>,
    inherited: BTreeMap<Key, u64>,
    readers: BTreeMap<Name, Reader>,
    budget: Budget,
}

impl State {
    fn note(&mut self, key: Key, value: u64) {
        self.unreported.push((key, value));
        notes::announce();
        if !self.budget.spend(running_time()) {
            IS_SPENT.store(true, SeqCst);
        }
    }
}

fn decide<T>(action: impl FnOnce(&mut State, Name) -> T) -> Option<T> {
    (!IS_SPENT.load(SeqCst) && !super::is_recorded_thread()).then_some(())?;
    notes::apart(|| {
        let thread = names::own();
        action(&mut notes::lock_to_decide(&STATE), thread)
    })
}

/// Makes a call to `getrandom` that has no receipt of its own, and replaces the bytes by the predecessor's.
pub fn draw(call: Syscall) -> Returned {
    let result = call.execute();
    // SAFETY: the kernel has just filled these.
    let bytes = unsafe { buffer(call.args[0], result.max(0) as usize) };
    for piece in bytes.chunks_mut(size_of::<u64>()) {
        decide(|state, thread| {
            let key = Key { region: RANDOM, thread, count: DRAWN.replace(DRAWN.get() + 1) };
            let mut word = [0; _];
            word[..piece.len()].copy_from_slice(piece);
            match state.inherited.remove(&key) {
                Some(word) => piece.copy_from_slice(&word.to_le_bytes()[..piece.len()]),
                None => state.note(key, u64::from_le_bytes(word)),
            }
        });
    }
    result
}

/// What this thread's predecessor was shown, where it would now be shown `reading`.
#[inline]
pub fn repeat_reading(reading: u64) -> Option<u64> {
    let region = Some(REGION.load(SeqCst)).filter(|region| region % 2 == 1)?;
    (!HAS_FREE_WORK.load(SeqCst)
        && order::is_kept(Shared::Work)
        && !crate::signals::is_in_handler()
        && crate::time::is_in_region())
    .then_some(())?;
    decide(|state, thread| {
        let reader = state.readers.entry(thread).or_default();
        let key = Key { region, thread, count: reader.readings };
        let inherited = state.inherited.get(&key).copied();
        reader.readings += 1;
        if inherited.is_some() {
            let now = crate::time::of_thread();
            reader.worked.get_or_insert([now; 2])[1] = now;
        } else {
            state.note(key, reading);
        }
        inherited
    })?
}

pub fn note_free_work() {
    if !HAS_FREE_WORK.load(SeqCst) {
        HAS_FREE_WORK.store(true, SeqCst);
    }
}

/// Says whether it is an outermost one of the main thread's, for which [`end_region`] must be called.
pub fn begin_region() -> bool {
    let is_outermost = super::is_open() && !crate::time::is_in_region();
    if is_outermost && !super::is_recorded_thread() {
        note_free_work();
    }
    let is_counted = is_outermost && super::is_recorded_thread() && REGION.load(SeqCst).is_multiple_of(2);
    REGION.fetch_add(is_counted.into(), SeqCst);
    is_counted
}

/// A thread that has left out readings has had other work than its predecessor, and has been shown that one's timings.
pub fn end_region() {
    let region = REGION.fetch_add(1, SeqCst);
    let has_mistimed = notes::apart(|| {
        let mut state = notes::lock(&STATE);
        let has_mistimed = std::mem::take(&mut state.readers).into_iter().any(|(thread, reader)| {
            let worked = reader.worked.map_or(Duration::ZERO, |[first, last]| last.saturating_sub(first));
            state.inherited.contains_key(&Key { region, thread, count: reader.readings })
                && crate::time::is_more_than_readings_cost(worked, reader.readings)
        });
        let key = |region| Key { region, thread: 0, count: 0 };
        state.inherited.extract_if(key(RANDOM + 1)..key(region + 1), |_, _| true).for_each(drop);
        has_mistimed
    });
    if has_mistimed == Some(true)
        && order::is_kept(Shared::Work)
        && !IS_SPENT.load(SeqCst)
        && !HAS_FREE_WORK.swap(true, SeqCst)
    {
        crate::doubt::note(
            "has shared out the work of a parallel region otherwise in replay, so a thread's timing may be wrong. Leave \
             that to OpenMP's schedules",
        );
    }
}

pub(super) fn take_notes() -> Vec<notes::Note> {
    let unreported = std::mem::take(&mut notes::lock(&STATE).unreported);
    unreported.chunks(MOST_IN_NOTE).map(|it| notes::Note::Values(it.into())).collect()
}

pub(super) fn renew() {
    notes::lock(&STATE).budget = Budget::NEW;
    IS_SPENT.store(false, SeqCst);
}

pub(super) fn inherit(notes: Vec<Note>) {
    notes::lock(&STATE).inherited.extend(notes);
}
