//! Rank 0 is restarted here, and its replay is compared with what its predecessor sent and printed.

use crate::hosting::{capture, mark, proposed, restarted, save};
use crate::lone::*;
use crate::sending::{ONE, TWO, answer, place_receivers, shipment, write};
use regrow_protocol::Destination::{Stderr, Stdout};
use regrow_protocol::machine::{Exit, Manifest, RankEvent, Tail};
use regrow_protocol::message::{Message, ReceiptLog};
use regrow_protocol::rank::Report;
use regrow_protocol::receipt::Receipt;
use regrow_protocol::roster::Proposal;
use regrow_protocol::{IncarnationId, Mark, ORIGIN};

/// From a checkpoint with these tails, and with these receipts to replay.
pub fn restored(tails: &[Tail], script: &[Receipt]) -> Lone {
    restored_after(None, tails, script)
}

/// The same, with what the checkpoint `earlier` has noted of stderr.
fn restored_after(earlier: Option<&Manifest>, tails: &[Tail], script: &[Receipt]) -> Lone {
    let mut lone = Lone::new(config());
    lone.place(0, &[set(1, 0, &[B, C, D]), set(2, 1, &[ME, B, C])]);
    place_receivers(&mut lone);

    let mut log = Vec::new();
    script.iter().for_each(|receipt| receipt.encode(&mut log));
    let receipts =
        Some(ReceiptLog { writer: 0, base: ORIGIN, end: ORIGIN + log.len() as u64, own: Default::default() });
    for replica in [B, C] {
        let sealed = Message::Sealed {
            by: incarnation_id(1),
            receipts,
            copies: vec![checkpoint(0, 1).into()],
            durable: None,
            pledge: None,
        };
        lone.hear(replica, sealed, &[]);
    }
    let (taken, tails) = (Vec::new(), tails.to_vec());
    let stdout = tails.iter().find(|tail| tail.stream == regrow_protocol::Destination::Stdout);
    let printed = stdout.map_or(Mark::START, |tail| tail.base.after(&vec![0; tail.bytes() as usize]));
    let manifest = Manifest {
        receipts: ORIGIN,
        deliveries: 0,
        taken,
        tails,
        printed,
        unrepeated: earlier.map(|it| it.unrepeated.clone()).unwrap_or_default(),
        image_len: 1,
        verdict: Default::default(),
        exit: None,
    };
    lone.step(|machine, _, _| assert!(machine.handle_fetched(checkpoint(0, 1), &manifest)));
    lone.hear(B, Message::Excerpt { by: incarnation_id(1), writer: 0, at: ORIGIN }, &log);
    assert_eq!(lone.machine.statuses().count(), 1, "it runs");
    lone
}

/// The mark after `len` bytes that are not what replay writes.
fn ones(len: usize) -> Mark {
    Mark::START.after(&vec![1; len])
}

fn diverges(acts: &[Act]) -> bool {
    let is_halt =
        |act: &Act| matches!(act, Act::Propose(Proposal::Halt { reason, .. }) if reason.contains("diverged"));
    acts.iter().any(is_halt)
}

fn exit(lone: &mut Lone) -> Vec<Act> {
    lone.rank(0, RankEvent::Exited(Exit::Orderly(0)))
}

#[test]
fn nothing_that_follows_a_replayed_message_leaves_before_that_has_been_compared() {
    for (first_time, is_faithful) in [(mark(100), true), (ones(100), false)] {
        let mut lone = restored(&[], &[]);
        write(&mut lone, ONE, 100);
        write(&mut lone, TWO, 50);
        assert!(!answer(&mut lone, TWO, Mark::START, Mark::START).contains(&shipment(C, TWO, 50)));

        let acts = answer(&mut lone, ONE, first_time, Mark::START);
        assert_eq!(acts.contains(&shipment(C, TWO, 50)), is_faithful);
        assert_eq!(diverges(&acts), !is_faithful);
    }
}

/// Rank 1 has 100 bytes, and replay has written only new ones for rank 2.
fn withholding() -> Lone {
    let mut lone = restored(&[], &[Receipt::Receiver(1)]);
    let acts = [
        write(&mut lone, TWO, 50),
        answer(&mut lone, TWO, Mark::START, Mark::START),
        answer(&mut lone, ONE, mark(100), Mark::START),
    ];
    assert!(!acts.concat().contains(&shipment(C, TWO, 50)));
    lone
}

#[test]
fn new_bytes_are_withheld_until_replay_has_repeated_every_stream() {
    let mut lone = withholding();
    assert!(!write(&mut lone, ONE, 99).contains(&shipment(C, TWO, 50)));
    assert!(write(&mut lone, ONE, 1).contains(&shipment(C, TWO, 50)));
}

