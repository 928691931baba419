//! What a large job cost, and how that is printed.

use super::Loss;
use crate::meter::{Flow, Traffic};
use regrow_protocol::roster::Roster;
use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Figures {
    /// Until every daemon knew of the start.
    pub start: Duration,
    pub calm: Load,
    pub repairs: Vec<Repair>,
    pub events: u64,
}

/// All times are from the moment of the loss.
#[derive(Clone, Debug)]
pub struct Repair {
    pub loss: Loss,
    pub machines: usize,
    /// In how many decisions they were declared lost.
    pub verdicts: usize,
    pub restarted: usize,
    /// The surviving ranks that were given another replica set.
    pub resettled: usize,
    /// Until the last of the first victims was declared lost, and until every survivor knew.
    pub decision: Duration,
    pub detection: Duration,
    /// Until every restarted rank had got as far as it was.
    pub stall: Duration,
    pub redundancy: Duration,
    pub load: Load,
}

/// One stretch of time. Each figure is that of the machine on which it was greatest.
#[derive(Clone, Debug)]
pub struct Load {
    /// The data path's, for each payload that left the machine.
    pub protocol_bytes: f64,
    pub protocol_messages: f64,
    /// For each payload on a lane between machines: over all machines, and on the one that sent the most.
    pub carried_bytes: [f64; 2],
    /// Sent in all.
    pub gathers: Flow,
    pub sweeps: Flow,
    /// How many machines sent or passed on any of those by a detour.
    pub on_detours: usize,
    /// A second, sent and received.
    pub control_bytes: f64,
    pub control_messages: f64,
    pub peers: u64,
    /// Over all machines.
    pub mean_peers: f64,
    pub connections: u64,
    pub checkpoint_bytes_sent: u64,
    pub checkpoint_bytes_received: u64,
    /// At the end of the stretch.
    pub ranks_hosted: u64,
    pub ranks_replicated: u64,
}

impl Load {
    pub(super) fn new(machines: &[Traffic], roster: &Roster, lasted: Duration) -> Load {
        let most = |count: fn(&Traffic) -> u64| machines.iter().map(count).max().unwrap_or(0);
        let per_second = |count| most(count) as f64 / lasted.as_secs_f64();
        let per_payload = |count| most(count) as f64 / most(|it| it.payloads).max(1) as f64;
        let replicas = roster.ranks.iter().flat_map(|rank| &rank.sets[..]).flat_map(|set| &set.members[..]);
        let all = |count: fn(&Traffic) -> u64| machines.iter().map(count).sum::<u64>() as f64;
        Load {
            carried_bytes: [
                all(|it| it.lanes.bytes) / all(|it| it.lanes.messages).max(1.0),
                per_payload(|it| it.lanes.bytes),
            ],
            gathers: Flow { messages: most(|it| it.gathers.messages), bytes: most(|it| it.gathers.bytes) },
            sweeps: Flow { messages: most(|it| it.sweeps.messages), bytes: most(|it| it.sweeps.bytes) },
            on_detours: machines.iter().filter(|it| it.detours.messages > 0).count(),
            protocol_bytes: per_payload(|it| it.protocol.bytes),
            protocol_messages: per_payload(|it| it.protocol.messages),
            control_bytes: per_second(|it| it.control_sent.bytes + it.control_received.bytes),
            control_messages: per_second(|it| it.control_sent.messages + it.control_received.messages),
            peers: most(|it| it.peers.len() as u64),
            mean_peers: all(|it| it.peers.len() as u64) / machines.len().max(1) as f64,
            connections: most(|it| it.connections.len() as u64),
            checkpoint_bytes_sent: most(|it| it.checkpoints_sent),
            checkpoint_bytes_received: most(|it| it.checkpoints_received),
            ranks_hosted: most_alike(roster.ranks.iter().map(|rank| rank.machine)),
            ranks_replicated: most_alike(replicas),
        }
    }
}

fn most_alike<T: Ord>(items: impl Iterator<Item = T>) -> u64 {
    let mut counts = BTreeMap::new();
    items.for_each(|item| *counts.entry(item).or_insert(0) += 1);
    counts.into_values().max().unwrap_or(0)
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "started after {:.2} s. While calm:\n{}", self.start.as_secs_f64(), self.calm)?;
        self.repairs.iter().try_for_each(|repair| repair.fmt(f))?;
        writeln!(f, "finished with the right answer, and every promise kept, in {} events", self.events)
    }
}

impl fmt::Display for Repair {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Repair { loss, machines, verdicts, restarted, resettled, load, .. } = self;
        let [decision, detection, stall, redundancy] =
            [self.decision, self.detection, self.stall, self.redundancy].map(|time| time.as_secs_f64());
        write!(
            f,
            "{loss:?}: {machines} machines lost in {verdicts} verdicts, {restarted} ranks restarted, \
             {resettled} others given new replicas\n  \
             decided after {decision:.2} s, known to all after {detection:.2} s, \
             replayed after {stall:.2} s, redundant after {redundancy:.2} s. Until then:\n{load}"
        )
    }
}

impl fmt::Display for Load {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Load { protocol_bytes, protocol_messages, control_bytes, control_messages, .. } = self;
        let Load { peers, mean_peers, connections, ranks_hosted, ranks_replicated, .. } = self;
        let [sent, received] =
            [self.checkpoint_bytes_sent, self.checkpoint_bytes_received].map(|it| it >> 20);
        writeln!(
            f,
            "    data path    {protocol_bytes:.1} bytes in {protocol_messages:.2} messages a payload"
        )?;
        let Load { carried_bytes: [mean, most], gathers, sweeps, .. } = self;
        writeln!(f, "    carried      {most:.0} bytes a payload, and {mean:.0} over all machines")?;
        writeln!(f, "    gathers      {} bytes in {} messages", gathers.bytes, gathers.messages)?;
        writeln!(f, "    sweeps       {} bytes in {} messages", sweeps.bytes, sweeps.messages)?;
        writeln!(f, "    detours      {} machines", self.on_detours)?;
        writeln!(f, "    control      {control_bytes:.0} bytes in {control_messages:.0} messages a second")?;
        writeln!(f, "    checkpoints  {sent} MiB sent, {received} MiB received")?;
        writeln!(
            f,
            "    peers        {peers}, with {connections} connections, and {mean_peers:.1} over all machines"
        )?;
        writeln!(f, "    ranks        {ranks_hosted} hosted, a replica for {ranks_replicated}")
    }
}
