//! A faithful replay is told what its predecessor was.

use crate::solo::{
    ANY, Solo, acknowledgement, from, message, moved, probe, synchronous_message, test_any, wait_any,
};
use regrow_protocol::Mark;
use regrow_protocol::ORIGIN;
use regrow_protocol::forecast::Outcomes;
use regrow_protocol::rank::{Address, Answer, Pattern, Recalled, Report, Stall};
use regrow_protocol::receipt::{Outcome, Receipt};

const WAITS_FOR_THE_FORECAST: &str = "it waits for the source that was forecast";

#[test]
fn a_write_that_another_rank_may_know_of_is_not_made_again() {
    let mut first = Solo::plain();
    assert_eq!(first.recall(), Ok(Recalled::Live));
    first.engine.pass();
    first.send(1);

    assert_eq!(first.successor().recall(), Ok(Recalled::Missed));
}

#[test]
fn a_glance_waits_for_the_deliveries_that_came_before_its_receipt() {
    let mut first = Solo::plain();
    first.post(from(1));
    first.hear_from([1]);
    first.checkpoint();
    first.glance(7).unwrap();

    // That checkpoint never became durable.
    let mut second = first.successor();
    second.post(from(1));
    assert_eq!(second.glance(8), Err(Stall::Pending));
    second.hear_from([1]);
    assert_eq!(second.glance(8), Ok(Some(Outcome::Number(7))));
}

#[test]
fn an_acknowledgement_is_repeated_in_the_call_that_made_it_and_no_earlier() {
    let mut first = Solo::plain();
    first.hear(1, &synchronous_message());
    first.receive(ANY);

    let mut second = first.successor();
    second.hear(1, &synchronous_message());
    let request = second.post(ANY);
    second.checkpoint();
    assert_eq!(second.glance(7), Ok(None));
    assert!(second.link.appended.is_empty());
    second.wait(request).unwrap();
    assert_eq!(second.link.appended, acknowledgement());
}

/// It has used a file while it owed an acknowledgement, for which its log had only so much room.
fn owing(mut rank: Solo, room: Option<usize>) -> Solo {
    rank.hear(1, &synchronous_message());
    rank.post(ANY);
    rank.checkpoint();
    rank.link.room = room;
    // No checkpoint is taken inside a file call, and the rank that could make room may be in one too.
    assert_eq!(rank.read(7), Ok(Some(Outcome::Number(7))), "a file call waits for room in the log");
    assert!(rank.glance(8).is_ok(), "a clock waits for room in the log");
    rank
}

#[test]
fn a_file_call_does_not_wait_for_room_and_its_acknowledgement_still_precedes_the_next_send() {
    let rooms = [Some(0), Some(1), None];
    for (before, after) in rooms.into_iter().flat_map(|room| rooms.map(|other| (room, other))) {
        let mut first = owing(Solo::plain(), before);
        first.link.room = None;
        first.send(1);
        let mut second = owing(first.successor(), after);
        second.link.room = None;
        second.send(1);
        let message = moved(&message(8), Mark::START.after(&acknowledgement()));
        assert_eq!(first.link.appended, [acknowledgement(), message].concat());
        assert_eq!(second.link.appended, first.link.appended);
    }
}

#[test]
fn a_rank_does_not_finish_before_such_an_acknowledgement_is_in_its_log() {
    let mut rank = owing(Solo::plain(), Some(1));
    rank.engine.begin();
    assert_eq!(rank.engine.poll_finish(&mut rank.link), Err(Stall::Pending));
    rank.link.room = None;
    assert_eq!(rank.engine.poll_finish(&mut rank.link), Ok(()));
    assert_eq!(rank.link.appended, acknowledgement());
}

/// The daemon takes a stream that is shorter than a predecessor's on new ground for a divergence.
#[test]
fn new_ground_is_not_reported_before_such_an_acknowledgement_is_in_the_log() {
    let ways_on: [fn(&mut Solo); 2] = [|rank| rank.send(1), |rank| assert!(rank.read(10).is_ok())];
    for go_on in ways_on {
        let mut second = owing(owing(Solo::plain(), None).successor(), Some(1));
        assert_eq!(second.read(9), Ok(Some(Outcome::Number(9))));
        assert_eq!(second.times_reported(Report::NewGround), 0, "it has sent less than its predecessor");
        second.link.room = None;
        go_on(&mut second);
        assert_eq!(second.times_reported(Report::NewGround), 1);
    }
}

