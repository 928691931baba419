//! Each line that a rank prints appears exactly once, whole, and in that rank's order.

use regrow_tests::{Job, Outcome, Program};

const RANKS: usize = 12;
const LINES: usize = 3000;

fn chatter() -> Job {
    let options = format!("-n {RANKS} --machines 6 --checkpoint-every 500ms");
    Job::run(&options, &Program::new("chatter.c", &LINES.to_string()))
}

fn assert_each_line_once(outcome: &Outcome) {
    for rank in 0..RANKS {
        for (number, line) in outcome.lines_of(rank).into_iter().enumerate() {
            assert_eq!(line, format!("line {number}"), "in the stdout of rank {rank}");
        }
        let start = format!("rank {rank} remark ");
        let remarks = outcome.stderr.lines().filter_map(|line| line.strip_prefix(&start)?.parse().ok());
        assert_eq!(
            remarks.collect::<Vec<usize>>(),
            Vec::from_iter(0..LINES / 100),
            "the stderr of rank {rank}"
        );
        // There is one more after `MPI_Finalize`.
        assert_eq!(outcome.lines_of(rank).len(), LINES + 1, "the lines of rank {rank}");
    }
    assert_eq!(outcome.stdout.lines().count(), RANKS * (LINES + 1), "stdout has lines that no rank printed");
}

#[test]
fn with_no_failure() {
    assert_each_line_once(&chatter().finish());
}

#[test]
fn when_a_rank_and_then_a_machine_are_killed() {
    let mut job = chatter();
    job.wait_for_checkpoints(1).kill_rank(7).wait_for_recovery();
    job.wait_for_line("rank 7 line 1000").kill_machines(&["m0"]).wipe_store("m0");
    assert_each_line_once(&job.finish());
}

#[test]
fn when_a_silent_machine_wakes_after_being_replaced() {
    let mut job = chatter();
    job.wait_for_checkpoints(1).pause_machine("m3").wait_for_recovery();
    job.resume_machines();
    assert_each_line_once(&job.finish());
}
