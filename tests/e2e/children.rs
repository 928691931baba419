//! A rank's children run once, whatever becomes of the rank.

use regrow_tests::{Job, Program};

const FROM_THE_START: &str = "-n 5 --machines 5 --checkpoint-every 1h";

#[test]
fn children_are_not_run_again_and_what_they_said_is_replayed() {
    let mut job = Job::run(FROM_THE_START, &Program::new("children.c", "finish"));
    job.wait_for_line("under way").kill_machines(&["m1"]).wait_for_recovery();
    let outcome = job.stop();
    assert_eq!(outcome.read("ran"), "popen\npiped\nforked\nspawned\n".repeat(2));
    assert_eq!(outcome.read("shared"), "before\nchild\nafter\n");
    let count = |start| outcome.stdout.lines().filter(|line| line.starts_with(start)).count();
    assert_eq!([count("piped"), count("spawned at")], [2, 2], "{}", outcome.stdout);
}

#[test]
fn pythons_children_are_not_run_again_and_what_they_said_is_replayed() {
    let mut job = Job::run("-n 1 --checkpoint-every 1h", &Program::script("children.py"));
    job.wait_for_line("under way").kill_rank(0).wait_for_recovery();
    assert_eq!(job.stop().read("ran"), "once\n");
}

#[test]
fn a_child_of_fork_does_not_wait_for_a_thread_that_it_lacks() {
    for who in ["rank", "child", "script"] {
        let job = Job::run("-n 1 --checkpoint-every 1h", &Program::new("forking_threads.c", who));
        job.finish().assert_passed();
    }
}

fn assert_children_work(options: &str, what: &str) {
    Job::run(options, &Program::new("copied_children.c", what)).finish().assert_passed();
}

#[test]
fn a_child_of_fork_that_asks_mpi_for_the_time_does_not_wait_for_a_thread_that_it_lacks() {
    assert_children_work("-n 1 --checkpoint-every 1h", "time");
    assert_children_work("-n 1 --protection off", "time");
}

#[test]
fn a_child_of_fork_that_calls_mpi_beside_a_thread_that_waits_there_ends_with_an_error() {
    assert_children_work("-n 2 --machines 3 -k 2 --checkpoint-every 1h", "receive");
}

#[test]
fn a_child_with_a_stack_of_its_own_does_not_wait_for_a_thread_that_it_lacks() {
    assert_children_work("-n 1 --checkpoint-every 1h", "stack");
}

#[test]
fn a_child_has_the_programs_limits_whatever_other_threads_are_doing() {
    assert_children_work("-n 1 --checkpoint-every 1h", "limits");
}

#[test]
fn the_shell_of_system_has_the_programs_limits_whatever_other_threads_are_doing() {
    assert_children_work("-n 1 --checkpoint-every 1h", "system");
}

#[test]
fn a_child_of_fork_that_communicates_ends_with_an_error_and_leaves_the_rank_whole() {
    assert_children_work("-n 2 --machines 3 -k 2 --checkpoint-every 1h", "send");
    assert_children_work("-n 2 --machines 2 --protection off", "send");
}

#[test]
fn a_childs_readings_of_the_time_are_not_taken_for_the_ranks() {
    let mut job = Job::run("-n 1 --checkpoint-every 1h", &Program::new("copied_children.c", "alone"));
    job.wait_for_line("under way").kill_rank(0);
    job.stop().assert_passed();
}

#[test]
fn a_child_that_was_still_running_halts_the_job() {
    let mut job = Job::run(FROM_THE_START, &Program::new("children.c", "linger"));
    job.wait_for_line("under way").kill_rank(1);
    job.assert_halts(&["while a child process was running"]);
}

/// Rank 1 has learnt something from a child, in one of the ways of `shared_memory.c`.
fn learning(way: &str, interval: &str) -> Job {
    let options = format!("-n 2 --machines 5 --checkpoint-every {interval}");
    let mut job = Job::run(&options, &Program::new("shared_memory.c", way));
    job.wait_for_line("round done");
    job
}

