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

/// Rank 0 writes the files, and spends most of its time on that. Its machine is killed and paused by turns.
#[test]
fn the_model_ends_with_the_files_of_an_undisturbed_run_after_losing_its_writers_machine_twenty_times() {
    let coast = |length: &str| Program::coast(&format!("--cells 16 --history out {length}"));
    let hours = |stdout: &str| stdout.lines().filter(|line| line.starts_with("hour")).count();
    let await_progress = |job: &mut Job| {
        let before = hours(&job.stdout());
        job.wait("three more hours", |job| (hours(&job.stdout()) >= before + 3).then_some(()));
    };
    let mut job = Job::run("-n 2 --machines 6 --checkpoint-every 500ms", &coast("--until stop"));
    for loss in 0..20 {
        await_progress(&mut job);
        let name =
            job.wait_until("two machines to spare", |it| it.can_lose == 2).ranks[0].machine.clone().unwrap();
        if loss % 2 == 0 {
            job.kill_machines(&[&name]).wait_for_recovery();
            job.start_node(&name, "");
        } else {
            job.pause_machine(&name).wait_until("its loss", |it| !it.is_up(&name));
            await_progress(&mut job);
            job.resume_machines();
        }
        job.wait_until("the machine to return", |it| it.is_up(&name));
    }
    let outcome = job.stop();
    let calm = Job::run("-n 1 --protection off", &coast(&format!("--tides {}", hours(&outcome.stdout) / 12)));
    outcome.assert_same_files_as(&calm.finish());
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
