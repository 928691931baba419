//! Signals that would kill a rank, in programs whose runtime catches them first.

use regrow_tests::{Job, Program, repository, shared_library, succeed};
use rustix::process::Signal;
use std::process::Command;

const OPTIONS: &str = "-n 1 --checkpoint-every 1h";

fn strike(job: &mut Job, signal: Signal) {
    let before = job.wait_for_line("ready").status().ranks[0].incarnation;
    assert!(job.expect_restart_of(&[0]).process_of(0).signal(signal));
    job.wait_until("the restart", |status| status.ranks[0].incarnation > before);
}

#[test]
fn a_rank_is_restarted_though_its_runtime_would_report_the_signal_and_exit() {
    for signal in [Signal::SEGV, Signal::ABORT, Signal::SYS, Signal::TERM, Signal::INT, Signal::QUIT] {
        let mut job = Job::run(OPTIONS, &Program::new("reporter.c", "calm"));
        strike(&mut job, signal);
        job.stop().assert_passed();
    }
}

#[test]
fn a_fortran_rank_is_restarted_though_its_runtime_would_print_a_backtrace() {
    let program = Program::new("backtrace.f90", "");
    for (program, signal) in [(program.through("untrapped.sh"), Signal::XCPU), (program, Signal::BUS)] {
        let mut job = Job::run(OPTIONS, &program);
        strike(&mut job, signal);
        assert_eq!(job.stop().stdout, "ready\nfinished\n");
    }
}

#[test]
fn a_fortran_rank_survives_a_fault_that_the_processor_raises_once() {
    outlast_passing_fault(&Program::new("passing_fault.f90", ""));
}

#[test]
#[should_panic(expected = "its replay diverged")]
fn known_issue_a_rank_with_a_static_libgfortran_survives_a_fault_that_the_processor_raises_once() {
    let scratch = tempfile::tempdir().unwrap();
    let (source, path) =
        (repository().join("tests/programs/passing_fault.f90"), scratch.path().join("program"));
    succeed(Command::new("mpifort.mpich").args(["-static-libgfortran", "-o"]).args([&path, &source]));
    outlast_passing_fault(&Program { path, args: String::new() });
}

fn outlast_passing_fault(program: &Program) {
    let mut job = Job::run(OPTIONS, program);
    let pid = job.wait_for_line("ready").expect_restart_of(&[0]).process_of(0).pid.to_string();
    succeed(Command::new("renice").args(["-n", "19", "-p", &pid]));
    job.wait("the restart", |job| job.stderr().contains("restarting rank 0").then_some(()));
    assert_eq!(job.stop_or_report().stdout, "ready\nfinished\n");
}

#[test]
fn a_rank_is_restarted_after_a_memory_error_that_its_runtime_would_report() {
    let options = format!("{OPTIONS} --env LD_PRELOAD={}", shared_library("memory_error.c").display());
    let mut job = Job::run(&options, &Program::new("reporter.c", "calm"));
    strike(&mut job, Signal::WINCH);
    job.stop().assert_passed();
}

#[test]
fn a_programs_own_crash_is_reported_by_its_handler_and_ends_the_job() {
    let outcome =
        Job::run(OPTIONS, &Program::new("reporter.c", "crash")).finish_with(128 + Signal::SEGV.as_raw());
    assert!(outcome.stderr.contains("severe error 11") && outcome.stderr.contains("a fault in the program"));
}

#[test]
fn a_handler_may_mend_the_programs_own_fault() {
    let mut job = Job::run(OPTIONS, &Program::new("reporter.c", "guard"));
    job.wait_for_line("ready");
    job.stop().assert_passed();
}
