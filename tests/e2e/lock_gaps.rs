//! A process outside the job takes a lock while the rank or the script that held it has no process.

use regrow_tests::{Job, Program};
use std::fs;
use std::time::Duration;

fn guarded(options: &str) -> Job {
    let program = Program::new("inputs.c", "read").through("guarded.sh");
    let mut job = Job::run(&format!("-n 1 --machines 5 --checkpoint-every 1h {options}"), &program);
    fs::write(job.wait_for_line("awaiting go").path("input"), "1").unwrap();
    job.tell("go").wait_for_line("awaiting stop");
    job
}

fn update_from_outside(job: &mut Job) {
    let lock = fs::File::open(job.path("lock")).unwrap();
    job.wait("the lock", |_| lock.try_lock().ok());
    fs::write(job.path("count"), "o").unwrap();
}

#[test]
fn a_script_that_overwrites_what_an_outsider_wrote_during_a_stop_leaves_a_doubt() {
    let mut job = guarded("");
    job.stop_with_archive();
    update_from_outside(&mut job);
    job.resume("");
    job.stop_with_doubt("/count, and a process that is no rank has changed that since");
}

#[test]
fn a_script_does_not_overwrite_what_an_outsider_wrote_during_a_recovery() {
    let mut job = guarded("");
    // No check can tell who had the lock, so this stands for an outsider that had.
    std::thread::sleep(Duration::from_millis(20));
    fs::write(job.pause_rank(0).path("count"), "o").unwrap();
    job.kill_rank(0).tell("stop");
    assert_eq!(job.assert_halts(&["holding a lock on", "/count", "no rank"]).read("count"), "o");
}

#[test]
fn a_script_does_not_overwrite_an_old_file_that_an_outsider_moved_in_during_a_recovery() {
    let mut job = guarded("");
    fs::write(job.path("draft"), "o").unwrap();
    fs::File::open(job.path("draft")).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    std::thread::sleep(Duration::from_millis(20));
    fs::rename(job.pause_rank(0).path("draft"), job.path("count")).unwrap();
    job.kill_rank(0).tell("stop");
    assert_eq!(job.assert_halts(&["holding a lock on", "/count", "no rank"]).read("count"), "o");
}

#[test]
fn a_lock_that_only_the_script_had_leaves_a_doubt_after_a_resume() {
    let mut job = guarded("--env ALONE=1");
    job.stop_with_archive();
    update_from_outside(&mut job);
    job.resume("");
    job.stop_with_doubt("/lock was free while that had no process");
}

#[test]
fn an_outsider_that_waits_for_the_lock_of_a_restored_script_gets_it_only_at_the_end() {
    let mut job = guarded("");
    job.stop_with_archive();
    let lock = fs::File::open(job.resume("").path("lock")).unwrap();
    job.wait("the rank to have its lock again", |_| lock.try_lock().map(|()| lock.unlock()).err());
    let count = job.path("count");
    let outsider = std::thread::spawn(move || lock.lock().and_then(|()| fs::read_to_string(count)));
    let _outcome = job.stop();
    assert_eq!(outsider.join().unwrap().unwrap(), "s\n");
}

#[test]
fn a_locked_file_that_is_changed_during_a_stop_leaves_a_doubt() {
    let mut job = Job::run("-n 1", &Program::new("loose_ends.c", "range"));
    job.wait_for_file("ready").stop_with_archive();
    fs::write(job.path("records"), "other").unwrap();
    job.resume("");
    job.stop_with_doubt("/records, which was free while the job was stopped");
}

/// One is captured before the others have stopped writing.
#[test]
fn ranks_that_write_beside_each_others_locked_ranges_are_resumed_with_no_doubt() {
    let mut job = Job::run("-n 3 --machines 5", &Program::new("locked_ranges.c", ""));
    let wait_for_each = |job: &mut Job| {
        let read = |job: &mut Job| fs::read(job.path("records")).ok().filter(|it| it.len() == 24);
        let before = job.wait("all ranges", read);
        let have_changed = |now: &Vec<u8>| now.chunks(8).zip(before.chunks(8)).all(|(now, then)| now != then);
        job.wait("each rank to write", |job| read(job).filter(have_changed));
    };
    for _ in 0..2 {
        wait_for_each(&mut job);
        job.stop_with_archive();
        job.resume("");
    }
    wait_for_each(&mut job);
    job.stop().assert_passed();
}

#[test]
#[should_panic(expected = "the outsider's update is lost")]
fn known_issue_a_script_does_not_overwrite_an_outsiders_update_that_has_an_old_time() {
    let mut job = guarded("");
    job.stop_with_archive();
    update_from_outside(&mut job);
    fs::File::open(job.path("count")).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    job.resume("");
    let outcome = job.stop_with_doubt("/count, and a process that is no rank has changed that since");
    assert!(outcome.read("count").contains('o'), "the outsider's update is lost");
}
