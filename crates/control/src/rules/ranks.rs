//! What daemons propose about their ranks.

use super::Ledger;
use super::balancing::FIRST_ORDER;
use super::crashes::{Crashes, signal_name};
use super::placing::Loads;
use super::safety::{NOTHING_WRONG, list};
use crate::What;
use regrow_protocol::halt::{DIVERGED, MAY_BE_WRONG};
use regrow_protocol::machine::HAS_WAITED;
use regrow_protocol::roster::{Doubt, Finish, Placement, Proposal, SEE_TO_SERVER, Stop};
use regrow_protocol::{Incarnation, IncarnationId, MachineId, Rank};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;

/// Of each platform.
const MACHINES_TRIED: usize = 3;

/// What the rules remember about a rank that has had trouble.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct RankNotes {
    pub crashes: Crashes,
    /// Where it could not start, since it last could.
    unfit: Vec<MachineId>,
    restored: Option<Incarnation>,
    /// The latest incarnation that has told of its wait for a lease.
    awaited_lease: Incarnation,
    /// The incarnation and number of the latest [`Proposal::Stopped`].
    last_stop: (Incarnation, u64),
    /// It had exited, has been restarted, and has not exited again.
    is_encore: bool,
    /// It has acted on a SIGTERM from outside the job, so its 0 does not show that the job is done.
    is_terminated: bool,
    /// The drain for which it was last held at a checkpoint, and the set that has that.
    pub movable: Option<(u64, u64)>,
}

/// Thousands of ranks may each have their own variant of one complaint.
const MOST_WARNINGS: usize = 20;

/// What a warning says before the figures of its own machine. Hundreds may say the same.
fn gist(warning: &str) -> &str {
    warning.split_once(crate::FIGURES).map_or(warning, |(gist, _)| gist)
}
/// A day: long enough for a rank that was moved to replay as far as the path that fails.
const MOUNT_BLAMED_MS: u64 = 24 * 3600 * 1000;

