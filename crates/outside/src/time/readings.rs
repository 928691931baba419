//! Recorded readings of clocks. Each one that differs from the last is a receipt.

use super::{Used, deadlines, machine_clock, timeline, timeval};
use crate::Session;
use crate::session::Question;
use crate::syscall::Syscall;
use regrow_protocol::rank::Recalled;
use regrow_protocol::receipt::Outcome;
use rustix::time::ClockId;
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    Job,
    // The rest measure processor time, which starts again from zero in each incarnation.
    Process,
    Thread,
    User,
    System,
}

const SOURCES: usize = 5;

/// No reading is further than this behind the true time. It is what `MPI_Wtick` and `clock_getres` report.
///
/// Readings are exact until a program spins on a clock, which would make ten million receipts a second. Then its
/// clocks move in steps of this length, since a reading that has not moved needs no receipt.
pub const CLOCK_RESOLUTION: Duration = Duration::from_micros(1);

/// A program is spinning after this many readings in a row, each within the resolution of the one before.
const SPINNING_AFTER: u32 = 16;

type Counters = [i64; 14];

pub struct Clocks {
    /// What the program was last told.
    shown: [Duration; SOURCES],
    /// The processor time that earlier incarnations used.
    carried: [Duration; SOURCES],
    counters: Counters,
    /// The sum over the children that any incarnation has waited for.
    pub reaped: Used,
    pub(super) shown_of_children: Used,
    /// The true time of the latest reading.
    latest: Duration,
    close_readings: u32,
}

impl Clocks {
    pub fn new(created: Option<Duration>) -> Clocks {
        timeline::start(created);
        let zeroes = [Duration::ZERO; SOURCES];
        Clocks {
            shown: zeroes,
            carried: zeroes,
            counters: [0; 14],
            reaped: Used::default(),
            shown_of_children: Used::default(),
            latest: Duration::ZERO,
            close_readings: 0,
        }
    }

    /// The time to show next, or `None` if the last will do.
    fn read(&mut self, source: Source, zero: Duration, grain: Duration) -> Option<Duration> {
        let now = timeline::now();
        let is_close = now.saturating_sub(std::mem::replace(&mut self.latest, now)) < CLOCK_RESOLUTION;
        self.close_readings = if is_close { self.close_readings.saturating_add(1) } else { 0 };
        let grain = if self.close_readings < SPINNING_AFTER { grain } else { grain.max(CLOCK_RESOLUTION) };

        let duration = |time: libc::timeval| Duration::new(time.tv_sec as u64, time.tv_usec as u32 * 1000);
        let measured = match source {
            Source::Job => now,
            Source::Process => machine_clock(ClockId::ProcessCPUTime),
            Source::Thread => machine_clock(ClockId::ThreadCPUTime),
            Source::User => duration(usage().user),
            Source::System => duration(usage().system),
        };
        let (shown, carried) = (self.shown[source as usize], &mut self.carried[source as usize]);
        *carried = shown.saturating_sub(measured).max(*carried);
        let time = measured + *carried;

        let grains = |time: Duration| (zero + time).as_nanos() as u64 / (grain.as_nanos() as u64).max(1);
        (grains(time) > grains(shown)).then_some(time)
    }
}

impl Session<'_> {
    /// The caller will add `zero`, and then drop what is finer than `grain`.
    pub(super) fn read_clock(&mut self, source: Source, zero: Duration, grain: Duration) -> Duration {
        let clocks = &mut self.outside.clocks;
        let recalled = self.recorder.glance();
        let is_live = recalled == Recalled::Live;
        let shown = clocks.shown[source as usize];
        // A receipt says which clock was read, since a replay that reads others may be handed it.
        let time = match recalled {
            Recalled::Live => {
                let time = clocks.read(source, zero, grain);
                let number = |time: Duration| time.as_nanos() as u64 * SOURCES as u64 + source as u64;
                self.recorder.note(time.map(number).map(Outcome::Number));
                time.unwrap_or(shown)
            }
            Recalled::Found(Outcome::Number(number)) if number % SOURCES as u64 == source as u64 => {
                Duration::from_nanos(number / SOURCES as u64).max(shown)
            }
            Recalled::Found(_) | Recalled::Missed => shown,
        };
        clocks.shown[source as usize] = time;
        if source == Source::Job {
            deadlines::note_replayed_time((!is_live).then_some(time));
            if !is_live {
                timeline::reach(time);
            }
        }
        time
    }

    pub(super) fn read_usage(&mut self) -> Usage {
        let [user, system] = [Source::User, Source::System]
            .map(|source| timeval(self.read_clock(source, Duration::ZERO, Duration::from_micros(1))));
        let question = Question::about(libc::SYS_getrusage, 0);
        let counters = match self.recorder.glance() {
            Recalled::Live => {
                let counters = usage().counters;
                let is_new = counters != self.outside.clocks.counters;
                self.recorder.note(is_new.then(|| question.encode(&counters, &[])));
                counters
            }
            Recalled::Found(outcome) => {
                question.decode(&outcome, &mut []).unwrap_or(self.outside.clocks.counters)
            }
            Recalled::Missed => self.outside.clocks.counters,
        };
        self.outside.clocks.counters = counters;
        Usage { user, system, counters }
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
