//! Archives under every fault. Each run that leaves one is followed by another that goes on from it.

use regrow_sim::{Focus, Scenario, sweep};

#[test]
fn every_archive_is_a_state_that_the_job_was_in_and_leads_to_the_right_answer() {
    let draw = |seed| {
        Scenario::draw_with(seed, Focus { archives: true, forecasts: seed % 4 == 0, ..Focus::default() })
    };
    let summary = sweep(0..1000, std::thread::available_parallelism().map_or(1, usize::from), draw);
    assert!(summary.violations.is_empty(), "see `regrow-sim --archives --seed N`: {:#?}", summary.violations);
    for what in ["archives", "archives discarded", "end: stopped", "resumed runs that finished"] {
        assert!(summary.tally.contains_key(what), "no seed had: {what}");
    }
}
