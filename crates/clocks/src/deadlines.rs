//! Waits until an absolute time, and timers that are set for one. The program means a time on the clocks that it sees, and the kernel
//! would take it for one on its own.

use super::readings::Source;
use super::waits::attempt;
use super::{UPTIMES, machine_clock, places, second_threads, source_of, timeline, timespec, unrecorded};
use regrow_snapshot::{Attempt, running_time};
use regrow_sys::{Returned, Syscall, failure};
use regrow_threads as threads;
use regrow_threads::note_sleep;
use rustix::fs::{Mode, OFlags};
use rustix::time::{ClockId, Timespec};
use std::ffi::CStr;
use std::io::Write;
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
        libc::SYS_timer_settime | libc::SYS_timerfd_settime if is_absolute => return set_timer(call),
        libc::SYS_futex => (futex_clock(call.int(1))?, 3),
        _ => return None,
    };
    let (source, zero) = source_of(clock).filter(|(source, _)| source.is_elapsed_time())?;
    let deadline = Duration::try_from(call.input::<Timespec>(argument)?).ok()?;

    // In replay every deadline is long past. A sleep may as well end at once, but a wait for another
    // thread must last as long as it could the first time.
    let now = || match REPLAYED[source as usize].load(Relaxed) {
        replayed @ 1.. if call.number == libc::SYS_futex && is_recorded => Duration::from_nanos(replayed),
        _ if is_recorded => timeline::now_for_any_thread(source)
            .saturating_sub(Duration::from_nanos(LAG[source as usize].load(Relaxed))),
        _ => timeline::now_for_any_thread(source),
    };
    let left = || deadline.saturating_sub(zero + now());
    let (is_for_thread, on_clock) = (call.number == libc::SYS_futex, deadline.saturating_sub(zero));
    let is_second = is_for_thread && !is_recorded;
    let whole = if is_second { second_threads::begin_wait(source, on_clock) } else { left() };
    let began = running_time();
    let unspent = || whole.saturating_sub(running_time() - began);
    note_sleep(call, whole);
    let mut result = wait_for(call, whole);
    let result = loop {
        match result {
            Some(result) => break result,
            // Across a restore the job's time leaps. That ends a sleep, but the other thread has had none of it.
            None => result = wait_for(call, if is_for_thread { unspent() } else { left().min(unspent()) }),
        }
    };
    if is_second && result != failure(libc::ETIMEDOUT) {
        second_threads::note_woken(source);
    }
    if is_recorded && call.number == libc::SYS_futex && !threads::is_inside() {
        places::note_wait();
    }
    if is_recorded && result == -Returned::from(libc::ETIMEDOUT) {
        SLEEPS.fetch_add(1, Relaxed);
    }
    Some(result)
}

/// A timer is given as long as it had the first time, since one that guards against a hang must not strike in replay.
fn set_timer(call: Syscall) -> Option<Returned> {
    let [period, deadline] = call.input::<[Timespec; 2]>(2)?;
    // Zero switches a timer off.
    let deadline = Duration::try_from(deadline).ok().filter(|deadline| !deadline.is_zero())?;
    UPTIMES.get()?;
    let clock = clock_of_timer(call)?;
    let (source, zero) = source_of(clock)?;
    let now = zero
        + match REPLAYED.get(source as usize).map(|replayed| replayed.load(Relaxed)) {
            Some(replayed @ 1..) if threads::is_recorded_thread() => Duration::from_nanos(replayed),
            Some(_) => timeline::now_for_any_thread(source),
            None => unrecorded::read(source)?,
        };
    let (flags, time) = if deadline > now {
        // No step of the machine's calendar moves a relative timer.
        (0, deadline - now)
    } else {
        // A periodic one keeps its phase, and counts the periods that it has missed.
        let mut of_kernel = timespec(Duration::ZERO);
        let args = [clock as usize, &raw mut of_kernel as usize, 0, 0, 0, 0];
        Syscall { number: libc::SYS_clock_gettime, args }.execute();
        let time = Duration::try_from(of_kernel).ok()?.saturating_sub(now - deadline);
        (libc::TIMER_ABSTIME, time.max(Duration::from_nanos(1)))
    };
    let setting = [period, timespec(time)];
    Some(call.with(1, flags as usize).with(2, setting.as_ptr() as usize).execute())
}

