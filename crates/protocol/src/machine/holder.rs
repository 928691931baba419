//! A machine as a holder of carried receipts: it keeps them, hands them over in gathers, and frees them after sweeps.
//!
//! All of it rests on one invariant: **whoever has a payload or a receipt also has every receipt that it depends on,
//! unless that is safe.** A receipt is safe once it is saved, or so many machines hold it that one outlives any failure
//! that the job is promised to survive. Ranks keep the invariant on lanes. Daemons keep it by sending a rank's loggers
//! the unsafe end of its [ring](super::ring) ahead of its receipts, and by releasing nothing else until that is safe.

use super::gathers::{Answer, Gathers};
use super::peers::KnownPeers;
use super::pool::Pool;
use super::stretches::Stretches;
use super::sweeps::{Ends, Sweeps};
use super::tree::Seat;
use super::{Context, Peer, RankSlot, Slots, World, hosted_ranks_mut, running};
use crate::message::Message;
use crate::{IncarnationId, MachineId};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Holder {
    pub pool: Pool,
    pub gathers: Gathers,
    sweeps: Sweeps,
    peers: KnownPeers,
    era: u64,
    /// `None` unless the job is running, carries receipts, and has used this machine.
    seat: Option<Seat>,
    pool_ends: Ends,
    logged_ends: Ends,
}

impl Holder {
    /// Call once the hosted ranks have closed the lanes of all that the roster has replaced.
    pub fn handle_roster(&mut self, slots: &mut Slots, cx: &mut Context<impl World>) {
        if !cx.config.carries || cx.roster.end.is_some() {
            return self.seat = None;
        }
        self.peers.handle_roster(cx.config.me, cx.roster);
        let is_new_era = std::mem::replace(&mut self.era, cx.roster.era) != cx.roster.era;
        if is_new_era || self.seat.is_none() {
            self.seat = Seat::among_holders(cx.config.me, cx.roster);
        }
        let Some(seat) = self.seat.as_ref().filter(|_| is_new_era) else { return };
        hosted_ranks_mut(slots).for_each(|hosted_rank| hosted_rank.seal_ring(&mut self.pool, cx));
        let mut logged = BTreeMap::<IncarnationId, Stretches>::new();
        cx.world.seal_logged(cx.roster, |writer, stretch| logged.entry(writer).or_default().add(stretch));
        logged.into_iter().for_each(|(writer, all)| self.pool.keep(writer, Pool::UNSAFE, all.encode()));
        let mut leads = BTreeSet::from_iter(self.peers.of_replaced(cx.roster));
        hosted_ranks_mut(slots).for_each(|hosted_rank| leads.extend(hosted_rank.peers_if_damaged(cx)));
        self.gathers.begin_era(leads, seat, &self.pool, cx);
        self.begin_sweep(1, slots, cx);
    }

    pub fn handle_message(
        &mut self,
        from: MachineId,
        message: &Message,
        body: &[u8],
        slots: &mut Slots,
        cx: &mut Context<impl World>,
    ) {
        match (message, &self.seat) {
            (&Message::Peers { writer, count, ref peers }, _) => {
                self.peers.handle_peers(from, writer, count, peers, cx)
            }
            (&Message::PeersSaved { writer, count }, _) => {
                if let Some(hosted_rank) = running(slots, writer.incarnation_id) {
                    hosted_rank.handle_peers_saved(from, writer, count);
                }
            }
            (&Message::Gather { id, ref wants }, Some(seat))
                if id.era > self.era || !self.sweeps.are_gathers_over() =>
            {
                self.gathers.handle_question(from, id, wants.clone(), seat, &self.pool, cx);
            }
            (&Message::Gathered { id, part, ref peers }, Some(seat)) => {
                self.gathers.handle_answer(from, id, Answer { part, body, peers }, seat, cx)
            }
            (&Message::Sweep { era, number }, Some(seat))
                if era == self.era && self.sweeps.hear_call(number, seat, cx) =>
            {
                self.begin_sweep(number, slots, cx);
            }
            (&Message::Swept { era, number, wants_next }, Some(seat)) if era == self.era => {
                self.sweeps.hear_report(from, number, wants_next, seat, cx);
            }
            _ => {}
        }
    }

    pub fn handle_detour(
        &mut self,
        relay: MachineId,
        [from, to]: [MachineId; 2],
        frame: &[u8],
        slots: &mut Slots,
        cx: &mut Context<impl World>,
    ) {
        if to != cx.config.me {
            cx.world.send(Peer::Machine(to), &Message::Detour { from, to }, frame);
        } else if let (Some(seat), Some((message, body))) = (&mut self.seat, Message::decode(frame)) {
            seat.take_detour(from, relay, cx.now);
            self.handle_message(from, &message, body, slots, cx);
        }
    }

    pub fn handle_pong(&mut self, from: Peer) {
        if let (Some(seat), Peer::Machine(from)) = (&mut self.seat, from) {
            seat.hear_pong(from);
        }
    }

    /// Asks, in one gather, for all that recoveries have come to want.
    pub fn gather(&mut self, slots: &Slots, cx: &mut Context<impl World>) {
        let Some(seat) = &self.seat else { return };
        let wants = slots.values().filter_map(|(_, slot)| match slot {
            RankSlot::Recovering(recovery) => recovery.want(cx),
            RankSlot::Hosted(_) | RankSlot::Abandoned => None,
        });
        self.gathers.ask(wants.collect(), seat, &self.pool, cx);
    }

    pub fn advance_sweep(&mut self, slots: &mut Slots, cx: &mut Context<impl World>) {
        let Some(seat) = &self.seat else { return };
        let is_ready = |(_, slot): &(_, RankSlot)| matches!(slot, RankSlot::Hosted(rank) if rank.is_swept());
        if self.sweeps.is_open() && slots.values().all(is_ready) {
            self.sweeps.report(seat, cx);
        }
        if let Some(number) = self.sweeps.due(seat, cx) {
            self.begin_sweep(number, slots, cx);
        }
    }

    pub fn tick(&mut self, slots: &mut Slots, cx: &mut Context<impl World>) {
        self.want_sweep(slots, cx);
        if let Some(seat) = &mut self.seat {
            self.gathers.remind(seat, cx);
            self.sweeps.remind(seat, cx);
            seat.keep_warm(cx);
        }
    }

    fn begin_sweep(&mut self, number: u64, slots: &mut Slots, cx: &mut Context<impl World>) {
        let Some(seat) = &self.seat else { return };
        self.sweeps.begin(number, seat, cx);
        if self.sweeps.are_gathers_over() {
            self.gathers.forget();
        }
        hosted_ranks_mut(slots).for_each(|hosted_rank| hosted_rank.begin_sweep(number, cx));
        self.pool.free(self.pool_ends.turn(number, self.pool.kept().end));
        let logged = cx.world.logged();
        cx.world.free_logged(self.logged_ends.turn(number, logged.end).max(logged.start));
        self.want_sweep(slots, cx);
    }

    fn want_sweep(&mut self, slots: &mut Slots, cx: &mut Context<impl World>) {
        if let Some(seat) = &self.seat
            && (!self.pool.kept().is_empty()
                || hosted_ranks_mut(slots).any(|hosted_rank| hosted_rank.holds_carried())
                || !cx.world.logged().is_empty())
        {
            self.sweeps.want_next(seat, cx);
        }
    }
}
