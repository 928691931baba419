//! Jobs that do not succeed end with the documented code, say why, and leave nothing running.

use regrow_tests::{Job, Outcome, Process, Program, succeed};
use rustix::process::Signal;
use std::process::Command;
use std::time::{Duration, Instant};

const SIGSEGV: i32 = 11;
const SIGTERM: i32 = 15;
const HALTED: i32 = 70;
/// How long a handler of SIGTERM is held back.
const HANDLER_WAITS: Duration = Duration::from_secs(2);

fn ending(how: &str, code: i32) -> Outcome {
    let outcome = Job::run("-n 5 --machines 5", &Program::new("endings.c", how)).finish_with(code);
    assert_eq!(outcome.stdout, "last words\n");
    outcome
}

fn assert_none_restarted(outcome: &Outcome) {
    assert!(outcome.status.ranks.iter().all(|rank| rank.incarnation == 0), "{:?}", outcome.status);
}

#[test]
fn the_code_is_that_of_the_lowest_failing_rank() {
    assert_none_restarted(&ending("codes", 12));
}

#[test]
fn mpi_abort_ends_the_job_with_its_code() {
    assert_none_restarted(&ending("abort", 42));
}

#[test]
fn a_handler_or_a_second_thread_can_abort_while_the_rank_waits() {
    for how in ["alarm", "crash", "thread", "reading"] {
        let outcome = Job::run("-n 2 --machines 5", &Program::new("watchdogs.c", how)).finish_with(7);
        assert!(outcome.stderr.contains("aborted the job with code 7"), "{how}: {}", outcome.stderr);
        // A newer C library waits for the stream that is being read, and the rank then ends without flushing.
        assert!(outcome.stdout.starts_with("last words") || how == "reading", "{how}: {}", outcome.stdout);
        assert_none_restarted(&outcome);
    }
}

#[test]
fn an_abort_while_a_command_runs_loses_no_output() {
    let outcome = Job::run("-n 2 --machines 5", &Program::new("watchdogs.c", "command")).finish_with(7);
    assert!(outcome.stdout.starts_with("last words"), "{}", outcome.stdout);
    assert!(outcome.stderr.contains("it hangs"), "{}", outcome.stderr);
}

#[test]
fn the_rest_of_a_script_runs_after_such_an_abort_as_after_any_other() {
    let program = Program::new("watchdogs.c", "crash").through("slow_end.sh");
    let outcome = Job::run("-n 2 --machines 5", &program).finish_with(7);
    assert!(outcome.stdout.contains("ended with 7"), "{}", outcome.stdout);
}

#[test]
fn a_handler_that_has_interrupted_mpi_is_told_the_time() {
    Job::run("-n 2 --machines 5", &Program::new("watchdogs.c", "time")).finish();
}

#[test]
fn a_handler_that_would_wait_for_the_call_that_it_has_interrupted_ends_the_job() {
    let outcome = Job::run("-n 2 --machines 5", &Program::new("watchdogs.c", "finalize")).finish_with(15);
    assert!(outcome.stderr.contains("a signal handler that had interrupted MPI"), "{}", outcome.stderr);
}

#[test]
fn a_crash_that_repeats_ends_the_job_with_its_signal() {
    let outcome = ending("crash", 128 + SIGSEGV);
    assert!(outcome.stderr.contains("rank 2"), "{}", outcome.stderr);
    let fate = ", and did not recover from 1 failure\n";
    assert!(outcome.stderr.contains(fate) && !outcome.stderr.contains("survived"), "{}", outcome.stderr);
    for rank in &outcome.status.ranks {
        assert_eq!(
            rank.incarnation > 0,
            rank.rank == 2,
            "only the rank that crashed is tried again: {rank:?}"
        );
    }
}

#[test]
fn sigterm_to_the_launcher_ends_the_job_everywhere() {
    let mut job = Job::run("-n 5 --machines 5", &Program::new("orphans.c", "1000000000"));
    job.status();
    job.terminate_launcher();
    job.finish_with(128 + SIGTERM);
}

#[test]
fn losing_more_than_the_logs_cover_halts_and_names_what_was_lost() {
    let options = "-n 5 --machines 5 --checkpoint-every 500ms --wait-for-machines 3s";
    let mut job = Job::run(options, &Program::new("orphans.c", "1000000000"));
    let lost = ["m0", "m1", "m2"];
    job.wait_for_checkpoints(1).kill_machines(&lost);
    for name in lost {
        job.wipe_store(name);
    }

    let outcome = job.finish_with(HALTED);
    assert_eq!(outcome.status.state, "halted");
    let (_, report) = outcome.stderr.split_once("halted").expect("stderr says that the job halted");
    assert!(lost.iter().all(|name| report.contains(name)), "{report}");
}

