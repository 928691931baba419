//! What a rank says of its capture, and what its senders are told of that.

use crate::hosting::*;
use crate::lone::*;
use regrow_protocol::machine::{Config, Exit, RankEvent};
use regrow_protocol::rank::Capture;
use regrow_protocol::roster::Proposal;
use regrow_protocol::{Mark, Rank};

fn assert_disowned(acts: &[Act]) {
    assert!(!acts.iter().any(|act| matches!(act, Act::Pin(..))), "{acts:?}");
    assert!(matches!(proposed(acts)[..], [Proposal::Crashed { signal: 11, .. }]), "{acts:?}");
}

#[test]
fn a_capture_that_claims_what_the_rank_never_had_counts_as_a_crash() {
    let claim = |taken: &[(Rank, Mark)], unreplayed, deliveries| Capture {
        taken: taken.to_vec(),
        unreplayed,
        deliveries,
    };
    let too_much = claim(&[(1, mark(11))], 0, 0);
    for capture in [too_much, claim(&[(7, mark(1))], 0, 0), claim(&[], 1, 0), claim(&[], 0, 1)] {
        let mut lone = running(config());
        receive(&mut lone, 10);
        assert_disowned(&lone.rank(0, RankEvent::Captured { capture, image_len: 1000 }));
    }
}

#[test]
fn a_capture_that_could_not_be_stored_now_counts_as_a_crash() {
    assert_disowned(&capture(&mut running(Config { protected: false, ..config() }), 0));

    let mut checkpoint_replicator = running(config());
    capture(&mut checkpoint_replicator, 0);
    assert_disowned(&capture(&mut checkpoint_replicator, 0));

    let mut exited = running(config());
    exited.rank(0, RankEvent::Exited(Exit::Orderly(0)));
    assert_disowned(&capture(&mut exited, 0));

    let mut yet_to_be_archived = running(config());
    cut(&mut yet_to_be_archived);
    store(&mut yet_to_be_archived, 1);
    assert_disowned(&capture(&mut yet_to_be_archived, 0));
}

#[test]
fn a_checkpoint_that_does_not_end_a_fence_waits_for_a_receipt_of_it_that_a_successor_would_get() {
    let mut lone = running(config());
    lone.rank(0, RankEvent::WantsCheckpoint);
    lone.rank(0, RankEvent::StillFenced);
    let acts = capture(&mut lone, 0);
    let unsaved = lone.machine.unsaved(0).unwrap();
    assert!(acts.iter().any(|act| matches!(act, Act::Pin(_, manifest) if manifest.receipts < unsaved.end)));
    let deposits = |acts: &[Act]| acts.iter().any(|act| matches!(act, Act::Deposit(..)));
    assert!(!deposits(&acts) && deposits(&save(&mut lone)));
}
