//! Sends do not wait for the receipts of clock readings, so every fault strikes while some exist only as carried.
//! Each message of `observations.c` holds what its sender has observed.

use regrow_tests::{Cluster, DiskCall, Job, Program, assert_no_orphans};
use std::collections::BTreeSet;

const PAIRS: &str = "-n 10 --machines 5 --spares 2";

fn program(shape: &str, every: u32) -> Program {
    Program::new("observations.c", &format!("{shape} {every}"))
}

fn wait_for_all_lanes(job: &mut Job, count: usize) {
    for rank in 0..job.status().ranks.len() {
        job.wait_for_lanes(rank, count, &BTreeSet::new());
    }
}

fn start(options: &str, shape: &str, every: u32) -> Cluster {
    let mut cluster = Cluster::run(&format!("{options} --checkpoint-every 1s"), &program(shape, every));
    cluster.wait_for_checkpoints(1);
    settle(&mut cluster);
    cluster
}

fn settle(cluster: &mut Cluster) {
    cluster.wait_for_recovery();
    cluster.wait_for_repair();
    wait_for_all_lanes(cluster, 2);
}

fn crash(cluster: &mut Cluster, names: &[&str]) {
    settle(cluster.expect_to_lose(names).crash(names));
}

fn ranks_crash_alone(options: &str, every: u32) {
    let mut cluster = start(options, "halo", every);
    for rank in [1, 1, 2] {
        cluster.kill_rank(rank);
        settle(&mut cluster);
    }
    cluster.end_orphans();
}

fn a_rank_that_crashes_alone_observes_again_what_it_has_sent(every: u32) {
    ranks_crash_alone(PAIRS, every);
}

fn with_k_of_1_a_rank_that_crashes_observes_again_what_it_has_sent(every: u32) {
    ranks_crash_alone("-n 5 --machines 1", every);
}

fn observations_outlast_a_machine_and_then_two_that_send_to_each_other(every: u32) {
    let mut cluster = start("-n 10 --machines 5 --spares 3", "halo", every);
    crash(&mut cluster, &["m4"]);
    crash(&mut cluster, &["m1", "m2"]);
    cluster.end_orphans();
}

fn what_ranks_have_found_in_files_and_written_outlasts_a_rank_and_then_two_machines(every: u32) {
    let mut cluster = start(PAIRS, "files", every);
    cluster.kill_rank(1);
    settle(&mut cluster);
    crash(&mut cluster, &["m1", "m2"]);
    cluster.end_orphans();
}

fn observations_outlast_a_machine_when_fewer_than_k_have_ranks(every: u32) {
    let mut cluster = start("-n 8 --machines 2 --spares 4", "halo", every);
    crash(&mut cluster, &["m1"]);
    cluster.end_orphans();
}

fn observations_outlast_a_machine_when_there_are_lanes_only_within_machines(every: u32) {
    let mut cluster = Cluster::run(&format!("{PAIRS} --checkpoint-every 1s"), &program("halo", every));
    cluster.wait_for_repair();
    cluster.rule_out_lanes_between_machines();
    let daemons = Vec::from_iter(cluster.names().iter().filter_map(|name| cluster.daemon(name)));
    cluster.wait("those lanes to go", |_| daemons.iter().all(|it| it.lanes().len() <= 2).then_some(()));
    wait_for_all_lanes(&mut cluster, 2);
    cluster.expect_to_lose(&["m1", "m2"]).crash(&["m1", "m2"]);
    cluster.end_orphans();
}

fn observations_outlast_a_rack_of_more_than_k_machines(every: u32) {
    let mut cluster = start("-n 12 --machines 12 --racks 3", "halo", every);
    cluster.lose(&["m4", "m5", "m6", "m7"]);
    cluster.end_orphans();
}

fn observations_outlast_a_rack_when_so_many_are_carried_that_ranks_share_safe_marks(every: u32) {
    let mut cluster = Cluster::run("-n 48 --machines 6 --racks 3", &program("halo", every));
    cluster.wait_for_shared_marks(12).wait_for_shared_marks(20).wait_for_shared_marks(36);
    cluster.lose(&["m2", "m3"]);
    cluster.end_orphans();
}

fn what_ranks_observe_together_while_they_are_cut_off_reaches_nobody(every: u32) {
    let mut cluster = start(PAIRS, "halo", every);
    cluster.expect_to_lose(&["m1", "m2"]).cut_between(&["m1", "m2"], &["m0", "m3", "m4", "m5", "m6"]);
    cluster.wait_for_recovery();
    settle(cluster.heal_all());
    cluster.end_orphans();
}

