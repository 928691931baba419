//! What a rank has open or running when an archive is taken, when it is stopped, and when it exits.

use regrow_tests::{Job, Program};

const ONE: &str = "-n 1 --checkpoint-every 1h";

fn program(what: &str) -> Program {
    Program::new("loose_ends.c", what)
}

#[test]
fn tee_goes_on_logging_after_an_archive() {
    let mut job = Job::run("-n 1 --archive-every 1s", &program("steps").through("tee.sh"));
    job.wait_for_file("ready").wait_for_archive();
    assert_eq!(job.stop().read("log"), "step 1\nstep 2\n");
}

#[test]
fn a_pipe_from_a_child_is_still_recorded_after_an_archive() {
    let mut job = Job::run(ONE, &program("pipe"));
    job.wait_for_file("old").stop_with_archive();
    job.resume("").tell("go").wait_for_file("ready").kill_rank(0);
    assert_eq!(job.stop().stdout, "42\n");
}
