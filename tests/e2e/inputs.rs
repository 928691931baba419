//! A file that the job only reads is known by its contents.

mod mappings;

use regrow_tests::{Job, Program};
use std::fs;
use std::os::unix::fs::FileExt;
use std::time::SystemTime;

const SMALL: usize = 1000;
const LARGE: usize = 9 << 20;
const WAYS: [(&str, usize); 5] =
    [("read", SMALL), ("read", LARGE), ("writable", LARGE), ("locked", LARGE), ("mapped", LARGE)];

fn reading(how: &str, len: usize) -> Job {
    let mut job = Job::run("-n 1 --machines 5 --checkpoint-every 1h", &Program::new("inputs.c", how));
    fs::write(job.wait_for_line("awaiting go").path("input"), vec![1; len]).unwrap();
    job.tell("go").wait_for_line("awaiting stop");
    job
}

/// Puts another file in its place, which has this byte in the middle, and the same size and time.
fn stage_again(job: &Job, middle: u8) {
    let (path, old) = (job.path("input"), fs::metadata(job.path("input")).unwrap());
    fs::remove_file(&path).and_then(|()| fs::write(&path, vec![1; old.len() as usize])).unwrap();
    let file = fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&[middle], old.len() / 2).and_then(|()| file.set_modified(old.modified()?)).unwrap();
}

fn touch(job: &Job) {
    fs::File::open(job.path("input")).and_then(|file| file.set_modified(SystemTime::now())).unwrap();
}

const HARMLESS: [fn(&Job); 2] = [touch, |job| stage_again(job, 1)];

fn assert_adds_up(job: Job, how: &str, len: usize) {
    assert!(job.stop().stdout.contains(&format!("sum {len}\n")), "{how}");
}

#[test]
fn an_input_may_be_touched_or_staged_again_before_a_failure() {
    for ((how, len), change) in WAYS.into_iter().flat_map(|way| HARMLESS.map(|change| (way, change))) {
        let mut job = reading(how, len);
        change(&job);
        job.kill_rank(0);
        assert_adds_up(job, how, len);
    }
}

#[test]
fn an_input_may_be_touched_or_staged_again_between_a_stop_and_a_resume() {
    for ((how, len), change) in WAYS.into_iter().flat_map(|way| HARMLESS.map(|change| (way, change))) {
        let mut job = reading(how, len);
        job.stop_with_archive();
        change(&job);
        let (code, stderr) = job.command("resume job --check");
        assert_eq!(code, 0, "{how}: {stderr}");
        job.resume("").wait_for_recovery();
        assert_adds_up(job, how, len);
    }
}

#[test]
fn a_job_whose_input_has_been_staged_again_can_be_stopped_and_resumed() {
    for (how, len) in WAYS {
        let mut job = reading(how, len);
        stage_again(&job, 1);
        job.stop_with_archive();
        job.resume("").wait_for_recovery();
        assert_adds_up(job, how, len);
    }
}

#[test]
fn a_rank_goes_on_reading_an_input_that_was_replaced_before_its_checkpoint() {
    for len in [SMALL, LARGE] {
        let mut job = reading("read", len);
        stage_again(&job, 2);
        for _ in 0..2 {
            job.regrow("archive job");
            job.kill_rank(0).wait_for_recovery();
        }
        assert_adds_up(job, "read", len);
    }
}

#[test]
fn a_copy_that_differs_in_one_byte_halts_the_job_after_a_failure() {
    for (how, len) in WAYS {
        let mut job = reading(how, len);
        stage_again(&job, 2);
        job.kill_rank(0).tell("stop");
        job.assert_halts(&["/input"]);
    }
}

#[test]
fn the_check_of_a_resume_fails_until_an_input_is_as_it_was() {
    let mut job = reading("read", LARGE);
    job.stop_with_archive();
    stage_again(&job, 2);
    job.assert_refuses("resume job --check", "/input, which is gone, or is not known to hold what it did");
    stage_again(&job, 1);
    fs::rename(job.path("input"), job.path("aside")).unwrap();
    job.assert_refuses("resume job --check", "/input, which is gone");
    fs::rename(job.path("aside"), job.path("input")).unwrap();
    assert_eq!(job.command("resume job --check").0, 0);
    job.resume("").wait_for_recovery();
    assert_adds_up(job, "read", LARGE);
}

#[test]
fn the_check_of_a_resume_fails_if_an_open_file_that_the_rank_has_written_has_been_replaced() {
    let mut job = reading("updated", SMALL);
    job.stop_with_archive();
    assert_eq!(job.command("resume job --check").0, 0);
    stage_again(&job, 1);
    job.assert_refuses("resume job --check", "/input, which is gone");
}

#[test]
fn a_file_that_the_rank_has_written_is_not_taken_for_a_copy_of_its_old_self() {
    let mut job = reading("updated", SMALL);
    stage_again(&job, 1);
    job.kill_rank(0).tell("stop");
    job.assert_halts(&["/input", "deleted or replaced"]);
}

#[test]
fn a_resume_names_the_inputs_that_others_have_edited_since_the_ranks_read_them() {
    let home = tempfile::tempdir().unwrap();
    let paths = ["counter", "pointer", "early", "late", "staged"].map(|name| home.path().join(name));
    paths.iter().for_each(|path| fs::write(path, "1").unwrap());
    let names = paths.each_ref().map(|path| path.canonicalize().unwrap().display().to_string());
    let mut job = Job::run("-n 1 --machines 5", &Program::new("settings.c", &names.join(" ")));
    job.wait_for_line("awaiting stop");
    fs::write(&paths[2], "3").unwrap();
    job.stop_with_archive();
    fs::write(&paths[3], "").unwrap();
    fs::remove_file(&paths[4]).and_then(|()| fs::write(&paths[4], "1")).unwrap();
    let words = format!("regrow: {}, {} have changed since the ranks read them", names[3], names[2]);
    let (code, stderr) = job.command("resume job --check");
    assert!(code == 0 && stderr.contains(&words), "{stderr}");
    job.resume("").wait_for_recovery();
    assert!(job.stop().stderr.contains(&words));
}
