//! A machine's disk, and checkpoints on their way to and from it.

use super::{Daemon, DaemonState};
use crate::checkers::{Fact, Taken};
use crate::env::{Env, trace};
use crate::network::{Node, Plane, node};
use crate::workload::Program;
use crate::{Bug, Moment};
use regrow_protocol::machine::{Manifest, VaultEvent};
use regrow_protocol::{CheckpointId, MachineId, Rank};
use std::collections::BTreeMap;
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
        id: CheckpointId,
        checkpoint: Rc<Checkpoint>,
        from: MachineId,
    },
    /// A fetch has reached the holder.
    Read {
        id: CheckpointId,
        by: MachineId,
    },
    Fetched {
        id: CheckpointId,
        checkpoint: Rc<Checkpoint>,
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

#[derive(Default)]
pub struct Vault {
    pub copies: BTreeMap<CheckpointId, Copy>,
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
    pub fn intact(&self) -> impl Iterator<Item = CheckpointId> {
        self.copies.iter().filter(|(_, copy)| matches!(copy, Copy::Intact(_))).map(|(&id, _)| id)
    }

    pub fn damaged(&self) -> impl Iterator<Item = CheckpointId> {
        self.copies.iter().filter(|(_, copy)| !matches!(copy, Copy::Intact(_))).map(|(&id, _)| id)
    }
}

impl DaemonState {
    /// Says whether there was any such copy.
    pub fn damage(&mut self, unlucky: impl Fn(CheckpointId) -> bool, env: &mut Env) -> bool {
        let delay = env.rng.millis(1, 2000);
        tell(self.node, delay, Event::Scrub, env);
        let copies = self
            .vault
            .copies
            .iter_mut()
            .filter(|(id, copy)| unlucky(**id) && matches!(copy, Copy::Intact(_)));
        copies.map(|(_, copy)| *copy = Copy::Rotten).count() > 0
    }

    pub(super) fn send_copy(
        &mut self,
        id: CheckpointId,
        checkpoint: Rc<Checkpoint>,
        to: MachineId,
        env: &mut Env,
    ) {
        if is_linked(self.id, to, env) {
            let delay = env.carry(self.node, node(to), checkpoint.manifest.bytes());
            tell(node(to), delay, Event::Write { id, checkpoint, from: self.id }, env);
        } else {
            time_out(self.node, VaultEvent::DepositFailed { id, to, reason: UNREACHABLE.into() }, env);
        }
    }

    pub(super) fn ask_for_copy(&mut self, id: CheckpointId, from: MachineId, env: &mut Env) {
        if is_linked(self.id, from, env) {
            tell(node(from), env.scenario.latency, Event::Read { id, by: self.id }, env);
        } else {
            time_out(self.node, VaultEvent::FetchFailed { id, from, reason: UNREACHABLE.into() }, env);
        }
    }

    pub(super) fn read_copy(
        &mut self,
        id: CheckpointId,
        env: &mut Env,
    ) -> Result<Rc<Checkpoint>, &'static str> {
        match self.vault.copies.get_mut(&id) {
            Some(Copy::Intact(checkpoint)) => Ok(checkpoint.clone()),
            Some(copy @ Copy::Rotten) => {
                *copy = Copy::Discarded;
                env.count("damaged copies read");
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
            Event::Write { id, checkpoint, from } => {
                // Only this transfer still refers to it, so it has been unpinned, which abandons deposits.
                if Rc::strong_count(&checkpoint) == 1 && env.rng.one_in(2) {
                    return;
                }
                // Its sender may have died, or been cut off, just after the last byte left.
                let is_whole = is_linked(here.id, from, env) || env.rng.one_in(2);
                if here.vault.is_full || !is_whole {
                    let reason = if is_whole { "no space left on device" } else { UNREACHABLE }.into();
                    return time_out(node(from), VaultEvent::DepositFailed { id, to: here.id, reason }, env);
                }
                env.stored.extend(
                    env.scenario.archive_every.map(|_| (id, Rc::new(Checkpoint::clone(&checkpoint)))),
                );
                here.vault.copies.insert(id, Copy::Intact(checkpoint));
                env.observe(Fact::Stored { vault: here.id, id });
                env.reach(Moment::Stored, node(from), id.rank);
                VaultEvent::Arrived(id)
            }
            Event::Read { id, by } => {
                let read =
                    if is_linked(here.id, by, env) { here.read_copy(id, env) } else { Err(UNREACHABLE) };
                let bytes = read.as_ref().map_or(0, |checkpoint| checkpoint.manifest.bytes());
                let delay = env.carry(here.node, node(by), bytes);
                let answer = match read {
                    Ok(checkpoint) => Event::Fetched { id, checkpoint },
                    Err(why) => {
                        Event::Report(VaultEvent::FetchFailed { id, from: here.id, reason: why.into() })
                    }
                };
                return tell(node(by), delay, answer, env);
            }
            Event::Fetched { id, checkpoint } => {
                if self.machine.handle_fetched(id, &checkpoint.manifest) {
                    here.vault.fetched.insert(id.rank, checkpoint);
                }
                return;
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

fn time_out(node: Node, failure: VaultEvent, env: &mut Env) {
    let delay = env.rng.millis(1, 2000);
    tell(node, delay, Event::Report(failure), env);
}

fn tell(node: Node, delay: Duration, event: Event, env: &mut Env) {
    env.tell(node, delay, super::Event::Vault(event));
}
