//! Rounds of checkpoints, as stories: what they save, and what becomes of one that cannot be committed.

use regrow_protocol::Rank;
use regrow_protocol::machine::{Limits, Peer};
use regrow_protocol::message::Message;
use regrow_protocol::rank::Pattern;
use regrow_sim::workload::{Op, Workload};
use regrow_sim::{Scenario, Story};
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

const SECOND: Duration = Duration::from_secs(1);

fn in_rounds(workload: Workload) -> Scenario {
    let limits = Limits { short_tails: 0, ..Limits::default() };
    Scenario { checkpoint_every: SECOND, limits, ..Scenario::calm(workload, 3) }
}

fn ring() -> Story {
    Story::new(in_rounds(Workload::ring(4, 3000)))
}

/// A ring whose ranks have all stored provisional checkpoints, of which the root never hears.
fn stuck_ring() -> Story {
    let mut job = ring();
    job.lose_messages(|_, _, message| matches!(message, Message::Round { ready: true, .. }));
    job.run_until(|job| (0..4).all(|rank| job.holders_of(rank).len() == 3));
    assert_eq!(job.count("provisional checkpoints"), 4);
    job
}

fn checkpoints(job: &Story, ranks: Rank) -> Vec<u64> {
    (0..ranks).map(|rank| job.checkpoints_of(rank)).collect()
}

#[test]
fn neighbours_that_are_lost_together_recover_from_checkpoints_that_depend_on_each_other() {
    let mut job = ring();
    job.run_until(|job| job.count("committed checkpoints") == 8).run_steps(10).lose_machines_of([0, 1]);
    job.await_incarnation(0, 1).await_incarnation(1, 1);
    assert_eq!(job.count("committed checkpoints fetched"), 2);
    job.finish().assert_same_as_failure_free().assert_restarted_only(&[0, 1]);
}

#[test]
fn a_checkpoint_that_is_stored_and_not_committed_is_neither_counted_nor_used() {
    let mut job = stuck_ring();
    assert_eq!(checkpoints(job.run_steps(10), 4), [0; 4]);
    job.crash(0).await_incarnation(0, 1);
    assert_eq!(job.count("restarts from the beginning"), 1);
    job.heal().finish().assert_same_as_failure_free();
}

#[test]
fn checkpoints_become_durable_without_a_commit_and_without_a_second_capture() {
    let mut job = stuck_ring();
    job.run_until(|job| job.count("checkpoints that fell back") == 4);
    job.run_until(|job| checkpoints(job, 4).iter().all(|&count| count >= 2));
    assert_eq!(job.count("committed checkpoints"), 0);
    job.heal().run_until(|job| job.count("committed checkpoints") > 0).lose_machines_of([1, 2]);
    job.finish().assert_same_as_failure_free();
}

#[test]
fn a_later_commit_does_not_revive_a_checkpoint_from_a_round_that_was_given_up() {
    let mut job = stuck_ring();
    // Rank 1 is left with its provisional checkpoint, since the whole one has nowhere to go.
    let vaults = [vec![job.machine_of(1)], job.partners_of(1)].concat();
    vaults[..3].iter().for_each(|&vault| _ = job.fill_disk_of(vault));
    job.crash(2).await_incarnation(2, 1).lose_messages(|_, _, _| false).run_for(5 * SECOND);
    job.crash(1).crash(2).heal();
    job.finish().assert_same_as_failure_free();
}

#[test]
fn a_rank_that_computes_for_long_keeps_nobody_from_a_commit() {
    let mut workload = Workload::ring(4, 3000);
    workload.ops.push(Workload::of([vec![Op::Compute(60 * SECOND)]]).ops.remove(0));
    let mut job = Story::new(in_rounds(workload));
    job.run_until(|job| job.count("committed checkpoints") >= 20);
    assert_eq!((job.checkpoints_of(4), job.count("checkpoints that fell back")), (0, 0));
}

#[test]
fn a_hot_pair_does_not_make_the_others_checkpoint_as_often() {
    let step = |rank: Rank, context| {
        let len = if rank < 2 { 196 } else { 1 };
        let pattern = Pattern { source: Some(rank ^ 1), context, tag: None };
        let work = Op::Compute(SECOND / 100);
        [Op::send(rank ^ 1, context, len), Op::Post(pattern), Op::Wait, Op::Fold, work]
    };
    let ops = (0..4).map(|rank| (0..2000).flat_map(|context| step(rank, context)).collect());
    let scenario =
        Scenario { log_size: 20_000, checkpoint_every: 20 * SECOND, ..in_rounds(Workload::of(ops)) };
    let mut job = Story::new(scenario);
    let counts = checkpoints(job.run_for(18 * SECOND), 4);
    assert!(counts[0] > 20 && (2..=4).contains(&counts[2]), "{counts:?}");
    assert_eq!((job.count("full logs"), job.count("checkpoints that fell back")), (0, 0));
}

#[test]
fn a_machine_speaks_of_a_round_to_few_others_however_large_the_job() {
    let mut job = Story::new(in_rounds(Workload::ring(200, 300)));
    let told = Rc::new(RefCell::new(BTreeMap::<Peer, BTreeSet<Peer>>::new()));
    let record = told.clone();
    job.lose_messages(move |from, to, message| {
        if let Message::Round { .. } = message {
            record.borrow_mut().entry(from).or_default().insert(to);
        }
        false
    });
    job.run_until(|job| job.count("committed checkpoints") == 200);
    assert_eq!(told.borrow().values().map(BTreeSet::len).max(), Some(9));
}
