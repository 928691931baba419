//! A process behind a wrapper is killed by itself, while the rank is not between `MPI_Init` and `exit`.

use regrow_tests::{Job, Process, Program};
use rustix::process::Signal;

fn run(options: &str, how: &str) -> Job {
    Job::run(options, &Program::new("struck.c", how).through("struck.sh"))
}

/// The command whose last argument is `victim`, once that is under way.
fn victim(job: &mut Job) -> Process {
    let directory = job.wait_for_line("under way").path(".").canonicalize().unwrap();
    let is_named = |process: Process| {
        std::fs::read_link(format!("/proc/{}/cwd", process.pid)).is_ok_and(|it| it == directory)
            && process.read("cmdline").ends_with("\0victim\0")
    };
    // A shell's child has the same arguments until it runs its command.
    let is_original =
        |process: Process| process.parent().and_then(Process::find).is_some_and(|it| !is_named(it));
    job.wait("the victim", |_| Process::all().find(|&it| is_named(it) && is_original(it)))
}

/// Signals the victim, and lets its successor go on.
fn strike(mut job: Job, signal: Signal) -> Job {
    let victim = victim(&mut job);
    let script = victim.parent().and_then(Process::find).unwrap();
    assert!(victim.signal(signal));
    job.wait("its script to end", |_| (!script.is_alive()).then_some(()));
    job.tell("go");
    job
}

#[test]
fn a_program_that_is_killed_before_mpi_init_is_restarted() {
    for signal in [Signal::KILL, Signal::TERM] {
        let outcome = strike(run("-n 1", "early"), signal).finish_with(0);
        assert_eq!(outcome.read("log"), "ended with 0\n");
        assert_eq!(outcome.read("result"), "whole\n");
    }
}

#[test]
fn so_is_one_whose_inner_wrapper_is_killed() {
    assert_eq!(strike(run("-n 1", "early-inner"), Signal::KILL).finish_with(0).read("log"), "ended with 0\n");
}

/// A known issue. Nothing tells it from a helper that the script has ended.
#[test]
#[should_panic(expected = "the script went on without its command")]
fn a_python_that_is_killed_before_the_program_runs_again() {
    let outcome = strike(run("-n 1", "preparing"), Signal::KILL).finish_with(0);
    assert!(outcome.file("made").exists(), "the script went on without its command");
    assert_eq!(outcome.stdout, "under way\nended with 0\n");
    assert_eq!(outcome.read("made"), "whole\n");
}

/// A halt is right too, since the lines after the program may have changed files.
fn assert_last_lines_are_not_cut_short(job: Job) {
    let mut job = strike(job, Signal::KILL);
    job.wait("the job to end", |job| job.has_ended().then_some(()));
    if job.has_warned_of("halted") {
        assert!(!job.assert_halts(&["the lines after the program"]).file("log").exists());
    } else {
        let outcome = job.finish_with(0);
        assert!(outcome.file("made").exists(), "the script went on without its command");
        assert_eq!(outcome.read("log"), "ended with 0\n");
        assert_eq!(outcome.read("made"), "whole\n");
    }
}

/// A known issue. Nothing tells it from a helper that the script has ended.
#[test]
#[should_panic(expected = "the script went on without its command")]
fn a_script_does_not_go_on_without_a_python_that_is_killed_after_the_program() {
    assert_last_lines_are_not_cut_short(run("-n 1", "finishing"));
}

/// A known issue. Nothing tells it from a helper that the script has ended.
#[test]
#[should_panic(expected = "the script went on without its command")]
fn nor_does_a_restored_script_go_on_without_it() {
    let mut job = run("-n 1", "finishing-later");
    job.wait_for_line("joined").kill_rank(0).wait_for_recovery();
    job.tell("stop");
    assert_last_lines_are_not_cut_short(job);
}

