//! Jobs that do not succeed end with the documented code, say why, and leave nothing running.

use regrow_tests::{Job, Outcome, Program};
use std::time::{Duration, Instant};

const SIGSEGV: i32 = 11;
const SIGTERM: i32 = 15;
const HALTED: i32 = 70;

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

#[test]
fn an_abort_waits_for_the_daemons_own_signal_and_its_job_can_be_resumed() {
    let mut job = Job::run("-n 5 --machines 5 --archive-every 1s", &Program::new("shutdown.c", "abort 0 0"));
    job.wait_for_line("ready").wait_for_archive();
    let signalled = Instant::now();
    job.terminate_rank(2).end_leg(0);
    assert!(signalled.elapsed() >= Duration::from_secs(1));
    let outcome = job.resume("").tell("stop").end_leg(0);
    assert_eq!(outcome[0].matches("done").count(), 5, "{outcome:?}");
    assert_eq!(job.command("resume --check job").0, 3);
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
