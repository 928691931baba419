//! The console: takes each position of each output stream once, and loses what is unsynced when it dies.

use crate::Bug;
use crate::checkers::Fact;
use crate::daemon;
use crate::env::{self, Env, Packet, trace};
use regrow_protocol::machine::Peer;
use regrow_protocol::message::{Ack, Message};
use regrow_protocol::{Destination, IncarnationId, Mark, ORIGIN, Rank};
use std::collections::BTreeMap;

#[derive(Debug)]
pub enum Event {
    Packet(Packet),
    Sync,
    /// An exited rank's output, from this position, has been left in the job's directory.
    Left {
        rank: Rank,
        to: Destination,
        at: u64,
        bytes: Vec<u8>,
    },
}

struct Stream {
    to: Destination,
    received: Mark,
    covered: Mark,
    synced: Vec<u8>,
    unsynced: Vec<u8>,
    sender: Option<(IncarnationId, Peer)>,
}

pub struct Console {
    pub is_alive: bool,
    streams: BTreeMap<(Rank, Destination), Stream>,
    will_sync: bool,
    left: Vec<((Rank, Destination), u64, Vec<u8>)>,
}

impl Console {
    pub fn new() -> Console {
        Console { is_alive: true, streams: BTreeMap::new(), will_sync: false, left: Vec::new() }
    }

    /// The least that an earlier leg's journal holds: what the archive's tails leave out.
    pub fn carry_over(&mut self, origin: &daemon::Archive, env: &mut Env) {
        for (&rank, (_, checkpoint)) in &origin.parts {
            let record = &checkpoint.program.record;
            let stderr = origin.stderr.get(&rank).unwrap_or(&record.stderr);
            for (to, printed) in [(Destination::Stdout, &record.stdout), (Destination::Stderr, stderr)] {
                let Some(tail) = checkpoint.manifest.tails.iter().find(|tail| tail.stream == to) else {
                    continue;
                };
                self.stream((rank, to)).accept(ORIGIN, &printed[..(tail.base.position - ORIGIN) as usize]);
            }
        }
        self.sync(env);
    }

    pub fn stderr(&self) -> BTreeMap<Rank, Vec<u8>> {
        let streams = self.streams.iter().filter(|(_, stream)| stream.to == Destination::Stderr);
        streams.map(|(&(rank, _), stream)| (rank, stream.synced.clone())).collect()
    }

    pub fn handle(&mut self, event: Event, env: &mut Env) {
        match event {
            Event::Packet(packet) => {
                if env.network.lets_through(packet.from, packet.to, packet.sent, &mut env.rng) {
                    trace!(env, "console <- {:?} {:?}", packet.from, packet.message);
                    self.receive(&packet, env);
                }
            }
            Event::Sync => self.sync(env),
            Event::Left { rank, to, at, bytes } => self.left.push(((rank, to), at, bytes)),
        }
    }

    pub fn die(&mut self, env: &mut Env) {
        self.is_alive = false;
        env.network.sites.iter_mut().for_each(|site| site.console = None);
        for stream in self.streams.values_mut() {
            (stream.received, stream.sender) = (stream.covered, None);
            stream.unsynced.clear();
        }
    }

    pub fn revive(&mut self, env: &mut Env) {
        if !std::mem::replace(&mut self.is_alive, true) {
            self.collect(env);
            for node in 0..env.network.sites.len() {
                let delay = env.rng.millis(1, 300);
                env.tell(node, delay, daemon::Event::NewConsole);
            }
        }
    }

    /// Reads what ranks have left in the job's directory.
    pub fn collect(&mut self, env: &mut Env) {
        self.left.sort();
        for (id, at, bytes) in std::mem::take(&mut self.left) {
            let stream = self.stream(id);
            if stream.received.position > at {
                env.observe(Fact::JoinedLeftOutput(id.0, id.1));
            }
            stream.accept(at, &bytes);
        }
        self.sync(env);
    }

    fn receive(&mut self, packet: &Packet, env: &mut Env) {
        let (incarnation_id, to, has_sent) = match packet.message {
            Message::StreamStatus(ref stream_status) => {
                (stream_status.from, stream_status.to, stream_status.sent)
            }
            Message::Payload { from, to, at } => (from, to, at),
            _ => unreachable!("the console gets only streams"),
        };
        let stream = self.stream((incarnation_id.rank, to));
        if stream.sender.is_some_and(|(latest, _)| latest > incarnation_id) {
            return;
        }
        stream.sender = Some((incarnation_id, packet.from));
        let rewind = has_sent > stream.received.position;
        if env.has(Bug::PrintRepeats) && has_sent < stream.received.position {
            stream.unsynced.extend(&packet.body);
        }
        stream.accept(has_sent, &packet.body);
        if rewind || matches!(packet.message, Message::StreamStatus(_)) {
            stream.ack(rewind, env);
        }
        if !stream.unsynced.is_empty() && !std::mem::replace(&mut self.will_sync, true) {
            let delay = env.rng.millis(1, 100);
            env.after(delay, env::Event::Console(Event::Sync));
        }
    }

    fn sync(&mut self, env: &mut Env) {
        self.will_sync = false;
        for (&(rank, to), stream) in self.streams.iter_mut().filter(|(_, s)| !s.unsynced.is_empty()) {
            stream.synced.extend(&stream.unsynced);
            env.observe(Fact::Printed { rank, to, bytes: &std::mem::take(&mut stream.unsynced) });
            stream.covered = stream.received;
            stream.ack(false, env);
        }
    }

    fn stream(&mut self, id: (Rank, Destination)) -> &mut Stream {
        let new = Stream {
            to: id.1,
            received: Mark::START,
            covered: Mark::START,
            synced: Vec::new(),
            unsynced: Vec::new(),
            sender: None,
        };
        self.streams.entry(id).or_insert(new)
    }
}

impl Stream {
    fn accept(&mut self, at: u64, bytes: &[u8]) {
        let repeated = self.received.position.checked_sub(at);
        let fresh = repeated.and_then(|repeated| bytes.get(repeated as usize..)).unwrap_or_default();
        self.received = self.received.after_in(self.to, fresh);
        self.unsynced.extend(fresh);
    }

    fn ack(&self, rewind: bool, env: &mut Env) {
        let Some((of, daemon)) = self.sender else { return };
        let (received, covered) = (self.received, self.covered);
        let limit = received.position + env.scenario.limits.window.end;
        let ack = Ack { of, by: self.to, incarnation: 0, received, limit, covered, rewind };
        env.transmit(Peer::Console, daemon, Message::Ack(ack), Vec::new());
    }
}
