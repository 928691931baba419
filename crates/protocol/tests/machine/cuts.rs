//! Rank 0's way into an archive.

use crate::hosting::*;
use crate::lone::*;
use regrow_protocol::Holder;
use regrow_protocol::machine::{Exit, RankEvent, Task};
use regrow_protocol::message::{Message, Pressure};
use regrow_protocol::rank::Report;
use regrow_protocol::roster::{Phase, Proposal, Step};
use std::time::Duration;

const ASKED: Act = Act::RequestCapture(0);

fn done(number: u64, phase: Phase) -> Proposal {
    Proposal::Archive(Step::Done { number, phase, by: ME })
}

fn copied(lone: &mut Lone, archive: u64, is_written: bool) -> Vec<Proposal> {
    proposed(&lone.step(|machine, _, _| machine.handle_copy(archive, 0, is_written)))
}

#[test]
fn each_phase_is_reported_once_when_the_rank_has_done_its_part() {
    let mut lone = running(config());
    assert_eq!(proposed(&enter(&mut lone, 1, Phase::Preparing)), [done(1, Phase::Preparing)]);
    let acts = [lone.decide(|_| ()), lone.wait(SECOND)].concat();
    assert!(proposed(&acts).is_empty() && !acts.contains(&ASKED));

    let acts = enter(&mut lone, 1, Phase::Cutting);
    assert!(proposed(&acts).is_empty() && acts.contains(&ASKED));
    assert_eq!(proposed(&capture(&mut lone, 0)), [done(1, Phase::Cutting)]);

    assert_eq!(proposed(&enter(&mut lone, 1, Phase::Writing)), []);
    let copy =
        Task::Copy { archive: 1, id: checkpoint(0, 1), from: vec![Holder { machine: ME, share: None }] };
    assert!(store(&mut lone, 1).contains(&Act::Archive(copy)));
    assert_eq!(copied(&mut lone, 1, false), []);
    assert_eq!(copied(&mut lone, 1, true), [done(1, Phase::Writing)]);

    assert_eq!(enter(&mut lone, 1, Phase::Publishing(B)), []);
    assert_eq!(enter(&mut lone, 1, Phase::Publishing(ME)), [Act::Archive(Task::Publish { archive: 1 })]);
}

#[test]
fn a_late_copy_for_an_archive_that_was_given_up_does_not_count_for_the_next() {
    let mut lone = running(config());
    for archive in [1, 2] {
        enter(&mut lone, archive, Phase::Preparing);
        enter(&mut lone, archive, Phase::Cutting);
        capture(&mut lone, 0);
        enter(&mut lone, archive, Phase::Writing);
        store(&mut lone, archive);
    }
    assert_eq!(copied(&mut lone, 1, true), []);
    assert_eq!(copied(&mut lone, 2, true), [done(2, Phase::Writing)]);
}

#[test]
fn a_rank_is_not_prepared_until_its_earlier_checkpoint_is_over() {
    let mut lone = running(config());
    lone.now += config().checkpoint_every;
    assert!(lone.wait(SECOND).contains(&ASKED));
    assert_eq!(proposed(&enter(&mut lone, 1, Phase::Preparing)), []);
    assert_eq!(proposed(&capture(&mut lone, 0)), []);
    assert_eq!(proposed(&store(&mut lone, 1)), [done(1, Phase::Preparing)]);
}

#[test]
fn a_rank_is_not_prepared_until_its_replay_is_over() {
    let mut lone = restarted(config(), &[]);
    assert_eq!(proposed(&enter(&mut lone, 1, Phase::Preparing)), []);
    assert!(
        proposed(&lone.rank(0, RankEvent::Report(Report::CaughtUp))).contains(&done(1, Phase::Preparing))
    );
}

#[test]
fn a_prepared_rank_checkpoints_only_for_a_sender_that_has_had_to_stop() {
    let mut lone = running(config());
    receive(&mut lone, 10);
    enter(&mut lone, 1, Phase::Preparing);
    assert!(!lone.hear(B, Message::StreamStatus(stream_status(10, Pressure::Filling)), &[]).contains(&ASKED));
    assert!(lone.hear(B, Message::StreamStatus(stream_status(10, Pressure::Full)), &[]).contains(&ASKED));
}

