//! This machine is drained, and rank 0 has to leave it.

use crate::hosting::*;
use crate::lone::*;
use regrow_protocol::machine::{Exit, RankEvent};
use regrow_protocol::message::Message;
use regrow_protocol::rank::Report;
use regrow_protocol::receipt::{Outcome, Receipt};
use regrow_protocol::roster::{Drain, Proposal};
use std::sync::Arc;

const ORDER: u64 = 5;

fn drain(lone: &mut Lone) {
    lone.decide(|roster| {
        Arc::make_mut(&mut roster.orders).drains.insert(ME, Drain::Preparing(ORDER));
    });
}

fn movable(set: u64) -> Proposal {
    Proposal::Movable { incarnation_id: incarnation_id(0), order: ORDER, set }
}

/// It waits at checkpoint 1, and has said once that it may be moved.
fn ready() -> Lone {
    let mut lone = running(config());
    drain(&mut lone);
    assert!(lone.wait(SECOND).contains(&Act::RequestCapture(0)));
    capture(&mut lone, 0);
    assert_eq!(proposed(&lone.wait(SECOND)), []);
    store(&mut lone, 1);
    assert_eq!(proposed(&lone.wait(SECOND)), [movable(2)]);
    lone
}

#[test]
fn with_a_new_set_it_is_movable_only_once_that_has_its_checkpoint() {
    let mut lone = ready();
    lone.place(0, &[set(2, 0, &[ME, B, C]), set(20, 0, &[ME, B, D])]);
    assert_eq!(proposed(&lone.wait(SECOND)), []);
    store(&mut lone, 1);
    assert_eq!(proposed(&lone.wait(SECOND)), [movable(20)]);
}

#[test]
fn a_moving_rank_captures_again_if_the_vaults_lose_the_checkpoint_at_which_it_waits() {
    let mut lone = ready();
    for vault in [ME, B, C] {
        lone.hear(vault, Message::Holding { recount: 0, writer: writer(&lone), copies: Vec::new() }, &[]);
    }
    assert!(lone.wait(SECOND).contains(&Act::RequestCapture(0)));
}

#[test]
fn having_said_that_it_is_movable_it_stays_put_until_the_drain_is_called_off() {
    let mut lone = ready();
    lone.rank(0, RankEvent::Effect);
    assert!(matches!(proposed(&lone.wait(60 * SECOND))[..], [Proposal::Immovable { .. }]));
    assert!(lone.machine.is_congested(0));
    lone.decide(|roster| Arc::make_mut(&mut roster.orders).drains.clear());
    assert!(save(&mut lone).iter().any(|act| matches!(act, Act::PermitEffect(..))));
}

#[test]
fn a_rank_that_could_not_be_restored_elsewhere_refuses_and_runs_on() {
    let mut lone = running(config());
    drain(&mut lone);
    lone.wait(SECOND);
    lone.rank(0, RankEvent::Judged(regrow_protocol::machine::Verdict::Rooted("has a socket open".into())));
    let reason = "could not be restored elsewhere, because it has a socket open".into();
    assert_eq!(
        proposed(&capture(&mut lone, 0)),
        [Proposal::Immovable { incarnation_id: incarnation_id(0), order: ORDER, reason }]
    );
    store(&mut lone, 1);
    assert!(!lone.wait(SECOND).contains(&Act::RequestCapture(0)));
    assert!(!lone.machine.is_congested(0));
}

#[test]
fn a_rank_that_has_exited_moves_with_its_last_checkpoint() {
    let mut lone = running(config());
    lone.rank(0, RankEvent::Exited(Exit::Orderly(0)));
    drain(&mut lone);
    lone.wait(SECOND);
    store(&mut lone, 1);
    assert_eq!(proposed(&lone.wait(SECOND)), [movable(2)]);
}

#[test]
fn the_capture_for_an_archive_is_not_taken_for_the_last_before_a_move() {
    let mut lone = running(config());
    drain(&mut lone);
    cut(&mut lone);
    assert!(!lone.machine.is_congested(0));
}

/// A partner may need the rest of its replay to get a lease, and can be captured only after that.
#[test]
fn a_rank_in_replay_is_not_held_for_a_move_however_long_that_takes() {
    let mut lone = restarted(config(), &[Receipt::Decided { call: 9 << 16, outcome: Outcome::All }]);
    save(&mut lone);
    drain(&mut lone);
    assert!(!lone.wait(90 * SECOND).contains(&Act::RequestCapture(0)));
    lone.rank(0, RankEvent::Report(Report::CaughtUp));
    assert!(lone.wait(SECOND).contains(&Act::RequestCapture(0)));
}
