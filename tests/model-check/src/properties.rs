//! What must hold in every state. It is judged from what ranks are given, never from a machine's insides.

use crate::node::Node;
use crate::process::{Choice, MOST_RANKS, Process, Streams};
use regrow_protocol::roster::Roster;
use regrow_protocol::{Incarnation, IncarnationId, Rank};
use std::collections::{BTreeMap, BTreeSet};
use std::iter::zip;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Property {
    /// A receipt that any incarnation has counted as saved is replayed by every later one.
    SavedIsKept,
    /// No incarnation starts from before a checkpoint that an earlier one has counted as durable.
    DurableIsKept,
    /// No sender has freed a byte that the receiver's newest incarnation lacks, unless that can still jump to a checkpoint with it.
    FreedIsNotNeeded,
    /// What a receiver has is what its sender's newest incarnation sends.
    StreamsAgree,
    /// Whatever any incarnation ships, even as a zombie, every later one sends before it breaks new ground.
    NewGroundIsNew,
    /// A receiver takes no more from a lane than the sender's successor is first told, and so checks its replay against.
    SuccessorIsToldAll,
    /// Once faults stop, every rank finishes its program and regains its k copies. None halts.
    RecoveryIsPossible,
}

/// All that any incarnation has ever relied on, even a zombie that found out after its successor started.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct Promised {
    /// By rank and index: the choice, and the earliest incarnation that counted it as saved.
    saved: BTreeMap<(Rank, usize), (Choice, Incarnation)>,
    /// The steps at which durable checkpoints were taken.
    durable: BTreeSet<(IncarnationId, usize)>,
    shipped: BTreeMap<IncarnationId, Streams>,
    grounds: BTreeMap<IncarnationId, [usize; MOST_RANKS]>,
}

/// The receipts that a node counts as saved, and the checkpoints that it has just found durable.
#[derive(Default, PartialEq, Eq, Hash)]
pub struct Claims {
    saved: Vec<(IncarnationId, Vec<Choice>)>,
    durable: Vec<(IncarnationId, usize)>,
    /// Of ranks with an engine.
    shipped: Vec<(IncarnationId, Streams)>,
    grounds: Vec<(IncarnationId, [usize; MOST_RANKS])>,
}

impl Claims {
    pub fn of(node: &Node, durable: Vec<(IncarnationId, usize)>) -> Claims {
        let saved = node.machine.statuses().map(|status| {
            let history = node.state.processes[&status.incarnation_id.rank].history();
            let has_engine = node.state.processes[&status.incarnation_id.rank].memory.driver.is_some();
            (
                status.incarnation_id,
                history[..if has_engine { 0 } else { status.receipts_saved as usize }].to_vec(),
            )
        });
        let processes = node.state.processes.values();
        let shipped = processes.clone().filter(|process| process.shipped != [0; MOST_RANKS]).map(|process| {
            (
                process.incarnation_id,
                std::array::from_fn(|to| process.memory.sent[to][..process.shipped[to]].to_vec()),
            )
        });
        let grounds = processes.filter_map(|process| Some((process.incarnation_id, process.ground?)));
        Claims { saved: saved.collect(), durable, shipped: shipped.collect(), grounds: grounds.collect() }
    }
}

impl Promised {
    pub fn with(&self, claims: &Claims) -> Result<Promised, Property> {
        let mut promised = self.clone();
        promised.durable.extend(&claims.durable);
        for (incarnation_id, choices) in &claims.saved {
            for (index, &choice) in choices.iter().enumerate() {
                let (first, by) = promised
                    .saved
                    .entry((incarnation_id.rank, index))
                    .or_insert((choice, incarnation_id.incarnation));
                require(*first == choice, Property::SavedIsKept)?;
                *by = incarnation_id.incarnation.min(*by);
            }
        }
        promised.shipped.extend(claims.shipped.iter().cloned());
        promised.grounds.extend(claims.grounds.iter().copied());
        for (incarnation_id, streams) in &promised.shipped {
            for (_, ground) in promised
                .grounds
                .range(incarnation_id..)
                .filter(|(later, _)| later.rank == incarnation_id.rank && *later != incarnation_id)
            {
                require(
                    zip(streams, ground).all(|(stream, &sent)| stream.len() <= sent),
                    Property::NewGroundIsNew,
                )?;
            }
            for (_, others) in promised.shipped.iter().filter(|(other, _)| other.rank == incarnation_id.rank)
            {
                require(zip(streams, others).all(|(one, other)| agree(one, other)), Property::StreamsAgree)?;
            }
        }
        Ok(promised)
    }

    /// A checkpoint that was on k vaults is still on `least_copies`, whichever machines have died.
    pub fn check(&self, nodes: &[&Node], roster: &Roster, least_copies: usize) -> Result<(), Property> {
        let processes = Vec::from_iter(nodes.iter().flat_map(|node| node.state.processes.values()));
        let mut ends = processes.iter().flat_map(|process| &process.ends);
        require(ends.all(|ends| ends.has_told_all()), Property::SuccessorIsToldAll)?;
        let is_newest = |process: &&&Process| !roster.has_replaced(process.incarnation_id);
        for process in processes.iter().filter(is_newest) {
            for sender in
                processes.iter().filter(|sender| sender.incarnation_id.rank != process.incarnation_id.rank)
            {
                let (to, arrived) = (
                    process.incarnation_id.rank as usize,
                    &process.memory.arrived[sender.incarnation_id.rank as usize],
                );
                let can_jump = || {
                    let copies = nodes.iter().flat_map(|node| &node.state.vault);
                    let copies = copies.filter(|(id, _)| id.checkpoint.rank as usize == to);
                    let count = |of| copies.clone().filter(|(id, _)| id.checkpoint == of).count();
                    let spread = copies.clone().filter(|(id, _)| count(id.checkpoint) >= least_copies);
                    let mut stored = spread.flat_map(|(_, it)| it);
                    roster.is_unrepaired(to as Rank)
                        && stored.any(|it| {
                            sender.freed[to] <= it.memory.arrived[sender.incarnation_id.rank as usize].len()
                        })
                };
                require(sender.freed[to] <= arrived.len() || can_jump(), Property::FreedIsNotNeeded)?;
                require(
                    agree(&sender.memory.sent[to], arrived) || !is_newest(&sender),
                    Property::StreamsAgree,
                )?;
            }
            let is_earlier = |rank, incarnation| {
                rank == process.incarnation_id.rank && incarnation < process.incarnation_id.incarnation
            };
            for (&(rank, index), &(choice, by)) in &self.saved {
                let is_kept = process.inherited.get(index) == Some(&choice);
                require(is_kept || !is_earlier(rank, by), Property::SavedIsKept)?;
            }
            for &(by, step) in &self.durable {
                require(
                    process.restored_at >= step || !is_earlier(by.rank, by.incarnation),
                    Property::DurableIsKept,
                )?;
            }
        }
        Ok(())
    }
}

fn agree(one: &[u8], other: &[u8]) -> bool {
    zip(one, other).all(|(a, b)| a == b)
}

pub fn require(holds: bool, property: Property) -> Result<(), Property> {
    if holds { Ok(()) } else { Err(property) }
}
