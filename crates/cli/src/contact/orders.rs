//! Gives a running job an order, and follows what becomes of it. A few daemons are enough for that.

use crate::contact::client::Client;
use crate::contact::news::News;
use crate::contact::survey::Survey;
use crate::random;
use crate::words::{Result, refusal};
use regrow_control::View;
use regrow_job::{JobDir, Reply, Request, ViewSummary};
use regrow_protocol::roster::{Machine, Order, Proposal, Roster, Task};
use regrow_protocol::{MachineId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

const CONTACTS: usize = 3;
const CALL_EVERY: Duration = Duration::from_millis(100);
/// A contact that has not answered with a quorum for this long gives way to another.
const CONTACT_LASTS: Duration = Duration::from_secs(1);
/// While none has, each gets longer, up to this. A slow machine would otherwise lose every connection before its first answer.
const SLOW_CONTACT_LASTS: Duration = Duration::from_secs(10);
/// Outlasts an election.
const FAILURE_TIMEOUTS: u32 = 5;

pub struct Liaison {
    job: JobDir,
    client: Client,
    news: News,
    pub view: View,
    /// When each was last of use.
    contacts: BTreeMap<MachineId, Time>,
    turn: usize,
    started: Instant,
    next_call: Time,
    last_quorum: Time,
}

impl Liaison {
    pub fn new(job: &JobDir, survey: &Survey) -> Result<Liaison> {
        Ok(Liaison {
            job: job.clone(),
            client: Client::new(job)?,
            news: News::default(),
            view: survey.view.clone(),
            contacts: BTreeMap::new(),
            turn: 0,
            started: Instant::now(),
            next_call: Time::ZERO,
            last_quorum: Time::ZERO,
        })
    }

    /// Returns once the job has decided. The inner error is its reason for refusing.
    pub fn order(&mut self, task: Task) -> Result<std::result::Result<(), String>> {
        let ticket = random::new_id()?;
        let patience = self.job.description().failure_timeout * FAILURE_TIMEOUTS;
        loop {
            let orders = &self.view.roster.orders;
            if let Some((_, refusal)) = orders.answers.iter().find(|(answered, _)| *answered == ticket) {
                return Ok(refusal.clone().map_or(Ok(()), Err));
            }
            // If another order has taken the number, the view shows that, and this one is void for good.
            let order = Order { number: orders.next, ticket, task: task.clone() };
            self.work(Some(Proposal::Order(order)), patience)?;
        }
    }

    /// Waits a moment for news. It gives up when the job would.
    pub fn follow(&mut self, proposal: Option<Proposal>) -> Result<()> {
        let description = self.job.description();
        self.work(proposal, description.wait_for_machines + description.failure_timeout * FAILURE_TIMEOUTS)
    }

    fn work(&mut self, proposal: Option<Proposal>, patience: Duration) -> Result<()> {
        let now = self.started.elapsed();
        let is_out_of_touch = now > self.last_quorum + CONTACT_LASTS;
        let end = self.view.roster.end.clone();
        if let Some(end) = end.or_else(|| is_out_of_touch.then(|| self.job.committed_end()).flatten()) {
            return Err(refusal!(
                "the job has ended meanwhile, with code {}. See `regrow events`.",
                end.code
            ));
        } else if now > self.last_quorum + patience {
            return Err(refusal!(
                "too few of the job's machines answer to decide anything. The order may still take effect \
                 if they come back. See `regrow status` and `regrow events`."
            ));
        }
        if now >= self.next_call {
            self.next_call = now + CALL_EVERY;
            self.call(proposal.map(Request::Propose), now);
        }
        self.news.pursue(&mut self.client, &self.view, now);
        self.client.wait(CALL_EVERY);
        self.client.mesh.drain_failures().for_each(drop);
        self.client.receive(|_, machine, reply, _| match reply {
            Reply::ViewSummary(view_summary) => {
                if view_summary.has_quorum {
                    self.last_quorum = now;
                    self.contacts.entry(machine).and_modify(|heard| *heard = now);
                }
                self.news.hear(machine, view_summary);
            }
            Reply::View(view) => {
                self.news.settle(machine);
                if ViewSummary::of(&view).freshness() >= ViewSummary::of(&self.view).freshness() {
                    self.view = view;
                }
            }
            _ => {}
        });
        Ok(())
    }

    fn call(&mut self, request: Option<Request>, now: Time) {
        let roster = &self.view.roster;
        let lasts = ((now - self.last_quorum) / 4).clamp(CONTACT_LASTS, SLOW_CONTACT_LASTS);
        let is_spent = |&id: &MachineId, heard: &mut Time| roster.is_lost(id) || now > *heard + lasts;
        self.contacts.extract_if(.., is_spent).for_each(|(id, _)| self.client.mesh.forget(id));
        // Ids are random, so their order spreads the calls over the racks.
        let live: Vec<MachineId> = live(roster).map(|(id, _)| id).collect();
        while self.contacts.len() < CONTACTS.min(live.len()) {
            self.turn += 1;
            self.contacts.entry(live[self.turn % live.len()]).or_insert(now);
        }
        for &id in self.contacts.keys() {
            for request in request.iter().chain([&Request::ViewSummary]) {
                self.client.mesh.send(id, roster.machines[&id].address, |frame| request.encode(frame));
            }
        }
    }
}

pub fn live(roster: &Roster) -> impl Iterator<Item = (MachineId, &Machine)> {
    roster.machines.iter().filter(|(_, machine)| !machine.lost).map(|(&id, machine)| (id, machine))
}

/// The names of `machines` and of all in `racks`, which the job must have had at some time.
pub fn choose(roster: &Roster, machines: &[String], racks: &[String]) -> Result<BTreeSet<String>> {
    let all = || roster.machines.values();
    if let Some(name) = machines.iter().find(|&name| all().all(|machine| machine.name != *name)) {
        return Err(refusal!("the job has no machine called {name}. `regrow status` lists its machines."));
    }
    if let Some(name) = racks.iter().find(|&name| all().all(|machine| machine.rack != *name)) {
        return Err(refusal!("the job has no rack called {name}. `regrow status` lists its racks."));
    }
    let in_racks = live(roster).filter(|(_, machine)| racks.contains(&machine.rack));
    Ok(machines.iter().chain(in_racks.map(|(_, machine)| &machine.name)).cloned().collect())
}

/// The daemons that run under `names` now.
pub fn daemons(roster: &Roster, names: &BTreeSet<String>) -> BTreeSet<MachineId> {
    live(roster).filter(|(_, machine)| names.contains(&machine.name)).map(|(id, _)| id).collect()
}
