//! One story for each trap that carried receipts and logger lanes set.

use regrow_protocol::Rank;
use regrow_protocol::carry::Mode;
use regrow_protocol::machine::Peer;
use regrow_protocol::message::Message;
use regrow_protocol::rank::Pattern;
use regrow_sim::workload::{Op, Prediction, Workload};
use regrow_sim::{Bug, CarrySettings, Cut, LaneSettings, Scenario, Story};
use std::time::Duration;

const SECOND: Duration = Duration::from_secs(1);
const RANKS: Rank = 8;
const INHERITED_UNSAFE: &str = "receipts inherited before they were safe";

/// In each step the first rank of `path` reads a clock, and a hash of that travels along the path. Other ranks are idle.
fn chain(path: &[Rank], replicas: usize) -> Scenario {
    chain_among(RANKS, path, replicas)
}

fn chain_among(ranks: Rank, path: &[Rank], replicas: usize) -> Scenario {
    let ops = |rank| {
        let Some(place) = path.iter().position(|&it| it == rank) else { return Vec::new() };
        let before = match place.checked_sub(1) {
            Some(before) => {
                [Op::Post(Pattern { source: Some(path[before]), context: 0, tag: None }), Op::Wait]
            }
            None => [Op::Compute(SECOND / 100), Op::Reading],
        };
        let send = path.get(place + 1).map(|&next| Op::send(next, 0, 8));
        Vec::from_iter(before.into_iter().chain([Op::Fold]).chain(send)).repeat(100)
    };
    let workload =
        Workload { sensitive: true, prediction: Prediction::USUAL, ..Workload::of((0..ranks).map(ops)) };
    Scenario { lanes: Some(LaneSettings::STEADY), ..Scenario::calm(workload, replicas) }
}

/// Once its lanes are open, no logger hears from the daemon of rank 0.
fn unsaved(scenario: Scenario) -> Story {
    let mut job = Story::new(scenario);
    let origin = Peer::Machine(job.run_steps(40).machine_of(0));
    job.lose_messages(move |from, to, message| {
        from == origin && to != from && matches!(message, Message::Receipts { .. } | Message::Carried { .. })
    });
    job
}

/// Once its lanes are open, no logger hears from any daemon.
fn all_unsaved(scenario: Scenario) -> Story {
    let mut job = Story::new(scenario);
    job.run_steps(40).lose_messages(|from, to, it| {
        from != to && matches!(it, Message::Receipts { .. } | Message::Carried { .. })
    });
    job
}

/// Runs until the rank has got a message that rank 0 has yet to send.
fn await_news(job: &mut Story, rank: Rank) -> &mut Story {
    let goal = job.steps_of(0) + 3;
    job.run_until(|job| job.steps_of(rank) >= goal)
}

#[test]
fn a_reading_holds_no_send_and_outlives_its_sender_and_a_receiver() {
    let mut job = unsaved(chain(&[0, 1, 2], 3));
    await_news(&mut job, 2).lose_machines_of([0, 1]).heal();
    job.finish().assert_same_as_failure_free().assert_restarted_only(&[0, 1]);
}

#[test]
fn a_reading_that_only_its_receiver_has_is_gathered_from_there() {
    let mut job = unsaved(chain(&[0, 1], 4));
    let ending = await_news(&mut job, 1)
        .lose_messages(|_, _, it| matches!(it, Message::Carried { .. }))
        .lose_machines_of([0])
        .await_incarnation(0, 1)
        .heal()
        .finish();
    assert!(ending.assert_same_as_failure_free().outcome.tally.contains_key(INHERITED_UNSAFE));
}

#[test]
fn a_rank_that_crashes_alone_leaves_its_readings_to_its_daemon_even_with_one_replica() {
    let mut job = Story::new(chain(&[0, 1], 1));
    await_news(job.run_steps(40).neglect(0), 1).crash(0).await_incarnation(0, 1).heal();
    job.finish().assert_same_as_failure_free().assert_restarted_only(&[0]);
}

