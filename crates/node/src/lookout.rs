//! Looks whether the job has ended without this machine, or another has taken its directory.

use crate::blocking::Pending;
use crate::daemon_state::DaemonState;
use regrow_protocol::roster::End;
use std::time::{Duration, Instant};

const LOOK_EVERY: Duration = Duration::from_secs(2);

pub struct Lookout {
    since: Instant,
    look: Option<Pending<Option<End>>>,
    checked: Instant,
    check: Option<Pending<bool>>,
}

impl Lookout {
    pub fn new() -> Lookout {
        Lookout { since: Instant::now(), look: None, checked: Instant::now(), check: None }
    }

    /// Its ranks would write their claims into the other job's directory, and most likely into that job's files.
    pub fn is_replaced(&mut self, state: &DaemonState) -> bool {
        if self.check.is_none() && self.checked.elapsed() > LOOK_EVERY {
            let job = state.job.clone();
            self.check =
                Some(state.workers.run("lookout", move |blocking| Ok(job.directory(blocking).is_replaced())));
        }
        let Some(found) = self.check.as_ref().and_then(Pending::poll) else { return false };
        (self.check, self.checked) = (None, Instant::now());
        found.unwrap_or(false)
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
