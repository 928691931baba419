//! Counts how often a job of 96 machines halts when it loses more of them at once than it promises to survive.
//!
//! Ranks exchange a halo, and a deposit takes about a third of the interval. No run may give a wrong answer.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use regrow_protocol::machine::Limits;
use regrow_sim::workload::{Op, Workload};
use regrow_sim::{Layout, Scenario, Story};
use std::collections::BTreeSet;
use std::time::Duration;

const WIDTH: u32 = 12;
const RANKS: u32 = 8 * WIDTH;
const RUNS: u64 = 100;
const SECOND: Duration = Duration::from_secs(1);

fn halts(seed: u64, losses: usize, is_chain: bool) -> bool {
    let calm = Scenario::calm(Workload::halo(WIDTH, RANKS / WIDTH, 24, &[Op::Compute(SECOND / 4)]), 3);
    let mut job = Story::new(Scenario {
        seed,
        racks: 8,
        layout: Layout::Blocks,
        limits: Limits { short_tails: 0, ..Limits::default() },
        checkpoint_every: SECOND * 3 / 2,
        image_len: 1 << 20,
        bandwidth: Some(4 << 20),
        wait_for_machines: SECOND,
        forgets_safe: true,
        ..calm
    });
    let rng = &mut SmallRng::seed_from_u64(seed);
    let (first, mut victims) = (rng.random_range(0..RANKS), BTreeSet::new());
    while victims.len() < losses {
        // Each rank of a column sends to the next, which is in another rack.
        victims.insert(if is_chain {
            (first + WIDTH * victims.len() as u32) % RANKS
        } else {
            rng.random_range(0..RANKS)
        });
    }
    job.run_for(2 * SECOND + Duration::from_millis(rng.random_range(0..1500)));
    let end = job.beyond_limits().lose_machines_of(victims).finish().outcome.end;
    end.is_none_or(|end| end.halted)
}

fn main() {
    for (losses, is_chain) in [(3, false), (5, false), (3, true), (5, true)] {
        let halted = (0..RUNS).filter(|&seed| halts(seed, losses, is_chain)).count();
        println!(
            "{losses} machines {}: {halted} of {RUNS} halted",
            if is_chain { "in a chain" } else { "at random" }
        );
    }
}
