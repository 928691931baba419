//! The command behind `tests/chaos`.

use clap::Parser;
use regrow_tests::chaos::{self, Settings, Tally};
use std::process::ExitCode;
use std::sync::Mutex;
use std::time::{Duration, Instant};

/// Runs real jobs under random faults, and checks each against Regrow's promises.
#[derive(Parser)]
struct Options {
    /// Go on until this many faults have struck
    #[arg(long, default_value_t = 100)]
    faults: usize,
    /// Of the first job. Each later job takes the next
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// How many jobs run at once
    #[arg(long, default_value_t = 1)]
    jobs: usize,
    /// In milliseconds. Faults last up to about twice this
    #[arg(long, default_value_t = 3000)]
    failure_timeout: u64,
    /// Let checkpoints stay in memory, where the faults of disks do not reach them
    #[arg(long)]
    in_memory: bool,
    /// Instead: lose this many machines of one job, and check that its daemons do not grow
    #[arg(long, value_name = "LOSSES")]
    endure: Option<usize>,
}

#[derive(Default)]
struct Record {
    jobs: u64,
    faults: usize,
    tally: Tally,
    failed_seeds: Vec<u64>,
}

fn main() -> ExitCode {
    let options = Options::parse();
    if let Some(losses) = options.endure {
        chaos::endure(losses, options.seed, &format!("--failure-timeout {}ms", options.failure_timeout));
        println!("{losses} machines were lost, the answer is right, and nothing grew");
        return ExitCode::SUCCESS;
    }
    let (started, record) = (Instant::now(), Mutex::default());
    std::thread::scope(|scope| {
        for _ in 0..options.jobs {
            scope.spawn(|| work(&options, &record));
        }
    });
    let Record { jobs, faults, tally, failed_seeds } = record.into_inner().unwrap();
    tally.iter().for_each(|(what, count)| println!("{count:6} {what}"));
    let seconds = started.elapsed().as_secs();
    println!("{faults} faults in {jobs} jobs and {seconds} s. Seeds that failed: {failed_seeds:?}");
    ExitCode::from(u8::from(!failed_seeds.is_empty()))
}

/// Only faults in jobs that came to the right answer are counted. No job is begun after a failure.
fn work(options: &Options, record: &Mutex<Record>) {
    loop {
        let settings = {
            let mut record = record.lock().unwrap();
            if record.faults >= options.faults || !record.failed_seeds.is_empty() {
                return;
            }
            record.jobs += 1;
            Settings {
                seed: options.seed + record.jobs - 1,
                faults: options.faults - record.faults,
                failure_timeout: Duration::from_millis(options.failure_timeout),
                checkpoints_in: if options.in_memory { "memory" } else { "store" },
            }
        };
        let job = std::thread::Builder::new().name(format!("seed {}", settings.seed)).spawn(move || {
            let mut tally = Tally::new();
            (chaos::run(settings, &mut tally), tally)
        });
        let outcome = job.unwrap().join();
        let mut record = record.lock().unwrap();
        let Ok((faults, tally)) = outcome else { return record.failed_seeds.push(settings.seed) };
        record.faults += faults;
        tally.into_iter().for_each(|(what, count)| *record.tally.entry(what).or_default() += count);
        println!("seed {} passed {faults} faults; {} so far", settings.seed, record.faults);
    }
}