fn observations_outlast_the_machine_that_has_gathered_them_for_a_recovery(every: u32) {
    let mut cluster = start(&format!("-n 12 --machines 6 --spares 1 {}", super::ON_DISK), "halo", every);
    let names = cluster.names();
    names.iter().for_each(|name| _ = cluster.hang_disk(name, &[DiskCall::Read]));
    cluster.lose(&["m2"]).wait_to_see("the spare to take over", |status| status.ranks_on("m6") == [4, 5]);
    cluster.wait_for_hang(&Vec::from_iter(names.iter().map(String::as_str)), DiskCall::Read).lose(&["m6"]);
    names.iter().for_each(|name| _ = cluster.mend_disk(name));
    cluster.end_orphans();
}

fn more_readings_than_can_be_carried_hold_a_send_and_outlast_two_machines(every: u32) {
    let mut cluster = start(PAIRS, "spin", every);
    let held = cluster.status().ranks[3].lateness.held_sends["clock"];
    cluster.wait_until("a spin to hold a send", |now| now.ranks[3].lateness.held_sends["clock"] > held);
    crash(&mut cluster, &["m1", "m2"]);
    cluster.end_orphans();
}

fn observations_outlast_a_drain_and_two_machines_straight_after_it(every: u32) {
    let mut cluster = start("-n 10 --machines 5 --spares 3", "halo", every);
    cluster.expect_restart_of(&[2, 3]).order("drain job m1").ends_with(0);
    cluster.expect_to_lose(&["m0", "m2"]).crash(&["m0", "m2"]);
    cluster.end_orphans();
}

fn a_job_that_is_resumed_from_an_archive_depends_on_no_observation_that_was_lost(every: u32) {
    let mut job =
        Job::run(&format!("{PAIRS} --checkpoint-every 1s --archive-every 500ms"), &program("halo", every));
    wait_for_all_lanes(&mut job, 2);
    job.wait_for_archive();
    job.stop_with_archive();
    wait_for_all_lanes(job.resume(""), 2);
    job.kill_rank(3).wait_for_recovery();
    job.wait_for_progress().tell("enough");
    assert_no_orphans(&job.finish().with_whole_output());
}

/// The daemons of ranks 0 and 1 are stopped, so what those ranks read is never saved. Yet it is printed, after rank 2 has
/// made it safe, and both are then lost.
fn lose_an_unsaved_readings_first_holders(failure_timeout: &str, every: u32) -> Cluster {
    let options =
        format!("-n 4 --machines 4 --spares 3 --checkpoint-every 1h --failure-timeout {failure_timeout}");
    let mut cluster = Cluster::run(&options, &program("relay", every));
    cluster.wait_for_repair();
    wait_for_all_lanes(&mut cluster, 1);
    cluster.tell("rest");
    (0..4).for_each(|rank| _ = cluster.wait_for_line(&format!("rank {rank} went")));
    let [sender, receiver] = ["m0", "m1"].map(|name| cluster.daemon(name).unwrap().pid);
    cluster.expect_to_lose(&["m0", "m1"]).shell(&format!("kill -STOP {sender} {receiver}"));
    cluster.tell("go").wait_for_line("relayed");
    cluster.crash(&["m0", "m1"]);
    cluster
}

/// Their return spares the wait for the failure timeout.
fn a_reading_that_was_never_saved_outlasts_its_sender_and_its_first_receiver(every: u32) {
    let mut cluster = lose_an_unsaved_readings_first_holders("120s", every);
    cluster.boot("m0").boot("m1");
    cluster.end_orphans();
}

#[test]
fn a_reading_that_was_never_saved_outlasts_holders_that_stay_dead() {
    lose_an_unsaved_readings_first_holders("20s", 4).end_orphans();
}

/// Polls in every round mix held sends with carried readings. Rarer ones leave readings carried for long.
macro_rules! with_both_mixes {
    ($($test:ident,)*) => {$(
        mod $test {
            #[test]
            fn polling_always() {
                super::$test(1);
            }

            #[test]
            fn polling_at_times() {
                super::$test(4);
            }
        }
    )*};
}

with_both_mixes! {
    a_rank_that_crashes_alone_observes_again_what_it_has_sent,
    with_k_of_1_a_rank_that_crashes_observes_again_what_it_has_sent,
    observations_outlast_a_machine_and_then_two_that_send_to_each_other,
    what_ranks_have_found_in_files_and_written_outlasts_a_rank_and_then_two_machines,
    observations_outlast_a_machine_when_fewer_than_k_have_ranks,
    observations_outlast_a_machine_when_there_are_lanes_only_within_machines,
    observations_outlast_a_rack_of_more_than_k_machines,
    observations_outlast_a_rack_when_so_many_are_carried_that_ranks_share_safe_marks,
    what_ranks_observe_together_while_they_are_cut_off_reaches_nobody,
    observations_outlast_the_machine_that_has_gathered_them_for_a_recovery,
    more_readings_than_can_be_carried_hold_a_send_and_outlast_two_machines,
    observations_outlast_a_drain_and_two_machines_straight_after_it,
    a_job_that_is_resumed_from_an_archive_depends_on_no_observation_that_was_lost,
    a_reading_that_was_never_saved_outlasts_its_sender_and_its_first_receiver,
}