#[test]
fn withheld_bytes_are_let_go_for_a_rank_that_withholds_too_and_not_for_one_that_only_waits() {
    let by = IncarnationId { rank: 2, incarnation: 0 };
    let last = regrow_protocol::message::Wait { by, source: 0, taken: ORIGIN };
    for recovering in [false, true] {
        let (mut lone, mut first) = (withholding(), last);
        (first.by.rank, first.by.incarnation) = (1, 1);
        lone.decide(|roster| roster.ranks.update(1, |it| it.recovering = recovering));
        let acts = lone.hear(C, Message::Awaited { first, last, of: 1, hops: 1 }, &[]);
        assert!(!acts.contains(&shipment(C, TWO, 50)));
        let acts = lone.hear(C, Message::AskCompared { by, of: incarnation_id(1) }, &[]);
        assert!(acts.contains(&shipment(C, TWO, 50)));
    }
}

#[test]
fn withheld_bytes_leave_as_far_as_a_predecessor_wrote_the_same() {
    let mut lone = withholding();
    assert!(lone.rank(0, RankEvent::Report(Report::Repeated)).contains(&shipment(C, TWO, 50)));
    assert!(!write(&mut lone, TWO, 1).iter().any(|act| matches!(act, Act::Ship(..))));
}

#[test]
fn a_replay_that_ends_without_a_line_halts_only_if_that_had_its_place() {
    let later = Receipt::Decided { call: 9 << 16, outcome: regrow_protocol::receipt::Outcome::All };
    let [at_once, behind_pass] = [0, 8 << 16].map(|pass| Receipt::Placed { pass });
    let printed = Receipt::Printed(mark(80));
    for (script, is_placed) in [
        (vec![printed.clone()], false),
        (vec![at_once, printed.clone()], true),
        (vec![behind_pass.clone(), printed.clone()], false),
        (vec![behind_pass, printed, later], true),
    ] {
        for is_excused in [false, true] {
            let mut lone = restored(&[], &script);
            is_excused.then(|| lone.rank(0, RankEvent::OutputIsUnplaced));
            let acts = lone.rank(0, RankEvent::ReplayHasPrinted);
            assert_eq!(diverges(&acts), is_placed && !is_excused, "{script:?}");
        }
    }
}

#[test]
fn withheld_bytes_are_let_go_if_they_fill_the_log() {
    let full = RankEvent::Pressure(regrow_protocol::message::Pressure::Full);
    assert!(withholding().rank(0, full).contains(&shipment(C, TWO, 50)));
}

/// Rank 1 has 100 bytes that replay has not written, and a MiB for rank 2 fills the log.
fn overflow(predecessors_log: u64) -> Vec<Act> {
    let mut lone = restored(&[], &[Receipt::Receiver(1), Receipt::Backlog(predecessors_log)]);
    let full = RankEvent::Pressure(regrow_protocol::message::Pressure::Full);
    [
        write(&mut lone, TWO, 1 << 20),
        answer(&mut lone, TWO, Mark::START, Mark::START),
        lone.rank(0, full),
        answer(&mut lone, ONE, mark(100), Mark::START),
        lone.wait(2 * WAIT_FOR_MACHINES),
    ]
    .concat()
}

#[test]
fn a_replay_whose_full_log_holds_more_than_its_predecessors_did_has_diverged_if_it_owes_anything() {
    for (predecessors_log, is_cramped) in [((1 << 20) - 1, false), (1 << 20, true)] {
        let acts = overflow(predecessors_log);
        assert_eq!((crate::hosting::ships(&acts), diverges(&acts)), (is_cramped, !is_cramped));
    }
}

/// A known issue. It cannot be told from a faithful replay.
#[test]
#[should_panic(expected = "it has let go")]
fn known_issue_a_replay_that_fills_a_smaller_log_than_its_predecessors_reaches_no_survivor() {
    assert!(!crate::hosting::ships(&overflow(2 << 20)), "it has let go");
}

/// A checkpoint in the middle of the replay would start from the receiver's digest, and hide the difference for good.
#[test]
fn what_a_receiver_has_covered_is_compared_before_it_is_freed() {
    for to in [ONE, Stdout, Stderr] {
        let mut lone = restored(&[], &[]);
        answer(&mut lone, to, ones(100), ones(40));
        let acts = write(&mut lone, to, 50);
        assert!(diverges(&acts), "{to:?}");
        assert!(!acts.contains(&Act::Free(0, to, ORIGIN + 40)), "{to:?}");
    }
}

