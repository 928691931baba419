//! What a rank has open or running when an archive is taken, when it is stopped, and when it exits.

use regrow_tests::{Job, Process, Program, repository, succeed};
use rustix::process::Signal;
use std::process::Command;
use std::time::Duration;

const ONE: &str = "-n 1 --checkpoint-every 1h";

fn program(what: &str) -> Program {
    Program::new("loose_ends.c", what)
}

#[test]
fn tee_goes_on_logging_after_an_archive() {
    let mut job = Job::run("-n 1 --archive-every 1s", &program("steps").through("tee.sh"));
    job.wait_for_file("ready").wait_for_archive();
    assert_eq!(job.stop().read("log"), "step 1\nstep 2\n");
}

#[test]
fn a_pipe_from_a_child_is_still_recorded_after_an_archive() {
    let mut job = Job::run(ONE, &program("pipe"));
    job.wait_for_file("old").stop_with_archive();
    job.resume("").tell("go").wait_for_file("ready").kill_rank(0);
    assert_eq!(job.stop().stdout, "42\n");
}

#[test]
fn a_filter_that_outlives_the_script_gets_all_of_its_output_through() {
    let mut job = Job::run(ONE, &program("substituted").through("wrappers.sh"));
    job.tell("stop").wait_for_warning("the job waits for").tell("more");
    let outcome = job.finish();
    assert_eq!([outcome.read("log"), outcome.stdout], ["last\n"; 2]);
}

#[test]
fn a_script_that_forbids_any_write_to_a_file_may_still_make_a_directory() {
    let mut job = Job::run(ONE, &program("limited").through("wrappers.sh"));
    job.wait_for_file("ready");
    assert!(job.stop().file("made/too").is_dir());
}

/// The rank has run this command, which finishes `packed` in the background once there is a file called `more`.
fn packing(options: &str, redirection: &str) -> Job {
    packing_with("sh", options, redirection)
}

fn packing_with(shell: &str, options: &str, redirection: &str) -> Job {
    let mut job = Job::init(options, &program("command"));
    let wait = r#"until [ -e more ] || [ ! -e "$PWD" ]; do sleep 1; done"#;
    let command =
        format!("{shell} -c 'echo first >packed; {wait}; echo second >>packed; echo done' {redirection} &");
    std::fs::write(job.path("command"), command).unwrap();
    job.start_nodes(1).attach().wait_for_file("ready");
    job
}

#[test]
fn a_job_waits_for_what_a_rank_has_left_in_the_background() {
    for (redirection, printed) in [("", "done\n"), (">/dev/null 2>&1", "")] {
        let mut job = packing(ONE, redirection);
        job.tell("stop").wait_for_warning("the job waits for").tell("more");
        let outcome = job.finish();
        assert_eq!([outcome.read("packed"), outcome.stdout], ["first\nsecond\n", printed]);
    }
}

#[test]
fn a_rehearsal_that_comes_after_the_ranks_exit_does_not_cut_that_short() {
    let mut job = packing(ONE, "");
    job.tell("stop").wait_for_warning("the job waits for").regrow("kill job --rank 0");
    // The order is carried out at the daemon's next tick, and nothing shows that it has been passed over.
    std::thread::sleep(Duration::from_secs(2));
    job.tell("more");
    assert_eq!(job.finish().read("packed"), "first\nsecond\n");
}

/// The rank has run this command and exited, and the job has ended.
fn leaving(options: &str, command: &str) -> Job {
    leaving_by(&program("command"), options, command)
}

fn leaving_by(program: &Program, options: &str, command: &str) -> Job {
    let mut job = Job::init(options, program);
    std::fs::write(job.path("command"), command).unwrap();
    job.start_nodes(1).attach().wait_for_file("ready");
    job.tell("stop").wait("the job to end", |job| job.has_ended().then_some(()));
    job
}

/// It finishes `packed` once there is a file called `more`. The rank goes on when it listens.
const SERVER: &str = r#"setsid python3 -c '
import os, socket, time
open("packed", "w").write("first\n")
server = socket.socket(socket.AF_UNIX); server.bind("socket"); server.listen()
while os.path.exists("packed") and not os.path.exists("more"): time.sleep(1)
open("packed", "a").write("second\n")' & until [ -e socket ]; do sleep 0.1; done"#;

