//! Names the machines that stay much slower than the rest.
//!
//! Each daemon reports its [`Pace`], which says what its processors give a rank, and nothing of how much work that has.
//! So waits count for nothing here, and an uneven model is never taken for a slow machine.

use super::Ledger;
use super::balancing::{DAY_MS, REVIEW_MS};
use crate::What;
use regrow_protocol::roster::Pace;
use regrow_protocol::{MachineId, Rank};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// In percent of the median. A busy processor's clock may be a third below an idle one's, and one stray process halves a rank.
const SLOW_BELOW: u32 = 65;
const SOUND_FROM: u32 = 80;
/// With fewer there is no telling what is usual.
const FEWEST_COMPARED: usize = 3;
/// Nothing measures a machine that has no ranks. After this long it counts as one that has failed and come back.
const BENCHED_MS: u64 = 3_600_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Paces {
    /// The number of each machine's latest report, and what it said, unless its ranks have left since.
    reports: BTreeMap<MachineId, (u64, Option<Pace>)>,
    /// Since when each has been below [`SLOW_BELOW`]. The others may be about to report the same.
    lagging: BTreeMap<MachineId, u64>,
    /// When ranks last left each slow machine, and when each block last left one.
    benched: BTreeMap<MachineId, u64>,
    replaced: BTreeMap<usize, u64>,
}

impl Ledger {
    pub(super) fn is_pace_news(&self, id: MachineId, report: u64) -> bool {
        !self.roster.is_lost(id) && self.balancing.paces.reports.get(&id).is_none_or(|known| known.0 < report)
    }

    pub(super) fn note_pace(&mut self, id: MachineId, report: u64, pace: Pace) {
        self.balancing.paces.reports.insert(id, (report, Some(pace)));
        self.review_at(self.unix_ms + REVIEW_MS);
    }

    pub(super) fn forget_pace(&mut self, id: MachineId) {
        self.balancing.paces.reports.remove(&id);
        self.balancing.paces.benched.remove(&id);
        if self.roster.balance.slow.contains_key(&id) {
            self.balance_mut().slow.remove(&id);
        }
    }

    /// Slowness that has followed a block from its last machine is the program's doing.
    pub(super) fn is_to_be_replaced(&self, id: MachineId, block: usize) -> bool {
        self.roster.balance.slow.contains_key(&id)
            && self.balancing.paces.replaced.get(&block).is_none_or(|&at| self.unix_ms >= at + DAY_MS)
    }

    pub(super) fn note_departure(&mut self, rank: Rank, from: MachineId) {
        if self.roster.balance.slow.contains_key(&from) && self.roster.ranks.on(from).eq([rank]) {
            let paces = &mut self.balancing.paces;
            paces.replaced.insert(self.roster.balance.block_of(rank), self.unix_ms);
            paces.benched.insert(from, self.unix_ms);
        }
    }

    pub(super) fn judge_paces(&mut self) {
        self.review_benched();
        let (now, after_ms) = (self.unix_ms, self.balancing.after_ms.unwrap_or(0));
        let lagging = std::mem::take(&mut self.balancing.paces.lagging);
        for (id, percent) in self.percents() {
            let (is_named, since) =
                (self.roster.balance.slow.contains_key(&id), *lagging.get(&id).unwrap_or(&now));
            if is_named && percent >= SOUND_FROM {
                self.balance_mut().slow.remove(&id);
                self.record(What::MachineKeepsUp { machine: self.roster.name(id).into() });
            } else if is_named || percent >= SLOW_BELOW {
            } else if now < since + after_ms {
                self.balancing.paces.lagging.insert(id, since);
                self.review_at(since + after_ms);
            } else {
                self.balance_mut().slow.insert(id, percent);
                self.record(What::MachineSlow { machine: self.roster.name(id).into(), percent });
            }
        }
    }

    fn review_benched(&mut self) {
        for (id, since) in self.balancing.paces.benched.clone() {
            self.balancing.paces.reports.entry(id).and_modify(|report| report.1 = None);
            if self.unix_ms < since + BENCHED_MS {
                self.review_at(since + BENCHED_MS);
            } else {
                self.balancing.paces.benched.remove(&id);
                self.balance_mut().slow.remove(&id);
                self.note_failure(id);
                self.begin_probation(id);
            }
        }
    }

    /// Each machine's speed against the median of its platform. Machines that share their processors count as one, by the
    /// best of them, since no move between those could gain anything.
    fn percents(&self) -> Vec<(MachineId, u32)> {
        let reports = self.balancing.paces.reports.iter();
        let paces =
            reports.filter_map(|(&id, &(_, pace))| Some((id, self.roster.machines[&id].platform, pace?)));
        let mut speeds = BTreeMap::<u64, BTreeMap<u64, u32>>::new();
        for (_, platform, Pace { processors, speed }) in paces.clone() {
            let best = speeds.entry(platform).or_default().entry(processors).or_default();
            *best = speed.max(*best);
        }
        let compared = speeds.iter().filter(|(_, speeds)| speeds.len() >= FEWEST_COMPARED);
        let medians = BTreeMap::from_iter(compared.map(|(&platform, speeds)| {
            (platform, **Vec::from_iter(speeds.values()).select_nth_unstable((speeds.len() - 1) / 2).1)
        }));
        let percent = |(id, platform, pace): (MachineId, u64, Pace)| {
            let (speed, median) = (speeds[&platform][&pace.processors], *medians.get(&platform)?);
            Some((id, (100 * u64::from(speed.min(median))).checked_div(median.into())? as u32))
        };
        paces.filter_map(percent).collect()
    }
}
