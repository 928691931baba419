//! Lets one real process run at a time. Each has a *seat*, and runs while the baton has that number.

use rustix::thread::futex::{self, Flags, Timespec};
use std::num::NonZeroU32;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

pub type Seat = u32;

/// That of the simulator's first process.
pub const SUPERVISOR: Seat = 0;

pub struct Baton {
    holder: AtomicU32,
    supervisor: rustix::process::Pid,
}

fn mask(seat: Seat) -> NonZeroU32 {
    NonZeroU32::new(1 << (seat % 32)).unwrap()
}

impl Baton {
    pub fn new() -> Baton {
        Baton { holder: AtomicU32::new(SUPERVISOR), supervisor: rustix::process::getpid() }
    }

    pub fn give(&self, to: Seat) {
        self.holder.store(to, SeqCst);
        futex::wake_bitset(&self.holder, Flags::empty(), i32::MAX as u32, mask(to)).unwrap();
    }

    /// A process whose supervisor has gone ends here.
    pub fn await_at(&self, seat: Seat) {
        while let other = self.holder.load(SeqCst)
            && other != seat
        {
            let now = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
            let until = Timespec { tv_sec: now.tv_sec + 5, ..now };
            let waited = futex::wait_bitset(&self.holder, Flags::empty(), other, Some(&until), mask(seat));
            if waited.is_err() && rustix::process::test_kill_process(self.supervisor).is_err() {
                exit();
            }
        }
    }
}

pub fn exit() -> ! {
    // SAFETY: nothing of this process is needed any more.
    unsafe { libc::_exit(0) }
}
