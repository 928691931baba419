//! A job says why it waits, and names the rank that was late. In `late.c` that is rank 1.

use regrow_tests::{Job, Lateness, Outcome, Program};
use std::collections::BTreeSet;

const LATE: usize = 1;
const OPTIONS: &str = "-n 3 --machines 5";

fn start(options: &str, cause: &str) -> Job {
    Job::run(options, &Program::new("late.c", cause))
}

/// With no lanes between machines, nothing is carried, and every hold waits for the daemons.
fn start_without_lanes(cause: &str) -> Job {
    let mut job = start(OPTIONS, cause);
    job.rule_out_lanes_between_machines();
    job
}

/// Runs the program until the late rank's counts show enough.
fn run(mut job: Job, is_enough: impl Fn(&Lateness) -> bool) -> Outcome {
    job.wait_until("the cause to be counted", |status| is_enough(&status.ranks[LATE].lateness));
    job.tell("enough");
    let outcome = job.finish();
    outcome.assert_passed();
    outcome
}

/// No other rank does what the late one does, but each reads a few things as it starts.
fn assert_held_only_at_the_late_rank(job: Job, cause: &str, enough_us: u64) -> Outcome {
    let outcome = run(job, |it| it.held_sends[cause] >= 300 && it.held_us[cause] >= enough_us);
    for rank in &outcome.status.ranks {
        let it = &rank.lateness;
        assert!(it.held_us.sum() <= it.age_us, "{rank:?}");
        assert!(rank.rank == LATE || it.held_sends[cause] < 10, "{rank:?}");
    }
    outcome
}

#[test]
fn sends_that_follow_a_wildcard_are_counted_with_its_missed_forecasts() {
    let unforeseen = |it: &Lateness| it.missed["wildcard_receive"] + it.unforecast["wildcard_receive"];
    let outcome =
        run(start(OPTIONS, "delivery"), |it| it.held_sends["delivery"] >= 300 && unforeseen(it) >= 200);
    assert_eq!(unforeseen(&outcome.status.ranks[0].lateness), 0);
}

#[test]
fn sends_that_follow_a_choice_are_held_with_or_without_a_lane_and_counted_with_the_choices() {
    for start in [|cause| start(OPTIONS, cause), start_without_lanes] {
        let it = &assert_held_only_at_the_late_rank(start("choice"), "choice", 1).status.ranks[LATE].lateness;
        assert!(it.missed["choice"] + it.unforecast["choice"] >= it.held_sends["choice"] / 3, "{it:?}");
    }
}

#[test]
fn sends_that_follow_a_probe_are_counted_and_polling_is_a_wait() {
    let it =
        &assert_held_only_at_the_late_rank(start(OPTIONS, "poll"), "poll", 1).status.ranks[LATE].lateness;
    assert!(it.waited_us["polls"] > 0, "{it:?}");
}

#[test]
fn sends_with_no_lane_that_follow_a_clock_are_counted() {
    assert_held_only_at_the_late_rank(start_without_lanes("clock"), "clock", 1);
}

#[test]
fn no_send_on_a_lane_is_held_for_a_clock() {
    let mut job = Job::run(OPTIONS, &Program::new("late.c", "clock"));
    let mut latest_hold = job.status().ranks.remove(LATE);
    job.wait("300 deliveries with no hold", |job| {
        let now = job.status().ranks.remove(LATE);
        if now.lateness.held_sends["clock"] != latest_hold.lateness.held_sends["clock"] {
            latest_hold = now.clone();
        }
        (now.deliveries >= latest_hold.deliveries + 300).then_some(())
    });
    job.tell("enough");
    job.finish().assert_passed();
}

#[test]
fn sends_on_a_lane_are_held_for_a_read_of_a_file() {
    let mut job = start(OPTIONS, "file");
    job.wait_for_lanes(0, 1, &BTreeSet::new());
    let held = job.status().ranks[LATE].lateness.held_sends["file"];
    run(job, |it| it.held_sends["file"] >= held + 300);
}

#[test]
fn synchronous_sends_are_counted_at_their_receivers_too() {
    let outcome = run(start(OPTIONS, "synchronous"), |it| it.held_sends["synchronous"] >= 300);
    assert!(outcome.status.ranks[0].lateness.held_sends["synchronous"] >= 100);
}

#[test]
fn a_rank_times_its_waits_for_a_choice_and_for_files() {
    run(start(OPTIONS, "hold_out"), |it| it.waited_us["choice"] > 0);
    run(start(OPTIONS, "give_up"), |it| it.in_vain_us > 0);
    run(start(OPTIONS, "write"), |it| it.waited_us["files"] > 0);
}

#[test]
fn a_capture_holds_the_next_send() {
    let options = format!("{OPTIONS} --checkpoint-every 200ms");
    run(start(&options, "none"), |it| it.held_us["checkpoint"] > 0 && it.waited_us["checkpoints"] > 0);
}

/// The job does nothing but wait for those sends, however fast the computer is.
#[test]
fn a_costly_cause_is_named_with_its_rank_in_the_summary_status_top_and_the_report() {
    let outcome = assert_held_only_at_the_late_rank(start_without_lanes("file"), "file", 3_000_000);
    let verdict = "slowed by sends held after using files, at rank 1: about";
    for said in [&outcome.stderr, &outcome.regrow("status job"), &outcome.regrow("report job --output -")] {
        assert!(said.contains(verdict) && said.contains("less often between messages"), "{said}");
    }
    assert!(outcome.regrow("top job").contains("sends held after using files, rank 1"));
    assert!(outcome.regrow("status job --json").contains(r#""delays":[{"held":"file","#));
}

#[test]
fn holds_that_nobody_is_delayed_by_are_counted_and_not_blamed() {
    let outcome = run(start_without_lanes("harmless"), |it| it.held_us["file"] >= 3_000_000);
    assert!(!outcome.stderr.contains("slowed by"), "{}", outcome.stderr);
}

#[test]
fn nothing_is_held_or_missed_with_protection_off() {
    let outcome = run(start("-n 3 --protection off", "delivery"), |it| it.running_us >= 500_000);
    let it = &outcome.status.ranks[LATE].lateness;
    assert_eq!([&it.missed, &it.unforecast, &it.held_sends, &it.held_us].map(|counts| counts.sum()), [0; 4]);
}
