//! From a proposal to a decision: finding the leader, batching, and running Raft.

use super::Control;
use crate::consensus::{Change, Consensus, RaftMessage};
use crate::history::Batch;
use crate::message::{self, Body, MAX_DATAGRAM, Peer};
use crate::pulse::Pulse;
use crate::rules::{REVIEW_EVERY, VoterId};
use crate::{Command, Silence, electing, pace};
use rand::seq::IndexedRandom;
use regrow_protocol::roster::Proposal;
use regrow_protocol::{MachineId, Time};
use std::time::Duration;

/// Every machine pays for each decision, so a large job makes fewer and larger ones.
pub const PAUSE_PER_MACHINE: Duration = Duration::from_micros(50);
/// Enough to climb the tree. It ends a loop between machines that differ about the tree.
pub(super) const MOST_HOPS: u8 = 8;
/// What the leader drops is submitted again.
const MAX_QUEUED: usize = 1 << 15;

#[derive(Default)]
pub(super) struct Agenda {
    /// This machine's proposals, oldest first, until they are void.
    own: Vec<Command>,
    /// Whether `own` should be submitted again.
    is_due: bool,
    submitted_to: Option<MachineId>,
    /// Ticks since `own` was last empty.
    age: u64,

    /// What the leader has been asked, and has not proposed yet.
    queue: Vec<Command>,
    next_batch: Time,
    /// The latest term in which this machine led.
    led_term: u64,
    /// Ticks since it last did not lead.
    led_for: u64,
    /// Only the pause between batches keeps the queue waiting.
    is_held: bool,
    /// The inquests have aged since the leader last looked.
    review_silence: bool,
    review_links: bool,
    pub review_voters: bool,
    /// The latest review left something to do. Otherwise only a decision calls for another.
    is_electing: bool,
}

impl Agenda {
    pub fn held_until(&self) -> Option<Time> {
        self.is_held.then_some(self.next_batch)
    }
}

impl Control {
    /// Repeats `proposal` to whoever leads, until it has been decided or is void.
    pub fn propose(&mut self, now: Time, proposal: Proposal) {
        self.now = now;
        self.unsettled = true;
        self.keep_submitting(Command::Propose(proposal));
    }

    pub(super) fn keep_submitting(&mut self, command: Command) {
        if !self.agenda.own.contains(&command) {
            self.agenda.own.push(command);
            self.agenda.is_due = true;
        }
    }

    /// The voters would wait a third of the failure timeout for a leader whose port does not refuse them.
    pub(super) fn announce_death_of(&mut self, leader: MachineId) {
        for voter in self.ledger().voting_machines() {
            if voter != leader && voter != self.config.id {
                self.send_to_member(voter, &Body::Superseded(leader));
            }
        }
        self.depose(leader);
    }

    pub(super) fn depose(&mut self, dead: MachineId) {
        let Some((voter, group)) = self.history.ledger.voters().id_of(dead).zip(self.consensus.as_mut())
        else {
            return;
        };
        if group.give_up_on(voter) && group.voters().iter().find(|&&it| it != voter) == Some(&group.id()) {
            // Any that had not heard yet would refuse their votes.
            self.announce_death_of(dead);
            self.consensus.iter_mut().for_each(Consensus::campaign);
        }
    }

    pub(super) fn tick_deciding(&mut self) {
        self.consensus.iter_mut().for_each(Consensus::tick);
        self.beat();
        let is_leader = self.is_leader();
        let agenda = &mut self.agenda;
        agenda.age = if agenda.own.is_empty() { 0 } else { agenda.age + 1 };
        agenda.is_due |= agenda.age % pace::RETRY == pace::RETRY - 1;
        agenda.review_silence = true;
        // Reviews measure time, so a new leader waits a whole period, whenever its predecessor called the last.
        agenda.led_for = if is_leader { agenda.led_for + 1 } else { 0 };
        let is_due = agenda.led_for.is_multiple_of(pace::ticks(&self.config, REVIEW_EVERY));
        agenda.review_links = is_leader && (agenda.review_links || is_due);
        agenda.review_voters |= agenda.is_electing;
    }

