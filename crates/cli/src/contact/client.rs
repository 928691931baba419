//! This command's connections to a job's daemons: one thread and few descriptors, however many
//! machines there are. It reaches most of a large job through daemons that relay.

use crate::words::{Result, refusal};
use mio::{Events, Poll};
use regrow_job::{Arrival, JobDir, Reply, Route};
use regrow_protocol::MachineId;
use regrow_protocol::roster::Roster;
use regrow_transport::{Channel, Mesh};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

/// Beyond this many sockets, a connection that has served its purpose is closed.
const FEW_SOCKETS: usize = 32;
/// Beyond this many, a search for daemons pauses. Most are then calls to machines that are silent.
const MANY_SOCKETS: usize = 256;

pub struct Client {
    pub me: MachineId,
    pub mesh: Mesh,
    /// The way to each machine, with the address of its first hop.
    pub routes: BTreeMap<MachineId, (Route, SocketAddr)>,
    poll: Poll,
    events: Events,
}

impl Client {
    pub fn new(job: &JobDir) -> Result<Client> {
        let failed = |cause| refusal!("cannot wait for connections: {cause}.");
        let (poll, credentials) = (Poll::new().map_err(failed)?, job.credentials());
        let me = credentials.me;
        let mesh =
            Mesh::new(credentials, Channel::Client, poll.registry().try_clone().map_err(failed)?, 0..1 << 20);
        Ok(Client { me, mesh, routes: BTreeMap::new(), poll, events: Events::with_capacity(1024) })
    }

    /// Chooses a route to each machine of `roster` that is not lost.
    pub fn reroute(&mut self, roster: &Roster, route: impl Fn(MachineId) -> Route) {
        let live = roster.machines.iter().filter(|(_, machine)| !machine.lost);
        let way = |(&to, _)| {
            let route = route(to);
            let address = roster.machines[&route.first_hop()].address;
            (to, (route, address))
        };
        self.routes = live.map(way).collect();
    }

    /// Queues a frame on the route to `machine`. Without a route, only a connection will do.
    pub fn send(&mut self, machine: MachineId, fill: impl FnOnce(&mut Vec<u8>)) {
        match self.routes.get(&machine) {
            Some((route, address)) => self.mesh.send(route.first_hop(), *address, |frame| {
                route.encode(frame);
                fill(frame);
            }),
            None => self.mesh.reply(machine, fill),
        };
    }

    /// Hands over each reply, with the machine that made it and whatever follows it in its frame.
    pub fn receive(&mut self, mut handle: impl FnMut(&mut Mesh, MachineId, Reply, &[u8])) {
        self.mesh.receive(|mesh, peer, frame| {
            if let Some(Arrival::Delivered(route, frame)) = Route::follow(frame, peer, self.me)
                && let Some((reply, rest)) = Reply::decode(frame)
            {
                handle(mesh, route.sender(), reply, rest);
            }
        });
    }

    pub fn has_sockets_to_spare(&self) -> bool {
        self.mesh.sockets() < MANY_SOCKETS
    }

    /// Closes the connection to `machine` if there are many, and no route starts with it. Says whether it did.
    pub fn tidy(&mut self, machine: MachineId) -> bool {
        let is_surplus = self.mesh.sockets() > FEW_SOCKETS
            && self.routes.get(&machine).is_none_or(|(route, _)| !route.is_direct());
        if is_surplus {
            self.mesh.forget(machine);
        }
        is_surplus
    }

    /// Sends what is queued, and waits until there may be something to receive, or a signal comes.
    pub fn wait(&mut self, longest: Duration) {
        self.mesh.tick(Instant::now());
        self.mesh.flush();
        let timeout = if self.mesh.has_backlog() { Duration::ZERO } else { longest };
        if self.poll.poll(&mut self.events, Some(timeout)).is_ok() {
            for event in &self.events {
                self.mesh.ready(event);
            }
        }
    }
}
