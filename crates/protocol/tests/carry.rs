//! A rank's half of carrying, with the frames passed by hand.

use regrow_protocol::carry::{Carrier, Due, Entry, Holder, Malformed, Mode, Safe, Settings, entries_of};
use regrow_protocol::lane::Clearance;
use regrow_protocol::rank::Report;
use regrow_protocol::receipt::{Outcome, Receipt};
use regrow_protocol::{IncarnationId, Rank};
use std::ops::Range;

const CLEARED: Clearance = Clearance { holds: 1, forecasts: 0 };
/// It takes two bytes.
const MISS: Receipt = Receipt::Missed { through: 1 };

struct Member {
    carrier: Carrier,
    ring: Vec<u8>,
    /// That of its only stream.
    cursor: u64,
}

impl Member {
    fn new(rank: Rank, machine: u16, rack: u32) -> Member {
        Member::with(IncarnationId { rank, incarnation: 0 }, Holder { machine, rack }, Mode::Carry, 3)
    }

    fn with(own: IncarnationId, holder: Holder, mode: Mode, replicas: u32) -> Member {
        let settings = Settings { mode, holder, replicas, spans_racks: true, ..Settings::default() };
        Member { carrier: Carrier::new(own, 16, settings), ring: Vec::new(), cursor: 0 }
    }

    fn observe(&mut self, times: usize) -> &mut Member {
        (0..times).for_each(|_| self.carrier.note_report(&Report::Carried(MISS)));
        self
    }

    fn send(&mut self) -> Vec<u8> {
        self.carrier.note_append(CLEARED);
        self.write().expect("it is within the bounds")
    }

    fn write(&mut self) -> Option<Vec<u8>> {
        if let Some(record) = add(&mut self.ring, self.carrier.stage_own(Due::Cleared(CLEARED))?) {
            self.carrier.keep_own(record);
        }
        let frame = self.carrier.frame(self.cursor)?.to_vec();
        self.cursor = self.carrier.cursor();
        Some(frame)
    }

    fn take(&mut self, frame: &[u8]) -> &mut Member {
        if let Some(record) = add(&mut self.ring, self.carrier.stage(frame).unwrap()) {
            self.carrier.keep(frame, record);
        }
        self
    }

    fn has_unsafe(&self) -> bool {
        self.carrier.unsafe_from() < self.ring.len() as u64
    }
}

fn add(ring: &mut Vec<u8>, news: &[u8]) -> Option<Range<u64>> {
    let start = ring.len() as u64;
    ring.extend(news);
    Some(start..ring.len() as u64).filter(|record| !record.is_empty())
}

fn stretches(frame: &[u8]) -> Vec<(Rank, Range<u64>)> {
    entries_of(frame).map(Result::unwrap).map(|entry| (entry.origin.rank, entry.at..entry.end())).collect()
}

/// The first of a line of ranks, each on a machine in a rack, at which the first one's observation is safe.
fn safe_at(line: &[(u16, u32)]) -> Option<usize> {
    let mut members = (0..).zip(line).map(|(rank, &(machine, rack))| Member::new(rank, machine, rack));
    let mut frame = members.next().unwrap().observe(1).send();
    let hops = members.position(|mut member| {
        frame = member.take(&frame).send();
        assert_eq!(Entry::all(&member.ring).next().unwrap().unwrap().end(), 2);
        assert_eq!(stretches(&frame), [(0, if member.has_unsafe() { 0..2 } else { 2..2 })]);
        !member.has_unsafe()
    });
    hops.map(|hops| hops + 1)
}

#[test]
fn a_receipt_is_passed_on_until_k_machines_in_two_racks_hold_it() {
    assert_eq!(safe_at(&[(0, 0), (1, 1), (2, 2), (3, 3)]), Some(2));
    assert_eq!(safe_at(&[(0, 0), (0, 0), (1, 1), (1, 1), (2, 1)]), Some(4));
    assert_eq!(safe_at(&[(0, 0), (1, 0), (2, 0), (3, 0), (4, 1)]), Some(4));
    assert_eq!(safe_at(&[(0, 0), (1, 1), (0, 0), (1, 1), (0, 0)]), None);
}

#[test]
fn a_holder_of_earlier_receipts_does_not_count_for_later_ones() {
    let [mut origin, mut first, mut second] = [0, 1, 2].map(|rank| Member::new(rank, rank as u16, rank));
    let earlier = origin.observe(1).send();
    second.take(&earlier).take(&origin.observe(1).send()).take(&first.take(&earlier).send());
    assert_eq!(stretches(&second.send()), [(0, 2..4)]);
}

#[test]
fn the_news_that_a_receipt_is_safe_goes_back_the_way_that_it_came_and_then_stops() {
    let [mut origin, mut first, mut second] = [0, 1, 2].map(|rank| Member::new(rank, rank as u16, rank));
    let mark = second.take(&first.take(&origin.observe(1).send()).send()).send();
    assert!(!origin.take(&first.take(&mark).send()).has_unsafe());
    assert_eq!(first.take(&origin.send()).send(), []);
}