#[test]
fn a_rank_that_has_diverged_may_go_on_writing_after_its_log_has_spilled() {
    let mut lone = restored(&[], &[]);
    answer(&mut lone, ONE, ones(100), ones(40));
    assert!(diverges(&write(&mut lone, ONE, 50)));
    lone.spilled = ORIGIN + 50;
    assert!(!write(&mut lone, ONE, 10).iter().any(|act| matches!(act, Act::Ship(..) | Act::Free(..))));
}

#[test]
fn a_replay_that_prints_less_halts_even_with_no_console() {
    let mut lone = restored(&[], &[Receipt::Printed(mark(80))]);
    assert!(!diverges(&write(&mut lone, Stdout, 79)));
    assert!(diverges(&exit(&mut lone)));
}

/// A rank that captures during a replay may have printed a line, and not yet passed its receipt.
#[test]
fn what_a_checkpoint_has_printed_need_not_be_printed_again() {
    let printed = Tail { stream: Stdout, base: Mark::START, end: ORIGIN + 80 };
    assert!(!diverges(&exit(&mut restored(&[printed], &[Receipt::Printed(mark(80))]))));
}

/// What a receipt has of stderr beyond the limit.
fn digest_of_stderr(end: Mark) -> Receipt {
    Receipt::Stderr { end, bytes: Vec::new() }
}

/// The rank writes this much to stderr, and exits. A doubt must hold that exit back.
fn ends_with_doubt(mut lone: Lone, len: usize) -> bool {
    let mut acts = lone.rank(0, RankEvent::Stderr(vec![0; len]));
    acts.extend([exit(&mut lone), save(&mut lone), lone.wait(5 * crate::hosting::SECOND)].concat());
    let has_doubt = proposed(&acts).iter().any(|it| matches!(it, Proposal::Doubt(_)));
    let has_exited = proposed(&acts).iter().any(|it| matches!(it, Proposal::Exited { .. }));
    assert!(!diverges(&acts) && has_doubt != has_exited, "{acts:?}");
    has_doubt
}

#[test]
fn stderr_beyond_the_limit_that_is_never_repeated_leaves_a_doubt_though_a_checkpoint_has_followed() {
    let mut lone = restarted(config(), &[digest_of_stderr(mark(100))]);
    lone.rank(0, RankEvent::WantsCheckpoint);
    let acts = capture(&mut lone, 0);
    let manifest = acts.iter().find_map(|act| if let Act::Pin(_, it) = act { Some(it) } else { None });
    assert!(manifest.is_some(), "{acts:?}");
    for (len, is_lost) in [(0, true), (99, true), (100, false), (150, false)] {
        assert_eq!(ends_with_doubt(restored_after(manifest, &[], &[]), len), is_lost, "{len}");
    }
}

#[test]
fn stderr_beyond_the_limit_that_only_an_unfinished_replay_has_written_leaves_a_doubt() {
    for (second, is_lost) in [(ones(50), true), (mark(50), false)] {
        let lone = restored(&[], &[mark(100), second].map(digest_of_stderr));
        assert_eq!(ends_with_doubt(lone, 100), is_lost);
    }
}

#[test]
fn an_abort_waits_for_a_replay_only_while_that_may_print_what_no_console_has() {
    let ends: [fn(&mut Lone) -> Vec<Act>; 3] = [
        |lone| write(lone, Stdout, 80),
        |lone| answer(lone, Stdout, mark(80), Mark::START),
        |lone| lone.rank(0, RankEvent::ReplayHasPrinted),
    ];
    let has_output = Act::Propose(Proposal::HasOutput { incarnation_id: incarnation_id(1) });
    for end in ends {
        let mut lone = restarted(config(), &[Receipt::Printed(mark(80))]);
        let acts = [lone.decide(|roster| roster.abort = Some((1, 3))), save(&mut lone)];
        assert!(!acts.concat().contains(&has_output));
        assert!([end(&mut lone), save(&mut lone)].concat().contains(&has_output));
        lone.rank(0, RankEvent::Report(Report::NewGround));
        let acts = [lone.rank(0, RankEvent::Effect), lone.wait(5 * crate::hosting::SECOND), save(&mut lone)];
        assert!(!acts.concat().iter().any(|act| matches!(act, Act::PermitEffect(..))));
    }
}

/// Its predecessor may have printed a line before those messages, whose receipt was not saved.
#[test]
fn an_abort_waits_for_a_replay_to_repeat_the_messages_that_others_have() {
    let mut lone = withholding();
    let has_output = Act::Propose(Proposal::HasOutput { incarnation_id: incarnation_id(1) });
    let acts = [lone.decide(|roster| roster.abort = Some((1, 3))), save(&mut lone)];
    assert!(!acts.concat().contains(&has_output), "it has answered");
    assert!([write(&mut lone, ONE, 100), save(&mut lone)].concat().contains(&has_output));
}
