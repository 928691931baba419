//! Keeps the consensus group told whether this machine's store is full.

use regrow_protocol::MachineId;
use regrow_protocol::roster::{Proposal, Roster};

#[derive(Default)]
pub struct StoreReport {
    number: u64,
    trouble: Option<String>,
}

impl StoreReport {
    pub fn note(&mut self, trouble: Option<String>) {
        (self.number, self.trouble) = (self.number + 1, trouble);
    }

    /// Ask at each new roster too, since a store may be full before its machine is in the job.
    pub fn owed(&self, machine: MachineId, roster: &Roster) -> Option<Proposal> {
        (roster.full_stores.contains(&machine) != self.trouble.is_some()).then(|| Proposal::Store {
            machine,
            report: self.number,
            trouble: self.trouble.clone(),
        })
    }
}
