//! Rank 0 is about to change a file.

use crate::hosting::*;
use crate::lone::*;
use regrow_protocol::machine::{LEASE, RankEvent};
use regrow_protocol::message::Message;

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
