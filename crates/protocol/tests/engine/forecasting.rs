//! Forecasts are guesses. But they must not pile up, keep a rank waiting, or be miscounted.

use crate::solo::{ANY, Solo, from, probe, test_any, wait_any, wait_some};
use regrow_protocol::ORIGIN;
use regrow_protocol::forecast::Outcomes;
use regrow_protocol::rank::{Address, Answer, Pattern, Query, Report, Stall, Timing};
use regrow_protocol::receipt::Receipt;

/// A rank that has made many choices, all of which came in order.
fn used_to_choosing() -> Solo {
    let mut rank = Solo::new(Timing::Ahead);
    for _ in 0..100 {
        rank.hear_from([1]);
        let request = rank.post(from(1));
        rank.ask(wait_any(&[request])).unwrap();
        rank.wait(request).unwrap();
        rank.send(1);
    }
    rank
}

#[test]
fn a_rank_that_stops_holding_out_takes_the_request_that_is_complete() {
    let mut rank = used_to_choosing();
    let requests = [1, 2].map(|source| rank.post(from(source)));
    rank.hear_from([2]);
    assert_eq!(rank.ask(wait_any(&requests)), Err(Stall::Pending));
    assert!(rank.engine.is_holding_out());

    // Rank 1 may be waiting for what this one does about rank 2's message.
    rank.engine.stop_holding_out();
    assert_eq!(rank.ask(wait_any(&requests)), Ok(Answer::One(1)));
}

#[test]
fn a_flood_does_not_keep_a_rank_that_holds_out_from_its_deadline() {
    let mut rank = used_to_choosing();
    let requests = [1, 2].map(|source| rank.post(from(source)));
    rank.hear_from([2; 2000]);
    assert_eq!(rank.ask(wait_any(&requests)), Err(Stall::Pending));
    assert!(rank.engine.is_holding_out() && !rank.link.inbox.is_empty(), "it has taken the whole flood");
    rank.engine.stop_holding_out();
    assert_eq!(rank.ask(wait_any(&requests)), Ok(Answer::One(1)));
}

/// Two requests, of which the second completes first. Says whether the rank held out for the first.
fn holds_out_in_a_step(rank: &mut Solo, is_in_vain: bool) -> bool {
    let requests = [1, 2].map(|source| rank.post(from(source)));
    rank.hear_from([2]);
    let has_held_out = rank.ask(wait_any(&requests)) == Err(Stall::Pending);
    if has_held_out && is_in_vain {
        rank.engine.stop_holding_out();
        rank.ask(wait_any(&requests)).unwrap();
    }
    rank.hear_from([1]);
    if has_held_out && !is_in_vain {
        assert_eq!(rank.ask(wait_any(&requests)), Ok(Answer::One(0)));
    }
    requests.into_iter().for_each(|request| _ = rank.wait(request).unwrap());
    rank.send(1);
    has_held_out
}

#[test]
fn a_neighbour_that_is_late_once_costs_no_receipt_in_the_next_step() {
    let mut rank = used_to_choosing();
    assert!(holds_out_in_a_step(&mut rank, true));
    assert!(holds_out_in_a_step(&mut rank, false));
}

#[test]
fn a_neighbour_that_is_always_late_is_waited_for_longer_until_a_wait_delays_a_send() {
    let mut rank = used_to_choosing();
    assert!((0..1000).all(|_| holds_out_in_a_step(&mut rank, true)));
    assert_eq!(rank.engine.patience(), 32);

    let requests = [1, 2].map(|source| rank.post(from(source)));
    rank.hear_from([1]);
    rank.ask(wait_any(&requests)).unwrap();
    rank.wait(requests[0]).unwrap();
    rank.send(1);
    assert_eq!(rank.engine.patience(), 1);
}

#[test]
fn a_collector_that_never_sends_and_replaces_each_request_is_kept_waiting_only_once() {
    let mut collector = used_to_choosing();
    let (mut requests, mut waits) = ([1, 2].map(|source| collector.post(from(source))), 0);
    for turn in 1..1000 {
        let index = usize::from(turn % 50 != 0);
        let source = index as u32 + 1;
        collector.hear_from([source]);
        while collector.ask(wait_any(&requests)) == Err(Stall::Pending) {
            collector.engine.stop_holding_out();
            waits += 1;
        }
        collector.wait(requests[index]).unwrap();
        requests[index] = collector.post(from(source));
    }
    assert_eq!(waits, 1);
}

