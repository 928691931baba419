//! The order in which threads use what they share: a file's buffer, a critical section, or the work that OpenMP hands out.
//!
//! Each use takes a lock here first, and a [note](super::notes) says who got it. In replay a thread waits until it is next.
//! That only delays threads, so whatever they then do, they could have done without Regrow.

use super::names::{self, Name};
use super::notes::{self, Budget, MOST_IN_NOTE};
use regrow_snapshot::running_time;
use regrow_sys::process::processor_time;
use rustix::thread::futex;
use rustix::time::Timespec;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::SeqCst};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

/// Something else, such as a task, may have brought other threads here than the first time. So replay drops the order if the
/// next thread is this much later than [`SLOWER`] allows, while the process is idle and while it computes.
const IN_VAIN: (Duration, Duration) = (Duration::from_secs(5), Duration::from_secs(30));
const SLOWER: u32 = 4;
/// After this long, the lock is taken from a holder that may be stuck. The library's own lock still keeps the two apart.
const LONGEST_HOLD: Duration = Duration::from_secs(2);
/// That is done so often between two checkpoints, and then the order is no longer kept.
const MOST_TAKEN: u32 = 4;
const SPINS: u32 = 200;
const NAP: Timespec = Timespec { tv_sec: 0, tv_nsec: 50_000_000 };

#[derive(Clone, Copy)]
pub enum Shared {
    Work,
    Sums,
    /// The address of the section's name, or a small number.
    Section(usize),
    Descriptor(i32),
    Unit(i32),
}

impl Shared {
    fn key(self) -> u64 {
        match self {
            Shared::Work => 4,
            Shared::Sums => 8,
            Shared::Section(name) => (name as u64) << 2 | 1,
            Shared::Descriptor(fd) => u64::from(fd as u32) << 2 | 2,
            Shared::Unit(unit) => u64::from(unit as u32) << 2 | 3,
        }
    }
}

/// Uses in a row by one thread.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Run {
    thread: Name,
    uses: u64,
    /// The longest pause before one of them, in milliseconds.
    pause: u64,
}

#[derive(Serialize, Deserialize)]
pub struct Note {
    key: u64,
    /// How many uses came before these.
    first: u64,
    runs: Vec<Run>,
}

struct State {
    uses: u64,
    /// The latest of them, which have no receipt yet, and a predecessor's next ones.
    unreported: Vec<Run>,
    ahead: VecDeque<Run>,
    /// How many uses there will have been after those.
    known: u64,
    /// With how often it has taken the lock.
    holder: Option<(Name, u32)>,
    used_at: Option<Duration>,
    budget: Budget,
    taken: u32,
    sleepers: u32,
}

impl State {
    const NEW: State = State {
        uses: 0,
        unreported: Vec::new(),
        ahead: VecDeque::new(),
        known: 0,
        holder: None,
        used_at: None,
        budget: Budget::NEW,
        taken: 0,
        sleepers: 0,
    };

    /// Says whether the order is still worth keeping.
    fn begin_use(&mut self, thread: Name, now: Duration) -> bool {
        self.taken += u32::from(self.holder.replace((thread, 1)).is_some());
        self.uses += 1;
        let pause =
            self.used_at.replace(now).map_or(0, |before| now.saturating_sub(before).as_millis() as u64);
        if let Some(run) = self.ahead.front_mut() {
            run.uses -= 1;
            self.ahead.pop_front_if(|run| run.uses == 0);
            return true;
        }
        match self.unreported.last_mut().filter(|run| run.thread == thread) {
            Some(run) => (run.uses, run.pause) = (run.uses + 1, run.pause.max(pause)),
            None => self.unreported.push(Run { thread, uses: 1, pause }),
        }
        notes::announce();
        self.budget.spend(now) && self.taken < MOST_TAKEN
    }

    /// The checkpoint may have come after some of these uses, or have them ahead already.
    fn inherit(&mut self, mut first: u64, runs: Vec<Run>) {
        if self.ahead.is_empty() {
            self.known = self.uses;
        }
        for run in runs {
            let end = first + run.uses;
            if (first..end).contains(&self.known) {
                self.ahead.push_back(Run { uses: end - self.known, ..run });
                // So those that came before have a receipt.
                self.unreported.clear();
                self.known = end;
            }
            first = end;
        }
    }
}

