//! Copies of checkpoints that vaults have lost, on machines that are still there.

use super::Ledger;
use crate::What;
use regrow_protocol::roster::Shortage;
use regrow_protocol::{Life, MachineId};
use std::collections::BTreeSet;

impl Ledger {
    pub(super) fn is_shortage_news(&self, life: Life, report: u64) -> bool {
        self.shortages.get(&life).is_none_or(|&(latest, _)| report > latest)
    }

    pub(super) fn note_shortage(&mut self, life: Life, report: u64, shortage: &Shortage) {
        let (_, known) = self.shortages.insert(life, (report, shortage.clone())).unwrap_or_default();
        let news = shortage.lost_on.difference(&known.lost_on).map(|&id| self.roster.name(id).to_owned());
        let machines = Vec::from_iter(news.collect::<BTreeSet<_>>());
        if !machines.is_empty() {
            self.degraded = true;
            self.record(What::CopiesLost { rank: life.rank, machines, lacking: shortage.lacking });
        }
    }

    /// Until a restarted rank has stored its checkpoint again, it depends on the copies that its predecessors left.
    pub(super) fn forget_shortages_before(&mut self, life: Life) {
        self.shortages.retain(|earlier, _| earlier.rank != life.rank || *earlier >= life);
    }

    /// The shortages that have not been repaired.
    pub fn shortages(&self) -> impl Iterator<Item = (Life, &Shortage)> {
        self.shortages.iter().map(|(&life, (_, shortage))| (life, shortage)).filter(|(_, it)| it.lacking > 0)
    }

    /// How many more machines the ranks that lack copies can do without. Any member that is gone may have had another.
    pub(super) fn margin_of_copies(&self, is_gone: impl Fn(MachineId) -> bool) -> usize {
        let shortages = Vec::from_iter(self.shortages());
        let used = shortages.chunk_by(|(one, _), (next, _)| one.rank == next.rank).map(|of_rank| {
            let sets = self.roster.ranks[of_rank[0].0.rank as usize].sets.iter();
            let gone = sets.map(|set| set.members.iter().filter(|&&member| is_gone(member)).count()).max();
            gone.unwrap_or(0) + of_rank.iter().map(|(_, shortage)| shortage.lacking as usize).sum::<usize>()
        });
        (self.k - 1).saturating_sub(used.max().unwrap_or(0))
    }

    /// Whether the `silent` have all the copies that are left of some checkpoint.
    pub(super) fn have_last_copies(&self, silent: &BTreeSet<MachineId>) -> bool {
        self.shortages().any(|(_, Shortage { kept_on, .. })| {
            !kept_on.is_disjoint(silent)
                && kept_on.iter().all(|&id| silent.contains(&id) || self.roster.is_lost(id))
        })
    }
}
