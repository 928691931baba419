//! System calls that a program makes by `syscall` instructions of its own. They are recorded like the C library's.

mod small_stacks;

use regrow_tests::{Job, Program, shared_library};
use rustix::process::Signal;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

const OPTIONS: &str = "-n 1 --checkpoint-every 1h";

fn changed_once(way: &str) -> Job {
    let mut job = Job::run(OPTIONS, &Program::new("own_calls.c", way));
    if matches!(way, "plugin" | "relocated") {
        let mut compiler = Command::new("gcc");
        compiler.args(["-DRELOCATED", "-Wl,-z,notext"].iter().filter(|_| way == "relocated"));
        compiler.args(["-O2", "-shared", "-fPIC", "-DPLUGIN", "-o"]).arg(job.path("plugin.so"));
        compiler.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/programs/own_calls.c"));
        assert!(compiler.status().unwrap().success());
    }
    if way == "replaced" {
        fs::write(job.path("other"), "y").unwrap();
    }
    if matches!(way, "protected" | "dated" | "result") {
        fs::write(job.path("log"), "y").unwrap();
    }
    job.tell("go").wait_for_line("first");
    job
}

/// Each way, and what it leaves in `log` if it is done once.
fn assert_replay_leaves(ways: &[(&str, &str)]) {
    for (way, log) in ways {
        let mut job = changed_once(way);
        job.kill_rank(0);
        assert_eq!(job.stop().read("log"), *log, "{way}");
    }
}

#[test]
fn an_own_change_is_not_made_twice_after_a_failure() {
    assert_replay_leaves(&["append", "own-open", "seek", "copied", "rotate"].map(|way| (way, "x")));
    assert_replay_leaves(&[("count", "y"), ("trace", "x"), ("result", "x")]);
}

#[test]
fn an_own_call_is_recorded_wherever_its_instruction_lies() {
    assert_replay_leaves(&["plugin", "relocated", "unseen", "table", "entered"].map(|way| (way, "x")));
}

#[test]
fn replay_of_an_own_call_does_not_undo_a_later_call_of_the_library() {
    assert_replay_leaves(&[("superseded", "y"), ("emptied", ""), ("replaced", "y"), ("marked", "")]);
}

#[test]
fn a_file_that_own_calls_have_written_piece_by_piece_is_whole_after_a_failure() {
    assert_replay_leaves(&["anew", "gathered", "patched", "sized"].map(|way| (way, "one two three")));
    assert_replay_leaves(&[("pieces", "xyz")]);
}

#[test]
fn an_own_call_with_a_bad_address_only_fails() {
    assert_replay_leaves(&[("torn", "one two three"), ("nowhere", "x")]);
}

#[test]
fn an_own_call_keeps_the_flags() {
    changed_once("flags").stop();
}

#[test]
fn a_resume_goes_on_after_the_own_changes_in_its_archive() {
    let ways = ["append", "plugin", "own-open", "seek", "count", "rotate"];
    for (way, log) in ways.into_iter().zip(["xx", "xx", "xx", "xx", "z", "x"]) {
        let mut job = changed_once(way);
        job.stop_with_archive();
        job.resume("").tell("again").wait_for_line("second");
        assert_eq!(job.stop().read("log"), log, "{way}");
    }
}

#[test]
fn a_resume_takes_back_the_own_changes_since_its_archive() {
    for way in ["append", "own-open", "own-write", "next"] {
        let mut job = changed_once(way);
        job.stop_with_archive();
        job.resume("").tell("again").wait_for_line("second").cut_all_power();
        fs::remove_file(job.path("again")).unwrap();
        job.resume("");
        assert_eq!(job.stop().read("log"), "x", "{way}");
    }
}

#[test]
fn replay_does_not_bring_back_a_mapping_that_an_own_call_has_ended() {
    let mut job = changed_once("unmap");
    job.kill_rank(0).wait_for_recovery();
    job.stop();
}

#[test]
fn replay_of_an_own_write_does_not_undo_a_users_change() {
    for (way, users) in [("overtaken", "y"), ("twice", ""), ("twice", "x"), ("patched", "ONE two three")] {
        let mut job = changed_once(way);
        fs::write(job.path("log"), users).unwrap();
        job.kill_rank(0);
        assert_eq!(job.stop().read("log"), users, "{way}");
    }
}

#[test]
fn replay_does_not_make_a_name_again_that_has_gone_since() {
    for way in ["overtaken", "removed", "renamed", "moved", "directory", "link"] {
        let mut job = changed_once(way);
        if way == "overtaken" {
            fs::remove_file(job.path("log")).unwrap();
        }
        job.kill_rank(0);
        assert!(job.stop().file("log").symlink_metadata().is_err(), "{way}");
    }
}

#[test]
fn replay_does_not_make_a_file_again_that_is_older_than_its_checkpoint_and_has_gone() {
    let mut job = changed_once("overtaken");
    job.stop_with_archive();
    job.resume("").tell("again").wait_for_line("second");
    fs::remove_file(job.path("log")).unwrap();
    job.kill_rank(0);
    assert!(!job.stop().file("log").exists());
}

