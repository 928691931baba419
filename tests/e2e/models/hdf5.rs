//! Debian's parallel HDF5, which netCDF-4 is built on, over Regrow's MPI-IO.

use super::source;
use regrow_tests::{Cluster, Job, Outcome, Process, Program, User, succeed};
use std::process::Command;

const OPTIONS: &str = "-n 6 --machines 6 --spares 1 --checkpoint-every 500ms";

fn series(user: &User, steps: &str) -> Program {
    built(user, "parallel_hdf5.c", steps)
}

fn built(user: &User, name: &str, steps: &str) -> Program {
    let flags = succeed(Command::new("pkg-config").args(["--cflags", "--libs", "hdf5-mpich"]));
    let mut mpicc = Command::new("mpicc.mpich");
    mpicc.arg(source(name)).args(flags.split_whitespace());
    succeed(mpicc.args(["-o", "series"]).current_dir(user.home()));
    Program { path: user.home().join("series"), args: steps.into() }
}

/// What a reader that knows nothing of MPI finds in the file.
fn contents(directory: &std::path::Path) -> String {
    succeed(Command::new("ncdump").arg("series.h5").current_dir(directory))
}

fn checked_contents(outcome: Outcome) -> String {
    outcome.assert_regrow_ran_unprivileged();
    outcome.assert_passed();
    contents(&outcome.file("."))
}

#[test]
fn hdf5_writes_what_it_writes_under_mpich() {
    let user = User::with_regrow();
    let series = series(&user, "3");
    user.run_under_mpich(3, &series, user.home());
    let outcome = user.run("-n 3 --machines 5", &series, &[]).finish();
    assert!(checked_contents(outcome) == contents(user.home()), "the files differ");
}

#[test]
fn an_hdf5_file_is_the_same_after_losing_two_machines() {
    let user = User::with_regrow();
    let series = series(&user, "100+");
    let mut job = user.run(OPTIONS, &series, &[]);
    job.wait_for_checkpoints(1).wait_for_line("done 20%");
    job.kill_machines(&["m0", "m3"]).wipe_store("m0").wipe_store("m3");
    let outcome = job.stop();

    let as_long = Program { args: outcome.held_for().to_string(), ..series };
    let undisturbed = checked_contents(user.run(OPTIONS, &as_long, &[]).finish());
    assert!(checked_contents(outcome) == undisturbed, "the files differ");
}

#[test]
fn a_parallel_hdf5_file_is_the_same_after_a_power_cut() {
    let user = User::with_regrow();
    let series = series(&user, "100+");
    let mut job = Job::run(OPTIONS, &series);
    job.wait_for_file("series.h5").stop_with_archive();
    job.resume("").wait_for_warning("going on from");
    job.wait_for_growth("series.h5").wait_for_growth("series.h5").cut_all_power();
    job.resume("").wait_for_warning("put back as at the archive: series.h5");
    let outcome = job.stop().with_whole_output();

    let as_long = Program { args: outcome.held_for().to_string(), ..series };
    let undisturbed = Job::run(OPTIONS, &as_long).finish();
    assert!(contents(&outcome.file(".")) == contents(&undisturbed.file(".")), "the files differ");
}

#[test]
fn hdf5s_lock_keeps_a_second_writer_out_even_after_the_holder_has_failed() {
    let user = User::with_regrow();
    let mut job = user.run(OPTIONS, &built(&user, "hdf5_turns.c", ""), &[]);
    job.wait_for_line("open").wait_for_checkpoints(2).kill_machines(&["m1"]).wait_for_recovery();
    job.tell("go");
    job.finish().assert_passed();
}

fn assert_recovers_beside_paused_machine(job: &mut Job) {
    job.pause_machine("m1").tell("go");
    job.wait("the end", |job| {
        let is_waiting = job.has_warned_of("waits for another process to release it");
        assert!(!is_waiting, "the successor waits for the paused machine's lock");
        job.stdout().contains("PASS").then_some(())
    });
}

#[test]
fn a_rank_with_a_lock_recovers_while_its_machine_stays_paused() {
    let user = User::with_regrow();
    let mut job = user.run(OPTIONS, &built(&user, "hdf5_turns.c", ""), &[]);
    assert_recovers_beside_paused_machine(job.wait_for_line("open").wait_for_checkpoints(2));
}

/// Nobody may look at this rank's descriptors, so it is as far out of reach as on another computer.
#[test]
fn a_rank_with_a_lock_recovers_while_its_paused_process_is_out_of_reach() {
    let user = User::with_regrow();
    let options = "-n 2 --machines 5 --spares 1 --checkpoint-every 1h";
    let mut job = user.run(options, &built(&user, "hdf5_history.c", "hidden"), &[]);
    assert_recovers_beside_paused_machine(job.wait_for_line("open"));
}

