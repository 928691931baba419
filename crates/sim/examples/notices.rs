//! Races direct stability notices against gossip, over one round of checkpoints of a simulated job.
//!
//!     cargo run --release -p regrow-sim --example notices -- MACHINES

use regrow_protocol::machine::Limits;
use regrow_protocol::message::Message;
use regrow_protocol::rank::Pattern;
use regrow_protocol::{Destination, ORIGIN, Rank};
use regrow_sim::workload::{Op, Workload};
use regrow_sim::{Scenario, Story};
use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

const RANKS_PER_MACHINE: u32 = 8;
const INTERVAL: Duration = Duration::from_secs(8);

fn main() {
    let machines: u32 =
        std::env::args().nth(1).and_then(|count| count.parse().ok()).expect("how many machines?");
    for seed in 1..=3 {
        for gossip in [false, true] {
            race(machines, gossip, seed);
        }
    }
}

/// Each rank swaps one message with its eight neighbours on a torus, and then only keeps calling MPI.
fn halo(ranks: u32) -> Workload {
    let width = (1..=ranks.isqrt()).rfind(|&width| ranks.is_multiple_of(width)).expect("1 divides it");
    let offsets = [1, width - 1, width, width + 1].map(|offset| [offset, ranks - offset]);
    let program = |rank: Rank| {
        let neighbours = || offsets.as_flattened().iter().map(move |offset| (rank + offset) % ranks);
        let from = |source| Pattern { source: Some(source), context: 0, tag: None };
        let sends = neighbours().map(|to| Op::send(to, 0, 40));
        let receives = neighbours().flat_map(|source| [Op::Post(from(source)), Op::Wait]);
        sends.chain(receives).chain([Op::Post(from(rank)), Op::Wait]).collect()
    };
    Workload::of((0..ranks).map(program))
}

fn race(machines: u32, gossip: bool, seed: u64) {
    let ranks = machines * RANKS_PER_MACHINE;
    let mut job = Story::new(Scenario {
        seed,
        machines: machines as usize,
        spares: 0,
        checkpoint_every: INTERVAL,
        limits: Limits { gossip, short_tails: 0, ..Limits::default() },
        ..Scenario::calm(halo(ranks), 3)
    });
    let bytes = Rc::new(Cell::new(0));
    let counted = bytes.clone();
    job.lose_messages(move |from, to, message| {
        let is_notice = match message {
            Message::Want(want) => matches!(want.by, Destination::Rank(_)) && want.covered.position > ORIGIN,
            other => matches!(other, Message::Gossip(_)),
        };
        if is_notice && from != to {
            let mut frame = Vec::new();
            message.encode(&mut frame);
            counted.set(counted.get() + frame.len() as u64);
        }
        false
    });

    // The mean delay is the difference of the two mean times, as each checkpoint covers eight streams.
    let (mut durable, mut freed) = (Vec::new(), Vec::new());
    while job.now() < INTERVAL + Duration::from_secs(4) {
        let before = job.now();
        job.run_until(|job| job.now() > before);
        durable.resize(job.count("durable checkpoints") as usize, before.as_secs_f64() * 1e3);
        freed.resize(job.count("payloads freed") as usize, before.as_secs_f64() * 1e3);
    }
    let mean = |times: &[f64]| times.iter().sum::<f64>() / times.len() as f64;
    println!(
        "{machines} machines, {}: {} of {} streams freed, {:.2} ms after durable on average and the last after \
         {:.2} ms; {} bytes a machine",
        if gossip { "gossip" } else { "direct" },
        freed.len(),
        ranks * 8,
        mean(&freed) - mean(&durable),
        freed[freed.len() - 1] - durable[durable.len() - 1],
        bytes.get() / u64::from(machines),
    );
}
