//! A stdin that is a pipe on which nothing has come when the job starts.

use regrow_tests::{Job, Program};
use std::io::Write;

const THREE: &str = "-n 2 --machines 3 -k 2";

#[test]
fn it_is_waited_for_by_rank_0_and_by_its_child_and_with_protection_off() {
    for (options, reader) in [(THREE, "itself"), (THREE, "child"), ("-n 2 --protection off", "itself")] {
        let (mut job, mut pipe) = Job::run_with_pipe(options, &Program::new("late_input.c", reader));
        job.wait_for_line("started");
        pipe.write_all(b"1 2 3\n").unwrap();
        drop(pipe);
        assert_eq!(job.finish().stdout, "started\nsum 6\n");
    }
}

#[test]
fn a_rank_that_waits_for_it_takes_checkpoints_and_is_restored() {
    let options = format!("{THREE} --checkpoint-every 500ms");
    let (mut job, mut pipe) = Job::run_with_pipe(&options, &Program::new("late_input.c", "itself"));
    job.wait_for_line("started").wait_for_checkpoints(2).kill_rank(0).wait_for_recovery();
    pipe.write_all(b"1 2 3\n").unwrap();
    drop(pipe);
    assert_eq!(job.finish().stdout, "started\nsum 6\n");
}

#[test]
fn a_job_that_never_reads_it_runs_to_its_end() {
    let (job, _pipe) = Job::run_with_pipe(THREE, &Program::new("late_input.c", "never"));
    assert_eq!(job.finish().stdout, "started\nsum 0\n");
}

#[test]
fn one_that_had_not_come_at_a_stop_halts_the_rank_that_reads_it() {
    let (mut job, _pipe) = Job::run_with_pipe(THREE, &Program::new("late_input.c", "itself"));
    job.wait_for_line("started").stop_with_archive();
    job.resume("--machines 3");
    job.assert_halts(&["it reads its stdin, which is lost"]);
}

#[test]
fn a_stored_stdin_that_cannot_be_opened_is_not_taken_for_an_empty_one() {
    let mut job = Job::init(THREE, &Program::new("late_input.c", "itself"));
    let _ = std::fs::remove_file(job.path("job/stdin"));
    std::os::unix::fs::symlink("stdin", job.path("job/stdin")).unwrap();
    job.start_nodes(3).attach();
    job.assert_halts(&["its stdin"]);
}
