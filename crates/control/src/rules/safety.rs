//! What the job can do without: now, and if more machines were to fail.

use super::Ledger;
use regrow_protocol::roster::Placement;
use regrow_protocol::{MachineId, Rank};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;

pub(crate) const HALTED: i32 = 70;
pub(crate) const NOTHING_WRONG: &str = "No wrong result was written.";

impl Ledger {
    /// How many more machines may fail right now, whichever they are, if `suspects` have failed already.
    pub fn can_lose(&self, suspects: &BTreeSet<MachineId>) -> u32 {
        if !self.protected || !self.has_started() {
            return 0;
        }
        // Every machine asks this after each decision, and few machines are ever gone.
        let gone: BTreeSet<MachineId> = suspects.iter().chain(&*self.roster.departed).copied().collect();
        let is_gone = |id: MachineId| gone.contains(&id);
        let platforms = self.platforms(suspects);
        let mut margin = (self.k - 1).min(self.usable_stores(suspects).saturating_sub(self.k));
        margin = margin.min(self.voters.margin(is_gone).unwrap_or(margin));
        margin = margin.min(self.margin_of_copies(is_gone));
        margin = margin.min((self.k - 1).saturating_sub(self.holders_gone(suspects)));
        margin = margin.min((self.k - 1).saturating_sub(self.logs_gone(suspects).len()));
        // No rank's machine or latest set is lost while the job runs, so they seldom need a look.
        let is_sound = suspects.is_empty() && self.roster.end.is_none();
        for placement in self.roster.ranks.distinct() {
            if !is_sound || platforms.len() > 1 {
                let hosts = platforms.get(&self.roster.machines[&placement.machine].platform);
                margin = margin.min(hosts.map_or(0, |hosts| hosts - 1));
            }
            for set in placement.sets.iter().rev().skip(usize::from(is_sound)) {
                let gone = set.members.iter().filter(|&&member| is_gone(member)).count();
                margin = margin.min((self.k - 1).saturating_sub(gone));
            }
        }
        margin as u32
    }

    /// Whether giving up the `silent` would leave a rank that is running with no way to be recovered,
    /// until it has new replicas. They may come back, so that is worth waiting for, but not halting for.
    pub(super) fn would_expose(&self, silent: &BTreeSet<MachineId>) -> bool {
        let is_kept = |id| !self.roster.is_lost(id);
        self.have_last_copies(silent)
            || self.may_be_last_holders(silent)
            || self.may_have_last_logs(silent)
            || self.roster.ranks.distinct().flat_map(|rank| &rank.sets).any(|set| {
                set.is_readable(self.k, is_kept)
                    && !set.is_readable(self.k, |id| is_kept(id) && !silent.contains(&id))
            })
    }

    /// The report to halt with, if the job cannot go on without the lost machines and the `silent`.
    pub(super) fn obstacle(&self, silent: &BTreeSet<MachineId>) -> Option<String> {
        if !self.protected {
            return None;
        }
        let is_gone = |id: MachineId| self.roster.is_lost(id) || silent.contains(&id);
        let names = |ids: BTreeSet<MachineId>| {
            list(ids.into_iter().map(|id| self.roster.name(id)).collect::<BTreeSet<_>>().into_iter())
        };
        let platforms = self.platforms(silent);
        let (mut unreadable, mut holders) = (Vec::new(), BTreeSet::new());
        let (mut homeless, mut homes) = (Vec::new(), BTreeSet::new());
        for (ranks, placement) in self.roster.ranks.runs() {
            let must_move = is_gone(placement.machine);
            if !must_move && !placement.recovering {
                continue;
            }
            let needed = placement.sets.iter().filter(|set| must_move || set.writer < placement.incarnation);
            if let Some(set) = needed.into_iter().find(|set| !set.is_readable(self.k, |id| !is_gone(id))) {
                unreadable.extend(ranks.clone());
                holders.extend(set.members.iter().copied().filter(|&id| is_gone(id)));
            }
            if !platforms.contains_key(&self.roster.machines[&placement.machine].platform) {
                homeless.extend(ranks);
                homes.insert(placement.machine);
            }
        }

        let (k, left) = (self.k, platforms.values().sum::<usize>());
        if !unreadable.is_empty() {
            Some(format!(
                "{} cannot be recovered. All {k} copies of a checkpoint or a receipt may have been on lost \
                 machines ({}).\n{NOTHING_WRONG} A higher -k survives more losses at once.",
                name_ranks(&unreadable),
                names(holders),
            ))
        } else if left < k {
            Some(format!(
                "only {left} machines are left, and receipts must be saved on {k}. Lost: {}.\n\
                 {NOTHING_WRONG} More spares would have prevented this.",
                names(self.roster.machines.keys().copied().filter(|&id| is_gone(id)).collect()),
            ))
        } else if !homeless.is_empty() {
            Some(format!(
                "{} cannot be replayed. No machine that is left has the CPU features and libraries of {}, \
                 so it would compute other bits.\n{NOTHING_WRONG} A spare of that kind would have prevented this.",
                name_ranks(&homeless),
                names(homes),
            ))
        } else {
            None
        }
    }

    pub(super) fn fewest_machines(&self) -> usize {
        if self.protected { self.k } else { 1 }
    }

    pub(super) fn is_repaired(&self) -> bool {
        let is_whole = |rank: &Placement| !rank.recovering && rank.sets.len() == 1;
        self.roster.ranks.distinct().all(is_whole)
            && self.holders_gone(&BTreeSet::new()) == 0
            && self.roster.repairs.are_over()
            && self.voters.are_complete()
            && self.shortages().next().is_none()
            && self.roster.recounts.is_empty()
    }

    /// How many machines that are neither lost nor `silent` have a store that can take a copy.
    pub(super) fn usable_stores(&self, silent: &BTreeSet<MachineId>) -> usize {
        self.live().filter(|(id, _)| !silent.contains(id) && !self.roster.full_stores.contains(id)).count()
    }

    /// How many machines of each platform are neither lost nor `silent`.
    pub(super) fn platforms(&self, silent: &BTreeSet<MachineId>) -> BTreeMap<u64, usize> {
        let mut platforms = BTreeMap::new();
        for (_, machine) in self.live().filter(|(id, _)| !silent.contains(id)) {
            *platforms.entry(machine.platform).or_insert(0) += 1;
        }
        platforms
    }
}

pub(crate) fn name_ranks(ranks: &[Rank]) -> String {
    format!("{} {}", if ranks.len() == 1 { "rank" } else { "ranks" }, list(ranks.iter()))
}

/// Joins names for a report, short enough to read even when half of a large job is gone.
pub(crate) fn list(items: impl ExactSizeIterator<Item = impl Display>) -> String {
    const SHOWN: usize = 40;
    let hidden = items.len().saturating_sub(SHOWN);
    let shown = items.take(SHOWN).map(|item| item.to_string()).collect::<Vec<_>>().join(", ");
    if hidden == 0 { shown } else { format!("{shown} and {hidden} more") }
}
