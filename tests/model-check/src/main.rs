//! Checks the scenarios that are named, such as `cargo run --release -p regrow-model-check ZOMBIE`.

use regrow_model_check::catalogue::ALL;
use regrow_model_check::neighbours::{LARGE, WALKED};
use regrow_model_check::peers::Carriers;
use std::process::ExitCode;
use std::time::Instant;

const WALKS: u64 = 4000;

/// The long runs of the models that are plain data, each on its own thread.
fn check_own_schedules() -> ExitCode {
    let carriers = Carriers { machines: 6, k: 4, sends: 4, bug: None };
    let report = |name: &str, outcome: Result<_, _>| {
        println!("{name}: {outcome:?}");
        outcome.is_ok()
    };
    std::thread::scope(|scope| {
        let searches = LARGE.map(|(name, shape)| scope.spawn(move || report(name, shape.search())));
        let walks = WALKED.map(|(name, shape)| scope.spawn(move || report(name, shape.walk(WALKS))));
        let holds = report("six carriers, with k = 4", carriers.search());
        let outcomes = searches.into_iter().chain(walks).map(|it| it.join().is_ok_and(|holds| holds));
        ExitCode::from(u8::from(!outcomes.fold(holds, |all, holds| all & holds)))
    })
}

fn main() -> ExitCode {
    let names: Vec<String> = std::env::args().skip(1).collect();
    if names == ["OWN_SCHEDULES"] {
        return check_own_schedules();
    }
    let find = |name: &String| ALL.iter().find(|(known, _)| known == name);
    let Some(chosen) = names.iter().map(find).collect::<Option<Vec<_>>>().filter(|chosen| !chosen.is_empty())
    else {
        eprintln!("usage: regrow-model-check SCENARIO...\nThe scenarios are:");
        ALL.iter().for_each(|(name, _)| eprintln!("  {name}"));
        eprintln!("  OWN_SCHEDULES, by itself");
        return ExitCode::from(2);
    };
    for (name, scenario) in chosen {
        let start = Instant::now();
        match scenario.check() {
            Ok(coverage) => println!("{name}: {coverage:?} in {:.1?}", start.elapsed()),
            Err(counterexample) => {
                println!("{name}: {counterexample:?}");
                return ExitCode::FAILURE;
            }
        }
    }
    ExitCode::SUCCESS
}
