//! Two machines vanish at the worst moments of a job's life.

use super::{ON_DISK, SEVEN, at, go_on_to_the_end};
use regrow_tests::{Cluster, DiskCall, Program};

const MIB: u64 = 1 << 20;

#[test]
fn while_the_daemons_are_finding_each_other() {
    let mut cluster = Cluster::init(SEVEN, &Program::new("moments.c", "starting"));
    for name in ["m0", "m1", "m2", "m3"] {
        cluster.boot(name);
    }
    cluster.wait_for_leader().cut_power(&["m0", "m1"]).wipe("m0").wipe("m1").boot_all();
    cluster.wait_until_lost("m0").wait_until_lost("m1").may_restart([0, 1]);
    go_on_to_the_end(cluster);
}

#[test]
fn before_mpi_init() {
    let mut cluster = at("starting", SEVEN);
    cluster.status();
    cluster.lose(&["m0", "m6"]);
    go_on_to_the_end(cluster);
}

#[test]
fn inside_a_collective() {
    let mut cluster = at("collective", &format!("{SEVEN} --checkpoint-every 500ms"));
    // The first six are captured where they wait.
    let before = cluster.status().ranks.iter().map(|rank| rank.checkpoints).max().unwrap();
    cluster
        .wait_until("checkpoints", |status| status.ranks[..6].iter().all(|rank| rank.checkpoints > before));
    cluster.lose(&["m0", "m4"]);
    go_on_to_the_end(cluster);
}

fn inside_a_large_transfer(victims: &[&str]) {
    let mut cluster = at("transfer", &format!("{SEVEN} --log-memory 4MiB --log-spill 4MiB"));
    cluster.lose(victims);
    go_on_to_the_end(cluster);
}

#[test]
fn inside_a_large_transfer_at_its_sender() {
    inside_a_large_transfer(&["m0", "m1"]);
}

#[test]
fn inside_a_large_transfer_at_both_ends() {
    inside_a_large_transfer(&["m0", "m6"]);
}

#[test]
fn after_some_ranks_have_finished() {
    let mut cluster = at("finished", "-n 6 --machines 7");
    cluster.wait_to_see("three ranks to exit", |status| {
        status.ranks[..3].iter().all(|rank| rank.exit.is_some())
    });
    cluster.lose(&["m0", "m3"]);
    go_on_to_the_end(cluster);
}

#[test]
fn after_mpi_finalize() {
    let mut cluster = at("finalized", &format!("{SEVEN} --checkpoint-every 1h"));
    cluster.lose(&["m0", "m3"]);
    go_on_to_the_end(cluster);
}

#[test]
fn while_a_rank_captures_itself() {
    let mut cluster = at("capturing", &format!("{SEVEN} --checkpoint-every 1s"));
    cluster.stop_in_capture(0, 16 * MIB..120 * MIB).lose(&["m0", "m1"]);
    go_on_to_the_end(cluster);
}

/// All vaults but `spared` get stuck in `call`. Then two machines go.
fn while_vaults_are_in(call: DiskCall, spared: &[&str]) {
    let mut cluster = Cluster::run_orphans(&format!("-n 5 --machines 5 {ON_DISK}"));
    let stuck: Vec<_> =
        ["m0", "m1", "m2", "m3", "m4"].into_iter().filter(|name| !spared.contains(name)).collect();
    for name in &stuck {
        cluster.hang_disk(name, &[call]);
    }
    cluster.wait_for_hang(&stuck, call).wait_for_progress();
    cluster.lose(&["m0", "m1"]).wait_until_lost("m0");
    // What the old incarnation left half done is finished under the new one's feet.
    for name in stuck {
        cluster.mend_disk(name);
    }
    cluster.end_orphans();
}

#[test]
fn while_a_checkpoint_is_being_written() {
    while_vaults_are_in(DiskCall::Write, &[]);
}

#[test]
fn while_a_checkpoint_is_being_synced() {
    while_vaults_are_in(DiskCall::Sync, &[]);
}

#[test]
fn while_a_checkpoint_is_on_those_two_alone() {
    while_vaults_are_in(DiskCall::Sync, &["m0", "m1"]);
}

#[test]
fn while_a_checkpoint_is_on_two_others_alone() {
    while_vaults_are_in(DiskCall::Sync, &["m2", "m3"]);
}

#[test]
fn while_the_previous_checkpoint_is_being_deleted() {
    while_vaults_are_in(DiskCall::Remove, &[]);
}
