//! Serves `regrow status`, `events` and `attach`.

use crate::courier::{costs, reports};
use crate::site::{Site, Surroundings};
use regrow_control::View;
use regrow_job::{Reply, Request};
use regrow_protocol::machine::{Machine, Peer};
use regrow_protocol::message::Message;
use regrow_protocol::{MachineId, Time};
use regrow_wire::Mesh;
use std::collections::BTreeSet;

pub struct Clients {
    pub mesh: Mesh,
    watchers: BTreeSet<MachineId>,
}

impl Clients {
    pub fn new(mesh: Mesh) -> Clients {
        Clients { mesh, watchers: BTreeSet::new() }
    }

    pub fn serve(
        &mut self,
        machine: &mut Machine,
        site: &mut Site,
        peers: &mut Mesh,
        view: &View,
        now: Time,
    ) {
        self.mesh.receive(|clients, client, frame| {
            let Some((request, rest)) = Request::decode(frame) else { return };
            match request {
                Request::Status => {
                    let status = Reply::Status {
                        view: view.clone(),
                        ranks: reports(machine, site),
                        costs: costs(machine, site),
                    };
                    clients.reply(client, |frame| status.encode(frame));
                }
                Request::Watch => {
                    self.watchers.insert(client);
                    clients.reply(client, |frame| Reply::View(view.clone()).encode(frame));
                }
                Request::Collect => {
                    site.console = Some(client);
                    machine.handle_new_console(now, &mut Surroundings { site, peers, clients });
                }
                Request::Propose(proposal) => site.member.propose(proposal),
                Request::Output => {
                    if let Some((want @ Message::Want(_), _)) = Message::decode(rest)
                        && site.console == Some(client)
                    {
                        machine.handle_message(
                            Peer::Console,
                            &want,
                            &[],
                            now,
                            &mut Surroundings { site, peers, clients },
                        );
                    }
                }
            }
        });
        // A client that has gone needs no reply.
        self.mesh.drain_failures().for_each(drop);
    }

    pub fn show(&mut self, view: &View) {
        let reply = Reply::View(view.clone());
        self.watchers.retain(|&watcher| {
            self.mesh.reply(watcher, |frame| reply.encode(frame));
            self.mesh.is_connected(watcher)
        });
    }
}