#[test]
fn a_helper_that_does_not_end_is_neither_waited_for_nor_killed() {
    let mut job = leaving("-n 1 --wait-for-machines 1h", SERVER);
    job.tell("more");
    let outcome = job.finish();
    assert!(outcome.stderr.contains("is no longer waited for"), "{}", outcome.stderr);
    assert_eq!(outcome.read("packed"), "first\nsecond\n");
}

#[test]
fn a_lingering_helper_is_not_killed_for_a_change_once_the_job_directory_has_gone() {
    let mut job = leaving("-n 1 --wait-for-machines 1h", SERVER);
    let mut connection = std::os::unix::net::UnixStream::connect(job.path("socket")).unwrap();
    std::fs::rename(job.path("job"), job.path("moved")).unwrap();
    job.tell("more");
    // This waits for the helper to end.
    let _ = std::io::Read::read(&mut connection, &mut [0]);
    std::fs::rename(job.path("moved"), job.path("job")).unwrap();
    assert_eq!(job.finish().read("packed"), "first\nsecond\n");
}

#[test]
fn a_lingering_helper_does_not_stand_still_once_another_job_has_taken_the_directorys_name() {
    let mut job = leaving("-n 1 --wait-for-machines 1h", SERVER);
    std::fs::rename(job.path("job"), job.path("moved")).unwrap();
    job.regrow("init job --store other -n 1 -- /bin/true");
    let listing = |job: &Job| Command::new("find").arg(job.path("job")).output().unwrap().stdout;
    let before = listing(&job);
    job.tell("more");
    let goes_on =
        job.comes_promptly(30, |job| std::fs::read(job.path("packed")).unwrap() == b"first\nsecond\n");
    let after = listing(&job);
    std::fs::remove_dir_all(job.path("job")).unwrap();
    std::fs::rename(job.path("moved"), job.path("job")).unwrap();
    assert!(goes_on, "the server stands still");
    assert!(before == after, "it has written in the other job's directory");
    job.finish();
}

#[test]
fn what_it_changes_after_a_later_archive_refuses_a_resume_and_is_left_as_it_is() {
    let mut job = Job::init("-n 2 --wait-for-machines 1h", &Program::new("after_archive.c", "leave"));
    std::fs::write(job.path("command"), SERVER).unwrap();
    job.start_nodes(1).attach().wait_for_warning("is no longer waited for");
    job.wait("the exit", |job| job.regrow("status job").find("exited 0"));
    assert_eq!(job.command("stop job").0, 75);
    let is_whole = |job: &Job| std::fs::read(job.path("packed")).unwrap() == b"first\nsecond\n";
    // This waits for the helper to end.
    job.tell("more").end_leg(75);
    job.assert_refuses("resume job --no-start", "which a rank had left running as it exited, changed files");
    job.regrow("resume job --no-start --accept-wrong-files");
    assert!(is_whole(&job));
}

/// To exit with 1 would fail every job that uses `ssh-agent`.
#[test]
fn a_detached_server_that_has_yet_to_finish_its_file_is_left_running_as_under_mpich() {
    let server = SERVER.replace("' & until", "' >/dev/null 2>&1 & until");
    let (directory, program) = (tempfile::tempdir().unwrap(), program("command"));
    std::fs::write(directory.path().join("server"), &server).unwrap();
    std::fs::write(directory.path().join("stop"), "").unwrap();
    // It would otherwise have MPICH's own descriptors, which Python's `subprocess` and any daemon close.
    let detached = "python3 -c 'import subprocess as s; s.run([\"sh\", \"server\"])'";
    std::fs::write(directory.path().join("command"), detached).unwrap();
    let mut mpich = Command::new("mpiexec.mpich");
    succeed(mpich.args(["-n", "1"]).arg(&program.path).arg(&program.args).current_dir(&directory));
    let expected = std::fs::read_to_string(directory.path().join("packed")).unwrap();

    let mut job = leaving("-n 1", &server);
    let packed = std::fs::read_to_string(job.path("packed")).unwrap();
    job.tell("more");
    job.finish();
    assert_eq!([packed, expected], ["first\n"; 2]);
}

