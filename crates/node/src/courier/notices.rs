//! What the daemon's other threads tell the courier, and what it does about that.

use super::{Courier, world};
use crate::archivist::{Done, Fence};
use crate::checkpoint::Fetched;
use crate::cores::Cores;
use crate::site::Surroundings;
use regrow_protocol::Time;
use regrow_protocol::machine::VaultEvent;
use regrow_vault::Event;
use regrow_wire::{Connection, Lane};

pub enum Notice {
    Accepted(Box<Connection>),
    Vault(Event),
    ViewChanged,
    Archive(Done),
}

impl Courier {
    pub(super) fn handle_notice(&mut self, notice: Notice, now: Time) {
        match notice {
            Notice::Accepted(connection) if connection.lane() == Lane::Data => self.peers.adopt(*connection),
            Notice::Accepted(connection) => self.clients.mesh.adopt(*connection),
            Notice::Vault(event) => self.handle_vault(event, now),
            Notice::Archive(Done::Written { archive, rank }) => self.machine.handle_copy(archive, rank, true),
            Notice::Archive(Done::Loaded { life, number, checkpoint }) => {
                if self.machine.handle_loaded(life, number, &checkpoint.manifest) {
                    self.site.fetched.insert(life.rank, checkpoint);
                }
            }
            Notice::ViewChanged => self.handle_view(now),
        }
    }

    fn handle_view(&mut self, now: Time) {
        let view = self.site.member.view();
        if view == self.view {
            return;
        }
        self.view = view;
        self.site.roster = self.view.roster.clone();
        if self.site.fence.is_none() && self.view.roster.archives.cut > 0 {
            // Crashing is the one failure that the other machines are certain to handle.
            self.site.fence = Some(Fence::spawn(&self.site.job).expect("a thread can be started"));
        }
        self.site.tenants.values().for_each(|tenant| tenant.board.set_cut(self.view.roster.archives.cut));
        self.site.cores = Cores::of(self.site.me, &self.view.roster);
        self.site.tenants.values().for_each(|tenant| tenant.link.set_spin(self.site.cores.spin()));
        self.machine.handle_roster(self.view.roster.clone(), now, world!(self));
        for (&id, _) in self.view.roster.machines.iter().filter(|(_, machine)| machine.lost) {
            self.peers.forget(id);
        }
        // One that the roster does not list yet has joined since.
        let machines = &self.view.roster.machines;
        self.site.vault.hang_up(|id| machines.get(&id).is_some_and(|machine| machine.lost));
        self.links.handle_view(&self.view);
        self.clients.show(self.site.me, &self.view);
    }

    fn handle_vault(&mut self, event: Event, now: Time) {
        tracing::debug!("vault: {event:?}");
        let me = self.site.me;
        let archive = match event {
            Event::Fetched { id, .. } | Event::FetchFailed { id, .. } => self.site.archivist.claim(id),
            _ => None,
        };
        let event = match (event, archive) {
            (Event::Fetched { id, file, .. }, Some(archive)) => {
                self.machine.handle_copy(archive, id.rank, false);
                return self.site.archivist.write(archive, id, file);
            }
            (Event::FetchFailed { id, reason, .. }, Some(archive)) => {
                let reason = format!("the checkpoint of rank {} could not be fetched: {reason}", id.rank);
                return self.site.archivist.give_up(archive, reason, false);
            }
            (event, _) => event,
        };
        let event = match event {
            Event::Arrived(id) => VaultEvent::Arrived(id),
            Event::Damaged { id, reason } => {
                let (number, rank, store) = (id.number, id.rank, self.site.store.display());
                tracing::warn!("the copy of checkpoint {number} of rank {rank} in {store} is lost: {reason}");
                VaultEvent::Damaged(id)
            }
            Event::DepositFailed { id, to, reason } => {
                VaultEvent::DepositFailed { id, to: to.unwrap_or(me), reason }
            }
            Event::FetchFailed { id, from, reason } => {
                VaultEvent::FetchFailed { id, from: from.unwrap_or(me), reason }
            }
            Event::Fetched { id, from, file } => match Fetched::open(file) {
                Ok(fetched) => {
                    if self.machine.handle_fetched(id, &fetched.manifest) {
                        self.site.fetched.insert(id.rank, fetched);
                    }
                    return;
                }
                Err(error) => {
                    VaultEvent::FetchFailed { id, from: from.unwrap_or(me), reason: error.to_string() }
                }
            },
        };
        self.machine.handle_vault(event, now, world!(self));
    }
}
