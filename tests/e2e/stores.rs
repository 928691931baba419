//! A rank fails that has read, through a mapping, what no call of the job has written.

use regrow_tests::{Job, Program};
use rustix::mm::{MapFlags, ProtFlags, mmap};
use std::os::unix::fs::FileExt;
use std::path::Path;

fn storing(how: &str) -> Job {
    Job::run("-n 2 --machines 5 --checkpoint-every 1h", &Program::new("stores.c", how))
}

#[test]
fn a_rank_that_reads_anothers_stores_through_a_small_mapping_sees_them_in_replay() {
    let mut job = storing("followed");
    job.wait_for_line("awaiting stop").kill_rank(1).wait_for_recovery();
    assert!(job.stop().stdout.contains("sum 21\n"));
}

#[test]
fn through_any_other_it_halts_the_job() {
    for how in ["large", "private"] {
        let mut job = storing(how);
        job.wait_for_line("awaiting stop").kill_rank(1).tell("stop");
        job.assert_halts(&["/box has changed or gone since the rank mapped it"]);
    }
}

#[test]
fn a_failure_halts_the_job_if_stores_to_a_file_went_on_while_the_rank_mapped_it() {
    let mut job = storing("busy");
    job.wait_for_line("awaiting stop").kill_rank(1).tell("stop");
    job.assert_halts(&["/box has changed or gone since the rank mapped it"]);
}

#[test]
fn unless_the_stores_had_ended_before_it_mapped_the_file() {
    let mut job = storing("idle");
    job.wait_for_line("awaiting stop").kill_rank(1).wait_for_recovery();
    assert!(job.stop().stdout.contains("sum 6\n"));
}

/// Stores 1 into a file in `directory`, and lets the job map that. It returns the way to store again.
fn store_from_outside(job: &mut Job, directory: &Path) -> impl Fn(u8) + use<> {
    let file = std::fs::File::create_new(directory.join("box")).unwrap();
    file.set_len(16 << 20).unwrap();
    std::os::unix::fs::symlink(directory.join("box"), job.path("box")).unwrap();
    let access = ProtFlags::READ | ProtFlags::WRITE;
    // SAFETY: the mapping is a new one, lies within the file, and is never unmapped.
    let store = unsafe {
        let byte = mmap(std::ptr::null_mut(), 1, access, MapFlags::SHARED, &file, 0).unwrap();
        move |value: u8| byte.cast::<u8>().write_volatile(value)
    };
    job.wait_for_line("awaiting go");
    store(1);
    job.tell("go");
    store
}

fn assert_notices_an_outsiders_store(directory: &str) {
    let (mut job, directory) = (storing("outside"), tempfile::tempdir_in(directory).unwrap());
    let store = store_from_outside(&mut job, directory.path());
    job.wait_for_line("awaiting stop");
    store(2);
    job.kill_rank(1).tell("stop");
    let status = job.wait_to_see("the end", |it| matches!(&*it.state, "finished" | "halted"));
    let is_right = status.state == "halted" || job.finish_with(0).stdout.contains("sum 1\n");
    assert!(is_right, "replay read the later store");
}

#[test]
fn a_store_by_a_process_outside_the_job_is_noticed_too() {
    const TMPFS: i64 = 0x0102_1994;
    let disk = env!("CARGO_TARGET_TMPDIR");
    if rustix::fs::statfs(disk).unwrap().f_type == TMPFS {
        return eprintln!("skipped: the build is on tmpfs");
    }
    assert_notices_an_outsiders_store(disk);

    let (mut job, directory) = (storing("glimpse"), tempfile::tempdir_in(disk).unwrap());
    let store = store_from_outside(&mut job, directory.path());
    job.wait_for_line("awaiting again");
    store(2);
    job.tell("again").wait_for_line("awaiting stop").kill_rank(1).wait_for_recovery();
    assert!(job.stop().stdout.contains("sum 2\n"));
}

/// That process claims nothing, and tmpfs never cleans a page.
#[test]
fn a_replay_that_reads_a_large_mapping_on_tmpfs_leaves_a_doubt() {
    let (mut job, directory) = (storing("outside"), tempfile::tempdir_in("/dev/shm").unwrap());
    let store = store_from_outside(&mut job, directory.path());
    job.wait_for_line("awaiting stop");
    store(2);
    job.kill_rank(1);
    job.stop_with_doubt("/box mapped into its memory. That is on tmpfs");
}

/// No comparison of the file's bytes would show that replay has missed the word.
#[test]
fn a_rank_that_has_taken_an_outsiders_word_from_its_writable_mapping_does_not_lose_it() {
    let mut job = storing("mailbox");
    job.wait_for_line("awaiting go");
    std::fs::File::options().write(true).open(job.path("box")).unwrap().write_all_at(&[7], 0).unwrap();
    job.tell("go").wait_for_line("awaiting stop").kill_rank(1).tell("stop");
    job.assert_halts(&["/box through a shared mapping"]);
}
