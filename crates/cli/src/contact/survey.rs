//! Asks all of a job's machines what they know, for `regrow status` and `regrow events`.
//!
//! A few are called, and one of them gives the view. In a large job the rest are asked through that
//! one, along the connections that daemons keep open. Whoever is still missing then is called too.

use crate::contact::client::Client;
use crate::contact::news::News;
use crate::contact::{address, mismatch};
use crate::words::timeline::{Present, Timeline};
use crate::words::{Result, refusal};
use regrow_control::{Event, JobState, View};
use regrow_job::{Costs, JobDir, RankReport, Reply, Request, TRUNK, Tree, ViewSummary};
use regrow_protocol::roster::End;
use regrow_protocol::{IncarnationId, MachineId};
use std::collections::{BTreeMap, HashMap, HashSet};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

/// Leaves time to print the answer within two seconds.
const PATIENCE: Duration = Duration::from_millis(1400);
/// So many times as long, once a daemon has a view to give. Without one, a running job would seem not to have started.
const FOR_FIRST_VIEW: u32 = 5;
/// How long the first few get to answer, and then the tree. A silent relay hides those behind it.
const HEAD_START: Duration = Duration::from_millis(400);
/// Once the end is on disk, daemons that are still leaving add only their counters. A large job's are not asked.
const PATIENCE_AFTER_END: Duration = Duration::from_millis(300);
/// A job that runs gives two heartbeats in this time.
const WATCH_HEARTBEAT: Duration = Duration::from_secs(5);
/// An older one is not worth watching, even if the clocks differ somewhat.
const OLDEST_HEARTBEAT_MS: u64 = 60_000;

#[derive(Default)]
pub struct Survey {
    /// The newest view, with a `state` and a `can_lose` that also allow for exit records, silence and ranks that cannot move.
    pub view: View,
    pub end: Option<End>,
    pub reports: HashMap<IncarnationId, RankReport>,
    /// The costs of each machine that answered.
    pub answered: HashMap<MachineId, Costs>,
    /// The same for those that have left, by name.
    pub left: BTreeMap<String, Costs>,
    /// See [`ExitRecord::leases_left`](regrow_job::ExitRecord::leases_left).
    pub leases_left: Option<Duration>,
    /// Addresses that could not be reached, and whether that is because nothing listens there.
    pub failed: HashMap<SocketAddr, bool>,
    /// The daemons that would not talk to this command, and why.
    mismatches: BTreeMap<SocketAddr, String>,
    ignores_other_jobs: bool,
    /// How long the first view may take, if that is longer than usual.
    patience_for_view: Duration,
    /// How many addresses were called.
    called: usize,
}

impl Survey {
    pub fn take(job: &JobDir) -> Result<Survey> {
        Survey::default().fill(job)
    }

    /// For a command that needs the job to run. It gives slow machines as long as the job would.
    pub fn take_patiently(job: &JobDir) -> Result<Survey> {
        Survey::take_within(job, job.description().failure_timeout + PATIENCE * FOR_FIRST_VIEW)
    }

    pub fn take_within(job: &JobDir, patience_for_view: Duration) -> Result<Survey> {
        Survey { patience_for_view, ..Survey::default() }.fill(job)
    }

    /// For a job that is expected to be gone, and whose ports others may have taken.
    pub fn take_among_other_jobs(job: &JobDir) -> Result<Survey> {
        Survey { ignores_other_jobs: true, ..Survey::default() }.fill(job)
    }

