//! A machine's disk, and checkpoints on their way to and from it.

use super::{Daemon, DaemonState};
use crate::checkers::{Fact, Taken};
use crate::env::{Env, trace};
use crate::network::{Node, Plane, node};
use crate::workload::Program;
use crate::{Bug, Moment};
use regrow_protocol::machine::{Manifest, VaultEvent};
use regrow_protocol::{CheckpointId, CopyId, Holder, MachineId, Rank, Share};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::rc::Rc;
use std::time::Duration;

#[derive(Clone)]
pub struct Checkpoint {
    pub manifest: Manifest,
    pub program: Program,
    /// How much of each source's stream the program has really taken, whatever the manifest says.
    pub taken: Taken,
    /// The bytes of each of the manifest's tails.
    pub tails: Vec<Vec<u8>>,
}

#[derive(Debug)]
pub enum Event {
    /// The last byte of a deposit or a forward has come.
    Write {
        copy: CopyId,
        checkpoint: Rc<Checkpoint>,
        from: MachineId,
    },
    /// A fetch has reached one of its holders.
    Read {
        copy: CopyId,
        by: MachineId,
        fetch: usize,
    },
    Delivered {
        fetch: usize,
        from: Holder,
        outcome: Result<Rc<Checkpoint>, &'static str>,
    },
    Report(VaultEvent),
    /// The background check has come to the copies that were damaged.
    Scrub,
}

#[derive(Clone, Debug)]
pub enum Copy {
    Intact(Rc<Checkpoint>),
    /// Deleted or changed behind the vault's back. Nobody knows until it is read or scrubbed.
    Rotten,
    /// Found to be rotten, and deleted. The replica still owns up to it.
    Discarded,
}

#[derive(Clone, Copy)]
pub enum Purpose {
    Restore,
    Rebuild(Holder),
    Archive(u64),
}

/// It asks all its holders at once, and ends as soon as they have delivered enough, or no longer can.
struct Fetch {
    id: CheckpointId,
    purpose: Purpose,
    awaited: Vec<Holder>,
    delivered: BTreeMap<Option<Share>, Rc<Checkpoint>>,
}

#[derive(Default)]
pub struct Vault {
    /// `None` for those that have ended.
    fetches: Vec<Option<Fetch>>,
    pub copies: BTreeMap<CopyId, Copy>,
    pub pinned: BTreeMap<Rank, (CheckpointId, Rc<Checkpoint>)>,
    /// What is pinned, with the tails that it first had.
    pub captured: BTreeMap<Rank, Checkpoint>,
    pub fetched: BTreeMap<Rank, Rc<Checkpoint>>,
    pub is_full: bool,
    /// How often its daemon has reported a change of that.
    pub reports: u64,
    pub is_slow: bool,
}

impl Checkpoint {
    fn size_of(&self, copy: CopyId) -> u64 {
        self.manifest.bytes().div_ceil(copy.share.map_or(1, |share| share.data.into()))
    }

    /// Keeps only the parts of its tails that `manifest` names.
    pub fn shorten(&mut self, manifest: &Manifest) {
        for ((tail, bytes), short) in self.manifest.tails.iter_mut().zip(&mut self.tails).zip(&manifest.tails)
        {
            assert_eq!((tail.stream, tail.end), (short.stream, short.end), "only a tail's base may move");
            bytes.drain(..short.base.position.saturating_sub(tail.base.position) as usize);
            tail.base = std::cmp::max_by_key(tail.base, short.base, |mark| mark.position);
        }
    }
}

impl fmt::Debug for Checkpoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.manifest.fmt(f)
    }
}

impl Vault {
    pub fn intact(&self) -> impl Iterator<Item = CopyId> {
        self.copies.iter().filter(|(_, copy)| matches!(copy, Copy::Intact(_))).map(|(&id, _)| id)
    }

    pub fn damaged(&self) -> impl Iterator<Item = CopyId> {
        self.copies.iter().filter(|(_, copy)| !matches!(copy, Copy::Intact(_))).map(|(&id, _)| id)
    }
}

impl DaemonState {
    pub fn intact_copies(&self) -> impl Iterator<Item = (MachineId, CopyId)> {
        self.vault.intact().map(|copy| (self.id, copy))
    }

    /// Says whether there was any such copy.
    pub fn damage(&mut self, unlucky: impl Fn(CheckpointId) -> bool, env: &mut Env) -> bool {
        let delay = env.rng.millis(1, 2000);
        tell(self.node, delay, Event::Scrub, env);
        let copies = self
            .vault
            .copies
            .iter_mut()
            .filter(|(id, copy)| unlucky(id.checkpoint) && matches!(copy, Copy::Intact(_)));
        copies.map(|(_, copy)| *copy = Copy::Rotten).count() > 0
    }

