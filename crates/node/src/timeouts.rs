//! How long the daemon lets a call take.

use regrow_job::Description;
use std::time::Duration;

/// Far longer than a working disk takes over one call, and than a loaded machine leaves a thread waiting.
pub const LEAST_PATIENCE: Duration = Duration::from_secs(15);
const FAILURE_TIMEOUTS: u32 = 5;

/// How long one call may take before it is taken to be stuck.
pub fn call_timeout(failure_timeout: Duration) -> Duration {
    LEAST_PATIENCE.max(failure_timeout * FAILURE_TIMEOUTS)
}

/// How long the store may take over one call for a checkpoint. A job on one machine has no other to turn to, and would halt.
pub fn disk_timeout(job: &Description) -> Duration {
    let timeout = call_timeout(job.failure_timeout);
    if job.hosts.len() > 1 { timeout } else { timeout.max(job.wait_for_machines) }
}
