//! The clocks that a program sees.
//!
//! The calendar and the monotonic clocks all show the job's own time, each plus a constant. So none
//! runs backwards, on whichever machine the rank finds itself. Only the calendar counts the time from an archive to a resume.

#![allow(non_upper_case_globals, reason = "the kernel's names")]

mod children;
mod clock;
mod coding;
mod count;
pub mod counter;
mod deadlines;
mod others;
mod places;
mod readings;
mod second_threads;
mod teams;
mod timeline;
mod transfers;
mod unrecorded;
mod waits;

pub use children::Used;
pub use deadlines::wait;
pub use places::note_thread;
pub use readings::Clocks;
pub use timeline::{freeze, thaw};
pub use transfers::transfer_through_checkpoints;
pub use waits::wait_through_checkpoints;

use places::Place;
use readings::Source;
use regrow_files::session::{self, Door, Helpers, Layer, Question, Recorder};
use regrow_files::turns::Step;
use regrow_files::{Files, trail};
use regrow_sys::process::real_pid;
use regrow_sys::{Returned, Syscall, role};
use regrow_threads as threads;
use regrow_threads::{Patience, ids, python};
use rustix::time::{ClockId, Timespec};
use std::arch::naked_asm;
use std::ffi::{c_int, c_void};
use std::sync::OnceLock;
use std::time::Duration;

/// What the first incarnation's monotonic clocks showed when the job was created, and how far its atomic time led the calendar.
static UPTIMES: OnceLock<[Duration; 4]> = OnceLock::new();

/// What `MPI_Wtick` and `clock_getres` report. Clocks move in steps of this length while a program spins on them, which would
/// otherwise make ten million receipts a second.
pub const RESOLUTION: Duration = Duration::from_micros(1);

const OF_PROCESS: c_int = 2;
const OF_THREAD: c_int = 6;
const TICKS_PER_SECOND: u128 = 100;

/// What `MPI_Wtime` shows where it cannot be recorded.
pub fn now_for_any_thread() -> Duration {
    // No clock of the kernel's has that id.
    trail::follow_reading(c_int::MAX, unrecorded::elapsed(Source::Job))
}

/// The same for Regrow's own use, by the thread that has the receipts.
pub fn unshown_job_time() -> Duration {
    timeline::now(Source::Job)
}

impl Session<'_> {
    /// A recorded reading of the job's own time, which is what `MPI_Wtime` shows.
    pub fn job_time(&mut self) -> Duration {
        self.read_clock(Source::Job, Duration::ZERO, Duration::ZERO)
    }

    /// Until the rank first moves, its clocks show what its machine's do.
    pub fn set_clocks(&mut self) {
        // The receipts begin here, and must not build on a reading that had none.
        self.clocks.coder = coding::Coder::new();
        let uptimes = self.remember(Question::about(libc::SYS_clock_gettime, 0), |_| {
            let clocks = [ClockId::Monotonic, ClockId::MonotonicRaw, ClockId::Boottime];
            let [monotonic, raw, boot] = clocks.map(|clock| {
                let now = timeline::now(Source::Job);
                machine_clock(clock).saturating_sub(now)
            });
            // That is a whole number of seconds.
            let calendar = machine_clock(ClockId::Realtime);
            let mut atomic = Timespec::default();
            let args = [libc::CLOCK_TAI as usize, &raw mut atomic as usize, 0, 0, 0, 0];
            Syscall { number: libc::SYS_clock_gettime, args }.execute();
            let lead = Duration::try_from(atomic).unwrap_or_default().saturating_sub(calendar).as_secs();
            [monotonic, raw, boot, Duration::from_secs(lead)]
        });
        UPTIMES.get_or_init(|| uptimes);
        self.set_counter();
        python::find();
    }
}

/// What a clock measures, and what it shows when that is zero. A forked child keeps its parent's clocks.
fn source_of(clock: c_int) -> Option<(Source, Duration)> {
    let &[monotonic, raw, boot, lead] = UPTIMES.get()?;
    match clock {
        libc::CLOCK_REALTIME | libc::CLOCK_REALTIME_COARSE => Some((Source::Calendar, timeline::created())),
        libc::CLOCK_TAI => Some((Source::Calendar, timeline::created() + lead)),
        libc::CLOCK_MONOTONIC | libc::CLOCK_MONOTONIC_COARSE => Some((Source::Job, monotonic)),
        libc::CLOCK_MONOTONIC_RAW => Some((Source::Job, raw)),
        libc::CLOCK_BOOTTIME => Some((Source::Job, boot)),
        libc::CLOCK_PROCESS_CPUTIME_ID => Some((Source::Process, Duration::ZERO)),
        libc::CLOCK_THREAD_CPUTIME_ID => Some((Source::Thread, Duration::ZERO)),
        // Such an id is the complement of a pid or a tid, followed by three bits that say what is measured.
        ..0 if role::is_rank() => match (!(clock >> 3), clock & 7) {
            (pid, OF_PROCESS) if [0, ids::getpid(), real_pid()].contains(&pid) => {
                Some((Source::Process, Duration::ZERO))
            }
            (tid, OF_THREAD) if ids::is_own_thread(tid) => Some((Source::Thread, Duration::ZERO)),
            _ => None,
        },
        _ => None,
    }
}

