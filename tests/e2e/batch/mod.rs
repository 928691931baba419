//! Jobs under a real Slurm, submitted by a user without privilege. Most use the batch script of docs/slurm.md.
//!
//! They spend most of their time waiting for Slurm, so the name of this module has them start first.

mod failures;
mod launching;
mod requeueing;
mod time_limits;

use regrow_tests::{Job, Outcome, Program, Slurm, Status, output_of, repository};
use std::fs;
use std::process::Command;

/// A small bay, so that one rank can soon check a job that ran for as long as Slurm kept it waiting.
const MODEL: &str = "--cells 64 --until stop";

/// Slurm job 1 is the example on `n1` to `n6`, with a rank each on the first four. `n1` is the batch host.
fn example(nodes: usize, before: &str) -> (Slurm, Job) {
    example_in(Slurm::start(nodes), before)
}

fn example_in(slurm: Slurm, before: &str) -> (Slurm, Job) {
    let mut job = slurm.prepare(4);
    Program::coast("").copy_to(&job.path("coast"));
    slurm.submit(&mut job, &format!("{before} sbatch --nodes=6 --ntasks-per-node=1 coast.sbatch {MODEL}"));
    job.wait_for_line("hour");
    (slurm, job)
}

/// Slurm's shortest limit is a minute, so this shows `join` the time that is in the file `left`.
fn lend_in_haste(slurm: &Slurm, job: &Job, nodes: usize) {
    let squeue = slurm.shell(job, "command -v squeue");
    std::fs::write(
        job.path("wrapper"),
        format!("#!/bin/sh\n{} \"$@\" | sed \"s/ [^ ]* / $(cat left) /\"", squeue.trim()),
    )
    .unwrap();
    slurm.shell(job, "install -D wrapper hasty/squeue && echo 0:04 >left");
    slurm.shell(
        job,
        &format!("sbatch --no-kill --nodes={nodes} --wrap 'PATH=$PWD/hasty:$PATH regrow join job'"),
    );
}

fn machines_of_ranks(status: &Status) -> Vec<&str> {
    status.ranks.iter().map(|rank| rank.machine.as_deref().unwrap()).collect()
}

fn incarnations(status: &Status) -> Vec<u64> {
    status.ranks.iter().map(|rank| rank.incarnation).collect()
}

/// Lets the model end, and compares its result and files with those of one undisturbed rank under MPICH.
fn finish(slurm: &Slurm, mut job: Job) -> Outcome {
    slurm.wait_for_end(job.tell("stop"));
    let output = slurm.shell(&job, "regrow attach job 2>/dev/null | tail -n 1");
    let records =
        slurm.shell(&job, "ncdump -h job-history/gauge.nc | grep -o '[0-9]* currently' | grep -o '[0-9]*'");
    let tides = records.trim().parse::<usize>().unwrap() / 12;
    Program::coast("").copy_to(&job.path("undisturbed"));
    let answer = slurm.shell(&job, &format!("./undisturbed --cells 64 --tides {tides} --history reference"));
    assert_eq!(output.lines().last(), answer.lines().last());
    slurm.shell(&job, "diff --recursive job-history reference");
    let outcome = job.finish_with(0);
    assert_eq!(outcome.status.state, "finished");
    outcome.assert_regrow_ran_unprivileged();
    outcome
}

#[test]
fn the_guide_gives_the_script_that_is_tested() {
    let read = |path| fs::read_to_string(repository().join(path)).unwrap();
    assert!(read("docs/slurm.md").contains(&read("examples/coast/coast.sbatch")));
}

#[test]
fn the_script_does_not_start_again_over_an_attempt_that_has_no_archive() {
    let job = Job::init("-n 1 --machines 1", &Program::coast(""));
    let script = repository().join("examples/coast/coast.sbatch");
    let path = format!("{}/bin:/usr/bin:/bin", regrow_tests::staged_build().display());
    let mut bash = Command::new("bash");
    let output =
        output_of(bash.arg(script).current_dir(job.path("")).env("SLURM_JOB_NAME", "job").env("PATH", path));
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(2) && stderr.contains("To start again"), "{stderr}");
    assert!(job.path("job/key").exists());
}

/// Runs the script with a `regrow resume` that does `launcher`, on a job that has not started. Gives what it has asked of Slurm.
fn asked_of_slurm(launcher: &str) -> String {
    let job = Job::init("-n 1 --machines 1", &Program::coast(""));
    let regrow = regrow_tests::staged_build().join("bin/regrow");
    let stubs = format!(
        r#"regrow() {{
               case $1$2 in resume--check | attachjob) ;; stopjob) return 75 ;; resumejob) {launcher} ;; *) {} "$@" ;; esac
           }}
           scontrol() {{ echo "$@"; }}
           . "$0""#,
        regrow.display()
    );
    let mut bash = Command::new("timeout");
    bash.args(["60", "bash", "-c", &stubs]).arg(repository().join("examples/coast/coast.sbatch"));
    let bash = bash.current_dir(job.path("")).env("SLURM_JOB_NAME", "job").env("SLURM_JOB_ID", "7");
    String::from_utf8(output_of(bash).stdout).unwrap()
}

