//! Jobs under bursts of random faults. After each burst the job must repair itself, having restarted
//! nothing that was not hit, and in the end its answer must be right.
//!
//! A seed fixes which faults strike which machines, and when. It cannot fix what the job is doing then.

use super::faults::{self, Blow, Fault};
use crate::{Cluster, Job, Program, Status};
use fastrand::Rng;
use std::collections::BTreeMap;
use std::time::Duration;

const RANKS: usize = 6;
const STEPS: &str = "-s 20000 -p 100 -a";
/// Each job also has a start and an end to get right, so a long run is made of many.
const FAULTS_PER_JOB: usize = 60;

#[derive(Clone, Copy)]
pub struct Settings {
    pub seed: u64,
    pub faults: usize,
    pub failure_timeout: Duration,
    /// Faults of disks reach checkpoints only in the `store`.
    pub checkpoints_in: &'static str,
}

/// How often each thing happened.
pub type Tally = BTreeMap<String, usize>;

/// Runs one job, which the seed chooses, and returns how many faults it met. Panics if a promise is broken.
pub fn run(settings: Settings, tally: &mut Tally) -> usize {
    let mut rng = Rng::with_seed(settings.seed);
    let (k, is_yardstick) = ([3, 2, 3, 4][rng.usize(..4)], settings.seed % 4 == 3);
    let every = ["300ms", "1s", "3s"][rng.usize(..3)];
    let log_memory = ["1MiB", "64MiB"][rng.usize(..2)];
    let options = format!(
        "-n {RANKS} -k {k} --machines {} --spares 1 --checkpoint-every {every} --log-memory {log_memory} \
         --failure-timeout {}ms --checkpoints-in {}",
        2 * k - 1,
        settings.failure_timeout.as_millis(),
        settings.checkpoints_in,
    );
    let program =
        if is_yardstick { Program::repeated("bench/halo.c", STEPS) } else { Program::new("orphans.c", "0") };
    let answer =
        is_yardstick.then(|| Job::run(&format!("-n {RANKS}"), &Program::yardstick(STEPS)).finish().stdout);

    let mut cluster = Cluster::run(&options, &program);
    let (mut struck, mut joined) = (0, 0);
    let mut before = settle(&mut cluster, None);
    while struck < settings.faults.min(FAULTS_PER_JOB) {
        let blows = faults::draw(&mut rng, &before, &cluster.names(), settings.failure_timeout);
        eprintln!("seed {}: {blows:?}", settings.seed);
        cluster.may_restart(faults::endangered(&blows, &before));
        faults::strike(&mut cluster, &blows, &before, || {
            joined += 1;
            format!("n{joined}")
        });
        // The job cannot know of damage before it reads it, so `can_lose` is true only of later checkpoints.
        let is_damaged = blows.iter().any(|blow| blow.fault == Fault::DamagedCheckpoints);
        let mut after = settle(&mut cluster, None);
        if is_damaged {
            after = settle(&mut cluster, Some(&after));
        }
        assert_survivors_untouched(&before, &after, &blows);
        before = after;
        struck += blows.len();
        blows.iter().for_each(|blow| *tally.entry(format!("{:?}", blow.fault)).or_default() += 1);
    }

    let outcome = if is_yardstick { cluster.stop() } else { cluster.end_orphans() };
    if let Some(answer) = answer {
        let lines: Vec<_> = answer.lines().filter(|line| !line.starts_with("TIMING ")).collect();
        outcome.assert_repeats(&lines.join("\n"));
    }
    let restarts: u64 = outcome.status.ranks.iter().map(|rank| rank.incarnation).sum();
    *tally.entry("restarts of ranks".into()).or_default() += restarts as usize;
    *tally
        .entry(format!("jobs of {}", if is_yardstick { "the yardstick" } else { "orphans.c" }))
        .or_default() += 1;
    struck
}

/// Waits until the job is repaired and every rank is moving, with newer checkpoints than in `stale`.
fn settle(cluster: &mut Cluster, stale: Option<&Status>) -> Status {
    let names = cluster.names();
    let mut first: Option<Status> = None;
    cluster.wait("the job to be repaired", |job| {
        let Some(status) = job.look().filter(|status| status.is_repaired(&names)) else {
            first = None;
            return None;
        };
        let first = first.get_or_insert_with(|| status.clone());
        let is_sound = |(number, rank): (usize, &crate::Rank)| {
            rank.deliveries > first.ranks[number].deliveries + 100
                && stale.is_none_or(|stale| rank.checkpoints > stale.ranks[number].checkpoints)
        };
        status.ranks.iter().enumerate().all(is_sound).then_some(status)
    })
}

fn assert_survivors_untouched(before: &Status, after: &Status, blows: &[Blow]) {
    let endangered = faults::endangered(blows, before);
    for (was, is) in before.ranks.iter().zip(&after.ranks).filter(|(was, _)| !endangered.contains(&was.rank))
    {
        assert_eq!((was.pid, was.incarnation), (is.pid, is.incarnation), "rank {} had survived", was.rank);
    }
}
