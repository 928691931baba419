//! MPI's rules for cancelling, probing and answering, before a restart and after it.

use crate::solo::{ANY, Solo, from, probe, test_any, wait_some};
use regrow_protocol::rank::{Answer, HowMany, Query, Stall};

#[test]
fn a_cancelled_receive_leaves_its_message_to_the_next_also_in_replay() {
    let story = |rank: &mut Solo| {
        let cancelled = rank.post(from(1));
        rank.cancel(cancelled).unwrap();
        rank.hear_from([1]);
        assert!(rank.wait(cancelled).unwrap().cancelled);
        assert_eq!(rank.receive(ANY), 1);
    };
    let mut first = Solo::plain();
    story(&mut first);
    story(&mut first.successor());
}

#[test]
fn a_cancel_that_comes_too_late_leaves_the_receive_its_message_also_in_replay() {
    let story = |rank: &mut Solo| {
        rank.hear_from([1, 2]);
        let matched = rank.post(from(1));
        rank.receive(from(2));
        rank.cancel(matched).unwrap();
        rank.send(3);
        let status = rank.wait(matched).unwrap();
        assert_eq!((status.source, status.cancelled), (1, false));
    };
    let mut first = Solo::plain();
    story(&mut first);
    story(&mut first.successor());
}

#[test]
fn a_probe_that_is_repeated_after_replay_finds_the_same_message() {
    let found = |rank: &mut Solo| rank.ask(probe(ANY)).unwrap().probed().map(|status| status.source);
    let mut first = Solo::plain();
    first.hear_from([1, 2]);
    assert_eq!(found(&mut first), Some(1));

    let mut second = first.successor();
    second.hear_from([2, 1]);
    assert_eq!(found(&mut second), Some(1));
    assert_eq!(found(&mut second), Some(1), "though the other came first this time");
    assert_eq!(second.receive(ANY), 1);
}

#[test]
fn an_answer_names_the_requests_that_are_complete() {
    let mut rank = Solo::plain();
    let requests = [0, 1, 2, 3].map(|source| rank.post(from(source)));
    let missed = rank.ask(test_any(&requests)).unwrap();
    assert_eq!((missed.index(), missed.indices(), missed.probed()), (None, vec![], None));

    rank.hear_from([2]);
    assert_eq!(rank.ask(test_any(&requests)).unwrap().index(), Some(2));
    rank.hear_from([3]);
    rank.ask(Query { how_many: HowMany::All, ..test_any(&requests) }).unwrap();
    assert_eq!(rank.ask(wait_some(&requests)).unwrap().indices(), [2, 3]);
}

#[test]
fn a_replayed_test_says_that_a_receive_is_complete_only_once_it_is() {
    let mut first = Solo::plain();
    first.foresee(1);
    let request = first.post(ANY);
    first.hear_from([1]);
    assert_eq!(first.ask(test_any(&[request])), Ok(Answer::One(0)));

    let mut second = first.successor();
    let request = second.post(ANY);
    assert_eq!(second.ask(test_any(&[request])), Err(Stall::Pending));
    second.hear_from([1]);
    assert_eq!(second.ask(test_any(&[request])), Ok(Answer::One(0)));
}

#[test]
fn a_flood_keeps_neither_a_poll_from_returning_nor_a_wait_from_its_message() {
    let mut rank = Solo::plain();
    rank.hear_from([1; 5000].into_iter().chain([2]));
    assert_eq!(rank.ask(probe(from(2))), Ok(Answer::Missed));
    assert!(rank.ask(Query { blocking: true, ..probe(from(2)) }).unwrap().probed().is_some());
}

#[test]
fn one_poll_finds_a_message_that_is_behind_a_few_others() {
    let mut rank = Solo::plain();
    rank.hear_from([1; 20].into_iter().chain([2]));
    assert!(rank.ask(probe(from(2))).unwrap().probed().is_some());
}
