//! Makes one rank's latest checkpoint durable, and keeps it so on the current replica set: whichever k-1 members are lost,
//! the others have a whole copy or enough shares.
//!
//! A copy that a vault has lost is made again from another. The consensus group is told while any is lacking, so that
//! the job never claims more redundancy than it has.

mod placing;
mod pledging;
mod promised;
mod stored;

use super::{Context, Manifest, Peer, World};
use crate::message::{Message, Writer};
use crate::roster::{Proposal, ReplicaSet, Shortage};
use crate::{Basis, CheckpointId, CopyId, Holder, IncarnationId, MachineId, Mark, Rank, Time};
use pledging::Pledging;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use stored::{Attempt, Form, Stage, Stored};

/// How often vaults are asked what they hold, while copies are missing and while they are not.
const URGENTLY: Duration = Duration::from_millis(500);
const ROUTINELY: Duration = Duration::from_secs(5);
/// A daemon answers an inquiry from memory. One that has not after this long is silent, and not merely slow.
const SILENT_AFTER: Duration = Duration::from_millis(250);
/// How long a vault that was slow or failed stays at the back of the queue.
const DISGRACE: Duration = Duration::from_secs(60);
/// The same for one that has lost a copy. It doubles with each that it loses.
const DISGRACE_AFTER_LOSS: Duration = Duration::from_secs(600);

/// Proof that a checkpoint is written and synced so that it outlasts any k-1 machines, and if it is provisional, that its
/// [certificate](crate::durability::Certificate) is saved. Only [`CheckpointReplicator`] can make one.
pub struct DurableCheckpoint(Arc<Manifest>);

impl DurableCheckpoint {
    pub fn taken(&self) -> &[(Rank, Mark)] {
        &self.0.taken
    }