#[test]
fn what_a_handler_exits_with_at_a_shutdown_is_not_the_jobs_code() {
    for (handler, last) in [(0, 3), (1, 0)] {
        let program = Program::new("shutdown.c", &format!("exit {handler} {last}"));
        let mut job = Job::run("-n 5 --machines 5 --spares 1", &program);
        job.wait_for_line("ready").shut_down("m2").wait_for_recovery();
        job.tell("stop");
        let outcome = job.finish_with(last);
        assert!((0..5).all(|rank| outcome.lines_of(rank) == ["done"]), "{}", outcome.stdout);
    }
}

/// A job that is under way, with its rank 2 and that rank's daemon.
fn before_a_shutdown(program: &Program) -> (Job, Process, Process) {
    let mut job = Job::run("-n 5 --machines 5 --spares 1", program);
    let status = job.wait_for_line("ready").status();
    let [rank, daemon] = [status.ranks[2].pid, status.machine("m2").unwrap().pid]
        .map(|pid| pid.and_then(Process::find).unwrap());
    (job, rank, daemon)
}

/// The daemon gets its signal a moment after `process`. False if this computer was too slow for that to be one shutdown.
fn shut_down_slowly(process: Process, daemon: Process) -> bool {
    let signalled = Instant::now();
    assert!(process.signal(Signal::TERM));
    std::thread::sleep(Duration::from_millis(500));
    daemon.signal(Signal::TERM);
    while process.is_alive() && signalled.elapsed() < HANDLER_WAITS {
        std::thread::sleep(Duration::from_millis(10));
    }
    let is_in_time = signalled.elapsed() < HANDLER_WAITS;
    if !is_in_time {
        eprintln!("The shutdown took too long, so this case checks nothing.");
    }
    is_in_time
}

#[test]
fn a_handler_does_nothing_before_the_daemon_has_had_its_signal_too() {
    for how in ["flag 0 0", "print 1 0"] {
        let (mut job, rank, daemon) = before_a_shutdown(&Program::new("shutdown.c", how));
        if shut_down_slowly(rank, daemon) {
            job.tell("stop");
            let outcome = job.finish_with(0);
            assert!((0..5).all(|rank| outcome.lines_of(rank) == ["done"]), "{how}: {}", outcome.stdout);
        }
    }
}

#[test]
fn a_trap_that_would_skip_the_last_lines_does_nothing_before_the_daemon_has_had_its_signal() {
    let (mut job, rank, daemon) =
        before_a_shutdown(&Program::new("shutdown.c", "exit 0 0").through("yielding.sh"));
    let script = rank.parent().and_then(Process::find).unwrap();
    job.tell("stop").wait_for_line(&format!("script {} waits", script.pid));
    if shut_down_slowly(script, daemon) {
        job.tell("go");
        job.wait("the job to end", |job| job.has_ended().then_some(()));
        // Its last lines had begun, so it may also halt.
        if !job.regrow("status job --json").contains(r#""state":"halted""#) {
            assert_eq!(job.finish_with(0).stdout.matches("last line").count(), 5);
        }
    }
}

