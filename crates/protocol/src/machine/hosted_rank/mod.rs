//! One incarnation of a rank on this machine, from its start to the end of the job.

mod aborting;
mod calling;
mod carrying;
mod checkpoints;
mod cut;
mod ending;
mod holding;
mod lanes;
mod leaning;
mod moving;
mod output;
mod overflowing;
mod patience;
mod recollecting;
mod repairing;
mod withholding;

pub use checkpoints::NO_ROOM;

use super::checkpoint_replicator::CheckpointReplicator;
use super::incoming::Incoming;
use super::overtaking::Overtaking;
use super::pool::Pool;
use super::receipt_replicator::ReceiptReplicator;
use super::recovery::Inheritance;
use super::ring::Ring;
use super::sender_log::{DivergedAt, SenderLog};
use super::standstill::{self, Need, STANDSTILL, Standstill};
use super::wait_for_probe::WaitForProbe;
use super::{Context, Limits, Peer, RankEvent, RankStatus, Unrepeated, World};
use crate::durability::Heir;
use crate::lane::Clearance;
use crate::message::{Ack, Message};
use crate::rank::Report;
use crate::receipt::{Deliveries, Receipt};
use crate::roster::Proposal;
use crate::{Basis, CheckpointId, Destination, IncarnationId, Mark, ORIGIN, Time};
use checkpoints::Schedule;
use cut::Cut;
use ending::{Lag, Stage};
use holding::{Held, Needed};
use leaning::Leaning;
use moving::Moving;
use patience::Avoidance;
use repairing::Repairing;
use std::collections::VecDeque;
use std::ops::Range;
use withholding::Withholding;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct HostedRank {
    incarnation_id: IncarnationId,
    stage: Stage,
    lag: Lag,
    held: VecDeque<(Needed, Held)>,
    /// How much the rank may ship by itself, and what it has been told of that.
    cleared: Clearance,
    published: Clearance,
    log: SenderLog,
    /// A successor would know that the log may have held this much.
    noted_backlog: u64,
    incoming: Incoming,
    receipt_replicator: ReceiptReplicator,
    /// How many bytes of its own receipts others may have held when the latest sweep began.
    shared_before_sweep: u64,
    checkpoint_replicator: CheckpointReplicator,
    set: u64,
    /// The roster lists older sets, and has not yet been asked to drop them.
    unsettled: bool,
    /// It has receipts left to replay.
    replaying: bool,
    /// `None` in a first incarnation, and once replay has been compared.
    withholding: Option<Box<Withholding>>,
    /// It is a restarted rank, and consensus has yet to hear that it has caught up.
    recovering: bool,
    standstill: Option<Standstill>,
    /// It is a restarted rank that has gone past all that its predecessors released.
    on_new_ground: bool,
    /// It has done something there that output waits for. A write to a file is no such thing.
    is_past_output: bool,
    /// All that its replay has printed is in the log.
    has_replayed_output: bool,
    /// The job has been aborted, and needs no more output from it.
    is_aborted: bool,
    /// From [`RankEvent::StillFenced`] until its capture.
    is_still_fenced: bool,
    /// On the capture that is about to be reported.
    verdict: super::Verdict,
    wait_for_probe: WaitForProbe,
    overtaking: Overtaking,
    schedule: Schedule,
    avoidance: Avoidance,
    leaning: Box<Leaning>,
    heir: Box<Heir>,
    /// `None` unless the rank is unrepaired.
    repairing: Option<Repairing>,
    /// The roster's layout when the streams were last looked over.
    layout: u64,
    cut: Cut,
    moving: Moving,
    deliveries: u64,
    deliveries_saved: u64,
    /// The end of its stdout.
    printed: Mark,
    unrepeated: Unrepeated,
    has_added_stderr: bool,
    /// Set while the rank waits for a lease: when the loggers were last asked for one, or zero.
    effect: Option<Time>,
    /// The same for its script and its children.
    helpers_effect: Option<Time>,
    /// When every lease of an earlier incarnation has run out, with slack for clocks that drift.
    sole_from: Time,
    /// Since when the rank has been waiting for that.
    awaits_predecessor: Option<Time>,
}

