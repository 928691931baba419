//! The daemon's main loop. It feeds the protocol with what ranks, peers and the other threads have done.
//!
//! Each round gathers everything that has happened, and then writes once to each peer. The busier
//! the machine, the more messages share a system call.

mod notices;

use crate::clients::Clients;
use crate::daemon_state::{DaemonIo, DaemonState};
use crate::exits::HeldExits;
use crate::gauges::Reading;
use crate::lanes::Lanes;
use crate::links::Links;
use crate::log::Spiller;
use crate::metrics::Metrics;
use crate::notice::Notice;
use crate::rank_process::{News, arrival};
use crate::ticker::Ticker;
use crate::tokens;
use crate::tuner::Tuner;
use mio::{Events, Poll};
use regrow_control::{JobState, View};
use regrow_protocol::machine::{Machine, Network, Peer, RankEvent, TICK};
use regrow_protocol::message::Message;
use regrow_protocol::{Rank, Time};
use regrow_transport::{Completion, DataNetwork, Haste};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

/// How long the loop sleeps while a logger is being waited for, and may have to be passed over.
const DOZE: Duration = Duration::from_millis(4);

/// Ticks are this long while ranks use their lanes and nothing else happens. It is also how long a message may wait whose
/// rank expected to send another at once, and did not.
const CALM_TICK: Duration = regrow_beat::CALM_TICK;

/// Receipts that nobody waits for may linger at least this long, before they get a write of their own.
const LINGER: Duration = Duration::from_micros(600);

pub struct EventLoop {
    pub poll: Poll,
    pub events: Events,
    pub notices: Receiver<Notice>,
    pub machine: Machine,
    pub state: DaemonState,
    pub peers: Box<dyn DataNetwork>,
    pub ticker: Ticker,
    pub links: Links,
    pub lanes: Lanes,
    pub clients: Clients,
    pub spiller: Spiller,
    pub metrics: Option<Metrics>,
    pub tuner: Tuner,
    pub store_report: crate::store_report::StoreReport,
    pub health: crate::health::Health,
    pub view: View,
    pub news: News,
    pub exits: HeldExits,
    /// The signal that has told this daemon to go, or 0.
    pub signal: Arc<AtomicUsize>,
    pub user_signals: crate::SignalRelay,
    pub last_work: Time,
    /// Whether anything but the traffic on lanes has needed the loop since the last tick.
    pub has_had_work: bool,
    /// When no frame was last lingering.
    pub last_cleared: Time,
}

/// Borrows the event loop's world, leaving its machine free.
macro_rules! world {
    ($event_loop:ident) => {
        &mut DaemonIo {
            state: &mut $event_loop.state,
            peers: &mut *$event_loop.peers,
            clients: &mut $event_loop.clients.mesh,
        }
    };
}
use world;

impl EventLoop {
    /// Works until the next tick.
    pub fn run_for_a_tick(&mut self) -> io::Result<()> {
        self.run_for_a_tick_or_until(|_| false)
    }