    fn beat(&mut self) {
        let Some(group) = self.consensus.as_ref().filter(|group| group.is_leader()) else { return };
        // A start that cannot be committed must not keep every machine waiting for ever.
        if !self.founding.as_ref().is_some_and(|founding| founding.is_stuck(&self.config)) {
            let (started, leader) = (self.founding.is_none(), Some(self.config.id));
            self.contact.hear(Pulse { started, term: group.term(), count: self.tick, leader });
        }
    }

    pub(super) fn take_raft(&mut self, from: MachineId, bytes: &[u8]) {
        let Some(message) = RaftMessage::decode(bytes) else { return };
        let holder = |voter| self.voter(voter).map(|peer| peer.id);
        if holder(message.from()) == Some(from) && holder(message.to()) == Some(self.config.id) {
            self.consensus.get_or_insert_with(|| Consensus::recruit(message.to())).step(message);
        }
    }

    fn voter(&self, voter: VoterId) -> Option<Peer> {
        match &self.founding {
            Some(founding) => founding.holder(voter),
            None => self.member(self.ledger().voters().machine(voter)?),
        }
    }

    pub(super) fn take_submission(&mut self, commands: Vec<Command>, hops: u8) {
        if self.is_leader() {
            let room = MAX_QUEUED.saturating_sub(self.agenda.queue.len());
            self.agenda.queue.extend(commands.into_iter().take(room));
        } else if let Some((above, hops)) = self.above().zip(hops.checked_sub(1)) {
            self.submit_to(above, &commands, hops);
        }
    }

    /// In pieces that each fit a datagram, since they may be complaints that this machine's connections do not work.
    fn submit_to(&mut self, id: MachineId, commands: &[Command], hops: u8) {
        let body = Body::Submit { commands: commands.to_vec(), hops };
        if commands.len() > 1 && message::encode(&self.header(Some(id)), &body).len() > MAX_DATAGRAM {
            commands.chunks(commands.len().div_ceil(2)).for_each(|half| self.submit_to(id, half, hops));
        } else {
            self.send_to_member(id, &body);
        }
    }

    /// The next machine on the way to the leader, which so hears from a few only.
    pub(super) fn above(&self) -> Option<MachineId> {
        self.ledger().parent(self.config.id).or(self.contact.pulse.leader)
    }

    pub(super) fn decide(&mut self) {
        self.advance_raft();
        self.submit_own();
        self.agenda.is_held = false;
        // A group of one commits at once, and may then have more to propose.
        while self.lead() {
            self.advance_raft();
        }
    }

    fn submit_own(&mut self) {
        if self.founding.is_some() || self.agenda.own.is_empty() {
            return;
        }
        let leader = self.contact.pulse.leader;
        let has_new_leader = std::mem::replace(&mut self.agenda.submitted_to, leader) != leader;
        self.agenda.own.retain(|command| !self.history.ledger.is_void(command));
        if !(std::mem::take(&mut self.agenda.is_due) || has_new_leader) || self.agenda.own.is_empty() {
            return;
        }
        let commands = self.agenda.own.clone();
        // The way up may be what is broken. Those that this machine watches sit anywhere in the tree.
        let mut detours = Vec::new();
        if self.agenda.age >= pace::RETRY {
            detours.extend(&self.neighbours.watched);
        }
        if self.agenda.age >= pace::FAILURE {
            detours.extend(self.ledger().voting_machines());
        }
        if let Some(&detour) = detours.choose(&mut self.rng) {
            self.submit_to(detour, &commands, MOST_HOPS);
        }
        self.take_submission(commands, MOST_HOPS);
    }

