//! Finding an allocation's machines, and starting daemons on them.

use super::{MODEL, finish, incarnations, machines_of_ranks};
use regrow_tests::{Program, Slurm};
use std::fs;

#[test]
fn ranks_follow_the_tasks_of_uneven_nodes() {
    let slurm = Slurm::start(6);
    let mut job = slurm.prepare(7);
    Program::coast("").copy_to(&job.path("coast"));
    // None of these is meant for the daemons' step.
    let hostile =
        "SLURM_KILL_BAD_EXIT=1 SLURM_WAIT=1 SLURM_EXPORT_ENV=NONE SRUN_CPUS_PER_TASK=9 SLURM_LABELIO=1";
    let script = format!(
        "#!/bin/sh\n#SBATCH --no-kill --nodes=6 --ntasks=9\n\
         echo $SLURM_TASKS_PER_NODE >tasks; mpiexec -l ./coast --tides 1 --cells 96 >all-tasks\n\
         {hostile} regrow run -n 7 --job job ./coast --cells 64 --history job-history --until stop"
    );
    fs::write(job.path("script"), script).unwrap();
    slurm.submit(&mut job, "sbatch script");
    let status = job.status();
    assert_eq!(fs::read_to_string(job.path("tasks")).unwrap(), "2(x3),1(x3)\n");
    assert_eq!(machines_of_ranks(&status), ["n1", "n1", "n2", "n2", "n3", "n3", "n4"]);
    let racks: Vec<_> =
        ["n1", "n2", "n6"].iter().map(|name| status.machine(name).unwrap().rack.clone().unwrap()).collect();
    assert_eq!(racks, ["rack1", "rack1", "rack3"]);

    job.kill_machines(&["n2"]).wait_for_recovery();
    let outcome = finish(&slurm, job);
    assert_eq!(incarnations(&outcome.status), [0, 0, 1, 1, 0, 0, 0]);
    assert!(outcome.read("all-tasks").contains("RESULT coast"));
    for line in ["9 ranks on 6 nodes, with 0 spares, in 3 racks", "7 ranks on 4 nodes, with 2 spares"] {
        assert!(outcome.stderr.contains(line), "{}", outcome.stderr);
    }
    assert!(!outcome.stderr.contains("--no-kill"), "{}", outcome.stderr);
    assert_eq!(slurm.field(1, "JobState"), "COMPLETED");
}

#[test]
fn mistakes_are_explained() {
    let slurm = Slurm::start(2);
    let job = slurm.prepare(2);
    slurm.shell(&job, "make");
    for (line, explanation) in [
        ("srun --ntasks=2 ./coast", "without srun: regrow run -n 2 --"),
        ("srun --nodes=2 regrow run ./coast", "Leave out srun"),
        ("salloc --nodes=2 regrow run ./coast", "too few machines"),
        ("salloc --nodes=2 regrow run --spares 2 ./coast", "leaves no node"),
        (
            "mkdir full; touch full/n2; salloc --nodes=2 regrow run -k 1 --store full ./coast",
            "n2 cannot start",
        ),
        (
            r#"mkdir bin; printf '#!/bin/sh\n[ -d a ] && mkdir -p a/logs/n2.log\nexec /usr/bin/srun "$@"' >draft; install draft bin/srun
               PATH=$PWD/bin:$PATH salloc --nodes=2 regrow run -k 1 --job a ./coast"#,
            "n2 cannot start: cannot write",
        ),
        ("regrow init b ./coast; regrow join b", "not inside one"),
        ("salloc regrow join b", "not running"),
    ] {
        let said = slurm.shell(&job, &format!("({line}) 2>&1; echo code $?"));
        assert!(said.contains(explanation) && said.ends_with("code 2\n"), "{line}: {said}");
    }
    let run = "regrow run -k 1 ./coast --tides 1 --cells 64 2>&1";
    assert!(slurm.shell(&job, &format!("salloc --nodes=2 {run}")).contains("was not given --no-kill"));
    assert!(!slurm.shell(&job, &format!("salloc --nodes=2 --no-kill {run}")).contains("--no-kill"));
}

#[test]
fn a_node_that_died_before_the_start_is_left_out() {
    let slurm = Slurm::start(7);
    let mut job = slurm.prepare(5);
    Program::coast("").copy_to(&job.path("coast"));
    let run = format!("regrow run --job job --spares 2 ./coast {MODEL} --history job-history");
    slurm.submit(
        &mut job,
        &format!("sbatch -k -N7 --wrap 'touch begun; until [ -e go ]; do sleep 0.1; done; {run}'"),
    );
    job.wait_for_file("begun");
    slurm.kill("n2");
    assert_eq!(machines_of_ranks(&job.tell("go").status()), ["n1", "n3", "n4", "n5", "n6"]);
    slurm.kill_and_report(&job, "n2");
    finish(&slurm, job);
}

