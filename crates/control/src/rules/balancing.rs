//! Moves that nobody has asked for: when they begin, and how they end. `relief` chooses them.
//!
//! ```text
//!  a review, while all is calm --> each rank is held at a checkpoint --> it restarts on its new machine
//!                                        |                                     |
//!      any trouble or order, its own refusal, or a long wait: it stays     it cannot run there: it goes back
//! ```
//!
//! A move is a drain's, and its old machine stays a member, so it costs no tolerance either. But it is only for speed,
//! and gives way to everything else. See journal/rebalancing.md.

use super::Ledger;
use super::slowness::Paces;
use crate::What;
use regrow_protocol::roster::{Balance, Proposal};
use regrow_protocol::{MachineId, Rank, halt};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// How long a job whose ranks never move must have been calm, before its machines are judged and its copies spread.
pub const USUAL_CALM: Duration = Duration::from_secs(15);
/// Drains count from 0.
pub(super) const FIRST_ORDER: u64 = 1 << 63;
/// Ranks that are ready wait for the others for one review or two, since each restart disturbs the whole job.
pub(super) const REVIEW_MS: u64 = 1000;
/// How long ranks get to be ready. It doubles after a first and a second attempt.
const PATIENCE_MS: u64 = 60_000;
/// A machine that has not failed for this long counts as one that never has.
pub(super) const DAY_MS: u64 = 24 * 3600 * 1000;
/// Each failure but the first makes a machine wait so many times as long for ranks.
const DISTRUST: u64 = 8;

pub(super) const FAILURE_COMES_FIRST: &str = "a failure comes first";

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Balancing {
    /// How long the job must have been calm, and a machine a member. `None` if there are no reviews.
    pub after_ms: Option<u64>,
    /// Whether the user has asked for moves. If not, a review only names the machines that one would relieve.
    is_to_move: bool,
    named: BTreeSet<MachineId>,
    reviews: u64,
    due_ms: Option<u64>,
    /// When machines or ranks first and last came or went, since the last review that could have moved any.
    stirred_ms: Option<[u64; 2]>,
    /// When the present moves began, and the ranks that were ready at the last review.
    began_ms: u64,
    ready: BTreeSet<Rank>,
    /// How often each rank has stayed behind in a row, and when it may be asked again.
    stays: BTreeMap<Rank, (u32, u64)>,
    /// The machine that each rank has left, if its present incarnation began with such a move.
    origins: BTreeMap<Rank, MachineId>,
    /// By name: how often each machine has failed lately, and when it last did.
    failures: BTreeMap<String, (u32, u64)>,
    /// No rank is moved to these machines before then.
    probations: BTreeMap<MachineId, u64>,
    /// Some rank has done what makes the restart of any halt the job.
    pub forbids_restarts: bool,
    pub has_uneven_sets: bool,
    pub paces: Paces,
    /// The number of each live machine's latest report on its mounts, and those.
    pub mounts: BTreeMap<MachineId, (u64, BTreeSet<u32>)>,
}

impl Ledger {
    /// Has the balance reviewed. Ranks move by themselves only if a time is given, once the job has been calm for so long.
    #[must_use]
    pub fn rebalancing_after(mut self, after: Option<Duration>) -> Ledger {
        self.balancing.after_ms = Some(after.unwrap_or(USUAL_CALM).as_millis() as u64);
        self.balancing.is_to_move = after.is_some();
        self
    }

    /// The number of the review that is due, if one is.
    pub fn due_balance_review(&self, unix_ms: u64) -> Option<u64> {
        let is_due = self.balancing.due_ms.is_some_and(|due| due <= unix_ms);
        (is_due && (self.is_moving() || self.is_calm())).then(|| self.next_balance_review())
    }

    pub(super) fn next_balance_review(&self) -> u64 {
        self.balancing.reviews + 1
    }

    pub(super) fn review_balance(&mut self) {
        (self.balancing.reviews, self.balancing.due_ms) = (self.next_balance_review(), None);
        if self.is_moving() {
            self.review_moves();
        } else if !self.is_calm() {
            self.review_at(self.unix_ms);
        } else if let Some(settled_ms) = self.settled_ms().filter(|&it| it > self.unix_ms) {
            self.review_at(settled_ms);
        } else {
            self.balancing.has_uneven_sets |= self.balancing.stirred_ms.take().is_some();
            self.judge_paces();
            self.begin_moves();
            self.spread_duties();
            if self.balancing.has_uneven_sets {
                self.review_at(self.unix_ms + REVIEW_MS);
            }
        }
    }

    pub(super) fn review_at(&mut self, unix_ms: u64) {
        if self.protected && self.balancing.after_ms.is_some() {
            self.balancing.due_ms = Some(self.balancing.due_ms.map_or(unix_ms, |due| due.min(unix_ms)));
        }
    }

