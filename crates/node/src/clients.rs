//! Serves `regrow status`, `events` and `attach`.

use crate::console::Console;
use crate::counters::{costs, reports};
use crate::daemon_state::{DaemonIo, DaemonState};
use crate::relay::{self, Relay, send};
use regrow_control::View;
use regrow_job::{Arrival, Reply, Request, Route, ViewSummary};
use regrow_protocol::machine::{Machine, Peer};
use regrow_protocol::message::Message;
use regrow_protocol::{MachineId, Time};
use regrow_transport::{DataNetwork, Mesh};
use std::collections::BTreeSet;
use std::time::Instant;

pub struct Clients {
    pub mesh: Mesh,
    watchers: BTreeSet<MachineId>,
    relay: Relay,
}

impl Clients {
    pub fn new(mesh: Mesh) -> Clients {
        Clients { mesh, watchers: BTreeSet::new(), relay: Relay::default() }
    }

    pub fn serve(
        &mut self,
        machine: &mut Machine,
        state: &mut DaemonState,
        peers: &mut dyn DataNetwork,
        view: &View,
        now: Time,
    ) {
        self.mesh.receive(|clients, peer, frame| {
            self.relay.hear(peer, &view.roster, now);
            let (route, frame) = match Route::follow(frame, peer, state.me) {
                Some(Arrival::Delivered(route, frame)) => (route, frame),
                Some(Arrival::Passing { sender, next }) => {
                    if state.console.as_ref().is_some_and(|console| console.id == sender) {
                        self.relay.note_request(peer, now);
                    }
                    return relay::pass(clients, &view.roster, next, |out| out.extend_from_slice(frame));
                }
                None => return,
            };
            let Some((request, rest)) = Request::decode(frame) else { return };
            if request == Request::Watch {
                self.watchers.insert(peer);
            }
            let world = &mut DaemonIo { state, peers, clients };
            if let Some(reply) = answer(request, rest, &route, machine, world, view, now) {
                send(clients, &view.roster, &route.reversed(), |frame| reply.encode(frame));
            }
        });
        // After any other failure, the client repeats what it still needs.
        let refusals = self
            .mesh
            .drain_failures()
            .filter(|failure| failure.address.is_some() && failure.error.is_refusal());
        for machine in refusals.filter_map(|failure| failure.peer) {
            self.tell_console(state, &Reply::Refused(machine));
        }
    }

    pub fn tick(&mut self, view: &View, now: Time) {
        self.mesh.tick(Instant::now());
        self.relay.tick(&mut self.mesh, &view.roster, now);
    }

    pub fn show(&mut self, me: MachineId, view: &View) {
        self.relay.handle_view(me, view);
        // After the end this daemon may be gone before it could be asked for the view.
        let has_ended = view.roster.end.is_some();
        let reply =
            if has_ended { Reply::View(view.clone()) } else { Reply::ViewSummary(ViewSummary::of(view)) };
        self.watchers.retain(|&watcher| {
            self.mesh.reply(watcher, |frame| reply.encode(frame));
            !has_ended && self.mesh.is_connected(watcher)
        });
    }

    /// It cannot see for itself what becomes of a machine that is behind a relay.
    pub fn tell_console(&mut self, state: &DaemonState, reply: &Reply) {
        if let Some(console) = &state.console {
            send(&mut self.mesh, &state.roster, &console.route, |frame| reply.encode(frame));
            self.mesh.flush();
        }
    }

    pub fn is_needed_as_relay(&self, now: Time) -> bool {
        self.relay.is_needed(&self.mesh, now)
    }
}

fn answer(
    request: Request,
    rest: &[u8],
    route: &Route,
    machine: &mut Machine,
    world: &mut DaemonIo,
    view: &View,
    now: Time,
) -> Option<Reply> {
    let (client, state) = (route.sender(), &mut *world.state);
    match request {
        Request::Status => {
            let (ranks, costs) = (reports(machine, state), Box::new(costs(machine, state)));
            return Some(Reply::Status { ranks, costs, view_summary: ViewSummary::of(view) });
        }
        Request::View => return Some(Reply::View(view.clone())),
        // No further change would bring the view, which says how much output there is.
        Request::Watch if view.roster.end.is_some() => return Some(Reply::View(view.clone())),
        Request::ViewSummary | Request::Watch => {}
        Request::Collect { term, insists } => {
            // The two may have different journals, or one whose lock does not reach them both.
            if let Some(present) = state.console.as_mut().filter(|console| console.id != client)
                && present.is_present(world.clients, now)
            {
                present.rival_heard = Some(now);
                return Some(Reply::Taken);
            }
            let calling =
                Console { id: client, route: route.reversed(), term, heard: now, rival_heard: None };
            let is_new = insists || state.console.as_ref().is_none_or(|last| !calling.continues(last));
            state.console = Some(calling);
            if is_new {
                machine.handle_new_console(now, world);
            }
        }
        Request::Propose(proposal) => {
            state.member.propose(proposal);
            return None;
        }
        Request::Output => {
            let console = state.console.as_mut().filter(|console| console.id == client)?;
            console.heard = now;
            if let Some((ack @ Message::Ack(_), _)) = Message::decode(rest) {
                machine.handle_message(Peer::Console, &ack, &[], now, world);
            }
            return None;
        }
        Request::Greeting => return None,
    }
    Some(Reply::ViewSummary(ViewSummary::of(view)))
}
