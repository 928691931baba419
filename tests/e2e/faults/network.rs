//! Machines that run on, but cannot be reached.

use super::SEVEN;
use regrow_tests::{Cluster, Program, Way};

/// They come back into a job that has replaced them, and must serve it as spares.
fn replaced_and_back(silence: fn(&mut Cluster, &[&str])) {
    let mut cluster = Cluster::run_orphans(SEVEN);
    silence(cluster.expect_to_lose(&["m0", "m3"]), &["m0", "m3"]);
    cluster.wait_for_recovery();
    for name in ["m0", "m3"] {
        cluster.heal(name).resume(name);
    }
    let after = cluster.wait_for_repair();
    assert!(after.ranks_on("m0").is_empty() && after.ranks_on("m3").is_empty(), "{after:?}");
    cluster.end_orphans();
}

#[test]
fn paused_machines_are_replaced_and_come_back() {
    replaced_and_back(|cluster, names| _ = cluster.pause(names));
}

#[test]
fn machines_that_are_cut_off_are_replaced_and_come_back() {
    replaced_and_back(|cluster, names| _ = cluster.isolate(names, Way::Both));
}

#[test]
fn machines_that_can_hear_but_not_send_are_replaced_and_come_back() {
    replaced_and_back(|cluster, names| _ = cluster.isolate(names, Way::Out));
}

#[test]
fn machines_that_can_send_but_not_hear_are_replaced_and_come_back() {
    replaced_and_back(|cluster, names| _ = cluster.isolate(names, Way::In));
}

#[test]
fn cut_off_machines_that_still_reach_each_other_and_the_console_are_replaced_and_come_back() {
    replaced_and_back(|cluster, names| _ = cluster.cut_between(names, &["m1", "m2", "m4", "m5", "m6"]));
}

#[test]
fn the_job_waits_for_more_than_it_can_lose_and_then_restarts_nothing() {
    // The first five machines vote. So the first cut leaves a quorum, and the second leaves none.
    for side in [&["m3", "m4", "m5", "m6"][..], &["m0", "m1", "m2"]] {
        let mut cluster = Cluster::run_orphans(SEVEN);
        cluster.isolate(side, Way::Both);
        cluster.wait_to_see("the job to miss them", |status| status.can_lose == 0);
        // Several failure timeouts, and longer than any connection lasts.
        std::thread::sleep(std::time::Duration::from_secs(10));
        cluster.heal_all().wait_for_repair();
        cluster.end_orphans();
    }
}

#[test]
fn connections_may_be_reset_in_mid_frame() {
    let mut cluster = Cluster::run_orphans(SEVEN);
    let before = cluster.status().ranks.iter().map(|rank| rank.checkpoints).max().unwrap();
    cluster.reset_connections(1000).wait_for_resets(100).wait_for_progress();
    cluster.heal("resets").wait_for_checkpoints(before + 1);
    cluster.end_orphans();
}

#[test]
fn large_messages_arrive_whole_through_resets() {
    let mut cluster = Cluster::init("-n 6 --machines 6", &Program::new("sizes.c", "1 2+"));
    cluster.reset_connections(2000).boot_all().wait_for_resets(5);
    cluster.stop().assert_passed();
}

#[test]
fn silent_loggers_and_vaults_stall_nobody() {
    // Each replica set is all five machines, and two have ranks. No silence lasts long enough to be judged.
    let mut cluster = Cluster::run_orphans("-n 4 --machines 2 --spares 3 --failure-timeout 10m");
    for pair in [["m2", "m3"], ["m3", "m4"], ["m4", "m2"]] {
        let before = cluster.pause(&pair).status().ranks.iter().map(|rank| rank.checkpoints).max().unwrap();
        let status = cluster.wait_for_progress().wait_for_checkpoints(before + 2).status();
        assert!(status.machines.iter().all(|machine| machine.state != "lost"), "{status:?}");
        cluster.resume(pair[0]).resume(pair[1]);
    }
    cluster.end_orphans();
}

#[test]
fn a_job_goes_round_one_bad_link_and_no_rank_is_restarted() {
    let mut cluster = Cluster::run_orphans(SEVEN);
    cluster.drop_between(&["m5"], &["m6"], "").drop_between(&["m1"], &["m2"], "meta length > 1400");
    // Longer than any connection lasts, and than a link is given after that.
    std::thread::sleep(std::time::Duration::from_secs(30));
    let before = cluster.status().ranks.iter().map(|rank| rank.checkpoints).max().unwrap();
    cluster.wait_for_progress().wait_for_checkpoints(before + 1);
    assert!(cluster.status().ranks.iter().all(|rank| rank.incarnation == 0));
    cluster.kill_rank(5).wait_for_recovery();
    cluster.heal_all().wait_for_progress();
    cluster.end_orphans();
}

