//! Writes the bundles of ranks that fail.
//!
//! A rank's daemon begins as its process dies, and does not wait to see whether that ends the job. Until then the others
//! would go on with their checkpoints, and free what the bundle needs. If the job goes on, the bundle is withdrawn.
//!
//! When the job has ended, the daemon of the rank that ended it makes sure that this one has a bundle. All others stay for
//! as long as that daemon says, since any of them may hold something.

use super::collector::Collector;
use super::format::Fate;
use super::history::{Account, History};
use super::shelf::{MOST_TIME, SILENCE, Shelf, with_beat};
use super::wire::{Ask, Call};
use crate::blocking::{Pending, drop_elsewhere};
use crate::checkpoint::Fetched;
use crate::event_loop::EventLoop;
use crate::log::Extents;
use regrow_control::{View, What};
use regrow_job::JobDir;
use regrow_protocol::machine::{Exit, Manifest};
use regrow_protocol::roster::Roster;
use regrow_protocol::{CheckpointId, Rank, Time};
use regrow_transport::Connection;
use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Mutex, mpsc};
use std::time::{Duration, Instant};

/// Many programs omit `MPI_Finalize` in all ranks. Such a job has mostly ended this long after its first exit.
const AFTER_DESERTION: Duration = Duration::from_millis(1800);

#[derive(Default)]
pub struct Bundles {
    histories: BTreeMap<Rank, History>,
    /// Whether a rank has been captured whose receipts have not been kept yet.
    has_new_capture: bool,
    /// Those of the vault's that are for a bundle.
    pub(super) fetches: Vec<(CheckpointId, mpsc::Sender<Result<Fetched, String>>)>,
    pub waiters: Waiters,
    failed: BTreeMap<Rank, Failure>,
}

struct Failure {
    /// Its sends and receives by then.
    progress: u64,
    /// When to begin its bundle, until that has been done.
    due: Option<Time>,
    /// The bundle is being written, or withdrawn.
    writing: Option<Pending<()>>,
    is_withdrawn: bool,
    /// Until it has been written: what a rank that is being restarted had sent, which the bundles of others may need.
    sent: BTreeMap<Rank, Extents>,
}

/// The calls of the daemons that stay for this one. `None` once they have been let go.
#[derive(Clone)]
pub struct Waiters(Arc<Mutex<Option<Vec<Connection>>>>);

impl Default for Waiters {
    fn default() -> Waiters {
        Waiters(Arc::new(Mutex::new(Some(Vec::new()))))
    }
}

impl Waiters {
    pub(super) fn add(&self, connection: Connection) {
        self.0.lock().unwrap().iter_mut().zip([connection]).for_each(|(all, it)| all.push(it));
    }

    fn hold(&self) {
        for connection in self.0.lock().unwrap().iter_mut().flatten() {
            connection.queue(|_| {});
            let _ = connection.flush();
        }
    }

    fn release(&self) {
        self.0.lock().unwrap().take();
    }
}

impl Bundles {
    pub fn history(&mut self, rank: Rank) -> &mut History {
        self.histories.entry(rank).or_default()
    }

    pub fn note_capture(&mut self, id: CheckpointId, manifest: &Manifest, now: Time) {
        self.history(id.rank).note_capture(id.number, manifest, now);
        self.has_new_capture = true;
    }

    pub(super) fn sent_before_crash(&self, from: Rank, to: Rank) -> Option<&Extents> {
        self.failed.get(&from)?.sent.get(&to)
    }

    /// Takes the outcome of a fetch if that was for a bundle, and otherwise gives it back.
    pub fn claim(
        &mut self,
        id: CheckpointId,
        outcome: Result<Fetched, String>,
    ) -> Option<Result<Fetched, String>> {
        let Some(index) = self.fetches.iter().position(|it| it.0 == id) else { return Some(outcome) };
        let _ = self.fetches.swap_remove(index).1.send(outcome);
        None
    }
}

