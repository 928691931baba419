//! A script that does more than wait while its program runs. The image that the rank has of it is then out of date.

use crate::starts::with_script;
use regrow_tests::{Job, Outcome, Process, succeed};
use rustix::process::Signal;
use std::process::Command;

const RARELY: &str = "-n 1 --machines 1 --checkpoint-every 1h";
const OUTDATED: &str = "its script had begun to act on a signal, or beside the program";

/// Each leaves `asked` in the file `result` if it has had the signal.
const TRAPS: [&str; 4] = [
    r#"trap 'wait $!; echo asked >result; exit' USR1; "$@" & wait $!"#,
    r#"trap 'state=asked' USR1; "$@" & wait $!; wait $!; echo $state >result"#,
    r#"trap 'echo asked >result' USR1; "$@"; true"#,
    r#"exec python3 -c 'if True:
        import signal, subprocess, sys
        states = []
        signal.signal(signal.SIGUSR1, lambda *_: states.append("asked"))
        subprocess.call(sys.argv[1:], close_fds=False)
        print(*states, file=open("result", "w"))' "$@""#,
];

const THREAD: &str = r#"exec python3 -c 'if True:
    import os, resource, subprocess, sys, threading, time
    def note():
        while resource.getrlimit(resource.RLIMIT_MSGQUEUE)[0] != 7:
            if not threading.main_thread().is_alive(): return print("still waiting", file=open("log", "a"))
            time.sleep(0.01)
        while not os.path.exists("act"): time.sleep(0.01)
        with open("log", "a") as log: log.write("once\n")
    threading.Thread(target=note).start()
    subprocess.call(sys.argv[1:], close_fds=False)' "$@""#;

fn joined(options: &str, script: &str) -> Job {
    let mut job = with_script(options, script, "plain");
    job.start_nodes(1).attach().tell("go").wait_for_line("joined");
    job
}

fn signal_script(job: &mut Job) -> Process {
    let script = job.process_of(0).parent().and_then(Process::find).unwrap();
    assert!(script.signal(Signal::USR1));
    job.wait_for_file("job/claims/fences/trap-0.0");
    script
}

/// The thread begins to look for its file once the script has been captured.
fn watching() -> Job {
    woken(THREAD)
}

/// A signal would raise the fence by itself, so a change of a limit wakes the thread.
fn woken(script: &str) -> Job {
    let mut job = joined(RARELY, script);
    let script = job.process_of(0).parent().unwrap();
    succeed(Command::new("prlimit").args([&format!("--pid={script}"), "--msgqueue=7"]));
    job
}

