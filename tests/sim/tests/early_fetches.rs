//! A spare fetches a suspect's checkpoints while its loss is being confirmed.

use regrow_sim::workload::Workload;
use regrow_sim::{Cut, Scenario, Story};
use std::time::Duration;

const SECOND: Duration = Duration::from_secs(1);

/// A fetch takes a second, and a verdict three.
fn with_checkpoint() -> Story {
    let mut workload = Workload::ring(4, 100);
    workload.linger(0);
    let scenario = Scenario {
        failure_timeout: 3 * SECOND,
        image_len: 1 << 20,
        bandwidth: Some(1 << 20),
        ..Scenario::calm(workload, 3)
    };
    let mut job = Story::new(scenario);
    job.run_steps(10).checkpoint(1);
    job
}

#[test]
fn a_successor_has_its_checkpoint_by_the_time_of_the_verdict() {
    let mut job = with_checkpoint();
    let verdict = job.lose_machines_of([1]).run_until(|job| job.placement(1).incarnation > 0).now();
    assert!(job.await_incarnation(1, 1).now() < verdict + SECOND / 10);
    job.finish().assert_same_as_failure_free();
}

#[test]
fn a_successor_passes_over_what_it_has_fetched_if_the_suspect_has_since_stored_more() {
    let mut job = with_checkpoint();
    let suspect = job.machine_of(1);
    job.cut_off([suspect], Cut::Control).run_for(SECOND * 3 / 2).checkpoint(1);
    assert_eq!(job.placement(1).incarnation, 0);
    job.await_incarnation(1, 1).finish().assert_same_as_failure_free();
}