#[test]
fn a_master_that_answers_each_worker_at_once_is_never_kept_waiting() {
    let mut master = used_to_choosing();
    let slow = master.post(from(1));
    let first = master.post(from(2));
    master.hear_from([2]);
    master.ask(wait_any(&[first, slow])).unwrap();
    master.wait(first).unwrap();
    for _ in 0..100 {
        master.send(2);
        master.hear_from([2]);
        let quick = master.post(from(2));
        assert_eq!(master.ask(wait_any(&[slow, quick])), Ok(Answer::One(1)));
        master.wait(quick).unwrap();
    }
}

#[test]
fn one_forecast_serves_for_many_choices() {
    let rank = used_to_choosing();
    assert_eq!(rank.forecasts().filter(|it| matches!(it.outcomes, Outcomes::Choices { .. })).count(), 1);
}

#[test]
fn a_foreseen_wait_for_some_needs_no_receipt_unless_it_is_for_very_many() {
    for (count, named, receipts) in [(2, 2, 0), (4097, 4096, 1)] {
        let mut rank = Solo::plain();
        rank.forecast(ORIGIN, Outcomes::Choices { count: 1 });
        let requests: Vec<_> = (0..count).map(|_| rank.post(from(1))).collect();
        rank.hear_from(std::iter::repeat_n(1, count).chain([2]));
        rank.receive(from(2));
        assert_eq!(rank.ask(wait_some(&requests)).unwrap().indices().len(), named);
        assert_eq!(rank.receipts().filter(|it| matches!(it, Receipt::Decided { .. })).count(), receipts);
    }
}

#[test]
fn a_steady_loop_has_few_forecasts_and_none_reaches_beyond_25_000_receives() {
    let mut rank = Solo::new(Timing::Ahead);
    let (mut forecasts, mut ends) = (0, [ORIGIN; 2]);
    for source in [1, 2, 3].into_iter().cycle().take(70_000) {
        rank.hear_from([source; 2]);
        [from(source), ANY].into_iter().for_each(|pattern| _ = rank.receive(pattern));
        for forecast in rank.forecasts() {
            ends[usize::from(matches!(forecast.outcomes, Outcomes::Wildcards { .. }))] = forecast.end();
            forecasts += 1;
        }
        let [named, wildcard, ..] = rank.engine.next_numbers();
        assert!(ends[0].saturating_sub(named) + ends[1].saturating_sub(wildcard) <= 25_000);
        rank.link.reports.clear();
    }
    assert!(forecasts < 100, "{forecasts} forecasts");
}