#[test]
fn a_restored_rank_makes_a_name_that_had_gone_before_its_checkpoint() {
    let mut job = Job::run("-n 1 --checkpoint-every 1s", &Program::new("own_calls.c", "directory"));
    let count = job.tell("go").wait_for_line("first").status().ranks[0].checkpoints;
    job.wait_for_checkpoints(count + 3).kill_rank(0).wait_for_recovery();
    job.tell("again").wait_for_line("second");
    job.stop();
}

#[test]
fn a_rank_goes_on_changing_names_and_modes_after_two_replays() {
    for (way, log) in [("passing", "x"), ("protected", "y"), ("trace", "x")] {
        let mut job = changed_once(way);
        job.kill_rank(0).wait_for_recovery();
        job.kill_rank(0).wait_for_recovery();
        job.tell("again").wait_for_line("second");
        let mode = job.path("log").metadata().unwrap().permissions().mode() & 0o777;
        assert!(mode == 0o600 || way == "trace", "{way}: {mode:o}");
        assert_eq!(job.stop().read("log"), log);
    }
}

#[test]
fn replay_does_not_set_a_mode_or_a_time_again() {
    for way in ["protected", "dated"] {
        let mut job = changed_once(way);
        fs::write(job.path("log"), "z").unwrap();
        fs::set_permissions(job.path("log"), PermissionsExt::from_mode(0o640)).unwrap();
        let users = job.path("log").metadata().unwrap().modified().unwrap();
        job.kill_rank(0);
        let after = job.stop().file("log").metadata().unwrap();
        assert_eq!((after.permissions().mode() & 0o777, after.modified().unwrap()), (0o640, users), "{way}");
    }
}

#[test]
fn a_file_is_left_alone_while_replay_is_between_two_own_writes() {
    let mut job = changed_once("twice");
    job.tell("hold").kill_rank(0).wait_for_file("held");
    assert_eq!(fs::read(job.path("log")).unwrap(), b"y", "the file has its old contents again");
    fs::write(job.path("log"), "z").unwrap();
    fs::remove_file(job.path("hold")).unwrap();
    assert_eq!(job.stop().read("log"), "z", "the user's change has been undone");
}

#[test]
fn a_rank_that_has_been_replaced_makes_no_own_write() {
    let options = "-n 1 --machines 5 --checkpoint-every 1h";
    let mut job = Job::run(options, &Program::new("own_calls.c", "late"));
    let old = job.tell("go").tell("hold").tell("again").wait_for_file("held").process_of(0);
    let machine = job.status().ranks[0].machine.clone().unwrap();
    job.pause_machine(&machine).wait("the rank to stop", |_| old.is_stopped().then_some(()));
    fs::remove_file(job.path("hold")).unwrap();
    job.wait_for_line("second");
    fs::write(job.path("log"), "y").unwrap();
    fs::create_dir(job.path("held")).unwrap();
    old.signal(Signal::CONT);
    job.comes_within(60, |job| !job.path("held").exists() || !old.is_alive());
    assert!(fs::read(job.path("log")).unwrap() == b"y", "a replaced rank has written");
}

fn trapped(options: &str, how: &str) -> Job {
    Job::run(&format!("{OPTIONS} {options}"), &Program::new("trapped.c", how))
}

fn assert_appends_once(mut job: Job) {
    job.tell("go").wait_for_line("done").kill_rank(0);
    assert_eq!(job.stop().read("log"), "x");
}

#[test]
fn an_own_call_is_recorded_in_generated_code_and_in_a_new_thread() {
    ["generated", "thread"].into_iter().for_each(|how| assert_appends_once(trapped("", how)));
}

#[test]
fn an_own_call_is_recorded_in_a_restored_thread() {
    let mut job = trapped("", "restored");
    job.wait_for_file("log").stop_with_archive();
    job.resume("");
    assert_appends_once(job);
}

#[test]
fn an_own_call_is_recorded_whatever_the_program_does_with_signals() {
    ["blocked", "handler", "sigsys", "probe"]
        .into_iter()
        .for_each(|how| assert_appends_once(trapped("", how)));
}

#[test]
fn an_own_call_is_recorded_though_gigabytes_lie_between_the_libraries() {
    let options = format!("--env LD_PRELOAD={}", shared_library("huge_array.c").display());
    assert_appends_once(trapped(&options, "thread"));
}

/// This and the next depend on the C library's version, which changed both in 2.41.
#[test]
fn a_thread_that_waits_in_a_diverted_call_can_be_cancelled() {
    assert_appends_once(trapped("", "cancel"));
}

#[test]
fn replay_gets_the_same_random_numbers_from_the_library() {
    assert_appends_once(trapped("", "random"));
}

#[test]
fn a_program_with_its_own_fork_or_signal_stack_succeeds_if_nothing_fails() {
    for how in ["fork", "stack"] {
        let mut job = trapped("", how);
        job.tell("go").wait_for_line("done");
        assert_eq!(job.stop().read("log"), "x");
    }
}

#[test]
fn a_failure_leaves_a_doubt_in_a_program_with_its_own_fork_or_signal_stack() {
    for how in ["fork", "stack"] {
        let mut job = trapped("", how);
        job.tell("go").wait_for_line("done").kill_rank(0);
        job.stop_with_doubt("trapped.c.out, which cannot be watched");
    }
}