    fn fill(self, job: &JobDir) -> Result<Survey> {
        let (mut survey, started) = (self, Instant::now());
        // Read first, or a daemon that starts just after it was called would seem to have died.
        let (had_started, addresses) = (job.has_started(), job.addresses());
        if job.committed_end().is_none() {
            survey.ask(job, &addresses, started, PATIENCE)?;
        } else if addresses.len() <= TRUNK {
            survey.patience_for_view = Duration::ZERO;
            survey.ask(job, &addresses, started, PATIENCE_AFTER_END)?;
        }
        survey.end.clone_from(&survey.view.roster.end);

        // Read again, because a daemon that has just refused wrote its exit record before it left.
        let mut exit_record =
            job.last_exit_record().filter(|it| !it.is_from_silence() || survey.answered.is_empty());
        let has_quorum = survey.view.has_quorum;
        if let Some(exit_record) = exit_record.take_if(|exit_record| exit_record.committed || !has_quorum) {
            let is_newest = exit_record.view.roster.version >= survey.view.roster.version;
            survey.add_reports(exit_record.ranks);
            (survey.left, survey.leases_left) = (exit_record.costs, exit_record.leases_left);
            if is_newest {
                survey.view = exit_record.view;
            }
            if exit_record.committed || is_newest {
                survey.end = Some(exit_record.end);
            }
        }

        if survey.view.roster.end.is_none() {
            survey.end = job.marked_finish().or(survey.end);
        }
        if survey.view.events.is_empty() {
            survey.view.events = job.events_on_disk().into();
        }
        // Once the job is known to be over, another may well have its ports. And such an answer proves nothing: anybody can
        // give it at the port of a machine that is gone. With the wrong key, most machines would.
        if let Some((address, why)) = survey.mismatches.first_key_value()
            && 2 * survey.mismatches.len() >= survey.called
            && survey.answered.is_empty()
            && job.committed_end().is_none()
        {
            return Err(refusal!(
                "cannot talk to the job in {}: the daemon at {address} {why}",
                job.path().display()
            ));
        }

        let all_refuse = addresses.iter().all(|address| survey.failed.get(address) == Some(&true));
        let seems_gone = had_started
            && (all_refuse || survey.end.as_ref().is_some_and(|end| end.halted))
            && survey.answered.is_empty()
            && survey.view.roster.end.is_none();
        if let Some(computer) = seems_gone.then(|| where_it_still_runs(job)).flatten() {
            return Err(refusal!(
                "the job in {} is running, but cannot be reached from here. Nothing was done. Ask on {computer}.",
                job.path().display()
            ));
        }
        survey.view.state = match &survey.end {
            Some(_) if survey.view.roster.end.is_some() => survey.view.state,
            Some(end) if end.halted => JobState::Halted,
            Some(_) => JobState::Finished,
            // Without a quorum nobody can note that ranks are gone.
            None if survey.view.state == JobState::Running
                && !survey.view.has_quorum
                && !survey.answered.is_empty() =>
            {
                JobState::Recovering
            }
            None if !survey.answered.is_empty() => survey.view.state,
            None if !had_started => JobState::Starting,
            None if all_refuse => JobState::Halted,
            None => JobState::Recovering,
        };
        // The job takes a few seconds to doubt a machine that is silent. At worst, each is one of those that it can lose.
        let View { roster, suspects, .. } = &survey.view;
        let unsuspected = roster.machines.iter().filter(|(id, it)| !it.lost && !suspects.contains(id));
        let missed = unsuspected.filter(|&(&id, _)| survey.has_missed(id)).count();
        survey.view.can_lose = survey.view.can_lose.saturating_sub(missed as u32);
        if survey.has_rooted_rank() {
            survey.view.can_lose = 0;
        }
        Ok(survey)
    }

    /// Only its own daemon knows that a rank could not be restored on another machine, so no view allows for that.
    pub fn has_rooted_rank(&self) -> bool {
        let is_current = |id: &IncarnationId| {
            self.view.roster.placement(id.rank).is_some_and(|it| it.incarnation == id.incarnation)
        };
        self.reports.iter().any(|(id, report)| report.rooted.is_some() && is_current(id))
    }

    /// Whether the machine did not answer, though the job has not ended.
    pub fn has_missed(&self, machine: MachineId) -> bool {
        self.end.is_none() && !self.answered.contains_key(&machine)
    }

