//! Measures what this machine's processors give a rank that wants to run, whatever work it has.
//!
//! That is the speed of a fixed calculation, which shows a throttled clock, times the share of their time for which the
//! kernel lets the ranks run, which shows a stray process or a quota. The consensus group compares the machines.

use crate::blocking::{self, Blocking};
use crate::member::Member;
use regrow_job::binding::Cpu;
use regrow_protocol::roster::{Pace, Proposal};
use regrow_protocol::{MachineId, Time};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::hint::black_box;
use std::sync::mpsc::{self, SyncSender};
use std::time::{Duration, Instant};
use std::{fs, io};

/// The best of so many is reported, so only what lasts counts. Together they take twice `--rebalance-after`.
const WINDOWS: u32 = 6;
/// Much less would be a few of the scheduler's slices.
const SHORTEST_WINDOW: Duration = Duration::from_millis(250);
/// With less demand for cores than this, the clock may only be saving power.
const LEAST_DEMAND: f64 = 0.25;
/// A smaller change is not worth a decision that every machine has to hear of.
const NEWS: f64 = 0.1;

/// The ranks' processes, and the CPUs that they are bound to.
type Ranks = (Vec<u32>, BTreeSet<Cpu>);

pub struct PaceMeter {
    looks: SyncSender<Ranks>,
    window: Duration,
    next_look: Time,
}

impl PaceMeter {
    pub fn spawn(
        machine: MachineId,
        member: Member,
        rebalance_after: Option<Duration>,
    ) -> io::Result<PaceMeter> {
        let (looks, requests) = mpsc::sync_channel::<Ranks>(1);
        let own = rustix::thread::sched_getaffinity(None)?;
        let processors =
            BuildHasherDefault::<DefaultHasher>::new().hash_one((crate::rank_process::this_host(), own));
        blocking::spawn("pace", move |blocking| {
            let (mut history, mut last) = (History::default(), None::<Look>);
            let mut reported_mounts = BTreeSet::new();
            for (report, (pids, bound)) in (1..).zip(requests) {
                let mounts = crate::mounts::shared(blocking);
                if std::mem::replace(&mut reported_mounts, mounts.clone()) != mounts {
                    member.propose(Proposal::Mounts { machine, report, mounts });
                }
                let look = Look::at(&pids, blocking);
                let cores = if bound.is_empty() { own.count() as usize } else { bound.len() };
                let share = last.and_then(|last| look.share_since(&last, cores));
                if let Some(speed) = share.and_then(|share| history.add(share * steps_per_millisecond())) {
                    member.propose(Proposal::Pace { machine, report, pace: Pace { processors, speed } });
                } else if pids.is_empty() {
                    history = History::default();
                }
                last = Some(look);
            }
        })?;
        Ok(PaceMeter {
            looks,
            window: (rebalance_after.unwrap_or(regrow_control::USUAL_CALM) * 2 / WINDOWS)
                .max(SHORTEST_WINDOW),
            next_look: Time::ZERO,
        })
    }

    pub fn tick<'a>(&mut self, now: Time, ranks: impl Iterator<Item = (u32, &'a [Cpu])>) {
        if now >= self.next_look {
            self.next_look = now + self.window;
            let (pids, cpus): (Vec<_>, Vec<_>) = ranks.unzip();
            let are_bound = cpus.iter().all(|cpus| !cpus.is_empty());
            // If the last look is not over, this one is left out.
            let _ = self.looks.try_send((pids, cpus.concat().into_iter().filter(|_| are_bound).collect()));
        }
    }
}

/// Each step needs the last, so a busy sibling thread hardly slows it. The quickest try is one that nothing interrupted.
fn steps_per_millisecond() -> f64 {
    const STEPS: u32 = 20_000;
    let time = |_| {
        let began = Instant::now();
        black_box((0..STEPS).fold(black_box(3u64), |x, _| x.wrapping_mul(x) ^ (x >> 7)));
        began.elapsed()
    };
    f64::from(STEPS) / 1000.0 / (0..5).map(time).min().unwrap_or_default().as_secs_f64()
}

/// For how many seconds threads have run, and have waited for a core.
#[derive(Clone, Copy, Default)]
struct Usage {
    ran: f64,
    queued: f64,
}

struct Look {
    at: Instant,
    ranks: BTreeMap<u32, Usage>,
    daemon: Usage,
}

impl Usage {
    #[expect(clippy::disallowed_methods, reason = "it may wait")]
    fn of(pid: u32, _: &Blocking) -> Usage {
        let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
        threads.fold(Usage::default(), |sum, thread| {
            let line = fs::read_to_string(thread.path().join("schedstat")).unwrap_or_default();
            let seconds =
                |field| line.split(' ').nth(field).and_then(|it| it.parse().ok()).unwrap_or(0.0) / 1e9;
            Usage { ran: sum.ran + seconds(0), queued: sum.queued + seconds(1) }
        })
    }

