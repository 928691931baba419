//! Reads what a rank has been doing, once a tick, and adds it to its machine's totals.
//!
//! The rank times its own waits exactly. Why a message was long in coming it cannot know, so the time
//! that it has waited for messages in a tick goes to whichever reason holds at the tick's end.

use regrow_job::{Cause, Waits};
use regrow_protocol::Time;
use regrow_protocol::machine::RankStatus;
use regrow_shm::Awaited;
use std::time::Duration;

/// Over all the ranks that have run under this daemon.
#[derive(Clone, Copy, Default)]
pub struct Totals {
    pub deliveries: u64,
    pub waits: Waits,
}

/// The last readings of one incarnation.
pub struct Gauges {
    read_at: Time,
    waited: [Duration; Awaited::ALL.len()],
    /// `None` until the first reading of a restarted rank, which includes its predecessors'.
    deliveries: Option<u64>,
    checkpoints: u64,
    /// When the latest checkpoint was captured, and the latest that is durable. The start stands in for both.
    captured: Time,
    durable: Time,
}

impl Gauges {
    pub fn new(is_restarted: bool, now: Time) -> Gauges {
        Gauges {
            read_at: now,
            waited: Default::default(),
            deliveries: (!is_restarted).then_some(0),
            checkpoints: 0,
            captured: now,
            durable: now,
        }
    }

    pub fn note_capture(&mut self, now: Time) {
        self.captured = now;
    }

    /// How much work a failure of the rank would have it do again.
    pub fn checkpoint_age(&self, now: Time) -> Duration {
        now.saturating_sub(self.durable)
    }

    /// `waited` is `None` once the rank's process has ended.
    pub fn read(
        &mut self,
        status: &RankStatus,
        waited: Option<[Duration; Awaited::ALL.len()]>,
        is_job_recovering: bool,
        now: Time,
        totals: &mut Totals,
    ) {
        let before = self.deliveries.replace(status.deliveries).unwrap_or(status.deliveries);
        totals.deliveries = totals.deliveries.saturating_add(status.deliveries.saturating_sub(before));
        if std::mem::replace(&mut self.checkpoints, status.checkpoints) != status.checkpoints {
            self.durable = self.captured;
        }

        let passed = now.saturating_sub(std::mem::replace(&mut self.read_at, now));
        let Some(waited) = waited else { return };
        totals.waits.running_us += passed.as_micros() as u64;
        for ((awaited, total), counted) in Awaited::ALL.into_iter().zip(waited).zip(&mut self.waited) {
            let cause = match awaited {
                Awaited::Message if is_job_recovering => Cause::Recovery,
                Awaited::Message if !status.holds_sends => Cause::Messages,
                Awaited::Message | Awaited::Receipts => Cause::Receipts,
                Awaited::Page => Cause::Log,
                Awaited::Capture => Cause::Checkpoints,
            };
            // The program can overwrite its stopwatches, so they may say anything.
            let more = total.saturating_sub(std::mem::replace(counted, total)).min(passed);
            totals.waits.add(cause, more.as_micros() as u64);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use regrow_protocol::IncarnationId;

    const MS: fn(u64) -> Duration = Duration::from_millis;

    fn status(deliveries: u64, checkpoints: u64, holds_sends: bool) -> RankStatus {
        let incarnation_id = IncarnationId { rank: 0, incarnation: 1 };
        RankStatus { incarnation_id, checkpoints, deliveries, receipts_saved: 0, holds_sends }
    }

    #[test]
    fn a_wait_for_messages_goes_to_the_reason_of_the_moment() {
        let (mut gauges, mut totals) = (Gauges::new(true, MS(0)), Totals::default());
        gauges.read(&status(500, 0, false), Some([10, 0, 0, 0].map(MS)), false, MS(25), &mut totals);
        gauges.read(&status(510, 0, true), Some([15, 1, 2, 3].map(MS)), false, MS(50), &mut totals);
        gauges.read(&status(511, 0, true), Some([9999, 1, 2, 3].map(MS)), true, MS(75), &mut totals);
        gauges.read(&status(511, 0, true), None, true, MS(100), &mut totals);
        assert_eq!(Cause::ALL.map(|cause| totals.waits.of(cause) / 1000), [10, 6, 2, 3, 25]);
        assert_eq!((totals.waits.running_us, totals.deliveries), (75_000, 11));
    }

    #[test]
    fn a_checkpoint_is_as_old_as_its_capture_and_counts_once_it_is_durable() {
        let (mut gauges, mut totals) = (Gauges::new(false, MS(100)), Totals::default());
        gauges.note_capture(MS(400));
        gauges.read(&status(0, 0, false), None, false, MS(500), &mut totals);
        assert_eq!(gauges.checkpoint_age(MS(500)), MS(400));
        gauges.read(&status(0, 1, false), None, false, MS(600), &mut totals);
        assert_eq!(gauges.checkpoint_age(MS(600)), MS(200));
    }
}
