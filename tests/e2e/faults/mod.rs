//! Every fault that a job must outlast, and every one that must end it with a report.
//!
//! They need user namespaces, in which they cut the network and mount disks.

mod carrying;
mod copies;
mod disks;
mod gray;
mod halting;
mod hangs;
mod lanes;
mod logger_lanes;
mod machines;
mod moments;
mod mounts;
mod network;
mod outages;
mod random;
mod ranks;
mod returning;
mod shares;
mod strangers;
mod verbs;

use regrow_tests::{Cluster, Outcome, Program};

/// One rank on each machine, and enough machines that two may go without a spare.
const SEVEN: &str = "-n 7 --machines 7";
/// For faults of the disks under checkpoints, which would otherwise stay in memory.
const ON_DISK: &str = "--checkpoints-in store";

/// Starts `moments.c`, which stays at `moment` until it is told to go.
fn at(moment: &str, options: &str) -> Cluster {
    let mut cluster = Cluster::run(options, &Program::new("moments.c", moment));
    let ranks = cluster.wait_to_see("the start", |status| !status.ranks.is_empty()).ranks.len();
    for rank in (0..ranks).filter(|_| moment != "starting") {
        cluster.wait_for_line(&format!("rank {rank} ready"));
    }
    cluster
}

fn go_on_to_the_end(mut cluster: Cluster) -> Outcome {
    cluster.tell("go");
    let outcome = cluster.finish();
    for rank in 0..outcome.status.ranks.len() {
        assert_eq!(outcome.lines_of(rank), ["ready", "ends"], "the output of rank {rank}");
    }
    outcome
}
