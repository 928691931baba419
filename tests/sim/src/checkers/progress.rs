//! A job never hangs. Once everything is healed it keeps moving, until it finishes or halts.

use super::{Common, Fact, TIME_TO_REST, Verdict, ensure};
use regrow_protocol::Time;
use std::time::Duration;

/// A job that moves and never ends is no better.
const LONGEST_RUN: Duration = Duration::from_secs(1800);

#[derive(Default)]
pub struct Progress {
    latest: Time,
}

impl Progress {
    pub fn observe(&mut self, fact: &Fact, common: &Common) -> Verdict {
        match *fact {
            Fact::Advanced | Fact::Delivered { .. } => self.latest = common.now,
            Fact::Healed(since) => {
                // Longer than any wait for machines, and than a rank may linger.
                let patience = TIME_TO_REST + common.scenario.wait_for_machines;
                ensure!(
                    common.now < self.latest.max(since) + patience,
                    "no rank has moved since {:?}",
                    self.latest
                );
                ensure!(common.now < since + LONGEST_RUN, "the job has not ended in {LONGEST_RUN:?}");
            }
            _ => {}
        }
        Ok(())
    }
}
