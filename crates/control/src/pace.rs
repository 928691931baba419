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
/// A watcher reports a machine that has not answered for this long, although it was asked on each tick.
/// The failure timeout starts only then, so this adds to every stall.
pub const REPORT: u64 = 3;
/// Between a voter's looks at what gossip suspects.
pub const RUMOUR: u64 = 5;
/// The most between the hellos of a machine that has not joined.
pub const HELLO: u64 = 5;
/// An inquest this old makes a suspect, which `regrow status` shows and the rules avoid.
pub const SUSPECT: u64 = 10;
/// A machine whose port refuses connections has this long to answer by some other path.
pub const REFUSED: u64 = 3;
/// The first voter stands for election after this long without a leader, and the others a beat apart.
pub const ELECTION: u64 = 10;
/// Without a pulse for this long, a machine may itself be the one that is cut off.
pub const OUT_OF_TOUCH: u64 = 20;
/// A machine that hears of decisions, and cannot get them for this long, has no working connections.
pub const STUCK: u64 = 10 * FAILURE;
/// Before a request is repeated.
pub const RETRY: u64 = 3;

pub fn tick(config: &Config) -> Duration {
    (config.failure_timeout / FAILURE as u32).max(Duration::from_millis(1))
}

pub fn ticks(config: &Config, duration: Duration) -> u64 {
    duration.as_nanos().div_ceil(tick(config).as_nanos()).try_into().unwrap_or(u64::MAX)
}
