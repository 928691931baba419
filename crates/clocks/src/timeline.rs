//! The job's own time: this machine's clock plus an offset, which any thread may read.

use super::machine_clock;
use super::readings::Source;
use rustix::time::ClockId;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::time::Duration;

/// The offset while a capture is under way. Threads may wake from it on a machine with another clock.
const FROZEN: i64 = i64::MIN;

// All in nanoseconds.
static CREATED: AtomicU64 = AtomicU64::new(0);
static OFFSET: AtomicI64 = AtomicI64::new(FROZEN);
static LEAPT_TO: AtomicI64 = AtomicI64::new(0);
static OFFSET_BEFORE_FREEZING: AtomicI64 = AtomicI64::new(0);
/// How far the job's time is ahead of the process's running time, which it follows while the offset is frozen.
static LEAD_WHILE_FROZEN: AtomicI64 = AtomicI64::new(i64::MIN);
/// For each source: the latest time that an unrecorded thread has seen.
static LATEST: [AtomicI64; 2] = [const { AtomicI64::new(0) }; 2];
/// The time between the job's legs, which [`Source::Job`] leaves out, and what that was as the offset was frozen.
static PAUSED: AtomicI64 = AtomicI64::new(0);
static PAUSED_WHILE_FROZEN: AtomicI64 = AtomicI64::new(0);
/// When the latest leg that this includes was resumed.
static RESUMED: AtomicU64 = AtomicU64::new(0);

pub fn start(created: Option<Duration>) {
    CREATED.store(created.unwrap_or_else(|| machine_clock(ClockId::Realtime)).as_nanos() as u64, SeqCst);
    thaw(true);
}

/// When the job's time was zero, since 1970.
pub fn created() -> Duration {
    Duration::from_nanos(CREATED.load(SeqCst))
}

fn left_out(source: Source, paused: &AtomicI64) -> i64 {
    if source == Source::Job { paused.load(SeqCst) } else { 0 }
}

/// For the thread that has the receipts, and so cannot be interrupted by a capture.
pub fn now(source: Source) -> Duration {
    Duration::from_nanos((machine() + OFFSET.load(SeqCst) - left_out(source, &PAUSED)) as u64)
}

pub fn now_for_any_thread(source: Source) -> Duration {
    let now = loop {
        let offset = OFFSET.load(SeqCst);
        let now = match offset {
            FROZEN => running() + LEAD_WHILE_FROZEN.load(SeqCst) - left_out(source, &PAUSED_WHILE_FROZEN),
            _ => machine() + offset - left_out(source, &PAUSED),
        };
        if offset == OFFSET.load(SeqCst) {
            break now;
        }
    };
    Duration::from_nanos(LATEST[usize::from(source == Source::Job)].fetch_max(now, SeqCst).max(now) as u64)
}

/// Moves the time on to `time`, if it is earlier.
pub fn reach(source: Source, time: Duration) {
    OFFSET.fetch_max(time.as_nanos() as i64 + left_out(source, &PAUSED) - machine(), SeqCst);
}

pub fn freeze() {
    LEAD_WHILE_FROZEN.store(now_for_any_thread(Source::Calendar).as_nanos() as i64 - running(), SeqCst);
    PAUSED_WHILE_FROZEN.store(PAUSED.load(SeqCst), SeqCst);
    OFFSET_BEFORE_FREEZING.store(OFFSET.swap(FROZEN, SeqCst), SeqCst);
}

pub fn thaw(has_moved: bool) {
    if !has_moved {
        return OFFSET.store(OFFSET_BEFORE_FREEZING.load(SeqCst), SeqCst);
    }
    // The calendar is all that machines have in common, and it may be wrong.
    let by_calendar = || machine_clock(ClockId::Realtime).saturating_sub(created()).as_nanos() as i64;
    let not_backwards = now_for_any_thread(Source::Calendar).as_nanos() as i64 - machine();
    let offset = lead(by_calendar, machine).max(not_backwards);
    // Every rank leaves out the same pause, so their clocks still agree. Only one that was captured late leaves out less.
    if let Some([archived, resumed]) = regrow_shm::Board::inherited().map(|board| board.pause())
        && RESUMED.swap(resumed, SeqCst) != resumed
    {
        let pause = Duration::from_millis(resumed.saturating_sub(archived)).as_nanos() as i64;
        PAUSED.fetch_add(pause.min(offset - not_backwards), SeqCst);
    }
    LEAPT_TO.store(machine() + offset, SeqCst);
    OFFSET.fetch_max(offset, SeqCst);
}

/// The time at the latest restore.
pub fn leapt_to(source: Source) -> Duration {
    Duration::from_nanos((LEAPT_TO.load(SeqCst) - left_out(source, &PAUSED)).max(0) as u64)
}

/// How far `clock` is ahead of `base`. A page fault or an interruption between two readings would pass for a
/// difference between the clocks, for the rest of the incarnation. So the quickest of several tries counts.
fn lead(mut clock: impl FnMut() -> i64, mut base: impl FnMut() -> i64) -> i64 {
    let tries = (0..8).map(|_| {
        let (before, reading, after) = (base(), clock(), base());
        (after - before, reading - before.midpoint(after))
    });
    tries.min().map_or(0, |(_, lead)| lead)
}

fn running() -> i64 {
    regrow_snapshot::running_time().as_nanos() as i64
}

fn machine() -> i64 {
    regrow_shm::clock().as_nanos() as i64
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    #[test]
    fn an_interruption_between_readings_is_not_taken_for_a_difference_between_clocks() {
        for interrupted in 0..30 {
            let (readings, time) = (Cell::new(0), Cell::new(0));
            let read = || {
                let is_interrupted = readings.replace(readings.get() + 1) == interrupted;
                time.set(time.get() + if is_interrupted { 4_000_000 } else { 20 });
                time.get()
            };
            assert_eq!(super::lead(|| read() + 777, read), 777);
        }
    }
}
