//! The failure-free run of a workload: the same engines, joined directly, with no daemon between them.

use super::{Entry, Prediction, Program, Record, Step, System, Workload};
use regrow_protocol::rank::{Arrival, Port, Report, Stall};
use regrow_protocol::receipt::Call;
use regrow_protocol::{Destination, Mark, Rank};
use std::collections::{BTreeMap, VecDeque};

struct Wires {
    /// The rank that is running.
    rank: Rank,
    inboxes: Vec<VecDeque<(Rank, Vec<u8>, Mark)>>,
    /// By sender and receiver.
    ends: BTreeMap<(Rank, Rank), Mark>,
}

/// What each rank would have recorded. The workload must have no flaw.
pub fn failure_free(workload: &Workload) -> Vec<Record> {
    let workload = &Workload { prediction: Prediction::NONE, ..workload.clone() };
    let count = workload.ops.len();
    let mut programs: Vec<_> =
        (0..workload.ranks()).map(|rank| Program::new(workload, rank, false)).collect();
    let mut wires = Wires { rank: 0, inboxes: vec![VecDeque::new(); count], ends: BTreeMap::new() };
    let mut running: VecDeque<Rank> = (0..workload.ranks()).collect();
    let mut idle = 0;
    while let Some(rank) = running.pop_front() {
        wires.rank = rank;
        idle += 1;
        assert!(idle < 1000 * count, "the workload deadlocks even without failures");
        loop {
            match programs[rank as usize].step(&mut wires) {
                Ok(Step::Exit(_) | Step::Linger | Step::Crash) => break,
                Ok(Step::Missed) | Err(Stall::Pending) => break running.push_back(rank),
                Ok(_) => idle = 0,
                Err(stall) => unreachable!("nothing was replayed, yet {}", stall.reason()),
            }
        }
    }
    programs.into_iter().map(|program| program.record).collect()
}

impl Port for Wires {
    fn take<T>(&mut self, consume: impl FnOnce(Arrival) -> T) -> Option<T> {
        let (source, bytes, end) = self.inboxes[self.rank as usize].pop_front()?;
        Some(consume(Arrival { source, bytes: &bytes, end, is_digested: true }))
    }

    fn append(&mut self, to: Rank, len: usize, mut fill: impl FnMut(&mut [u8]) -> u32) -> usize {
        let mut bytes = vec![0; len];
        fill(&mut bytes);
        let end = self.ends.entry((self.rank, to)).or_insert(Mark::START);
        *end = end.after(&bytes);
        self.inboxes[to as usize].push_back((self.rank, bytes, *end));
        len
    }

    fn report(&mut self, _: Report) {}

    fn missed(&mut self, _: Call) {}
}

impl System for Wires {
    fn print(&mut self, _: Destination, _: usize, _: &[u8]) {}

    fn clock(&mut self) -> u64 {
        0
    }

    fn note(&mut self, _: Entry) {}
}
