//! Chooses a rank's CPUs: those that its place gives it, unless others are less busy.

use super::topology::Topology;
use regrow_job::binding::{Binding, Cpu, Domain, Level, Share};

/// A rank among those that were dealt to its computer. A move changes none of this, and so not the number of its CPUs.
#[derive(Clone, Copy)]
pub struct Place {
    pub index: usize,
    pub ranks: usize,
    /// The sum of the shares of the ranks before it, and of all.
    pub wanted_before: usize,
    pub wanted: usize,
    pub has_moved: bool,
}

/// What the rank has to itself, if there is enough.
pub fn share<Load: Ord>(
    binding: &Binding,
    place: Place,
    topology: &Topology,
    load: impl Fn(Cpu) -> Load,
) -> Vec<Cpu> {
    let [cores, threads] = [Level::Core, Level::Thread].map(|level| topology.domains(Domain(level, 1)));
    let mut units = match binding.share {
        Share::Cores(_) => cores,
        Share::Cpus(_) | Share::Equal if place.wanted <= cores.len() => cores,
        _ => threads,
    };
    let (mut count, before) = match binding.share {
        Share::Equal => {
            let each = (units.len() / place.ranks).max(1);
            (each, place.index * each)
        }
        share => (share.count().max(1) as usize, place.wanted_before),
    };
    let all = units.len();
    if let Some(listed) = binding.listed.iter().cycle().nth(place.index) {
        count = listed.len();
        units.sort_by_key(|unit| !listed.contains(&unit[0]));
        if !place.has_moved && listed.iter().all(|&cpu| units.contains(&vec![cpu])) {
            return listed.clone();
        }
    } else if let Some((domain, in_a_row)) = binding.round {
        units = round_robin(&units, &topology.domains(domain), count, in_a_row.max(1) as usize);
        units.rotate_left(place.index * count % all);
    } else {
        units.rotate_left(before % all);
    }
    units.sort_by_cached_key(|unit| unit.iter().map(|&cpu| load(cpu)).max());
    units[..count.min(all)].concat()
}

/// `units` in the order in which ranks take them, `count` each. What is too little for a rank in its domain comes last.
fn round_robin(units: &[Vec<Cpu>], domains: &[Vec<Cpu>], count: usize, in_a_row: usize) -> Vec<Vec<Cpu>> {
    let mut turns = Vec::new();
    for domain in domains {
        let own = Vec::from_iter(units.iter().filter(|unit| domain.contains(&unit[0])));
        for (index, share) in own.chunks(count).enumerate() {
            let turn = if share.len() == count { index / in_a_row } else { usize::MAX };
            turns.extend(share.iter().map(|&unit| (turn, unit.clone())));
        }
    }
    turns.sort_by_key(|&(turn, _)| turn);
    turns.into_iter().map(|(_, unit)| unit).collect()
}

/// Where a rank with this share may run.
pub fn widen(share: &[Cpu], within: Domain, topology: &Topology) -> Vec<Cpu> {
    let touched = topology.domains(within).into_iter().filter(|it| it.iter().any(|cpu| share.contains(cpu)));
    let mut cpus = Vec::from_iter(touched.flatten());
    cpus.sort();
    cpus
}
