//! What a rank keeps is bounded, and what it takes or needs is told to its daemon.

use crate::solo::{ANY, Solo, UNEXPECTED_LIMIT, from, message, probe};
use regrow_protocol::forecast::Outcomes;
use regrow_protocol::rank::{Report, Stall};

#[test]
fn a_request_that_is_freed_gives_up_its_buffer_once_it_is_complete() {
    let mut rank = Solo::plain();
    let [early, late] = [1, 2].map(|source| rank.post(from(source)));
    rank.engine.forget(early);
    assert_eq!(rank.buffers_in_use(), 2);

    rank.hear_from([1, 2, 3]);
    rank.receive(from(3));
    assert_eq!(rank.buffers_in_use(), 1);
    rank.engine.forget(late);
    assert_eq!(rank.buffers_in_use(), 0);
}

#[test]
fn a_source_stays_throttled_until_half_of_its_backlog_has_been_received() {
    let mut rank = Solo::plain();
    for _ in 0..10 {
        rank.hear_message(1, &message(UNEXPECTED_LIMIT / 10));
    }
    rank.ask(probe(from(2))).unwrap();
    assert_eq!(rank.times_reported(Report::Throttle(1)), 1);

    for left in (4..10).rev() {
        rank.receive(from(1));
        rank.ask(probe(from(2))).unwrap();
        assert_eq!(rank.times_reported(Report::Unthrottle(1)), usize::from(left < 5), "with {left} left");
    }
}

#[test]
fn replay_asks_for_more_of_a_throttled_source_before_it_has_run_out() {
    let mut first = Solo::plain();
    first.hear_from([3, 1, 1, 3]);
    [3, 1, 1, 3].into_iter().for_each(|source| _ = first.receive(from(source)));
    for (backlog, is_low) in [(4, true), (5, false)] {
        let mut rank = first.successor();
        for source in [vec![2; 10], vec![1; backlog], vec![3]].concat() {
            rank.hear_message(source, &message(UNEXPECTED_LIMIT / 10));
        }
        [3, 1, 1].into_iter().for_each(|source| _ = rank.receive(from(source)));
        let request = rank.post(from(3));
        assert_eq!(rank.wait(request), Err(Stall::Pending));
        assert!(rank.times_reported(Report::Throttle(1)) > 0);
        let reports = [Report::Unthrottle(1), Report::Unthrottle(2)];
        assert_eq!(reports.map(|it| rank.times_reported(it)), [usize::from(is_low), 0], "{backlog}");
    }
}

#[test]
fn a_capture_takes_what_is_in_the_inbox_so_that_its_senders_may_free_it() {
    let mut rank = Solo::plain();
    rank.hear_from([1; 1000]);
    let end = rank.hear_message(1, &message(8));
    rank.receive(ANY);
    rank.receive(ANY);

    let capture = rank.engine.capture(&mut rank.link).unwrap();
    assert!(matches!(capture.taken[..], [(1, mark)] if mark.position == end), "{capture:?}");
    assert_eq!(capture.deliveries, 2);
}

#[test]
fn a_rank_says_once_that_it_needs_the_rest_of_a_message() {
    let (mut rank, long) = (Solo::plain(), message(5000));
    let request = rank.post(ANY);
    let end = rank.hear(1, &long[..1000]) + long[1000..].len() as u64;
    for _ in 0..3 {
        assert_eq!(rank.wait(request), Err(Stall::Pending));
        assert_eq!(rank.times_reported(Report::Needs { source: 1, end }), 1);
    }
}

#[test]
fn a_rank_needs_nothing_of_a_message_that_is_all_in_its_inbox() {
    let mut rank = Solo::plain();
    message(5000).chunks(1000).for_each(|piece| _ = rank.hear(1, piece));
    rank.receive(ANY);
    assert!(!rank.link.reports.iter().any(|report| matches!(report, Report::Needs { .. })));
}

/// A successor that has posted a receive for source 1, and waits for source 2, while so many bytes of that message come.
fn replay_beside_a_long_message(len: usize) -> Solo {
    let mut first = Solo::plain();
    first.post(from(1));
    first.hear_from([2]);
    first.receive(from(2));

    let mut rank = first.successor();
    rank.post(from(1));
    message(10 * UNEXPECTED_LIMIT)[..len].chunks(10_000).for_each(|piece| _ = rank.hear(1, piece));
    let request = rank.post(from(2));
    assert_eq!(rank.wait(request), Err(Stall::Pending));
    rank
}

#[test]
fn replay_keeps_back_a_long_message_that_it_does_not_need_yet_and_throttles_its_source() {
    let rank = replay_beside_a_long_message(3 * UNEXPECTED_LIMIT);
    assert_eq!([Report::Throttle(1), Report::Unthrottle(1)].map(|it| rank.times_reported(it)), [1, 0]);
    assert_eq!(rank.bytes_in_buffers(), 0);
}

#[test]
fn replay_keeps_back_only_so_much_of_a_source_that_sends_on() {
    let rank = replay_beside_a_long_message(5 * UNEXPECTED_LIMIT);
    assert_eq!(rank.times_reported(Report::Unthrottle(1)), 1);
}

/// MPI forbids a look at it. To keep more back could take all the memory of a program that keeps that rule.
#[test]
fn replay_fills_the_buffer_of_a_pending_receive_for_a_source_that_sends_on() {
    let rank = replay_beside_a_long_message(5 * UNEXPECTED_LIMIT);
    assert_ne!(rank.bytes_in_buffers(), 0);
}

/// A known issue. The earlier forecast may be false, and that receive would then get the message.
#[test]
#[should_panic(expected = "the message is copied")]
fn known_issue_replay_copies_no_long_message_that_overtakes_the_one_forecast_for_an_earlier_wildcard() {
    for (sources, complaint) in [([1, 2], "no buffer gets it"), ([2, 1], "the message is copied")] {
        let mut first = Solo::plain();
        for source in sources {
            first.foresee(source);
            first.post(ANY);
        }
        first.forecast(regrow_protocol::ORIGIN, Outcomes::Named { count: 1 });
        let mut rank = first.successor();
        let [.., request] = [ANY, ANY, from(3)].map(|pattern| rank.post(pattern));
        message(10 * UNEXPECTED_LIMIT).chunks(10_000).for_each(|piece| _ = rank.hear(1, piece));
        assert_eq!(rank.wait(request), Err(Stall::Pending));
        assert!(rank.bytes_in_buffers() > 0, "{complaint}");
    }
}
