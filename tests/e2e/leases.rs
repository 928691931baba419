//! A process that is paused on its way into the kernel may have been replaced by the time that it wakes.

use regrow_tests::{Job, Process, Program, succeed};
use rustix::process::Signal;
use std::fs::read_to_string;
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

/// Longer than any lease.
const PAUSE: Duration = Duration::from_millis(2500);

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
        let pid = read_to_string(job.wait_for_file("ready").path("ready")).unwrap();
        succeed(Command::new(Program::new("freeze.c", "").path).args([&pid, "line"]).arg(job.path("go")));
        let daemon = pause_daemon(&mut job);
        sleep(PAUSE);
        assert!(Process::find(pid.parse().unwrap()).unwrap().signal(Signal::CONT));
        sleep(Duration::from_millis(500));
        let early = read_to_string(job.path("log")).unwrap();
        daemon.signal(Signal::CONT);
        assert_eq!([early, job.stop().read("log")], ["", "line\n"], "{how}");
    }
}