/// It allocates nothing, since signal handlers set timers.
fn clock_of_timer(call: Syscall) -> Option<i32> {
    /// What the C library makes of `CLOCK_PROCESS_CPUTIME_ID`.
    const OWN_PROCESS: i32 = -6;
    let (is_descriptor, id) = (call.number == libc::SYS_timerfd_settime, call.int(0));
    let mut path = [0; 40];
    match is_descriptor {
        true => write!(&mut path[..], "/proc/self/fdinfo/{id}").ok()?,
        false => write!(&mut path[..], "/proc/self/timers").ok()?,
    }
    let flags = OFlags::RDONLY | OFlags::CLOEXEC;
    let file = rustix::fs::open(CStr::from_bytes_until_nul(&path).ok()?, flags, Mode::empty()).ok()?;
    let (mut text, mut len, mut is_meant) = ([0; 512], 0, is_descriptor);
    while let read @ 1.. = rustix::io::read(&file, &mut text[len..]).ok()? {
        len += read;
        while let Some(end) = text[..len].iter().position(|&byte| byte == b'\n') {
            match str::from_utf8(&text[..end]).ok()?.split_once(": ") {
                Some(("ID", value)) => is_meant = value.parse() == Ok(id),
                Some(("ClockID" | "clockid", value)) if is_meant => {
                    let clock = value.parse().ok()?;
                    return Some(if clock == OWN_PROCESS { libc::CLOCK_PROCESS_CPUTIME_ID } else { clock });
                }
                _ => {}
            }
            text.copy_within(end + 1..len, 0);
            len -= end + 1;
        }
    }
    None
}

/// Makes a call that takes a deadline, with one that is `left` from now. The job's time follows the machine's
/// monotonic clock, so the kernel is given that clock: its calendar may be stepped at any moment.
///
/// `None` if the call has to be made again.
fn wait_for(call: Syscall, left: Duration) -> Option<Returned> {
    let begun = Attempt::begin();
    let began = machine_clock(ClockId::Monotonic);
    let end = timespec(began.saturating_add(left));
    let end = &raw const end as usize;
    if call.number == libc::SYS_clock_nanosleep {
        return attempt(begun, call.with(0, libc::CLOCK_MONOTONIC as usize).with(2, end));
    }
    let operation = call.int(1);
    if operation & libc::FUTEX_CMD_MASK != libc::FUTEX_LOCK_PI {
        return attempt(begun, call.with(1, (operation & !libc::FUTEX_CLOCK_REALTIME) as usize).with(3, end));
    }
    // This operation knows only the calendar, and `FUTEX_LOCK_PI2` needs Linux 5.14. An older kernel is asked again if it ends early.
    let operation = operation & !libc::FUTEX_CMD_MASK | libc::FUTEX_LOCK_PI2;
    let result = attempt(begun, call.with(1, operation as usize).with(3, end))?;
    if result != failure(libc::ENOSYS) {
        return Some(result);
    }
    let end = timespec(machine_clock(ClockId::Realtime).saturating_add(left));
    let result = attempt(begun, call.with(3, &raw const end as usize))?;
    let is_early = machine_clock(ClockId::Monotonic).saturating_sub(began) < left;
    (result != failure(libc::ETIMEDOUT) || !is_early).then_some(result)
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{CALENDAR_ERROR, UPTIMES};
    use libc::*;
    use std::time::Instant;

    /// To misread the calendar by an hour is to have it stepped by an hour between the reading and the wait.
    #[test]
    fn a_step_of_the_calendar_neither_shortens_a_wait_nor_prolongs_it() {
        const WAIT: Duration = Duration::from_millis(20);
        timeline::start(None);
        UPTIMES.get_or_init(Default::default);
        let owner = rustix::thread::gettid().as_raw_nonzero().get();
        for error in [-3600, 3600] {
            for operation in [None, Some(FUTEX_WAIT_BITSET | FUTEX_CLOCK_REALTIME), Some(FUTEX_LOCK_PI)] {
                let (sender, ended) = std::sync::mpsc::channel();
                std::thread::spawn(move || {
                    CALENDAR_ERROR.set(error);
                    let (began, word) = (Instant::now(), std::sync::atomic::AtomicI32::new(owner));
                    let end =
                        timespec(timeline::created() + timeline::now_for_any_thread(Source::Calendar) + WAIT);
                    let (word, end) = (word.as_ptr() as usize, &raw const end as usize);
                    let call = match operation {
                        None => Syscall {
                            number: SYS_clock_nanosleep,
                            args: [CLOCK_REALTIME as usize, TIMER_ABSTIME as usize, end, 0, 0, 0],
                        },
                        Some(it) => Syscall {
                            number: SYS_futex,
                            args: [word, (it | FUTEX_PRIVATE_FLAG) as usize, owner as usize, end, 0, !0],
                        },
                    };
                    sender.send((super::wait(call), began.elapsed()))
                });
                let (result, lasted) = ended.recv_timeout(Duration::from_secs(600)).expect("the wait ends");
                assert_eq!(result, Some(operation.map_or(0, |_| failure(ETIMEDOUT))));
                assert!(lasted >= WAIT, "{operation:?} lasted {lasted:?}");
            }
        }
    }
}
