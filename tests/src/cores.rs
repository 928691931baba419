//! How tests share the computer.
//!
//! `tests/run` gives each test a process, and shares out the cores itself. Under `cargo test` they are threads of one, and a
//! [`Reservation`] keeps the jobs that run at once to about two ranks per core. A job that needs more runs alone.

use std::fs::File;
use std::path::Path;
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
        *RETURNED.wait_while(TAKEN.lock().unwrap(), |taken| wanted > 0 && *taken + wanted > all).unwrap() +=
            wanted;
        Reservation(wanted)
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        *TAKEN.lock().unwrap() -= self.0;
        RETURNED.notify_all();
    }
}

/// One test at a time has the turn that a file stands for, whichever process it is in.
pub struct Turn(File);

impl Turn {
    pub fn wait_for(path: &Path) -> Turn {
        let file = File::options().create(true).append(true).open(path).unwrap();
        file.lock().unwrap();
        Turn(file)
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        // A child that another thread has just forked would keep the lock.
        self.0.unlock().unwrap();
    }
}
