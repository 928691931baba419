//! Files end as they do without failures. Each reference run is unprotected, so nothing in it is diverted.

use regrow_tests::{Job, Outcome, Program, Status, User, succeed};
use std::fs;
use std::process::Command;

const SIX: &str = "-n 6 --machines 6 --spares 1 --checkpoint-every 1s";
const NO_CHECKPOINTS: &str = "-n 6 --machines 6 --spares 1 --checkpoint-every 1h";
const REFERENCE: &str = "-n 6 --protection off";

fn stdio(options: &str) -> Job {
    let mut job = Job::run(options, &Program::new("files.c", "0"));
    job.wait_for_file("out/shared");
    job
}

fn assert_stdio_is_right(job: Job) {
    let outcome = job.stop();
    let program = Program::new("files.c", &outcome.rounds().to_string());
    outcome.assert_same_files_as(&Job::run(REFERENCE, &program).finish());
}

fn units(options: &str, rounds: usize) -> Job {
    Job::run_with_input(options, &Program::new("units.f90", ""), &format!("&run rounds = {rounds} /\n"))
}

fn assert_units_are_right(outcome: Outcome) {
    outcome.assert_same_files_as(&units(REFERENCE, outcome.rounds()).finish());
}

#[test]
fn what_stdio_writes_survives_random_kills() {
    let mut job = stdio(SIX);
    job.kill_at_random(12, 1);
    assert_stdio_is_right(job);
}

#[test]
fn what_stdio_writes_survives_replay_from_the_start() {
    let mut job = stdio(NO_CHECKPOINTS);
    job.kill_at_random(6, 2);
    assert_stdio_is_right(job);
}

#[test]
fn a_change_that_a_rank_made_and_never_learnt_of_is_not_made_twice() {
    let mut job = stdio(SIX);
    for change in ["create", "write", "rename", "delete"].repeat(3) {
        job.wait_for_growth("out/2/appended").ambush(2, "out/2", change).wait_for_recovery();
    }
    assert_stdio_is_right(job);
}

#[test]
fn a_rank_that_fails_in_a_race_does_not_take_a_rivals_change_for_its_own() {
    let mut job = Job::run("-n 3 --machines 5 --checkpoint-every 1s", &Program::new("rivals.c", ""));
    for (rank, change) in ["write", "create", "delete"].repeat(2).into_iter().enumerate() {
        job.wait_for_growth("out/ticks").ambush(rank % 2, "out", change).wait_for_recovery();
    }
    let outcome = job.stop();
    assert_eq!(outcome.read("out/ticks").lines().count(), 3 * outcome.rounds());
}

#[test]
fn a_machine_that_wakes_after_it_was_replaced_changes_no_file() {
    let mut job = stdio(SIX);
    for machine in ["m0", "m3"] {
        job.wait_until("two machines to be expendable", |status| status.can_lose == 2);
        job.pause_machine(machine).wait_for_recovery();
        job.wait_for_growth("out/0/appended").wait_for_growth("out/3/appended").resume_machines();
        job.wait_for_growth("out/0/appended");
    }
    assert_stdio_is_right(job);
}

#[test]
fn what_fortran_writes_survives_random_kills() {
    let mut job = units(SIX, 0);
    job.wait_for_file("out/5/diagnostics").wait_for_growth("out/5/diagnostics").kill_at_random(12, 3);
    assert_units_are_right(job.stop());
}

#[test]
fn what_fortran_writes_survives_power_cuts() {
    let mut job = units(SIX, 0);
    job.wait_for_file("out/5/diagnostics").stop_with_archive();
    for _ in 0..2 {
        job.resume("").wait_for_warning("going on from");
        (0..3).for_each(|_| _ = job.wait_for_growth("out/5/diagnostics"));
        job.cut_all_power();
    }
    job.resume("").wait_for_warning("going on from");
    let outcome = job.stop();
    outcome.assert_same_files_under_out_as(&units(REFERENCE, outcome.rounds()).finish());
}

#[test]
fn stdin_is_read_again_and_commands_are_not_run_again() {
    let mut job = units(NO_CHECKPOINTS, 0);
    job.wait_for_file("out/5/diagnostics").wait_for_growth("out/0/diagnostics");
    job.kill_machines(&["m0", "m1"]).wait_for_recovery();
    assert_units_are_right(job.stop());
}

