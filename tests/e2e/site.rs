//! What a job meets at a site: other launchers, node files, tools around its ranks, and nobody to watch it.

use regrow_tests::{Job, Program, repository, succeed};
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use tempfile::TempDir;

fn model() -> Program {
    Program::new("at_a_site.c", "plain")
}

fn behind(path: PathBuf, args: &str) -> Program {
    Program { path, args: format!("{args} {} plain", model().path.display()).trim().into() }
}

/// It refuses a host while there is a file of that name beside it, and otherwise does `run` with the command.
fn launcher(directory: &Path, run: &str) -> String {
    let path = directory.join("launch");
    let script = format!("#!/bin/sh\n[ -e \"${{0%/*}}/$1\" ] && exit 1\nshift\n{run}\n");
    // A file that this process has had open for writing may be open in another test's child.
    succeed(Command::new("sh").args(["-c", r#"printf %s "$1" >"$0""#]).arg(&path).arg(script));
    fs::set_permissions(&path, fs::Permissions::from_mode(0o755)).unwrap();
    format!("--launcher {}", path.display())
}

#[test]
fn a_launcher_that_runs_its_words_as_they_are_starts_ranks_in_the_order_of_the_list_and_brings_a_host_back() {
    let scratch = TempDir::new().unwrap();
    let hosts = [2, 2, 3, 4, 2, 3].map(|it| format!("127.0.0.{it}"));
    let options = launcher(scratch.path(), r#"exec "$@" </dev/null"#);
    let mut job = Job::run(&format!("-n 6 -k 2 {options} --host-list {}", hosts.join(",")), &model());
    for (rank, (host, local)) in hosts.iter().zip([0, 1, 0, 0, 2, 1]).enumerate() {
        job.wait_for_line(&format!("rank {rank} on {host}, local {local}"));
    }
    job.wait_until("redundancy", |status| status.can_lose == 1);
    assert!(!job.regrow("status job").contains("crowded"));

    fs::write(scratch.path().join(&hosts[2]), "").unwrap();
    let status = job.kill_machines(&[&hosts[2]]).wait_for_recovery();
    assert_eq!(Vec::from_iter(status.ranks.iter().map(|rank| rank.incarnation)), [0, 0, 1, 0, 0, 1]);
    fs::remove_file(scratch.path().join(&hosts[2])).unwrap();
    job.wait_until("the repaired host", |status| status.is_up(&hosts[2]));
    job.stop().assert_passed();
}

#[test]
fn a_launcher_that_joins_its_words_for_a_shell_is_kept_for_a_resume() {
    let scratch = TempDir::new().unwrap();
    let options = launcher(scratch.path(), r#"echo >>"$0.log"; exec sh -c "$*""#);
    let mut job = Job::run(&format!("-n 2 -k 1 {options} --host-list 127.0.0.2,127.0.0.3"), &model());
    job.wait_for_line("rank 1 on").stop_with_archive();
    job.resume("").wait_for_recovery();
    job.stop().assert_passed();
    assert_eq!(fs::read_to_string(scratch.path().join("launch.log")).unwrap().lines().count(), 4);
}

#[test]
fn a_launcher_that_fails_is_named() {
    let job = Job::init("-n 1", &model());
    let (code, said) =
        job.command("run --job other --store store -k 1 --launcher false --host-list 127.0.0.2 true");
    assert!(code == 2 && said.contains("false could not run a daemon on 127.0.0.2"), "{said}");
}

#[test]
fn a_launcher_that_cannot_be_watched_finds_the_files_beside_it_and_repeats_nothing_for_that() {
    let scratch = TempDir::new().unwrap();
    let (source, path) =
        (repository().join("tests/programs/relative_launcher.c"), scratch.path().join("launcher"));
    succeed(Command::new("cc").arg(source).arg("-o").arg(&path));
    fs::write(scratch.path().join("conf"), "").unwrap();
    let said = Job::run("-n 1 --env GREET=1", &behind(path.clone(), "")).finish_with(9).stderr;
    assert_eq!(said.matches("greetings").count(), 1, "{said}");

    let mut job = Job::run("-n 1 --trust launcher", &behind(path, ""));
    job.wait_for_checkpoints(1).kill_rank(0).wait_for_recovery();
    job.stop().assert_passed();
}

#[test]
fn a_rank_under_strace_runs_with_a_warning() {
    let mut job = Job::run("-n 2", &behind("/usr/bin/strace".into(), "-o /dev/null"));
    job.wait_for_warning("`strace` traces or measures the program").wait_for_line("rank 1 on");
    job.stop().assert_passed();
}

#[test]
fn a_replay_beside_the_job_tells_a_program_that_would_halt_from_one_that_would_not_and_restarts_nothing() {
    for (how, verdict) in
        [("plain", "repeated its sends exactly"), ("unrecorded", "did not repeat its sends")]
    {
        let mut job =
            Job::run("-n 2 --check-replay 3s --checkpoint-every 1h", &Program::new("at_a_site.c", how));
        job.wait_for_warning("rank 1 was replayed beside the job");
        assert_eq!(job.stderr().matches(verdict).count(), 2, "{}", job.stderr());
        job.stop().assert_passed();
    }
}
