//! Short runs of what `tests/chaos` does at length.

use regrow_tests::chaos::{self, Settings, Tally};
use std::time::Duration;

fn random_faults(seed: u64, checkpoints_in: &'static str) {
    let settings = Settings { seed, faults: 12, failure_timeout: Duration::from_secs(2), checkpoints_in };
    chaos::run(settings, &mut Tally::new());
}

#[test]
fn random_faults_make_no_orphans() {
    random_faults(1, "store");
}

#[test]
fn random_faults_make_no_orphans_with_checkpoints_in_memory() {
    random_faults(1, "memory");
}

#[test]
fn random_faults_leave_the_yardstick_its_answer() {
    random_faults(3, "store");
}

#[test]
fn machines_are_lost_and_replaced_in_turn() {
    chaos::endure(6, 0, "");
}
