use super::RankEnd;
use crate::DaemonEnd;
use crate::lane::{IncomingLanes, LaneMemory, Socket};
use crate::layout::Setup;
use crate::record::Record;
use regrow_protocol::lane::Clearance;
use regrow_protocol::rank::{Port, Report};
use regrow_protocol::receipt::Receipt;
use regrow_protocol::short_receipt::Short;
use regrow_protocol::{Mark, ORIGIN};
use std::fs::File;
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

fn link(incarnation: u32, page_size: u32) -> (DaemonEnd, RankEnd) {
    let setup = Setup { incarnation, ranks: 3, protected: true, page_size, pages: 64, ..Setup::default() };
    let (daemon, files) = DaemonEnd::create(&setup).unwrap();
    (daemon, RankEnd::of(files.link.as_fd()).unwrap())
}

/// For bytes that nobody takes, and whose digest therefore does not matter.
fn sevens(room: &mut [u8]) -> u32 {
    room.fill(7);
    0
}

/// Rank 0 with a lane to rank 1.
struct Pair {
    daemon: DaemonEnd,
    sender: RankEnd,
    receiver: RankEnd,
    memory: Arc<LaneMemory>,
    file: File,
    sent: Mark,
    taken: Mark,
}

impl Pair {
    fn new() -> Pair {
        Pair::with(|_, _| None)
    }

    fn lending() -> Pair {
        Pair::with(|daemon, memory| Some(Socket::leak(daemon.lend_log(memory).unwrap())))
    }

    fn with(log: impl FnOnce(&mut DaemonEnd, &Arc<LaneMemory>) -> Option<Socket>) -> Pair {
        let ((mut daemon, mut sender), (_, mut receiver)) = (link(0, 64 << 10), link(0, 4096));
        let (memory, file) = LaneMemory::create(1).unwrap();
        let open = || LaneMemory::open(file.as_fd(), [].into_iter()).unwrap();
        memory.outlet(0).open(ORIGIN);
        daemon.clear(Clearance { holds: u64::MAX, forecasts: u64::MAX });
        assert!((0..64).all(|page| daemon.give_page(page)));
        sender.sending.add(open(), &[Some((1, ORIGIN))], None, None, vec![daemon.address().clone()]);
        let memory = Arc::new(memory);
        receiver.receiving.add(open(), 0, 0, None, log(&mut daemon, &memory), Vec::new());
        receiver.receiving.merger.trim(0, &[], Mark::START);
        Pair { daemon, sender, receiver, memory, file: file.into(), sent: Mark::START, taken: Mark::START }
    }

    fn send(&mut self, len: usize) {
        let appended = self.sender.append(1, len, |room| {
            room.iter_mut().zip(self.sent.position..).for_each(|(byte, at)| *byte = (at % 251) as u8);
            self.sent = self.sent.after(room);
            self.sent.digest as u32
        });
        assert_eq!(appended, len);
    }

    fn take_all(&mut self) -> Mark {
        while self.receiver.take(|piece| self.taken = self.taken.after(piece.bytes)).is_some() {}
        self.taken
    }
}

#[test]
fn a_long_message_that_overruns_its_ring_widens_it_and_arrives_whole() {
    let mut pair = Pair::new();
    for len in [100_000, 900_000, 8, 900_000] {
        pair.send(len);
        assert_eq!(pair.take_all(), pair.sent);
    }
}

#[test]
fn a_rank_ships_a_message_that_is_longer_than_any_ring_while_its_receiver_takes_it() {
    let mut pair = Pair::new();
    pair.send(3 << 20);
    pair.sender.leave();
    for _ in 0..3 {
        assert!(pair.take_all() != pair.sent && !pair.daemon.is_away());
        pair.sender.linger();
    }
    assert_eq!(pair.take_all(), pair.sent);
}

#[test]
fn a_rank_leaves_a_long_message_to_its_daemon_if_the_receiver_takes_nothing() {
    let mut pair = Pair::new();
    pair.send(3 << 20);
    assert!(!pair.sender.linger());
    pair.sender.leave();
    assert!(pair.daemon.is_away() && pair.daemon.has_urgent_news());
}

#[test]
fn a_wild_store_into_a_wide_ring_breaks_the_lane_before_the_piece_is_taken() {
    let mut pair = Pair::new();
    pair.send(900_000);
    pair.file.write_all_at(&[255], 600_000).unwrap();
    let taken = pair.take_all();
    let expected = Vec::from_iter((ORIGIN..taken.position).map(|at| (at % 251) as u8));
    assert!((300_000..600_000).contains(&expected.len()) && taken == Mark::START.after(&expected));
    assert!(pair.memory.is_broken() && pair.memory.stream(0).inlet.close() == Some(taken));
}

