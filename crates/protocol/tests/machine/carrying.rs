//! What rank 0's daemon and its loggers do about the receipts that it carries.

use crate::hosting::*;
use crate::lone::*;
use regrow_protocol::machine::{Assurance, Config, Exit, Limits, Peer, RankEvent, Stretch, TICK};
use regrow_protocol::message::{Carrying, Message, OwnEnd, Part, ReceiptSpan, Writer};
use regrow_protocol::rank::Report;
use regrow_protocol::receipt::Receipt;
use regrow_protocol::roster::Proposal;
use regrow_protocol::{Destination, IncarnationId, MachineId, Mark, ORIGIN, Rank};

pub fn carrying() -> Config {
    Config { carries: true, ..config() }
}

/// Of the first incarnation of `rank`.
pub const fn stretch(rank: Rank, start: u64, receipts: &[u8]) -> Stretch<'_> {
    Stretch { origin: IncarnationId { rank, incarnation: 0 }, start, receipts }
}

pub fn list(stretches: &[Stretch]) -> Vec<u8> {
    let mut list = Vec::new();
    stretches.iter().for_each(|stretch| stretch.encode(&mut list));
    list
}

pub fn whole(list: &[u8]) -> Part {
    Part { at: 0, len: list.len() as u64, digest: Mark::START.after(list).digest }
}

/// Rank 0 makes a carried receipt of two bytes.
pub fn observe(lone: &mut Lone) -> Vec<Act> {
    lone.rank(0, RankEvent::Report(Report::Carried(Receipt::Missed { through: 7 })))
}

/// The frames about receipts that go to `to`.
pub fn batches(to: MachineId, acts: &[Act]) -> Vec<(Message, Vec<u8>)> {
    let batch = |act: &Act| match act {
        Act::Send(peer, message @ (Message::Carried { .. } | Message::Receipts { .. }), body)
            if *peer == Peer::Machine(to) =>
        {
            Some((message.clone(), body.clone()))
        }
        _ => None,
    };
    acts.iter().filter_map(batch).collect()
}

pub fn assured(acts: &[Act]) -> Option<Assurance> {
    acts.iter().rev().find_map(|act| if let Act::Assure(0, it) = act { Some(*it) } else { None })
}

/// Rank 1 sends this machine, as its logger, the first record of its ring.
pub fn log_for_neighbour(lone: &mut Lone, stretches: &[Stretch]) {
    let list = list(stretches);
    lone.hear(
        B,
        Message::Carried { writer: NEIGHBOURS, safe: 0, start: 0, end: 1, part: whole(&list) },
        &list,
    );
}

/// Rank 1 sends it one receipt, which may depend on this range of its ring. Says whether that is taken.
pub fn batch_of_neighbour(lone: &mut Lone, ring_safe: u64, ring_end: u64) -> bool {
    let carrying = Some(Carrying { ring_safe, ring_end, ..Carrying::default() });
    let span = ReceiptSpan { base: ORIGIN, inherited: ORIGIN };
    let batch =
        Message::Receipts { writer: NEIGHBOURS, span, at: ORIGIN, sent: lone.now, urgent: true, carrying };
    let [Message::Saved { end, gap, .. }] = sent_to(B, &lone.hear(B, batch, &[1, 7]))[..] else {
        panic!("no answer")
    };
    assert_eq!(gap, end == ORIGIN);
    !gap
}

const NEIGHBOURS: Writer = Writer { incarnation_id: IncarnationId { rank: 1, incarnation: 0 }, set: 3 };
const OLD: Stretch = stretch(1, 0, b"ebb");
const NEW: Stretch = stretch(1, 3, b"flood");

/// Rank 0 has taken two records, and knows the first to be safe. Rank 1 would take its bytes.
fn having_taken(config: Config) -> Lone {
    take(running(config))
}

fn take(mut lone: Lone) -> Lone {
    lone.hear(B, ack(incarnation_id(0), NEIGHBOUR, 0, 0), &[]);
    save(&mut lone);
    lone.ring = Ring { records: vec![OLD, NEW], safe: 1, shared: 0 };
    lone
}

fn with_outlet() -> Lone {
    open_outlet(having_taken(carrying()))
}

fn open_outlet(mut lone: Lone) -> Lone {
    lone.step(|machine, now, world| {
        assert!(machine.open_outlet(incarnation_id(0), OLD.origin, now, world).is_some())
    });
    lone
}

/// Gives a real logger these frames, and returns its last answer.
fn answer_of(logger: &mut Lone, frames: impl IntoIterator<Item = (Message, Vec<u8>)>) -> Message {
    let acts = Vec::from_iter(frames.into_iter().flat_map(|(message, body)| logger.hear(ME, message, &body)));
    sent_to(ME, &acts).pop().expect("a logger answers")
}

fn logger() -> Lone {
    running(Config { me: B, ..carrying() })
}

#[test]
fn the_unsafe_end_of_a_ring_goes_ahead_of_a_batch_to_each_other_machine_once() {
    let mut lone = having_taken(carrying());
    let receipt = RankEvent::Report(Report::Receipt(Receipt::Missed { through: 7 }));
    let acts = lone.rank(0, receipt.clone());
    let [(Message::Carried { .. }, carried), (Message::Receipts { .. }, _)] = &batches(B, &acts)[..] else {
        panic!("{acts:?}")
    };
    assert_eq!(*carried, list(&[NEW]));
    assert!(matches!(batches(ME, &acts)[..], [(Message::Receipts { .. }, _)]));
    assert!(matches!(batches(B, &lone.rank(0, receipt))[..], [(Message::Receipts { .. }, _)]));
}

