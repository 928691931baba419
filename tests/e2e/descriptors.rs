//! Unusual uses of descriptors behave as they do without Regrow, live and in replay. The program checks them itself.

use regrow_tests::{Job, Program};

fn using(way: &str) -> Program {
    Program::new("descriptors.c", way)
}

fn assert_replays(program: &Program) {
    let mut job = Job::run("-n 2 --machines 5 --checkpoint-every 1h", program);
    job.wait_for_line("ready").kill_rank(0).wait_for_recovery();
    job.stop().assert_passed();
}

#[test]
fn shared_memory_is_recorded_through_its_directory() {
    assert_replays(&using("places"));
}

#[test]
fn inherited_descriptors_are_known_for_what_they_are_and_those_of_regrow_cannot_be_taken() {
    assert_replays(&using("inherited").through("descriptors.sh"));
}

#[test]
fn an_offset_that_was_moved_unseen_is_followed() {
    assert_replays(&using("offsets"));
}

#[test]
fn a_checkpoint_holds_an_offset_that_was_moved_unseen_and_a_flag_that_a_child_set() {
    let mut job = Job::run("-n 2 --machines 5 --checkpoint-every 1s", &using("left"));
    job.wait_for_line("moved").wait_for_checkpoints(2).kill_rank(0).wait_for_recovery();
    job.stop().assert_passed();
}

#[test]
fn sendfile_does_not_overfill_a_pipe_and_direct_transfers_take_vectors() {
    assert_replays(&using("transfers"));
}

#[test]
fn a_large_append_is_not_split() {
    assert_replays(&using("appends"));
}

#[test]
fn a_copy_within_one_file_does_not_read_its_own_output() {
    Job::run("-n 1", &Program::new("copies_within.c", "")).finish().assert_passed();
}
