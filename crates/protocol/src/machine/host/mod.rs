//! One incarnation of a rank on this machine, from its start to the end of the job.

mod checkpoints;
mod cut;
mod ending;
mod holding;
mod moving;
mod round;

use super::incoming::Incoming;
use super::inquest::Inquest;
use super::recovery::Inheritance;
use super::saving::Saving;
use super::sender_log::{DivergedAt, SenderLog};
use super::storing::Storing;
use super::{Context, Limits, Peer, RankEvent, RankStatus, World};
use crate::message::{Message, Want};
use crate::rank::Report;
use crate::receipt::{Deliveries, Receipt};
use crate::roster::Proposal;
use crate::{Basis, CheckpointId, Destination, Life, Mark, ORIGIN, Time};
use checkpoints::Schedule;
use cut::Cut;
use ending::Stage;
use holding::Held;
use moving::Moving;
use round::Part;
use std::collections::VecDeque;
use std::ops::Range;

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
            printed: manifest.map_or(Mark::START, |manifest| manifest.printed),
            effect: None,
            sole_from: if life.incarnation == 0 { Time::ZERO } else { cx.now + super::LEASE * 5 / 4 },
        };
        if printed != Mark::START {
            host.log.expect_printed(host.printed, printed);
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
                // The archive's checkpoint of this receiver may need what its later ones contain.
                let may_free = !self.is_isolated() || want.by >= Destination::Stdout;
                let want = Want { covered: if may_free { want.covered } else { Mark::START }, ..*want };
                let checked = self.log.handle_want(peer, &want, cx);
                self.halt_if(checked.err(), cx);
            }
            (&Message::Awaited { first, last, of, hops }, _) if of <= self.life.incarnation => {
                let is_retracing =
                    self.life.incarnation > 0 && !self.on_new_ground && self.stage == Stage::Running;
                if self.stage != Stage::Halted && self.log.fence(last.by, cx) <= last.taken {
                    self.inquest.answer(first, hops, is_retracing, cx);
                }
            }
            (&Message::InVain(wait), _)
                if self.inquest.is_about(wait) && !self.on_new_ground && !self.is_isolated() =>
            {
                let received = self.incoming.received_from(wait.source);
                if received.position == wait.taken {
                    cx.world.deliver(self.life.rank, wait.source, &[], received);
                }
            }
            (&Message::Saved { writer, end, sent, gap, .. }, Peer::Machine(from)) => {
                self.saving.handle_saved(from, writer, end, sent, gap, cx.config.replicas);
            }
            (Message::Holding { writer, checkpoints, recount }, Peer::Machine(from)) => {
                self.storing.note_recount(from, *writer, *recount);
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
            RankEvent::Effect => {
                self.note_outside_use();
                self.hold(Held::Effect);
            }
            RankEvent::UsedOutside => self.note_outside_use(),
            RankEvent::Captured { capture, image_len } => self.handle_capture(capture, image_len, cx),
            RankEvent::Rooted(reason) => self.moving.note_roots(reason),
            RankEvent::WantsCheckpoint => self.checkpoint_alone(cx),
            RankEvent::InboxHasRoom => self.incoming.handle_inbox_room(cx),
            RankEvent::Pressure(pressure) => self.log.set_pressure(pressure, cx),
            RankEvent::Exited(exit) => self.handle_exit(exit, cx),
            RankEvent::Halt(reason) => self.halt(reason, cx),
        }
    }

    fn handle_report(&mut self, report: Report, cx: &mut Context<impl World>) {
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

    fn handle_deliveries(&mut self, deliveries: &Deliveries, cx: &mut Context<impl World>) {
        if cx.config.protected {
            self.saving.append_deliveries(deliveries);
        }
        self.count_deliveries(deliveries.count(), cx);
    }

    fn handle_append(&mut self, to: Destination, len: u64, cx: &mut Context<impl World>) {
        if to == Destination::Stdout && cx.config.protected {
            let printed = cx.world.digest(self.life.rank, to, self.printed, self.printed.position + len);
            self.printed = printed.expect("new bytes are in memory");
            self.saving.append(&Receipt::Printed(self.printed));
        }
        match self.log.append(to, len, cx) {
            Ok(end) => self.hold(Held::Bytes { to, end }),
            Err(diverged) => self.halt_if(Some(diverged), cx),
        }
    }

    /// Releases what has become safe, and sends what is due.
    pub fn flush(&mut self, cx: &mut Context<impl World>) {
        let checked = self.log.retry_wants(cx);
        self.halt_if(checked.err(), cx);
        if !matches!(self.stage, Stage::Running | Stage::Halted) {
            self.halt_if(self.log.shortfall(), cx);
        }
        if self.stage == Stage::Halted {
            return;
        }
        self.saving.flush(cx);
        self.release_saved(cx);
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

    fn caught_up(&mut self, cx: &mut Context<impl World>) {
        if std::mem::take(&mut self.replaying) {
            cx.world.propose(Proposal::CaughtUp { life: self.life });
        }
    }
}
