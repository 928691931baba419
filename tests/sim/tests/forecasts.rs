//! One story for each trap that writing receipts ahead sets.

use regrow_protocol::Rank;
use regrow_protocol::carry::Mode;
use regrow_protocol::machine::Peer;
use regrow_protocol::message::Message;
use regrow_protocol::rank::{Address, HowMany, Pattern};
use regrow_sim::workload::{Op, Prediction, Workload};
use regrow_sim::{Bug, CarrySettings, Cut, Scenario, Story};
use std::time::Duration;

const SECOND: Duration = Duration::from_secs(1);

fn receive(source: Option<Rank>) -> [Op; 2] {
    [Op::Post(Pattern { source, context: 0, tag: None }), Op::Wait]
}

fn sensitive(ranks: impl IntoIterator<Item = Vec<Op>>) -> Scenario {
    Scenario::calm(Workload { sensitive: true, ..Workload::of(ranks) }, 3)
}

/// A ring in which each rank drains both of its neighbours' messages with `Waitany`.
fn halo(steps: usize) -> Story {
    Story::new(halo_scenario(steps))
}

fn halo_scenario(steps: usize) -> Scenario {
    let step = |rank: Rank| {
        let neighbours = [(rank + 1) % 4, (rank + 3) % 4];
        let posts = neighbours.map(|source| receive(Some(source))[0]);
        let drain = Op::Complete { how_many: HowMany::One, blocking: true };
        let work = [drain, Op::Fold, Op::Compute(SECOND / 1000)];
        [&posts[..], &neighbours.map(|to| Op::send(to, 0, 40)), &work].concat()
    };
    let mut scenario = sensitive((0..4).map(|rank| step(rank).repeat(steps)));
    scenario.workload.prediction = Prediction::USUAL;
    scenario
}

fn withhold_acknowledgements(job: &mut Story) {
    job.lose_messages(|from, to, message| from != to && matches!(message, Message::Saved { .. }));
}

#[test]
fn a_halo_runs_on_by_its_saved_forecasts_and_no_further() {
    let mut scenario = halo_scenario(1000);
    let ops_in_a_step = scenario.workload.ops[0].len() / 1000;
    scenario.workload.insert(0, 500 * ops_in_a_step, Op::Clock { coarse: false });
    let mut job = Story::new(scenario);
    job.run_steps(400);
    withhold_acknowledgements(&mut job);
    job.run_steps(10).run_for(SECOND);
    assert!(job.steps_of(0) < 600, "nothing is forecast beyond the reading of a clock");
    job.heal().finish().assert_same_as_failure_free().assert_restarted_only(&[]);
}

#[test]
fn neighbours_that_die_together_retrace_steps_that_only_forecasts_record() {
    let mut job = halo(1000);
    job.run_steps(400);
    job.lose_messages(|from, to, message| from != to && matches!(message, Message::Receipts { .. }));
    job.run_steps(10).lose_machines_of([1, 2]).heal();
    job.finish().assert_same_as_failure_free().assert_restarted_only(&[1, 2]);
}

#[test]
fn a_zombie_that_runs_on_by_its_forecasts_makes_no_orphan() {
    let mut job = halo(3000);
    let zombie = job.machine_of(1);
    job.run_steps(400).cut_off([zombie], Cut::Control).await_incarnation(1, 1);
    job.finish().assert_same_as_failure_free().assert_restarted_only(&[1]);
}

#[test]
fn a_rank_may_be_captured_and_lost_again_while_it_retraces() {
    let mut job = halo(1000);
    job.run_steps(600).crash(1).await_incarnation(1, 1).run_until(|job| job.steps_of(1) > 300);
    job.checkpoint(1).lose_machines_of([0, 1]);
    job.finish().assert_same_as_failure_free();
    assert_eq!((job.count("captures during replay"), job.count("restarts from a checkpoint")), (1, 1));
}

