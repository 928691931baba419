//! How long a rank waits for its receivers, before it stores its tails for them and so depends on them no more.
//!
//! Tails are *heavy* if storing them costs more than a capture. For those it waits far longer, and has its receivers capture.
//! Every wait ends, and then it stores them after all.

use super::HostedRank;
use crate::Time;
use crate::machine::{Context, Manifest, World};
use crate::message::Pressure;
use std::time::Duration;

/// How long a rank waits while a sender is stopped for want of its checkpoint.
pub const SHORT_PATIENCE: Duration = Duration::from_secs(1);
/// It waits no longer than its whole tails would take at this many bytes a second.
const BRISK_RATE: f64 = (256 << 20) as f64;
/// How long it waits otherwise. Whole tails would only add to what slow disks have to do.
const LONG_PATIENCE: Duration = Duration::from_secs(10);
/// The bytes a second that one rank can expect to store when its neighbours all store their tails. While a sender is
/// stopped, a rank waits as long as heavy tails would take, and so loses twice the least at worst.
const CROWDED_RATE: f64 = (32 << 20) as f64;
/// How many times as long it waits while that stops nobody.
const AT_LEISURE: f64 = 4.0;

/// Since when a rank has been avoiding heavy tails, and since when that has been stopping a sender.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Avoidance {
    since: Option<Time>,
    urgent_since: Option<Time>,
}

impl HostedRank {
    /// Whether a sender is stopped for want of this rank's checkpoint. That may be the rank itself: a pinned
    /// checkpoint keeps the pages of its whole tails, even after the receivers have let the log free them.
    pub fn is_urgent(&self) -> bool {
        self.schedule.need == Pressure::Full || self.log.is_full() && self.checkpoint_replicator.is_busy()
    }

    /// How long its receivers may take to be stored, judging by this rank's own deposits.
    pub(super) fn patience(&self, is_short: bool, cx: &Context<impl World>) -> Duration {
        let took = self.checkpoint_replicator.took();
        if !is_short {
            return LONG_PATIENCE + took * 4;
        }
        let whole = self.checkpoint_replicator.whole().map_or(self.log.received_backlog(), Manifest::bytes);
        Duration::from_secs_f64(whole as f64 / BRISK_RATE)
            .min(SHORT_PATIENCE)
            .max(cx.config.limits.least_patience)
            + took * 2
    }

    pub(super) fn has_heavy_tails(&self, cx: &Context<impl World>) -> bool {
        is_heavy(self.log.received_backlog(), cx)
    }

    /// Whether it would still rather wait than have `bytes` of tails stored. The wait begins at the first call.
    pub(super) fn avoids(&mut self, bytes: u64, cx: &Context<impl World>) -> bool {
        if !is_heavy(bytes, cx) {
            return false;
        }
        let (is_urgent, wait) = (self.is_urgent(), &mut self.avoidance);
        let waited = cx.now - *wait.since.get_or_insert(cx.now);
        let stopped = if is_urgent { cx.now - *wait.urgent_since.get_or_insert(cx.now) } else { Time::ZERO };
        let storing =
            Duration::from_secs_f64(bytes as f64 / CROWDED_RATE) + self.checkpoint_replicator.took();
        waited < cx.config.wait_for_machines
            && (bytes > cx.config.limits.longest_tails
                || waited < storing.mul_f64(AT_LEISURE) + cx.config.limits.least_patience
                    && stopped < storing + cx.config.limits.least_patience)
    }
}

pub(super) fn is_heavy(bytes: u64, cx: &Context<impl World>) -> bool {
    bytes > cx.config.limits.heavy_tails.min(cx.config.limits.longest_tails)
}
