//! File calls that a program makes by `syscall` instructions of its own.

use regrow_tests::{Job, Program};
use rustix::process::Signal;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

const HALT: &[&str] = &["/log by a `syscall` instruction of its own"];
/// Each of these gives another file if it is done twice.
const WAYS: [&str; 6] = ["append", "plugin", "own-open", "seek", "count", "rotate"];

fn changed_once(way: &str) -> Job {
    let mut job = Job::run("-n 1 --checkpoint-every 1h", &Program::new("own_calls.c", way));
    if matches!(way, "plugin" | "relocated") {
        let mut compiler = Command::new("gcc");
        compiler.args(["-DRELOCATED", "-Wl,-z,notext"].iter().filter(|_| way == "relocated"));
        compiler.args(["-O2", "-shared", "-fPIC", "-DPLUGIN", "-o"]).arg(job.path("plugin.so"));
        compiler.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/programs/own_calls.c"));
        assert!(compiler.status().unwrap().success());
    }
    if way == "replaced" {
        std::fs::write(job.path("other"), "y").unwrap();
    }
    if matches!(way, "protected" | "dated" | "result") {
        std::fs::write(job.path("log"), "y").unwrap();
    }
    job.tell("go");
    if way == "spoilt" {
        job.wait_for_line("spoil");
        std::fs::write(job.path("log"), "ONE two three").unwrap();
        job.tell("spoilt");
    }
    job.wait_for_line("first");
    job
}

#[test]
fn a_change_is_not_made_twice_after_a_failure() {
    for way in WAYS {
        let mut job = changed_once(way);
        job.kill_rank(0).tell("stop");
        job.assert_halts(HALT);
    }
}

#[test]
fn nor_after_a_resume() {
    for way in ["append", "own-open"] {
        let mut job = changed_once(way);
        job.stop_with_archive();
        job.resume("").tell("again").wait_for_line("second").cut_all_power().resume("").tell("stop");
        assert_eq!(job.assert_halts(HALT).read("log"), "xx");
    }
}

#[test]
fn a_job_goes_on_if_the_file_is_as_it_was_at_the_checkpoint() {
    for (way, log) in WAYS.into_iter().zip(["xx", "xx", "xx", "xx", "z", "x"]) {
        let mut job = changed_once(way);
        job.stop_with_archive();
        job.resume("").tell("again").wait_for_line("second");
        assert_eq!(job.stop().read("log"), log, "{way}");
    }
}

#[test]
fn so_does_one_that_writes_a_file_for_each_incarnation_or_only_writes_over_one() {
    let mut job = changed_once("trace");
    job.kill_rank(0).tell("again").wait_for_line("second");
    assert_eq!(job.stop().read("log"), "x");
}

#[test]
fn a_write_to_a_file_that_the_c_library_has_opened_is_recorded() {
    let mut job = changed_once("own-write");
    job.stop_with_archive();
    job.resume("").tell("again").wait_for_line("second").cut_all_power().resume("");
    assert_eq!(job.stop().read("log"), "xx");
}

#[test]
fn a_call_keeps_the_flags() {
    changed_once("flags").stop();
}

#[test]
fn another_function_may_jump_to_just_before_a_call() {
    assert_eq!(changed_once("entered").stop().read("log"), "x");
}

#[test]
fn replay_does_not_bring_back_a_mapping_that_an_own_call_has_ended() {
    let mut job = changed_once("unmap");
    job.kill_rank(0).wait_for_recovery();
    job.stop();
}

fn assert_halts_or_leaves(way: &str, log: &str) {
    let mut job = changed_once(way);
    if matches!(way, "overtaken" | "twice") {
        std::fs::write(job.path("log"), log).unwrap();
    }
    job.kill_rank(0).tell("stop");
    let status = job.wait_to_see("the end", |it| matches!(&*it.state, "finished" | "halted"));
    assert!(status.state == "halted" || job.finish_with(0).read("log") == log, "it was written twice");
}

#[test]
fn an_own_write_in_replay_does_not_undo_a_later_one() {
    assert_halts_or_leaves("superseded", "y");
}

#[test]
fn nor_does_it_fill_a_file_that_was_emptied_later() {
    assert_halts_or_leaves("emptied", "");
}

#[test]
fn nor_write_to_one_that_took_the_name_later() {
    assert_halts_or_leaves("replaced", "y");
}

#[test]
fn nor_does_an_own_call_remove_an_empty_file_that_was_made_later() {
    assert_halts_or_leaves("marked", "");
}

fn has_attributes() -> bool {
    let file = tempfile::NamedTempFile::new().unwrap();
    rustix::fs::setxattr(file.path(), "user.test", b"", rustix::fs::XattrFlags::empty()).is_ok()
}

