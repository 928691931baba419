//! Bounds how many ranks are being started at once, since each start briefly takes about ten more descriptors.

use crate::blocking::Blocking;
use rustix::process::{Resource, getrlimit};
use std::sync::{Condvar, Mutex};

/// One start is allowed for so many descriptors. They then fit in what `regrow doctor` leaves over.
const DESCRIPTORS_PER_TURN: u64 = 256;

static TAKEN: Mutex<u64> = Mutex::new(0);
static RETURNED: Condvar = Condvar::new();

pub struct Turn(());

impl Turn {
    pub fn wait(_: &Blocking) -> Turn {
        let most = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).div_ceil(DESCRIPTORS_PER_TURN);
        *RETURNED.wait_while(TAKEN.lock().unwrap(), |taken| *taken >= most).unwrap() += 1;
        Turn(())
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        *TAKEN.lock().unwrap() -= 1;
        RETURNED.notify_one();
    }
}