/// A known issue. Nothing tells such a command from a helper that a user has ended on purpose.
#[test]
#[should_panic(expected = "the script went on without its command")]
fn nor_does_a_script_go_on_without_any_other_command_that_is_killed() {
    let outcome = strike(run("-n 1", "command"), Signal::KILL).finish_with(0);
    assert!(outcome.file("made").exists(), "the script went on without its command");
}

/// A halt would be right too.
fn assert_succeeds_only_with(mut job: Job, name: &str) {
    job.wait("the job to end", |job| job.has_ended().then_some(()));
    if !job.has_warned_of("halted") {
        assert!(job.finish_with(0).file(name).exists(), "the script went on without its command");
    }
}

/// A known issue. Such a signal is taken for the command's own error, which the script may expect.
#[test]
#[should_panic(expected = "the script went on without its command")]
fn a_program_that_dies_of_sigsegv_before_mpi_init_has_failed() {
    assert_succeeds_only_with(strike(run("-n 1", "early"), Signal::SEGV), "result");
}

/// A known issue. Only `wait4` is looked at.
#[test]
#[should_panic(expected = "the script went on without its command")]
fn so_has_one_that_is_killed_under_a_parent_that_uses_waitid() {
    assert_succeeds_only_with(strike(run("-n 1", "early-peeking"), Signal::KILL), "result");
}

/// A known issue. Only the parent is told how it has ended.
#[test]
#[should_panic(expected = "the script went on without its command")]
fn so_has_one_that_is_killed_under_a_parent_that_cannot_be_watched() {
    assert_succeeds_only_with(strike(run("-n 1", "early-unwatched"), Signal::KILL), "result");
}

/// A known issue. That program may have sent the signal.
#[test]
#[should_panic(expected = "the script went on without its command")]
fn so_has_one_that_is_killed_beside_a_program_that_cannot_be_watched() {
    let mut job = run("-n 1", "early-beside");
    job.wait_for_line("beside");
    assert_succeeds_only_with(strike(job, Signal::KILL), "result");
}

/// A known issue. The process has yet to note that it is an MPI program.
#[test]
#[should_panic(expected = "the script went on without its command")]
fn so_has_one_that_is_killed_before_it_is_loaded() {
    assert_succeeds_only_with(strike(run("-n 1", "unloaded"), Signal::KILL), "result");
}

/// A known issue. Nothing tells it from a monitor that a user has ended on purpose.
#[test]
#[should_panic(expected = "the script went on without its command")]
fn a_script_does_not_go_on_without_a_python_that_is_killed_beside_the_rank() {
    let mut job = run("-n 1", "background");
    job.wait_for_line("joined");
    let mut job = strike(job, Signal::KILL);
    job.tell("stop");
    assert_succeeds_only_with(job, "made");
}

/// A known issue. An exit with 0 before `MPI_Init` is taken to be orderly, whatever the other ranks do.
#[test]
#[should_panic(expected = "the other rank still waits")]
fn no_rank_waits_for_one_whose_script_has_ended_before_mpi_init() {
    let mut job = strike(run("-n 2", "early-of-two"), Signal::SEGV);
    assert!(job.comes_within(15, Job::has_ended), "the other rank still waits");
}

#[test]
fn a_script_may_kill_its_own_pythons() {
    assert_eq!(run("-n 1", "helpers").finish().read("log"), "done\n");
}

#[test]
fn and_it_may_kill_those_of_another_rank() {
    assert_eq!(run("-n 2", "neighbours").finish().read("result"), "whole\n");
}

#[test]
fn and_it_may_end_them_in_ways_that_are_not_seen() {
    assert_eq!(run("-n 1", "unseen").finish().read("log"), "done\n");
}

#[test]
fn after_the_program_it_may_so_end_a_helper_that_is_linked_with_mpi() {
    assert_eq!(run("-n 1", "unseen-later").finish().read("log"), "done\n");
}

