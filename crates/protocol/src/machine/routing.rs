//! Takes each message to the part that it is for: a replica, the batch, or a rank that lives here.

use super::recovery::Answer;
use super::replica::{Batch, Carried, Replica};
use super::{Context, Machine, Peer, RankSlot, World, context};
use crate::durability;
use crate::message::Message;
use crate::{Destination, Rank, Time};
use std::collections::BTreeMap;

impl Machine {
    pub fn handle_message(
        &mut self,
        peer: Peer,
        message: &Message,
        body: &[u8],
        now: Time,
        world: &mut impl World,
    ) {
        let cx = context!(self, now, world);
        let rank = match *message {
            Message::Receipts { writer, span, at, sent, urgent, carrying } => {
                let batch = Batch { span, at, sent, urgent, carrying, body };
                return replica(&mut self.replicas, writer.incarnation_id.rank).handle_receipts(
                    peer,
                    writer,
                    batch,
                    &mut self.holder.pool,
                    cx,
                );
            }
            Message::Carried { writer, safe, start, end, part } => {
                let carried = Carried { safe, range: start..end, part, body };
                return replica(&mut self.replicas, writer.incarnation_id.rank).handle_carried(
                    peer,
                    writer,
                    carried,
                    &mut self.holder.pool,
                    cx,
                );
            }
            Message::Peers { .. }
            | Message::PeersSaved { .. }
            | Message::Gather { .. }
            | Message::Gathered { .. }
            | Message::Sweep { .. }
            | Message::Swept { .. } => {
                if let Peer::Machine(from) = peer {
                    self.holder.handle_message(from, message, body, &mut self.slots, cx);
                }
                return;
            }
            Message::Detour { from, to } => {
                if let Peer::Machine(relay) = peer {
                    self.holder.handle_detour(relay, [from, to], body, &mut self.slots, cx);
                }
                return;
            }
            Message::Ping => return cx.world.send(peer, &Message::Pong, &[]),
            Message::Probe(_) | Message::Probed { .. } => return,
            Message::Pong => return self.holder.handle_pong(peer),
            Message::Inquire { writer, durable } => {
                return replica(&mut self.replicas, writer.incarnation_id.rank)
                    .handle_inquiry(peer, writer, durable, cx);
            }
            Message::Seal { by } => {
                return replica(&mut self.replicas, by.rank).handle_seal(peer, by, cx);
            }
            Message::Peek { rank } => {
                return self.replicas.get(&rank).unwrap_or(&Replica::default()).handle_peek(peer, rank, cx);
            }
            Message::Peeked { rank, ref copies, ref pledge } => {
                if let (Peer::Machine(from), Some(early)) = (peer, self.early_fetches.get(rank)) {
                    let (copies, pledge) = (copies.clone(), pledge.as_deref().cloned());
                    early.handle_sealed(from, Answer { receipts: None, copies, durable: None, pledge });
                }
                return;
            }
            Message::Read { by, writer, at } => {
                return replica(&mut self.replicas, by.rank).handle_read(peer, by, writer, at, cx);
            }
            Message::Forward { checkpoint, to } => {
                if self.replicas.get(&checkpoint.rank).is_some_and(|replica| replica.has(checkpoint.into())) {
                    cx.world.forward(checkpoint, to);
                }
                return;
            }
            Message::Payload { to: Destination::Rank(rank), .. } => rank,
            Message::StreamStatus(ref stream_status) => match stream_status.to {
                Destination::Rank(rank) if cx.roster.placement(stream_status.from.rank).is_some() => rank,
                _ => return,
            },
            Message::Payload { .. } => return,
            Message::Ack(ref ack) => {
                self.batches.handle_ack(ack);
                ack.of.rank
            }
            Message::Durability(durability::Message::Pledge { writer, ref pledge }) => {
                return replica(&mut self.replicas, writer.incarnation_id.rank)
                    .handle_pledge(peer, writer, pledge, cx);
            }
            Message::Durability(ref message) => {
                if let Peer::Machine(from) = peer {
                    self.batches.handle_message(from, message, &mut self.slots, cx);
                }
                return;
            }
            Message::Awaited { last, .. } if cx.roster.placement(last.by.rank).is_some() => last.source,
            Message::AskEnd { by, source, .. } if cx.roster.placement(by.rank).is_some() => source,
            Message::AskCompared { by, of } if cx.roster.placement(by.rank).is_some() => of.rank,
            Message::Awaited { .. } | Message::AskEnd { .. } | Message::AskCompared { .. } => return,
            Message::Compared { by, .. } => by.rank,
            Message::InVain(wait) => wait.by.rank,
            Message::Saved { writer, .. } | Message::Holding { writer, .. } => writer.incarnation_id.rank,
            Message::Sealed { by, .. } | Message::Excerpt { by, .. } | Message::End { by, .. } => by.rank,
        };
        match (self.slots.get_mut(&rank), message, peer) {
            (Some((_, RankSlot::Hosted(hosted_rank))), ..) => {
                hosted_rank.handle_message(peer, message, body, cx)
            }
            (Some((incarnation_id, RankSlot::Recovering(recovery))), message, Peer::Machine(from)) => {
                match *message {
                    Message::Sealed { by, receipts, ref copies, durable, ref pledge }
                        if by == *incarnation_id =>
                    {
                        let pledge = pledge.as_deref().cloned();
                        recovery.handle_sealed(
                            from,
                            Answer { receipts, copies: copies.clone(), durable, pledge },
                        );
                    }
                    Message::Excerpt { by, writer, at } if by == *incarnation_id => {
                        recovery.handle_excerpt(from, writer, at, body, cx)
                    }
                    _ => {}
                }
            }
            _ => {}
        }
    }
}

fn replica(replicas: &mut BTreeMap<Rank, Replica>, rank: Rank) -> &mut Replica {
    replicas.entry(rank).or_default()
}
