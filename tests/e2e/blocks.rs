//! Files that are used a block at a time cost the loggers and the job directory little, and are right after failures.

use regrow_tests::{Job, Outcome, Program};
use std::fs;

const OFTEN: &str = "-n 3 --machines 5 --spares 1 --checkpoint-every 300ms";
const NEVER: &str = "-n 3 --machines 5 --spares 1 --checkpoint-every 1h";

fn start(options: &str, way: &str) -> Job {
    let mut job = Job::init(options, &Program::new("blocks.c", way));
    if way == "input" {
        fs::write(job.path("input"), Vec::from_iter((0..6u64 << 20).flat_map(u64::to_le_bytes))).unwrap();
    }
    job.start_nodes(6).attach().wait_for_line("under way");
    job
}

fn assert_loggers_had_little(outcome: &Outcome) {
    assert!(
        outcome.status.machines.iter().all(|it| it.most_logger_bytes < 4 << 20),
        "{:?}",
        outcome.status.machines
    );
}

#[test]
fn blocks_that_are_read_and_written_over_are_changed_once_though_the_rank_dies_among_them() {
    let mut job = start(OFTEN, "count");
    job.ambush(1, "out", "write").wait_for_recovery();
    job.kill_machines(&["m2"]).wait_for_recovery();
    job.kill_at_random(3, 1);
    job.stop().assert_passed();
}

#[test]
fn blocks_that_are_read_and_written_over_are_put_back_after_a_power_cut() {
    let mut job = start(&format!("{OFTEN} --archive-every 1s"), "count");
    job.wait_for_archive();
    job.wait_for_checkpoints(1).cut_all_power();
    job.resume("").wait_for_warning("going on from");
    job.stop().assert_passed();
}

#[test]
fn a_block_that_is_read_back_for_each_record_is_replayed_without_the_loggers() {
    for options in [NEVER, OFTEN] {
        let mut job = start(options, "header");
        job.ambush(1, "out", "write").wait_for_recovery();
        job.kill_machines(&["m2"]).wait_for_recovery();
        let outcome = job.stop();
        outcome.assert_passed();
        assert_loggers_had_little(&outcome);
    }
}

#[test]
fn data_that_is_moved_within_its_file_is_replayed_without_the_loggers() {
    let mut job = start(NEVER, "move");
    job.kill_machines(&["m1", "m2"]).wait_for_recovery();
    let outcome = job.stop();
    outcome.assert_passed();
    assert_loggers_had_little(&outcome);
}

#[test]
fn a_run_of_writes_to_a_locked_file_goes_on_at_its_place_if_the_job_is_stopped_during_its_replay() {
    let mut job = Job::run("-n 1 --checkpoint-every 1h", &Program::new("blocks.c", "locked"));
    job.wait_for_warning("has written").tell("slow").kill_rank(0).wait_for_recovery();
    job.stop_with_archive();
    fs::rename(job.path("slow"), job.path("stop")).unwrap();
    job.resume("");
    job.stop().assert_passed();
}

#[test]
fn a_replay_that_writes_over_another_place_halts_though_the_machine_was_lost() {
    let mut job = Job::run(NEVER, &Program::new("blocks.c", "stray"));
    job.wait_for_warning("has strayed").kill_machines(&["m1"]).tell("go");
    job.assert_halts(&["differs from the first time"]);
}

#[test]
fn a_rank_that_polls_the_end_of_a_file_that_it_is_writing_sees_the_answer() {
    start(NEVER, "answer").stop().assert_passed();
}

#[test]
fn a_large_input_is_replayed_without_the_loggers_though_it_has_been_written_over() {
    let mut job = start(NEVER, "input");
    fs::write(job.path("input"), "something else").unwrap();
    job.kill_machines(&["m0", "m1"]).wait_for_recovery();
    let outcome = job.stop();
    outcome.assert_passed();
    assert_loggers_had_little(&outcome);
    assert!(!outcome.file("job/reads").exists());
}

#[test]
fn what_is_kept_of_a_large_input_is_freed_by_checkpoints() {
    let mut job = start(OFTEN, "input");
    job.wait("the pieces to go", |job| {
        (fs::read_dir(job.path("job/reads")).unwrap().count() == 0).then_some(())
    });
    job.kill_rank(1).wait_for_recovery();
    job.stop().assert_passed();
}

fn damage_pieces(job: &Job) {
    let pieces = fs::read_dir(job.path("job/reads")).unwrap().map(|it| it.unwrap().path());
    pieces.filter(|it| it.is_file()).for_each(|piece| fs::write(piece, "damaged").unwrap());
}

#[test]
fn a_replay_reads_a_large_input_itself_if_what_was_kept_of_that_is_damaged() {
    let mut job = start(NEVER, "input");
    damage_pieces(&job);
    job.kill_rank(1).wait_for_recovery();
    job.stop().assert_passed();
}

#[test]
fn ranks_take_a_checkpoint_when_what_was_kept_of_their_input_goes_bad() {
    let mut job = start(NEVER, "input");
    damage_pieces(&job);
    job.wait_for_warning("is damaged in JOB/reads");
    job.wait_for_checkpoints(1);
    job.stop().assert_passed();
}

#[test]
fn a_replay_halts_if_a_large_input_has_changed_and_what_was_kept_of_it_is_damaged() {
    let mut job = start(NEVER, "input");
    // Or it could answer the damage with a checkpoint.
    job.pause_rank(1);
    damage_pieces(&job);
    fs::write(job.path("other"), vec![1; 48 << 20]).unwrap();
    fs::rename(job.path("other"), job.path("input")).unwrap();
    job.kill_rank(1);
    job.assert_halts(&["JOB/reads"]);
}

#[test]
fn ranks_that_keep_to_their_own_files_write_no_file_in_common() {
    assert_eq!(start(NEVER, "own").stop().read("job/claims/clock"), "");
}
