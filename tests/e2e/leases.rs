//! A process that is paused on its way into the kernel may have been replaced by the time that it wakes.

use regrow_tests::{Job, Process, Program, succeed};
use rustix::process::Signal;
use std::fs::read_to_string;
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::Duration;

/// Longer than any lease.
const PAUSE: Duration = Duration::from_millis(2500);

const FIVE: &str = "-n 1 --machines 5 --checkpoint-every 1h";

/// The process that will make the change, and the command that lets it get as far as `point`.
fn freezer(job: &mut Job, point: &str) -> (Process, Command) {
    let pid = read_to_string(job.wait_for_file("ready").path("ready")).unwrap();
    let mut command = Command::new(Program::new("freeze.c", "").path);
    command.args([&pid, point, "line"]).current_dir(job.path(""));
    (Process::find(pid.parse().unwrap()).unwrap(), command)
}

fn pause_daemon(job: &mut Job) -> Process {
    let status = job.status();
    let daemon = status.machines.iter().find(|it| status.ranks_on(&it.name) == [0]);
    let daemon = daemon.and_then(|it| Process::find(it.pid?)).expect("the rank has a daemon");
    assert!(daemon.signal(Signal::STOP));
    job.wait("the daemon to stop", |_| daemon.is_stopped().then_some(()));
    daemon
}

#[test]
fn a_process_that_is_paused_just_before_a_write_looks_at_its_lease_again() {
    for how in ["write", "append", "child"] {
        let options = "-n 1 --checkpoint-every 1h --failure-timeout 5m";
        let mut job = Job::run(options, &Program::new("paused.c", how));
        let (process, mut freeze) = freezer(&mut job, "before");
        succeed(&mut freeze);
        let daemon = pause_daemon(&mut job);
        sleep(PAUSE);
        assert!(process.signal(Signal::CONT));
        sleep(Duration::from_millis(500));
        let early = read_to_string(job.path("log")).unwrap();
        daemon.signal(Signal::CONT);
        assert_eq!([early, job.stop().read("log")], ["", "line\n"], "{how}");
    }
}

/// Wakes the rank after its successor has made the change, and its daemon once the rank has written that down.
fn wake_late(job: &mut Job, wake: impl FnOnce()) {
    let daemon = pause_daemon(job);
    job.wait_for_file("done");
    wake();
    job.wait("the note of a late call", |job| {
        std::fs::metadata(job.path("job/claims/late-0")).ok().filter(|it| it.len() > 0)
    });
    daemon.signal(Signal::CONT);
    job.tell("stop");
}

#[test]
fn a_write_that_lands_after_its_rank_was_replaced_halts_the_job() {
    for how in ["write", "append"] {
        let mut job = Job::run(FIVE, &Program::new("paused.c", how));
        let mut freeze = freezer(&mut job, "inside").1.stdin(Stdio::piped()).spawn().unwrap();
        wake_late(job.wait_for_file("frozen"), || assert!(freeze.wait().unwrap().success()));
        let outcome = job.assert_halts(&["/log has finished that after it was replaced"]);
        assert!(!outcome.stderr.contains("No wrong result"), "{}", outcome.stderr);
    }
}

/// A known issue. Only a rank writes down that its call has outlasted its lease.
#[test]
#[should_panic(expected = "the late call went unnoticed")]
fn so_does_a_scripts_call_that_empties_a_file() {
    let mut job = Job::run(FIVE, &Program::new("loose_ends.c", "frozen").through("wrappers.sh"));
    let pid = job.wait_for_file("waiting").wait_to_see("the script", |it| it.ranks[0].pid.is_some()).ranks[0]
        .pid
        .unwrap();
    let mut freeze = Command::new(Program::new("freeze.c", "").path);
    freeze.arg(pid.to_string()).args(["inside", "log"]).current_dir(job.path("")).stdin(Stdio::piped());
    let mut freeze = freeze.spawn().unwrap();
    let daemon = pause_daemon(job.wait_for_file("frozen"));
    job.wait_for_file("ready");
    assert!(freeze.wait().unwrap().success());
    job.wait("the late call", |job| read_to_string(job.path("log")).ok()?.is_empty().then_some(()));
    daemon.signal(Signal::CONT);
    let end = job.tell("stop").wait_to_see("the end", |it| matches!(&*it.state, "finished" | "halted"));
    assert_eq!(end.state, "halted", "the late call went unnoticed");
}

#[test]
fn one_that_had_landed_before_the_pause_does_not() {
    for how in ["write", "append"] {
        let mut job = Job::run(FIVE, &Program::new("paused.c", how));
        let (process, mut freeze) = freezer(&mut job, "after");
        succeed(&mut freeze);
        wake_late(&mut job, || assert!(process.signal(Signal::CONT)));
        assert_eq!(job.finish_with(0).read("log"), "line\n");
    }
}

#[test]
fn a_name_that_an_outsider_has_taken_away_is_not_made_again() {
    for point in ["before", "after"] {
        let mut job = Job::run(FIVE, &Program::new("paused.c", "request"));
        succeed(&mut freezer(&mut job, point).1);
        let was_taken = std::fs::remove_dir(job.path("queue/line")).is_ok();
        assert_eq!(was_taken, point == "after");
        job.kill_rank(0).tell("stop");
        if was_taken {
            job.assert_halts(&["queue/line, and a process that is no rank has changed that"]);
        } else {
            job.finish();
        }
    }
}

#[test]
fn a_rank_that_is_killed_between_its_claim_and_its_call_survives_an_outsiders_new_file() {
    for loses_machine in [false, true] {
        let mut job = Job::run(FIVE, &Program::new("paused.c", "request"));
        succeed(&mut freezer(&mut job, "early").1);
        // The directory's time must move, however coarse it is.
        sleep(Duration::from_millis(20));
        job.tell("queue/other");
        if loses_machine {
            job.kill_machines(&["m0"])
        } else {
            job.kill_rank(0)
        };
        assert!(job.stop().file("queue/line").is_dir());
    }
}
