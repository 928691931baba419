//! Replay follows the order in which threads have printed, added reals, entered critical sections and taken work, and repeats their
//! readings and random numbers.

use regrow_tests::{Job, Outcome, Program, repository, staged_build, succeed};
use std::process::Command;

const FROM_THE_START: &str = "-n 2 --machines 5 --checkpoint-every 1h";

/// Once with no checkpoint, and once with many. The second kill comes before the first recovery has ended.
fn broken(source: &str, race: &str) -> [Outcome; 2] {
    [FROM_THE_START, "-n 2 --machines 5 --checkpoint-every 100ms"].map(|options| {
        let mut job = Job::run(options, &Program::new(source, race));
        job.wait_for_line("step 20 ").kill_rank(0).kill_rank(1).wait_for_recovery();
        job.wait_for_line("step 40 ").kill_machines(&["m0"]).wait_for_recovery();
        job.stop().with_whole_output()
    })
}

fn assert_logs_have_each_line_once(outcome: &Outcome) {
    let steps = outcome.stdout.lines().count();
    let mut right = Vec::from_iter((0..12 * steps).map(|it| format!("{} {} 12345 0.5", it / 12, it % 12)));
    right.sort();
    for log in ["log.0", "log.1"].map(|name| outcome.read(name)) {
        let mut lines = Vec::from_iter(log.lines().map(str::trim_end));
        lines.sort();
        assert!(lines == right, "a log lacks or repeats lines");
    }
}

#[test]
fn a_dynamic_loop_that_prints_to_a_log_survives_failures() {
    broken("races.c", "loop").iter().for_each(assert_logs_have_each_line_once);
}

#[test]
fn plain_threads_that_print_to_one_log_survive_failures() {
    broken("races.c", "pthreads").iter().for_each(assert_logs_have_each_line_once);
}

#[test]
fn threads_that_write_to_one_fortran_unit_survive_failures() {
    broken("races.f90", "").iter().for_each(assert_logs_have_each_line_once);
}

/// A race decides the numbers of their units.
#[test]
fn threads_that_write_to_units_of_their_own_beside_a_common_one_survive_failures() {
    broken("races.f90", "own").iter().for_each(assert_logs_have_each_line_once);
}

#[test]
fn the_order_of_critical_sections_and_of_several_reductions_is_replayed() {
    broken("races.c", "sums");
}

#[test]
fn the_order_of_lone_reductions_and_of_atomic_sums_is_replayed() {
    broken("races.c", "lone_sums");
}

#[test]
fn sums_in_fortran_are_replayed_under_gcc_and_llvm() {
    let scratch = tempfile::tempdir().unwrap();
    let mpifort = |words: &str| {
        let mut mpifort = Command::new(staged_build().join("bin/mpifort"));
        mpifort.env("REGROW_FC", "flang-new-19").env("XDG_CACHE_HOME", scratch.path());
        succeed(mpifort.args(words.split(' ')).current_dir(&scratch))
    };
    std::fs::copy(repository().join("tests/programs/lone_sums.f90"), scratch.path().join("sums.f90"))
        .unwrap();
    mpifort("-O2 -fopenmp -c sums.f90");
    mpifort("sums.o -l:libomp.so.5 -o sums");
    let of_llvm = Program { path: scratch.path().join("sums"), args: String::new() };
    for program in [Program::new("lone_sums.f90", ""), of_llvm] {
        let mut job = Job::run(FROM_THE_START, &program);
        job.wait_for_line("step 100 ").kill_rank(0).wait_for_recovery();
        job.stop().with_whole_output();
    }
}

#[test]
fn the_readings_of_every_thread_of_a_loop_are_replayed() {
    broken("races.c", "all_timers");
}

#[test]
fn each_block_of_a_dynamic_loop_keeps_its_timing_in_replay_on_any_thread() {
    broken("races.c", "timers");
}

#[test]
fn the_random_numbers_of_second_threads_are_replayed() {
    broken("races.c", "random_numbers");
}

fn killed_once(race: &str) -> Job {
    let mut job = Job::run(FROM_THE_START, &Program::new("races.c", race));
    job.wait_for_line("step 10 ").kill_rank(0).wait_for_recovery();
    job
}

#[test]
fn a_replay_in_which_other_threads_come_to_a_critical_section_goes_on() {
    killed_once("strangers").stop();
}

#[test]
fn a_loop_with_too_many_blocks_to_record_survives_a_failure() {
    killed_once("millions").stop();
}

#[test]
fn an_atomic_in_a_long_loop_is_let_go_with_a_warning_and_other_sums_keep_their_order() {
    let stderr = killed_once("hot_atomic").stop().stderr;
    assert!(stderr.contains("their order is no longer recorded"), "{stderr}");
}

#[test]
#[should_panic(expected = "replay diverged")]
fn known_issue_a_sum_under_a_lock_is_replayed() {
    let mut job = Job::run(FROM_THE_START, &Program::new("unordered.c", "lock"));
    job.wait_for_line("step 20 ").kill_rank(0);
    job.stop_or_report();
}

#[test]
#[should_panic(expected = "replay diverged")]
fn known_issue_the_readings_of_a_plain_thread_are_replayed() {
    let mut job = Job::run(FROM_THE_START, &Program::new("unordered.c", "clock"));
    job.wait_for_line("step 20 ").kill_rank(0);
    job.stop_or_report();
}

#[test]
fn a_thread_that_is_cancelled_as_it_prints_keeps_no_other_from_the_file() {
    let mut job = Job::run(FROM_THE_START, &Program::new("races.c", "cancelled"));
    job.wait_for_line("step 1 ");
    job.stop();
}

#[test]
fn keeping_the_order_leaves_nothing_on_the_main_threads_stack() {
    killed_once("leavings").stop();
}

#[test]
#[should_panic(expected = "log differs from the first time")]
fn known_issue_threads_that_print_the_main_ones_timings_within_a_region_survive_a_failure() {
    let mut job = Job::run("-n 1 --checkpoint-every 1h", &Program::new("logged_timings.c", ""));
    job.wait_for_line("ready").kill_rank(0).tell("stop");
    job.finish_or_report().assert_passed();
}
