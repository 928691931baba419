//! Gives a restarted rank that had to share its CPUs others, once those are free.

use crate::blocking::{self, Blocking};
use crate::daemon_state::DaemonState;
use regrow_job::binding::Cpu;
use regrow_protocol::Time;
use regrow_snapshot::affinity::{Cpus, of_this_thread, translate};
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};
use std::time::Duration;

const LOOK_EVERY: Duration = Duration::from_secs(1);

pub fn rebind(state: &mut DaemonState, now: Time) {
    let Some(binder) = state.binder.as_mut().filter(|binder| now >= binder.next_look) else { return };
    binder.next_look = now + LOOK_EVERY;
    for (&rank, rank_process) in &mut state.rank_processes {
        // A restore binds the threads that it revives, by the CPUs that it was started with.
        let placement = state.roster.placement(rank);
        if placement.is_some_and(|it| it.incarnation > state.roster.first_incarnation() && !it.recovering)
            && rank_process.is_communicating()
            && let Some(cpus) = binder.find_free(state.job.description(), &state.name, rank)
        {
            let [from, to] = [&rank_process.cpus, &cpus].map(|cpus| mask(|cpu| cpus.contains(&(cpu as Cpu))));
            rank_process.board.set_cpus(to);
            rank_process.cpus = cpus;
            let pids = rank_process.processes();
            // To stay where it is costs only speed.
            let _ = blocking::spawn("rebinding", move |blocking| {
                pids.into_iter().for_each(|pid| move_threads(pid, from, to, blocking))
            });
        }
    }
}

/// Those on which a rank starts that is bound to `cpus`. With none, it has this thread's.
pub fn given(cpus: &[Cpu]) -> Cpus {
    if cpus.is_empty() { of_this_thread() } else { mask(|cpu| cpus.contains(&(cpu as Cpu))) }
}

fn mask(has: impl Fn(usize) -> bool) -> Cpus {
    std::array::from_fn(|word| (0..64).filter(|bit| has(64 * word + bit)).map(|bit| 1 << bit).sum())
}

/// Threads that the program has bound apart stay apart.
#[expect(clippy::disallowed_methods, reason = "it may wait")]
fn move_threads(pid: u32, from: Cpus, to: Cpus, _: &Blocking) {
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    for thread in threads.filter_map(|it| Pid::from_raw(it.file_name().to_str()?.parse().ok()?)) {
        let Ok(old) = sched_getaffinity(Some(thread)) else { continue };
        let (cpus, mut new) = (translate(mask(|cpu| old.is_set(cpu)), from, to), CpuSet::new());
        (0..CpuSet::MAX_CPU).filter(|cpu| cpus[cpu / 64] >> (cpu % 64) & 1 == 1).for_each(|cpu| new.set(cpu));
        let _ = sched_setaffinity(Some(thread), &new);
    }
}
