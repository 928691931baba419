//! Rank 0 runs here, and sends to rank 1 on B, to rank 2 on C, and to a console.

use crate::hosting::{SECOND, append, capture, mark, save};
use crate::lone::*;
use regrow_protocol::machine::{Config, Peer, RankEvent};
use regrow_protocol::message::{Ack, Message, Pressure};
use regrow_protocol::{Destination, MachineId, Mark, ORIGIN};

pub const ONE: Destination = Destination::Rank(1);
pub const TWO: Destination = Destination::Rank(2);
/// With the default limits, in a small job.
pub const FIRST_WINDOW: u64 = 256 << 10;

fn running() -> Lone {
    let mut lone = Lone::new(config());
    lone.place(0, &[set(1, 0, &[ME, B, C])]);
    place_receivers(&mut lone);
    lone
}

pub fn place_receivers(lone: &mut Lone) {
    lone.place(1, &[set(1, 0, &[B, C, D])]);
    lone.place(2, &[set(1, 0, &[C, D, E])]);
}

/// Rank 0 writes `len` bytes, and its loggers save all its receipts.
pub fn write(lone: &mut Lone, to: Destination, len: u64) -> Vec<Act> {
    [append(lone, to, len), save(lone)].concat()
}

/// A receiver says what it has, and what of that is durable. It has room for plenty more.
pub fn answer(lone: &mut Lone, by: Destination, received: Mark, covered: Mark) -> Vec<Act> {
    let roster = lone.machine.roster();
    let (peer, incarnation) = match by {
        Destination::Rank(rank) => {
            let placement = roster.placement(rank).unwrap();
            (Peer::Machine(placement.machine), placement.incarnation)
        }
        Destination::Stdout | Destination::Stderr => (Peer::Console, 0),
    };
    let (of, limit) = (incarnation_id(roster.ranks[0].incarnation), received.position + (1 << 20));
    let ack = Message::Ack(Ack { of, by, incarnation, received, limit, covered, rewind: false });
    lone.step(|machine, now, world| machine.handle_message(peer, &ack, &[], now, world))
}

/// The receiver gets `len` bytes, and has no checkpoint of them.
fn transfer(lone: &mut Lone, to: Destination, len: usize) {
    write(lone, to, len as u64);
    answer(lone, to, Mark::START, Mark::START);
    answer(lone, to, mark(len), Mark::START);
}

/// The pressure in each offer to `to`.
fn stream_statuses(to: Destination, acts: &[Act]) -> Vec<Pressure> {
    let pressure = |act: &Act| match act {
        Act::Send(_, Message::StreamStatus(stream_status), _) if stream_status.to == to => {
            Some(stream_status.pressure)
        }
        _ => None,
    };
    acts.iter().filter_map(pressure).collect()
}

pub fn shipment(machine: MachineId, to: Destination, len: u64) -> Act {
    Act::Ship(Peer::Machine(machine), to, ORIGIN..ORIGIN + len)
}

#[test]
fn a_log_that_fills_asks_a_receiver_that_it_had_stopped_talking_to() {
    let mut lone = running();
    transfer(&mut lone, ONE, 1000);
    assert_eq!(stream_statuses(ONE, &lone.wait(5 * SECOND)), []);
    assert_eq!(stream_statuses(ONE, &lone.rank(0, RankEvent::Pressure(Pressure::Full))), [Pressure::Full]);

    answer(&mut lone, ONE, mark(1000), mark(1000));
    assert_eq!(stream_statuses(ONE, &lone.wait(5 * SECOND)), [], "it holds up nothing any more");
}

#[test]
fn a_receiver_that_holds_up_little_is_spared_only_until_the_log_is_full() {
    let mut lone = running();
    transfer(&mut lone, ONE, 100_000);
    transfer(&mut lone, TWO, 100);
    let filling = lone.rank(0, RankEvent::Pressure(Pressure::Filling));
    assert_eq!(stream_statuses(ONE, &filling), [Pressure::Filling]);
    assert!(!stream_statuses(TWO, &filling).contains(&Pressure::Filling));
    assert_eq!(stream_statuses(TWO, &lone.rank(0, RankEvent::Pressure(Pressure::Full))), [Pressure::Full]);
}

