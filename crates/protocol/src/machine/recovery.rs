//! Finds what a restarted rank's predecessors left: seal, fetch the checkpoint, read the receipts, and append those
//! that were only carried, which a [gather](super::gathers) brings.
//!
//! Any k members of a replica set may have acknowledged something. So recovery needs answers from
//! all but k-1 members of every set, and takes the greatest that any of them has. A member that
//! cannot deliver what it claimed counts as one that never answered. The same members have enough shares of any checkpoint
//! that was durable, so one of which they have too few is passed over.
//!
//! A provisional checkpoint counts only if a member has its certificate, or if the rank has to [jump](crate::durability) to it.

mod early;
mod fetching;

pub use early::EarlyFetches;

use super::gathers::Gathers;
use super::standstill::{self, Need, Standstill};
use super::tree::may_have_cold_paths;
use super::{Context, Manifest, Peer, World};
use crate::durability::Pledge;
use crate::message::{Message, ReceiptLog, Want};
use crate::receipt::Receipt;
use crate::roster::ReplicaSet;
use crate::{Basis, CheckpointId, CopyId, Holder, Incarnation, IncarnationId, MachineId, ORIGIN, Time};
use fetching::Fetch;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const RETRY: Duration = Duration::from_millis(200);
/// How long a logger may leave a read unanswered.
const READ_PATIENCE: Duration = Duration::from_secs(1);
/// How long a member that let us down is passed over, if another can stand in for it.
const PASSED_OVER: Duration = Duration::from_secs(3);

/// All that the new incarnation starts from.
pub struct Inheritance {
    pub checkpoint: Option<(CheckpointId, Manifest)>,
    /// How many checkpoints are known to have become durable. The one above may not have.
    pub durable: u64,
    pub base: u64,
    /// The receipts from `base`, which is at or before the checkpoint.
    pub receipts: Vec<u8>,
    /// A list of the stretches that those may depend on, and that may be unsafe.
    pub legacy: Vec<u8>,
    /// No predecessor has been granted a lease that began later.
    pub sealed: Time,
    /// The greatest that the replicas have.
    pub pledge: Option<Pledge>,
    /// The checkpoint that it is for, if that is later and can be read.
    pub promised: Option<(CheckpointId, Vec<Holder>)>,
}

