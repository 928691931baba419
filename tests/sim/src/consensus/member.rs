//! The driver around one daemon's real control plane.

use crate::daemon;
use crate::env::{self, Env};
use crate::network::{Node, node};
use regrow_control::{Config, Control, Output, Standing};
use regrow_protocol::roster::{Proposal, Roster};
use regrow_protocol::{MachineId, Time};
use std::sync::Arc;
use std::time::Duration;

#[derive(Debug)]
pub enum Event {
    Message(Vec<u8>),
    /// Stale, unless it is the latest that was set.
    Timeout(Time),
    Propose(Proposal),
    /// A connection of the data path has broken.
    Unreachable(MachineId),
    Refused(MachineId),
}

pub struct Member {
    pub control: Control,
    pub standing: Standing,
    node: Node,
    timeout: Option<Time>,
    version: u64,
}

impl Member {
    pub fn new(config: Config, env: &mut Env) -> Member {
        let node = node(config.id);
        let control = Control::new(config, env.rng.any(), env.now, env.now.as_millis() as u64);
        let mut member = Member { control, standing: Standing::Joining, node, timeout: None, version: 0 };
        member.poll(env);
        member
    }

    /// Returns the roster, if there is a new one.
    pub fn handle(&mut self, event: Event, env: &mut Env) -> Option<Arc<Roster>> {
        match event {
            Event::Message(bytes) => self.control.handle_message(env.now, &bytes),
            Event::Timeout(at) => {
                self.timeout.take_if(|&mut latest| latest == at)?;
                self.control.handle_timeout(env.now);
            }
            Event::Propose(proposal) => self.control.propose(env.now, proposal),
            Event::Unreachable(machine) => self.control.handle_unreachable(env.now, machine),
            Event::Refused(machine) => self.control.handle_refused(env.now, machine),
        }
        self.poll(env)
    }

    fn poll(&mut self, env: &mut Env) -> Option<Arc<Roster>> {
        let from = self.node;
        while let Some(output) = self.control.poll_output() {
            let mut delay = env.scenario.latency + env.rng.up_to(env.scenario.latency);
            let weather = env.network.weather;
            let is_frame = matches!(output, Output::Frame { .. });
            let event = match output {
                Output::Datagram { address, bytes, .. } | Output::Frame { address, bytes, .. } => {
                    if let Some(&to) = env.network.addresses.get(&address) {
                        delay += env.network.warm_up(from, to, env.now, &mut env.rng);
                        if let Some(meter) = &mut env.meter {
                            meter.count_control(from, to, bytes.len(), is_frame);
                        }
                    }
                    // Worse weather than this is, rightly, taken for the failure of a machine.
                    if env.rng.percent(weather.lost.min(5)) {
                        continue;
                    }
                    if env.rng.percent(weather.delayed.max(weather.overtaken).min(5)) {
                        delay += env.rng.millis(1, 300);
                    }
                    if env.rng.percent(weather.repeated) {
                        let again = super::Event::Datagram { from, to: address, bytes: bytes.clone() };
                        let later = env.rng.millis(1, 2000);
                        env.after(later, env::Event::Consensus(again));
                    }
                    super::Event::Datagram { from, to: address, bytes }
                }
                Output::Knock { at, .. } => super::Event::Knock { from, at: node(at) },
            };
            env.after(delay, env::Event::Consensus(event));
        }
        let due = self.control.poll_timeout().max(env.now);
        if self.timeout.is_none_or(|set| due < set) {
            self.timeout = Some(due);
            env.tell(from, due - env.now, daemon::Event::Member(Event::Timeout(due)));
        }
        let view = self.control.poll_view()?;
        self.standing = view.standing;
        env.after(Duration::ZERO, env::Event::Consensus(super::Event::View(from)));
        (std::mem::replace(&mut self.version, view.roster.version) < view.roster.version).then(|| {
            env.checkers.observe(env.now, &crate::checkers::Fact::Decided(&view.roster));
            view.roster
        })
    }
}