#[test]
fn pieces_that_are_taken_in_place_are_checked_in_place() {
    let (mut pair, mut room) = (Pair::new(), vec![0; 200_000]);
    pair.send(200_000);
    pair.file.write_all_at(&[255], 200_000).unwrap();
    let fitting = pair.receiver.take_into(0, &mut room[..40_000]).unwrap();
    let first = (fitting.position - ORIGIN) as usize;
    let sound = pair.receiver.take_into(0, &mut room[first..]).unwrap();
    let expected = Vec::from_iter((ORIGIN..sound.position).map(|at| (at % 251) as u8));
    assert!(first <= 40_000 && (100_000..200_000).contains(&expected.len()) && room.starts_with(&expected));
    assert!(pair.receiver.take(|_| ()).is_none() && pair.memory.is_broken());
}

#[test]
fn a_lent_message_that_is_longer_than_any_ring_needs_neither_its_sender_nor_a_daemon() {
    let mut pair = Pair::lending();
    [3 << 20, 8, 20_000].into_iter().for_each(|len| pair.send(len));
    assert!(!pair.sender.linger());
    pair.sender.leave();
    assert!(!pair.daemon.is_away());
    assert_eq!(pair.take_all(), pair.sent);
}

#[test]
fn a_wild_store_into_a_lent_piece_breaks_the_lane_before_that_is_taken() {
    let (mut pair, mut room) = (Pair::lending(), vec![0; 1 << 20]);
    pair.send(room.len());
    // SAFETY: `log` checks the bounds.
    unsafe { pair.sender.mapping.log(3 << 16, 1).write(255) };
    let sound = pair.receiver.take_into(0, &mut room).unwrap();
    let expected = Vec::from_iter((ORIGIN..ORIGIN + (3 << 16)).map(|at| (at % 251) as u8));
    assert!(sound == Mark::START.after(&expected) && room.starts_with(&expected));
    assert!(pair.receiver.take(|_| ()).is_none() && pair.memory.is_broken());
}

/// All bytes are zeros, so no digest could show that the page has changed hands.
fn assert_recalled_by(recall: impl FnOnce(&mut Pair)) {
    let mut pair = Pair::lending();
    pair.sender.append(1, 1 << 20, |room| {
        pair.sent = pair.sent.after(room);
        pair.sent.digest as u32
    });
    assert!(pair.receiver.take(|_| ()).is_some());
    recall(&mut pair);
    assert_eq!(pair.receiver.take_into(0, &mut [0; 1 << 16]), None);
    assert!(pair.receiver.take(|_| ()).is_none() && pair.memory.is_broken());
}

#[test]
fn a_loan_is_void_once_its_page_is_used_again() {
    assert_recalled_by(|pair| {
        assert!(pair.daemon.give_page(0));
        assert_eq!(pair.sender.append(2, 49 << 16, |_| 0), 49 << 16);
    });
}

#[test]
fn a_loan_is_void_once_its_page_has_lost_its_memory() {
    assert_recalled_by(|pair| assert!(pair.daemon.release(&[0])));
}

#[test]
fn a_loan_is_void_once_its_lane_is_retired() {
    assert_recalled_by(|pair| pair.memory.retire());
}

#[test]
fn loans_go_on_while_the_pages_of_those_that_were_taken_are_used_again() {
    let mut pair = Pair::lending();
    for first in (0..64).step_by(16).cycle().take(60) {
        pair.send(1 << 20);
        assert_eq!(pair.take_all(), pair.sent);
        assert!((first..first + 16).all(|page| pair.daemon.give_page(page)));
    }
}

#[test]
fn a_muted_process_leaves_the_outbox_to_the_rank() {
    let (mut daemon, mut rank) = link(0, 4096);
    rank.missed(7);
    rank.set_muted(true);
    rank.missed(8);
    rank.tell(&Record::Exiting);
    assert_eq!(rank.take_over(), 7);
    rank.tell(&Record::Finalized);
    daemon.look();
    assert!(matches!(daemon.next_record(&mut Default::default()), Ok(Some(Record::Finalized))));
}

