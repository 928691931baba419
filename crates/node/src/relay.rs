//! This daemon's part in carrying frames between the `regrow` command and other daemons.
//!
//! It keeps a connection to its parent in the [`Tree`] open, so that a question never waits for a
//! call. Any other connection to a daemon is a detour round some failure, and is closed once idle.

use regrow_control::View;
use regrow_job::{Request, Route, Tree};
use regrow_protocol::roster::Roster;
use regrow_protocol::{MachineId, Time};
use regrow_transport::Mesh;
use std::collections::BTreeMap;
use std::time::Duration;

const GREET_EVERY: Duration = Duration::from_secs(4);
const IDLE: Duration = Duration::from_secs(10);
/// A console calls on every machine each second.
const CONSOLE_SILENCE: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Relay {
    parent: Option<MachineId>,
    next_greeting: Time,
    /// When each other daemon last sent a frame.
    heard: BTreeMap<MachineId, Time>,
    /// When each peer last handed over a frame of the console's to pass on.
    upstream: BTreeMap<MachineId, Time>,
}

impl Relay {
    pub fn handle_view(&mut self, me: MachineId, view: &View) {
        let parent = Tree::new(view).parent(me);
        if std::mem::replace(&mut self.parent, parent) != parent {
            self.next_greeting = Time::ZERO;
        }
    }

    pub fn hear(&mut self, peer: MachineId, roster: &Roster, now: Time) {
        if roster.machines.contains_key(&peer) {
            self.heard.insert(peer, now);
        }
    }

    pub fn note_request(&mut self, peer: MachineId, now: Time) {
        self.upstream.insert(peer, now);
    }

    /// Whether the console is still there, and reaches other machines through this one.
    pub fn is_needed(&self, mesh: &Mesh, now: Time) -> bool {
        self.upstream.iter().any(|(&peer, &last)| mesh.is_connected(peer) && now < last + CONSOLE_SILENCE)
    }

    pub fn tick(&mut self, mesh: &mut Mesh, roster: &Roster, now: Time) {
        if now < self.next_greeting {
            return;
        }
        self.next_greeting = now + GREET_EVERY;
        if let Some(parent) = self.parent {
            self.heard.insert(parent, now);
            pass(mesh, roster, parent, |frame| Request::Greeting.encode(frame));
        }
        for (peer, _) in self.heard.extract_if(.., |_, last| now > *last + IDLE) {
            mesh.forget(peer);
        }
        self.upstream.retain(|_, last| now < *last + CONSOLE_SILENCE);
    }
}

/// Sends a frame along `route`, which starts at this machine.
pub fn send(mesh: &mut Mesh, roster: &Roster, route: &Route, fill: impl FnOnce(&mut Vec<u8>)) {
    pass(mesh, roster, route.first_hop(), |frame| {
        route.encode(frame);
        fill(frame);
    });
}

/// Only a daemon can be called. A client that has gone needs no reply.
pub fn pass(mesh: &mut Mesh, roster: &Roster, to: MachineId, fill: impl FnOnce(&mut Vec<u8>)) {
    match roster.machines.get(&to).filter(|machine| !machine.lost) {
        Some(machine) => mesh.send(to, machine.address, fill),
        None => mesh.reply(to, fill),
    };
}
