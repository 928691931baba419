//! Tells a machine's own broken mount from an outage of the file server.
//!
//! Each daemon keeps asking the file systems of the job directory and the working directories for their size, which no
//! client answers from its cache. While a rank is stopped in a file system, it asks all that have a server. It reports
//! those that hang or give only errors. A few other machines then ask the same paths, as *witnesses*. If one has had
//! answers throughout `--wait-for-machines`, the trouble is the reporter's own (`regrow_control`'s rules for outages).
//! So a mount that is merely the last to recover from an outage gets all that time too.
//!
//! Looks are counted and not timed, so a pause of the whole machine is one look.

use crate::blocking::{Pending, Workers};
use crate::daemon_state::DaemonState;
use regrow_control::View;
use regrow_job::Description;
use regrow_protocol::MachineId;
use regrow_protocol::roster::{Outage, Proposal};
use regrow_undo::identity::is_own_disk;
use regrow_undo::outage::is_outage;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

/// Within these bounds, there are thirty looks in the wait for machines.
const PERIODS: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(10));
const LOOKS_UNTIL_REPORTED: u32 = 3;

pub struct OutageWatch {
    period: Duration,
    looks_to_witness: u32,
    next_look: Instant,
    /// The paths that every machine of the job needs.
    needed: BTreeSet<String>,
    /// This machine's mounts, while a rank is stopped.
    mounts: Vec<String>,
    listing: Option<Pending<Vec<String>>>,
    probes: BTreeMap<String, Probe>,
    own: Outage,
    /// For how many looks this machine has had the answers that another lacks, by that one and its report.
    witnessed: BTreeMap<(MachineId, u64), u32>,
}

#[derive(Default)]
struct Probe {
    /// A path has one at a time, so a mount that hangs takes one thread.
    question: Option<Pending<Answer>>,
    /// How many looks in a row have found it unanswered.
    failures: u32,
    is_answering: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Answer {
    FromServer,
    /// Where the file system is not mounted, the directory under it answers.
    FromOwnDisk,
    Outage,
    /// Such as that there is no such path.
    Other,
}

impl Probe {
    /// An own disk's answer will do for a path that `is_needed`, since the job runs there.
    fn look(&mut self, path: &str, is_needed: bool, workers: &Workers) {
        if let Some(question) = &self.question {
            let answer = question.poll().map(|answer| answer.unwrap_or(Answer::Other));
            self.is_answering =
                answer == Some(Answer::FromServer) || is_needed && answer == Some(Answer::FromOwnDisk);
            self.failures = if answer.is_none_or(|it| it == Answer::Outage) { self.failures + 1 } else { 0 };
            if answer.is_none() {
                return;
            }
        }
        let path = path.to_owned();
        self.question = Some(workers.run("outages", move |_| {
            Ok(match rustix::fs::statfs(&*path) {
                Ok(system) if is_own_disk(system.f_type) => Answer::FromOwnDisk,
                Ok(_) => Answer::FromServer,
                Err(errno) if is_outage(errno) => Answer::Outage,
                Err(_) => Answer::Other,
            })
        }));
    }
}

impl OutageWatch {
    pub fn new(job: &crate::blocking::Job) -> OutageWatch {
        let description @ Description { wait_for_machines, failure_timeout, .. } = job.description();
        let period = (*wait_for_machines / 30).clamp(PERIODS.0, PERIODS.1);
        let wait = crate::timeouts::call_timeout(*failure_timeout).max(*wait_for_machines);
        let paths = description.working_directories().into_iter().chain([job.path()]);
        OutageWatch {
            period,
            looks_to_witness: wait.div_duration_f64(period).ceil() as u32,
            next_look: Instant::now() + period,
            needed: paths.map(|path| path.to_string_lossy().into()).collect(),
            mounts: Vec::new(),
            listing: None,
            probes: BTreeMap::new(),
            own: Outage::default(),
            witnessed: BTreeMap::new(),
        }
    }