    pub fn require_unended(&self, job: &JobDir) -> Result<()> {
        let Some(End { code, .. }) = self.end else { return Ok(()) };
        Err(refusal!(
            "the job in {} has ended ({}, with code {code}). Nothing was done. `regrow events` tells its story.",
            job.path().display(),
            self.view.state
        ))
    }

    /// For a command that can do nothing with a job that has not started, or is over.
    pub fn require_running(&self, job: &JobDir) -> Result<()> {
        self.require_unended(job)?;
        let path = job.path().display();
        if self.view.state == JobState::Starting {
            Err(refusal!("the job in {path} is not running yet. Nothing was done. Try again once it is."))
        } else if self.answered.is_empty() || self.view.roster.ranks.is_empty() {
            Err(refusal!(
                "no machine of the job in {path} answers: they are gone, or this one cannot reach them. \
                 Nothing was done. See `regrow status`."
            ))
        } else {
            Ok(())
        }
    }

    pub fn timeline(&self, history: &[Event]) -> Timeline {
        let present = match &self.end {
            Some(end) => Present::Ended(end),
            None if self.answered.is_empty() => Present::Unknown,
            None => Present::RunningAt(crate::words::units::now_ms()),
        };
        Timeline::of(history, present)
    }

    fn ask(
        &mut self,
        job: &JobDir,
        known: &[SocketAddr],
        started: Instant,
        patience: Duration,
    ) -> Result<()> {
        let (mut client, mut news) = (Client::new(job)?, News::default());
        let mut called = HashSet::new();
        let mut to_call = first_few(known);
        let mut widen_at = Some(started.elapsed() + HEAD_START);
        loop {
            let now = started.elapsed();
            let have_all_failed = !called.is_empty() && self.failed.len() >= called.len();
            if widen_at.take_if(|at| now >= *at || have_all_failed).is_some() {
                to_call = self.missing(known);
            }
            while client.has_sockets_to_spare()
                && let Some(address) = to_call.pop()
            {
                if called.insert(address) {
                    client.mesh.send_to_address(address, |frame| Request::Status.encode(frame));
                }
            }
            self.called = called.len();
            self.note_failures(&mut client);
            news.pursue(&mut client, &self.view, now);
            let awaits_first_view = self.view.roster.ranks.is_empty() && news.is_pending(&self.view);
            let patience = if awaits_first_view { patience * FOR_FIRST_VIEW } else { patience };
            let is_blind =
                self.view.roster.ranks.is_empty() && (self.answered.is_empty() || awaits_first_view);
            let patience = if is_blind { patience.max(self.patience_for_view) } else { patience };
            if now >= patience || (self.is_complete(known.len()) && !news.is_pending(&self.view)) {
                return Ok(());
            }
            client.wait((patience - now).min(Duration::from_millis(20)));

            let Some(informant) = self.receive(&mut client, &mut news) else { continue };
            let now = started.elapsed();
            if client.routes.is_empty() && self.ask_through(informant, &mut client) {
                (to_call, widen_at) = (Vec::new(), Some(now + HEAD_START));
            } else if client.routes.is_empty() || widen_at.is_none() {
                widen_at = Some(now);
            }
        }
    }

    /// Gives the machine whose view has been adopted, if any.
    fn receive(&mut self, client: &mut Client, news: &mut News) -> Option<MachineId> {
        let (mut informant, mut have_answered) = (None, Vec::new());
        client.receive(|_, machine, reply, _| match reply {
            Reply::Status { ranks, costs, view_summary } => {
                self.answered.insert(machine, *costs);
                self.add_reports(ranks);
                news.hear(machine, view_summary);
                have_answered.push(machine);
            }
            Reply::View(view) => {
                news.settle(machine);
                if ViewSummary::of(&view).freshness() >= ViewSummary::of(&self.view).freshness() {
                    (self.view, informant) = (view, Some(machine));
                }
            }
            _ => {}
        });
        for machine in have_answered.into_iter().filter(|&machine| !news.may_come_from(machine)) {
            client.tidy(machine);
        }
        informant
    }