fn assert_replayed(way: &str) {
    let mut job = learning(way, "1h");
    job.kill_rank(1).wait_for_recovery();
    job.stop().assert_passed();
}

fn assert_not_replayed(way: &str, reason: &str) {
    let mut job = learning(way, "1h");
    job.kill_rank(1).tell("stop");
    job.assert_halts(&[reason]);
}

#[test]
fn what_a_child_writes_to_a_file_in_memory_is_replayed() {
    ["memfd", "posix"].into_iter().for_each(assert_replayed);
}

#[test]
fn what_a_child_stores_in_its_own_mapping_of_a_file_in_memory_is_replayed() {
    assert_replayed("stored");
}

#[test]
fn what_a_child_appends_to_a_scratch_file_is_replayed() {
    assert_replayed("appended");
}

#[test]
fn what_is_read_from_a_scratch_file_while_a_child_runs_is_replayed() {
    assert_replayed("early");
}

#[test]
fn what_a_command_writes_to_a_pipe_that_it_inherits_is_replayed() {
    assert_replayed("command");
}

#[test]
fn a_file_in_memory_keeps_its_seals_through_a_checkpoint() {
    let mut job = learning("memfd", "1s");
    job.wait_for_checkpoints(2).kill_rank(1).wait_for_recovery();
    job.stop().assert_passed();
}

#[test]
fn an_eventfd_that_a_child_had_halts_a_replay() {
    assert_not_replayed("counter", "with a child process");
}

/// A known issue. Nothing tells whether the command has used the `eventfd`, whose calls are not recorded.
#[test]
#[should_panic(expected = "it shared memory, a socket or an eventfd with a child process")]
fn known_issue_a_rank_survives_a_failure_after_a_command_that_has_only_inherited_an_eventfd() {
    let mut job = learning("idle", "1h");
    job.kill_rank(1).tell("stop");
    job.wait("the job to end", |job| job.has_ended().then_some(()));
    let stderr = std::fs::read_to_string(job.path("console.err")).unwrap();
    assert!(job.stdout().contains("PASS"), "{stderr}");
}

#[test]
fn a_pipe_that_the_rank_had_read_before_a_child_had_it_is_replayed() {
    assert_replayed("reused");
}

#[test]
fn memory_that_a_child_could_change_halts_a_replay() {
    ["anonymous", "spawned"].into_iter().for_each(|way| assert_not_replayed(way, "with a child process"));
}

#[test]
fn a_mapping_of_a_deleted_file_that_a_child_leaves_alone_halts_nothing() {
    assert_replayed("deleted");
}

#[test]
fn system_v_shared_memory_halts_a_replay() {
    assert_not_replayed("segment", "it used System V shared memory");
}

fn writing(source: &str, way: &str) -> Job {
    Job::run("-n 2 --machines 5 --spares 1 --checkpoint-every 1h", &Program::new(source, way))
}

/// A child of rank 0 has overwritten what rank 1 had not synced.
fn assert_halts_for_answer(source: &str, way: &str) {
    let mut job = writing(source, way);
    job.wait_for_line("waiting").kill_machines(&["m1"]).tell("go");
    job.assert_halts(&["while writing", "/data", "a child process has changed that too"]);
}

#[test]
fn a_childs_change_through_a_descriptor_is_not_written_over() {
    for way in ["inherited", "opened", "lingering", "grandchild", "truncating"] {
        assert_halts_for_answer("child_writes.c", way);
    }
}

#[test]
fn an_unwatched_childs_change_through_a_descriptor_is_not_written_over() {
    assert_halts_for_answer("child_writes.c", "unwatched");
}

#[test]
fn an_unwatched_childs_change_by_name_is_not_written_over() {
    assert_halts_for_answer("child_writes.c", "by-name");
}

#[test]
fn a_static_interpreters_change_is_not_written_over() {
    assert_halts_for_answer("child_writes.c", "interpreted");
}

#[test]
fn a_change_through_a_mapping_that_a_child_has_made_writable_is_not_written_over() {
    assert_halts_for_answer("child_writes.c", "protecting");
}

