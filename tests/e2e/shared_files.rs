//! A successor never guesses which file it had, or what became of a change. Each program checks its own files.

use regrow_tests::{Job, Program, User};

const TWO: &str = "-n 2 --machines 5 --spares 1 --checkpoint-every";

fn sharing(way: &str, interval: &str) -> Job {
    Job::run(&format!("{TWO} {interval}"), &Program::new("shared_files.c", way))
}

/// Rank 1 fails twice while it works: by itself, and then with its machine.
fn assert_survives(mut job: Job) {
    job.wait_for_progress().kill_rank(1).wait_for_recovery();
    job.wait_for_progress().kill_machines(&["m1"]).wait_for_recovery();
    job.stop().assert_passed();
}

/// Rank 1 has stopped within a call, and rank 0 has seen what that did.
fn stopped_within(way: &str, interval: &str) -> Job {
    let mut job = sharing(way, interval);
    let pid = job.wait_for_line("waiting").status().ranks[1].pid.expect("rank 1 is running");
    job.wait("rank 1 to stop", |_| {
        std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?.contains("T (stopped)").then_some(())
    });
    job
}

#[test]
fn open_files_and_the_working_directory_are_followed_when_another_rank_moves_and_replaces_them() {
    // Root could open the log again whatever its mode.
    let (user, program) = (User::with_regrow(), Program::new("shared_files.c", "moved"));
    let mut job = user.run(&format!("{TWO} 1s"), &Program { path: user.copy(&program.path), ..program }, &[]);
    job.wait_for_checkpoints(1);
    assert_survives(job);
}

#[test]
fn a_file_is_recorded_whatever_it_is_called() {
    assert_survives(sharing("named", "1h"));
}

#[test]
fn calls_that_copy_in_the_kernel_or_take_flags_work_and_are_made_once() {
    assert_survives(sharing("copied", "1h"));
}

#[test]
fn a_small_mapping_is_replayed_as_it_was_read() {
    assert_survives(sharing("mapped", "1h"));
}

#[test]
fn no_rank_gets_a_lock_while_its_holder_is_recovering() {
    for way in ["tried", "awaited"] {
        let mut job = sharing(way, "1h");
        job.wait_for_line("waiting").kill_rank(1).wait_for_recovery();
        job.kill_machines(&["m1"]).wait_for_recovery();
        job.tell("go").wait_for_progress();
        job.stop().assert_passed();
    }
}

#[test]
fn a_write_that_another_rank_has_answered_is_not_made_again() {
    let mut job = sharing("flag", "1h");
    job.wait_for_line("waiting").kill_rank(1).tell("go").wait_for_recovery();
    job.stop().assert_passed();
}

#[test]
fn the_job_halts_if_that_write_may_have_died_with_the_machine_instead() {
    for (way, who) in [("flag", "rank 0"), ("child", "a child process")] {
        let mut job = sharing(way, "1h");
        job.wait_for_line("waiting").kill_machines(&["m1"]).tell("go");
        job.assert_halts(&["while writing", "/flag", &format!("{who} has changed that too")]);
    }
}

#[test]
fn a_file_that_another_rank_has_removed_is_not_created_again() {
    let mut job = sharing("token", "1h");
    job.wait_for_line("waiting").wait_for_file("returned");
    job.kill_machines(&["m1"]).tell("go").wait_for_recovery();
    job.stop().assert_passed();

    // Now the call's result dies with the machine, since the daemon has stopped within that call.
    let mut job = sharing("unsaved", "1h");
    job.wait_for_line("ready").kill_machine_after("m1", |job| {
        job.tell("create").wait_for_line("waiting").wait_for_file("returned");
    });
    job.tell("go").wait_for_recovery();
    job.stop().assert_passed();
}

#[test]
fn the_job_halts_if_the_rank_fails_within_the_call_that_created_that_file() {
    let mut job = stopped_within("creating", "1h");
    job.tell("go").kill_machines(&["m1"]);
    job.assert_halts(&["while creating", "/token", "rank 0 has changed that too"]);
}

#[test]
fn no_turn_at_a_shared_file_pointer_is_lost_or_taken_twice() {
    let mut job = stopped_within("pointer", "1s");
    job.tell("go").kill_rank(1).wait_for_recovery();
    job.wait_for_progress().kill_at_random(4, 5);
    job.stop().assert_passed();
}

#[test]
fn a_nameless_file_that_two_ranks_share_halts_the_job_and_does_not_become_two() {
    let mut job = sharing("nameless", "1s");
    job.wait_for_progress().wait_for_checkpoints(1).kill_rank(1);
    job.assert_halts(&["/scratch", "deleted"]);
}

