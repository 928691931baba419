//! Goes on from a run's archive in a second run, on other machines and under the same faults.

use crate::{Outcome, Scenario, Sim};
use regrow_control::Past;
use regrow_protocol::roster::Archived;

impl Sim {
    /// The second run's, if this one has left an archive. It is the last, or else one drawn at random.
    pub(crate) fn resume(&mut self) -> Option<Outcome> {
        let is_stopped = self.ledger()?.roster().is_stopped();
        let env = &mut self.env;
        let published = Vec::from_iter(env.archives.values().filter(|archive| archive.is_published));
        let last = published.len().checked_sub(1).filter(|_| env.scenario.origin.is_none())?;
        let mut origin = published[if is_stopped { last } else { env.rng.between(0, last) }].clone();
        if env.scenario.workload.contains(|&op| op == crate::workload::Op::Diverge) {
            origin.stderr = self.console.stderr();
        }
        let scenario = Scenario {
            seed: env.rng.any(),
            machines: env.scenario.machines + env.rng.below(3),
            origin: Some(origin),
            stop_after: None,
            ..env.scenario.clone()
        };
        Some(Sim::new(scenario).run())
    }
}

impl Scenario {
    pub(crate) fn past(&self) -> Option<Past> {
        let kept = vec![Archived { number: 1, unix_ms: 0, bytes: 0 }];
        self.origin.is_some().then(|| Past { kept, begun: 1, ..Past::default() })
    }
}
