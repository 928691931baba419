//! What a rank asks its loggers, and what their answers clear.

use regrow_protocol::IncarnationId;
use regrow_protocol::carry::{Carrier, Mode, Settings, entries_of};
use regrow_protocol::lane::{Asks, Clearance, Gate};
use regrow_protocol::rank::Report;
use regrow_protocol::receipt::{Outcome, Receipt};

/// A rank with two loggers to ask.
struct Master {
    gate: Gate,
    carrier: Carrier,
    asks: Asks<()>,
    by_daemon: Clearance,
    ring_end: u64,
}

fn delivery(receive: u64) -> Receipt {
    Receipt::Delivery { source: 1, sequence: receive, receive }
}

impl Master {
    fn new(incarnation: u32) -> Master {
        let settings = Settings { mode: Mode::Loggers, replicas: 3, ..Settings::default() };
        Master {
            gate: Gate::new(incarnation),
            carrier: Carrier::new(IncarnationId { rank: 0, incarnation }, 3, settings),
            asks: Asks::new(2),
            by_daemon: Clearance::default(),
            ring_end: 0,
        }
    }

    /// Its daemon has cleared its first send.
    fn started() -> Master {
        let mut master = Master::new(0);
        master.by_daemon = master.gate.before_append(1).1;
        master
    }

    /// Returns what the send needs.
    fn send_after(&mut self, receipt: Receipt) -> Clearance {
        let report = Report::Receipt(receipt);
        self.gate.note_report(&report);
        self.carrier.note_report(&report);
        self.gate.before_append(1).1
    }

    /// The receipts in the ask.
    fn ask(&mut self) -> Option<Vec<Receipt>> {
        let keep = |record: &[u8]| {
            let end = self.ring_end + record.len() as u64;
            Some(std::mem::replace(&mut self.ring_end, end)..end)
        };
        let (_, frame) = self.asks.ask(&self.gate, &mut self.carrier, self.by_daemon, keep, ())?;
        Some(entries_of(frame).flat_map(|entry| Receipt::all(entry.unwrap().bytes)).map(|it| it.0).collect())
    }

    /// Returns what is cleared then.
    fn hear(&mut self, logger: usize, number: u64) -> Clearance {
        assert!(self.asks.handle_answer(logger, number));
        while self.asks.settle(&mut self.gate, &mut self.carrier).is_some() {}
        self.gate.cleared(self.by_daemon)
    }
}

#[test]
fn a_send_is_cleared_only_once_every_logger_has_answered_an_ask_with_its_receipts() {
    let mut master = Master::started();
    let first = master.send_after(delivery(0));
    assert_eq!(master.ask(), Some(vec![delivery(0)]));
    let second = master.send_after(delivery(1));
    assert_eq!(master.ask(), Some(vec![delivery(1)]));
    master.send_after(delivery(2));
    assert_eq!([master.hear(0, 2), master.hear(1, 1), master.hear(1, 2)], [master.by_daemon, first, second]);
}

#[test]
fn new_loggers_are_asked_for_all_that_the_old_ones_left_unanswered() {
    let mut master = Master::started();
    for receive in 0..2 {
        master.send_after(delivery(receive));
        master.ask();
    }
    master.hear(0, 2);
    master.hear(1, 1);
    master.asks = Asks::new(2);
    assert_eq!(master.ask(), Some(vec![delivery(1)]));
}

#[test]
fn an_answer_that_repeats_or_precedes_its_ask_is_refused() {
    let mut master = Master::started();
    master.send_after(delivery(0));
    master.ask();
    assert_eq!([0, 2, 1, 1].map(|number| master.asks.handle_answer(0, number)), [false, false, true, false]);
}

#[test]
fn nothing_is_asked_after_a_capture_until_the_daemon_has_cleared_the_next_send() {
    let mut master = Master::started();
    master.by_daemon = master.send_after(delivery(0));
    master.gate.note_capture();
    assert_eq!(master.ask(), None);
    let needs = master.send_after(delivery(1));
    assert_eq!(master.ask(), None);
    master.by_daemon = needs;
    assert!(master.ask().is_some());
}

#[test]
fn a_restarted_rank_asks_only_once_its_daemon_has_cleared_what_follows_its_first_bytes() {
    let mut master = Master::new(1);
    for receive in 0..2 {
        let needs = master.send_after(delivery(receive));
        assert_eq!(master.ask(), None);
        master.by_daemon = needs;
    }
    assert!(master.ask().is_some());
}

#[test]
fn nothing_is_asked_behind_a_receipt_that_is_too_long_for_a_lane() {
    let mut master = Master::started();
    master.send_after(Receipt::Decided { call: 1 << 16, outcome: Outcome::Bytes(vec![0; 1 << 20]) });
    master.send_after(delivery(0));
    assert_eq!(master.ask(), None);
}