#[test]
fn the_script_requeues_a_job_whose_launcher_was_killed_before_it_had_started_the_daemons() {
    assert_eq!(asked_of_slurm("kill -KILL $BASHPID"), "requeue 7\n");
}

#[test]
fn the_script_requeues_a_stopped_job_whose_launcher_is_paused() {
    let is_ready = "grep -q stopped /proc/$own/status && grep -q '^SigCgt.*[2367abef]..$' /proc/$$/status";
    let pause =
        format!("own=$BASHPID; (until {is_ready}; do sleep 0.1; done; kill -USR1 $$) & kill -STOP $own");
    assert_eq!(asked_of_slurm(&pause), "requeue 7\n");
}

/// Runs the script twice, as a requeue does. The first `regrow run` does `first` and is killed. Gives what was asked for.
fn after_a_first_launcher(first: &str) -> String {
    let job = Job::init("-n 1 --machines 1", &Program::coast(""));
    fs::rename(job.path("job"), job.path("made")).unwrap();
    let regrow = regrow_tests::staged_build().join("bin/regrow");
    let stubs = format!(
        r#"regrow() {{
               case $1$SLURM_RESTART_COUNT in
               run) {first}; kill -KILL $BASHPID ;;
               run1) [ -e job ] || echo run ;;
               attach) echo attach ;;
               *) {} "$@" ;;
               esac
           }}
           scontrol() {{ echo "$@"; }}
           export -f regrow scontrol
           bash "$0"
           (($? != 137)) || SLURM_RESTART_COUNT=1 bash "$0""#,
        regrow.display()
    );
    let mut bash = Command::new("bash");
    bash.args(["-c", &stubs]).arg(repository().join("examples/coast/coast.sbatch"));
    let bash = bash.current_dir(job.path("")).env("SLURM_JOB_NAME", "job").env("SLURM_JOB_ID", "7");
    String::from_utf8(output_of(bash).stdout).unwrap()
}

#[test]
fn a_first_leg_whose_launcher_was_killed_before_any_daemon_had_started_is_started_again() {
    for first in ["true", "mkdir -p job/started", "mv made job"] {
        assert_eq!(after_a_first_launcher(first), "requeue 7\nrun\n", "{first}");
    }
}

#[test]
fn a_first_leg_whose_daemons_are_coming_is_left_to_them() {
    assert_eq!(after_a_first_launcher("mv made job; touch job/started/m0"), "attach\n");
}

#[test]
fn the_script_removes_no_directory_of_the_users_that_has_the_jobs_name() {
    let job = Job::init("-n 1 --machines 1", &Program::coast(""));
    fs::create_dir(job.path("tide")).unwrap();
    ["tide/started", "tide/results"].iter().for_each(|name| fs::write(job.path(name), "").unwrap());
    let mut bash = Command::new("bash");
    bash.args(["-c", r#"regrow() { return 1; }; export -f regrow; bash "$0""#]);
    bash.arg(repository().join("examples/coast/coast.sbatch")).current_dir(job.path(""));
    let code = output_of(bash.env("SLURM_JOB_NAME", "tide")).status.code();
    assert!(job.path("tide/results").exists(), "the user's file has been deleted");
    assert_eq!(code, Some(2));
}

/// Runs the script on a job that halts in each leg, but for the resume with the number `ends`, which gives `code`.
fn after_halts(ends: u32, code: i32) -> (Option<i32>, String) {
    let stubs = format!(
        r#"regrow() {{
               case $1$2 in
               resume--check) ;;
               statusjob) echo '"state":"halted"' ;;
               resumejob) echo leg; return $((resumes == {ends} ? {code} : 70)) ;;
               esac
           }}
           scontrol() {{ echo "$@"; }}
           . "$0""#
    );
    let (scratch, mut bash) = (tempfile::tempdir().unwrap(), Command::new("bash"));
    bash.args(["-c", &stubs])
        .arg(repository().join("examples/coast/coast.sbatch"))
        .current_dir(scratch.path());
    let output = output_of(bash.env("SLURM_JOB_NAME", "job").env("SLURM_JOB_ID", "7"));
    (output.status.code(), String::from_utf8(output.stdout).unwrap().replace('\n', " "))
}

#[test]
fn the_script_resumes_after_a_halt_three_times_at_most_and_requeues_if_too_few_nodes_are_left() {
    assert_eq!(after_halts(2, 0), (Some(0), "leg leg leg ".into()));
    assert_eq!(after_halts(9, 0), (Some(70), "leg leg leg leg ".into()));
    assert_eq!(after_halts(1, 2), (Some(2), "leg leg requeue 7 ".into()));
}
