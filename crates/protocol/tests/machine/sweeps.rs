//! Sweeps, at the root of the tree and at a leaf.

use crate::carrying::*;
use crate::gathers::restart_neighbour;
use crate::hosting::*;
use crate::lone::*;
use regrow_protocol::MachineId;
use regrow_protocol::machine::{Config, Peer, TICK};
use regrow_protocol::message::Message;
use regrow_protocol::roster::Proposal;
use std::collections::VecDeque;

/// All the root's children report, and hold nothing.
fn report(lone: &mut Lone, era: u64, number: u64) -> Vec<Act> {
    [B, C, D, E]
        .into_iter()
        .flat_map(|child| lone.hear(child, Message::Swept { era, number, wants_next: false }, &[]))
        .collect()
}

/// The latest sweep that `to` is told of.
fn told(to: MachineId, acts: &[Act]) -> Option<u64> {
    sent_to(to, acts).into_iter().rev().find_map(|message| match message {
        Message::Sweep { number, .. } | Message::Swept { number, .. } => Some(number),
        _ => None,
    })
}

fn holding() -> Lone {
    let mut lone = running(carrying());
    lone.ring = Ring { records: vec![stretch(1, 0, b"ebb")], safe: 1, shared: 0 };
    lone.step(|_, _, _| {});
    lone
}

/// Ends this sweep, and says how far the ring has been freed once the next is called.
fn freed_after(lone: &mut Lone, era: u64, number: u64) -> u64 {
    let acts = [report(lone, era, number), lone.wait(SECOND)].concat();
    assert_eq!(told(E, &acts), Some(number + 1));
    assured(&acts).map_or(0, |assurance| assurance.freed)
}

#[test]
fn a_job_in_which_nothing_is_held_has_no_sweeps() {
    for (me, neighbour) in [(ME, E), (E, ME)] {
        assert_eq!(told(neighbour, &running(Config { me, ..carrying() }).wait(10 * SECOND)), None);
    }
}

#[test]
fn a_record_is_freed_only_by_a_sweep_that_was_called_after_it_was_taken_and_then_sweeps_stop() {
    let mut lone = holding();
    assert_eq!(told(E, &lone.wait(TICK)), Some(1));
    lone.ring.records.push(stretch(1, 3, b"flood"));
    assert_eq!([1, 2, 3].map(|number| freed_after(&mut lone, 0, number)), [0, 1, 2]);
    assert_eq!(told(E, &[report(&mut lone, 0, 4), lone.wait(10 * SECOND)].concat()), None);
}

#[test]
fn a_sweep_that_a_restart_cuts_short_frees_nothing() {
    let mut lone = holding();
    lone.wait(TICK);
    freed_after(&mut lone, 0, 1);
    let acts =
        [restart_neighbour(&mut lone), report(&mut lone, 0, 1), report(&mut lone, 0, 2), lone.wait(SECOND)]
            .concat();
    assert_eq!((told(E, &acts), assured(&acts)), (Some(1), None));
    assert_eq!([1, 2].map(|number| freed_after(&mut lone, 1, number)), [0, 1]);
}

#[test]
fn a_machine_reports_only_once_all_that_its_rank_had_shared_is_saved_even_if_it_has_yet_to_read_that() {
    let mut lone = holding();
    lone.ring.shared = 4;
    lone.wait(TICK);
    observe(&mut lone);
    save(&mut lone);
    assert_eq!(told(E, &[report(&mut lone, 0, 1), lone.wait(SECOND)].concat()), None);
    lone.ring.shared = 6;
    observe(&mut lone);
    assert_eq!(told(E, &save(&mut lone)), Some(2));
}

#[test]
fn no_sweep_ends_while_a_rank_waits_for_its_receipts() {
    let mut lone = recovering(carrying());
    assert_eq!(told(E, &[report(&mut lone, 1, 1), lone.wait(SECOND)].concat()), None);
}

#[test]
fn the_second_sweep_of_an_era_follows_the_first_at_once_and_ends_the_repair() {
    let mut lone = running(carrying());
    restart_neighbour(&mut lone);
    let acts = report(&mut lone, 1, 1);
    assert_eq!((told(E, &acts), proposed(&acts)), (Some(2), Vec::new()));
    assert_eq!(proposed(&report(&mut lone, 1, 1)), []);
    assert_eq!(proposed(&report(&mut lone, 1, 2)), [Proposal::Swept { era: 1 }]);
}

#[test]
fn a_spare_that_holds_something_asks_for_sweeps_until_they_have_freed_it() {
    let mut lone = running(Config { me: E, ..carrying() });
    log_for_neighbour(&mut lone, &[stretch(2, 0, b"neap")]);
    assert_eq!([TICK, SECOND].map(|time| told(ME, &lone.wait(time))), [Some(0); 2]);
    for (number, wants_next) in [(1, true), (1, true), (2, true), (2, true), (3, false)] {
        let acts = lone.hear(ME, Message::Sweep { era: 0, number }, &[]);
        assert_eq!(sent_to(ME, &acts), [Message::Swept { era: 0, number, wants_next }]);
        assert_eq!(lone.machine.pooled_bytes() > 0, wants_next);
    }
    assert_eq!(told(ME, &lone.wait(10 * SECOND)), None);
}

#[test]
fn gathers_and_sweeps_find_a_way_round_links_that_are_bad_in_either_direction() {
    for bad in [[(ME, E), (B, E)], [(E, ME), (E, B)]] {
        let mut job = [ME, B, C, D, E].map(|me| (me, recovering(Config { me, ..carrying() })));
        let mut all = Vec::new();
        for _ in 0..10 * SECOND.as_millis() / TICK.as_millis() {
            let mut acts = VecDeque::new();
            job.iter_mut()
                .for_each(|(me, lone)| acts.extend(lone.wait(TICK).into_iter().map(|act| (*me, act))));
            while let Some((from, act)) = acts.pop_front() {
                match act {
                    Act::Send(Peer::Machine(to), message, body) if !bad.contains(&(from, to)) => {
                        let (_, lone) = job.iter_mut().find(|(me, _)| *me == to).unwrap();
                        acts.extend(lone.hear(from, message, &body).into_iter().map(|act| (to, act)));
                    }
                    other => all.push(other),
                }
            }
        }
        assert!(proposed(&all).contains(&Proposal::Swept { era: 1 }), "{bad:?}");
    }
}
