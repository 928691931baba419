//! A machine's part in a job with [own schedules](crate::durability): it keeps the batch, and carries its notices.

use super::{Context, Peer, RankSlot, Slots, World, hosted_ranks_mut};
use crate::durability::{Durability, Message, Notice, Reach, Stream};
use crate::message::{self, Ack};
use crate::{Destination, MachineId, Rank, Round, Time};
use std::collections::BTreeMap;
use std::time::Duration;

const REMINDER: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Batches {
    batch: Durability,
    /// How far the calendar is ahead of this machine's clock.
    pub calendar: Duration,
    /// With the roster's count of restarts when it was worked out. No machine gets a batch without one.
    rack_size: Option<(Round, u32)>,
    told: Time,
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
                let is_in_rack = rack_of(from, cx).is_none_or(|rack| Some(rack) == rack_of(cx.config.me, cx));
                return self.batch.handle_notice(notice, is_in_rack);
            }
            Message::Ask { of, .. } | Message::Announce { of, .. } => of,
            Message::Pledge { writer, .. } | Message::Pledged { writer, .. } => writer.incarnation_id.rank,
        };
        let Some((_, RankSlot::Hosted(hosted_rank))) = slots.get_mut(&rank) else { return };
        match *message {
            Message::Ask { by, .. } => hosted_rank.handle_ask(by, &self.batch, cx.now + self.calendar, cx),
            Message::Announce { by, cut, mark, .. } => hosted_rank.handle_announcement(by, cut, mark),
            Message::Pledged { writer, number, is_certified } => {
                hosted_rank.handle_pledged(from, writer, number, is_certified)
            }
            Message::Notice(_) | Message::Pledge { .. } => {}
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
        let calendar = cx.now + self.calendar;
        hosted_ranks_mut(slots).for_each(|it| it.advance_own_checkpoint(&mut self.batch, calendar, cx));
        let reach = Reach { replicas: cx.config.replicas as u32, rack_size: self.rack_size(cx) };
        let is_news = self.batch.poll_depth(reach);
        if is_news {
            hosted_ranks_mut(slots).for_each(|it| it.advance_own_checkpoint(&mut self.batch, calendar, cx));
        }
        if is_news || !self.batch.is_open() && cx.now >= self.told + REMINDER {
            self.told = cx.now;
            self.batch.notice().into_iter().for_each(|notice| tell_senders(&notice, cx));
        }
    }

    fn rack_size(&mut self, cx: &Context<impl World>) -> u32 {
        let count = || {
            let (own, losses) =
                (rack_of(cx.config.me, cx), cx.roster.repairs.iter().flat_map(|it| it.losses()));
            let live = cx.roster.machines.iter().filter(|(_, machine)| !machine.lost).map(|(id, _)| id);
            let machines = Vec::from_iter(live.chain(losses.filter(|&&id| cx.roster.is_lost(id))));
            let in_rack = machines.iter().filter(|&&&id| rack_of(id, cx) == own).count() as u32;
            if cx.roster.has_enough_racks(|_| true) { in_rack } else { 0 }
        };
        let known = self.rack_size.filter(|&(round, _)| round == cx.roster.round);
        self.rack_size.insert(known.unwrap_or_else(|| (cx.roster.round, count()))).1
    }
}

fn rack_of<'a>(machine: MachineId, cx: &Context<'a, impl World>) -> Option<&'a String> {
    cx.roster.machines.get(&machine).map(|machine| &machine.rack)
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