    /// Machines or ranks have come or gone.
    pub(super) fn stir(&mut self) {
        self.balancing.stirred_ms.get_or_insert([self.unix_ms; 2])[1] = self.unix_ms;
        self.settled_ms().into_iter().for_each(|settled_ms| self.review_at(settled_ms));
    }

    /// A rack's machines come back one by one, and get their ranks together. One that comes and goes cannot put that off for ever.
    fn settled_ms(&self) -> Option<u64> {
        let ([first, last], after) = self.balancing.stirred_ms.zip(self.balancing.after_ms)?;
        Some((last + after).min(first + 3 * after))
    }

    fn is_moving(&self) -> bool {
        !self.roster.balance.moves.is_empty()
    }

    pub(super) fn is_calm(&self) -> bool {
        !self.is_moving() && self.trouble().is_none() && self.is_repaired()
    }

    fn trouble(&self) -> Option<&'static str> {
        if self.degraded || !self.failing().is_empty() || !self.roster.orders.doomed_ranks.is_empty() {
            Some(FAILURE_COMES_FIRST)
        } else if !self.draining().is_empty() {
            Some("a drain comes first")
        } else if self.has_bad_links() {
            Some("some machines cannot connect to each other")
        } else {
            self.roster.archives.is_stopping.then_some("the job is stopping")
        }
    }

    /// Such a program may run on any computer next, so it is not enough to keep away from those that are marked.
    fn risk(&self) -> Option<&'static str> {
        let is_risky = self.balancing.forbids_restarts || !self.roster.marks.is_empty();
        is_risky.then_some("a restart could halt the job, or leave a doubt")
    }

    pub(super) fn balance_mut(&mut self) -> &mut Balance {
        Arc::make_mut(&mut self.revise().balance)
    }

    fn begin_moves(&mut self) {
        let (now, balancing) = (self.unix_ms, &mut self.balancing);
        balancing.probations.retain(|&id, until| now < *until && !self.roster.is_lost(id));
        let waits = balancing.probations.values().chain(balancing.stays.values().map(|it| &it.1));
        if let Some(next) = waits.copied().filter(|&until| now < until).min() {
            self.review_at(next);
        }
        let Balancing { stays, probations, .. } = &self.balancing;
        let moves = self.relief(
            |rank| stays.get(&rank).is_none_or(|&(_, until)| until <= now) && !self.is_ending(rank),
            |id| !probations.contains_key(&id),
        );
        let from = BTreeSet::from_iter(moves.keys().map(|&rank| self.home(rank)));
        if !self.balancing.is_to_move {
            return self.name_crowded(from);
        } else if moves.is_empty() || self.risk().is_some() {
            return;
        }
        self.record(What::MoveBegun {
            ranks: moves.keys().copied().collect(),
            from: self.names(&from),
            to: self.names(&moves.values().copied().collect()),
        });
        let order = FIRST_ORDER + self.balancing.reviews;
        let balance = self.balance_mut();
        (balance.moves, balance.order) = (moves, order);
        (self.balancing.began_ms, self.balancing.ready) = (now, BTreeSet::new());
        self.review_at(now + REVIEW_MS);
    }

    fn name_crowded(&mut self, mut machines: BTreeSet<MachineId>) {
        machines.retain(|id| !self.roster.balance.slow.contains_key(id));
        if !machines.is_subset(&self.balancing.named) {
            self.record(What::MachinesCrowded { machines: self.names(&machines) });
        }
        self.balancing.named = machines;
    }

    /// Call after each decision.
    pub(super) fn advance_moves(&mut self) {
        if !self.is_moving() || self.roster.end.is_some() {
        } else if let Some(reason) = self.trouble().or(self.risk()) {
            self.call_moves_off(reason);
        } else if self.roster.balance.moves.keys().all(|&rank| self.is_movable(rank)) {
            self.make_moves(&self.ready_ranks());
        }
    }

    fn review_moves(&mut self) {
        self.review_at(self.unix_ms + REVIEW_MS);
        self.advance_moves();
        let ready = self.ready_ranks();
        if !ready.is_disjoint(&self.balancing.ready) {
            self.make_moves(&ready);
        }
        self.balancing.ready = ready;
        let late = BTreeSet::from_iter(self.roster.balance.moves.keys().copied());
        let attempts = late.iter().filter_map(|rank| self.balancing.stays.get(rank)).map(|it| it.0).max();
        let patience_ms = PATIENCE_MS << attempts.unwrap_or(0).min(2);
        if self.unix_ms >= self.balancing.began_ms + patience_ms {
            self.put_off(&late, format!("no checkpoint was stored within {} s", patience_ms / 1000));
        }
    }

    /// Those of a slow machine go together or not at all, since one that stayed would keep the job as slow.
    fn ready_ranks(&self) -> BTreeSet<Rank> {
        let moving = || self.roster.balance.moves.keys().copied();
        let unready = moving().filter(|&rank| !self.is_movable(rank)).map(|rank| self.home(rank));
        let waiting = BTreeSet::from_iter(unready.filter(|id| self.roster.balance.slow.contains_key(id)));
        moving().filter(|&rank| self.is_movable(rank) && !waiting.contains(&self.home(rank))).collect()
    }

    fn make_moves(&mut self, ranks: &BTreeSet<Rank>) {
        for &rank in ranks {
            let (from, to) =
                (self.home(rank), self.balance_mut().moves.remove(&rank).expect("it was to move"));
            self.note_departure(rank, from);
            let incarnation = self.reincarnate(rank, to);
            self.balancing.stays.remove(&rank);
            self.balancing.origins.insert(rank, from);
            self.record(What::RankMoved { rank, incarnation, machine: self.roster.name(to).into() });
        }
        self.append_sets();
    }

    pub(super) fn call_moves_off(&mut self, reason: &str) {
        self.cancel(&self.roster.balance.moves.keys().copied().collect(), reason.into());
    }

    /// `reason` completes a sentence that starts with the rank's name.
    pub(super) fn stay_behind(&mut self, rank: Rank, reason: &str) {
        let (home, balance) = (self.home(rank), &self.roster.balance);
        if balance.moves.contains_key(&rank) {
            let is_tied =
                |&other: &Rank| other == rank || balance.slow.contains_key(&home) && self.home(other) == home;
            let ranks = balance.moves.keys().copied().filter(is_tied).collect();
            self.put_off(&ranks, format!("rank {rank} {}", reason.trim_end_matches('.')));
        }
    }

    /// Each attempt costs a checkpoint, so they come ever more seldom.
    fn put_off(&mut self, ranks: &BTreeSet<Rank>, reason: String) {
        let after_ms = self.balancing.after_ms.unwrap_or(0);
        for &rank in ranks {
            let (times, until) = self.balancing.stays.entry(rank).or_default();
            *times += 1;
            *until = self.unix_ms + after_ms.saturating_mul(2u64.saturating_pow(*times)).min(DAY_MS / 4);
        }
        self.cancel(ranks, reason);
    }

    fn cancel(&mut self, ranks: &BTreeSet<Rank>, reason: String) {
        if !ranks.is_empty() {
            self.balance_mut().moves.retain(|rank, _| !ranks.contains(rank));
            self.record(What::MoveCalledOff { ranks: ranks.iter().copied().collect(), reason });
            self.stir();
        }
    }

    /// Call before the rank gets its next incarnation.
    pub(super) fn note_restart(&mut self, rank: Rank) {
        self.stay_behind(rank, "has had to be restarted");
        self.balancing.origins.remove(&rank);
        self.stir();
    }

    pub(super) fn note_failure(&mut self, id: MachineId) {
        let (now, failures) = (self.unix_ms, &mut self.balancing.failures);
        failures.retain(|_, (_, last)| now < *last + DAY_MS);
        let (times, last) = failures.entry(self.roster.name(id).into()).or_default();
        (*times, *last) = (*times + 1, now);
    }

    pub(super) fn begin_probation(&mut self, id: MachineId) {
        let failures = self.balancing.failures.get(self.roster.name(id));
        let repeats = failures.filter(|it| self.unix_ms < it.1 + DAY_MS).map_or(0, |it| it.0 - 1);
        let lasts = self.balancing.after_ms.unwrap_or(0).saturating_mul(DISTRUST.saturating_pow(repeats));
        self.balancing.probations.insert(id, self.unix_ms + lasts.min(DAY_MS));
        self.stir();
    }

    /// Learns from a proposal that is about to be granted. Says whether it has answered it instead, by sending a rank
    /// back from a machine that lacks something, as one may after a reboot.
    pub(super) fn undo_move_for(&mut self, proposal: &Proposal) -> bool {
        let (rank, reason) = match proposal {
            Proposal::Unfit { incarnation_id, reason } => (incarnation_id.rank, reason),
            // It halts before it uses that file, so this is a failure like any other.
            Proposal::Halt { incarnation_id, reason } if reason.contains(halt::CANNOT_REOPEN) => {
                (incarnation_id.rank, reason)
            }
            Proposal::Terminated { incarnation_id } | Proposal::Exited { incarnation_id, .. } => {
                self.stay_behind(incarnation_id.rank, "is ending");
                return false;
            }
            _ => return false,
        };
        let home = self.home(rank);
        self.balancing.probations.insert(home, self.unix_ms + DAY_MS);
        let is_there = |&id: &MachineId| !self.roster.is_lost(id) && !self.roster.is_draining(id);
        let Some(origin) = self.balancing.origins.get(&rank).copied().filter(is_there) else { return false };
        let reason =
            format!("it could not run on {}: {}", self.roster.name(home), reason.trim_end_matches('.'));
        self.restart_alone(rank, origin, reason);
        true
    }
}
