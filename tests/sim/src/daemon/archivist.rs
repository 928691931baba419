//! The job directory's archives, and a daemon's work on them.

use super::vault::{Checkpoint, Purpose};
use super::{Daemon, DaemonState};
use crate::checkers::Fact;
use crate::env::{self, Env};
use crate::network::node;
use crate::{Moment, consensus};
use regrow_protocol::machine::Task;
use regrow_protocol::roster::{Proposal, Step};
use regrow_protocol::{CheckpointId, IncarnationId, Rank};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

#[derive(Clone, Debug, Default)]
pub struct Archive {
    pub parts: BTreeMap<Rank, (CheckpointId, Rc<Checkpoint>)>,
    pub is_published: bool,
    /// What the console has shown of a program that diverges. That includes lines which only predecessors printed.
    pub stderr: BTreeMap<Rank, Vec<u8>>,
}

#[derive(Debug)]
pub enum Event {
    Fetched { archive: u64, id: CheckpointId, checkpoint: Rc<Checkpoint> },
    Written { archive: u64, id: CheckpointId, checkpoint: Rc<Checkpoint> },
    Loaded(IncarnationId),
}

impl DaemonState {
    pub(super) fn take_on(&mut self, task: Task, env: &mut Env) {
        match task {
            Task::Copy { archive, id, from } => {
                if let [whole] = from[..] {
                    // Whatever vault it comes from, it has these bytes.
                    let checkpoint =
                        env.stored.get(&id).filter(|_| !env.network.is_dead(node(whole.machine)));
                    self.copy_to_archive(archive, id, checkpoint.cloned(), env);
                } else {
                    self.fetch(id, &from, Purpose::Archive(archive), env);
                }
                env.reach(Moment::Fetch, self.node, id.rank);
            }
            Task::Publish { archive: number } => {
                let archive = env.archives.entry(number).or_default();
                // A zombie may find that the others have discarded it.
                if archive.parts.len() < env.scenario.workload.ops.len() {
                    return self.give_up(number, true, env);
                }
                archive.is_published = true;
                let parts = archive.parts.clone();
                let parts =
                    Vec::from_iter(parts.values().map(|(id, checkpoint)| (*id, &checkpoint.manifest)));
                env.observe(Fact::Archived { number, parts: &parts });
                env.count("archives");
                self.propose(Step::Published { number, bytes: 0 }, env);
            }
            Task::Discard { archive, .. } => {
                env.archives.remove(&archive);
                env.count("archives discarded");
            }
            // Any of them may be gone on from.
            Task::Prune => {}
            Task::Load(incarnation_id) => self.later(Event::Loaded(incarnation_id), env),
        }
    }

    pub(super) fn copy_to_archive(
        &self,
        archive: u64,
        id: CheckpointId,
        fetched: Option<Rc<Checkpoint>>,
        env: &mut Env,
    ) {
        match fetched.filter(|_| !env.rng.one_in(100)) {
            Some(checkpoint) => self.later(Event::Fetched { archive, id, checkpoint }, env),
            None => self.give_up(archive, false, env),
        }
    }

    fn later(&self, event: Event, env: &mut Env) {
        let delay = env.rng.up_to(env.scenario.transfer * 4);
        env.tell(self.node, delay, super::Event::Archive(event));
    }

    fn give_up(&self, number: u64, is_lasting: bool, env: &mut Env) {
        self.propose(Step::GiveUp { number, reason: "it could not be copied".into(), is_lasting }, env);
    }

    fn propose(&self, step: Step, env: &mut Env) {
        let proposal = consensus::Event::Propose(self.node, Proposal::Archive(step));
        env.after(Duration::ZERO, env::Event::Consensus(proposal));
    }
}

impl Daemon {
    pub(super) fn handle_archive(&mut self, event: Event, env: &mut Env) {
        match event {
            Event::Fetched { archive, id, checkpoint } => {
                self.machine.handle_copy(archive, id.rank, false);
                self.here.later(Event::Written { archive, id, checkpoint }, env);
            }
            Event::Written { archive, .. } if self.here.vault.is_full => {
                self.here.give_up(archive, true, env)
            }
            Event::Written { archive, id, checkpoint } => {
                env.archives.entry(archive).or_default().parts.insert(id.rank, (id, checkpoint));
                self.machine.handle_copy(archive, id.rank, true);
            }
            Event::Loaded(incarnation_id) => {
                let origin = env.scenario.origin.as_ref().expect("only a resumed job loads");
                let (id, checkpoint) = origin.parts[&incarnation_id.rank].clone();
                if self.machine.handle_loaded(incarnation_id, id.number, &checkpoint.manifest) {
                    self.here.vault.fetched.insert(incarnation_id.rank, checkpoint);
                }
            }
        }
    }
}
