//! A job directory that has been put back in time meets a stamp that it does not know, on any file system.

use super::{OUTDATED, SNAPSHOT, go_on};
use crate::copied_jobs::shell;
use crate::open_bugs::{ONE, after_errand};
use crate::undoing::give_errand;
use regrow_tests::{Job, Program};
use rustix::fs::{XattrFlags, setxattr};
use std::fs;

const PUT_BACK: &str = "rm -r job && mv snapshot job";

/// Afterwards the working directory takes no further stamp as an extended attribute, as on NFS 3.
fn use_up_attributes(job: &Job) {
    let set = |number| setxattr(job.path(""), format!("user.regrow.x{number}"), b"", XattrFlags::empty());
    (0..1000).map(set).take_while(Result::is_ok).for_each(drop);
}

/// A running job may rename a file under the copy's hands. One that has had no archive has no token.
fn take_snapshot(job: &Job) {
    shell(
        job,
        "until cp -a job snapshot; do rm -rf snapshot; done; ln -f job/undo/token snapshot/undo/token || :",
    );
}

/// The job is still running. `series` has a line from before the archive.
fn archived(has_attributes: bool) -> Job {
    let mut job = after_errand(ONE, "echo 0 >series");
    (!has_attributes).then(|| use_up_attributes(&job));
    job.regrow("archive job");
    job.status();
    job
}

#[test]
fn an_old_job_directory_is_refused_where_the_working_directory_takes_no_attribute() {
    let mut job = archived(false);
    job.stop_with_archive();
    shell(&job, &format!("{SNAPSHOT} && cp -a series saved"));
    go_on(&mut job, 1, "echo 1 >>series");
    shell(&job, PUT_BACK);
    job.assert_refuses("resume job --check", OUTDATED);
    shell(&job, "cp -a saved series");
    job.resume("").wait_for_line("done 1");
    assert_eq!(job.stop().read("series"), "0\n1\n");
}

#[test]
fn a_job_directory_from_before_a_later_archive_of_the_same_leg_is_refused() {
    for has_attributes in [true, false] {
        let mut job = archived(has_attributes);
        take_snapshot(&job);
        give_errand(&job, 1, "sleep 0.1; echo 1 >>series");
        job.wait_for_line("done 1").regrow("archive job");
        job.cut_all_power();
        shell(&job, PUT_BACK);
        job.assert_refuses("resume job --check", OUTDATED);
    }
}

#[test]
fn a_job_directory_from_before_the_jobs_end_is_refused() {
    let mut job = archived(true);
    take_snapshot(&job);
    give_errand(&job, 1, "sleep 0.1; echo 1 >>series");
    job.wait_for_line("done 1").tell("stop").end_leg(0);
    shell(&job, PUT_BACK);
    job.assert_refuses("resume job --check", OUTDATED);
}

/// The job directory is put back to before the start that was made ready in it.
fn assert_starts_only_once(job: &mut Job) {
    take_snapshot(job);
    give_errand(job, 0, "sleep 0.1; echo 1 >>series");
    job.start_nodes(1).attach().wait_for_line("done 0").cut_all_power();
    shell(job, PUT_BACK);
    job.start_nodes(1).wait("the daemon to refuse", |job| {
        assert_eq!(fs::read_to_string(job.path("series")).unwrap(), "0\n1\n", "it has started a second time");
        fs::read_to_string(job.path("m0.err")).ok().filter(|log| log.contains("has already run further"))
    });
    job.cut_all_power();
}

#[test]
fn a_job_from_init_starts_only_once_where_the_working_directory_takes_no_attribute() {
    let mut job = Job::init("-n 1 --machines 1", &Program::new("errands.c", ""));
    fs::write(job.path("series"), "0\n").unwrap();
    use_up_attributes(&job);
    assert_starts_only_once(&mut job);
}

#[test]
fn a_leg_that_a_resume_has_only_made_ready_starts_only_once_and_is_not_resumed_over_its_own_files() {
    let mut job = Job::run("-n 1 --machines 1", &Program::new("errands.c", ""));
    fs::write(job.path("series"), "0\n").unwrap();
    job.wait_until("the rank", |status| status.state == "running");
    job.stop_with_archive();
    job.regrow("resume job --no-start");
    assert_starts_only_once(&mut job);
    job.assert_refuses("resume job --check", OUTDATED);
}
