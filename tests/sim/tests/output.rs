//! What a replay prints need not be what its predecessor printed, byte for byte.

use regrow_protocol::Destination;
use regrow_sim::workload::{Op, RACE, Workload};
use regrow_sim::{Focus, Scenario, Story, sweep};
use std::time::Duration;

#[test]
fn no_line_of_stderr_is_lost_or_repeated_among_lines_that_differ_in_each_replay() {
    let summary =
        sweep(0..1500, 4, |seed| Scenario::draw_with(seed, Focus { remarks: true, ..Focus::default() }));
    assert!(summary.violations.is_empty(), "{:#?}", summary.violations);
    assert!(summary.tally["stderr inherited"] > 0);
}

#[test]
fn stderr_that_is_too_much_for_the_receipts_appears_once() {
    let summary = sweep(0..1500, 4, |seed| {
        let mut scenario = Scenario::draw(seed);
        scenario.workload.follow_prints_with(&[Op::Print(Destination::Stderr)]);
        scenario.limits.stderr_per_checkpoint = seed % 40;
        scenario
    });
    assert!(summary.violations.is_empty(), "{:#?}", summary.violations);
}

#[test]
fn a_replay_that_does_not_repeat_such_stderr_halts_the_job() {
    let mut scenario = Scenario::calm(
        Workload::of([vec![
            Op::Diverge,
            Op::Print(Destination::Stderr),
            Op::Compute(Duration::from_secs(5)),
        ]]),
        2,
    );
    scenario.limits.stderr_per_checkpoint = 4;
    let mut job = Story::new(scenario);
    job.run_for(Duration::from_secs(1)).crash(0).finish().assert_reported(70, "what it printed differs");
}

#[test]
fn each_line_that_threads_race_to_print_appears_once_in_every_job_that_finishes() {
    let summary =
        sweep(0..1500, 4, |seed| Scenario::draw_with(seed, Focus { races: true, ..Focus::default() }));
    assert!(summary.violations.is_empty(), "{:#?}", summary.violations);
    assert!(summary.tally["end: finished"] > summary.runs / 2 && summary.tally["end: halted, diverged"] > 0);
}

#[test]
fn a_rank_survives_failures_between_races_to_print() {
    let ops = [&RACE[..], &[Op::Compute(Duration::from_secs(10))]].concat().repeat(4);
    for seed in 0..16 {
        let mut job = Story::new(Scenario { seed, ..Scenario::calm(Workload::of([ops.clone()]), 2) });
        job.run_for(Duration::from_secs(25)).crash(0).await_incarnation(0, 1);
        job.run_for(Duration::from_secs(5)).checkpoint(0).crash(0).await_incarnation(0, 2);
        job.finish().assert_same_as_failure_free();
    }
}