#[repr(align(64))]
struct Slot {
    key: AtomicU64,
    /// Whether threads are left to themselves until the next checkpoint.
    is_dropped: AtomicBool,
    /// Whether it is a file that a thread has opened for itself.
    is_private: AtomicBool,
    /// Changes whenever a thread that waits may be able to go on.
    changes: AtomicU32,
    state: Mutex<State>,
}

static SLOTS: [Slot; 256] = [const {
    Slot {
        key: AtomicU64::new(0),
        is_dropped: AtomicBool::new(false),
        is_private: AtomicBool::new(false),
        changes: AtomicU32::new(0),
        state: Mutex::new(State::NEW),
    }
}; _];

/// In milliseconds.
static HELD_UP_AT: AtomicU64 = AtomicU64::new(0);

/// `None` if all are in use.
fn slot(key: u64) -> Option<&'static Slot> {
    SLOTS.iter().find(|slot| match slot.key.load(SeqCst) {
        0 => slot.key.compare_exchange(0, key, SeqCst, SeqCst).err().is_none_or(|other| other == key),
        other => other == key,
    })
}

fn slots() -> impl Iterator<Item = &'static Slot> {
    SLOTS.iter().take_while(|slot| slot.key.load(SeqCst) != 0)
}

fn kept(shared: Shared) -> Option<&'static Slot> {
    slot(shared.key()).filter(|slot| !slot.is_dropped.load(SeqCst) && !slot.is_private.load(SeqCst))
}

/// A race decides the number of a file that a thread opens for itself, and which thread of a pool opens it.
pub fn note_opened(shared: Shared, is_private: bool) {
    let key = shared.key();
    let slot = if is_private { slot(key) } else { slots().find(|slot| slot.key.load(SeqCst) == key) };
    slot.inspect(|slot| slot.is_private.store(is_private, SeqCst));
}

/// The [`running_time`] at which a thread was last kept waiting for one that had not come.
pub fn held_up_at() -> Duration {
    Duration::from_millis(HELD_UP_AT.load(SeqCst))
}

pub fn is_kept(shared: Shared) -> bool {
    kept(shared).is_some()
}

/// One thread's wait while nothing changes.
struct Wait {
    changes: u32,
    since: Duration,
    /// The process's processor time, soon after that.
    worked: Option<Duration>,
}

impl Wait {
    fn is_in_vain(&mut self, waited: Duration, pause: u64) -> bool {
        let late = waited.saturating_sub(Duration::from_millis(pause) * SLOWER);
        let mut is_idle = || {
            let worked = processor_time(libc::CLOCK_PROCESS_CPUTIME_ID);
            worked.saturating_sub(*self.worked.get_or_insert(worked)) < late / 8
        };
        late > IN_VAIN.1 || late > IN_VAIN.0 / 2 && is_idle() && late > IN_VAIN.0
    }
}

impl Slot {
    fn take(&self, thread: Name, may_be_stuck: impl Fn() -> bool) {
        let has_it = |state: &mut State| {
            state.holder.as_mut().filter(|it| it.0 == thread).map(|it| it.1 += 1).is_some()
        };
        if let Some(mut state) = self.await_turn(thread, may_be_stuck, has_it)
            && !state.begin_use(thread, running_time())
        {
            self.drop_order(&mut state);
        }
    }

    /// `None` if the thread needs no turn.
    fn await_turn(
        &self,
        thread: Name,
        may_be_stuck: impl Fn() -> bool,
        is_excused: impl Fn(&mut State) -> bool,
    ) -> Option<MutexGuard<'_, State>> {
        let mut wait: Option<Wait> = None;
        loop {
            let mut state = notes::lock_to_decide(&self.state);
            if self.is_dropped.load(SeqCst) || is_excused(&mut state) {
                return None;
            }
            let (now, changes) = (running_time(), self.changes.load(SeqCst));
            wait.take_if(|it| it.changes != changes || notes::awaits_peers());
            let wait = wait.get_or_insert(Wait { changes, since: now, worked: None });
            let (waited, is_free) = (now.saturating_sub(wait.since), state.holder.is_none());
            let (next, is_free) =
                (state.ahead.front().copied(), is_free || waited > LONGEST_HOLD && may_be_stuck());
            if is_free && next.is_none_or(|run| run.thread == thread) {
                return Some(state);
            } else if is_free && next.is_some_and(|run| wait.is_in_vain(waited, run.pause)) {
                drop(state);
                give_up();
                return None;
            } else if is_free {
                HELD_UP_AT.store(now.as_millis() as u64, SeqCst);
            }
            drop(state);
            self.await_change(changes);
        }
    }

    fn await_change(&self, changes: u32) {
        if !(0..SPINS).inspect(|_| std::hint::spin_loop()).any(|_| self.changes.load(SeqCst) != changes) {
            notes::lock(&self.state).sleepers += 1;
            let _ = futex::wait(&self.changes, futex::Flags::PRIVATE, changes, Some(&NAP));
            notes::lock(&self.state).sleepers -= 1;
        }
    }

    fn free(&self, state: &mut State) {
        state.holder = None;
        self.changes.fetch_add(1, SeqCst);
        if state.sleepers > 0 {
            let _ = futex::wake(&self.changes, futex::Flags::PRIVATE, i32::MAX as u32);
        }
    }

    fn drop_order(&self, state: &mut State) {
        // The gap keeps a replay from an earlier checkpoint from following later notes.
        state.uses += state.ahead.drain(..).map(|run| run.uses).sum::<u64>() + 1;
        state.unreported.clear();
        self.is_dropped.store(true, SeqCst);
        super::timers::stop();
        self.free(state);
    }
}

