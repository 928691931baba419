//! A script around the program comes back with its checkpoint, or the job halts. `starts` and `last_lines` have the rest.

use regrow_tests::{Job, Process, Program, repository, staged_build, succeed};
use rustix::process::Signal;
use std::path::Path;
use std::process::Command;

const FROM_THE_START: &str = "-n 1 --checkpoint-every 1h";

fn through(script: &str, options: &str) -> Job {
    let mut job = Job::run(options, &Program::new("limits.c", "hold").through(script));
    job.wait_for_line("under way");
    job
}

#[test]
fn a_script_keeps_what_it_decided_before_the_program_changed_a_file() {
    let mut job = Job::run(FROM_THE_START, &Program::new("handed.c", "decided").through("handed.sh"));
    job.tell("go").wait_for_file("joined").kill_rank(0).wait_for_recovery();
    assert_eq!(job.stop().read("finished"), "1\n");
}

#[test]
fn a_script_is_restored_from_the_checkpoint_in_mpi_init_and_ends_once() {
    let mut job = through("harmless.sh", FROM_THE_START);
    job.kill_rank(0).wait_for_recovery();
    assert_eq!(job.stop().read("afterwards"), "ended with 0\n");
}

#[test]
fn a_script_goes_on_where_it_was_after_a_restore() {
    // The first checkpoint comes at once, because the script has changed a file.
    let program = Program::new("limits.c", "hold").through("afterwards.sh");
    let mut job = Job::run(FROM_THE_START, &program);
    job.wait_for_checkpoints(1).wait_for_growth_from("printed", 10).kill_rank(0).wait_for_recovery();
    let outcome = job.stop();
    assert_eq!(outcome.read("history"), "began\nended with 0\n");
    let printed = outcome.read("final");
    let [before, "under way", result, "python", after] = printed.lines().collect::<Vec<_>>()[..] else {
        panic!("{printed}")
    };
    assert!(before == after && result.starts_with("RESULT"), "{printed}");
}

#[test]
fn a_restored_script_has_room_for_a_larger_stack_than_the_program_s() {
    let (driver, program) = (Program::new("deep_driver.c", ""), Program::new("limits.c", "hold"));
    let driver = Program { args: format!("{} {}", program.path.display(), program.args), ..driver };
    let mut job = Job::run("-n 1 --checkpoint-every 500ms", &driver.through("large_stack.sh"));
    job.wait_for_line("under way").wait_for_checkpoints(2).kill_rank(0).wait_for_recovery();
    job.stop();
}

#[test]
fn a_script_that_cannot_be_captured_is_reported_and_halts_the_job() {
    let mut job = through("beside.sh", "-n 1 --checkpoint-every 1s");
    job.wait_for_warning("has had `sleep` running in the background").wait_for_checkpoints(1).kill_rank(0);
    job.assert_halts(&["beside the rank", "`exec`"]);
}

fn assert_tee_logs_each_line_once(every: &str, checkpoints: u64) {
    let options = format!("-n 5 --machines 5 --checkpoint-every {every}");
    let mut job = through("tee.sh", &options);
    job.wait_for_checkpoints(checkpoints).kill_machines(&["m0"]).wait_for_recovery();
    let outcome = job.stop();
    assert_eq!(outcome.stdout.lines().count(), 2);
    assert_eq!(outcome.read("log"), outcome.stdout);
    assert_eq!(outcome.read("afterwards"), "ended with 0\n".repeat(5));
}

#[test]
fn tee_logs_each_line_once_in_a_replay_from_the_start() {
    assert_tee_logs_each_line_once("1h", 0);
}

#[test]
fn tee_logs_each_line_once_after_a_restore() {
    assert_tee_logs_each_line_once("1s", 1);
}

/// `status` shows the script until `MPI_Init`, and here the test does not look again before the rank has gone.
#[test]
fn a_rank_that_a_script_starts_late_is_not_taken_for_a_restarted_one() {
    let mut job = Job::run(FROM_THE_START, &Program::new("limits.c", "hold").through("late.sh"));
    let script = job.status().ranks[0].pid;
    job.tell("stop").tell("go").wait("the job to end", |job| job.has_ended().then_some(()));
    assert_ne!(job.finish().status.ranks[0].pid, script);
}

