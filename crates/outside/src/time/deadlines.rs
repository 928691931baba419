//! Waits until an absolute time. The program means a time on the clocks that it sees, and the kernel
//! would take it for one on its own.

use super::readings::Source;
use super::{machine_clock, source_of, timeline, timespec};
use crate::syscall::{Returned, Syscall};
use crate::threads;
use rustix::time::{ClockId, Timespec};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// For each source of elapsed time: the latest reading in nanoseconds, if it was replayed. Otherwise zero.
static REPLAYED: [AtomicU64; 2] = [const { AtomicU64::new(0) }; 2];

/// How far the latest reading was behind the true time, in nanoseconds.
static LAG: [AtomicU64; 2] = [const { AtomicU64::new(0) }; 2];
/// Counts the recorded thread's sleeps, and its waits that ran to their deadlines. The next reading must show each in full.
static SLEEPS: AtomicU64 = AtomicU64::new(0);

/// `lag` is `None` if the reading was replayed.
pub fn note_reading(source: Source, time: u64, lag: Option<u64>) {
    REPLAYED[source as usize].store(if lag.is_none() { time } else { 0 }, Relaxed);
    LAG[source as usize].store(lag.unwrap_or(0), Relaxed);
}

pub fn sleeps() -> u64 {
    SLEEPS.load(Relaxed)
}

/// `None` if the call has no deadline on one of our clocks.
pub fn wait(call: Syscall) -> Option<Returned> {
    let is_absolute = call.int(1) & libc::TIMER_ABSTIME != 0;
    let is_recorded = threads::is_recorded_thread();
    if is_recorded && call.number == libc::SYS_clock_nanosleep {
        SLEEPS.fetch_add(1, Relaxed);
    }
    let (clock, argument) = match call.number {
        libc::SYS_clock_nanosleep if is_absolute => (call.int(0), 2),
        libc::SYS_futex => (futex_clock(call.int(1))?, 3),
        _ => return None,
    };
    let (source, zero) = source_of(clock).filter(|(source, _)| source.is_elapsed_time())?;
    let deadline = Duration::try_from(call.input::<Timespec>(argument)?).ok()?;

    // In replay every deadline is long past. A sleep may as well end at once, but a wait for another
    // thread must last as long as it could the first time.
    let now = match REPLAYED[source as usize].load(Relaxed) {
        replayed @ 1.. if call.number == libc::SYS_futex && is_recorded => Duration::from_nanos(replayed),
        _ if is_recorded => timeline::now_for_any_thread()
            .saturating_sub(Duration::from_nanos(LAG[source as usize].load(Relaxed))),
        _ => timeline::now_for_any_thread(),
    };
    let kernel_now = machine_clock(match clock {
        libc::CLOCK_REALTIME => ClockId::Realtime,
        libc::CLOCK_BOOTTIME => ClockId::Boottime,
        _ => ClockId::Monotonic,
    });
    let deadline = timespec(kernel_now.saturating_add(deadline.saturating_sub(zero + now)));
    let result = call.with(argument, &raw const deadline as usize).execute();
    if is_recorded && result == -Returned::from(libc::ETIMEDOUT) {
        SLEEPS.fetch_add(1, Relaxed);
    }
    Some(result)
}

fn futex_clock(operation: i32) -> Option<i32> {
    let is_calendar = operation & libc::FUTEX_CLOCK_REALTIME != 0;
    match operation & libc::FUTEX_CMD_MASK {
        libc::FUTEX_LOCK_PI => Some(libc::CLOCK_REALTIME),
        libc::FUTEX_WAIT_BITSET | libc::FUTEX_WAIT_REQUEUE_PI | libc::FUTEX_LOCK_PI2 => {
            Some(if is_calendar { libc::CLOCK_REALTIME } else { libc::CLOCK_MONOTONIC })
        }
        _ => None,
    }
}
