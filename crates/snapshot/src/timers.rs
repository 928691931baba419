//! Interval timers and POSIX timers. Each comes back with the time that it had left.

use std::sync::atomic::Ordering::SeqCst;

use arrayvec::ArrayVec;
use rustix::io::{Errno, Result};

use crate::park::Parked;
use crate::procfs::{self, decimal, hex};
use crate::scratch::Table;
use crate::sys::syscall;

/// An `itimerval` or an `itimerspec`: the period, then the time left.
type Setting = [i64; 4];

pub struct Timers {
    intervals: [Setting; 3],
    /// In order of id.
    posix: ArrayVec<PosixTimer, 64>,
    /// Whether there is a timer that is not in `posix`.
    pub incomplete: bool,
}

struct PosixTimer {
    id: i32,
    clock: i32,
    event: Event,
    setting: Setting,
}

/// The kernel's `struct sigevent`.
#[derive(Clone, Copy, Default)]
#[repr(C)]
struct Event {
    value: u64,
    signal: i32,
    notify: i32,
    tid: i32,
    padding: [i32; 11],
}

impl Timers {
    pub fn save(text: &mut Table<u8>) -> Result<Timers> {
        let mut timers = Timers { intervals: [[0; 4]; 3], posix: ArrayVec::new(), incomplete: false };
        for (which, setting) in timers.intervals.iter_mut().enumerate() {
            // SAFETY: the kernel fills `setting`.
            unsafe { syscall!(SYS_getitimer, which, setting.as_mut_ptr())? };
        }
        // One that has expired is set again only when its signal is taken. To restore it as it is would switch it off.
        if let [seconds, microseconds, 0, 0] = timers.intervals[libc::ITIMER_REAL as usize] {
            timers.intervals[libc::ITIMER_REAL as usize] = [seconds, microseconds, seconds, microseconds];
        }
        let listing = procfs::read(c"/proc/self/timers", text)?;
        let all = |key| procfs::values(listing, key);
        for (((id, signal), notify), clock) in
            all("ID:").zip(all("signal:")).zip(all("notify:")).zip(all("ClockID:"))
        {
            timers.incomplete |= match PosixTimer::save(id, signal, notify, clock)? {
                Some(timer) => timers.posix.try_push(timer).is_err(),
                None => true,
            };
        }
        timers.posix.sort_unstable_by_key(|timer| timer.id);
        Ok(timers)
    }

    /// For a timer whose signal has been saved. It may have sent that since it was itself.
    pub fn look_again(&mut self, id: i32) -> Result<()> {
        self.posix.iter_mut().filter(|timer| timer.id == id).try_for_each(PosixTimer::read_setting)
    }

    /// The set of signals that the POSIX timers send.
    pub fn signals(&self) -> u64 {
        let signals = self.posix.iter().map(|timer| timer.event.signal);
        signals.filter(|signal| (1..=64).contains(signal)).fold(0, |set, signal| set | 1 << (signal - 1))
    }

    pub fn restore(&self, parked: &Parked) -> Result<()> {
        for (which, setting) in self.intervals.iter().enumerate() {
            // SAFETY: the kernel only reads `setting`.
            unsafe { syscall!(SYS_setitimer, which, setting.as_ptr(), 0)? };
        }
        self.posix.iter().try_for_each(|timer| timer.restore(parked))
    }
}

impl PosixTimer {
    /// Takes the fields of `/proc/self/timers`, such as `3`, `14/0000000000000000`, `signal/tid.77`, `1`.
    /// `None` if it counts the CPU time of a particular thread or process, whose id will change.
    fn save(id: &[u8], signal: &[u8], notify: &[u8], clock: &[u8]) -> Result<Option<PosixTimer>> {
        const OWN_PROCESS_CPU_TIME: i32 = -6;
        let clock = match clock {
            b"-6" => OWN_PROCESS_CPU_TIME,
            [b'-', ..] => return Ok(None),
            _ => decimal(clock)? as i32,
        };
        let mut signal = signal.split(|&byte| byte == b'/');
        let mut event = Event {
            signal: decimal(signal.next().unwrap_or_default())? as i32,
            value: hex(signal.next().unwrap_or_default())?,
            notify: if notify.starts_with(b"none") { libc::SIGEV_NONE } else { libc::SIGEV_SIGNAL },
            ..Event::default()
        };
        if let Some(tid) = notify.strip_prefix(b"signal/tid.") {
            (event.notify, event.tid) = (libc::SIGEV_THREAD_ID, decimal(tid)? as i32);
        }
        let mut timer = PosixTimer { id: decimal(id)? as i32, clock, event, setting: [0; 4] };
        timer.read_setting().map(|()| Some(timer))
    }

    fn read_setting(&mut self) -> Result<()> {
        // SAFETY: the kernel fills `setting`.
        unsafe { syscall!(SYS_timer_gettime, self.id, self.setting.as_mut_ptr()) }.map(drop)
    }

    fn restore(&self, parked: &Parked) -> Result<()> {
        let mut event = self.event;
        if event.notify == libc::SIGEV_THREAD_ID {
            match parked.threads().find(|thread| thread.captured_tid == event.tid) {
                Some(thread) => event.tid = thread.tid.load(SeqCst),
                None => event.notify = libc::SIGEV_NONE,
            }
        }
        // The program holds the id. The kernel hands ids out in order, so skip ahead to it.
        let mut id = -1;
        // SAFETY: the kernel reads `event` and `setting`, and fills `id`.
        unsafe {
            while id != self.id {
                syscall!(SYS_timer_create, self.clock, &raw const event, &raw mut id)?;
                if id > self.id {
                    return Err(Errno::EXIST);
                } else if id < self.id {
                    syscall!(SYS_timer_delete, id)?;
                }
            }
            syscall!(SYS_timer_settime, id, 0, self.setting.as_ptr(), 0).map(drop)
        }
    }
}