#[test]
fn a_link_to_stdout_is_opened_again_in_replay() {
    let mut job = Job::run(FROM_THE_START, &Program::new("handed.c", "link"));
    job.wait_for_line("under way").kill_rank(0).tell("go").wait_for_recovery();
    assert_eq!(job.stop().stdout.lines().skip(1).collect::<Vec<_>>(), ["under way", "run 0"]);
}

#[test]
fn what_is_read_from_an_inherited_random_device_is_replayed() {
    let mut job = Job::run(FROM_THE_START, &Program::new("handed.c", "bytes").through("handed.sh"));
    job.tell("go").wait_for_file("joined").kill_rank(0).wait_for_recovery();
    let outcome = job.stop();
    assert!(outcome.stdout.ends_with(&format!("run {}", outcome.read("joined"))), "{}", outcome.stdout);
}

fn early(how: &str, script: &str) -> Job {
    Job::run(FROM_THE_START, &Program::new("early.c", how).through(script))
}

#[test]
fn a_child_that_starts_before_mpi_init_does_not_run_again_after_it() {
    let mut job = Job::run(FROM_THE_START, &Program::new("early.c", "child"));
    job.tell("go").wait_for_file("joined").kill_rank(0).wait_for_recovery();
    assert_eq!(job.stop().stdout, "under way\nseen 0\n");
}

#[test]
fn a_script_finds_shared_files_where_the_program_left_them() {
    let mut job = Job::init(FROM_THE_START, &Program::new("early.c", "shared").through("around.sh"));
    for name in ["input", "overwritten"] {
        std::fs::write(job.path(name), "1\n2\n3\n4\n").unwrap();
    }
    job.start_nodes(1).attach().tell("go").wait_for_file("joined").kill_rank(0).wait_for_recovery();
    let outcome = job.stop();
    assert_eq!([outcome.read("overwritten"), outcome.read("rest")], ["b\nc\nd\n4\n", "2\n3\n4\n"]);
}

/// The rank is restored from a checkpoint that it took after it had made `joined`.
fn restored_within(how: &str) -> Job {
    let mut job =
        Job::run("-n 1 --checkpoint-every 500ms", &Program::new("early.c", how).through("around.sh"));
    let count = job.tell("go").wait_for_file("joined").status().ranks[0].checkpoints;
    job.wait_for_checkpoints(count + 2).kill_rank(0).wait_for_recovery();
    job
}

fn assert_halts_for_what_has_no_name(how: &str) {
    let mut job = restored_within(how);
    job.tell("stop");
    job.assert_halts(&["a deleted file or a pipe that several processes had open"]);
}

#[test]
fn a_deleted_file_that_two_shells_share_does_not_come_back_as_two() {
    assert_halts_for_what_has_no_name("deleted");
}

#[test]
fn a_deleted_file_that_a_shell_shares_with_the_program_does_not_come_back_as_two() {
    assert_halts_for_what_has_no_name("lent");
}

#[test]
fn a_pipe_that_two_shells_read_does_not_come_back_as_two() {
    assert_halts_for_what_has_no_name("piped");
}

#[test]
fn what_has_no_name_is_no_obstacle_if_one_process_has_it_or_the_script_leaves_it_alone() {
    for how in ["private", "unused"] {
        assert_eq!(restored_within(how).stop().read("final"), "c\n");
    }
}

/// Moves `name` to `moved`, and gives its name to another file.
fn supplant(job: &Job, name: &str) {
    std::fs::rename(job.path(name), job.path("moved")).unwrap();
    std::fs::write(job.path(name), "echo other >final\n".repeat(3)).unwrap();
}

#[test]
fn a_restored_script_reads_the_file_that_it_had_and_not_one_that_has_its_name() {
    for (how, expected) in [("reads", "2\n"), ("text", "c\n")] {
        let job = restored_within(how);
        supplant(&job, "data");
        assert_eq!(job.stop().read("final"), expected);
    }
}

