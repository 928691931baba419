//! A process that is paused on its way into the kernel may have been replaced by the time that it wakes.

use regrow_tests::{Job, Process, Program, succeed};
use rustix::process::Signal;
use std::fs::read_to_string;
use std::os::unix::fs::FileExt;
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::Duration;

/// Longer than any lease.
const PAUSE: Duration = Duration::from_millis(2500);

const EXT4: i64 = 0xef53;
const TMPFS: i64 = 0x0102_1994;

const FIVE: &str = "-n 1 --machines 5 --checkpoint-every 1h";

/// The process that will make the change, and the command that lets it get as far as `point`.
fn freezer(job: &mut Job, point: &str) -> (Process, Command) {
    freezer_at(job, point, "line")
}

fn freezer_at(job: &mut Job, point: &str, text: &str) -> (Process, Command) {
    let pid = read_to_string(job.wait_for_file("ready").path("ready")).unwrap();
    let mut command = Command::new(Program::new("freeze.c", "").path);
    command.args([&pid, point, text]).current_dir(job.path(""));
    (Process::find(pid.parse().unwrap()).unwrap(), command)
}

fn pause_daemon(job: &mut Job) -> Process {
    let status = job.status();
    let daemon = status.machines.iter().find(|it| status.ranks_on(&it.name) == [0]);
    let daemon = daemon.and_then(|it| Process::find(it.pid?)).expect("the rank has a daemon");
    assert!(daemon.signal(Signal::STOP));
    job.wait("the daemon to stop", |_| daemon.is_stopped().then_some(()));
    daemon
}

#[test]
fn a_process_that_is_paused_just_before_a_write_looks_at_its_lease_again() {
    for how in ["write", "append", "child"] {
        let options = "-n 1 --checkpoint-every 1h --failure-timeout 5m";
        let mut job = Job::run(options, &Program::new("paused.c", how));
        let (process, mut freeze) = freezer(&mut job, "before");
        succeed(&mut freeze);
        let daemon = pause_daemon(&mut job);
        sleep(PAUSE);
        assert!(process.signal(Signal::CONT));
        sleep(Duration::from_millis(500));
        let early = read_to_string(job.path("log")).unwrap();
        daemon.signal(Signal::CONT);
        assert_eq!([early, job.stop().read("log")], ["", "line\n"], "{how}");
    }
}

#[test]
fn a_command_clones_no_range_of_a_file_without_a_lease() {
    let mut job =
        Job::run("-n 1 --checkpoint-every 1h --failure-timeout 5m", &Program::new("paused.c", "clone"));
    let (command, _) = freezer(&mut job, "before");
    let has_returned = || command.read("comm").trim() == "returned";
    let daemon = pause_daemon(&mut job);
    sleep(PAUSE);
    let is_early = job.tell("go").comes_within(2, |_| has_returned());
    daemon.signal(Signal::CONT);
    assert!(!is_early, "the call was made after the lease had ended");
    job.wait("the call", |_| has_returned().then_some(()));
    job.stop();
}

#[test]
fn a_process_that_is_about_to_remove_the_record_of_its_lock_looks_at_its_lease_again() {
    let mut job =
        Job::run("-n 1 --checkpoint-every 1h --failure-timeout 5m", &Program::new("paused.c", "unlock"));
    let (process, mut freeze) = freezer_at(&mut job, "before", "unlink");
    succeed(&mut freeze);
    let daemon = pause_daemon(&mut job);
    sleep(PAUSE);
    assert!(process.signal(Signal::CONT));
    sleep(Duration::from_millis(500));
    let records = std::fs::read_dir(job.path("job/claims/locks")).unwrap().count();
    daemon.signal(Signal::CONT);
    assert_eq!(records, 1, "the record was removed without a lease");
    job.stop();
}

/// Wakes the rank after its successor has made the change, and its daemon once the rank has written that down.
fn wake_late(job: &mut Job, wake: impl FnOnce(&mut Job)) {
    let daemon = pause_daemon(job);
    job.wait_for_file("done");
    wake(job);
    job.wait("the note of a late call", |job| {
        std::fs::metadata(job.path("job/claims/late-0")).ok().filter(|it| it.len() > 0)
    });
    daemon.signal(Signal::CONT);
}

