//! A replay that does something else halts. It neither goes on to a wrong answer nor waits for ever.

use crate::solo::{
    ANY, Solo, acknowledgement, from, message, probe, synchronous_message, test_any, wait_any,
};
use regrow_protocol::Mark;
use regrow_protocol::ORIGIN;
use regrow_protocol::forecast::Outcomes;
use regrow_protocol::rank::envelope::trailer;
use regrow_protocol::rank::{Address, Answer, Report, Stall};
use std::fmt::Debug;

#[track_caller]
fn assert_diverged(result: Result<impl Debug, Stall>) {
    assert!(matches!(result, Err(Stall::Diverged(_))), "{result:?}");
}

#[test]
fn no_byte_of_a_message_can_change_unnoticed() {
    for whole in [message(0), message(200), synchronous_message(), acknowledgement()] {
        for (bit, is_digested) in (0..8 * whole.len()).flat_map(|bit| [(bit, false), (bit, true)]) {
            let (mut receiver, mut bytes) = (Solo::plain(), whole.clone());
            receiver.link.is_digested = is_digested;
            bytes[bit / 8] ^= 1 << (bit % 8);
            let request = receiver.post(from(1));
            for piece in bytes.chunks(50) {
                receiver.hear(1, piece);
            }
            assert_eq!(receiver.wait(request), Err(Stall::Damaged(1)), "bit {bit}");
        }
    }
}

#[test]
fn a_byte_that_changes_in_the_inbox_after_the_daemon_has_digested_it_is_noticed() {
    let whole = message(200);
    for at in 0..whole.len() {
        let mut receiver = Solo::plain();
        whole.chunks(50).for_each(|piece| _ = receiver.hear(1, piece));
        receiver.link.inbox[at / 50].1[at % 50] ^= 1;
        let request = receiver.post(from(1));
        assert_eq!(receiver.wait(request), Err(Stall::Damaged(1)), "byte {at}");
    }
}

#[test]
fn an_unexpected_message_completes_no_receive_before_its_trailer_has_been_checked() {
    let whole = message(8);
    for at in 1..whole.len() {
        let mut receiver = Solo::plain();
        receiver.hear(1, &whole[..at]);
        receiver.engine.take_arrivals(&mut receiver.link).unwrap();
        let request = receiver.post(from(1));
        assert_eq!(receiver.wait(request), Err(Stall::Pending), "with {at} bytes");
        receiver.hear(1, &whole[at..]);
        assert_eq!(receiver.wait(request).map(|status| status.len), Ok(8));
    }
}

#[test]
fn a_buffer_that_changes_while_its_send_waits_for_room_still_makes_a_sound_message() {
    let (mut sender, mut receiver) = (Solo::plain(), Solo::plain());
    let mut sending = sender.engine.start_send(Address { to: 0, context: 0, tag: 0 }, &[0; 9], false);
    let has_ended = (0..100).any(|byte| {
        sender.link.room = Some(1);
        sender.engine.poll_send(&mut sender.link, &mut sending, &[byte; 9]).is_ok()
    });
    receiver.hear(1, &sender.link.appended);
    assert!(has_ended && receiver.receive(from(1)) == 1);
}

#[test]
fn a_trailer_hides_no_earlier_difference_from_the_streams_digest() {
    // All is affine, so nothing is lost if the images of the 64 bits are independent.
    let after = |digest| Mark { digest, ..Mark::START }.after(&trailer(digest)).digest;
    let mut basis = Vec::new();
    for bit in 0..64 {
        basis.push(basis.iter().fold(after(1 << bit) ^ after(0), |rest: u64, it| rest.min(rest ^ it)));
    }
    assert!(!basis.contains(&0));
}

#[test]
fn replay_diverges_if_it_sends_to_another_rank_or_another_length_or_in_another_mode() {
    let mut first = Solo::plain();
    for to in [1, 2] {
        first.send(to);
        first.read(7).unwrap();
    }
    let second_send = |to, len, synchronous| {
        let mut second = first.successor();
        second.send(1);
        second.read(7).unwrap();
        second.try_send(to, len, synchronous)
    };
    assert_eq!(second_send(2, 8, false), Ok(None));
    assert_diverged(second_send(3, 8, false));
    assert_diverged(second_send(2, 9, false));
    assert_diverged(second_send(2, 8, true));
}

