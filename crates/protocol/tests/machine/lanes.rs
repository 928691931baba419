//! When rank 0 may have lanes to and from rank 1, and what closes them.

use crate::hosting::*;
use crate::lone::*;
use regrow_protocol::machine::{Exit, RankEvent};
use regrow_protocol::message::{Ack, Message, Pressure, StreamStatus};
use regrow_protocol::rank::Report;
use regrow_protocol::roster::Phase;
use regrow_protocol::{Destination, Incarnation, IncarnationId, ORIGIN};

fn neighbour(incarnation: Incarnation) -> IncarnationId {
    IncarnationId { rank: 1, incarnation }
}

/// Whether rank 0 gets an outlet to this incarnation of rank 1, and an inlet from it.
fn open(lone: &mut Lone, incarnation: Incarnation) -> [bool; 2] {
    let (own, other, mut opened) = (writer(lone).incarnation_id, neighbour(incarnation), [false; 2]);
    lone.step(|machine, now, world| {
        opened = [
            machine.open_outlet(own, other, now, world).is_some(),
            machine.open_inlet(other, own, now, world),
        ];
    });
    opened
}

/// Whether the outlet was closed, and the inlet.
fn closes(acts: &[Act]) -> [bool; 2] {
    [Act::CloseOutlet(1), Act::CloseInlet(1)].map(|close| acts.contains(&close))
}

/// This incarnation of rank 1 says that it has `received` bytes.
fn answer(lone: &mut Lone, incarnation: Incarnation, received: usize) -> Vec<Act> {
    let Message::Ack(ack) = ack(writer(lone).incarnation_id, NEIGHBOUR, received, 0) else { unreachable!() };
    lone.hear(B, Message::Ack(Ack { incarnation, ..ack }), &[])
}

/// This incarnation of rank 1 makes its own stream known.
fn greet(lone: &mut Lone, incarnation: Incarnation) -> Vec<Act> {
    let status = StreamStatus { from: neighbour(incarnation), ..stream_status(0, Pressure::None) };
    lone.hear(B, Message::StreamStatus(status), &[])
}

fn with_lanes() -> Lone {
    let mut lone = running(config());
    append(&mut lone, NEIGHBOUR, 10);
    assert_eq!(open(&mut lone, 0), [false; 2], "rank 1 has not been heard from");
    answer(&mut lone, 0, 0);
    greet(&mut lone, 0);
    assert_eq!([open(&mut lone, 0), open(&mut lone, 0)], [[true; 2], [false; 2]]);
    lone
}

fn replace_neighbour(lone: &mut Lone) -> Vec<Act> {
    lone.place(1, &[set(3, 0, &[B, C, D]), set(20, 1, &[B, C, D])])
}

#[test]
fn a_rank_that_has_exited_has_no_lanes() {
    let mut lone = with_lanes();
    assert_eq!(closes(&lone.rank(0, RankEvent::Exited(Exit::Orderly(0)))), [true; 2]);
    assert_eq!(open(&mut lone, 0), [false; 2]);
}

#[test]
fn a_rank_that_a_cut_has_passed_has_no_lanes() {
    let mut lone = with_lanes();
    lone.is_computing = true;
    enter(&mut lone, 1, Phase::Preparing);
    enter(&mut lone, 1, Phase::Cutting);
    assert_eq!(closes(&lone.wait(SECOND / 10)), [true; 2]);
    assert_eq!(open(&mut lone, 0), [false; 2]);
}

#[test]
fn a_replaying_rank_gets_an_outlet_only_once_its_stream_has_been_compared() {
    let mut lone = restarted(config(), &[]);
    answer(&mut lone, 0, 10);
    greet(&mut lone, 0);
    assert_eq!(open(&mut lone, 0), [false, true]);
    append(&mut lone, NEIGHBOUR, 9);
    assert_eq!(open(&mut lone, 0), [false; 2]);
    append(&mut lone, NEIGHBOUR, 1);
    assert_eq!(open(&mut lone, 0), [true, false]);
}

#[test]
fn a_rank_on_new_ground_has_no_lanes_while_a_receiver_is_ahead_of_it() {
    let mut lone = restarted(config(), &[]);
    answer(&mut lone, 0, 0);
    greet(&mut lone, 0);
    lone.rank(0, RankEvent::Report(Report::NewGround));
    assert_eq!(open(&mut lone, 0), [true; 2]);
    assert_eq!(closes(&answer(&mut lone, 0, 10)), [true; 2]);
    assert_eq!(open(&mut lone, 0), [false; 2]);
}

#[test]
fn a_roster_that_replaces_the_far_rank_closes_both_ends() {
    let mut lone = with_lanes();
    assert_eq!(closes(&replace_neighbour(&mut lone)), [true; 2]);
    assert_eq!(open(&mut lone, 0), [false; 2]);
}

#[test]
fn a_zombie_that_is_first_heard_from_after_the_roster_gets_no_lane() {
    let mut lone = running(config());
    replace_neighbour(&mut lone);
    answer(&mut lone, 0, 0);
    greet(&mut lone, 0);
    assert_eq!(open(&mut lone, 0), [false; 2]);
}

#[test]
fn any_word_from_a_successor_closes_its_predecessors_end_before_the_roster_does() {
    let payload = Message::Payload { from: neighbour(1), to: Destination::Rank(0), at: ORIGIN };
    assert_eq!(closes(&with_lanes().hear(B, payload, &[0])), [false, true]);

    let mut lone = with_lanes();
    assert_eq!(closes(&answer(&mut lone, 1, 0)), [true, false]);
    assert_eq!(closes(&greet(&mut lone, 1)), [false, true]);
    assert_eq!([open(&mut lone, 0), open(&mut lone, 1)], [[false; 2], [true; 2]]);
}

#[test]
fn a_sender_hears_unasked_of_much_that_was_taken_from_its_lane() {
    let mut lone = with_lanes();
    lone.committed = Some(mark(1 << 20));
    let is_told = |message: &Message| matches!(message, Message::Ack(ack) if ack.received == mark(1 << 20));
    assert!(sent_to(B, &lone.wait(SECOND / 10)).iter().any(is_told));
}

#[test]
fn a_running_rank_may_ask_only_the_other_live_loggers_of_its_present_set() {
    let mut lone = running(config());
    let loggers = |lone: &Lone| Vec::from_iter(lone.machine.loggers_to_ask(incarnation_id(0)));
    lone.place(0, &[set(20, 0, &[ME, E, B, D])]);
    lone.decide(|roster| std::sync::Arc::make_mut(&mut roster.machines).get_mut(&B).unwrap().lost = true);
    assert_eq!(loggers(&lone), [E], "no gather would ask a member that is only a vault");
    lone.rank(0, RankEvent::Exited(Exit::Orderly(0)));
    assert_eq!(loggers(&lone), []);
}

#[test]
fn an_incarnation_that_has_been_replaced_gets_no_answer() {
    let mut lone = running(config());
    assert!(lone.machine.may_answer(neighbour(0)));
    replace_neighbour(&mut lone);
    assert_eq!([0, 1].map(|incarnation| lone.machine.may_answer(neighbour(incarnation))), [false, true]);
}