#[test]
fn an_idle_process_with_no_work_of_its_own_is_not_waited_for_or_killed() {
    let mut job = Job::init("-n 1 --wait-for-machines 5s", &program("command"));
    std::fs::write(job.path("command"), "tail -f /dev/null & echo $! >pid").unwrap();
    job.start_nodes(1).attach().wait_for_file("ready");
    job.tell("stop").wait("the job to end", |job| job.has_ended().then_some(()));
    let pid = std::fs::read_to_string(job.path("pid")).unwrap();
    assert!(Process::find(pid.trim().parse().unwrap()).unwrap().signal(Signal::KILL));
    assert!(job.finish().stderr.contains("is no longer waited for"));
}

/// A wrapper that logs through `tee` and kills its watchdog leaves these two.
#[test]
fn a_filter_that_a_sleep_keeps_open_does_not_spoil_the_exit_code() {
    for (source, code) in [("sleep 600", 0), ("cat 0<>tape", 1)] {
        let mut job = Job::init("-n 1 --wait-for-machines 5s", &program("command"));
        let command = format!("mkfifo tape; sh -c 'echo $$ >pid; exec {source}' | tee log &");
        std::fs::write(job.path("command"), command).unwrap();
        job.start_nodes(1).attach().wait_for_file("ready");
        job.tell("stop").wait("the job to end", |job| job.has_ended().then_some(()));
        let pid = std::fs::read_to_string(job.path("pid")).unwrap();
        // The `sleep` has been ended for the sake of the filter.
        if code != 0 {
            assert!(Process::find(pid.trim().parse().unwrap()).unwrap().signal(Signal::KILL));
        }
        job.finish_with(code);
    }
}

/// The first `tee` waits for a reader of `tape`. The second is fed by the errors of a process in another session.
#[test]
fn a_filter_that_is_held_up_or_has_more_to_come_spoils_the_exit_code() {
    for command in [
        "echo result | sh -c 'echo $$ >pid; exec tee tape log' &",
        "setsid sh -c 'echo $$ >pid; read line <>tape' 2>&1 >/dev/null | tee log &",
    ] {
        let mut job = Job::init("-n 1 --wait-for-machines 5s", &program("command"));
        std::fs::write(job.path("command"), format!("mkfifo tape; {command}")).unwrap();
        job.start_nodes(1).attach().wait_for_file("ready");
        job.tell("stop").wait("the job to end", |job| job.has_ended().then_some(()));
        let pid = std::fs::read_to_string(job.path("pid")).unwrap();
        assert!(Process::find(pid.trim().parse().unwrap()).unwrap().signal(Signal::KILL));
        job.finish_with(1);
    }
}

#[test]
fn a_tail_that_has_yet_to_write_is_given_the_end_of_its_input() {
    for filter in ["tail -n 1 >log", "tail -n 1 | tee log"] {
        let command = format!("sh -c 'echo result; exec sleep 3600' | {filter} &");
        let job = leaving("-n 1 --wait-for-machines 5s", &command);
        let log = std::fs::read_to_string(job.path("log")).unwrap();
        job.finish();
        assert!(log == "result\n", "the job has succeeded with an empty file");
    }
}

/// The end of its `sleep` would set it off.
#[test]
fn a_watchdog_is_left_asleep() {
    let command = "(sh -c 'echo $$ >pid; exec sleep 3600'; touch fired) &";
    let job = leaving("-n 1 --wait-for-machines 5s", command);
    let (pid, has_fired) = (std::fs::read_to_string(job.path("pid")).unwrap(), job.path("fired").exists());
    assert!(Process::find(pid.trim().parse().unwrap()).unwrap().signal(Signal::KILL) && !has_fired);
    job.finish_with(1);
}

const PAUSING: &str =
    "sh -c 'kill -STOP $$; echo result >log' & until grep -q stopped /proc/$!/status; do sleep 0.1; done";

fn assert_paused_helper_finishes(options: &str) {
    let job = leaving(options, PAUSING);
    assert!(job.finish().file("log").exists(), "the job has succeeded without the file");
}

#[test]
fn a_helper_that_is_paused_as_the_rank_exits_finishes_its_file() {
    assert_paused_helper_finishes(ONE);
}

#[test]
fn a_paused_helper_finishes_its_file_with_protection_off() {
    assert_paused_helper_finishes("-n 1 --protection off");
}

