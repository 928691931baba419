//! The documented fields of `regrow status --json`.

use serde::Deserialize;
use std::collections::BTreeMap;

#[derive(Clone, Debug, Deserialize)]
pub struct Status {
    pub state: String,
    pub can_lose: u32,
    pub k: u32,
    pub archive: Option<Archive>,
    pub archiving: Option<u64>,
    pub resumes: u32,
    #[serde(default)]
    pub doubts: Vec<Doubt>,
    #[serde(default)]
    pub crowded_machines: Vec<String>,
    #[serde(default)]
    pub slow_machines: BTreeMap<String, u32>,
    #[serde(default)]
    pub moving: Vec<Move>,
    pub machines: Vec<Machine>,
    pub ranks: Vec<Rank>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Move {
    pub rank: usize,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Doubt {
    pub rank: usize,
    pub text: String,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Machine {
    pub name: String,
    pub rack: Option<String>,
    pub pid: Option<u32>,
    pub state: String,
    pub address: std::net::SocketAddr,
    pub sent: Sent,
    pub stored_bytes: u64,
    pub stored_bytes_uncompressed: u64,
    /// Microseconds, and how many receipts took up to that long.
    pub time_to_saved: Vec<(u64, u64)>,
    pub most_logger_bytes: u64,
    #[serde(default)]
    pub verbs: Option<VerbsUse>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct VerbsUse {
    pub lanes: u32,
    pub wide_lanes: u32,
    pub lanes_on_tcp: u32,
    pub trouble: Option<String>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Archive {
    pub archive: u64,
    pub bytes: u64,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Sent {
    pub payloads: u64,
    pub receipts: u64,
    pub notices: u64,
    pub images: u64,
    pub tails: u64,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Rank {
    pub rank: usize,
    pub machine: Option<String>,
    pub pid: Option<u32>,
    pub incarnation: u64,
    pub checkpoints: u64,
    pub log_bytes: u64,
    #[serde(default)]
    pub log_budget_bytes: u64,
    pub deliveries: u64,
    pub receipts_saved: u64,
    pub spilled_bytes: u64,
    pub restored_deliveries: u64,
    #[serde(default)]
    pub replayed_percent: u64,
    pub payload_bytes: u64,
    pub pauses: Pauses,
    pub lateness: Lateness,
    pub stopped: Option<Stop>,
    pub exit: Option<i32>,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Stop {
    pub pid: u32,
    pub by: String,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Pauses {
    pub count: u64,
    pub total_us: u64,
    pub longest_us: u64,
}

#[derive(Clone, Debug, Deserialize)]
pub struct Lateness {
    pub age_us: u64,
    pub running_us: u64,
    pub waited_us: ByCause,
    #[serde(default)]
    pub in_vain_us: u64,
    pub missed: ByCause,
    pub unforecast: ByCause,
    pub held_sends: ByCause,
    pub held_us: ByCause,
}

/// A cause that is left out counts as 0.
#[derive(Clone, Debug, Deserialize)]
pub struct ByCause(BTreeMap<String, u64>);

impl ByCause {
    pub fn sum(&self) -> u64 {
        self.0.values().sum()
    }
}

impl std::ops::Index<&str> for ByCause {
    type Output = u64;

    fn index(&self, cause: &str) -> &u64 {
        self.0.get(cause).unwrap_or(&0)
    }
}

impl Status {
    /// A machine that has been lost and has returned is listed twice. This is its latest life.
    pub fn machine(&self, name: &str) -> Option<&Machine> {
        self.machines
            .iter()
            .filter(|machine| machine.name == name)
            .max_by_key(|machine| machine.state != "lost")
    }

    pub fn is_up(&self, name: &str) -> bool {
        self.machine(name).is_some_and(|machine| machine.state == "up")
    }

    /// Whether `names` are the machines that are up, no other is still waited for, and any k-1 may fail.
    pub fn is_repaired(&self, names: &[String]) -> bool {
        let is_settled =
            |machine: &Machine| machine.state == if names.contains(&machine.name) { "up" } else { "lost" };
        self.state == "running"
            && self.can_lose == self.k - 1
            && self.machines.iter().all(is_settled)
            && names.iter().all(|name| self.is_up(name))
    }

    pub fn ranks_on(&self, name: &str) -> Vec<usize> {
        let there = self.ranks.iter().filter(|rank| rank.machine.as_deref() == Some(name));
        there.map(|rank| rank.rank).collect()
    }
}
