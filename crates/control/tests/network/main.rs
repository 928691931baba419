//! The whole control plane, on a seeded network. All times are simulated.
//!
//! `SEEDS=1000` runs more of them, and `SEED=7` runs one.
#![allow(
    clippy::disallowed_macros,
    clippy::disallowed_methods,
    clippy::disallowed_types,
    reason = "this is a driver: it reads its settings, and times and prints what it sees"
)]

mod busy;
mod cluster;
mod draining;
mod ending;
mod failures;
mod founding;
mod links;
mod random;
mod scale;

/// A job of `MACHINES`, with 8 ranks on each, in racks of 32 or else in four.
fn large_cluster(seed: u64) -> cluster::Cluster {
    let machines: usize = std::env::var("MACHINES").map_or(128, |text| text.parse().unwrap());
    let mut cluster = cluster::Cluster::new(seed, machines, (machines / 32).max(4), 3);
    cluster.ranks = 8 * machines as u32;
    cluster
}

fn for_seeds(count: u64, test: impl Fn(u64)) {
    let number = |name| std::env::var(name).ok().map(|text: String| text.parse::<u64>().unwrap());
    for seed in number("SEED").map_or(0..number("SEEDS").unwrap_or(count), |seed| seed..seed + 1) {
        println!("seed {seed}");
        test(seed);
    }
}
