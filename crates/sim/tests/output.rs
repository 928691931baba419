//! What a replay prints need not be what its predecessor printed, byte for byte.

use regrow_sim::{Focus, Scenario, sweep};

#[test]
fn no_line_of_stderr_is_lost_or_repeated_among_lines_that_differ_in_each_replay() {
    let summary =
        sweep(0..1500, 4, |seed| Scenario::draw_with(seed, Focus { remarks: true, ..Focus::default() }));
    assert!(summary.violations.is_empty(), "{:#?}", summary.violations);
    assert!(summary.tally["stderr inherited"] > 0);
}
