//! Every promise holds when ranks checkpoint on their own schedules, in place of rounds.

use regrow_sim::{Focus, Scenario, sweep};

#[test]
fn every_promise_holds_with_own_schedules_under_every_fault() {
    let focus = |seed: u64| Focus {
        own_schedules: true,
        drains: seed % 4 == 1,
        archives: seed % 5 == 2,
        shares: seed % 7 == 3,
        massacre: seed % 11 == 4,
        ..Focus::default()
    };
    let jobs = std::thread::available_parallelism().map_or(1, usize::from);
    let summary = sweep(0..1500, jobs, |seed| Scenario::draw_with(seed, focus(seed)));
    assert!(summary.violations.is_empty(), "{:#?}", summary.violations);
    for what in [
        "committed checkpoints fetched",
        "tails stored for slow receivers alone",
        "checkpoints that fell back",
        "logs kept through a crash",
        "jumps",
        "fault: rack lost",
        "machines drained",
        "resumed runs that finished",
        "jobs seen at rest",
        "runs with the real control plane",
    ] {
        assert!(summary.tally.contains_key(what), "no seed had: {what}");
    }
}
