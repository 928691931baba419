//! Runs many seeds, on many threads.

use crate::{Scenario, Sim, Violation};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Mutex, Once};
use std::time::Duration;

#[derive(Debug, Default)]
pub struct Summary {
    pub runs: u64,
    pub events: u64,
    pub simulated: Duration,
    /// In how many runs each noteworthy thing happened.
    pub tally: BTreeMap<&'static str, u64>,
    pub violations: BTreeMap<u64, Violation>,
}

thread_local! {
    static RUNNING: Cell<Option<u64>> = const { Cell::new(None) };
}

/// Runs the scenario that `draw` makes of each seed.
pub fn sweep(seeds: Range<u64>, jobs: usize, draw: impl Fn(u64) -> Scenario + Sync) -> Summary {
    name_seed_on_panic();
    let (next, summary) = (AtomicU64::new(seeds.start), Mutex::new(Summary::default()));
    let work = || {
        while let seed = next.fetch_add(1, Ordering::Relaxed)
            && seed < seeds.end
        {
            RUNNING.set(Some(seed));
            let outcome = Sim::new(draw(seed)).run();
            let mut summary = summary.lock().expect("nothing panics while adding up");
            summary.runs += 1;
            summary.events += outcome.events;
            summary.simulated += outcome.time;
            outcome.tally.keys().for_each(|what| *summary.tally.entry(what).or_default() += 1);
            summary.violations.extend(outcome.violation.map(|violation| (seed, violation)));
        }
    };
    std::thread::scope(|scope| (0..jobs).for_each(|_| drop(scope.spawn(work))));
    summary.into_inner().expect("nothing panics while adding up")
}

/// A failed assertion aborts the process, so the seed cannot be reported afterwards.
fn name_seed_on_panic() {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            usual(panic);
            if let Some(seed) = RUNNING.get() {
                eprintln!(
                    "That was seed {seed}. See how it came about with: regrow-sim --seed {seed} --trace"
                );
            }
        }));
    });
}
