//! The processor's cycle counter, as the program sees it: the job's time, at the rate of the rank's first computer.
//!
//! So it is recorded like any clock, and neither leaps nor changes its rate when the rank moves.

use super::places::Place;
use super::readings::Source;
use super::{if_recorded, timeline, unrecorded};
use crate::Session;
use regrow_files::session::{Layer, Question};
use regrow_sys::{Returned, Syscall};
use serde::{Deserialize, Serialize};
use std::cell::Cell;
use std::sync::OnceLock;
use std::time::Duration;

/// A diverted `rdtsc` is a `clock_gettime` of this clock, which Linux does not have. The further arguments are its place.
pub const CLOCK: i32 = i32::from_le_bytes(*b"rgrw");

/// The rate is measured over this many nanoseconds, which makes it right to about 0.01%.
const MEASURED_FOR: u64 = 300_000;
const FRACTION_BITS: u32 = 32;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Scale {
    /// The count when the job's time was zero. It may have wrapped.
    zero: u64,
    /// Cycles in a nanosecond, in fixed point.
    rate: u64,
}

static SCALE: OnceLock<Scale> = OnceLock::new();

thread_local! {
    /// The clock may stand still for a microsecond, but programs divide by the difference between two counts.
    static LATEST: Cell<u64> = const { Cell::new(0) };
}

impl Scale {
    fn measure() -> Scale {
        let (began, first) = compare();
        let (ended, last) =
            std::iter::repeat_with(compare).find(|it| it.0 >= began + MEASURED_FOR).expect("time passes");
        let rate =
            ((u128::from(last.saturating_sub(first)) << FRACTION_BITS) / u128::from(ended - began)) as u64;
        Scale { zero: last.wrapping_sub(Scale { zero: 0, rate }.at(Duration::from_nanos(ended))), rate }
    }

    fn at(self, time: Duration) -> u64 {
        self.zero.wrapping_add(((time.as_nanos() * u128::from(self.rate)) >> FRACTION_BITS) as u64)
    }
}

/// The job's time in nanoseconds, and the real count at that moment. The quickest of several tries was not interrupted.
fn compare() -> (u64, u64) {
    let tries = (0..8).map(|_| {
        let (before, time, after) = (real(), timeline::now(Source::Job).as_nanos() as u64, real());
        (after.wrapping_sub(before), (time, before.midpoint(after)))
    });
    tries.min().expect("there are some").1
}

fn real() -> u64 {
    // SAFETY: every x86-64 processor has the instruction.
    unsafe { std::arch::x86_64::_rdtsc() }
}

/// The count, if the call stands for `rdtsc`. Until the process is the rank, that is the real one.
#[inline]
pub fn answer(call: Syscall) -> Option<Returned> {
    (call.number == libc::SYS_clock_gettime && call.int(0) == CLOCK).then_some(())?;
    let count = SCALE.get().and_then(|scale| {
        let place = Place::new(call.args[1], call.args[2]);
        let read = |it: &mut Session| it.read_clock_from(place, Source::Job, Duration::ZERO, Duration::ZERO);
        let count = scale.at(if_recorded(read).or_else(|| unrecorded::read(Source::Job))?);
        LATEST.set(count.max(LATEST.get().saturating_add(1)));
        Some(LATEST.get())
    });
    Some(count.unwrap_or_else(real) as Returned)
}

impl Session<'_> {
    pub(super) fn set_counter(&mut self) {
        let scale =
            self.remember(Question::about(libc::SYS_clock_gettime, CLOCK as usize), |_| Scale::measure());
        SCALE.get_or_init(|| scale);
    }
}
