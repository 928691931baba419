//! [Gray] machines. Each judges itself, by what those that use it have seen.

use super::Ledger;
use crate::What;
use regrow_protocol::MachineId;
use regrow_protocol::roster::Gray;
use std::sync::Arc;

impl Ledger {
    pub(super) fn is_gray_news(&self, machine: MachineId, report: u64) -> bool {
        !self.roster.is_lost(machine) && self.gray_reports.get(&machine) < Some(&report)
    }

    pub(super) fn note_gray(&mut self, id: MachineId, report: u64, gray: Option<Gray>) {
        self.gray_reports.insert(id, report);
        let all = Arc::make_mut(&mut self.revise().gray);
        let before = if let Some(gray) = gray { all.insert(id, gray) } else { all.remove(&id) };
        let machine = self.roster.name(id).to_owned();
        match (before, gray) {
            (None, Some(Gray { ailment, .. })) => self.record(What::MachineGray { machine, ailment }),
            (Some(_), None) => self.record(What::MachineWell { machine }),
            _ => {}
        }
        let is_lasting = |gray: Option<Gray>| gray.is_some_and(|gray| gray.is_lasting);
        if is_lasting(before) != is_lasting(gray) {
            self.review_sets("a machine has turned gray, or is well again");
        }
    }

    pub(super) fn forget_gray(&mut self, id: MachineId) {
        if self.gray_reports.remove(&id).is_some() {
            Arc::make_mut(&mut Arc::make_mut(&mut self.roster).gray).remove(&id);
        }
    }
}
