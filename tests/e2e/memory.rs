//! Ranks that take most of their machines' memory. The daemons are shown a false `/proc/meminfo`.

use regrow_tests::{Cluster, Program};
use std::os::unix::fs::MetadataExt;

const MIB: u64 = 1 << 20;
const IN_MEMORY: &str = "mkdir -p store && mount -t tmpfs -o mode=700 store store";

/// Two ranks of 80 MiB, on a computer that has `free_mib` besides.
fn job_with(free_mib: u64, setup: &str) -> Cluster {
    let options = "-n 2 --machines 3 -k 2 --checkpoint-every 1s";
    let mut cluster = Cluster::init(options, &Program::new("large_state.c", "80"));
    leave(&cluster, free_mib);
    for name in ["m0", "m1", "m2"] {
        cluster.boot_after(name, &format!("mount --bind meminfo /proc/meminfo && {setup}"));
    }
    cluster.attach();
    cluster
}

pub fn leave(cluster: &Cluster, mib: u64) {
    cluster.shell(&format!("printf 'MemAvailable: %12d kB\\n' {} 1<>meminfo", mib << 10));
}

fn staging_bytes(cluster: &mut Cluster) -> u64 {
    let staging = format!("/proc/{}/fd/1002", cluster.status().ranks[0].pid.unwrap());
    assert!(std::fs::read_link(&staging).unwrap().to_string_lossy().contains("regrow-staging"));
    std::fs::metadata(staging).unwrap().blocks() * 512
}

fn has_disk() -> bool {
    let kind = std::process::Command::new("stat").args(["-fc", "%T"]).arg(std::env::temp_dir()).output();
    kind.unwrap().stdout != b"tmpfs\n"
}

#[test]
fn a_rank_with_no_room_for_its_copy_recovers_from_a_checkpoint_that_passed_through_the_store() {
    if !has_disk() {
        return eprintln!("skipped: the temporary directory is in memory");
    }
    let mut cluster = job_with(120, "true");
    cluster.wait_for_warning("its checkpoints pass through the store");
    cluster.wait_for_checkpoints(2);
    assert!(staging_bytes(&mut cluster) < 40 * MIB);
    assert!(cluster.kill_rank(1).wait_for_recovery().ranks[1].restored_deliveries > 0);
    cluster.stop().assert_passed();
}

#[test]
fn staging_gives_its_memory_back_when_the_machine_runs_short() {
    if !has_disk() {
        return eprintln!("skipped: the temporary directory is in memory");
    }
    let mut cluster = job_with(4096, "true");
    cluster.wait_for_progress();
    let checkpoints = cluster.status().ranks[0].checkpoints;
    cluster.wait_for_checkpoints(checkpoints + 2);
    assert!(staging_bytes(&mut cluster) > 80 * MIB);
    leave(&cluster, 0);
    while staging_bytes(&mut cluster) > 40 * MIB {
        assert!(cluster.status().ranks[0].checkpoints < checkpoints + 100, "it keeps its memory");
        cluster.wait_for_progress();
    }
    leave(&cluster, 4096);
    cluster.kill_rank(0).wait_for_recovery();
    cluster.stop().assert_passed();
}

#[test]
fn a_rank_whose_checkpoint_would_not_fit_a_store_in_memory_runs_unprotected_with_a_warning() {
    let mut cluster = job_with(200, IN_MEMORY);
    cluster.wait_for_warning("cannot be protected: neither the free memory");
    cluster.wait_for_warning("more memory than its machine has room to copy");
    assert!(staging_bytes(&mut cluster) < 40 * MIB);

    leave(&cluster, 4096);
    cluster.wait_until("a whole image", |status| {
        status.machines.iter().any(|it| it.stored_bytes_uncompressed > 40 * MIB)
    });
    cluster.stop().assert_passed();
}

#[test]
fn a_rank_is_not_restored_into_memory_that_is_not_there() {
    let mut cluster = job_with(4096, IN_MEMORY);
    cluster.wait_for_progress();
    let checkpoints = cluster.status().ranks[1].checkpoints;
    cluster.wait_for_checkpoints(checkpoints + 2).pause_rank(1);
    leave(&cluster, 40);
    cluster.kill_rank(1).wait_for_warning("of memory, and only 40 MiB are free");
    leave(&cluster, 4096);
    cluster.wait_for_recovery();
    cluster.stop().assert_passed();
}
