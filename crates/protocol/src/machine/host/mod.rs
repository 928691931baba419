//! One incarnation of a rank on this machine, from its start to the end of the job.
//!
//! All that leaves the rank passes through one queue, in the order in which the rank did it, and
//! waits there until the receipts before it are saved. That queue is the first promise.

mod checkpoints;
mod cut;
mod moving;
mod round;

use super::incoming::Incoming;
use super::inquest::Inquest;
use super::recovery::Inheritance;
use super::saving::Saving;
use super::sender_log::{DivergedAt, SenderLog};
use super::storing::Storing;
use super::{Context, Exit, Limits, Peer, RankEvent, RankStatus, World};
use crate::message::{Message, Pressure};
use crate::rank::Report;
use crate::receipt::{Deliveries, Receipt};
use crate::roster::Proposal;
use crate::{Basis, CheckpointId, Destination, Life, Mark, ORIGIN, Time};
use checkpoints::Schedule;
use cut::Cut;
use moving::Moving;
use round::Part;
use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

/// How long an exited rank waits for a console, before leaving its output in the job's directory.
const CONSOLE_PATIENCE: Duration = Duration::from_secs(2);
/// How long the others get to follow a rank that exited without `MPI_Finalize`: failing, and not.
const DESERTION_GRACE: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(10)];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Held {
    Bytes {
        to: Destination,
        end: u64,
    },
    Checkpoint,
    /// For the count of saved deliveries.
    Deliveries(u64),
    /// Something that the rank is waiting to do to the world outside.
    Effect,
    Exit,
    /// What follows came after the capture for this archive, and waits until all ranks have captured.
    Cut(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stage {
    Running,
    /// The process has ended, but its exit is held.
    Exiting(Exit),
    /// Waiting for its output to be collected.
    Released {
        exit: Exit,
        at: Time,
    },
    Reported {
        exit: Exit,
        at: Time,
        deserted: bool,
    },
    /// It cannot go on, and the consensus group has been told. Nothing more is released.
    Halted,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Host {
    life: Life,
    stage: Stage,
    /// Each with the position up to which receipts must be saved first.
    held: VecDeque<(u64, Held)>,
    log: SenderLog,
    incoming: Incoming,
    saving: Saving,
    storing: Storing,
    set: u64,
    /// The roster lists older sets, and has not yet been asked to drop them.
    unsettled: bool,
    replaying: bool,
    /// It is a restarted rank that has gone past all that its predecessors released.
    on_new_ground: bool,
    inquest: Inquest,
    schedule: Schedule,
    part: Part,
    cut: Cut,
    moving: Moving,
    deliveries: u64,
    deliveries_saved: u64,
    /// The end of its stdout.
    printed: Mark,
    /// Set while the rank waits for a lease: when the loggers were last asked for one, or zero.
    effect: Option<Time>,
    /// When every lease of an earlier incarnation has run out, with slack for clocks that drift.
    sole_from: Time,
}

impl Host {
    pub fn start(life: Life, inheritance: Inheritance, cx: &mut Context<impl World>) -> Option<Host> {
        let Inheritance { checkpoint, durable, base, receipts } = inheritance;
        let number = checkpoint.as_ref().map_or(0, |(id, _)| id.number);
        // What recovery found may be on fewer than k machines, so it is stored again before it counts.
        let adopted = checkpoint.map(|(id, manifest)| {
            (CheckpointId { incarnation: life.incarnation, basis: Basis::SelfContained, ..id }, manifest)
        });
        let manifest = adopted.as_ref().map(|(_, manifest)| manifest);
        let script = &receipts[(manifest.map_or(ORIGIN, |manifest| manifest.receipts) - base) as usize..];
        if !cx.world.start(life, adopted.as_ref().map(|&(id, _)| id), script) {
            return None;
        }

        let (mut deliveries, mut printed) = (manifest.map_or(0, |manifest| manifest.deliveries), Mark::START);
        for (receipt, _) in Receipt::all(script) {
            match receipt {
                Receipt::Delivery { .. } => deliveries = deliveries.saturating_add(1),
                Receipt::Printed(mark) if mark.position > printed.position => printed = mark,
                _ => {}
            }
        }
        let stdout = manifest
            .and_then(|manifest| manifest.tails.iter().find(|tail| tail.stream == Destination::Stdout));
        let exit = manifest.and_then(|manifest| manifest.exit);
        let mut host = Host {
            life,
            stage: Stage::Running,
            held: VecDeque::new(),
            log: SenderLog::new(life, manifest.map_or(&[], |manifest| &manifest.tails), cx),
            incoming: Incoming::new(life, manifest.map_or(&[], |manifest| &manifest.taken), cx),
            saving: Saving::new(life, base, receipts),
            storing: Storing::new(life, durable),
            set: 0,
            unsettled: false,
            replaying: life.incarnation > 0,
            on_new_ground: false,
            inquest: Inquest::default(),
            schedule: Schedule::new(cx.now),
            part: Part::default(),
            cut: Cut::default(),
            moving: Moving::default(),
            deliveries,
            deliveries_saved: 0,
            printed: stdout
                .map_or(Mark::START, |tail| cx.world.digest(life.rank, tail.stream, tail.base, tail.end)),
            effect: None,
            sole_from: if life.incarnation == 0 { Time::ZERO } else { cx.now + super::LEASE * 5 / 4 },
        };
        if printed != Mark::START {
            host.log.expect_printed(printed);
        }
        host.handle_roster(cx);
        host.hold(Held::Deliveries(deliveries));
        if let Some((id, manifest)) = adopted {
            host.storing.hold(id, manifest);
            host.hold(Held::Checkpoint);
        }
        if life.incarnation > cx.roster.first_incarnation() {
            cx.world.propose(Proposal::Restored { life, checkpoint: number });
        }
        if let Some(exit) = exit {
            host.handle_exit(exit, cx);
        }
        Some(host)
    }

    pub fn status(&self) -> RankStatus {
        RankStatus {
            life: self.life,
            checkpoints: self.storing.count(),
            deliveries: self.deliveries,
            receipts_saved: self.deliveries_saved,
            holds_sends: self.held.iter().any(|&(needed, held)| {
                matches!(held, Held::Bytes { to: Destination::Rank(_), .. }) && needed > self.saving.saved()
            }),
        }
    }

    /// Whether the rank has run so far ahead of its loggers, or of its vaults, that it has to wait.
    pub fn is_congested(&self, limits: &Limits) -> bool {
        // Only a checkpoint that has been captured becomes durable with nothing more from the rank.
        self.saving.unsaved() + (self.held.len() * size_of::<(u64, Held)>()) as u64 > limits.unsaved
            || self.storing.is_busy() && self.saving.uncovered() > 2 * limits.receipts_per_checkpoint
            || self.moving.is_held()
    }

    pub fn unsaved(&self) -> Range<u64> {
        self.saving.saved()..self.saving.end()
    }

    pub fn received_backlog(&self) -> u64 {
        self.log.received_backlog()
    }

    pub fn is_stalled(&self) -> bool {
        self.log.is_stalled()
    }

    pub fn is_waiting(&self) -> bool {
        !self.held.is_empty() || self.effect.is_some() || self.saving.unsaved() > 0
    }

    pub fn has_output(&self) -> bool {
        match self.stage {
            Stage::Halted => false,
            _ if self.is_held_at_cut() => self.log.has_released_output(),
            _ => self.log.uncollected().next().is_some(),
        }
    }

    pub fn leave_output(&self, cx: &mut Context<impl World>) {
        if self.stage != Stage::Halted {
            self.log.leave_output(cx);
        }
    }

    pub fn handle_roster(&mut self, cx: &mut Context<impl World>) {
        let is_new_round = self.follow_rounds(cx);
        self.follow_archives(cx);
        let sets = &cx.roster.placement(self.life.rank).expect("a hosted rank is placed").sets;
        if let Some(set) = sets.last().filter(|set| cx.config.protected && set.version != self.set) {
            self.set = set.version;
            self.unsettled = sets.len() > 1;
            self.saving.move_to(set);
            self.storing.move_to(set);
        }
        // Every restart ends the round. The many changes that follow one are not worth a look at each stream.
        if is_new_round {
            self.log.handle_roster(cx);
            self.incoming.handle_roster(cx);
        }
        self.follow_drain(cx);
    }

    pub fn handle_new_console(&mut self, cx: &mut Context<impl World>) {
        self.log.handle_new_console(cx);
    }

    pub fn handle_message(
        &mut self,
        peer: Peer,
        message: &Message,
        body: &[u8],
        cx: &mut Context<impl World>,
    ) {
        match (message, peer) {
            (&Message::Payload { from, at, .. }, _) => self.incoming.handle_payload(peer, from, at, body, cx),
            (Message::Offer(offer), _) => {
                let is_needed = self.incoming.handle_offer(peer, offer, cx);
                if is_needed {
                    self.need_checkpoint(offer.pressure, cx);
                }
            }
            (Message::Want(want), _) if want.of == self.life => {
                let checked = self.log.handle_want(peer, want, cx);
                self.halt_if(checked.err(), cx);
            }
            (&Message::Awaited { first, last, of, hops }, _) if of <= self.life.incarnation => {
                let is_retracing =
                    self.life.incarnation > 0 && !self.on_new_ground && self.stage == Stage::Running;
                if self.stage != Stage::Halted && self.log.fence(last.by, cx) <= last.taken {
                    self.inquest.answer(first, hops, is_retracing, cx);
                }
            }
            (&Message::InVain(wait), _) if self.inquest.is_about(wait) && !self.on_new_ground => {
                let received = self.incoming.received_from(wait.source);
                if received.position == wait.taken {
                    cx.world.deliver(self.life.rank, wait.source, &[], received);
                }
            }
            (&Message::Saved { writer, end, sent, gap, .. }, Peer::Machine(from)) => {
                self.saving.handle_saved(from, writer, end, sent, gap, cx.config.replicas);
            }
            (Message::Holding { writer, checkpoints }, Peer::Machine(from)) => {
                self.handle_holding(from, *writer, checkpoints, cx);
            }
            (&Message::Taken { by, round, mark, .. }, _) => self.handle_taken(by, round, mark, cx),
            (&Message::AskTaken { by, round, .. }, _) => self.handle_question(by, round, cx),
            _ => {}
        }
    }

    pub fn handle_rank(&mut self, event: RankEvent, cx: &mut Context<impl World>) {
        let Some(event) = self.moving.admit(event) else { return };
        match event {
            RankEvent::Report(report) => self.handle_report(report, cx),
            RankEvent::Deliveries(deliveries) => self.handle_deliveries(&deliveries, cx),
            RankEvent::Appended { to, len } => self.handle_append(to, len, cx),
            RankEvent::Effect => self.handle_effect(),
            RankEvent::Captured { capture, image_len } => self.handle_capture(capture, image_len, cx),
            RankEvent::Rooted(reason) => self.moving.note_roots(reason),
            RankEvent::WantsCheckpoint => self.checkpoint_alone(cx),
            RankEvent::InboxHasRoom => self.handle_inbox_room(cx),
            RankEvent::Pressure(pressure) => self.handle_pressure(pressure, cx),
            RankEvent::Exited(exit) => self.handle_exit(exit, cx),
            RankEvent::Halt(reason) => self.halt(reason, cx),
        }
    }

    pub fn handle_report(&mut self, report: Report, cx: &mut Context<impl World>) {
        match report {
            Report::Receipt(receipt) => {
                if cx.config.protected {
                    self.saving.append(&receipt);
                }
                self.count_deliveries(matches!(receipt, Receipt::Delivery { .. }).into(), cx);
            }
            Report::Foreseen { forecasts, deliveries } => {
                self.saving.need_forecasts(forecasts);
                self.count_deliveries(deliveries, cx);
            }
            Report::Awaiting { source, taken } => self.inquest.begin(self.life, source, taken, cx.now),
            Report::Throttle(source) => self.incoming.throttle(source, true, cx),
            Report::Unthrottle(source) => self.incoming.throttle(source, false, cx),
            Report::Needs { source, end } => self.incoming.handle_need(source, end, cx),
            Report::CaughtUp => self.caught_up(cx),
            Report::NewGround => self.on_new_ground = true,
        }
    }

    pub fn handle_deliveries(&mut self, deliveries: &Deliveries, cx: &mut Context<impl World>) {
        if cx.config.protected {
            self.saving.append_deliveries(deliveries);
        }
        self.count_deliveries(deliveries.count(), cx);
    }

    pub fn handle_append(&mut self, to: Destination, len: u64, cx: &mut Context<impl World>) {
        if to == Destination::Stdout && cx.config.protected {
            self.printed = cx.world.digest(self.life.rank, to, self.printed, self.printed.position + len);
            self.saving.append(&Receipt::Printed(self.printed));
        }
        match self.log.append(to, len, cx) {
            Ok(end) => self.hold(Held::Bytes { to, end }),
            Err(diverged) => self.halt_if(Some(diverged), cx),
        }
    }

    pub fn handle_effect(&mut self) {
        self.hold(Held::Effect);
    }

    pub fn handle_inbox_room(&mut self, cx: &mut Context<impl World>) {
        self.incoming.handle_inbox_room(cx);
    }

    pub fn handle_pressure(&mut self, pressure: Pressure, cx: &mut Context<impl World>) {
        self.log.set_pressure(pressure, cx);
    }

    pub fn handle_exit(&mut self, exit: Exit, cx: &mut Context<impl World>) {
        if self.stage == Stage::Running {
            self.stage = Stage::Exiting(exit);
            self.schedule.is_capturing = false;
            self.incoming.close(cx);
            self.hold(Held::Exit);
            self.caught_up(cx);
        }
    }

    pub fn halt(&mut self, reason: String, cx: &mut Context<impl World>) {
        if std::mem::replace(&mut self.stage, Stage::Halted) != Stage::Halted {
            cx.world.propose(Proposal::Halt { life: self.life, reason });
        }
    }

    /// Releases what has become safe, and sends what is due.
    pub fn flush(&mut self, cx: &mut Context<impl World>) {
        if !matches!(self.stage, Stage::Running | Stage::Halted) {
            self.halt_if(self.log.shortfall(), cx);
        }
        if self.stage == Stage::Halted {
            return;
        }
        self.saving.flush(cx);
        while let Some(&(needed, held)) = self.held.front()
            && needed <= self.saving.saved()
            && self.release(held, cx)
        {
            self.held.pop_front();
        }
        self.log.ship(cx);
        self.permit_effect(cx);
        self.report_exit(cx);
        let k = cx.config.replicas;
        if self.unsettled && self.saving.is_settled(k) && self.storing.is_settled(k) {
            self.unsettled = false;
            cx.world.propose(Proposal::Settled { life: self.life, set: self.set });
        }
    }

    pub fn tick(&mut self, cx: &mut Context<impl World>) {
        if self.on_new_ground {
            // A replay that sent less than the first time would wait for an answer forever. Output
            // may still be on its way from the rank, so that is judged at its exit.
            self.halt_if(
                self.log.shortfall().filter(|DivergedAt(to)| matches!(to, Destination::Rank(_))),
                cx,
            );
        }
        if self.stage == Stage::Halted {
            return;
        }
        if self.stage == Stage::Running && !self.on_new_ground {
            self.inquest.tick(|source| self.incoming.received_from(source).position, cx);
        }
        self.log.remind(cx);
        self.saving.tick();
        self.incoming.tick(cx);
        self.tick_moving(cx);
        self.tick_checkpoints(cx);
    }

    /// Treats a rank that talks nonsense as if its wild pointer had crashed it.
    fn disown(&mut self, cx: &mut Context<impl World>) {
        const SIGSEGV: i32 = 11;
        if std::mem::replace(&mut self.stage, Stage::Halted) != Stage::Halted {
            cx.world.propose(Proposal::Crashed {
                life: self.life,
                signal: SIGSEGV,
                progress: self.deliveries,
            });
        }
    }

    fn hold(&mut self, held: Held) {
        // Only before a message does the rank say which forecasts it has acted on.
        if !matches!(held, Held::Bytes { to: Destination::Rank(_), .. } | Held::Deliveries(_)) {
            self.saving.need_all();
        }
        self.held.push_back((self.saving.needed(), held));
    }

    fn count_deliveries(&mut self, count: u64, cx: &Context<impl World>) {
        self.deliveries = self.deliveries.saturating_add(count);
        if cx.config.protected {
            // Receipts in a row share one place in the queue. If that were the first, a steady flow would never leave it.
            if self.held.len() > 1 {
                self.held.pop_back_if(|(_, held)| matches!(held, Held::Deliveries(_)));
            }
            self.hold(Held::Deliveries(self.deliveries));
        }
    }

    fn release(&mut self, held: Held, cx: &mut Context<impl World>) -> bool {
        match (held, self.stage) {
            (Held::Bytes { to, end }, _) => return self.log.release(to, end),
            (Held::Checkpoint, _) => self.storing.release(cx),
            (Held::Deliveries(count), _) => self.deliveries_saved = count,
            (Held::Cut(archive), _) => return !cx.roster.archives.holds_back(archive),
            (Held::Effect, _) => self.effect = Some(Time::ZERO),
            (Held::Exit, Stage::Exiting(exit)) => self.stage = Stage::Released { exit, at: cx.now },
            (Held::Exit, _) => unreachable!("an exit is held once"),
        }
        true
    }

    /// Lets the rank affect the world outside, once its loggers have shown that it has no successor.
    fn permit_effect(&mut self, cx: &mut Context<impl World>) {
        let Some(pinged) = self.effect.filter(|_| cx.now >= self.sole_from) else { return };
        let unsealed =
            if cx.config.protected { self.saving.unsealed_at(cx.config.replicas) } else { Some(cx.now) };
        match unsealed.filter(|&at| cx.now < at + super::LEASE / 2) {
            Some(at) => {
                self.effect = None;
                cx.world.permit_effect(self.life.rank, at + super::LEASE);
            }
            None if pinged == Time::ZERO || cx.now >= pinged + super::LEASE / 8 => {
                self.effect = Some(cx.now);
                self.saving.ping(cx);
            }
            None => {}
        }
    }

    fn report_exit(&mut self, cx: &mut Context<impl World>) {
        let life = self.life;
        match self.stage {
            Stage::Released { exit, at } => {
                if self.has_output() {
                    if cx.now < at + CONSOLE_PATIENCE {
                        return;
                    }
                    if !self.log.leave_output(cx) {
                        self.stage = Stage::Released { exit, at: cx.now };
                        return;
                    }
                }
                self.stage = Stage::Reported { exit, at: cx.now, deserted: false };
                cx.world.propose(match exit {
                    Exit::Orderly(code) | Exit::Early(code) => Proposal::Exited { life, code },
                    Exit::Abort(code) => Proposal::Abort { life, code },
                });
            }
            Stage::Reported { exit: exit @ Exit::Early(code), at, deserted: false }
                if cx.now >= at + DESERTION_GRACE[usize::from(code == 0)]
                    // The job takes its code from the roster, and proposals may overtake each other.
                    && cx.roster.placement(life.rank).is_some_and(|placement| placement.exit.is_some()) =>
            {
                self.stage = Stage::Reported { exit, at, deserted: true };
                cx.world.propose(Proposal::Deserted { life });
            }
            _ => {}
        }
    }

    fn caught_up(&mut self, cx: &mut Context<impl World>) {
        if std::mem::take(&mut self.replaying) {
            cx.world.propose(Proposal::CaughtUp { life: self.life });
        }
    }

    fn halt_if(&mut self, diverged: Option<DivergedAt>, cx: &mut Context<impl World>) {
        let what = match diverged {
            None => return,
            Some(DivergedAt(Destination::Rank(rank))) => format!("sent to rank {rank}"),
            Some(DivergedAt(_)) => "printed".to_string(),
        };
        self.halt(super::diverged(&format!("what it {what} differs from the first time")), cx);
    }
}
