//! Ranks that have a child just as a time limit comes near, and so can neither stop nor move for a while.

use regrow_tests::{Job, Program, Slurm};

fn start(slurm: &Slurm) -> Job {
    let mut job = slurm.prepare(5);
    Program::new("passing_child.c", "").copy_to(&job.path("model"));
    slurm.submit(
        &mut job,
        "sbatch --no-kill --exclusive -N5 --time=15 --wrap 'regrow run --job job -k 2 --slots 1 -n 5 ./model'",
    );
    job.wait_until("redundancy", |status| status.can_lose == 1);
    job
}

#[test]
fn a_standby_launcher_tries_again_after_a_refused_stop() {
    let slurm = Slurm::start(5);
    let mut job = start(&slurm);
    slurm.shell(&job, "regrow drain job n1 --force");
    job.tell("busy").wait_for_line("all have children");
    slurm.kill_and_report(&job, "n1");
    job.wait_for_warning("cannot").tell("go");
    job.wait("the stop", |job| {
        slurm.shell(job, "regrow status job --json || true").contains(r#""state":"stopped""#).then_some(())
    });
}

#[test]
fn lent_nodes_are_drained_though_the_first_try_is_called_off() {
    let slurm = Slurm::start(6);
    let mut job = start(&slurm);
    super::lend_in_haste(&slurm, &job, 1);
    job.wait_until("the spare", |status| status.is_up("n6"));
    slurm.shell(&job, "regrow drain job n5");
    job.tell("busy").wait_for_line("all have children");
    slurm.shell(&job, "echo 0:00 >soon && mv soon left");
    job.wait("the refusal", |job| slurm.shell(job, "cat slurm-2.out").contains("called off").then_some(()));
    job.tell("go").wait_until("the drain", |status| status.machine("n6").unwrap().state == "drained");
}

#[test]
fn lent_nodes_are_drained_though_one_of_them_never_started() {
    let slurm = Slurm::start(7);
    let mut job = start(&slurm);
    let status = job.status();
    let free = Vec::from_iter((1..=7).map(|it| format!("n{it}")).filter(|it| status.machine(it).is_none()));
    slurm.shell(&job, &format!("mkdir job/logs/{}.log", free[1]));
    super::lend_in_haste(&slurm, &job, 2);
    job.wait_until("the spare", |status| status.is_up(&free[0]));
    slurm.shell(&job, "echo 0:00 >soon && mv soon left");
    job.wait("the drain", |job| {
        let said = slurm.shell(job, "cat slurm-2.out");
        assert!(!said.contains("has no machine called"), "{said}");
        (job.status().machine(&free[0]).unwrap().state == "drained").then_some(())
    });
}
