//! Recorded readings of clocks. Each one at which a clock advances is a receipt.

use super::clock::{Advance, Clock, Look};
use super::count::Count;
use super::places::{self, Note, Place, Places};
use super::{Used, deadlines, machine_clock, teams, timeline, timeval, unrecorded};
use crate::Session;
use crate::syscall::Syscall;
use regrow_protocol::rank::Recalled;
use regrow_protocol::receipt::{Call, GLANCE_BITS, Outcome};
use rustix::time::ClockId;
use serde::{Deserialize, Serialize};
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Source {
    Job,
    /// The job's time too, with the pauses between its legs.
    Calendar,
    // The rest measure processor time.
    Process,
    Thread,
    /// That of `getrusage` and `times`, which say how much of it was spent in the kernel.
    Usage,
}

impl Source {
    pub fn is_elapsed_time(self) -> bool {
        matches!(self, Source::Job | Source::Calendar)
    }
}

pub const SOURCES: [Source; 5] =
    [Source::Job, Source::Calendar, Source::Process, Source::Thread, Source::Usage];

/// In nanoseconds. A live reading may be this much earlier than a handler's, and so may its replay.
const SLACK: u64 = super::RESOLUTION.as_nanos() as u64;

type Counters = [i64; 14];

/// What a glance found. It says what was read, since a replay that reads something else may be handed it.
#[derive(Serialize, Deserialize)]
pub(super) enum Change {
    Clock(Source, Advance),
    Counters(Counters),
    Children(Used),
    /// Every glance in a parallel region has one of these, even if it found nothing new. See [`teams`].
    InRegion(Option<Box<Change>>),
    /// So has one from another place than the last, or after a timed wait. See [`places`](super::places).
    Placed(Note, Option<Box<Change>>),
    /// So have some that found nothing new, in a rank with threads. See [`Count`].
    Unchanged,
}

impl Change {
    /// A program that spins on a clock makes a million a second, so an exact reading is a bare number.
    fn encode(&self) -> Outcome {
        match *self {
            Change::Clock(source, Advance { time, system: 0 }) => {
                Outcome::Number(time * SOURCES.len() as u64 + source as u64)
            }
            _ => Outcome::Bytes(postcard::to_stdvec(self).expect("a Vec has room")),
        }
    }

    pub(super) fn decode(outcome: &Outcome) -> Option<Change> {
        match outcome {
            Outcome::Number(number) => {
                let advance = Advance { time: number / SOURCES.len() as u64, system: 0 };
                Some(Change::Clock(SOURCES[*number as usize % SOURCES.len()], advance))
            }
            Outcome::Bytes(bytes) => postcard::from_bytes(bytes).ok(),
            _ => None,
        }
    }
}

#[derive(PartialEq, Eq)]
pub(super) enum Glance {
    Live,
    Replayed,
    /// The record has no such reading.
    Added,
}

pub struct Clocks {
    clocks: [Clock; SOURCES.len()],
    /// A glance that replay has taken too soon, in a parallel region, and how many more it has been asked for there.
    overrun: Option<(Call, u64)>,
    pub(super) places: Places,
    pub(super) count: Count,
    counters: Counters,
    /// The sum over the children that any incarnation has waited for.
    pub reaped: Used,
    pub(super) shown_of_children: Used,
}

impl Clocks {
    pub fn new(created: Option<Duration>) -> Clocks {
        timeline::start(created);
        Clocks {
            clocks: Default::default(),
            overrun: None,
            places: Places::default(),
            count: Count::default(),
            counters: [0; 14],
            reaped: Used::default(),
            shown_of_children: Used::default(),
        }
    }

    pub fn note_capture(&mut self) {
        unrecorded::before_capture();
    }

    pub fn note_restore(&mut self) {
        unrecorded::after_restore();
    }

    /// Says whether the glance was taken in a parallel region.
    fn replay(&mut self, call: Call, outcome: &Outcome) -> bool {
        self.count.note_outcome(call);
        let change = Change::decode(outcome);
        let was_in_region = matches!(change, Some(Change::InRegion(_)));
        change.into_iter().for_each(|change| self.apply(change));
        was_in_region
    }

