//! What is known of one checkpoint's copies: which vault has what, which has lost one, and what is on its way.

use crate::machine::Manifest;
use crate::{CheckpointId, CopyId, Holder, MachineId, Share, Time, redundancy};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// The best that each vault has. `None` is the whole.
type Holdings = BTreeMap<MachineId, Option<Share>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Stage {
    /// It depends on receipts that are not saved, so it may not leave this machine.
    Held,
    Depositing {
        since: Time,
    },
    /// It is provisional, and has all its redundancy.
    Uncertified,
    Durable,
}

/// A copy that has been asked for, and has not arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Attempt {
    /// When it was last asked for, or failed.
    pub at: Time,
    pub failed: bool,
    /// When a coded checkpoint's was first asked for, unless it has ever failed.
    pub since: Option<Time>,
}

/// How a checkpoint is cut into shares.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Code {
    pub shares: Vec<Share>,
    /// The only share that each vault may ever be sent. Several may be given the same.
    pub assigned: BTreeMap<MachineId, Share>,
    /// The longest that a deposit has taken since it was last asked for. Repairs are left out, or each wait would lengthen the next.
    pub slowest: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Form {
    /// It is chosen when the first copy leaves.
    Undecided,
    Whole,
    Coded(Code),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Stored {
    pub id: CheckpointId,
    pub manifest: Arc<Manifest>,
    /// The same capture with its whole tails, while it is provisional.
    pub whole: Option<Arc<Manifest>>,
    pub stage: Stage,
    pub form: Form,
    /// The members of the current set that have some of it.
    pub holders: Holdings,
    /// The members of the current set that have said what they have.
    pub answered: BTreeSet<MachineId>,
    pub attempts: BTreeMap<Holder, Attempt>,
    /// What the vaults of any set had when they last spoke, and what they have lost, since it last had all its redundancy.
    pub kept_on: Holdings,
    pub lost_on: Holdings,
}

impl Stored {
    pub fn held(id: CheckpointId, manifest: Manifest, members: &[MachineId]) -> Stored {
        Stored {
            id,
            manifest: Arc::new(manifest),
            whole: None,
            stage: Stage::Held,
            form: Form::Undecided,
            holders: Holdings::new(),
            answered: members.iter().copied().collect(),
            attempts: BTreeMap::new(),
            kept_on: Holdings::new(),
            lost_on: Holdings::new(),
        }
    }

    /// Within the current set.
    pub fn redundancy(&self) -> usize {
        redundancy(self.holders.values().copied())
    }

    /// Notes what a vault has said, and says whether it is news of a loss.
    pub fn note(
        &mut self,
        vault: MachineId,
        is_member: bool,
        copies: &[CopyId],
        k: usize,
        now: Time,
    ) -> bool {
        self.answered.extend(is_member.then_some(vault));
        let held = Vec::from_iter(copies.iter().filter(|it| it.checkpoint == self.id).map(|it| it.share));
        let has = |share: &Option<Share>| held.contains(share) || held.contains(&None);
        let lost = self.kept_on.get(&vault).copied().filter(|kept| !has(kept));
        let is_news = lost.is_some() && !self.lost_on.contains_key(&vault);
        self.lost_on.extend(lost.filter(|_| is_news).map(|lost| (vault, lost)));
        let Some(&best) = held.iter().min() else {
            self.holders.remove(&vault);
            self.kept_on.remove(&vault);
            return is_news;
        };
        if is_member || lost.is_some() {
            self.kept_on.insert(vault, best);
        }
        if is_member {
            self.holders.insert(vault, best);
            self.lost_on.retain(|&loser, lost| loser != vault || !has(lost));
            for (_, arrived) in self.attempts.extract_if(.., |to, _| to.machine == vault && has(&to.share)) {
                if let (Form::Coded(code), Stage::Depositing { .. }) = (&mut self.form, self.stage) {
                    code.slowest = code.slowest.max(now - arrived.at);
                }
            }
        }
        if self.redundancy() >= k {
            self.kept_on.clone_from(&self.holders);
            self.lost_on.clear();
        }
        is_news
    }

    /// A lost copy counts even if the checkpoint is not durable yet. Its vault still owns up to it, so a recovery
    /// that has to start from the one before cannot count that vault's answer.
    pub fn lacking(&self, k: usize) -> usize {
        if self.lost_on.is_empty() {
            return 0;
        }
        self.lost_on.len().min(k.saturating_sub(redundancy(self.kept_on.values().copied())))
    }

    /// When the vault was last asked for anything that has not arrived.
    pub fn last_asked(&self, vault: MachineId) -> Option<Time> {
        self.attempts.iter().filter(|(to, _)| to.machine == vault).map(|(_, attempt)| attempt.at).max()
    }

    pub fn whole_holders(&self) -> Vec<MachineId> {
        self.holders.iter().filter(|(_, share)| share.is_none()).map(|(&holder, _)| holder).collect()
    }

    /// Where to read it, by preference on `near`: one whole copy, or all the shares if they are enough.
    ///
    /// Those of an earlier set count, since a drain may take more shares out of a set than its code can do without.
    pub fn sources(&self, near: MachineId, is_lost: impl Fn(MachineId) -> bool) -> Option<Vec<Holder>> {
        if let Some(machine) = self.whole_holders().into_iter().min_by_key(|&holder| holder != near) {
            return Some(vec![Holder { machine, share: None }]);
        }
        let shares = self.kept_on.iter().filter(|&(&machine, share)| share.is_some() && !is_lost(machine));
        let mut sources = Vec::from_iter(shares.map(|(&machine, &share)| Holder { machine, share }));
        sources.sort_by_key(|it| (!self.holders.contains_key(&it.machine), it.machine != near, it.share));
        (redundancy(sources.iter().map(|it| it.share)) > 0).then_some(sources)
    }
}
