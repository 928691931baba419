//! What carried receipts mean for a repair.
//!
//! Any machine may be one of the k that hold a receipt which is not saved yet. So each loss counts against all others,
//! whatever replica sets it touches, until a sweep has shown that all such receipts of its time are saved.

use super::Ledger;
use regrow_protocol::roster::Placement;
use regrow_protocol::{Incarnation, IncarnationId, MachineId, Rank, halt};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Sweeps {
    carries: bool,
    /// The latest era that has been swept, and the machines that have been lost since.
    era: u64,
    losses: BTreeSet<MachineId>,
    /// The loggers of the sets that each machine's ranks have left since. Their answers may be all that makes some receipts safe.
    left: BTreeMap<MachineId, BTreeSet<Vec<MachineId>>>,
    /// The machines that may have been the last holders of some receipts.
    last_holders: BTreeSet<String>,
    /// The ranks whose receipts those may have been, each with the first incarnation that has caught up without them.
    bereft: BTreeMap<Rank, Option<Incarnation>>,
}

impl Ledger {
    /// Says whether the job [carries](regrow_protocol::machine::Config::carries) receipts. Its daemons must agree.
    #[must_use]
    pub fn carrying(mut self, carries: bool) -> Ledger {
        self.sweeps.carries = carries;
        self
    }

    pub(super) fn begin_era(&mut self) {
        Arc::make_mut(&mut self.roster).era += u64::from(self.sweeps.carries);
    }

    pub(super) fn unused_mut(&mut self) -> &mut BTreeSet<MachineId> {
        Arc::make_mut(&mut Arc::make_mut(&mut self.roster).unused)
    }

    /// Whether gathers and sweeps need this machine.
    pub(super) fn may_hold(&self, id: MachineId) -> bool {
        self.sweeps.carries && !self.roster.is_lost(id) && !self.roster.unused.contains(&id)
    }

    pub(super) fn is_swept(&self) -> bool {
        self.sweeps.era == self.roster.era
    }

    pub(super) fn note_swept(&mut self) {
        (self.sweeps.era, self.sweeps.losses) = (self.roster.era, BTreeSet::new());
        self.sweeps.left.clear();
        if !self.roster.unswept.is_empty() {
            self.revise().unswept = Arc::default();
        }
    }

    /// Call before the rank's sets that are older than `set` are forgotten.
    pub(super) fn note_left_sets(&mut self, rank: Rank, set: u64) {
        if !self.is_swept() {
            let Placement { machine, ref sets, .. } = self.roster.ranks[rank as usize];
            let left = sets.iter().filter(|it| it.version < set).map(|it| it.loggers(self.k).to_vec());
            self.sweeps.left.entry(machine).or_default().extend(left);
        }
    }

    /// Call within a revision, before the rank gets its next incarnation. Gathers ask these machines until a sweep.
    pub(super) fn note_unswept(&mut self, rank: Rank, successor: MachineId) {
        if self.sweeps.carries {
            let placement = &self.roster.ranks[rank as usize];
            let left = self.sweeps.left.get(&placement.machine).into_iter().flatten().cloned();
            let sets = placement.sets.iter().map(|set| set.loggers(self.k).to_vec());
            let more = Vec::from_iter(sets.chain(left).chain([vec![placement.machine], vec![successor]]));
            Arc::make_mut(&mut Arc::make_mut(&mut self.roster).unswept).extend(more);
        }
    }

    /// Call before these are struck off. A replay that then repeats all that others have shows that nothing was needed.
    pub(super) fn note_last_holders(&mut self, lost: &BTreeSet<MachineId>) {
        if self.may_be_last_holders(lost) {
            let names = self.names(&(lost | &self.sweeps.losses));
            self.sweeps.last_holders.extend(names);
            let ranks = (0..).zip(self.roster.ranks.iter());
            let bereft = ranks.filter(|(_, it)| it.recovering || lost.contains(&it.machine));
            self.sweeps.bereft.extend(bereft.map(|(rank, _)| (rank, None)));
        }
    }

    pub(super) fn note_replayed(&mut self, IncarnationId { rank, incarnation }: IncarnationId) {
        self.sweeps.bereft.entry(rank).and_modify(|first| *first = first.or(Some(incarnation)));
    }

    /// What to say in place of `reason`, if that blames the program for a replay which may have lacked receipts.
    pub(super) fn blame_lost_receipts(&self, rank: Rank, reason: &str) -> Option<String> {
        let incarnation = self.roster.ranks[rank as usize].incarnation;
        self.sweeps.bereft.get(&rank).filter(|first| first.is_none_or(|it| it == incarnation))?;
        Some(format!(
            "{}The receipts of its latest clock readings, or of another restarted rank's, may have been only on machines that \
             were lost together ({}). A higher -k survives more at once, and `--receipts loggers` saves each before it is used",
            halt::without_blame(reason)?,
            super::list(self.sweeps.last_holders.iter()),
        ))
    }

    pub(super) fn note_lost_holder(&mut self, id: MachineId) {
        if self.may_hold(id) {
            self.sweeps.losses.insert(id);
        }
    }

    /// How many holders of one receipt may be gone, if these machines have failed too.
    pub(super) fn holders_gone(&self, failing: &BTreeSet<MachineId>) -> usize {
        self.sweeps.losses.len() + failing.iter().filter(|&&id| self.may_hold(id)).count()
    }

    /// Whether some receipt might have no holder left, if these live machines failed.
    pub(super) fn may_be_last_holders(&self, failing: &BTreeSet<MachineId>) -> bool {
        let gone = failing.iter().filter(|&&id| self.may_hold(id)).chain(&self.sweeps.losses).copied();
        // With k = 1 a receipt stays with its rank.
        self.k > 1
            && self.holders_gone(failing) >= self.k.max(self.sweeps.losses.len() + 1)
            && !self.roster.may_fail_together(gone)
    }
}
