//! A job that runs on after its archive, loses all power and is resumed ends with the files of an undisturbed one.

use regrow_tests::{Job, Outcome, Program};
use std::fs;

const FOUR: &str = "-n 4 --machines 5";
const ARCHIVING: &str = "-n 6 --machines 6 --spares 1 --checkpoint-every 1s --archive-every 2s";
const RESUMED: &str = "going on from the archive";
const REFERENCE: &str = "-n 6 --protection off";

fn rotation() -> Program {
    Program::new("rotation.c", "").through("tally.sh")
}

/// Its only archive is from before it changed anything, and one of its ranks has ended since.
fn rotated(mut job: Job) -> Job {
    job.wait_for_line("ready").stop_with_archive();
    job.resume("").tell("go").wait_for_file("out/ended");
    job
}

fn assert_rotation_is_right(outcome: &Outcome) {
    let mut reference = Job::run("-n 4 --protection off", &rotation());
    reference.tell("go");
    outcome.assert_same_files_under_out_as(&reference.stop());
}

#[test]
fn every_kind_of_change_by_a_rank_a_child_or_a_script_is_taken_back() {
    let mut job = rotated(Job::run(FOUR, &rotation()));
    job.cut_all_power().resume("").wait_for_warning(RESUMED).wait_for_file("out/ended");
    job.cut_all_power().resume_after_reboot();
    let outcome = job.stop();
    assert!(outcome.stderr.contains("put back as at the archive: out/0/"), "{}", outcome.stderr);
    assert!(!outcome.stderr.contains("after the archive the job"), "{}", outcome.stderr);
    assert_rotation_is_right(&outcome);
    assert!(!outcome.file("job/undo/1").exists(), "a finished job keeps what it has deleted");
}

#[test]
fn so_it_is_on_another_file_system_than_the_job_directorys() {
    let apart = tempfile::tempdir_in("/dev/shm").unwrap();
    let mut job = Job::init(FOUR, &rotation());
    std::os::unix::fs::symlink(apart.path(), job.path("out")).unwrap();
    job.start_nodes(5).attach();
    let mut job = rotated(job);
    job.cut_all_power().resume("");
    assert_rotation_is_right(&job.stop());
}

#[test]
fn a_file_that_somebody_has_replaced_is_refused_and_a_program_that_cannot_be_watched_is_too() {
    let mut job = rotated(Job::run(FOUR, &rotation()));
    let (finished, saved) = (job.path("out/2/finished"), job.cut_all_power().path("saved"));
    fs::rename(&finished, &saved).unwrap();
    fs::write(&finished, "mine").unwrap();
    job.assert_refuses("resume job", "out/2/finished was changed by the job");
    assert_eq!(fs::read(&finished).unwrap(), b"mine");

    fs::rename(job.path("out/ended"), job.path("ended")).unwrap();
    fs::rename(&saved, &finished).unwrap();
    job.tell("unseen").resume("").wait_for_warning(RESUMED).wait_for_file("out/ended");
    let unseen = "/true, whose changes to files cannot be seen";
    job.cut_all_power().assert_refuses("resume job --check", unseen).assert_refuses("resume job", unseen);
    assert!(job.path("out/ended").exists(), "a refusal has taken something back");
    job.resume("--accept-wrong-files").wait_for_warning(unseen);
    assert_rotation_is_right(&job.stop());
}

#[test]
fn what_stdio_writes_survives_kills_power_cuts_and_damage_to_the_newest_archive() {
    let mut job = Job::run(ARCHIVING, &Program::new("files.c", "0"));
    for seed in 0..2 {
        job.wait_for_archive();
        job.kill_at_random(2, seed).wait_for_growth("out/0/appended").cut_all_power();
        if let [_, .., newest] = &job.archives()[..] {
            fs::write(newest.join("0"), "damaged").unwrap();
        }
        job.resume("").wait_for_warning(RESUMED);
    }
    let outcome = job.stop();
    let program = Program::new("files.c", &outcome.rounds().to_string());
    outcome.assert_same_files_under_out_as(&Job::run(REFERENCE, &program).finish());
}

#[test]
fn netcdf_data_is_identical_after_power_cuts() {
    let coast = |length: &str| Program::coast(&format!("--cells 64 --history out {length}"));
    let mut job = Job::run(ARCHIVING, &coast("--until stop"));
    for _ in 0..2 {
        job.wait_for_file("out/restart.nc").wait_for_archive();
        job.cut_all_power().resume("").wait_for_warning(RESUMED);
    }
    let outcome = job.stop();
    let tides = outcome.regrow("attach job").lines().filter(|line| line.starts_with("hour")).count() / 12;
    let reference = Job::run("-n 1 --protection off", &coast(&format!("--tides {tides}")));
    outcome.assert_same_files_under_out_as(&reference.finish());
}