/// The rank's write lands after its successor has finished with the file. `before` and `after` come around that.
fn land_late(how: &str, before: impl FnOnce(&mut Job), after: impl FnOnce(&mut Job)) -> Job {
    let mut job = Job::run(FIVE, &Program::new("paused.c", how));
    let mut freeze = freezer(&mut job, "inside").1.stdin(Stdio::piped()).spawn().unwrap();
    wake_late(job.wait_for_file("frozen"), |job| {
        before(job);
        assert!(freeze.wait().unwrap().success());
    });
    after(&mut job);
    job.tell("stop");
    job
}

fn assert_halts_for_a_late_call(job: Job) {
    let outcome = job.assert_halts(&["log has finished that after it was replaced"]);
    assert!(!outcome.stderr.contains("No wrong result"), "{}", outcome.stderr);
}

#[test]
fn a_late_write_of_the_bytes_that_are_there_does_no_harm() {
    assert_eq!(land_late("write", |_| (), |_| ()).finish_with(0).read("log"), "line\n");
}

#[test]
fn a_late_write_over_newer_bytes_is_undone() {
    let job = land_late("overwrite", |_| (), |_| ());
    let probe = job.path("probe");
    std::fs::write(&probe, "x").unwrap();
    let last_read = || std::fs::metadata(&probe).unwrap().accessed().unwrap();
    let before = last_read();
    sleep(Duration::from_millis(20));
    read_to_string(&probe).unwrap();
    let kind = rustix::fs::statfs(&probe).unwrap().f_type;
    if last_read() == before || ![EXT4, TMPFS].contains(&kind) {
        // This file system does not say whether a file has been read or copied.
        assert_halts_for_a_late_call(job);
    } else {
        assert_eq!(job.finish_with(0).read("log"), "lane\n");
    }
}

/// A job that has not halted must have left `expected` in its log.
fn assert_halts_or_leaves(mut job: Job, expected: &str) {
    let end = job.tell("stop").wait_to_see("the end", |it| matches!(&*it.state, "finished" | "halted"));
    let log = read_to_string(job.path("log")).unwrap();
    assert!(end.state == "halted" || log == expected, "the late call went unnoticed, and left {log:?}");
}

/// The test stands for the cache of a file server's client, which keeps the first write for as long as the second.
#[test]
fn an_earlier_write_that_lands_with_a_late_one_is_not_overlooked() {
    let mut job = Job::run(FIVE, &Program::new("paused.c", "header"));
    let mut freeze = freezer(&mut job, "inside").1.stdin(Stdio::piped()).spawn().unwrap();
    let log = std::fs::File::create(job.wait_for_file("frozen").path("log")).unwrap();
    wake_late(&mut job, |_| {
        log.write_all_at(b"1\n", 0).unwrap();
        assert!(freeze.wait().unwrap().success());
    });
    assert_halts_or_leaves(job, "2\nline\n");
}

/// To the successor, that looks like a write which had landed before the pause.
#[test]
fn a_late_write_of_what_the_file_had_already_is_noticed() {
    assert_halts_or_leaves(land_late("rewrite", |_| (), |_| ()), "lane\n");
}

/// Only the process that made the call knows of it.
#[test]
fn a_late_write_whose_process_is_killed_as_it_returns_is_noticed() {
    let mut job = Job::run(FIVE, &Program::new("paused.c", "overwrite"));
    let mut freeze = freezer(&mut job, "last").1.stdin(Stdio::piped()).spawn().unwrap();
    let daemon = pause_daemon(job.wait_for_file("frozen"));
    job.wait_for_file("done");
    assert!(freeze.wait().unwrap().success());
    daemon.signal(Signal::CONT);
    assert_halts_or_leaves(job, "lane\n");
}

/// Its note goes among the claims of its own leg, which nobody reads any more.
#[test]
fn a_late_write_that_lands_after_a_resume_is_noticed() {
    // A launcher would kill the frozen machine as it ends, which it could not do to a real one.
    let mut job = Job::init(FIVE, &Program::new("paused.c", "overwrite"));
    job.start_nodes(5);
    let mut freeze = freezer(&mut job, "inside").1.stdin(Stdio::piped()).spawn().unwrap();
    let daemon = pause_daemon(job.wait_for_file("frozen"));
    assert_eq!(job.wait_for_file("done").command("stop job").0, 75);
    job.resume("--machines 5 --store other-store").wait_to_see("the next leg", |it| it.state == "running");
    assert!(freeze.wait().unwrap().success());
    job.wait("the late call", |job| (read_to_string(job.path("log")).ok()? == "line\n").then_some(()));
    daemon.signal(Signal::CONT);
    assert_halts_or_leaves(job, "lane\n");
}

