//! A failure during the lines after the program: they run again if they have at most made directories. Nothing is taken back.

use regrow_tests::{Job, Process, Program};
use rustix::process::Signal;
use std::io::Write;

/// Rank 0's script has come to its pause.
fn paused(how: &str, options: &str) -> Job {
    let mut job =
        Job::init(&format!("-n 2 {options}"), &Program::new("last_lines.c", how).through("last_lines.sh"));
    std::fs::write(job.path("all"), "old\n").unwrap();
    job.start_nodes(if options == SPARE { 4 } else { 1 }).attach().wait_for_line("paused");
    job
}

const ALONE: &str = "--machines 1";
const SPARE: &str = "--machines 3 --spares 1 -k 2";

/// The programs have gone. Once rank 1's script has too, the daemon has only one such child.
fn kill_script(job: &mut Job) {
    let status = job.wait_to_see("its status", |_| true);
    let (before, daemon) = (status.ranks[0].incarnation, status.machines[0].pid);
    let is_script =
        |it: &Process| ["last_lines.sh", "__finish"].iter().any(|name| it.read("cmdline").contains(name));
    let first = job.wait("one script to be left", |_| {
        let scripts = Vec::from_iter(Process::all().filter(|it| it.parent() == daemon && is_script(it)));
        scripts.first().copied().filter(|_| scripts.len() == 1)
    });
    first.signal(Signal::KILL);
    job.wait_to_see("a restart", |it| it.ranks[0].incarnation > before || it.state == "halted");
}

fn assert_is_tidy(mut job: Job) {
    job.tell("more");
    let outcome = job.finish_with(0);
    assert_eq!(["all", "results/old/part.0"].map(|name| outcome.read(name)), ["old\npart\n", "part\n"]);
    assert_eq!(outcome.stdout, "paused\n");
}

#[test]
fn they_take_effect_once_if_their_machine_is_lost_when_they_have_made_directories() {
    let mut job = paused("tidy", SPARE);
    let status = job.wait_to_see("a machine to spare", |status| status.is_up("m3") && status.can_lose > 0);
    job.regrow(&format!("kill job --force --machine {}", status.ranks[0].machine.as_ref().unwrap()));
    job.wait_to_see("a restart", |it| it.ranks[0].incarnation > 0 || it.state == "halted");
    assert_is_tidy(job);
}

#[test]
fn and_after_two_failures() {
    let mut job = paused("tidy", ALONE);
    kill_script(&mut job);
    let daemon = job.wait_to_see("its status", |_| true).machines[0].pid;
    let is_script = |it: Process| it.parent() == daemon && it.read("cmdline").contains("__finish");
    job.wait("the lines to run again", |_| Process::all().any(is_script).then_some(()));
    let is_pause = |it: Process| {
        let above = std::iter::successors(Some(it), |it| it.parent().and_then(Process::find));
        it.read("comm") == "sleep\n" && above.take(4).any(is_script)
    };
    job.wait("their pause", |_| Process::all().any(is_pause).then_some(()));
    kill_script(&mut job);
    assert_is_tidy(job);
}

#[test]
fn they_may_change_files_if_they_had_not_come_so_far() {
    let mut job = paused("later", ALONE);
    kill_script(&mut job);
    job.tell("more");
    assert_eq!(job.finish_with(0).read("log"), "done\n");
}

/// Rank 1's script has answered rank 0's and has ended before that fails.
fn failed_after_the_other(how: &str) -> Job {
    let mut job = paused(how, ALONE);
    job.tell("go").wait_for_file("moved");
    kill_script(&mut job);
    job.tell("more");
    job
}

#[test]
fn a_directory_that_another_script_has_filled_stays_and_is_made_again() {
    let outcome = failed_after_the_other("shared").finish_with(0);
    let read = ["results/header", "results/part.0", "results/part.1"].map(|name| outcome.read(name));
    assert_eq!(read, ["header\n", "part\n", "part\n"]);
}

#[test]
fn the_job_halts_if_it_is_not_made_again() {
    let mut job = paused("fickle", ALONE);
    job.tell("go").wait_for_file("moved");
    kill_script(&mut job);
    job.assert_halts(&["have not made a directory"]);
}

/// Rank 1's script waits for the directory, and then overwrites the file.
#[test]
fn lines_that_have_read_a_file_and_said_so_by_a_directory_do_not_read_it_again() {
    failed_after_the_other("answered").assert_halts(&["they may have changed files"]);
}

#[test]
fn nor_through_a_descriptor_that_they_had_kept_open() {
    failed_after_the_other("held").assert_halts(&["they may have changed files"]);
}

#[test]
fn nor_do_they_ask_again_for_the_size_of_such_a_file() {
    for how in ["held-size", "held-name"] {
        failed_after_the_other(how).assert_halts(&["they may have changed files"]);
    }
}

/// Rank 1's script has the directory `leader`, and removes it once rank 0's has said by another that it has tried.
#[test]
fn nor_do_lines_win_an_election_by_mkdir_that_they_had_lost() {
    failed_after_the_other("elected").assert_halts(&["make leader, which they had not made"]);
}

#[test]
fn nor_do_lines_that_have_read_a_fifo_or_sent_a_signal_run_again() {
    for how in ["fed", "signalling"] {
        let mut job = paused(how, ALONE);
        kill_script(&mut job);
        job.tell("more");
        job.assert_halts(&["they may have changed files"]);
    }
}

/// It watches an inner shell, which has ended.
#[test]
fn a_script_that_has_been_taken_to_have_ended_does_not_run_again() {
    failed_after_the_other("watched").assert_halts(&["has been told that they have ended"]);
}

#[test]
fn what_another_job_has_added_to_their_file_is_not_lost() {
    let mut job = paused("appending", ALONE);
    job.tell("go").wait_for_file("moved");
    let mut all = std::fs::File::options().append(true).open(job.path("all")).unwrap();
    all.write_all(b"other\n").unwrap();
    kill_script(&mut job);
    job.tell("more");
    job.wait("the job to end", |job| job.has_ended().then_some(()));
    assert_eq!(std::fs::read_to_string(job.path("all")).unwrap(), "old\npart\nother\n");
}

/// A known issue. A change cannot be taken back, since any process may have seen it.
#[test]
#[should_panic(expected = "the job ended with exit status: 70")]
fn they_take_effect_once_if_they_have_changed_a_file() {
    assert_eq!(failed_after_the_other("appending").finish_with(0).read("all"), "old\npart\n");
}