#[test]
fn a_restored_script_writes_the_file_that_it_had() {
    let job = restored_within("writes");
    supplant(&job, "data");
    let outcome = job.stop();
    assert_eq!(
        [outcome.read("moved"), outcome.read("data")],
        ["a\nb\nc\n", &"echo other >final\n".repeat(3)]
    );
}

#[test]
fn in_a_sandbox_a_script_is_restored_only_if_it_is_known_which_offsets_it_shares() {
    let restarted = |how| {
        let script = Program::new("early.c", how).through("around.sh");
        let sandbox = Program::new("without_kcmp.c", &format!("{} {}", script.path.display(), script.args));
        let mut job = Job::run(FROM_THE_START, &sandbox);
        job.tell("go").wait_for_file("joined").kill_rank(0);
        job
    };
    restarted("writes").assert_halts(&["cannot be brought back", "/data share an offset"]);
    assert_eq!(restarted("logs").stop().read("data"), "under way\nseen 0\nb\nc\n");
}

#[test]
fn a_restored_script_keeps_its_offset_in_a_file_that_has_grown_or_shrunk() {
    for (contents, expected) in [("1\n2\n3\n", "2\n3\n"), ("1", "")] {
        let job = restored_within("reads");
        std::fs::write(job.path("data"), contents).unwrap();
        assert_eq!(job.stop().read("final"), expected);
    }
}

#[test]
fn a_restored_script_follows_its_working_directory() {
    let job = restored_within("inside");
    std::fs::rename(job.path("inner"), job.path("moved")).unwrap();
    std::fs::create_dir(job.path("inner")).unwrap();
    assert_eq!(job.stop().read("moved/final"), "c\n");
}

#[test]
fn a_restored_script_halts_if_its_working_directory_has_been_replaced() {
    let mut job = restored_within("inside");
    std::fs::remove_dir(job.path("inner")).unwrap();
    std::fs::create_dir(job.path("inner")).unwrap();
    job.tell("stop");
    job.assert_halts(&["inner as its working directory"]);
}

fn restored_without_its_file(how: &str) -> Job {
    let job = restored_within(how);
    supplant(&job, "data");
    std::fs::remove_file(job.path("moved")).unwrap();
    job
}

#[test]
fn a_restored_script_halts_when_it_uses_a_file_that_has_been_replaced() {
    let mut job = restored_without_its_file("reads");
    job.tell("stop");
    job.assert_halts(&["a file that has been deleted, replaced"]);
}

#[test]
fn a_restored_script_goes_on_if_it_leaves_a_replaced_file_alone() {
    assert_eq!(restored_without_its_file("ignores").stop().read("final"), "c\n");
}

#[test]
fn a_restored_script_releases_a_lock_by_closing_its_file() {
    let mut job = early("unlocks", "around.sh");
    job.tell("go").wait_for_file("joined").stop_with_archive();
    job.resume("").status();
    assert_eq!(job.stop_with_doubt("/data was free").read("final"), "c\n");
}