#[test]
fn a_receipt_goes_no_further_once_another_rank_of_the_machine_knows_that_it_is_safe() {
    let mut origin = Member::new(0, 0, 0);
    let frames = [origin.observe(1).send(), origin.observe(1).send()];
    for (known, unsafe_part) in [(0, vec![(0, 0..4)]), (2, vec![(0, 2..4)]), (90, vec![(0, 4..4)])] {
        let mut holder = Member::new(1, 1, 0);
        holder.take(&frames[0]).take(&frames[1]).carrier.share_marks(|origin, safe| {
            assert!(origin.rank == 0 && safe <= known);
            known
        });
        assert_eq!(stretches(&holder.send()), unsafe_part);
        assert_eq!(holder.has_unsafe(), known < 4);
    }
}

#[test]
fn a_stream_gets_each_receipt_once_and_nothing_without_an_observation() {
    let mut origin = Member::new(0, 0, 0);
    origin.carrier.note_report(&Report::Receipt(MISS));
    assert_eq!(origin.send(), []);
    assert_eq!(stretches(&origin.observe(1).send()), [(0, 0..4)]);
    assert_eq!(origin.send(), []);
    assert_eq!(stretches(&origin.observe(2).send()), [(0, 4..8)]);
}

#[test]
fn what_follows_a_hold_leaves_with_no_earlier_send() {
    let mut origin = Member::new(0, 0, 0);
    origin.observe(1).carrier.note_append(CLEARED);
    origin.observe(1).carrier.note_append(Clearance { holds: 2, ..CLEARED });
    assert_eq!((stretches(&origin.write().unwrap()), origin.carrier.shared()), (vec![(0, 0..2)], 2));
}

#[test]
fn what_the_daemon_has_made_safe_goes_on_as_a_bare_mark() {
    let (mut origin, mut member) = (Member::new(0, 0, 0), Member::new(1, 1, 1));
    let kept = member.take(&origin.observe(1).send()).ring.len() as u64;
    member.observe(2).carrier.follow(Safe { saved: 2, kept });
    assert_eq!(stretches(&member.send()), [(0, 2..2), (1, 2..4)]);
}

#[test]
fn a_frame_that_follows_a_missing_one_or_is_cut_short_is_refused() {
    let (mut origin, mut member) = (Member::new(0, 0, 0), Member::new(1, 1, 1));
    let [first, second] = [(); 2].map(|()| origin.observe(1).send());
    assert_eq!(member.carrier.stage(&second), Err(Malformed));
    assert_eq!(member.carrier.stage(&first[..first.len() - 1]), Err(Malformed));
}

#[test]
fn news_that_the_ring_did_not_admit_is_not_passed_on() {
    let (mut origin, mut member) = (Member::new(0, 0, 0), Member::new(1, 1, 1));
    let frame = origin.observe(1).send();
    assert_ne!(member.carrier.stage(&frame), Ok(&[][..]));
    assert_eq!(member.send(), []);
    assert_eq!(stretches(&member.take(&frame).send()), [(0, 0..2)]);
}

#[test]
fn an_entry_of_a_successor_shows_that_its_predecessors_are_safe() {
    let (mut member, holder) = (Member::new(1, 1, 1), Holder::default());
    let [old, new] = [0, 1].map(|incarnation| {
        Member::with(IncarnationId { rank: 0, incarnation }, holder, Mode::Carry, 3).observe(1).send()
    });
    assert_eq!(stretches(&member.take(&old).take(&new).take(&old).send()), [(0, 2..2), (0, 0..2)]);
}

#[test]
fn a_send_is_held_for_more_receipts_than_can_be_carried_until_they_are_saved() {
    let long = Receipt::Decided { call: 0, outcome: Outcome::Bytes(vec![0; 40_000]) };
    let [mut spinner, mut reader] = [0, 1].map(|rank| Member::new(rank, 0, 0));
    assert!(!spinner.observe(2048).carrier.must_hold());
    reader.carrier.note_report(&Report::Receipt(long));
    for mut member in [spinner, reader] {
        let saved = member.carrier.made();
        assert!(member.observe(1).carrier.must_hold());
        member.carrier.follow(Safe { saved, kept: 0 });
        assert!(!member.carrier.must_hold());
        assert_eq!(stretches(&member.send())[0].1, saved..saved + 2);
    }
}

#[test]
fn a_stream_that_lacks_more_than_a_frame_holds_gets_none() {
    let mut origin = Member::new(0, 0, 0);
    (0..9).for_each(|_| drop(origin.observe(2000).send()));
    origin.cursor = 0;
    assert_eq!(origin.write(), None);
    origin.carrier.follow(Safe { saved: 30_000, kept: 0 });
    assert_eq!(stretches(&origin.write().unwrap()), [(0, 30_000..36_000)]);
}

#[test]
fn nothing_is_carried_if_k_is_1_or_if_sends_are_to_wait() {
    for (mode, k, is_held) in [(Mode::Carry, 1, false), (Mode::Daemon, 3, true), (Mode::Loggers, 3, true)] {
        let mut member = Member::with(IncarnationId { rank: 0, incarnation: 0 }, Holder::default(), mode, k);
        assert_eq!((member.observe(1).carrier.must_hold(), member.send()), (is_held, vec![]));
        assert_eq!(member.ring.is_empty(), is_held, "a crash must not lose what no send has waited for");
    }
}
