//! Whom rank 0 captures for, and how long its checkpoint waits for its receiver, rank 1.

use crate::hosting::*;
use crate::lone::*;
use regrow_protocol::durability::{self, Ask, Call, Depth, Hint, Notice, Stream};
use regrow_protocol::machine::{Config, Limits, RankEvent};
use regrow_protocol::message::{Ack, Message, Pressure};
use regrow_protocol::{Basis, CheckpointId, MachineId, Mark, ORIGIN, Rank};

const ASKED: Act = Act::RequestCapture(0);
const FOR_A_LOG: Call = Call { number: 1, is_for_a_log: true };
const LEFT_OUT: usize = 1 << 20;

fn tell(lone: &mut Lone, from: MachineId, message: durability::Message) -> Vec<Act> {
    lone.hear(from, Message::Durability(message), &[])
}

fn call(ranks: &[Rank]) -> durability::Message {
    durability::Message::Hint { hint: Hint::Call(FOR_A_LOG), ranks: ranks.to_vec() }
}

/// It has received enough from rank 1 to join any call. Rank 2 is beside it, and rank 3 on C.
fn busy() -> Lone {
    let mut lone = running(Config { limits: Limits { busy_receiver: 100, ..Limits::default() }, ..config() });
    lone.place(2, &[set(4, 0, &[ME, B, C])]);
    lone.place(3, &[set(5, 0, &[C, B, D])]);
    receive(&mut lone, 100);
    lone
}

#[test]
fn a_busy_rank_keeps_its_own_schedule_when_a_strangers_log_fills() {
    let mut lone = busy();
    lone.step(|machine, _, _| {
        machine.bring_checkpoint_forward(regrow_protocol::IncarnationId { rank: 2, incarnation: 0 })
    });
    let acts = [tell(&mut lone, C, call(&[2])), lone.wait(SECOND)].concat();
    assert!(!acts.contains(&ASKED), "it is checkpointed for a stranger's log");
    assert!(tell(&mut lone, B, call(&[0])).contains(&ASKED));
}

#[test]
fn a_call_is_passed_on_before_the_capture_and_only_once_and_to_no_stranger() {
    let mut lone = busy();
    let acts = tell(&mut lone, B, call(&[0]));
    assert_eq!([B, C].map(|to| sent_to(to, &acts)), [vec![Message::Durability(call(&[1]))], vec![]]);
    assert_eq!(tell(&mut lone, B, call(&[0])), []);
}

#[test]
fn a_quiet_rank_captures_for_a_senders_tail_only_if_that_is_heavy() {
    let ask = |is_heavy| {
        let mut lone = running(config());
        receive(&mut lone, 10);
        let ask = Ask { by: 1, of: 0, call: FOR_A_LOG, cut: None, wanted: ORIGIN..ORIGIN + 10, is_heavy };
        let acts = tell(&mut lone, B, durability::Message::Ask(ask));
        (acts.contains(&ASKED), announced(&acts))
    };
    assert_eq!([ask(false), ask(true)], [(false, vec![(None, Mark::START)]), (true, vec![])]);
}

/// Its checkpoint leans on rank 1, and is stored and pledged on this machine and B. C says nothing.
fn stored(tail: u64, limits: Limits) -> Lone {
    let mut lone = running(Config { limits, ..config() });
    append(&mut lone, NEIGHBOUR, tail);
    save(&mut lone);
    lone.hear(B, ack(incarnation_id(0), NEIGHBOUR, 0, 0), &[]);
    receive(&mut lone, 10);
    lone.hear(B, Message::StreamStatus(stream_status(10, Pressure::Filling)), &[]);
    capture(&mut lone, 10);
    announce(&mut lone, mark(LEFT_OUT));
    let copies = vec![CheckpointId { basis: Basis::Provisional(1), ..checkpoint(0, 1) }.into()];
    let holding = Message::Holding { recount: 0, writer: writer(&lone), copies };
    [ME, B].into_iter().for_each(|vault| drop(lone.hear(vault, holding.clone(), &[])));
    acknowledge(&mut lone, false);
    lone
}

fn acknowledge(lone: &mut Lone, is_certified: bool) -> Vec<Act> {
    let pledged = durability::Message::Pledged { writer: writer(lone), number: 1, is_certified };
    [ME, B].into_iter().flat_map(|replica| tell(lone, replica, pledged.clone())).collect()
}

