//! Failures that the allocation outlives.

use super::{example, finish, incarnations, machines_of_ranks};
use regrow_tests::{Job, Slurm};

#[test]
fn the_job_outlives_nodes_and_its_launcher_and_a_second_allocation_makes_up_for_them() {
    let (slurm, mut job) = example(8, "");
    slurm.shell(&job, "sbatch --no-kill --nodes=2 --wrap 'regrow join job'");
    let status = job.wait_until("the spares", |status| status.is_up("n7") && status.is_up("n8"));
    assert_eq!(status.machine("n8").unwrap().rack.as_deref(), Some("rack4"));

    let first_daemon = status.machine("n6").unwrap().pid;
    slurm.kill("n5");
    slurm.reboot("n6");
    job.wait_until("the repair", |status| {
        status.is_repaired(&["n1", "n2", "n3", "n4", "n6", "n7", "n8"].map(String::from))
            && status.machine("n6").unwrap().pid != first_daemon
    });
    slurm.freeze("n2");
    let status = job.wait_until("the recovery", |status| status.ranks[1].incarnation > 0);
    assert!(["n7", "n8"].contains(&machines_of_ranks(&status)[1]), "{status:?}");
    slurm.kill("n2");
    slurm.kill_launcher(&job);
    // Slurm notices last. It keeps the node that came back at once.
    slurm.wait_for(&mut job, 1, "NodeList", "n[1,3-4,6]");

    assert_eq!(incarnations(&finish(&slurm, job).status), [0, 1, 0, 0]);
    assert_eq!([slurm.field(1, "JobState"), slurm.field(2, "JobState")], ["COMPLETED", "COMPLETED"]);
}

#[test]
fn without_its_batch_host_the_job_goes_on_and_gives_its_nodes_back_at_the_end() {
    let (slurm, mut job) = example(6, "");
    slurm.kill_and_report(&job, "n1");
    job.wait_for_warning("n1 has failed, and the batch script with it");
    let outcome = finish(&slurm, job);
    assert_eq!(incarnations(&outcome.status), [1, 0, 0, 0]);
    assert!(outcome.read("job/logs/console.log").contains("RESULT coast"));
    assert!(outcome.stderr.contains("the job has ended with code 0"), "{}", outcome.stderr);
    assert_eq!([slurm.field(1, "JobState"), slurm.field(1, "Restarts")], ["CANCELLED", "0"]);
}

#[test]
fn without_its_batch_host_a_job_that_loses_its_quorum_gives_its_nodes_back_too() {
    let (slurm, mut job) = example(6, "sed -i 's/--spares auto/& --wait-for-machines 10s/' coast.sbatch;");
    slurm.kill_and_report(&job, "n1");
    job.wait_for_warning("n1 has failed, and the batch script with it");
    ["n2", "n3", "n4", "n5"].into_iter().for_each(|node| slurm.kill_and_report(&job, node));
    job.wait_for_warning("the job has ended with code 70");
    slurm.wait_for_end(&mut job);
    assert_eq!([slurm.field(1, "JobState"), slurm.field(1, "Restarts")], ["CANCELLED", "0"]);
}

/// The example, in a Slurm that takes the usual five minutes to notice a dead node.
fn patient(return_to_service: u32) -> (Slurm, Job) {
    let settings = ["SlurmdTimeout=300", &format!("ReturnToService={return_to_service}")];
    super::example_in(Slurm::start_with(6, &settings), "")
}

fn wait_for_return(job: &mut Job, node: &str, reboot: impl FnOnce(&mut Job)) {
    let before = job.status().machine(node).unwrap().pid;
    reboot(job);
    job.wait_until("the node to be a spare", |status| {
        status.is_up(node) && status.machine(node).unwrap().pid != before && status.can_lose == 2
    });
}

