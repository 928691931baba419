//! Every property holds in each small scenario, and each deliberate bug breaks the one that it should.

use regrow_model_check::catalogue::*;
use regrow_model_check::{Bug, Property};

macro_rules! holds {
    ($($test:ident: $scenario:expr;)*) => {$(
        #[test]
        fn $test() {
            assert!($scenario.check().unwrap().recoveries > 0);
        }
    )*};
}

macro_rules! caught {
    ($($test:ident: $scenario:expr, $bug:ident breaks $property:ident;)*) => {$(
        #[test]
        fn $test() {
            let found = $scenario.with(Bug::$bug).check().expect_err("the bug went unnoticed");
            assert_eq!(found.broken, Property::$property, "{found:?}");
        }
    )*};
}

holds! {
    a_zombie_saves_nothing_that_its_successor_lacks: ZOMBIE;
    two_recoveries_agree: TWO_RECOVERIES;
    three_recoveries_agree: THREE_RECOVERIES;
    a_zombie_makes_nothing_durable_that_its_successor_lacks: ZOMBIE_CHECKPOINT;
    a_checkpoint_on_too_few_vaults_may_come_and_go: STRAY_CHECKPOINT;
    receipts_are_trimmed_only_behind_a_durable_checkpoint: TRIMMED_RECEIPTS;
    a_damaged_copy_is_passed_over: DAMAGE;
    a_damaged_last_copy_never_leads_to_an_older_state: DAMAGE_AND_LOSS;
    a_settled_set_has_everything: NEW_SET;
    a_stale_roster_retires_nothing_that_counts: STALE_ROSTERS;
    a_lost_receiver_finds_its_payloads: RECEIVER_LOST;
    a_lost_sender_repeats_its_stream: SENDER_LOST;
    a_senders_checkpoint_feeds_a_receiver_lost_with_it: BOTH_LOST;
    sender_and_receiver_may_be_lost_while_trimming: BOTH_LOST_WHILE_TRIMMING;
    three_replicas_survive_two_losses: THREE_REPLICAS;
    a_receiver_is_brought_back_with_what_its_sender_left_out: LEANING;
    a_rank_may_fall_back_while_its_notice_is_on_the_way: IMPATIENT_LEANING;
    a_sender_may_lean_on_a_receivers_successor: HEAVY_LEANING;
    checkpoints_may_depend_on_each_other: CYCLE;
    a_zombie_makes_no_shares_durable_that_its_successor_lacks: ZOMBIE_SHARES;
    too_few_shares_may_come_and_go: STRAY_SHARES;
    a_stale_share_does_no_harm: STALE_SHARES;
    a_slow_share_may_come_after_all: SLOW_SHARES;
    a_damaged_share_is_passed_over: DAMAGED_SHARE;
    too_few_intact_shares_never_lead_to_an_older_state: DAMAGED_SHARE_AND_LOSS;
    a_set_that_is_too_small_for_its_shares_settles_on_whole_copies: SHARES_MADE_WHOLE;
    a_settled_set_has_every_share: SHARE_REBUILT;
    a_whole_copy_stands_in_for_one_share: SHARES_AND_WHOLE_COPY;
    any_forecast_may_be_lost_or_lose_its_correction: FORECAST_LOST;
    a_zombie_ships_nothing_by_forecast_that_its_successor_does_not_retrace: FORECAST_ZOMBIE;
    forecasts_never_wait_for_each_other_for_ever: FORECAST_CYCLE;
    a_false_forecast_may_close_a_cycle_of_waits: FORECAST_FALSE_CYCLE;
    a_named_receive_gets_the_same_message_whatever_came_before_it: FORECAST_OVERTAKEN;
    a_poll_may_be_foreseen_or_lose_its_correction: FORECAST_POLLS;
    a_probe_finds_the_same_message_again: FORECAST_PROBE;
    a_one_sided_message_is_served_in_the_same_wait_again: SERVED;
    a_zombie_lets_out_nothing_that_it_alone_has_served: SERVED_BY_ZOMBIE;
    an_origin_may_be_lost_with_its_target: SERVED_AND_BOTH_LOST;
    a_lane_may_be_closed_or_lose_pieces_at_any_moment: LANE;
    a_zombies_lane_brings_nothing_that_its_successor_is_not_told_of: LANE_SENDER_LOST;
    a_lost_receiver_finds_what_came_on_a_lane: LANE_RECEIVER_LOST;
    a_restarted_sender_may_have_a_lane_again: LANE_REOPENED;
    a_restarted_receiver_may_have_a_lane_again: LANE_RECEIVER_REOPENED;
    checkpoints_hold_what_went_on_a_lane: LANE_BOTH_LOST;
    the_fence_counts_what_was_claimed_for_a_lane: LANE_FENCE;
    a_lane_waits_for_the_forecast_that_was_relied_on: LANE_FORECAST;
    a_carried_reading_outlives_its_machine: CARRIED;
    a_zombies_reading_is_gathered_or_refused: CARRIED_ZOMBIE;
    a_reading_is_gathered_from_a_peer_that_is_no_logger: CARRIED_TO_A_PEER;
    a_sweep_frees_no_reading_that_is_unsaved: CARRIED_SWEPT;
    a_holder_that_crashes_leaves_its_ring_to_its_daemon: CARRIED_ON;
    a_zombies_ask_is_gathered_or_unanswered: ASKED;
    a_forecast_may_be_lost_with_the_receipt_of_a_first_message: FORECAST_LOST.noting_receivers();
    a_zombie_may_forecast_while_its_first_message_is_held: FORECAST_ZOMBIE.noting_receivers();
    ranks_that_know_their_receivers_never_wait_for_each_other_for_ever: FORECAST_CYCLE.noting_receivers();
    a_reading_before_a_first_message_outlives_its_machine: CARRIED.noting_receivers();
}

