//! Replay follows the order in which a rank's threads used files, called MPI and read clocks.

use regrow_tests::{Job, Outcome, Program, User, repository};
use std::fs;

#[test]
fn threads_that_write_files_of_their_own_are_replayed() {
    replay_threads("apart");
}

/// A replay that waited in vain wherever another thread comes than the first time would take an hour.
#[test]
fn a_file_that_any_one_thread_writes_at_a_time_is_replayed() {
    let mut job = Job::run("-n 1 --checkpoint-every 1h", &Program::new("thread_files.c", "single"));
    job.wait_for_line("round 50").tell("others").kill_rank(0).wait_for_recovery();
    let outcome = job.stop().with_whole_output();
    let log = String::from_iter((0..20 * outcome.stdout.lines().count()).map(|line| format!("{line}\n")));
    assert_eq!(outcome.read("log"), log);
}

#[test]
fn a_thread_that_writes_beside_calls_to_mpi_is_replayed() {
    replay_threads("beside");
}

fn replay_threads(how: &str) {
    let mut job = Job::run("-n 2 --machines 5 --checkpoint-every 1h", &Program::new("thread_files.c", how));
    job.wait_for_line("round 2").kill_rank(0).wait_for_recovery();
    job.wait_for_line("round 4").kill_machines(&["m1"]).wait_for_recovery();
    let outcome = job.stop().with_whole_output();
    let log = String::from_iter((0..20 * outcome.stdout.lines().count()).map(|line| format!("{line}\n")));
    for name in (0..8).map(|it| format!("log.{}.{}", it / 4, it % 4)) {
        assert_eq!(outcome.read(&name), log, "{name}");
    }
}

#[test]
fn threads_that_take_turns_with_a_file_are_reported_and_replayed() {
    let mut job = Job::run("-n 5 --machines 5 --checkpoint-every 1h", &Program::new("limits.c", "thread"));
    job.wait_for_line("under way");
    job.wait_for_warning("/held from a second thread").kill_machines(&["m1"]).wait_for_recovery();
    let outcome = job.stop();
    assert_eq!(fs::read(outcome.file("held")).unwrap(), vec![b't'; outcome.rounds()]);
}

/// Kills each rank, and then its machine. Each program prints how long its steps took, which replay must repeat.
fn break_four_times(mut job: Job) -> Outcome {
    job.wait_for_line("step 20 ").kill_rank(0).wait_for_recovery();
    job.wait_for_line("step 40 ").kill_rank(1).wait_for_recovery();
    job.wait_for_line("step 60 ").kill_machines(&["m0"]).wait_for_recovery();
    job.wait_for_line("step 80 ").kill_machines(&["m1"]).wait_for_recovery();
    job.stop()
}

const PERIODS: [&str; 2] =
    ["-n 2 --machines 5 --checkpoint-every 1h", "-n 2 --machines 5 --checkpoint-every 500ms"];

/// Each step adds its number to each rank's history, so many times.
fn assert_history(outcome: &Outcome, copies: usize) {
    let steps = 1..=outcome.stdout.lines().count() as i64;
    let history = Vec::from_iter(steps.flat_map(|step| step.to_le_bytes().repeat(copies)));
    for name in ["history.0", "history.1"] {
        assert!(fs::read(outcome.file(name)).unwrap() == history, "{name} is wrong");
    }
}

#[test]
fn fortrans_asynchronous_output_beside_the_time_loop_survives_failures() {
    for options in PERIODS {
        assert_history(&break_four_times(Job::run(options, &Program::new("history.f90", ""))), 10_000);
    }
}

#[test]
fn a_thread_that_writes_history_beside_wildcards_and_synchronous_sends_survives_failures() {
    for options in PERIODS {
        assert_history(&break_four_times(Job::run(options, &Program::new("history.cpp", ""))), 10_000);
    }
}

#[test]
fn a_thread_that_writes_history_while_sends_wait_for_room_survives_failures() {
    let options = format!("{} --log-memory 8MiB --log-spill 8MiB", PERIODS[0]);
    let mut job = Job::run(&options, &Program::new("history.cpp", "3000000"));
    for failure in 1..=12 {
        job.wait_for_line(&format!("step {} ", 7 * failure)).kill_rank(failure % 2).wait_for_recovery();
    }
    assert_history(&job.stop(), 10_000);
}

/// NumPy and h5py keep Python's global lock in some file calls, and mpi4py keeps it in `Wtime`.
#[test]
fn a_python_thread_that_writes_history_beside_the_time_loop_survives_failures() {
    let user = User::with_regrow();
    let path = user.install_python().join("bin/python");
    let script = user.copy(&repository().join("tests/programs/history.py"));
    for options in PERIODS {
        let program = Program { path: path.clone(), args: script.display().to_string() };
        assert_history(&break_four_times(user.run(options, &program, &[])), 100);
    }
}

/// The program itself decides that order, by something that is not recorded.
#[test]
#[should_panic(expected = "it has halted for threads that race")]
fn known_issue_a_rank_survives_a_failure_after_its_threads_have_raced_to_print_to_a_file() {
    let program = Program::new("thread_files.c", "print").through("to_log.sh");
    let mut job = Job::run("-n 1 --checkpoint-every 1h", &program);
    job.wait_for_file("printed").kill_rank(0).tell("stop");
    job.wait("the job to end", |job| job.has_ended().then_some(()));
    assert!(!job.has_warned_of("threads that race"), "it has halted for threads that race");
    job.finish();
}

#[test]
fn a_replay_that_is_early_waits_for_a_thread_that_naps_before_its_file_calls() {
    let mut job = Job::run("-n 2 --machines 5 --checkpoint-every 1h", &Program::new("napping_thread.c", ""));
    job.wait("the thread's last file", |job| job.path("done").exists().then_some(()));
    job.kill_rank(0).wait_for_recovery();
    job.stop().assert_passed();
}
