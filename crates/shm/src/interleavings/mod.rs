//! Runs both ends of a link under loom, which tries every schedule and every reordering that the
//! memory model allows. `make test` runs these with `RUSTFLAGS="--cfg loom"`.

mod lanes;

use crate::{DaemonEnd, RankEnd, Record, Setup, sync};
use regrow_protocol::Mark;
use regrow_protocol::rank::{Port, Report};
use regrow_protocol::receipt::Receipt;
use std::os::fd::AsFd;
use std::time::Duration;

/// `preemptions` bounds how often a thread that could go on is made to wait. `None` tries everything.
fn check(preemptions: Option<usize>, daemon: fn(&mut DaemonEnd), rank: fn(&mut RankEnd)) {
    let mut model = loom::model::Builder::new();
    model.preemption_bound = preemptions;
    model.check(move || {
        let setup = Setup { ranks: 1, protected: true, page_size: 8, pages: 2, ..Setup::default() };
        let (mut daemon_end, file) = DaemonEnd::create(&setup).unwrap();
        // Loom's header is not the one in the file.
        let carrying = crate::carrying::Carrying::open(file.link.as_fd(), &setup).unwrap();
        let mut rank_end =
            RankEnd::new(crate::layout::Mapping::new(file.link.as_fd()).unwrap(), carrying, setup);
        let process = loom::thread::spawn(move || {
            rank(&mut rank_end);
            rank_end.wake_daemon();
        });
        daemon(&mut daemon_end);
        daemon_end.wake_rank();
        process.join().unwrap();
    });
}

/// Sleeps as the daemon's main loop does.
fn await_news(daemon: &mut DaemonEnd, has_news: fn(&mut DaemonEnd) -> bool) {
    daemon.wake_rank();
    while !has_news(daemon) {
        daemon.doze();
        if !has_news(daemon) {
            sync::await_doorbell();
        }
        daemon.rise();
    }
}

fn await_record(daemon: &mut DaemonEnd) -> Record {
    await_news(daemon, DaemonEnd::look);
    daemon.next_record(&mut Default::default()).unwrap().unwrap()
}

fn deliver(daemon: &mut DaemonEnd, piece: &[u8]) {
    while !daemon.deliver(0, piece, Mark::START) {
        await_news(daemon, |daemon| daemon.inbox_has_emptied());
        daemon.forget_inbox_was_full();
    }
    daemon.wake_rank();
}

fn receive(rank: &mut RankEnd, expected: &[u8]) {
    while rank.take(|piece| assert_eq!(piece.bytes, expected)).is_none() {
        rank.wait(Duration::ZERO);
    }
}

#[test]
fn a_sleeping_rank_hears_of_a_piece() {
    check(None, |daemon| deliver(daemon, b"halo"), |rank| receive(rank, b"halo"));
}

#[test]
fn a_sleeping_daemon_hears_of_a_record() {
    check(
        None,
        |daemon| assert_eq!(await_record(daemon), Record::Finalized),
        |rank| rank.tell(&Record::Finalized),
    );
}

/// Looks at the outbox only when there is urgent news, until `wanted` has come.
fn await_urgent(daemon: &mut DaemonEnd, wanted: &Record) {
    loop {
        daemon.doze();
        if !daemon.has_urgent_news() {
            sync::await_doorbell();
        }
        daemon.rise();
        daemon.note_urgent_news();
        daemon.look();
        while let Some(record) = daemon.next_record(&mut Default::default()).unwrap() {
            if record == *wanted {
                return;
            }
        }
    }
}

#[test]
fn a_sleeping_daemon_hears_of_each_urgent_record_whatever_came_before_it() {
    check(
        Some(3),
        |daemon| await_urgent(daemon, &Record::Finalized),
        |rank| {
            rank.report(Report::Foreseen { forecasts: 1, deliveries: 1 });
            rank.wake_daemon();
            rank.tell(&Record::Effect);
            rank.wake_daemon();
            rank.tell(&Record::Finalized);
        },
    );
}

#[test]
fn a_sleeping_daemon_hears_that_a_full_inbox_has_room() {
    // Two of these fill the inbox.
    const PIECES: [&[u8]; 3] = [&[1; 36], &[2; 36], &[3; 36]];
    check(
        Some(3),
        |daemon| PIECES.iter().for_each(|piece| deliver(daemon, piece)),
        |rank| PIECES.iter().for_each(|piece| receive(rank, piece)),
    );
}

