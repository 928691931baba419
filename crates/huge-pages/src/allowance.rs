//! Judges whether huge pages are worth their cost on this machine, at present.

use crate::HUGE;
use rustix::time::{ClockId, clock_gettime};
use std::time::Duration;

/// What the same memory costs in small pages. A huge one costs many times that if memory has to be
/// compacted for it, or if a virtual machine has given its free huge pages back to its host.
const FAIR_COST: Duration = Duration::from_millis(1);
/// How far huge pages may run over their fair cost.
const ALLOWANCE: Duration = Duration::from_millis(8);

pub struct Allowance {
    /// `None` once huge pages have proved too dear, or not to be had.
    left: Option<Duration>,
    /// For a caller that has measured what a huge page is worth.
    pub fair_cost: Duration,
}

impl Default for Allowance {
    fn default() -> Allowance {
        Allowance { left: Some(ALLOWANCE), fair_cost: FAIR_COST }
    }
}

impl Allowance {
    /// Unless it is used up, has `make` try for `len` bytes of huge pages. Says whether they were made.
    pub fn spend(&mut self, len: u64, make: impl FnOnce() -> bool) -> bool {
        let Some(allowance) = self.left else { return false };
        let since = cpu_time();
        let is_huge = make();
        let left = (allowance + self.fair_cost * (len / HUGE) as u32).checked_sub(cpu_time() - since);
        self.left = left.map(|left| left.min(ALLOWANCE)).filter(|_| is_huge);
        is_huge
    }

    pub fn is_used_up(&self) -> bool {
        self.left.is_none()
    }
}

/// Of the calling thread.
fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("it starts at zero")
}
