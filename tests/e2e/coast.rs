//! The Fortran example, built against MPICH. On any number of ranks it prints what one rank does.

use regrow_tests::{Job, Program, succeed};
use std::process::Command;

#[test]
fn the_answer_does_not_depend_on_how_the_bay_is_cut() {
    let coast = Program::coast("--tides 1 --cells 96");
    for options in ["-n 1", "-n 7 --machines 5"] {
        Job::run(options, &coast).finish().assert_same_as(&coast.mpich_answer(1));
    }
}

#[test]
fn with_openmp_threads_it_survives_losing_two_machines() {
    let coast = |length: &str| Program::coast(&format!("{length} --threads 2"));
    let mut job = Job::run("-n 12 --machines 6 --spares 1 --checkpoint-every 500ms", &coast("--until stop"));
    job.wait_for_line("hour").wait_for_checkpoints(1);
    job.kill_machines(&["m0", "m3"]).wipe_store("m0").wipe_store("m3");
    let hours = |stdout: &str| stdout.lines().filter(|line| line.starts_with("hour")).count();
    job.wait("the second tide", |job| (hours(&job.stdout()) > 12).then_some(()));
    let outcome = job.stop();
    outcome.assert_same_as(&coast(&format!("--tides {}", hours(&outcome.stdout) / 12)).answer(1));
}

#[test]
fn an_io_server_writes_the_models_own_files_though_either_side_is_killed() {
    let server = Program::coast_server();
    let coupled = Program::coast(&format!("--cells 96 --until stop : -n 1 {} served", server.path.display()));
    let mut job = Job::run("-n 4 --machines 5 --spares 1 --checkpoint-every 500ms", &coupled);
    job.wait_for_line("hour").wait_for_checkpoints(1);
    job.kill_machines(&["m4"]).wait_for_recovery();
    job.kill_rank(1).wait_for_recovery();
    let outcome = job.stop();

    let tides = outcome.stdout.lines().filter(|line| line.starts_with("hour")).count() / 12;
    let mut alone = Command::new("mpiexec.mpich");
    alone.arg(&coupled.path).args(["--cells", "96", "--history", "own", "--tides", &tides.to_string()]);
    outcome.assert_same_as(&succeed(alone.current_dir(outcome.file(""))));
    for name in ["history.nc", "gauge.nc", "restart.nc"] {
        let [served, own] =
            ["served", "own"].map(|side| std::fs::read(outcome.file(side).join(name)).unwrap());
        assert!(served == own, "{name} differs");
    }
}