/// The job's command is a file with this text, where WRAPPER stands for a static one that starts the program and waits for it.
fn assert_it_finishes_under_a_wrapper(script: &str) {
    let directory = tempfile::tempdir().unwrap();
    let [wrapper, path] = ["wrapper", "script"].map(|name| directory.path().join(name));
    let source = repository().join("tests/programs/waiting_wrapper.c");
    succeed(Command::new("gcc").args(["-static", "-o"]).args([&wrapper, &source]));
    let script = script.replace("WRAPPER", wrapper.to_str().unwrap());
    succeed(
        Command::new("sh").args(["-c", r#"printf '%s\n' "$0" >"$1"; chmod +x "$1""#, &script]).arg(&path),
    );
    let args = format!("{} command", program("").path.display());
    let job = leaving_by(&Program { path, args }, ONE, PAUSING);
    assert!(job.finish().file("log").exists(), "the job has succeeded without the file");
}

#[test]
fn a_paused_helper_finishes_its_file_under_a_static_wrapper() {
    assert_it_finishes_under_a_wrapper("#!WRAPPER /bin/sh\nexec \"$@\"");
    assert_it_finishes_under_a_wrapper("#!/bin/sh\nexec WRAPPER \"$@\"");
}

#[test]
fn a_paused_helper_finishes_its_file_under_a_static_wrapper_that_has_an_older_child() {
    assert_it_finishes_under_a_wrapper(
        "#!/bin/sh\nuntil [ -e stop ] || [ ! -e \"$PWD\" ]; do sleep 0.1; done &\nexec WRAPPER \"$@\"",
    );
}

/// Python's `subprocess` closes the descriptors by which the daemon would know of the helper. That ends once the daemon waits for it.
fn assert_waits_for_popen(options: &str, python: &str) {
    let helper = "until [ -e more ] || grep -q waits.for console.err; do sleep 0.1; done; echo result >log";
    let popen = format!(r#"Popen("{helper}", shell=True, stdout=DEVNULL, stderr=DEVNULL)"#);
    let mut job = leaving(options, &format!("{python} -c 'from subprocess import *; {popen}'"));
    let is_whole = job.path("log").exists();
    job.tell("more");
    job.finish();
    assert!(is_whole, "the job has succeeded without the file");
}

#[test]
fn a_helper_that_has_closed_all_descriptors_is_waited_for_with_protection_off() {
    assert_waits_for_popen("-n 1 --protection off", "python3");
}

#[test]
fn a_helper_that_an_unwatched_program_has_started_with_no_descriptors_is_waited_for() {
    assert_waits_for_popen(ONE, "env -u LD_PRELOAD python3");
}

#[test]
fn a_helper_that_has_left_the_ranks_group_too_is_waited_for() {
    assert_waits_for_popen(ONE, "env -u LD_PRELOAD setsid python3");
    assert_waits_for_popen("-n 1 --protection off", "setsid python3");
}

#[test]
fn a_rank_does_not_wait_for_the_helper_of_another_on_its_machine() {
    let mut job = Job::init("-n 2", &Program::new("errands.c", ""));
    let helper = r#"until [ -e more ] || [ ! -e "$PWD" ]; do sleep 0.1; done &"#;
    crate::unwatched::run_errand(job.start_nodes(1).attach(), helper).tell("stop");
    job.wait("rank 1's exit to count", |job| job.regrow("status job").find("exited 0"));
    job.wait_for_warning("rank 0 has exited, and the job waits for").tell("more");
    assert!(!job.finish().stderr.contains("rank 1 has exited"));
}

/// Nothing tells it from a monitor that loops for ever, so it is not waited for without end, and it is not killed.
#[test]
fn a_job_does_not_succeed_while_an_idle_helper_has_yet_to_finish_its_file() {
    for redirection in ["", ">/dev/null 2>&1"] {
        let mut job = packing("-n 1 --wait-for-machines 5s", redirection);
        job.tell("stop").wait("the job to end", |job| job.has_ended().then_some(()));
        job.tell("more");
        let outcome = job.finish_with(1);
        assert!(outcome.stderr.contains("is no longer waited for"), "{}", outcome.stderr);
        assert!(outcome.stderr.lines().last().unwrap().contains("may not be whole"), "{}", outcome.stderr);
        assert_eq!(outcome.read("packed"), "first\nsecond\n");
    }
}

#[test]
fn a_job_does_not_succeed_while_cat_has_yet_to_finish_its_file() {
    let mut job = Job::init("-n 1 --wait-for-machines 5s", &program("command"));
    std::fs::write(job.path("command"), "mkfifo tape; cat <>tape >copy & echo $! >pid").unwrap();
    job.start_nodes(1).attach().wait_for_file("ready");
    job.tell("stop").wait("the job to end", |job| job.has_ended().then_some(()));
    let pid = std::fs::read_to_string(job.path("pid")).unwrap();
    assert!(Process::find(pid.trim().parse().unwrap()).unwrap().signal(Signal::KILL));
    job.finish_with(1);
}

#[test]
fn a_job_does_not_succeed_while_a_helper_with_its_own_session_has_yet_to_finish_its_file() {
    let mut job = packing_with("setsid sh", "-n 1 --wait-for-machines 5s", ">/dev/null 2>&1");
    job.tell("stop").wait("the job to end", |job| job.has_ended().then_some(()));
    job.tell("more");
    assert_eq!(job.finish_with(1).read("packed"), "first\nsecond\n");
}

/// It is idle for longer than a server is given.
#[test]
fn a_helper_with_a_session_of_its_own_is_waited_for_like_any_other() {
    let job = leaving("-n 1", "setsid sh -c 'sleep 16; echo result >log' >/dev/null 2>&1 &");
    assert!(job.path("log").exists(), "the job has ended without the file");
    job.finish();
}

#[test]
fn a_job_waits_for_a_redirected_helper_with_protection_off() {
    let mut job = packing("-n 1 --protection off", ">/dev/null 2>&1");
    job.tell("stop").wait_for_warning("the job waits for").tell("more");
    assert_eq!(job.finish().read("packed"), "first\nsecond\n");
}

#[test]
fn a_job_can_be_stopped_after_its_log_has_been_deleted() {
    let mut job = Job::run(ONE, &program("log"));
    std::fs::remove_file(job.wait_for_file("ready").path("log")).unwrap();
    job.stop_with_archive();
    job.resume("").wait_for_recovery();
    job.kill_rank(0).stop_with_archive();
    job.resume("").status();
    let outcome = job.stop();
    assert_eq!((&*outcome.stdout, outcome.file("log").exists()), ("first\nlast\n", false));
}

#[test]
fn a_job_whose_ranks_all_append_to_its_log_can_be_stopped_after_that_is_deleted() {
    let mut job = Job::run("-n 2 --checkpoint-every 1h", &program("log-appended"));
    std::fs::remove_file(job.wait_for_file("ready").path("log")).unwrap();
    job.stop_with_archive();
    job.resume("").status();
    job.stop();
}

#[test]
fn a_stop_that_cuts_off_what_a_rank_has_left_in_the_background_leaves_a_doubt() {
    for redirection in ["", ">/dev/null 2>&1"] {
        let mut job = packing(ONE, redirection);
        job.wait_for_file("packed").stop_with_archive();
        job.resume("").status();
        job.stop_with_doubt("was resumed without `sh`");
    }
}

#[test]
fn a_stop_after_the_end_of_what_a_rank_had_left_in_the_background_leaves_no_doubt() {
    let mut job = packing(ONE, "");
    let packer = r#"until [ -e more ]"#;
    job.tell("more").wait("the helper to end", |job| {
        let runs_here = |it: &std::fs::DirEntry| {
            std::fs::read_link(it.path().join("cwd")).is_ok_and(|cwd| cwd == job.path(""))
        };
        let mut processes = std::fs::read_dir("/proc").unwrap().flatten().filter(runs_here);
        let is_packer = |it: std::fs::DirEntry| {
            std::fs::read_to_string(it.path().join("cmdline")).is_ok_and(|it| it.contains(packer))
        };
        (!processes.any(is_packer)).then_some(())
    });
    job.stop_with_archive();
    job.resume("").status();
    assert_eq!(job.stop().read("packed"), "first\nsecond\n");
}

#[test]
fn a_child_that_a_handler_has_reaped_is_in_the_way_of_no_later_restore() {
    let mut job = Job::run("-n 2 --checkpoint-every 1s", &Program::new("launch.f90", ""));
    let count = job.wait_for_file("ready").status().ranks.iter().map(|rank| rank.checkpoints).max().unwrap();
    job.wait_for_checkpoints(count + 2).kill_rank(0).wait_for_recovery();
    job.stop_with_archive();
    job.resume("").status();
    let outcome = job.stop().with_whole_output();
    assert_eq!([outcome.read("log"), outcome.stdout], ["once\n"; 2]);
}

#[test]
fn a_rank_survives_failures_once_it_has_sent_or_received_after_commands_that_it_did_not_wait_for() {
    for program in [Program::new("launch_often.f90", ""), Program::new("ignored_children.c", "ignore")] {
        let mut job = Job::run("-n 2 --machines 5 --spares 1 --checkpoint-every 1h", &program);
        job.wait_for_file("ready").kill_rank(0).wait_for_recovery();
        job.kill_machines(&["m0"]);
        let outcome = job.stop().with_whole_output();
        assert_eq!([outcome.read("log"), outcome.stdout], ["once\n".repeat(3), "before\nonce\n".repeat(3)]);
    }
}

/// Replay would not run the handler.
#[test]
fn a_failure_halts_the_job_if_a_handler_of_the_ranks_own_has_reaped_a_command() {
    let mut job = Job::run("-n 2 --checkpoint-every 1h", &Program::new("ignored_children.c", "handle"));
    job.wait_for_file("ready").kill_rank(0).tell("stop");
    job.assert_halts(&["rank 0"]);
}

/// A known issue. The rank has been in one call ever since, where replay could find no point for the child's end.
#[test]
#[should_panic(expected = "it has halted for a command that nobody waited for")]
fn known_issue_a_rank_survives_a_failure_soon_after_a_command_that_it_did_not_wait_for() {
    let mut job = Job::run("-n 2 --checkpoint-every 1h", &Program::new("launch_and_wait.f90", ""));
    let pid = std::fs::read_to_string(job.wait_for_growth_from("pid", 0).path("pid")).unwrap();
    job.wait("the command to be reaped", |job| {
        (!job.path(&format!("/proc/{}", pid.trim())).exists()).then_some(())
    });
    job.kill_rank(0).tell("stop").wait("the job to end", |job| job.has_ended().then_some(()));
    let has_halted = job.has_warned_of("while a child process was running");
    assert!(!has_halted, "it has halted for a command that nobody waited for");
    assert_eq!(job.finish().read("pid"), pid);
}

#[test]
fn a_job_is_not_stopped_while_a_file_that_it_has_open_has_been_deleted() {
    // Each of the two ranks may read what the other writes.
    let shared = (program("log"), "-n 2 --checkpoint-every 1h", "log");
    for (program, options, name) in [shared, (program("private").through("wrappers.sh"), ONE, "notes")] {
        let mut job = Job::run(options, &program);
        std::fs::remove_file(job.wait_for_file("ready").path(name)).unwrap();
        job.assert_refuses("stop job", &format!("{name} open, which has been deleted"));
        job.stop();
    }
}

/// Both ranks have read the first line of `input` and keep it open, and the user has edited it since.
fn stopped_after_an_edit(what: &str) -> Job {
    let mut job = Job::init("-n 2 --checkpoint-every 1h", &program(what));
    std::fs::write(job.path("input"), "one\ntwo\n").unwrap();
    job.start_nodes(1).attach().wait_for_file("ready");
    std::fs::write(job.path("edited"), "another\n").unwrap();
    std::fs::rename(job.path("edited"), job.path("input")).unwrap();
    job.stop_with_archive();
    job
}

#[test]
fn an_input_that_has_been_replaced_while_it_is_open_is_in_the_way_of_no_archive() {
    let mut job = stopped_after_an_edit("input");
    job.resume("").status();
    job.stop_with_archive();
    job.resume("").status();
    assert_eq!(job.stop().stdout, "two\ntwo\n");
}

#[test]
fn a_resumed_rank_does_not_write_to_its_own_copy_of_an_input() {
    for what in ["input-written", "input-cut", "input-mapped", "input-lent", "input-watched"] {
        let mut job = stopped_after_an_edit(what);
        job.resume("").tell("stop");
        job.assert_halts(&["a copy that may only be read"]);
    }
}

/// Deletes `input`, which the job has open, and stops and resumes that. Gives its output.
fn end_without_its_input(program: &Program) -> String {
    let mut job = Job::init(ONE, program);
    std::fs::write(job.path("input"), "one\ntwo\n").unwrap();
    job.start_nodes(1).attach().wait_for_file("ready");
    std::fs::remove_file(job.path("input")).unwrap();
    job.stop_with_archive();
    job.resume("").status();
    job.stop().stdout
}

#[test]
fn a_resumed_script_reads_an_input_that_was_deleted_while_it_was_open() {
    assert_eq!(end_without_its_input(&program("reading").through("wrappers.sh")), "one\ntwo\n");
}

#[test]
fn a_resumed_rank_writes_for_the_first_time_to_a_file_that_was_deleted_while_it_was_open() {
    assert_eq!(end_without_its_input(&program("input-written")), "one\n");
}

/// A known issue. Each rank gets a copy of its own, and nothing says whether the other will read what one writes.
#[test]
#[should_panic(expected = "which has a copy that may only be read")]
fn known_issue_two_ranks_that_read_and_write_one_replaced_file_are_resumed() {
    let mut job = stopped_after_an_edit("input-written");
    job.resume("").tell("stop");
    job.finish_or_report();
}

#[test]
fn a_file_that_was_open_under_a_name_that_had_gone_is_found_after_a_resume() {
    let mut job = Job::run(ONE, &program("linked"));
    job.wait_for_file("linked").stop_with_archive();
    // This keeps its inode from being given to the copy that the second resume makes.
    let _original = std::fs::File::open(job.path("final")).unwrap();
    job.resume("").tell("go").wait_for_file("ready").cut_all_power();
    job.resume("").status();
    job.stop();
}

/// Sends a signal to the process that has started the rank.
fn signalled_within(how: &str, signal: Signal) -> Job {
    let mut job = Job::run(ONE, &program(how).through("wrappers.sh"));
    let rank = job.wait_for_file("ready").status().ranks[0].pid.and_then(Process::find).unwrap();
    assert!(rank.parent().and_then(Process::find).unwrap().signal(signal));
    job
}

fn assert_last_lines_run_once(mut job: Job) {
    job.wait_until("a restart", |status| status.ranks[0].incarnation > 0);
    assert!(!job.path("log").exists());
    job.tell("stop");
    assert_eq!(job.finish_with(0).read("log"), "done\n");
}

#[test]
fn a_script_that_is_terminated_does_not_run_its_exit_trap_before_the_program_has_ended() {
    assert_last_lines_run_once(signalled_within("trapped", Signal::TERM));
}

#[test]
fn a_sigterm_that_a_script_passes_on_is_a_failure_of_the_rank_that_dies_of_it() {
    pass_on(Signal::TERM, &["relaying", "exec-timed"]);
}

#[test]
fn a_sigquit_that_a_script_passes_on_is_a_failure_of_the_rank_that_dies_of_it() {
    pass_on(Signal::QUIT, &["exec-timed"]);
}

fn pass_on(signal: Signal, scripts: &[&str]) {
    for how in scripts {
        let mut job = signalled_within(how, signal);
        let status = job.wait_to_see("its effect", |it| {
            matches!(&*it.state, "finished" | "halted") || it.ranks[0].incarnation > 0
        });
        assert!(["running", "recovering"].contains(&&*status.state), "{how}: the job is {}", status.state);
        job.wait_until("a restart", |status| status.ranks[0].incarnation > 0);
        job.tell("stop");
        job.finish_with(0);
    }
}

/// A known issue. A shutdown that reaches the script seconds before the rank cannot be told from a request to end.
#[test]
#[should_panic(expected = "the job has halted for the trap")]
fn known_issue_a_job_survives_a_slow_shutdown_whose_trap_has_acted() {
    let job = signalled_within("cleaning", Signal::TERM);
    job.assert_halts(&["had begun to act on a signal"]);
    panic!("the job has halted for the trap");
}

#[test]
fn a_script_does_not_go_on_when_an_inner_one_is_killed() {
    let mut job = Job::run(ONE, &program("nested").through("wrappers.sh"));
    let status = job.wait_for_file("ready").status();
    let rank = status.ranks[0].pid.and_then(Process::find).unwrap();
    let inner = rank.parent().and_then(Process::find).unwrap();
    let outer = inner.parent().and_then(Process::find).unwrap();
    // The daemon would race with the outer script.
    let daemon = status.machines[0].pid.and_then(Process::find).unwrap();
    daemon.signal(Signal::STOP);
    job.wait("the daemon to stop", |_| daemon.is_stopped().then_some(()));
    inner.signal(Signal::KILL);
    job.wait("the outer script to end", |_| (!outer.is_alive()).then_some(()));
    daemon.signal(Signal::CONT);
    assert_last_lines_run_once(job);
}

#[test]
fn a_trap_that_asks_the_program_to_end_still_runs() {
    assert_eq!(signalled_within("asked", Signal::USR1).finish().read("log"), "done\n");
}

#[test]
fn a_job_does_not_succeed_if_a_trap_for_a_batch_systems_notice_has_killed_the_program() {
    for signal in [Signal::USR1, Signal::USR2, Signal::CONT, Signal::TSTP, Signal::POWER, Signal::ABORT] {
        let job = signalled_within("warned", signal);
        assert_eq!(job.assert_halts(&["its script another signal", "its code was 0"]).read("log"), "done\n");
    }
    signalled_within("warned-failing", Signal::USR1).finish_with(99);
}

#[test]
fn a_trap_for_sigterm_that_asks_the_program_to_end_runs() {
    let mut job = signalled_within("terminated", Signal::TERM);
    let status = job.wait_to_see("its effect", |it| it.state == "halted" || it.ranks[0].incarnation > 0);
    assert!(status.ranks[0].incarnation == 0, "the request to end was lost");
    // The signal may have been a shutdown's, so the program's 0 does not count.
    assert!(job.assert_halts(&["had been sent SIGTERM", "its code was 0"]).file("stop").exists());
}

#[test]
fn a_script_that_may_act_beside_its_rank_does_not_run_its_exit_trap_twice() {
    signalled_within("both", Signal::TERM).assert_halts(&["had begun to act on a signal"]);
}

/// Only the daemon is paused, so the process meets what it would on waking: a lease that has run out.
fn assert_needs_a_lease(mut job: Job) {
    let daemon = job.wait_for_file("waiting").status().machines[0].pid.and_then(Process::find).unwrap();
    daemon.signal(Signal::STOP);
    job.wait("the daemon to stop", |_| daemon.is_stopped().then_some(()));
    std::thread::sleep(Duration::from_secs(2));
    job.tell("go");
    std::thread::sleep(Duration::from_secs(1));
    let has_written = job.path("log").exists();
    daemon.signal(Signal::CONT);
    assert!(!has_written);
    assert_eq!(job.stop().read("log"), "late\n");
}

#[test]
fn a_rank_that_fails_while_it_waits_for_a_lease_has_left_no_child_in_doubt() {
    let mut job = Job::run(&format!("{ONE} --failure-timeout 1m"), &program("pipe"));
    let status = job.wait_for_file("old").status();
    let [daemon, rank] =
        [status.machines[0].pid, status.ranks[0].pid].map(|pid| pid.and_then(Process::find).unwrap());
    daemon.signal(Signal::STOP);
    job.wait("the daemon to stop", |_| daemon.is_stopped().then_some(()));
    std::thread::sleep(Duration::from_secs(2));
    job.tell("go");
    std::thread::sleep(Duration::from_secs(1));
    rank.signal(Signal::KILL);
    daemon.signal(Signal::CONT);
    job.tell("stop");
    assert_eq!(job.finish_with(0).stdout, "42\n");
}

#[test]
fn a_script_changes_no_file_without_a_lease() {
    assert_needs_a_lease(Job::run("-n 1 --failure-timeout 1m", &program("late").through("wrappers.sh")));
}

#[test]
fn a_child_changes_no_file_without_a_lease() {
    let mut job = Job::init("-n 1 --failure-timeout 1m", &program("command"));
    let command = r#"touch waiting; until [ -e go ] || [ ! -e "$PWD" ]; do sleep 0.1; done; echo late >>log"#;
    std::fs::write(job.path("command"), command).unwrap();
    job.start_nodes(1).attach();
    assert_needs_a_lease(job);
}

#[test]
fn a_thread_that_runs_one_command_after_another_does_not_keep_the_others_from_files() {
    Job::run(ONE, &program("crowded")).finish();
}

#[test]
#[should_panic(expected = "is no longer waited for")]
fn known_issue_an_idle_helper_is_waited_for_until_it_has_finished_its_file() {
    let mut job = packing("-n 1 --wait-for-machines 5s", "");
    job.tell("stop").comes_within(300, Job::has_ended);
    job.tell("more");
    assert_eq!(job.finish_or_report().read("packed"), "first\nsecond\n");
}