impl Ledger {
    /// Whether granting `proposal` would change anything.
    pub(super) fn is_open(&self, proposal: &Proposal) -> bool {
        let holds = |incarnation_id: &IncarnationId, condition: &dyn Fn(&Placement) -> bool| {
            let placement = self.roster.placement(incarnation_id.rank);
            placement.is_some_and(|rank| rank.incarnation == incarnation_id.incarnation && condition(rank))
        };
        match proposal {
            _ if self.is_void_after_abort(proposal) => false,
            Proposal::HasOutput { incarnation_id } => {
                holds(incarnation_id, &|_| self.owing_output.contains(&incarnation_id.rank))
            }
            Proposal::Interrupt { .. } => true,
            Proposal::Arrived(ranks) => ranks.iter().any(|rank| self.absent.contains(rank)),
            &Proposal::UserSignals { counts } => self.roster.lacks_user_signals(counts),
            &Proposal::Store { machine, report, .. } => self.is_store_news(machine, report),
            &Proposal::Gray { machine, report, .. } => self.is_gray_news(machine, report),
            &Proposal::Pace { machine, report, .. } => self.is_pace_news(machine, report),
            &Proposal::Mounts { machine, report, .. } => self.is_mount_news(machine, report),
            Proposal::Outage { machine, outage } => self.is_outage_news(*machine, outage.report),
            &Proposal::OutageIsOwn { machine, report } => self.may_lose_for_outage(machine, report),
            Proposal::Signalled { machine, .. } => {
                !self.roster.is_lost(*machine) && !self.signalled.contains(machine)
            }
            Proposal::Deserted { incarnation_id } => holds(incarnation_id, &|_| {
                self.first_failure().is_some()
                    || self.failing().is_empty() && !self.roster.has_recovering_ranks()
            }),
            Proposal::ForbidMoves { .. } => !self.balancing.forbids_restarts,
            Proposal::Doubt(doubt) => self.roster.lacks(doubt),
            Proposal::Mark { machine, .. } => {
                !self.roster.is_lost(*machine) && !self.roster.marks.contains_key(machine)
            }
            Proposal::Archive(step) => self.is_step_open(step),
            Proposal::Order(order) => order.number == self.roster.orders.next,
            Proposal::Movable { incarnation_id, order, set } => holds(incarnation_id, &|_| {
                self.awaited_of(incarnation_id.rank) == Some((*order, *set))
                    && !self.is_movable(incarnation_id.rank)
            }),
            Proposal::Immovable { incarnation_id, order, .. } => {
                holds(incarnation_id, &|_| self.roster.order_for(incarnation_id.rank) == Some(*order))
            }
            Proposal::Swept { era } => *era == self.roster.era && !self.is_swept(),
            &Proposal::BadLink { ends, urgency } => self.is_link_news(ends, urgency),
            Proposal::Crashed { incarnation_id, .. }
            | Proposal::Unfit { incarnation_id, .. }
            | Proposal::Abort { incarnation_id, .. }
            | Proposal::Halt { incarnation_id, .. } => holds(incarnation_id, &|_| true),
            Proposal::Warn { incarnation_id, text } => holds(incarnation_id, &|_| {
                let is_same = |what: &What| matches!(what, What::Warning { text: said, .. } if gist(said) == gist(text));
                // Ranks that stand still must not use up the room for other warnings, nor find it used up.
                let is_alike = |said: &str| said.starts_with(HAS_WAITED) == text.starts_with(HAS_WAITED);
                let is_counted = |what: &What| matches!(what, What::Warning { text, .. } if is_alike(text));
                let warnings = || self.events.iter().filter(|event| is_counted(&event.what));
                warnings().count() < MOST_WARNINGS && !warnings().any(|event| is_same(&event.what))
            }),
            Proposal::Restored { incarnation_id, .. } => holds(incarnation_id, &|_| {
                self.notes
                    .get(&incarnation_id.rank)
                    .is_none_or(|notes| notes.restored != Some(incarnation_id.incarnation))
            }),
            Proposal::Stopped { incarnation_id, number, .. } => holds(incarnation_id, &|_| {
                self.notes
                    .get(&incarnation_id.rank)
                    .is_none_or(|notes| notes.last_stop < (incarnation_id.incarnation, *number))
            }),
            Proposal::Terminated { incarnation_id } => holds(incarnation_id, &|_| {
                self.notes.get(&incarnation_id.rank).is_none_or(|notes| !notes.is_terminated)
            }),
            Proposal::Jump { incarnation_id, .. } | Proposal::Repaired { incarnation_id } => {
                holds(incarnation_id, &|_| self.roster.is_unrepaired(incarnation_id.rank))
            }
            Proposal::CaughtUp { incarnation_id } => holds(incarnation_id, &|rank| rank.recovering),
            Proposal::AwaitedLease { incarnation_id, .. } => holds(incarnation_id, &|_| {
                self.notes
                    .get(&incarnation_id.rank)
                    .is_none_or(|notes| notes.awaited_lease < incarnation_id.incarnation)
            }),
            Proposal::Exited { incarnation_id, .. } => holds(incarnation_id, &|rank| {
                rank.exit.is_none()
                    || self.notes.get(&incarnation_id.rank).is_some_and(|notes| notes.is_encore)
            }),
            Proposal::Copies { incarnation_id, report, .. } => {
                holds(incarnation_id, &|_| self.is_shortage_news(*incarnation_id, *report))
            }
            Proposal::Settled { incarnation_id, set } => holds(incarnation_id, &|rank| {
                rank.sets[1..]
                    .iter()
                    .any(|later| later.version == *set && later.writer == incarnation_id.incarnation)
            }),
        }
    }

