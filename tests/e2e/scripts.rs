//! What a script around the program does to files is done once, or the job halts.

use regrow_tests::{Job, Program};

const FROM_THE_START: &str = "-n 1 --checkpoint-every 1h";

fn through(script: &str, options: &str) -> Job {
    let mut job = Job::run(options, &Program::new("limits.c", "hold").through(script));
    job.wait_for_line("under way");
    job
}

#[test]
fn a_script_that_changes_nothing_the_second_time_runs_again_and_ends_once() {
    let mut job = through("harmless.sh", FROM_THE_START);
    job.kill_rank(0).wait_for_recovery();
    assert_eq!(job.stop().read("afterwards"), "ended with 0\n");
}

#[test]
fn a_script_is_stopped_before_it_deletes_what_has_been_written_since() {
    let mut job = through("tidy.sh", FROM_THE_START);
    job.tell("result").kill_rank(0);
    assert!(job.assert_halts(&["`rm` was about to delete result"]).file("result").exists());
}

#[test]
fn a_filter_is_stopped_before_it_appends_a_second_time() {
    let mut job = through("tee.sh", FROM_THE_START);
    job.wait_for_growth_from("log", 0).kill_rank(0);
    assert_eq!(job.assert_halts(&["`tee` was about to append to", "/log"]).read("log"), "under way\n");
}

#[test]
fn a_script_that_is_lost_in_a_restore_halts_the_job() {
    let mut job = through("afterwards.sh", "-n 1 --checkpoint-every 1s");
    job.wait_for_checkpoints(1).kill_rank(0);
    job.assert_halts(&["restored without the script"]);
}
