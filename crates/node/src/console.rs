//! The console that collects this machine's output, and whether it is still there.

use regrow_job::Route;
use regrow_protocol::{MachineId, Time};
use regrow_transport::Mesh;
use std::time::Duration;

/// A console calls each second. This outlasts its finding a way round a relay that has failed.
const SILENCE: Duration = Duration::from_secs(10);
/// One whose own connection has broken only has to call again.
const SILENCE_AFTER_BREAK: Duration = Duration::from_secs(2);

pub struct Console {
    pub id: MachineId,
    /// From this machine to the console.
    pub route: Route,
    pub term: u32,
    pub heard: Time,
    /// When another console last asked for its place.
    pub rival_heard: Option<Time>,
}

impl Console {
    /// While it is, output waits its turn, however long. The job's directory is no substitute,
    /// because the console may not see this machine's copy.
    pub fn is_present(&self, mesh: &Mesh, now: Time) -> bool {
        let has_broken = self.route.is_direct() && !mesh.is_connected(self.id);
        now < self.heard + if has_broken { SILENCE_AFTER_BREAK } else { SILENCE }
    }

    /// Whether another console will take its place with the next call, if this one has gone.
    pub fn has_successor(&self, now: Time) -> bool {
        self.rival_heard.is_some_and(|heard| now < heard + SILENCE_AFTER_BREAK)
    }

    /// Whether output can go on where it was, if `self` is how the console has called this time.
    pub fn continues(&self, earlier: &Console) -> bool {
        (&self.route, self.term) == (&earlier.route, earlier.term)
    }
}
