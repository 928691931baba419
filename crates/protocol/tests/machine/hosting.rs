//! The steps that stories about a hosted rank share. Rank 0 runs here, and rank 1 on B.

use crate::lone::*;
use regrow_protocol::durability::{self, Announcement};
use regrow_protocol::machine::{Config, RankEvent};
use regrow_protocol::message::{Ack, Message, Pressure, ReceiptLog, StreamStatus, Writer};
use regrow_protocol::rank::Capture;
use regrow_protocol::receipt::Receipt;
use regrow_protocol::roster::{Attempt, End, Phase, Proposal};
use regrow_protocol::{Destination, IncarnationId, Mark, ORIGIN};
use std::time::Duration;

pub const SECOND: Duration = Duration::from_secs(1);
pub const NEIGHBOUR: Destination = Destination::Rank(1);

/// This machine is the first of the hosts, and rank 0 writes to set 2.
pub fn running(config: Config) -> Lone {
    let mut lone = Lone::new(config);
    lone.place(0, &[set(2, 0, &[ME, B, C])]);
    lone.place(1, &[set(3, 0, &[B, C, D])]);
    lone
}

/// Rank 0 ran on D. Its incarnation 1 has just been placed here, and has heard from nobody.
pub fn recovering(config: Config) -> Lone {
    let (mut lone, old) = (Lone::new(config), set(2, 0, &[D, B, C]));
    lone.place(0, std::slice::from_ref(&old));
    lone.place(1, &[set(3, 0, &[B, C, D])]);
    lone.place(0, &[old, set(9, 1, &[ME, B, C])]);
    lone
}

/// Incarnation 1 has been started, with no checkpoint and these receipts to replay.
pub fn restarted(config: Config, receipts: &[Receipt]) -> Lone {
    let (mut lone, mut bytes) = (recovering(config), Vec::new());
    receipts.iter().for_each(|receipt| receipt.encode(&mut bytes));
    let log =
        ReceiptLog { writer: 0, base: ORIGIN, end: ORIGIN + bytes.len() as u64, own: Default::default() };
    for logger in [B, C] {
        let sealed = Message::Sealed {
            by: incarnation_id(1),
            receipts: Some(log),
            copies: Vec::new(),
            durable: None,
            pledge: None,
        };
        lone.hear(logger, sealed, &[]);
    }
    lone.hear(B, Message::Excerpt { by: incarnation_id(1), writer: 0, at: ORIGIN }, &bytes);
    assert_eq!(lone.machine.statuses().count(), 1, "it has started");
    lone
}

/// The mark after `len` bytes of any stream.
pub fn mark(len: usize) -> Mark {
    Mark::START.after(&vec![0; len])
}

pub fn append(lone: &mut Lone, to: Destination, len: u64) -> Vec<Act> {
    lone.rank(0, RankEvent::Appended { to, len })
}

/// A receiver that has `received` bytes of what `of` sent, can free `covered`, and would take many more.
pub fn ack(of: IncarnationId, by: Destination, received: usize, covered: usize) -> Message {
    let (received, covered, limit) = (mark(received), mark(covered), ORIGIN + (1 << 20));
    Message::Ack(Ack { of, by, incarnation: 0, received, limit, covered, rewind: false })
}

/// Rank 1 has sent `len` bytes so far.
pub fn stream_status(len: u64, pressure: Pressure) -> StreamStatus {
    let (from, end) = (IncarnationId { rank: 1, incarnation: 0 }, ORIGIN + len);
    StreamStatus { from, to: Destination::Rank(0), base: Mark::START, sent: end, released: end, pressure }
}

/// The first `len` bytes from rank 1 reach the inbox.
pub fn receive(lone: &mut Lone, len: usize) {
    let StreamStatus { from, to, .. } = stream_status(0, Pressure::None);
    lone.hear(B, Message::StreamStatus(stream_status(0, Pressure::None)), &[]);
    lone.hear(B, Message::Payload { from, to, at: ORIGIN }, &vec![0; len]);
}

/// The rank captures itself, having taken this many bytes from rank 1.
pub fn capture(lone: &mut Lone, taken: usize) -> Vec<Act> {
    let taken = Vec::from_iter((taken > 0).then(|| (1, mark(taken))));
    let capture = Capture { taken, unreplayed: 0, deliveries: 0 };
    lone.rank(0, RankEvent::Captured { capture, image_len: 1000 })
}

/// Two loggers acknowledge every receipt so far.
pub fn save(lone: &mut Lone) -> Vec<Act> {
    save_with_ring(lone, 0)
}

/// Two loggers acknowledge every receipt so far, and this much of the ring.
pub fn save_with_ring(lone: &mut Lone, ring: u64) -> Vec<Act> {
    let end = lone.machine.unsaved(0).expect("rank 0 is hosted").end;
    let saved = Message::Saved { writer: writer(lone), end, ring, sent: lone.now, gap: false, urgent: true };
    [ME, B].into_iter().flat_map(|logger| lone.hear(logger, saved.clone(), &[])).collect()
}

/// Two vaults say that they have the checkpoint of this number.
pub fn store(lone: &mut Lone, number: u64) -> Vec<Act> {
    let writer = writer(lone);
    let holding = Message::Holding {
        recount: 0,
        writer,
        copies: vec![checkpoint(writer.incarnation_id.incarnation, number).into()],
    };
    [ME, B].into_iter().flat_map(|vault| lone.hear(vault, holding.clone(), &[])).collect()
}

/// Rank 1 says that its capture has this much of rank 0's stream.
pub fn announce(lone: &mut Lone, mark: Mark) -> Vec<Act> {
    let announcement = Announcement { by: IncarnationId { rank: 1, incarnation: 0 }, of: 0, cut: None, mark };
    lone.hear(B, Message::Durability(durability::Message::Announce(announcement)), &[])
}

/// What rank 1 is told of rank 0's captures.
pub fn announced(acts: &[Act]) -> Vec<(Option<u64>, Mark)> {
    let announcement = |message| match message {
        Message::Durability(durability::Message::Announce(it)) => Some((it.cut, it.mark)),
        _ => None,
    };
    sent_to(B, acts).into_iter().filter_map(announcement).collect()
}

pub fn writer(lone: &Lone) -> Writer {
    let set = lone.machine.roster().ranks[0].sets.last().expect("a rank has a set");
    Writer { incarnation_id: incarnation_id(set.writer), set: set.version }
}

/// The consensus group begins a phase of this archive, which is the last if the job is stopping.
pub fn enter(lone: &mut Lone, number: u64, phase: Phase) -> Vec<Act> {
    lone.decide(|roster| {
        roster.archives.attempt = Some(Attempt { number, phase, is_last: roster.archives.is_stopping });
        roster.archives.begun = number;
    })
}

/// The rank takes its first checkpoint at the cut of archive 1, which other ranks have yet to reach.
pub fn cut(lone: &mut Lone) -> Vec<Act> {
    enter(lone, 1, Phase::Preparing);
    assert!(enter(lone, 1, Phase::Cutting).contains(&Act::RequestCapture(0)));
    capture(lone, 0)
}

pub fn end(lone: &mut Lone) -> Vec<Act> {
    lone.decide(|roster| roster.end = Some(End { code: 0, halted: false, report: String::new() }))
}

pub fn proposed(acts: &[Act]) -> Vec<Proposal> {
    let proposal = |act: &Act| if let Act::Propose(it) = act { Some(it.clone()) } else { None };
    acts.iter().filter_map(proposal).collect()
}

pub fn ships(acts: &[Act]) -> bool {
    acts.iter().any(|act| matches!(act, Act::Ship(..)))
}