    pub(super) fn send_copy(
        &mut self,
        copy: CopyId,
        checkpoint: Rc<Checkpoint>,
        to: MachineId,
        env: &mut Env,
    ) {
        if is_linked(self.id, to, env) {
            let delay = env.carry(self.node, node(to), checkpoint.size_of(copy));
            tell(node(to), delay, Event::Write { copy, checkpoint, from: self.id }, env);
        } else {
            fail_deposit(self.node, copy, to, UNREACHABLE, env);
        }
    }

    pub(super) fn fetch(&mut self, id: CheckpointId, holders: &[Holder], purpose: Purpose, env: &mut Env) {
        assert!(are_enough(holders.iter().map(|it| it.share)), "{id:?} cannot be read from {holders:?}");
        assert!(holders.len() == 1 || holders.iter().all(|it| it.share.is_some()), "a fetch is of one kind");
        let fetch = self.vault.fetches.len();
        self.vault.fetches.push(Some(Fetch {
            id,
            purpose,
            awaited: holders.to_vec(),
            delivered: BTreeMap::new(),
        }));
        for &from in holders {
            if is_linked(self.id, from.machine, env) {
                let read =
                    Event::Read { copy: CopyId { checkpoint: id, share: from.share }, by: self.id, fetch };
                tell(node(from.machine), env.scenario.latency, read, env);
            } else {
                time_out(self.node, Event::Delivered { fetch, from, outcome: Err(UNREACHABLE) }, env);
            }
        }
    }

    pub(super) fn read_copy(&mut self, id: CopyId, env: &mut Env) -> Result<Rc<Checkpoint>, &'static str> {
        match self.vault.copies.get_mut(&id) {
            Some(Copy::Intact(checkpoint)) => Ok(checkpoint.clone()),
            Some(copy @ Copy::Rotten) => {
                *copy = Copy::Discarded;
                env.count(if id.share.is_some() { "damaged shares read" } else { "damaged copies read" });
                tell(self.node, Duration::ZERO, Event::Report(VaultEvent::Damaged(id)), env);
                Err("the vault's copy was damaged")
            }
            Some(Copy::Discarded) | None => Err("the vault does not hold that checkpoint"),
        }
    }
}

impl Daemon {
    pub(super) fn handle_vault(&mut self, event: Event, env: &mut Env) {
        let here = &mut self.here;
        trace!(env, "{:?} vault: {event:?}", here.id);
        if here.vault.is_slow && matches!(event, Event::Write { .. } | Event::Read { .. }) {
            let delay = env.rng.millis(200, 2000);
            return tell(here.node, delay, event, env);
        }
        let report = match event {
            Event::Write { copy, checkpoint, from } => {
                // Only this transfer still refers to it, so it has been unpinned, which abandons deposits.
                if Rc::strong_count(&checkpoint) == 1 && env.rng.one_in(2) {
                    return;
                }
                // Its sender may have died, or been cut off, just after the last byte left.
                let is_whole = is_linked(here.id, from, env) || env.rng.one_in(2);
                if here.vault.is_full || !is_whole {
                    let reason = if is_whole { "no space left on device" } else { UNREACHABLE };
                    return fail_deposit(node(from), copy, here.id, reason, env);
                }
                let id = copy.checkpoint;
                env.stored.extend(
                    env.scenario.archive_every.map(|_| (id, Rc::new(Checkpoint::clone(&checkpoint)))),
                );
                here.vault.copies.insert(copy, Copy::Intact(checkpoint));
                let mut written = copy;
                if let Some(share) = written.share.as_mut().filter(|_| env.has(Bug::CountTwinShares)) {
                    share.index = share.index.max(1);
                }
                if copy.share.is_some()
                    && here.vault.intact().any(|it| it.checkpoint.rank == id.rank && it.checkpoint > id)
                {
                    env.count("stale shares stored");
                }
                env.observe(Fact::Stored { vault: here.id, copy: written });
                env.reach(Moment::Stored, node(from), id.rank);
                VaultEvent::Arrived(copy)
            }
            Event::Read { copy, by, fetch } => {
                let outcome =
                    if is_linked(here.id, by, env) { here.read_copy(copy, env) } else { Err(UNREACHABLE) };
                let bytes = outcome.as_ref().map_or(0, |checkpoint| checkpoint.size_of(copy));
                let delay = env.carry(here.node, node(by), bytes);
                let from = Holder { machine: here.id, share: copy.share };
                return tell(node(by), delay, Event::Delivered { fetch, from, outcome }, env);
            }
            Event::Delivered { fetch, from, outcome } => {
                return self.handle_delivery(fetch, from, outcome, env);
            }
            Event::Scrub => {
                for id in Vec::from_iter(here.vault.damaged()) {
                    if matches!(here.vault.copies[&id], Copy::Rotten) && !env.has(Bug::NeverScrub) {
                        env.count("damaged copies scrubbed");
                        let _ = here.read_copy(id, env);
                    }
                }
                return;
            }
            Event::Report(report) => report,
        };
        self.drive(env, |machine, now, world| machine.handle_vault(report, now, world));
    }