#[test]
fn a_job_that_is_copied_whole_goes_on_with_the_copies_of_its_open_files() {
    let mut job = units(SIX, 0);
    job.wait_for_file("out/2/diagnostics").wait_for_checkpoints(2);

    let printed = job.stop_with_archive();
    let copy = "for it in job out; do cp -a $it copy && mv $it original-$it && mv copy $it; done";
    succeed(Command::new("sh").args(["-c", copy]).current_dir(job.path(".")));
    job.resume("--machines 6 --spares 1").wait_for_growth("out/2/diagnostics");
    let incarnations = |status: &Status| Vec::from_iter(status.ranks.iter().map(|rank| rank.incarnation));
    let mut expected = incarnations(&job.status());
    expected[2] += 1;
    job.kill_rank(2).wait_for_recovery();
    job.wait_for_growth("out/2/diagnostics");
    let mut outcome = job.stop();
    // A resume restarts every rank, so `stop` cannot tell who should have survived.
    assert_eq!(incarnations(&outcome.status), expected);
    outcome.stdout.insert_str(0, &printed);
    assert_units_are_right(outcome);
}

#[test]
fn netcdf_data_is_identical_after_twenty_random_kills() {
    let coast = |length: &str| Program::coast(&format!("--cells 64 --threads 2 --history out {length}"));
    let (user, endless) = (User::with_regrow(), coast("--until stop"));
    let mut job = user.run(SIX, &Program { path: user.copy(&endless.path), ..endless }, &[]);
    job.wait_for_file("out/restart.nc").kill_at_random(20, 4);
    let outcome = job.stop();
    outcome.assert_regrow_ran_unprivileged();

    let tides = outcome.stdout.lines().filter(|line| line.starts_with("hour")).count() / 12;
    outcome.assert_same_files_as(
        &Job::run("-n 1 --protection off", &coast(&format!("--tides {tides}"))).finish(),
    );
}

#[test]
fn a_write_that_died_in_the_machines_cache_is_made_again() {
    let mut job = Job::run(NO_CHECKPOINTS, &Program::new("limits.c", "lose"));
    job.wait_for_line("written").pause_rank(1);
    fs::File::options().write(true).open(job.path("held")).unwrap().set_len(0).unwrap();
    job.kill_machines(&["m1"]).wait_for_recovery();
    assert_eq!(fs::read(job.stop().file("held")).unwrap(), b"cached");
}

#[test]
fn a_checkpoint_is_restored_though_its_working_directory_has_been_removed_since() {
    let mut job = Job::run("-n 5 --machines 5 --checkpoint-every 5s", &Program::new("limits.c", "visit"));
    job.wait_for_file("inside").wait_for_checkpoints(1).tell("go").wait_for_line("under way");
    job.kill_rank(1).wait_for_recovery();
    assert!(!job.stop().file("inside").exists());
}

#[test]
fn output_that_a_script_redirects_is_whole_after_replay_from_the_start() {
    let program = Program::new("limits.c", "hold").through("redirect.sh");
    let mut job = Job::run("-n 1 --checkpoint-every 1h", &program);
    job.wait_for_file("printed").wait_for_growth_from("printed", 0).kill_rank(0).wait_for_recovery();
    let printed = fs::read_to_string(job.stop().file("printed")).unwrap();
    assert!(printed.starts_with("under way\nRESULT") && printed.lines().count() == 2, "{printed:?}");
}

#[test]
fn a_large_input_is_replayed_as_it_was_read_though_it_has_changed() {
    let program = Program::new("limits.c", "read");
    let mut job = Job::init(NO_CHECKPOINTS, &program);
    let input: Vec<u8> = (0..100u32 << 18).flat_map(u32::to_le_bytes).collect();
    fs::write(job.path("input"), input).unwrap();
    job.start_nodes(7).attach().wait_for_line("under way");
    fs::write(job.path("input"), "something else").unwrap();
    job.kill_machines(&["m1"]).wait_for_recovery();
    job.stop();
}
