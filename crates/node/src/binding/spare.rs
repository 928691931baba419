//! Finds the CPUs on which deposits disturb no rank.

use super::topology::Topology;
use regrow_job::binding::{Cpu, Domain, Level};

/// Of `ranks` and `daemons` on one computer. Ranks are bound to the CPUs that are `taken`, and the rest of them go where there is room.
///
/// Deposits get whole cores if any is free, since a busy hardware thread slows its sibling, and one slow rank slows all.
/// Up to half of the CPUs that are free are left to the event loops, which must not wait behind a deposit.
pub fn spare(topology: &Topology, taken: impl Fn(Cpu) -> bool, ranks: usize, daemons: usize) -> Vec<Cpu> {
    let cores = topology.domains(Domain(Level::Core, 1));
    let (bound, free): (Vec<_>, Vec<_>) = cores.iter().partition(|core| core.iter().any(|&cpu| taken(cpu)));
    let whole = free.len().saturating_sub(ranks.saturating_sub(bound.len()));
    let cpus = if whole > 0 {
        Vec::from_iter(spread(&free, whole).flatten().copied())
    } else {
        // Unbound ranks have the first thread of each core.
        let siblings = Vec::from_iter(
            free.iter()
                .flat_map(|core| &core[1..])
                .copied()
                .chain(bound.iter().copied().flatten().copied().filter(|&cpu| !taken(cpu))),
        );
        Vec::from_iter(spread(&siblings, topology.cpus().len().saturating_sub(ranks).min(siblings.len())))
    };
    cpus[daemons.min(cpus.len() / 2)..].to_vec()
}

/// `count` of them at even distances, so that no unbound rank has to leave its socket or its cache.
fn spread<T: Copy>(all: &[T], count: usize) -> impl Iterator<Item = T> {
    (1..=count).map(move |index| all[index * all.len() / count - 1])
}
