//! What a rank reaches by a name that it gets late is still followed.

use regrow_tests::{Job, Program};

fn killed(program: Program) -> Job {
    let mut job = Job::run("-n 2 --machines 5 --checkpoint-every 1h", &program);
    job.wait_for_line("under way").kill_rank(1);
    job
}

#[test]
fn what_is_printed_through_dev_stdout_reaches_the_log_of_tee_once() {
    let mut job = killed(Program::new("late_names.c", "stdout").through("tee.sh"));
    job.wait_for_recovery();
    assert_eq!(job.stop().read("log").matches("by name\n").count(), 1);
}

#[test]
fn a_mapping_that_is_older_than_its_files_name_is_replayed() {
    for way in ["read", "private"] {
        let mut job = killed(Program::new("late_names.c", way));
        job.wait_for_recovery();
        job.stop().assert_passed();
    }
}

#[test]
fn a_writable_mapping_that_is_older_than_its_files_name_halts_a_replay() {
    let mut job = killed(Program::new("late_names.c", "write"));
    job.tell("stop");
    job.assert_halts(&["linked through a shared mapping"]);
}