#[test]
fn a_forecast_whose_correction_was_lost_is_given_up() {
    let waiter = [&[Op::Expect(2)][..], &receive(None), &[Op::send(2, 0, 8)]].concat();
    let sender = vec![Op::Compute(SECOND), Op::send(0, 0, 8)];
    let mut job = Story::new(sensitive([waiter, sender, receive(Some(0)).into()]));
    let home = Peer::Machine(job.machine_of(0));
    job.run_for(SECOND / 2);
    job.lose_messages(move |from, _, message| from == home && matches!(message, Message::Receipts { .. }));
    job.run_for(SECOND).lose_machines_of([0]).finish().assert_same_as_failure_free();
    assert!(job.count("verdicts") > 0);
}

#[test]
fn a_wildcard_gets_what_was_just_probed_whatever_was_forecast() {
    let probe = Op::Probe { pattern: Pattern { source: None, context: 0, tag: None }, blocking: true };
    // At an odd place in a program, the receive that follows a probe has the same wildcards.
    let prober = [&[Op::Expect(2), probe, Op::Compute(2 * SECOND), Op::Wait][..], &receive(None)].concat();
    let forecast = vec![Op::Compute(SECOND / 2), Op::send(0, 0, 8)];
    let mut job = Story::new(sensitive([prober, vec![Op::send(0, 0, 8)], forecast]));
    job.run_for(SECOND).crash(0).finish().assert_same_as_failure_free();
}

/// Each of three ranks forecasts a message from the next. It is a fourth that at last sets rank 1 going.
fn circle(bug: Option<Bug>) -> Story {
    let passer = |rank: Rank| {
        let expect = Op::Expect((rank + 1) % 3);
        [&[expect][..], &receive(None), &[Op::send((rank + 2) % 3, 0, 8)]].concat()
    };
    let first = [&passer(1)[..], &receive(None)].concat();
    // The first message to a rank waits for the loggers, which would stop a zombie.
    let second = [&[Op::send(2, 9, 8)][..], &passer(0), &[Op::send(3, 0, 8)]].concat();
    let third =
        [&passer(2)[..], &[Op::Post(Pattern { source: Some(0), context: 9, tag: None }), Op::Wait]].concat();
    let starter = [&[Op::Compute(10 * SECOND), Op::send(1, 0, 8)][..], &receive(Some(0))].concat();
    // Where receipts are carried, no successor starts until every machine has its roster.
    let carrying = CarrySettings::roomy(Mode::Daemon);
    let mut job = Story::new(Scenario { bug, carrying, ..sensitive([second, first, third, starter]) });
    job.run_for(SECOND);
    job
}

#[test]
fn ranks_whose_forecasts_wait_for_each_other_are_freed() {
    let mut job = circle(None);
    job.crash(0).crash(1).crash(2).finish().assert_same_as_failure_free();
    assert!(job.count("wait-for probes that came round") > 0);
}

/// Rank 1 passes on the question of rank 0's successor, of which its roster knows nothing.
fn circle_with_a_zombie(bug: Option<Bug>) {
    let mut job = circle(bug);
    let (zombie, uninformed) = (job.machine_of(0), job.machine_of(1));
    job.lose_messages(|_, _, message| matches!(message, Message::Awaited { first, .. } if first.by.rank > 0));
    job.crash(1).crash(2).await_incarnation(1, 1).await_incarnation(2, 1);
    job.withhold_rosters_from(uninformed).cut_off([zombie], Cut::Control);
    job.run_until(|job| job.count("verdicts") > 0).lose_messages(|_, _, _| false);
    job.run_for(10 * SECOND).heal().finish().assert_same_as_failure_free();
}

#[test]
fn a_source_that_has_been_asked_feeds_no_zombie() {
    circle_with_a_zombie(None);
}

#[test]
#[should_panic(expected = "NewGroundIsNew")]
fn a_verdict_without_a_fence_is_caught() {
    circle_with_a_zombie(Some(Bug::SkipFence));
}

