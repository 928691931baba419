//! Checkpoints that lean on each other, as stories: what they save, whom they wait for, and what becomes of one that is not certified.

use regrow_protocol::machine::{Limits, Peer};
use regrow_protocol::message::Message;
use regrow_protocol::rank::Pattern;
use regrow_protocol::{Rank, durability};
use regrow_sim::workload::{Op, Workload};
use regrow_sim::{Focus, Scenario, Story, sweep};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

const SECOND: Duration = Duration::from_secs(1);

fn leaning(workload: Workload) -> Scenario {
    let (limits, checkpoint_every) = (Limits { short_tails: 0, ..Limits::default() }, SECOND);
    Scenario { checkpoint_every, limits, ..Scenario::calm(workload, 3) }
}

/// A ring whose ranks have all stored provisional checkpoints, and no notice of that arrives.
fn stuck_ring() -> Story {
    let mut job = Story::new(leaning(Workload::ring(4, 3000)));
    job.lose_messages(|_, _, message| matches!(message, Message::Durability(durability::Message::Notice(_))));
    job.run_until(|job| (0..4).all(|rank| job.holders_of(rank).len() == 3));
    assert_eq!(job.count("provisional checkpoints"), 4);
    job
}

fn checkpoints(job: &Story, ranks: Rank) -> Vec<u64> {
    (0..ranks).map(|rank| job.checkpoints_of(rank)).collect()
}

#[test]
fn neighbours_that_are_lost_together_recover_from_checkpoints_that_depend_on_each_other() {
    let mut job = Story::new(leaning(Workload::ring(4, 3000)));
    job.run_until(|job| job.count("certified checkpoints") == 8).run_steps(10).lose_machines_of([0, 1]);
    job.await_incarnation(0, 1).await_incarnation(1, 1);
    assert_eq!(job.count("certified checkpoints fetched"), 2);
    job.finish().assert_same_as_failure_free().assert_restarted_only(&[0, 1]);
}

#[test]
fn a_checkpoint_that_is_stored_and_not_certified_is_neither_counted_nor_used() {
    let mut job = stuck_ring();
    assert_eq!(checkpoints(job.run_steps(10), 4), [0; 4]);
    job.crash(0).await_incarnation(0, 1);
    assert_eq!(job.count("restarts from the beginning"), 1);
    job.heal().finish().assert_same_as_failure_free();
}

#[test]
fn checkpoints_become_durable_without_notices_and_without_a_second_capture() {
    let mut job = stuck_ring();
    job.run_until(|job| job.count("checkpoints that fell back") == 4);
    job.run_until(|job| job.count("checkpoints that fell back") > 4);
    assert_eq!(job.count("certified checkpoints"), 0);
    // A sender needs no notice once its receiver has fallen back, since it then leans on what is durable.
    job.run_until(|job| checkpoints(job, 4).iter().all(|&count| count >= 2));
    let certified = job.count("certified checkpoints");
    job.heal().run_until(|job| job.count("certified checkpoints") > certified).lose_machines_of([1, 2]);
    job.finish().assert_same_as_failure_free();
}

#[test]
fn later_certificates_do_not_revive_a_checkpoint_that_never_had_one() {
    let mut job = stuck_ring();
    // Rank 1 is left with its provisional checkpoint, since the whole one has nowhere to go.
    let vaults = [vec![job.machine_of(1)], job.partners_of(1)].concat();
    vaults[..3].iter().for_each(|&vault| _ = job.fill_disk_of(vault));
    job.crash(2).await_incarnation(2, 1).lose_messages(|_, _, _| false).run_for(5 * SECOND);
    job.crash(1).crash(2).heal();
    job.finish().assert_same_as_failure_free();
}

#[test]
fn a_rank_that_computes_for_long_keeps_nobody_from_a_certificate() {
    let mut workload = Workload::ring(4, 3000);
    workload.ops.push(Workload::of([vec![Op::Compute(60 * SECOND)]]).ops.remove(0));
    let mut job = Story::new(leaning(workload));
    job.run_until(|job| job.count("certified checkpoints") >= 20);
    assert_eq!((job.checkpoints_of(4), job.count("checkpoints that fell back")), (0, 0));
}

#[test]
fn a_hot_pair_makes_the_others_checkpoint_no_more_often() {
    let [hot, calm] = [196, 1].map(|hot_len| {
        let step = |rank: Rank, context| {
            let pattern = Pattern { source: Some(rank ^ 1), context, tag: None };
            let send = Op::send(rank ^ 1, context, if rank < 2 { hot_len } else { 1 });
            [send, Op::Post(pattern), Op::Wait, Op::Fold, Op::Compute(SECOND / 100)]
        };
        let ops = (0..4).map(|rank| (0..2000).flat_map(|context| step(rank, context)).collect());
        let mut scenario = leaning(Workload::of(ops));
        (scenario.log_size, scenario.checkpoint_every, scenario.limits.busy_receiver) =
            (20_000, 20 * SECOND, 1);
        let mut job = Story::new(scenario);
        let counts = checkpoints(job.run_for(18 * SECOND), 4);
        assert_eq!((job.count("full logs"), job.count("checkpoints that fell back")), (0, 0));
        counts
    });
    assert!(hot[0] > 20 && hot[2..] == calm[2..] && (2..=5).contains(&calm[2]), "{hot:?} {calm:?}");
}

