//! Rank 0's stdin is a pipe, as under MPICH, whoever reads it and whatever fails.

use regrow_tests::{Job, Program};
use std::fs::{self, File};
use std::process::Command;

const READERS: [&str; 5] = ["plain", "link", "command", "thread", "nonblocking"];

/// Several times what a pipe holds.
fn input() -> String {
    (0..60_000).map(|line| format!("{line}\n")).collect()
}

/// MPICH's launcher gives up on a stdin that is not read at once, so the program runs alone, on a pipe.
fn undisturbed(program: &Program) -> String {
    let home = tempfile::tempdir().unwrap();
    for (name, text) in [("stop", ""), ("input", &input())] {
        fs::write(home.path().join(name), text).unwrap();
    }
    let mut run = Command::new("sh");
    run.args(["-c", r#"cat | "$@""#, "sh"])
        .arg(&program.path)
        .args(program.args.split(' '))
        .current_dir(&home);
    let output = run.stdin(File::open(home.path().join("input")).unwrap()).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

fn programs() -> impl Iterator<Item = Program> {
    let plain = READERS.into_iter().map(|reader| Program::new("stdin.c", reader));
    plain.chain([Program::new("stdin.c", "plain").through("stdin.sh")])
}

#[test]
fn stdin_goes_on_where_it_was_after_a_replay_and_after_a_restore() {
    for program in programs() {
        for (every, checkpoints) in [("1h", 0), ("200ms", 2)] {
            let options = format!("-n 1 --machines 3 -k 2 --checkpoint-every {every}");
            let mut job = Job::run_with_input(&options, &program, &input());
            job.wait_for_line("under way").wait_for_checkpoints(checkpoints).kill_rank(0).wait_for_recovery();
            assert_eq!(job.stop().stdout, undisturbed(&program), "{:?} {every}", program.args);
        }
    }
}

#[test]
fn stdin_goes_on_where_it_was_after_a_resume() {
    for program in programs() {
        let mut job = Job::run_with_input("-n 1", &program, &input());
        let printed = job.wait_for_line("under way").stop_with_archive();
        job.resume("");
        assert_eq!(printed + &job.stop().stdout, undisturbed(&program), "{:?}", program.args);
    }
}

#[test]
fn a_restarted_rank_is_told_only_of_the_bytes_that_it_has_yet_to_read() {
    let program = Program::new("stdin.c", "counting");
    let mut job = Job::run_with_input("-n 1 --machines 3 -k 2", &program, &input()[..150_009]);
    job.wait_for_line("under way").kill_rank(0).wait_for_recovery();
    assert_eq!(job.stop().stdout, "under way\n9 left\n");
}

#[test]
fn stdin_is_as_under_mpich_with_protection_off() {
    for program in programs() {
        let job = Job::run_with_input("-n 1 --protection off", &program, &input());
        assert_eq!(job.stop().stdout, undisturbed(&program), "{:?}", program.args);
    }
}