    fn handle_delivery(
        &mut self,
        number: usize,
        from: Holder,
        outcome: Result<Rc<Checkpoint>, &'static str>,
        env: &mut Env,
    ) {
        let here = &mut self.here;
        let Some(mut fetch) = here.vault.fetches[number].take() else { return };
        fetch.awaited.retain(|&holder| holder != from);
        if let Ok(checkpoint) = &outcome {
            let fits = |other: &Rc<Checkpoint>| {
                (&other.manifest, &other.tails) == (&checkpoint.manifest, &checkpoint.tails)
            };
            assert!(
                fetch.delivered.values().all(fits),
                "the shares of {:?} are of different bytes",
                fetch.id
            );
            fetch.delivered.insert(from.share, checkpoint.clone());
        }
        let delivered = || fetch.delivered.keys().copied();
        if !are_enough(delivered()) && are_enough(delivered().chain(fetch.awaited.iter().map(|it| it.share)))
        {
            here.vault.fetches[number] = Some(fetch);
            return;
        }
        let id = fetch.id;
        if from.share.is_some() {
            env.count(match (fetch.purpose, &outcome) {
                (_, Err(_)) => "fetches that got too few shares",
                (Purpose::Restore, _) => "restores from shares",
                (Purpose::Rebuild(Holder { share: None, .. }), _) => "whole copies rebuilt from shares",
                (Purpose::Rebuild(_), _) => "shares rebuilt from shares",
                (Purpose::Archive(_), _) => "archives from shares",
            });
        }
        match (fetch.purpose, outcome) {
            (Purpose::Restore, Ok(checkpoint)) => {
                if self.machine.handle_fetched(id, &checkpoint.manifest) {
                    here.vault.fetched.insert(id.rank, checkpoint);
                }
            }
            (Purpose::Restore, Err(why)) => {
                let failure = VaultEvent::FetchFailed { id, from: from.machine, reason: why.into() };
                self.handle_vault(Event::Report(failure), env);
            }
            (Purpose::Rebuild(Holder { machine: to, share }), outcome) => {
                let copy = CopyId { checkpoint: id, share };
                match outcome {
                    Ok(checkpoint) => here.send_copy(copy, checkpoint, to, env),
                    Err(why) => fail_deposit(here.node, copy, to, why, env),
                }
            }
            (Purpose::Archive(archive), outcome) => here.copy_to_archive(archive, id, outcome.ok(), env),
        }
    }
}

const UNREACHABLE: &str = "the connection timed out";

/// A transfer needs a connection that works both ways.
fn is_linked(me: MachineId, other: MachineId, env: &mut Env) -> bool {
    let (network, a, b) = (&env.network, Some(node(me)), Some(node(other)));
    me == other
        || !network.is_dead(node(other))
            && network.reaches(a, b, Plane::Data)
            && network.reaches(b, a, Plane::Data)
            && !env.rng.percent(network.weather.lost)
}

fn are_enough(copies: impl Iterator<Item = Option<Share>>) -> bool {
    let distinct = BTreeSet::from_iter(copies);
    distinct.first().is_some_and(|first| first.is_none_or(|share| distinct.len() >= share.data.into()))
}

fn fail_deposit(node: Node, copy: CopyId, to: MachineId, reason: &str, env: &mut Env) {
    time_out(node, Event::Report(VaultEvent::DepositFailed { copy, to, reason: reason.into() }), env);
}

fn time_out(node: Node, failure: Event, env: &mut Env) {
    let delay = env.rng.millis(1, 2000);
    tell(node, delay, failure, env);
}

fn tell(node: Node, delay: Duration, event: Event, env: &mut Env) {
    env.tell(node, delay, super::Event::Vault(event));
}
