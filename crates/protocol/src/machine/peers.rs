//! Peers: the machines to which a rank may have carried receipts, and which a [gather](super::gathers) therefore asks.
//!
//! A rank gets no lane to another machine until k of its loggers have that machine's name. Those keep the names until the
//! rank has left them for another set, or has been replaced and a sweep has ended. They refuse the names of a zombie.
//! A machine that is one of the loggers is asked anyway, so a small job sends no names at all.

use super::{Context, Peer, World};
use crate::message::{Message, Writer};
use crate::roster::Roster;
use crate::{IncarnationId, MachineId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const RETRY: Duration = Duration::from_millis(100);

/// The rank's part.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Peers {
    /// Each is numbered as it is named, from 1.
    named: BTreeMap<MachineId, u32>,
    count: u32,
    /// The loggers of the current set, and up to which number each has acknowledged.
    loggers: BTreeMap<MachineId, u32>,
    /// The count that they were last sent, and when.
    sent: (u32, Time),
}

/// A logger's part: the peers of each incarnation, with the latest set for which they came.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct KnownPeers(BTreeMap<IncarnationId, (u64, BTreeSet<MachineId>)>);

impl Peers {
    pub fn move_to(&mut self, loggers: &[MachineId]) {
        self.loggers = loggers.iter().map(|&logger| (logger, 0)).collect();
        self.sent = Default::default();
    }

    /// Says whether receipts may be carried there by now.
    pub fn name(&mut self, machine: MachineId, k: usize, roster: &Roster) -> bool {
        if !self.named.contains_key(&machine) {
            self.named.retain(|&named, _| !roster.is_lost(named));
            self.count += 1;
            self.named.insert(machine, self.count);
        }
        self.is_saved(machine, self.named[&machine], k)
    }

    /// Whether the current set alone leads a gather to all of them.
    pub fn are_saved(&self, k: usize) -> bool {
        self.named.iter().all(|(&machine, &number)| self.is_saved(machine, number, k))
    }

    /// With the loggers.
    pub fn all(&self) -> impl Iterator<Item = MachineId> {
        self.named.keys().chain(self.loggers.keys()).copied()
    }

    pub fn flush(&mut self, writer: Writer, cx: &mut Context<impl World>) {
        let (count, at) = self.sent;
        if (count < self.count || cx.now >= at + RETRY) && !self.are_saved(cx.config.replicas) {
            self.sent = (self.count, cx.now);
            let peers = self.named.keys().copied().collect();
            let message = Message::Peers { writer, count: self.count, peers };
            for (&logger, _) in self.loggers.iter().filter(|&(_, &had)| had < self.count) {
                cx.world.send(Peer::Machine(logger), &message, &[]);
            }
        }
    }

    pub fn handle_saved(&mut self, from: MachineId, count: u32) {
        self.loggers.entry(from).and_modify(|had| *had = count.max(*had));
    }

    fn is_saved(&self, machine: MachineId, number: u32, k: usize) -> bool {
        self.loggers.contains_key(&machine)
            || self.loggers.values().filter(|&&had| had >= number).count() >= k
    }
}

impl KnownPeers {
    pub fn handle_peers(
        &mut self,
        from: MachineId,
        writer: Writer,
        count: u32,
        peers: &[MachineId],
        cx: &mut Context<impl World>,
    ) {
        if !cx.roster.has_replaced(writer.incarnation_id) {
            let (set, known) = self.0.entry(writer.incarnation_id).or_default();
            *set = writer.set.max(*set);
            known.extend(peers);
            cx.world.send(Peer::Machine(from), &Message::PeersSaved { writer, count }, &[]);
        }
    }

    pub fn handle_roster(&mut self, me: MachineId, roster: &Roster) {
        self.0.retain(|&id, &mut (set, _)| {
            if roster.has_replaced(id) {
                return !roster.unswept.is_empty();
            }
            let mut sets = roster.placement(id.rank).into_iter().flat_map(|placement| &placement.sets);
            set > roster.version || sets.any(|set| set.members.contains(&me))
        });
    }

    pub fn of_replaced(&self, roster: &Roster) -> impl Iterator<Item = MachineId> {
        self.0.iter().filter(|&(&id, _)| roster.has_replaced(id)).flat_map(|(_, (_, peers))| peers).copied()
    }
}
