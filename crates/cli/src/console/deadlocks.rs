//! Asks all machines now and then what their ranks wait for, and tells of a deadlock once.

use crate::contact::client::Client;
use crate::words::wait_graph::WaitGraph;
use regrow_control::{JobState, View};
use regrow_job::{JobDir, RankReport, Request};
use regrow_protocol::{Rank, Time};
use std::collections::BTreeSet;
use std::time::Duration;

const LOOK_EVERY: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Deadlocks {
    asked: Time,
    /// The answers since then.
    reports: Vec<RankReport>,
    /// The ranks that seemed stuck at the last look. A recovery may just have ended then, so one look proves nothing.
    stuck: BTreeSet<Rank>,
    has_told: bool,
}

impl Deadlocks {
    pub fn hear(&mut self, reports: &[RankReport]) {
        self.reports.extend(reports.iter().filter(|report| report.wait.is_some()).cloned());
    }

    pub fn look(&mut self, client: &mut Client, job: &JobDir, view: &View, now: Time) -> Vec<String> {
        if now < self.asked + LOOK_EVERY {
            return Vec::new();
        }
        self.asked = now;
        view.roster.hosts.iter().for_each(|&host| client.send(host, |frame| Request::Status.encode(frame)));
        let graph = WaitGraph::of(&view.roster, std::mem::take(&mut self.reports).iter());
        let deadlock =
            graph.deadlock().filter(|_| view.state == JobState::Running && view.suspects.is_empty());
        let Some(deadlock) = deadlock else {
            (self.stuck, self.has_told) = Default::default();
            return Vec::new();
        };
        let before = std::mem::replace(&mut self.stuck, deadlock.ranks.clone());
        if before.is_disjoint(&self.stuck) || std::mem::replace(&mut self.has_told, true) {
            return Vec::new();
        }
        [
            graph.report(&deadlock),
            vec![format!("the job is left running. For every rank: regrow waits {}", job.path().display())],
        ]
        .concat()
    }
}
