//! One-sided calls through failures. `programs/mpi/windows.c` checks the calls themselves.

use regrow_tests::{Job, Program};

fn rounds(way: &str, length: &str) -> Program {
    Program::new("one_sided.c", &format!("{way} {length}"))
}

/// No checkpoint is taken, so every restarted rank serves all of it again.
#[test]
fn a_restarted_target_serves_each_operation_where_it_did_before() {
    let mut job = Job::run("-n 5 --machines 5 --spares 2 --checkpoint-every 1h", &rounds("passive", "100+"));
    job.wait_for_line("done 30%").kill_rank(0).wait_for_recovery();
    job.wait_for_line("done 60%").kill_machines(&["m1", "m2"]).wait_for_recovery();
    job.stop().assert_passed();
}

#[test]
fn locks_and_atomics_survive_a_lost_machine_a_zombie_and_a_resume() {
    let mut job =
        Job::run("-n 7 --machines 5 --spares 2 --checkpoint-every 500ms", &rounds("passive", "100+"));
    job.wait_for_checkpoints(1).kill_machines(&["m0"]).wait_for_recovery();
    job.wait_for_checkpoints(1).pause_machine("m3").wait_for_recovery();
    job.resume_machines().stop_with_archive();
    job.resume("--machines 5").wait_for_checkpoints(1).kill_rank(2).wait_for_recovery();
    job.stop().with_whole_output().assert_passed();
}

#[test]
fn one_sided_calls_survive_amid_other_calls_while_answers_fill_the_sender_logs() {
    let mut job = Job::run("-n 5 --machines 5 --spares 2 --log-memory 8MiB", &rounds("mixed", "100+"));
    job.wait_for_checkpoints(1).kill_rank(1).wait_for_recovery();
    job.wait_for_checkpoints(1).kill_machines(&["m2", "m4"]).wait_for_recovery();
    job.stop().assert_passed();
}

#[test]
fn reals_that_are_accumulated_in_active_epochs_keep_their_bits_through_failures() {
    let mut job =
        Job::run("-n 6 --machines 5 --spares 1 --checkpoint-every 500ms", &rounds("active", "100+"));
    job.wait_for_checkpoints(1).kill_machines(&["m1"]).wait_for_recovery();
    job.stop_with_archive();
    job.resume("").wait_for_checkpoints(1).kill_rank(0).wait_for_recovery();
    let outcome = job.stop().with_whole_output();
    let undisturbed = rounds("active", &outcome.held_for().to_string());
    let undisturbed = Job::run("-n 6 --protection off", &undisturbed).finish().stdout;
    let result = |stdout: &str| stdout.lines().find(|line| line.starts_with("RESULT")).unwrap().to_owned();
    assert_eq!(result(&outcome.stdout), result(&undisturbed));
}

/// So many ranks are locked only as they are needed.
#[test]
fn locks_and_atomics_work_in_a_large_window_with_protection_off() {
    Job::run("-n 18 --protection off", &rounds("passive", "20")).finish().assert_passed();
}

#[test]
fn readers_that_lock_all_ranks_do_not_deadlock_with_writers() {
    Job::run("-n 12", &rounds("readers", "500")).finish().assert_passed();
}

#[test]
fn a_window_that_nobody_uses_holds_no_send() {
    let outcome = Job::run("-n 4 --machines 5", &rounds("idle", "2000")).finish();
    outcome.assert_passed();
    for rank in &outcome.status.ranks {
        assert_eq!(["poll", "choice", "delivery"].map(|reason| rank.lateness.held_sends[reason]), [0; 3]);
    }
}
