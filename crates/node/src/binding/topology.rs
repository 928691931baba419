//! The CPUs that this process may use, and which of them share a core, a cache or a socket.

use regrow_job::binding::{Cpu, Domain, Level, MOST_CPUS};
use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

/// For each [`Level`], a number that the CPUs in one of its parts have in common.
type Place = [u32; Level::Machine as usize + 1];

/// Neighbours in the hardware are neighbours here, however the kernel numbers them.
#[derive(Clone)]
pub struct Topology(Vec<Place>);

impl Topology {
    pub fn own() -> std::io::Result<Topology> {
        let allowed = rustix::thread::sched_getaffinity(None)?;
        let cpus = (0..MOST_CPUS).filter(|&cpu| allowed.is_set(cpu as usize));
        Ok(Topology::read("/sys/devices/system/cpu".as_ref(), cpus))
    }

    #[expect(clippy::disallowed_methods, reason = "sysfs is in memory")]
    pub(super) fn read(sysfs: &Path, cpus: impl Iterator<Item = Cpu>) -> Topology {
        let mut places = Vec::from_iter(cpus.map(|cpu| {
            let directory = sysfs.join(format!("cpu{cpu}"));
            let first_in = |list: &str| {
                fs::read_to_string(directory.join(list)).ok()?.split([',', '-', '\n']).next()?.parse().ok()
            };
            let mut entries = fs::read_dir(&directory).into_iter().flatten().flatten();
            let numa = entries.find_map(|it| it.file_name().to_str()?.strip_prefix("node")?.parse().ok());
            let core = first_in("topology/thread_siblings_list").unwrap_or(cpu);
            let socket = first_in("topology/core_siblings_list").unwrap_or(0);
            let l2 = first_in("cache/index2/shared_cpu_list").unwrap_or(core);
            let l3 = first_in("cache/index3/shared_cpu_list").unwrap_or(socket);
            [cpu, core, l2, l3, numa.unwrap_or(0), socket, 0]
        }));
        places.sort_by(|a, b| a.iter().rev().cmp(b.iter().rev()));
        Topology(places)
    }

    pub fn cpus(&self) -> Vec<Cpu> {
        self.0.iter().map(|place| place[0]).collect()
    }

    /// The part that has these CPUs, or the whole if it has none of them.
    pub(super) fn only(&self, cpus: &[Cpu]) -> Topology {
        let part = Vec::from_iter(self.0.iter().filter(|place| cpus.contains(&place[0])).copied());
        if part.is_empty() { self.clone() } else { Topology(part) }
    }

    /// The CPUs of each such domain.
    pub fn domains(&self, Domain(level, count): Domain) -> Vec<Vec<Cpu>> {
        let (mut indices, mut parts) = (BTreeMap::new(), Vec::<Vec<Cpu>>::new());
        for place in &self.0 {
            let index = *indices.entry(place[level as usize]).or_insert(parts.len());
            parts.resize(parts.len().max(index + 1), Vec::new());
            parts[index].push(place[0]);
        }
        parts.chunks(count.max(1) as usize).map(<[_]>::concat).collect()
    }
}
