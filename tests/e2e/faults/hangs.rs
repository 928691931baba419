//! While a store or a file server hangs, only what needs it waits. Heartbeats, messages and `status` go on.

use super::{ON_DISK, SEVEN, at, go_on_to_the_end};
use regrow_tests::{Cluster, DiskCall, Program};

/// `status` calls a machine suspect if its event loop does not answer.
fn wait_for_answers(cluster: &mut Cluster, name: &str) {
    for _ in 0..10 {
        cluster.wait_to_see("the machine to answer", |status| status.is_up(name));
    }
}

#[test]
fn a_machine_serves_on_while_it_cannot_read_a_spilled_log() {
    // A daemon gives up on its disk after five failure timeouts.
    let options = "--failure-timeout 10s --checkpoint-every 1h --log-memory 16MiB --log-spill 64MiB";
    let mut cluster = at("transfer", &format!("{SEVEN} {options}"));
    cluster.wait_to_see("rank 0 to spill", |status| status.ranks[0].spilled_bytes > 16 << 20);
    cluster.hang_disk("m0", &[DiskCall::Read]).tell("go");
    wait_for_answers(cluster.wait_for_hang(&["m0"], DiskCall::Read), "m0");
    cluster.mend_disk("m0");
    go_on_to_the_end(cluster);
}

const SPILLING: &str = "-n 2 --checkpoint-every 1h --log-memory 16MiB --log-spill 64MiB";

#[test]
fn a_rank_moves_if_its_own_checkpoint_cannot_read_what_it_has_spilled() {
    let mut cluster = at("spilled", &format!("{SPILLING} --machines 5"));
    cluster.expect_to_lose(&["m0"]).hang_disk("m0", &[DiskCall::Read]).tell("capture");
    cluster.wait_to_see("a restart", |status| status.ranks[0].incarnation > 0);
    assert!(cluster.regrow("events job").contains("cannot be read back"));
    go_on_to_the_end(cluster);
}

#[test]
fn a_rank_waits_for_its_hung_store_if_there_is_no_other_machine() {
    let mut cluster = at("spilled", &format!("{SPILLING} --machines 1"));
    cluster.hang_disk("m0", &[DiskCall::Read]).tell("capture");
    cluster.wait_for_hang(&["m0"], DiskCall::Read);
    // That is longer than the patience of a machine that has others to turn to.
    std::thread::sleep(std::time::Duration::from_secs(20));
    cluster.mend_disk("m0");
    go_on_to_the_end(cluster);
}

#[test]
fn a_machine_serves_on_while_it_cannot_start_a_rank() {
    let mut cluster = at("collective", "-n 14 --machines 7");
    cluster.hang_disk("m1", &[DiskCall::Start]).kill_rank(2);
    wait_for_answers(cluster.wait_for_hang(&["m1"], DiskCall::Start), "m1");
    cluster.mend_disk("m1");
    go_on_to_the_end(cluster);
}

#[test]
fn a_machine_serves_on_while_it_cannot_leave_output_in_the_job_directory() {
    let mut cluster = Cluster::init(SEVEN, &Program::new("moments.c", "finished"));
    cluster.hang_in_job_directory("m0", "left-output");
    // With no console, rank 0 has to leave its output when it exits.
    (0..7).for_each(|number| _ = cluster.boot(&format!("m{number}")));
    wait_for_answers(cluster.wait_for_hang(&["m0"], DiskCall::JobDirectory), "m0");
    // Only m0 can send this rank its message again.
    let pid = cluster.wait_to_see("rank 3", |status| status.ranks[3].pid.is_some()).ranks[3].pid.unwrap();
    cluster.expect_to_lose(&["m3"]).shell(&format!("kill -9 {pid}"));
    cluster.tell("go");
    cluster.wait_to_see("rank 3 to finish", |status| status.ranks[3].exit == Some(0));
    cluster.mend_disk("m0").attach();
    go_on_to_the_end(cluster);
}

