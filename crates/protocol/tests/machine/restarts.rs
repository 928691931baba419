//! A restarted rank must not take what was meant for its predecessor, nor differ from it unnoticed.

use crate::hosting::*;
use crate::lone::*;
use regrow_protocol::machine::{Manifest, RankEvent, STANDSTILL, Task};
use regrow_protocol::message::{Message, Pressure, StreamStatus, Wait};
use regrow_protocol::rank::Report;
use regrow_protocol::receipt::Receipt;
use regrow_protocol::roster::{Phase, Proposal, Step};
use regrow_protocol::{Destination, IncarnationId, ORIGIN};

fn nothing_for(by: IncarnationId) -> Message {
    Message::Sealed { by, receipts: None, copies: Vec::new(), durable: None, pledge: None }
}

fn starts(acts: &[Act]) -> bool {
    acts.iter().any(|act| matches!(act, Act::Start { .. }))
}

#[test]
fn a_seal_that_answered_an_earlier_recovery_does_not_count() {
    // Incarnation 1 may have saved receipts at B and C since they answered it.
    let mut lone = recovering(config());
    lone.place(0, &[set(2, 0, &[D, B, C]), set(9, 1, &[ME, B, C]), set(10, 2, &[ME, B, C])]);
    let mut answer = |by| [B, C].map(|logger| lone.hear(logger, nothing_for(by), &[])).concat();
    assert!(!starts(&answer(incarnation_id(1))));
    let acts = answer(incarnation_id(2));
    assert!(starts(&acts));
    assert!(
        proposed(&acts).contains(&Proposal::Restored { incarnation_id: incarnation_id(2), checkpoint: 0 })
    );
}

#[test]
fn a_checkpoint_that_was_loaded_for_an_earlier_incarnation_does_not_count() {
    let mut lone = recovering(config());
    lone.decide(|roster| roster.archives.is_resumed = true);
    lone.place(0, &[set(2, 0, &[D, B, C]), set(9, 1, &[ME, B, C]), set(20, 2, &[ME, B, C])]);
    let acts = [B, C].map(|logger| lone.hear(logger, nothing_for(incarnation_id(2)), &[])).concat();
    assert!(acts.contains(&Act::Archive(Task::Load(incarnation_id(2)))));
    let (taken, tails) = (Vec::new(), Vec::new());
    let manifest = Manifest {
        receipts: ORIGIN,
        deliveries: 0,
        taken,
        tails,
        printed: regrow_protocol::Mark::START,
        unrepeated: Default::default(),
        image_len: 1000,
        verdict: Default::default(),
        exit: None,
    };
    assert!(!lone.machine.handle_loaded(incarnation_id(1), 1, &manifest));
    assert!(lone.machine.handle_loaded(incarnation_id(2), 1, &manifest));
}

#[test]
fn nothing_is_sent_until_the_receiver_has_shut_out_the_predecessor() {
    let mut lone = restarted(config(), &[]);
    append(&mut lone, NEIGHBOUR, 10);
    save(&mut lone);
    // More from incarnation 0 may have arrived after this, and would never be compared with the replay.
    assert!(!ships(&lone.hear(B, ack(incarnation_id(0), NEIGHBOUR, 0, 0), &[])));
    assert!(ships(&lone.hear(B, ack(incarnation_id(1), NEIGHBOUR, 0, 0), &[])));
}

#[test]
fn forecasts_are_given_up_only_on_the_answer_to_this_very_wait() {
    let mut lone = restarted(config(), &[]);
    lone.rank(0, RankEvent::Report(Report::Awaiting { source: 1, taken: ORIGIN }));
    let mut is_told = |by| {
        let acts = lone.hear(B, Message::InVain(Wait { by, source: 1, taken: ORIGIN }), &[]);
        acts.contains(&Act::Deliver { rank: 0, source: 1, bytes: Vec::new() })
    };
    assert!(!is_told(incarnation_id(0)));
    assert!(is_told(incarnation_id(1)));
}

#[test]
fn a_replay_that_prints_otherwise_halts_the_job_with_no_console_to_ask() {
    let halts = |ending: &[u8]| {
        // The second receipt is from an earlier replay, which got only part of the way.
        let printed = [mark(5).after(ending), mark(5)].map(Receipt::Printed);
        let acts = append(&mut restarted(config(), &printed), Destination::Stdout, 10);
        matches!(proposed(&acts)[..], [Proposal::Halt { .. }])
    };
    assert!(!halts(&[0; 5]));
    assert!(halts(b"other"));
}