#[test]
fn a_job_whose_rings_are_full_goes_on_by_its_daemons_and_survives_a_loss() {
    let mut scenario = chain(&[0, 1, 2], 3);
    scenario.carrying.ring = 64;
    let ending = Story::new(scenario).run_steps(50).lose_machines_of([0]).finish();
    assert!(ending.assert_same_as_failure_free().outcome.tally.contains_key("pieces that got no frame"));
}

/// A holder that is no logger of rank 0 is lost. Rank 0 follows as soon as the job says that it may.
fn holder_then_origin(bug: Option<Bug>) {
    let mut job = unsaved(Scenario { bug, ..chain(&[0, 5, 6], 2) });
    assert!(!job.partners_of(0).contains(&job.machine_of(5)));
    await_news(&mut job, 6).lose_machines_of([5]).run_for(3 * SECOND);
    if job.can_lose() == 0 {
        job.heal().run_until(|job| job.can_lose() > 0);
    }
    job.lose_machines_of([0]).heal().finish().assert_same_as_failure_free();
}

#[test]
fn the_loss_of_a_holder_is_not_repaired_while_a_receipt_that_it_held_is_unsaved() {
    holder_then_origin(None);
}

#[test]
#[should_panic(expected = "PastIsCarried")]
fn a_repair_that_waits_for_no_sweep_is_caught() {
    holder_then_origin(Some(Bug::RepairWithoutSweep));
}

/// With 25 machines, those whose numbers differ by a multiple of five log for each other.
fn among_strangers(path: &[Rank], bug: Option<Bug>) -> Scenario {
    Scenario { bug, failure_timeout: 100 * SECOND, ..chain_among(20, path, 3) }
}

#[test]
fn a_paused_machine_that_is_no_logger_or_peer_delays_no_recovery() {
    let mut job = all_unsaved(among_strangers(&[0, 1], None));
    let (lost, stranger, paused) = (job.machine_of(0), job.machine_of(2), job.now());
    await_news(&mut job, 1).pause(stranger).restart(lost).await_incarnation(0, 1);
    assert!(job.now() < paused + SECOND, "{:?}", job.now() - paused);
    job.heal().finish().assert_same_as_failure_free().assert_restarted_only(&[0]);
}

/// Only the machine of rank 2 has the reading, and only the loggers of rank 1 know of that machine.
fn origin_and_first_holder(bug: Option<Bug>) {
    let mut job = all_unsaved(Scenario { failure_timeout: SECOND / 2, ..among_strangers(&[0, 1, 2], bug) });
    await_news(&mut job, 2).lose_machines_of([0, 1]).await_incarnation(0, 1).heal();
    job.finish().assert_same_as_failure_free();
}

#[test]
fn a_gather_asks_the_peers_of_another_rank_that_was_lost() {
    origin_and_first_holder(None);
}

#[test]
#[should_panic(expected = "PastIsCarried")]
fn a_gather_that_asks_only_for_its_own_ranks_peers_is_caught() {
    origin_and_first_holder(Some(Bug::GatherForOwnOnly));
}

/// No logger ever hears of the peer, so rank 0 must do without a lane.
fn peer_is_never_named(bug: Option<Bug>) {
    let mut job = Story::new(Scenario { failure_timeout: SECOND / 2, ..among_strangers(&[0, 1], bug) });
    job.lose_messages(|_, _, it| matches!(it, Message::Peers { .. })).run_steps(40);
    assert_eq!(job.has_lane(0, 1), bug.is_some());
    job.lose_messages(|from, to, it| {
        from != to && matches!(it, Message::Peers { .. } | Message::Receipts { .. } | Message::Carried { .. })
    });
    job.run_for(SECOND / 10).lose_machines_of([0]).await_incarnation(0, 1).heal();
    job.finish().assert_same_as_failure_free();
}

