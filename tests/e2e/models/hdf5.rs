//! Debian's parallel HDF5, which netCDF-4 is built on, over Regrow's MPI-IO.

use super::source;
use regrow_tests::{Outcome, Program, User, succeed};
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
fn it_writes_what_it_writes_under_mpich() {
    let user = User::with_regrow();
    let series = series(&user, "3");
    user.run_under_mpich(3, &series, user.home());
    let outcome = user.run("-n 3 --machines 5", &series, &[]).finish();
    assert!(checked_contents(outcome) == contents(user.home()), "the files differ");
}

#[test]
fn its_file_is_the_same_after_losing_two_machines() {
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
fn its_lock_keeps_a_second_writer_out_even_after_the_holder_has_failed() {
    let user = User::with_regrow();
    let mut job = user.run(OPTIONS, &built(&user, "hdf5_turns.c", ""), &[]);
    job.wait_for_line("open").wait_for_checkpoints(2).kill_machines(&["m1"]).wait_for_recovery();
    job.tell("go");
    job.finish().assert_passed();
}

/// A known issue.
#[test]
#[should_panic(expected = "the successor waits for the paused machine's lock")]
fn a_rank_with_a_lock_recovers_while_its_machine_stays_paused() {
    let user = User::with_regrow();
    let mut job = user.run(OPTIONS, &built(&user, "hdf5_turns.c", ""), &[]);
    job.wait_for_line("open").wait_for_checkpoints(2).pause_machine("m1").tell("go");
    job.wait("the end", |job| {
        let is_waiting = job.has_warned_of("waits for another process to release it");
        assert!(!is_waiting, "the successor waits for the paused machine's lock");
        job.stdout().contains("PASS").then_some(())
    });
}
