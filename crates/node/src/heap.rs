//! Keeps the daemon's memory close to what it uses. Left alone, glibc keeps much of what has been freed.

use regrow_protocol::Time;
use regrow_protocol::roster::Roster;
use rustix::process::{Resource, getrlimit};
use std::sync::Arc;
use std::time::Duration;

/// By then the buffers of connections have shrunk again too.
const SETTLING: Duration = Duration::from_secs(5);

/// The vault's threads come and go with a block each, and a daemon would grow with the most that
/// have ever run at once.
pub fn give_back_large_buffers() {
    for (setting, bytes) in [(libc::M_MMAP_THRESHOLD, 256 << 10), (libc::M_TRIM_THRESHOLD, 1 << 20)] {
        // SAFETY: this takes no pointers, and glibc makes the change under its own lock.
        unsafe { libc::mallopt(setting, bytes) };
    }
}

/// Each of glibc's heaps for threads takes 64 MiB of address space, and a deposit has many threads. They get an eighth of `ulimit -v`.
pub fn keep_within_address_space() {
    if let Some(limit) = getrlimit(Resource::As).current {
        // SAFETY: this takes no pointers, and glibc makes the change under its own lock.
        unsafe { libc::mallopt(libc::M_ARENA_MAX, (limit / 8 / (64 << 20)).clamp(1, 256) as libc::c_int) };
    }
}

/// The start, and each change of machines, leaves holes in the heap that add up to the size of the job.
#[derive(Default)]
pub struct Holes {
    /// Where the roster's list of machines was. It is copied when it changes.
    machines: usize,
    due: Option<Time>,
}

impl Holes {
    pub fn tend(&mut self, roster: &Roster, now: Time) {
        let machines = Arc::as_ptr(&roster.machines).addr();
        if std::mem::replace(&mut self.machines, machines) != machines {
            self.due = Some(now + SETTLING);
        } else if self.due.take_if(|due| now >= *due).is_some() {
            // SAFETY: this takes no pointers, and glibc gives up only free pages, under its own lock.
            unsafe { libc::malloc_trim(0) };
        }
    }
}
