//! Rank 0 runs here, and receives from ranks 1 to 3, which run on B.

use crate::hosting::{SECOND, mark};
use crate::lone::*;
use crate::sending::FIRST_WINDOW;
use regrow_protocol::machine::RankEvent;
use regrow_protocol::message::{Ack, Message, Pressure, StreamStatus};
use regrow_protocol::rank::{Capture, Report};
use regrow_protocol::roster::Proposal;
use regrow_protocol::{Destination, IncarnationId, MachineId, Mark, ORIGIN, Rank};

const WIDEST_WINDOW: u64 = 4 << 20;
const HERE: Destination = Destination::Rank(0);

/// Each source has made itself known.
fn running() -> Lone {
    let mut lone = Lone::new(config());
    lone.place(0, &[set(1, 0, &[ME, C, D])]);
    for source in 1..=3 {
        lone.place(source, &[set(1, 0, &[B, C, D])]);
        stream_status(&mut lone, source, 0, Pressure::None);
    }
    lone
}

/// `source` has released `len` bytes in all, and freed none.
fn stream_status(lone: &mut Lone, source: Rank, len: u64, pressure: Pressure) -> Vec<Act> {
    let (from, released) = (IncarnationId { rank: source, incarnation: 0 }, ORIGIN + len);
    let stream_status = StreamStatus { from, to: HERE, base: Mark::START, sent: ORIGIN, released, pressure };
    lone.hear(B, Message::StreamStatus(stream_status), &[])
}

fn arrive(lone: &mut Lone, source: Rank, offset: u64, len: u64) -> Vec<Act> {
    let payload = Message::Payload {
        from: IncarnationId { rank: source, incarnation: 0 },
        to: HERE,
        at: ORIGIN + offset,
    };
    lone.hear(B, payload, &vec![0; len as usize])
}

fn acks(to: MachineId, acts: &[Act]) -> Vec<Ack> {
    let ack = |message| if let Message::Ack(ack) = message { Some(ack) } else { None };
    sent_to(to, acts).into_iter().filter_map(ack).collect()
}

/// How much of its stream a source is told that it may send, when it has far more.
fn ask_for_more(lone: &mut Lone, source: Rank, pressure: Pressure) -> u64 {
    acks(B, &stream_status(lone, source, 1 << 30, pressure))[0].limit - ORIGIN
}

#[test]
fn a_capture_counts_as_a_crash_if_it_claims_too_much_of_any_one_stream() {
    for (taken, is_possible) in [
        (vec![(1, mark(100))], true),
        (vec![(1, mark(101))], false),
        (vec![(1, mark(100)), (2, mark(1))], false),
        (vec![(1, mark(101)), (3, Mark::START)], false),
        (vec![(1, mark(100)), (9, mark(1))], false),
    ] {
        let mut lone = running();
        arrive(&mut lone, 1, 0, 100);
        lone.rank(0, RankEvent::WantsCheckpoint);
        let capture = Capture { taken: taken.clone(), unreplayed: 0, deliveries: 0 };
        let acts = lone.rank(0, RankEvent::Captured { capture, image_len: 1000 });
        let has_crashed = acts.iter().any(|act| matches!(act, Act::Propose(Proposal::Crashed { .. })));
        let is_pinned = acts.iter().any(|act| matches!(act, Act::Pin(..)));
        assert_eq!((is_pinned, has_crashed), (is_possible, !is_possible), "{taken:?}");
    }
}

/// A replay that sends this rank nothing makes no offer, and would never learn that it has fallen short.
#[test]
fn a_restarted_sender_is_told_what_has_arrived_without_asking() {
    let mut lone = running();
    arrive(&mut lone, 1, 0, 100);
    let acts = lone.place(1, &[set(1, 0, &[B, C, D]), set(20, 1, &[E, C, D])]);
    let told: Vec<_> = acks(E, &acts).iter().map(|ack| (ack.of, ack.received)).collect();
    assert_eq!(told, [(IncarnationId { rank: 1, incarnation: 1 }, mark(100))]);
    assert_eq!(acks(B, &acts), [], "the others have no news");
}

#[test]
fn a_throttled_source_gets_more_only_once_both_ends_are_stuck() {
    let mut lone = running();
    lone.rank(0, RankEvent::Report(Report::Throttle(1)));
    arrive(&mut lone, 1, 0, FIRST_WINDOW);
    lone.wait(5 * SECOND);
    assert_eq!(ask_for_more(&mut lone, 1, Pressure::Filling), FIRST_WINDOW, "the sender can go on");

    lone.rank(0, RankEvent::Report(Report::Throttle(1)));
    assert_eq!(ask_for_more(&mut lone, 1, Pressure::Full), FIRST_WINDOW, "the rank has just used a message");
    lone.wait(SECOND);
    assert_eq!(ask_for_more(&mut lone, 1, Pressure::Full), 2 * FIRST_WINDOW);
}

#[test]
fn a_rank_checkpoints_for_a_sender_only_if_that_would_free_enough() {
    for (delivered, released, pressure, is_worthwhile) in [
        (1000, 1000, Pressure::Filling, true),
        (1000, 1000, Pressure::None, false),
        (1000, 100_000, Pressure::Full, false),
        (0, 1, Pressure::Full, false),
    ] {
        let mut lone = running();
        arrive(&mut lone, 1, 0, delivered);
        let captures = stream_status(&mut lone, 1, released, pressure).contains(&Act::RequestCapture(0));
        assert_eq!(captures, is_worthwhile, "{delivered} of {released} under {pressure:?}");
    }
}

#[test]
fn a_lost_payload_is_asked_for_at_once_and_only_once() {
    let mut lone = running();
    assert!(matches!(acks(B, &arrive(&mut lone, 1, 100, 100))[..], [Ack { rewind: true, .. }]));
    assert_eq!(arrive(&mut lone, 1, 200, 100), []);
}

#[test]
fn a_source_gets_more_room_unasked_once_it_has_used_half() {
    let mut lone = running();
    assert_eq!(acks(B, &arrive(&mut lone, 1, 0, 100)), []);
    let acks = acks(B, &arrive(&mut lone, 1, 100, FIRST_WINDOW / 2));
    assert!(matches!(acks[..], [Ack { limit, rewind: false, .. }] if limit > ORIGIN + FIRST_WINDOW));
}

#[test]
fn busy_sources_share_the_room_until_they_fall_quiet() {
    for are_quiet in [false, true] {
        let mut lone = running();
        for source in [1, 2] {
            assert_eq!(ask_for_more(&mut lone, source, Pressure::None), WIDEST_WINDOW);
        }
        for second in 0..6 {
            lone.wait(SECOND);
            for source in [1, 2].into_iter().filter(|_| !are_quiet) {
                arrive(&mut lone, source, second, 1);
            }
        }
        let share = if are_quiet { WIDEST_WINDOW } else { config().limits.windows / 3 };
        assert_eq!(ask_for_more(&mut lone, 3, Pressure::None), share);
    }
}
