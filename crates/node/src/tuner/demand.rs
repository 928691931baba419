//! What the ranks are about to ask of the memory: how small their images become, and how fast their logs fill.

use crate::blocking::Pending;
use crate::daemon_state::DaemonState;
use crate::staging::compressed_part;
use regrow_protocol::{Rank, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// A model's fields are often uniform at first.
const SAMPLE_EVERY: Duration = Duration::from_secs(30);
/// Parity is as long as the longest block of its stripe, and the last page of a copy is not full.
const MARGIN: f64 = 1.125;
/// The rate of sending is the mean over about this long.
const MEMORY_OF_RATE: Duration = Duration::from_secs(30);
/// A log calls for a checkpoint before it is full.
const LOG_OVER_TRAFFIC: f64 = 1.5;

#[derive(Default)]
pub struct Demand {
    samples: BTreeMap<Rank, Sample>,
    sampling: Option<(Rank, Pending<f64>)>,
    /// What the ranks had sent, and when.
    sent: Option<(u64, Time)>,
    /// Bytes and seconds, of which older ones count for less.
    recent: (f64, f64),
}

struct Sample {
    size: u64,
    taken: Time,
    part: Option<f64>,
}

impl Demand {
    /// `sizes` are those of the ranks' images.
    pub fn tick(&mut self, sizes: &[u64], is_disrupted: bool, state: &DaemonState, now: Time) {
        let sent = state.rank_processes.values().map(|it| it.payload_bytes).sum::<u64>();
        self.note_sent(sent, is_disrupted, now);

        if let Some((rank, Some(outcome))) = self.sampling.as_ref().map(|(rank, it)| (*rank, it.poll())) {
            self.samples.entry(rank).and_modify(|sample| sample.part = outcome.ok());
            self.sampling = None;
        }
        self.samples.retain(|rank, _| state.rank_processes.contains_key(rank));
        let is_due = |rank, size: u64| {
            let is_stale = |it: &Sample| {
                size.abs_diff(it.size) > size / 8 || now >= it.taken + SAMPLE_EVERY * sizes.len() as u32
            };
            size > regrow_job::room::LEAST_STAGING && self.samples.get(rank).is_none_or(is_stale)
        };
        let mut ranks = state.rank_processes.iter().zip(sizes);
        let due = ranks.find(|&((rank, it), &size)| !it.is_restoring() && is_due(rank, size));
        if let Some(((&rank, process), &size)) = due.filter(|_| self.sampling.is_none()) {
            let (pid, part) = (process.pid(), self.samples.get(&rank).and_then(|it| it.part));
            self.samples.insert(rank, Sample { size, taken: now, part });
            self.sampling = Some((rank, state.workers.run("sampler", move |it| compressed_part(pid, it))));
        }
    }

    /// A stall says nothing of how fast the logs will fill after it.
    fn note_sent(&mut self, sent: u64, is_disrupted: bool, now: Time) {
        let Some((before, then)) = self.sent.replace((sent, now)) else { return };
        if sent > before || !is_disrupted {
            let (bytes, seconds) = (sent.saturating_sub(before) as f64, (now - then).as_secs_f64());
            let weight = (-seconds / MEMORY_OF_RATE.as_secs_f64()).exp();
            self.recent = (self.recent.0 * weight + bytes, self.recent.1 * weight + seconds);
        }
    }

    /// What compression leaves of the images, with a margin.
    pub fn compressed_part(&self) -> f64 {
        let known = self.samples.values().filter_map(|it| Some((it.size as f64, it.part?)));
        let (size, left) =
            known.fold((0.0, 0.0), |(all, left), (size, part)| (all + size, left + size * part));
        if size > 0.0 { (left / size * MARGIN).min(1.0) } else { 1.0 }
    }

    /// The logs that would last from one checkpoint to the next.
    pub fn logs_for(&self, interval: Duration) -> u64 {
        (self.recent.0 / self.recent.1.max(1.0) * interval.as_secs_f64() * LOG_OVER_TRAFFIC) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_logs_want_less_when_the_program_falls_silent_but_not_when_a_loss_stalls_it() {
        let wanted_after_silence = |is_disrupted| {
            let (mut demand, at) = (Demand::default(), |it| Time::ZERO + Duration::from_secs(it));
            demand.note_sent(0, false, at(0));
            demand.note_sent(1000, false, at(10));
            demand.note_sent(1000, is_disrupted, at(40));
            demand.logs_for(Duration::from_secs(10))
        };
        assert_eq!(wanted_after_silence(true), 1500);
        assert!(wanted_after_silence(false) < 500);
    }
}
