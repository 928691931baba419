//! Random programs of file calls come out as in an undisturbed run. `tests/random-files` runs many more.

use regrow_tests::cores;
use regrow_tests::random_files::{Campaign, Settings};

#[test]
fn random_programs_come_out_right_or_halt_where_they_may() {
    let campaign = Campaign {
        settings: Settings { batch: 100, ..Settings::default() },
        first_seed: 0,
        batches: 16,
        programs: usize::MAX,
        failures: 1,
        jobs: (cores() / 2).max(2),
        shrinks: false,
    };
    let record = campaign.run();
    assert_eq!(record.failed_seeds, [0; 0]);
    assert!(
        record.tally.contains_key("kills just after a change"),
        "no rank could be traced: {:?}",
        record.tally
    );
}
