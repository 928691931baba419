//! A process behind a wrapper is killed by itself. If it is the rank, or the rank can still start afresh, that has failed.
//! Otherwise the script goes on, as under MPICH.

use regrow_tests::{Job, Process, Program};
use rustix::process::Signal;
use std::path::Path;
use std::process::{Command, Stdio};

fn run(options: &str, how: &str) -> Job {
    Job::run(options, &Program::new("struck.c", how).through("struck.sh"))
}

/// The command in `directory` whose last argument is `victim`.
fn find_victim(directory: &Path) -> Option<Process> {
    let directory = directory.canonicalize().unwrap();
    let is_named = |process: Process| {
        std::fs::read_link(format!("/proc/{}/cwd", process.pid)).is_ok_and(|it| it == directory)
            && process.read("cmdline").ends_with("\0victim\0")
    };
    // A shell's child has the same arguments until it runs its command.
    let is_original =
        |process: Process| process.parent().and_then(Process::find).is_some_and(|it| !is_named(it));
    Process::all().find(|&it| is_named(it) && is_original(it))
}

fn victim(job: &mut Job) -> Process {
    job.wait_for_line("under way").wait("the victim", |job| find_victim(&job.path(".")))
}

/// Signals the victim, and lets its successor go on.
fn strike(mut job: Job, signal: Signal) -> Job {
    let victim = victim(&mut job);
    let script = victim.parent().and_then(Process::find).unwrap();
    assert!(victim.signal(signal));
    job.wait("its script to end", |_| (!script.is_alive()).then_some(()));
    job.tell("go");
    job
}

/// What a run has printed, and its files.
fn results(directory: &Path, stdout: &str) -> (Vec<String>, [Option<String>; 3]) {
    let mut lines = Vec::from_iter(stdout.lines().map(String::from));
    lines.sort();
    (lines, ["log", "made", "result"].map(|name| std::fs::read_to_string(directory.join(name)).ok()))
}

