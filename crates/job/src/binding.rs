//! Which CPUs a program's ranks are to get. Each daemon applies this to the CPUs that it has itself.

use serde::{Deserialize, Serialize};

/// A hardware thread, by the kernel's number.
pub type Cpu = u32;
/// What a `cpu_set_t` has room for.
pub const MOST_CPUS: u32 = 1024;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Binding {
    /// What each rank has to itself.
    pub share: Share,
    /// It may run in the whole of each such domain that its share touches.
    pub within: Domain,
    /// Ranks go round these domains, this many to each in turn. Without it they fill the machine in order.
    pub round: Option<(Domain, u32)>,
    /// The CPUs of a machine's first rank, of its second, and so on, if the user has named them.
    pub listed: Vec<Vec<Cpu>>,
    /// No others are used, if any are named.
    pub only: Vec<Cpu>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Share {
    Cores(u32),
    Threads(u32),
    /// Cores if there are enough for all of a machine's ranks, and otherwise hardware threads.
    Cpus(u32),
    /// An equal part of the machine.
    Equal,
}

/// So many neighbours of a level, taken together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Domain(pub Level, pub u32);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Level {
    Thread,
    Core,
    L2Cache,
    L3Cache,
    Numa,
    Socket,
    Machine,
}

impl Binding {
    pub fn of(share: Share) -> Binding {
        Binding { share, within: Domain(Level::Thread, 1), round: None, listed: Vec::new(), only: Vec::new() }
    }
}

impl Share {
    /// How many cores or threads it is at least.
    pub fn count(self) -> u32 {
        match self {
            Share::Cores(count) | Share::Threads(count) | Share::Cpus(count) => count,
            Share::Equal => 1,
        }
    }
}

/// `0-2,8` is 0, 1, 2 and 8.
pub fn parse_cpus(list: &str) -> Option<Vec<Cpu>> {
    let mut cpus = Vec::new();
    for range in list.split(',') {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        let (first, last): (Cpu, Cpu) = (first.trim().parse().ok()?, last.trim().parse().ok()?);
        cpus.extend((first <= last && last < MOST_CPUS).then_some(first..=last)?);
    }
    Some(cpus)
}
