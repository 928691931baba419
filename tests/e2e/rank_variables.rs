//! The variables that tell a rank and its script which rank they are. `batch` compares Slurm's with srun's.

use regrow_tests::{Job, Program, staged_build, succeed};
use std::process::Command;

fn sorted(output: &str) -> Vec<&str> {
    let mut lines = Vec::from_iter(output.lines());
    lines.sort();
    lines
}

#[test]
fn a_script_is_told_what_mpichs_launcher_tells_it_and_nothing_of_the_launchers_own() {
    // MPICH's launcher dies of SIGPIPE if rank 0 has gone before it has passed on the end of stdin.
    let script = "[ $PMI_RANK != 0 ] || cat
        echo $PMI_RANK $PMI_SIZE $MPI_LOCALRANKID $MPI_LOCALNRANKS $SLURM_PROCID $OMPI_COMM_WORLD_RANK";
    let mut mpich = Command::new("mpiexec.mpich");
    mpich.args("-launcher fork -hosts 127.0.0.1,127.0.0.2,127.0.0.3 -ppn 2 -n 5 sh -c".split(' '));
    let expected = succeed(mpich.arg(script));
    for protection in ["on", "off"] {
        let scratch = tempfile::tempdir().unwrap();
        let mut regrow = Command::new(staged_build().join("bin/mpiexec"));
        regrow.args(["--protection", protection]).args("--machines 3 -k 2 -ppn 2 -n 5 sh -c".split(' '));
        let told = succeed(regrow.arg(script).env("OMPI_COMM_WORLD_RANK", "0").current_dir(&scratch));
        assert_eq!(sorted(&told), sorted(&expected));
    }
}

#[test]
fn a_rank_keeps_its_numbers_through_a_new_start_elsewhere_a_restore_and_a_resume() {
    let options = "-n 10 --machines 5 --checkpoint-every 1s --env SLURM_PROCID=0";
    let mut job = Job::run(&format!("{options} --spares 1"), &Program::new("numbered.c", "100+"));
    job.wait_until("the ranks", |status| status.ranks.iter().all(|rank| rank.pid.is_some()));
    job.kill_machines(&["m1"]);
    job.wait_until("the new start", |status| status.ranks[2..4].iter().all(|rank| rank.incarnation == 1));
    job.tell("go").wait_for_checkpoints(1).kill_machines(&["m2"]).wait_for_recovery();
    job.stop_with_archive();
    job.resume("--machines 7").wait_for_checkpoints(1).tell("stop");
    let outcome = job.finish_with(0);
    for rank in 0..10 {
        assert!(
            outcome.stdout.contains(&format!("rank {rank} is {} of 2\n", rank % 2)),
            "{}",
            outcome.stdout
        );
    }
}
