//! What a user is told when the answer may be wrong.

use regrow_tests::{Job, Program, succeed};
use std::os::unix::net::UnixDatagram;
use std::process::Command;

const WORDS: &str = "more or less often in replay";

#[test]
fn a_doubt_is_shown_at_once_and_outlives_its_machine_and_a_resume() {
    let options = "-n 2 --machines 5 --spares 1 --checkpoint-every 1h";
    let mut job = Job::run(options, &Program::new("timed_waits.cpp", "unsent"));
    job.wait_for_line("under way").kill_rank(0);
    let status = job.wait_until("the doubt", |status| !status.doubts.is_empty());
    assert_eq!(status.doubts[0].rank, 0);
    assert!(job.regrow("status job").contains("the answer may be wrong: rank 0 has read a clock"));
    job.wait("the console to say so", |job| {
        std::fs::read_to_string(job.path("console.err")).unwrap().contains(WORDS).then_some(())
    });

    job.kill_machines(&["m0"]).wait_for_recovery();
    job.stop_with_archive();
    job.resume("");
    assert_eq!(job.stop_with_doubt(WORDS).status.doubts.len(), 1);
}

#[test]
fn the_halt_for_a_diverged_replay_says_that_files_may_be_wrong() {
    let mut job = Job::run("-n 2 --machines 5 --checkpoint-every 1h", &Program::new("diverging.c", ""));
    let pid = job.wait_for_line("ready").process_of(0).pid.to_string();
    succeed(Command::new("renice").args(["-n", "19", "-p", &pid]));
    job.tell("go").wait_for_line("priority 19").kill_rank(0);
    let outcome =
        job.assert_halts(&["its replay diverged", "Files that were written since its restart may be wrong"]);
    assert!(!outcome.stderr.contains("No wrong result"), "{}", outcome.stderr);
}

#[test]
fn a_clock_that_a_handler_has_read_ahead_of_replay_leaves_a_doubt() {
    let options = "-n 2 --machines 3 -k 2 --checkpoint-every 1h --log-memory 1GiB";
    let mut job = Job::run(options, &Program::new("doubted.c", "handler"));
    job.wait_for_line("read").kill_rank(0).wait_for_recovery();
    job.stop_with_doubt("has seen a clock run backwards in replay");
}

#[test]
fn a_datagram_that_a_failure_has_cut_off_leaves_a_doubt() {
    for how in ["datagrams", "datagrams-thread"] {
        let mut job =
            Job::run("-n 1 --machines 3 -k 2 --checkpoint-every 1h", &Program::new("doubted.c", how));
        let server = UnixDatagram::bind(job.path("server")).unwrap();
        let pid = job.tell("go").wait_until("the rank", |status| status.ranks[0].pid.is_some()).ranks[0]
            .pid
            .unwrap();
        job.wait("a send to block", |_| {
            let mut threads = std::fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
            let is_sending = |it: std::fs::DirEntry| {
                let read = |name| std::fs::read_to_string(it.path().join(name)).unwrap_or_default();
                read("syscall").starts_with("44 ") && read("status").contains("State:\tS")
            };
            threads.any(is_sending).then_some(())
        });
        job.kill_rank(0).wait_until("the doubt", |status| !status.doubts.is_empty());
        drop(server);
        job.stop_with_doubt("a datagram, which may be missing");
    }
}
