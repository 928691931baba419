//! Keeps the jobs that run at once to about two ranks per core. A job that needs more runs alone.

use std::sync::{Condvar, Mutex};

/// Most tests spend their time waiting, for a timeout or in a program's pauses. On two cores they pass with far more ranks to a core.
const RANKS_PER_CORE: usize = 2;

static TAKEN: Mutex<usize> = Mutex::new(0);
static RETURNED: Condvar = Condvar::new();

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

pub struct Reservation(usize);

impl Reservation {
    pub fn wait_for(ranks: usize) -> Reservation {
        let all = RANKS_PER_CORE * cores();
        let wanted = ranks.min(all);
        *RETURNED.wait_while(TAKEN.lock().unwrap(), |taken| *taken + wanted > all).unwrap() += wanted;
        Reservation(wanted)
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        *TAKEN.lock().unwrap() -= self.0;
        RETURNED.notify_all();
    }
}