    /// Says whether the job has a tree, with `entry` in it.
    fn ask_through(&self, entry: MachineId, client: &mut Client) -> bool {
        let (tree, roster, me) = (Tree::new(&self.view), &self.view.roster, client.me);
        if !tree.is_needed() || roster.is_lost(entry) {
            return false;
        }
        client.reroute(roster, |to| tree.route_by_entry(me, entry, to));
        for &machine in roster.machines.keys().filter(|machine| !self.answered.contains_key(machine)) {
            client.send(machine, |frame| Request::Status.encode(frame));
        }
        true
    }

    /// The addresses that are still worth a call. A quorum knows better than the job's directory.
    fn missing(&self, known: &[SocketAddr]) -> Vec<SocketAddr> {
        let machines = &self.view.roster.machines;
        let live = machines.iter().filter(|(id, machine)| !machine.lost && !self.answered.contains_key(id));
        let known = if self.view.has_quorum && !machines.is_empty() { &[] } else { known };
        known.iter().copied().chain(live.map(|(_, machine)| machine.address)).collect()
    }

    fn note_failures(&mut self, client: &mut Client) {
        for failure in client.mesh.drain_failures() {
            self.failed.extend(failure.address.map(|address| (address, failure.error.is_refusal())));
            if !(self.ignores_other_jobs && matches!(failure.error, regrow_transport::Error::AnotherJob)) {
                self.mismatches.extend(failure.address.zip(mismatch::explain(&failure.error)));
            }
            let hung_up = failure.peer.filter(|peer| !self.answered.contains_key(peer));
            if let Some(machine) = hung_up.and_then(|peer| self.view.roster.machines.get(&peer)) {
                self.failed.insert(machine.address, true);
            }
        }
    }

    /// Lost machines and suspects are not waited for, if it is a quorum that says which they are.
    fn is_complete(&self, known: usize) -> bool {
        let machines = &self.view.roster.machines;
        if machines.is_empty() {
            return self.answered.len() + self.failed.len() >= known;
        }
        let is_excused = |id| self.view.roster.is_lost(id) || self.view.suspects.contains(&id);
        let mut awaited = machines.iter().filter(|&(&id, _)| !(self.view.has_quorum && is_excused(id)));
        awaited
            .all(|(id, machine)| self.answered.contains_key(id) || self.failed.contains_key(&machine.address))
    }

    fn add_reports(&mut self, reports: Vec<RankReport>) {
        let incarnation_id =
            |report: &RankReport| IncarnationId { rank: report.rank, incarnation: report.incarnation };
        self.reports.extend(reports.into_iter().map(|report| (incarnation_id(&report), report)));
    }
}

/// A refused call proves little: a job of one computer listens only there, and a firewall may refuse for any other.
fn where_it_still_runs(job: &JobDir) -> Option<String> {
    let is_recent = |&(unix_ms, _): &(u64, _)| {
        crate::words::units::now_ms().saturating_sub(unix_ms) < OLDEST_HEARTBEAT_MS
    };
    let (first, since) = (job.heartbeat_from_elsewhere().filter(is_recent)?, Instant::now());
    while since.elapsed() < WATCH_HEARTBEAT {
        std::thread::sleep(Duration::from_millis(100));
        if let Some((_, computer)) = job.heartbeat_from_elsewhere().filter(|it| *it != first) {
            return Some(computer);
        }
    }
    None
}

/// Spread over the racks, with this machine's own daemon, which no network can delay. The last is called first.
fn first_few(known: &[SocketAddr]) -> Vec<SocketAddr> {
    let own = known.iter().find(|address| address::is_local(address.ip()));
    known.iter().step_by(known.len().div_ceil(TRUNK).max(1)).chain(own).copied().collect()
}