fn results_under_mpich(how: &str, signal: Signal) -> (Vec<String>, [Option<String>; 3]) {
    let (directory, program) =
        (tempfile::tempdir().unwrap(), Program::new("struck.c", how).through("struck.sh"));
    let path = |name: &str| directory.path().join(name);
    std::fs::create_dir(path("job")).unwrap();
    let mut mpiexec = Command::new("timeout");
    mpiexec.args(["5m", "mpiexec.mpich", "-n", "1"]).arg(&program.path).args(program.args.split_whitespace());
    let printed = std::fs::File::create(path("printed")).unwrap();
    let mut mpiexec = mpiexec.current_dir(&directory).stdin(Stdio::null()).stdout(printed).spawn().unwrap();
    let stdout = || std::fs::read_to_string(path("printed")).unwrap();
    std::fs::write(path("stop"), "").unwrap();
    while !(stdout().contains("under way")
        && find_victim(directory.path()).is_some_and(|it| it.signal(signal)))
    {
        assert!(mpiexec.try_wait().unwrap().is_none(), "{how} had no victim under MPICH");
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
    // A command that has outlived the victim must end too.
    while find_victim(directory.path()).is_some() {
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
    std::fs::write(path("go"), "").unwrap();
    assert!(mpiexec.wait().unwrap().success(), "{how} has failed under MPICH");
    results(directory.path(), &stdout())
}

fn assert_goes_on_as_under_mpich(mut job: Job, how: &str, signal: Signal) {
    job.tell("stop");
    let outcome = strike(job, signal).finish();
    assert_eq!(results(&outcome.file("."), &outcome.stdout), results_under_mpich(how, signal), "{how}");
}

#[test]
fn a_script_goes_on_as_under_mpich_when_a_command_beside_or_after_the_program_is_killed() {
    for how in ["background", "finishing"] {
        assert_goes_on_as_under_mpich(run("-n 1", how), how, Signal::KILL);
    }
}

#[test]
fn a_restored_script_goes_on_as_under_mpich_when_a_command_is_killed() {
    let mut job = run("-n 1", "finishing-later");
    job.wait_for_line("joined").kill_rank(0).wait_for_recovery();
    assert_goes_on_as_under_mpich(job, "finishing-later", Signal::KILL);
}

#[test]
fn a_script_goes_on_as_under_mpich_when_its_program_dies_before_mpi_init() {
    assert_goes_on_as_under_mpich(run("-n 1", "early"), "early", Signal::SEGV);
    for how in ["early-peeking", "early-unwatched", "early-beside"] {
        let mut job = run("-n 1", how);
        // Before this line the script may have made no change, and the rank would rightly start afresh.
        (how == "early-beside").then(|| job.wait_for_line("beside"));
        assert_goes_on_as_under_mpich(job, how, Signal::KILL);
    }
}

#[test]
fn a_rank_starts_afresh_if_its_program_or_a_command_is_killed_before_mpi_init() {
    let kills = ["early", "early-limited", "unloaded", "command", "preparing"].map(|how| (how, Signal::KILL));
    for (how, signal) in kills.into_iter().chain([("early", Signal::TERM)]) {
        let mut calm = run("-n 1", how);
        calm.tell("go");
        let calm = calm.finish();
        let mut job = run("-n 1", how);
        job.wait_for_line("under way").expect_restart_of(&[0]);
        let struck = strike(job, signal).finish();
        assert_eq!(
            results(&struck.file("."), &struck.stdout),
            results(&calm.file("."), &calm.stdout),
            "{how}"
        );
    }
}

#[test]
fn a_command_that_dies_of_its_own_limit_or_signal_before_mpi_init_is_left_to_the_script() {
    for (how, line) in [("limited", "ended with 137"), ("raising", "ended with 143")] {
        let stdout = run("-n 1", how).finish().stdout;
        assert!(stdout.contains(line), "{how}: {stdout}");
    }
}

/// MPICH would hang.
#[test]
fn a_script_that_ends_without_mpi_init_halts_the_job_if_another_rank_waits_there() {
    for options in ["-n 2", "-n 2 --protection off", "-n 5 --machines 5"] {
        strike(run(options, "early-of-two"), Signal::SEGV)
            .assert_halts(&["it waits in MPI_Init for rank", "has exited with 0"]);
    }
}

/// Each of these would exit with 0, whatever became of the program.
const HIDING: [&str; 7] = [
    r#""$@"; echo done"#,
    r#""$@" | tee log"#,
    r#"time "$@" || true"#,
    r#"/usr/bin/time "$@"; true"#,
    r#"timeout 1h "$@"; true"#,
    r#""$@" & wait"#,
    r#"/usr/bin/python3 -c 'import subprocess, sys; subprocess.run(sys.argv[1:], close_fds=False)' "$@""#,
];

fn hidden_by(script: &str, options: &str, how: &str) -> Job {
    let program = Program::new("struck.c", how).through("starting.sh");
    let mut job = Job::init(&format!("-n 1 --machines 1 {options}"), &program);
    std::fs::write(job.path("script"), script).unwrap();
    job.start_nodes(1).attach();
    job
}

#[test]
fn a_rank_that_dies_of_a_signal_is_restarted_though_its_wrapper_would_hide_that() {
    for script in HIDING {
        let mut job = hidden_by(script, "", "held");
        let rank = job.wait_for_line("joined").process_of(0);
        job.expect_restart_of(&[0]);
        assert!(rank.signal(Signal::SEGV));
        job.wait_for_recovery();
        assert_eq!(job.stop().read("result"), "whole\n", "{script}");
    }
}

#[test]
fn a_rank_that_always_crashes_fails_the_job_though_its_wrapper_would_hide_that() {
    for (options, code) in [("", 128 + Signal::ABORT.as_raw()), ("--protection off", 70)] {
        for how in ["crashing", "crashing-last"] {
            for script in HIDING {
                hidden_by(script, options, how).finish_with(code);
            }
        }
    }
}

#[test]
fn a_rank_that_has_crashed_before_its_daemon_hears_of_it_fails_the_job_behind_a_wrapper() {
    let script = r#"echo waiting; until [ -e go ] || [ ! -e job ]; do :; done; "$@"; : >ended"#;
    let mut job = hidden_by(script, "--protection off --failure-timeout 1m", "crashing");
    let status = job.wait_for_line("waiting").wait_to_see("the daemon", |it| it.machines[0].pid.is_some());
    let daemon = status.machines[0].pid.and_then(Process::find).unwrap();
    assert!(daemon.signal(Signal::STOP));
    job.wait("the daemon to stop", |_| daemon.is_stopped().then_some(()));
    job.tell("go").wait_for_file("ended");
    daemon.signal(Signal::CONT);
    job.assert_halts(&["rank 0 was killed by"]);
}

#[test]
fn a_script_may_kill_its_own_pythons() {
    assert_eq!(run("-n 1", "helpers").finish().read("log"), "done\n");
}

#[test]
fn a_script_may_kill_the_pythons_of_another_rank() {
    assert_eq!(run("-n 2", "neighbours").finish().read("result"), "whole\n");
}

#[test]
fn a_script_may_end_its_pythons_in_ways_that_are_not_seen() {
    assert_eq!(run("-n 1", "unseen").finish().read("log"), "done\n");
}

#[test]
fn after_the_program_it_may_so_end_a_helper_that_is_linked_with_mpi() {
    assert_eq!(run("-n 1", "unseen-later").finish().read("log"), "done\n");
}

#[test]
fn before_the_program_a_script_may_end_a_helper_that_is_linked_with_mpi() {
    assert_eq!(run("-n 1", "unseen-early").finish().read("result"), "whole\n");
}

#[test]
fn a_monitor_that_was_killed_beside_the_rank_may_be_reaped_after_it() {
    let mut job = run("-n 1", "monitored");
    let monitor = victim(job.wait_for_line("joined"));
    assert!(monitor.signal(Signal::TERM));
    job.wait("the monitor to end", |_| (!monitor.is_alive()).then_some(()));
    job.tell("stop");
    assert_eq!(job.finish().read("log"), "done\n");
}

#[test]
fn an_exit_handler_may_end_the_rank_by_its_own_instruction() {
    let mut job = run("-n 1", "abrupt");
    job.tell("stop");
    assert_eq!(job.finish().read("log"), "done\n");
}

#[test]
fn the_last_lines_run_after_a_restored_rank_has_exited_by_its_own_instruction() {
    let mut job = run("-n 1", "abrupt");
    job.wait_for_line("joined").kill_rank(0).wait_for_recovery();
    assert_eq!(job.stop().read("log"), "done\n");
}

#[test]
fn a_script_may_run_a_job_of_its_own_with_protection_off() {
    let how = format!("nested {}", regrow_tests::staged_build().join("bin/regrow").display());
    assert_eq!(run("-n 1", &how).finish().read("log"), "done\n");
}

#[test]
fn a_kill_in_an_exit_handler_is_a_failure_whatever_waits_for_the_rank() {
    for how in ["unwatched", "peeking"] {
        strike(run("-n 1", how), Signal::KILL)
            .assert_halts(&["the script that started it cannot be brought back"]);
    }
}

#[test]
fn an_exit_behind_such_a_wrapper_is_no_failure() {
    for how in ["unwatched", "peeking"] {
        let mut job = run("-n 1", how);
        job.tell("go");
        assert_eq!(job.finish().read("result"), "whole\n");
    }
}

#[test]
fn a_second_mpi_program_halts_a_job_that_has_had_no_failure() {
    for options in ["-n 1", "-n 3", "-n 1 --protection off", "-n 3 --protection off"] {
        run(options, "twice").assert_halts(&["a second MPI program"]);
    }
}

#[test]
fn a_program_starts_beside_a_python_that_uses_files_all_the_time() {
    assert_eq!(run("-n 8", "beside-busy").finish().read("result"), "whole\n");
}

#[test]
fn a_program_starts_beside_a_python_that_reads_its_output() {
    assert_eq!(run("-n 8", "beside-starting").finish().read("result"), "whole\n");
}

#[test]
fn a_python_that_is_paused_in_the_background_does_not_hold_up_the_program() {
    let program = Program::new("unrepeated_lines.c", "none").through("paused_python.sh");
    let mut job = Job::run("-n 1", &program);
    let has_started = job.wait_for_line("paused").comes_promptly(20, |job| job.path("ready").exists());
    assert!(has_started, "the program waits for a Python that is paused");
}

/// Its script cannot be brought back once the main thread has gone.
#[test]
#[should_panic(expected = "its script could not be brought back")]
fn known_issue_a_restored_rank_behind_a_script_may_end_its_main_thread_first() {
    let program = Program::new("outlived.c", "nested").through("wrappers.sh");
    let mut job = Job::run("-n 1 --machines 3 -k 2 --checkpoint-every 200ms", &program);
    job.wait_for_checkpoints(3).kill_rank(0).wait_for_recovery();
    job.tell("stop").wait("the job to end", |job| job.has_ended().then_some(()));
    assert!(!job.has_warned_of("cannot be brought back"), "its script could not be brought back");
    job.finish();
}

/// The second `tee` has the first one's pipe too, so the rank can take over from neither.
#[test]
fn a_program_with_a_tee_for_each_output_survives_a_failure() {
    let mut job = hidden_by(r#""$@" > >(tee log) 2> >(tee errors >&2)"#, "", "held");
    job.wait_for_line("joined").wait_for_line("joined").kill_rank(0).wait_for_recovery();
    let outcome = job.stop();
    assert_eq!(outcome.read("log"), outcome.stdout);
}
