//! Rank 0 runs here and makes receipts. Its loggers are this machine, B and C.

use crate::lone::*;
use regrow_protocol::machine::{Config, Limits, Peer, RankEvent, TICK};
use regrow_protocol::message::{Message, Writer};
use regrow_protocol::rank::Report;
use regrow_protocol::receipt::{Outcome, Receipt};
use regrow_protocol::roster::{Ailment, Gray};
use regrow_protocol::{MachineId, ORIGIN};
use std::time::Duration;

fn hosting(limits: Limits) -> Lone {
    let mut lone = Lone::new(Config { limits, ..config() });
    lone.place(0, &[set(2, 0, &[ME, B, C])]);
    acknowledge(&mut lone, &[ME, B, C], ORIGIN);
    lone
}

fn record(lone: &mut Lone, len: usize) -> Vec<Act> {
    let receipt = Receipt::Decided { call: 0, outcome: Outcome::Bytes(vec![0; len]) };
    lone.rank(0, RankEvent::Report(Report::Receipt(receipt)))
}

fn end(lone: &Lone) -> u64 {
    lone.machine.unsaved(0).unwrap().end
}

fn acknowledge(lone: &mut Lone, loggers: &[MachineId], end: u64) -> Vec<Act> {
    let writer = Writer { incarnation_id: incarnation_id(0), set: 2 };
    let saved = Message::Saved { writer, end, ring: 0, sent: lone.now, gap: false, urgent: true };
    loggers.iter().flat_map(|&logger| lone.hear(logger, saved.clone(), &[])).collect()
}

fn bytes_to(logger: MachineId, acts: &[Act]) -> usize {
    let len = |act: &Act| match act {
        Act::Send(to, Message::Receipts { .. }, body) if *to == Peer::Machine(logger) => body.len(),
        _ => 0,
    };
    acts.iter().map(len).sum()
}

fn is_hurried(logger: MachineId, acts: &[Act]) -> bool {
    sent_to(logger, acts).iter().any(|message| matches!(message, Message::Receipts { urgent: true, .. }))
}

#[test]
fn a_rank_waits_while_too_many_of_its_receipts_are_unsaved() {
    let mut lone = hosting(Limits { unsaved: 1000, ..Limits::default() });
    record(&mut lone, 600);
    assert!(!lone.machine.is_congested(0));
    record(&mut lone, 600);
    assert!(lone.machine.is_congested(0));
    let end = end(&lone);
    acknowledge(&mut lone, &[ME, B], end);
    assert!(!lone.machine.is_congested(0) && !lone.machine.is_waiting());
}

#[test]
fn a_silent_logger_is_sent_no_more_than_its_window() {
    let mut lone = hosting(Limits { receipts_in_flight: 1000, ..Limits::default() });
    let acts = [record(&mut lone, 5000), lone.wait(Duration::from_secs(1))].concat();
    assert_eq!(bytes_to(B, &acts), 1000);
    assert_eq!(bytes_to(B, &acknowledge(&mut lone, &[B], ORIGIN + 400)), 400);
}

#[test]
fn only_k_loggers_are_hurried_until_one_of_them_is_late() {
    let mut lone = hosting(Limits::default());
    let acts = record(&mut lone, 10);
    assert_eq!([ME, B, C].map(|logger| is_hurried(logger, &acts)), [true, true, false]);
    let end = end(&lone);
    acknowledge(&mut lone, &[ME], end);
    assert!(is_hurried(C, &lone.wait(TICK)));
}

#[test]
fn loggers_that_have_everything_are_left_in_peace() {
    let mut lone = hosting(Limits::default());
    record(&mut lone, 10);
    let end = end(&lone);
    lone.wait(4 * TICK);
    acknowledge(&mut lone, &[ME, B, C], end);
    assert_eq!(sent_to(B, &lone.wait(Duration::from_secs(5))), []);
}

#[test]
fn no_receipt_waits_for_a_gray_logger_and_no_logger_lane_goes_there() {
    let mut lone = hosting(Limits::default());
    assert!(!is_hurried(C, &record(&mut lone, 8)));
    let (end, gray) = (end(&lone), Gray { ailment: Ailment::Lag, is_lasting: false });
    acknowledge(&mut lone, &[ME, B, C], end);
    lone.decide(|roster| roster.gray = std::sync::Arc::new([(B, gray)].into()));
    assert!(is_hurried(C, &record(&mut lone, 8)));
    assert!(lone.machine.loggers_to_ask(incarnation_id(0)).eq([C]));
}
