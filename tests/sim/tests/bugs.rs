//! Each checker fires: for every deliberate bug, some seed breaks the very promise that it should.

use clap::ValueEnum;
use regrow_sim::{Bug, Focus, Promise, Scenario, Sim};
use std::collections::BTreeSet;

fn assert_caught(bug: Bug) {
    let archives = [Promise::OneCut, Promise::CutsAreBrief].contains(&bug.breaks());
    let focus = Focus {
        forecasts: bug == Bug::NeverPassOn,
        readings: bug >= Bug::PassNothingOn,
        archives,
        shares: (Bug::CountShareAsWhole..Bug::PassNothingOn).contains(&bug),
        diverging: bug.breaks() == Promise::ComparedFirst,
        jumps: [Bug::NeverJump, Bug::DropLogAtCrash].contains(&bug),
        races: bug == Bug::TrustJoin,
        one_sided: [Bug::ServeUnrecorded, Bug::ServeInOtherOrder].contains(&bug),
        ..Focus::default()
    };
    let is_caught = |seed| {
        let outcome = Sim::new(Scenario { bug: Some(bug), ..Scenario::draw_with(seed, focus) }).run();
        outcome.violation.is_some_and(|violation| violation.promise == bug.breaks())
    };
    let first = (0..20_000).find(|&seed| is_caught(seed));
    println!("{bug:?} was caught at seed {first:?}");
    assert!(first.is_some(), "{bug:?} never broke {:?}", bug.breaks());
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
            // The last few take more luck than seeds have, and have stories in carrying.rs, lanes.rs, forecasts.rs, shares.rs and rebalancing.rs.
            assert_eq!([$(Bug::$bug),*, Bug::CarryMisses, Bug::RepairWithoutSweep, Bug::CarryBeforeNaming, Bug::GatherForOwnOnly, Bug::IgnoreChassis, Bug::AskLostLoggers, Bug::FenceIgnoresClaims, Bug::SkipFence, Bug::UnderstateLostShares, Bug::HideDivergence, Bug::MoveUnasked, Bug::UnderstateEnd], Bug::value_variants());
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
    trusting_an_uncertified_checkpoint_is_caught: TrustProvisional,
    forgetting_a_certificate_is_caught: ForgetCertificate,
    certifying_a_hop_early_is_caught: CertifyEarly,
    ignoring_chains_within_a_rack_is_caught: IgnoreChainsInRack,
    a_rank_that_never_jumps_is_caught: NeverJump,
    dropping_a_crashed_ranks_log_is_caught: DropLogAtCrash,
    falling_back_with_short_tails_is_caught: FallBackWithShortTails,
    ignoring_receipts_is_caught: IgnoreReceipts,
    forgetting_missed_polls_is_caught: ForgetMisses,
    restarting_a_survivor_is_caught: RestartNeighbour,
    a_needless_halt_is_caught: CryWolf,
    a_hang_is_caught: NeverRewind,
    repeated_output_is_caught: PrintRepeats,
    an_unchecked_join_of_stdout_is_caught: TrustJoin,
    ignoring_windows_is_caught: IgnoreWindows,
    hoarding_checkpoints_is_caught: HoardCheckpoints,
    overlapping_leases_are_caught: LongLease,
    redundancy_that_never_returns_is_caught: NeverSettle,
    a_lost_copy_that_is_never_noticed_is_caught: NeverScrub,
    sending_before_a_forecast_is_saved_is_caught: IgnoreForeseen,
    a_verdict_without_asking_is_caught: VerdictUnasked,
    sending_new_bytes_before_replay_is_compared_is_caught: WithholdNothing,
    a_cycle_that_is_never_found_is_caught: NeverPassOn,
    letting_ranks_past_a_cut_early_is_caught: CutEarly,
    isolating_a_rank_that_runs_a_child_is_caught: IsolateChild,
    holding_the_others_for_a_laggard_is_caught: HoldForLaggard,
    shipping_without_a_clearance_is_caught: ShipUncleared,
    an_inlet_that_outlives_its_sender_is_caught: InletStaysOpen,
    committing_at_a_closed_inlet_is_caught: CommitAfterClose,
    an_inlet_that_loses_the_digest_is_caught: InletLosesDigest,
    a_lane_that_crosses_a_cut_is_caught: CaptureIsNoHold,
    counting_a_share_as_a_whole_copy_is_caught: CountShareAsWhole,
    counting_one_share_twice_is_caught: CountTwinShares,
    a_recovery_that_overlooks_a_share_is_caught: OverlookShare,
    a_recovery_that_insists_on_stray_shares_is_caught: InsistOnStrayShares,
    a_share_that_is_never_rebuilt_is_caught: NeverRebuild,
    shares_that_stay_in_too_small_a_set_are_caught: NeverMakeWhole,
    carrying_only_a_ranks_own_receipts_is_caught: PassNothingOn,
    carrying_nothing_within_a_machine_is_caught: CarryNothingWithinMachine,
    counting_too_few_holders_is_caught: CountTooFewHolders,
    counting_holders_of_one_rack_is_caught: IgnoreRacks,
    using_a_predecessors_shared_mark_is_caught: UsePredecessorsMark,
    taking_a_payload_after_a_lost_frame_is_caught: TakeAfterLostFrame,
    logging_without_the_carried_receipts_is_caught: LogWithoutCarried,
    passing_on_a_ring_without_its_ranks_receipts_is_caught: LeaveOwnOut,
    printing_before_carried_receipts_are_safe_is_caught: PrintUnsafe,
    resending_before_carried_receipts_are_safe_is_caught: ResendUnsafe,
    dropping_a_crashed_ranks_ring_is_caught: DropRingAtCrash,
    taking_from_a_zombie_after_a_gather_is_caught: TakeAfterGather,
    handing_over_only_the_wanted_receipts_is_caught: HandOverWantedOnly,
    gathering_from_too_few_machines_is_caught: GatherFromTooFew,
    a_gather_that_asks_no_peers_is_caught: GatherSkipsPeers,
    keeping_a_gathers_answers_after_a_loss_is_caught: KeepOldAnswers,
    sending_before_an_inheritance_is_saved_again_is_caught: TrustGathered,
    freeing_carried_receipts_before_a_sweep_is_caught: FreeBeforeSweep,
    shipping_without_a_frame_that_is_too_long_is_caught: ShipPastBound,
    taking_a_payload_with_a_full_ring_is_caught: TakeWithFullRing,
    an_ask_that_lacks_what_the_rank_was_passed_is_caught: AskForOwnOnly,
    clearing_a_send_at_the_first_answer_is_caught: OneAnswerForAll,
    an_ask_that_crosses_a_cut_is_caught: AskAcrossCapture,
    answering_a_zombies_asks_after_a_gather_is_caught: AnswerAfterSeal,
    a_gather_that_overlooks_logger_lanes_is_caught: ForgetAsks,
    sending_before_a_choice_among_requests_is_saved_is_caught: CarryChoices,
    serving_without_a_receipt_is_caught: ServeUnrecorded,
    a_receipt_that_misstates_the_order_of_serving_is_caught: ServeInOtherOrder,
}