    fn apply(&mut self, change: Change) {
        match change {
            Change::Clock(source, advance) => {
                self.count.source = Some(source);
                self.clocks[source as usize].apply(advance)
            }
            Change::Unchanged => self.count.note_unchanged(),
            Change::Counters(counters) => self.counters = counters,
            Change::Children(used) => self.shown_of_children = self.shown_of_children.max(used),
            Change::InRegion(change) => change.into_iter().for_each(|change| self.apply(*change)),
            Change::Placed(note, change) => {
                self.places.follow(note);
                change.into_iter().for_each(|change| self.apply(*change))
            }
        }
    }
}

impl Session<'_> {
    pub(super) fn glance(&mut self, place: Place) -> Glance {
        if teams::is_in_region() { self.glance_in_order() } else { self.glance_from(place) }
    }

    /// Starts a glance, and applies what the receipts say up to it. The first after a parallel region gets the number that
    /// it had the first time, however many there have been in the region.
    pub(super) fn glance_in_order(&mut self) -> Glance {
        let (is_in_region, latest) = (teams::is_in_region(), self.recorder.position().0);
        if let Some((call, more)) = self.outside.clocks.overrun.take().filter(|&(call, _)| call == latest) {
            self.outside.clocks.overrun = is_in_region.then_some((call, more + 1));
            return Glance::Replayed;
        }
        loop {
            match self.take_glance() {
                None => return Glance::Live,
                Some(true) if !is_in_region => continue,
                Some(false) if is_in_region => {
                    self.outside.clocks.overrun = Some((self.recorder.position().0, 0))
                }
                Some(_) => {}
            }
            return Glance::Replayed;
        }
    }

    /// Says whether a predecessor took it in a parallel region. `None` if it is live.
    pub(super) fn take_glance(&mut self) -> Option<bool> {
        let recalled = self.recorder.glance();
        self.check_readings();
        match recalled {
            Recalled::Live => None,
            Recalled::Missed => Some(false),
            Recalled::Found(outcome) => {
                Some(self.outside.clocks.replay(self.recorder.position().0, &outcome))
            }
        }
    }

    /// Applies the readings that replay has left out. Later ones may build on them.
    pub fn check_readings(&mut self) {
        for (call, outcome) in self.recorder.take_skipped_glances() {
            if !self.outside.clocks.replay(call, &outcome) {
                self.outside.clocks.count.doubt();
            }
        }
    }

    /// Whether a reading has to go unrecorded, like another thread's.
    pub(super) fn is_out_of_glances(&self) -> bool {
        let latest = self.recorder.position().0;
        let overrun = self.outside.clocks.overrun.filter(|&(call, _)| call == latest);
        teams::is_out_of_numbers((latest & GLANCE_BITS) + overrun.map_or(0, |(_, more)| more))
    }

    /// Ends a live glance.
    pub(super) fn note_change(&mut self, change: Option<Change>) {
        let (call, clocks) = (self.recorder.position().0, &mut self.outside.clocks);
        let change = match clocks.places.news() {
            _ if teams::is_in_region() => Some(Change::InRegion(change.map(Box::new))),
            Some(note) => Some(Change::Placed(note, change.map(Box::new))),
            None if change.is_none() && places::has_threads() && !clocks.count.may_lack_outcome(call) => {
                Some(Change::Unchanged)
            }
            None => change,
        };
        self.recorder.note(change.as_ref().map(Change::encode));
        if let Some(change) = change {
            clocks.count.note_outcome(call);
            clocks.apply(change);
        }
    }

    /// The caller will add `zero`, and then drop what is finer than `grain`.
    pub(super) fn read_clock(&mut self, source: Source, zero: Duration, grain: Duration) -> Duration {
        self.read_clock_from(Place::default(), source, zero, grain)
    }

    pub(super) fn read_clock_from(
        &mut self,
        place: Place,
        source: Source,
        zero: Duration,
        grain: Duration,
    ) -> Duration {
        self.outside.clocks.count.source = None;
        let seen = unrecorded::latest_seen(source);
        let glance = self.glance(place);
        if !teams::is_in_region() {
            self.outside.clocks.count.require_source(source);
        }
        let clock = &mut self.outside.clocks.clocks[source as usize];
        let has_slept = clock.note_sleeps(deadlines::sleeps());
        let has_left_region = clock.note_region(teams::is_in_region());
        let live_at = (glance == Glance::Live).then(|| nanoseconds(timeline::now(source)));
        if let Some(now) = live_at {
            let advance = clock.decide(Look {
                now,
                measured: measure(source, now),
                zero: nanoseconds(zero),
                grain: nanoseconds(grain),
                // The program may have seen a later time in a reading that was not recorded, or that replay leaves out.
                must_advance: unrecorded::take_is_ahead(source) || has_left_region || has_slept,
            });
            self.note_change(advance.map(|advance| Change::Clock(source, advance)));
        }
        let mut time = self.outside.clocks.clocks[source as usize].shown().time;
        if source.is_elapsed_time() {
            time += self.outside.clocks.count.time_in_added(glance == Glance::Added);
            deadlines::note_reading(source, time, live_at.map(|now| now.saturating_sub(time)));
            if live_at.is_none() {
                timeline::reach(source, Duration::from_nanos(time));
                if time + SLACK < seen {
                    self.outside.clocks.count.doubt_order();
                }
            }
        }
        Duration::from_nanos(time)
    }

    /// The time in the program and in the kernel.
    fn read_processor_time(&mut self) -> [Duration; 2] {
        let time = self.read_clock(Source::Usage, Duration::ZERO, Duration::ZERO);
        let system = Duration::from_nanos(self.outside.clocks.clocks[Source::Usage as usize].shown().system);
        [time - system, system]
    }

    pub(super) fn read_usage(&mut self) -> Usage {
        let times = self.read_processor_time();
        if self.glance(Place::default()) == Glance::Live {
            let counters = usage().counters;
            self.note_change(
                (counters != self.outside.clocks.counters).then_some(Change::Counters(counters)),
            );
        }
        let [user, system] = times.map(timeval);
        Usage { user, system, counters: self.outside.clocks.counters }
    }

    /// The kernel's `struct tms`.
    pub(super) fn read_times(&mut self) -> [Duration; 4] {
        let [user, system] = self.read_processor_time();
        self.read_usage_of_children();
        let clocks = &self.outside.clocks;
        let [of_children, system_of_children] = clocks.shown_of_children.max(clocks.reaped).times();
        [user, system, of_children, system_of_children]
    }
}

fn nanoseconds(time: Duration) -> u64 {
    time.as_nanos() as u64
}

pub fn measure(source: Source, now: u64) -> [u64; 2] {
    match source {
        Source::Job | Source::Calendar => [now, 0],
        Source::Process => [nanoseconds(machine_clock(ClockId::ProcessCPUTime)), 0],
        Source::Thread => [nanoseconds(machine_clock(ClockId::ThreadCPUTime)), 0],
        Source::Usage => {
            let Usage { user, system, .. } = usage();
            let [user, system] = [user, system].map(|it| (it.tv_sec * 1_000_000 + it.tv_usec) as u64 * 1000);
            [user + system, system]
        }
    }
}

/// The kernel's `struct rusage`.
#[repr(C)]
pub struct Usage {
    user: libc::timeval,
    system: libc::timeval,
    counters: Counters,
}

fn usage() -> Usage {
    let zero = timeval(Duration::ZERO);
    let mut usage = Usage { user: zero, system: zero, counters: [0; 14] };
    let args = [libc::RUSAGE_SELF as usize, &raw mut usage as usize, 0, 0, 0, 0];
    Syscall { number: libc::SYS_getrusage, args }.execute();
    usage
}