/// A wait-for probe would come round, if the source is in replay too and waits for that acknowledgement.
#[test]
fn a_wait_for_a_message_is_not_reported_before_an_owed_acknowledgement_is_in_the_log() {
    let mut first = owing(Solo::plain(), None);
    first.post(from(2));
    first.hear_from([2]);
    first.checkpoint();
    first.read(9).unwrap();

    let mut second = owing(first.successor(), Some(0));
    let awaiting = Report::Awaiting { source: 2, taken: ORIGIN };
    second.post(from(2));
    assert_eq!(second.read(0), Err(Stall::Pending));
    assert_eq!(second.times_reported(awaiting.clone()), 0, "it has more to send without that message");
    second.link.room = None;
    assert_eq!(second.read(0), Err(Stall::Pending));
    assert_eq!(second.times_reported(awaiting), 1);
    second.hear_from([2]);
    assert_eq!(second.read(0), Ok(Some(Outcome::Number(9))));
}

#[test]
fn an_engine_that_takes_over_numbers_its_calls_after_those_of_the_last() {
    let (mut first, mut second) = (Solo::plain(), Solo::plain());
    first.read(1).unwrap();
    second.engine.skip_to(first.engine.position().0);
    second.engine.skip_to(0);
    second.read(2).unwrap();
    assert!(second.engine.position().0 > first.engine.position().0);
}

/// The program knows that its data has come by something that the same source sent later.
#[test]
fn a_receive_that_is_never_waited_for_is_filled_as_early_as_it_was_the_first_time() {
    #[derive(Clone, Copy, Debug, PartialEq)]
    enum Later {
        Foreseen,
        WithReceipt,
        Acknowledgement,
    }
    let run = |rank: &mut Solo, later: Later| {
        let flag = match later {
            Later::Acknowledgement => rank.send_synchronously(1),
            _ => rank.post(Pattern { tag: Some(1), ..from(1) }),
        };
        if !rank.engine.is_in_replay() {
            let first = rank.engine.next_numbers()[0];
            rank.forecast(first, Outcomes::Named { count: 1 });
        }
        let data = rank.post(Pattern { tag: Some(0), ..from(1) });
        rank.engine.forget(data);
        rank.hear_from([1]);
        let mut source = Solo::plain();
        let mut sending = source.engine.start_send(Address { to: 0, context: 0, tag: 1 }, &[], false);
        source.engine.poll_send(&mut source.link, &mut sending, &[]).unwrap();
        match later {
            Later::Acknowledgement => rank.hear(1, &acknowledgement()),
            _ => rank.hear_message(1, &source.link.appended),
        };
        rank.wait(flag).unwrap();
        assert_eq!(rank.buffers_in_use(), 0, "{later:?}");
        rank.read(7).unwrap();
    };
    for later in [Later::Foreseen, Later::WithReceipt, Later::Acknowledgement] {
        let mut rank = Solo::plain();
        if later == Later::Foreseen {
            rank.forecast(ORIGIN, Outcomes::Named { count: 1 });
        }
        run(&mut rank, later);
        run(&mut rank.successor(), later);
    }
}

/// The first may have printed the source, which waits for every receipt that it has written, and for no later one.
#[test]
fn a_forecast_is_followed_beyond_a_call_that_was_passed() {
    let mut first = Solo::plain();
    first.foresee(1);
    assert_eq!(first.recall(), Ok(Recalled::Live));
    first.engine.pass();
    first.hear_from([1]);
    assert_eq!(first.receive(ANY), 1);

    let mut second = first.successor();
    second.hear_from([2, 1]);
    if second.recall() == Ok(Recalled::Live) {
        second.engine.pass();
    }
    assert_eq!(second.receive(ANY), 1);
}

#[test]
fn a_poll_that_missed_the_last_time_does_not_wait_for_its_source_after_a_restart() {
    let exchange = |rank: &mut Solo| {
        let request = rank.post(from(2));
        rank.hear_from([2]);
        assert_eq!(rank.ask(test_any(&[request])), Ok(Answer::One(0)));
        rank.wait(request).unwrap();
    };
    let mut first = Solo::plain();
    first.forecast(ORIGIN, Outcomes::Named { count: 100 });
    first.forecast(ORIGIN, Outcomes::Choices { count: 100 });
    assert_eq!(first.ask(probe(from(1))), Ok(Answer::Missed));
    exchange(&mut first);

    let mut second = first.successor();
    assert_eq!(second.ask(probe(from(1))), Ok(Answer::Missed));
    exchange(&mut second);
    assert_eq!(second.ask(probe(from(1))), Ok(Answer::Missed));
}