#[test]
fn a_logger_drops_a_batch_until_it_holds_all_that_is_unsafe_before_it() {
    let mut lone = running(carrying());
    assert!(!batch_of_neighbour(&mut lone, 0, 1));
    log_for_neighbour(&mut lone, &[OLD]);
    assert!(!batch_of_neighbour(&mut lone, 1, 2));
    assert!(batch_of_neighbour(&mut lone, 0, 1));
    assert!(batch_of_neighbour(&mut running(carrying()), 2, 2));
}

#[test]
fn carried_receipts_count_only_once_all_their_frames_have_come_and_are_sent_again_if_one_is_lost() {
    let limits = Limits { parcel: 4, ..Limits::default() };
    let (mut lone, mut logger) = (having_taken(Config { limits, ..carrying() }), logger());
    let frames = batches(B, &append(&mut lone, NEIGHBOUR, 10));
    let refusal = answer_of(&mut logger, frames.into_iter().skip(1));
    assert!(
        matches!(refusal, Message::Saved { ring: 1, gap: true, .. }) && logger.machine.pooled_bytes() == 0
    );
    let again = batches(B, &lone.hear(B, refusal, &[]));
    assert!(matches!(answer_of(&mut logger, again), Message::Saved { ring: 2, gap: false, .. }));
    assert_eq!(logger.machine.pooled_bytes(), list(&[NEW]).len() as u64);
}

#[test]
fn whatever_takes_no_lane_waits_until_all_that_the_rank_had_taken_is_safe() {
    type Deed = fn(&mut Lone) -> Vec<Act>;
    let deeds: [Deed; 5] = [
        |lone| append(lone, NEIGHBOUR, 10),
        |lone| {
            lone.hear(E, ack(incarnation_id(0), Destination::Stdout, 0, 0), &[]);
            append(lone, Destination::Stdout, 10)
        },
        |lone| lone.rank(0, RankEvent::Effect),
        |lone| capture(lone, 0),
        |lone| lone.rank(0, RankEvent::Exited(Exit::Orderly(0))),
    ];
    let leaves = |act: &Act| {
        matches!(
            act,
            Act::Ship(..) | Act::PermitEffect(..) | Act::Deposit(..) | Act::Propose(Proposal::Exited { .. })
        )
    };
    for deed in deeds {
        let mut lone = having_taken(carrying());
        let acts = deed(&mut lone);
        assert!(matches!(batches(B, &acts)[..], [_, (Message::Receipts { urgent: true, .. }, _)]));
        assert!(![acts, save_with_ring(&mut lone, 1), lone.wait(TICK)].concat().iter().any(leaves));
        lone.ring.records.push(stretch(1, 8, b"later"));
        assert!([save_with_ring(&mut lone, 2), lone.wait(TICK)].concat().iter().any(leaves));
    }
}

#[test]
fn a_carried_receipt_before_bytes_that_took_a_lane_is_saved_at_the_next_tick_and_keeps_no_daemon_awake() {
    let mut lone = running(carrying());
    // A stream's first bytes have a receipt of their own.
    append(&mut lone, NEIGHBOUR, 1);
    let mut lone = open_outlet(take(lone));
    lone.shipped = ORIGIN + 10;
    let acts = [observe(&mut lone), append(&mut lone, NEIGHBOUR, 9)].concat();
    assert!(batches(B, &acts).is_empty() && !lone.machine.is_waiting());
    assert!(matches!(batches(B, &lone.wait(TICK))[..], [_, (Message::Receipts { urgent: false, .. }, _)]));
    assert_eq!(
        assured(&save_with_ring(&mut lone, 2)),
        Some(Assurance { saved: 2, safe: 2, freed: 0, spans_racks: true })
    );
}

#[test]
fn bytes_that_a_lane_leaves_to_the_daemon_hurry_the_carried_receipt_before_them_and_wait_for_it() {
    let mut lone = with_outlet();
    lone.ring.safe = 2;
    observe(&mut lone);
    let acts = append(&mut lone, NEIGHBOUR, 10);
    assert!(matches!(batches(B, &acts)[..], [(Message::Receipts { urgent: true, .. }, _)]) && !ships(&acts));
    assert!(ships(&save(&mut lone)));
}

#[test]
fn a_logger_knows_how_much_of_its_copy_the_rank_made_wherever_that_ends() {
    let limits = Limits { batch: 1, ..Limits::default() };
    let (mut lone, inserted) =
        (running(Config { limits, ..carrying() }), RankEvent::Inserted(Receipt::Missed { through: 9 }));
    let acts = [observe(&mut lone), lone.rank(0, inserted), observe(&mut lone), lone.wait(TICK)].concat();
    for (len, (made, torn)) in (1..).zip([(1, 0), (2, 0), (2, 1), (2, 0), (3, 0), (4, 0)]) {
        let seal = Message::Seal { by: incarnation_id(1) };
        let frames = batches(B, &acts);
        let repeated = [frames[0].clone(), (seal, Vec::new())];
        let answer = answer_of(&mut logger(), frames.into_iter().take(len).chain(repeated));
        let Message::Sealed { receipts: Some(log), .. } = answer else { panic!("{answer:?}") };
        assert_eq!((log.end - ORIGIN, log.own), (len as u64, OwnEnd { made, torn }));
    }
}
