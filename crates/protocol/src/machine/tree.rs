//! A machine's place in the tree along which rounds, gathers and sweeps travel.
//!
//! A round can be given up, but a gather or a sweep needs every link of the tree. So what they have long had no answer to
//! also takes a *detour*, through a third machine, and the answer comes back the same way.

use super::{Context, Peer, World};
use crate::message::Message;
use crate::roster::Roster;
use crate::{MachineId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const FAN_OUT: usize = 8;
/// How long each way to a neighbour is tried.
const PATIENCE: Duration = Duration::from_millis(600);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Seat {
    pub parent: Option<MachineId>,
    pub children: Vec<MachineId>,
    /// The few machines through which this one makes detours.
    relays: Vec<MachineId>,
    /// The relay for each neighbour that has one, and until when.
    detours: BTreeMap<MachineId, (MachineId, Time)>,
}

impl Seat {
    /// In the tree of the machines that host ranks.
    pub fn among_hosts(me: MachineId, roster: &Roster) -> Option<Seat> {
        Seat::among(me, &roster.hosts)
    }

    /// The same tree, with all other machines that may hold carried receipts as further leaves. So it needs few
    /// connections of its own.
    pub fn among_holders(me: MachineId, roster: &Roster) -> Option<Seat> {
        let hosts = BTreeSet::from_iter(roster.hosts.iter());
        let live = roster.machines.iter().filter(|(_, machine)| !machine.lost).map(|(id, _)| id);
        let others = live.filter(|id| !hosts.contains(id) && !roster.unused.contains(id));
        Seat::among(me, &Vec::from_iter(roster.hosts.iter().chain(others).copied()))
    }

    fn among(me: MachineId, tree: &[MachineId]) -> Option<Seat> {
        let seat = tree.iter().position(|&machine| machine == me)?;
        Some(Seat {
            parent: seat.checked_sub(1).map(|before| tree[before / FAN_OUT]),
            children: tree.iter().copied().skip(seat * FAN_OUT + 1).take(FAN_OUT).collect(),
            relays: tree[seat + 1..].iter().chain(&tree[..seat]).copied().take(FAN_OUT).collect(),
            detours: BTreeMap::new(),
        })
    }

    pub fn send(&self, to: MachineId, message: &Message, body: &[u8], cx: &mut Context<impl World>) {
        cx.world.send(Peer::Machine(to), message, body);
        if let Some(&(relay, _)) = self.detours.get(&to).filter(|&&(_, until)| cx.now < until) {
            let mut frame = Vec::new();
            message.encode(&mut frame);
            frame.extend_from_slice(body);
            cx.world.send(Peer::Machine(relay), &Message::Detour { from: cx.config.me, to }, &frame);
        }
    }

    /// Call before repeating what `neighbour` has not answered `since` then.
    pub fn note_silence(&mut self, neighbour: MachineId, since: Time, now: Time) {
        let (last, until) =
            self.detours.get(&neighbour).map_or((None, now), |&(relay, until)| (Some(relay), until));
        let mut relays = self.relays.iter().copied().filter(|&relay| relay != neighbour);
        let next = relays.clone().skip_while(|&relay| Some(relay) != last).nth(1).or_else(|| relays.next());
        if let Some(relay) = next.filter(|_| now >= until.max(since + PATIENCE)) {
            self.take_detour(neighbour, relay, now);
        }
    }

    pub fn take_detour(&mut self, neighbour: MachineId, relay: MachineId, now: Time) {
        self.detours.insert(neighbour, (relay, now + PATIENCE));
    }
}