impl HostedRank {
    pub fn start(
        incarnation_id: IncarnationId,
        inheritance: Inheritance,
        pool: &mut Pool,
        cx: &mut Context<impl World>,
    ) -> Option<HostedRank> {
        let Inheritance { checkpoint, durable, base, receipts, legacy, sealed, pledge, promised } =
            inheritance;
        let number = checkpoint.as_ref().map_or(0, |(id, _)| id.number);
        // What recovery found may be on fewer than k machines, so it is stored again before it counts.
        let adopted = checkpoint.map(|(id, manifest)| {
            (
                CheckpointId { incarnation: incarnation_id.incarnation, basis: Basis::SelfContained, ..id },
                manifest,
            )
        });
        let manifest = adopted.as_ref().map(|(_, manifest)| manifest);
        let replay_log = &receipts[(manifest.map_or(ORIGIN, |manifest| manifest.receipts) - base) as usize..];
        if !cx.world.start(incarnation_id, adopted.as_ref().map(|&(id, _)| id), replay_log) {
            return None;
        }

        let (mut deliveries, mut printed) = (manifest.map_or(0, |manifest| manifest.deliveries), Mark::START);
        let (mut stderr, mut receivers) = (Vec::new(), Vec::new());
        let tails = manifest.map_or(&[][..], |manifest| &manifest.tails);
        let (heir, tails) = repairing::inherit(incarnation_id.rank, number, tails, pledge, cx);
        let tails = &tails[..];
        let withholding =
            (incarnation_id.incarnation > 0).then(|| Box::new(Withholding::new(replay_log, tails)));
        for (receipt, _) in Receipt::all(replay_log) {
            match receipt {
                Receipt::Receiver(rank) => receivers.push(rank),
                Receipt::Delivery { .. } => deliveries = deliveries.saturating_add(1),
                Receipt::Printed(mark) if mark.position > printed.position => printed = mark,
                Receipt::Stderr { end, bytes } => stderr.push((end, bytes)),
                _ => {}
            }
        }
        let exit = manifest.and_then(|manifest| manifest.exit);
        let mut hosted_rank = HostedRank {
            incarnation_id,
            stage: Stage::Running,
            lag: Lag::new(cx.now),
            held: VecDeque::new(),
            cleared: Clearance::default(),
            published: Clearance::default(),
            log: SenderLog::new(incarnation_id, tails, &receivers, cx),
            incoming: Incoming::new(incarnation_id, manifest.map_or(&[], |manifest| &manifest.taken), cx),
            receipt_replicator: ReceiptReplicator::new(
                incarnation_id,
                base,
                receipts,
                Ring::new(incarnation_id, legacy, pool),
                cx.config.carries,
            ),
            noted_backlog: 0,
            shared_before_sweep: 0,
            checkpoint_replicator: CheckpointReplicator::new(incarnation_id, durable),
            set: 0,
            unsettled: false,
            replaying: incarnation_id.incarnation > 0,
            withholding,
            recovering: incarnation_id.incarnation > 0,
            standstill: None,
            on_new_ground: false,
            is_past_output: false,
            has_replayed_output: false,
            is_aborted: false,
            is_still_fenced: false,
            verdict: Default::default(),
            wait_for_probe: WaitForProbe::default(),
            overtaking: Overtaking::default(),
            schedule: Schedule::new(cx.now),
            avoidance: Avoidance::default(),
            layout: 0,
            leaning: Box::default(),
            heir: Box::new(heir),
            repairing: cx
                .roster
                .is_unrepaired(incarnation_id.rank)
                .then_some(Repairing { since: cx.now, asked: None }),
            cut: Cut::default(),
            moving: Moving::default(),
            deliveries,
            deliveries_saved: 0,
            printed: manifest.map_or(Mark::START, |manifest| manifest.printed),
            has_added_stderr: false,
            unrepeated: manifest.map(|manifest| (*manifest.unrepeated).clone()).unwrap_or_default(),
            effect: None,
            helpers_effect: None,
            awaits_predecessor: None,
            // A resume has waited out the leases of the last leg.
            sole_from: if incarnation_id.incarnation <= cx.roster.first_incarnation() {
                Time::ZERO
            } else {
                cx.now.max(sealed + super::LEASE * 5 / 4)
            },
        };
        if printed != Mark::START {
            hosted_rank.log.expect_printed(Destination::Stdout, hosted_rank.printed, printed);
        }
        hosted_rank.handle_roster(cx);
        hosted_rank.note_sources(cx);
        hosted_rank.follow_racks(cx);
        hosted_rank.hold(Held::Deliveries(deliveries));
        hosted_rank.inherit_stderr(&stderr, cx);
        if let Some((id, holders)) = promised {
            hosted_rank.checkpoint_replicator.inherit_promised(
                id,
                &holders,
                manifest.cloned().unwrap_or_default(),
            );
        }
        if let Some((id, manifest)) = adopted {
            hosted_rank.checkpoint_replicator.hold(id, manifest);
            hosted_rank.hold(Held::Checkpoint);
        }
        if incarnation_id.incarnation > cx.roster.first_incarnation() {
            cx.world.propose(Proposal::Restored { incarnation_id, checkpoint: number });
        }
        if let Some(exit) = exit {
            hosted_rank.handle_exit(exit, cx);
        }
        Some(hosted_rank)
    }