#[test]
fn a_crashed_node_that_slurm_keeps_is_a_spare_however_soon_and_often_it_is_back() {
    let (slurm, mut job) = patient(2);
    wait_for_return(&mut job, "n3", |_| slurm.reboot("n3"));
    wait_for_return(&mut job, "n3", |_| slurm.reboot("n3"));
    wait_for_return(&mut job, "n2", |job| {
        slurm.kill("n2");
        job.wait_until("the recovery", |status| status.ranks[1].incarnation > 0 && status.state == "running");
        slurm.reboot("n2");
    });
    // Only the nodes that have come back are spares now. The deputies, which were on those too, are still there.
    slurm.kill_and_report(&job, "n1");
    let status = job.wait_until("the recovery", |status| status.ranks[0].incarnation > 0);
    assert!(["n2", "n3"].contains(&machines_of_ranks(&status)[0]), "{status:?}");
    assert_eq!(incarnations(&finish(&slurm, job).status), [1, 1, 1, 0]);
}

#[test]
fn the_job_outlives_a_crashed_node_that_slurm_takes_away_as_it_comes_back() {
    for return_to_service in [0, 1] {
        let (slurm, mut job) = patient(return_to_service);
        slurm.reboot("n3");
        slurm.wait_for(&mut job, 1, "NodeList", "n[1-2,4-6]");
        job.wait_until("the recovery", |status| status.ranks[2].incarnation > 0 && status.state == "running");
        assert_eq!(incarnations(&finish(&slurm, job).status), [0, 0, 1, 0]);
        assert_eq!(slurm.field(1, "JobState"), "COMPLETED");
    }
}

/// The node's log is a FIFO with no reader, so its task hangs as on a slow file server.
#[test]
fn the_job_outlives_a_node_that_reboots_before_its_daemon_is_up() {
    let slurm = Slurm::start_with(6, &["SlurmdTimeout=300", "ReturnToService=1"]);
    let srun =
        r#"printf '#!/bin/sh\n[ -d job/logs ] && mkfifo job/logs/n3.log\nexec /usr/bin/srun "$@"' >draft"#;
    let (slurm, mut job) = super::example_in(slurm, &format!("{srun}; install draft srun; PATH=$PWD:$PATH"));
    assert!(!job.status().is_up("n3"));
    std::fs::remove_file(job.path("job/logs/n3.log")).unwrap();
    slurm.reboot("n3");
    slurm.wait_for(&mut job, 1, "NodeList", "n[1-2,4-6]");
    assert_eq!(incarnations(&finish(&slurm, job).status), [0; 4]);
    assert_eq!(slurm.field(1, "JobState"), "COMPLETED");
}

#[test]
fn the_examples_hook_gets_a_new_node_from_slurm_for_one_that_is_lost() {
    let (slurm, mut job) = example(7, "ON_EVENT=./ask-for-node");
    slurm.kill("n2");
    job.wait_until("the new spare", |status| status.is_up("n7") && status.ranks[1].incarnation > 0);
    assert_eq!(incarnations(&finish(&slurm, job).status), [0, 1, 0, 0]);
}

#[test]
fn lent_nodes_are_drained_before_their_time_is_up_and_the_batch_host_is_not() {
    let (slurm, mut job) = example(9, "");
    super::lend_in_haste(&slurm, &job, 3);
    let lent = ["n7", "n8", "n9"];
    job.wait_until("the spares", |status| lent.iter().all(|name| status.is_up(name)));
    for batch_host in ["n1", "n7"] {
        let said = slurm.shell(&job, &format!("regrow drain job {batch_host} 2>&1; echo code $?"));
        assert!(said.contains("batch host") && said.contains("code 2"), "{said}");
    }

    slurm.shell(&job, "echo 0:00 >soon && mv soon left");
    job.wait_until("the drain", |status| {
        lent.iter().all(|name| status.machine(name).unwrap().state == "drained")
    });
    slurm.wait_for(&mut job, 2, "JobState", "COMPLETED");
    assert_eq!(incarnations(&finish(&slurm, job).status), [0; 4]);
}
