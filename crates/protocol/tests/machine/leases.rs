//! Rank 0 is about to change a file.

use crate::hosting::*;
use crate::lone::*;
use regrow_protocol::ORIGIN;
use regrow_protocol::machine::{LEASE, RankEvent};
use regrow_protocol::message::{Message, ReceiptLog};
use regrow_protocol::rank::Report;
use regrow_protocol::receipt::Receipt;
use regrow_protocol::roster::Proposal;

#[test]
fn an_old_acknowledgement_grants_no_lease_and_the_loggers_are_asked_until_they_answer() {
    let asks =
        |acts: &[Act]| sent_to(B, acts).iter().any(|it| matches!(it, Message::Receipts { urgent: true, .. }));
    let mut lone = running(config());
    save(&mut lone);
    lone.wait(LEASE);
    let acts = lone.rank(0, RankEvent::Effect);
    assert!(asks(&acts) && !acts.iter().any(|act| matches!(act, Act::PermitEffect(..))));
    assert!(asks(&lone.wait(LEASE / 2)));
    assert!(save(&mut lone).contains(&Act::PermitEffect(0, lone.now + LEASE)));
}

#[test]
fn a_successor_waits_out_a_lease_from_the_seal_and_says_how_long_that_took() {
    let permits = |acts: &[Act]| acts.iter().any(|act| matches!(act, Act::PermitEffect(..)));
    let (mut lone, mut bytes, by) = (recovering(config()), Vec::new(), incarnation_id(1));
    Receipt::Fence.encode(&mut bytes);
    let log =
        ReceiptLog { writer: 0, base: ORIGIN, end: ORIGIN + bytes.len() as u64, own: Default::default() };
    for logger in [B, C] {
        lone.hear(
            logger,
            Message::Sealed { by, receipts: Some(log), copies: Vec::new(), durable: None, pledge: None },
            &[],
        );
        lone.wait(LEASE / 4);
    }
    lone.hear(B, Message::Excerpt { by, writer: 0, at: ORIGIN }, &bytes);
    lone.rank(0, RankEvent::Report(Report::CaughtUp));
    lone.rank(0, RankEvent::Effect);
    save(&mut lone);
    assert!(!permits(&lone.wait(LEASE - SECOND / 10)) && !permits(&save(&mut lone)));
    let mut acts = lone.wait(SECOND / 10);
    assert!(proposed(&acts).contains(&Proposal::AwaitedLease { incarnation_id: by, waited_ms: 2000 }));
    acts.extend(save(&mut lone));
    assert!(permits(&acts));
}