    fn advance_raft(&mut self) {
        let Some(group) = &mut self.consensus else { return };
        let progress = group.advance(self.history.index);
        if !group.is_leader() {
            self.agenda.queue.clear();
        } else if std::mem::replace(&mut self.agenda.led_term, group.term()) != group.term() {
            self.beat();
            // Its inquests may have aged while nobody could hear it. Now that some can, it asks once more.
            self.inquests.adjourn(pace::RETRY);
        }
        for (index, batch) in progress.committed {
            self.history.commit(index, batch);
        }
        self.digest_decisions();
        for (voter, bytes) in progress.messages {
            if let Some(peer) = self.voter(voter) {
                self.send(peer, &Body::Raft(bytes));
            }
        }
    }

    /// Returns whether it proposed anything. What comes in while one batch is in flight forms the next.
    fn lead(&mut self) -> bool {
        let is_idle = self.consensus.as_ref().is_some_and(Consensus::is_idle_leader);
        if !is_idle || self.is_over() || self.ledger().roster().end.is_some() {
            return false;
        }
        let mut commands = self.next_commands();
        let group = self.consensus.as_mut().expect("it leads");
        // A voter follows a change of the group only once it hears that the change is committed. So
        // the ledger, and with it `can_lose`, counts a new voter only after one more entry has told a majority.
        let is_recorded =
            self.founding.is_some() || self.history.ledger.voters().are(group.voters(), group.learners());
        if !is_recorded {
            commands.push(Command::Voters {
                elected: group.voters().to_vec(),
                learners: group.learners().to_vec(),
            });
        }
        let review = self.founding.is_none() && is_recorded && std::mem::take(&mut self.agenda.review_voters);
        let change = review.then(|| electing::next_change(&self.history.ledger, group)).flatten();
        if review {
            // No decision tells the leader when a successor has become able to take over.
            let roster = self.history.ledger.roster();
            let is_leaving = roster.is_leaving(self.config.id) || roster.gray.contains_key(&self.config.id);
            self.agenda.is_electing = change.is_some() || !group.learners().is_empty() || is_leaving;
        }
        // Another entry would leave the successor behind, and cost it the election.
        if let Some(change) = change.filter(|it| commands.is_empty() || !matches!(it, Change::HandOver(_))) {
            group.reconfigure(change);
        }
        if commands.is_empty() {
            return change.is_some();
        }
        group.propose(&Batch { unix_ms: self.unix_ms_at_zero + self.now.as_millis() as u64, commands });
        self.agenda.next_batch = self.now + PAUSE_PER_MACHINE * self.ledger().seats().len() as u32;
        true
    }

    fn next_commands(&mut self) -> Vec<Command> {
        if let Some(founding) = &self.founding {
            let elected = (1..=founding.voters().len() as VoterId).collect();
            let voters = Command::Voters { elected, learners: Vec::new() };
            return founding
                .berths(&self.config)
                .map_or_else(Vec::new, |berths| vec![Command::Start(berths), voters]);
        }
        let mut commands = Vec::new();
        if std::mem::take(&mut self.agenda.review_silence) {
            let verdict = self.inquests.verdict(self.ledger().suspects(), self.patience());
            let tick_us = pace::tick(&self.config).as_micros() as u64;
            let silent_ms = self.inquests.longest_silence(self.tick).saturating_mul(tick_us) / 1000;
            commands.extend(verdict.map(|silence| Command::Silence(Silence { silent_ms, ..silence })));
            let unix_ms = self.unix_ms_at_zero + self.now.as_millis() as u64;
            commands.extend(self.ledger().due_balance_review(unix_ms).map(Command::ReviewBalance));
        }
        if std::mem::take(&mut self.agenda.review_links) {
            commands.extend(self.ledger().next_link_review().map(Command::ReviewLinks));
        }
        if self.now >= self.agenda.next_batch {
            #[expect(
                clippy::disallowed_types,
                reason = "it is only asked what it contains, so its order never shows"
            )]
            let mut seen = std::collections::HashSet::new();
            commands.extend(self.agenda.queue.iter().filter(|&command| seen.insert(command)).cloned());
            self.agenda.queue.clear();
        }
        commands.retain(|command| !self.ledger().is_void(command));
        self.agenda.is_held = commands.is_empty() && !self.agenda.queue.is_empty();
        commands
    }
}
