//! A program that does not load Regrow's library is traced, and then counts as any other command.

use crate::unwatched::run_errand;
use regrow_tests::{Job, Program, repository, succeed};
use std::process::Command;

fn with_tool() -> Job {
    let job = Job::run("-n 1 --checkpoint-every 1h", &Program::new("errands.c", ""));
    let source = repository().join("tests/programs/static_tool.c");
    succeed(Command::new("gcc").args(["-static", "-pthread", "-o"]).args([job.path("tool"), source]));
    job
}

#[test]
fn a_static_program_and_one_with_no_environment_leave_no_doubt_before_or_after_a_restart() {
    let command = "./tool print append shell && env -i /bin/sh -c 'echo bare | /bin/cat >>log'";
    let mut job = with_tool();
    run_errand(&mut job, command).wait_for_line("done 0").kill_rank(0).wait_for_recovery();
    crate::undoing::give_errand(&job, 1, command);
    job.wait_for_line("done 1");
    let outcome = job.stop();
    assert_eq!(outcome.read("log"), "line\nchild\nbare\n".repeat(2));
    assert_eq!(outcome.stdout, "tool 1.0\ndone 0\ntool 1.0\ndone 1\n");
}

#[test]
fn a_traced_program_ends_as_it_would_by_itself() {
    let mut job = with_tool();
    let command = "ulimit -c 0; ./tool move; echo $?; ./tool abort; echo $?; timeout 0.5 ./tool wait; echo $?; echo $(./tool print)";
    run_errand(&mut job, command).wait_for_line("done 0");
    assert_eq!(job.stop().stdout, "4\n134\n124\ntool 1.0\ndone 0\n");
}

#[test]
fn a_resume_takes_back_the_changes_of_a_static_program() {
    let mut job = with_tool();
    run_errand(&mut job, "./tool append").wait_for_line("done 0").regrow("archive job");
    crate::undoing::give_errand(&job, 1, "./tool append move");
    job.wait_for_line("done 1").cut_all_power().resume("");
    crate::undoing::give_errand(&job, 2, "true");
    job.wait_for_line("done 2");
    assert_eq!(job.stop().read("moved"), "line\nline\n");
}

#[test]
fn a_static_program_that_is_cut_short_goes_on_where_it_was() {
    let mut job = with_tool();
    crate::undoing::give_errand(&job, 0, "./tool append wait append move");
    let folder = job.path("").canonicalize().unwrap();
    let is_waiting = |it: &regrow_tests::Process| {
        let threads = std::fs::read_dir(format!("/proc/{}/task", it.pid)).into_iter().flatten().flatten();
        let mut calls = threads.filter_map(|it| std::fs::read_to_string(it.path().join("syscall")).ok());
        std::fs::read_link(format!("/proc/{}/exe", it.pid)).is_ok_and(|it| it == folder.join("tool"))
            && calls.any(|it| it.starts_with("230 "))
    };
    job.wait("the tool to sleep", |_| regrow_tests::Process::all().find(is_waiting));
    job.kill_rank(0).wait_for_recovery();
    job.tell("go").wait_for_line("done 0");
    assert_eq!(job.stop().read("moved"), "line\nline\n");
}

/// A known issue. The tracer would wait for the lock, and the program's other threads with it.
#[test]
#[should_panic(expected = "./tool, which cannot be watched")]
fn known_issue_a_static_program_that_takes_a_lock_leaves_no_doubt() {
    let mut job = with_tool();
    run_errand(&mut job, "./tool lock append").wait_for_line("done 0").kill_rank(0).tell("stop");
    job.finish_or_report();
}

#[test]
fn a_traced_program_may_bypass_the_cache_and_print_through_a_link_to_its_stdout() {
    let mut job = with_tool();
    let command = "ln -s /dev/stdout log; ./tool append | cat; head -c 8192 tool >part
        dd if=part of=one bs=4k iflag=direct oflag=direct status=none; first=$?
        env -i dd if=part of=other bs=4k iflag=direct oflag=direct status=none; [ $? = $first ] && cmp one other";
    run_errand(&mut job, command).wait_for_line("done 0");
    assert_eq!(job.stop().stdout, "line\ndone 0\n");
}