/// The reading, for a caller that ignores what is finer than `grain`. `None` if the kernel's will do.
fn read(clock: c_int, grain: Duration) -> Option<Duration> {
    read_from(Place::default(), clock, grain)
}

fn read_from(place: Place, clock: c_int, grain: Duration) -> Option<Duration> {
    let (source, zero) = source_of(clock)?;
    let recorded = if_recorded(|session| session.read_clock_from(place, source, zero, grain));
    let follow = |now| if source.is_elapsed_time() { trail::follow_reading(clock, now) } else { now };
    recorded.map(|now| zero + now).or_else(|| Some(follow(zero + unrecorded::read(source)?)))
}

fn if_recorded<T>(action: impl FnOnce(&mut Session) -> T) -> Option<T> {
    (role::is_open() && threads::is_recorded_thread())
        .then(|| Session::enter_for(Step::Reading, Patience::Brief, action))
        .flatten()
}

fn calendar(grain: Duration) -> Duration {
    read(libc::CLOCK_REALTIME, grain)
        .unwrap_or_else(|| trail::follow_reading(libc::CLOCK_REALTIME, machine_clock(ClockId::Realtime)))
}

#[cfg(test)]
thread_local! {
    /// The seconds by which a test's thread misreads the machine's calendar.
    static CALENDAR_ERROR: std::cell::Cell<i64> = const { std::cell::Cell::new(0) };
}

fn machine_clock(clock: ClockId) -> Duration {
    let time = rustix::time::clock_gettime(clock);
    #[cfg(test)]
    let time = Timespec {
        tv_sec: time.tv_sec + CALENDAR_ERROR.get() * i64::from(clock == ClockId::Realtime),
        ..time
    };
    time.try_into().unwrap_or_default()
}

fn timespec(time: Duration) -> Timespec {
    Timespec { tv_sec: time.as_secs().min(i64::MAX as u64) as i64, tv_nsec: time.subsec_nanos().into() }
}

fn timeval(time: Duration) -> libc::timeval {
    libc::timeval { tv_sec: time.as_secs() as i64, tv_usec: time.subsec_micros().into() }
}

/// The system calls that read a clock.
pub fn answer(call: Syscall) -> Option<Returned> {
    let ticks = |time: Duration| (time.as_millis() * TICKS_PER_SECOND / 1000) as i64;
    match call.number {
        libc::SYS_clock_gettime if let Some(now) = read(call.int(0), Duration::ZERO) => {
            call.output(1, timespec(now));
        }
        libc::SYS_clock_gettime if source_of(call.int(0)).is_none() => return Some(others::read(call)),
        libc::SYS_getrusage if call.int(0) == libc::RUSAGE_SELF => {
            match if_recorded(|session| session.read_usage()) {
                Some(usage) => call.output(1, usage),
                None if call.execute() == 0 => call.output(1, unrecorded::usage().map(timeval)),
                None => return None,
            }
        }
        libc::SYS_getrusage if call.int(0) == libc::RUSAGE_CHILDREN => {
            call.output(1, if_recorded(|session| session.read_usage_of_children())?.words());
        }
        libc::SYS_getrusage => {
            let (question, ask) = (Question::about(call.number, 0), || unrecorded::thread_usage(call));
            match if_recorded(|session| session.remember(question, |_| ask())).unwrap_or_else(ask) {
                (0, usage) => call.output(1, usage),
                (failed, _) => return Some(failed),
            }
            unrecorded::carry_thread_usage(call);
        }
        libc::SYS_times => {
            let (used, now) = if_recorded(|session| {
                let used = session.read_times();
                (used, session.read_clock(Source::Job, Duration::ZERO, Duration::from_millis(10)))
            })
            .or_else(|| {
                let (mut of_kernel, [user, system]) = ([0u64; 4], unrecorded::usage());
                call.with(0, of_kernel.as_mut_ptr() as usize).execute();
                let [_, _, children, in_kernel] = of_kernel.map(|it| Duration::from_millis(it * 10));
                Some(([user, system, children, in_kernel], unrecorded::read(Source::Job)?))
            })?;
            call.output(0, used.map(ticks));
            return Some(ticks(source_of(libc::CLOCK_MONOTONIC)?.1 + now));
        }
        _ => return None,
    }
    Some(0)
}

/// Takes the place of the C library's function.
/// # Safety
/// As for the C library's.
#[unsafe(naked)]
pub unsafe extern "C" fn clock_gettime(clock: c_int, time: *mut Timespec) -> c_int {
    naked_asm!(".cfi_startproc", "mov rdx, [rsp]", "mov rcx, rsp", "jmp {}", ".cfi_endproc", sym read_for)
}

