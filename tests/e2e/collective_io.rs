//! Collective reads and writes, which go through aggregators.

use regrow_tests::{Job, Program};

#[test]
fn collective_access_through_random_views_moves_exactly_the_views_bytes() {
    for ranks in [2, 5, 19] {
        let program = Program::new("random_views.c", "60");
        Job::run(&format!("-n {ranks} --protection off"), &program).finish().assert_passed();
    }
}

#[test]
fn collective_access_survives_the_loss_of_aggregators_and_a_resume() {
    let program = Program::new("random_views.c", "10+");
    let mut job = Job::run("-n 5 --machines 5 --spares 1 --checkpoint-every 1s", &program);
    job.wait_for_progress().kill_rank(0).wait_for_recovery();
    job.wait_for_progress().kill_machines(&["m2"]).wait_for_recovery();
    job.wait_for_progress().stop_with_archive();
    job.resume("--machines 5");
    job.wait_for_progress();
    job.stop().assert_passed();
}