#[test]
fn named_receives_that_never_repeat_need_no_receipts_and_few_forecasts() {
    let mut rank = Solo::new(Timing::Ahead);
    for turn in 0..20_000u64 {
        let source = ((turn * turn).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32 % 3 + 1;
        rank.hear_from([source]);
        rank.receive(from(source));
    }
    assert!(rank.receipts().all(|receipt| matches!(receipt, Receipt::Forecast(_))));
    assert!(rank.forecasts().count() < 20);
}

#[test]
fn a_wildcard_or_a_cancellation_costs_the_named_receives_after_it_no_receipt() {
    let mut rank = Solo::new(Timing::Ahead);
    let cancelled = rank.post(from(1));
    rank.cancel(cancelled).unwrap();
    rank.hear_from([1; 4]);
    [ANY, from(1), from(1), from(1)].into_iter().for_each(|pattern| _ = rank.receive(pattern));
    assert_eq!(rank.receipts().filter(|it| matches!(it, Receipt::Delivery { .. })).count(), 1);
}

#[test]
fn a_source_that_keeps_sending_something_else_does_not_keep_a_successor_waiting() {
    let mut first = Solo::plain();
    first.forecast(ORIGIN, Outcomes::Named { count: 2 });
    first.forecast(ORIGIN, Outcomes::Choices { count: 1 });

    let mut second = first.successor();
    let requests = [Pattern { tag: Some(1), ..from(1) }, from(1)].map(|pattern| second.post(pattern));
    let answer = (0..200).find_map(|_| {
        second.hear_from([1]);
        second.ask(wait_any(&requests)).ok()
    });
    assert_eq!(answer, Some(Answer::One(1)));
}

#[test]
fn a_message_that_overtakes_very_many_gets_a_receipt() {
    for (overtaken, receipts) in [(100, 0), (200, 1)] {
        let mut rank = Solo::new(Timing::Ahead);
        let mut sender = Solo::plain();
        let mut last = sender.engine.start_send(Address { to: 0, context: 0, tag: 1 }, &[], false);
        sender.engine.poll_send(&mut sender.link, &mut last, &[]).unwrap();
        rank.hear_from(std::iter::repeat_n(1, overtaken));
        rank.hear_message(1, &sender.link.appended);
        rank.receive(Pattern { tag: Some(1), ..from(1) });
        assert_eq!(rank.receipts().filter(|it| matches!(it, Receipt::Delivery { .. })).count(), receipts);
    }
}

#[test]
fn a_program_that_only_tests_is_never_kept_waiting_and_its_replay_misses_as_often() {
    let mut first = used_to_choosing();
    for _ in 0..100 {
        let requests = [first.post(from(1))];
        assert_eq!(first.ask(test_any(&requests)), Ok(Answer::Missed));
        first.hear_from([1]);
        assert_eq!(first.ask(test_any(&requests)), Ok(Answer::One(0)));
        first.wait(requests[0]).unwrap();
        first.send(1);
    }
    let checkpoint = first.checkpoint();
    let requests = [first.post(from(1))];
    (0..3).for_each(|_| assert_eq!(first.ask(test_any(&requests)), Ok(Answer::Missed)));
    first.send(2);

    let mut second = first.successor_from(checkpoint);
    let requests = [second.post(from(1))];
    second.hear_from([1]);
    (0..3).for_each(|_| assert_eq!(second.ask(test_any(&requests)), Ok(Answer::Missed)));
}

#[test]
fn a_probe_that_names_its_source_needs_no_receipt() {
    let mut rank = used_to_choosing();
    rank.link.reports.clear();
    rank.hear_from([2]);
    assert!(rank.ask(Query { blocking: true, ..probe(from(2)) }).unwrap().probed().is_some());
    rank.receive(from(2));
    assert_eq!(rank.receipts().filter(|it| it.holds_sends()).count(), 0);
}

/// The wildcard's receipt is replayed as soon as it is posted. That needs the named receive's message, which
/// came within reach of its forecast only after the program had taken the many that were sent before it.
#[test]
fn a_match_that_a_receipt_proves_is_repeated_before_it_is_within_reach() {
    const BETWEEN: usize = 200;
    let mut sender = Solo::plain();
    for _ in 0..2 {
        let mut sending = sender.engine.start_send(Address { to: 0, context: 0, tag: 1 }, &[], false);
        sender.engine.poll_send(&mut sender.link, &mut sending, &[]).unwrap();
    }
    let run = |rank: &mut Solo| {
        rank.hear_from([1; BETWEEN]);
        sender
            .link
            .appended
            .chunks(sender.link.appended.len() / 2)
            .for_each(|it| _ = rank.hear_message(1, it));
        let requests = [from(1), ANY].map(|pattern| rank.post(Pattern { tag: Some(1), ..pattern }));
        (0..BETWEEN).for_each(|_| _ = rank.receive(Pattern { tag: Some(0), ..from(1) }));
        requests.map(|request| rank.wait(request).map(|status| status.source))
    };

    let mut first = Solo::plain();
    first.forecast(ORIGIN, Outcomes::Named { count: 1000 });
    assert_eq!(run(&mut first), [Ok(1), Ok(1)]);
    assert_eq!(first.receipts().filter(|it| matches!(it, Receipt::Delivery { .. })).count(), 1);
    assert_eq!(run(&mut first.successor()), [Ok(1), Ok(1)]);
}

#[test]
fn a_send_is_held_for_forecasts_as_its_own_incarnation_counts_them() {
    let exchange = |rank: &mut Solo| {
        rank.foresee(1);
        rank.hear_from([1]);
        rank.receive(ANY);
        rank.send(1);
    };
    let mut first = Solo::plain();
    (0..3).for_each(|_| exchange(&mut first));
    let checkpoint = first.checkpoint();

    let mut second = first.successor_from(checkpoint);
    second.read(7).unwrap();
    exchange(&mut second);
    assert_eq!(second.link.reports.last(), Some(&Report::Foreseen { forecasts: 1, deliveries: 1 }));
}

#[test]
fn a_rank_that_has_no_use_for_forecasts_makes_none() {
    let mut rank = Solo::plain();
    rank.hear_from([1]);
    rank.receive(from(1));
    assert_eq!(rank.forecasts().count(), 0);
}

#[test]
fn a_glance_beyond_the_receipts_does_not_end_the_following_of_forecasts() {
    let mut first = Solo::plain();
    first.foresee(1);
    first.hear_from([1, 2]);
    assert_eq!(first.receive(ANY), 1);
    first.send(3);

    // It glances more often, as a thread may that waits for a lock.
    let mut second = first.successor();
    for now in 0..3 {
        second.glance(now).unwrap();
    }
    second.hear_from([2, 1]);
    assert_eq!(second.receive(ANY), 1, "rank 3 has been told so");
}
