//! The command behind `tests/random-files`.

use clap::Parser;
use regrow_tests::random_files::{Campaign, Record, Settings};
use std::process::ExitCode;
use std::time::Instant;

/// Runs random programs of file calls under kills, and compares each with an undisturbed run.
#[derive(Parser)]
struct Options {
    /// Go on until this many programs have run
    #[arg(long, default_value_t = 2000)]
    programs: usize,
    /// Instead: run this many jobs
    #[arg(long)]
    batches: Option<u64>,
    /// Of the first job. Each later job takes the next
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many jobs run at once. They spend most of their time waiting for recoveries
    #[arg(long, default_value_t = 16)]
    jobs: usize,
    /// Begin no job after this many have failed
    #[arg(long, default_value_t = 10)]
    failures: usize,
    /// Cut each failure down to few calls and faults, with --jobs attempts at once
    #[arg(long)]
    shrink: bool,
    #[command(flatten)]
    settings: Settings,
}

fn main() -> ExitCode {
    let Options { programs, batches, seed, jobs, failures, shrink, settings } = Options::parse();
    let started = Instant::now();
    let campaign = Campaign {
        settings,
        first_seed: seed,
        batches: batches.unwrap_or(u64::MAX),
        programs: if batches.is_some() { usize::MAX } else { programs },
        failures,
        jobs,
        shrinks: shrink,
    };
    let Record { programs, tally, failed_seeds, .. } = campaign.run();
    tally.iter().for_each(|(what, count)| println!("{count:9} {what}"));
    println!("{programs} programs in {} s. Seeds that failed: {failed_seeds:?}", started.elapsed().as_secs());
    ExitCode::from(u8::from(!failed_seeds.is_empty()))
}