    /// `is_done` is asked before each round.
    pub fn run_for_a_tick_or_until(
        &mut self,
        mut is_done: impl FnMut(&mut EventLoop) -> bool,
    ) -> io::Result<()> {
        crate::watchdog::note_tick();
        crate::orphans::reap();
        let mut now = self.state.clock.now();
        let has_routine_news = self.state.rank_processes.values_mut().any(|it| it.link.look());
        let is_idle_spare = self.state.rank_processes.is_empty() && self.view.state == JobState::Running;
        let mut is_calm = !std::mem::take(&mut self.has_had_work) && (has_routine_news || is_idle_spare);
        let mut end = now + self.ticker.set(if is_calm { CALM_TICK } else { TICK });
        self.attend_ranks(now, true);
        self.lanes.tick(&mut self.machine, now, world!(self));
        if let Some(event) = self.exits.tick(&self.view, now) {
            for rank in Vec::from_iter(self.state.rank_processes.keys().copied()) {
                self.machine.handle_rank(rank, event.clone(), now, world!(self));
            }
        }
        self.machine.tick(now, world!(self));
        self.tick_health(now);
        self.peers.tick(Instant::now());
        self.links.tick(now, |peer| self.peers.proves_sound(peer));
        self.clients.tick(&self.view, now);
        self.state.most_logger_bytes = self.state.most_logger_bytes.max(self.machine.logger_bytes());
        let interval = self.state.job.description().first_interval();
        let patience = crate::timeouts::call_timeout(self.state.job.description().failure_timeout);
        for rank_process in self.state.rank_processes.values_mut() {
            rank_process.pacing.end_rest();
            rank_process.check_passing_fence(&self.machine);
            rank_process.open_epoch(&self.machine, self.state.roster.archives.cut);
            let placement = self.state.roster.placement(rank_process.incarnation_id.rank);
            rank_process.log.is_replaying = placement.is_some_and(|it| it.recovering);
            rank_process
                .check_log(now, patience)
                .into_iter()
                .chain(rank_process.check_start(now))
                .chain(rank_process.check_computers())
                .chain(rank_process.check_mark(self.state.me, &self.state.roster))
                .chain(rank_process.check_input())
                .chain(rank_process.check_warning())
                .chain(rank_process.check_doubt(&self.state.roster))
                .chain(rank_process.check_absentee(self.state.roster.absentee))
                .for_each(|proposal| self.state.member.propose(proposal));
            rank_process.warm_staging(&self.state.vault, self.state.cores, now, interval);
        }
        if self.user_signals.poll(&self.view.roster, now) {
            self.user_signals
                .proposal(&self.view.roster)
                .into_iter()
                .for_each(|it| self.state.member.propose(it));
        }
        self.read_gauges(now);
        self.tick_bundles(now);
        self.tuner.tick(&mut self.machine, &mut self.state, &self.view, now);
        self.state.stops.tick(
            now,
            self.state
                .rank_processes
                .values()
                .map(|rank_process| (rank_process.incarnation_id, rank_process.processes())),
        );
        if let Some(pace) = self.state.pace.as_mut().filter(|_| !self.state.roster.is_lost(self.state.me)) {
            let running = self.state.rank_processes.values().filter(|it| it.is_communicating());
            pace.tick(now, running.map(|it| (it.pid(), &it.cpus[..])));
        }
        crate::binding::rebind(&mut self.state, now);
        if let Some(metrics) = &mut self.metrics {
            metrics.tick(&self.machine, &self.state, &self.view, now);
        }
        while now < end && !is_done(self) {
            let has_worked = self.round(now);
            now = self.state.clock.now();
            if has_worked {
                (self.last_work, self.has_had_work) = (now, true);
            }
            if self.has_had_work && std::mem::take(&mut is_calm) {
                end = now + self.ticker.set(TICK);
            }
            let was_woken = self.wait(now, end, has_worked, is_calm)?;
            now = self.state.clock.now();
            if was_woken {
                self.last_work = now;
            }
        }
        Ok(())
    }

    /// Leaves all output with the job, even if a console is still there. Says whether there is no more to wait for.
    pub fn leave_output(&mut self) -> bool {
        let console = self.state.console.take();
        self.machine.leave_output(self.state.clock.now(), world!(self));
        self.state.console = console;
        !self.state.is_leaving_output()
    }

    /// Says whether any rank had urgent news.
    fn round(&mut self, now: Time) -> bool {
        while let Ok(notice) = self.notices.try_recv() {
            self.has_had_work = true;
            self.handle_notice(notice, now);
        }
        self.peers.complete(&mut |peers, completion| match completion {
            Completion::Received { from, frame } => {
                let Some((message, body)) = Message::decode(frame) else { return };
                let world = &mut DaemonIo { state: &mut self.state, peers, clients: &mut self.clients.mesh };
                match message {
                    Message::Probe(probe) => {
                        self.health.handle_probe(from, probe);
                        world.send(Peer::Machine(from), &Message::Probed { sent: probe.sent }, &[]);
                    }
                    Message::Probed { sent } => self.health.handle_answer(from, sent, now),
                    _ => self.machine.handle_message(Peer::Machine(from), &message, body, now, world),
                }
            }
            Completion::Failed(failure) => {
                tracing::debug!("lost a connection: {failure:?}");
                failure.peer.into_iter().for_each(|peer| self.state.member.unreachable(peer));
                if let Some(complaint) = self.links.handle_failure(&failure, &self.view, now) {
                    self.state.member.propose(complaint);
                }
            }
        });
        self.wake_ranks();
        self.clients.serve(&mut self.machine, &mut self.state, &mut *self.peers, &self.view, now);
        let has_worked = self.attend_ranks(now, false);

        self.lanes.advance(&mut self.machine, now, world!(self));

        // Leases are reckoned from this moment, so it must not be earlier than what was just heard.
        let now = self.state.clock.now();
        loop {
            self.machine.flush(now, world!(self));
            self.peers.submit(Haste::Prompt);
            let has_new_room = self.state.has_new_room(&*self.peers);
            if !self.loop_back(now) && !has_new_room {
                break;
            }
        }
        self.clients.mesh.flush();
        if let Some(proposal) = arrival::follow(&mut self.state.rank_processes, &self.state.roster) {
            self.state.member.propose(proposal);
        }
        self.time_receipts(now);
        self.tend_logs(now);
        self.wake_ranks();
        has_worked
    }