#[test]
fn no_stream_is_kept_for_a_rank_that_the_job_does_not_have() {
    let (mut lone, stranger) = (running(config()), IncarnationId { rank: 7, incarnation: 0 });
    let (stream_status, wait) = (
        StreamStatus { from: stranger, ..stream_status(0, Pressure::None) },
        Wait { by: stranger, source: 0, taken: ORIGIN },
    );
    let before = lone.machine.clone();
    lone.hear(B, Message::StreamStatus(stream_status), &[]);
    lone.hear(B, Message::Awaited { first: wait, last: wait, of: 0, hops: 0 }, &[]);
    assert!(lone.machine == before);
}

fn has_caught_up(acts: &[Act]) -> bool {
    proposed(acts).contains(&Proposal::CaughtUp { incarnation_id: incarnation_id(1) })
}

#[test]
fn a_rank_has_not_caught_up_nor_may_it_be_stopped_until_it_has_printed_as_far_as_its_predecessor() {
    let mut lone = restarted(config(), &[Receipt::Printed(mark(10))]);
    lone.decide(|roster| roster.archives.is_stopping = true);
    enter(&mut lone, 1, Phase::Preparing);
    assert_eq!(proposed(&lone.rank(0, RankEvent::Report(Report::CaughtUp))), []);
    assert_eq!(proposed(&append(&mut lone, Destination::Stdout, 9)), []);
    let acts = append(&mut lone, Destination::Stdout, 1);
    assert!(has_caught_up(&acts));
    assert!(proposed(&acts).iter().any(|it| matches!(it, Proposal::Archive(Step::Done { .. }))));
}

#[test]
fn what_a_predecessor_flushed_as_it_died_is_not_waited_for_on_new_ground_nor_for_long() {
    let behind = || {
        let mut lone = restarted(config(), &[Receipt::Printed(mark(10))]);
        assert!(!has_caught_up(&lone.rank(0, RankEvent::Report(Report::CaughtUp))));
        lone
    };
    let mut lone = behind();
    assert!(!has_caught_up(&lone.rank(0, RankEvent::Report(Report::NewGround))));
    let foreseen = Report::Foreseen { forecasts: 0, deliveries: 1 };
    assert!(has_caught_up(&lone.rank(0, RankEvent::Report(foreseen))));
    let mut lone = behind();
    assert!(!has_caught_up(&lone.wait(STANDSTILL)) && has_caught_up(&lone.wait(STANDSTILL)));
}

#[test]
fn a_rank_has_not_caught_up_until_it_has_heard_what_its_receivers_have_and_has_sent_that_again() {
    let mut lone = restarted(config(), &[]);
    append(&mut lone, NEIGHBOUR, 10);
    assert!(!has_caught_up(&lone.rank(0, RankEvent::Report(Report::CaughtUp))));
    assert!(!has_caught_up(&lone.hear(B, ack(incarnation_id(1), NEIGHBOUR, 20, 0), &[])));
    assert!(has_caught_up(&append(&mut lone, NEIGHBOUR, 10)));
}

/// The one warning that comes of standing still for long.
fn warning(lone: &mut Lone) -> String {
    let warnings = |acts: &[Act]| {
        let text = |it| if let Proposal::Warn { text, .. } = it { Some(text) } else { None };
        Vec::from_iter(proposed(acts).into_iter().filter_map(text))
    };
    assert_eq!(warnings(&lone.wait(STANDSTILL - SECOND)), [""; 0]);
    let [text] = warnings(&lone.wait(2 * STANDSTILL)).try_into().unwrap();
    text
}

#[test]
fn a_recovery_that_stands_still_says_what_it_waits_for() {
    let mut lone = recovering(config());
    lone.hear(B, nothing_for(incarnation_id(1)), &[]);
    assert!(warning(&mut lone).ends_with("30 s, in restart 1, for its checkpoint, from n3 or n4"));
}

#[test]
fn a_replay_that_stands_still_says_what_it_waits_for() {
    let mut lone = restarted(config(), &[Receipt::Missed { through: 5 }]);
    assert!(warning(&mut lone).ends_with("for 2 machines to save its receipts"));
    append(&mut lone, NEIGHBOUR, 10);
    save(&mut lone);
    assert!(warning(&mut lone).ends_with("for rank 1 to say which of its messages it has"));
    lone.spilled = ORIGIN + 10;
    lone.hear(B, ack(incarnation_id(1), NEIGHBOUR, 20, 0), &[]);
    assert!(warning(&mut lone).ends_with("for the store of n1 to deliver what it had sent to rank 1"));
    lone.spilled = 0;
    lone.rank(0, RankEvent::Report(Report::Awaiting { source: 1, taken: ORIGIN }));
    assert!(warning(&mut lone).ends_with("for a message from rank 1"));
}