unsafe extern "C" fn read_for(clock: c_int, time: *mut Timespec, caller: usize, stack: usize) -> c_int {
    let for_wait = (places::has_threads() && threads::is_recorded_thread() && python::is_for_a_wait(caller))
        .then(|| source_of(clock).filter(|(source, _)| source.is_elapsed_time()))
        .flatten()
        .map(|(source, zero)| {
            deadlines::note_reading(source, 0, Some(0));
            places::set_waits_exempt(true);
            zero + timeline::now_for_any_thread(source)
        });
    let Some(now) = for_wait.or_else(|| read_from(Place::new(caller, stack), clock, Duration::ZERO)) else {
        // SAFETY: the caller passes what the system call expects.
        return unsafe { libc::syscall(libc::SYS_clock_gettime, clock, time) } as c_int;
    };
    // SAFETY: the caller passes room for the answer.
    unsafe { time.write(timespec(now)) };
    0
}

// C++ reads every clock from one place in libstdc++, so these two are replaced to learn who has called them.

/// `std::chrono::steady_clock::now()`
#[unsafe(naked)]
#[unsafe(export_name = "_ZNSt6chrono3_V212steady_clock3nowEv")]
extern "C" fn steady_clock() -> i64 {
    naked_asm!(".cfi_startproc", "mov edi, {}", "mov rsi, rsp", "jmp {}", ".cfi_endproc", const libc::CLOCK_MONOTONIC, sym count_for)
}

/// `std::chrono::system_clock::now()`
#[unsafe(naked)]
#[unsafe(export_name = "_ZNSt6chrono3_V212system_clock3nowEv")]
extern "C" fn system_clock() -> i64 {
    naked_asm!(".cfi_startproc", "mov edi, {}", "mov rsi, rsp", "jmp {}", ".cfi_endproc", const libc::CLOCK_REALTIME, sym count_for)
}

/// In nanoseconds.
unsafe extern "C" fn count_for(clock: c_int, stack: *const usize) -> i64 {
    if let Some(time) =
        source_of(clock).and_then(|(source, zero)| Some(zero + second_threads::take_verdict(source)?))
    {
        return time.as_nanos() as i64;
    }
    let mut now = Timespec::default();
    // SAFETY: the caller's address is at the top of its stack. Where the C library is not patched, it is asked as usual.
    unsafe {
        match UPTIMES.get() {
            Some(_) => read_for(clock, &raw mut now, *stack, stack as usize),
            None => libc::clock_gettime(clock, (&raw mut now).cast()),
        }
    };
    now.tv_sec * 1_000_000_000 + now.tv_nsec
}

/// `CPU_TIME` calls this. Its system call is diverted too, but that way takes five more to learn which process has made it.
#[unsafe(no_mangle)]
unsafe extern "C" fn getrusage(who: c_int, usage: *mut readings::Usage) -> c_int {
    let is_own = who == libc::RUSAGE_SELF && !usage.is_null();
    let recorded = is_own.then(|| if_recorded(|session| session.read_usage())).flatten();
    // SAFETY: the caller passes room for the answer, as the system call expects.
    unsafe {
        let Some(recorded) = recorded else { return libc::syscall(libc::SYS_getrusage, who, usage) as c_int };
        usage.write_unaligned(recorded);
    }
    0
}

// The next three go straight to the kernel's code, so the C library has no system call to patch.

/// # Safety
/// As for the C library's.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn clock_getres(clock: c_int, resolution: *mut Timespec) -> c_int {
    // SAFETY: it is null, or has room for the answer, which the kernel has written if it returns zero.
    unsafe {
        let result = libc::syscall(libc::SYS_clock_getres, clock, resolution) as c_int;
        if let Some(resolution) = resolution.as_mut().filter(|_| result == 0 && source_of(clock).is_some()) {
            *resolution = timespec(RESOLUTION).max(*resolution);
        }
        result
    }
}

/// # Safety
/// As for the C library's.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn gettimeofday(time: *mut libc::timeval, zone: *mut c_void) -> c_int {
    // SAFETY: each is null, or has room for its answer. A time zone is two integers, always zero.
    unsafe {
        if let Some(time) = time.as_mut() {
            *time = timeval(calendar(Duration::from_micros(1)));
        }
        if let Some(zone) = zone.cast::<[c_int; 2]>().as_mut() {
            *zone = [0; 2];
        }
    }
    0
}

/// # Safety
/// As for the C library's.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn time(copy: *mut libc::time_t) -> libc::time_t {
    let now = calendar(Duration::from_secs(1)).as_secs() as libc::time_t;
    // SAFETY: it is null, or has room for the answer.
    if let Some(copy) = unsafe { copy.as_mut() } {
        *copy = now;
    }
    now
}

/// One thread's turn with the receipts, as the clocks see it.
pub struct Session<'a> {
    pub clocks: &'a mut Clocks,
    pub files: &'a mut Files,
    pub helpers: &'a mut dyn Helpers,
    pub recorder: &'a mut dyn Recorder,
}

pub static DOOR: OnceLock<Door<Session>> = OnceLock::new();

impl Layer for Session<'_> {
    type Of<'a> = Session<'a>;

    fn door() -> Option<Door<Self>> {
        DOOR.get().copied()
    }

    #[inline]
    fn files(&mut self) -> session::Session<'_> {
        session::Session { files: self.files, helpers: self.helpers, recorder: self.recorder }
    }
}
