//! Looks whether the job has ended without this machine.

use crate::blocking::Pending;
use crate::daemon_state::DaemonState;
use regrow_protocol::roster::End;
use std::time::{Duration, Instant};

const LOOK_EVERY: Duration = Duration::from_secs(2);

pub struct Lookout {
    since: Instant,
    look: Option<Pending<Option<End>>>,
}

impl Lookout {
    pub fn new() -> Lookout {
        Lookout { since: Instant::now(), look: None }
    }

    /// A machine with a quorum hears of the end from the others.
    pub fn poll(&mut self, state: &DaemonState, has_quorum: bool) -> Option<End> {
        if has_quorum {
            self.since = Instant::now();
            return None;
        }
        if self.look.is_none() && self.since.elapsed() > LOOK_EVERY {
            let job = state.job.clone();
            self.look = Some(
                state.workers.run("lookout", move |blocking| Ok(job.directory(blocking).committed_end())),
            );
            self.since = Instant::now();
        }
        let found = self.look.as_ref()?.poll()?;
        self.look = None;
        found.ok()?
    }
}
