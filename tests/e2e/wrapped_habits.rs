//! What a program does with its wrapper's input, its own descriptors and `exec`.

use regrow_tests::{Job, Program};

fn ready(script: &str, options: &str, how: &str) -> Job {
    let program = Program::new("inward.c", how).through("starting.sh");
    let mut job = Job::init(&format!("-n 1 --machines 1 --checkpoint-every 1h {options}"), &program);
    std::fs::write(job.path("script"), script).unwrap();
    job.start_nodes(1).attach().wait_for_line("ready");
    job
}

/// Bash gives it in a deleted file, since it does not fit into a pipe.
#[test]
fn a_rank_survives_a_failure_before_it_reads_a_long_here_document() {
    let mut job = ready("\"$@\" <<END\n$(seq 20000)\nEND\n", "", "stdin");
    job.kill_rank(0).tell("go");
    assert_eq!(job.finish_or_report().stdout, "ready\n108894\n");
}

#[test]
#[should_panic(expected = "its replay diverged")]
fn known_issue_a_rank_survives_a_failure_after_it_has_listed_its_own_descriptors() {
    let mut job = ready(r#"exec "$@""#, "", "descriptors");
    job.kill_rank(0).tell("go");
    job.finish_or_report();
}

#[test]
#[should_panic(expected = "was killed by SIGKILL")]
fn known_issue_an_unprotected_program_behind_a_wrapper_may_end_by_exec() {
    let mut job = ready(r#""$@"; true"#, "--protection off", "exec");
    job.tell("go");
    assert_eq!(job.finish_or_report().stdout, "ready\n0\nlast\n");
}

#[test]
fn a_job_does_not_succeed_with_a_log_of_tee_that_lacks_what_the_rank_has_printed_after_exec() {
    let mut job = ready(r#""$@" | tee log"#, "", "exec");
    job.tell("go");
    job.finish_with_doubt("missing from the log of `tee`");
}
