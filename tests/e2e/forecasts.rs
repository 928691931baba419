//! Receipts that are written ahead leave no orphans, though nothing says how far they came true.

use regrow_tests::{Job, Program, assert_no_orphans};

fn lose_neighbours_and_make_a_zombie(program: &str) {
    let options = "-n 5 --machines 7 --spares 2 --checkpoint-every 1s";
    let mut job = Job::run(options, &Program::new(program, ""));
    job.wait_for_checkpoints(1).wait_for_progress().kill_machines(&["m1", "m2"]).wait_for_recovery();
    job.wait_until("redundancy to return", |status| status.can_lose > 0);
    job.wait_for_progress().pause_machine("m3").wait_for_recovery();
    job.resume_machines().wait_for_progress().tell("enough");
    assert_no_orphans(&job.finish());
}

#[test]
fn neighbours_that_die_together_and_a_zombie_retrace_what_was_only_forecast() {
    lose_neighbours_and_make_a_zombie("foreseen.c");
}

#[test]
fn traffic_that_never_repeats_is_retraced_by_its_rule() {
    lose_neighbours_and_make_a_zombie("irregular.c");
}

#[test]
fn polls_that_succeeded_succeed_again_and_those_that_missed_miss_again() {
    lose_neighbours_and_make_a_zombie("polled.c");
}

#[test]
fn named_receives_never_lack_a_forecast_however_irregular() {
    let mut job = Job::run("-n 5 --machines 5", &Program::new("irregular.c", ""));
    job.wait_for_line("step 2000").tell("enough");
    let outcome = job.finish();
    assert_no_orphans(&outcome);
    assert!(outcome.status.ranks.iter().all(|rank| rank.lateness.unforecast["named_receive"] == 0));
}

#[test]
fn a_restarted_rank_stops_waiting_for_a_forecast_message_that_was_never_sent() {
    let mut job = Job::run("-n 3 --machines 3 -k 2", &Program::new("stood_up.c", ""));
    job.wait_for_line("waiting").kill_rank(0).wait_for_recovery();
    job.tell("enough");
    job.finish().assert_passed();
}
