//! Ranks that take most of their machines' memory. The daemons are shown a false `/proc/meminfo`.

mod budget;

use regrow_tests::{Cluster, Program};
use std::os::unix::fs::MetadataExt;

const MIB: u64 = 1 << 20;
const NO_IMAGE: &str = "more memory than its machine has room to copy";
const IN_MEMORY: &str = "mkdir -p store && mount -t tmpfs -o mode=700 store store";

/// Two ranks of 80 MiB, on a computer that has `free_mib` besides.
fn job_with(free_mib: u64, setup: &str) -> Cluster {
    job_checkpointed_every("1s", free_mib, setup)
}

fn job_checkpointed_every(interval: &str, free_mib: u64, setup: &str) -> Cluster {
    let options = format!("-n 2 --machines 3 -k 2 --checkpoint-every {interval}");
    let mut cluster = Cluster::init(&options, &Program::new("large_state.c", "80"));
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
    cluster.tell("flood");
    cluster.wait_for_warning("cannot be protected: neither the free memory");
    cluster.wait_for_warning(NO_IMAGE);
    cluster.shell("rm flood");
    assert!(staging_bytes(&mut cluster) < 40 * MIB);

    leave(&cluster, 4096);
    cluster.wait_until("a whole image", |status| {
        status.machines.iter().any(|it| it.stored_bytes_uncompressed > 40 * MIB)
    });
    cluster.stop().assert_passed();
}

#[test]
fn a_rank_keeps_its_checkpoint_through_a_shortage_of_memory_while_the_job_can_go_on() {
    let mut cluster = job_with(4096, IN_MEMORY);
    cluster.wait_for_progress();
    let checkpoints = cluster.status().ranks[1].checkpoints;
    cluster.wait_for_checkpoints(checkpoints + 2);
    leave(&cluster, 40);
    cluster.tell("grow");
    cluster.wait_for_warning("has its checkpoints put off");
    cluster.assert_refuses("stop job", "short of memory");
    // These steps outlast the attempts that a rank makes before it captures regardless.
    for _ in 0..30 {
        cluster.wait_for_progress();
    }
    assert!(!cluster.has_warned_of(NO_IMAGE));

    // It takes no further checkpoint before it is killed.
    cluster.pause_rank(1);
    leave(&cluster, 4096);
    assert!(cluster.kill_rank(1).wait_for_recovery().ranks[1].restored_deliveries > 0);
    cluster.stop().assert_passed();
}

/// Full logs have brought on a checkpoint of each rank with no image. No other will come due.
fn job_without_images() -> Cluster {
    let mut cluster = job_checkpointed_every("1h", 200, IN_MEMORY);
    cluster.wait_for_warning("may not stay protected");
    cluster.tell("flood");
    cluster.wait_for_warning(NO_IMAGE);
    cluster.wait_for_checkpoints(1);
    cluster.shell("rm flood");
    cluster.wait_for_progress();
    cluster
}

#[test]
fn a_checkpoint_with_no_image_is_taken_again_as_soon_as_memory_returns() {
    let mut cluster = job_without_images();
    cluster.wait_until("no protection", |status| status.can_lose == 0);
    leave(&cluster, 4096);
    cluster.wait_until("whole images of both ranks", |status| {
        let stored: u64 = status.machines.iter().map(|it| it.stored_bytes_uncompressed).sum();
        let have_both_retaken = status.ranks.iter().all(|it| it.checkpoints >= 2);
        // Three shares of half an image each.
        status.can_lose == 1 && have_both_retaken && stored > 2 * 3 * 40 * MIB
    });
    assert!(cluster.kill_rank(1).wait_for_recovery().ranks[1].restored_deliveries > 0);
    cluster.stop().assert_passed();
}

#[test]
fn the_halt_for_a_checkpoint_with_no_image_names_the_shortage_of_memory() {
    let mut cluster = job_without_images();
    cluster.kill_rank(1);
    let stderr = cluster.finish_with(70).stderr;
    assert!(
        stderr.split_once("halted").unwrap().1.contains("no image, because memory was short"),
        "{stderr}"
    );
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
