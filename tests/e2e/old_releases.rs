//! Regrow is upgraded in place while an earlier release's job runs. Every command still works on that job.

use regrow_tests::{Job, Program, repository, staged_build, succeed};
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Command, Stdio};

/// Puts the Regrow that is installed in `from` in the place of whatever `prefix` holds.
fn install(from: &Path, prefix: &Path) {
    succeed(Command::new("rm").arg("-rf").args(["bin", "lib"].map(|it| prefix.join(it))));
    succeed(Command::new("cp").arg("-a").args(["bin", "lib"].map(|it| from.join(it))).arg(prefix));
}

fn assert_can_be_looked_at(job: &Job, state: &str) {
    assert!(job.regrow("status job --json").contains(&format!("\"state\":\"{state}\"")));
    assert!(job.regrow("top job --once").contains(state));
    assert!(job.regrow("events job").contains("rank 1"));
    assert!(job.regrow("report job -o -").contains("</html>"));
    assert!(job.regrow("targets job").starts_with('['));
}

/// Whoever may write in the directory could have put any program there.
fn assert_runs_nothing_that_others_could_write(job: &mut Job) {
    let set_mode = |job: &Job, mode| fs::set_permissions(job.path("job"), fs::Permissions::from_mode(mode));
    set_mode(job, 0o770).unwrap();
    job.assert_refuses("status job", "other users may write in the job directory");
    set_mode(job, 0o700).unwrap();
    if rustix::process::geteuid().is_root() {
        let give_to = |job: &Job, user| std::os::unix::fs::chown(job.path("job"), Some(user), None);
        give_to(job, 12345).unwrap();
        job.assert_refuses("status job", "The job's owner can use this one");
        give_to(job, 0).unwrap();
    }
}

/// The documented script runs as it is, but its resume starts no daemon.
fn assert_batch_script_gets_it_ready(job: &Job) {
    let stub = r#"regrow() { [ "$1 $2" != "resume job" ] || set -- "$@" --machines 3 --no-start; command regrow "$@"; }; . "$0""#;
    let mut bash = Command::new("bash");
    bash.args(["-c", stub]).arg(repository().join("examples/coast/coast.sbatch")).current_dir(job.path(""));
    bash.env("PATH", format!("{}/bin:/usr/bin:/bin", staged_build().display()));
    succeed(bash.env("SLURM_JOB_NAME", "job").env("TMPDIR", job.path("")));
    assert!(job.path("job/legs/1").exists());
}

fn upgrade_during_a_job_of(commit: &str, format: u32) {
    let mut build = Command::new(repository().join("scripts/build-old-release"));
    let built = build.arg(staged_build()).arg(commit).stderr(Stdio::inherit()).output().unwrap();
    if built.status.code() == Some(3) {
        return eprintln!("skipped: the git history lacks {commit}");
    }
    assert!(built.status.success(), "{commit} cannot be built");
    let prefix = tempfile::tempdir().unwrap();
    install(String::from_utf8(built.stdout).unwrap().trim().as_ref(), prefix.path());
    // `targets` needs a port. This keeps it from other tests.
    let taken = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let port = taken.local_addr().unwrap().port();
    let options = &format!("-n 3 --machines 3 --spares 2 -k 2 --metrics-port {port}");
    let mut job = Job::run_from(prefix.path(), options, &Program::new("copied.c", "own"));
    job.wait_for_file("out/log2").wait_for_growth("out/log2");
    assert!(
        fs::read_to_string(job.path("job/job.json")).unwrap().contains(&format!("\"format\": {format},"))
    );
    install(&staged_build(), prefix.path());

    job.regrow("kill job --rank 1");
    job.wait_to_see("the recovery", |it| it.ranks[1].incarnation > 0 && it.can_lose > 0);
    job.start_node("late", &format!("--address {} --rack r9", crate::commands::unused_address()));
    job.wait_to_see("the new machine", |it| it.is_up("late"));
    job.regrow("drain job m2 --force");
    assert_can_be_looked_at(job.wait_for_growth("out/log2"), "running");

    job.stop_with_archive();
    assert_can_be_looked_at(&job, "stopped");
    assert_eq!([job.command("attach job").0, job.command("resume job --check").0], [75, 0]);
    assert_runs_nothing_that_others_could_write(&mut job);

    assert_batch_script_gets_it_ready(&job);

    job.resume("").wait_for_growth("out/log0");
    assert_can_be_looked_at(&job, "running");
    job.tell("stop").end_leg(0);
    let logs = [0, 1, 2].map(|rank| fs::read_to_string(job.path(&format!("out/log{rank}"))).unwrap());
    let lines = String::from_iter((0..logs[0].lines().count()).map(|round| format!("{round}\n")));
    assert!(logs.iter().all(|log| *log == lines), "a log lacks lines, or repeats some");
    assert_can_be_looked_at(&job, "finished");
}

#[test]
fn every_command_works_on_a_job_of_format_2_after_an_upgrade() {
    upgrade_during_a_job_of("7481b8d", 2);
}

#[test]
fn every_command_works_on_a_job_of_format_3_after_an_upgrade() {
    upgrade_during_a_job_of("6e84a789", 3);
}

#[test]
fn every_command_works_on_a_job_of_format_4_after_an_upgrade() {
    upgrade_during_a_job_of("917f4ba3", 4);
}

#[test]
fn every_command_works_on_a_job_of_format_5_after_an_upgrade() {
    upgrade_during_a_job_of("f203bcb8", 5);
}

#[test]
fn every_command_works_on_a_job_of_format_6_after_an_upgrade() {
    upgrade_during_a_job_of("50d663ca", 6);
}
