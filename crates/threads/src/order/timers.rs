//! The readings of elapsed time that OpenMP's other threads take in a parallel region.
//!
//! Each is a [note](super::notes), known by its region, its thread and its count there. That is the right reading only if the
//! thread has the same work as before. So none is recorded in code that may hand out work in a way that is not, nor after an
//! order has been dropped. A thread that is seen to have other work all the same leaves a doubt.
//!
//! Once recording has stopped it stays so, and a successor is shown the present from the start of that region. No clock thus
//! leaps between two readings in one region, unless the rank has failed between them.

use super::names::{self, Name};
use super::notes::{self, Budget, MOST_IN_NOTE};
use super::regions::is_team_member;
use regrow_snapshot::running_time;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

static IS_IN_REGION: AtomicBool = AtomicBool::new(false);
static IS_STOPPED: AtomicBool = AtomicBool::new(false);
static STATE: Mutex<State> = Mutex::new(State::NEW);

/// The number of the region, the thread, and its readings there before this one.
type Key = (u64, Name, u32);

#[derive(Serialize, Deserialize)]
pub enum Note {
    /// In nanoseconds, each since the one before.
    Readings(Key, Vec<i64>),
    Stopped {
        region: u64,
    },
}

struct State {
    region: u64,
    /// By each thread in that region.
    taken: BTreeMap<Name, u32>,
    unreported: BTreeMap<Key, i64>,
    inherited: BTreeMap<Key, i64>,
    /// The region in which recording stops, and whether that has yet to be reported.
    end: Option<(u64, bool)>,
    budget: Budget,
}

#[derive(Debug, PartialEq)]
enum Shown {
    Present,
    Recorded(i64),
    /// The predecessor took no such reading.
    Added,
}

impl State {
    const NEW: State = State {
        region: 0,
        taken: BTreeMap::new(),
        unreported: BTreeMap::new(),
        inherited: BTreeMap::new(),
        end: None,
        budget: Budget::NEW,
    };

    fn read(&mut self, thread: Name, present: i64, now: Duration) -> Shown {
        let count = self.taken.entry(thread).or_default();
        let key = (self.region, thread, std::mem::replace(count, *count + 1));
        if self.has_ended() {
            return Shown::Present;
        } else if let Some(recorded) = self.inherited.remove(&key) {
            return Shown::Recorded(recorded);
        } else if self.inherited.last_key_value().is_some_and(|(last, _)| last.0 > self.region) {
            self.stop();
            return Shown::Added;
        }
        self.unreported.insert(key, present);
        notes::announce();
        if !self.budget.spend_steadily(now) {
            self.stop();
        }
        Shown::Present
    }

    fn has_ended(&self) -> bool {
        self.end.is_some_and(|it| it.0 <= self.region)
    }

    fn stop(&mut self) {
        if !self.has_ended() {
            self.end = Some((self.region, true));
            (self.inherited, self.unreported) = Default::default();
            notes::announce();
        }
    }

    /// False if a thread has been shown an interval that may have been that of other work.
    fn end_region(&mut self) -> bool {
        let mut is_faithful = true;
        while let Some(left) = self.inherited.first_entry().filter(|it| it.key().0 <= self.region) {
            is_faithful &= self.taken.get(&left.remove_entry().0.1).is_none_or(|&taken| taken < 2);
        }
        self.taken.clear();
        self.region += 1;
        is_faithful
    }

    fn inherit(&mut self, note: Note) {
        match note {
            Note::Readings((region, thread, first), steps) => {
                let mut time = 0;
                for (count, step) in (first..).zip(steps) {
                    time += step;
                    let taken = self.taken.get(&thread).copied().unwrap_or(0);
                    if (region, count) >= (self.region, taken) && self.end.is_none_or(|it| region < it.0) {
                        self.inherited.insert((region, thread, count), time);
                    }
                }
            }
            Note::Stopped { region } if self.end.is_none_or(|it| region < it.0) => {
                self.inherited.split_off(&(region, 0, 0));
                self.end = Some((region, false));
            }
            Note::Stopped { .. } => {}
        }
    }