    pub fn receipts(&self) -> u64 {
        self.0.receipts
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct CheckpointReplicator {
    writer: Writer,
    members: Arc<[MachineId]>,
    latest: Option<Stored>,
    /// The durable checkpoint, while the latest is not.
    previous: Option<Stored>,
    promised: Option<Box<Stored>>,
    /// The latest report to the consensus group, and its number.
    reported: (u64, Shortage),
    /// The latest recount that each member has answered, if it has had any.
    recounts: BTreeMap<MachineId, u64>,
    durable: Option<CheckpointId>,
    /// How many of its predecessors' checkpoints became durable.
    inherited: u64,
    inquired: Option<Time>,
    /// When each member was sent the first inquiry that it has not answered.
    unanswered: BTreeMap<MachineId, Time>,
    turn: usize,
    /// How long the deposit took that gave the last checkpoint its last copy. Time lost on silent vaults is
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
    /// Of the latest checkpoint that has leaned on its receivers.
    pledging: Option<Box<Pledging>>,
}

impl CheckpointReplicator {
    pub fn new(incarnation_id: IncarnationId, inherited: u64) -> CheckpointReplicator {
        CheckpointReplicator {
            writer: Writer { incarnation_id, set: 0 },
            members: Arc::new([]),
            latest: None,
            previous: None,
            promised: None,
            reported: Default::default(),
            recounts: BTreeMap::new(),
            durable: None,
            inherited,
            inquired: None,
            unanswered: BTreeMap::new(),
            turn: 0,
            took: None,
            is_urgent: false,
            disgraced: BTreeMap::new(),
            losses: BTreeMap::new(),
            trouble: None,
            pledging: None,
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

    /// The latest checkpoint if it is durable, and where to read it.
    pub fn durable_copy(&self, cx: &Context<impl World>) -> Option<(CheckpointId, Vec<Holder>)> {
        let latest = self.latest.as_ref().filter(|it| it.stage == Stage::Durable && it.redundancy() > 0)?;
        Some((latest.id, latest.sources(cx.config.me, |machine| cx.roster.is_lost(machine))?))
    }

    /// Whether its checkpoint lacks nothing but a certificate.
    pub fn is_stored(&self) -> bool {
        self.latest.as_ref().is_some_and(|latest| latest.stage == Stage::Uncertified)
    }

    pub fn depositing_since(&self) -> Option<Time> {
        if let Stage::Depositing { since } = self.latest.as_ref()?.stage { Some(since) } else { None }
    }

    /// How long the latest deposit took.
    pub fn took(&self) -> Duration {
        self.took.unwrap_or_default()
    }

    fn is_silent(&self, member: &MachineId, now: Time) -> bool {
        self.unanswered.get(member).is_some_and(|&since| now >= since + SILENT_AFTER)
    }

    pub fn is_settled(&self, k: usize) -> bool {
        self.latest.as_ref().is_none_or(|latest| latest.redundancy() >= k) && !self.lacks_certificate(k)
    }

    /// Whether the members of the current set have too little to make more copies from.
    pub fn needs_fresh(&self) -> bool {
        self.latest.as_ref().is_some_and(|latest| {
            latest.stage == Stage::Durable
                && latest.redundancy() == 0
                && latest.answered.len() == self.members.len()
        })
    }

    /// Whether this incarnation has made one durable that its predecessors had not.
    pub fn has_got_further(&self) -> bool {
        self.count() > self.inherited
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
        self.previous = self.latest.replace(Stored::held(id, manifest, &self.members));
    }

    /// Stores a provisional checkpoint again, with all the tails that anybody may need. A sender may be certified on the strength
    /// of the provisional copies, so they stay where they are until this is durable.
    pub fn fall_back(&mut self, needed: Manifest, cx: &mut Context<impl World>) {
        if self.latest.as_mut().and_then(|latest| latest.whole.take()).is_some() {
            self.store_again(Basis::SelfContained, needed.into(), cx);
        }
    }

    fn store_again(&mut self, basis: Basis, manifest: Arc<Manifest>, cx: &mut Context<impl World>) {
        self.promise_latest();
        let Some(latest) = &mut self.latest else { return };
        (latest.id.basis, latest.manifest) = (basis, manifest);
        latest.form = Form::Undecided;
        latest.holders.clear();
        latest.attempts.clear();
        latest.kept_on.clear();
        cx.world.repin(latest.id, &latest.manifest);
        if latest.stage != Stage::Held {
            // The next tick deposits it, to the set that the rank has by then.
            (latest.stage, self.inquired) = (Stage::Depositing { since: cx.now }, None);
        }
    }

    pub fn release(&mut self, cx: &mut Context<impl World>) {
        self.latest.as_mut().expect("a checkpoint is held").stage = Stage::Depositing { since: cx.now };
        self.inquired = None;
        self.tick(cx);
    }

    pub fn move_to(&mut self, set: &ReplicaSet) {
        self.writer.set = set.version;
        self.members = set.members.clone();
        self.pledging.iter_mut().for_each(|pledging| pledging.start_again());
        self.inquired = None;
        self.unanswered.retain(|machine, _| set.members.contains(machine));
        self.losses.retain(|machine, _| set.members.contains(machine));
        self.recounts.retain(|machine, _| set.members.contains(machine));
        for stored in self.latest.iter_mut().chain(&mut self.previous).chain(self.promised.as_deref_mut()) {
            stored.holders.clear();
            stored.answered.clear();
            stored.attempts.retain(|to, _| set.members.contains(&to.machine));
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
        copies: &[CopyId],
        cx: &mut Context<impl World>,
    ) -> Option<DurableCheckpoint> {
        self.unanswered.remove(&from);
        (writer.incarnation_id == self.writer.incarnation_id).then_some(())?;
        let attempts = self.latest.iter().flat_map(|latest| &latest.attempts);
        let asked = attempts.filter(|(to, _)| to.machine == from).map(|(_, attempt)| attempt.at).max();
        // A member of an earlier set gives no new copy, but may have lost one that is still counted on.
        let is_member = writer == self.writer && self.members.contains(&from);
        for stored in self.previous.iter_mut().chain(&mut self.latest).chain(self.promised.as_deref_mut()) {
            let is_heard = is_member || !stored.holders.contains_key(&from);
            if is_heard && stored.note(from, is_member, copies, cx.config.replicas, cx.now) {
                let losses = self.losses.entry(from).or_default();
                self.disgraced.insert(from, cx.now + DISGRACE_AFTER_LOSS * (1 << (*losses).min(12)));
                *losses += 1;
            }
        }
        let latest = self.latest.as_mut()?;
        let Stage::Depositing { since } = latest.stage else { return None };
        if latest.redundancy() < cx.config.replicas {
            return None;
        }
        let unfinished = std::mem::take(&mut latest.attempts).into_keys().map(|to| to.machine);
        for slow in unfinished.filter(|vault| !latest.holders.contains_key(vault)) {
            let until = self.disgraced.entry(slow).or_default();
            *until = (cx.now + DISGRACE).max(*until);
        }
        latest.stage = Stage::Uncertified;
        self.promised.take_if(|promised| promised.id.number <= latest.id.number);
        let took = cx.now - asked.unwrap_or(since);
        (self.took, self.trouble) = (Some(took), None);
        (latest.id.basis == Basis::SelfContained).then(|| self.conclude(cx))
    }

    pub fn handle_failure(
        &mut self,
        copy: CopyId,
        to: MachineId,
        reason: &str,
        cx: &mut Context<impl World>,
    ) {
        let Some(latest) = self.latest.as_mut().filter(|latest| latest.id == copy.checkpoint) else { return };
        let Some(attempt) = latest.attempts.get_mut(&Holder { machine: to, share: copy.share }) else {
            return;
        };
        *attempt = Attempt { at: cx.now, failed: true, since: None };
        if latest.stage != Stage::Durable {
            let since = self.trouble.as_ref().map_or(cx.now, |&(since, _)| since);
            self.trouble = Some((since, format!("{}: {reason}", cx.roster.name(to))));
        }
        self.tick(cx);
    }

    pub fn tick(&mut self, cx: &mut Context<impl World>) {
        let has_any = self.previous.is_some()
            || self.promised.is_some()
            || self.latest.as_ref().is_some_and(|it| it.stage != Stage::Held);
        let recounts = self.members.iter().filter_map(|id| Some((id, cx.roster.recounts.get(id)?)));
        let is_recounting =
            has_any && recounts.clone().any(|(id, recount)| self.recounts.get(id) < Some(recount));
        let answered = recounts.map(|(_, &recount)| recount).max().filter(|_| !is_recounting);
        self.report_shortage(answered.unwrap_or(0).max(self.reported.1.recounted), cx);
        let k = cx.config.replicas;
        let mut latest = self.latest.take_if(|latest| latest.stage != Stage::Held && latest.redundancy() < k);
        if let Some(latest) = latest.as_mut().filter(|latest| latest.form == Form::Undecided) {
            latest.form = self.choose_form(&latest.manifest, cx);
        }
        // That a new set lacks a checkpoint which is about to be superseded is no reason to copy it.
        let previous = self.previous.take_if(|previous| previous.lacking(k) > 0);
        let promised = self.promised.take_if(|promised| promised.lacking(k) > 0);
        let is_short = latest.is_some() || previous.is_some() || promised.is_some();
        let interval = if is_short || is_recounting { URGENTLY } else { ROUTINELY };
        if let Some(mut promised) = promised {
            self.make_copies(&mut promised, cx);
            self.promised = Some(promised);
        }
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
        let all = self.previous.iter().chain(&self.latest).chain(self.promised.as_deref());
        for stored in all.filter(|stored| stored.lacking(k) > 0) {
            shortage.lost_on.extend(stored.lost_on.keys());
            shortage.lacking =
                (shortage.lacking + stored.lacking(k) as u32).min(shortage.lost_on.len() as u32);
            if stored.stage == Stage::Durable && Some(stored.id) == self.durable {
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
        self.members.iter().for_each(|&member| _ = self.unanswered.entry(member).or_insert(cx.now));
        let earlier = self.promised.iter().flat_map(|promised| promised.kept_on.keys());
        for &member in self.members.iter().chain(earlier.filter(|it| !self.members.contains(it))) {
            cx.world.send(
                Peer::Machine(member),
                &Message::Inquire { writer: self.writer, durable: self.durable },
                &[],
            );
        }
    }
}
