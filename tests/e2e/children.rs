//! A rank's children run once, whatever becomes of the rank.

use regrow_tests::{Job, Program};

const FROM_THE_START: &str = "-n 5 --machines 5 --checkpoint-every 1h";

#[test]
fn children_are_not_run_again_and_what_they_said_is_replayed() {
    let mut job = Job::run(FROM_THE_START, &Program::new("children.c", "finish"));
    job.wait_for_line("under way").kill_machines(&["m1"]).wait_for_recovery();
    let outcome = job.stop();
    assert_eq!(outcome.read("ran"), "popen\npiped\nforked\nspawned\n".repeat(2));
    assert_eq!(outcome.read("shared"), "before\nchild\nafter\n");
    let count = |start| outcome.stdout.lines().filter(|line| line.starts_with(start)).count();
    assert_eq!([count("piped"), count("spawned at")], [2, 2], "{}", outcome.stdout);
}

#[test]
fn so_are_pythons() {
    let mut job = Job::run("-n 1 --checkpoint-every 1h", &Program::script("children.py"));
    job.wait_for_line("under way").kill_rank(0).wait_for_recovery();
    assert_eq!(job.stop().read("ran"), "once\n");
}

#[test]
fn a_child_that_was_still_running_halts_the_job() {
    let mut job = Job::run(FROM_THE_START, &Program::new("children.c", "linger"));
    job.wait_for_line("under way").kill_rank(1);
    job.assert_halts(&["while a child process was running"]);
}
