//! Reads what a rank has been doing, once a tick, and adds it to its machine's totals.
//!
//! Its waits and its held sends are timed exactly. Only whether they were for a recovery
//! is judged by how things stand at the tick's end.

use crate::rank_process::RankProcess;
use regrow_job::{Cause, Lateness, Waits};
use regrow_protocol::Time;
use regrow_protocol::lateness::{Awaited, Reason};
use regrow_protocol::machine::RankStatus;
use std::time::Duration;

/// Over all the ranks that have run under this daemon.
#[derive(Clone, Copy, Default)]
pub struct Totals {
    pub deliveries: u64,
    pub waits: Waits,
    pub lateness: Lateness,
}

/// What a rank and its daemon have counted. The program can overwrite its part, so that may be anything.
#[derive(Default)]
pub struct Reading {
    is_running: bool,
    /// Without the times of its age and its run.
    lateness: Lateness,
    /// How long it has waited for messages while its own sends were held.
    waited_while_held_us: u64,
}

impl Reading {
    pub fn of(rank_process: &mut RankProcess) -> Reading {
        let is_running = rank_process.is_running();
        let RankProcess { link, held_time, .. } = rank_process;
        if is_running {
            held_time.count_until(link.moment());
        }
        let (counts, us) = (link.counts(), |time: Duration| time.as_micros() as u64);
        let mut lateness = Lateness {
            waited_us: link.waited().map(us),
            in_vain_us: counts.in_vain.get() / 1000,
            missed: counts.missed.each_ref().map(|count| count.get()),
            unforecast: counts.unforecast.each_ref().map(|count| count.get()),
            held_sends: counts.held_sends.each_ref().map(|count| count.get()),
            held_us: held_time.held.map(us),
            ..Lateness::default()
        };
        lateness.held_sends[Reason::Output as usize] = held_time.sends_behind_output;
        Reading { is_running, lateness, waited_while_held_us: us(held_time.waited) }
    }
}

/// The last readings of one incarnation.
pub struct Gauges {
    read_at: Time,
    was_running: bool,
    pub lateness: Lateness,
    /// The times of its holds at the last reading, before any were put down to a recovery.
    held_us: [u64; Reason::COUNT],
    /// How much of its waits for messages has been put down to its own held sends.
    waited_while_held_us: u64,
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
            was_running: true,
            lateness: Lateness::default(),
            held_us: Default::default(),
            waited_while_held_us: 0,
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

    pub fn read(
        &mut self,
        status: &RankStatus,
        reading: &Reading,
        is_job_recovering: bool,
        now: Time,
        totals: &mut Totals,
    ) {
        let before = self.deliveries.replace(status.deliveries).unwrap_or(status.deliveries);
        totals.deliveries = totals.deliveries.saturating_add(status.deliveries.saturating_sub(before));
        if std::mem::replace(&mut self.checkpoints, status.checkpoints) != status.checkpoints {
            self.durable = self.captured;
        }

        let passed = now.saturating_sub(std::mem::replace(&mut self.read_at, now)).as_micros() as u64;
        let ran = if std::mem::replace(&mut self.was_running, reading.is_running) { passed } else { 0 };
        let held_us = std::mem::replace(&mut self.held_us, reading.lateness.held_us);
        let counted = Lateness { held_us, ..self.lateness };
        let mut more = Lateness { age_us: passed, running_us: ran, ..reading.lateness.since(counted) };
        if is_job_recovering {
            let held_us = std::mem::take(&mut more.held_us).into_iter().fold(0, u64::saturating_add);
            more.held_us[Reason::Recovery as usize] = held_us;
        }
        more.waited_us = more.waited_us.map(|us| us.min(ran));
        (self.lateness, totals.lateness) = (self.lateness.plus(more), totals.lateness.plus(more));

        totals.waits.running_us += ran;
        for (awaited, mut us) in Awaited::ALL.into_iter().zip(more.waited_us) {
            let cause = match awaited {
                Awaited::Message | Awaited::Choice if is_job_recovering => Cause::Recovery,
                Awaited::Message => {
                    let held = reading.waited_while_held_us.saturating_sub(self.waited_while_held_us).min(us);
                    (self.waited_while_held_us, us) = (self.waited_while_held_us + held, us - held);
                    totals.waits.add(Cause::Receipts, held);
                    Cause::Messages
                }
                Awaited::Choice => Cause::Messages,
                Awaited::Poll => continue,
                Awaited::Receipts | Awaited::Lease | Awaited::Predecessor => Cause::Receipts,
                Awaited::Page => Cause::Log,
                Awaited::Capture => Cause::Checkpoints,
            };
            totals.waits.add(cause, us);
        }
        if is_job_recovering {
            self.waited_while_held_us = reading.waited_while_held_us;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use regrow_protocol::IncarnationId;

    const MS: fn(u64) -> Duration = Duration::from_millis;

    fn status(deliveries: u64, checkpoints: u64) -> RankStatus {
        let incarnation_id = IncarnationId { rank: 0, incarnation: 1 };
        RankStatus { incarnation_id, checkpoints, deliveries, receipts_saved: 0 }
    }

    fn reading(is_running: bool, waited_ms: [u64; Awaited::COUNT], while_held_ms: u64) -> Reading {
        let lateness = Lateness { waited_us: waited_ms.map(|ms| 1000 * ms), ..Lateness::default() };
        Reading { is_running, lateness, waited_while_held_us: 1000 * while_held_ms }
    }

    #[test]
    fn waits_are_divided_by_cause_and_end_with_the_process() {
        let (mut gauges, mut totals) = (Gauges::new(true, MS(0)), Totals::default());
        let mut read = |deliveries, reading, is_recovering, ms| {
            gauges.read(&status(deliveries, 0), &reading, is_recovering, MS(ms), &mut totals)
        };
        read(500, reading(true, [10, 0, 0, 0, 0, 0, 0, 0], 0), false, 25);
        read(510, reading(true, [15, 7, 0, 0, 1, 2, 3, 0], 4), false, 50);
        read(511, reading(false, [9999, 7, 0, 0, 1, 2, 3, 0], 4), true, 75);
        read(511, reading(false, [9999, 7, 0, 0, 1, 2, 3, 0], 4), true, 100);
        assert_eq!(Cause::ALL.map(|cause| totals.waits.of(cause) / 1000), [11, 5, 2, 3, 25]);
        assert_eq!((totals.waits.running_us, totals.deliveries), (75_000, 11));
        assert_eq!((gauges.lateness.age_us, gauges.lateness.running_us), (100_000, 75_000));
    }

    #[test]
    fn a_checkpoint_is_as_old_as_its_capture_and_counts_once_it_is_durable() {
        let (mut gauges, mut totals) = (Gauges::new(false, MS(100)), Totals::default());
        gauges.note_capture(MS(400));
        gauges.read(&status(0, 0), &Reading::default(), false, MS(500), &mut totals);
        assert_eq!(gauges.checkpoint_age(MS(500)), MS(400));
        gauges.read(&status(0, 1), &Reading::default(), false, MS(600), &mut totals);
        assert_eq!(gauges.checkpoint_age(MS(600)), MS(200));
    }
}
