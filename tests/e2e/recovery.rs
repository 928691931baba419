//! Where ranks come back, from what, and what comes back with them.

use crate::promises::assert_no_orphans;
use regrow_tests::{Job, Program};

const TWELVE_ON_SIX: &str = "-n 12 --machines 6 --checkpoint-every 500ms";

/// It pauses in every round, so it leaves the cores to other tests.
fn orphans(rounds: u32) -> Program {
    Program::new("orphans.c", &format!("{rounds}+"))
}

#[test]
fn lost_ranks_come_back_on_a_spare() {
    let mut job = Job::run(&format!("{TWELVE_ON_SIX} --spares 1"), &orphans(2000));
    let before = job.wait_for_checkpoints(1).status();
    let spare = before.machines.iter().find(|machine| before.ranks_on(&machine.name).is_empty()).unwrap();

    let after = job.kill_machines(&["m2"]).wipe_store("m2").wait_for_recovery();
    assert_eq!(after.ranks_on(&spare.name), before.ranks_on("m2"));
    assert_eq!(after.machine("m2").unwrap().state, "lost");
    assert_no_orphans(&job.stop());
}

#[test]
fn with_no_spare_they_come_back_on_survivors() {
    let mut job = Job::run(TWELVE_ON_SIX, &orphans(2000));
    job.wait_for_checkpoints(1);

    let after = job.kill_machines(&["m2"]).wipe_store("m2").wait_for_recovery();
    assert!(after.ranks.iter().all(|rank| after.is_up(rank.machine.as_ref().unwrap())), "{after:?}");
    assert_no_orphans(&job.stop());
}

#[test]
fn a_machine_that_joins_later_serves_as_a_spare() {
    let mut job = Job::run(TWELVE_ON_SIX, &orphans(3000));
    let before = job.wait_for_checkpoints(1).status();
    job.start_node("late", &format!("--address {} --rack r9", crate::commands::unused_address()));
    job.wait_until("the new machine to join", |status| status.is_up("late"));

    let after = job.kill_machines(&["m1"]).wipe_store("m1").wait_for_recovery();
    assert_eq!(after.ranks_on("late"), before.ranks_on("m1"));
    assert_no_orphans(&job.stop());
}

#[test]
fn a_machine_that_restarts_returns_as_a_spare() {
    let mut job = Job::run(TWELVE_ON_SIX, &orphans(3000));
    job.wait_for_checkpoints(1).kill_machines(&["m1"]).wait_for_recovery();

    job.start_node("m1", "");
    let returned = job.wait_until("m1 to return", |status| status.is_up("m1"));
    assert_eq!(returned.ranks_on("m1"), [0usize; 0]);
    assert_no_orphans(&job.stop());
}

#[test]
fn redundancy_is_restored_so_that_more_than_k_machines_can_fail_in_turn() {
    let mut job = Job::run("-n 10 --machines 5 --spares 4 --checkpoint-every 500ms", &orphans(6000));
    job.wait_for_checkpoints(1);
    for pair in [["m0", "m1"], ["m2", "m3"]] {
        job.wait_until("two machines to be expendable", |status| status.can_lose == 2);
        job.kill_machines(&pair).wipe_store(pair[0]).wipe_store(pair[1]).wait_for_recovery();
    }
    assert_no_orphans(&job.stop());
}

#[test]
fn a_rank_that_was_restored_can_be_restored_again() {
    let mut job = Job::run(TWELVE_ON_SIX, &orphans(3000));
    let restored = job.wait_for_checkpoints(1).kill_rank(5).wait_for_recovery();
    job.wait_for_checkpoints(restored.ranks[5].checkpoints + 2).kill_rank(5);
    assert_no_orphans(&job.stop());
}

#[test]
fn a_silent_machine_is_replaced_and_does_no_harm_when_it_wakes() {
    let mut job = Job::run(&format!("{TWELVE_ON_SIX} --spares 1"), &orphans(2000));
    job.wait_for_checkpoints(1);

    let after = job.pause_machine("m0").wait_for_recovery();
    assert_eq!(after.machine("m0").unwrap().state, "lost");
    job.resume_machines();
    assert_no_orphans(&job.stop());
}

#[test]
fn a_crash_before_the_first_checkpoint_replays_from_the_start() {
    let mut job = Job::run("-n 12 --machines 6 --checkpoint-every 1h", &orphans(1500));
    let before = job.wait_for_line("done 20%").status();
    assert!(before.ranks.iter().all(|rank| rank.checkpoints == 0), "{before:?}");

    job.kill_machines(&["m0", "m1"]).wipe_store("m0").wipe_store("m1");
    assert_no_orphans(&job.stop());
}

#[test]
fn rounding_modes_threads_and_open_files_come_back_on_another_machine() {
    let program = Program::new("process_state.c", "3000+");
    let mut job = Job::run("-n 6 --machines 6 --checkpoint-every 500ms", &program);
    job.wait_for_line("done 10%");
    let so_far = job.status().ranks.iter().map(|rank| rank.checkpoints).max().unwrap();

    job.wait_for_checkpoints(so_far + 1).kill_machines(&["m0", "m4"]).wipe_store("m0").wipe_store("m4");
    let outcome = job.stop();
    outcome.assert_same_as(&Program::new("process_state.c", &outcome.held_for().to_string()).answer(6));
}

#[test]
fn timers_clocks_and_files_that_name_a_thread_work_after_a_restore() {
    let mut job = Job::run("-n 2 --machines 5 --checkpoint-every 500ms", &Program::new("kept_ids.c", "500+"));
    job.wait_for_checkpoints(1).tell("lock");
    let so_far = job.status().ranks[1].checkpoints;
    job.wait_for_checkpoints(so_far + 2).kill_rank(1).wait_for_recovery();
    job.stop().assert_passed();
}

#[test]
fn uninitialised_memory_is_the_same_in_a_replay_from_the_start() {
    let mut job = Job::run("-n 5 --machines 5 --checkpoint-every 1h", &Program::new("leavings.c", "1000+"));
    job.wait_for_line("done 10%").kill_machines(&["m2"]);
    job.stop().assert_passed();
}

#[test]
fn uninitialised_memory_in_messages_is_the_same_on_replay() {
    let mut job = Job::run("-n 5 --machines 5 --checkpoint-every 2s", &Program::new("leavings.c", "4000+"));
    job.wait_for_checkpoints(1).wait_for_line("done 50%").kill_rank(2);
    job.stop().assert_passed();
}
