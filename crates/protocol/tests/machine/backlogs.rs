//! What the driver is told of all that waits, so that it can bound it and keep it moving.

use crate::hosting::*;
use crate::lone::*;
use regrow_protocol::machine::{Config, Limits, RankEvent};
use regrow_protocol::message::{Message, Writer};
use regrow_protocol::{Destination, IncarnationId};
use std::time::Duration;

#[test]
fn sends_that_are_held_stop_the_rank_even_if_all_its_receipts_are_saved() {
    let mut lone =
        restarted(Config { limits: Limits { unsaved: 1000, ..Limits::default() }, ..config() }, &[]);
    append(&mut lone, NEIGHBOUR, 1);
    save(&mut lone);
    assert!(!lone.machine.is_congested(0));
    // A restarted rank releases nothing to a receiver that has not answered.
    for _ in 0..100 {
        append(&mut lone, NEIGHBOUR, 1);
    }
    assert!(lone.machine.is_congested(0));
    lone.hear(B, ack(incarnation_id(1), NEIGHBOUR, 0, 0), &[]);
    assert!(!lone.machine.is_congested(0));
}

#[test]
fn the_backlog_that_limits_spilling_is_what_only_awaits_a_checkpoint() {
    let mut lone = running(config());
    append(&mut lone, NEIGHBOUR, 100);
    lone.hear(B, ack(incarnation_id(0), NEIGHBOUR, 0, 0), &[]);
    lone.hear(B, ack(incarnation_id(0), NEIGHBOUR, 70, 20), &[]);
    assert_eq!(lone.machine.received_backlog(0), 50);
}

#[test]
fn the_driver_stays_awake_exactly_while_a_silent_logger_would_have_to_be_passed_over() {
    let mut lone = running(config());
    assert!(!lone.machine.is_waiting());
    for event in [RankEvent::Effect, RankEvent::Appended { to: Destination::Stdout, len: 10 }] {
        lone.rank(0, event);
        assert!(lone.machine.is_waiting());
        save(&mut lone);
        assert!(!lone.machine.is_waiting());
    }
}

#[test]
fn a_rank_that_keeps_a_link_full_does_not_starve_another() {
    let mut lone = running(config());
    lone.place(2, &[set(4, 0, &[ME, B, C])]);
    lone.place(3, &[set(5, 0, &[B, C, D])]);
    lone.room = 0;
    for (rank, set, to) in [(0, 2, NEIGHBOUR), (2, 4, Destination::Rank(3))] {
        lone.rank(rank, RankEvent::Appended { to, len: 1 << 20 });
        let writer = Writer { incarnation_id: IncarnationId { rank, incarnation: 0 }, set };
        let end = lone.machine.unsaved(rank).unwrap().end;
        for logger in [ME, B] {
            lone.hear(
                logger,
                Message::Saved { writer, end, ring: 0, sent: lone.now, gap: false, urgent: true },
                &[],
            );
        }
        lone.hear(B, ack(writer.incarnation_id, to, 0, 0), &[]);
    }
    let mut acts = Vec::new();
    for _ in 0..8 {
        (lone.room, lone.now) = (1, lone.now + Duration::from_micros(7));
        acts.extend(lone.step(|_, _, _| ()));
    }
    for to in [NEIGHBOUR, Destination::Rank(3)] {
        assert!(acts.iter().any(|act| matches!(act, Act::Ship(_, stream, _) if *stream == to)), "{to:?}");
    }
}
