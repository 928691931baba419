//! What a machine knows about the job before it has spoken to any other.

use crate::Past;
use regrow_protocol::roster::Machine;
use regrow_protocol::{Copies, MachineId, Rank};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

/// Everything but `id`, `machine`, `first_life`, `is_returning`, `shares_directory` and `contacts` is the same on every machine of a job.
#[derive(Clone, Debug)]
pub struct Config {
    pub id: MachineId,
    pub machine: Machine,
    /// False if a daemon has run under this name in this job before. Only a first life may found the job.
    pub first_life: bool,
    /// Whether it comes back by itself after it was lost, with nobody having started it.
    pub is_returning: bool,
    /// Whether most founders are known to have started from the same job directory as this machine. Otherwise what
    /// tells a first life from a later one may be lost with a machine's disk.
    pub shares_directory: bool,
    pub ranks: u32,
    pub k: usize,
    /// The machines that the job starts with.
    pub founders: Vec<Founder>,
    pub order: Order,
    /// Where else daemons of the job have been known to listen. The founders may all be gone.
    pub contacts: Vec<SocketAddr>,
    /// With protection off, any crash, or the loss of a machine that hosts ranks, ends the job.
    pub protected: bool,
    /// Whether ranks may hand each other receipts that are not saved.
    pub carries: bool,
    pub copies: Copies,
    pub keep_archives: u32,
    /// How long the job must have been calm before ranks move by themselves. `None` for never.
    pub rebalance_after: Option<Duration>,
    /// How long to wait for silent machines that the job cannot do without, before halting.
    pub wait_for_machines: Duration,
    /// How long after the latest founder's arrival the job starts without the others, if it can.
    /// They get at least twice this from the start of the machine that decides.
    pub wait_for_founders: Duration,
    /// How long a machine must be silent to be declared lost.
    pub failure_timeout: Duration,
    /// Set if the job goes on from an archive.
    pub past: Option<Past>,
}

impl Config {
    /// A protected job with the default waits, as seen by a first life.
    pub fn new(id: MachineId, machine: Machine, ranks: u32, k: usize, founders: Vec<Founder>) -> Config {
        Config {
            id,
            machine,
            first_life: true,
            is_returning: false,
            shares_directory: false,
            ranks,
            k,
            founders,
            order: Order::default(),
            contacts: Vec::new(),
            protected: true,
            carries: false,
            copies: Copies::Whole,
            keep_archives: crate::LEAST_ARCHIVES_KEPT,
            rebalance_after: None,
            wait_for_machines: Duration::from_secs(300),
            wait_for_founders: Duration::from_secs(17),
            failure_timeout: Duration::from_secs(3),
            past: None,
        }
    }
}

/// One line of the job's list of machines.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Founder {
    pub name: String,
    pub address: SocketAddr,
    pub rack: String,
    /// How many ranks it has room for. `None` takes an even share of what the others leave.
    pub slots: Option<u32>,
    /// A spare starts with no ranks.
    pub spare: bool,
}

/// Deals `ranks` in blocks, and returns each founder's block.
///
/// Founders with `slots` are filled in order, and those without share the rest evenly. If all have
/// `slots` and these do not suffice, the excess is shared evenly. Spares get nothing unless all are spares.
pub fn deal_ranks(ranks: u32, founders: &[Founder]) -> Vec<Range<Rank>> {
    let all_spare = founders.iter().all(|founder| founder.spare);
    let workers: Vec<usize> = (0..founders.len()).filter(|&i| all_spare || !founders[i].spare).collect();
    let mut counts = vec![0; founders.len()];
    let mut left = ranks;
    for &i in &workers {
        counts[i] = founders[i].slots.unwrap_or(0).min(left);
        left -= counts[i];
    }
    let unlimited: Vec<usize> = workers.iter().copied().filter(|&i| founders[i].slots.is_none()).collect();
    let sharers = if unlimited.is_empty() { workers } else { unlimited };
    for (turn, &i) in sharers.iter().enumerate() {
        let share = left.div_ceil((sharers.len() - turn) as u32);
        counts[i] += share;
        left -= share;
    }
    let mut next = 0;
    let block = |count: u32| {
        next += count;
        next - count..next
    };
    counts.into_iter().map(block).collect()
}

/// The turns in which founders are dealt ranks, if a list of hosts comes back to one of them. Each is a founder's place
/// among those that are no spares, and a number of ranks. With no turns, each founder gets [one block](deal_ranks).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Order(pub Vec<(u32, u32)>);

impl Order {
    /// Whether it has turns for just those of `founders` that are no spares.
    pub fn fits(&self, founders: &[Founder]) -> bool {
        let workers = founders.iter().filter(|founder| !founder.spare).count();
        self.0.iter().all(|turn| turn.1 > 0)
            && self.0.iter().map(|turn| turn.0 as usize + 1).max() == Some(workers)
    }

    /// Each founder's blocks of ranks, none of which is empty. It goes round again if the turns do not suffice.
    pub fn deal(&self, ranks: u32, founders: &[Founder]) -> Vec<Vec<Range<Rank>>> {
        if !self.fits(founders) {
            let blocks = deal_ranks(ranks, founders).into_iter();
            return blocks.map(|block| Vec::from_iter((!block.is_empty()).then_some(block))).collect();
        }
        let workers = Vec::from_iter((0..founders.len()).filter(|&place| !founders[place].spare));
        let (mut dealt, mut next) = (vec![Vec::<Range<Rank>>::new(); founders.len()], 0);
        for &(worker, count) in self.0.iter().cycle() {
            if next == ranks {
                break;
            }
            let (blocks, end) = (&mut dealt[workers[worker as usize]], ranks.min(next.saturating_add(count)));
            match blocks.last_mut().filter(|last| last.end == next) {
                Some(last) => last.end = end,
                None => blocks.push(next..end),
            }
            next = end;
        }
        dealt
    }
}
