//! Machines that answer the voters, and cannot carry data between them. Replacing one end may be the cure.
//!
//! But many bad links at once mean a sick network, which a replacement only burdens, and which may mend.
//! So the machine goes that has many, one at a time, and ever more seldom. Once a link has been bad for
//! `wait_for_machines`, one end of each goes, if the job can do without them all. Otherwise it halts.
//!
//! Nothing is judged but on a complaint, so nothing more happens once the links work again.

use super::Ledger;
use super::safety::NOTHING_WRONG;
use regrow_protocol::MachineId;
use regrow_protocol::roster::Urgency;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The rules have no clock. While there is trouble, the leader calls a review this often, and they count those.
pub(crate) const REVIEW_EVERY: Duration = Duration::from_secs(5);
/// A complaint that is repeated within this many reviews is no news.
const REPEAT: u64 = 2;
/// A link that nobody has complained of for this many has mended, or is not needed.
const LAPSE: u64 = 8;
/// From the first loss to the second. It doubles with each.
const BACK_OFF: u64 = 4;
/// Enough to tell which machines are to blame. Every daemon keeps them.
const MOST_LINKS: usize = 4096;
/// How long a machine that was lost for its links is the last choice for ranks and replicas.
const SHUNNED_MS: u64 = 3_600_000;

type Ends = [MachineId; 2];

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Links {
    reviews: u64,
    /// The latest complaint about each link between live machines, and the review that it followed.
    bad: BTreeMap<Ends, (Urgency, u64)>,
    /// How often machines have been lost for bad links, since the trouble began.
    losses: u32,
    /// Before this review, no machine is lost for a link that has not expired.
    next_turn: u64,
    /// The machines that took over ranks from those lost for expired links, since the trouble began.
    heirs: BTreeSet<MachineId>,
    /// The machines that were kept when the other end of their link was lost, since the trouble began.
    spared: BTreeSet<MachineId>,
    /// Until when, by name: a daemon that is lost comes straight back, behind the same links.
    shunned: BTreeMap<String, u64>,
}

impl Links {
    pub fn forget(&mut self, machine: MachineId) {
        self.bad.retain(|ends, _| !ends.contains(&machine));
    }

    pub fn review(&mut self) {
        self.reviews += 1;
        self.bad.retain(|_, (_, noted)| self.reviews < *noted + LAPSE);
        if self.bad.is_empty() && self.reviews >= self.next_turn + LAPSE {
            (self.losses, self.heirs, self.spared) = Default::default();
        }
    }

    /// How many bad links each machine has.
    fn counts(&self) -> BTreeMap<MachineId, usize> {
        let mut counts = BTreeMap::new();
        self.bad.keys().flatten().for_each(|&end| *counts.entry(end).or_insert(0) += 1);
        counts
    }
}

impl Ledger {
    /// The number of the next review, if there is trouble.
    pub(crate) fn next_link_review(&self) -> Option<u64> {
        (!self.links.bad.is_empty() || self.links.losses > 0).then_some(self.links.reviews + 1)
    }

    /// The machines that get ranks and replicas only if no other can.
    pub(super) fn doubted(&self) -> BTreeSet<MachineId> {
        let shunned = self.live().filter(|(_, it)| self.links.shunned.get(&it.name) > Some(&self.unix_ms));
        let slow = self.roster.balance.slow.keys().chain(self.roster.gray.keys()).copied();
        shunned.map(|(id, _)| id).chain(self.failing()).chain(self.draining()).chain(slow).collect()
    }

    pub(super) fn has_bad_links(&self) -> bool {
        !self.links.bad.is_empty()
    }

    pub(super) fn is_link_news(&self, ends: Ends, urgency: Urgency) -> bool {
        let is_sound = |id: &MachineId| !self.roster.is_lost(*id) && !self.suspects.contains(id);
        ends.iter().all(is_sound)
            && match self.links.bad.get(&ends) {
                Some(&(known, noted)) => urgency > known || self.links.reviews >= noted + REPEAT,
                None => self.links.bad.len() < MOST_LINKS || urgency == Urgency::Expired,
            }
    }

    pub(super) fn judge_link(&mut self, ends: Ends, urgency: Urgency) {
        self.links.bad.insert(ends, (urgency, self.links.reviews));
        match urgency {
            Urgency::Expired if self.suspects.is_empty() => self.purge(ends),
            Urgency::Overdue | Urgency::Expired if self.links.reviews >= self.links.next_turn => {
                if let Some(lost) = self.scapegoat(ends) {
                    let other = ends[usize::from(ends[0] == lost)];
                    self.links.spared.insert(other);
                    let other = self.roster.name(other);
                    let reason = match self.links.counts()[&lost] - 1 {
                        0 => format!("it cannot connect to {other}"),
                        more => format!("it cannot connect to {other} and {more} more"),
                    };
                    self.lose_for_links(&BTreeSet::from([lost]), &reason);
                }
            }
            _ => {}
        }
    }

