//! What makes replay quick, and how it shows its progress.

use regrow_tests::{Job, Program};
use rustix::process::Signal;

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

/// `slowest_rank.c`, once these ranks have been killed and have recovered.
fn slowest_rank_after_kills(ranks: &[usize]) -> Job {
    let mut job = Job::run(OPTIONS, &Program::new("slowest_rank.c", ""));
    job.wait_for_line("step 0");
    for &rank in ranks {
        job.pause_rank(rank);
    }
    for &rank in ranks {
        job.kill_rank(rank);
    }
    job.wait_for_recovery();
    job
}

/// In the second case its only source has been restarted too.
#[test]
fn a_recovered_rank_that_never_waits_acknowledges_a_synchronous_send_and_takes_a_signal() {
    for ranks in [&[0][..], &[0, 2]] {
        let mut job = slowest_rank_after_kills(ranks);
        job.tell("send").wait_for_line("sent").signal_launcher(Signal::USR1);
        job.finish().assert_passed();
    }
}

/// No source can then say how far the predecessors got.
fn slowest_rank_after_the_loss_of_its_ring() -> Job {
    let options = "-n 4 --machines 5 --slots 3 --checkpoint-every 1h";
    let mut job = Job::run(options, &Program::new("slowest_rank.c", ""));
    job.wait_for_line("step 0").kill_machines(&["m0"]).wait_for_recovery();
    job
}

#[test]
fn a_recovered_rank_gets_a_signal_though_all_its_sources_were_restarted_too() {
    let mut job = slowest_rank_after_the_loss_of_its_ring();
    job.signal_launcher(Signal::USR1).tell("send");
    job.finish().assert_passed();
}

/// A known issue. They all follow their forecasts to the end.
#[test]
#[should_panic(expected = "the synchronous send waits for the forecasts to end")]
fn known_issue_a_recovered_rank_acknowledges_a_synchronous_send_though_all_its_sources_were_restarted_too() {
    let mut job = slowest_rank_after_the_loss_of_its_ring();
    let is_sent = job.tell("send").comes_within(3, |job| job.stdout().contains("sent"));
    assert!(is_sent, "the synchronous send waits for the forecasts to end");
}

#[test]
fn replay_fills_no_large_buffer_before_the_send_that_asks_for_its_message() {
    let mut job =
        Job::run("-n 3 --machines 5 --checkpoint-every 1h", &Program::new("prefetching_much.c", ""));
    job.wait_for_line("ready").kill_rank(1).wait_for_recovery();
    job.stop().assert_passed();
}

#[test]
fn replay_fills_no_buffer_before_the_send_that_asks_for_its_message() {
    let mut job = Job::run("-n 2 --machines 5 --checkpoint-every 1h", &Program::new("prefetching.c", ""));
    job.wait_for_line("ready").kill_rank(1).wait_for_recovery();
    job.stop().assert_passed();
}

#[test]
#[should_panic(expected = "it waits for the other's replay")]
fn known_issue_a_recovered_rank_answers_a_survivor_while_one_that_failed_with_it_still_replays() {
    let mut job = Job::run("-n 3 --machines 5 --checkpoint-every 1h", &Program::new("slow_partner.c", ""));
    job.tell("gate").wait_for_line("ready");
    std::fs::remove_file(job.path("gate")).unwrap();
    job.kill_machines(&["m1", "m2"]);
    job.wait_to_see("the restarts", |status| status.ranks[1..].iter().all(|rank| rank.incarnation > 0));
    let has_answered = job.tell("ask").comes_within(5, |job| job.stdout().contains("answered"));
    job.tell("gate");
    job.finish().assert_passed();
    assert!(has_answered, "it waits for the other's replay");
}
