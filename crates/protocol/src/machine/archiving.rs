//! A machine's part in an archive: it reports when its ranks have done each phase, or gives up on them.
//!
//! ```text
//!  begin --> preparing --> cutting --> writing --> publishing --> kept
//!                            '-- held --'
//! ```
//!
//! The consensus group counts the reports, so an archive costs a machine three proposals in a job of any
//! size. The first of the hosts also decides when one is due, and clears up afterwards.

use super::hosted_rank::NO_ROOM;
use super::{Context, RankSlot, World};
use crate::roster::{Attempt, Phase, Proposal, Step};
use crate::{CheckpointId, Holder, IncarnationId, Rank, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// Ranks get this fraction of the interval to prepare, and at least this long. Nothing is held meanwhile.
const PATIENCE: (u32, Duration) = (32, Duration::from_secs(5));
/// It is doubled after each failure, up to this many times, or a job with slow disks would never be archived.
const DOUBLINGS: u32 = 4;
/// Ranks are held at a cut, so each machine gives up sooner on its own. This is for one that is silent.
const CUT_PATIENCE: Duration = Duration::from_secs(5);
/// A stop waits for `wait_for_machines`, and at least this long.
const STOP_PATIENCE: Duration = Duration::from_secs(10);
/// A job directory that takes longer than this to write to is taken to be stuck.
const WRITE_PATIENCE: Duration = Duration::from_secs(4 * 3600);
/// Until the first archive, a job whose allocation ends can neither go on, nor have its files put back for a new start.
const FIRST_WITHIN: Duration = Duration::from_secs(60);
/// The rest between two attempts is at least this fraction of the interval. It grows to all of it with failures.
const REST: u32 = 4;

/// What [`ArchiveStore::archive`](super::ArchiveStore::archive) is asked to do in the job directory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Task {
    /// Copies a durable checkpoint from the vaults. Answered by `Machine::handle_copy`, or by proposing to give up.
    Copy { archive: u64, id: CheckpointId, from: Vec<Holder> },
    /// Makes an archive valid, if all of it is there. Answered by a proposal.
    Publish { archive: u64 },
    /// Stops copying, and deletes this machine's copies, or `all` of them.
    Discard { archive: u64, all: bool },
    /// Deletes the archives that the roster no longer keeps.
    Prune,
    /// Reads a rank's checkpoint from the archive that the job went on from. Answered by
    /// `Machine::handle_loaded`, or by a proposal about that incarnation.
    Load(IncarnationId),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Archiving {
    attempt: Option<Attempt>,
    /// When the latest attempt began, or else the job, and when its phase did.
    began: Option<Time>,
    since: Time,
    has_reported: bool,
    has_given_up: bool,
    /// When the next is due.
    due: Time,
    /// The latest number that this machine has asked to begin.
    asked: u64,
}

impl Archiving {
    pub fn handle_roster(&mut self, cx: &mut Context<impl World>) {
        let (archives, every) = (&cx.roster.archives, cx.config.archive_every.unwrap_or_default());
        if self.began.is_none() {
            let first = if archives.cut == 0 { every.min(FIRST_WITHIN) } else { every };
            (self.began, self.due) = (Some(cx.now), cx.now + first);
        }
        let (old, new) = (std::mem::replace(&mut self.attempt, archives.attempt), archives.attempt);
        if old.map(|it| it.number) != new.map(|it| it.number) {
            // One that the job's end has overtaken may be whole, and is left for a resume to judge.
            if let Some(Attempt { number: archive, .. }) = old.filter(|_| cx.roster.end.is_none()) {
                self.due = cx.now + every / REST * archives.failures.clamp(1, REST);
                if !archives.keeps(archive) {
                    cx.world.archive(Task::Discard { archive, all: is_root(cx) });
                } else {
                    self.due = self.due.max(self.began.unwrap_or_default() + every);
                    is_root(cx).then(|| cx.world.archive(Task::Prune));
                }
            }
            (self.began, self.has_given_up) = (Some(cx.now), false);
        }
        if old.map(|it| (it.number, it.phase)) != new.map(|it| (it.number, it.phase)) {
            (self.since, self.has_reported) = (cx.now, false);
        }
    }

    /// Asks for the next archive, if that is due.
    pub fn tick(&mut self, cx: &mut Context<impl World>) {
        let archives = &cx.roster.archives;
        let is_due = archives.is_stopping
            || cx.config.archive_every.is_some() && (cx.now >= self.due || archives.is_overdue);
        if is_due && self.asked <= archives.begun && is_root(cx) && cx.roster.may_begin_archive() {
            self.asked = archives.begun + 1;
            cx.world.propose(Proposal::Archive(Step::Begin { number: self.asked }));
        }
    }

    pub(super) fn advance(
        &mut self,
        slots: &mut BTreeMap<Rank, (IncarnationId, RankSlot)>,
        cx: &mut Context<impl World>,
    ) {
        let Some(attempt @ Attempt { number, phase, is_last }) = self.attempt else { return };
        if self.has_given_up || slots.is_empty() || cx.roster.end.is_some() {
            return;
        }
        let mut laggard = None;
        for (&rank, (_, slot)) in slots {
            if phase <= Phase::Cutting && cx.world.is_capture_put_off(rank) {
                self.has_given_up = true;
                return give_up(number, format!("rank {rank} {NO_ROOM}"), true, cx);
            }
            let excuse = match slot {
                RankSlot::Hosted(hosted_rank) => {
                    let is_done = hosted_rank.advance_archive(phase, cx);
                    if let Some(hindrance) = hosted_rank.hindrance(cx) {
                        self.has_given_up = true;
                        return give_up(number, format!("rank {rank} {hindrance}"), false, cx);
                    }
                    (!is_done).then(|| hosted_rank.excuse())
                }
                RankSlot::Recovering(_) | RankSlot::Abandoned => Some("is still being restored"),
            };
            laggard = laggard.or(excuse.map(|excuse| (rank, excuse)));
        }
        if laggard.is_none() && !std::mem::replace(&mut self.has_reported, true) {
            match phase {
                Phase::Publishing(by) if by == cx.config.me => {
                    cx.world.archive(Task::Publish { archive: number })
                }
                Phase::Publishing(_) => {}
                _ => cx.world.propose(Proposal::Archive(Step::Done { number, phase, by: cx.config.me })),
            }
        }

        let (waited, patience) = (cx.now - self.since, patience(attempt, cx));
        let seconds = patience.as_secs();
        let (reason, is_lasting) = match laggard {
            _ if waited < patience => return,
            _ if phase > Phase::Cutting => (format!("writing it took more than {seconds} s"), true),
            Some((rank, excuse)) => (format!("after {seconds} s, rank {rank} {excuse}"), true),
            // A machine that is only late gives a better reason itself. A stop waits for the verdict on a silent one.
            None if is_root(cx) && !is_last && waited >= patience + PATIENCE.1 => {
                (format!("some machine has not answered for {seconds} s"), false)
            }
            None => return,
        };
        self.has_given_up = true;
        give_up(number, reason, is_lasting, cx);
    }
}

pub(super) fn give_up(number: u64, reason: String, is_lasting: bool, cx: &mut Context<impl World>) {
    cx.world.propose(Proposal::Archive(Step::GiveUp { number, reason, is_lasting }));
}

fn patience(attempt: Attempt, cx: &Context<impl World>) -> Duration {
    if attempt.phase > Phase::Cutting {
        WRITE_PATIENCE
    } else if attempt.is_last {
        cx.config.wait_for_machines.max(STOP_PATIENCE)
    } else if attempt.phase == Phase::Cutting {
        CUT_PATIENCE
    } else {
        let first = PATIENCE.1.max(cx.config.archive_every.unwrap_or_default() / PATIENCE.0);
        first * (1 << cx.roster.archives.failures.min(DOUBLINGS))
    }
}

fn is_root(cx: &Context<impl World>) -> bool {
    cx.roster.hosts.first() == Some(&cx.config.me) && cx.roster.end.is_none()
}
