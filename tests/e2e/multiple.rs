//! Under `MPI_THREAD_MULTIPLE` a thread that waits lets others in, and replay follows the order in which they came.

use regrow_tests::{Job, Outcome, Program, User, output_of, repository, staged_build};
use std::process::Command;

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

/// mpi4py asks for an attribute under a lock of its own in each collective.
#[test]
fn python_threads_that_exchange_objects_at_once_survive_failures() {
    let user = User::with_regrow();
    let script = user.copy(&repository().join("tests/programs/multiple.py"));
    let program =
        Program { path: user.install_python().join("bin/python"), args: script.display().to_string() };
    let mut job = user.run("-n 3 --machines 5 --checkpoint-every 1s", &program, &[]);
    job.wait_for_line("step 30 ").kill_rank(0).wait_for_recovery();
    job.wait_for_line("step 60 ").kill_machines(&["m1"]).wait_for_recovery();
    job.stop();
}

#[test]
fn a_rank_whose_thread_has_aborted_is_replayed_alone_to_the_same_point() {
    let outcome = Job::run("-n 3 --machines 5", &Program::new("multiple.c", "aborting")).finish_with(3);
    let said = outcome.stdout.lines().find(|line| line.starts_with("thread 2 has ")).unwrap();
    let mut replay = Command::new(staged_build().join("bin/regrow"));
    let replayed = output_of(replay.arg("replay").arg(outcome.file("job/bundles/1")));
    assert!(
        replayed.status.code() == Some(3) && String::from_utf8_lossy(&replayed.stdout).contains(said),
        "{replayed:?}"
    );
}

#[test]
fn a_replay_in_which_a_mutex_lets_another_thread_call_first_halts() {
    let mut job = Job::run("-n 1 --checkpoint-every 1h", &Program::new("multiple.c", "guarded"));
    job.wait_for_line("step 1 ").kill_rank(0);
    let stderr = job.finish_with(70).stderr;
    assert!(stderr.contains("its threads did not call MPI and use files in the same order"), "{stderr}");
}
