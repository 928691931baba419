//! One story for each trap that lanes set.

use regrow_protocol::Rank;
use regrow_protocol::message::Message;
use regrow_protocol::rank::Pattern;
use regrow_sim::workload::{Op, Workload};
use regrow_sim::{Bug, Cut, LaneSettings, Scenario, Story};
use std::time::Duration;

const SECOND: Duration = Duration::from_secs(1);
const CLAIMS: &str = "pieces claimed for lanes";

fn with_lanes(workload: Workload) -> Scenario {
    Scenario { lanes: Some(LaneSettings::STEADY), ..Scenario::calm(workload, 3) }
}

/// A ring of four, in which every stream has its lane.
fn ring(steps: u64) -> Story {
    let mut job = Story::new(with_lanes(Workload::ring(4, steps)));
    job.run_steps(10);
    assert!((0..4).all(|rank| job.has_lane(rank, (rank + 1) % 4)));
    job
}

fn receive(source: Rank) -> [Op; 2] {
    [Op::Post(Pattern { source: Some(source), context: 0, tag: None }), Op::Wait]
}

/// Rank 0 sends to rank 1 twice, a second apart. Rank 1 does a step once it has both.
fn two_messages() -> Workload {
    let sender = vec![Op::send(1, 0, 8), Op::Compute(SECOND), Op::send(1, 0, 8), Op::Compute(SECOND)];
    let receiver = [&receive(0)[..], &receive(0), &[Op::Fold, Op::Compute(SECOND)]].concat();
    Workload::of([sender, receiver])
}

fn pair() -> Story {
    Story::new(with_lanes(two_messages()))
}

#[test]
fn a_ring_goes_on_by_its_lanes_and_stops_for_unsaved_receipts() {
    let mut job = ring(100);
    job.run_steps(40);
    assert!(job.count("pieces taken from lanes") > 0);
    job.lose_messages(|from, to, message| from != to && matches!(message, Message::Saved { .. }));
    let claims = job.run_for(SECOND).count(CLAIMS);
    assert_eq!(job.run_for(SECOND).count(CLAIMS), claims);
    job.heal().finish().assert_same_as_failure_free().assert_restarted_only(&[]);
}

#[test]
fn a_message_on_a_lane_needs_neither_daemon() {
    let mut job = pair();
    job.run_for(SECOND / 2).neglect(0).run_until(|job| job.steps_of(1) == 1);
    assert_eq!(job.count("pieces taken from lanes"), 1);
    job.heal().finish().assert_same_as_failure_free();
}

#[test]
fn the_daemon_ships_what_a_frozen_rank_has_claimed() {
    let mut job = pair();
    job.run_until(|job| job.is_in_mid_frame(0)).freeze(0, 60 * SECOND).run_for(SECOND);
    assert!(job.is_in_mid_frame(0) && job.steps_of(1) == 1);
    job.finish().assert_same_as_failure_free().assert_restarted_only(&[]);
}

#[test]
fn what_a_lane_loses_is_sent_again() {
    let mut job = pair();
    job.run_for(SECOND / 2).lose_messages(|_, _, message| matches!(message, Message::Payload { .. }));
    job.run_until(|job| job.count("lanes that lost their tail") > 0).heal();
    job.finish().assert_same_as_failure_free().assert_restarted_only(&[]);
}

#[test]
fn a_rank_that_is_killed_in_mid_frame_gets_its_lanes_back() {
    let mut job = ring(300);
    job.run_until(|job| job.is_in_mid_frame(1)).crash(1).await_incarnation(1, 1);
    job.run_until(|job| job.has_lane(0, 1) && job.has_lane(1, 2));
    job.finish().assert_same_as_failure_free().assert_restarted_only(&[1]);
}

#[test]
fn a_rank_may_be_killed_after_it_has_shipped_and_before_it_has_told_its_daemon() {
    let lanes = Some(LaneSettings { ships_first: true, ..LaneSettings::STEADY });
    let mut job = Story::new(Scenario { lanes, ..Scenario::calm(two_messages(), 3) });
    job.run_for(SECOND / 2).neglect(0).run_until(|job| job.steps_of(1) == 1).crash(0).heal();
    job.finish().assert_same_as_failure_free().assert_restarted_only(&[0]);
}