    /// In cores. `None` if a thread has gone, and its counts with it.
    fn since(self, earlier: Usage, seconds: f64) -> Option<Usage> {
        let (ran, queued) = ((self.ran - earlier.ran) / seconds, (self.queued - earlier.queued) / seconds);
        (ran >= 0.0 && queued >= 0.0).then_some(Usage { ran, queued })
    }

    fn demand(&self) -> f64 {
        self.ran + self.queued
    }
}

impl Look {
    fn at(pids: &[u32], blocking: &Blocking) -> Look {
        let ranks = pids.iter().map(|&pid| (pid, Usage::of(pid, blocking))).collect();
        Look { at: Instant::now(), ranks, daemon: Usage::of(std::process::id(), blocking) }
    }

    fn share_since(&self, last: &Look, cores: usize) -> Option<f64> {
        let seconds = (self.at - last.at).as_secs_f64();
        let ranks = self.ranks.iter().map(|(pid, usage)| usage.since(*last.ranks.get(pid)?, seconds));
        let daemon = self.daemon.since(last.daemon, seconds).unwrap_or_default();
        share(&ranks.collect::<Option<Vec<_>>>()?, daemon.ran, cores as f64)
    }
}

/// What ranks lose to each other or to their daemon is not the machine's fault. The rest may all fall on one rank, for
/// which the whole job then waits.
fn share(ranks: &[Usage], daemon: f64, cores: f64) -> Option<f64> {
    let (demand, ran) =
        (ranks.iter().map(Usage::demand).sum::<f64>(), ranks.iter().map(|it| it.ran).sum::<f64>());
    let lost = (demand.min(cores) - ran - daemon).max(0.0);
    let busy = ranks.iter().filter(|rank| rank.demand() >= LEAST_DEMAND && ranks.len() as f64 <= cores);
    let worst =
        busy.map(|rank| rank.queued.min(lost) / rank.demand()).fold(lost / demand.min(cores), f64::max);
    (demand >= LEAST_DEMAND).then_some(1.0 - worst)
}

#[derive(Default)]
struct History {
    speeds: VecDeque<f64>,
    reported: Option<f64>,
}

impl History {
    /// Gives the speed to report, if that is news.
    fn add(&mut self, speed: f64) -> Option<u32> {
        self.speeds.push_front(speed);
        self.speeds.truncate(WINDOWS as usize);
        let best = self.speeds.iter().copied().fold(0.0, f64::max);
        let is_news = self.reported.is_none_or(|reported| (best - reported).abs() > NEWS * reported);
        (self.speeds.len() == WINDOWS as usize && is_news).then(|| *self.reported.insert(best) as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn percent(ranks: &[(f64, f64)], daemon: f64, cores: u32) -> Option<u32> {
        let ranks = Vec::from_iter(ranks.iter().map(|&(ran, queued)| Usage { ran, queued }));
        share(&ranks, daemon, cores.into()).map(|share| (100.0 * share).round() as u32)
    }

    #[test]
    fn more_work_more_ranks_more_threads_and_a_busy_daemon_leave_the_share_whole() {
        assert_eq!(percent(&[(1.0, 0.0), (0.2, 0.0)], 0.0, 2), Some(100));
        assert_eq!(percent(&[(0.5, 0.5); 4], 0.0, 2), Some(100));
        assert_eq!(percent(&[(2.0, 6.0)], 0.0, 2), Some(100));
        assert_eq!(percent(&[(0.5, 0.5), (1.0, 0.0)], 0.5, 2), Some(100));
    }

    #[test]
    fn a_stray_process_on_one_core_or_a_quota_halves_the_share() {
        assert_eq!(percent(&[(0.5, 0.5), (1.0, 0.0), (1.0, 0.0), (0.6, 0.0)], 0.0, 4), Some(50));
        assert_eq!(percent(&[(0.25, 0.75); 4], 0.0, 2), Some(50));
    }

    #[test]
    fn idle_ranks_show_nothing_of_their_machine() {
        assert_eq!([percent(&[(0.01, 0.1)], 0.0, 1), percent(&[], 0.0, 1)], [None, None]);
    }

    #[test]
    fn only_a_slowness_that_lasts_is_reported_and_its_end_at_once() {
        let mut history = History::default();
        let mut reports = |speeds: &[f64]| Vec::from_iter(speeds.iter().filter_map(|&it| history.add(it)));
        assert_eq!(reports(&[100.0; 8]), [100]);
        assert_eq!(reports(&[30.0, 30.0, 30.0, 30.0, 30.0, 95.0]), [0; 0]);
        assert_eq!(reports(&[30.0; 6]), [30]);
        assert_eq!(reports(&[100.0]), [100]);
    }
}