/// Slurm takes the node out of the allocation after Regrow has asked for its nodes, and refuses any step that names it.
#[test]
fn a_node_that_slurm_gives_up_on_during_the_start_is_left_out() {
    let slurm = Slurm::start(3);
    let job = slurm.prepare(2);
    Program::coast("").copy_to(&job.path("coast"));
    let srun = "#!/bin/sh\nscontrol update NodeName=n2 State=DOWN Reason=dead\nexec /usr/bin/srun \"$@\"\n";
    fs::write(job.path("draft"), srun).unwrap();
    let run = "regrow run -k 1 -n 2 ./coast --tides 1 --cells 64 2>&1";
    let said = slurm.shell(&job, &format!("install -m 755 draft srun; PATH=$PWD:$PATH salloc -k -N3 {run}"));
    assert!(said.contains("2 ranks on 2 nodes") && said.contains("RESULT coast"), "{said}");
}

#[test]
fn a_ranks_script_is_told_what_srun_tells_a_task() {
    let slurm = Slurm::start(3);
    let job = slurm.prepare(5);
    let script = "echo $SLURM_{PROCID,LOCALID,NODEID,GTIDS,NTASKS,NPROCS,NNODES,TASKS_PER_NODE} $SLURMD_NODENAME \
                  $SLURM_STEP_{NUM_TASKS,NUM_NODES,TASKS_PER_NODE} $(scontrol show hostnames $SLURM_STEP_NODELIST)";
    fs::write(job.path("tell"), script).unwrap();
    let both = "srun bash tell | sort >srun; regrow run -k 2 --protection off bash tell | sort >regrow";
    slurm.shell(&job, &format!("sbatch --wait --no-kill --nodes=3 --ntasks=5 --wrap '{both}'"));
    let [srun, regrow] = ["srun", "regrow"].map(|name| fs::read_to_string(job.path(name)).unwrap());
    assert_eq!((srun.lines().count(), regrow), (5, srun.clone()));
}

#[test]
fn daemons_that_have_left_srun_are_still_ended_when_no_quorum_answers_an_interrupt() {
    let slurm = Slurm::start(5);
    let mut job = slurm.prepare(2);
    Program::coast("").copy_to(&job.path("coast"));
    let run = format!(
        "regrow run -n 2 --job job --store store ./coast {MODEL} & until [ -e go ]; do sleep 0.1; done"
    );
    let end = "kill $!; wait $!; echo $? >new; mv new code; until [ -e done ]; do sleep 0.1; done";
    slurm.submit(&mut job, &format!("sbatch -k -N5 --wrap '{run}; {end}'"));
    let status = job.wait_for_line("hour").status();
    ["n3", "n4", "n5"].into_iter().for_each(|node| slurm.kill(node));
    job.tell("go").wait_for_file("code");
    for name in ["n1", "n2"] {
        job.wait_for_exit_of(status.machine(name).unwrap());
        assert!(!job.path("store").join(name).exists(), "{name} was killed before it could clear its store");
    }
    assert_eq!(fs::read_to_string(job.path("code")).unwrap(), "143\n");
}

#[test]
fn ranks_are_bound_by_cpus_per_task_and_get_a_signal_from_scancel_once_through_a_failure() {
    let slurm = Slurm::start(3);
    let mut job = slurm.prepare(2);
    Program::new("user_signals.c", "").copy_to(&job.path("model"));
    let script = "#!/bin/sh\n#SBATCH --no-kill --nodes=3 --ntasks-per-node=1 --cpus-per-task=1\n\
                  regrow run -k 2 --spares 1 --checkpoint-every 1h --job job -- ./model rounds : -n 1 ./model threads";
    fs::write(job.path("script"), script).unwrap();
    slurm.submit(&mut job, "sbatch script");
    job.wait_for_line("ready");
    slurm.shell(&job, "scancel --signal=USR1 1");
    job.wait_for_line("had 2 0").kill_rank(0).wait_for_recovery();
    job.wait("every rank to show its CPUs", |job| {
        (!job.regrow("status job --json").contains(r#""cpus":[]"#)).then_some(())
    });
    slurm.wait_for_end(job.tell("stop"));
    let outcome = job.finish();
    assert_eq!([outcome.read("had-0"), outcome.read("had-1")], ["1", "1"]);
}
