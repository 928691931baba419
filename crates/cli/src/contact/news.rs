//! Which daemon to ask for its view, given the view summaries that they have sent. One is asked at a time.

use crate::contact::client::Client;
use regrow_control::View;
use regrow_job::{Request, ViewSummary};
use regrow_protocol::{MachineId, Time};
use std::time::Duration;

/// Any one would do, if it answered.
const MOST_LEADS: usize = 8;
const ANSWER_WITHIN: Duration = Duration::from_millis(400);
/// While a large job recovers, it has a new view every few milliseconds.
const REST_PER_RANK: Duration = Duration::from_micros(50);

#[derive(Default)]
pub struct News {
    /// Machines that may know more, the freshest first.
    leads: Vec<(MachineId, ViewSummary)>,
    asked: Option<(MachineId, Time)>,
    last_asked: Option<Time>,
}

impl News {
    pub fn hear(&mut self, machine: MachineId, view_summary: ViewSummary) {
        self.leads.retain(|(other, _)| *other != machine);
        let place = self.leads.partition_point(|(_, other)| other.freshness() >= view_summary.freshness());
        self.leads.insert(place, (machine, view_summary));
        self.leads.truncate(MOST_LEADS);
    }

    /// Notes that `machine` has sent its view.
    pub fn settle(&mut self, machine: MachineId) {
        self.leads.retain(|(other, _)| *other != machine);
        self.asked.take_if(|(asked, _)| *asked == machine);
    }

    /// Whether some machine has a view that is news to one who has `view`.
    pub fn is_pending(&self, view: &View) -> bool {
        let known = ViewSummary::of(view);
        self.leads.iter().any(|(_, view_summary)| view_summary.is_news_to(&known))
    }

    pub fn may_come_from(&self, machine: MachineId) -> bool {
        self.leads.iter().any(|(lead, _)| *lead == machine)
    }

    /// Asks the best lead, unless an answer is awaited, or the last was asked too recently for so large a job.
    pub fn pursue(&mut self, client: &mut Client, view: &View, now: Time) {
        if let Some((silent, _)) = self.asked.filter(|&(_, at)| now >= at + ANSWER_WITHIN) {
            self.settle(silent);
        }
        let known = ViewSummary::of(view);
        self.leads.retain(|(_, view_summary)| view_summary.is_news_to(&known));
        let rest = REST_PER_RANK * view.roster.ranks.len() as u32;
        let is_due = self.asked.is_none() && self.last_asked.is_none_or(|last| now >= last + rest);
        if let Some(&(machine, _)) = self.leads.first().filter(|_| is_due) {
            (self.asked, self.last_asked) = (Some((machine, now)), Some(now));
            // Relays are spared it where they can be.
            if !client.mesh.reply(machine, |frame| Request::View.encode(frame)) {
                client.send(machine, |frame| Request::View.encode(frame));
            }
        }
    }
}