/// No rank of the new leg has replayed that write, so none knows its bytes.
#[test]
fn a_write_that_lands_after_a_resume_from_an_older_archive_leaves_a_doubt() {
    let options = "-n 1 --machines 5 --archive-every 1s";
    let mut job = Job::init(options, &Program::new("paused.c", "overwrite"));
    job.start_nodes(5).wait_for_file("ready").wait_for_archive();
    let mut freeze = freezer(&mut job, "inside").1.stdin(Stdio::piped()).spawn().unwrap();
    let status = job.wait_for_file("frozen").status();
    let (hosts, others): (Vec<_>, Vec<_>) =
        status.machines.iter().partition(|it| status.ranks_on(&it.name) == [0]);
    // Without a quorum the rank gets no successor in this leg.
    job.kill_machines(&Vec::from_iter(others.iter().map(|it| &*it.name)));
    let daemon = hosts[0].pid.and_then(Process::find).unwrap();
    assert!(daemon.signal(Signal::STOP));
    job.resume("--machines 5 --store other-store").wait_for_file("done");
    assert!(freeze.wait().unwrap().success());
    job.wait("the late call", |job| (read_to_string(job.path("log")).ok()? == "line\n").then_some(()));
    daemon.signal(Signal::CONT);
    assert_doubts(job, "log when it was lost");
}