/// Rank 1 fails with its history open, after rank 0's command has ended.
fn assert_survives_beside_command(way: &str) {
    let user = User::with_regrow();
    let options = "-n 2 --machines 5 --checkpoint-every 1h --trust sh";
    let mut job = user.run(options, &built(&user, "hdf5_history.c", way), &[]);
    job.wait_for_line("open").kill_rank(1).tell("go");
    assert_passes(&mut job);
    job.finish().assert_passed();
}

/// If the job halts, the panic says why.
fn assert_passes(job: &mut Job) {
    job.wait("the end", |job| job.has_ended().then_some(()));
    let report = std::fs::read_to_string(job.path("console.err")).unwrap();
    assert!(job.stdout().contains("PASS"), "{report}");
}

#[test]
fn a_writer_survives_a_failure_after_a_command_that_cannot_be_watched() {
    assert_survives_beside_command("command");
}

#[test]
fn a_writer_that_has_not_written_since_an_unwatched_command_survives_a_failure() {
    assert_survives_beside_command("idle");
}

#[test]
fn a_writer_survives_a_failure_during_a_command_that_cannot_be_watched() {
    let user = User::with_regrow();
    let options = "-n 2 --machines 5 --checkpoint-every 1h";
    let mut job = user.run(options, &built(&user, "hdf5_history.c", "during"), &[]);
    job.wait_for_file("ran").kill_rank(1).tell("go");
    assert_passes(&mut job);
}

/// A known issue. The other ranks cannot see its record of the lock.
#[test]
#[should_panic(expected = "cannot see what the other ranks have changed since")]
fn known_issue_a_writer_survives_a_failure_where_a_machine_has_a_copy_of_the_job_directory() {
    let user = User::with_regrow();
    let hosts = ["10.0.0.1", "10.0.0.2", "10.0.0.3"];
    let options = format!("-n 3 -k 2 --host-list {}", hosts.join(","));
    let mut cluster = Cluster::init(&options, &built(&user, "hdf5_history.c", "shared"));
    // Regrow does not know this file system, so it takes it for one that machines share.
    cluster.shell("ip address add 10.0.0.1/24 dev lo && mkdir shared && mount -t ramfs none shared");
    cluster.boot_after(hosts[2], "cp -a job copy && mount --bind copy job").boot_all();
    cluster.wait_for_line("open").kill_rank(1).tell("go");
    assert_passes(&mut cluster);
}

#[test]
fn a_command_that_has_locked_a_file_to_read_it_is_run_again() {
    let user = User::with_regrow();
    let options = "-n 2 --machines 5 --checkpoint-every 1h";
    let mut job = user.run(options, &built(&user, "hdf5_history.c", "reader"), &[]);
    job.wait("the command to sleep", |_| Process::all().find(|it| it.read("cmdline") == "sleep\x000.512\0"));
    job.kill_rank(1).tell("go");
    job.finish().assert_passed();
}

/// Stops a job whose ranks have their files open, and readies its next leg.
fn stopped(user: &User, way: &str) -> Job {
    let options = "-n 5 --machines 5";
    let mut job = Job::run(options, &built(user, "hdf5_history.c", way));
    job.wait_for_line("open");
    if way == "leaves" {
        job.wait_to_see("the last rank to exit", |status| status.ranks[4].exit.is_some());
    }
    job.stop_with_archive();
    job.regrow("resume job --no-start");
    job.tell("go");
    job
}

#[test]
fn a_writer_may_start_long_after_the_others_in_a_resume() {
    let user = User::with_regrow();
    let mut job = stopped(&user, "plain");
    // A lease holds up whoever opens rank 3's part of the archive, as a slow file server would.
    let script = "import fcntl, signal, sys, time; signal.signal(signal.SIGIO, signal.SIG_IGN); \
        part = open(sys.argv[1]); fcntl.fcntl(part, fcntl.F_SETLEASE, fcntl.F_WRLCK); open('leased', 'w'); time.sleep(40)";
    let mut python = Command::new("python3");
    python.args(["-c", script]).arg(job.archives()[0].join("3")).current_dir(job.path("."));
    let mut lease = python.spawn().unwrap();
    job.wait("the lease", |job| job.path("leased").exists().then_some(()));
    job.start_nodes(5).attach();
    assert!(lease.wait().unwrap().success());
    assert_passes(&mut job);
}

#[test]
fn a_lock_in_a_resume_does_not_wait_for_a_rank_that_had_exited() {
    let user = User::with_regrow();
    let mut job = stopped(&user, "leaves");
    job.start_nodes(5).attach();
    assert_passes(&mut job);
    assert!(!job.path("job/legs/1/claims/locks/impatient").exists(), "a rank has waited in vain");
}

/// A known issue. The file is what a rank leaves once it has waited ten minutes for another to start.
#[test]
#[should_panic(expected = "came back so late")]
fn known_issue_a_resumed_writer_of_hdf5_may_start_ten_minutes_late() {
    let user = User::with_regrow();
    let mut job = stopped(&user, "plain");
    std::fs::create_dir_all(job.path("job/legs/1/claims/locks")).unwrap();
    job.tell("job/legs/1/claims/locks/impatient").start_nodes(5).attach();
    assert_passes(&mut job);
}
