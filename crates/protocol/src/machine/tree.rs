//! A machine's place in the tree along which gathers and sweeps travel.
//!
//! A gather or a sweep needs every link of the tree. So what they send on a link that seems
//! bad also takes a *detour*, through a third machine, and the answer comes back the same way.
//!
//! Only an unanswered ping makes a link seem bad. While one machine is silent or recovering, all others wait for their
//! neighbours, and each would otherwise open connections to its relays.

use super::{Context, Peer, World};
use crate::message::Message;
use crate::roster::Roster;
use crate::{MachineId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const FAN_OUT: usize = 8;
/// How long each way to a neighbour is tried, at least.
const PATIENCE: Duration = Duration::from_millis(600);
/// How long a ping may go unanswered, and how soon it is repeated.
const PING_PATIENCE: Duration = Duration::from_millis(400);
const PING_AGAIN: Duration = Duration::from_millis(100);
/// On some networks, a path that has been idle for half a minute takes seconds to carry a packet. See journal/cold-paths.md.
const KEEP_WARM: Duration = Duration::from_secs(8);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Seat {
    pub parent: Option<MachineId>,
    pub children: Vec<MachineId>,
    /// The few machines through which this one makes detours.
    relays: Vec<MachineId>,
    /// The relay for each neighbour that has one, and until when.
    detours: BTreeMap<MachineId, (MachineId, Time)>,
    /// When the first and the latest ping were sent that each neighbour has yet to answer.
    pings: BTreeMap<MachineId, [Time; 2]>,
    /// When the link to the parent is next used for its own sake.
    next_warming: Time,
}

/// In a small job, gossip alone keeps them in use.
pub fn may_have_cold_paths(roster: &Roster) -> bool {
    roster.machines.len() > FAN_OUT + 1
}

impl Seat {
    /// In the tree of the machines that host ranks, with all others that may hold carried receipts as further leaves.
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
            ..Seat::default()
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
    pub fn note_silence(&mut self, neighbour: MachineId, since: Time, cx: &mut Context<impl World>) {
        let pings = self.pings.get(&neighbour).copied();
        let first = pings.map_or(cx.now, |[first, _]| first);
        if pings.is_none_or(|[_, latest]| cx.now >= latest + PING_AGAIN) {
            self.pings.insert(neighbour, [first, cx.now]);
            cx.world.send(Peer::Machine(neighbour), &Message::Ping, &[]);
        }
        if cx.now >= first + PING_PATIENCE {
            self.go_round(neighbour, since, cx.now);
        }
    }

    pub fn hear_pong(&mut self, neighbour: MachineId) {
        self.pings.remove(&neighbour);
    }

    /// A recovery needs every link of the tree at once, and only sweeps would use them between rounds.
    pub fn keep_warm(&mut self, cx: &mut Context<impl World>) {
        if let Some(parent) =
            self.parent.filter(|_| cx.now >= self.next_warming && may_have_cold_paths(cx.roster))
        {
            self.next_warming = cx.now + KEEP_WARM;
            cx.world.send(Peer::Machine(parent), &Message::Ping, &[]);
        }
    }

    /// Tries the relays in turn, each for as long as all before it, since the neighbour itself may be what has failed.
    pub fn go_round(&mut self, neighbour: MachineId, since: Time, now: Time) {
        let (last, until) =
            self.detours.get(&neighbour).map_or((None, now), |&(relay, until)| (Some(relay), until));
        let mut relays = self.relays.iter().copied().filter(|&relay| relay != neighbour);
        let next = relays.clone().skip_while(|&relay| Some(relay) != last).nth(1).or_else(|| relays.next());
        if let Some(relay) = next.filter(|_| now >= until.max(since + PATIENCE)) {
            self.detours.insert(neighbour, (relay, now + (now - since).min(4 * PATIENCE)));
        }
    }

    pub fn take_detour(&mut self, neighbour: MachineId, relay: MachineId, now: Time) {
        self.detours.insert(neighbour, (relay, now + PATIENCE));
    }
}