/// The process is dead, but a new container cannot see that.
#[test]
#[should_panic(expected = "has a file in danger")]
fn known_issue_a_job_that_was_killed_in_a_write_is_resumed_in_another_container_with_no_doubt() {
    let mut job = Job::run("-n 1 --machines 5 --archive-every 1s", &Program::new("paused.c", "overwrite"));
    job.wait_for_file("ready").wait_for_archive();
    succeed(&mut freezer(&mut job, "after").1);
    job.cut_all_power().tell("stop");
    let mut resume = Command::new("unshare");
    resume.args(["--map-current-user", "--pid", "--fork", "--kill-child", "--mount-proc"]);
    resume.arg(regrow_tests::staged_build().join("bin/regrow")).args(["resume", "job"]);
    let output = resume.current_dir(job.path("")).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

/// For a job whose first launcher is not the test's.
fn assert_doubts(mut job: Job, words: &str) {
    job.tell("stop").wait_to_see("the end", |it| it.state == "finished");
    let (code, said) = job.command("attach job");
    assert!(code == 1 && said.contains(words), "the late call went unnoticed, with code {code}: {said}");
}

/// Nobody writes the call down, and the bytes were known only to the successor that has failed.
#[test]
fn a_late_write_that_lands_unrecorded_after_its_successor_has_failed_too_is_noticed() {
    let mut job = Job::run(FIVE, &Program::new("paused.c", "overwrite"));
    let mut freeze = freezer(&mut job, "last").1.stdin(Stdio::piped()).spawn().unwrap();
    let daemon = pause_daemon(job.wait_for_file("frozen"));
    job.wait_for_file("done").kill_rank(0).wait_for_recovery();
    assert!(freeze.wait().unwrap().success());
    daemon.signal(Signal::CONT);
    assert_halts_or_leaves(job, "lane\n");
}

/// The successor looks for the old bytes, and these are other ones.
#[test]
fn a_users_change_to_bytes_that_were_in_doubt_halts_nothing() {
    let mut job = Job::run(FIVE, &Program::new("paused.c", "overwrite"));
    succeed(&mut freezer(&mut job, "before").1);
    job.kill_rank(0).wait_for_file("done");
    std::fs::write(job.path("log"), "lone\n").unwrap();
    assert_eq!(job.stop().read("log"), "lone\n");
}

#[test]
fn a_late_write_that_somebody_has_read_halts_the_job() {
    let read = |job: &mut Job| assert_eq!(read_to_string(job.path("log")).unwrap(), "line\n");
    assert_halts_for_a_late_call(land_late("overwrite", |_| (), read));
}

#[test]
fn a_late_write_that_lands_after_the_successor_has_failed_too_halts_the_job() {
    let fail = |job: &mut Job| {
        job.kill_rank(0).wait_for_recovery();
    };
    assert_halts_for_a_late_call(land_late("overwrite", fail, |_| ()));
}

#[test]
fn a_late_append_halts_the_job() {
    assert_halts_for_a_late_call(land_late("append", |_| (), |_| ()));
}

#[test]
fn a_script_that_freezes_inside_a_call_has_raised_its_fence() {
    let mut job = Job::run(FIVE, &Program::new("loose_ends.c", "frozen").through("wrappers.sh"));
    let pid = job.wait_for_line("waiting").wait_to_see("the script", |it| it.ranks[0].pid.is_some()).ranks[0]
        .pid
        .unwrap();
    let mut freeze = Command::new(Program::new("freeze.c", "").path);
    freeze.arg(pid.to_string()).args(["inside", "log"]).current_dir(job.path("")).stdin(Stdio::piped());
    let mut freeze = freeze.spawn().unwrap();
    let daemon = pause_daemon(job.wait_for_file("frozen"));
    job.wait_for_warning("it failed before its first checkpoint");
    // The halt may have ended the script already.
    freeze.wait().unwrap();
    daemon.signal(Signal::CONT);
    let outcome = job.assert_halts(&["it failed before its first checkpoint", "had changed log"]);
    assert!(!outcome.file("ready").exists(), "a successor has run");
}

#[test]
fn a_write_that_had_landed_before_the_pause_does_not_halt_the_job() {
    for how in ["write", "append"] {
        let mut job = Job::run(FIVE, &Program::new("paused.c", how));
        let (process, mut freeze) = freezer(&mut job, "after");
        succeed(&mut freeze);
        wake_late(&mut job, |_| assert!(process.signal(Signal::CONT)));
        job.tell("stop");
        assert_eq!(job.finish_with(0).read("log"), "line\n");
    }
}

/// Lets the call land when nothing of the job is left that could notice. Returns the job's code and words, and then the file.
fn land_after_the_end(how: &str, text: &str, before_the_end: impl FnOnce(&Job)) -> ((i32, String), String) {
    // A launcher would kill the frozen machine as it ends, which it could not do to a real one.
    let mut job = Job::init(FIVE, &Program::new("paused.c", how));
    job.start_nodes(5).attach();
    let (process, mut freeze) = freezer_at(&mut job, "last", text);
    let mut freeze = freeze.stdin(Stdio::piped()).spawn().unwrap();
    let daemon = pause_daemon(job.wait_for_file("frozen"));
    before_the_end(job.wait_for_file("done"));
    job.tell("stop").wait_to_see("the end", |it| it.state == "finished");
    assert!(process.is_alive() && freeze.wait().unwrap().success());
    let ending = job.command("attach job");
    daemon.signal(Signal::CONT);
    (ending, read_to_string(job.path("log")).unwrap())
}

#[test]
fn a_write_an_append_or_a_truncation_that_lands_after_the_end_misses_the_file() {
    for (how, text, right) in
        [("overwrite", "line", "lane\n"), ("append", "line", "line\n"), ("empty", "truncate", "line\n")]
    {
        let ((code, said), log) = land_after_the_end(how, text, |_| ());
        assert_eq!((code, &*log), (0, right), "the finished file was spoilt by {how}: {said}");
    }
}

#[test]
fn a_late_write_to_a_file_that_cannot_be_fenced_leaves_a_doubt_only_if_it_could_do_harm() {
    for (how, right) in [("overwrite", 1), ("append", 1), ("write", 0)] {
        let link = |job: &Job| std::fs::hard_link(job.path("log"), job.path("second")).unwrap();
        let ((code, said), _) = land_after_the_end(how, "line", link);
        assert_eq!((code, said.contains("log when it was lost")), (right, right == 1), "{how}: {said}");
    }
}

#[test]
fn a_late_write_to_a_file_that_the_job_has_replaced_leaves_no_doubt() {
    let ((code, said), log) = land_after_the_end("replace", "line", |_| ());
    assert_eq!((code, &*log), (0, "next\n"), "{said}");
}

/// The rank freezes inside a write on the computer `a`, whose processes no other can see, to a shared file system that is not NFS.
/// Its successor writes over that, and then come `commands`.
fn assert_says_after_freeze_elsewhere(commands: &str, expected: &[&str]) {
    assert_says_after_freeze_in("overwrite", "line", commands, expected);
}

fn assert_says_after_freeze_in(how: &str, text: &str, commands: &str, expected: &[&str]) {
    let [paused, freeze] = ["paused.c", "freeze.c"].map(|it| Program::new(it, "").path.display().to_string());
    let wrapper = format!("echo waiting for go; exec {paused} {how}");
    let commands = format!(
        r#"await '[ -e ready ]'; rank=$(<ready); daemon=$(cut -d' ' -f4 /proc/$rank/stat)
        mkfifo /srv/thaw; {freeze} $rank last {text} </srv/thaw & thawed=$!; exec 4>/srv/thaw
        await '[ -e frozen ]'; kill -STOP $daemon; await '[ -e done ]'; thaw() {{ exec 4>&-; wait $thawed; echo "log $(<log)"; }}
        finished() {{ touch stop; await "regrow status job --json | grep -q state.:.finished"; }}
        {commands}"#
    );
    let ranks = if ["shared", "taken"].contains(&how) { 2 } else { 1 };
    let options = format!("-n {ranks} -k 2 --checkpoint-every 1h --host-list 'a,b,c,d spare'");
    crate::own_disks::assert_says_after(
        "ln -s $PWD/out /srv/shared; cd /srv/shared",
        &options,
        &wrapper,
        "",
        &commands,
        expected,
    );
}

#[test]
fn another_computers_late_write_misses_a_file_on_any_shared_file_system() {
    assert_says_after_freeze_elsewhere("finished; thaw; ended", &["log lane", "exit 0"]);
}

#[test]
fn another_computers_write_that_cannot_be_fenced_is_a_doubt_until_a_daemon_there_has_found_its_process_dead()
{
    let heard = |kill: &str| {
        format!(
            r#"ln log second; {kill} before=$(cksum <job/heard/a)
            ssh a regrow node $PWD/job --name e --address a:7799 --store /var/tmp/e 4>&- &
            await '[ "$(cksum <job/heard/a)" != "$before" ]'; finished; kill -KILL $daemon; ended"#
        )
    };
    assert_says_after_freeze_elsewhere(&heard(""), &["a was changing /srv/shared/log", "exit 1"]);
    assert_says_after_freeze_elsewhere(&heard("kill -KILL $rank;"), &["exit 0"]);
}

const SWITCH_OFF: &str = "kill -KILL $rank; find job/in-flight -type f -delete";

/// The commands that reboot the frozen computer, and then let the job end.
fn after_reboot(before: &str, after: &str) -> String {
    format!(
        r#"{before}; kill -KILL $daemon; (cd $INSIDE; reboot a); before=$(cksum <job/heard/a)
        ssh a regrow node $PWD/job --name e --address a:7799 --store /var/tmp/e 4>&- &
        await '[ "$(cksum <job/heard/a)" != "$before" ]'; touch stop; ended; {after}"#
    )
}

/// No look at the file shows whether such a call has landed, and the job might have acted on it.
#[test]
fn a_change_of_mode_that_may_have_landed_before_a_reboot_leaves_a_doubt_unless_the_user_rules_that_out() {
    let rebooted = |before| after_reboot(before, "stat -c 'mode %a' log");
    let expected = ["a was changing /srv/shared/log", "exit 1", "mode 644"];
    assert_says_after_freeze_in("protect", "chmod", &rebooted("thaw"), &expected);
    let switched_off = rebooted(SWITCH_OFF);
    assert_says_after_freeze_in("protect", "chmod", &switched_off, &["exit 0", "mode 600"]);
}

#[test]
fn a_late_write_that_lands_between_two_adjoining_writes_of_another_rank_leaves_a_doubt() {
    let mut job = Job::run("-n 2 --machines 5 --checkpoint-every 1h", &Program::new("paused.c", "adjoining"));
    let mut freeze = freezer(&mut job, "last").1.stdin(Stdio::piped()).spawn().unwrap();
    let daemon = pause_daemon(job.wait_for_file("frozen"));
    job.wait("the first write", |job| (read_to_string(job.path("log")).ok()? == "ABne\n").then_some(()));
    assert!(freeze.wait().unwrap().success());
    let other = job.wait_to_see("the other rank", |it| it.ranks[1].pid.is_some()).ranks[1].pid;
    assert!(other.and_then(Process::find).unwrap().signal(Signal::WINCH));
    assert_eq!(read_to_string(job.wait_for_file("done").path("log")).unwrap(), "liCD\n");
    daemon.signal(Signal::CONT);
    job.stop_with_doubt("log when it was lost");
}

#[test]
fn a_late_write_over_another_ranks_bytes_leaves_a_doubt_after_a_reboot_unless_the_user_rules_that_out() {
    let expected = ["a was changing /srv/shared/log", "exit 1", "then line"];
    assert_says_after_freeze_in("shared", "line", &after_reboot("thaw", "echo then $(<log)"), &expected);
    let switched_off = after_reboot(SWITCH_OFF, "echo then $(<log)");
    assert_says_after_freeze_in("shared", "line", &switched_off, &["exit 0", "then ABne"]);
}

/// Nothing shows whether the write has landed. Here it does not, since a look just then would halt the job.
#[test]
fn a_late_write_that_another_rank_may_have_read_and_deleted_leaves_a_doubt_after_a_reboot() {
    let commands = after_reboot("kill -KILL $rank; touch take; await '[ ! -e log ]'", "");
    assert_says_after_freeze_in("taken", "line", &commands, &["a was changing /srv/shared/log", "exit 1"]);
}

/// The file is then just as its own rank has left it, and only the claims of the last leg show the other's write.
#[test]
fn a_late_write_over_another_ranks_bytes_leaves_a_doubt_after_a_resume() {
    let commands = "thaw; kill -KILL $daemon; stop; touch stop; launch resume job --host-list b,c,d; ended";
    assert_says_after_freeze_in(
        "shared",
        "line",
        commands,
        &["log line", "a was changing /srv/shared/log", "exit 1"],
    );
}

#[test]
fn a_late_append_whose_process_is_killed_as_it_returns_leaves_a_doubt() {
    let mut job = Job::run(FIVE, &Program::new("paused.c", "append"));
    let mut freeze = freezer(&mut job, "last").1.stdin(Stdio::piped()).spawn().unwrap();
    let daemon = pause_daemon(job.wait_for_file("frozen"));
    job.wait_for_file("done");
    assert!(freeze.wait().unwrap().success());
    daemon.signal(Signal::CONT);
    job.stop_with_doubt("log when it was lost");
}

#[test]
fn a_process_that_dies_in_a_call_after_it_was_replaced_leaves_no_doubt() {
    for (how, right) in [("overwrite", "lane\n"), ("append", "line\n")] {
        let mut job = Job::run(FIVE, &Program::new("paused.c", how));
        let (process, mut freeze) = freezer(&mut job, "inside");
        let mut freeze = freeze.stdin(Stdio::piped()).spawn().unwrap();
        let daemon = pause_daemon(job.wait_for_file("frozen"));
        std::fs::hard_link(job.wait_for_file("done").path("log"), job.path("second")).unwrap();
        assert!(process.signal(Signal::KILL));
        freeze.wait().unwrap();
        daemon.signal(Signal::CONT);
        job.tell("stop");
        assert_eq!(job.finish_with(0).read("log"), right);
    }
}

#[test]
fn a_name_that_an_outsider_has_taken_away_is_not_made_again() {
    for point in ["before", "after"] {
        let mut job = Job::run(FIVE, &Program::new("paused.c", "request"));
        succeed(&mut freezer(&mut job, point).1);
        let was_taken = std::fs::remove_dir(job.path("queue/line")).is_ok();
        assert_eq!(was_taken, point == "after");
        job.kill_rank(0).tell("stop");
        if was_taken {
            job.assert_halts(&["queue/line, and a process that is no rank has changed that"]);
        } else {
            job.finish();
        }
    }
}

#[test]
fn a_rank_that_is_killed_between_its_claim_and_its_call_survives_an_outsiders_new_file() {
    for loses_machine in [false, true] {
        let mut job = Job::run(FIVE, &Program::new("paused.c", "request"));
        succeed(&mut freezer(&mut job, "early").1);
        // The directory's time must move, however coarse it is.
        sleep(Duration::from_millis(20));
        job.tell("queue/other");
        if loses_machine {
            job.kill_machines(&["m0"])
        } else {
            job.kill_rank(0)
        };
        assert!(job.stop().file("queue/line").is_dir());
    }
}
