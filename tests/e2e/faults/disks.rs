//! Stores that are damaged, full, slow or hung.

use super::{ON_DISK, SEVEN, at, go_on_to_the_end};
use regrow_tests::{Cluster, DiskCall, Program};
use std::fs::File;
use std::io::Write;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;

/// Stops rank 2 from taking checkpoints, and returns the machines with a copy of its last, its own first.
pub fn freeze_copies(cluster: &mut Cluster) -> Vec<String> {
    for name in cluster.names() {
        cluster.hang_disk(&name, &[DiskCall::Write]);
    }
    cluster.wait_for_hang(&["m2"], DiskCall::Write).wait_for_progress();
    let mut holders = cluster.names();
    holders.retain(|name| !cluster.checkpoints(name, 2).is_empty());
    holders.sort_by_key(|name| name != "m2");
    holders
}

#[test]
fn a_rank_is_restored_from_the_one_copy_that_is_not_damaged() {
    let mut cluster = Cluster::run_orphans(&format!("{SEVEN} {ON_DISK}"));
    for name in &freeze_copies(&mut cluster)[..2] {
        assert!(cluster.damage_checkpoints(name, 2) > 0);
    }
    cluster.kill_rank(2).wait_to_see("a restart", |status| status.ranks[2].incarnation > 0);
    for name in cluster.names() {
        cluster.mend_disk(&name);
    }
    cluster.end_orphans();
}

#[test]
fn full_disks_are_passed_over_and_their_machines_can_still_restore_ranks() {
    let program = Program::new("orphans.c", "0");
    let mut cluster =
        Cluster::init(&format!("-n 6 --machines 6 --spares 1 --checkpoint-every 500ms {ON_DISK}"), &program);
    for name in ["m1", "m6"] {
        cluster
            .boot_after(name, &format!("mkdir store/{name} && mount -t tmpfs -o size=4k full store/{name}"));
    }
    cluster.boot_all().wait_for_checkpoints(3);
    assert_eq!(cluster.lose(&["m2"]).wait_for_recovery().ranks_on("m6"), [2]);
    // Four stores are left that take copies.
    cluster.wait_to_see("the repair", |status| status.state == "running" && status.can_lose == 1);
    cluster.end_orphans();
}

/// Each machine has a store of 1 GiB. Gives those that have a copy of rank 0's checkpoint.
fn with_stores_of_their_own() -> (Cluster, Vec<String>) {
    let program = Program::new("orphans.c", "0");
    let mut cluster =
        Cluster::init(&format!("-n 7 --machines 7 --checkpoint-every 500ms {ON_DISK}"), &program);
    for name in (0..7).map(|number| format!("m{number}")) {
        cluster
            .boot_after(&name, &format!("mkdir store/{name} && mount -t tmpfs -o size=1g own store/{name}"));
    }
    cluster.boot_all().wait_for_checkpoints(2);
    let holders = holders_of_rank_0(&cluster);
    (cluster, holders)
}

fn holders_of_rank_0(cluster: &Cluster) -> Vec<String> {
    let holds = |name: &String| {
        let files = cluster.shell_on(name, &format!("ls store/{name}"));
        files.lines().any(|file| file.starts_with("rank-0-") && file.ends_with(".checkpoint"))
    };
    cluster.names().into_iter().filter(holds).collect()
}

#[test]
fn stores_that_stop_taking_copies_are_reported_and_the_job_checkpoints_and_recovers_without_them() {
    let (mut cluster, holders) = with_stores_of_their_own();
    // As with a quota, the free space does not show this. It succeeds at a moment when no copy is being written.
    for name in &holders[..3] {
        cluster.shell_on(name, &format!("until mount -o remount,bind,ro store/{name}; do sleep 0.01; done"));
    }
    for name in &holders[..3] {
        cluster.wait_for_warning(&format!("the store of {name} is full or nearly so"));
    }
    let before = cluster.status().ranks.iter().map(|rank| rank.checkpoints).max().unwrap();
    cluster.wait_for_checkpoints(before + 3).kill_rank(0).wait_for_recovery();
    cluster.end_orphans();
}

