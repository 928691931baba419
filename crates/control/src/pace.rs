//! Every period of the control plane, in ticks.
//!
//! Time is counted in ticks that this machine really ran, and never read off a clock. A machine that
//! was paused, or starved of CPU, therefore finds nobody late when it wakes.

use crate::Config;
use std::time::Duration;

/// The failure timeout. It sets the length of a tick: 100 ms by default.
pub const FAILURE: u64 = 30;
/// Between heartbeats, of Raft, of watchers and of inquests.
pub const BEAT: u64 = 2;
/// Between the probes of SWIM.
pub const PROBE: u64 = 4;
/// A watcher reports a machine that has not answered for this long. Busy machines often miss a few
/// pings all at the same moment, and the voters could not look into them all.
pub const REPORT: u64 = 10;
/// A watcher testifies against a machine that has not answered for this long.
pub const TESTIMONY: u64 = FAILURE + BEAT;
/// The longest that a verdict waits for other machines that have fallen silent too.
pub const GATHER: u64 = 5;
/// Between the pings on paths that are seldom needed.
pub const KEEP_WARM: u64 = 2 * FAILURE;
/// Between a watcher's reports, and between a voter's looks at what gossip suspects.
pub const RUMOUR: u64 = 5;
/// The most between the hellos of a machine that has not joined.
pub const HELLO: u64 = 5;
/// An inquest this old makes a suspect, which `regrow status` shows and the rules avoid.
pub const SUSPECT: u64 = 10;
/// A machine whose port refuses connections has this long to answer by some other path, or to say that it is `DEAF`.
pub const REFUSED: u64 = DEAF + 2;
/// A machine that has received nothing for this long has missed all answers to a heartbeat.
pub const DEAF: u64 = BEAT + 1;
/// The first voter stands for election after this long without a leader, and the others a beat apart.
pub const ELECTION: u64 = 10;
/// Without a pulse for this long, a machine may itself be the one that is cut off.
pub const OUT_OF_TOUCH: u64 = 20;
/// A machine that hears of decisions, and cannot get them for this long, has no working connections.
/// So has one that a voter cannot reach for this long, whatever its watchers think.
pub const STUCK: u64 = 10 * FAILURE;
/// A leader that is heard, and has got nothing committed for this long, makes way for another. Then it stays out of
/// elections for as long.
pub const STALLED: u64 = 3 * FAILURE;
/// A learner that has been `STUCK` makes way for others, until this long after its training began.
pub const PASSED_OVER: u64 = 20 * STUCK;
/// Before a request is repeated.
pub const RETRY: u64 = 3;

/// How much longer a watcher waits for a machine that has never answered it. Paths are slow to be
/// set up when many are at once, which takes a large job.
pub fn unproven(machines: usize) -> u64 {
    (machines as u64 / 2).min(2 * FAILURE)
}

pub fn tick(config: &Config) -> Duration {
    (config.failure_timeout / FAILURE as u32).max(Duration::from_millis(1))
}

pub fn ticks(config: &Config, duration: Duration) -> u64 {
    duration.as_nanos().div_ceil(tick(config).as_nanos()).try_into().unwrap_or(u64::MAX)
}
