//! A machine's part in [durability](crate::durability): it keeps the batch, and carries its notices and its ranks' calls.

use super::{Context, Peer, RankSlot, Slots, World, hosted_ranks_mut};
use crate::durability::{Durability, Hint, Message, Notice, Reach, Stream, Wishes};
use crate::message::{self, Ack};
use crate::roster::CHASSIS;
use crate::{Destination, MachineId, Rank, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const REMINDER: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Batches {
    batch: Durability,
    /// With the roster's layout when it was worked out. No machine gets a batch without one.
    rack_size: Option<(u64, u32)>,
    told: Time,
    pub wishes: Wishes,
}

impl Batches {
    pub fn handle_message(
        &mut self,
        from: MachineId,
        message: &Message,
        slots: &mut Slots,
        cx: &mut Context<impl World>,
    ) {
        let rank = match *message {
            Message::Notice(ref notice) => {
                // One that the roster has yet to show may be in the rack.
                let is_in_rack = rack_of(from, cx).is_none_or(|rack| Some(rack) == rack_of(cx.config.me, cx))
                    || cx.roster.places.are_one_chassis([from, cx.config.me]);
                return self.batch.handle_notice(notice, is_in_rack);
            }
            Message::Hint { hint, ref ranks } => {
                for rank in ranks {
                    if let Some((_, RankSlot::Hosted(hosted_rank))) = slots.get_mut(rank) {
                        hosted_rank.handle_hint(hint, cx);
                    }
                }
                if let (Hint::Call(_), Some(wish)) = (hint, self.wishes.own.filter(|_| from != cx.config.me))
                {
                    cx.world.send(
                        Peer::Machine(from),
                        &message::Message::Durability(Message::Wish(wish)),
                        &[],
                    );
                }
                return;
            }
            Message::Wish(wish) => return self.wishes.hear(from, wish, cx.now),
            Message::Ask(ref ask) => ask.of,
            Message::Announce(ref announcement) => announcement.of,
            Message::Pledge { writer, .. } | Message::Pledged { writer, .. } => writer.incarnation_id.rank,
        };
        let Some((_, RankSlot::Hosted(hosted_rank))) = slots.get_mut(&rank) else { return };
        match *message {
            Message::Ask(ref ask) => hosted_rank.handle_ask(ask, &self.batch, cx),
            Message::Announce(ref announcement) => hosted_rank.handle_announcement(announcement),
            Message::Pledged { writer, number, is_certified } => {
                hosted_rank.handle_pledged(from, writer, number, is_certified)
            }
            Message::Hint { .. } | Message::Wish(_) | Message::Notice(_) | Message::Pledge { .. } => {}
        }
    }

    /// Call before the rank is stopped.
    pub fn handle_restart(&mut self, rank: Rank, slot: &RankSlot, cx: &mut Context<impl World>) {
        self.batch.handle_restart(rank);
        if cx.roster.ranks[rank as usize].machine != cx.config.me {
            cx.world.keep_log(rank, &[]);
        } else if let RankSlot::Hosted(hosted_rank) = slot {
            hosted_rank.keep_log(cx);
        }
    }

    pub fn handle_ack(&mut self, ack: &Ack) {
        if let Destination::Rank(receiver) = ack.by {
            self.batch.handle_covered(Stream { sender: ack.of.rank, receiver, taken: ack.covered.position });
        }
    }

    pub fn advance(&mut self, slots: &mut Slots, cx: &mut Context<impl World>) {
        self.batch.handle_repairs(|rank: Rank| cx.roster.is_unrepaired(rank));
        self.advance_ranks(slots, cx);
        pass_on_hints(slots, cx);
        let reach = Reach { replicas: cx.config.replicas as u32, rack_size: self.rack_size(cx) };
        let is_news = self.batch.poll_depth(reach);
        if is_news {
            self.advance_ranks(slots, cx);
        }
        if is_news || !self.batch.is_open() && cx.now >= self.told + REMINDER {
            self.told = cx.now;
            self.batch.notice().into_iter().for_each(|notice| tell_senders(&notice, cx));
        }
    }

    fn advance_ranks(&mut self, slots: &mut Slots, cx: &mut Context<impl World>) {
        let is_urgent = hosted_ranks_mut(slots).any(|it| it.is_urgent());
        let may_pledge = !hosted_ranks_mut(slots).any(|it| {
            it.is_storing_for_batch()
                || !is_urgent && (it.keeps_open(&self.batch, cx) || it.puts_off_pledge(cx))
        });
        hosted_ranks_mut(slots).for_each(|it| it.advance_checkpoint(&mut self.batch, may_pledge, cx));
    }

    fn rack_size(&mut self, cx: &Context<impl World>) -> u32 {
        let count = || {
            let (own, losses) = (rack_of(cx.config.me, cx), cx.roster.repairs.losses().iter());
            let live = cx.roster.machines.iter().filter(|(_, machine)| !machine.lost).map(|(id, _)| id);
            let machines = Vec::from_iter(live.chain(losses.filter(|&&id| cx.roster.is_lost(id))));
            let in_rack = machines.iter().filter(|&&&id| rack_of(id, cx) == own).count() as u32;
            // A machine that has come back has the place of the one that was lost.
            let is_near = |&&&id: &&&MachineId| cx.roster.places.are_one_chassis([id, cx.config.me]);
            let lost = machines.iter().filter(is_near).filter(|&&&id| cx.roster.is_lost(id)).count() as u32;
            let in_chassis = if cx.roster.places.presumes_chassis() { CHASSIS + lost } else { 0 };
            in_chassis.max(if cx.roster.has_enough_racks(|_| true) { in_rack } else { 0 })
        };
        let known = self.rack_size.filter(|&(layout, _)| layout == cx.roster.layout);
        self.rack_size.insert(known.unwrap_or_else(|| (cx.roster.layout, count()))).1
    }
}

fn rack_of<'a>(machine: MachineId, cx: &Context<'a, impl World>) -> Option<&'a String> {
    cx.roster.machines.get(&machine).map(|machine| &machine.rack)
}

fn pass_on_hints(slots: &mut Slots, cx: &mut Context<impl World>) {
    let mut hinted = BTreeMap::<(MachineId, Hint), BTreeSet<Rank>>::new();
    for (hint, ranks) in hosted_ranks_mut(slots).filter_map(|it| it.poll_hint()) {
        for (rank, placement) in ranks.filter_map(|rank| Some((rank, cx.roster.placement(rank)?))) {
            hinted.entry((placement.machine, hint)).or_default().insert(rank);
        }
    }
    for ((machine, hint), ranks) in hinted {
        let hint = Message::Hint { hint, ranks: ranks.into_iter().collect() };
        cx.world.send(Peer::Machine(machine), &message::Message::Durability(hint), &[]);
    }
}

fn tell_senders(notice: &Notice, cx: &mut Context<impl World>) {
    let mut streams = BTreeMap::<MachineId, Vec<Stream>>::new();
    for &stream in &notice.streams {
        if let Some(sender) = cx.roster.placement(stream.sender).filter(|it| it.machine != cx.config.me) {
            streams.entry(sender.machine).or_default().push(stream);
        }
    }
    for (machine, streams) in streams {
        let notice = Message::Notice(Notice { streams, ..*notice });
        cx.world.send(Peer::Machine(machine), &message::Message::Durability(notice), &[]);
    }
}