#[test]
fn a_lane_ships_nothing_from_a_page_that_has_lost_its_memory() {
    let (mut daemon, mut sender) = link(0, 4096);
    let (memory, file) = LaneMemory::create(1).unwrap();
    let open = || LaneMemory::open(file.as_fd(), [].into_iter()).unwrap();
    let outlet = memory.outlet(0);
    outlet.open(ORIGIN);
    daemon.clear(Clearance { holds: u64::MAX, forecasts: u64::MAX });
    sender.sending.add(open(), &[Some((1, ORIGIN))], None, None, vec![daemon.address().clone()]);
    assert!(daemon.give_page(0) && daemon.give_page(1));
    // The receiver has given no credit, so this stays in the log. The daemon spills it, and needs the memory.
    assert_eq!(sender.append(1, 4096, sevens), 4096);
    assert!(daemon.release(&[0]));

    let mut receiver = IncomingLanes::new(3);
    receiver.add(open(), 0, 0, None, None, Vec::new());
    sender.ship();
    assert!(!receiver.has_mail());
    assert_eq!(outlet.state().kept_from, ORIGIN + 4096);

    outlet.note_shipped_by_daemon(ORIGIN + 4096);
    assert_eq!(sender.append(1, 100, sevens), 100);
    assert_eq!(outlet.state().shipped, ORIGIN + 4196);
}

#[test]
fn a_reading_of_a_clock_leaves_the_daemon_asleep_until_a_send_waits_for_it() {
    let (mut daemon, mut rank) = link(0, 4096);
    assert!((0..8).all(|page| daemon.give_page(page)));
    let reading = Receipt::Decided { call: 2, outcome: regrow_protocol::receipt::Outcome::Number(5) };
    for receipt in [
        Receipt::Sent(Default::default()),
        Receipt::Missed { through: 1 },
        reading,
        Short::receipt(&mut 2, 3, Some(6)),
    ] {
        rank.report(Report::Receipt(receipt));
    }
    rank.leave();
    assert!(!daemon.has_urgent_news());
    rank.append(1, 8, sevens);
    rank.leave();
    assert!(daemon.has_urgent_news());
}

#[test]
fn readings_reach_the_daemon_as_one_record_before_the_send_behind_them_however_the_ring_wraps() {
    let (mut daemon, mut rank) = link(0, 4096);
    assert!((0..8).all(|page| daemon.give_page(page)));
    let mut base = 0;
    for round in 0..40 {
        let mut log = Vec::new();
        for call in round * 5000 + 1..=round * 5000 + 5000 {
            let reading = Short::receipt(&mut base, call, Some(call * call));
            reading.encode(&mut log);
            rank.report(Report::Receipt(reading));
        }
        rank.append(1, 8, sevens);
        daemon.look();
        let records =
            Vec::from_iter(std::iter::from_fn(|| daemon.next_record(&mut Default::default()).unwrap()));
        assert!(records[0] == Record::Receipts(log));
        assert!(matches!(records.last(), Some(Record::Appended { to: 1, .. })));
    }
}

#[test]
fn a_wild_store_into_a_reading_is_found_by_the_daemon() {
    let (mut daemon, mut rank) = link(0, 4096);
    rank.report(Report::Receipt(Short::receipt(&mut 0, 1, Some(500))));
    rank.mapping.receipt_ring()[1].fetch_xor(1, std::sync::atomic::Ordering::Relaxed);
    daemon.look();
    assert_eq!(daemon.next_record(&mut Default::default()), Err(crate::Corrupt));
}

#[test]
fn no_page_loses_its_memory_while_the_rank_ships() {
    let (mut daemon, mut rank) = link(0, 4096);
    assert!(daemon.give_page(0));
    rank.append(1, 4096, sevens);
    rank.ship_from_log(|_, cargo| assert!(!daemon.release(&[0]) && cargo.log.written(0..4096) == [7; 4096]));
    assert!(daemon.release(&[0]) && rank.mapping.written(0..4096) == [0; 4096]);
}

#[test]
fn a_small_page_takes_no_neighbour_with_it() {
    let (mut daemon, mut rank) = link(0, 1024);
    assert!((0..4).all(|page| daemon.give_page(page)));
    rank.append(1, 4096, sevens);
    assert!(daemon.release(&[0]) && rank.mapping.written(1024..4096) == [7; 3072]);
}

#[test]
fn a_hold_follows_a_restarted_ranks_first_bytes_for_a_receiver_even_if_they_had_to_wait_for_a_page() {
    let (mut daemon, mut rank) = link(1, 4096);
    assert_eq!(rank.append(1, 5, sevens), 0);
    assert!(daemon.give_page(0) && daemon.give_page(1));
    assert_eq!([1, 2].map(|to| rank.append(to, 5, sevens)), [5; 2]);

    daemon.look();
    let records = Vec::from_iter(std::iter::from_fn(|| daemon.next_record(&mut Default::default()).unwrap()));
    let first = records.iter().position(|it| matches!(it, Record::Appended { to: 1, .. })).unwrap();
    assert!(matches!(records[first + 1], Record::Report(Report::Hold(_))), "{records:?}");
}
