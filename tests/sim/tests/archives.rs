//! Archives under every fault. Each run that leaves one is followed by another that goes on from it.

use regrow_protocol::Rank;
use regrow_protocol::rank::Pattern;
use regrow_sim::workload::{Op, Workload};
use regrow_sim::{Focus, Scenario, Story, sweep};
use std::time::Duration;

const SECOND: Duration = Duration::from_secs(1);
const ABSENT: Rank = 3;

/// Three ranks in a ring of 10 ms steps, and a fourth that trades a message with one of them before and after an absence.
fn ring_beside(absence: Op) -> Story {
    let receive = |from| [Op::Post(Pattern { source: Some(from), context: u64::MAX, tag: None }), Op::Wait];
    let mut workload = Workload::ring(3, 5000);
    let ops = [[Op::send(0, u64::MAX, 40), absence], receive(0), [Op::Effect, Op::Fold]].concat();
    workload.ops.extend(Workload::of([ops]).ops);
    // In the ring's 500th step, which is after the first cut.
    for (at, op) in (3000..).zip([receive(ABSENT), [Op::Effect, Op::send(ABSENT, u64::MAX, 40)]].concat()) {
        workload.insert(0, at, op);
    }
    let calm = Scenario::calm(workload, 3);
    Story::new(Scenario { checkpoint_every: SECOND, archive_every: Some(3 * SECOND), ..calm })
}

/// The fewest steps that the ring makes in any of the next 30 seconds.
fn slowest_second(job: &mut Story) -> u64 {
    let mut second = || {
        let before = job.steps_of(0);
        job.run_for(SECOND).steps_of(0) - before
    };
    (0..30).map(|_| second()).min().expect("there are some")
}

#[test]
fn a_rank_that_computes_holds_nobody_and_its_capture_completes_the_archive() {
    let mut job = ring_beside(Op::Compute(40 * SECOND));
    assert!(slowest_second(&mut job) > 80);
    assert_eq!(["isolated ranks", "archives", "archives discarded"].map(|what| job.count(what)), [1, 0, 0]);
    assert!(job.checkpoints_of(0) > 20, "the others checkpoint meanwhile");
    job.run_until(|job| job.count("archives") == 1);
    assert_eq!(job.count("archives discarded"), 0);
    job.finish().assert_same_as_failure_free().assert_restarted_only(&[]);
}

#[test]
fn a_rank_that_runs_a_child_holds_nobody_and_there_is_no_archive_until_that_ends() {
    let mut job = ring_beside(Op::Child(40 * SECOND));
    assert!(slowest_second(&mut job) > 80);
    assert_eq!(["isolated ranks", "archives"].map(|what| job.count(what)), [0, 0]);
    job.run_until(|job| job.count("archives") == 1);
    job.finish().assert_same_as_failure_free().assert_restarted_only(&[]);
}

#[test]
fn every_archive_is_a_state_that_the_job_was_in_and_leads_to_the_right_answer() {
    let draw = |seed| {
        Scenario::draw_with(seed, Focus { archives: true, forecasts: seed % 4 == 0, ..Focus::default() })
    };
    let summary = sweep(0..1000, std::thread::available_parallelism().map_or(1, usize::from), draw);
    assert!(summary.violations.is_empty(), "see `regrow-sim --archives --seed N`: {:#?}", summary.violations);
    for what in
        ["archives", "isolated ranks", "archives discarded", "end: stopped", "resumed runs that finished"]
    {
        assert!(summary.tally.contains_key(what), "no seed had: {what}");
    }
}