    /// Waits for something to happen, and says whether anything did.
    fn wait(&mut self, now: Time, end: Time, has_worked: bool, is_calm: bool) -> io::Result<bool> {
        let has_backlog = self.peers.has_completions()
            || self.clients.mesh.has_backlog()
            || !self.state.loopback.is_empty();
        let is_drowsy = !has_backlog && now < end && now >= self.last_work + self.state.cores.daemon_spin();
        let most = self.flush_lingering(now, has_worked, is_calm);
        let mut timeout = Duration::ZERO;
        // If one of those writes failed, its link has just been listed for reading.
        if is_drowsy && !self.peers.has_completions() {
            let processes = &self.state.rank_processes;
            processes.values().for_each(|rank_process| rank_process.link.doze());
            if !processes.iter().any(|(&rank, it)| it.has_news() && !self.machine.is_congested(rank)) {
                timeout = if self.machine.is_waiting() { most.min(DOZE) } else { most };
                let rests = processes.values().filter_map(|it| it.pacing.rests_until());
                timeout = rests.fold(timeout, |timeout, end| timeout.min(end.saturating_sub(now)));
            }
        } else if !has_backlog && !has_worked {
            std::thread::yield_now();
        }
        let mut poll = || self.poll.poll(&mut self.events, Some(timeout));
        // Whatever the loop starts would inherit a binding, so that lasts only for the sleep.
        let polled = match self.state.core_for_ticks.filter(|_| is_calm && !timeout.is_zero()) {
            Some(core) => regrow_shm::on_core(core as usize, poll),
            None => poll(),
        };
        match polled {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
            _ => {}
        }
        if is_drowsy {
            self.state.rank_processes.values().for_each(|rank_process| rank_process.link.rise());
        }
        for event in &self.events {
            if !self.peers.ready(event)
                && !self.clients.mesh.ready(event)
                && let Some(rank) = tokens::rank_of(event.token())
                && let Some(rank_process) = self.state.rank_processes.get_mut(&rank)
            {
                rank_process.stirred = true;
            }
        }
        Ok(self.events.iter().any(|event| event.token() != tokens::TICK))
    }

    /// Writes the frames that have lingered long enough. Says how soon to ask again.
    fn flush_lingering(&mut self, now: Time, has_worked: bool, is_calm: bool) -> Duration {
        // A write of their own is best made when no payload is waiting behind it.
        let due = self.last_cleared + if has_worked { 2 * LINGER } else { LINGER };
        // In a calm no payload will come for them to join, and to wake again would stop the ranks twice.
        if self.peers.has_lingering() && now < due && !is_calm {
            return due - now;
        }
        self.peers.submit(Haste::Lingering);
        self.last_cleared = now;
        2 * CALM_TICK
    }

    /// Says whether any had urgent news. Other news waits for a tick.
    fn attend_ranks(&mut self, now: Time, is_tick: bool) -> bool {
        // The ranks have most likely had the signal too, and their successors will not repeat what a handler does.
        if self.signal.load(Ordering::Relaxed) != 0 && self.view.roster.end.is_none() {
            return false;
        }
        for (id, exit) in self.exits.take_due(now) {
            if self.state.rank_processes.get(&id.rank).is_some_and(|it| it.incarnation_id == id) {
                self.machine.handle_rank(id.rank, RankEvent::Exited(exit), now, world!(self));
            }
        }
        let mut has_worked = false;
        let mut next = 0;
        while let Some((&rank, rank_process)) = self.state.rank_processes.range_mut(next..).next() {
            next = rank + 1;
            if rank_process.is_starting() {
                rank_process.finish_starting(&self.state.job, &mut self.news);
                self.news.proposals.drain(..).for_each(|proposal| self.state.member.propose(proposal));
            }
            if rank_process.pacing.rests_until().is_some_and(|end| end <= now) {
                rank_process.pacing.end_rest();
            }
            if (is_tick || rank_process.has_news() || rank_process.stirred)
                && !self.machine.is_congested(rank)
            {
                has_worked = true;
                rank_process.attend(now, &mut self.news, &self.state.registry);
                self.pass_on_news(rank, now);
            }
        }
        has_worked
    }