/// The job's command is a file whose interpreter is static. That appends to `launches`, and becomes the program.
fn launched_unwatched(directory: &Path) -> Job {
    let (launcher, path) = (directory.join("launcher"), directory.join("script"));
    let source = repository().join("tests/programs/counting_launcher.c");
    succeed(Command::new("gcc").args(["-static", "-o"]).args([&launcher, &source]));
    succeed(
        Command::new("sh").args(["-c", r##"echo "#!$0" >"$1"; chmod +x "$1""##]).args([&launcher, &path]),
    );
    let args = format!("{} plain", Program::new("early.c", "").path.display());
    Job::run(FROM_THE_START, &Program { path, args })
}

#[test]
fn a_static_launcher_does_not_run_again_after_mpi_init() {
    let directory = tempfile::tempdir().unwrap();
    let mut job = launched_unwatched(directory.path());
    job.tell("go").wait_for_file("joined").kill_rank(0).wait_for_recovery();
    assert_eq!(job.stop_with_doubt("which cannot be watched").read("launches"), "launched\n");
}

#[test]
fn a_static_launcher_is_stopped_before_it_runs_again() {
    let directory = tempfile::tempdir().unwrap();
    let mut job = launched_unwatched(directory.path());
    job.wait_for_line("under way").kill_rank(0).tell("go").tell("stop");
    assert_eq!(job.assert_halts(&["effects on files cannot be seen"]).read("launches"), "launched\n");
}

#[test]
fn a_process_that_a_script_has_detached_comes_back() {
    let mut job = early("detached", "around.sh");
    job.tell("go").wait_for_file("joined").kill_rank(0).wait_for_recovery();
    assert_eq!(job.stop().read("watched"), "stopped\n");
}

#[test]
fn a_write_to_a_deleted_file_that_another_rank_has_mapped_is_not_missed() {
    let mut job = Job::run("-n 2 --checkpoint-every 1s", &Program::new("mapped_by_another.c", ""));
    let status = job.wait_for_file("deleted").status();
    let count = status.ranks.iter().map(|rank| rank.checkpoints).max().unwrap();
    job.wait_for_checkpoints(count + 2).tell("go").wait_for_file("written").kill_rank(0).tell("stop");
    job.assert_halts(&["since the rank mapped it"]);
}

/// Both scripts hold a shared lock, and a checkpoint has been taken since the program last touched that.
fn locking(how: &str) -> Job {
    let script = match how {
        "posix" | "ofd" | "heir-posix" => "locking.py",
        "upgrade-posix" | "upgrade-ofd" => "upgrading.py",
        _ => "locking.sh",
    };
    let mut job =
        Job::run("-n 2 --checkpoint-every 500ms", &Program::new("staggered.c", how).through(script));
    let count = job.wait_for_file("joined").status().ranks[1].checkpoints;
    job.wait_for_checkpoints(count + 2);
    job
}

fn assert_lock_was_held(job: Job, how: &str) {
    let outcome = job.stop();
    assert_eq!([outcome.read("probed"), outcome.read("final")], ["held\n", "2\n"], "{how}");
}

const LOCKS: [&str; 6] = ["inherited", "private", "closes", "command", "posix", "ofd"];

#[test]
fn scripts_take_turns_by_locks() {
    LOCKS.into_iter().for_each(|how| assert_lock_was_held(locking(how), how));
}

#[test]
fn a_lock_that_the_script_alone_has_halts_the_job_at_a_failure() {
    for how in ["private", "closes", "posix", "ofd"] {
        let mut job = locking(how);
        job.kill_rank(1).tell("stop");
        job.assert_halts(&["its script alone had a lock on", "/lock"]);
    }
}

/// The kernel has freed the lock, and nothing shows that no other process has had it meanwhile.
#[test]
#[should_panic(expected = "the job has halted for the lock")]
fn known_issue_a_job_survives_a_failure_while_its_script_alone_has_a_lock() {
    let mut job = locking("private");
    job.kill_rank(1).tell("stop");
    job.wait("the job to end", |job| job.has_ended().then_some(()));
    assert!(
        !job.regrow("status job --json").contains(r#""state":"halted""#),
        "the job has halted for the lock"
    );
}

#[test]
fn a_lock_that_a_script_shares_with_its_program_outlives_a_failure() {
    for how in ["inherited", "command"] {
        let mut job = locking(how);
        job.kill_rank(1).wait_for_recovery();
        assert_lock_was_held(job, how);
    }
}

#[test]
fn a_lock_of_a_script_outlives_a_stop_with_a_doubt_unless_the_program_shares_it() {
    for how in LOCKS {
        let mut job = locking(how);
        job.stop_with_archive();
        job.resume("");
        let is_shared = matches!(how, "inherited" | "command");
        let outcome = if is_shared { job.stop() } else { job.stop_with_doubt("/lock was free") };
        assert_eq!([outcome.read("probed"), outcome.read("final")], ["held\n", "2\n"], "{how}");
    }
}

#[test]
fn a_lock_that_came_through_exec_outlives_a_failure() {
    for how in ["heir-flock", "heir-posix"] {
        let mut job = locking(how);
        job.kill_rank(1).wait_for_recovery();
        assert_eq!(job.stop().read("probed"), "held\n", "{how}");
    }
}

#[test]
fn a_lock_that_came_through_exec_outlives_a_stop() {
    for how in ["heir-flock", "heir-posix"] {
        let mut job = locking(how);
        job.stop_with_archive();
        job.resume("");
        assert_eq!(job.stop().read("probed"), "held\n", "{how}");
    }
}

#[test]
fn a_script_that_is_refused_an_upgrade_keeps_its_shared_lock() {
    for how in ["upgrade-posix", "upgrade-ofd"] {
        let mut job = locking(how);
        job.stop_with_archive();
        job.resume("");
        assert_eq!(job.stop_with_doubt("/lock was free").read("probed"), "READ 1 2\n", "{how}");
    }
}

#[test]
fn a_lock_that_the_program_has_released_for_its_script_does_not_come_back() {
    let mut job = locking("unlocks");
    job.kill_rank(1).wait_for_recovery();
    assert_eq!(job.stop().read("probed"), "free\n");
}

#[test]
fn lines_after_the_program_that_have_lost_a_lock_do_not_run_again() {
    let mut job = locking("lingers");
    job.kill_rank(0).wait_for_recovery();
    job.tell("stop").wait_for_line("lingering").kill_rank(0);
    job.assert_halts(&["have lost their lock on", "/lock"]);
}

#[test]
fn a_script_that_has_a_fifo_open_halts_the_job() {
    let mut job = early("fifo", "around.sh");
    job.tell("go").wait_for_warning("no checkpoint can bring back").wait_for_file("joined").kill_rank(0);
    job.assert_halts(&["a pipe to another process"]);
}

#[test]
fn a_restored_program_that_calls_exec_does_not_skip_the_rest_of_its_script() {
    let mut job = locking("execs");
    job.kill_rank(0).wait_for_recovery();
    job.tell("stop");
    job.assert_halts(&["because the program calls `exec`"]);
}

#[test]
fn a_program_that_has_lost_its_link_does_not_run_alone() {
    let program = Program::new("nested.c", "inner").through("closing.py");
    assert_eq!(Job::run("-n 2", &program).assert_halts(&["close_fds=False"]).stdout, "");
    let outcome = Job::run("-n 2 --protection off", &program).finish();
    assert!(outcome.stdout.is_empty() && outcome.stderr.contains("close_fds=False"), "{}", outcome.stderr);
}

#[test]
fn a_second_program_of_a_restored_script_does_not_run_alone() {
    let mut job = restored_within("twice");
    job.tell("stop");
    job.assert_halts(&["a second MPI program"]);
}

#[test]
fn a_program_that_a_rank_starts_runs_alone() {
    for options in ["-n 2", "-n 2 --protection off"] {
        let program = Program::new("nested.c", "outer").through("harmless.sh");
        assert_eq!(Job::run(options, &program).finish().stdout.matches("one of 1\n").count(), 2);
    }
}

fn wrapped(how: &str) -> Job {
    Job::run(FROM_THE_START, &Program::new("loose_ends.c", how).through("wrappers.sh"))
}

#[test]
fn a_time_limit_around_the_program_ends_the_job() {
    for (how, code) in [("timed", 124), ("timed-shell", 124), ("timed-hard", 137)] {
        let mut job = wrapped(how);
        let rank = job.wait_for_file("ready").process_of(0);
        let line = std::iter::successors(Some(rank), |it| it.parent().and_then(Process::find));
        // That is how `timeout` learns that the time is up.
        line.take(3).find(|it| it.read("comm") == "timeout\n").unwrap().signal(Signal::ALARM);
        let status = job.wait_to_see("its effect", |it| it.state != "running" || it.ranks[0].incarnation > 0);
        assert_eq!(status.ranks[0].incarnation, 0, "{how}");
        job.finish_with(code);
    }
}

/// The script has no process until the program ends, so its timers do not run.
#[test]
#[should_panic(expected = "the time limit has gone")]
fn known_issue_a_time_limit_around_the_program_outlives_a_failure() {
    let mut job = wrapped("timed");
    job.wait_for_file("ready").kill_rank(0).wait_for_recovery();
    let line = std::iter::successors(Some(job.process_of(0)), |it| it.parent().and_then(Process::find));
    let has_limit = line.take(3).any(|it| it.read("comm") == "timeout\n");
    job.stop();
    assert!(has_limit, "the time limit has gone");
}

#[test]
fn of_two_pythons_that_start_together_only_one_is_the_rank() {
    Job::run("-n 4", &Program::new("loose_ends.c", "python-pairs").through("wrappers.sh")).stop();
}

#[test]
fn a_rank_under_two_scripts_ends_with_its_daemon() {
    let program = Program::new("loose_ends.c", "nested").through("wrappers.sh");
    let mut job = Job::init("-n 1 --machines 1", &program);
    let rank = job.start_nodes(1).attach().wait_for_file("ready").process_of(0);
    job.status().machines[0].pid.and_then(Process::find).unwrap().signal(Signal::KILL);
    job.wait("the rank to end", |_| (!rank.is_alive()).then_some(()));
}

#[test]
fn a_rank_outlives_the_thread_that_has_started_it_or_its_script() {
    for how in ["nested", "trapped"] {
        let mut job = Job::run(FROM_THE_START, &Program::new("loose_ends.c", how).through("threaded.py"));
        job.wait_for_file("ready").tell("go").wait_for_file("joined").tell("stop");
        let status = job.wait_to_see("its end", |it| it.state != "running" || it.ranks[0].incarnation > 0);
        assert_eq!(status.ranks[0].incarnation, 0, "{how}");
        job.finish_with(0);
    }
}

fn watched_by(watcher: &str) -> Job {
    let mut job = Job::run("-n 2", &Program::new("loose_ends.c", watcher).through("wrappers.sh"));
    job.wait_for_file("ready").kill_rank(0).wait_for_recovery();
    job
}

#[test]
fn a_rank_that_watches_a_script_by_its_id_waits_for_its_end() {
    assert_eq!(watched_by("watched-by-rank").stop().stdout, "found\n");
}

#[test]
fn an_unwatched_program_that_asks_after_a_restarted_script_leaves_a_doubt() {
    for watcher in ["watched-unseen", "watched-unseen-to-its-end", "watched-unseen-in-proc"] {
        watched_by(watcher).stop_with_doubt("which cannot be watched");
    }
}

#[test]
fn a_listing_of_processes_that_lacks_a_restarted_script_leaves_a_doubt() {
    watched_by("census").stop_with_doubt("has listed the processes of its computer");
}

#[test]
fn a_listing_of_processes_leaves_no_doubt_while_every_script_has_its_process() {
    let mut job = Job::run("-n 2", &Program::new("loose_ends.c", "census").through("wrappers.sh"));
    job.wait_for_file("ready");
    job.stop();
}

#[test]
fn a_moved_rank_that_asks_after_the_script_of_a_former_neighbour_leaves_a_doubt() {
    let program = Program::new("errands.c", "").through("plain.sh");
    let mut job = Job::init("-n 2 --machines 2 --spares 3", &program);
    job.start_nodes(2);
    ["m2", "m3", "m4"].into_iter().for_each(|name| _ = job.start_node_elsewhere(name, 0));
    job.attach()
        .wait_for_checkpoints(1)
        .wait_until("the spares", |it| ["m2", "m3", "m4"].iter().all(|m| it.is_up(m)));
    // The computers of a test share their processes, so the script of rank 1 must have none here.
    job.kill_rank(1).wait_for_recovery();
    job.kill_machines(&["m0"]).wait_for_recovery();
    let notes = std::fs::read_dir(job.path("job/claims/scripts")).unwrap();
    let ids = Vec::from_iter(notes.map(|it| it.unwrap().path().extension().unwrap().display().to_string()));
    crate::unwatched::run_errand(&mut job, &format!("kill -0 {} 2>/dev/null; true", ids.join(" ")));
    job.stop_with_doubt("may be a script on another computer");
}

#[test]
fn a_restored_rank_does_not_signal_whoever_has_its_scripts_id() {
    let mut job = watched_by("signals-parent");
    job.tell("stop");
    job.assert_halts(&["sends a signal to the script"]);
}

#[test]
fn a_program_that_loads_mpi_late_keeps_what_it_had_read_before() {
    let directory = tempfile::tempdir().unwrap();
    let (source, path) = (repository().join("tests/programs/loads_mpi.c"), directory.path().join("program"));
    succeed(Command::new("gcc").arg(source).args(["-ldl", "-o"]).arg(&path));
    let mut job = Job::run(FROM_THE_START, &Program { path, args: String::new() });
    job.wait_for_file("joined").kill_rank(0).wait_for_recovery();
    assert_eq!(job.stop().stdout, "seen 0\n");
}

#[test]
fn a_script_goes_on_after_a_program_that_exits_without_its_exit_handlers() {
    assert_eq!(wrapped("quick").finish().read("log"), "done\n");
}

/// The exit waits only so long for the thread, so on a very slow computer the job may halt.
#[test]
fn a_thread_that_is_busy_at_the_exit_does_not_lose_the_rest_of_a_restored_script() {
    let mut job = wrapped("busy");
    job.wait_for_file("ready").kill_rank(0).wait_for_recovery();
    job.tell("stop").wait("the job to end", |job| job.has_ended().then_some(()));
    match job.path("log").exists() {
        true => assert_eq!(job.finish().read("log"), "done\n"),
        false => _ = job.assert_halts(&["another thread"]),
    }
}

#[test]
fn a_script_runs_the_program_that_a_link_leads_to_now() {
    let mut job = wrapped("relinked");
    job.wait_for_file("ready");
    assert_eq!(job.stop().read("log"), "0\n1\n");
}

#[test]
fn a_script_that_is_watched_by_its_id_is_not_taken_to_have_ended_when_its_rank_has_been_restarted() {
    let watched = || Job::run("-n 2", &Program::new("loose_ends.c", "watched").through("wrappers.sh"));
    let mut job = watched();
    job.wait_for_file("ready");
    assert_eq!(job.stop().read("all"), "part\n");

    let mut job = watched();
    job.wait_for_file("ready").kill_rank(0).wait_for_recovery();
    assert_eq!(job.stop().read("all"), "part\n");

    let mut job = watched();
    job.wait_for_file("ready").stop_with_archive();
    job.resume("").status();
    assert_eq!(job.stop().read("all"), "part\n");

    let mut job = watched();
    job.wait_for_file("ready").tell("looks").kill_rank(0).wait_for_recovery();
    job.tell("stop");
    job.assert_halts(&["asks after process"]);
}

/// What has ended a stranger that was given the id of a rank that failed.
fn signal_of_stranger(case: &str) -> String {
    let (directory, program) = (tempfile::tempdir().unwrap(), Program::new("loose_ends.c", "plain"));
    let mut command = Command::new(Program::script("strangers.py").path);
    command.arg(case).arg(staged_build().join("bin/regrow")).arg(program.path).arg(program.args);
    let signal = succeed(command.current_dir(&directory)).trim().to_owned();
    if signal == "skipped" {
        eprintln!("skipped: this system does not let a test choose process ids");
    }
    signal
}

fn assert_stranger_is_spared(case: &str) {
    let signal = signal_of_stranger(case);
    assert!(["SIGUSR1", "skipped"].contains(&&*signal), "the stranger has been killed");
}

#[test]
fn a_restored_script_does_not_kill_whoever_has_its_programs_id() {
    assert_stranger_is_spared("restored");
}

#[test]
fn a_restored_script_does_not_kill_the_children_of_whoever_has_its_programs_id() {
    assert_stranger_is_spared("parent");
}

#[test]
fn the_script_of_another_rank_does_not_kill_whoever_has_a_programs_old_id() {
    assert_stranger_is_spared("neighbour");
}

/// Nothing sees the calls of such a program, so the signal is sent. The script demands the code 1 and the doubt.
#[test]
fn an_unwatched_program_that_may_kill_a_stranger_leaves_a_doubt() {
    let signal = signal_of_stranger("unwatched");
    assert!(["SIGKILL", "skipped"].contains(&&*signal), "{signal}");
}

#[test]
fn a_helper_that_has_outlived_its_incarnation_kills_no_stranger() {
    assert_stranger_is_spared("orphan");
}
