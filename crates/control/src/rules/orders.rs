//! Answers the user's orders. Each is judged as the job stands when it is decided, not when it was given.

use super::Ledger;
use super::safety::list;
use regrow_protocol::MachineId;
use regrow_protocol::roster::{Drain, Order, Orders, Task};
use std::collections::BTreeSet;
use std::sync::Arc;

/// A command looks for its answer at once, so few can have come after it.
const ANSWERS_KEPT: usize = 16;

impl Ledger {
    pub(super) fn obey(&mut self, Order { number, ticket, task }: &Order) {
        let outcome = match task {
            Task::Drain { machines, .. } if self.are_all_lost(machines) => {
                for &id in machines {
                    self.orders_mut().drains.entry(id).or_insert(Drain::Preparing(*number));
                }
                Ok(())
            }
            Task::Drain { machines, is_forced } => self.begin_drain(machines, *number, *is_forced),
            Task::Kill { victims, is_forced } => self.rehearse(victims, *is_forced),
        };
        let orders = self.orders_mut();
        orders.next += 1;
        if orders.answers.len() == ANSWERS_KEPT {
            orders.answers.remove(0);
        }
        orders.answers.push((*ticket, outcome.err()));
    }

    /// A drain then has only to keep them from returning.
    fn are_all_lost(&self, machines: &BTreeSet<MachineId>) -> bool {
        !machines.is_empty() && machines.iter().all(|id| self.roster.departed.contains(id))
    }

    pub(super) fn orders_mut(&mut self) -> &mut Orders {
        Arc::make_mut(&mut self.revise().orders)
    }

    /// The machines that are not lost, and cannot be counted on: the silent, and those that are to fall so.
    pub(super) fn failing(&self) -> BTreeSet<MachineId> {
        self.suspects.iter().chain(self.roster.orders.doomed_machines.keys()).copied().collect()
    }

    pub(super) fn require_live(&self, machines: &BTreeSet<MachineId>) -> Result<(), String> {
        let lost: BTreeSet<MachineId> =
            machines.iter().copied().filter(|&id| self.roster.is_lost(id)).collect();
        match lost.len() {
            _ if machines.is_empty() => Err("no machine was named".into()),
            0 => Ok(()),
            _ => Err(format!("the job has lost {} meanwhile", list(self.names(&lost).iter()))),
        }
    }

    pub(super) fn names(&self, machines: &BTreeSet<MachineId>) -> Vec<String> {
        let names: BTreeSet<&str> = machines.iter().map(|&id| self.roster.name(id)).collect();
        names.into_iter().map(String::from).collect()
    }
}
