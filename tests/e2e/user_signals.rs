//! `SIGUSR1` and `SIGUSR2` to the launcher reach every rank once, whatever fails.

use regrow_tests::{Job, Process, Program};
use rustix::process::Signal;

fn ready(options: &str, way: &str) -> Job {
    let mut job = Job::run(&format!("-n 3 --machines 3 {options}"), &Program::new("user_signals.c", way));
    job.wait_for_line("ready");
    job
}

/// No checkpoint follows a signal, so a restarted rank has to replay it.
const REPLAYING: &str = "-k 2 --spares 1 --checkpoint-every 1h";

#[track_caller]
fn assert_each_rank_had(job: Job, signals: &str) {
    let outcome = job.stop();
    outcome.assert_passed();
    assert_eq!([0, 1, 2].map(|rank| outcome.read(&format!("had-{rank}"))), [signals; 3]);
}

fn signal_and_fail(way: &str) {
    let mut job = ready(REPLAYING, way);
    job.signal_launcher(Signal::USR1).wait_for_line("had 3 0");
    job.kill_machines(&["m1"]).signal_launcher(Signal::USR2).wait_for_line("had 3 3");
    job.kill_rank(0).wait_for_recovery();
    job.kill_rank(1).wait_for_recovery();
    assert_each_rank_had(job, "12");
}

#[test]
fn signals_before_and_during_a_recovery_take_effect_once_and_at_the_same_point_in_replay() {
    signal_and_fail("rounds");
}

#[test]
fn signals_to_a_program_that_has_had_threads_survive_failures() {
    signal_and_fail("threads");
}

#[test]
fn a_signal_to_a_rank_that_waits_for_a_message_is_handled_there_and_survives_failures() {
    signal_and_fail("receiving");
}

#[test]
fn a_signal_that_ends_a_loop_of_sleeps_ends_it_after_as_many_in_replay() {
    signal_and_fail("sleeping");
}

#[test]
fn a_rank_that_only_computes_gets_its_signal_and_then_a_checkpoint_that_holds_it() {
    let mut job = ready(REPLAYING, "computing");
    job.signal_launcher(Signal::USR1).wait_for_line("had 3 0").wait_for_checkpoints(1);
    job.kill_rank(1).wait_for_recovery();
    job.signal_launcher(Signal::USR2).wait_for_line("had 3 3");
    assert_each_rank_had(job, "2");
}

#[test]
fn a_resume_repeats_no_signal_and_passes_on_new_ones() {
    let mut job = ready(REPLAYING, "rounds");
    job.signal_launcher(Signal::USR1).wait_for_line("had 3 0").stop_with_archive();
    job.resume("").status();
    job.signal_launcher(Signal::USR1).wait_for_line("had 6 0");
    assert_each_rank_had(job, "11");
}

#[test]
fn a_signal_to_a_daemon_reaches_all_ranks_also_with_protection_off() {
    let mut job = ready("--protection off", "rounds");
    let daemon = job.status().machine("m2").unwrap().pid.and_then(Process::find).unwrap();
    assert!(daemon.signal(Signal::USR2));
    job.wait_for_line("had 0 3");
    assert_each_rank_had(job, "2");
}

#[test]
fn a_signal_that_the_program_does_not_handle_ends_the_job_with_no_restart() {
    let mut job = ready(REPLAYING, "unhandled");
    job.signal_launcher(Signal::USR1);
    let outcome = job.finish_with(128 + Signal::USR1.as_raw());
    assert!(outcome.status.ranks.iter().all(|rank| rank.incarnation == 0));
}