    pub(super) fn grant(&mut self, proposal: &Proposal) {
        match *proposal {
            _ if self.undo_move_for(proposal) => {}
            Proposal::Crashed { incarnation_id, signal, progress, circumstance } => {
                self.crashed(incarnation_id.rank, signal, progress, circumstance)
            }
            Proposal::Unfit { incarnation_id, ref reason } if reason.ends_with(SEE_TO_SERVER) => {
                self.blame_mount(incarnation_id.rank, reason)
            }
            Proposal::Unfit { incarnation_id, ref reason } => self.unfit(incarnation_id.rank, reason),
            Proposal::Restored { incarnation_id: IncarnationId { rank, incarnation }, checkpoint } => {
                let notes = self.notes.entry(rank).or_default();
                notes.restored = Some(incarnation);
                notes.crashes.note_restore(checkpoint);
                self.record(What::RankRestored { rank, incarnation, checkpoint });
            }
            Proposal::CaughtUp { incarnation_id } => {
                // Only now is the restore known to have worked.
                self.notes.entry(incarnation_id.rank).or_default().unfit.clear();
                self.caught_up(incarnation_id);
            }
            Proposal::AwaitedLease { incarnation_id: IncarnationId { rank, incarnation }, waited_ms } => {
                self.notes.entry(rank).or_default().awaited_lease = incarnation;
                self.record(What::RankAwaitedLease { rank, waited_ms });
            }
            Proposal::Stopped { incarnation_id: IncarnationId { rank, incarnation }, number, stop } => {
                self.notes.entry(rank).or_default().last_stop = (incarnation, number);
                let machine = self.roster.name(self.home(rank)).into();
                self.record(match stop {
                    Some(Stop { pid, by }) => What::RankStopped { rank, machine, pid, by },
                    None => What::RankContinued { rank },
                });
            }
            Proposal::Warn { incarnation_id, ref text } => {
                self.record(What::Warning { rank: incarnation_id.rank, text: text.clone() })
            }
            Proposal::ForbidMoves { rank, ref text } => {
                self.balancing.forbids_restarts = true;
                self.record(What::Warning { rank, text: text.clone() })
            }
            Proposal::Doubt(ref doubt) => {
                Arc::make_mut(&mut self.revise().doubts).push(doubt.clone());
                self.record(What::Doubt(doubt.clone()));
            }
            Proposal::Mark { machine, ref doubt } => {
                Arc::make_mut(&mut self.revise().marks).insert(machine, doubt.clone());
                self.doubt_restart_if_marked(machine);
            }
            Proposal::Copies { incarnation_id, report, ref shortage } => {
                self.note_shortage(incarnation_id, report, shortage)
            }
            Proposal::Settled { incarnation_id, set } => {
                self.forget_shortages_before(incarnation_id);
                self.note_left_sets(incarnation_id.rank, set);
                self.revise()
                    .ranks
                    .update(incarnation_id.rank, |rank| rank.sets.retain(|kept| kept.version >= set));
            }
            Proposal::Jump { incarnation_id, checkpoint } => self.jump(incarnation_id.rank, checkpoint),
            Proposal::Repaired { incarnation_id } => {
                self.revise();
                self.note_in_repairs(|repairs| repairs.handle_repaired(incarnation_id.rank));
            }
            Proposal::Terminated { incarnation_id } => {
                self.notes.entry(incarnation_id.rank).or_default().is_terminated = true
            }
            Proposal::Exited { incarnation_id, code, finish } => {
                self.note_finish(incarnation_id.rank, finish);
                self.caught_up(incarnation_id);
                let code = if code == 0 { finish.has_left_work.into() } else { code };
                self.revise().ranks.update(incarnation_id.rank, |rank| rank.exit = rank.exit.or(Some(code)));
                self.notes.entry(incarnation_id.rank).and_modify(|notes| notes.is_encore = false);
                // Only a finished replay shows that what a rank did first fits what others have done since.
                if self.roster.ranks.distinct().all(|rank| rank.exit.is_some())
                    && !self.notes.values().any(|notes| notes.is_encore)
                {
                    match self.first_failure() {
                        Some((rank, code)) if self.finishes.get(&rank).is_some_and(|it| it.has_left_work) => self.end(
                            code,
                            format!(
                                "every rank has exited, but a process that rank {rank} left running has not, so the \
                                 files which that writes may not be whole. Wait for it, or end it, before the rank exits."
                            ),
                        ),
                        Some((rank, code)) => self.end(code, format!("rank {rank} exited with code {code}.")),
                        None => self.end_by_program(0, String::new()),
                    }
                }
            }
            Proposal::Abort { incarnation_id, code, finish } => {
                self.note_finish(incarnation_id.rank, finish);
                self.abort(incarnation_id.rank, code);
            }
            Proposal::HasOutput { incarnation_id } => self.note_output(incarnation_id.rank),
            Proposal::Deserted { incarnation_id } => self.end(
                self.first_failure().map_or(1, |(_, code)| code),
                format!(
                    "rank {} exited without calling MPI_Finalize, so the others cannot finish.",
                    incarnation_id.rank
                ),
            ),
            Proposal::Halt { incarnation_id, ref reason } => self.halt_for(incarnation_id.rank, reason),
            Proposal::Swept { .. } => self.note_swept(),
            Proposal::Arrived(ref ranks) => self.note_arrivals(ranks),
            Proposal::Archive(ref step) => self.take_step(step),
            Proposal::Order(ref order) => self.obey(order),
            Proposal::Movable { incarnation_id, order, set } => {
                self.notes.entry(incarnation_id.rank).or_default().movable = Some((order, set));
            }
            Proposal::Immovable { incarnation_id, order, ref reason } if order >= FIRST_ORDER => {
                self.stay_behind(incarnation_id.rank, reason)
            }
            Proposal::Immovable { incarnation_id, ref reason, .. } => {
                self.stay_for(incarnation_id.rank, reason)
            }
            Proposal::Gray { machine, report, gray } => self.note_gray(machine, report, gray),
            Proposal::Pace { machine, report, pace } => self.note_pace(machine, report, pace),
            Proposal::Mounts { machine, report, ref mounts } => self.note_mounts(machine, report, mounts),
            Proposal::Outage { machine, ref outage } => self.note_outage(machine, outage),
            Proposal::OutageIsOwn { machine, .. } => self.lose_for_outage(machine),
            Proposal::BadLink { ends, urgency } => self.judge_link(ends, urgency),
            Proposal::Store { machine, report, ref trouble } => {
                self.note_store(machine, report, trouble.as_ref())
            }
            Proposal::Signalled { machine, signal } => {
                self.signalled.insert(machine);
                let machine = self.roster.name(machine).into();
                self.record(What::MachineSignalled { machine, signal: signal_name(signal) });
            }
            Proposal::UserSignals { counts } => {
                self.revise().user_signals =
                    [0, 1].map(|kind| counts[kind].max(self.roster.user_signals[kind]))
            }
            Proposal::Interrupt { signal } => {
                self.end(128 + signal, format!("interrupted by {}.", signal_name(signal)))
            }
        }
    }