#[test]
#[should_panic(expected = "no line names the machine")]
fn known_issue_a_machine_that_loses_a_third_of_its_packets_is_named() {
    let mut cluster = Cluster::run_orphans(&format!("{SEVEN} --failure-timeout 10m"));
    cluster.drop_between(&["m5"], &["m0", "m1", "m2", "m3", "m4", "m6"], "numgen inc mod 3 == 0");
    let names_it = |line: &str| line.contains("m5") && line.contains("packets");
    assert!(cluster.comes_within(8, |job| job.stderr().lines().any(names_it)), "no line names the machine");
}

const SHORT_DETOUR: &str = "--wait-for-machines 15s";

/// `filter` picks the packets that are lost between m5 and each of `others`. Returns the ranks that moved.
fn bad_links(others: &[&str], filter: &str, wait: &str) -> Vec<usize> {
    let mut cluster = Cluster::run_orphans(&format!("{SEVEN} {wait}"));
    cluster.endanger(&["m5"]).endanger(others).drop_between(&["m5"], others, filter);
    cluster.wait_until("a rank to move", |status| status.ranks.iter().any(|rank| rank.incarnation > 0));
    let outcome = cluster.end_orphans();
    assert!(outcome.stderr.contains("cannot connect"), "{}", outcome.stderr);
    outcome.status.ranks.iter().filter(|rank| rank.incarnation > 0).map(|rank| rank.rank).collect()
}

#[test]
fn one_end_of_a_link_that_stays_bad_is_replaced() {
    assert_eq!(bad_links(&["m6"], "", SHORT_DETOUR).len(), 1);
}

#[test]
#[should_panic(expected = "a healthy rank was restarted")]
fn known_issue_no_rank_is_restarted_for_a_link_that_stays_bad() {
    let mut cluster = Cluster::run_orphans(&format!("{SEVEN} {SHORT_DETOUR}"));
    cluster.endanger(&["m5", "m6"]).drop_between(&["m5"], &["m6"], "");
    let began = std::time::Instant::now();
    let has_restart = |status: &regrow_tests::Status| status.ranks.iter().any(|rank| rank.incarnation > 0);
    let status =
        cluster.wait_to_see("three minutes", |it| has_restart(it) || began.elapsed().as_secs() > 180);
    cluster.end_orphans();
    assert!(!has_restart(&status), "a healthy rank was restarted");
}

#[test]
fn one_end_of_a_link_that_loses_only_large_packets_is_replaced() {
    assert_eq!(bad_links(&["m6"], "meta length > 1400", SHORT_DETOUR).len(), 1);
}

#[test]
fn one_end_of_a_link_that_every_large_packet_resets_is_replaced() {
    let mut cluster = Cluster::init(&format!("{SEVEN} {SHORT_DETOUR}"), &Program::new("flood.c", "ring 20+"));
    cluster.boot_all().wait_for_line("done 10%");
    cluster.endanger(&["m5", "m6"]).reset_large_between("m5", "m6");
    cluster.wait_until("a rank to move", |status| status.ranks.iter().any(|rank| rank.incarnation > 0));
    cluster.heal("m5");
    cluster.stop().assert_passed();
}

/// Each cut lasts until the connection has timed out, and the two failures are over 10 s apart.
#[test]
fn a_link_that_works_between_two_short_cuts_costs_no_machine() {
    let mut cluster = Cluster::run_orphans(SEVEN);
    for _ in 0..2 {
        cluster.drop_between(&["m5"], &["m6"], "meta l4proto tcp");
        std::thread::sleep(std::time::Duration::from_secs(7));
        cluster.heal("m5").wait_for_progress();
        std::thread::sleep(std::time::Duration::from_secs(3));
    }
    cluster.end_orphans();
}

#[test]
fn a_machine_that_gossips_but_has_no_connections_is_the_one_to_go() {
    assert_eq!(bad_links(&["m0", "m1", "m2", "m3", "m4", "m6"], "meta l4proto tcp", ""), [5]);
}

#[test]
fn a_machine_that_keeps_its_connections_but_can_open_no_new_one_is_the_one_to_go() {
    let mut cluster = Cluster::run_orphans("-n 5 --machines 5 --spares 1 --wait-for-machines 30s");
    cluster.expect_to_lose(&["m2"]).forbid_calls("m2");
    cluster.wait_until("its rank to move", |status| status.ranks[2].incarnation > 0);
    cluster.heal("m2");
    let outcome = cluster.end_orphans();
    assert!(outcome.stderr.contains("cannot connect"), "{}", outcome.stderr);
}

