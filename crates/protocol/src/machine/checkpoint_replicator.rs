//! Makes one rank's latest checkpoint durable, and keeps it on k vaults of the current replica set.
//!
//! A copy that a vault has lost is made again from another. The consensus group is told while any is lacking, so that
//! the job never claims more redundancy than it has.

use super::{Context, Manifest, Peer, World};
use crate::message::{Message, Writer};
use crate::roster::{Proposal, ReplicaSet, Shortage};
use crate::{Basis, CheckpointId, IncarnationId, MachineId, Mark, Rank, Round, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// How often vaults are asked what they hold, while copies are missing and while they are not.
const URGENTLY: Duration = Duration::from_millis(500);
const ROUTINELY: Duration = Duration::from_secs(5);
/// The least time that a vault gets before another is tried as well.
const PATIENCE: Duration = Duration::from_secs(3);
/// A daemon answers an inquiry from memory. One that has not after this long is silent, and not merely slow.
const SILENT_AFTER: Duration = Duration::from_millis(250);
/// The rate that is expected of a deposit, in bytes a second, until one has been timed. All of a
/// machine's ranks deposit at once, over one link, and give way to payloads.
const MODEST_RATE: u64 = 4 << 20;
const RETRY: Duration = Duration::from_secs(1);
/// How long a vault that was slow or failed stays at the back of the queue.
const DISGRACE: Duration = Duration::from_secs(60);
/// The same for one that has lost a copy. It doubles with each that it loses.
const DISGRACE_AFTER_LOSS: Duration = Duration::from_secs(600);

/// Proof that a checkpoint is written and synced on k machines, and that its round is committed if it
/// is provisional. Only [`CheckpointReplicator`] can make one.
pub struct DurableCheckpoint(Arc<Manifest>);

impl DurableCheckpoint {
    pub fn taken(&self) -> &[(Rank, Mark)] {
        &self.0.taken
    }

    pub fn receipts(&self) -> u64 {
        self.0.receipts
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stage {
    /// It depends on receipts that are not saved, so it may not leave this machine.
    Held,
    Depositing {
        since: Time,
    },
    /// It is provisional, and on k vaults.
    Uncommitted {
        since: Time,
    },
    Durable,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Attempt {
    at: Time,
    failed: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Stored {
    id: CheckpointId,
    manifest: Arc<Manifest>,
    /// The same capture with its whole tails, while it is provisional.
    whole: Option<Arc<Manifest>>,
    /// It has been provisional, and is now stored with its whole tails.
    has_fallen_back: bool,
    stage: Stage,
    /// The members of the current set that have it.
    holders: BTreeSet<MachineId>,
    /// The members of the current set that have said whether they have it.
    answered: BTreeSet<MachineId>,
    attempts: BTreeMap<MachineId, Attempt>,
    /// The vaults of any set that had it when they last spoke, and those that have lost it, since it last had k holders.
    kept_on: BTreeSet<MachineId>,
    lost_on: BTreeSet<MachineId>,
}

impl Stored {
    /// Notes what a vault has said, and says whether it is news of a loss.
    fn note(&mut self, vault: MachineId, is_member: bool, checkpoints: &[CheckpointId], k: usize) -> bool {
        self.answered.extend(is_member.then_some(vault));
        if !checkpoints.contains(&self.id) {
            self.holders.remove(&vault);
            return self.kept_on.remove(&vault) && self.lost_on.insert(vault);
        }
        if is_member {
            self.holders.insert(vault);
            self.attempts.remove(&vault);
            self.kept_on.insert(vault);
            self.lost_on.remove(&vault);
        }
        if self.holders.len() >= k {
            self.kept_on.clone_from(&self.holders);
            self.lost_on.clear();
        }
        false
    }

    /// A lost copy counts even if the checkpoint is not durable yet. Its vault still owns up to it, so a recovery
    /// that has to start from the one before cannot count that vault's answer.
    fn lacking(&self, k: usize) -> usize {
        self.lost_on.len().min(k.saturating_sub(self.kept_on.len()))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct CheckpointReplicator {
    writer: Writer,
    members: Arc<[MachineId]>,
    latest: Option<Stored>,
    /// The durable checkpoint, while the latest is not.
    previous: Option<Stored>,
    /// The latest report to the consensus group, and its number.
    reported: (u64, Shortage),
    /// The latest recount that each member has answered, if it has had any.
    recounts: BTreeMap<MachineId, u64>,
    durable: Option<CheckpointId>,
    /// How many of its predecessors' checkpoints became durable.
    inherited: u64,
    /// The number of the latest checkpoint that has been on k vaults, in either form.
    stored: u64,
    inquired: Option<Time>,
    /// When each member was sent the first inquiry that it has not answered.
    unanswered: BTreeMap<MachineId, Time>,
    turn: usize,
    /// How long the deposit took that gave the last checkpoint its k-th copy. Time lost on silent vaults is
    /// left out, or each wait for one would lengthen the next.
    took: Option<Duration>,
    /// A sender is stopped for want of this checkpoint, so a silent vault is not waited for.
    pub is_urgent: bool,
    /// Until when.
    disgraced: BTreeMap<MachineId, Time>,
    /// How many copies each member has lost.
    losses: BTreeMap<MachineId, u32>,
    /// When a deposit first failed, and why the last did, since a checkpoint last became durable.
    trouble: Option<(Time, String)>,
}

impl CheckpointReplicator {
    pub fn new(incarnation_id: IncarnationId, inherited: u64) -> CheckpointReplicator {
        CheckpointReplicator {
            writer: Writer { incarnation_id, set: 0 },
            members: Arc::new([]),
            latest: None,
            previous: None,
            reported: Default::default(),
            recounts: BTreeMap::new(),
            durable: None,
            inherited,
            stored: 0,
            inquired: None,
            unanswered: BTreeMap::new(),
            turn: 0,
            took: None,
            is_urgent: false,
            disgraced: BTreeMap::new(),
            losses: BTreeMap::new(),
            trouble: None,
        }
    }

    pub fn latest(&self) -> Option<(CheckpointId, &Manifest)> {
        self.latest.as_ref().map(|latest| (latest.id, &*latest.manifest))
    }

    /// What would be stored if the provisional checkpoint fell back.
    pub fn whole(&self) -> Option<&Manifest> {
        self.latest.as_ref()?.whole.as_deref()
    }

    /// How many of the rank's checkpoints have become durable.
    pub fn count(&self) -> u64 {
        self.durable.map_or(self.inherited, |id| id.number)
    }

    /// Whether a checkpoint is pinned, so that no other can be taken.
    pub fn is_busy(&self) -> bool {
        self.latest.as_ref().is_some_and(|latest| latest.stage != Stage::Durable)
    }

    /// The latest checkpoint if it is durable, and a vault that has it: that of `near` if possible.
    pub fn durable_copy(&self, near: MachineId) -> Option<(CheckpointId, MachineId)> {
        let latest = self.latest.as_ref().filter(|latest| latest.stage == Stage::Durable)?;
        Some((latest.id, *latest.holders.get(&near).or(latest.holders.first())?))
    }

    pub fn has_stored(&self, number: u64) -> bool {
        self.stored >= number
    }

    /// Since when its checkpoint has lacked nothing but the commit.
    pub fn uncommitted_since(&self) -> Option<Time> {
        if let Stage::Uncommitted { since } = self.latest.as_ref()?.stage { Some(since) } else { None }
    }

    /// Whether vaults may hold a provisional checkpoint that no durable one has superseded yet.
    pub fn is_falling_back(&self) -> bool {
        self.is_busy() && self.latest.as_ref().is_some_and(|latest| latest.has_fallen_back)
    }

    /// How long the latest deposit took.
    pub fn took(&self) -> Duration {
        self.took.unwrap_or_default()
    }

    pub fn has_silent_member(&self, now: Time) -> bool {
        self.members.iter().any(|member| self.is_silent(member, now))
    }

    fn is_silent(&self, member: &MachineId, now: Time) -> bool {
        self.unanswered.get(member).is_some_and(|&since| now >= since + SILENT_AFTER)
    }

    pub fn is_settled(&self, k: usize) -> bool {
        self.latest.as_ref().is_none_or(|latest| latest.holders.len() >= k)
    }

    /// Whether no member of the current set has a copy to make others from.
    pub fn needs_fresh(&self) -> bool {
        self.latest.as_ref().is_some_and(|latest| {
            latest.stage == Stage::Durable
                && latest.holders.is_empty()
                && latest.answered.len() == self.members.len()
        })
    }

    /// Why checkpoints have been failing for longer than `patience`, if they have.
    pub fn hopeless(&self, now: Time, patience: Duration) -> Option<&str> {
        self.trouble.as_ref().filter(|(since, _)| now >= *since + patience).map(|(_, reason)| reason.as_str())
    }

    /// The id for a checkpoint that is about to be pinned.
    pub fn next_id(&self) -> CheckpointId {
        let IncarnationId { rank, incarnation } = self.writer.incarnation_id;
        CheckpointId {
            rank,
            incarnation,
            number: self.latest.as_ref().map_or(0, |latest| latest.id.number) + 1,
            basis: Basis::SelfContained,
        }
    }

    /// Takes charge of a pinned checkpoint. It stays here until `release`.
    pub fn hold(&mut self, id: CheckpointId, manifest: Manifest) {
        assert!(!self.is_busy(), "two checkpoints at once");
        self.previous = self.latest.replace(Stored {
            id,
            manifest: Arc::new(manifest),
            whole: None,
            has_fallen_back: false,
            stage: Stage::Held,
            holders: BTreeSet::new(),
            answered: self.members.iter().copied().collect(),
            attempts: BTreeMap::new(),
            kept_on: BTreeSet::new(),
            lost_on: BTreeSet::new(),
        });
    }

    /// Makes the checkpoint that is held a provisional one, with the tails of `short`.
    pub fn shorten(&mut self, round: Round, short: Manifest, cx: &mut Context<impl World>) {
        let latest = self.latest.as_mut().filter(|latest| latest.stage == Stage::Held).expect("one is held");
        latest.id.basis = Basis::Provisional(round);
        latest.whole = Some(std::mem::replace(&mut latest.manifest, Arc::new(short)));
        cx.world.repin(latest.id, &latest.manifest);
    }

    /// Stores a provisional checkpoint again with its whole tails. Its round may still be committed,
    /// so the provisional copies stay where they are until this is durable.
    pub fn fall_back(&mut self, cx: &mut Context<impl World>) {
        let Some(latest) = &mut self.latest else { return };
        let Some(whole) = latest.whole.take() else { return };
        (latest.id.basis, latest.manifest, latest.has_fallen_back) = (Basis::SelfContained, whole, true);
        latest.holders.clear();
        latest.attempts.clear();
        latest.kept_on.clear();
        cx.world.repin(latest.id, &latest.manifest);
        if latest.stage != Stage::Held {
            // The next tick deposits it, to the set that the rank has by then.
            (latest.stage, self.inquired) = (Stage::Depositing { since: cx.now }, None);
        }
    }

    /// The round has ended. A checkpoint that waited for that is now durable, or falls back.
    pub fn end_round(&mut self, cx: &mut Context<impl World>) -> Option<DurableCheckpoint> {
        let latest = self.latest.as_ref()?;
        if latest.id.basis == Basis::Provisional(cx.roster.committed) && self.uncommitted_since().is_some() {
            return Some(self.conclude(cx));
        }
        self.fall_back(cx);
        None
    }

    pub fn release(&mut self, cx: &mut Context<impl World>) {
        self.latest.as_mut().expect("a checkpoint is held").stage = Stage::Depositing { since: cx.now };
        self.inquired = None;
        self.tick(cx);
    }

    pub fn move_to(&mut self, set: &ReplicaSet) {
        self.writer.set = set.version;
        self.members = set.members.clone();
        self.inquired = None;
        self.unanswered.retain(|machine, _| set.members.contains(machine));
        self.losses.retain(|machine, _| set.members.contains(machine));
        self.recounts.retain(|machine, _| set.members.contains(machine));
        for stored in self.latest.iter_mut().chain(&mut self.previous) {
            stored.holders.clear();
            stored.answered.clear();
            stored.attempts.retain(|machine, _| set.members.contains(machine));
        }
    }

    /// Goes with [`CheckpointReplicator::handle_holding`], for the same message.
    pub fn note_recount(&mut self, from: MachineId, writer: Writer, recount: u64) {
        if writer == self.writer && recount > self.recounts.get(&from).copied().unwrap_or(0) {
            self.recounts.insert(from, recount);
        }
    }

    pub fn handle_holding(
        &mut self,
        from: MachineId,
        writer: Writer,
        checkpoints: &[CheckpointId],
        cx: &mut Context<impl World>,
    ) -> Option<DurableCheckpoint> {
        self.unanswered.remove(&from);
        let latest = self.latest.as_mut().filter(|_| writer.incarnation_id == self.writer.incarnation_id)?;
        let attempt = latest.attempts.get(&from).copied();
        // A member of an earlier set gives no new copy, but may have lost one that is still counted on.
        let is_member = writer == self.writer && self.members.contains(&from);
        for stored in self.previous.iter_mut().chain([&mut *latest]) {
            let is_heard = is_member || !stored.holders.contains(&from);
            if is_heard && stored.note(from, is_member, checkpoints, cx.config.replicas) {
                let losses = self.losses.entry(from).or_default();
                self.disgraced.insert(from, cx.now + DISGRACE_AFTER_LOSS * (1 << (*losses).min(12)));
                *losses += 1;
            }
        }
        let Stage::Depositing { since } = latest.stage else { return None };
        if latest.holders.len() < cx.config.replicas {
            return None;
        }
        for slow in std::mem::take(&mut latest.attempts).into_keys() {
            let until = self.disgraced.entry(slow).or_default();
            *until = (cx.now + DISGRACE).max(*until);
        }
        latest.stage = Stage::Uncommitted { since: cx.now };
        let took = cx.now - attempt.map_or(since, |attempt| attempt.at);
        (self.stored, self.took, self.trouble) = (latest.id.number, Some(took), None);
        (latest.id.basis == Basis::SelfContained).then(|| self.conclude(cx))
    }

    pub fn handle_failure(
        &mut self,
        id: CheckpointId,
        to: MachineId,
        reason: &str,
        cx: &mut Context<impl World>,
    ) {
        let Some(latest) = self.latest.as_mut().filter(|latest| latest.id == id) else { return };
        let Some(attempt) = latest.attempts.get_mut(&to) else { return };
        *attempt = Attempt { at: cx.now, failed: true };
        if latest.stage != Stage::Durable {
            let since = self.trouble.as_ref().map_or(cx.now, |&(since, _)| since);
            self.trouble = Some((since, format!("{}: {reason}", cx.roster.name(to))));
        }
        self.tick(cx);
    }

    pub fn tick(&mut self, cx: &mut Context<impl World>) {
        let has_any =
            self.previous.is_some() || self.latest.as_ref().is_some_and(|it| it.stage != Stage::Held);
        let recounts = self.members.iter().filter_map(|id| Some((id, cx.roster.recounts.get(id)?)));
        let is_recounting =
            has_any && recounts.clone().any(|(id, recount)| self.recounts.get(id) < Some(recount));
        let answered = recounts.map(|(_, &recount)| recount).max().filter(|_| !is_recounting);
        self.report_shortage(answered.unwrap_or(0).max(self.reported.1.recounted), cx);
        let k = cx.config.replicas;
        let latest = self.latest.take_if(|latest| latest.stage != Stage::Held && latest.holders.len() < k);
        // That a new set lacks a checkpoint which is about to be superseded is no reason to copy it.
        let previous = self.previous.take_if(|previous| previous.lacking(k) > 0);
        let is_short = latest.is_some() || previous.is_some();
        let interval = if is_short || is_recounting { URGENTLY } else { ROUTINELY };
        if has_any && self.inquired.is_none_or(|inquired| cx.now >= inquired + interval) {
            self.inquire(cx);
        }
        if let Some(mut latest) = latest {
            self.make_copies(&mut latest, cx);
            self.latest = Some(latest);
        }
        if let Some(mut previous) = previous {
            self.make_copies(&mut previous, cx);
            self.previous = Some(previous);
        }
    }

    fn report_shortage(&mut self, recounted: u64, cx: &mut Context<impl World>) {
        let (k, mut shortage) = (cx.config.replicas, Shortage { recounted, ..Shortage::default() });
        for stored in self.previous.iter().chain(&self.latest).filter(|stored| stored.lacking(k) > 0) {
            shortage.lost_on.extend(&stored.lost_on);
            shortage.lacking =
                (shortage.lacking + stored.lacking(k) as u32).min(shortage.lost_on.len() as u32);
            if stored.stage == Stage::Durable {
                shortage.kept_on.clone_from(&stored.kept_on);
            }
        }
        if shortage != self.reported.1 {
            self.reported = (self.reported.0 + 1, shortage.clone());
            cx.world.propose(Proposal::Copies {
                incarnation_id: self.writer.incarnation_id,
                report: self.reported.0,
                shortage,
            });
        }
    }

    fn conclude(&mut self, cx: &mut Context<impl World>) -> DurableCheckpoint {
        let latest = self.latest.as_mut().expect("a checkpoint has been stored");
        // Copies that were being replaced are abandoned with the pin.
        latest.attempts.clear();
        (latest.stage, latest.whole) = (Stage::Durable, None);
        (self.durable, self.previous, self.trouble) = (Some(latest.id), None, None);
        let proof = DurableCheckpoint(latest.manifest.clone());
        cx.world.unpin(latest.id.rank);
        self.inquire(cx);
        proof
    }

    fn inquire(&mut self, cx: &mut Context<impl World>) {
        self.inquired = Some(cx.now);
        for &member in self.members.iter() {
            self.unanswered.entry(member).or_insert(cx.now);
            cx.world.send(
                Peer::Machine(member),
                &Message::Inquire { writer: self.writer, durable: self.durable },
                &[],
            );
        }
    }

    /// Keeps the missing copies under way, to the members that are most likely to finish.
    fn make_copies(&mut self, stored: &mut Stored, cx: &mut Context<impl World>) {
        let missing = cx.config.replicas.saturating_sub(stored.holders.len());
        let untimed = Duration::from_secs(stored.manifest.bytes() / MODEST_RATE);
        let patience = PATIENCE + self.took.map_or(untimed, |took| took * 2);
        let is_fresh =
            |attempt: &Attempt| cx.now < attempt.at + if attempt.failed { RETRY } else { patience };
        self.disgraced.retain(|_, &mut until| cx.now < until);
        let is_passed_over = |member: &MachineId| self.is_urgent && self.is_silent(member, cx.now);
        let is_awaited =
            |&(to, attempt): &(_, &Attempt)| !attempt.failed && is_fresh(attempt) && !is_passed_over(to);
        let under_way = stored.attempts.iter().filter(is_awaited).count();

        let mut candidates: Vec<MachineId> = self.members.to_vec();
        candidates.retain(|member| {
            stored.answered.contains(member)
                && !stored.holders.contains(member)
                && !stored.attempts.get(member).is_some_and(is_fresh)
        });
        candidates.sort_by_key(|member| {
            (
                is_passed_over(member),
                stored.attempts.get(member).map(|a| a.at),
                cx.roster.full_stores.contains(member),
                self.disgraced.get(member).copied(),
            )
        });
        for to in candidates.into_iter().take(missing.saturating_sub(under_way)) {
            if stored.stage == Stage::Durable {
                // Taking turns gets past a holder that is slow, and spreads the reading.
                let Some(&holder) = stored.holders.iter().cycle().nth(self.turn) else { return };
                self.turn = (self.turn + 1) % stored.holders.len();
                cx.world.send(Peer::Machine(holder), &Message::Forward { checkpoint: stored.id, to }, &[]);
            } else {
                cx.world.deposit(stored.id, to);
            }
            stored.attempts.insert(to, Attempt { at: cx.now, failed: false });
        }
    }
}
