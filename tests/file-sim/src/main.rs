//! A seeded simulator of ranks that change files. It runs the real code of `interpose` on a model of the kernel, which has a
//! cache for each machine, and strikes with each kind of fault at each step.

#![allow(non_upper_case_globals, reason = "the kernel's names")]

mod arena;
mod baton;
mod model;
mod processes;
mod program;
mod rank;
mod recorder;
mod scenario;
mod sweep;
mod trap;
mod world;

use clap::{Parser, ValueEnum};
use scenario::Scenario;
use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::process::ExitCode;
use sweep::Verdict;
use world::Fault;

#[derive(Parser)]
struct Options {
    /// The first seed.
    seed: u64,
    /// How many to sweep.
    #[arg(default_value_t = 1)]
    count: u64,
    /// Use programs in which the other ranks write over parts of one write of rank 0's, at most so many bytes at a time.
    #[arg(long)]
    overwrites: Option<NonZeroUsize>,
    /// Trace one run with these faults, such as kill@120.
    #[arg(long, value_parser = parse_fault, num_args = 0..)]
    trace: Option<Vec<(usize, Fault)>>,
    #[command(flatten)]
    choice: sweep::Choice,
    /// List the runs that halt or leave a doubt too.
    #[arg(long)]
    verbose: bool,
}

fn parse_fault(text: &str) -> Result<(usize, Fault), String> {
    let (fault, step) = text.split_once('@').ok_or("it needs an @")?;
    Ok((step.parse().map_err(|_| "the step is no number")?, Fault::from_str(fault, true)?))
}

fn main() -> ExitCode {
    let options = Options::parse();
    processes::prepare();
    if let Some(plan) = &options.trace {
        println!("{}", sweep::run(&Scenario::new(options.seed, options.overwrites), plan, true).0);
        return ExitCode::SUCCESS;
    }
    let mut tally = BTreeMap::<String, [u32; 4]>::new();
    for seed in options.seed..options.seed + options.count {
        let scenario = Scenario::new(seed, options.overwrites);
        sweep::sweep(&scenario, &options.choice, |plan, verdict| {
            let column = match verdict {
                Verdict::Right => 0,
                Verdict::Doubt(_) => 1,
                Verdict::Halt(_) => 2,
                Verdict::Broken(_) => 3,
            };
            let row = match plan[..] {
                [] => "None".into(),
                [(_, fault)] => format!("{fault:?}"),
                _ => "Two".into(),
            };
            tally.entry(row).or_default()[column] += 1;
            if column == 3 || column > 0 && options.verbose {
                let plan = String::from_iter(plan.iter().map(|(step, fault)| format!(" {fault:?}@{step}")));
                println!("{seed} --trace{}: {verdict}", plan.to_lowercase());
            }
        });
    }
    println!("Fault     Right  Doubt   Halt Broken");
    tally.iter().for_each(|(row, [a, b, c, d])| println!("{row:8}{a:7}{b:7}{c:7}{d:7}"));
    if tally.values().any(|it| it[3] > 0) { ExitCode::FAILURE } else { ExitCode::SUCCESS }
}
