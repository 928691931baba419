//! The daemon's main loop. It feeds the protocol with what ranks, peers and the other threads have done.
//!
//! Each round gathers everything that has happened, and then writes once to each peer. The busier
//! the machine, the more messages share a system call.

mod notices;

pub use notices::Notice;

use crate::clients::Clients;
use crate::cores::Cores;
use crate::links::Links;
use crate::log::Spiller;
use crate::metrics::Metrics;
use crate::site::{Site, Surroundings};
use crate::tenant::News;
use mio::{Events, Poll, Token};
use regrow_control::{JobState, View};
use regrow_protocol::machine::{Machine, Peer, TICK};
use regrow_protocol::message::Message;
use regrow_protocol::{Rank, Time};
use regrow_wire::Mesh;
use std::io;
use std::ops::Range;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

pub const WAKER: Token = Token(0);
pub const BELL: Token = Token(1);
pub const PEERS: Range<usize> = 1 << 10..1 << 20;
pub const CLIENTS: Range<usize> = 1 << 20..1 << 21;
/// Plus the rank.
pub const RANKS: usize = 1 << 21;

/// How long the loop sleeps while a logger is being waited for, and may have to be passed over.
const DOZE: Duration = Duration::from_millis(4);

/// Receipts that nobody waits for may linger at least this long, before they get a write of their own.
const LINGER: Duration = Duration::from_micros(600);

pub struct Courier {
    pub poll: Poll,
    pub events: Events,
    pub notices: Receiver<Notice>,
    pub machine: Machine,
    pub site: Site,
    pub peers: Mesh,
    pub links: Links,
    pub clients: Clients,
    pub spiller: Spiller,
    pub metrics: Option<Metrics>,
    pub view: View,
    pub news: News,
    pub last_work: Time,
    /// When no frame was last lingering.
    pub last_cleared: Time,
}

/// Borrows the courier's world, leaving its machine free.
macro_rules! world {
    ($courier:ident) => {
        &mut Surroundings {
            site: &mut $courier.site,
            peers: &mut $courier.peers,
            clients: &mut $courier.clients.mesh,
        }
    };
}
use world;

impl Courier {
    /// Works for one [`TICK`].
    pub fn run_for_a_tick(&mut self) -> io::Result<()> {
        self.run_for_a_tick_or_until(|_| false)
    }

    /// `is_done` is asked before each round.
    pub fn run_for_a_tick_or_until(
        &mut self,
        mut is_done: impl FnMut(&mut Courier) -> bool,
    ) -> io::Result<()> {
        crate::watchdog::note_tick();
        let mut now = self.site.clock.now();
        let end = now + TICK;
        self.machine.tick(now, world!(self));
        self.peers.tick(Instant::now());
        self.clients.tick(&self.view, now);
        self.site.most_logger_bytes = self.site.most_logger_bytes.max(self.machine.logger_bytes());
        let interval = self.site.job.description().checkpoint_every;
        let patience = crate::watchdog::patience(self.site.job.description().failure_timeout);
        for tenant in self.site.tenants.values_mut() {
            tenant.tick();
            tenant.check_log(now, patience).into_iter().for_each(|unfit| self.site.member.propose(unfit));
            tenant.warm_staging(&self.site.vault, now, interval);
        }
        self.read_gauges(now);
        self.site.stops.tick(now, self.site.tenants.values().map(|tenant| (tenant.life, tenant.processes())));
        if let Some(metrics) = &mut self.metrics {
            metrics.tick(&self.machine, &self.site, &self.view, now);
        }
        while now < end && !is_done(self) {
            let has_worked = self.round(now);
            now = self.site.clock.now();
            if has_worked {
                self.last_work = now;
            }
            if self.wait(now, end.saturating_sub(now), has_worked)? {
                now = self.site.clock.now();
                self.last_work = now;
            }
        }
        Ok(())
    }

    /// Leaves all output with the job, even if a console is still there. Says whether there is no more to wait for.
    pub fn leave_output(&mut self) -> bool {
        let console = self.site.console.take();
        self.machine.leave_output(self.site.clock.now(), world!(self));
        self.site.console = console;
        !self.site.is_leaving_output()
    }

    /// Says whether any rank had news.
    fn round(&mut self, now: Time) -> bool {
        while let Ok(notice) = self.notices.try_recv() {
            self.handle_notice(notice, now);
        }
        self.peers.receive(|peers, from, frame| {
            let Some((message, body)) = Message::decode(frame) else { return };
            let world = &mut Surroundings { site: &mut self.site, peers, clients: &mut self.clients.mesh };
            self.machine.handle_message(Peer::Machine(from), &message, body, now, world);
        });
        self.wake_ranks();
        self.clients.serve(&mut self.machine, &mut self.site, &mut self.peers, &self.view, now);
        let has_worked = self.attend_ranks(now);

        // Leases are reckoned from this moment, so it must not be earlier than what was just heard.
        let now = self.site.clock.now();
        loop {
            self.machine.flush(now, world!(self));
            self.peers.flush();
            let has_new_room = self.site.has_new_room(&self.peers);
            if !self.loop_back(now) && !has_new_room {
                break;
            }
        }
        self.clients.mesh.flush();
        self.time_receipts(now);
        self.tend_logs(now);
        self.wake_ranks();
        for failure in self.peers.drain_failures() {
            tracing::debug!("lost a connection: {failure:?}");
            failure.peer.into_iter().for_each(|peer| self.site.member.unreachable(peer));
            if let Some(complaint) = self.links.handle_failure(&failure, &self.view, now) {
                self.site.member.propose(complaint);
            }
        }
        has_worked
    }