/// A known issue. The signal is taken to have come from outside the job.
#[test]
#[should_panic(expected = "the script's own signal was a failure")]
fn and_before_the_program_too() {
    let mut job = run("-n 1", "unseen-early");
    job.wait("the job to end", |job| job.has_ended().then_some(()));
    assert!(job.path("result").exists(), "the script's own signal was a failure");
    job.finish();
}

#[test]
fn a_monitor_that_was_killed_beside_the_rank_may_be_reaped_after_it() {
    let mut job = run("-n 1", "monitored");
    let monitor = victim(job.wait_for_line("joined"));
    assert!(monitor.signal(Signal::TERM));
    job.wait("the monitor to end", |_| (!monitor.is_alive()).then_some(()));
    job.tell("stop");
    assert_eq!(job.finish().read("log"), "done\n");
}

#[test]
fn an_exit_handler_may_end_the_rank_by_its_own_instruction() {
    let mut job = run("-n 1", "abrupt");
    job.tell("stop");
    assert_eq!(job.finish().read("log"), "done\n");
}

#[test]
fn the_last_lines_run_after_a_restored_rank_has_exited_by_its_own_instruction() {
    let mut job = run("-n 1", "abrupt");
    job.wait_for_line("joined").kill_rank(0).wait_for_recovery();
    assert_eq!(job.stop().read("log"), "done\n");
}

#[test]
fn a_script_may_run_a_job_of_its_own_with_protection_off() {
    let how = format!("nested {}", regrow_tests::staged_build().join("bin/regrow").display());
    assert_eq!(run("-n 1", &how).finish().read("log"), "done\n");
}

#[test]
fn a_kill_in_an_exit_handler_is_a_failure_whatever_waits_for_the_rank() {
    for how in ["unwatched", "peeking"] {
        strike(run("-n 1", how), Signal::KILL)
            .assert_halts(&["the script that started it cannot be brought back"]);
    }
}

#[test]
fn an_exit_behind_such_a_wrapper_is_no_failure() {
    for how in ["unwatched", "peeking"] {
        let mut job = run("-n 1", how);
        job.tell("go");
        assert_eq!(job.finish().read("result"), "whole\n");
    }
}

#[test]
fn a_second_mpi_program_halts_a_job_that_has_had_no_failure() {
    for options in ["-n 1", "-n 3", "-n 1 --protection off", "-n 3 --protection off"] {
        run(options, "twice").assert_halts(&["a second MPI program"]);
    }
}

/// The Python is recorded as the rank, and uses files all the time, when the program takes its place.
#[test]
fn a_program_takes_the_ranks_place_from_a_busy_python() {
    assert_eq!(run("-n 8", "beside-busy").finish().read("result"), "whole\n");
}

#[test]
fn and_from_one_that_is_just_starting() {
    assert_eq!(run("-n 8", "beside-starting").finish().read("result"), "whole\n");
}

/// A known issue. The program waits for that Python's lock on the rank's link.
#[test]
#[should_panic(expected = "the program waits for a Python that is paused")]
fn a_python_that_is_paused_in_the_background_does_not_hold_up_the_program() {
    let program = Program::new("unrepeated_lines.c", "none").through("paused_python.sh");
    let mut job = Job::run("-n 1", &program);
    let has_started = job.wait_for_line("paused").comes_within(20, |job| job.path("ready").exists());
    assert!(has_started, "the program waits for a Python that is paused");
}

/// A known issue. Its script cannot be brought back once the main thread has gone.
#[test]
#[should_panic(expected = "the job ended with exit status: 70")]
fn a_restored_rank_behind_a_script_may_end_its_main_thread_first() {
    let program = Program::new("outlived.c", "nested").through("wrappers.sh");
    let mut job = Job::run("-n 1 --machines 3 -k 2 --checkpoint-every 200ms", &program);
    job.wait_for_checkpoints(3).kill_rank(0).wait_for_recovery();
    job.stop();
}