    fn take_notes(&mut self) -> Vec<Note> {
        let readings = Vec::from_iter(std::mem::take(&mut self.unreported));
        let runs = readings.chunk_by(|(a, _), (b, _)| (a.0, a.1, a.2 + 1) == *b);
        let notes = runs.flat_map(|run| run.chunks(MOST_IN_NOTE)).map(|run| {
            let steps = run.iter().scan(0, |before, &(_, time)| Some(time - std::mem::replace(before, time)));
            Note::Readings(run[0].0, steps.collect())
        });
        let end = self.end.as_mut().and_then(|(region, is_new)| std::mem::take(is_new).then_some(*region));
        notes.chain(end.map(|region| Note::Stopped { region })).collect()
    }
}

/// Call on the main thread. If it says so, [`end_region`] must follow.
pub fn begin_region() -> bool {
    !IS_STOPPED.load(SeqCst) && regrow_sys::role::is_open() && !IS_IN_REGION.swap(true, SeqCst)
}

pub fn end_region() {
    IS_IN_REGION.store(false, SeqCst);
    let is_faithful = notes::apart(|| {
        let mut state = notes::lock_to_decide(&STATE);
        IS_STOPPED.store(state.has_ended(), SeqCst);
        state.end_region()
    });
    if is_faithful == Some(false) {
        doubt("less");
    }
}

/// Whether the calling thread's readings belong here.
#[inline]
pub fn is_for_this_thread() -> bool {
    IS_IN_REGION.load(SeqCst) && is_team_member()
}

/// What a thread other than the main one is to be shown, if its clock says `present`.
#[inline]
pub fn read(present: Duration) -> Duration {
    if is_for_this_thread() { read_in_region(present) } else { present }
}

#[inline(never)]
fn read_in_region(present: Duration) -> Duration {
    let shown = notes::apart(|| {
        let thread = names::own();
        notes::lock_to_decide(&STATE).read(thread, present.as_nanos() as i64, running_time())
    });
    match shown {
        Some(Shown::Recorded(time)) => return Duration::from_nanos(time as u64),
        Some(Shown::Added) => doubt("more"),
        Some(Shown::Present) | None => {}
    }
    present
}

fn doubt(amount: &str) {
    regrow_sys::doubt::note(&format!(
        "has timed {amount} work in a parallel region in replay than the first time, so a timing may be wrong. Use a static \
         schedule"
    ));
}

/// Call when threads are left to take their work as they like.
pub(super) fn stop() {
    notes::lock(&STATE).stop();
}

pub(super) fn take_notes() -> Vec<notes::Note> {
    notes::lock(&STATE).take_notes().into_iter().map(notes::Note::Timers).collect()
}

pub(super) fn inherit(note: Note) {
    notes::lock(&STATE).inherit(note);
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After a predecessor whose one thread took two readings in each of three regions.
    fn successor(stops: bool) -> State {
        let (mut first, mut second) = (State::NEW, State::NEW);
        for region in 0..3 {
            (0..2).for_each(|count| _ = first.read(1, 10 * region + count, Duration::ZERO));
            first.take_notes().into_iter().for_each(|note| second.inherit(note));
            if stops && region == 1 {
                first.stop();
            }
            first.end_region();
        }
        second
    }

    fn region(state: &mut State, readings: usize) -> (Vec<Shown>, bool) {
        ((0..readings).map(|_| state.read(1, 99, Duration::ZERO)).collect(), state.end_region())
    }

    #[test]
    fn a_region_in_which_recording_stopped_is_shown_the_present_throughout() {
        let mut state = successor(true);
        assert_eq!(region(&mut state, 2), (vec![Shown::Recorded(0), Shown::Recorded(1)], true));
        assert_eq!(region(&mut state, 2), (vec![Shown::Present, Shown::Present], true));
    }

    #[test]
    fn a_reading_that_replay_adds_is_noticed_and_no_earlier_one_follows_it() {
        let mut state = successor(false);
        assert_eq!(region(&mut state, 3).0[2], Shown::Added);
        assert_eq!(region(&mut state, 1).0, [Shown::Present]);
    }
}
