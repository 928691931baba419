//! Copies of checkpoints that vaults have lost, on machines that are still there.
//!
//! A vault that has lost one rank's copy may have lost those of others, whose reports may be slow to come. So it is
//! *recounted*: it counts for no rank until that rank has asked it again and reported.

use super::Ledger;
use crate::What;
use regrow_protocol::roster::Shortage;
use regrow_protocol::{Copies, IncarnationId, MachineId, Rank, redundancy};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

impl Ledger {
    /// Says how the job stores checkpoints, which decides how wide its replica sets are.
    #[must_use]
    pub fn storing(self, copies: Copies) -> Ledger {
        Ledger { copies, ..self }
    }

    pub(super) fn is_shortage_news(&self, incarnation_id: IncarnationId, report: u64) -> bool {
        self.shortages.get(&incarnation_id).is_none_or(|&(latest, _)| report > latest)
    }

    pub(super) fn note_shortage(&mut self, incarnation_id: IncarnationId, report: u64, shortage: &Shortage) {
        let (_, known) =
            self.shortages.insert(incarnation_id, (report, shortage.clone())).unwrap_or_default();
        let news = &shortage.lost_on - &known.lost_on;
        if !news.is_empty() {
            let roster = self.revise();
            Arc::make_mut(&mut roster.recounts).extend(news.iter().map(|&id| (id, roster.version)));
            let names = BTreeSet::from_iter(news.iter().map(|&id| roster.name(id).to_owned()));
            let machines = Vec::from_iter(names);
            self.degraded = true;
            self.record(What::CopiesLost { rank: incarnation_id.rank, machines, lacking: shortage.lacking });
        }
    }

    /// Each vault that is being recounted, with each rank that uses it and has not reported since.
    fn awaited_recounts(&self) -> impl Iterator<Item = (Rank, MachineId)> {
        let recounts = self.roster.recounts.iter().filter(|&(&vault, _)| !self.roster.is_lost(vault));
        recounts.flat_map(move |(&vault, &version)| {
            let users = self.roster.ranks.runs().filter(move |(_, placement)| {
                placement.sets.last().is_some_and(|set| set.members.contains(&vault))
            });
            users
                .flat_map(|(ranks, it)| ranks.map(|rank| IncarnationId { rank, incarnation: it.incarnation }))
                .filter(move |incarnation_id| {
                    self.shortages.get(incarnation_id).is_none_or(|(_, it)| it.recounted < version)
                })
                .map(move |incarnation_id| (incarnation_id.rank, vault))
        })
    }

    pub(super) fn end_recounts(&mut self) {
        let awaited = BTreeSet::from_iter(self.awaited_recounts().map(|(_, vault)| vault));
        if awaited.len() < self.roster.recounts.len() && self.roster.end.is_none() {
            Arc::make_mut(&mut self.revise().recounts).retain(|vault, _| awaited.contains(vault));
        }
    }

    /// Until a restarted rank has stored its checkpoint again, it depends on the copies that its predecessors left.
    pub(super) fn forget_shortages_before(&mut self, incarnation_id: IncarnationId) {
        self.shortages.retain(|earlier, _| earlier.rank != incarnation_id.rank || *earlier >= incarnation_id);
    }

    /// The shortages that have not been repaired.
    pub fn shortages(&self) -> impl Iterator<Item = (IncarnationId, &Shortage)> {
        self.shortages
            .iter()
            .map(|(&incarnation_id, (_, shortage))| (incarnation_id, shortage))
            .filter(|(_, it)| it.lacking > 0)
    }

    /// How many more machines the ranks that lack copies can do without. Any member that is gone may have had another.
    pub(super) fn margin_of_copies(&self, is_gone: impl Fn(MachineId) -> bool) -> usize {
        let mut lacking = BTreeMap::<Rank, usize>::new();
        let mut counted = BTreeSet::new();
        for (incarnation_id, shortage) in self.shortages() {
            *lacking.entry(incarnation_id.rank).or_default() += shortage.lacking as usize;
            counted.extend(shortage.lost_on.iter().map(|&vault| (incarnation_id.rank, vault)));
        }
        for (rank, _) in self.awaited_recounts().filter(|it| !is_gone(it.1) && !counted.contains(it)) {
            *lacking.entry(rank).or_default() += 1;
        }
        let used = lacking.into_iter().map(|(rank, lacking)| {
            let sets = self.roster.ranks[rank as usize].sets.iter();
            let gone = sets.map(|set| set.members.iter().filter(|&&member| is_gone(member)).count()).max();
            gone.unwrap_or(0) + lacking
        });
        (self.k - 1).saturating_sub(used.max().unwrap_or(0))
    }

    /// Whether the `silent` have copies without which some checkpoint cannot be read.
    pub(super) fn have_last_copies(&self, silent: &BTreeSet<MachineId>) -> bool {
        self.shortages().any(|(_, Shortage { kept_on, .. })| {
            let is_readable = |without: &BTreeSet<MachineId>| {
                let left =
                    kept_on.iter().filter(|&(id, _)| !self.roster.is_lost(*id) && !without.contains(id));
                redundancy(left.map(|(_, &share)| share)) > 0
            };
            is_readable(&BTreeSet::new()) && !is_readable(silent)
        })
    }
}