#[test]
fn a_rank_that_has_exited_reaches_the_cut_too() {
    let mut lone = running(config());
    lone.rank(0, RankEvent::Exited(Exit::Orderly(0)));
    lone.wait(5 * SECOND);
    store(&mut lone, 1);
    enter(&mut lone, 1, Phase::Preparing);
    assert_eq!(proposed(&enter(&mut lone, 1, Phase::Cutting)), [done(1, Phase::Cutting)]);
}

/// The cut of archive 1 has passed while rank 0 computes. It had sent 10 bytes before.
fn isolated() -> Lone {
    let mut lone = running(config());
    lone.is_computing = true;
    append(&mut lone, NEIGHBOUR, 10);
    save(&mut lone);
    lone.hear(B, ack(incarnation_id(0), NEIGHBOUR, 0, 0), &[]);
    enter(&mut lone, 1, Phase::Preparing);
    enter(&mut lone, 1, Phase::Cutting);
    assert_eq!(proposed(&lone.wait(Duration::from_millis(100))), [done(1, Phase::Cutting)]);
    enter(&mut lone, 1, Phase::Writing);
    lone
}

fn delivers(acts: &[Act]) -> bool {
    acts.iter().any(|act| matches!(act, Act::Deliver { .. }))
}

fn gives_up(acts: &[Act]) -> bool {
    proposed(acts).iter().any(|it| matches!(it, Proposal::Archive(Step::GiveUp { is_lasting: false, .. })))
}

#[test]
fn an_isolated_rank_is_given_nothing_and_frees_nothing_until_it_captures() {
    let mut lone = isolated();
    receive(&mut lone, 10);
    let acts =
        [lone.hear(B, ack(incarnation_id(0), NEIGHBOUR, 10, 10), &[]), lone.wait(60 * SECOND)].concat();
    assert!(!delivers(&acts) && proposed(&acts).is_empty());

    let acts = capture(&mut lone, 0);
    assert!(delivers(&acts));
    assert!(acts.iter().any(|act| matches!(act, Act::Pin(_, manifest) if manifest.tails[0].bytes() == 10)));
    let copy =
        Task::Copy { archive: 1, id: checkpoint(0, 1), from: vec![Holder { machine: ME, share: None }] };
    assert!(store(&mut lone, 1).contains(&Act::Archive(copy)));
}

#[test]
fn an_isolated_rank_is_given_its_messages_if_the_archive_is_given_up() {
    let mut lone = isolated();
    receive(&mut lone, 10);
    assert!(delivers(&lone.decide(|roster| roster.archives.attempt = None)));
}

#[test]
fn the_archive_is_given_up_if_it_uses_a_file_or_ends_first_or_would_keep_a_stop_waiting() {
    for event in [RankEvent::UsedOutside, RankEvent::Effect, RankEvent::Exited(Exit::Orderly(0))] {
        assert!(gives_up(&isolated().rank(0, event)));
    }
    assert!(gives_up(&isolated().decide(|roster| roster.archives.is_stopping = true)));
}

#[test]
fn a_capture_from_after_the_cut_is_not_announced_as_the_cuts() {
    let mut lone = running(config());
    enter(&mut lone, 1, Phase::Preparing);
    // Its capture for the cut answers a request from before the cut.
    receive(&mut lone, 10);
    lone.hear(B, Message::StreamStatus(stream_status(10, Pressure::Full)), &[]);
    enter(&mut lone, 1, Phase::Cutting);
    capture(&mut lone, 0);
    enter(&mut lone, 1, Phase::Writing);
    store(&mut lone, 1);
    copied(&mut lone, 1, false);

    assert!(lone.hear(B, Message::StreamStatus(stream_status(10, Pressure::Full)), &[]).contains(&ASKED));
    let acts = capture(&mut lone, 10);
    assert_eq!(announced(&acts), [(None, mark(10))]);
}
