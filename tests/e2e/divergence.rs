//! A replay that skips or changes a message, a line or a change to a file, halts before it does anything new.

use regrow_tests::{Job, Program, succeed};
use std::process::Command;

fn strike(arguments: &str, victims: &[&str]) -> Job {
    let ranks = if arguments.starts_with("relayed") { 4 } else { 3 };
    let log = if arguments.starts_with("flood") { "--log-memory 8MiB --log-spill 0" } else { "" };
    let options = format!("-n {ranks} --machines 7 --checkpoint-every 1h {log}");
    let mut job = Job::run(&options, &Program::new("skips.c", arguments));
    let pid = job.wait_for_line("ready").process_of(0).pid.to_string();
    succeed(Command::new("renice").args(["-n", "19", "-p", &pid]));
    job.tell("go");
    job.wait("the first deed", |job| {
        (job.path("first").exists() || job.stdout().contains("first")).then_some(())
    });
    job.kill_machines(victims);
    job
}

fn diverge(arguments: &str, victims: &[&str]) {
    let mut job = strike(arguments, victims);
    job.wait("the halt", |job| {
        let has_halted = job.stderr().contains("halted");
        for name in ["survivor", "own"] {
            assert!(!job.path(name).exists(), "the diverged replay has reached the file `{name}`");
        }
        has_halted.then_some(())
    });
    job.assert_halts(&["its replay diverged"]);
}

#[test]
fn a_replay_that_skips_its_only_message_to_a_rank_reaches_no_survivor_and_no_file() {
    diverge("message 1", &["m0"]);
}

#[test]
fn a_replay_that_skips_a_change_to_a_file_reaches_no_survivor() {
    diverge("file 1", &["m0"]);
}

#[test]
fn a_replay_that_skips_a_message_to_a_rank_that_failed_with_it_reaches_no_survivor() {
    diverge("message 60", &["m0", "m1"]);
}

#[test]
fn a_replay_that_skips_a_message_reaches_no_survivor_through_a_rank_that_failed_with_it() {
    diverge("relayed 3", &["m0", "m3"]);
}

#[test]
fn a_replay_that_skips_a_line_reaches_no_survivor_and_no_file() {
    diverge("line 0", &["m0"]);
}

#[test]
fn a_replay_that_only_flushes_a_line_later_goes_on() {
    let mut job = strike("flush 3", &["m0"]);
    job.wait_for_file("survivor").wait_for_file("own");
}

#[test]
fn a_replay_that_skips_a_message_and_fills_its_log_reaches_no_survivor() {
    diverge("flood 1", &["m0"]);
}

#[test]
fn a_replay_that_gives_a_file_another_time_halts() {
    diverge("utime 1", &["m0"]);
    diverge("futimens 1", &["m0"]);
}
