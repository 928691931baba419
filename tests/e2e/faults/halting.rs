//! Faults that no job can outlast end it by themselves, with code 70 and a report of what was lost.

use super::{ON_DISK, SEVEN, at};
use regrow_tests::{Cluster, Program, Way, shared_library};

const BRIEFLY: &str = "--wait-for-machines 5s";

#[track_caller]
fn assert_halts_saying(cluster: Cluster, phrases: &[&str]) {
    let outcome = cluster.finish_with(70);
    assert_eq!(outcome.status.state, "halted");
    assert!(!outcome.stdout.contains("PASS") && !outcome.stderr.contains("FAIL"), "{}", outcome.stderr);
    let (_, report) = outcome.stderr.rsplit_once("halted").expect("stderr says that the job halted");
    assert!(phrases.iter().all(|phrase| report.contains(phrase)), "{report}\nshould say {phrases:?}");
}

#[test]
fn every_copy_is_lost() {
    // m0 to m2 vote. Two of them are left, which is a quorum to say so.
    let mut cluster = Cluster::run_orphans(&format!("-n 6 -k 2 --machines 6 {BRIEFLY}"));
    cluster.lose(&["m2", "m3", "m4", "m5"]);
    assert_halts_saying(cluster, &["cannot be recovered", "m3", "m4"]);
}

#[test]
fn every_copy_is_damaged() {
    let mut cluster = Cluster::run_orphans(&format!("{SEVEN} {BRIEFLY} {ON_DISK}"));
    let holders = super::disks::freeze_copies(&mut cluster);
    for name in &holders {
        cluster.damage_checkpoints(name, 2);
    }
    cluster.kill_rank(2).wait_to_see("a restart", |status| status.ranks[2].incarnation > 0);
    for name in cluster.names() {
        cluster.mend_disk(&name);
    }
    assert_halts_saying(cluster, &["rank 2", "no copy of its checkpoint", &holders[0], &holders[1]]);
}

#[test]
fn every_disk_is_full() {
    let options = format!("-n 5 --machines 5 --log-memory 2MiB {BRIEFLY}");
    let mut cluster = Cluster::init(&format!("{options} {ON_DISK}"), &Program::new("flood.c", "ring 1000"));
    cluster.shell("mount -t tmpfs -o size=4k full store");
    cluster.boot_all();
    assert_halts_saying(cluster, &["checkpoint", "No space left"]);
}

#[test]
fn fewer_than_k_machines_are_left() {
    let mut cluster = Cluster::run_orphans(&format!("-n 5 --machines 5 {BRIEFLY}"));
    cluster.lose(&["m3", "m4"]).wait_for_recovery();
    cluster.wait_for_progress();
    cluster.lose(&["m2"]);
    assert_halts_saying(cluster, &["m2", "m3", "m4"]);
}

#[test]
fn no_side_of_a_cut_has_a_quorum() {
    let mut cluster = Cluster::run_orphans(&format!("-n 5 --machines 5 {BRIEFLY}"));
    cluster.cut_between(&["m0", "m1"], &["m2", "m3", "m4"]).cut_between(&["m2", "m3"], &["m4"]);
    assert_halts_saying(cluster, &["has not reached a majority", "cut off"]);
}

#[test]
fn the_console_is_all_that_is_left() {
    let mut cluster = Cluster::run_orphans(&format!("-n 3 -k 2 --machines 3 {BRIEFLY}"));
    cluster.isolate(&["m0", "m1", "m2"], Way::Both);
    assert_halts_saying(cluster, &[]);
}

#[test]
fn a_link_that_the_job_cannot_do_without_stays_bad() {
    let mut cluster = Cluster::run_orphans(&format!("-n 2 -k 1 --machines 2 {BRIEFLY}"));
    cluster.drop_between(&["m0"], &["m1"], "meta l4proto tcp");
    assert_halts_saying(cluster, &["m0", "m1", "TCP"]);
}

#[test]
fn replay_diverges() {
    let mut cluster = at("diverging", &format!("{SEVEN} --checkpoint-every 1h"));
    cluster.lose(&["m3"]).tell("go");
    assert_halts_saying(cluster, &["rank 3", "diverged"]);
}

/// The ranks load a library of which the two spares have another version.
fn with_other_library_on_spares(machines: &str) -> Cluster {
    let options = format!("{machines} --spares 2 --env LD_PRELOAD=./libtide.so {BRIEFLY}");
    let mut cluster = Cluster::init(&options, &Program::new("orphans.c", "0"));
    let [old, new] = ["libraries/tide_1.c", "libraries/tide_2.c"].map(shared_library);
    cluster.shell(&format!("cp {} libtide.so", old.display()));
    let founders = cluster.wait_to_see("the founders", |_| true).machines;
    for spare in &founders[founders.len() - 2..] {
        cluster.boot_after(&spare.name, &format!("mount --bind {} libtide.so", new.display()));
    }
    cluster.boot_all();
    cluster
}

#[test]
fn a_machine_with_other_libraries_takes_over_with_those_that_the_job_began_with() {
    for (interval, checkpoints) in [("500ms", 1), ("1h", 0)] {
        let options = format!("-n 2 -k 2 --machines 1 --checkpoint-every {interval}");
        let mut cluster = with_other_library_on_spares(&options);
        cluster.wait_for_progress().wait_for_checkpoints(checkpoints);
        cluster.lose(&["m0"]).wait_for_recovery();
        for rank in cluster.wait_for_progress().status().ranks {
            let maps = std::fs::read_to_string(format!("/proc/{}/maps", rank.pid.unwrap())).unwrap();
            let mapped = maps.split_whitespace().find(|word| word.ends_with("/libtide.so")).unwrap();
            assert!(mapped.contains("/job/code/"), "{mapped}");
            let [mapped, first] = [mapped.into(), shared_library("libraries/tide_1.c")].map(std::fs::read);
            assert!(mapped.unwrap() == first.unwrap());
        }
        cluster.end_orphans();
    }
}

/// Three machines share a power supply. With `--racks 3` the job survives that.
fn lose_a_rack(options: &str) {
    let mut cluster = Cluster::run_orphans(&format!("-n 6 {options} {BRIEFLY}"));
    cluster.lose(&["m0", "m1", "m2"]).tell("enough");
    cluster.wait("the job to end", |job| job.has_ended().then_some(()));
    assert!(!cluster.stderr().contains("halted"), "the loss of the rack has halted the job");
}

#[test]
#[should_panic(expected = "the loss of the rack has halted the job")]
fn known_issue_a_small_job_survives_the_loss_of_a_rack_that_is_not_named() {
    lose_a_rack("--machines 9");
}

#[test]
#[should_panic(expected = "the loss of the rack has halted the job")]
fn known_issue_a_job_survives_the_loss_of_one_of_two_racks() {
    lose_a_rack("--machines 6 --racks 2");
}