#[test]
fn a_console_is_asked_again_if_the_news_of_its_sync_is_lost() {
    let mut lone = running();
    transfer(&mut lone, Destination::Stdout, 80);
    assert!(!stream_statuses(Destination::Stdout, &lone.wait(SECOND)).is_empty());
    answer(&mut lone, Destination::Stdout, mark(80), mark(80));
    assert!(!lone.machine.has_output());
}

#[test]
fn what_a_full_link_held_up_goes_as_soon_as_there_is_room() {
    let mut lone = running();
    lone.room = 0;
    write(&mut lone, ONE, 1000);
    assert!(!answer(&mut lone, ONE, Mark::START, Mark::START).contains(&shipment(B, ONE, 1000)));
    assert_eq!(lone.step(|_, _, _| {}), []);
    lone.room = 1;
    assert_eq!(lone.step(|_, _, _| {}), [shipment(B, ONE, 1000)]);
}

#[test]
fn a_silent_receiver_is_reminded_ever_less_often_but_never_forgotten() {
    let mut lone = running();
    write(&mut lone, ONE, 1000);
    lone.wait(60 * SECOND);
    assert!((1..=10).contains(&stream_statuses(ONE, &lone.wait(10 * SECOND)).len()));
}

#[test]
fn a_receivers_successor_is_served_before_the_roster_names_it() {
    let mut lone = running();
    transfer(&mut lone, ONE, 1000);
    let (received, covered, limit) = (Mark::START, Mark::START, ORIGIN + 1000);
    let ack = Ack { of: incarnation_id(0), by: ONE, incarnation: 1, received, limit, covered, rewind: false };
    assert!(lone.hear(D, Message::Ack(ack), &[]).contains(&shipment(D, ONE, 1000)));
}

#[test]
fn a_sender_that_has_been_quiet_no_longer_relies_on_a_wide_window() {
    let mut lone = running();
    transfer(&mut lone, ONE, 1000);
    for _ in 0..4 {
        lone.wait(SECOND / 2);
        answer(&mut lone, ONE, mark(1000), Mark::START);
    }
    // The receiver may have given that room to others.
    let end = |act: Act| if let Act::Ship(.., range) = act { Some(range.end) } else { None };
    let shipped = write(&mut lone, ONE, 1 << 20).into_iter().filter_map(end).max();
    assert_eq!(shipped, Some(ORIGIN + 1000 + FIRST_WINDOW));
}

#[test]
fn only_what_ranks_have_received_counts_as_awaiting_their_checkpoints() {
    let mut lone = running();
    transfer(&mut lone, ONE, 1000);
    transfer(&mut lone, Destination::Stdout, 80);
    write(&mut lone, TWO, 500);
    assert_eq!(lone.machine.received_backlog(0), 1000);
}

/// To learn the digest at the end of a long tail, the daemon would have to read it all, and answer nobody meanwhile.
#[test]
fn a_tail_that_its_receiver_has_captured_is_dropped_but_for_what_is_too_long_to_read() {
    const CONFIRMED: usize = 100_000;
    for (rest, is_read) in [(1000, true), (config().limits.windows as usize + 1, false)] {
        let mut lone = Lone::new(Config { checkpoint_every: SECOND, ..config() });
        lone.place(0, &[set(1, 0, &[ME, B, C])]);
        place_receivers(&mut lone);
        transfer(&mut lone, ONE, CONFIRMED);
        write(&mut lone, ONE, rest as u64);
        assert!(lone.wait(SECOND).contains(&Act::RequestCapture(0)));
        capture(&mut lone, 0);

        write(&mut lone, ONE, 1);
        let taken = mark(CONFIRMED + rest + 1);
        answer(&mut lone, ONE, taken, Mark::START);
        let acts = crate::hosting::announce(&mut lone, taken);
        let base = |act| if let Act::Repin(_, manifest) = act { Some(manifest.tails[0].base) } else { None };
        assert_eq!(acts.into_iter().find_map(base), Some(mark(CONFIRMED + if is_read { rest } else { 0 })));
    }
}
