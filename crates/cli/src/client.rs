//! This command's connections to a job's daemons: one thread, however many machines there are.

use crate::report::{Result, refusal};
use mio::{Events, Poll};
use regrow_job::JobDir;
use regrow_wire::{Lane, Mesh};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::time::{Duration, Instant};

pub struct Client {
    pub mesh: Mesh,
    poll: Poll,
    events: Events,
}

impl Client {
    pub fn new(job: &JobDir) -> Result<Client> {
        allow_descriptors(job);
        let failed = |cause| refusal!("cannot wait for connections: {cause}.");
        let poll = Poll::new().map_err(failed)?;
        let mesh = Mesh::new(
            job.credentials(),
            Lane::Client,
            poll.registry().try_clone().map_err(failed)?,
            0..1 << 20,
        );
        Ok(Client { mesh, poll, events: Events::with_capacity(1024) })
    }

    /// Sends what is queued, and waits until there may be something to receive, or a signal comes.
    pub fn wait(&mut self, longest: Duration) {
        self.mesh.tick(Instant::now());
        self.mesh.flush();
        let timeout = if self.mesh.has_backlog() { Duration::ZERO } else { longest };
        if self.poll.poll(&mut self.events, Some(timeout)).is_ok() {
            for event in &self.events {
                self.mesh.ready(event);
            }
        }
    }
}

/// The usual limit of 1,024 descriptors is too few for 1,000 machines. It is raised no further
/// than need be, because daemons and their ranks inherit it.
fn allow_descriptors(job: &JobDir) {
    let needed = 4 * job.description().hosts.len() as u64 + 256;
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    if current.is_some_and(|current| current < needed) {
        // If this fails, the connections that do not fit fail with an error of their own.
        let _ = setrlimit(
            Resource::Nofile,
            Rlimit { current: Some(needed.min(maximum.unwrap_or(needed))), maximum },
        );
    }
}
