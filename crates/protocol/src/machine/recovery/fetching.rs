//! Chooses the checkpoint that a restarted rank begins from, and the vaults that it is read from.

use super::{Answer, PASSED_OVER, RETRY, Recovery};
use crate::durability::may_start_from;
use crate::machine::{CONNECTION_FAILED, Context, Manifest, Task, World};
use crate::{CheckpointId, Holder, MachineId, Share, Time, redundancy};
use std::collections::BTreeSet;
use std::time::Duration;

/// How long a fetch runs before another holder is asked as well.
const FETCH_PATIENCE: Duration = Duration::from_secs(10);
/// How long a fetch of shares waits for the last answers. With every share to choose from, it decodes less, and gets past a slow vault.
const LAST_ANSWERS: Duration = Duration::from_millis(25);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Fetch {
    pub id: CheckpointId,
    from: Vec<Holder>,
    since: Time,
}

impl Fetch {
    pub fn asks(&self, machine: MachineId) -> bool {
        self.from.iter().any(|holder| holder.machine == machine)
    }

    pub fn asks_lost(&self, cx: &Context<impl World>) -> bool {
        self.from.iter().any(|holder| cx.roster.is_lost(holder.machine))
    }
}

impl Answer {
    fn copies_of(&self, id: CheckpointId) -> impl Iterator<Item = Option<Share>> {
        self.copies.iter().filter(move |copy| copy.checkpoint == id).map(|copy| copy.share)
    }
}

impl Recovery {
    /// Says whether this is the checkpoint to start from.
    pub fn handle_fetched(&mut self, id: CheckpointId, manifest: &Manifest) -> bool {
        if let Some(early) = &mut self.early {
            return early.handle_fetched(id, manifest);
        }
        let wanted = self.checkpoint.is_none() && self.fetching.iter().any(|fetch| fetch.id == id);
        if wanted {
            self.checkpoint = Some(Some((id, manifest.clone())));
            self.failed.clear();
            self.troubled = None;
        }
        wanted
    }

    pub fn handle_fetch_failure(&mut self, id: CheckpointId, from: MachineId, reason: &str, now: Time) {
        self.early.iter_mut().for_each(|early| early.handle_fetch_failure(id, from, reason, now));
        let ended = self.fetching.iter().position(|fetch| fetch.id == id && fetch.asks(from));
        if let Some(ended) = ended.filter(|_| self.checkpoint.is_none()) {
            let holder = self.fetching.remove(ended).from.into_iter().find(|holder| holder.machine == from);
            self.unread.extend(holder.map(|holder| (holder, now)));
            self.fail(from, reason, now);
        }
    }

    pub(super) fn fetch(&mut self, cx: &mut Context<impl World>) {
        self.fetching.retain(|fetch| !fetch.asks_lost(cx));
        if self.fetching.iter().any(|fetch| cx.now < fetch.since + FETCH_PATIENCE) {
            return;
        }
        let choice = self.choose_checkpoint(PASSED_OVER, cx).or_else(|| self.choose_checkpoint(RETRY, cx));
        if choice.as_ref().is_some_and(|chosen| self.take_over(chosen.as_ref().map(|(id, _)| *id), cx)) {
            return;
        }
        match choice {
            None => {}
            Some(None) if self.must_jump(cx) => {}
            Some(None) if cx.roster.archives.is_resumed => {
                (self.is_loading, self.troubled) = (true, None);
                self.fetching.clear();
                cx.world.archive(Task::Load(self.incarnation_id));
            }
            Some(None) => self.checkpoint = Some(None),
            Some(Some((id, mut holders))) => {
                // Fetches that fail slowly overlap, so there would never be a moment at which to give up.
                holders.retain(|it| {
                    !self.failed.get(&it.machine).is_some_and(|&(at, _)| self.is_overdue(at, cx))
                });
                self.begin_fetch(id, holders, cx);
            }
        }
    }

    pub(super) fn fetch_early(&mut self, cx: &mut Context<impl World>) {
        if self.fetching.is_empty()
            && let Some(Some((id, holders))) = self.choose_checkpoint(PASSED_OVER, cx)
        {
            self.begin_fetch(id, holders, cx);
        }
    }

    fn begin_fetch(&mut self, id: CheckpointId, holders: Vec<Holder>, cx: &mut Context<impl World>) {
        if let Some(from) = self.choose_sources(holders, cx)
            && (from[0].share.is_none() || !self.expects_answers(cx))
        {
            cx.world.fetch(id, &from);
            self.fetching.push(Fetch { id, from, since: cx.now });
        }
    }

    /// A holder that others reach and this machine does not, if the rest have too little.
    pub(super) fn needed_behind_bad_link(&self, cx: &Context<impl World>) -> Option<MachineId> {
        let is_cut_off = |id: &MachineId| self.failed.contains_key(id) && !cx.world.is_direct(*id);
        self.failed.keys().find(|id| self.checkpoint.is_none() && is_cut_off(id))?;
        let (_, holders) = self.choose_checkpoint(Duration::ZERO, cx)??;
        let (cut_off, rest): (Vec<_>, Vec<_>) = holders.into_iter().partition(|it| is_cut_off(&it.machine));
        cut_off.first().filter(|_| !are_enough(&rest)).map(|it| it.machine)
    }