    pub fn status(&self) -> RankStatus {
        RankStatus {
            incarnation_id: self.incarnation_id,
            checkpoints: self.checkpoint_replicator.count(),
            deliveries: self.deliveries,
            receipts_saved: self.deliveries_saved,
        }
    }

    /// Whether the rank has run so far ahead of its loggers, or of its vaults, that it has to wait.
    pub fn is_congested(&self, limits: &Limits) -> bool {
        // Only a checkpoint that has been captured becomes durable with nothing more from the rank.
        self.receipt_replicator.unsaved() + (self.held.len() * size_of::<(Needed, Held)>()) as u64
            > limits.unsaved
            || self.checkpoint_replicator.is_busy() && self.has_filled_loggers(limits)
            || self.moving.is_held()
    }

    pub fn unsaved(&self) -> Range<u64> {
        self.receipt_replicator.saved()..self.receipt_replicator.end()
    }

    pub fn received_backlog(&self) -> u64 {
        self.log.received_backlog()
    }

    pub fn has_bytes_under_way(&self) -> bool {
        self.log.has_bytes_under_way()
    }

    pub fn is_late_vault(&self, vault: crate::MachineId, now: Time) -> bool {
        self.checkpoint_replicator.is_disgraced(vault, now)
    }

    pub fn is_stalled(&self) -> bool {
        self.log.is_stalled()
    }

    pub fn is_waiting(&self) -> bool {
        !self.held.is_empty() && !self.receipt_replicator.is_putting_off()
            || self.log.has_put_off()
            || self.effect.is_some()
            || self.helpers_effect.is_some()
            || self.receipt_replicator.is_waiting()
    }

    pub fn handle_roster(&mut self, cx: &mut Context<impl World>) {
        self.follow_archives(cx);
        let sets = &cx.roster.placement(self.incarnation_id.rank).expect("a hosted rank is placed").sets;
        if let Some(set) = sets.last().filter(|set| cx.config.protected && set.version != self.set) {
            self.set = set.version;
            self.unsettled = sets.len() > 1;
            self.receipt_replicator.move_to(set, cx.config.replicas);
            self.checkpoint_replicator.move_to(set);
        }
        // The many changes that follow a restart are not worth a look at each stream.
        if std::mem::replace(&mut self.layout, cx.roster.layout) != cx.roster.layout {
            self.log.handle_roster(cx);
            self.incoming.handle_roster(cx);
            self.note_sources(cx);
        }
        self.follow_drain(cx);
    }

