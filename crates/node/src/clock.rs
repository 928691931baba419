//! The time that a daemon gives the protocol.

use regrow_protocol::Time;
use std::time::{Duration, SystemTime};

/// Counts from the job's creation.
#[derive(Clone, Copy)]
pub struct Clock {
    /// The machine's clock, and the job's age, when the daemon started.
    started: Duration,
    age: Duration,
}

impl Clock {
    pub fn new(created: SystemTime) -> Clock {
        Clock { started: regrow_shm::clock(), age: created.elapsed().unwrap_or_default() }
    }

    pub fn now(&self) -> Time {
        regrow_shm::clock() - self.started + self.age
    }

    pub fn on_machine(&self, time: Time) -> Duration {
        (time + self.started).saturating_sub(self.age)
    }
}