    /// Whether the checkpoint could be read, but for connections that have failed. Messages may still pass on such a link.
    pub(super) fn lacks_only_connections(&self, cx: &Context<impl World>) -> bool {
        let Some(Some((_, holders))) = self.choose_checkpoint(Duration::ZERO, cx) else { return false };
        let failure = |holder: &Holder| self.failed.get(&holder.machine).map(|(_, why)| why);
        let may_deliver = |it: &&Holder| failure(it).is_none_or(|why| why.starts_with(CONNECTION_FAILED));
        self.checkpoint.is_none() && are_enough(holders.iter().filter(may_deliver))
    }

    fn expects_answers(&self, cx: &Context<impl World>) -> bool {
        let mut members = self.sets.iter().flat_map(|set| set.members.iter());
        self.began.is_some_and(|began| cx.now < began + LAST_ANSWERS)
            && members.any(|member| !self.answers.contains_key(member) && !cx.roster.is_lost(*member))
    }

    /// The greatest checkpoint that can be read, and who has it. `None` while a greater one might have become durable.
    fn choose_checkpoint(
        &self,
        passed_over: Duration,
        cx: &Context<impl World>,
    ) -> Option<Option<(CheckpointId, Vec<Holder>)>> {
        let k = cx.config.replicas;
        if !self.sets.iter().all(|set| set.is_readable(k, |member| self.answers.contains_key(&member))) {
            return None;
        }
        let claimed = self.answers.values().flat_map(|answer| &answer.copies).map(|copy| copy.checkpoint);
        let jump = cx.roster.repairs.jump_of(self.incarnation_id.rank);
        let claimed = claimed.filter(|&id| may_start_from(id, self.pledge(), jump));
        for id in BTreeSet::from_iter(claimed).into_iter().rev() {
            let holders = self.holders(id, passed_over, cx);
            if are_enough(&holders) {
                return Some(Some((id, holders)));
            }
            // A member that has not answered may have had a whole copy.
            let may_have = |&member: &MachineId| match self.answers.get(&member) {
                Some(answer) => answer.copies_of(id).min(),
                None => Some(None),
            };
            if self.sets.iter().any(|set| redundancy(set.members.iter().filter_map(may_have)) >= k) {
                return None;
            }
        }
        Some(None)
    }

    fn holders(&self, id: CheckpointId, passed_over: Duration, cx: &Context<impl World>) -> Vec<Holder> {
        let usable = self.answers.iter().filter(|&(&member, _)| self.is_usable(member, passed_over, cx));
        Vec::from_iter(
            usable.flat_map(|(&machine, answer)| {
                answer.copies_of(id).map(move |share| Holder { machine, share })
            }),
        )
    }

    /// The best stored revision of the pledged checkpoint, if that is later than the one of this number.
    pub(super) fn promised(
        &self,
        number: u64,
        cx: &Context<impl World>,
    ) -> Option<(CheckpointId, Vec<Holder>)> {
        let pledge = self.pledge().filter(|pledge| pledge.number > number)?;
        let claimed = self.answers.values().flat_map(|answer| &answer.copies).map(|copy| copy.checkpoint);
        let revisions = BTreeSet::from_iter(claimed.filter(|id| id.number == pledge.number));
        let revisions = revisions.into_iter().map(|id| (id, self.holders(id, Duration::ZERO, cx)));
        revisions
            .filter(|(_, holders)| are_enough(holders))
            .max_by_key(|(_, holders)| redundancy(holders.iter().map(|it| it.share)))
    }

    pub(super) fn has_nothing_to_jump_to(&self, cx: &Context<impl World>) -> bool {
        self.must_jump(cx)
            && self.checkpoint.is_none()
            && self.choose_checkpoint(Duration::ZERO, cx) == Some(None)
    }

    fn must_jump(&self, cx: &Context<impl World>) -> bool {
        cx.roster.repairs.jump_of(self.incarnation_id.rank) > 0
    }

    /// One whole copy or all the shares, if that asks anybody who is not being asked already.
    fn choose_sources(&self, holders: Vec<Holder>, cx: &Context<impl World>) -> Option<Vec<Holder>> {
        let (mut shares, whole): (Vec<_>, Vec<_>) = holders.into_iter().partition(|it| it.share.is_some());
        let is_sound = |holder: &&Holder| !self.failed.contains_key(&holder.machine);
        shares.sort_by_key(|it| (!is_sound(&it), it.machine != cx.config.me, it.share));
        let whole = self.in_turn(whole.iter().map(|holder| holder.machine).collect(), cx);
        let choices = whole.into_iter().map(|machine| vec![Holder { machine, share: None }]).chain([shares]);
        let is_new = |holder: &Holder| !self.fetching.iter().any(|fetch| fetch.asks(holder.machine));
        choices.filter(|from| are_enough(from) && from.iter().any(is_new)).min_by_key(|from| {
            let last_failure = from.iter().filter_map(|holder| self.unread.get(holder)).max();
            (!are_enough(from.iter().filter(is_sound))).then_some(last_failure)
        })
    }
}

fn are_enough<'a>(holders: impl IntoIterator<Item = &'a Holder>) -> bool {
    redundancy(holders.into_iter().map(|holder| holder.share)) > 0
}