#[test]
fn writes_that_were_held_back_are_made_in_the_programs_order() {
    let mut job = sharing("header", "1h");
    job.wait_for_line("waiting").kill_rank(1).tell("go").wait_for_recovery();
    job.stop().assert_passed();
}

#[test]
fn a_mapped_file_that_was_changed_and_changed_back_is_not_taken_for_unchanged() {
    let mut job = sharing("undone", "1h");
    job.wait_for_line("waiting").kill_rank(1).tell("go").wait_for_recovery();
    job.stop().assert_passed();

    let mut job = sharing("undone_writable", "1h");
    job.wait_for_line("waiting").kill_rank(1).tell("go");
    job.assert_halts(&["/data has changed"]);
}

#[test]
fn changes_to_a_mapped_file_that_are_ordered_by_messages_are_replayed() {
    assert_survives(sharing("followed", "1h"));
}

#[test]
fn changes_to_the_file_of_a_private_mapping_after_a_checkpoint_are_replayed() {
    let mut job = sharing("private", "1s");
    job.wait_for_checkpoints(2);
    assert_survives(job);
}

#[test]
fn a_mapped_file_that_has_lost_one_of_its_names_is_still_followed() {
    let mut job = sharing("linked", "1s");
    job.wait_for_checkpoints(2);
    assert_survives(job);
}

#[test]
fn a_successor_does_not_see_in_a_mapping_the_answer_to_a_message_that_it_has_yet_to_send() {
    let mut job = sharing("late", "1h");
    job.wait_for_line("waiting").tell("again").kill_rank(1).wait_for_recovery();
    job.stop().assert_passed();
}

#[test]
fn the_job_halts_if_it_may_have_seen_that_in_a_mapping_that_is_not_followed() {
    let mut job = sharing("late_writable", "1h");
    job.wait_for_line("waiting").tell("again").kill_rank(1).tell("stop");
    job.assert_halts(&["/data has changed"]);
}

#[test]
fn a_mapped_file_that_grew_is_not_taken_for_unchanged() {
    let mut job = sharing("grown", "1h");
    job.wait_for_line("waiting").kill_rank(1).tell("go").tell("stop");
    job.assert_halts(&["/data", "has changed"]);
}

#[test]
fn a_successor_does_not_wait_for_a_rank_that_computes_after_writing_elsewhere_in_the_file() {
    let mut job = sharing("apart", "1h");
    job.wait_for_line("waiting")
        .wait_for_growth_from("data", 100)
        .kill_rank(1)
        .tell("go")
        .wait_for_line("closed");
    job.tell("finished").wait_for_recovery();
    job.stop().assert_passed();
}

#[test]
fn the_first_writes_of_a_resumed_job_are_not_taken_for_those_before_it() {
    let mut job = sharing("resumed", "1h");
    job.wait_for_line("waiting").stop_with_archive();
    job.resume("--machines 5 --spares 1").tell("go").wait_for_line("again");
    job.kill_rank(1).tell("more").wait_for_recovery();
    assert_eq!(job.stop().read("log"), "aaabbbb");
}

#[test]
fn a_call_that_is_refused_is_named() {
    let mut job = sharing("refused", "1h");
    job.wait_for_warning("is refused `io_setup`").wait_for_warning("is refused `ioctl`");
    job.stop().assert_passed();
}

#[test]
fn a_database_that_all_ranks_share_loses_no_transaction() {
    let mut job =
        Job::run("-n 3 --machines 5 --spares 1 --checkpoint-every 1s", &Program::script("database.py"));
    job.wait_for_line("under way").kill_at_random(6, 5);
    job.stop().assert_passed();
}

#[test]
fn a_file_that_is_known_only_by_its_number_is_doubted_once_another_rank_has_removed_that_name() {
    for removes in [false, true] {
        let program = Program::new("namesake.c", "");
        let mut cluster = regrow_tests::Cluster::init("-n 2 --machines 5 --checkpoint-every 1h", &program);
        // It has neither handles nor times of birth.
        cluster.shell("mkdir out && mount -n -t ramfs none out");
        cluster.boot_all().tell(if removes { "remove" } else { "keep" });
        cluster.wait_for_line("ready").kill_rank(1).wait_for_recovery();
        if removes {
            cluster.stop_with_doubt("cannot tell a new file from a deleted one");
        } else {
            cluster.stop();
        }
    }
}

#[test]
#[should_panic(expected = "rank 0 has changed that too")]
fn known_issue_a_job_survives_the_loss_of_a_machine_whose_write_races_with_another_ranks() {
    let mut job = sharing("flag", "1h");
    job.wait_for_line("waiting").kill_machines(&["m1"]).tell("go");
    job.stop_or_report();
}
