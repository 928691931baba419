//! Readings that go through no [`Clock`](super::clock::Clock), and yet must not run backwards.
//!
//! The kernel's processor time starts again from zero in a restored process. So what had been used before is added.

use super::readings::{SOURCES, Source, measure};
use super::{timeline, timeval};
use regrow_snapshot::revived;
use regrow_sys::process::thread_id;
use regrow_sys::{Returned, Syscall, role};
use regrow_threads as threads;
use std::cell::Cell;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

/// One figure of the process's processor time, in nanoseconds.
struct Figure {
    carried: AtomicU64,
    latest: AtomicU64,
}

/// The process's clock, and its time in the program and in the kernel.
static PROCESS: [Figure; 3] = [const { Figure { carried: AtomicU64::new(0), latest: AtomicU64::new(0) } }; 3];

thread_local! {
    /// The same three for this thread: what is carried, and the latest reading.
    static THREAD: [Cell<[u64; 2]>; 3] = const { [const { Cell::new([0; 2]) }; 3] };
}

/// Whether the recorded thread has had such a reading of each clock since its last recorded one.
static IS_AHEAD: [AtomicBool; SOURCES.len()] = [const { AtomicBool::new(false) }; SOURCES.len()];

/// For each source of elapsed time: the latest such reading by that thread or its signal handlers, outside parallel regions.
static SEEN: [AtomicU64; 2] = [const { AtomicU64::new(0) }; 2];

pub fn elapsed(source: Source) -> Duration {
    if !threads::is_recorded_thread() {
        return super::second_threads::read(source);
    }
    let now = timeline::now_for_any_thread(source);
    if !super::teams::is_in_region() {
        SEEN[source as usize].fetch_max(now.as_nanos() as u64, SeqCst);
    }
    now
}

/// Call before a reading is looked up, since a handler that interrupts the lookup comes after it.
pub fn latest_seen(source: Source) -> u64 {
    SEEN.get(source as usize).map_or(0, |seen| seen.load(SeqCst))
}

pub fn take_is_ahead(source: Source) -> bool {
    IS_AHEAD[source as usize].load(SeqCst) && IS_AHEAD[source as usize].swap(false, SeqCst)
}

/// A signal handler's reading does not count, since it may have interrupted a recorded one.
fn note_reading(source: Source) {
    if threads::is_recorded_thread() && !threads::is_inside() {
        IS_AHEAD[source as usize].store(true, SeqCst);
    }
}

/// `None` if the kernel's will do.
pub fn read(source: Source) -> Option<Duration> {
    note_reading(source);
    match source {
        Source::Job | Source::Calendar => Some(elapsed(source)),
        _ if !role::is_open() => None,
        Source::Thread => Some(of_thread(0, measure(source, 0)[0])),
        Source::Process | Source::Usage => Some(of_process(0)),
    }
}

/// The process's time in the program and in the kernel.
pub fn usage() -> [Duration; 2] {
    note_reading(Source::Usage);
    [1, 2].map(of_process)
}

/// What this thread had used before the process was restored.
pub fn earlier_times() -> revived::Times {
    if revived::are_any() { revived::earlier_times(thread_id()) } else { [0; 3] }
}

/// `getrusage` of this thread, with [`earlier_times`] added.
pub fn thread_usage(call: Syscall) -> (Returned, [u64; 18]) {
    let (mut usage, [_, user, system]) = ([0u64; 18], earlier_times());
    let result = call.with(1, usage.as_mut_ptr() as usize).execute();
    for (time, earlier) in usage.as_chunks_mut::<2>().0.iter_mut().zip([user, system]) {
        let microseconds = time[0] * 1_000_000 + time[1] + earlier / 1000;
        *time = [microseconds / 1_000_000, microseconds % 1_000_000];
    }
    (result, usage)
}

/// Corrects what `getrusage` has said of this thread. It depends only on those answers, so replay agrees.
pub fn carry_thread_usage(call: Syscall) {
    let Some([user, system]) = call.input::<[libc::timeval; 2]>(1) else { return };
    let nanoseconds = |time: libc::timeval| (time.tv_sec * 1_000_000 + time.tv_usec) as u64 * 1000;
    call.output(1, [of_thread(1, nanoseconds(user)), of_thread(2, nanoseconds(system))].map(timeval));
}

fn of_thread(figure: usize, measured: u64) -> Duration {
    THREAD.with(|figures| {
        let [carried, latest] = figures[figure].get();
        let time = latest.max(measured + carried);
        figures[figure].set([time - measured, time]);
        Duration::from_nanos(time)
    })
}

fn of_process(figure: usize) -> Duration {
    // In this order, since the thread may be restored in between.
    let time = PROCESS[figure].carried.load(SeqCst) + measure_process(figure);
    Duration::from_nanos(PROCESS[figure].latest.fetch_max(time, SeqCst).max(time))
}

fn measure_process(figure: usize) -> u64 {
    if figure == 0 {
        return measure(Source::Process, 0)[0];
    }
    let [time, system] = measure(Source::Usage, 0);
    if figure == 1 { time - system } else { system }
}

pub fn before_capture() {
    (0..PROCESS.len()).for_each(|figure| _ = of_process(figure));
}

pub fn after_restore() {
    for (figure, Figure { carried, latest }) in PROCESS.iter().enumerate() {
        carried.store(latest.load(SeqCst).saturating_sub(measure_process(figure)), SeqCst);
    }
}
