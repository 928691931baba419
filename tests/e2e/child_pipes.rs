//! What a rank learns from a child through its descriptors, and from starting it, is the same in replay.

use regrow_tests::{Job, Program};

/// Rank 1 has been killed, after it learnt something in one of the ways of `child_pipes.c`.
fn killed(way: &str) -> Job {
    let mut job = Job::run("-n 2 --machines 5 --checkpoint-every 1h", &Program::new("child_pipes.c", way));
    job.wait_for_line("round done").kill_rank(1);
    job
}

fn assert_replayed(way: &str) {
    let mut job = killed(way);
    job.wait_for_recovery();
    job.stop().assert_passed();
}

fn assert_halts(way: &str) {
    let mut job = killed(way);
    job.tell("stop");
    job.assert_halts(&["used a pipe to one from a second thread or with `splice`"]);
}

#[test]
fn select_is_replayed() {
    assert_replayed("select");
}

#[test]
fn poll_is_replayed() {
    assert_replayed("poll");
}

#[test]
fn epoll_is_replayed() {
    assert_replayed("epoll");
}

#[test]
fn the_count_of_bytes_in_a_pipe_is_replayed() {
    assert_replayed("counted");
}

#[test]
fn a_pipe_keeps_what_a_child_left_in_it() {
    assert_replayed("left");
}

#[test]
fn a_pipe_loses_what_a_child_took_from_it() {
    assert_replayed("drained");
}

#[test]
fn a_spawn_that_failed_fails_in_replay() {
    assert_replayed("spawn");
}

#[test]
fn the_error_that_a_child_of_vfork_stored_is_replayed_with_a_doubt() {
    killed("vfork").stop_with_doubt("has replayed a `vfork`").assert_passed();
}

#[test]
fn a_file_of_the_system_keeps_the_offset_that_a_child_left() {
    assert_replayed("offset");
}

#[test]
fn a_file_of_the_system_that_a_child_reads_too_is_replayed() {
    assert_replayed("turns");
}

#[test]
fn the_flags_and_capacity_that_a_child_gave_a_pipe_are_replayed() {
    assert_replayed("fcntl");
}

#[test]
fn select_is_replayed_for_high_descriptors() {
    assert_replayed("high");
}

#[test]
fn a_splice_between_pipes_halts_a_replay() {
    assert_halts("spliced");
}

#[test]
fn a_second_threads_read_halts_a_replay() {
    assert_halts("thread");
}

#[test]
fn a_pipe_that_is_opened_by_name_is_replayed() {
    assert_replayed("reopened");
    assert_replayed("stdin");
}

#[test]
fn a_pipe_whose_name_begins_with_two_slashes_is_replayed() {
    assert_replayed("slashes");
}

#[test]
fn a_pipe_that_is_opened_relative_to_the_directory_of_descriptors_is_replayed() {
    assert_replayed("relative");
}

#[test]
fn a_terminal_halts_a_replay() {
    let mut job = killed("terminal");
    job.tell("stop");
    job.assert_halts(&["pseudo-terminal"]);
}

#[test]
fn what_a_child_printed_to_a_duplicate_of_stdout_is_replayed() {
    assert_replayed("duplicate");
    assert_replayed("saved");
}
