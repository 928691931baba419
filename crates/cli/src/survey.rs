//! Asks all of a job's machines at once what they know, for `regrow status` and `regrow events`.

use crate::client::Client;
use crate::report::Result;
use regrow_control::{JobState, View};
use regrow_job::{Costs, JobDir, RankReport, Reply, Request};
use regrow_protocol::roster::End;
use regrow_protocol::{Life, MachineId};
use std::collections::{BTreeMap, HashMap, HashSet};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

/// Leaves time to print the answer within two seconds.
const PATIENCE: Duration = Duration::from_millis(1500);
/// Once the end is on disk, daemons that are still leaving add only their counters.
const PATIENCE_AFTER_END: Duration = Duration::from_millis(300);

#[derive(Default)]
pub struct Survey {
    /// The newest view, with a `state` that also allows for farewells and silence.
    pub view: View,
    pub end: Option<End>,
    pub reports: HashMap<Life, RankReport>,
    /// The costs of each machine that answered.
    pub answered: HashMap<MachineId, Costs>,
    /// The same for those that have left, by name.
    pub left: BTreeMap<String, Costs>,
    /// Addresses that could not be reached, and whether that is because nothing listens there.
    pub failed: HashMap<SocketAddr, bool>,
}

/// Greater for a view that is to be believed before another.
pub fn freshness(view: &View) -> (u64, bool) {
    (view.roster.version, view.has_quorum)
}

impl Survey {
    pub fn take(job: &JobDir) -> Result<Survey> {
        let started = Instant::now();
        let mut survey = Survey::default();
        let patience = if job.last_farewell().is_some_and(|last| last.committed) {
            PATIENCE_AFTER_END
        } else {
            PATIENCE
        };
        survey.ask(job, started + patience)?;
        survey.end.clone_from(&survey.view.roster.end);

        // Read again, because a daemon that has just refused wrote its farewell before it left.
        let mut farewell = job.last_farewell();
        let has_quorum = survey.view.has_quorum;
        if let Some(farewell) = farewell.take_if(|farewell| farewell.committed || !has_quorum) {
            let is_newest = farewell.view.roster.version >= survey.view.roster.version;
            survey.add_reports(farewell.ranks);
            survey.left = farewell.costs;
            if is_newest {
                survey.view = farewell.view;
            }
            if farewell.committed || is_newest {
                survey.end = Some(farewell.end);
            }
        }

        let all_refuse = job.addresses().iter().all(|address| survey.failed.get(address) == Some(&true));
        survey.view.state = match &survey.end {
            Some(_) if survey.view.roster.end.is_some() => survey.view.state,
            Some(end) if end.halted => JobState::Halted,
            Some(_) => JobState::Finished,
            None if !survey.answered.is_empty() => survey.view.state,
            None if !job.has_started() => JobState::Starting,
            None if all_refuse => JobState::Halted,
            None => JobState::Recovering,
        };
        Ok(survey)
    }

    fn ask(&mut self, job: &JobDir, deadline: Instant) -> Result<()> {
        let mut client = Client::new(job)?;
        let mut asked = HashSet::new();
        let mut to_ask = job.addresses();
        loop {
            for address in to_ask.drain(..).filter(|&address| asked.insert(address)) {
                client.mesh.send_to_address(address, |frame| Request::Status.encode(frame));
            }
            let mut hung_up = Vec::new();
            for failure in client.mesh.drain_failures() {
                self.failed.extend(failure.address.map(|address| (address, failure.error.is_refusal())));
                hung_up.extend(failure.peer.filter(|peer| !self.answered.contains_key(peer)));
            }
            for machine in hung_up.iter().filter_map(|peer| self.view.roster.machines.get(peer)) {
                self.failed.insert(machine.address, true);
            }
            let left = deadline.saturating_duration_since(Instant::now());
            if left.is_zero() || self.is_complete(asked.len()) {
                return Ok(());
            }
            client.wait(left.min(Duration::from_millis(20)));
            client.mesh.receive(|_, machine, frame| {
                let Some((ranks, costs, version)) = Reply::skim_status(frame) else { return };
                self.answered.insert(machine, costs);
                self.add_reports(ranks);
                if (version, true) > freshness(&self.view)
                    && let Some((Reply::Status { view, .. }, _)) = Reply::decode(frame)
                    && freshness(&view) >= freshness(&self.view)
                {
                    to_ask.extend(
                        view.roster
                            .machines
                            .values()
                            .filter(|machine| !machine.lost)
                            .map(|machine| machine.address),
                    );
                    self.view = view;
                }
            });
        }
    }

    /// Lost machines are not waited for, if it is a quorum that says which they are.
    fn is_complete(&self, asked: usize) -> bool {
        let machines = &self.view.roster.machines;
        if machines.is_empty() {
            return self.answered.len() + self.failed.len() >= asked;
        }
        let mut awaited = machines.iter().filter(|(_, machine)| !(machine.lost && self.view.has_quorum));
        awaited
            .all(|(id, machine)| self.answered.contains_key(id) || self.failed.contains_key(&machine.address))
    }

    fn add_reports(&mut self, reports: Vec<RankReport>) {
        let life = |report: &RankReport| Life { rank: report.rank, incarnation: report.incarnation };
        self.reports.extend(reports.into_iter().map(|report| (life(&report), report)));
    }
}
