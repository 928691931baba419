//! One-sided messages are served at the same calls in replay, and cost nothing while there are none.

use crate::solo::{Solo, UNEXPECTED_LIMIT, from, message};
use regrow_protocol::forecast::Outcomes;
use regrow_protocol::rank::{Engine, Recalled, Report, Stall, Timing};
use regrow_protocol::{ORIGIN, Rank};

fn serving(mut rank: Solo) -> Solo {
    rank.engine.open_service(0..4);
    rank
}

/// Waits for a message of this source. Returns the sources that it served instead, if any.
fn receive(rank: &mut Solo, source: Rank) -> Result<Vec<Rank>, Stall> {
    let request = rank.post(from(source));
    rank.wait_or_serve(request)
}

#[test]
fn a_rank_that_is_sent_none_records_what_it_would_without_a_window() {
    let run = |mut rank: Solo| {
        for _ in 0..200 {
            rank.hear_from([1]);
            assert_eq!(receive(&mut rank, 1), Ok(vec![]));
            rank.send(2);
        }
        rank.link.reports
    };
    assert_eq!(run(serving(Solo::new(Timing::Ahead))), run(Solo::new(Timing::Ahead)));
}

#[test]
fn replay_waits_for_the_same_batch_and_serves_it_in_the_same_order() {
    let mut first = serving(Solo::plain());
    first.hear_one_sided([3, 2, 3]);
    assert_eq!(receive(&mut first, 1), Ok(vec![3, 3, 2]));

    let mut second = serving(first.successor());
    let request = second.post(from(1));
    second.hear_one_sided([2, 2, 1, 3]);
    assert_eq!(second.wait_or_serve(request), Err(Stall::Pending));
    second.hear_one_sided([3]);
    assert_eq!(second.wait_or_serve(request), Ok(vec![3, 3, 2]));
    assert_eq!(second.wait_or_serve(request), Ok(vec![2, 1]));
}

#[test]
fn nothing_is_served_while_a_predecessor_may_have_gone_on_by_a_forecast() {
    let mut first = serving(Solo::plain());
    first.forecast(ORIGIN, Outcomes::Named { count: 5 });

    let mut second = serving(first.successor());
    let request = second.post(from(1));
    second.hear_one_sided([2]);
    assert_eq!(second.wait_or_serve(request), Err(Stall::Pending));
    second.hear_no_more(1);
    assert_eq!(second.wait_or_serve(request), Ok(vec![2]));
}

/// Output does not wait for a call that was passed, so only a receipt can keep the successor from serving before it.
#[test]
fn a_wait_that_served_nothing_after_a_passed_call_serves_nothing_in_replay() {
    let mut first = serving(Solo::plain());
    first.forecast(ORIGIN, Outcomes::Named { count: 5 });
    assert_eq!(first.recall(), Ok(Recalled::Live));
    first.engine.pass();
    first.hear_from([1]);
    assert_eq!(receive(&mut first, 1), Ok(vec![]));

    let mut second = serving(first.successor());
    second.hear_one_sided([2]);
    assert_eq!(second.recall(), Ok(Recalled::Missed));
    assert_eq!(receive(&mut second, 1), Err(Stall::Pending));
    assert_eq!(second.times_reported(Report::NewGround), 0);
}

#[test]
fn a_replay_that_is_sent_other_messages_or_makes_other_calls_halts() {
    let mut first = serving(Solo::plain());
    first.hear_one_sided([2]);
    assert_eq!(receive(&mut first, 1), Ok(vec![2]));

    let mut other_messages = serving(first.successor());
    other_messages.hear_from([2, 2]);
    assert!(matches!(receive(&mut other_messages, 1), Err(Stall::Diverged(_))));
    let mut no_window = first.successor();
    no_window.hear_one_sided([2]);
    assert!(matches!(receive(&mut no_window, 1), Err(Stall::Diverged(_))));
    assert!(matches!(serving(first.successor()).read(1), Err(Stall::Diverged(_))));
}

#[test]
fn a_flood_of_them_does_not_keep_a_wait_from_ending() {
    let mut rank = serving(Solo::plain());
    let request = rank.post(from(1));
    rank.hear_one_sided([2]);
    assert_eq!(rank.wait_or_serve(request), Ok(vec![2]));
    rank.hear_one_sided([2]);
    rank.hear_from([1]);
    rank.engine.take_arrivals(&mut rank.link).unwrap();
    assert_eq!(rank.wait_or_serve(request), Ok(vec![]));
}

#[test]
fn polls_that_succeed_leave_a_backlog_with_its_sender() {
    let mut rank = serving(Solo::plain());
    (0..1000).for_each(|_| _ = rank.hear_message(1, &message(UNEXPECTED_LIMIT / 100)));
    for _ in 0..20 {
        rank.engine.begin();
        let looked = rank.engine.poll_or_serve(&mut rank.link, false, Engine::poll_nothing);
        assert_eq!(looked, Ok(Ok(())));
    }
    assert!(rank.link.inbox.len() > 700);
}
