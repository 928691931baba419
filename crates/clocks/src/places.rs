//! Keeps replay's readings in step with the record, though the main thread waits for another with a time limit.
//!
//! Each such wait reads a clock before it, and some do after it, so the other thread decides how many readings there are.
//! Once a rank has made a thread, receipts therefore say from which place in the program a reading was taken, and whether a wait
//! came just before. Where replay is at another place than the record, it passes over readings that belong to waits, or keeps
//! the recorded one for its own place. Where no wait explains the difference, readings are given in their order.
//!
//! That is a guess, which only spares the job a halt. Any difference from the record leaves a doubt.

use super::coding::Context;
use super::readings::Glance;
use crate::Session;
use regrow_protocol::receipt::{Call, GLANCE_BITS};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// A wait takes fewer readings than this in a row from one place.
const LONGEST_RUN: usize = 16;

static HAS_THREADS: AtomicBool = AtomicBool::new(false);
/// Whether the recorded thread has made a timed wait for another since its last recorded reading.
static HAS_WAITED: AtomicBool = AtomicBool::new(false);
static IS_WAIT_EXEMPT: AtomicBool = AtomicBool::new(false);

/// A digest of the caller's address and its stack pointer. The default is that of every function which no wait calls.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Place([u8; 4]);

impl Place {
    pub fn new(caller: usize, stack: usize) -> Place {
        if has_threads() { Place::of(caller, stack) } else { Place::default() }
    }

    pub fn of(caller: usize, stack: usize) -> Place {
        let mixed = ((caller ^ stack.rotate_left(32)) as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        Place(((mixed >> 32) as u32).to_le_bytes())
    }

    /// Its best mixed byte.
    pub fn slot(self) -> u8 {
        self.0[3]
    }
}

/// Where a reading was taken. One with no such note is from the same place as the one before, with no wait between them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Note {
    pub place: Place,
    pub is_after_wait: bool,
}

/// What has been seen of the readings from a place, from the surest sign of belonging to a wait to none.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Role {
    BeforeWait,
    /// It may be the wait's own, or the program's next.
    AfterWait,
    Apart,
}

#[derive(Default)]
pub(super) struct Places {
    roles: BTreeMap<Place, Role>,
    /// Places that follow a wait, each with one whose reading has come next, with no wait between them.
    sequels: BTreeSet<(Place, Place)>,
    /// The program's latest reading.
    latest: Note,
    /// The place of the latest reading in the record, and whether a wait came before it.
    recorded: Place,
    has_recorded_wait: bool,
    /// A glance that replay has taken for a reading from another place.
    held: Option<Call>,
}

impl Places {
    fn role(&self, place: Place) -> Role {
        self.roles.get(&place).copied().unwrap_or(Role::Apart)
    }

    fn learn(&mut self, before: Place, note: Note) {
        if !note.is_after_wait && self.role(before) == Role::AfterWait {
            self.sequels.insert((before, note.place));
        }
        for (place, role) in [(before, Role::BeforeWait), (note.place, Role::AfterWait)] {
            if note.is_after_wait && place != Place::default() {
                self.roles.insert(place, role.min(self.role(place)));
            }
        }
    }

    /// Whether replay, which is at `place`, may leave out a reading from `other`. Of two that can follow a wait, the wait's own
    /// comes first. In libstdc++ a future takes that only if it was woken.
    fn may_pass(&self, place: Place, other: Place) -> bool {
        match self.role(other) {
            Role::BeforeWait => true,
            Role::AfterWait => {
                self.role(place) != Role::BeforeWait && !self.sequels.contains(&(place, other))
            }
            Role::Apart => false,
        }
    }

    /// Takes in a note of the record's.
    pub fn follow(&mut self, note: Note) {
        self.learn(self.recorded, note);
        (self.recorded, self.has_recorded_wait) = (note.place, note.is_after_wait);
    }

    /// What a live glance has to record.
    pub fn news(&self) -> Option<Note> {
        (self.latest.is_after_wait || self.latest.place != self.recorded).then_some(self.latest)
    }
}