#[test]
fn a_rank_has_no_lane_to_a_machine_that_its_loggers_have_not_noted() {
    peer_is_never_named(None);
}

#[test]
#[should_panic(expected = "PastIsCarried")]
fn carrying_before_the_peer_is_noted_is_caught() {
    peer_is_never_named(Some(Bug::CarryBeforeNaming));
}

fn four_neighbours(bug: Option<Bug>) {
    for first in 0..4 {
        let path = Vec::from_iter(first..first + 6);
        let mut job = Story::new(Scenario { racks: 25, bug, ..chain_among(20, &path, 3) });
        job.run_for(SECOND / 2).lose_messages(|from, to, it| {
            from != to && matches!(it, Message::Receipts { .. } | Message::Carried { .. })
        });
        let lost = job.run_for(SECOND / 10).lose_machines_of(first..first + 4).now();
        assert!(job.await_incarnation(first, 1).now() < lost + 2 * SECOND);
        job.heal().finish().assert_same_as_failure_free().assert_restarted_only(&path[..4]);
    }
}

#[test]
fn a_reading_outlives_any_four_neighbours_and_the_job_does_not_wait_for_them() {
    four_neighbours(None);
}

#[test]
#[should_panic(expected = "PastIsCarried")]
fn counting_holders_of_one_chassis_is_caught() {
    four_neighbours(Some(Bug::IgnoreChassis));
}

#[test]
fn what_loggers_answered_on_their_lanes_is_recovered_though_no_daemon_saved_it() {
    let mut job = unsaved(Scenario { carrying: CarrySettings::roomy(Mode::Loggers), ..chain(&[0, 7], 3) });
    let logger = await_news(&mut job, 7).partners_of(0)[0];
    assert!(job.count("claims that loggers had cleared") > 0);
    job.lose([job.machine_of(0), logger]).heal().finish().assert_same_as_failure_free();
}

/// Each logger of rank 0 in turn is declared lost, and would still answer. After the repairs, rank 0 is lost too.
fn loggers_as_zombies(bug: Option<Bug>) {
    let carrying = CarrySettings::roomy(Mode::Loggers);
    let mut job = Story::new(Scenario { carrying, bug, failure_timeout: SECOND / 50, ..chain(&[0, 7], 2) });
    for logger in job.run_steps(30).partners_of(0) {
        job.cut_off([logger], Cut::Control).run_until(|job| job.can_lose() > 0);
    }
    job.lose_messages(|from, to, it| {
        from != to && matches!(it, Message::Receipts { .. } | Message::Carried { .. })
    });
    await_news(&mut job, 7).lose_machines_of([0]).heal().finish().assert_same_as_failure_free();
}

#[test]
fn no_answer_of_a_logger_counts_once_its_loss_is_repaired() {
    loggers_as_zombies(None);
}

#[test]
#[should_panic(expected = "PastIsCarried")]
fn asking_a_lost_logger_is_caught() {
    loggers_as_zombies(Some(Bug::AskLostLoggers));
}

fn send_after_each_missed_poll(bug: Option<Bug>) {
    let from = |source| Pattern { source: Some(source), context: 0, tag: None };
    let sender = [Op::Compute(SECOND / 100), Op::Glance(from(1)), Op::send(1, 0, 8)].repeat(100);
    let workload = Workload::of([sender, [Op::Post(from(0)), Op::Wait].repeat(100)]);
    Story::new(Scenario { lanes: Some(LaneSettings::STEADY), bug, ..Scenario::calm(workload, 3) }).finish();
}

#[test]
fn a_poll_that_found_nothing_holds_the_next_send() {
    send_after_each_missed_poll(None);
}

#[test]
#[should_panic(expected = "SavedFirst")]
fn sending_before_a_missed_poll_is_saved_is_caught() {
    send_after_each_missed_poll(Some(Bug::CarryMisses));
}
