//! While nothing is wrong with the machines, the cut of an archive passes or is given up soon, whatever the ranks do.
//!
//! A stop is meant to hold the ranks, and is not judged.

use super::{Common, Fact, Verdict, ensure};
use regrow_protocol::Time;
use regrow_protocol::roster::Phase;
use std::time::Duration;

/// What docs/archives.md promises, and a little for the daemons' ticks.
const LONGEST_HOLD: Duration = Duration::from_millis(2200);
/// The most that a stale roster is late by.
const STALENESS: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Hold {
    version: u64,
    /// The archive at whose cut ranks are held, and since when.
    held: Option<(u64, Time)>,
    healed: Option<Time>,
}

impl Hold {
    pub fn observe(&mut self, fact: &Fact, common: &Common) -> Verdict {
        let scenario = &common.scenario;
        // A machine that has died is waited for until it is declared lost.
        let is_healthy = |since| {
            let settled = scenario.wait_for_machines + 2 * scenario.failure_timeout;
            scenario.faults.is_empty() || self.healed.is_some_and(|healed| since >= healed + settled)
        };
        if let Some((archive, since)) = self.held.filter(|&(_, since)| is_healthy(since)) {
            let staleness = if scenario.stale_rosters > 0 { STALENESS } else { Duration::ZERO };
            let (lasted, bound) = (common.now - since, LONGEST_HOLD + 2 * scenario.deliberation + staleness);
            ensure!(
                lasted <= bound || common.is_beyond_limits,
                "archive {archive} has held the ranks for {lasted:?}"
            );
        }
        match *fact {
            Fact::Healed(since) => self.healed = Some(since),
            Fact::Decided(roster) if roster.version > self.version => {
                let attempt = roster.archives.attempt.filter(|_| roster.end.is_none());
                let cutting = attempt.filter(|it| it.phase == Phase::Cutting && !it.is_last);
                let same = |number| self.held.filter(|&(archive, _)| archive == number);
                self.held = cutting.map(|it| same(it.number).unwrap_or((it.number, common.now)));
                self.version = roster.version;
            }
            _ => {}
        }
        Ok(())
    }
}