    /// Whether it has replayed its receipts, and has sent and printed again all that others have.
    pub fn is_level(&self) -> bool {
        !self.replaying && self.log.is_level(true)
    }

    fn is_in_replay(&self) -> bool {
        self.incarnation_id.incarnation > 0 && !self.on_new_ground && self.stage == Stage::Running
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
        self.follow_partners(peer, message, cx);
        match (message, peer) {
            (&Message::Payload { from, at, .. }, _) => self.incoming.handle_payload(peer, from, at, body, cx),
            (Message::StreamStatus(stream_status), _) => {
                let is_needed = self.incoming.handle_stream_status(peer, stream_status, cx);
                if is_needed {
                    self.need_checkpoint(stream_status.pressure);
                }
                self.check_floor(peer, stream_status, cx);
            }
            (Message::Ack(ack), _) if ack.of == self.incarnation_id => {
                if let Destination::Rank(receiver) = ack.by {
                    self.heir.handle_covered(receiver, ack.covered.position);
                }
                // The archive's checkpoint of this receiver may need what its later ones contain.
                let may_free = !self.is_isolated() || ack.by >= Destination::Stdout;
                let ack = Ack { covered: if may_free { ack.covered } else { Mark::START }, ..*ack };
                let checked = self.log.handle_ack(peer, &ack, cx);
                self.halt_if(checked.err(), cx);
            }
            (&Message::Awaited { first, last, of, hops }, _) if of <= self.incarnation_id.incarnation => {
                if self.stage == Stage::Halted {
                } else if self.log.fence(last.by, cx) <= last.taken {
                    self.wait_for_probe.answer(first, hops, self.is_in_replay(), cx);
                } else if hops > 0 {
                    self.let_go_for(first, last.by, cx);
                }
            }
            (&Message::AskEnd { by, source, of }, _)
                if of <= self.incarnation_id.incarnation
                    && !self.is_in_replay()
                    && self.stage != Stage::Halted =>
            {
                let end = self.log.fence(by, cx);
                cx.world.send(peer, &Message::End { by, source, end }, &[]);
            }
            (&Message::End { by, source, end }, _) if by == self.incarnation_id => {
                self.overtaking.handle_end(source, end)
            }
            (&Message::InVain(wait), _)
                if self.wait_for_probe.is_about(wait) && !self.on_new_ground && !self.is_isolated() =>
            {
                let received = self.incoming.received_from(wait.source);
                if received.position == wait.taken {
                    cx.world.deliver(self.incarnation_id.rank, wait.source, &[], received);
                }
            }
            (&Message::Saved { writer, end, ring, sent, gap, .. }, Peer::Machine(from)) => {
                self.receipt_replicator.handle_saved(
                    from,
                    writer,
                    [end, ring],
                    sent,
                    gap,
                    cx.config.replicas,
                );
            }
            (Message::Holding { writer, copies, recount }, Peer::Machine(from)) => {
                self.checkpoint_replicator.note_recount(from, *writer, *recount);
                self.handle_holding(from, *writer, copies, cx);
            }
            _ => {}
        }
    }