    fn tick_health(&mut self, now: Time) {
        let (me, roster) = (self.state.me, self.state.roster.clone());
        if roster.is_lost(me) || roster.end.is_some() || self.state.job.description().k < 2 {
            return;
        }
        let members = || crate::health::probed_by(me, self.state.rank_processes.keys().copied(), &roster);
        for (to, probe) in self.health.probe(members, |id| self.machine.is_late_vault(id, now), now) {
            world!(self).send(Peer::Machine(to), &Message::Probe(probe), &[]);
        }
        if let Some(report) = self.health.tick(me, &roster, (&self.state.store, &self.state.workers), now) {
            self.state.member.propose(report);
        }
    }

    /// Passes on all that the rank has done so far, if it may be.
    pub fn attend_rank(&mut self, rank: Rank, now: Time) {
        if let Some(rank_process) = self.state.rank_processes.get_mut(&rank)
            && !self.machine.is_congested(rank)
        {
            rank_process.attend(now, &mut self.news, &self.state.registry);
            self.pass_on_news(rank, now);
        }
    }

    fn read_gauges(&mut self, now: Time) {
        let is_recovering = self.view.state == JobState::Recovering || !self.view.suspects.is_empty();
        for status in self.machine.statuses() {
            if let Some(rank_process) = self.state.rank_processes.get_mut(&status.incarnation_id.rank) {
                let reading = Reading::of(rank_process);
                rank_process.gauges.read(&status, &reading, is_recovering, now, &mut self.state.totals);
            }
        }
    }

    fn time_receipts(&mut self, now: Time) {
        let state = &mut self.state;
        for (&rank, rank_process) in state
            .rank_processes
            .iter_mut()
            .filter(|(_, it)| !it.unsaved.is_empty() || it.held_time.has_unsaved_output())
        {
            if let Some(unsaved) = self.machine.unsaved(rank) {
                let now = state.clock.on_machine(now);
                rank_process.unsaved.settle(unsaved.end, unsaved.start, now, &mut state.time_to_saved);
                rank_process
                    .link
                    .set_cost_of_hold(rank_process.unsaved.usual, state.cores.cost_of_waking_loggers());
                rank_process
                    .held_time
                    .settle_output(unsaved.end, unsaved.start, || rank_process.link.moment());
            }
        }
    }

    fn tend_logs(&mut self, now: Time) {
        let mut next = 0;
        while let Some((&rank, rank_process)) = self.state.rank_processes.range_mut(next..).next() {
            next = rank + 1;
            if rank_process.log.is_spilling() && !self.machine.is_congested(rank) {
                rank_process.log.collect_spilled(now);
            }
            rank_process.tend_log(&self.spiller, now, || self.machine.received_backlog(rank), &mut self.news);
            if self.state.archivist.late_captures.take_due(rank_process.incarnation_id, now) {
                rank_process.request_capture();
            }
            rank_process.witness(|| self.machine.may_witness(rank), now, &mut self.news);
            let is_level = || self.machine.is_level(rank);
            rank_process.offer_signals(&self.state.job, &self.state.roster, is_level, now, &mut self.news);
            self.pass_on_news(rank, now);
        }
    }

    fn pass_on_news(&mut self, rank: Rank, now: Time) {
        for event in self.news.events.drain(..) {
            match event {
                RankEvent::Exited(exit) => {
                    if let Some(rank_process) = self.state.rank_processes.get(&rank) {
                        self.exits.hold(rank_process.incarnation_id, exit, now);
                    }
                }
                event => self.machine.handle_rank(rank, event, now, world!(self)),
            }
        }
        self.news.proposals.drain(..).for_each(|proposal| self.state.member.propose(proposal));
        let fate = self.news.fate.take();
        self.follow_for_bundles(rank, fate, now);
    }

    /// Hands over what this machine has sent to itself. Says whether there was anything.
    fn loop_back(&mut self, now: Time) -> bool {
        let had_any = !self.state.loopback.is_empty();
        while let Some((message, body)) = self.state.loopback.pop() {
            self.machine.handle_message(
                Peer::Machine(self.state.me),
                &message,
                body.bytes(),
                now,
                world!(self),
            );
        }
        had_any
    }

    fn wake_ranks(&mut self) {
        self.state.rank_processes.values_mut().for_each(|rank_process| rank_process.link.wake_rank());
    }
}
