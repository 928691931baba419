//! The ways in which an allocation ends before its job does, which then goes on from an archive.

use super::{MODEL, example, example_in, finish, machines_of_ranks};
use regrow_tests::{Job, Program, Slurm, Status};
use rustix::process::Signal;

const OFTEN: &str = "ARCHIVE_EVERY=2s";

fn wait_for_resumption(job: &mut Job) -> Status {
    job.wait_until("the job to resume", |status| status.resumes == 1)
}

fn finish_after_one_requeue(slurm: &Slurm, mut job: Job) {
    slurm.wait_for_requeue(&mut job);
    assert_eq!(wait_for_resumption(&mut job).machines.len(), 6);
    finish(slurm, job);
    assert_eq!([slurm.field(1, "JobState"), slurm.field(1, "Restarts")], ["COMPLETED", "1"]);
}

#[test]
fn the_example_is_built_submitted_and_recovers_and_is_stopped_and_resumed_on_other_nodes() {
    let slurm = Slurm::start(16);
    let mut job = slurm.prepare(12);
    slurm.submit(&mut job, &format!("make && sbatch coast.sbatch {MODEL}"));
    job.wait_for_line("hour").status();
    slurm.kill_and_report(&job, "n2");
    job.wait_until("the recovery", |status| status.ranks[2].incarnation > 0);

    assert_eq!(slurm.shell(&job, "regrow stop job; echo $?").lines().last(), Some("75"));
    slurm.wait_for_end(&mut job);
    assert_eq!([slurm.field(1, "ExitCode"), slurm.field(1, "Restarts")], ["75:0", "0"]);

    slurm.submit(&mut job, "sbatch --exclude=n[1-8] coast.sbatch");
    let status = wait_for_resumption(&mut job);
    assert_eq!([machines_of_ranks(&status)[0], machines_of_ranks(&status)[11]], ["n9", "n14"]);
    slurm.wait_for_end(job.tell("stop"));
    // Once more changes nothing.
    slurm.submit(&mut job, "sbatch coast.sbatch");
    finish(&slurm, job);
    assert_eq!([slurm.field(2, "JobState"), slurm.field(3, "JobState")], ["COMPLETED", "COMPLETED"]);
}

#[test]
fn near_the_time_limit_the_job_stops_and_is_requeued() {
    let (slurm, mut job) = example(6, "");
    slurm.shell(&job, "scontrol update JobId=1 TimeLimit=15");
    slurm.wait_for_requeue(&mut job);
    slurm.shell(&job, "scontrol update JobId=1 TimeLimit=60");
    finish_after_one_requeue(&slurm, job);
}

#[test]
fn without_its_batch_host_a_standby_launcher_does_that() {
    // The limit is near from the start, so the script itself must not hear of it.
    let (slurm, mut job) = example(7, "sed -i /--signal/d coast.sbatch; SBATCH_TIMELIMIT=15");
    slurm.kill_and_report(&job, "n1");
    job.wait_for_warning("the job has stopped, and goes back into the queue");
    finish_after_one_requeue(&slurm, job);
}

#[test]
fn slurm_requeues_a_job_whose_batch_host_reboots() {
    let hurry = "sed -i 's/--spares auto/& --wait-for-machines 20s/' coast.sbatch";
    let (slurm, mut job) = example(7, &format!("{hurry}; {OFTEN}"));
    // This spare outlives the allocation, and the requeued script has to wait for it to give up.
    slurm.shell(&job, "sbatch --wrap 'regrow join job'");
    job.wait_until("the spare", |status| status.is_up("n7"));
    job.wait_for_archive();
    // Slurm takes the script of a younger job to be still starting, and looks again only a minute later.
    slurm.shell(
        &job,
        "until ((10#$(squeue --noheader --jobs=1 --format=%M | tr -d :) >= 14)); do sleep 0.5; done",
    );
    slurm.reboot("n1");
    finish_after_one_requeue(&slurm, job);
}

#[test]
fn the_script_requeues_a_job_whose_batch_host_is_shut_down() {
    let (slurm, mut job) = example(7, OFTEN);
    job.wait_for_archive();
    slurm.signal("n1", Signal::TERM);
    job.wait("Slurm to end the job", |_| (slurm.field(1, "JobState") != "RUNNING").then_some(()));
    assert_eq!(slurm.field(1, "Restarts"), "1");
    slurm.reboot("n1");
    finish_after_one_requeue(&slurm, job);
}

#[test]
fn a_job_is_requeued_if_its_batch_host_wakes_after_a_standby_launcher_has_taken_over() {
    let (slurm, mut job) = example(7, OFTEN);
    job.wait_for_archive();
    slurm.freeze("n1");
    job.wait_for_warning("n1 has failed, and the batch script with it");
    slurm.signal("n1", Signal::CONT);
    finish_after_one_requeue(&slurm, job);
}

