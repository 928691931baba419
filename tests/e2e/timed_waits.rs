//! A main thread that waits for another with a time limit reads a clock as often as timing says.

use regrow_tests::{Job, Program};

const DOUBT: &str = "has read a clock more or less often in replay";

fn killed(program: &Program) -> Job {
    let mut job = Job::run("-n 2 --machines 3 -k 2 --checkpoint-every 1h", program);
    job.wait_for_line("under way").kill_rank(0);
    job
}

fn assert_ends_with_a_doubt(source: &str, wait: &str) {
    let mut job = killed(&Program::new(source, wait));
    job.wait_for_recovery();
    job.stop_with_doubt(DOUBT).assert_passed();
}

#[test]
fn timed_waits_leave_no_doubt_without_a_failure() {
    let mut job = Job::run("-n 2 --machines 3 -k 2", &Program::new("timed_waits.cpp", "future"));
    job.wait_for_line("under way");
    job.stop().assert_passed();
}

#[test]
fn a_replay_of_timed_joins_repeats_the_timings_and_leaves_a_doubt() {
    assert_ends_with_a_doubt("passed_round.c", "time");
}

#[test]
fn a_replay_of_the_timed_waits_of_cpp_repeats_the_timings_and_leaves_a_doubt() {
    for wait in ["future", "condition", "predicate", "calendar", "nap", "laps", "added", "many", "unsent"] {
        assert_ends_with_a_doubt("timed_waits.cpp", wait);
    }
}

#[test]
#[should_panic(expected = "has read a clock more or less often in replay")]
fn known_issue_a_replay_of_timed_waits_for_a_thread_leaves_no_doubt() {
    killed(&Program::new("passed_round.c", "time")).stop_or_report().assert_passed();
    for wait in ["future", "condition", "predicate", "calendar", "nap", "laps", "added", "many", "unsent"] {
        killed(&Program::new("timed_waits.cpp", wait)).stop_or_report().assert_passed();
    }
}

#[test]
#[should_panic(expected = "its replay diverged")]
fn known_issue_a_timing_that_was_read_like_a_waits_limit_is_replayed() {
    for how in ["time-from-one-place", "time-of-day", "time-in-seconds", "time-of-the-last-wait"] {
        killed(&Program::new("passed_round.c", how)).stop_or_report().assert_passed();
    }
}

#[test]
#[should_panic(expected = "its replay diverged")]
fn known_issue_replay_may_leave_out_seventy_thousand_timed_waits() {
    killed(&Program::new("timed_waits.cpp", "too-many")).stop_or_report().assert_passed();
}

#[test]
fn a_wait_for_the_clock_that_only_replay_makes_ends_and_leaves_a_doubt() {
    for wait in ["backwards", "until"] {
        let mut job = killed(&Program::new("timed_waits.cpp", wait));
        job.wait_for_recovery();
        job.stop_with_doubt(DOUBT);
    }
}

/// Its readings come from two places in turn, and are mistaken for those of the task that follows, whose timing is sent.
#[test]
fn a_wait_for_the_clock_around_a_future_that_only_replay_makes_halts_the_job() {
    killed(&Program::new("timed_waits.cpp", "until-future")).assert_halts(&["its replay diverged"]);
}

#[test]
fn one_reading_more_or_fewer_in_replay_leaves_a_doubt_whichever_clock_it_is_of() {
    let cases =
        ["wtime", "time-of-day", "seconds"].map(|clock| ["more", "fewer"].map(|it| format!("{clock} {it}")));
    for case in cases.as_flattened() {
        let mut job = killed(&Program::new("miscounted.c", case));
        job.wait_for_recovery();
        job.stop_with_doubt(DOUBT).assert_passed();
    }
}

#[test]
fn a_rank_with_threads_that_spins_on_a_clock_is_replayed_without_a_doubt() {
    for clock in ["wtime", "time-of-day", "seconds"] {
        let mut job = killed(&Program::new("miscounted.c", &format!("{clock} same")));
        job.wait_for_recovery();
        job.stop().assert_passed();
    }
}

#[test]
fn a_failure_in_the_middle_of_a_timed_wait_leaves_a_record_that_can_be_replayed_again() {
    let mut job =
        Job::run("-n 2 --machines 3 -k 2 --checkpoint-every 1h", &Program::new("timed_waits.cpp", "cut"));
    job.wait_for_line("waiting").kill_rank(0).wait_for_recovery();
    job.wait_for_line("under way").kill_rank(0).wait_for_recovery();
    job.stop_with_doubt(DOUBT).assert_passed();
}

/// Nothing tells the wait's readings from the one that is sent.
#[test]
fn a_timing_that_is_sent_and_was_read_like_the_waits_limit_halts_the_job() {
    for how in ["time-from-one-place", "time-of-day", "time-in-seconds", "time-of-the-last-wait"] {
        killed(&Program::new("passed_round.c", how)).assert_halts(&["its replay diverged"]);
    }
}

/// The count of the readings overflows into the number of the next call.
#[test]
fn seventy_thousand_timed_waits_that_replay_leaves_out_halt_the_job() {
    killed(&Program::new("timed_waits.cpp", "too-many")).assert_halts(&["its replay diverged"]);
}

#[test]
fn pythons_waits_for_its_own_locks_leave_no_doubt() {
    for wait in ["busy", "pool", "queue", "join"] {
        let mut job = killed(&Program { args: wait.into(), ..Program::script("timed_waits.py") });
        job.wait_for_recovery();
        job.stop().assert_passed();
    }
}

/// That takes a lock for each allocation, and Python reads a clock for each lock.
#[test]
fn python_with_a_second_thread_may_trace_its_allocations() {
    let program = Program { args: "traced".into(), ..Program::script("timed_waits.py") };
    let mut job = Job::run("-n 2 --machines 3 -k 2", &program);
    job.tell("stop");
    job.finish().assert_passed();
}