    pub fn handle_rank(&mut self, event: RankEvent, cx: &mut Context<impl World>) {
        let Some(event) = self.moving.admit(event) else { return };
        if let RankEvent::Captured { .. } = event {
            self.lag.note_capture(cx.now);
        }
        self.is_past_output |= self.on_new_ground
            && match &event {
                RankEvent::Report(
                    Report::Receipt(Receipt::Decided { call, .. })
                    | Report::Carried(Receipt::Decided { call, .. }),
                ) => !crate::receipt::is_glance(*call),
                RankEvent::Report(Report::Receipt(receipt)) => matches!(receipt, Receipt::Delivery { .. }),
                RankEvent::Report(Report::Foreseen { .. }) | RankEvent::Deliveries(_) => true,
                _ => false,
            };
        match event {
            RankEvent::Report(report) => self.handle_report(report, cx),
            RankEvent::Deliveries(deliveries) => self.handle_deliveries(&deliveries, cx),
            RankEvent::Inserted(receipt) if cx.config.protected => self.receipt_replicator.insert(&receipt),
            RankEvent::Inserted(_) => {}
            RankEvent::Readings(_) if !cx.config.protected => {}
            RankEvent::Readings(readings) => self.receipt_replicator.append_carried(&readings),
            RankEvent::Appended { to, len } => self.handle_append(to, len, cx),
            RankEvent::Stderr(bytes) => {
                let new = self.unrepeated.sift(&bytes);
                self.add_stderr(new, cx);
            }
            RankEvent::OutputIsUnplaced => self.excuse_output(),
            RankEvent::ReplayHasPrinted => self.judge_output(cx),
            RankEvent::Effect => {
                self.note_outside_use();
                self.hold(Held::Effect);
            }
            RankEvent::HelperWantsLease => _ = self.helpers_effect.get_or_insert(Time::ZERO),
            RankEvent::UsedOutside => self.note_outside_use(),
            RankEvent::Captured { capture, image_len } => self.handle_capture(capture, image_len, cx),
            RankEvent::StillFenced => self.is_still_fenced = true,
            RankEvent::Judged(verdict) => self.verdict = verdict,
            RankEvent::WantsCheckpoint => {
                // The rank waits for it, so the need must outlast whatever is in the way now.
                self.need_checkpoint(crate::message::Pressure::Filling);
                if !self.has_heavy_tails(cx) {
                    self.checkpoint_alone(cx);
                }
            }
            RankEvent::JobIsDisrupted { has_restarts } => self.renew_grace(has_restarts, cx.now),
            RankEvent::InboxHasRoom => self.incoming.handle_inbox_room(cx),
            RankEvent::Pressure(pressure) => self.log.set_pressure(pressure, cx),
            RankEvent::Exited(exit) => self.handle_exit(exit, cx),
            RankEvent::Halt(reason) => self.halt(reason, cx),
        }
    }

    fn handle_report(&mut self, report: Report, cx: &mut Context<impl World>) {
        match report {
            Report::Carried(receipt) if cx.config.carries => {
                let mut encoded = Vec::new();
                receipt.encode(&mut encoded);
                self.receipt_replicator.append_carried(&encoded);
                self.count_deliveries(matches!(receipt, Receipt::Delivery { .. }).into(), cx);
            }
            Report::Receipt(receipt) | Report::Carried(receipt) => {
                if cx.config.protected {
                    self.receipt_replicator.append(&receipt);
                }
                self.count_deliveries(matches!(receipt, Receipt::Delivery { .. }).into(), cx);
            }
            Report::Foreseen { forecasts, deliveries } => {
                self.receipt_replicator.need_forecasts(forecasts);
                self.count_deliveries(deliveries, cx);
            }
            Report::Awaiting { source, taken } => {
                self.wait_for_probe.begin(self.incarnation_id, source, taken, cx.now)
            }
            Report::Throttle(source) => self.incoming.throttle(source, true, cx),
            Report::Unthrottle(source) => self.incoming.throttle(source, false, cx),
            Report::Needs { source, end } => self.incoming.handle_need(source, end, cx),
            Report::Hold(number) => self.hold(Held::Lanes(number)),
            Report::Repeated => self.hold(Held::Repeated),
            Report::CaughtUp => self.replaying = false,
            Report::NewGround => self.on_new_ground = true,
        }
    }

    fn handle_deliveries(&mut self, deliveries: &Deliveries, cx: &mut Context<impl World>) {
        if cx.config.protected {
            self.receipt_replicator.append_deliveries(deliveries);
        }
        self.count_deliveries(deliveries.count(), cx);
    }