/// Rank 0 is too slow ever to wait.
fn restart_the_slowest_rank(bug: Option<Bug>) {
    let step = |peer, work| {
        [&[Op::send(peer, 0, 8), Op::Compute(work)][..], &receive(Some(peer)), &[Op::Fold]].concat()
    };
    let ranks = [step(1, SECOND / 5).repeat(60), step(0, SECOND / 1000).repeat(60)];
    let mut scenario = Scenario { bug, ..sensitive(ranks) };
    scenario.workload.prediction = Prediction::USUAL;
    // So that the source's log comes a little at a time.
    (scenario.limits.window, scenario.inbox_size) = (64..64, 64);
    let mut job = Story::new(scenario);
    job.run_until(|job| job.steps_of(0) == 20).crash(0).finish().assert_same_as_failure_free();
    assert!(job.count("lasting verdicts") > 0 && job.count("verdicts") == 0);
}

#[test]
fn a_restarted_rank_that_never_waits_is_told_where_new_ground_begins() {
    restart_the_slowest_rank(None);
}

#[test]
#[should_panic(expected = "NewGroundIsNew")]
fn understating_what_a_predecessor_had_is_caught() {
    restart_the_slowest_rank(Some(Bug::UnderstateEnd));
}

#[test]
fn a_replay_that_diverges_among_forecasts_halts_rather_than_hangs() {
    let pause = [Op::Fold, Op::Compute(SECOND)];
    let ask = [&[Op::ExpectNamed, Op::Diverge, Op::send(1, 0, 8)][..], &pause, &[Op::send(1, 0, 8)]];
    let asker = [&ask.concat()[..], &receive(Some(1)), &[Op::Compute(9 * SECOND)]].concat();
    let answerer = [&receive(Some(0))[..], &[Op::Fold], &receive(Some(0)), &[Op::send(0, 0, 8)]].concat();
    let answerer = [&answerer[..], &[Op::Compute(9 * SECOND)]].concat();
    // Whether the replay is longer, shorter or only different depends on the seed.
    for seed in 0..16 {
        let mut job = Story::new(Scenario { seed, ..sensitive([asker.clone(), answerer.clone()]) });
        job.run_until(|job| job.steps_of(1) == 1).checkpoint(1).run_for(2 * SECOND);
        job.crash(0).crash(1).finish().assert_reported(70, "diverged");
    }
}

/// The second message overtakes the first, and the third receive's message depends on the wildcard before it.
#[test]
fn receives_by_tag_are_retraced_from_forecasts_that_give_no_sequence_numbers() {
    let post = |source, tag| Op::Post(Pattern { source, context: 0, tag });
    let send = |tag| Op::Send { address: Address { to: 0, context: 0, tag }, len: 8, synchronous: false };
    let posts = [Op::Expect(1), post(Some(1), Some(1)), post(None, None), post(Some(1), None)];
    let answer = [Op::Wait, Op::send(1, 0, 8)].repeat(3);
    let receiver = [&posts[..], &answer, &[Op::Compute(9 * SECOND)]].concat();
    let sender = [&[send(0), send(1), send(2)][..], &receive(Some(0)).repeat(3), &[Op::Fold]].concat();
    let mut scenario = sensitive([receiver, sender]);
    scenario.workload.prediction = Prediction::USUAL;
    let mut job = Story::new(scenario);
    job.run_until(|job| job.steps_of(1) > 0).lose_machines_of([0]).finish().assert_same_as_failure_free();
    assert_eq!(job.count("verdicts"), 0);
}

/// A later message or line would give the difference away by its own checksum.
fn diverge_in_the_last_message(bug: Option<Bug>) {
    let sender = vec![Op::Diverge, Op::send(1, 0, 8), Op::Compute(9 * SECOND)];
    let receiver = [&receive(Some(0))[..], &[Op::Compute(9 * SECOND)]].concat();
    for seed in 0..16 {
        let mut job = Story::new(Scenario { seed, bug, ..sensitive([sender.clone(), receiver.clone()]) });
        job.run_for(SECOND).crash(0).finish().assert_reported(70, "diverged");
    }
}

#[test]
fn a_replay_that_diverges_in_its_last_message_halts() {
    diverge_in_the_last_message(None);
}

#[test]
#[should_panic(expected = "SameAnswer")]
fn hiding_divergence_is_caught() {
    diverge_in_the_last_message(Some(Bug::HideDivergence));
}
