//! Checks the scenarios that are named, such as `cargo run --release -p regrow-model-check ZOMBIE`.

use regrow_model_check::catalogue::ALL;
use std::process::ExitCode;
use std::time::Instant;

fn main() -> ExitCode {
    let names: Vec<String> = std::env::args().skip(1).collect();
    let find = |name: &String| ALL.iter().find(|(known, _)| known == name);
    let Some(chosen) = names.iter().map(find).collect::<Option<Vec<_>>>().filter(|chosen| !chosen.is_empty())
    else {
        eprintln!("usage: regrow-model-check SCENARIO...\nThe scenarios are:");
        ALL.iter().for_each(|(name, _)| eprintln!("  {name}"));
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