#[test]
fn a_change_through_a_childs_mapping_is_not_written_over() {
    assert_halts_for_answer("child_writes.c", "mapping");
}

#[test]
fn a_childs_change_that_bypasses_the_c_library_is_not_written_over() {
    for way in ["inherited", "opened"] {
        assert_halts_for_answer("child_writes_directly.c", way);
    }
}

#[test]
fn children_that_wrote_earlier_or_elsewhere_or_not_at_all_halt_nothing() {
    let mut job = writing("child_writes.c", "ordered");
    job.wait_for_line("waiting").kill_machines(&["m1"]).tell("go");
    job.stop_with_doubt("/bin/sh, which cannot be watched").assert_passed();
}

#[test]
fn a_childs_change_to_a_mapped_file_is_noticed_though_it_was_taken_back() {
    let mut job = writing("child_writes.c", "hidden");
    job.wait_for_line("waiting").kill_rank(1).tell("go");
    job.assert_halts(&["/data has changed"]);

    let mut job = writing("child_writes.c", "followed");
    job.wait_for_line("waiting").kill_rank(1).wait_for_recovery();
    job.tell("go");
    job.finish().assert_passed();
}

/// Rank 1 is killed within its `write` to descriptor 9, after a child has appended.
fn with_append_in_doubt(way: &str) -> Job {
    let mut job = writing("child_writes.c", way);
    let call = |pid| std::fs::read_to_string(format!("/proc/{pid}/syscall")).unwrap_or_default();
    job.wait_until("rank 1 to append", |status| {
        status.ranks[1].pid.is_some_and(|pid| call(pid).starts_with("1 0x9 "))
    });
    job.tell("blocked").wait_for_line("waiting").kill_rank(1);
    job
}

#[test]
fn a_childs_append_is_not_taken_for_the_one_that_a_rank_has_in_doubt() {
    with_append_in_doubt("same-line")
        .assert_halts(&["while appending", "a child process has changed that too"]);
}

#[test]
fn a_ranks_append_in_doubt_follows_a_childs_that_differs() {
    with_append_in_doubt("other-line").stop().assert_passed();
}

#[test]
fn a_child_takes_no_descriptor_from_a_program_that_has_a_thousand() {
    writing("child_writes.c", "crowded").stop().assert_passed();
}

#[test]
fn what_children_print_comes_out_whole_and_in_order() {
    let mut job = Job::run(FROM_THE_START, &Program::new("child_output.c", ""));
    job.wait_for_line("under way").kill_machines(&["m1"]).wait_for_recovery();
    job.tell("stop").wait_for_line("late").tell("end");
    let outcome = job.finish();
    let (numbers, words): (Vec<_>, Vec<_>) =
        outcome.stdout.lines().filter(|&line| line != "under way").partition(|line| line.starts_with('n'));
    assert_eq!(words.join(" "), "one two three four five six seven eight ".repeat(2) + "late");
    assert_eq!(numbers.len(), 200_000);
    assert_eq!(outcome.read("saved"), "a\nb\nc\n".repeat(2));
}

#[test]
#[should_panic(expected = "holds what no checkpoint can bring back: a child process")]
fn known_issue_a_job_whose_rank_always_has_a_child_can_be_archived() {
    let mut job = Job::run(FROM_THE_START, &Program::new("children.c", "linger"));
    let (code, stderr) = job.wait_for_line("under way").command("archive job");
    assert_eq!(code, 0, "{stderr}");
}

#[test]
fn children_that_have_ended_are_waited_for_after_a_failure_and_a_stop() {
    let mut job = Job::run("-n 2 --machines 5 --checkpoint-every 1h", &Program::script("unawaited.py"));
    job.wait_for_line("under way").kill_rank(0).wait_for_recovery();
    job.stop_with_archive();
    job.resume("").status();
    let outcome = job.stop();
    assert!(outcome.stdout.ends_with("(None, 3) (b'said\\n', 4) (b'', -15)\n"), "{}", outcome.stdout);
    assert_eq!(outcome.read("log").lines().count(), 2);
}
