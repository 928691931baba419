//! Ranks with heavy tails wait for their receivers, where others would store their whole logs.

use regrow_protocol::durability;
use regrow_protocol::machine::Limits;
use regrow_protocol::message::Message;
use regrow_sim::workload::Workload;
use regrow_sim::{Scenario, Story, sweep};
use std::time::Duration;

const SECOND: Duration = Duration::from_secs(1);

/// A ring whose stores have no room for whole tails.
fn ring() -> Story {
    let limits = Limits { short_tails: 0, longest_tails: 500, ..Limits::default() };
    Story::new(Scenario { checkpoint_every: SECOND, limits, ..Scenario::calm(Workload::ring(4, 3000), 3) })
}

/// All its ranks have stored provisional checkpoints, and no notice of that arrives.
fn stuck_ring() -> Story {
    let mut job = ring();
    job.lose_messages(|_, _, message| matches!(message, Message::Durability(durability::Message::Notice(_))));
    job.run_until(|job| (0..4).all(|rank| job.holders_of(rank).len() >= 3)).run_for(SECOND / 10);
    assert_eq!(job.count("provisional checkpoints"), 4);
    job
}

const TOO_LONG: &str = "deposits with tails that are too long";

#[test]
fn a_loss_amid_the_deposits_makes_no_rank_store_heavy_tails() {
    let mut job = ring();
    job.lose_messages(
        |_, _, it| matches!(it, Message::Holding { writer, .. } if writer.incarnation_id.rank == 2),
    );
    job.run_until(|job| (0..4).all(|rank| job.holders_of(rank).len() >= 3));
    job.lose_machines_of([2]).await_incarnation(2, 1).lose_messages(|_, _, _| false);
    job.run_until(|job| (0..4).all(|rank| job.checkpoints_of(rank) > 0));
    assert_eq!(job.count(TOO_LONG), 0);
    job.lose_machines_of([0, 1]).finish().assert_same_as_failure_free();
}

/// Whoever is lost after its pledge leaves its successor a checkpoint with whole tails to take.
#[test]
fn heavy_tails_are_not_pledged_while_a_neighbour_is_slow_to_store() {
    let limits = Limits { short_tails: 0, longest_tails: 500, ..Limits::default() };
    let calm = Scenario::calm(Workload::ring(8, 3000), 3);
    let mut job = Story::new(Scenario { checkpoint_every: SECOND, limits, transfer: 4 * SECOND, ..calm });
    job.lose_messages(|_, _, it| {
        assert!(!matches!(it, Message::Durability(durability::Message::Pledge { .. })), "{it:?}");
        matches!(it, Message::Holding { writer, .. } if writer.incarnation_id.rank == 4)
    });
    job.run_for(8 * SECOND).heal().run_until(|job| job.count("certified checkpoints") == 8);
    assert_eq!(job.count(TOO_LONG), 0);
}

#[test]
fn a_loss_just_before_the_certificates_makes_no_survivor_store_heavy_tails() {
    let mut job = stuck_ring();
    job.lose_machines_of([2]).await_incarnation(2, 1).lose_messages(|_, _, _| false);
    job.run_until(|job| (0..4).all(|rank| job.checkpoints_of(rank) > 0));
    assert_eq!(job.count("checkpoints that fell back"), 0);
    job.lose_machines_of([0, 1]).finish().assert_same_as_failure_free();
}

#[test]
#[should_panic(expected = "it stores its whole log")]
fn known_issue_a_rank_that_is_lost_just_before_its_certificate_stores_no_heavy_tails() {
    let mut job = stuck_ring();
    job.lose_machines_of([1, 2]).await_incarnation(2, 1).lose_messages(|_, _, _| false);
    job.run_until(|job| (0..4).all(|rank| job.checkpoints_of(rank) > 0));
    assert_eq!(job.count(TOO_LONG), 0, "it stores its whole log");
}

#[test]
fn a_sender_stores_no_heavy_tail_that_its_receiver_has_yet_to_replay() {
    let mut job = ring();
    job.run_for(SECOND * 3 / 4).lose_messages(|_, _, message| matches!(message, Message::Payload { .. }));
    job.crash(2).await_incarnation(2, 1).run_for(5 * SECOND);
    assert_eq!(([0, 1, 3].map(|rank| job.checkpoints_of(rank)), job.count(TOO_LONG)), ([0; 3], 0));
    job.heal().finish().assert_same_as_failure_free();
}

#[test]
fn late_notices_make_no_rank_store_heavy_tails() {
    let mut job = stuck_ring();
    assert_eq!(job.run_for(15 * SECOND).count("checkpoints that fell back"), 0);
    job.heal().run_until(|job| job.count("certified checkpoints") == 4);
    job.finish().assert_same_as_failure_free();
}

#[test]
fn every_promise_holds_under_every_fault_when_tails_are_heavy() {
    let seeds = std::env::var("SEEDS").map_or(1000, |seeds| seeds.parse().unwrap());
    let summary = sweep(0..seeds, std::thread::available_parallelism().map_or(1, usize::from), |seed| {
        let mut scenario = Scenario::draw(seed);
        scenario.limits.heavy_tails = [0, 50, 400][seed as usize % 3];
        scenario.limits.longest_tails = [scenario.log_size as u64 / 4, u64::MAX][seed as usize % 2];
        scenario
    });
    assert!(summary.violations.is_empty(), "{:#?}", summary.violations);
    for what in ["tails stored for slow receivers alone", "checkpoints that fell back"] {
        assert!(summary.tally.contains_key(what), "no run had {what}");
    }
}