#[test]
fn nor_does_it_undo_one_that_is_not_recorded() {
    if !has_attributes() {
        return eprintln!("skipped: the file system has no extended attributes");
    }
    assert_halts_or_leaves("overtaken", "y");
    assert_halts_or_leaves("spoilt", "ONE two three");
}

#[test]
fn a_file_that_only_own_calls_have_written_piece_by_piece_is_written_again() {
    let mut job = changed_once("pieces");
    job.kill_rank(0).wait_for_recovery();
    assert_eq!(job.stop().read("log"), "xyz");
}

#[test]
fn so_is_one_that_they_have_emptied_and_appended_to_or_changed_in_place() {
    for way in ["anew", "gathered", "patched", "sized"] {
        let mut job = changed_once(way);
        job.kill_rank(0).wait_for_recovery();
        assert_eq!(job.stop().read("log"), "one two three", "{way}");
    }
}

#[test]
fn an_own_write_from_memory_that_is_not_there_only_fails() {
    assert_eq!(changed_once("torn").stop().read("log"), "one two three");
}

/// A known issue. Nothing shows that the file was not written after a predecessor's call.
#[test]
#[should_panic(expected = "it has halted")]
fn a_restarted_rank_may_write_over_a_users_recent_file_for_the_first_time() {
    assert!(has_attributes(), "it has halted on any file system with extended attributes");
    let mut job = changed_once("result");
    job.kill_rank(0).tell("stop");
    let status = job.wait_to_see("the end", |it| matches!(&*it.state, "finished" | "halted"));
    assert!(status.state == "finished", "it has halted");
}

#[test]
fn an_own_call_does_not_make_a_file_again_that_a_user_has_removed() {
    let mut job = changed_once("overtaken");
    let log = job.path("log");
    std::fs::remove_file(&log).unwrap();
    job.kill_rank(0).tell("stop");
    job.wait_to_see("the end", |it| matches!(&*it.state, "finished" | "halted"));
    assert!(!log.exists(), "it was made twice");
}

#[test]
fn nor_one_that_the_program_has_removed_through_the_library() {
    let mut job = changed_once("removed");
    job.kill_rank(0).tell("stop");
    job.wait_to_see("the end", |it| matches!(&*it.state, "finished" | "halted"));
    assert!(!job.path("log").exists(), "it was made twice");
}

#[test]
fn nor_any_other_name_that_has_gone_since() {
    for way in ["renamed", "moved", "directory", "link"] {
        let mut job = changed_once(way);
        let log = job.path("log");
        job.kill_rank(0).tell("stop");
        job.assert_halts(HALT);
        assert!(log.symlink_metadata().is_err(), "{way}");
    }
}

#[test]
fn nor_a_file_that_is_older_than_the_checkpoint() {
    let mut job = changed_once("overtaken");
    job.stop_with_archive();
    job.resume("").tell("again").wait_for_line("second");
    std::fs::remove_file(job.path("log")).unwrap();
    job.kill_rank(0).tell("stop");
    job.assert_halts(HALT);
}

#[test]
fn a_restarted_rank_makes_a_name_that_had_gone_before_its_checkpoint() {
    let mut job = Job::run("-n 1 --checkpoint-every 1s", &Program::new("own_calls.c", "directory"));
    let count = job.tell("go").wait_for_line("first").status().ranks[0].checkpoints;
    job.wait_for_checkpoints(count + 3).kill_rank(0).wait_for_recovery();
    job.tell("again").wait_for_line("second");
    job.stop();
}

#[test]
fn names_that_own_calls_have_removed_are_made_again_and_a_mode_is_set_as_it_is() {
    for (way, log) in [("passing", "x"), ("protected", "y")] {
        let mut job = changed_once(way);
        job.kill_rank(0).wait_for_recovery();
        job.kill_rank(0).wait_for_recovery();
        job.tell("again").wait_for_line("second");
        assert_eq!(job.path("log").metadata().unwrap().permissions().mode() & 0o777, 0o600);
        assert_eq!(job.stop().read("log"), log);
    }
}

#[test]
fn an_own_call_with_a_bad_address_for_its_path_only_fails() {
    assert_eq!(changed_once("nowhere").stop().read("log"), "x");
}

/// A known issue. Nothing proves that such bytes are code.
#[test]
#[should_panic(expected = "it was written twice")]
fn an_instruction_that_lies_in_no_function_appends_once() {
    assert_halts_or_leaves("unseen", "x");
}

/// A known issue. Only direct jumps are followed.
#[test]
#[should_panic(expected = "it was written twice")]
fn so_does_one_behind_the_table_of_a_switch() {
    assert_halts_or_leaves("table", "x");
}

/// A known issue. A library whose code the loader changes is not diverted.
#[test]
#[should_panic(expected = "it was written twice")]
fn so_does_one_in_relocated_code() {
    assert_halts_or_leaves("relocated", "x");
}