    pub fn tick(&mut self, state: &DaemonState, view: &View) {
        let job = state.job.description();
        if Instant::now() < self.next_look || !job.protection || view.roster.version == 0 {
            return;
        }
        self.next_look = Instant::now() + self.period;
        let (outages, has_stopped_rank) = (&view.roster.outages, state.stops.has_any_in_file_system());
        self.list_mounts(has_stopped_rank, &state.workers);
        let well = view.roster.machines.iter().filter(|(id, it)| !it.lost && !outages.contains_key(id));
        let is_witness = well.clone().take(job.k as usize).any(|(&id, _)| id == state.me);
        let to_witness = Vec::from_iter(outages.iter().filter(|(_, it)| is_witness && it.is_in_the_way));

        let others = to_witness.iter().flat_map(|(_, outage)| &outage.paths);
        let wanted = BTreeSet::from_iter(self.needed.iter().chain(&self.mounts).chain(others).cloned());
        self.probes.retain(|path, probe| wanted.contains(path) || probe.failures > 0);
        wanted.into_iter().for_each(|path| _ = self.probes.entry(path).or_default());
        for (path, probe) in &mut self.probes {
            probe.look(path, self.needed.contains(path), &state.workers);
        }

        let paths =
            Vec::from_iter(self.needed.iter().chain(&self.mounts).filter(|path| self.is_out(path)).cloned());
        let is_in_the_way = !paths.is_empty() && (has_stopped_rank || job.archive_every.is_some());
        if (&paths, is_in_the_way) != (&self.own.paths, self.own.is_in_the_way) {
            match &paths[..] {
                [] => tracing::info!("this machine has no more file systems that it waits for"),
                paths => tracing::warn!("this machine gets no answer from {}", paths.join(", ")),
            }
            self.own = Outage { report: self.own.report + 1, paths, is_in_the_way };
        }
        if outages.get(&state.me) != Some(&self.own).filter(|own| !own.paths.is_empty()) {
            state.member.propose(Proposal::Outage { machine: state.me, outage: self.own.clone() });
        }
        let is_general =
            self.own.paths.iter().any(|it| self.needed.contains(it)) && outages.len() >= well.count();
        state.rank_processes.values().for_each(|rank| rank.set_outage_general(is_general));

        let earlier = std::mem::take(&mut self.witnessed);
        for (&machine, Outage { report, paths, .. }) in to_witness {
            if paths.iter().all(|path| self.probes[path].is_answering) {
                let looks = earlier.get(&(machine, *report)).map_or(0, |looks| looks + 1);
                self.witnessed.insert((machine, *report), looks);
                if looks >= self.looks_to_witness {
                    state.member.propose(Proposal::OutageIsOwn { machine, report: *report });
                }
            }
        }
    }

    fn list_mounts(&mut self, are_wanted: bool, workers: &Workers) {
        if !are_wanted {
            (self.mounts, self.listing) = Default::default();
        } else if let Some(listing) = &self.listing {
            let listed = listing.poll().and_then(Result::ok).unwrap_or_default();
            self.mounts.extend(listed.into_iter().filter(|path| !self.needed.contains(path)));
        } else {
            self.listing = Some(workers.run("outages", |blocking| Ok(crate::mounts::served(blocking))));
        }
    }

    fn is_out(&self, path: &str) -> bool {
        self.probes.get(path).is_some_and(|probe| probe.failures >= LOOKS_UNTIL_REPORTED)
    }

    /// For a machine that has been lost. It would be no use as a spare before what it has reported answers again.
    pub fn is_mended(&mut self, workers: &Workers) -> bool {
        self.probes.retain(|path, probe| self.own.paths.contains(path) && probe.failures > 0);
        self.probes.iter_mut().for_each(|(path, probe)| probe.look(path, true, workers));
        self.probes.is_empty()
    }
}
