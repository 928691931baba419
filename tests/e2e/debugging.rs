//! What gdb shows of a rank that has been restored, and of one whose crash has ended the job.

use regrow_tests::{Job, Program, repository, succeed};
use rustix::process::Signal;
use std::process::Command;
use tempfile::TempDir;

const OPTIONS: &str = "-n 2 --checkpoint-every 200ms";

fn build(args: &str) -> (TempDir, Program) {
    let scratch = tempfile::tempdir().unwrap();
    let (source, path) = (repository().join("tests/programs/day_twelve.c"), scratch.path().join("model"));
    succeed(Command::new("mpicc.mpich").args(["-g", "-pie", "-fPIE", "-o"]).args([&path, &source]));
    (scratch, Program { path, args: args.into() })
}

fn gdb(target: &[&str]) -> String {
    let commands = ["backtrace 80", "set language c", "print 'day_twelve.c'::depths[700000]"];
    let commands = commands.into_iter().flat_map(|it| ["-ex", it]).chain(["-nx", "-batch"]);
    let shown = succeed(Command::new("gdb").env_remove("DEBUGINFOD_URLS").args(commands).args(target));
    assert!(shown.contains("= 4711"), "{shown}");
    shown
}

fn assert_has_frame(shown: &str, function: &str) {
    let is_frame = |line: &str| line.contains(&format!(" {function} (")) && line.contains("day_twelve.c:");
    assert!(shown.lines().any(is_frame), "{shown}");
}

#[test]
fn gdb_shows_the_programs_lines_and_variables_in_a_restored_rank() {
    let (_scratch, program) = build("null");
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped: only root is sure to be allowed to attach");
    }
    let mut job = Job::run(OPTIONS, &program);
    let pid = job.wait_for_checkpoints(2).kill_rank(1).wait_for_recovery().ranks[1].pid.unwrap();
    assert_has_frame(&gdb(&["-p", &pid.to_string()]), "main");
    job.stop().assert_passed();
}

/// `function` must be in the core file, whether gdb is given the kept program or the original.
fn assert_leaves_core(how: &str, script: Option<&str>, signal: Signal, function: &str) {
    let (_scratch, program) = build(how);
    let mut job = Job::run(OPTIONS, script.map(|it| program.through(it)).as_ref().unwrap_or(&program));
    job.wait_for_checkpoints(1).tell("crash");
    let outcome = job.finish_with(128 + signal.as_raw());
    let (_, files) = outcome.stderr.lines().last().unwrap().split_once(": gdb ").expect(&outcome.stderr);
    let (kept, core) = files.split_once(' ').unwrap();
    for executable in [kept, program.path.to_str().unwrap()] {
        assert_has_frame(&gdb(&[executable, core]), function);
    }
}

#[test]
fn a_crash_that_repeats_in_every_rank_names_a_core_file_that_gdb_can_read() {
    assert_leaves_core("null", None, Signal::SEGV, "flood");
}

#[test]
fn an_abort_that_repeats_behind_a_script_names_a_core_file() {
    assert_leaves_core("abort", Some("untrapped.sh"), Signal::ABORT, "flood");
}

#[test]
fn a_stack_overflow_that_repeats_in_a_program_with_a_handler_names_a_core_file() {
    assert_leaves_core("overflow", None, Signal::SEGV, "recurse");
}