#[test]
fn replay_diverges_if_it_sends_elsewhere_while_replay_lags_behind_its_sends() {
    let mut first = Solo::plain();
    first.post(from(3));
    first.hear_from([3]);
    first.checkpoint();
    for to in [1, 2] {
        first.send(to);
        first.read(7).unwrap();
    }

    // The message from 3 has not come again, so replay is still at the first receipt.
    let mut second = first.successor();
    second.post(from(3));
    second.send(1);
    assert_diverged(second.try_send(3, 8, false));
}

#[test]
fn replay_diverges_if_it_waits_for_a_message_that_is_not_sent_again() {
    let mut first = Solo::plain();
    first.hear_from([1]);
    first.receive(ANY);

    let mut second = first.successor();
    let request = second.post(ANY);
    assert_eq!(second.wait(request), Err(Stall::Pending));
    second.hear_no_more(1);
    assert_diverged(second.wait(request));
}

#[test]
fn replay_diverges_if_it_waits_for_an_acknowledgement_that_is_not_sent_again() {
    let mut first = Solo::plain();
    let request = first.send_synchronously(1);
    first.hear(1, &acknowledgement());
    first.wait(request).unwrap();

    let mut second = first.successor();
    let request = second.send_synchronously(1);
    assert_eq!(second.wait(request), Err(Stall::Pending));
    assert_eq!(second.times_reported(Report::Awaiting { source: 1, taken: ORIGIN }), 1);
    second.hear_no_more(1);
    assert_diverged(second.wait(request));
}

#[test]
fn replay_diverges_if_it_waits_for_a_synchronous_send_where_it_received() {
    let mut first = Solo::plain();
    first.hear_from([2]);
    first.receive(ANY);

    let mut second = first.successor();
    let request = second.send_synchronously(1);
    assert_diverged(second.wait(request));
}

#[test]
fn replay_diverges_if_it_polls_where_it_received() {
    let mut first = Solo::plain();
    first.hear_from([1]);
    first.receive(ANY);
    assert_diverged(first.successor().ask(probe(ANY)));

    first.read(7).unwrap();
    assert_diverged(first.successor().ask(probe(ANY)));
}

#[test]
fn replay_diverges_if_it_waits_where_it_tested() {
    let mut first = Solo::plain();
    first.hear_from([1]);
    let request = first.post(ANY);
    assert_eq!(first.ask(test_any(&[request])), Ok(Answer::One(0)));

    let mut second = first.successor();
    second.hear_from([1]);
    let request = second.post(ANY);
    assert_diverged(second.wait(request));
}

#[test]
fn replay_diverges_if_it_waits_for_any_where_a_test_missed() {
    let mut first = Solo::plain();
    let request = first.post(ANY);
    assert_eq!(first.ask(test_any(&[request])), Ok(Answer::Missed));
    first.send(1);

    let mut second = first.successor();
    let request = second.post(ANY);
    assert_diverged(second.ask(wait_any(&[request])));
}

#[test]
fn replay_diverges_if_it_tests_where_it_probed() {
    let mut first = Solo::plain();
    first.hear_from([1]);
    first.ask(probe(ANY)).unwrap();

    let mut second = first.successor();
    second.hear_from([1]);
    let request = second.post(from(2));
    assert_diverged(second.ask(test_any(&[request])));
}

#[test]
fn replay_diverges_if_it_tests_fewer_requests_than_the_answer_needs() {
    let mut first = Solo::plain();
    first.hear_from([2]);
    let requests = [1, 2].map(|source| first.post(from(source)));
    assert_eq!(first.ask(test_any(&requests)), Ok(Answer::One(1)));

    let mut second = first.successor();
    second.hear_from([2]);
    let requests = [1, 2].map(|source| second.post(from(source)));
    assert_diverged(second.ask(test_any(&requests[..1])));
}

#[test]
fn replay_diverges_if_it_leaves_out_a_receive_that_a_foreseen_choice_acknowledged() {
    let mut first = Solo::plain();
    first.forecast(ORIGIN, Outcomes::Choices { count: 1 });
    first.forecast(ORIGIN, Outcomes::Named { count: 1 });
    let requests = [1, 2].map(|source| first.post(from(source)));
    first.hear(2, &synchronous_message());
    first.hear_from([1]);
    assert_eq!(first.ask(wait_any(&requests[..1])), Ok(Answer::One(0)));

    let mut second = first.successor();
    second.hear_from([1]);
    let request = second.post(from(1));
    assert_diverged(second.ask(wait_any(&[request])));
}
