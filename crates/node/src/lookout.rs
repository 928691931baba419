//! Looks whether the job has ended without this machine.
//!
//! Whatever has cut a machine off from the others may have cut it off from the file server too, and a call to that
//! waits until it is back. So the looking has a thread of its own, and the courier goes on.

use regrow_job::JobDir;
use regrow_protocol::roster::End;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

const LOOK_EVERY: Duration = Duration::from_secs(2);

pub struct Lookout {
    since: Instant,
    look: Option<JoinHandle<Option<End>>>,
}

impl Lookout {
    pub fn new() -> Lookout {
        Lookout { since: Instant::now(), look: None }
    }

    /// A machine with a quorum hears of the end from the others.
    pub fn poll(&mut self, job: &JobDir, has_quorum: bool) -> Option<End> {
        if has_quorum {
            self.since = Instant::now();
            return None;
        }
        if self.look.is_none() && self.since.elapsed() > LOOK_EVERY {
            let job = job.clone();
            self.look = thread::Builder::new().name("lookout".into()).spawn(move || job.committed_end()).ok();
            self.since = Instant::now();
        }
        self.look.take_if(|look| look.is_finished())?.join().ok()?
    }
}
