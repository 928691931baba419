//! Chooses between whole copies and shares, and which vault gets what.
//!
//! A code has k-1 shares of parity, so it needs all its shares, each on another member. A share that is late or lost
//! goes to a member that has none. If there is no such member, the checkpoint also gets k whole copies, for which any
//! k members will do.

use super::CheckpointReplicator;
use super::stored::{Attempt, Code, Form, Stage, Stored};
use crate::machine::{Context, Manifest, Peer, World};
use crate::message::Message;
use crate::{Copies, CopyId, Holder, MachineId, Share, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// The least time that a vault gets before another is tried as well.
const PATIENCE: Duration = Duration::from_secs(3);
/// A share that is being rebuilt gets this many times as long. No rank waits for it, and whole copies cost far more.
const PATIENCE_WITH_REPAIR: u32 = 3;
/// The rate that is expected of a deposit, in bytes a second, until one has been timed. All of a
/// machine's ranks deposit at once, over one link, and give way to payloads.
const MODEST_RATE: u64 = 4 << 20;
const RETRY: Duration = Duration::from_secs(1);

impl Attempt {
    fn is_fresh(&self, now: Time, patience: Duration) -> bool {
        now < self.at + if self.failed { RETRY } else { patience }
    }
}

impl CheckpointReplicator {
    pub(super) fn choose_form(&self, manifest: &Manifest, cx: &Context<impl World>) -> Form {
        let (k, bytes) = (cx.config.replicas, manifest.bytes());
        let most = cx.config.copies.most_shares(k);
        // A vault is not sent the tails that it has from an earlier checkpoint, but only if both copies are whole.
        let repeated = self.previous.as_ref().map_or(0, |it| manifest.tails_shared_with(&it.manifest));
        if most == 0 || bytes < cx.config.limits.least_coded || repeated > bytes / 4 * 3 {
            return Form::Whole;
        }
        let overloaded = cx.roster.overloaded(&self.members);
        let is_well = |member: &MachineId| {
            !cx.roster.full_stores.contains(member)
                && !overloaded.contains(member)
                && !self.is_silent(member, cx.now)
                && !self.is_disgraced(*member, cx.now)
        };
        let mut vaults = Vec::from_iter(self.members.iter().copied().filter(is_well));
        // Whole copies would cost more than a gray vault does.
        if vaults.iter().filter(|&&vault| !cx.is_shunned(vault)).count() > k {
            vaults.retain(|&vault| !cx.is_shunned(vault));
        }
        // Beyond 2k-1, one more share saves less than a member that can stand in.
        vaults.truncate(vaults.len().saturating_sub(1).max(2 * k - 1).min(most));
        if vaults.len() <= k {
            return Form::Whole;
        }
        let (count, parity) = (vaults.len() as u8, k as u8 - 1);
        let shares = Vec::from_iter((0..count).map(|index| Share { index, data: count - parity, parity }));
        // The rank's own machine gets parity, so that its loss leaves nothing to decode.
        let assigned = BTreeMap::from_iter(vaults.into_iter().rev().zip(shares.iter().copied()));
        Form::Coded(Code { shares, assigned, slowest: Duration::ZERO })
    }

    /// Keeps what is missing under way, to the members that are most likely to finish.
    pub(super) fn make_copies(&mut self, stored: &mut Stored, cx: &mut Context<impl World>) {
        self.disgraced.retain(|_, &mut until| cx.now < until);
        let mut will_shares_do = false;
        if let Form::Coded(mut code) = stored.form.clone()
            && code.shares.len() <= self.members.len()
        {
            will_shares_do = true;
            for &share in &code.shares {
                will_shares_do &= self.place_share(share, &mut code.assigned, stored, cx);
            }
            stored.form = Form::Coded(code);
        }
        if !will_shares_do {
            self.place_whole_copies(stored, cx);
        }
    }

    /// Says whether some member has the share or a whole copy in its place, or is likely to have it soon.
    fn place_share(
        &mut self,
        share: Share,
        assigned: &mut BTreeMap<MachineId, Share>,
        stored: &mut Stored,
        cx: &mut Context<impl World>,
    ) -> bool {
        let (now, patience) = (cx.now, self.patience(stored));
        let whole_on = (cx.config.copies == Copies::WholeAtHome).then_some(cx.config.me);
        let may_take = |member: &&MachineId| assigned.get(member).is_none_or(|&own| own == share);
        let place =
            |&machine: &MachineId| Holder { machine, share: (whole_on != Some(machine)).then_some(share) };
        let places = Vec::from_iter(self.members.iter().filter(may_take).map(place));
        let filled = places.iter().filter(|it| stored.holders.contains_key(&it.machine));
        if let Some(filled) = filled.min_by_key(|it| !assigned.contains_key(&it.machine)) {
            assigned.insert(filled.machine, share);
            return true;
        }

        if !places.iter().any(|to| self.is_awaited(to, stored, now, patience)) {
            // A new set's members have yet to say what they have.
            let is_heard = |member| {
                stored.answered.contains(member)
                    || self.unanswered.get(member).is_none_or(|&since| now < since + PATIENCE)
                        && !self.is_passed_over(member, now)
            };
            let is_free = |to| !stored.attempts.get(to).is_some_and(|it| it.is_fresh(now, patience));
            let candidates = places.iter().filter(|to| is_heard(&to.machine) && is_free(*to));
            let cost = |to: &&Holder| {
                let has_kept_it = stored.kept_on.contains_key(&to.machine);
                (!has_kept_it, self.reluctance(to.machine, stored, cx), !assigned.contains_key(&to.machine))
            };
            if let Some(&to) = candidates.min_by_key(cost) {
                assigned.insert(to.machine, share);
                if !stored.answered.contains(&to.machine) || !self.send(to, stored, cx) {
                    return true;
                }
            }
        }

        // While fewer than k have delivered, it is all of them that are slow, and whole copies would make that worse.
        let are_all_slow = stored.stage != Stage::Durable && stored.holders.len() < cx.config.replicas;
        places.iter().filter(|to| !self.is_passed_over(&to.machine, now)).any(|to| {
            let since = stored.attempts.get(to).and_then(|attempt| attempt.since);
            since.is_some_and(|since| are_all_slow || now < since + patience)
        })
    }

    fn place_whole_copies(&mut self, stored: &mut Stored, cx: &mut Context<impl World>) {
        let (holders, patience) = (stored.whole_holders(), self.patience(stored));
        let mut places = Vec::from_iter(self.members.iter().map(|&machine| Holder { machine, share: None }));
        let under_way = places.iter().filter(|to| self.is_awaited(to, stored, cx.now, patience)).count();
        // Only one is put together from shares. The others are copied from that.
        let is_rebuilt = stored.stage == Stage::Durable && holders.is_empty();
        let missing = if is_rebuilt { 1 } else { cx.config.replicas.saturating_sub(holders.len()) };
        places.retain(|to| {
            stored.answered.contains(&to.machine)
                && !holders.contains(&to.machine)
                && !stored.attempts.get(to).is_some_and(|it| it.is_fresh(cx.now, patience))
        });
        places.sort_by_key(|to| self.reluctance(to.machine, stored, cx));
        for to in places.into_iter().take(missing.saturating_sub(under_way)) {
            self.send(to, stored, cx);
        }
    }

    /// Says whether there was anything to make the copy from.
    fn send(&mut self, to: Holder, stored: &mut Stored, cx: &mut Context<impl World>) -> bool {
        let (copy, holders) = (CopyId { checkpoint: stored.id, share: to.share }, stored.whole_holders());
        if stored.stage != Stage::Durable {
            cx.world.deposit(copy, to.machine);
        } else if let Some(&machine) = holders.iter().cycle().nth(self.turn) {
            // Taking turns gets past a holder that is slow, and spreads the reading.
            self.turn = (self.turn + 1) % holders.len();
            if to.share.is_some() {
                cx.world.rebuild(copy, &[Holder { machine, share: None }], to.machine);
            } else {
                let forward = Message::Forward { checkpoint: stored.id, to: to.machine };
                cx.world.send(Peer::Machine(machine), &forward, &[]);
            }
        } else if let Some(sources) = stored.sources(cx.config.me, |machine| cx.roster.is_lost(machine)) {
            cx.world.rebuild(copy, &sources, to.machine);
        } else {
            return false;
        }
        let first = matches!(stored.form, Form::Coded(_)).then_some(cx.now);
        let since = stored.attempts.get(&to).map_or(first, |earlier| earlier.since);
        stored.attempts.insert(to, Attempt { at: cx.now, failed: false, since });
        true
    }

    /// How long the deposit that is under way may take, if none has been timed.
    pub fn longest_first_deposit(&self) -> Duration {
        let untimed = self.latest().filter(|_| self.took.is_none());
        untimed.map_or(Duration::ZERO, |(_, manifest)| Duration::from_secs(manifest.bytes() / MODEST_RATE))
    }

    fn patience(&self, stored: &Stored) -> Duration {
        let untimed = Duration::from_secs(stored.manifest.bytes() / MODEST_RATE);
        let Form::Coded(code) = &stored.form else {
            return PATIENCE + self.took.map_or(untimed, |took| took * 2);
        };
        let is_timed = self.took.is_some() || stored.holders.len() * 2 > code.shares.len();
        let expected = if is_timed { self.took().max(code.slowest) * 2 } else { untimed };
        match stored.stage {
            Stage::Durable => (PATIENCE + expected) * PATIENCE_WITH_REPAIR,
            // Until one vault has delivered, all are slower than last time, and a stand-in would only add to their work.
            _ if stored.holders.is_empty() => PATIENCE + expected.max(untimed),
            _ => PATIENCE + expected,
        }
    }

    fn is_awaited(&self, to: &Holder, stored: &Stored, now: Time, patience: Duration) -> bool {
        stored.attempts.get(to).is_some_and(|attempt| !attempt.failed && attempt.is_fresh(now, patience))
            && !self.is_passed_over(&to.machine, now)
    }

    pub fn is_disgraced(&self, member: MachineId, now: Time) -> bool {
        self.disgraced.get(&member).is_some_and(|&until| now < until)
    }

    fn is_passed_over(&self, member: &MachineId, now: Time) -> bool {
        self.is_urgent && self.is_silent(member, now)
    }

    /// The member with the least is tried first.
    fn reluctance<W: World>(&self, member: MachineId, stored: &Stored, cx: &Context<W>) -> impl Ord + use<W> {
        (
            self.is_passed_over(&member, cx.now),
            stored.last_asked(member),
            cx.roster.full_stores.contains(&member),
            cx.is_shunned(member),
            self.disgraced.get(&member).copied(),
        )
    }
}
