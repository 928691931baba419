//! A failure during the lines after the program: they run again unless they have raised a fence. Nothing is taken back.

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

const FENCED: &str = "it failed while the lines after the program were running";

#[test]
fn last_lines_that_have_changed_nothing_run_again_and_take_effect_once() {
    let mut job = paused("later", ALONE);
    kill_script(&mut job);
    job.tell("more");
    let outcome = job.finish_with(0);
    assert_eq!([outcome.read("log"), outcome.stdout], ["done\n", "paused\n"]);
}

#[test]
fn last_lines_that_have_done_what_others_could_notice_halt_the_job() {
    for (how, words) in [
        ("tidy", "`mkdir` had changed results"),
        ("fed", "had changed fifo"),
        ("signalling", "had sent a signal"),
    ] {
        let mut job = paused(how, ALONE);
        kill_script(&mut job);
        job.tell("more");
        job.assert_halts(&[FENCED, words]);
    }
}

#[test]
fn the_fence_of_the_last_lines_outlives_their_machine() {
    let mut job = paused("tidy", SPARE);
    let status = job.wait_to_see("a machine to spare", |status| status.is_up("m3") && status.can_lose > 0);
    job.regrow(&format!("kill job --force --machine {}", status.ranks[0].machine.as_ref().unwrap()));
    job.assert_halts(&[FENCED, "had changed results"]);
}

/// Rank 1's script watches an inner shell of rank 0's, which has ended.
#[test]
fn a_script_that_has_been_taken_to_have_ended_does_not_run_again() {
    let mut job = paused("watched", ALONE);
    job.tell("go").wait_for_file("moved");
    kill_script(&mut job);
    job.tell("more");
    job.assert_halts(&["has been told that they have ended"]);
}

#[test]
fn a_halt_for_the_last_lines_leaves_what_they_and_another_job_have_appended() {
    let mut job = paused("appending", ALONE);
    job.tell("go").wait_for_file("moved");
    let mut all = std::fs::File::options().append(true).open(job.path("all")).unwrap();
    all.write_all(b"other\n").unwrap();
    kill_script(&mut job);
    job.tell("more");
    assert_eq!(job.assert_halts(&[FENCED, "had changed all"]).read("all"), "old\npart\nother\n");
}