/// The thread appends with no look before, which would raise the fence by itself.
fn threaded() -> Job {
    let mut job = woken(&THREAD.replace(r#"not os.path.exists("act")"#, "False"));
    job.wait_for_growth_from("log", 0);
    job
}

#[test]
fn a_failure_between_a_scripts_signal_and_the_next_checkpoint_halts_the_job() {
    for script in TRAPS {
        let mut job = joined(RARELY, script);
        signal_script(&mut job);
        job.wait_for_growth_from("job/claims/fences/trap-0.0", 0).kill_rank(0);
        job.assert_halts(&[OUTDATED]);
    }
}

#[test]
fn a_checkpoint_holds_what_a_script_has_made_of_a_signal() {
    for script in TRAPS {
        let mut job = joined("-n 1 --machines 1 --checkpoint-every 200ms", script);
        let script = signal_script(&mut job);
        // This is where the script leaves its next image.
        let image = format!("/proc/{}/fd/1008", script.pid);
        job.wait("the script to wait again", |_| std::fs::read_link(&image).ok());
        let taken = job.status().ranks[0].checkpoints;
        job.wait_for_checkpoints(taken + 3).kill_rank(0).wait_for_recovery();
        assert_eq!(job.stop().read("result"), "asked\n");
    }
}

#[test]
fn a_failure_does_not_repeat_what_another_thread_of_the_script_has_done() {
    let mut job = threaded();
    job.kill_rank(0);
    assert_eq!(job.assert_halts(&[OUTDATED]).read("log"), "once\n");
}

#[test]
fn a_failure_does_not_lose_what_another_thread_of_the_script_has_only_seen() {
    let mut job = watching();
    job.wait_for_growth_from("job/claims/fences/trap-0.0", 0).kill_rank(0);
    job.assert_halts(&[OUTDATED]);
}

fn resumed_after_its_thread_has_acted() -> Outcome {
    let mut job = threaded();
    job.stop_with_archive();
    job.resume("");
    job.stop_with_doubt("an earlier state of its script")
}

#[test]
fn a_resume_that_may_repeat_what_another_thread_of_the_script_has_done_leaves_a_doubt() {
    resumed_after_its_thread_has_acted();
}

/// A thread that did not give up would keep the job from ending.
#[test]
#[should_panic(expected = "still waiting")]
fn known_issue_a_resume_keeps_what_another_thread_of_the_script_has_done() {
    assert_eq!(resumed_after_its_thread_has_acted().read("log"), "once\n");
}

#[test]
fn the_fence_of_a_signal_holds_on_a_machine_that_has_only_a_copy_of_the_job_directory() {
    let options = "-n 3 --machines 3 --spares 1 -k 2 --checkpoint-every 1h";
    let mut job = with_script(options, r#"trap 'touch asked' USR1; "$@" & wait; wait"#, "plain");
    job.start_node_from_copy("m3").start_nodes(3).attach().tell("go").wait_for_line("joined");
    job.wait_for_checkpoints(1).wait_until("a spare", |status| status.is_up("m3") && status.can_lose > 0);
    assert!(job.process_of(2).parent().and_then(Process::find).unwrap().signal(Signal::USR1));
    job.wait_for_file("asked").kill_machines(&["m2"]).tell("stop");
    job.assert_halts(&["its script had done something that cannot be repeated"]);
}

/// A rank that has been replaced is in the same plight. Lowering a limit stands for a change under a lease that still lasts.
#[test]
fn a_trap_does_not_act_until_the_loggers_have_saved_its_fence() {
    let options = "-n 1 --machines 3 -k 2 --checkpoint-every 1h --failure-timeout 5m";
    let mut job = with_script(options, r#"trap 'ulimit -q 7' USR1; "$@" & wait; wait"#, "plain");
    job.start_nodes(3).attach().tell("go").wait_for_line("joined");
    let status = job.status();
    let loggers = status.machines.iter().filter(|it| status.ranks_on(&it.name).is_empty());
    let loggers = Vec::from_iter(loggers.map(|it| it.pid.and_then(Process::find).unwrap()));
    let script = job.process_of(0).parent().and_then(Process::find).unwrap();
    let has_acted = |_: &mut Job| {
        let limits = std::fs::read_to_string(format!("/proc/{}/limits", script.pid)).unwrap();
        limits.lines().any(|line| line.contains("msgqueue") && line.contains(" 7 "))
    };
    assert!(loggers.iter().all(|it| it.signal(Signal::STOP)));
    job.wait("the loggers to stop", |_| loggers.iter().all(|it| it.is_stopped()).then_some(()));
    assert!(script.signal(Signal::USR1));
    let is_early = job.wait_for_file("job/claims/fences/trap-0.0").comes_within(3, has_acted);
    loggers.iter().for_each(|it| _ = it.signal(Signal::CONT));
    assert!(!is_early, "the trap has acted behind a fence that a successor could miss");
    job.wait("the trap", |job| has_acted(job).then_some(()));
    job.stop();
}

/// Its second thread works out `value`, which the last lines write down.
fn with_thread_for(value: &str) -> Job {
    let script = r#"exec python3 -c 'if True:
        import signal, subprocess, sys, threading, time
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR2])
        values = []
        thread = threading.Thread(target=lambda: values.append(VALUE))
        thread.start()
        subprocess.call(sys.argv[1:], close_fds=False)
        thread.join()
        print(*values, file=open("result", "w"))' "$@""#;
    joined(RARELY, &script.replace("VALUE", value))
}

#[test]
fn a_thread_of_the_script_that_changes_only_memory_catches_up_after_a_failure() {
    let mut job = with_thread_for("sum(time.sleep(0.02) or it for it in range(100))");
    job.kill_rank(0).wait_for_recovery();
    assert_eq!(job.stop().read("result"), "4950\n");
}

#[test]
fn a_failure_does_not_lose_a_signal_that_another_thread_of_the_script_has_taken() {
    let mut job = with_thread_for("signal.sigwait([signal.SIGUSR2])");
    assert!(job.process_of(0).parent().and_then(Process::find).unwrap().signal(Signal::USR2));
    job.wait_for_growth_from("job/claims/fences/trap-0.0", 0).kill_rank(0);
    job.assert_halts(&[OUTDATED]);
}
