//! Machines that get no answer from a file system. One whose trouble is its own is lost, and an outage that most have is waited for.

use super::Ledger;
use super::safety::list;
use regrow_protocol::MachineId;
use regrow_protocol::roster::Outage;
use std::collections::BTreeSet;
use std::sync::Arc;

impl Ledger {
    pub(super) fn is_outage_news(&self, machine: MachineId, report: u64) -> bool {
        !self.roster.is_lost(machine) && self.outage_reports.get(&machine) < Some(&report)
    }

    pub(super) fn note_outage(&mut self, machine: MachineId, outage: &Outage) {
        self.outage_reports.insert(machine, outage.report);
        let all = Arc::make_mut(&mut self.revise().outages);
        if outage.paths.is_empty() {
            all.remove(&machine)
        } else {
            all.insert(machine, outage.clone())
        };
    }

    /// To wait on costs only time, so the machine stays while the job could not bear its loss, or would have too few left
    /// that do better.
    pub(super) fn may_lose_for_outage(&self, machine: MachineId, report: u64) -> bool {
        let outages = &self.roster.outages;
        outages.get(&machine).is_some_and(|it| it.report == report && it.is_in_the_way)
            && 2 * outages.len() < self.live().count()
            && self.danger(&[machine].into(), &BTreeSet::new()).is_none()
    }

    pub(super) fn lose_for_outage(&mut self, machine: MachineId) {
        let paths = list(self.roster.outages[&machine].paths.iter());
        self.lose(&[machine].into(), &format!("it gets no answer from {paths}, and other machines do"));
    }

    pub(super) fn forget_outage(&mut self, machine: MachineId) {
        if self.outage_reports.remove(&machine).is_some() {
            Arc::make_mut(&mut Arc::make_mut(&mut self.roster).outages).remove(&machine);
        }
    }
}
