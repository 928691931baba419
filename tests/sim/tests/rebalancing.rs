//! Ranks that move back by themselves. `regrow-sim --rebalancing` aims random faults at that.

use regrow_protocol::message::Message;
use regrow_protocol::{MachineId, Rank};
use regrow_sim::workload::{Op, Workload};
use regrow_sim::{Bug, Focus, Scenario, Story, sweep};
use std::collections::BTreeSet;
use std::time::Duration;

const RANKS: Rank = 12;

/// Six machines with two ranks each, and no spare.
fn full(steps: u64) -> Scenario {
    let calm = Scenario::calm(Workload::ring(RANKS, steps), 3);
    Scenario { machines: 6, spares: 0, rebalance_after: Some(Duration::from_millis(50)), ..calm }
}

fn hosts(job: &Story) -> BTreeSet<MachineId> {
    (0..RANKS).map(|rank| job.machine_of(rank)).collect()
}

/// Runs until the machine of this rank has been lost, the job is repaired, and the machine is on its way back.
fn lose_and_bring_back(job: &mut Story, rank: Rank) -> &mut Story {
    let home = job.machine_of(rank);
    job.lose([home]).run_until(|job| job.machine_of(rank) != home && job.can_lose() == 2).add_spare_for(home)
}

#[test]
fn packed_ranks_move_back_with_no_moment_of_less_tolerance() {
    let mut job = Story::new(full(400));
    lose_and_bring_back(job.run_steps(10), 2).run_until(|job| {
        assert_eq!(job.can_lose(), 2);
        hosts(job).len() == 6 && [2, 3].iter().all(|&rank| job.placement(rank).sets.len() == 1)
    });
    assert_eq!(job.machine_of(2), job.machine_of(3));
    job.finish().assert_same_as_failure_free().assert_restarted_only(&[2, 3]);
}

fn leave_crowded_by_default(bug: Option<Bug>) {
    let mut scenario = Scenario { rebalance_after: None, bug, ..full(40) };
    scenario.workload.insert(0, scenario.workload.ops[0].len() / 2, Op::Compute(Duration::from_secs(60)));
    lose_and_bring_back(Story::new(scenario).run_steps(10), 2).finish().assert_same_as_failure_free();
}

#[test]
fn by_default_packed_ranks_keep_their_processes_when_a_machine_returns() {
    leave_crowded_by_default(None);
}

#[test]
#[should_panic(expected = "SurvivorsGoOn")]
fn a_move_that_nobody_asked_for_is_caught() {
    leave_crowded_by_default(Some(Bug::MoveUnasked));
}

#[test]
fn any_two_machines_may_fail_while_ranks_are_on_their_way() {
    for (one, other) in (0..6).flat_map(|one| (0..one).map(move |other| (one, other))) {
        let mut job = Story::new(full(400));
        lose_and_bring_back(job.run_steps(10), 2)
            .lose_messages(|_, _, it| matches!(it, Message::Seal { .. }));
        let machines = Vec::from_iter(hosts(job.run_until(|job| hosts(job).len() == 6)));
        job.lose([machines[one], machines[other]]).heal().finish().assert_same_as_failure_free();
    }
}

#[test]
fn after_each_of_84_losses_neighbours_have_a_machine_to_themselves_again() {
    let mut job = Story::new(Scenario { checkpoint_every: Duration::from_millis(500), ..full(8000) });
    for loss in 0..84 {
        lose_and_bring_back(&mut job, loss * 5 % RANKS).run_until(|job| {
            hosts(job).len() == 6 && (0..RANKS).all(|rank| job.machine_of(rank) == job.machine_of(rank ^ 1))
        });
    }
    job.finish().assert_same_as_failure_free();
}

#[test]
fn every_promise_holds_while_faults_strike_ranks_that_move_by_themselves() {
    let draw = |seed| Scenario::draw_with(seed, Focus { rebalancing: true, ..Focus::default() });
    let summary = sweep(0..300, std::thread::available_parallelism().map_or(1, usize::from), draw);
    assert!(
        summary.violations.is_empty(),
        "see `regrow-sim --rebalancing --seed N`: {:#?}",
        summary.violations
    );
    for what in
        ["ranks that moved unasked", "ranks that were to move, and stayed", "ranks that left a slow machine"]
    {
        assert!(summary.tally.get(what) > Some(&0), "no seed had: {what}");
    }
}
