//! Expected failures that share no set-up with the tests of another module.

use crate::undoing::give_errand;
use regrow_tests::{Job, Program};
use std::fs;

pub const ONE: &str = "-n 1 --checkpoint-every 1h";

pub fn after_errand(options: &str, errand: &str) -> Job {
    let mut job = Job::run(options, &Program::new("errands.c", ""));
    give_errand(&job, 0, errand);
    job.wait_for_line("done 0");
    job
}

/// Its archive was made between the two errands.
pub fn crashed_after(archived: &str, later: &str, meanwhile: impl FnOnce(&Job)) -> Job {
    let mut job = after_errand(ONE, archived);
    job.stop_with_archive();
    meanwhile(&job);
    give_errand(&job, 1, later);
    job.resume("").wait_for_line("done 1").cut_all_power();
    job
}

#[test]
#[should_panic(expected = "the job waits for the stopped rank")]
fn known_issue_a_rank_that_stays_stopped_is_restarted() {
    let mut job = Job::run("-n 2 --machines 5 --wait-for-machines 20s", &Program::new("prefetching.c", ""));
    job.wait_for_line("ready").pause_rank(0).give_cores_back();
    let is_restarted = job.comes_within(30, |job| job.status().ranks[0].incarnation > 0);
    assert!(is_restarted, "the job waits for the stopped rank");
}

#[test]
fn a_long_stop_of_a_rank_that_could_not_be_replayed_costs_only_time() {
    let mut job = Job::run("-n 1 --wait-for-machines 20s", &Program::new("unrecorded_line.c", ""));
    job.wait_for_line("drawn").pause_rank(0).give_cores_back();
    job.comes_within(30, |job| job.has_ended());
    job.resume_rank(0);
    job.stop().assert_passed();
}

#[test]
#[should_panic(expected = "the job ran ./sbatch, whose changes to files cannot be seen")]
fn known_issue_a_job_that_has_submitted_another_since_its_archive_can_be_resumed() {
    let (code, stderr) =
        crashed_after("cp /bin/true sbatch", "./sbatch", |_| ()).command("resume job --check");
    assert_eq!(code, 0, "{stderr}");
}

#[test]
#[should_panic(expected = "which is gone")]
fn known_issue_a_job_goes_on_though_a_temporary_file_that_it_had_open_went_with_its_allocation() {
    let node = tempfile::tempdir().unwrap();
    let mut job = Job::init(
        &format!("{ONE} --machines 1 --env TMPDIR={}", node.path().display()),
        &Program::new("copied.c", "own"),
    );
    std::os::unix::fs::symlink(node.path(), job.path("out")).unwrap();
    job.start_nodes(1).attach().wait_for_file("out/log0").stop_with_archive();
    drop(node);
    job.regrow("resume job --check");
}

#[test]
#[should_panic(expected = "has ended for its link")]
fn known_issue_a_job_goes_on_after_an_absolute_link_in_its_path_is_pointed_at_another_run() {
    let job = Job::init("-n 1", &Program::new("errands.c", ""));
    let regrow = regrow_tests::staged_build().join("bin/regrow");
    let (regrow, program) = (regrow.display(), Program::new("errands.c", "").path);
    let (run, program) = ("--job $PWD/current/job --cwd $PWD/current -n 1", program.display());
    let await_line = |line| format!("until grep -qs '{line}' log || ! kill -0 $!; do sleep 0.1; done");
    let lines = [
        "mkdir first next && ln -s $PWD/first current && echo true >first/errand.0 && touch next/stop || exit",
        &format!("{regrow} run {run} -- {program} >log 2>&1 & {}", await_line("done 0")),
        &format!("ln -sfn $PWD/next current && {regrow} run {run} -- {program} || exit"),
        "echo 'touch stop' >draft; mv draft first/errand.1; wait $!; echo exit $? >>log",
    ];
    crate::copied_jobs::shell(&job, &lines.join("\n"));
    let log = fs::read_to_string(job.path("log")).unwrap();
    assert!(log.contains("done 0"), "{log}");
    assert!(log.ends_with("exit 0\n"), "the job has ended for its link: {log}");
}
