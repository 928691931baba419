//! Full stores, as stories.

use regrow_sim::Story;

#[test]
fn a_rank_whose_set_has_too_few_stores_with_room_checkpoints_on_others_and_recovers_from_them() {
    let mut job = Story::ring(12, 3);
    let full = job.run_steps(5).checkpoint(1).holders_of(1);
    assert_eq!(full.len(), 3);
    full.iter().for_each(|&machine| _ = job.fill_disk_of(machine).notice_store_of(machine));
    job.run_until(|job| {
        job.placement(1).sets.len() == 1 && !job.partners_of(1).iter().any(|it| full.contains(it))
    });
    job.run_steps(5).checkpoint(1);
    let (home, partner) = (job.machine_of(1), job.partners_of(1)[0]);
    job.lose([home, partner]).finish().assert_same_as_failure_free();
}