#[test]
fn a_poll_that_was_never_made_before_does_not_wait_for_its_source_after_a_restart() {
    let mut first = Solo::plain();
    first.forecast(ORIGIN, Outcomes::Named { count: 100 });
    first.forecast(ORIGIN, Outcomes::Choices { count: 100 });
    assert_eq!(first.successor().ask(probe(from(1))), Ok(Answer::Missed), "the poll blocks");
}

/// Timing decides that, and replay must number its choices as its predecessor did.
#[test]
fn a_poll_is_known_again_whenever_a_forgotten_receive_completes() {
    let numbers = |before: &[u32], after: &[u32]| {
        let mut rank = Solo::plain();
        let (request, forgotten) = (rank.post(from(2)), rank.post(from(1)));
        rank.engine.forget(forgotten);
        assert_eq!(rank.ask(test_any(&[request])), Ok(Answer::Missed));
        rank.hear_from(before.iter().copied());
        rank.wait(request).unwrap();
        rank.hear_from(after.iter().copied());
        assert!(matches!(rank.ask(probe(from(3))), Ok(Answer::Probed(_))));
        let request = rank.post(from(2));
        assert_eq!(rank.ask(test_any(&[request])), Ok(Answer::Missed));
        rank.engine.next_numbers()
    };
    assert_eq!(numbers(&[1, 2], &[3]), numbers(&[2], &[1, 3]));
}

#[test]
fn a_poll_that_succeeded_before_the_checkpoint_does_not_block_in_the_successor() {
    let mut first = Solo::plain();
    first.forecast(ORIGIN, Outcomes::Named { count: 100 });
    first.forecast(ORIGIN, Outcomes::Choices { count: 100 });
    first.hear_from([1]);
    assert!(matches!(first.ask(probe(from(1))), Ok(Answer::Probed(_))));
    first.receive(from(1));
    let checkpoint = first.checkpoint();
    assert_eq!(first.successor_from(checkpoint).ask(probe(from(1))), Ok(Answer::Missed), "the poll blocks");
}

/// A known issue. Only the source can say whether a predecessor got the forecast message, and it cannot while it is in replay.
#[test]
#[should_panic(expected = "it waits for the source that was forecast")]
fn known_issue_a_restarted_rank_that_waits_for_any_request_takes_the_one_that_is_complete() {
    let mut first = Solo::plain();
    first.forecast(ORIGIN, Outcomes::Named { count: 100 });
    first.forecast(ORIGIN, Outcomes::Choices { count: 100 });
    let [mut told, mut untold] = [first.successor(), first.successor()];
    told.hear_no_more(1);
    for (second, complaint) in [(&mut told, "no verdict helps"), (&mut untold, WAITS_FOR_THE_FORECAST)] {
        let requests = [1, 2].map(|source| second.post(from(source)));
        second.hear_from([2]);
        assert_eq!(second.ask(wait_any(&requests)), Ok(Answer::One(1)), "{complaint}");
    }
}

/// A known issue, for the same reason.
#[test]
#[should_panic(expected = "it waits for the source that was forecast")]
fn known_issue_a_restarted_ranks_wildcard_receive_takes_the_message_that_has_come() {
    let mut first = Solo::plain();
    first.foresee(1);
    let [mut told, mut untold] = [first.successor(), first.successor()];
    told.hear_no_more(1);
    for (second, complaint) in [(&mut told, "no verdict helps"), (&mut untold, WAITS_FOR_THE_FORECAST)] {
        let request = second.post(ANY);
        second.hear_from([2]);
        assert_eq!(second.wait(request).map(|status| status.source), Ok(2), "{complaint}");
    }
}

#[test]
fn a_rank_that_is_resumed_is_on_new_ground_unless_it_was_behind_a_predecessor_at_the_cut() {
    let mut first = Solo::plain();
    first.foresee(1);
    for (mut rank, was_behind) in [(first.successor().checkpoint(), true), (first.checkpoint(), false)] {
        rank.engine.resume_from_cut(&mut rank.link, Vec::new()).unwrap();
        assert_eq!(rank.engine.may_trail_predecessor(), was_behind);
    }
}

#[test]
fn a_synchronous_send_is_acknowledged_before_its_receive_returns_though_that_receipt_was_lost() {
    let mut first = Solo::plain();
    first.hear(1, &synchronous_message());
    first.receive(from(1));
    first.link.reports.retain(|it| !matches!(it, Report::Receipt(Receipt::Acknowledged { .. })));
    let mut second = first.successor();
    second.hear(1, &synchronous_message());
    second.receive(from(1));
    assert_eq!(second.link.appended, first.link.appended);
}
