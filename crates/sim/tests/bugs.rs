//! Each checker fires: for every deliberate bug, some seed breaks the very promise that it should.

use clap::ValueEnum;
use regrow_protocol::rank::Pattern;
use regrow_sim::workload::{Op, Workload};
use regrow_sim::{Bug, Cut, Fault, Focus, Promise, Scenario, Sim, Trigger};
use std::collections::BTreeSet;
use std::time::Duration;

/// Only the fence tells a source that has never sent to a rank, and has a stale roster, of its successor.
fn zombie_with_a_late_source(seed: u64) -> Scenario {
    let receive = [Op::Post(Pattern { source: None, context: 0, tag: None }), Op::Wait];
    let late = Op::Compute(Duration::from_millis(300));
    let waiter = [&[Op::Expect(1, 0)][..], &receive, &[Op::send(1, 0, 8)]].concat();
    let source = [&[late, Op::send(0, 0, 8)][..], &receive].concat();
    Scenario {
        seed,
        stale_rosters: 50,
        failure_timeout: Duration::from_millis(50),
        faults: vec![(Trigger::After(Duration::from_millis(100)), Fault::CutOff(Cut::Control))],
        ..Scenario::calm(Workload::of([waiter, source]), 2)
    }
}

fn assert_caught(bug: Bug) {
    let draw = |seed| match bug {
        Bug::SkipFence => zombie_with_a_late_source(seed),
        Bug::NeverPassOn => Scenario::draw_with(seed, Focus { forecasts: true, ..Focus::default() }),
        _ => Scenario::draw(seed),
    };
    let is_caught = |seed| {
        let outcome = Sim::new(Scenario { bug: Some(bug), ..draw(seed) }).run();
        outcome.violation.is_some_and(|violation| violation.promise == bug.breaks())
    };
    assert!((0..20_000).any(is_caught), "{bug:?} never broke {:?}", bug.breaks());
}

#[test]
fn the_fence_keeps_a_late_source_from_a_zombie() {
    (0..2000).for_each(|seed| assert_eq!(Sim::new(zombie_with_a_late_source(seed)).run().violation, None));
}

macro_rules! caught {
    ($($test:ident: $bug:ident,)*) => {
        $(
            #[test]
            fn $test() {
                assert_caught(Bug::$bug);
            }
        )*

        #[test]
        fn every_bug_is_tried_and_every_promise_has_one() {
            assert_eq!([$(Bug::$bug),*], Bug::value_variants());
            let broken: BTreeSet<Promise> = Bug::value_variants().iter().map(|bug| bug.breaks()).collect();
            assert!(broken.iter().eq(Promise::value_variants()));
        }
    };
}

caught! {
    releasing_early_is_caught: ReleaseEarly,
    skipping_the_seal_is_caught: SkipSeal,
    a_wiped_replica_that_answers_nothing_is_caught: WipedReplica,
    trimming_early_is_caught: TrimEarly,
    leaving_the_tail_out_is_caught: LeaveTailOut,
    trusting_an_uncommitted_checkpoint_is_caught: TrustProvisional,
    forgetting_a_commit_is_caught: ForgetCommit,
    committing_early_is_caught: CommitEarly,
    falling_back_with_short_tails_is_caught: FallBackWithShortTails,
    ignoring_receipts_is_caught: IgnoreReceipts,
    forgetting_missed_polls_is_caught: ForgetMisses,
    hiding_divergence_is_caught: HideDivergence,
    restarting_a_survivor_is_caught: RestartNeighbour,
    a_needless_halt_is_caught: CryWolf,
    a_hang_is_caught: NeverRewind,
    repeated_output_is_caught: PrintRepeats,
    ignoring_windows_is_caught: IgnoreWindows,
    hoarding_checkpoints_is_caught: HoardCheckpoints,
    overlapping_leases_are_caught: LongLease,
    redundancy_that_never_returns_is_caught: NeverSettle,
    sending_before_a_forecast_is_saved_is_caught: IgnoreForeseen,
    a_verdict_without_asking_is_caught: VerdictUnasked,
    a_verdict_without_a_fence_is_caught: SkipFence,
    a_cycle_that_is_never_found_is_caught: NeverPassOn,
}
