//! Ranks that store into shared mappings of files. The program checks each file in each round.

use regrow_tests::{Job, Program};
use rustix::process::Signal;

const NEVER: &str = "--checkpoint-every 1h";

fn storing(how: &str, options: &str) -> Job {
    Job::run(&format!("-n 3 --machines 6 {options}"), &Program::new("stores.c", how))
}

#[test]
fn a_rank_that_stores_into_a_mapping_survives_a_failure_before_any_checkpoint() {
    for how in ["own", "parts", "anew"] {
        let mut job = storing(how, NEVER);
        job.wait_for_line("round").kill_machines(&["m1"]).wait_for_recovery();
        job.wait_for_progress().kill_rank(1).wait_for_recovery();
        job.stop().assert_passed();
    }
}

#[test]
fn so_it_does_after_one() {
    for how in ["locked", "parts", "anew"] {
        let mut job = storing(how, "--checkpoint-every 500ms");
        job.wait_for_line("round").wait_for_checkpoints(2).kill_machines(&["m1"]).wait_for_recovery();
        job.wait_for_checkpoints(1).kill_rank(1).wait_for_recovery();
        job.stop().assert_passed();
    }
}

#[test]
fn stores_that_a_failure_has_cut_short_are_finished_and_not_made_twice() {
    let mut job = storing("dying", NEVER);
    job.wait_for_line("round").tell("stop");
    let outcome = job.finish_with(0);
    assert_eq!(outcome.status.ranks[1].incarnation, 1);
    outcome.assert_passed();
}

#[test]
fn a_machine_that_wakes_after_it_was_replaced_stores_nothing() {
    let mut job = storing("busy", NEVER);
    let old = job.wait_for_file("busy").process_of(1);
    job.pause_machine("m1").wait_for_line("round");
    // Its daemon would soon end it.
    assert!(old.signal(Signal::CONT));
    job.wait_for_progress().wait_for_progress().resume_machines();
    job.stop().assert_passed();
}

#[test]
fn a_rank_that_reads_such_stores_through_its_own_mapping_sees_them_in_replay() {
    let mut job = storing("followed", NEVER);
    job.wait_for_line("round").kill_rank(2).wait_for_recovery();
    job.stop().assert_passed();
}

#[test]
fn the_renewal_of_its_lease_does_not_cut_a_sleep_short() {
    storing("sleeping", NEVER).stop().assert_passed();
}

#[test]
fn a_job_with_mappings_is_stopped_and_resumed_and_its_stores_since_an_archive_are_taken_back() {
    for how in ["parts", "anew"] {
        let mut job = storing(how, "--archive-every 1s");
        job.wait_for_line("round").stop_with_archive();
        job.resume("--machines 6").wait_for_archive();
        job.wait_for_progress().cut_all_power().resume("--machines 6");
        job.wait_for_progress().kill_rank(1).wait_for_recovery();
        job.stop().assert_passed();
    }
}

#[test]
fn replay_halts_if_the_bytes_were_not_the_ranks_own() {
    for (how, why) in [
        ("shared", "mapped those bytes for writing"),
        ("written", "a call has changed those bytes"),
        ("twice", "mapped those bytes twice"),
        ("thread", "a second thread"),
    ] {
        let mut job = storing(how, NEVER);
        job.wait_for_line("round").kill_rank(1);
        job.assert_halts(&["sums.1 through a shared mapping", why]);
    }
    storing("edited", NEVER).assert_halts(&["changes that replay does not explain"]);
    storing("watched", NEVER).assert_halts(&["another rank has mapped those bytes too"]);
}

#[test]
fn a_checkpoint_shows_that_no_machine_may_be_lost_only_if_the_bytes_are_shared() {
    let mut job = storing("own", "--checkpoint-every 500ms");
    job.wait_for_line("round").wait_for_checkpoints(2);
    job.wait_until("that a machine may be lost", |status| status.can_lose > 0);
    job.stop().assert_passed();
    let mut job = storing("shared", "--checkpoint-every 500ms");
    job.wait_for_warning("rank 1 holds what no checkpoint can bring back");
    job.wait_until("that none may", |status| status.can_lose == 0);
    job.stop().assert_passed();
}

/// A known issue.
#[test]
#[should_panic(expected = "the job ended with exit status: 70")]
fn a_rank_with_a_second_thread_and_a_writable_mapping_survives_a_failure() {
    let mut job = storing("thread", NEVER);
    job.wait_for_line("round").kill_rank(1);
    job.stop();
}