#[test]
fn a_machine_speaks_of_checkpoints_to_its_neighbours_and_replicas_alone_however_large_the_job() {
    let mut job = Story::new(leaning(Workload::ring(200, 300)));
    let told = Rc::new(RefCell::new(BTreeMap::<Peer, BTreeSet<Peer>>::new()));
    let record = told.clone();
    job.lose_messages(move |from, to, message| {
        use durability::Message::{Pledge, Pledged};
        if matches!(message, Message::Durability(it) if !matches!(it, Pledge { .. } | Pledged { .. })) {
            record.borrow_mut().entry(from).or_default().insert(to);
        }
        false
    });
    job.run_until(|job| job.count("certified checkpoints") == 200);
    assert_eq!(told.borrow().values().map(BTreeSet::len).max(), Some(2));
}

#[test]
fn a_long_ring_goes_on_capturing_together_though_one_machine_is_slow_to_store() {
    let mut job =
        Story::new(Scenario { checkpoint_every: 2 * SECOND, ..leaning(Workload::ring(16, 30_000)) });
    let (is_slow, captures) = (Rc::new(Cell::new(true)), |job: &Story| job.count("captures"));
    let holds_up = is_slow.clone();
    job.lose_messages(move |_, _, it| {
        holds_up.get() && matches!(it, Message::Holding { writer, .. } if writer.incarnation_id.rank == 4)
    });
    assert_eq!(captures(job.run_for(9 * SECOND)), 16, "it has had three more intervals");
    is_slow.set(false);
    job.run_until(|job| captures(job) > 16);
    assert_eq!((captures(job.run_for(SECOND / 50)), job.count("checkpoints that fell back")), (32, 0));
}

#[test]
fn a_crash_keeps_no_other_rank_of_its_machine_from_a_certificate() {
    let scenario = leaning(Workload::ring(8, 3000));
    let mut job = Story::new(Scenario { machines: scenario.spares + 4, ..scenario });
    job.lose_messages(|_, _, message| matches!(message, Message::Durability(durability::Message::Notice(_))));
    job.run_until(|job| (0..8).all(|rank| job.holders_of(rank).len() == 3)).run_for(SECOND / 10);
    job.crash(1).await_incarnation(1, 1).heal().run_until(|job| job.checkpoints_of(0) == 1);
    assert_eq!((job.machine_of(0), job.count("checkpoints that fell back")), (job.machine_of(1), 0));
    job.finish().assert_same_as_failure_free();
}

/// Rank 0's checkpoint is durable, and leans on rank 1's, whose certificate reaches no replica.
fn ring_with_an_uncertified_rank() -> Story {
    let mut job = Story::new(leaning(Workload::ring(4, 3000)));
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
fn a_stored_checkpoint_that_a_restarted_rank_may_jump_to_is_made_again_where_it_is_damaged() {
    let mut job = ring_with_an_uncertified_rank();
    let vaults = job.holders_of(1);
    // Its successor cannot get past that checkpoint.
    job.crash(1).lose_messages(|_, _, it| matches!(it, Message::Payload { .. })).await_incarnation(1, 1);
    for vault in vaults {
        job.run_for(SECOND).damage_copies_on(vault).run_until(|job| job.claims_to_lose() < 2);
        job.run_until(|job| job.claims_to_lose() == 2);
    }
    job.lose_machines_of([0]).await_incarnation(1, 2);
    assert_eq!(job.count("jumps"), 1);
    job.heal().finish().assert_same_as_failure_free();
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
    let mut job = Story::new(leaning(Workload::ring(8, 30_000)));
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
    let scenario = leaning(Workload::of(busy.chain([quiet])));
    let (machines, checkpoint_every) = (scenario.spares + 1, Duration::from_secs(3600));
    let mut job = Story::new(Scenario { machines, checkpoint_every, log_size: 4096, ..scenario });
    job.run_until(|job| job.checkpoints_of(0) >= 5 && job.checkpoints_of(1) >= 5);
    assert_eq!((job.machine_of(2), job.checkpoints_of(2)), (job.machine_of(0), 0));
    job.finish().assert_same_as_failure_free();
}

#[test]
fn every_promise_holds_when_faults_are_aimed_at_jumps() {
    let focus = |seed: u64| Focus {
        jumps: true,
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
        "jumps",
        "certified checkpoints fetched",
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

/// A rank is then called again while it waits for its certificate.
#[test]
fn checkpoints_that_follow_at_once_on_shared_machines_do_not_wait_for_each_other() {
    for (seed, every) in (0..).zip([10, 20, 30, 50].map(Duration::from_millis)) {
        let mut scenario = Scenario { seed, checkpoint_every: every, ..leaning(Workload::ring(10, 3000)) };
        (scenario.machines, scenario.transfer) = (5 + scenario.spares, Duration::from_millis(30));
        let counts = checkpoints(Story::new(scenario).run_for(8 * SECOND), 10);
        assert!(counts.iter().all(|&count| count >= 16), "every {every:?}: {counts:?}");
    }
}