    /// The end with more bad links is likely their cause, unless some other host has far more.
    fn scapegoat(&self, ends: Ends) -> Option<MachineId> {
        if self.degraded && self.can_lose(&self.suspects) == 0 {
            return None;
        }
        let (ranks, counts) = (self.rank_counts(), self.links.counts());
        // Replicas have stand-ins, so a link to a machine without ranks matters only to a host that has run out of them.
        // Gathers and sweeps likewise make detours, until a machine has too few links left.
        let is_stalled = |end: &MachineId| {
            (ranks.contains_key(end) || self.may_hold(*end)) && counts[end] >= self.k.max(2)
        };
        let matters = ends.iter().all(|end| ranks.contains_key(end)) || ends.iter().any(is_stalled);
        let worst = ranks.keys().filter_map(|host| counts.get(host)).max()?;
        let greater = counts[&ends[0]].max(counts[&ends[1]]);
        if !matters || 2 * greater < *worst {
            return None;
        }
        let can_go = |&end: &MachineId| {
            let silent = &*self.suspects | &[end].into();
            counts[&end] == greater && self.can_do_without(&silent) && !self.would_expose(&silent)
        };
        // If replacing the other end did not help, this one is the cause.
        ends.into_iter().filter(can_go).min_by_key(|end| (!self.links.spared.contains(end), ranks.get(end)))
    }

    /// The last resort but halting. It is not tried again on hosts for a link that has followed ranks to their new machine.
    fn purge(&mut self, expired: Ends) {
        let (ranks, counts) = (self.rank_counts(), self.links.counts());
        let is_host = |end: &MachineId| ranks.contains_key(end);
        let joins_hosts = |ends: &Ends| ends.iter().all(is_host);
        let is_general = joins_hosts(&expired);
        // A host may be to blame for a spare's link, so the links between hosts come first.
        if !is_general && self.links.bad.keys().any(joins_hosts) {
            return;
        }
        let is_due = |(ends, (urgency, _)): &(&Ends, &(Urgency, u64))| {
            **ends == expired || *urgency >= Urgency::Overdue && joins_hosts(ends)
        };
        let mut links: Vec<Ends> = self.links.bad.iter().filter(is_due).map(|(&ends, _)| ends).collect();
        links.sort_by_key(|ends| Reverse(counts[&ends[0]].max(counts[&ends[1]])));

        let mut lost = BTreeSet::new();
        for mut ends in links {
            if ends.iter().any(|end| lost.contains(end)) {
                continue;
            }
            ends.sort_by_key(|end| (!is_general && is_host(end), Reverse(counts[end]), ranks.get(end)));
            let has_followed = ends.iter().any(|end| self.links.heirs.contains(end));
            let can_go = |end: &&MachineId| {
                !(has_followed && is_host(end)) && self.can_do_without(&(&lost | &[**end].into()))
            };
            match ends.iter().find(can_go) {
                Some(&end) => lost.insert(end),
                None => return self.halt_for_links(expired),
            };
        }
        self.lose_for_links(&lost, "it cannot connect to other machines, and waiting has not helped");
        let has_gained = |(host, count): &(MachineId, usize)| Some(count) > ranks.get(host);
        let heirs = self.rank_counts().into_iter().filter(has_gained).map(|(host, _)| host);
        self.links.heirs.extend(heirs);
    }

    fn can_do_without(&self, silent: &BTreeSet<MachineId>) -> bool {
        self.keeps_quorum(silent) && self.obstacle(silent).is_none()
    }

    fn lose_for_links(&mut self, lost: &BTreeSet<MachineId>, reason: &str) {
        let links = &mut self.links;
        // The next review may be a moment away, and so does not count.
        links.next_turn = links.reviews + 1 + (BACK_OFF << links.losses.min(u16::BITS));
        links.losses += 1;
        links.shunned.retain(|_, until| self.unix_ms < *until);
        links.shunned.extend(lost.iter().map(|&id| (self.roster.name(id).into(), self.unix_ms + SHUNNED_MS)));
        self.lose(lost, reason);
    }

    fn halt_for_links(&mut self, ends: Ends) {
        let [one, other] = ends.map(|id| self.roster.name(id));
        let others = match self.links.bad.len() - 1 {
            0 => "and the job can do without neither".to_string(),
            more => format!("nor between {more} other pairs. Replacing machines cannot cure that"),
        };
        self.halt(format!(
            "{one} and {other} both run, but no connection between them works, {others}.\n\
             {NOTHING_WRONG} Check the network, and that TCP is open between them, for large packets too."
        ));
    }

    pub(super) fn rank_counts(&self) -> BTreeMap<MachineId, usize> {
        let mut counts = BTreeMap::new();
        self.roster
            .ranks
            .runs()
            .for_each(|(ranks, it)| *counts.entry(it.machine).or_insert(0) += ranks.len());
        counts
    }
}
