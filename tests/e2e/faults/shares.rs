//! Coded checkpoints, with shares that are lost, damaged, stale or slow while they are stored, kept, rebuilt and fetched.

use super::{ON_DISK, SEVEN};
use regrow_tests::{Cluster, DiskCall, Job, Program};
use std::fs;

const IMAGE: u64 = 18 << 20;

fn grids() -> Program {
    Program::new("grids.c", "100+")
}

/// A job that keeps taking checkpoints, and has had enough for some blocks to be unchanged.
fn busy(options: &str) -> Cluster {
    let mut cluster = Cluster::run(&format!("{options} --copies coded --checkpoint-every 1s"), &grids());
    cluster.wait_for_line("round").wait_for_checkpoints(3);
    cluster.wait_for_repair();
    cluster
}

/// A job that takes no more checkpoints unless it must. Gives the machines with a share of rank 2's, apart from its own.
fn settled(options: &str) -> (Cluster, Vec<String>) {
    let mut cluster =
        Cluster::run(&format!("{options} --copies coded --checkpoint-every 1h {ON_DISK}"), &grids());
    cluster.wait_for_line("round");
    cluster.wait_for_repair();
    cluster.regrow("archive job");
    let mut holders = cluster.names();
    holders.retain(|name| name != "m2" && has_share(&cluster, name));
    assert!(holders.len() >= 4, "{holders:?}");
    (cluster, holders)
}

fn has_share(cluster: &Cluster, name: &str) -> bool {
    cluster.checkpoints(name, 2).iter().any(|path| path.metadata().is_ok_and(|it| it.len() < IMAGE / 2))
}

/// It is found out sooner than a machine that falls silent.
fn crash(cluster: &mut Cluster, names: &[&str]) {
    cluster.expect_to_lose(names).crash(names);
}

fn end(mut cluster: Cluster) {
    cluster.wait_for_recovery();
    cluster.wait_for_progress();
    cluster.stop().assert_passed();
}

fn wait_for_more_checkpoints(cluster: &mut Cluster, count: u64) {
    let before = cluster.status().ranks.iter().map(|rank| rank.checkpoints).max().unwrap();
    cluster.wait_for_checkpoints(before + count);
}

#[test]
fn shares_outlast_two_machines_that_go_at_once() {
    let mut cluster = busy("-n 5 --machines 5 --spares 2");
    cluster.lose(&["m1", "m2"]);
    end(cluster);
}

#[test]
fn shares_in_memory_need_no_store_and_outlast_two_machines_twice() {
    let mut cluster = Cluster::init("-n 5 --machines 5 --spares 4 --checkpoint-every 1s", &grids());
    cluster.shell("mount -t tmpfs -o size=4k full store");
    cluster.boot_all().wait_for_line("round").wait_for_checkpoints(3);
    cluster.wait_for_repair();
    crash(&mut cluster, &["m1", "m2"]);
    cluster.wait_for_recovery();
    cluster.wait_for_repair();
    crash(&mut cluster, &["m0", "m5"]);
    end(cluster);
}

#[test]
fn shares_outlast_a_whole_rack() {
    let mut cluster = busy("-n 9 --machines 9 --racks 3");
    cluster.lose(&["m0", "m1", "m2"]);
    end(cluster);
}

#[test]
fn shares_beside_a_whole_copy_outlast_its_machine_and_another() {
    let mut cluster =
        Cluster::run(&format!("{SEVEN} --copies whole-at-home --checkpoint-every 1s"), &grids());
    cluster.wait_for_line("round").wait_for_checkpoints(3);
    cluster.wait_for_repair();
    cluster.lose(&["m1", "m2"]);
    end(cluster);
}

#[test]
fn a_holder_and_a_sender_may_go_while_shares_are_being_written_or_synced() {
    for call in [DiskCall::Write, DiskCall::Sync] {
        let mut cluster = busy(&format!("{SEVEN} {ON_DISK}"));
        cluster.hang_disk("m3", &[call]).wait_for_hang(&["m3"], call);
        crash(&mut cluster, &["m2", "m3"]);
        end(cluster);
    }
}

#[test]
fn a_hung_disk_stops_no_coded_checkpoint_and_two_other_machines_may_still_go() {
    let mut cluster = busy(&format!("{SEVEN} {ON_DISK}"));
    cluster.hang_disk("m3", &DiskCall::ALL);
    wait_for_more_checkpoints(&mut cluster, 2);
    cluster.wait_for_repair();
    crash(&mut cluster, &["m1", "m2"]);
    end(cluster);
}

#[test]
fn a_rank_is_restored_with_its_own_share_lost_and_any_other_damaged() {
    for other in [0, 3] {
        let (mut cluster, holders) = settled(SEVEN);
        assert!(cluster.damage_checkpoints(&holders[other], 2) > 0);
        crash(&mut cluster, &["m2"]);
        end(cluster);
    }
}

