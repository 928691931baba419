//! What lies between machines: how long a packet takes, and whether it arrives.

use crate::Scenario;
use crate::rng::Rng;
use regrow_protocol::machine::Peer;
use regrow_protocol::{MachineId, Time};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

/// Counts daemons in the order of their start. It is also the low bits of a daemon's id.
pub type Node = usize;

/// A path goes cold once it has carried nothing for this long.
const WARM_FOR: Duration = Duration::from_secs(30);

pub const NODE_BITS: u32 = 14;

pub fn node(id: MachineId) -> Node {
    id.0 as usize & ((1 << NODE_BITS) - 1)
}

/// The percentage of packets that meet each mishap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Weather {
    pub lost: usize,
    pub repeated: usize,
    /// By a few others.
    pub overtaken: usize,
    /// By up to seconds.
    pub delayed: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cut {
    Both,
    /// It hears nothing, but is heard.
    Deaf,
    /// It hears, but is not heard.
    Mute,
    /// Only the control plane is cut, so that a replaced rank goes on with a working data path.
    Control,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Health {
    Up,
    Paused,
    /// If only the daemon died, its port refuses connections. Otherwise there is silence.
    Dead {
        refuses: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Plane {
    Data,
    Control,
}

#[derive(Clone, Debug)]
pub struct Site {
    pub health: Health,
    /// Machines that were cut off together share a number, and still reach each other.
    pub cut: Option<(Cut, u64)>,
    /// Whatever was on its way then is lost.
    pub reset: Time,
    pub loses_batches_until: Time,
    pub loses_certificates_until: Time,
    /// Since when it has been connected to the present console.
    pub console: Option<Time>,
    /// The latest arrival on each connection from here, which later packets usually follow.
    last_arrival: BTreeMap<Peer, Time>,
    /// When the latest packet for each machine left, or will.
    last_departure: BTreeMap<Node, Time>,
    /// Until when checkpoints fill its link, outwards and inwards.
    busy: [Time; 2],
}

pub struct Network {
    pub weather: Weather,
    latency: Duration,
    cold_path: Duration,
    bandwidth: Option<u64>,
    pub sites: Vec<Site>,
    /// The latest daemon to have had each address.
    pub addresses: BTreeMap<SocketAddr, Node>,
}

impl Network {
    pub fn new(&Scenario { weather, latency, cold_path, bandwidth, .. }: &Scenario) -> Network {
        Network { weather, latency, cold_path, bandwidth, sites: Vec::new(), addresses: BTreeMap::new() }
    }

    pub fn add_site(&mut self, address: SocketAddr) -> Node {
        self.addresses.insert(address, self.sites.len());
        self.sites.push(Site {
            health: Health::Up,
            cut: None,
            reset: Time::ZERO,
            loses_batches_until: Time::ZERO,
            loses_certificates_until: Time::ZERO,
            console: None,
            last_arrival: BTreeMap::new(),
            last_departure: BTreeMap::new(),
            busy: [Time::ZERO; 2],
        });
        self.sites.len() - 1
    }

    pub fn is_dead(&self, node: Node) -> bool {
        matches!(self.sites[node].health, Health::Dead { .. })
    }

    pub fn is_silent(&self, node: Node) -> bool {
        self.sites[node].health != Health::Up || self.sites[node].cut.is_some()
    }

    /// `None` stands for whatever is never cut off: the console, and the modelled consensus.
    pub fn reaches(&self, from: Option<Node>, to: Option<Node>, plane: Plane) -> bool {
        let [from, to] = [from, to].map(|end| self.sites[end?].cut);
        let blocks = |cut: Option<(Cut, u64)>, one_way| {
            cut.is_some_and(|(cut, _)| {
                cut == Cut::Both || cut == one_way || cut == Cut::Control && plane == Plane::Control
            })
        };
        from == to || !(blocks(from, Cut::Mute) || blocks(to, Cut::Deaf))
    }

    /// How long a packet waits for its path to be set up.
    pub fn warm_up(&mut self, from: Node, to: Node, now: Time, rng: &mut Rng) -> Duration {
        if self.cold_path.is_zero() {
            return Duration::ZERO;
        }
        let departures = &mut self.sites[from].last_departure;
        let warm = departures.get(&to).filter(|&&last| now < last + WARM_FOR);
        let departure = warm.map_or_else(|| now + rng.up_to(self.cold_path), |&last| last.max(now));
        departures.insert(to, departure);
        departure - now
    }

    /// How long a checkpoint takes. It waits for those before it, at both ends.
    pub fn carry(&mut self, from: Node, to: Node, bytes: u64, now: Time, rng: &mut Rng) -> Duration {
        let start = now + self.warm_up(from, to, now, rng);
        let Some(bandwidth) = self.bandwidth else { return start - now };
        let [sent, received] = [(from, 0), (to, 1)].map(|(node, way)| {
            let busy = &mut self.sites[node].busy[way];
            *busy = start.max(*busy) + Duration::from_micros(bytes * 1_000_000 / bandwidth);
            *busy
        });
        sent.max(received) - now
    }

    /// When the copies of a packet arrive. There may be none.
    pub fn arrivals(&mut self, from: Peer, to: Peer, now: Time, rng: &mut Rng) -> [Option<Time>; 2] {
        if from == to {
            return [Some(now + Duration::from_micros(1)), None];
        }
        let Weather { lost, repeated, overtaken, delayed } = self.weather;
        let mut at = now + self.latency + rng.up_to(self.latency);
        if let (Some(from), Some(to)) = (end(from), end(to)) {
            at += self.warm_up(from, to, now, rng);
        }
        if rng.percent(delayed) {
            at += rng.millis(5, 3000);
        } else if rng.percent(overtaken) {
            at += rng.up_to(8 * self.latency);
        } else if let Some(from) = end(from) {
            let last = self.sites[from].last_arrival.entry(to).or_default();
            at = at.max(*last);
            *last = at;
        }
        [(!rng.percent(lost)).then_some(at), rng.percent(repeated).then(|| at + rng.micros(1, 2_000_000))]
    }

    /// Whether a packet of the data path that was `sent` earlier gets through now.
    pub fn lets_through(&self, from: Peer, to: Peer, sent: Time, rng: &mut Rng) -> bool {
        let (from, to) = (end(from), end(to));
        let is_connected = |node: Node| {
            let site = &self.sites[node];
            sent >= site.reset && (from.and(to).is_some() || site.console.is_some_and(|since| sent >= since))
        };
        from == to
            || self.reaches(from, to, Plane::Data)
                && from.into_iter().chain(to).all(is_connected)
                // A machine dies with some of its last words unsent.
                && !(from.is_some_and(|from| self.is_dead(from)) && rng.one_in(2))
    }
}

pub fn end(peer: Peer) -> Option<Node> {
    match peer {
        Peer::Machine(id) => Some(node(id)),
        Peer::Console => None,
    }
}
