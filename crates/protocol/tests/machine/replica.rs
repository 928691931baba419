//! Rank 0 runs elsewhere, and this machine is one of its loggers and vaults.

use crate::lone::*;
use regrow_protocol::machine::{TICK, VaultEvent};
use regrow_protocol::message::{Message, ReceiptSpan, Writer};
use regrow_protocol::{CheckpointId, CopyId, IncarnationId, ORIGIN};

const FIRST: Writer = Writer { incarnation_id: IncarnationId { rank: 0, incarnation: 0 }, set: 2 };

fn replica() -> Lone {
    let mut lone = Lone::new(config());
    lone.place(0, &[set(FIRST.set, 0, &[B, ME, C])]);
    inquire(&mut lone, FIRST);
    lone
}

fn inquire(lone: &mut Lone, writer: Writer) -> Vec<Act> {
    lone.hear(B, Message::Inquire { writer, durable: None }, &[])
}

fn seal(lone: &mut Lone) -> Vec<Message> {
    sent_to(D, &lone.hear(D, Message::Seal { by: incarnation_id(1) }, &[]))
}

fn sealed_with(checkpoint: Option<CheckpointId>) -> [Message; 1] {
    [Message::Sealed {
        by: incarnation_id(1),
        receipts: None,
        copies: Vec::from_iter(checkpoint.map(Into::into)),
        durable: None,
        pledge: None,
    }]
}

#[test]
fn a_predecessors_receipts_are_freed_once_its_successor_has_saved_them_again() {
    let mut lone = replica();
    let mut save = |writer, inherited, at, len| {
        let span = ReceiptSpan { base: ORIGIN, inherited: ORIGIN + inherited };
        lone.hear(
            B,
            Message::Receipts { writer, span, at: ORIGIN + at, sent: lone.now, urgent: true, carrying: None },
            &vec![0; len],
        );
        lone.machine.logger_bytes()
    };
    let second = Writer { incarnation_id: incarnation_id(1), set: 3 };
    assert_eq!(save(FIRST, 0, 0, 100), 100);
    assert_eq!(save(second, 100, 0, 60), 160);
    assert_eq!(save(second, 100, 60, 40), 100);
}

#[test]
fn a_checkpoint_that_arrives_after_the_seal_is_not_kept() {
    let (mut lone, id) = (replica(), checkpoint(0, 1));
    assert_eq!(seal(&mut lone), sealed_with(None));
    assert_eq!(lone.vault(VaultEvent::Arrived(id.into())), [Act::Remove(id.into())]);
    assert_eq!(seal(&mut lone), sealed_with(None));
}

#[test]
fn a_damaged_copy_no_longer_counts_for_its_writer_but_is_owned_up_to_in_recovery() {
    let (mut lone, id) = (replica(), checkpoint(0, 1));
    let holding = |copies| [Message::Holding { recount: 0, writer: FIRST, copies }];
    assert_eq!(sent_to(B, &lone.vault(VaultEvent::Arrived(id.into()))), holding(vec![id.into()]));
    assert_eq!(sent_to(B, &lone.vault(VaultEvent::Damaged(id.into()))), holding(vec![]));
    assert_eq!(lone.hear(B, Message::Forward { checkpoint: id, to: C }, &[]), []);
    assert_eq!(seal(&mut lone), sealed_with(Some(id)));
}

#[test]
fn every_writer_is_told_unasked_when_the_disk_hangs_and_when_it_returns() {
    let mut lone = replica();
    let other = Writer { incarnation_id: IncarnationId { rank: 1, incarnation: 0 }, set: 3 };
    lone.place(1, &[set(other.set, 0, &[B, ME, C])]);
    inquire(&mut lone, other);
    let copies = [(FIRST, checkpoint(0, 1)), (other, CheckpointId { rank: 1, ..checkpoint(0, 1) })];
    copies.iter().for_each(|&(_, id)| drop(lone.vault(VaultEvent::Arrived(id.into()))));

    for disk_hangs in [true, false] {
        lone.disk_hangs = disk_hangs;
        let holding = |(writer, id)| Message::Holding {
            recount: 0,
            writer,
            copies: Vec::from_iter((!disk_hangs).then_some(CopyId::from(id))),
        };
        assert_eq!(sent_to(B, &lone.wait(10 * TICK)), copies.map(holding));
    }
}

#[test]
fn a_copy_on_a_disk_that_hangs_never_counts_but_is_served_if_it_can_be() {
    let (mut lone, id) = (replica(), checkpoint(0, 1));
    lone.disk_hangs = true;
    let nothing = Message::Holding { recount: 0, writer: FIRST, copies: Vec::new() };
    assert_eq!(sent_to(B, &lone.vault(VaultEvent::Arrived(id.into()))), [nothing]);
    assert_eq!(lone.hear(B, Message::Forward { checkpoint: id, to: C }, &[]), [Act::Forward(id, C)]);
}

#[test]
fn a_roster_that_lacks_the_incarnation_that_sealed_it_retires_nothing() {
    let (mut lone, id) = (replica(), checkpoint(0, 1));
    lone.vault(VaultEvent::Arrived(id.into()));
    seal(&mut lone);
    assert!(!lone.place(0, &[set(3, 0, &[B, C, D])]).contains(&Act::Remove(id.into())));
    assert!(lone.place(0, &[set(4, 1, &[D, B, C])]).contains(&Act::Remove(id.into())));
}

#[test]
fn a_late_message_for_an_old_set_does_not_let_a_stale_roster_retire_it() {
    let (mut lone, id) = (replica(), checkpoint(0, 1));
    // Set 3 leaves this machine out, and set 9 takes it back. It hears of the second from the writer first.
    inquire(&mut lone, Writer { set: 9, ..FIRST });
    lone.vault(VaultEvent::Arrived(id.into()));
    inquire(&mut lone, FIRST);
    assert!(!lone.place(0, &[set(3, 0, &[B, C, D])]).contains(&Act::Remove(id.into())));
}