    /// Waits for something to happen, and says whether anything did.
    fn wait(&mut self, now: Time, most: Duration, has_worked: bool) -> io::Result<bool> {
        let has_backlog =
            self.peers.has_backlog() || self.clients.mesh.has_backlog() || !self.site.loopback.is_empty();
        let is_drowsy = !has_backlog && now >= self.last_work + self.site.cores.spin();
        let most = most.min(self.flush_lingering(now, has_worked));
        let mut timeout = Duration::ZERO;
        // If one of those writes failed, its link has just been listed for reading.
        if is_drowsy && !self.peers.has_backlog() {
            self.site.tenants.values().for_each(|tenant| tenant.link.doze());
            let machine = &self.machine;
            if !self
                .site
                .tenants
                .iter_mut()
                .any(|(&rank, tenant)| tenant.has_news() && !machine.is_congested(rank))
            {
                timeout = if machine.is_waiting() { most.min(DOZE) } else { most };
            }
        } else if !has_backlog && !has_worked {
            std::thread::yield_now();
        }
        match self.poll.poll(&mut self.events, Some(timeout)) {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
            _ => {}
        }
        if is_drowsy {
            self.site.tenants.values().for_each(|tenant| tenant.link.rise());
        }
        for event in &self.events {
            if !self.peers.ready(event)
                && !self.clients.mesh.ready(event)
                && let Some(rank) = event.token().0.checked_sub(RANKS)
                && let Some(tenant) = self.site.tenants.get_mut(&(rank as Rank))
            {
                tenant.stirred = true;
            }
        }
        Ok(!self.events.is_empty())
    }

    /// Writes the frames that have lingered long enough. Says how soon to ask again.
    fn flush_lingering(&mut self, now: Time, has_worked: bool) -> Duration {
        // A write of their own is best made when no payload is waiting behind it.
        let due = self.last_cleared + if has_worked { 2 * LINGER } else { LINGER };
        if self.peers.has_lingering() && now < due {
            return due - now;
        }
        self.peers.flush_lingering();
        self.last_cleared = now;
        TICK
    }

    fn attend_ranks(&mut self, now: Time) -> bool {
        let mut has_worked = false;
        let mut next = 0;
        while let Some((&rank, tenant)) = self.site.tenants.range_mut(next..).next() {
            next = rank + 1;
            if tenant.is_starting() {
                tenant.finish_starting(&self.site.job, &mut self.news);
                self.news.proposals.drain(..).for_each(|proposal| self.site.member.propose(proposal));
            }
            if (tenant.has_news() || tenant.stirred) && !self.machine.is_congested(rank) {
                tenant.attend(&mut self.news, &self.site.registry);
                if self.site.cores == Cores::ToSpare {
                    tenant.log.prepare();
                }
                has_worked |= self.pass_on_news(rank, now);
            }
        }
        has_worked
    }

    fn read_gauges(&mut self, now: Time) {
        let is_recovering = self.view.state == JobState::Recovering || !self.view.suspects.is_empty();
        for status in self.machine.statuses() {
            if let Some(tenant) = self.site.tenants.get_mut(&status.life.rank) {
                let waited = tenant.is_running().then(|| tenant.link.waited());
                tenant.gauges.read(&status, waited, is_recovering, now, &mut self.site.totals);
            }
        }
    }

    fn time_receipts(&mut self, now: Time) {
        let site = &mut self.site;
        for (&rank, tenant) in site.tenants.iter_mut().filter(|(_, tenant)| !tenant.unsaved.is_empty()) {
            if let Some(unsaved) = self.machine.unsaved(rank) {
                let now = site.clock.on_machine(now);
                tenant.unsaved.settle(unsaved.end, unsaved.start, now, &mut site.time_to_saved);
            }
        }
    }

    fn tend_logs(&mut self, now: Time) {
        let mut next = 0;
        while let Some((&rank, tenant)) = self.site.tenants.range_mut(next..).next() {
            next = rank + 1;
            if tenant.log.is_spilling() && !self.machine.is_congested(rank) {
                tenant.log.collect_spilled(now);
            }
            tenant.tend_log(&self.spiller, now, || self.machine.received_backlog(rank), &mut self.news);
            self.pass_on_news(rank, now);
        }
    }

    fn pass_on_news(&mut self, rank: Rank, now: Time) -> bool {
        let has_news = !self.news.events.is_empty();
        for event in self.news.events.drain(..) {
            self.machine.handle_rank(rank, event, now, world!(self));
        }
        self.news.proposals.drain(..).for_each(|proposal| self.site.member.propose(proposal));
        has_news
    }

    /// Hands over what this machine has sent to itself. Says whether there was anything.
    fn loop_back(&mut self, now: Time) -> bool {
        let had_any = !self.site.loopback.is_empty();
        while let Some((message, body)) = self.site.loopback.pop() {
            self.machine.handle_message(
                Peer::Machine(self.site.me),
                &message,
                body.bytes(),
                now,
                world!(self),
            );
        }
        had_any
    }

    fn wake_ranks(&mut self) {
        self.site.tenants.values_mut().for_each(|tenant| tenant.link.wake_rank());
    }
}