/// The rank whose failure has ended the job, if that is how it ended.
pub fn culprit(view: &View) -> Option<Rank> {
    let roster = &view.roster;
    let end = roster.end.as_ref().filter(|end| end.code != 0 && !end.halted && !roster.is_stopped())?;
    let exit_of = |rank| roster.placement(rank)?.exit;
    let finishes = || roster.finishes.iter().filter(|(_, it)| !it.has_left_work && !it.is_terminated);
    // Only the first abort is noted, and it is no exit.
    let aborter = finishes().find(|(rank, _)| exit_of(**rank).is_none());
    let crasher = match view.events.iter().rev().nth(1).map(|event| &event.what) {
        Some(&What::RankGivenUp { rank, .. }) => Some(rank),
        _ => None,
    };
    let failed = finishes().find(|(rank, _)| exit_of(**rank) == Some(end.code));
    let deserter =
        finishes().find(|(_, it)| it.is_early && end.code == 1 && roster.finishes.len() < roster.ranks.len());
    aborter.map(|it| *it.0).or(crasher).or(failed.or(deserter).map(|it| *it.0))
}

impl EventLoop {
    /// Call when all that the rank has done has been passed on. It has a `fate` if its process has just ended.
    #[inline]
    pub fn follow_for_bundles(&mut self, rank: Rank, fate: Option<Fate>, now: Time) {
        if std::mem::take(&mut self.state.bundles.has_new_capture) {
            for (&rank, history) in &mut self.state.bundles.histories {
                history.keep_receipts(|range| self.machine.receipts(rank, range));
            }
        }
        if let Some(fate) = fate.filter(|&it| it != Fate::Ended(Exit::Orderly(0))) {
            self.note_failure(rank, fate, now);
        }
    }

    #[cold]
    fn note_failure(&mut self, rank: Rank, fate: Fate, now: Time) {
        let Some(account) = self.account(rank, fate, now) else { return };
        let is_wanted = self.state.job.description().writes_bundles()
            && !account.origins.is_empty()
            && fate != Fate::Ended(Exit::Abort(0))
            && self.state.rank_processes.get(&rank).is_some_and(|it| !it.is_terminated);
        let progress = account.standing.progress;
        self.state.bundles.history(rank).last_account = Some(account);
        // A crash is repeated twice, each time from the latest checkpoint. The first reaches furthest back.
        if is_wanted && !self.state.bundles.failed.contains_key(&rank) {
            let due =
                now + if fate == Fate::Ended(Exit::Early(0)) { AFTER_DESERTION } else { Duration::ZERO };
            let crashed = self.state.rank_processes.get(&rank).filter(|_| matches!(fate, Fate::Crashed(_)));
            let sent = crashed.map(|it| it.log.recall_all()).unwrap_or_default();
            let failure = Failure { progress, due: Some(due), writing: None, is_withdrawn: false, sent };
            self.state.bundles.failed.insert(rank, failure);
            self.tick_bundles(now);
        }
    }

    pub fn tick_bundles(&mut self, now: Time) {
        let (state, roster) = (&mut self.state, &self.view.roster);
        let Bundles { histories, failed, .. } = &mut state.bundles;
        let is_here = |rank| roster.placement(rank).is_some_and(|it| it.machine == state.me);
        histories.retain(|&rank, _| is_here(rank));
        let is_success = roster.end.as_ref().is_some_and(|end| end.code == 0);
        failed.retain(|&rank, failure| {
            if failure.writing.take_if(|it| it.poll().is_some()).is_some() {
                drop_elsewhere(std::mem::take(&mut failure.sent));
            }
            let (job, roster) = (state.job.clone(), roster.clone());
            let has_got_further = roster.end.is_none()
                && state.rank_processes.get(&rank).is_some_and(|it| it.link.progress() > failure.progress);
            if failure.due.take_if(|due| now >= *due && roster.end.is_none()).is_some() {
                let account = histories.get(&rank).and_then(|it| it.last_account.clone());
                failure.writing = account.map(|account| {
                    state.workers.run("bundle", move |it| {
                        write_if_among_first(job.directory(it), &roster, rank, &account)
                    })
                });
            } else if failure.writing.is_none() && (is_success || has_got_further) {
                if std::mem::replace(&mut failure.is_withdrawn, true) || failure.due.is_some() {
                    return false;
                }
                failure.writing = Some(state.workers.run("bundle", move |it| {
                    job.directory(it).require_own().map(|()| Shelf::of(job.directory(it)).withdraw(rank))
                }));
            }
            true
        });
    }
}

