//! What carrying adds to a halo exchange of 4,096 ranks on 512 machines, by the code that ranks run.
//!
//! `cargo run --release -p regrow-protocol --example carried_bytes`
//!
//! The grid is periodic, ranks are in row order, and each rack is a band of rows. The ranks move in lockstep. No daemon saves
//! anything meanwhile, which is the worst case.

use regrow_protocol::IncarnationId;
use regrow_protocol::carry::{Carrier, Due, Holder, Mode, Safe, Settings, entries_of};
use regrow_protocol::lane::Clearance;
use regrow_protocol::rank::Report;
use regrow_protocol::receipt::Receipt;
use std::collections::BTreeMap;

const SIDE: u32 = 64;
const RANKS: u32 = SIDE * SIDE;
const RANKS_ON_A_MACHINE: u32 = 8;
const LANE_HEADER: usize = 16;
const WARM_STEPS: u32 = 40;
const STEPS: u32 = 48;
/// The receipts that each rank has made before, which is an hour's worth. Greater positions take more bytes.
const EARLIER: u64 = 250 << 20;

fn carrier(rank: u32, racks: u32) -> Carrier {
    let holder = Holder { machine: (rank / RANKS_ON_A_MACHINE) as u16, rack: rank * racks / RANKS };
    let settings =
        Settings { mode: Mode::Carry, holder, replicas: 3, spans_racks: true, ..Settings::default() };
    let mut carrier = Carrier::new(IncarnationId { rank, incarnation: 0 }, RANKS, settings);
    carrier.skip_to(EARLIER);
    carrier.follow(Safe { saved: EARLIER, kept: 0 });
    carrier
}

/// A rank's four or eight neighbours, by machine. Those on one share a write.
fn writes(rank: u32, neighbours: u32) -> BTreeMap<u32, Vec<u32>> {
    let mut writes = BTreeMap::<_, Vec<_>>::new();
    for place in (0..9).filter(|&place| place != 4 && (neighbours == 8 || place % 2 == 1)) {
        let to = (rank / SIDE + SIDE - 1 + place / 3) % SIDE * SIDE + (rank + SIDE - 1 + place % 3) % SIDE;
        writes.entry(to / RANKS_ON_A_MACHINE).or_default().push(to);
    }
    writes
}

/// For each message between machines: bytes, those of them that are receipts, entries, and bare marks.
fn measure(neighbours: u32, racks: u32, readings: u32) -> [f64; 4] {
    let mut carriers = Vec::from_iter((0..RANKS).map(|rank| carrier(rank, racks)));
    let (mut sums, mut messages, mut records) = ([0; 4], 0, (0..).map(|start| start..start + 1));
    let mut cursors = vec![0; RANKS as usize];
    let mut marks = BTreeMap::new();
    for step in 0..STEPS {
        let mut sent = Vec::new();
        for (rank, carrier) in (0..).zip(&mut carriers) {
            // It is as long as a reading's, which is four bytes.
            let reading = Report::Carried(Receipt::Missed { through: 1 << 20 });
            (0..readings).for_each(|_| carrier.note_report(&reading));
            carrier.note_append(Clearance::default());
            carrier.stage_own(Due::Cleared(Clearance::default()));
            carrier.keep_own(records.next().unwrap());
            if carrier.is_flooded() {
                carrier.share_marks(|origin, safe| {
                    let known = marks.entry((rank / RANKS_ON_A_MACHINE, origin)).or_insert(0);
                    std::mem::replace(known, safe.max(*known))
                });
            }
            let cursor = std::mem::replace(&mut cursors[rank as usize], carrier.cursor());
            for (machine, receivers) in writes(rank, neighbours) {
                let frame = carrier.frame(cursor).expect("it is within the bounds").to_vec();
                if step >= WARM_STEPS && machine != rank / RANKS_ON_A_MACHINE {
                    messages += receivers.len();
                    sums[0] += LANE_HEADER + frame.len();
                    for entry in entries_of(&frame).flatten() {
                        sums[1] += entry.bytes.len();
                        sums[if entry.bytes.is_empty() { 3 } else { 2 }] += 1;
                    }
                }
                sent.push((frame, receivers));
            }
        }
        for (frame, receivers) in sent {
            for to in receivers {
                let carrier = &mut carriers[to as usize];
                if !carrier.stage(&frame).expect("no frame is missing").is_empty() {
                    carrier.keep(&frame, records.next().unwrap());
                }
            }
        }
    }
    sums.map(|sum| sum as f64 / messages as f64)
}

#[expect(clippy::disallowed_macros, reason = "this is a driver")]
fn main() {
    let shapes = [(16, 1), (16, 4), (16, 20), (8, 4), (512, 4)];
    for (neighbours, (racks, readings)) in [8, 4].into_iter().flat_map(|it| shapes.map(|shape| (it, shape))) {
        let [bytes, receipts, entries, marks] = measure(neighbours, racks, readings);
        println!(
            "{neighbours} neighbours, {racks:3} racks, {readings:2} readings a step: {bytes:5.0} bytes a message, \
             with {receipts:.0} of receipts in {entries:.1} entries, and {marks:.1} marks"
        );
    }
}
