//! Recorded readings of clocks. Each one at which a clock advances is a receipt.

use super::clock::{Advance, Clock, Look};
use super::coding::{Change, Coder, Context};
use super::count::Count;
use super::places::{self, Place, Places};
use super::{Used, deadlines, teams, timeline, timeval, unrecorded};
use crate::Session;
use regrow_protocol::rank::Recalled;
use regrow_protocol::receipt::{Call, GLANCE_BITS, Outcome};
use regrow_sys::Syscall;
use regrow_sys::process::processor_time;
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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

/// The kernel's figures for these start again in a restored process.
const OF_PROCESS: [Source; 2] = [Source::Process, Source::Usage];

/// In nanoseconds. A live reading may be this much earlier than a handler's, and so may its replay.
const SLACK: u64 = super::RESOLUTION.as_nanos() as u64;

/// What follows the two times in `struct rusage`.
pub type Counters = [i64; 14];

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Glance {
    Live,
    Replayed,
    /// The record has no such reading.
    Added,
}

pub struct Clocks {
    clocks: [Clock; SOURCES.len()],
    /// A glance that replay has taken too soon, in a parallel region.
    overrun: Option<Call>,
    pub(super) places: Places,
    pub(super) count: Count,
    pub(super) coder: Coder,
    counters: Counters,
    captured: [[u64; 2]; OF_PROCESS.len()],
    pub(super) of_others: super::others::Shown,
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
            coder: Coder::new(),
            counters: [0; 14],
            captured: Default::default(),
            of_others: Default::default(),
            reaped: Used::default(),
            shown_of_children: Used::default(),
        }
    }

    pub fn note_capture(&mut self) {
        unrecorded::before_capture();
        self.captured = OF_PROCESS.map(|source| measure(source, 0));
    }

    pub fn note_restore(&mut self) {
        unrecorded::after_restore();
        for (source, captured) in OF_PROCESS.into_iter().zip(self.captured) {
            self.clocks[source as usize].note_restore(captured, measure(source, 0));
        }
    }

    /// Says whether the glance was taken in a parallel region.
    fn replay(&mut self, call: Call, outcome: &Outcome) -> bool {
        self.count.note_outcome(call);
        let Some((context, change)) = self.coder.decode(outcome) else { return false };
        self.apply(context, &change);
        context == Some(Context::InRegion)
    }

    #[inline]
    fn apply(&mut self, context: Option<Context>, change: &Change) {
        if let Some(Context::Placed(note)) = context {
            self.places.follow(note);
        }
        match *change {
            Change::Nothing if context.is_none() => self.count.note_unchanged(),
            Change::Nothing => {}
            Change::Clock(source, advance) => self.advance(source, advance),
            Change::Usage(advance, counters) => {
                self.advance(Source::Usage, advance);
                self.counters = counters;
            }
            Change::Children(used) => self.shown_of_children = self.shown_of_children.max(used),
        }
    }

    fn advance(&mut self, source: Source, advance: Advance) {
        self.count.source = Some(source);
        self.clocks[source as usize].apply(advance)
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
        if self.clocks.overrun.take() == Some(latest) {
            self.clocks.overrun = is_in_region.then_some(latest);
            return if is_in_region { Glance::Added } else { Glance::Replayed };
        }
        loop {
            match self.take_glance() {
                None => return Glance::Live,
                Some(true) if !is_in_region => continue,
                Some(false) if is_in_region => {
                    self.clocks.overrun = Some(self.recorder.position().0).filter(|&it| it != latest);
                    if let Some(source) = self.clocks.count.source {
                        self.clocks.clocks[source as usize].note_overrun();
                    }
                    return Glance::Added;
                }
                Some(_) => return Glance::Replayed,
            }
        }
    }

    /// Says whether a predecessor took it in a parallel region. `None` if it is live.
    pub(super) fn take_glance(&mut self) -> Option<bool> {
        let recalled = self.recorder.glance(teams::shares_number(self.recorder.position().0));
        self.check_readings();
        match recalled {
            Recalled::Live => None,
            Recalled::Missed => Some(false),
            Recalled::Found(outcome) => Some(self.clocks.replay(self.recorder.position().0, &outcome)),
        }
    }

    /// Applies the readings that replay has left out. Later ones may build on them.
    pub fn check_readings(&mut self) {
        for (call, outcome) in self.recorder.take_skipped_glances() {
            if !self.clocks.replay(call, &outcome) {
                self.clocks.count.doubt();
            }
        }
    }

    /// Ends a live glance.
    pub(super) fn note_change(&mut self, change: Change) {
        let (call, clocks) = (self.recorder.position().0, &mut self.clocks);
        let context = if teams::is_in_region() {
            Some(Context::InRegion)
        } else {
            clocks.places.news().map(Context::Placed)
        };
        let has_outcome = context.is_some()
            || !matches!(change, Change::Nothing)
            || places::has_threads() && !clocks.count.may_lack_outcome(call);
        self.recorder.note(has_outcome.then(|| clocks.coder.encode(context, &change)));
        if has_outcome {
            clocks.count.note_outcome(call);
            clocks.apply(context, &change);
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
        self.clocks.count.source = None;
        let seen = unrecorded::latest_seen(source);
        let (glance, is_in_region) = (self.glance(place), teams::is_in_region());
        if !is_in_region {
            self.clocks.count.require_source(source);
        }
        let clock = &mut self.clocks.clocks[source as usize];
        let has_slept = clock.note_sleeps(deadlines::sleeps());
        let has_left_region = clock.note_region(is_in_region);
        let live_at = (glance == Glance::Live).then(|| nanoseconds(timeline::now(source)));
        if let Some(now) = live_at {
            let usage = (source == Source::Usage).then(usage);
            let counters = usage.as_ref().map(|it| &it.counters).filter(|&it| *it != self.clocks.counters);
            let advance = clock.decide(Look {
                now,
                measured: usage.as_ref().map_or_else(|| measure(source, now), Usage::times),
                zero: nanoseconds(zero),
                grain: nanoseconds(grain),
                // The program may have seen a later time in a reading that was not recorded, or that replay leaves out.
                must_advance: unrecorded::take_is_ahead(source)
                    || has_left_region
                    || has_slept
                    || counters.is_some(),
            });
            self.note_change(match (advance, counters) {
                (None, _) => Change::Nothing,
                (Some(advance), None) => Change::Clock(source, advance),
                (Some(advance), Some(&counters)) => Change::Usage(advance, counters),
            });
        }
        let clock = &mut self.clocks.clocks[source as usize];
        if is_in_region && glance != Glance::Live {
            let measured = measure(source, nanoseconds(regrow_snapshot::running_time()));
            clock.show_in_region(glance, self.recorder.position().0 | GLANCE_BITS, measured);
            if glance == Glance::Added {
                self.clocks.count.doubt_region();
            }
        } else {
            let before = clock.shown().time;
            clock.show();
            if glance != Glance::Live && clock.shown().time < before {
                self.clocks.count.doubt_region();
            }
        }
        if glance != Glance::Live && !source.is_elapsed_time() {
            clock.go_on_from(measure(source, 0));
        }
        let mut time = clock.shown().time;
        if source.is_elapsed_time() {
            time += self.clocks.count.time_in_added(glance == Glance::Added && !is_in_region);
            deadlines::note_reading(source, time, live_at.map(|now| now.saturating_sub(time)));
            if live_at.is_none() {
                timeline::reach(source, Duration::from_nanos(time));
                if time + SLACK < seen {
                    self.clocks.count.doubt_order();
                }
            }
        }
        Duration::from_nanos(time)
    }

    /// The time in the program and in the kernel.
    fn read_processor_time(&mut self) -> [Duration; 2] {
        let time = self.read_clock(Source::Usage, Duration::ZERO, Duration::ZERO);
        let system = Duration::from_nanos(self.clocks.clocks[Source::Usage as usize].shown().system);
        [time - system, system]
    }

    pub(super) fn read_usage(&mut self) -> Usage {
        let [user, system] = self.read_processor_time().map(timeval);
        Usage { user, system, counters: self.clocks.counters }
    }

    /// The kernel's `struct tms`.
    pub(super) fn read_times(&mut self) -> [Duration; 4] {
        let [user, system] = self.read_processor_time();
        self.read_usage_of_children();
        let clocks = &self.clocks;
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
        Source::Process => [nanoseconds(processor_time(libc::CLOCK_PROCESS_CPUTIME_ID)), 0],
        Source::Thread => {
            [unrecorded::earlier_times()[0] + nanoseconds(processor_time(libc::CLOCK_THREAD_CPUTIME_ID)), 0]
        }
        Source::Usage => usage().times(),
    }
}

/// The kernel's `struct rusage`.
#[repr(C)]
pub struct Usage {
    user: libc::timeval,
    system: libc::timeval,
    counters: Counters,
}

impl Usage {
    /// In nanoseconds: all of it, and the part in the kernel.
    fn times(&self) -> [u64; 2] {
        let [user, system] =
            [self.user, self.system].map(|it| (it.tv_sec * 1_000_000 + it.tv_usec) as u64 * 1000);
        [user + system, system]
    }
}

fn usage() -> Usage {
    let zero = timeval(Duration::ZERO);
    let mut usage = Usage { user: zero, system: zero, counters: [0; 14] };
    let args = [libc::RUSAGE_SELF as usize, &raw mut usage as usize, 0, 0, 0, 0];
    Syscall { number: libc::SYS_getrusage, args }.execute();
    usage
}
