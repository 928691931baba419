//! Every promise holds when ranks checkpoint on their own schedules, in place of rounds.

use regrow_protocol::durability;
use regrow_protocol::machine::Limits;
use regrow_protocol::message::Message;
use regrow_sim::workload::{Op, Workload};
use regrow_sim::{Focus, Scenario, Story, sweep};
use std::time::Duration;

fn on_own_schedules(workload: Workload) -> Scenario {
    let (limits, checkpoint_every) = (Limits { short_tails: 0, ..Limits::default() }, Duration::from_secs(1));
    Scenario { has_own_schedules: true, checkpoint_every, limits, ..Scenario::calm(workload, 3) }
}

/// Rank 0's checkpoint is durable, and leans on rank 1's, whose certificate reaches no replica.
fn ring_with_an_uncertified_rank() -> Story {
    let mut job = Story::new(on_own_schedules(Workload::ring(4, 3000)));
    job.lose_messages(|_, _, message| {
        matches!(message, Message::Durability(durability::Message::Pledge { writer, pledge })
            if writer.incarnation_id.rank == 1 && pledge.is_certified)
    });
    job.run_until(|job| job.checkpoints_of(0) == 1);
    assert_eq!((job.checkpoints_of(1), job.count("provisional checkpoints")), (0, 4));
    job
}

#[test]
fn a_rank_that_is_lost_with_a_sender_that_leans_on_it_jumps_to_its_stored_checkpoint() {
    let mut job = ring_with_an_uncertified_rank();
    job.lose_machines_of([0, 1]).await_incarnation(1, 2);
    assert_eq!((job.count("jumps"), job.count("restarts from the beginning")), (1, 1));
    job.run_until(|job| job.claims_to_lose() == 2);
    job.heal().finish().assert_same_as_failure_free().assert_restarted_only(&[0, 1]);
}

#[test]
fn ranks_that_all_crash_need_no_jump_since_their_logs_are_kept() {
    let mut job = ring_with_an_uncertified_rank();
    job.crash(0).crash(1).crash(2).crash(3).await_incarnation(0, 1).await_incarnation(1, 1);
    job.heal().finish().assert_same_as_failure_free();
    assert!(job.count("logs kept through a crash") > 0 && job.count("jumps") == 0);
}

#[test]
fn only_the_sender_of_a_slow_receiver_stores_its_tail() {
    let mut job = Story::new(on_own_schedules(Workload::ring(8, 30_000)));
    job.lose_messages(
        |_, _, it| matches!(it, Message::Holding { writer, .. } if writer.incarnation_id.rank == 4),
    );
    job.run_until(|job| [5, 6, 7, 0, 1].iter().all(|&rank| job.checkpoints_of(rank) == 1));
    assert_eq!(job.count("checkpoints that fell back"), 0);
    job.run_until(|job| [2, 3].iter().all(|&rank| job.checkpoints_of(rank) == 1));
    assert_eq!((job.checkpoints_of(4), job.count("checkpoints that fell back")), (0, 1));
}

#[test]
fn a_quiet_rank_is_not_captured_for_busy_strangers_on_its_machine() {
    let busy = Workload::ring(2, 3000)
        .ops
        .into_iter()
        .map(|ops| ops.iter().copied().take_while(|&op| op != Op::Finish).collect());
    let quiet = vec![Op::Compute(Duration::from_millis(1)); 3000];
    let scenario = on_own_schedules(Workload::of(busy.chain([quiet])));
    let (machines, checkpoint_every) = (scenario.spares + 1, Duration::from_secs(3600));
    let mut job = Story::new(Scenario { machines, checkpoint_every, log_size: 4096, ..scenario });
    job.run_until(|job| job.checkpoints_of(0) >= 5 && job.checkpoints_of(1) >= 5);
    assert_eq!((job.machine_of(2), job.checkpoints_of(2)), (job.machine_of(0), 0));
    job.finish().assert_same_as_failure_free();
}

#[test]
fn every_promise_holds_with_own_schedules_under_every_fault() {
    let focus = |seed: u64| Focus {
        own_schedules: true,
        drains: seed % 4 == 1,
        archives: seed % 5 == 2,
        shares: seed % 7 == 3,
        massacre: seed % 11 == 4,
        ..Focus::default()
    };
    let jobs = std::thread::available_parallelism().map_or(1, usize::from);
    let summary = sweep(0..1500, jobs, |seed| Scenario::draw_with(seed, focus(seed)));
    assert!(summary.violations.is_empty(), "{:#?}", summary.violations);
    for what in [
        "committed checkpoints fetched",
        "tails stored for slow receivers alone",
        "checkpoints that fell back",
        "logs kept through a crash",
        "fault: rack lost",
        "machines drained",
        "resumed runs that finished",
        "jobs seen at rest",
        "runs with the real control plane",
    ] {
        assert!(summary.tally.contains_key(what), "no seed had: {what}");
    }
}