#[test]
fn without_no_kill_there_is_a_warning_and_slurm_requeues_the_job_when_a_node_fails() {
    let (slurm, mut job) = example(7, &format!("sed -i /--no-kill/d coast.sbatch; {OFTEN}"));
    job.wait_for_warning("Slurm will end the whole job when any one node fails");
    job.wait_for_archive();
    slurm.kill_and_report(&job, "n3");
    finish_after_one_requeue(&slurm, job);
}

#[test]
fn scancel_is_no_failure_and_the_job_goes_on_when_it_is_submitted_again() {
    let (slurm, mut job) = example(6, OFTEN);
    job.wait_for_archive();
    slurm.shell(&job, "scancel 1");
    slurm.wait_for_end(&mut job);

    slurm.submit(&mut job, "sbatch --nodes=6 --ntasks-per-node=1 coast.sbatch");
    wait_for_resumption(&mut job);
    let stderr = finish(&slurm, job).stderr;
    assert!(stderr.contains("in 2 legs") && !stderr.contains("did not recover"), "{stderr}");
}

/// Afterwards the model has added to its history since the archive, and a backup has read that.
fn run_past_an_archive(slurm: &Slurm, job: &mut Job) {
    slurm.shell(job, "regrow archive job");
    job.wait_for_growth("job-history/gauge.nc").wait_for_growth("job-history/gauge.nc");
    slurm.shell(job, "cp -al job-history linked && rm -r linked");
}

fn finish_from_that_archive(slurm: &Slurm, mut job: Job) {
    slurm.wait_for_requeue(&mut job);
    job.wait_for_warning("put back as at the archive");
    finish_after_one_requeue(slurm, job);
}

#[test]
fn a_job_that_is_preempted_goes_on_unattended_with_its_log_appended_to() {
    let slurm = Slurm::start_with(6, &["PreemptType=preempt/partition_prio", "PreemptMode=REQUEUE"]);
    let (slurm, mut job) = example_in(slurm, "");
    run_past_an_archive(&slurm, &mut job);
    slurm.shell(&job, "scontrol create PartitionName=urgent Nodes=ALL PriorityTier=10");
    slurm.shell(
        &job,
        "sbatch --partition=urgent --nodes=6 --exclusive --job-name=urgent --output=/dev/null --wrap true",
    );
    job.wait_for_warning("DUE TO PREEMPTION");
    finish_from_that_archive(&slurm, job);
}

#[test]
fn a_job_goes_on_unattended_after_a_power_cut_with_its_log_begun_anew() {
    let (slurm, mut job) = example(6, "sed -i s/open-mode=append/open-mode=truncate/ coast.sbatch;");
    run_past_an_archive(&slurm, &mut job);
    let nodes = ["n1", "n2", "n3", "n4", "n5", "n6"];
    nodes.iter().for_each(|node| slurm.freeze(node));
    nodes.iter().for_each(|node| slurm.kill(node));
    nodes.iter().for_each(|node| slurm.reboot(node));
    finish_from_that_archive(&slurm, job);
}

/// The script goes on only if this check passes.
#[test]
#[should_panic(expected = "has no archive")]
fn known_issue_a_job_that_is_requeued_before_its_first_archive_goes_on() {
    let mut job = Job::run("-n 1", &Program::new("orphans.c", "0"));
    let (code, said) = job.wait_for_progress().cut_all_power().command("resume --check job");
    assert_eq!(code, 0, "{said}");
}

#[test]
#[should_panic(expected = "all ranks have been ended")]
fn known_issue_an_allocation_outlives_the_shutdown_of_its_batch_host() {
    let (slurm, mut job) = example(6, "");
    slurm.signal("n1", Signal::TERM);
    let is_running = || slurm.field(1, "JobState") == "RUNNING" && slurm.field(1, "Restarts") == "0";
    job.wait("the end or a recovery", |job| {
        (!is_running() || job.stderr().contains("has caught up")).then_some(())
    });
    assert!(is_running(), "all ranks have been ended");
}

#[test]
#[should_panic(expected = "the job has halted")]
fn known_issue_a_job_survives_when_an_allocation_that_has_lent_it_k_nodes_is_cancelled() {
    let (slurm, mut job) = example(9, "sed -i 's/--spares auto/& --wait-for-machines 5s/' coast.sbatch;");
    slurm.shell(&job, "sbatch --no-kill --nodes=3 --wrap 'regrow join job'");
    job.wait_until("the spares", |status| ["n7", "n8", "n9"].iter().all(|name| status.is_up(name)));
    // The five that are left all vote.
    slurm.shell(&job, "regrow drain job --force n3 n4 n5 n6 && scancel 2");
    job.wait("the lent nodes to go", |_| (slurm.field(2, "JobState") != "RUNNING").then_some(()));
    job.tell("stop").wait("the end", |_| (slurm.field(1, "JobState") != "RUNNING").then_some(()));
    assert!(!job.stderr().contains("halted"), "the job has halted");
}