/// The rank has had its signal, and the job ends before the daemon gets its own.
fn shut_down_too_slowly(how: &str) {
    let (mut job, rank, _) = before_a_shutdown(&Program::new("shutdown.c", how));
    assert!(rank.signal(Signal::TERM));
    job.wait("the job to end", |job| job.has_ended().then_some(()));
    let is_finished = job.regrow("status job --json").contains(r#""state":"finished""#);
    let is_cut_short = job.stdout().contains("cut short");
    drop(job);
    assert!(!(is_finished && is_cut_short), "an unfinished job counts as finished");
}

#[test]
fn a_shutdown_that_reaches_the_daemon_after_a_handler_has_run_does_not_finish_the_job() {
    shut_down_too_slowly("flag 0 0");
}

#[test]
fn a_shutdown_that_the_program_has_taken_without_a_handler_does_not_finish_the_job() {
    ["take 0 0", "read 0 0", "peek 0 0"].into_iter().for_each(shut_down_too_slowly);
}

#[test]
fn a_shutdown_that_a_wrapper_has_passed_on_does_not_finish_the_job() {
    let (job, rank, _) = before_a_shutdown(&Program::new("shutdown.c", "flag 0 0").through("forwarding.sh"));
    assert!(rank.parent().and_then(Process::find).unwrap().signal(Signal::TERM));
    job.assert_halts(&["rank 2 had been sent SIGTERM"]);
}

#[test]
fn a_hangup_or_an_interrupt_that_a_wrapper_has_passed_on_as_sigterm_does_not_finish_the_job() {
    for signal in [Signal::HUP, Signal::INT] {
        let program = Program::new("shutdown.c", "flag 0 0").through("converting.sh");
        let (job, rank, _) = before_a_shutdown(&program);
        assert!(rank.parent().and_then(Process::find).unwrap().signal(signal));
        job.assert_halts(&["rank 2 had been sent SIGTERM"]);
    }
}

/// While bash waits for a command it has a handler of its own, which looks like a trap.
#[test]
fn an_interrupt_that_a_wrapper_has_dropped_halts_nothing() {
    let (job, rank, _) = before_a_shutdown(&Program::new("shutdown.c", "flag 0 0").through("untrapped.sh"));
    assert!(rank.parent().and_then(Process::find).unwrap().signal(Signal::INT));
    job.stop();
}

fn interrupted(how: u32) -> Job {
    let program = Program::new("shutdown.c", &format!("flag {how} 0")).through("heeding.sh");
    let (job, rank, _) = before_a_shutdown(&program);
    assert!(rank.parent().and_then(Process::find).unwrap().signal(Signal::INT));
    job
}

#[test]
fn a_dropped_interrupt_halts_nothing_if_the_wrapper_has_a_trap_for_its_exit() {
    assert_eq!(interrupted(0).stop().read("log"), "done\n".repeat(5));
}

#[test]
fn a_dropped_interrupt_halts_nothing_if_the_wrapper_has_set_a_trap_and_reset_it() {
    assert_eq!(interrupted(5).stop().read("log"), "done\n".repeat(5));
}

/// A known issue. Nothing shows whether a trap has made the script skip its last lines.
#[test]
#[should_panic(expected = "it has halted for a trap that did nothing")]
fn known_issue_an_interrupt_for_which_a_wrapper_has_an_empty_trap_halts_nothing() {
    let mut job = interrupted(4);
    job.tell("stop").wait("the job to end", |job| job.has_ended().then_some(()));
    assert!(!job.has_warned_of("had been sent SIGTERM"), "it has halted for a trap that did nothing");
    job.finish();
}

#[test]
fn an_interrupt_for_which_a_wrapper_skips_its_last_lines_still_halts_the_job() {
    for how in [1, 2, 6] {
        let mut job = interrupted(how);
        job.tell("stop");
        job.assert_halts(&["rank 2 had been sent SIGTERM"]);
    }
}

#[test]
fn an_interrupt_that_a_wrapper_passes_on_under_job_control_halts_the_job() {
    interrupted(3).assert_halts(&["rank 2 had been sent SIGTERM"]);
}

#[test]
fn the_systems_hangup_to_such_a_wrapper_is_a_failure_of_the_rank() {
    let (mut job, rank, _) =
        before_a_shutdown(&Program::new("shutdown.c", "flag 0 0").through("converting.sh"));
    job.expect_restart_of(&[2]);
    let script = rank.parent().unwrap().to_string();
    succeed(
        Command::new(Program::new("as_init.c", "").path).args([script, Signal::HUP.as_raw().to_string()]),
    );
    job.wait("the rank to end", |_| (!rank.is_alive()).then_some(()));
    let outcome = job.stop();
    assert!((0..5).all(|rank| outcome.lines_of(rank) == ["done"]), "{}", outcome.stdout);
}

#[test]
fn the_systems_sigterm_is_a_failure_of_the_rank_however_late_the_daemon_gets_its_own() {
    for how in ["flag 0 0", "take 0 0", "peek 0 0"] {
        let (mut job, rank, _) = before_a_shutdown(&Program::new("shutdown.c", how));
        job.expect_restart_of(&[2]);
        succeed(Command::new(Program::new("as_init.c", "").path).arg(rank.pid.to_string()));
        job.wait("the rank to end", |_| (!rank.is_alive()).then_some(()));
        let outcome = job.stop();
        assert!((0..5).all(|rank| outcome.lines_of(rank) == ["done"]), "{how}: {}", outcome.stdout);
    }
}

#[test]
fn a_rank_that_is_restored_remembers_that_it_has_had_sigterm() {
    let options = "-n 5 --machines 5 --checkpoint-every 500ms";
    let mut job = Job::run(options, &Program::new("shutdown.c", "note 0 0"));
    job.wait_for_line("ready").terminate_rank(2).wait_for_line("rank 2 noted it");
    let before = job.status().ranks[2].checkpoints;
    job.wait_until("a later checkpoint", |status| status.ranks[2].checkpoints > before + 1);
    job.kill_rank(2).wait_for_recovery();
    job.tell("stop");
    job.assert_halts(&["rank 2 had been sent SIGTERM"]);
}

#[test]
fn a_program_that_sends_itself_sigterm_keeps_its_code_and_can_be_resumed_if_it_aborts() {
    let mut job = Job::run("-n 5 --machines 5 --archive-every 1h", &Program::new("shutdown.c", "abort 0 0"));
    job.wait_for_line("ready").stop_with_archive();
    job.resume("").tell("quit").end_leg(0);
    assert_eq!(job.command("resume --check job").0, 0);
    drop(job);
    for how in ["take 0 0", "peek 0 0"] {
        let mut job = Job::run("-n 5 --machines 5", &Program::new("shutdown.c", how));
        job.tell("quit");
        job.finish();
    }
}

#[test]
fn what_a_handler_has_exited_with_is_forgotten_with_its_machine() {
    let (mut job, rank, daemon) = before_a_shutdown(&Program::new("shutdown.c", "exit 0 3"));
    assert!(rank.signal(Signal::TERM));
    job.wait("its exit to be agreed", |job| {
        job.regrow("status job --json").contains(r#""exit":0"#).then_some(())
    });
    assert!(daemon.signal(Signal::TERM));
    job.tell("stop");
    job.finish_with(3);
}

#[test]
fn an_abort_waits_for_the_daemons_own_signal_and_its_job_can_be_resumed() {
    let mut job = Job::run("-n 5 --machines 5 --archive-every 1s", &Program::new("shutdown.c", "abort 0 0"));
    job.wait_for_line("ready").wait_for_archive();
    let signalled = Instant::now();
    job.terminate_rank(2).end_leg(HALTED);
    assert!(signalled.elapsed() >= HANDLER_WAITS + Duration::from_secs(1));
    let outcome = job.resume("").tell("stop").end_leg(0);
    assert_eq!(outcome[0].matches("done").count(), 5, "{outcome:?}");
    assert_eq!(job.command("resume --check job").0, 3);
}

#[test]
fn a_sigterm_that_is_pending_does_not_come_back_after_a_resume() {
    let mut job = Job::run("-n 5 --machines 5", &Program::new("shutdown.c", "block 1 0"));
    job.wait_for_line("ready").terminate_rank(2).stop_with_archive();
    let outcome = job.resume("").tell("stop").end_leg(0);
    assert_eq!(outcome[0].matches("done").count(), 5, "{outcome:?}");
}

#[test]
fn a_forked_child_is_told_the_programs_own_handler() {
    Job::run("-n 1", &Program::new("chained.c", "")).finish().assert_passed();
}

#[test]
fn a_job_leaves_when_another_takes_its_directory() {
    let mut job =
        Job::run("-n 5 --machines 5 --checkpoint-every 500ms", &Program::new("orphans.c", "1000000000"));
    job.wait_for_checkpoints(1).kill_launcher();
    std::fs::rename(job.path("job"), job.path("job.old")).unwrap();
    job.regrow("init job -n 1 --machines 1 -- true");
    job.wait("the old job to leave", |job| {
        job.regrow("status job.old --json").contains("halted").then_some(())
    });
    assert!(job.regrow("status job --json").contains("starting"));
}

#[test]
fn daemons_with_no_console_outlast_a_move_of_their_directory_but_not_its_deletion() {
    let mut job = Job::run("-n 2 --machines 3 -k 2 --wait-for-machines 1s", &Program::new("orphans.c", "0"));
    let daemons = job.wait_for_progress().status().machines;
    job.kill_launcher();
    std::fs::rename(job.path("job"), job.path("moved")).unwrap();
    let has_left =
        |it: &regrow_tests::Machine| !Process::find(it.pid.unwrap()).is_some_and(Process::is_alive);
    assert!(!job.comes_within(6, |_| daemons.iter().any(has_left)), "a daemon has left");
    std::fs::remove_dir_all(job.path("moved")).unwrap();
    job.wait_until_nothing_is_left();
}
