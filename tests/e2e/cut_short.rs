//! A command that a failure cuts short is run again, if nobody can have seen what it had done.

use regrow_tests::{Job, Program};
use std::fs;

/// It changes no file, and the test finds it by its name.
const WAIT: &str = r#"sh -c 'until [ -e go ] || [ ! -e "$PWD" ]; do sleep 0.05; done' "$PWD/waiter""#;

/// The process groups that are in `WAIT`. Each incarnation has its own.
fn waiters(job: &Job) -> Vec<String> {
    let name = job.path("").canonicalize().unwrap().join("waiter").display().to_string();
    let group = |process: std::path::PathBuf| {
        fs::read_to_string(process.join("cmdline")).ok().filter(|it| it.contains(&name))?;
        Some(fs::read_to_string(process.join("stat")).ok()?.split(' ').nth(4)?.to_owned())
    };
    fs::read_dir("/proc").unwrap().flatten().filter_map(|it| group(it.path())).collect()
}

/// Rank 1 is in `command`, where that says `WAIT`.
fn running(command: &str, other: &str) -> Job {
    let options = "-n 2 --machines 5 --spares 1 --checkpoint-every 1h";
    let mut job = Job::init(options, &Program::new("cut_short.c", other));
    fs::write(job.path("command"), command.replace("WAIT", WAIT)).unwrap();
    fs::write(job.path("input"), "-input\n").unwrap();
    job.start_nodes(6).attach().wait("the command to wait", |job| waiters(job).pop());
    job
}

/// Waits for the command to be run again, or for a halt. The old one may outlive its rank, and must not be let go on.
fn cut_short(job: &mut Job, blow: impl FnOnce(&mut Job) -> &mut Job) -> &mut Job {
    let old = waiters(job);
    let is_over = |job: &mut Job| waiters(job).iter().any(|it| !old.contains(it)) || job.has_ended();
    blow(job).wait("the command to be run again", |job| is_over(job).then_some(()));
    job
}

fn kill(job: &mut Job) {
    cut_short(job, |job| job.kill_rank(1)).tell("go").tell("stop");
}

#[test]
fn a_command_that_had_changed_nothing_is_run_again_with_the_inputs_that_it_had() {
    let command = "cat <&7; read a <&8; echo $a >/dev/stdout; WAIT; echo once >>log; exit 3";
    let mut job = running(command, "nothing");
    cut_short(&mut job, |job| job.kill_machines(&["m1"])).tell("go");
    let outcome = job.stop();
    assert_eq!([outcome.read("log"), outcome.stdout], ["once\n", "input\na\n768 7 b\n"]);
}

#[test]
fn so_it_is_however_often_it_is_cut_short() {
    let mut job =
        running("x=$(bash -c 'id -un; ls -l; sort input' 2>/dev/null); WAIT; echo once >>log", "nothing");
    kill(cut_short(&mut job, |job| job.kill_machines(&["m1"])));
    let outcome = job.stop();
    assert_eq!([outcome.read("log"), outcome.stdout], ["once\n", "0 1 a\nb\n"]);
}

fn assert_not_run_again(command: &str, reason: &str) {
    let mut job = running(command, "nothing");
    kill(&mut job);
    job.assert_halts(&["while it was running the command", reason]);
}

#[test]
fn one_that_had_finished_a_file_is_not() {
    assert_not_run_again("echo result >out; WAIT", "since it had changed");
    assert_not_run_again("cp input out; WAIT", "since it had changed");
}

#[test]
fn nor_is_one_that_had_changed_what_was_there() {
    for change in ["echo more >>input", "rm input", "mv input moved", "mkdir made", ": >input"] {
        assert_not_run_again(&format!("{change}; WAIT"), "since it had changed");
    }
}

#[test]
fn nor_is_one_that_had_reached_another_process() {
    assert_not_run_again("env -u LD_PRELOAD true; WAIT", "cannot be watched");
    assert_not_run_again("kill -CONT $PPID; WAIT", "sent a signal");
    assert_not_run_again("bash -c ': >/dev/udp/127.0.0.1/9'; WAIT", "used a socket");
    assert_not_run_again("flock 7; WAIT", "used a lock");
}

/// Rank 1's command waits with a shared lock on a file of its own opening.
fn sharing(other: &str) -> Job {
    running("exec 5<command; flock -s 5; WAIT; echo once >>log", other)
}

#[test]
fn one_that_had_only_shared_a_lock_is_run_again() {
    let mut job = sharing("nothing");
    cut_short(&mut job, |job| job.kill_machines(&["m1"])).tell("go");
    assert_eq!(job.stop().read("log"), "once\n");
}

#[test]
fn but_not_if_that_lock_may_have_been_seen() {
    assert_not_run_again("flock -s 7; WAIT", "used a lock");
    assert_not_run_again("exec 5<command; flock 5; WAIT", "used a lock");
    for (other, meddling) in
        [("lock", ""), ("run", "flock -n 5 5<command"), ("run", "env -u LD_PRELOAD flock -n 5 5<command")]
    {
        let mut job = sharing(other);
        fs::write(job.path("meddling"), meddling).unwrap();
        kill(job.tell("meddle").wait_for_file("meddled"));
        job.assert_halts(&["since it had used a lock"]);
    }
}

