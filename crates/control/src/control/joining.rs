//! Getting into the job, and deciding whom to listen to.

use super::Control;
use super::deciding::MOST_HOPS;
use crate::consensus::Consensus;
use crate::message::{self, Body, Header, Output, Peer};
use crate::{Command, pace};
use rand::seq::IndexedRandom;
use regrow_protocol::roster::Machine;
use std::net::SocketAddr;

/// All founders greet the same few voters, so in a large job each does it less often.
const HELLOS_PER_TICK: usize = 200;
/// Late in a long job, most contacts are gone too.
const CONTACTS_PER_HELLO: usize = 8;

impl Control {
    pub(super) fn introduce(&mut self) {
        let founding = self.founding.as_ref().expect("the job has not started");
        let vote = founding.vote_of(self.config.id);
        self.consensus = vote.map(|vote| Consensus::founding(vote, founding.voters().len()));
        self.hasten_first_election();
        self.say_hello();
    }

    /// Call when [`Config::shares_directory`](crate::Config::shares_directory) has become true.
    pub fn note_shared_directory(&mut self) {
        self.config.shares_directory = true;
    }

    pub(super) fn tick_joining(&mut self) {
        self.founding.iter_mut().for_each(|founding| founding.tick());
        let period = (self.config.founders.len().div_ceil(HELLOS_PER_TICK) as u64).min(pace::HELLO);
        if self.tick.is_multiple_of(period) {
            self.say_hello();
        }
    }

    fn say_hello(&mut self) {
        let Some(founding) = &self.founding else { return };
        let mut addresses: Vec<SocketAddr> = founding.voters().map(|voter| voter.address).collect();
        // The job may be under way, with the founding voters long gone.
        if self.consensus.is_some() || !founding.expects_start(&self.config) {
            let founders = (0..2).filter_map(|_| self.config.founders.choose(&mut self.rng));
            addresses.extend(founders.map(|founder| founder.address));
            addresses
                .extend((0..CONTACTS_PER_HELLO).filter_map(|_| self.config.contacts.choose(&mut self.rng)));
        }
        addresses.sort_unstable();
        addresses.dedup();
        addresses.retain(|&address| address != self.config.machine.address);
        let bytes = message::encode(&self.header(None), &self.hello());
        self.outputs.extend(addresses.into_iter().map(|address| Output::Datagram {
            to: None,
            address,
            bytes: bytes.clone(),
        }));
    }

    fn hello(&self) -> Body {
        Body::Hello {
            machine: self.config.machine.clone(),
            first_life: self.config.first_life,
            born: self.born,
            is_returning: self.config.is_returning,
        }
    }

    /// The first voter need not wait for a timeout, as there has never been a leader.
    fn hasten_first_election(&mut self) {
        self.consensus.iter_mut().filter(|group| group.id() == 1).for_each(Consensus::campaign);
    }

    /// Whether the user has drained the latest daemon of this name.
    pub(super) fn is_unwanted(&self, name: &str) -> bool {
        let roster = self.ledger().roster();
        let latest = roster.departed.iter().rfind(|&&id| roster.name(id) == name);
        latest.is_some_and(|id| roster.orders.drains.contains_key(id))
    }

    pub(super) fn greet(&mut self, from: Peer, machine: Machine, first_life: bool, born: u64) {
        let Some(founding) = &mut self.founding else {
            if self.ledger().roster().end.is_some() {
                return self.send(from, &Body::News);
            }
            // A member gets the start from its parent or a neighbour. The voters could not serve them all.
            self.send(from, &Body::UnderWay);
            if self.member(from.id).is_none() {
                let dead = self.ledger().superseded_by(&machine, born);
                let join = Command::Join { id: from.id, machine, born };
                match dead.filter(|&dead| Some(dead) == self.contact.pulse.leader) {
                    Some(leader) => {
                        self.announce_death_of(leader);
                        self.keep_submitting(join);
                    }
                    None => self.take_submission(vec![join], MOST_HOPS),
                }
            }
            return;
        };
        let Some(vote) = self.consensus.as_ref().map(Consensus::id) else { return };
        if founding.arrive(&self.config, from.id, machine, first_life) {
            self.send(from, &self.hello());
            self.hasten_first_election();
        }
        self.send(from, &Body::Present(vote));
    }

    pub(super) fn accepts(&mut self, header: &Header, body: &Body) -> bool {
        if header.to.is_some_and(|to| to != self.config.id) || header.from.id == self.config.id {
            return false;
        }
        if let Some(founding) = &mut self.founding {
            founding.under_way |= header.lineage.is_some();
            return true;
        }
        if header.lineage.is_some_and(|lineage| Some(lineage) != self.ledger().lineage()) {
            return false;
        }
        let has_ended = self.ledger().roster().end.is_some();
        let is_lost = match self.ledger().roster().machines.get(&header.from.id) {
            Some(machine) => machine.lost,
            // It is new, and may fetch the end that it came too late for.
            None if header.lineage.is_none() => return matches!(body, Body::Hello { .. }) || has_ended,
            // It was in the roster at its own index, so either it is newer than this roster, or forgotten.
            None => header.index <= self.history.index && !header.ended,
        };
        if is_lost && !matches!(body, Body::Dismissed { .. }) {
            self.send(header.from, &self.dismissal(header.from.id));
        }
        !is_lost
    }

    /// Leaves the founding behind, on first seeing a ledger.
    pub(super) fn enter(&mut self) {
        self.founding = None;
        (self.config.founders, self.config.contacts) = Default::default();
        self.standing = crate::Standing::Member;
        // A founding vote counts only if the start recognised it. To drop it is no worse than to crash.
        let vote = self.ledger().voters().id_of(self.config.id);
        self.consensus.take_if(|group| Some(group.id()) != vote);
    }
}