#[test]
fn a_rank_is_restored_although_two_disks_have_gone_back_to_its_earlier_shares() {
    let (mut cluster, holders) = settled(SEVEN);
    let stale =
        [&holders[0], &holders[1]].map(|name| (name, fs::read(&cluster.checkpoints(name, 2)[0]).unwrap()));
    cluster.wait_for_progress().regrow("archive job");
    for (name, mut bytes) in stale {
        for path in cluster.checkpoints(name, 2) {
            // The earlier file may go at any moment.
            if let Ok(mut file) = fs::File::options().write(true).open(path) {
                bytes.resize(file.metadata().unwrap().len() as usize, 0);
                std::io::Write::write_all(&mut file, &bytes).unwrap();
            }
        }
    }
    cluster.kill_rank(2);
    end(cluster);
}

#[test]
fn a_rank_is_restored_while_one_holder_hangs_and_another_crawls() {
    let (mut cluster, holders) = settled(SEVEN);
    cluster.hang_disk(&holders[0], &[DiskCall::Read]).slow_disk(&holders[1]).kill_rank(2);
    end(cluster);
}

#[test]
fn a_holder_may_go_while_its_share_is_being_fetched() {
    let (mut cluster, holders) = settled(SEVEN);
    let holders: Vec<_> = holders.iter().map(String::as_str).collect();
    holders.iter().for_each(|name| _ = cluster.hang_disk(name, &[DiskCall::Read]));
    crash(&mut cluster, &["m2"]);
    cluster.wait_for_hang(&holders, DiskCall::Read);
    crash(&mut cluster, &holders[..1]);
    holders.iter().for_each(|name| _ = cluster.mend_disk(name));
    end(cluster);
}

#[test]
fn shares_that_were_lost_with_two_machines_are_made_again_and_two_more_may_go() {
    let (mut cluster, holders) = settled("-n 7 --machines 7 --spares 2");
    crash(&mut cluster, &[&holders[0], &holders[1]]);
    cluster.wait_for_recovery();
    cluster.wait_for_repair();
    crash(&mut cluster, &["m2", &holders[2]]);
    end(cluster);
}

#[test]
fn shares_that_rot_or_vanish_unasked_are_made_again_and_two_other_machines_may_go() {
    let (mut cluster, holders) = settled(SEVEN);
    cluster.damage_checkpoints(&holders[0], 2);
    cluster.checkpoints(&holders[1], 2).iter().for_each(|path| fs::remove_file(path).unwrap());
    cluster.wait("both losses to be told", |job| {
        let events = job.regrow("events job");
        let is_told =
            |name: &String| events.lines().any(|it| it.contains("checkpoint of rank 2") && it.contains(name));
        holders[..2].iter().all(is_told).then_some(())
    });
    cluster.wait_for_repair();
    crash(&mut cluster, &["m2", &holders[2]]);
    end(cluster);
}

#[test]
fn a_job_halts_if_too_few_shares_are_left() {
    let (mut cluster, holders) = settled(&format!("{SEVEN} --wait-for-machines 5s"));
    cluster.names().iter().for_each(|name| _ = cluster.hang_disk(name, &[DiskCall::Sync]));
    holders[1..].iter().for_each(|name| _ = cluster.damage_checkpoints(name, 2));
    // A slow vault may have been sent a whole copy as well.
    for path in cluster.checkpoints(&holders[0], 2) {
        if path.metadata().unwrap().len() >= IMAGE / 2 {
            fs::remove_file(path).unwrap();
        }
    }
    crash(&mut cluster, &["m2"]);
    let outcome = cluster.finish_with(70);
    assert!(outcome.stderr.contains("rank 2") && outcome.stderr.contains("checkpoint"), "{}", outcome.stderr);
}

#[test]
fn an_archive_is_made_from_shares_and_resumed_on_other_machines() {
    let mut job = Job::run("-n 5 --machines 5 --copies coded --checkpoint-every 1s --encrypt", &grids());
    job.wait_for_line("round").wait_for_checkpoints(3).stop_with_archive();
    job.resume("--machines 3 -k 2");
    job.wait_for_progress();
    job.stop().assert_passed();
}

#[test]
fn a_rank_leaves_a_spare_that_has_a_bad_link_to_a_share_which_it_needs() {
    let (mut cluster, holders) = settled("-n 5 --machines 5 --wait-for-machines 1h");
    cluster.boot("late").wait_until("the spare", |status| status.is_up("late"));
    cluster.drop_between(&["late"], &[&holders[1]], "");
    crash(&mut cluster, &["m2", &holders[0]]);
    cluster.wait_for_recovery();
    cluster.heal_all();
    end(cluster);
}
