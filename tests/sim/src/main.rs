//! Runs seeds of the simulator, and exits with 1 if any breaks a promise.

use clap::Parser;
use regrow_sim::scale::Trial;
use regrow_sim::{Bug, Focus, Scenario, sweep};
use std::ops::Range;
use std::process::ExitCode;
use std::time::Instant;

const VIOLATIONS_SHOWN: usize = 40;

/// Simulates Regrow jobs under faults, and checks every promise.
#[derive(Parser)]
#[command(args_conflicts_with_subcommands = true)]
struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    /// The seeds to run, as FIRST..END
    #[arg(long, default_value = "0..10000", value_parser = parse_range)]
    seeds: Range<u64>,
    /// Run only this seed
    #[arg(long, conflicts_with = "seeds")]
    seed: Option<u64>,
    /// Print the scenario, and everything that happens
    #[arg(long, requires = "seed")]
    trace: bool,
    /// How many threads to use [default: one for each core]
    #[arg(long)]
    jobs: Option<usize>,
    #[command(flatten)]
    focus: Focus,
    /// Add a deliberate bug, to see a checker fire
    #[arg(long)]
    bug: Option<Bug>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Run one large halo exchange through a loss, and count what it costs the busiest machine
    Scale(Trial),
}

fn parse_range(text: &str) -> Result<Range<u64>, String> {
    let ends = text.split_once("..").and_then(|(first, end)| first.parse().ok().zip(end.parse().ok()));
    ends.map(|(first, end)| first..end).ok_or_else(|| "write it like 0..1000".to_string())
}

fn main() -> ExitCode {
    let Arguments { command, seeds, seed, trace, jobs, focus, bug } = Arguments::parse();
    if let Some(Command::Scale(trial)) = command {
        let figures = trial.run().inspect(|figures| print!("{figures}"));
        return figures.inspect_err(|why| println!("{why}")).map_or(ExitCode::FAILURE, |_| ExitCode::SUCCESS);
    }
    let jobs = jobs.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
    let started = Instant::now();
    let summary = sweep(seed.map_or(seeds, |seed| seed..seed + 1), jobs, |seed| {
        let scenario = Scenario { bug, trace, ..Scenario::draw_with(seed, focus) };
        if trace {
            println!("{scenario:?}");
        }
        scenario
    });
    for (what, runs) in &summary.tally {
        println!("{runs:>9}  {what}");
    }
    for (seed, violation) in summary.violations.iter().take(VIOLATIONS_SHOWN) {
        println!("seed {seed}: {violation}");
    }
    println!(
        "{} runs, {} events and {:.1} simulated hours in {:.1} s: {} broke a promise",
        summary.runs,
        summary.events,
        summary.simulated.as_secs_f64() / 3600.0,
        started.elapsed().as_secs_f64(),
        summary.violations.len()
    );
    let Some(seed) = summary.violations.keys().next() else { return ExitCode::SUCCESS };
    println!("See how it came about with: regrow-sim --seed {seed} --trace, and the same options");
    ExitCode::FAILURE
}
