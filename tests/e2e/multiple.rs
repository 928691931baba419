//! Under `MPI_THREAD_MULTIPLE` a thread that waits lets others in, and replay follows the order in which they came.

use regrow_tests::{Job, Outcome, Program};

/// Once with no checkpoint, and once with many, which are taken while threads wait.
fn broken(how: &str) -> [Outcome; 2] {
    ["1h", "100ms"].map(|interval| {
        let options = format!("-n 3 --machines 5 --checkpoint-every {interval}");
        let mut job = Job::run(&options, &Program::new("multiple.c", how));
        job.wait_for_line("step 10 ").kill_rank(0).kill_rank(1).wait_for_recovery();
        job.wait_for_line("step 30 ").kill_machines(&["m0"]).wait_for_recovery();
        job.stop().with_whole_output()
    })
}

#[test]
fn threads_that_wait_in_mpi_for_each_other_survive_failures() {
    broken("blocking");
}

#[test]
fn threads_that_race_for_messages_and_note_them_in_files_get_each_once_through_failures() {
    for outcome in broken("racing") {
        let logs = (0..12).map(|it| outcome.read(&format!("log.{}.{}", it / 4, it % 4))).collect::<String>();
        let messages = Vec::from_iter(logs.lines().map(|line| line.rsplit_once(' ').unwrap().0));
        assert_eq!(messages.len(), 12 * 6 * outcome.stdout.lines().count());
        assert_eq!(std::collections::BTreeSet::from_iter(&messages).len(), messages.len());
    }
}

#[test]
fn threads_that_share_a_window_and_end_each_others_waits_survive_failures() {
    broken("ending");
}

#[test]
fn a_replay_in_which_a_mutex_lets_another_thread_call_first_halts() {
    let mut job = Job::run("-n 1 --checkpoint-every 1h", &Program::new("multiple.c", "guarded"));
    job.wait_for_line("step 1 ").kill_rank(0);
    let stderr = job.finish_with(70).stderr;
    assert!(stderr.contains("its threads did not call MPI and use files in the same order"), "{stderr}");
}
