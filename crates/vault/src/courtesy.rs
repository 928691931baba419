//! How background work keeps out of the way of ranks and the event loop.
//!
//! A step ends only when every rank has done its part, so one rank that loses its core for a time slice
//! stops the job for as long. Priorities do not prevent that, because a waiting rank offers its core to
//! anyone. So few threads run at once, and each offers the core back after every block.

use rustix::time::{ClockId, clock_gettime};
use std::cell::OnceCell;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

/// About a third of a rank's share of a contended core. Much less, and busy ranks would starve
/// the checkpoints that free their own logs, and the holder of a lock that the event loop needs.
const NICENESS: i32 = 5;

/// A vault's background threads get one core among them for every so many that the machine has.
const CORES_PER_SHARE: usize = 16;

/// How long a thread works before it takes its place in the queue again.
const TURN: Duration = Duration::from_millis(2);

/// Offering the core may slow a piece of work to this many bytes a second, and no further.
const LEAST_RATE: f64 = (128 << 20) as f64;

thread_local!(static SHARE: OnceCell<Arc<Share>> = const { OnceCell::new() });

/// The CPU time that some threads share. Turns are booked and never held, so one that is stuck delays no other.
pub struct Share {
    cores: u32,
    /// In nanoseconds of the monotonic clock.
    booked_until: AtomicU64,
}

impl Share {
    pub fn new() -> Arc<Share> {
        let cores = thread::available_parallelism().map_or(1, |all| all.get().div_ceil(CORES_PER_SHARE));
        Arc::new(Share { cores: cores as u32, booked_until: 0.into() })
    }

    /// Makes the calling thread a background one for good. Failing to lower it harms nothing else.
    pub fn join(self: &Arc<Self>) {
        let _ = SHARE.with(|share| share.set(Arc::clone(self)));
        // On Linux both calls affect this thread alone. A batch thread that wakes takes nobody's core.
        if crate::races('n') {
            return;
        }
        let _ = rustix::process::nice(NICENESS);
        let policy = if crate::races('i') { libc::SCHED_IDLE } else { libc::SCHED_BATCH };
        // SAFETY: the kernel only reads the parameter.
        unsafe { libc::sched_setscheduler(0, policy, &libc::sched_param { sched_priority: 0 }) };
    }

    /// Books `work`, and says how long it is until that may start.
    fn book(&self, work: Duration) -> Duration {
        let (now, span) =
            (clock(ClockId::Monotonic).as_nanos() as u64, (work / self.cores).as_nanos() as u64);
        let start = self.booked_until.update(Relaxed, Relaxed, |until| until.max(now) + span);
        Duration::from_nanos(start.saturating_sub(now))
    }
}

/// The account of one piece of work.
pub struct Courtesy {
    /// `None` on a thread that is not in the background.
    share: Option<Arc<Share>>,
    /// The thread's CPU time when its turn began.
    turn_began: Duration,
    lost_by_offering: Duration,
}

impl Courtesy {
    pub fn new() -> Courtesy {
        Courtesy {
            share: SHARE.with(|share| share.get().cloned()),
            turn_began: cpu_time(),
            lost_by_offering: Duration::ZERO,
        }
    }

    /// Call between blocks, with no lock held.
    pub fn give_way(&mut self, bytes_done: u64) {
        let Some(share) = &self.share else { return };
        if crate::races('w') {
            return thread::yield_now();
        } else if !crate::races('s') {
            return;
        }
        let used = cpu_time() - self.turn_began;
        if used >= TURN {
            self.turn_began += used;
            thread::sleep(share.book(used));
        } else if self.lost_by_offering.as_secs_f64() * LEAST_RATE < bytes_done as f64 {
            let since = clock(ClockId::Monotonic);
            thread::yield_now();
            self.lost_by_offering += clock(ClockId::Monotonic) - since;
        }
    }
}

/// Of the calling thread.
pub fn cpu_time() -> Duration {
    clock(ClockId::ThreadCPUTime)
}

fn clock(id: ClockId) -> Duration {
    clock_gettime(id).try_into().expect("these clocks start at zero")
}