#[expect(clippy::large_enum_variant, reason = "it is only ever returned")]
pub enum Progress {
    Working,
    Done(Inheritance),
    Hopeless(String),
    /// It might succeed on another machine.
    Unfit(String),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Answer {
    pub receipts: Option<ReceiptLog>,
    pub copies: Vec<CopyId>,
    pub durable: Option<CheckpointId>,
    pub pledge: Option<Pledge>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Reading {
    log: ReceiptLog,
    from: MachineId,
    bytes: Vec<u8>,
    asked: Time,
    heard: Time,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Recovery {
    incarnation_id: IncarnationId,
    sets: Vec<ReplicaSet>,
    answers: BTreeMap<MachineId, Answer>,
    /// When the members were first asked, and when last.
    began: Option<Time>,
    asked: Option<Time>,
    /// When enough members of every set had answered.
    sealed: Option<Time>,
    /// Members that did not deliver, when, and why.
    failed: BTreeMap<MachineId, (Time, String)>,
    /// When a member first did not deliver, since the last progress.
    troubled: Option<Time>,
    fetching: Vec<Fetch>,
    /// What was begun while the loss was being confirmed, until a checkpoint has been chosen.
    early: Option<Box<Recovery>>,
    /// When each copy last ended a fetch. A member's share may be sound though its whole copy is not.
    unread: BTreeMap<Holder, Time>,
    /// No vault has a checkpoint, and the archive's has been asked for.
    is_loading: bool,
    /// `Some(None)` once it is known that there is no checkpoint.
    checkpoint: Option<Option<(CheckpointId, Manifest)>>,
    reading: Option<Reading>,
    /// One whose logger fell silent. On a bad link, a long log would never be read in one go.
    interrupted: Option<Reading>,
    /// How much longer a read is waited for. An excerpt that comes twice or too late shows that the link is slow, and
    /// that asking again only fills it.
    slack: Duration,
    standstill: Option<Standstill>,
}

impl Recovery {
    pub fn new(incarnation_id: IncarnationId, sets: &[ReplicaSet]) -> Recovery {
        Recovery {
            incarnation_id,
            sets: sets.iter().filter(|set| set.writer < incarnation_id.incarnation).cloned().collect(),
            answers: BTreeMap::new(),
            began: None,
            asked: None,
            sealed: None,
            failed: BTreeMap::new(),
            troubled: None,
            fetching: Vec::new(),
            early: None,
            unread: BTreeMap::new(),
            is_loading: false,
            checkpoint: None,
            reading: None,
            interrupted: None,
            slack: Duration::ZERO,
            standstill: None,
        }
    }

    pub fn handle_sealed(&mut self, from: MachineId, answer: Answer) {
        self.answers.entry(from).or_insert(answer);
    }

    /// Says whether this is the checkpoint to start from.
    /// The archive stands in for the program's start, as if incarnation 0 had left it.
    pub fn handle_loaded(&mut self, number: u64, manifest: &Manifest) -> bool {
        let wanted = self.is_loading && self.checkpoint.is_none();
        if wanted {
            let id = CheckpointId {
                rank: self.incarnation_id.rank,
                incarnation: 0,
                number,
                basis: Basis::SelfContained,
            };
            self.checkpoint = Some(Some((id, manifest.clone())));
        }
        wanted
    }

    pub fn handle_excerpt(
        &mut self,
        from: MachineId,
        writer: Incarnation,
        at: u64,
        body: &[u8],
        cx: &mut Context<impl World>,
    ) {
        if let Some(reading) = &mut self.reading
            && (from, writer, at) == (reading.from, reading.log.writer, reading.position())
        {
            reading.bytes.extend_from_slice(body);
            (reading.heard, self.troubled) = (cx.now, None);
            reading.ask(self.incarnation_id, cx);
        } else {
            self.slack += RETRY;
        }
    }

    pub fn advance(&mut self, gathers: &Gathers, cx: &mut Context<impl World>) -> Progress {
        if self.began.is_none() && may_have_cold_paths(cx.roster) {
            self.warm_new_set(cx);
        }
        if self.asked.is_none_or(|asked| cx.now >= asked + RETRY) {
            (self.began, self.asked) = (self.began.or(Some(cx.now)), Some(cx.now));
            self.seal(cx);
        }
        let has_answered = |member| self.answers.contains_key(&member);
        if self.sets.iter().all(|set| set.is_readable(cx.config.replicas, has_answered)) {
            self.sealed.get_or_insert(cx.now);
        }
        if self.checkpoint.is_none() && !self.is_loading {
            self.fetch(cx);
        }
        let is_kept_log_ready = match &self.checkpoint {
            Some(Some((id, manifest))) => cx.world.has_checked_kept(id.rank, &manifest.tails),
            _ => true,
        };
        if self.checkpoint.is_some() && self.read(cx) && is_kept_log_ready {
            return self.finish(gathers, cx);
        }
        if self.has_nothing_to_jump_to(cx) {
            return Progress::Hopeless(
                "it has to start from a checkpoint that was not yet stored, since others were lost with it"
                    .into(),
            );
        }
        if let Some(holder) = self.needed_behind_bad_link(cx) {
            let name = cx.roster.name(holder);
            return Progress::Unfit(format!(
                "it cannot connect to {name}, which it needs for its checkpoint"
            ));
        }
        match self.troubled {
            Some(_) if self.is_overdue(cx.now, cx) && self.is_idle() => {
                let what = if self.checkpoint.is_none() { "checkpoint" } else { "receipts" };
                let failures =
                    self.failed.iter().map(|(&from, (_, why))| format!("{}: {why}", cx.roster.name(from)));
                let failures = failures.collect::<Vec<_>>().join("; ");
                if self.lacks_only_connections(cx) {
                    return Progress::Unfit(format!("it cannot fetch its checkpoint ({failures})"));
                }
                Progress::Hopeless(format!("no copy of its {what} can be read ({failures})"))
            }
            _ => Progress::Working,
        }
    }

    /// The carried receipts that would continue the log that it has chosen.
    pub fn want(&self, cx: &Context<impl World>) -> Option<Want> {
        let log = match &self.reading {
            _ if !cx.config.carries => return None,
            Some(reading) if !cx.roster.is_lost(reading.from) => Some(reading.log),
            _ => self.choose_log(cx)?.map(|(log, _)| log),
        };
        // Every incarnation but 0 has its log saved before it shares a receipt.
        let first = (cx.roster.first_incarnation() == 0).then_some((0, 0));
        let (incarnation, start) = log.map(|log| (log.writer, log.own.made)).or(first)?;
        Some(Want { origin: IncarnationId { incarnation, ..self.incarnation_id }, start })
    }

    fn is_overdue(&self, at: Time, cx: &Context<impl World>) -> bool {
        self.troubled.is_some_and(|since| at >= since + cx.config.wait_for_machines + PASSED_OVER)
    }

    pub fn tick(&mut self, gathers: &Gathers, cx: &mut Context<impl World>) {
        let read = self.reading.as_ref().or(self.interrupted.as_ref()).map_or(0, Reading::position);
        let need = if self.checkpoint.is_none() { Need::Checkpoint } else { Need::Receipts(read) };
        let mut standstill = self.standstill;
        standstill::follow(
            &mut standstill,
            self.incarnation_id,
            Some(need),
            |cx| self.awaited(gathers, cx),
            cx,
        );
        self.standstill = standstill;
    }

    /// The members that have not answered, or have not delivered.
    fn awaited(&self, gathers: &Gathers, cx: &Context<impl World>) -> String {
        if self.is_loading && self.checkpoint.is_none() {
            return "the archive".into();
        }
        if self.checkpoint.is_some()
            && self.reading.as_ref().is_none_or(Reading::is_done)
            && let Some(neighbour) = self.want(cx).and_then(|want| gathers.awaited(want).next())
        {
            return format!("{} or a machine that it has asked", cx.roster.name(neighbour));
        }
        let is_awaited = |member: &MachineId| {
            !self.answers.contains_key(member)
                || self.failed.contains_key(member)
                || self.checkpoint.is_none() && self.fetching.iter().any(|fetch| fetch.asks(*member))
                || self.reading.as_ref().is_some_and(|reading| reading.from == *member)
        };
        let members = self.sets.iter().flat_map(|set| set.members.iter().copied());
        let awaited = members.filter(|member| !cx.roster.is_lost(*member) && is_awaited(member));
        let names = BTreeSet::from_iter(awaited.map(|member| cx.roster.name(member)));
        Vec::from_iter(names).join(" or ")
    }

    fn is_idle(&self) -> bool {
        if self.checkpoint.is_none() { self.fetching.is_empty() } else { self.reading.is_none() }
    }

    /// The rank can release nothing until its new loggers have answered, and a spare has no connections to them yet.
    fn warm_new_set(&self, cx: &mut Context<impl World>) {
        let set = cx.roster.placement(self.incarnation_id.rank).and_then(|placement| placement.sets.last());
        for &member in set.iter().flat_map(|set| &set.members[..]).filter(|&&it| it != cx.config.me) {
            if !self.sets.iter().any(|old| old.members.contains(&member)) {
                cx.world.send(Peer::Machine(member), &Message::Ping, &[]);
            }
        }
    }

    fn seal(&self, cx: &mut Context<impl World>) {
        for member in self.unanswered(cx) {
            cx.world.send(Peer::Machine(member), &Message::Seal { by: self.incarnation_id }, &[]);
        }
    }

    fn unanswered<W>(&self, cx: &Context<W>) -> impl Iterator<Item = MachineId> + use<W> {
        let members = self.sets.iter().flat_map(|set| set.members.iter().copied());
        BTreeSet::from_iter(members.filter(|it| !self.answers.contains_key(it) && !cx.roster.is_lost(*it)))
            .into_iter()
    }

    /// Says whether all the loggers' receipts are here.
    fn read(&mut self, cx: &mut Context<impl World>) -> bool {
        let patience = READ_PATIENCE + self.slack;
        // A logger that is lost takes no part in the gather, and may have been alone in holding what its copy depends on.
        let is_silent = |reading: &mut Reading| {
            cx.config.carries && cx.roster.is_lost(reading.from)
                || !reading.is_done() && cx.now >= reading.heard + patience
        };
        if let Some(silent) = self.reading.take_if(is_silent) {
            self.fail(silent.from, "it does not answer", cx.now);
            self.interrupted = Some(silent);
        }
        match &mut self.reading {
            Some(reading) if cx.now >= reading.asked + RETRY + self.slack => {
                reading.ask(self.incarnation_id, cx)
            }
            Some(_) => {}
            None => {
                let Some(best) = self.choose_log(cx) else { return false };
                let Some((log, from)) = best else { return true };
                // Every logger has the same bytes from one writer.
                let continues = |it: &Reading| {
                    it.log.writer == log.writer && (log.base..=log.end).contains(&it.position())
                };
                let (base, bytes) = self
                    .interrupted
                    .take()
                    .filter(continues)
                    .map_or((log.base, Vec::new()), |it| (it.log.base, it.bytes));
                self.reading
                    .insert(Reading {
                        log: ReceiptLog { base, ..log },
                        from,
                        bytes,
                        asked: cx.now,
                        heard: cx.now,
                    })
                    .ask(self.incarnation_id, cx);
            }
        }
        self.reading.as_ref().is_some_and(Reading::is_done)
    }

    /// The best copy of the receipts and who has it, or `Some(None)` if there is none.
    fn choose_log(&self, cx: &Context<impl World>) -> Option<Option<(ReceiptLog, MachineId)>> {
        self.choose_log_passing_over(PASSED_OVER, cx).or_else(|| self.choose_log_passing_over(RETRY, cx))
    }

    fn finish(&mut self, gathers: &Gathers, cx: &Context<impl World>) -> Progress {
        let (carried, legacy) = match self.want(cx).map(|want| (want, gathers.found(want))) {
            None => (&[][..], Vec::new()),
            Some((_, None)) => return Progress::Working,
            Some((want, Some(found))) => (found.rest(want.origin, want.start), found.encode()),
        };
        let checkpoint = self.checkpoint.take().flatten();
        let start = checkpoint.as_ref().map_or(ORIGIN, |(_, manifest)| manifest.receipts);
        let (base, mut receipts) = match self.reading.take() {
            Some(Reading { log, mut bytes, .. }) => {
                bytes.truncate(log.end.saturating_sub(log.base).saturating_sub(log.own.torn) as usize);
                (log.base, bytes)
            }
            None => (if self.is_loading { start } else { ORIGIN }, Vec::new()),
        };
        // These end early only if too many machines were lost. If the rest mattered, the digests will halt the job.
        receipts.extend_from_slice(carried);
        // A batch may have ended in the middle of a receipt, on which nothing can have depended.
        receipts.truncate(Receipt::all(&receipts).last().map_or(0, |(_, end)| end));
        if !(base..=base + receipts.len() as u64).contains(&start) {
            return Progress::Hopeless("its saved receipts do not continue its checkpoint".to_string());
        }
        // No checkpoint is taken before the one before it is durable, and a certified one is durable itself.
        let before =
            checkpoint.as_ref().map_or(0, |(id, _)| id.number - u64::from(id.basis == Basis::SelfContained));
        let durable = self
            .answers
            .values()
            .filter_map(|answer| answer.durable)
            .map(|id| id.number)
            .fold(before, u64::max);
        let sealed = self.sealed.unwrap_or(cx.now);
        let pledge = self.pledge().cloned();
        let promised = self.promised(checkpoint.as_ref().map_or(0, |(id, _)| id.number), cx);
        Progress::Done(Inheritance { checkpoint, durable, base, receipts, legacy, sealed, pledge, promised })
    }

    fn pledge(&self) -> Option<&Pledge> {
        self.answers.values().filter_map(|answer| answer.pledge.as_ref()).max()
    }

    /// `None` while a longer log might have been acknowledged than any that can be had.
    fn choose_log_passing_over(
        &self,
        passed_over: Duration,
        cx: &Context<impl World>,
    ) -> Option<Option<(ReceiptLog, MachineId)>> {
        let claim = |answer: &Answer| answer.receipts.map(|log| (log.writer, log.end));
        let usable = || self.answers.iter().filter(|&(&member, _)| self.is_usable(member, passed_over, cx));
        let best = usable().filter_map(|(_, answer)| claim(answer)).max();
        let has_no_more = |member| self.answers.get(&member).is_some_and(|answer| claim(answer) <= best);
        if !self.sets.iter().all(|set| set.is_readable(cx.config.replicas, has_no_more)) {
            return None;
        }
        let holders = usable().filter(|(_, answer)| claim(answer) == best).map(|(&member, _)| member);
        let holders = self.in_turn(holders.collect(), cx);
        Some(holders.first().and_then(|&holder| Some((self.answers[&holder].receipts?, holder))))
    }

    fn is_usable(&self, member: MachineId, passed_over: Duration, cx: &Context<impl World>) -> bool {
        !cx.roster.is_lost(member)
            && self.failed.get(&member).is_none_or(|&(at, _)| cx.now >= at + passed_over)
    }

    /// The order in which to ask members that all have the same, this machine first.
    fn in_turn(&self, mut holders: Vec<MachineId>, cx: &Context<impl World>) -> Vec<MachineId> {
        // Each rank starts with another holder, so that the ranks of one machine share the reading out.
        let turn = self.incarnation_id.rank as usize % holders.len().max(1);
        holders.rotate_left(turn);
        holders.sort_by_key(|&holder| (self.failed.contains_key(&holder), holder != cx.config.me));
        holders
    }

    fn fail(&mut self, member: MachineId, reason: &str, now: Time) {
        self.failed.insert(member, (now, reason.to_string()));
        self.troubled.get_or_insert(now);
    }
}

impl Reading {
    fn position(&self) -> u64 {
        self.log.base + self.bytes.len() as u64
    }

    fn is_done(&self) -> bool {
        self.position() >= self.log.end
    }

    fn ask(&mut self, by: IncarnationId, cx: &mut Context<impl World>) {
        self.asked = cx.now;
        if !self.is_done() {
            let read = Message::Read { by, writer: self.log.writer, at: self.position() };
            cx.world.send(Peer::Machine(self.from), &read, &[]);
        }
    }
}
