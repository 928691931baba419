//! A rank that hears from many: what they may send ahead of it, and that it is none the worse afterwards.

use regrow_protocol::machine::Limits;
use regrow_protocol::message::{Ack, Message};
use regrow_protocol::rank::Pattern;
use regrow_protocol::{Destination, ORIGIN, Rank};
use regrow_sim::workload::{Op, Workload};
use regrow_sim::{Scenario, Story};
use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

const SOURCES: Rank = 12;
const WINDOWS: u64 = 4096;
const LONG: usize = 8 * WINDOWS as usize;
const SHORT: usize = 128;
const QUIET: Duration = Duration::from_secs(6);

fn receive(source: Rank) -> [Op; 2] {
    [Op::Post(Pattern { source: Some(source), context: 0, tag: None }), Op::Wait]
}

/// Runs the job to its end, and gives all that rank 0 said to its sources.
fn acks_of_root(root: Vec<Op>, source: impl Fn(Rank) -> Vec<Op>) -> Vec<Ack> {
    let ranks = std::iter::once(root).chain((1..=SOURCES).map(source));
    let workload = Workload { unexpected_limit: WINDOWS as usize, ..Workload::of(ranks) };
    let limits = Limits { window: 64..WINDOWS, windows: WINDOWS, piece: 64, ..Limits::default() };
    let mut job = Story::new(Scenario { limits, inbox_size: 256, ..Scenario::calm(workload, 3) });
    let acks = Rc::new(RefCell::new(Vec::new()));
    let overheard = acks.clone();
    job.lose_messages(move |_, _, message| {
        if let Message::Ack(ack @ Ack { by: Destination::Rank(0), .. }) = message {
            overheard.borrow_mut().push(ack.clone());
        }
        false
    });
    job.finish().assert_same_as_failure_free();
    acks.take()
}

/// How much had come from a source when it was held up for longest, and told so again and again.
fn resting_point(acks: &[Ack], source: Rank) -> u64 {
    let own: Vec<_> = acks.iter().filter(|ack| ack.of.rank == source).collect();
    let rest = own.chunk_by(|a, b| a.received == b.received).max_by_key(|same| same.len()).unwrap();
    rest[0].received.position - ORIGIN
}

#[test]
fn a_source_gets_a_wide_window_once_the_others_have_fallen_quiet() {
    let root = (1..=SOURCES).chain([1; LONG / SHORT]).flat_map(receive).collect();
    let acks = acks_of_root(root, |rank| {
        let again = [Op::Compute(QUIET)].into_iter().chain([Op::send(0, 0, SHORT); LONG / SHORT]);
        std::iter::once(Op::send(0, 0, LONG)).chain(again.filter(|_| rank == 1)).collect()
    });
    let late = acks.iter().filter(|ack| ack.received.position > ORIGIN + 3 * LONG as u64 / 2);
    assert!(late.map(|ack| ack.limit - ack.received.position).max() > Some(WINDOWS / 2));
}

#[test]
fn wide_windows_that_were_had_in_turn_cannot_all_be_used_at_once() {
    let hear_all = || (1..=SOURCES).flat_map(receive);
    let root = hear_all().chain([Op::Compute(2 * QUIET)]).chain(hear_all()).collect();
    let acks = acks_of_root(root, |rank| {
        let send_after = |turns| [Op::Compute(QUIET * turns), Op::send(0, 0, LONG)];
        [send_after(rank), send_after(SOURCES + 1 - rank)].concat()
    });
    let sent_ahead: u64 = (1..=SOURCES).map(|rank| resting_point(&acks, rank) - LONG as u64).sum();
    assert!(sent_ahead < 4 * WINDOWS, "{sent_ahead}");
}

#[test]
fn sources_that_come_one_by_one_do_not_each_leave_a_wide_window_unmatched() {
    let root = (1..=SOURCES).rev().flat_map(receive).collect();
    let acks = acks_of_root(root, |rank| vec![Op::Compute(QUIET * rank), Op::send(0, 0, LONG)]);
    let unexpected: u64 = (1..SOURCES).map(|rank| resting_point(&acks, rank)).sum();
    assert!(unexpected < 5 * WINDOWS, "{unexpected}");
}

#[test]
fn the_message_that_is_waited_for_has_a_wide_window_however_many_sources_are_busy() {
    let root = (1..=SOURCES).flat_map(receive).collect();
    let acks = acks_of_root(root, |_| vec![Op::send(0, 0, LONG)]);
    for rank in 1..=SOURCES {
        let own = acks.iter().filter(|ack| ack.of.rank == rank);
        assert!(own.map(|ack| ack.limit - ack.received.position).max() > Some(WINDOWS / 2), "{rank}");
    }
}