caught! {
    releasing_early_is_caught: ZOMBIE, ReleaseEarly breaks SavedIsKept;
    skipping_the_seal_at_loggers_is_caught: ZOMBIE, SkipTheSeal breaks SavedIsKept;
    skipping_the_seal_at_vaults_is_caught: ZOMBIE_CHECKPOINT.calm(1), SkipTheSeal breaks DurableIsKept;
    reading_too_few_is_caught: ZOMBIE, ReadTooFew breaks SavedIsKept;
    trusting_a_partial_copy_is_caught: TWO_RECOVERIES, TrustPartialCopy breaks SavedIsKept;
    calling_a_checkpoint_durable_early_is_caught: ZOMBIE_CHECKPOINT, DurableEarly breaks DurableIsKept;
    trusting_what_recovery_found_is_caught: STRAY_CHECKPOINT, TrustWhatWasFound breaks DurableIsKept;
    hiding_damage_is_caught: DAMAGE_AND_LOSS, HideDamage breaks DurableIsKept;
    counting_a_share_as_a_whole_copy_is_caught: ZOMBIE_SHARES, CountShareAsWhole breaks DurableIsKept;
    overlooking_a_share_is_caught: ZOMBIE_SHARES.may_halt(), OverlookShare breaks DurableIsKept;
    hiding_a_damaged_share_is_caught: DAMAGED_SHARE_AND_LOSS, HideDamage breaks DurableIsKept;
    skipping_the_seal_on_shares_is_caught: ZOMBIE_SHARES, SkipTheSeal breaks DurableIsKept;
    a_share_that_is_never_rebuilt_is_caught: SHARE_REBUILT, NeverRebuild breaks RecoveryIsPossible;
    settling_before_a_share_is_rebuilt_is_caught: SHARE_REBUILT, SettleEarly breaks RecoveryIsPossible;
    skipping_the_sync_is_caught: TRIMMED_RECEIPTS, SkipTheSync breaks RecoveryIsPossible;
    settling_before_receipts_are_copied_is_caught: STALE_ROSTERS, SettleEarly breaks SavedIsKept;
    settling_before_a_checkpoint_is_copied_is_caught: NEW_SET, SettleEarly breaks RecoveryIsPossible;
    retiring_on_a_stale_roster_is_caught: STALE_ROSTERS, RetireOnStaleRoster breaks SavedIsKept;
    trimming_early_is_caught: RECEIVER_LOST.calm(0), TrimEarly breaks FreedIsNotNeeded;
    leaving_the_tail_out_is_caught: BOTH_LOST, LeaveTheTailOut breaks FreedIsNotNeeded;
    trusting_an_uncertified_checkpoint_is_caught: LEANING, TrustProvisional breaks FreedIsNotNeeded;
    forgetting_a_certificate_is_caught: LEANING, ForgetCertificate breaks DurableIsKept;
    certifying_early_is_caught: LEANING, CertifyEarly breaks FreedIsNotNeeded;
    falling_back_with_short_tails_is_caught: LARGE_IMPATIENT_LEANING, FallBackWithShortTails breaks FreedIsNotNeeded;
    sending_before_a_forecast_is_saved_is_caught: FORECAST_LOST.may_halt(), IgnoreForeseen breaks NewGroundIsNew;
    a_verdict_on_what_has_been_sent_is_caught: FORECAST_LOST.may_halt(), OverlookSent breaks NewGroundIsNew;
    a_verdict_from_a_retracing_source_is_caught: FORECAST_CYCLE.may_halt(), AnswerDuringReplay breaks NewGroundIsNew;
    a_cycle_that_is_never_found_is_caught: FORECAST_FALSE_CYCLE, NeverPassOn breaks RecoveryIsPossible;
    serving_without_a_receipt_is_caught: SERVED.may_halt(), ServeUnrecorded breaks StreamsAgree;
    sending_before_saving_is_caught: SENDER_LOST.may_halt(), SendUnsaved breaks StreamsAgree;
    shipping_without_clearance_is_caught: LANE_SENDER_LOST.may_halt(), ShipUncleared breaks StreamsAgree;
    shipping_on_a_lane_before_a_forecast_is_saved_is_caught: LANE_FORECAST.may_halt(), ShipBeforeForecastIsSaved breaks NewGroundIsNew;
    an_inlet_that_is_left_open_is_caught: LANE_SENDER_LOST, LeaveInletOpen breaks SuccessorIsToldAll;
    overlooking_the_last_commit_is_caught: LANE_SENDER_LOST, ForgetLastCommit breaks SuccessorIsToldAll;
    an_outlet_that_is_left_open_is_caught: LANE_FENCE.may_halt(), LeaveOutletOpen breaks NewGroundIsNew;
    a_fence_that_ignores_claims_is_caught: LANE_FENCE.may_halt(), IgnoreClaims breaks NewGroundIsNew;
    a_fence_that_counts_only_what_has_left_is_caught: LANE_FENCE.may_halt(), CountOnlyShipped breaks NewGroundIsNew;
    recovering_without_a_gather_is_caught: CARRIED.may_halt(), GatherNothing breaks StreamsAgree;
    a_gather_that_asks_no_peers_is_caught: CARRIED_TO_A_PEER.may_halt(), GatherSkipsPeers breaks StreamsAgree;
    freeing_a_reading_before_a_sweep_is_caught: CARRIED.may_halt(), FreeBeforeSweep breaks StreamsAgree;
    counting_too_few_holders_is_caught: LARGE_CARRIED_BY_THREE.may_halt(), CountTooFewHolders breaks StreamsAgree;
    logging_without_the_carried_receipts_is_caught: LARGE_CARRIED_AND_LOGGED.may_halt(), LogWithoutCarried breaks StreamsAgree;
    answering_a_zombies_ask_after_a_gather_is_caught: ASKED.may_halt(), AnswerAfterSeal breaks StreamsAgree;
}

#[test]
fn passing_a_question_on_without_a_fence_is_caught() {
    // The first and third ranks forecast rightly, and the second a message that the third never sends.
    let circle = LARGE_FORECAST_CIRCLE.may_halt().with(Bug::SkipTheFence).guess(13);
    assert_eq!(circle.search().expect_err("the bug went unnoticed").broken, Property::NewGroundIsNew);
}