#[test]
fn a_store_that_hangs_on_writes_is_reported_and_does_not_count() {
    let mut cluster = Cluster::run_orphans(&format!("-n 5 --machines 5 {ON_DISK}"));
    cluster.hang_disk("m4", &[DiskCall::Write]).wait_for_warning("its disk does not answer");
    cluster.wait_to_see("the job to admit it", |status| status.can_lose == 1);
    cluster.mend_disk("m4").wait_for_repair();
    cluster.end_orphans();
}

#[test]
fn a_store_that_is_nearly_full_loses_its_copies_to_others_until_it_has_room_again() {
    let (mut cluster, _) = with_stores_of_their_own();
    cluster.shell_on("m0", "fallocate -l 985M store/m0/filler");
    cluster.wait_for_warning("the store of m0 is full or nearly so");
    assert!(cluster.regrow("status job").contains("the store of m0 is full"));
    let before = cluster.status().ranks.iter().map(|rank| rank.checkpoints).max().unwrap();
    cluster.wait_for_checkpoints(before + 4);
    assert!(!cluster.shell_on("m0", "ls store/m0").contains(".checkpoint"));

    cluster.shell_on("m0", "rm store/m0/filler");
    cluster.wait_for_warning("the store of m0 has room again");
    let before = cluster.status().ranks[0].checkpoints;
    cluster.wait_for_checkpoints(before + 3);
    assert!(holders_of_rank_0(&cluster).contains(&"m0".into()));
    cluster.end_orphans();
}

#[test]
fn a_sender_whose_disk_is_full_waits_instead_of_spilling() {
    let mut cluster =
        Cluster::init("-n 5 --machines 5 --log-memory 2MiB", &Program::new("flood.c", "slow 24"));
    cluster.boot_after("m0", "mkdir store/m0 && mount -t tmpfs -o size=4k full store/m0").boot_all();
    cluster.finish().assert_passed();
}

#[test]
fn a_slow_disk_and_a_hung_one_stop_no_checkpoint_and_no_recovery() {
    let mut cluster = Cluster::run_orphans(&format!("{SEVEN} {ON_DISK}"));
    let before = cluster.status().ranks.iter().map(|rank| rank.checkpoints).max().unwrap();
    cluster.slow_disk("m1").hang_disk("m2", &DiskCall::ALL).wait_for_checkpoints(before + 3);
    cluster.kill_rank(3).wait_for_recovery();
    // The disks stay so, and their daemons must leave all the same.
    cluster.end_orphans();
}

#[test]
fn a_disk_that_writes_faster_than_it_deletes_does_not_fill_up() {
    let mut cluster = Cluster::run_orphans(&format!("{SEVEN} {ON_DISK}"));
    cluster.hang_disk("m1", &[DiskCall::Remove]).wait_for_hang(&["m1"], DiskCall::Remove);
    let before = cluster.status().ranks.iter().map(|rank| rank.checkpoints).max().unwrap();
    cluster.wait_for_checkpoints(before + 10);
    // Two are in use, and each of the five threads that may delete can be stuck with another.
    let copies = cluster.checkpoints("m1", 1);
    assert!(copies.len() <= 7, "{copies:?}");
    cluster.mend_disk("m1");
    cluster.end_orphans();
}

#[test]
fn a_rank_whose_spilled_log_stays_unreadable_is_restarted_elsewhere() {
    // A log spills only while its receiver has less than the budget, so that is above any window.
    let mut cluster =
        at("transfer", &format!("{SEVEN} --log-memory 16MiB --log-spill 64MiB --checkpoint-every 1h"));
    cluster.wait_to_see("rank 0 to spill", |status| status.ranks[0].spilled_bytes > 16 << 20);
    cluster.expect_to_lose(&["m0"]).hang_disk("m0", &[DiskCall::Read]);
    go_on_to_the_end(cluster);
}

