//! `--log-memory` holds, and nothing is dropped or deadlocked to make it hold.

use regrow_tests::{Job, Program, Turn, staged_build};

const MIB: u64 = 1 << 20;

/// Each test of large messages writes gigabytes of checkpoints. Together they only slow each other down.
fn have_the_disk() -> Turn {
    Turn::wait_for(&staged_build().join("disk.lock"))
}

/// Runs `flood`, whose senders each send 50 times the budget. The checkpoint timer is out of the
/// way, so that it is the filling log that has to ask.
fn assert_usage_levels_off(shape: &str, budget_mib: u64, senders: u64) {
    const RANKS: u64 = 5;
    let options = format!("-n {RANKS} --machines {RANKS} --log-memory {budget_mib}MiB --checkpoint-every 1h");
    let mut job = Job::run(&options, &Program::new("flood.c", &format!("{shape} {}+", 50 * budget_mib)));
    let early = job.peak_usage_until("done 40%");
    let late = job.tell("stop").peak_usage_until("PASS");
    job.finish().assert_passed();

    // What is never freed would be 2.5 times as large at the end as it was early on.
    let budgets = senders * budget_mib * MIB;
    let story = format!("{early:?} in the first 40%, and {late:?} after, with {budgets} bytes of budget");
    assert!(late.memory <= early.memory * 3 / 2 + budgets, "memory keeps growing: {story}");
    assert!(late.disk <= early.disk * 3 / 2 + 6 * budgets, "the stores keep growing: {story}");

    // Beyond the logs, there is room for as much again in transit, and for each machine's two processes.
    let memory = early.memory.max(late.memory);
    assert!(memory <= 2 * budgets + RANKS * 64 * MIB, "memory is far over the budget: {story}");
    assert!(early.disk.max(late.disk) < 50 * budgets, "the stores hold all that was sent: {story}");
}

#[test]
fn memory_and_disk_level_off_while_each_rank_sends_fifty_times_the_budget() {
    assert_usage_levels_off("ring", 64, 5);
}

#[test]
fn the_budget_holds_for_one_way_traffic_to_a_slow_receiver() {
    assert_usage_levels_off("slow", 16, 1);
}

#[test]
fn the_budget_holds_for_one_way_traffic_to_a_receiver_that_is_computing() {
    assert_usage_levels_off("computing", 16, 1);
}

#[test]
fn checkpoints_leave_out_what_their_receivers_have_captured() {
    let job = Job::run("-n 5 --machines 5 --log-memory 16MiB", &Program::new("flood.c", "ring 100"));
    let outcome = job.finish();
    outcome.assert_passed();
    // With whole tails, each payload would go to two more machines.
    for machine in &outcome.status.machines {
        assert!(machine.sent.images > 0 && machine.sent.tails < machine.sent.payloads, "{machine:?}");
    }
}

#[test]
fn a_sender_that_is_far_ahead_and_its_receiver_can_die_together() {
    let mut job = Job::run("-n 6 --machines 6 --log-memory 16MiB", &Program::new("flood.c", "slow 800+"));
    job.wait_for_line("done 30%").kill_machines(&["m0", "m5"]).wipe_store("m0").wipe_store("m5");
    job.stop().assert_passed();
}

#[test]
fn messages_from_nothing_to_four_times_the_budget_arrive_whole() {
    let _disk = have_the_disk();
    let sizes = Program::new("sizes.c", "64 3");
    Job::run("-n 6 --machines 6 --log-memory 16MiB", &sizes).finish().assert_passed();
}

#[test]
fn messages_of_every_size_arrive_whole_within_one_machine() {
    let _disk = have_the_disk();
    let sizes = Program::new("sizes.c", "64 3");
    Job::run("-n 2 --machines 1 --log-memory 16MiB", &sizes).finish().assert_passed();
}

#[test]
fn messages_of_every_size_arrive_whole_when_a_machine_dies_among_them() {
    let _disk = have_the_disk();
    let mut job = Job::run("-n 6 --machines 6 --log-memory 16MiB", &Program::new("sizes.c", "32 10+"));
    job.wait_for_line("done 10%").kill_machines(&["m1"]).wipe_store("m1");
    job.stop().assert_passed();
}