pub fn note_thread() {
    HAS_THREADS.store(true, Relaxed);
}

pub(super) fn has_threads() -> bool {
    HAS_THREADS.load(Relaxed)
}

pub(super) fn note_wait() {
    if !IS_WAIT_EXEMPT.load(Relaxed) && !super::teams::is_in_region() {
        HAS_WAITED.store(true, Relaxed);
    }
}

/// Says whether the latest reading was one that the program never sees, so that the waits for it are none of the program's.
pub(super) fn set_waits_exempt(are_exempt: bool) {
    IS_WAIT_EXEMPT.store(are_exempt, Relaxed);
}

impl Session<'_> {
    /// Starts a glance from `place`, and applies what the receipts say up to the one that a predecessor took there.
    pub(super) fn glance_from(&mut self, place: Place) -> Glance {
        let latest = self.recorder.position().0;
        let places = &mut self.clocks.places;
        // Timing decides whether another thread's `MPI_Wtime` comes within a wait of the main one's.
        let is_main = regrow_threads::is_recorded_thread();
        let note = Note {
            place,
            is_after_wait: is_main && HAS_WAITED.load(Relaxed) && HAS_WAITED.swap(false, Relaxed),
        };
        places.learn(places.latest.place, note);
        (places.latest, places.has_recorded_wait) = (note, false);
        if is_main {
            set_waits_exempt(false);
        }
        if places.held.take() == Some(latest) {
            if let Some(glance) = self.pass_on_to(place) {
                return glance;
            } else if self.clocks.places.role(place) != Role::Apart || note.is_after_wait {
                return self.hold();
            }
        }
        if self.glance_in_order() == Glance::Live {
            return Glance::Live;
        }
        let (call, clocks) = (self.recorder.position().0, &mut self.clocks);
        let is_added = has_threads() && clocks.count.lacks(call);
        if is_added
            || note
                != (Note { place: clocks.places.recorded, is_after_wait: clocks.places.has_recorded_wait })
        {
            clocks.count.doubt();
        }
        match self.pass_on_to(place) {
            None => self.hold(),
            Some(Glance::Replayed) if is_added && self.recorder.position().0 == call => Glance::Added,
            Some(glance) => glance,
        }
    }

    fn hold(&mut self) -> Glance {
        self.clocks.places.held = Some(self.recorder.position().0);
        Glance::Added
    }

    /// Goes on to the record's reading from `place`, or to a live one if the predecessor failed in a wait. `None` if something
    /// else comes first.
    fn pass_on_to(&mut self, place: Place) -> Option<Glance> {
        let (places, latest) = (&mut self.clocks.places, self.recorder.position().0);
        if places.recorded == place {
            return Some(Glance::Replayed);
        }
        // A reading's role may show only in the note after it.
        let (mut passed, mut found, mut run) = (vec![places.recorded], None, 0);
        let (mut last, mut coder) = (latest, self.clocks.coder.clone());
        let is_at_end = self.recorder.peek_at_glances(&mut |call, outcome| {
            last = call;
            let Some((Some(Context::Placed(note)), _)) = coder.decode(&outcome) else {
                run += 1;
                return run < LONGEST_RUN;
            };
            let before = found.map_or(passed[passed.len() - 1], |_| place);
            places.learn(before, note);
            if found.is_some() || !places.may_pass(place, before) {
                return false;
            }
            run = 0;
            if note.place == place {
                found = Some(call)
            } else {
                passed.push(note.place)
            }
            true
        });
        let end = found.or((is_at_end && self.recorder.peek().is_none()).then_some(last));
        let end = end.filter(|_| passed.iter().all(|&it| places.may_pass(place, it)))?;
        for _ in latest & GLANCE_BITS..end & GLANCE_BITS {
            self.take_glance();
        }
        Some(if found.is_some() { Glance::Replayed } else { self.glance_in_order() })
    }
}