/// Whether it stores its whole tail within this time.
fn gives_up(mut lone: Lone, own_pressure: Pressure, tenths: u32) -> bool {
    lone.rank(0, RankEvent::Pressure(own_pressure));
    lone.wait(SECOND / 10 * tenths)
        .iter()
        .any(|act| matches!(act, Act::Repin(id, _) if *id == checkpoint(0, 1)))
}

/// The pin keeps the pages that its receiver has let it free.
#[test]
fn a_rank_whose_own_log_is_full_does_not_wait_long_for_a_slow_receiver() {
    assert!(gives_up(stored(1 << 20, Limits::default()), Pressure::Full, 3));
    assert!(gives_up(stored(256 << 20, Limits::default()), Pressure::Full, 11));
    assert!(!gives_up(stored(1 << 20, Limits::default()), Pressure::Filling, 50), "nobody is waiting");
}

#[test]
fn a_slow_receiver_is_not_waited_for_while_a_sender_is_stopped() {
    let mut lone = stored(1 << 20, Limits::default());
    lone.hear(B, Message::StreamStatus(stream_status(10, Pressure::Full)), &[]);
    assert!(gives_up(lone, Pressure::None, 5));
}

/// A receiver may announce a later capture than the one that it has stored.
#[test]
fn a_notice_of_a_capture_that_has_less_than_was_left_out_certifies_nothing() {
    let mut lone = stored(1 << 20, Limits::default());
    let stream = Stream { sender: 0, receiver: 1, taken: mark(LEFT_OUT - 1).position };
    let notice = Notice { depth: Depth { any: 9, in_rack: 9 }, rack_size: 1, streams: vec![stream] };
    tell(&mut lone, B, durability::Message::Notice(notice));
    assert!(!acknowledge(&mut lone, true).contains(&Act::Unpin(0)));
}

#[test]
fn a_tail_that_the_stores_have_no_room_for_is_stored_only_after_the_wait_for_machines() {
    let stored = || stored(1 << 20, Limits { longest_tails: 1000, ..Limits::default() });
    let wait = 10 * WAIT_FOR_MACHINES.as_secs() as u32;
    assert!(!gives_up(stored(), Pressure::Full, wait - 1) && gives_up(stored(), Pressure::Full, wait + 5));
}

#[test]
fn a_rank_with_a_large_full_log_does_not_wait_for_a_silent_machine() {
    let stream = Stream { sender: 0, receiver: 1, taken: mark(LEFT_OUT).position };
    let notice = Notice { depth: Depth::default(), rack_size: 1, streams: vec![stream] };
    let Message::Ack(ack) = ack(incarnation_id(0), NEIGHBOUR, LEFT_OUT, 0) else { unreachable!() };
    let is_durable = Message::Ack(Ack { covered: ack.received, ..ack });
    for news in [Message::Durability(durability::Message::Notice(notice)), is_durable] {
        let mut lone = stored(256 << 20, Limits::default());
        lone.rank(0, RankEvent::Pressure(Pressure::Full));
        assert!(!acknowledge(&mut lone, true).contains(&Act::Unpin(0)), "its receiver is not stored");
        lone.hear(B, news, &[]);
        assert!(acknowledge(&mut lone, true).contains(&Act::Unpin(0)));
    }
}

#[test]
fn a_machine_answers_a_call_with_its_own_wish_and_not_with_one_that_it_has_heard() {
    let mut lone = busy();
    tell(&mut lone, C, durability::Message::Wish(SECOND * 40));
    lone.step(|machine, now, _| assert_eq!(machine.wish_for_interval(SECOND * 5, now), SECOND * 40));
    let wish = Message::Durability(durability::Message::Wish(SECOND * 5));
    assert!(sent_to(B, &tell(&mut lone, B, call(&[0]))).contains(&wish));
}

#[test]
fn a_machine_that_has_measured_no_cost_calls_no_checkpoint_before_its_neighbours_want_one() {
    let mut lone = running(config());
    tell(&mut lone, B, durability::Message::Wish(SECOND * 40));
    lone.step(|machine, now, _| _ = machine.wish_for_interval(SECOND * 5, now));
    assert!(!lone.wait(SECOND * 39).contains(&ASKED));
    assert!(lone.wait(SECOND * 2).contains(&ASKED));
}