/// Rank 0 sends to ranks 2 and 3 in each step. They share a machine, and so a socket, which rank 2 is reading.
fn two_readers() -> Story {
    let sender = [Op::send(2, 0, 8), Op::send(3, 0, 8), Op::Compute(SECOND / 100)].repeat(100);
    let receiver = [&receive(0)[..], &[Op::Fold]].concat().repeat(100);
    let workload = Workload::of([sender, Vec::new(), receiver.clone(), receiver]);
    let mut job = Story::new(Scenario { machines: 7, spares: 5, ..with_lanes(workload) });
    assert!(job.machine_of(2) == job.machine_of(3) && job.machine_of(2) != job.machine_of(0));
    job.run_until(|job| job.steps_of(3) >= 10 && job.is_reading_socket(2));
    job
}

#[test]
fn a_frozen_reader_that_holds_the_lock_does_not_stop_its_neighbour() {
    let mut job = two_readers();
    job.freeze(2, 60 * SECOND).run_for(2 * SECOND);
    assert!(job.count("lanes locked by a frozen neighbour") == 1 && job.steps_of(3) >= 100);
    job.finish().assert_same_as_failure_free().assert_restarted_only(&[]);
}

#[test]
fn a_reader_that_dies_with_the_lock_is_restarted_alone() {
    let mut job = two_readers();
    assert_eq!(job.crash(2).count("lanes locked by a dead neighbour"), 1);
    job.finish().assert_same_as_failure_free().assert_restarted_only(&[2]);
}

/// Rank 0 claims its second message, and ships it only once it has a successor.
fn zombie_in_mid_frame(bug: Option<Bug>) {
    let sender = vec![Op::send(1, 0, 8), Op::Compute(SECOND), Op::send(1, 0, 8), Op::Compute(9 * SECOND)];
    let receiver = [receive(0), receive(0)].concat();
    let mut job = Story::new(Scenario { bug, ..with_lanes(Workload::of([sender, receiver])) });
    let zombie = job.machine_of(0);
    job.run_for(SECOND / 2).neglect(0).run_until(|job| job.is_in_mid_frame(0)).freeze(0, 3 * SECOND);
    job.cut_off([zombie], Cut::Control).await_incarnation(0, 1).freeze(0, 5 * SECOND).run_for(4 * SECOND);
    assert_eq!(job.count("commits refused"), 1);
    job.heal().finish().assert_same_as_failure_free().assert_restarted_only(&[0]);
}

#[test]
fn nothing_is_taken_from_a_zombie_once_its_successor_has_been_answered() {
    zombie_in_mid_frame(None);
}

#[test]
#[should_panic(expected = "OneHistory")]
fn an_inlet_that_is_left_open_for_a_zombie_is_caught() {
    zombie_in_mid_frame(Some(Bug::InletStaysOpen));
}

/// Rank 1 passes on a message of which only its forecast and the sender's claim are any record, and is restarted.
fn probe_ahead_of_the_daemon(bug: Option<Bug>) {
    let sender = vec![Op::send(1, 0, 8), Op::Compute(SECOND), Op::send(1, 0, 8), Op::Compute(9 * SECOND)];
    let then = [Op::send(2, 0, 8), Op::Compute(9 * SECOND)];
    let passer = [&receive(0)[..], &[Op::ExpectNamed], &receive(0), &then].concat();
    let last = receive(1).into();
    let mut job = Story::new(Scenario { bug, ..with_lanes(Workload::of([sender, passer, last])) });
    job.run_for(SECOND / 2).neglect(0).run_until(|job| job.steps_of(2) > 0);
    job.crash(1).await_incarnation(1, 1).run_for(SECOND);
    assert_eq!(job.count("verdicts"), 0);
    job.heal().finish().assert_same_as_failure_free().assert_restarted_only(&[1]);
}

#[test]
fn a_wait_for_what_has_left_on_a_lane_is_not_in_vain() {
    probe_ahead_of_the_daemon(None);
}

#[test]
#[should_panic(expected = "NewGroundIsNew")]
fn a_fence_that_ignores_claims_is_caught() {
    probe_ahead_of_the_daemon(Some(Bug::FenceIgnoresClaims));
}

#[test]
fn a_lane_does_not_widen_the_window_of_a_receiver_that_takes_nothing() {
    let sender = [Op::send(1, 0, 8), Op::Compute(SECOND / 100)].repeat(200);
    let receiver = [&receive(0)[..], &[Op::Compute(9 * SECOND)], &receive(0).repeat(199)].concat();
    let lanes = Some(LaneSettings { forgotten: 50, ..LaneSettings::STEADY });
    let mut scenario = Scenario { lanes, inbox_size: 64, ..with_lanes(Workload::of([sender, receiver])) };
    (scenario.limits.window, scenario.limits.piece) = (256..256, 64);
    Story::new(scenario).finish().assert_same_as_failure_free();
}