#[test]
fn a_job_survives_a_loss_while_no_daemon_can_reach_the_job_directory() {
    let mut cluster = Cluster::run_orphans(SEVEN);
    for name in cluster.names() {
        cluster.hang_disk(&name, &[DiskCall::JobDirectory]);
    }
    cluster.lose(&["m1"]).wait_for_recovery();
    cluster.kill_rank(3).wait_for_recovery();
    cluster.wait_for_hang(&["m3"], DiskCall::JobDirectory).wait_for_progress();
    cluster.wait_for_repair();
    for name in cluster.names() {
        cluster.mend_disk(&name);
    }
    cluster.end_orphans();
}

#[test]
fn a_job_survives_a_loss_before_its_first_checkpoint_while_no_daemon_can_reach_its_directory() {
    let options = "-n 3 --machines 3 --spares 1 -k 2 --checkpoint-every 1h";
    let mut cluster = Cluster::run(options, &Program::new("orphans.c", "0"));
    cluster.wait_for_progress().wait_to_see("the spare", |status| status.is_up("m3"));
    for name in cluster.names() {
        cluster.hang_disk(&name, &[DiskCall::JobDirectory]);
    }
    assert_eq!(cluster.lose(&["m1"]).wait_for_recovery().ranks_on("m3"), [1]);
    cluster.wait_for_progress();
    for name in cluster.names() {
        cluster.mend_disk(&name);
    }
    cluster.end_orphans();
}

#[test]
fn a_rank_is_restored_on_a_spare_whose_store_hangs() {
    let mut cluster = Cluster::run_orphans(&format!("-n 5 --machines 5 --spares 1 {ON_DISK}"));
    cluster.wait_to_see("the spare", |status| status.is_up("m5"));
    cluster.hang_disk("m5", &DiskCall::ALL);
    assert_eq!(cluster.lose(&["m2"]).wait_for_recovery().ranks_on("m5"), [2]);
    cluster.end_orphans();
}

#[test]
fn archives_and_checkpoints_go_on_while_a_store_hangs() {
    let mut cluster = Cluster::run_orphans(&format!("-n 5 --machines 5 --archive-every 1s {ON_DISK}"));
    cluster.hang_disk("m2", &DiskCall::ALL);
    // The first may have been copied already.
    for _ in 0..3 {
        cluster.wait_for_archive();
    }
    let before = cluster.status().ranks[2].checkpoints;
    cluster.wait_for_checkpoints(before + 2);
    cluster.end_orphans();
}

#[test]
fn a_store_that_is_slow_but_answers_does_not_spoil_an_archive() {
    let mut cluster = Cluster::init(
        &format!("-n 5 --machines 5 --archive-every 1s {ON_DISK}"),
        &Program::new("orphans.c", "0"),
    );
    cluster.hang_in_job_directory("m1", ".0/1").boot_all().wait_for_hang(&["m1"], DiskCall::JobDirectory);
    cluster.slow_disk("m1").open_gates("m1");
    // The reads for one buffer now take longer together than any one of them may.
    std::thread::sleep(std::time::Duration::from_secs(20));
    cluster.mend_disk("m1").wait_for_archive();
    assert!(!cluster.regrow("events job").contains("has not answered"));
    cluster.end_orphans();
}

#[test]
fn a_script_that_has_changed_nothing_starts_afresh_after_two_failures() {
    let program = Program::new("loose_ends.c", "waiting").through("wrappers.sh");
    let mut cluster = Cluster::run("-n 1 --machines 5 --checkpoint-every 1h", &program);
    cluster.wait_for_line("waiting").kill_rank(0);
    cluster.wait_to_see("the restart", |it| it.ranks[0].incarnation == 1 && it.ranks[0].pid.is_some());
    cluster.lose(&["m0"]).tell("go").tell("stop");
    cluster.finish();
}
