//! A monitor in the background is in the way of no archive. A wrapper's comes back. To go on without a command's is a doubt,
//! unless it is trusted.

use regrow_tests::{Job, Outcome, Program};

const WAYS: [&str; 4] = ["beside", "detached", "inherited", "command"];
const TRUST: &str = "--trust monitor --trust monitored.sh";

fn monitored(options: &str, way: &str) -> Job {
    let mut job =
        Job::run(&format!("-n 1 {options}"), &Program::new("loose_ends.c", way).through("monitored.sh"));
    job.wait_for_file("ready").wait_for_growth("samples");
    job
}

fn assert_script_has_ended_once(outcome: &Outcome, way: &str) {
    assert!(way == "inherited" || outcome.read("log") == "done\n", "{way}");
}

#[test]
fn a_job_whose_command_has_left_a_monitor_is_stopped_and_its_resume_leaves_a_doubt() {
    let mut job = monitored("", "command");
    job.stop_with_archive();
    job.resume("").wait_for_recovery();
    // The monitor is no longer part of the job.
    job.kill_rank(0).wait_for_recovery();
    assert_script_has_ended_once(&job.stop_with_doubt("was resumed without `monitor"), "command");
}

#[test]
fn a_job_with_a_monitor_is_resumed_with_no_doubt() {
    for way in &WAYS[..3] {
        let mut job = monitored("", way);
        job.stop_with_archive();
        job.resume("").wait_for_recovery();
        job.wait_for_growth("samples");
        assert_script_has_ended_once(&job.stop(), way);
    }
}

#[test]
fn a_job_with_a_monitor_writes_archives_and_has_no_doubt_unless_it_is_resumed() {
    for way in WAYS {
        let mut job = monitored("--archive-every 1s", way);
        (way == "command").then(|| job.wait_for_warning("a resume will leave a doubt"));
        job.wait_for_archive();
        assert_script_has_ended_once(&job.stop(), way);
    }
}

#[test]
fn a_monitor_that_appends_to_a_log_is_warned_of_before_any_failure() {
    let mut job = monitored("", WAYS[0]);
    job.wait_for_warning("beside it, which changes files");
    job.stop();
}

#[test]
fn a_job_goes_on_without_a_trusted_monitor_after_a_resume() {
    for way in WAYS {
        let mut job = monitored(TRUST, way);
        job.stop_with_archive();
        job.resume("").status();
        assert_script_has_ended_once(&job.stop(), way);
    }
}

#[test]
fn a_job_goes_on_without_a_trusted_monitor_after_a_failure() {
    for way in WAYS {
        let mut job = monitored(&format!("{TRUST} --checkpoint-every 500ms"), way);
        let count = job.status().ranks[0].checkpoints;
        job.wait_for_checkpoints(count + 2).kill_rank(0).wait_for_recovery();
        assert_script_has_ended_once(&job.stop(), way);
    }
}

#[test]
fn a_failure_beside_a_monitor_that_has_appended_since_the_checkpoint_halts_the_job() {
    for way in WAYS {
        let mut job = monitored("--checkpoint-every 1h", way);
        job.kill_rank(0);
        job.assert_halts(&[if way == "command" {
            "while a child process was running"
        } else {
            "beside the rank"
        }]);
    }
}

#[test]
#[should_panic(expected = "the job has halted for the monitor's log")]
fn known_issue_a_job_survives_a_failure_after_its_monitor_has_appended_to_a_log() {
    let mut job = monitored("--checkpoint-every 1h", WAYS[0]);
    job.kill_rank(0).tell("stop").wait("the job to end", |job| job.has_ended().then_some(()));
    assert!(!job.has_warned_of("since the last checkpoint"), "the job has halted for the monitor's log");
    job.finish();
}

#[test]
#[should_panic(expected = "was resumed without `monitor")]
fn known_issue_a_job_whose_command_has_left_a_monitor_is_resumed_with_no_doubt() {
    let mut job = monitored("", "command");
    job.stop_with_archive();
    job.resume("").wait_for_recovery();
    assert_script_has_ended_once(&job.stop_or_report(), "command");
}