#[test]
fn so_does_a_write_to_a_copy_of_an_own_descriptor() {
    assert_halts_or_leaves("copied", "x");
}

/// A known issue. An empty file is not taken to be ahead.
#[test]
#[should_panic(expected = "it was written twice")]
fn an_own_write_is_not_made_again_to_a_file_that_a_user_has_emptied() {
    assert_halts_or_leaves("twice", "");
}

/// A known issue. It looks as if the second of two writes had not yet been made.
#[test]
#[should_panic(expected = "it was written twice")]
fn an_own_write_is_not_made_again_to_a_file_that_a_user_has_put_back() {
    assert_halts_or_leaves("twice", "x");
}

fn await_end(job: &mut Job) {
    job.tell("stop").wait("the job to end", |job| job.has_ended().then_some(()));
}

#[test]
fn an_own_call_does_not_change_a_mode_again() {
    let mut job = changed_once("protected");
    let mode = |job: &Job| job.path("log").metadata().unwrap().permissions().mode() & 0o777;
    assert_eq!(mode(&job), 0o600);
    std::fs::set_permissions(job.path("log"), PermissionsExt::from_mode(0o640)).unwrap();
    await_end(job.kill_rank(0));
    assert!(mode(&job) == 0o640, "the mode was changed twice");
}

/// A known issue. Such a call is not diverted.
#[test]
#[should_panic(expected = "the time was changed twice")]
fn nor_a_time() {
    let mut job = changed_once("dated");
    let time = |job: &Job| job.path("log").metadata().unwrap().modified().unwrap();
    std::fs::write(job.path("log"), "z").unwrap();
    let users = time(&job);
    await_end(job.kill_rank(0));
    assert!(time(&job) == users, "the time was changed twice");
}

/// Replay is between its two writes, or the job has ended.
fn between_two_writes() -> Job {
    let mut job = changed_once("twice");
    job.tell("hold").kill_rank(0).tell("stop");
    job.wait("the first write", |job| (job.path("held").exists() || job.has_ended()).then_some(()));
    job
}

/// A known issue. Replay makes each of those writes again.
#[test]
#[should_panic(expected = "the file has its old contents again")]
fn a_reader_does_not_see_an_earlier_own_write_during_replay() {
    let job = between_two_writes();
    assert!(std::fs::read(job.path("log")).unwrap() == b"y", "the file has its old contents again");
}

/// A known issue. A successor reads the file only before its first write.
#[test]
#[should_panic(expected = "the user's change has been undone")]
fn an_own_write_does_not_undo_a_change_that_is_made_during_replay() {
    let mut job = between_two_writes();
    std::fs::write(job.path("log"), "z").unwrap();
    std::fs::remove_file(job.path("hold")).unwrap();
    await_end(&mut job);
    assert!(std::fs::read(job.path("log")).unwrap() == b"z", "the user's change has been undone");
}

/// A known issue. Nobody keeps the bytes that such a call replaces.
#[test]
#[should_panic(expected = "the write has not been taken back")]
fn a_resume_takes_back_an_own_write() {
    let mut job = changed_once("next");
    job.stop_with_archive();
    job.resume("").tell("again").wait_for_line("second").cut_all_power();
    std::fs::remove_file(job.path("again")).unwrap();
    job.resume("");
    assert!(job.stop().read("log") == "x", "the write has not been taken back");
}

/// A known issue. Such a call does not ask for a lease.
#[test]
#[should_panic(expected = "a replaced rank has written")]
fn a_rank_that_has_been_replaced_makes_no_own_write() {
    let options = "-n 1 --machines 5 --checkpoint-every 1h";
    let mut job = Job::run(options, &Program::new("own_calls.c", "late"));
    let old = job.tell("go").tell("hold").tell("again").wait_for_file("held").process_of(0);
    let machine = job.status().ranks[0].machine.clone().unwrap();
    job.pause_machine(&machine).wait("the rank to stop", |_| old.is_stopped().then_some(()));
    std::fs::remove_file(job.path("hold")).unwrap();
    job.wait_for_line("second");
    std::fs::write(job.path("log"), "y").unwrap();
    std::fs::create_dir(job.path("held")).unwrap();
    old.signal(Signal::CONT);
    job.comes_within(60, |job| !job.path("held").exists() || !old.is_alive());
    assert!(std::fs::read(job.path("log")).unwrap() == b"y", "a replaced rank has written");
}

/// A known issue. Only a record of each call could tell a successor what to leave out.
#[test]
#[should_panic(expected = "it has halted")]
fn a_job_survives_a_failure_after_its_own_append() {
    let mut job = changed_once("append");
    job.kill_rank(0).tell("stop");
    let status = job.wait_to_see("the end", |it| matches!(&*it.state, "finished" | "halted"));
    assert!(status.state == "finished", "it has halted");
}