    fn handle_append(&mut self, to: Destination, len: u64, cx: &mut Context<impl World>) {
        // Nothing more leaves a halted rank. A comparison that has failed would be repeated, on bytes that may have spilled.
        if self.stage == Stage::Halted {
            return;
        }
        if to == Destination::Stdout && cx.config.protected {
            self.note_stdout(len, cx);
        }
        match self.log.append(to, len, cx) {
            Ok(end) => {
                self.note_receiver(to, end - len, cx);
                self.note_backlog(cx);
                self.hold(Held::Bytes { to, end });
            }
            Err(diverged) => self.halt_if(Some(diverged), cx),
        }
    }

    /// Releases what has become safe, and sends what is due.
    pub fn flush(&mut self, cx: &mut Context<impl World>) {
        let checked = self.log.retry_acks(cx);
        self.halt_if(checked.err(), cx);
        if !matches!(self.stage, Stage::Running | Stage::Halted) {
            self.halt_if(self.log.shortfall(), cx);
        }
        self.review_lanes(cx);
        if self.stage == Stage::Halted {
            return;
        }
        // Forecasts and output leave no receipt that replay would wait at, so the receipts may end long before.
        if self.recovering && !self.replaying && self.log.is_level(self.awaits_stdout(cx.now)) {
            self.caught_up(cx);
        }
        self.review_withholding(cx);
        self.follow_abort(cx);
        self.save(cx);
        self.release_saved(cx);
        self.publish_clearance(cx);
        self.log.ship(cx);
        self.permit_effect(cx);
        self.log.make_room_for_output(cx);
        self.report_exit(cx);
        let k = cx.config.replicas;
        if self.unsettled
            && !self.heir.owes()
            && self.receipt_replicator.is_settled(k)
            && self.checkpoint_replicator.is_settled(k)
        {
            self.unsettled = false;
            cx.world.propose(Proposal::Settled { incarnation_id: self.incarnation_id, set: self.set });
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
            self.wait_for_probe.tick(|source| self.incoming.received_from(source).position, cx);
        }
        if self.is_in_replay() && !self.replaying && !self.is_isolated() {
            self.overtaking.tick(self.incarnation_id, &self.incoming, cx);
        }
        let need = self.recovering.then(|| self.need(cx)).flatten();
        standstill::follow(&mut self.standstill, self.incarnation_id, need, |_| String::new(), cx);
        self.tick_withholding(cx);
        self.log.remind(cx);
        self.receipt_replicator.tick();
        self.incoming.tick(cx);
        self.tick_moving(cx);
        self.tick_checkpoints(cx);
    }

    /// A wait for a rank that is recovering too is that rank's to explain.
    fn need(&self, cx: &Context<impl World>) -> Option<Need> {
        let is_whole = |rank| cx.roster.placement(rank).is_some_and(|placement| !placement.recovering);
        let saved = self.receipt_replicator.saved();
        let wait = self.wait_for_probe.latest().filter(|wait| {
            !self.on_new_ground
                && is_whole(wait.source)
                && self.incoming.received_from(wait.source).position == wait.taken
        });
        self.is_held_by_loggers()
            .then_some(Need::Loggers(saved))
            .or(self.log.need().filter(|&need| !matches!(need, Need::Answer(rank) if !is_whole(rank))))
            .or(wait.map(|wait| Need::Message(wait.source, wait.taken)))
    }

    /// A predecessor may have flushed its buffer as it died, which this incarnation need not do for days.
    fn awaits_stdout(&self, now: Time) -> bool {
        !self.is_past_output && now < self.sole_from + STANDSTILL
    }

    fn caught_up(&mut self, cx: &mut Context<impl World>) {
        self.replaying = false;
        if std::mem::take(&mut self.recovering) {
            cx.world.propose(Proposal::CaughtUp { incarnation_id: self.incarnation_id });
        }
    }
}
