//! Durability among neighbours, and gathers from peers alone, hold in small jobs. Each deliberate bug is caught.

use regrow_model_check::Explored;
use regrow_model_check::neighbours::*;
use regrow_model_check::peers::{self, Carriers};

#[track_caller]
fn assert_holds(outcome: Result<Explored, String>) {
    let explored = outcome.unwrap();
    println!("{explored:?}");
    assert!(explored.ends > 0);
}

#[track_caller]
fn assert_breaks(outcome: Result<Explored, String>, how: &str) {
    let story = outcome.expect_err("the bug went unnoticed");
    println!("{story}");
    assert!(story.contains(how), "{story}");
}

macro_rules! holds {
    ($($test:ident: $shape:expr;)*) => {$(
        #[test]
        fn $test() {
            assert_holds($shape.search());
        }
    )*};
}

macro_rules! caught {
    ($($test:ident: $shape:expr, $bug:ident, $how:expr;)*) => {$(
        #[test]
        fn $test() {
            assert_breaks($shape.with(Bug::$bug).search(), $how);
        }
    )*};
}

const SHORT_CHAIN: Shape =
    Shape { racks: &[0, 1, 2], homes: &[0, 1, 2], streams: &[(0, 1), (1, 2)], ..CHAIN };
const LACKS: &str = "no longer has";

holds! {
    a_ring_survives_any_two_machines_and_a_crash: RING;
    a_chain_survives_any_machine_and_a_crash: CHAIN;
    a_chain_within_a_rack_survives_its_loss: RACK;
    ranks_may_be_spread_over_survivors: ZIGZAG;
    a_pair_survives_losses_across_two_checkpoints: PAIR;
    drains_archives_and_resumes_cost_no_tolerance: DRAINED_AND_ARCHIVED;
    more_losses_than_are_promised_end_in_a_halt_or_a_recovery: RING_BEYOND_THE_PROMISE;
}

caught! {
    looking_one_hop_less_is_caught: RING, LooksOneHopLess, LACKS;
    ignoring_racks_is_caught: RACK, IgnoresRacks, LACKS;
    trimming_once_stored_is_caught: SHORT_CHAIN, TrimsOnceStored, LACKS;
    starting_from_the_stored_checkpoint_is_caught: CHAIN, StartsFromTheStoredOne, LACKS;
    never_jumping_is_caught: RING, NeverJumps, "cannot finish";
    discarding_the_stored_checkpoint_at_a_restart_is_caught: RING, RestartDiscardsTheStoredOne, LACKS;
    a_repair_that_ignores_short_logs_is_caught: Shape { losses: 3, crashes: 0, ..SHORT_CHAIN }, RepairIgnoresShortLogs, LACKS;
    a_repair_that_ignores_replay_is_caught: RING, RepairIgnoresReplay, LACKS;
    capturing_in_replay_is_caught: PAIR, CapturesInReplay, LACKS;
    repairing_machine_by_machine_is_caught: Shape { losses: 2, crashes: 2, ..SHORT_CHAIN }, RepairsMachineByMachine, LACKS;
    dropping_a_crashed_ranks_log_is_caught: Shape { crashes: 3, losses: 0, ..SHORT_CHAIN }, CrashDropsTheLog, LACKS;
    draining_a_rank_that_leans_is_caught: Shape { drains: 1, ..SHORT_CHAIN }, DrainsALeaningRank, LACKS;
}

#[test]
fn larger_jobs_survive_random_walks() {
    WALKED.iter().for_each(|(_, shape)| assert_holds(shape.walk(30)));
}

const CARRIERS: Carriers = Carriers { machines: 5, k: 3, sends: 3, bug: None };

#[test]
fn the_peers_and_loggers_of_unswept_ranks_have_every_carried_receipt() {
    assert_holds(CARRIERS.search());
}

#[test]
fn a_gather_that_asks_any_fewer_is_caught() {
    use peers::Bug::*;
    for bug in [AsksOnlyItsOwnPeers, SkipsLoggers, CarriesBeforeNaming, ForgetsPeersBeforeSweep] {
        assert_breaks(Carriers { bug: Some(bug), ..CARRIERS }.search(), "did not find");
    }
}