fn give_up() {
    for slot in slots() {
        let mut state = notes::lock(&slot.state);
        if !state.ahead.is_empty() {
            slot.drop_order(&mut state);
        }
    }
}

/// Waits for this thread's turn. It may have that already.
///
/// `may_be_stuck` says whether a holder that takes long may have been cancelled, or be waiting for this thread.
pub fn begin(shared: Shared, may_be_stuck: impl Fn() -> bool) {
    kept(shared).map(|slot| notes::apart(|| slot.take(names::own(), may_be_stuck)));
}

pub(super) struct Turn {
    /// How many came before this one.
    pub uses: u64,
    pub is_replayed: bool,
}

/// Runs `action` in this thread's turn, unless it needs none. It must be brief, and is a use only if it says so. The caller
/// bounds how many there are.
pub(super) fn attempt(shared: Shared, is_excused: impl Fn(u64) -> bool, action: impl FnOnce(Turn) -> bool) {
    let Some(slot) = kept(shared) else { return };
    notes::apart(|| {
        let thread = names::own();
        if let Some(mut state) = slot.await_turn(thread, || false, |state| is_excused(state.uses))
            && action(Turn { uses: state.uses, is_replayed: !state.ahead.is_empty() })
        {
            state.begin_use(thread, running_time());
            slot.free(&mut state);
        }
    });
}

pub fn end(shared: Shared) {
    let Some(slot) = kept(shared) else { return };
    notes::apart(|| {
        let (own, mut state) = (names::own(), notes::lock(&slot.state));
        match state.holder.as_mut().filter(|it| it.0 == own) {
            Some((_, 1)) => slot.free(&mut state),
            Some((_, depth)) => *depth -= 1,
            None => {}
        }
    });
}

pub(super) fn take_notes() -> Vec<notes::Note> {
    let mut notes = Vec::new();
    for slot in slots() {
        let (key, mut state) = (slot.key.load(SeqCst), notes::lock(&slot.state));
        let count = |runs: &[Run]| runs.iter().map(|run| run.uses).sum::<u64>();
        let mut first = state.uses - count(&state.unreported);
        for runs in std::mem::take(&mut state.unreported).chunks(MOST_IN_NOTE) {
            notes.push(notes::Note::Order(Note { key, first, runs: runs.into() }));
            first += count(runs);
        }
    }
    notes
}

pub(super) fn renew() {
    for slot in slots() {
        let mut state = notes::lock(&slot.state);
        (state.budget, state.taken) = (Budget::NEW, 0);
        slot.is_dropped.store(false, SeqCst);
    }
}

pub(super) fn inherit(Note { key, first, runs }: Note) {
    if let Some(slot) = slot(key) {
        notes::lock(&slot.state).inherit(first, runs);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn runs(runs: &[(Name, u64)]) -> Vec<Run> {
        runs.iter().map(|&(thread, uses)| Run { thread, uses, pause: 0 }).collect()
    }

    #[test]
    fn a_successor_follows_each_use_after_its_checkpoint_once_and_none_after_a_gap() {
        let mut state = State { uses: 3, ..State::NEW };
        state.inherit(0, runs(&[(1, 2), (2, 3)]));
        state.inherit(0, runs(&[(1, 2), (2, 3), (0, 1)]));
        state.inherit(7, runs(&[(3, 1)]));
        assert_eq!(Vec::from(state.ahead), runs(&[(2, 2), (0, 1)]));
    }
}