#[test]
fn damage_to_a_spilled_log_is_found_before_it_is_needed() {
    let mut cluster =
        at("transfer", &format!("{SEVEN} --log-memory 16MiB --log-spill 64MiB --checkpoint-every 1h"));
    let status = cluster.wait_to_see("rank 0 to spill", |status| status.ranks[0].spilled_bytes > 16 << 20);
    cluster.expect_to_lose(&["m0"]);
    // The file has no name.
    let open = std::fs::read_dir(format!("/proc/{}/fd", status.machine("m0").unwrap().pid.unwrap())).unwrap();
    let is_spill = |path: &PathBuf| {
        path.read_link().is_ok_and(|it| {
            it.to_string_lossy().ends_with("(deleted)") && it.parent().unwrap().ends_with("store/m0")
        })
    };
    let spill = open.flatten().map(|entry| entry.path()).find(is_spill).unwrap();
    File::options().write(true).open(spill).unwrap().write_all(&vec![1; 16 << 20]).unwrap();
    let status = cluster.wait_to_see("a restart", |status| status.ranks[0].incarnation > 0);
    assert!(status.is_up("m0") && cluster.regrow("events job").contains("sender log"));
    go_on_to_the_end(cluster);
}

/// Spoils the middle of each file that the daemon has open in its store. One that it has fetched may have no name.
fn damage_what_is_open(cluster: &mut Cluster, name: &str) {
    let pid =
        cluster.wait_to_see("a status", |status| status.is_up(name)).machine(name).unwrap().pid.unwrap();
    let store = format!("store/{name}");
    for path in std::fs::read_dir(format!("/proc/{pid}/fd")).unwrap().flatten().map(|entry| entry.path()) {
        // The number may be given to another file at any moment, so it is the one that was opened that is looked at.
        let Ok(file) =
            File::options().write(true).custom_flags(rustix::fs::OFlags::PATH.bits() as i32).open(path)
        else {
            continue;
        };
        let own = PathBuf::from(format!("/proc/self/fd/{}", file.as_raw_fd()));
        if own.read_link().is_ok_and(|it| it.parent().is_some_and(|it| it.ends_with(&store)))
            && let Ok(file) = File::options().write(true).open(own)
        {
            let len = file.metadata().unwrap().len();
            file.write_all_at(&vec![1; len as usize / 8], len / 2).unwrap();
        }
    }
}

#[test]
fn damage_to_a_checkpoint_that_has_been_fetched_does_not_reach_the_rank() {
    let mut cluster = at("capturing", &format!("-n 3 --machines 5 --checkpoint-every 1s {ON_DISK}"));
    let before = cluster.status().ranks[0].checkpoints;
    cluster.wait_for_checkpoints(before + 3);
    cluster.hang_disk("m0", &[DiskCall::Start]).kill_rank(0);
    cluster.wait_for_hang(&["m0"], DiskCall::Start);
    damage_what_is_open(&mut cluster, "m0");
    cluster.mend_disk("m0");
    go_on_to_the_end(cluster);
}

#[test]
fn damage_to_a_checkpoint_that_has_been_fetched_does_not_reach_an_archive() {
    let mut cluster = Cluster::init(
        &format!("-n 5 --machines 5 --archive-every 1s {ON_DISK}"),
        &Program::new("orphans.c", "0"),
    );
    cluster.hang_in_job_directory("m1", ".0/1").boot_all().wait_for_hang(&["m1"], DiskCall::JobDirectory);
    damage_what_is_open(&mut cluster, "m1");
    cluster.mend_disk("m1").wait_for_archive();
    assert!(
        cluster.regrow("events job").contains("rank 1 cannot be read back from the store: it is damaged")
    );
    cluster.end_orphans();
}
