//! Bugs in the protocol that seeds have found, retold as stories. journal/simulator.md has the list.

use regrow_protocol::Destination;
use regrow_protocol::machine::Exit;
use regrow_protocol::message::Message;
use regrow_protocol::rank::Pattern;
use regrow_sim::workload::{Op, Workload};
use regrow_sim::{Scenario, Sim, Story, Weather};
use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

const HOUR: Duration = Duration::from_secs(3600);

fn from(source: u32) -> Pattern {
    Pattern { source: Some(source), context: 0, tag: None }
}

#[test]
fn a_miss_that_both_the_rank_and_its_daemon_recorded_does_not_prolong_replay() {
    let ops = [Op::Glance(from(1)), Op::Print(Destination::Stdout), Op::send(1, 0, 8), Op::Compute(HOUR)];
    let workload = Workload::of([ops.into(), vec![Op::Post(from(0)), Op::Wait]]);
    let mut job = Story::new(Scenario::calm(workload, 2));
    job.run_for(Duration::from_secs(1)).crash(0).await_incarnation(0, 1);
    job.run_until(|job| !job.placement(0).recovering);
}

#[test]
fn a_replay_that_sends_too_little_halts_rather_than_hangs() {
    let asker = [Op::Diverge, Op::send(1, 0, 8), Op::Compute(Duration::from_secs(1)), Op::send(1, 0, 8)];
    let asker = [&asker[..], &[Op::Post(from(1)), Op::Wait]].concat();
    let answerer = vec![Op::Post(from(0)), Op::Wait, Op::Post(from(0)), Op::Wait, Op::send(0, 0, 8)];
    // Whether the replay is longer, shorter or only different depends on the seed.
    for seed in 0..16 {
        let calm = Scenario::calm(Workload::of([asker.clone(), answerer.clone()]), 2);
        let mut job = Story::new(Scenario { seed, ..calm });
        job.run_for(Duration::from_millis(500)).crash(0).finish().assert_reported(70, "diverged");
    }
}

#[test]
fn a_deserted_job_ends_with_the_code_of_the_rank_that_failed() {
    let workload = Workload::of([vec![Op::Exit(Exit::Early(3))], vec![Op::Post(from(0)), Op::Wait]]);
    // Consensus is so slow that a later proposal is often decided first.
    for seed in 0..64 {
        let calm = Scenario::calm(workload.clone(), 2);
        let outcome = Sim::new(Scenario { seed, deliberation: Duration::from_secs(10), ..calm }).run();
        let end = outcome.end.expect("it ends");
        assert_eq!((outcome.violation, end.code), (None, 3));
        assert!(end.report.contains("without calling MPI_Finalize"), "{}", end.report);
    }
}

#[test]
fn loggers_free_the_receipts_of_a_rank_that_writes_no_more() {
    let mut workload = Workload::of([vec![Op::Clock { coarse: false }; 2000], vec![]]);
    workload.linger(1);
    let mut scenario = Scenario { transfer: Duration::from_millis(500), ..Scenario::calm(workload, 2) };
    scenario.limits.receipts_per_checkpoint = 64;
    let outcome = Sim::new(scenario).run();
    assert_eq!((outcome.violation, outcome.tally.get("jobs seen at rest")), (None, Some(&1)));
}

#[test]
fn a_rank_whose_checkpoint_does_not_become_durable_cannot_fill_its_loggers() {
    let step = [Op::Clock { coarse: false }, Op::Compute(Duration::from_millis(1))];
    let mut scenario = Scenario::calm(Workload::of([step.into_iter().cycle().take(2000).collect()]), 3);
    scenario.limits.receipts_per_checkpoint = 1000;
    let mut job = Story::new(scenario);
    let most = Rc::new(Cell::new(0));
    let seen = most.clone();
    job.lose_messages(move |_, _, message| {
        if let Message::Receipts { span, at, .. } = *message {
            seen.set(seen.get().max(at - span.base));
        }
        matches!(message, Message::Holding { .. })
    });
    job.run_for(Duration::from_secs(10));
    assert!((1000..3000).contains(&most.get()), "the loggers were sent {most:?} bytes");
    job.heal().finish();
}

#[test]
fn receipts_that_overtake_each_other_raise_no_storm() {
    let workload = Workload::of([vec![Op::Clock { coarse: false }; 500]]);
    let weather = Weather { overtaken: 40, repeated: 20, ..Weather::default() };
    let mut scenario = Scenario { weather, ..Scenario::calm(workload, 3) };
    scenario.limits.batch = 8;
    let outcome = Sim::new(scenario).run();
    assert_eq!(outcome.violation, None);
    assert!(outcome.events < 2_000_000, "a thousand batches took {} events", outcome.events);
}

#[test]
fn long_receipts_are_read_to_their_end_over_a_link_that_keeps_falling_silent() {
    let ops = [vec![Op::Clock { coarse: false }; 60], vec![Op::Compute(HOUR)]].concat();
    let mut scenario = Scenario::calm(Workload::of([ops]), 2);
    (scenario.limits.batch, scenario.checkpoint_every) = (8, HOUR);
    let mut job = Story::new(scenario);
    let excerpts = Cell::new(0);
    job.run_for(Duration::from_secs(1)).lose_messages(move |_, _, message| {
        matches!(message, Message::Excerpt { .. }) && excerpts.replace(excerpts.get() + 1) % 16 >= 8
    });
    job.lose_machines_of([0]).await_incarnation(0, 1).run_until(|job| !job.placement(0).recovering);
}
