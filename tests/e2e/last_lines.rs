//! A failure during the lines after the program: they are taken back and run again, unless another can have seen them.

use regrow_tests::{Job, Process, Program};
use rustix::process::Signal;

/// Rank 0's script has come to its pause.
fn paused(how: &str, options: &str) -> Job {
    let mut job =
        Job::init(&format!("-n 2 {options}"), &Program::new("last_lines.c", how).through("last_lines.sh"));
    std::fs::create_dir_all(job.path("work/deep")).unwrap();
    for name in ["input", "all", "work/deep/file"] {
        std::fs::write(job.path(name), "old\n").unwrap();
    }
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
    let read =
        ["all", "results/copy", "latest/old/input", "diary", "once/log"].map(|name| outcome.read(name));
    assert_eq!(read, ["old\nwhole\n", "part\n", "old\n", "tidied\n", "done\n"]);
    let names = std::fs::read_dir(outcome.file(".")).unwrap().map(|entry| entry.unwrap().file_name());
    let names = Vec::from_iter(names.map(|name| name.into_string().unwrap()));
    assert!(names.contains(&"part.0.gz".into()), "{names:?}");
    let is_left =
        |name: &String| ["input", "part.0", "work"].contains(&&**name) || name.starts_with("scratch");
    assert!(!names.iter().any(is_left), "{names:?}");
    assert_eq!(outcome.stdout, "paused\n");
}

#[test]
fn they_take_effect_once_if_their_machine_is_lost() {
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
    job.wait_for_warning("which run again").wait_for_file("once");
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

/// Rank 1's script has used rank 0's files and has ended before rank 0's fails.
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
    let read = ["results/header", "results/part.0", "results/part.1", "names"].map(|name| outcome.read(name));
    assert_eq!(read, ["header\n", "part\n", "part\n", "res*\n"]);
}

#[test]
fn the_job_halts_if_it_is_not_made_again() {
    let mut job = paused("fickle", ALONE);
    job.tell("go").wait_for_file("moved").tell("fickle");
    kill_script(&mut job);
    job.assert_halts(&["have not made a directory"]);
}

#[test]
fn nothing_is_taken_back_that_another_can_have_seen() {
    for how in ["seen", "listed", "linked", "by-rank"] {
        let outcome =
            failed_after_the_other(how).assert_halts(&["/final, which another rank or script may have used"]);
        assert_eq!(outcome.read("final"), "part\n");
    }
    failed_after_the_other("unseen").assert_halts(&["nothing shows which files"]);
}

#[test]
fn nor_is_what_came_before_a_directory_that_another_has_seen() {
    failed_after_the_other("signalling").assert_halts(&["/done, which another rank or script may have used"]);
}

/// It watches an inner shell, which has ended.
#[test]
fn a_script_that_has_been_taken_to_have_ended_does_not_run_again() {
    failed_after_the_other("watched").assert_halts(&["has been told that they have ended"]);
}

#[test]
fn nor_is_anything_after_a_lock_or_a_program_that_cannot_be_watched() {
    for how in ["locking", "unwatched"] {
        let mut job = paused(how, ALONE);
        kill_script(&mut job);
        assert_eq!(job.assert_halts(&["something that cannot be taken back"]).read("final"), "part\n");
    }
}

/// A known issue. One append cannot be taken back from among others.
#[test]
#[should_panic(expected = "the job ended with exit status: 70")]
fn they_take_effect_once_if_every_script_appends_to_one_file() {
    assert_eq!(failed_after_the_other("appending").finish_with(0).read("all"), "old\npart\npart\n");
}