    fn note_finish(&mut self, rank: Rank, finish: Finish) {
        self.finishes.insert(rank, finish);
        if finish.is_absentee {
            self.revise().absentee.get_or_insert(rank);
        }
        if finish.is_terminated {
            self.notes.entry(rank).or_default().is_terminated = true;
        }
    }

    pub(super) fn end_by_program(&mut self, code: i32, report: String) {
        match self.notes.iter().find(|(_, notes)| notes.is_terminated && code == 0) {
            Some((rank, _)) => self.halt(format!(
                "rank {rank} had been sent SIGTERM from outside the job, or its script another signal, so the program may have \
                 ended before it was done, though its code was 0.\nSee from its output how far it got."
            )),
            None if code == 0 && !self.roster.doubts.is_empty() => {
                let doubts = String::from_iter(self.roster.doubts.iter().map(|doubt| format!("\n  {doubt}")));
                self.end(1, format!("the program has ended with code 0, but its answer may be wrong:{doubts}"))
            }
            None => self.end(code, report),
        }
    }

    fn doubt_restart_if_marked(&mut self, machine: MachineId) {
        if let Some((text, &rank)) = self.roster.marks.get(&machine).zip(self.restarts.get(&machine)) {
            let doubt = Proposal::Doubt(Doubt { rank, text: text.clone() });
            if self.is_open(&doubt) {
                self.grant(&doubt);
            }
        }
    }

    /// Starts the next incarnation. The caller gives it a set, once every partner is known.
    pub(super) fn reincarnate(&mut self, rank: Rank, home: MachineId) -> Incarnation {
        self.note_restart(rank);
        self.note_unswept(rank, home);
        self.note_in_repairs(|repairs| repairs.handle_restart(rank));
        self.forget_output(rank);
        if self.is_doomed(rank) {
            self.orders_mut().doomed_ranks.retain(|incarnation_id| incarnation_id.rank != rank);
        }
        for machine in [self.home(rank), home] {
            self.restarts.entry(machine).or_insert(rank);
            self.doubt_restart_if_marked(machine);
        }
        // Its successor would know nothing of the cut, and might start from before it.
        self.give_up_archive(&format!("rank {rank} had to be restarted"), false);
        // The shutdown of its machine may have caused such an exit. If not, its successor repeats it.
        let left_early = self.finishes.get(&rank).is_some_and(|finish| finish.is_early);
        if left_early {
            self.finishes.remove(&rank);
        }
        Arc::make_mut(&mut self.roster).ranks.update(rank, |placement| {
            placement.exit.take_if(|_| left_early);
            placement.machine = home;
            placement.incarnation += 1;
            placement.recovering = true;
        });
        let Placement { incarnation, exit, .. } = self.roster.ranks[rank as usize];
        let notes = self.notes.entry(rank).or_default();
        notes.is_encore = exit.is_some();
        // A successor whose checkpoint has had the signal says so again.
        notes.is_terminated &= notes.is_encore;
        incarnation
    }

    pub(super) fn restart(&mut self, rank: Rank, home: MachineId, reason: String) {
        let left = self.home(rank);
        if left != home {
            self.note_in_repairs(|repairs| repairs.handle_lost_log(left));
        }
        let incarnation = self.reincarnate(rank, home);
        self.record(What::RankRestarted {
            rank,
            incarnation,
            machine: self.roster.name(home).into(),
            reason,
        });
    }

    pub(super) fn restart_alone(&mut self, rank: Rank, home: MachineId, reason: String) {
        self.revise();
        self.restart(rank, home, reason);
        self.append_sets();
        if let Some(report) = self.obstacle(&BTreeSet::new()) {
            self.halt(report);
        }
    }

