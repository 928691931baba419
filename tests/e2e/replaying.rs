//! What makes replay quick, and how it shows its progress.

use regrow_tests::{Job, Program};

const OPTIONS: &str = "-n 4 --machines 5 --slots 2 --checkpoint-every 1h";

/// Ranks 2 and 3 are lost after their last stretch. `at_gate` is called as they stand at the end of each.
fn replay_in_stretches(mut at_gate: impl FnMut(&mut Job, u64)) {
    let program = Program::new("replaying.c", "");
    let mut job = Job::run(OPTIONS, &program);
    assert!(!job.wait_for_line("done").path("skipped").exists());
    job.tell("gated").kill_machines(&["m1"]);
    for stretch in 1..=10 {
        at_gate(&mut job, stretch);
        job.tell(&format!("pass{stretch}"));
    }
    job.wait_for_recovery();
    job.stop().assert_same_as(&Job::run(OPTIONS, &program).stop().stdout);
}

/// Returns the greater share of the two, once that of rank 3, which sends to a survivor, is within `stretch`.
fn reach(job: &mut Job, stretch: u64) -> u64 {
    let status = job.wait_to_see("replay to get further", |status| {
        status.ranks[3].incarnation == 1 && status.ranks[3].replayed_percent > 10 * (stretch - 1)
    });
    status.ranks[3].replayed_percent.max(status.ranks[2].replayed_percent)
}

#[test]
fn the_share_that_a_rank_has_replayed_grows_with_its_steps() {
    replay_in_stretches(|job, stretch| {
        let percent = reach(job, stretch);
        assert!(percent <= 10 * stretch, "{percent}% after stretch {stretch}");
    });
}

#[test]
fn ranks_that_replay_together_have_lanes_and_skip_the_naps_between_their_polls() {
    replay_in_stretches(|job, stretch| {
        reach(job, stretch);
        if stretch == 9 {
            assert!(!job.process_of(2).lanes().is_empty());
            job.wait_for_file("skipped");
        }
    });
}
