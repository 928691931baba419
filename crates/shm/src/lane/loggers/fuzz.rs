//! What reaches the ends of a logger lane. See `regrow-fuzz-targets`.

use super::KeptAsks;
use super::answering::keep;
use super::asking::take_answers;
use super::numbered;
use crate::lane::LaneMemory;
use regrow_protocol::IncarnationId;
use regrow_protocol::carry::{Carrier, Mode, Settings};
use regrow_protocol::lane::{Asks, Gate};
use regrow_protocol::rank::Report;
use regrow_protocol::receipt::Receipt;

/// Two asks that are open, and their frames.
fn two_asks() -> (Asks<()>, Vec<u8>) {
    let settings = Settings { mode: Mode::Loggers, replicas: 2, ..Settings::default() };
    let mut carrier = Carrier::new(IncarnationId { rank: 0, incarnation: 0 }, 2, settings);
    let (mut gate, mut asks, mut frames) = (Gate::new(0), Asks::new(1), Vec::new());
    let (_, cleared) = gate.before_append(1);
    for receive in 0..2 {
        carrier.note_report(&Report::Receipt(Receipt::Delivery { source: 1, sequence: receive, receive }));
        let ask = asks.ask(&gate, &mut carrier, cleared, |_| Some(receive..receive + 1), ());
        let (position, bytes) = ask.expect("the first hold is cleared");
        frames.extend(numbered(position, bytes).header().iter().chain(bytes));
    }
    (asks, frames)
}

/// The bytes come as answers to a rank, as asks to a logger, and from a wild pointer into the ring that its daemon reads.
pub fn logger_lane(bytes: &[u8]) {
    let _ = take_answers(&mut &bytes[..], 0, &mut two_asks().0);

    let mut kept = KeptAsks::new(LaneMemory::create(1).expect("there is memory").0);
    // SAFETY: the memory outlives the ring, which has no other writer.
    let mut ring = unsafe { kept.memory().ask_ring() }.writer();
    let _ = keep(&mut &bytes[..], &mut ring, kept.memory());
    bytes.chunks(1 << 10).take(1).for_each(|wild| _ = ring.push([wild]));
    let copied = kept.read().map_or(0, |asks| asks.entries().map(|entry| entry.bytes.len()).sum());
    assert!(copied <= bytes.len());

    kept.close();
    assert!(!matches!(keep(&mut &bytes[..], &mut ring, kept.memory()), Ok(Some(_))), "a closed lane answers");
}

pub fn ask_samples() -> Vec<Vec<u8>> {
    vec![two_asks().1, [1, 2].map(|position| numbered(position, &[]).header()).concat()]
}