fn write_if_among_first(job: &JobDir, roster: &Roster, rank: Rank, account: &Account) -> io::Result<()> {
    let shelf = Shelf::make(job)?;
    let Some(place) = shelf.take_place(rank) else { return Ok(()) };
    write(job, roster, &shelf, rank, account, place == 0)
}

/// Another rank may have made the NaN that this one has met. One that `traces` writes that rank's bundle too.
fn write(
    job: &JobDir,
    roster: &Roster,
    shelf: &Shelf,
    rank: Rank,
    account: &Account,
    traces: bool,
) -> io::Result<()> {
    let written = shelf.while_writing(rank, || {
        let mut collector = Collector::new(job, roster, Instant::now() + MOST_TIME);
        let own = collector.begin(rank, account, shelf.path(), true)?;
        let origins = if traces { collector.trace_nans(rank, account) } else { Vec::new() };
        let _ = (!origins.is_empty()).then(|| shelf.note_nan_trace(rank, &origins));
        let lacking = origins.into_iter().filter(|&it| it != rank && !shelf.has(it));
        let others =
            Vec::from_iter(lacking.map(|origin| (origin, collector.begin_now(origin, shelf.path()))));
        collector.finish(own)?;
        for (origin, begun) in others {
            if let Err(cause) = begun.and_then(|it| collector.finish(it)) {
                tracing::info!("a NaN seems to have come from rank {origin}, which has no bundle: {cause}");
            }
        }
        Ok(())
    });
    written.inspect_err(|cause| tracing::info!("rank {rank} has no bundle: {cause}"))
}

/// Call once the job has ended, and keep the event loop running until the function says that all is done, or until the time.
pub fn see_written(event_loop: &mut EventLoop) -> (impl FnMut(&mut EventLoop) -> bool + use<>, Instant) {
    let EventLoop { state, view, .. } = event_loop;
    let (job, roster, waiters) = (state.job.clone(), view.roster.clone(), state.bundles.waiters.clone());
    let culprit = culprit(view).filter(|_| job.description().writes_bundles());
    let mut duty =
        culprit.and_then(|rank| Some((rank, roster.placement(rank)?.machine))).map(|(rank, machine)| {
            if machine != state.me {
                return state.workers.run("bundle-wait", move |blocking| {
                    let mut call =
                        Call::to(machine, &roster, job.directory(blocking), Instant::now() + MOST_TIME)?;
                    call.send(&Ask::Await)?;
                    loop {
                        call.receive(SILENCE)?;
                    }
                });
            }
            let own = state.bundles.failed.get_mut(&rank).and_then(|it| it.writing.take());
            let account =
                state.bundles.history(rank).last_account.clone().filter(|it| !it.origins.is_empty());
            state.workers.run("bundle", move |blocking| {
                let ensure = || {
                    let job = job.directory(blocking);
                    own.into_iter().for_each(|it| it.wait_for(MOST_TIME, blocking));
                    let (Some(account), shelf) = (account, Shelf::of(job)) else { return Ok(()) };
                    let is_its = |it: &super::Index| it.rank == rank && it.standing.fate != Fate::Running;
                    let is_settled = || {
                        shelf.bundles().iter().any(|it| is_its(&it.index))
                            || shelf.why_missing(rank).is_some()
                    };
                    let written = if is_settled() {
                        Ok(())
                    } else {
                        write(job, &roster, &Shelf::make(job)?, rank, &account, false)
                    };
                    shelf.await_writers(|| false);
                    written
                };
                let outcome = with_beat(|| waiters.hold(), ensure);
                waiters.release();
                outcome
            })
        });
    let is_done = move |event_loop: &mut EventLoop| {
        event_loop.tick_bundles(event_loop.state.clock.now());
        duty.take_if(|it| it.poll().is_some());
        let is_writing = event_loop.state.bundles.failed.values().any(|it| it.writing.is_some());
        duty.is_none() && !is_writing
    };
    (is_done, Instant::now() + MOST_TIME)
}
