//! Short runs of what `tests/chaos` does at length.

use regrow_tests::chaos::{self, Settings, Tally};
use std::time::Duration;

fn random_faults(seed: u64) {
    chaos::run(Settings { seed, faults: 12, failure_timeout: Duration::from_secs(2) }, &mut Tally::new());
}

#[test]
fn random_faults_make_no_orphans() {
    random_faults(1);
}

#[test]
fn random_faults_leave_the_yardstick_its_answer() {
    random_faults(3);
}

#[test]
fn machines_are_lost_and_replaced_in_turn() {
    chaos::endure(6, 0, "");
}