#[test]
fn records_stay_whole_across_the_wrap() {
    // They take 48, 64, 48 and 64 bytes of 128, so the third leaves a marker and overwrites the first.
    const PIECES: [&[u8]; 4] = [&[1; 20], &[2; 33], &[3; 20], &[4; 36]];
    check(
        Some(2),
        |daemon| PIECES.iter().for_each(|piece| deliver(daemon, piece)),
        |rank| PIECES.iter().for_each(|piece| receive(rank, piece)),
    );
}

#[test]
fn a_rank_that_is_out_of_pages_hears_of_one() {
    check(
        Some(3),
        |daemon| {
            assert!(daemon.give_page(1));
            assert_eq!(await_record(daemon), Record::Report(Report::Hold(1)));
            assert!(matches!(await_record(daemon), Record::Held(hold) if hold.needs.holds == 1));
            let Record::Appended { span, .. } = await_record(daemon) else { panic!("it appends") };
            assert_eq!(daemon.pages().bytes(span), b"tide");
        },
        |rank| {
            let fill = |room: &mut [u8]| {
                room.copy_from_slice(b"tide");
                0
            };
            while rank.append(0, 4, fill) == 0 {
                rank.wait(Duration::ZERO);
            }
        },
    );
}

#[test]
fn a_capture_is_asked_for_and_answered() {
    check(
        Some(3),
        |daemon| {
            daemon.want_capture();
            assert_eq!(await_record(daemon), Record::Paused);
            daemon.hear_pause();
        },
        |rank| {
            rank.wait(Duration::ZERO);
            rank.pause();
        },
    );
}

#[test]
fn a_permit_brings_its_lease() {
    check(
        Some(3),
        |daemon| {
            assert_eq!(await_record(daemon), Record::Effect);
            daemon.permit_effect(Duration::from_nanos(u64::MAX), 0);
        },
        // With a stale lease it would ask again, and wait for ever.
        |rank| rank.await_lease(Duration::ZERO),
    );
}

#[test]
fn a_rank_that_has_been_isolated_cannot_go_on_with_its_old_lease() {
    const ENDLESS: Duration = Duration::from_nanos(u64::MAX);
    check(
        Some(3),
        |daemon| {
            daemon.permit_effect(ENDLESS, 0);
            daemon.deliver(0, b"go", Mark::START);
            daemon.wake_rank();
            let is_isolated = daemon.isolate();
            let has_asked = await_record(daemon) == Record::Effect;
            assert!(has_asked || !is_isolated);
            assert_eq!(daemon.end_isolation(), is_isolated, "its use of a file must be noticed");
            daemon.permit_effect(ENDLESS, 1);
        },
        |rank| {
            rank.note_outside_use(false);
            receive(rank, b"go");
            rank.await_lease(Duration::ZERO);
            rank.tell(&Record::Finalized);
        },
    );
}

#[test]
fn a_rank_that_cannot_be_isolated_keeps_the_lease_that_it_needs_to_finish_its_call() {
    check(
        Some(3),
        |daemon| {
            assert_eq!(await_record(daemon), Record::Effect);
            daemon.permit_effect(Duration::from_nanos(u64::MAX), 0);
            assert!(!daemon.isolate());
            daemon.wake_rank();
            assert_eq!(await_record(daemon), Record::Finalized);
        },
        |rank| {
            rank.await_lease(Duration::ZERO);
            rank.tell(&Record::Finalized);
        },
    );
}

#[test]
fn a_missed_poll_is_never_seen_before_the_receipts_that_precede_it() {
    check(
        None,
        |daemon| assert!(daemon.missed() == 0 || daemon.look()),
        |rank| {
            rank.report(Report::Receipt(Receipt::Acknowledged { call: 1 }));
            rank.missed(2);
        },
    );
}

#[test]
fn what_is_only_counted_keeps_its_place_among_the_records() {
    check(
        Some(3),
        |daemon| {
            let mut heard = Vec::new();
            for _ in 0..2 {
                daemon.look();
                heard.extend(std::iter::from_fn(|| daemon.next_record(&mut Default::default()).unwrap()));
            }
            let extended = |len| Record::Extended { to: 0, len };
            assert!([extended(3), Record::Finalized, extended(4)].starts_with(&heard), "{heard:?}");
        },
        |rank| {
            rank.count(crate::tally::Counted::BytesFor(0), 3);
            rank.tell(&Record::Finalized);
            rank.count(crate::tally::Counted::BytesFor(0), 4);
        },
    );
}