#[test]
fn a_launcher_that_is_cut_off_leaves_the_job_running() {
    let mut cluster =
        Cluster::launch("-n 5 --machines 5 --wait-for-machines 5s", &Program::new("orphans.c", "0"));
    cluster.wait_for_progress();
    assert_eq!(cluster.outlast_console(), Some(70));
    cluster.attach();
    cluster.end_orphans();
}

#[test]
fn a_launcher_that_is_cut_off_stays_while_the_job_shows_signs_of_life_and_gives_the_jobs_code() {
    let mut cluster =
        Cluster::launch("-n 5 --machines 5 --wait-for-machines 5s", &Program::new("orphans.c", "0"));
    cluster.wait_for_progress();
    // It would give up after 13 s.
    assert!(!cluster.isolate_console().comes_within(18, |job| job.has_ended()), "the launcher has given up");
    cluster.heal("console");
    cluster.end_orphans();
}

#[test]
fn a_console_gives_up_on_silent_machines_whose_job_directory_is_gone() {
    let mut cluster = Cluster::run_orphans("-n 5 --machines 5 --wait-for-machines 5s");
    cluster.pause(&["m0", "m1", "m2", "m3", "m4"]).shell("mv job gone");
    cluster.wait("the console to give up", |job| job.has_ended().then_some(()));
}

/// Its exit would end the batch script, and Slurm would end the job.
#[test]
fn under_slurm_it_stays_for_as_long_as_the_job_shows_signs_of_life() {
    let mut cluster = Cluster::run_orphans("-n 5 --machines 5 --wait-for-machines 5s");
    cluster.lose_console().attach_under_slurm().wait_for_progress();
    cluster.isolate_console();
    // It would give up after 13 s.
    std::thread::sleep(std::time::Duration::from_secs(20));
    assert!(!cluster.has_ended(), "the console has given up");
    cluster
        .crash(&["m0", "m1", "m2", "m3", "m4"])
        .wait("the console to give up", |job| job.has_ended().then_some(()));
}

#[test]
fn under_slurm_a_console_that_is_cut_off_stays_while_it_cannot_see_the_job_directory() {
    let mut cluster = Cluster::run_orphans("-n 5 --machines 5 --wait-for-machines 5s");
    cluster.lose_console().attach_under_slurm().wait_for_progress();
    cluster.shell_on_console("mount -t tmpfs none job");
    cluster.isolate_console();
    // It would give up after 13 s.
    std::thread::sleep(std::time::Duration::from_secs(20));
    assert!(!cluster.has_ended(), "the console has given up");
    cluster.crash(&["m0", "m1", "m2", "m3", "m4"]).shell_on_console("umount --lazy job");
    cluster.wait("the console to give up", |job| job.has_ended().then_some(()));
}

#[test]
fn a_machine_behind_a_firewall_that_rejects_both_ways_gets_the_whole_failure_timeout() {
    let mut cluster = Cluster::run_orphans("-n 5 --machines 5 --failure-timeout 30s");
    cluster.reject("m3").wait_to_see("it to be missed", |status| !status.is_up("m3"));
    let is_lost = cluster.comes_within(8, |job| job.event_kinds().iter().any(|kind| kind == "machine_lost"));
    assert!(!is_lost, "a healthy machine was replaced");
    cluster.heal("m3").wait_for_progress();
    cluster.end_orphans();
}

#[test]
fn a_launcher_waits_for_daemons_behind_a_firewall_that_rejects_its_calls() {
    let mut cluster = Cluster::run_orphans("-n 5 --machines 5 --wait-for-machines 1h");
    cluster.lose_console().attach_under_slurm().wait_for_progress();
    let has_ended = cluster.reject_console().comes_within(60, |job| job.has_ended());
    let is_misled = cluster.has_warned_of("the daemons of all machines are gone");
    assert!(!is_misled, "the console has taken the daemons for gone");
    assert!(!has_ended);
}

#[test]
fn what_a_slow_link_cannot_take_yet_stays_in_the_sender_log_and_is_not_copied() {
    let torrent = Program::repeated("bench/programs/torrent.c", "-r 200 -s 2 -m 1");
    // Checkpoints, and the pages that are made ahead for them, would be in the same memory.
    let options = "-n 16 --slots 8 --machines 5 --checkpoint-every 30s --checkpoints-in store";
    let mut cluster = Cluster::init(options, &torrent);
    cluster.shell("tc qdisc add dev lo root tbf rate 200mbit burst 256k latency 20ms");
    cluster.boot_all().wait_to_see("some messages to cross", |status| {
        status.ranks.iter().map(|rank| rank.deliveries).sum::<u64>() > 30_000
    });
    // The receivers' windows add up to 64 MiB.
    let memory = cluster.daemon("m0").unwrap().private_memory();
    assert!(memory < 24 << 20, "the senders' daemon has {memory} bytes");
    cluster.shell("tc qdisc del dev lo root");
    cluster.stop();
}
