//! Two machines that both answer the voters, and cannot carry data between them. One of them has to go.

use super::Ledger;
use super::safety::NOTHING_WRONG;
use regrow_protocol::MachineId;
use regrow_protocol::roster::Urgency;
use std::cmp::Reverse;
use std::collections::BTreeSet;

type Ends = [MachineId; 2];

impl Ledger {
    pub(super) fn is_link_news(&self, ends: Ends, urgency: Urgency) -> bool {
        let is_sound = |id: &MachineId| !self.roster.is_lost(*id) && !self.suspects.contains(id);
        ends.iter().all(is_sound)
            && (!self.bad_links.contains(&ends)
                || self.scapegoat(ends, urgency).is_some()
                || self.is_hopeless(urgency))
    }

    pub(super) fn judge_link(&mut self, ends: Ends, urgency: Urgency) {
        self.bad_links.insert(ends);
        if let Some(lost) = self.scapegoat(ends, urgency) {
            let other = self.roster.name(ends[usize::from(ends[0] == lost)]);
            self.lose(&BTreeSet::from([lost]), &format!("it cannot connect to {other}"));
        } else if self.is_hopeless(urgency) {
            let [one, other] = ends.map(|id| self.roster.name(id));
            self.halt(format!(
                "{one} and {other} both run, but no connection between them works, and the job can do \
                 without neither.\n{NOTHING_WRONG} Check that TCP is open between them, for large packets too."
            ));
        }
    }

    /// The end with more bad links is likely their cause. Between equals, the cheaper one to replace goes.
    fn scapegoat(&self, ends: Ends, urgency: Urgency) -> Option<MachineId> {
        let ranks = |id: MachineId| self.roster.ranks.on(id).count();
        // Replicas have stand-ins, so a link to a machine without ranks seldom matters. And what goes
        // comes back without ranks, behind the same link: it must not be lost again every few seconds.
        let due = if ends.iter().all(|&id| ranks(id) > 0) { Urgency::Overdue } else { Urgency::Expired };
        let can_go = |&id: &MachineId| {
            let silent = self.suspects.iter().copied().chain([id]).collect();
            let holds_quorum = self.voters.machines().any(|voter| voter == id)
                && self.voters.margin(|voter| self.suspects.contains(&voter)) == Some(0);
            urgency >= due && !holds_quorum && self.obstacle(&silent).is_none()
        };
        let bad_links = |id: MachineId| self.bad_links.iter().filter(|ends| ends.contains(&id)).count();
        ends.into_iter().filter(can_go).min_by_key(|&id| (Reverse(bad_links(id)), ranks(id)))
    }

    fn is_hopeless(&self, urgency: Urgency) -> bool {
        urgency == Urgency::Expired && self.suspects.is_empty()
    }
}
