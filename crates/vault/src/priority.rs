//! How the vault's threads share cores with ranks.
//!
//! A step ends only when every rank has done its part, so work that takes one rank's core stops the job. So background threads keep
//! to the CPUs that no rank needs. If there are none, all machines ship their checkpoints together, and the job loses least if they
//! are soon done. So those threads have the same weight as ranks, and no limit.

use rustix::process::getpid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde::{Deserialize, Serialize};
use std::sync::{Mutex, OnceLock};

/// Like the CPUs that it is a part of, this belongs to the whole process.
static SPARE: Mutex<Option<CpuSet>> = Mutex::new(None);

/// The CPUs that the process had when this was first asked. Its main thread may later keep to one while it sleeps.
pub(crate) fn all_cpus() -> Option<CpuSet> {
    static ALL: OnceLock<Option<CpuSet>> = OnceLock::new();
    *ALL.get_or_init(|| sched_getaffinity(Some(getpid())).ok())
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Priority {
    /// A thread that wakes takes nobody's core. So what a slow link or disk hands it bit by bit is done while ranks wait.
    Background,
    /// For what a recovering rank, and so the whole job, is waiting for.
    Normal,
}

/// Background work that begins from now on keeps to these CPUs. With none, it has all of the process's.
pub fn confine_background(cpus: &[u32]) {
    let mut set = CpuSet::new();
    cpus.iter().for_each(|&cpu| set.set(cpu as usize));
    *SPARE.lock().unwrap() = (!cpus.is_empty()).then_some(set);
}

impl Priority {
    /// Gives it to the calling thread. Failing to harms nothing else.
    pub fn apply(self) {
        let spare = SPARE.lock().unwrap().filter(|_| self == Priority::Background);
        // A thread begins with the CPUs of the one that started it.
        if let Some(cpus) = spare.or_else(all_cpus) {
            let _ = sched_setaffinity(None, &cpus);
        }
        if let Priority::Background = self {
            let parameter = libc::sched_param { sched_priority: 0 };
            // SAFETY: the kernel only reads the parameter. On Linux the call affects this thread alone.
            unsafe { libc::sched_setscheduler(0, libc::SCHED_BATCH, &parameter) };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn background_work_keeps_to_the_spare_cpus_and_what_a_recovery_waits_for_has_all() {
        let all = sched_getaffinity(Some(getpid())).unwrap();
        let first = (0..CpuSet::MAX_CPU).find(|&cpu| all.is_set(cpu)).unwrap();
        let cpus = |priority: Priority| {
            priority.apply();
            sched_getaffinity(None).unwrap()
        };
        confine_background(&[first as u32]);
        let (confined, normal) = (cpus(Priority::Background), cpus(Priority::Normal));
        confine_background(&[]);
        assert!(confined.count() == 1 && confined.is_set(first));
        assert!(normal == all && cpus(Priority::Background) == all);
    }
}
