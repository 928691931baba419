//! Keeps the jobs that run at once to about one rank per core. A job that needs more runs alone.

use std::sync::{Condvar, Mutex};

static TAKEN: Mutex<usize> = Mutex::new(0);
static RETURNED: Condvar = Condvar::new();

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

pub struct Reservation(usize);

impl Reservation {
    pub fn wait_for(ranks: usize) -> Reservation {
        let all = cores();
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