    fn unfit(&mut self, rank: Rank, reason: &str) {
        let home = self.home(rank);
        let notes = self.notes.entry(rank).or_default();
        notes.unfit.push(home);
        let tried = notes.unfit.clone();
        let platform = self.roster.machines[&home].platform;
        // A resumed rank is placed without regard to the platform of its image, and a restore refuses any other.
        let is_any_safe = self.roster.archives.is_resumed;
        let platforms =
            Vec::from_iter(tried.iter().map(|id| self.roster.machines.get(id).map(|it| it.platform)));
        let tries = |platform| platforms.iter().filter(|&&it| it == Some(platform)).count();
        let find = |ledger: &Ledger| {
            let mut loads = Loads::new(ledger, ledger.roster.ranks.iter().map(|rank| rank.machine));
            (0..MACHINES_TRIED).find_map(|times| {
                loads.place(1, &[], |id, machine| {
                    (is_any_safe || machine.platform == platform)
                        && tries(machine.platform) == times
                        && !tried.contains(&id)
                })
            })
        };
        let draining = self.draining();
        if !draining.is_empty() && find(self).is_none() {
            self.call_off(&draining, format!("rank {rank} cannot start on any machine that would be left"));
            self.repair_partners();
        }
        let other = find(self);
        let reason = reason.trim_end_matches('.');
        match other.filter(|_| self.protected) {
            Some(other) => {
                let reason = format!("it could not run on {}: {reason}", self.roster.name(home));
                self.restart_alone(rank, other[0], reason);
            }
            None => self.halt(format!(
                "rank {rank} could not be started on {}: {reason}.\n{NOTHING_WRONG}",
                list(tried.iter().map(|&id| self.roster.name(id))),
            )),
        }
    }

    /// The machine whose mount has lately given a rank only errors.
    pub(super) fn blamed_mount(&self) -> Option<MachineId> {
        self.bad_mount.filter(|&(_, at)| self.unix_ms < at + MOUNT_BLAMED_MS).map(|(machine, _)| machine)
    }

    /// A rank cannot tell its machine's mount from the server. A second machine with the same trouble settles that.
    fn blame_mount(&mut self, rank: Rank, reason: &str) {
        let (home, now) = (self.home(rank), self.unix_ms);
        let is_second = self.blamed_mount().is_some_and(|other| other != home);
        let is_alone = self.roster.machines.values().filter(|machine| !machine.lost).count() < 2;
        if is_second || is_alone {
            return self.halt_for(rank, reason);
        }
        self.bad_mount = Some((home, now));
        self.unfit(rank, reason.trim_end_matches(SEE_TO_SERVER));
    }

    fn halt_for(&mut self, rank: Rank, reason: &str) {
        let explained = self.blame_lost_receipts(rank, reason);
        let reason = explained.as_deref().unwrap_or(reason);
        self.halt(format!(
            "rank {rank} on {} cannot go on: {}.\n{}",
            self.roster.name(self.home(rank)),
            reason.trim_end_matches('.'),
            match reason {
                _ if reason.contains(MAY_BE_WRONG) => "Check that file.",
                // A replay that has skipped a line, or that recovers together with others, may have gone on to write.
                _ if reason.contains(DIVERGED) => "Files that were written since its restart may be wrong.",
                _ => NOTHING_WRONG,
            },
        ))
    }

    fn caught_up(&mut self, IncarnationId { rank, incarnation }: IncarnationId) {
        if self.roster.ranks[rank as usize].recovering {
            self.revise().ranks.update(rank, |placement| placement.recovering = false);
            self.notes.entry(rank).or_default().unfit.clear();
            self.note_replayed(IncarnationId { rank, incarnation });
            self.record(What::RankCaughtUp { rank, incarnation });
        }
    }

    pub(super) fn is_doomed(&self, rank: Rank) -> bool {
        let incarnation = self.roster.ranks[rank as usize].incarnation;
        self.roster.orders.doomed_ranks.contains(&IncarnationId { rank, incarnation })
    }

    pub(super) fn is_ending(&self, rank: Rank) -> bool {
        self.roster.ranks[rank as usize].exit.is_some()
            || self.notes.get(&rank).is_some_and(|notes| notes.is_terminated)
    }

    pub(super) fn home(&self, rank: Rank) -> MachineId {
        self.roster.ranks[rank as usize].machine
    }

    fn first_failure(&self) -> Option<(Rank, i32)> {
        let mut runs = self.roster.ranks.runs();
        runs.find_map(|(ranks, placement)| Some((ranks.start, placement.exit.filter(|&code| code != 0)?)))
    }
}