/// The first run still has its lock, on the paused machine.
#[test]
fn nor_is_anybody_refused_for_the_lock_of_the_first_run() {
    let mut job = sharing("run");
    fs::write(job.path("meddling"), "flock -n 5 5<command; echo $? >status").unwrap();
    cut_short(&mut job, |job| job.pause_machine("m1")).tell("go").wait_for_file("log").tell("meddle");
    job.wait("the request", |job| fs::read_dir(job.path("job/claims/refused")).ok()?.next()?.ok());
    job.comes_within(3, |job| job.path("meddled").exists());
    job.resume_machines();
    assert_eq!(job.stop().read("status"), "0\n");
}

/// Another rank may have seen it, and to a process that has it open, a second file of that name is no help.
#[test]
fn nor_is_one_that_had_begun_a_file() {
    let mut job = running("(echo first; WAIT; echo second) >out", "open");
    kill(job.tell("meddle").wait_for_file("meddled"));
    job.assert_halts(&["since it had changed"]);
}

#[test]
fn nor_is_one_whose_file_was_read_before_it_deleted_that() {
    let mut job =
        running("(echo first; until [ -e meddled ]; do sleep 0.05; done; rm out; WAIT) >out", "early");
    kill(&mut job);
    job.assert_halts(&["since it had changed"]);
}

#[test]
fn a_file_that_another_process_has_used_is_not_taken_back() {
    for (other, meddling) in [
        ("append", ""),
        ("run", "echo x >>out"),
        ("run", "cat out"),
        ("run", "mv out moved"),
        ("run", "ln out too"),
    ] {
        let mut job = running("(echo first; WAIT) >out", other);
        fs::write(job.path("meddling"), meddling).unwrap();
        kill(job.tell("meddle").wait_for_file("meddled"));
        job.assert_halts(&["since it had changed"]);
    }
}

#[test]
fn a_command_is_not_run_again_without_its_own_trail() {
    let mut job = running("WAIT", "nothing");
    let (trail, copy) = (job.path("job/claims/command-1"), job.path("job/claims/copy"));
    fs::copy(&trail, &copy).and_then(|_| fs::rename(&copy, &trail)).unwrap();
    kill(&mut job);
    job.assert_halts(&["while it was running the command"]);
}

/// A known issue. A rank that only reads claims nothing, so it may have seen the line.
#[test]
#[should_panic(expected = "the job ended with exit status: 70")]
fn a_rank_survives_a_failure_in_a_command_that_has_already_changed_a_file() {
    let mut job = running("echo once >>log; WAIT", "nothing");
    kill(&mut job);
    assert_eq!(job.stop().read("log"), "once\n");
}

/// A known issue. The lock may be on one of the rank's descriptions, and those outlast the command.
#[test]
#[should_panic(expected = "the job ended with exit status: 70")]
fn so_it_does_in_one_that_shares_a_lock_on_a_file_of_the_ranks() {
    let mut job = running("exec 5<input; flock -s 5; WAIT", "nothing");
    kill(&mut job);
    job.stop();
}

/// A known issue. Another rank may have it open, and would be left with the first one.
#[test]
#[should_panic(expected = "the job ended with exit status: 70")]
fn so_it_does_in_one_that_is_making_a_file() {
    let mut job = running("(echo first; WAIT; echo second) >out", "nothing");
    kill(&mut job);
    assert_eq!(job.stop().read("out"), "first\nsecond\n");
}

/// A known issue. With its status saved the command is not run again, and what it has left has no receipt yet.
#[test]
#[should_panic(expected = "it has halted for a command that had ended")]
fn a_rank_survives_a_failure_just_after_the_status_of_a_command() {
    const IN_TEE: &str = "276 ";
    let mut job = running("WAIT", "stuck");
    let rank = job.tell("go").process_of(1);
    job.wait("the rank to look into its pipe", |_| rank.read("syscall").starts_with(IN_TEE).then_some(()));
    job.kill_rank(1).tell("stop").wait("the job to end", |job| job.has_ended().then_some(()));
    assert!(
        !job.has_warned_of("while a child process was running"),
        "it has halted for a command that had ended"
    );
    assert_eq!(job.finish().stdout, "0 1 a\nb\n");
}

#[test]
fn a_child_of_popen_or_posix_spawn_that_has_changed_nothing_is_started_again() {
    for how in ["popen", "spawn"] {
        let mut job = running("x=$(cat <&7); read a <&8; WAIT; echo $x $a; echo once >>log; exit 3", how);
        kill(cut_short(&mut job, |job| job.kill_machines(&["m1"])));
        let outcome = job.stop();
        assert_eq!([outcome.read("log"), outcome.stdout], ["once\n", "input a\n768 7 b\n"]);
    }
}

#[test]
fn it_is_not_if_it_has_changed_a_file_or_another_rank_has_its_id() {
    let changing = "echo once >>log; touch meddled; WAIT";
    for (command, how) in
        [(changing, "popen"), (changing, "spawn-bare"), ("WAIT", "spawn-opening"), ("WAIT", "spawn-told")]
    {
        let mut job = running(command, how);
        kill(job.wait_for_file("meddled"));
        job.assert_halts(&["while a child process was running"]);
    }
}

/// A known issue. The program has acted on what it has read, and a second child might print something else.
#[test]
#[should_panic(expected = "the job ended with exit status: 70")]
fn so_it_does_in_a_child_of_popen_from_which_it_has_read() {
    let mut job = running("echo first; WAIT", "popen");
    kill(job.wait_for_line("first"));
    job.stop();
}
