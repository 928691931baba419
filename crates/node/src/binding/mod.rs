//! Gives each incarnation of a bound rank its CPUs, from among the daemon's own.

mod choice;
mod claims;
mod rebinding;
mod spare;
#[cfg(test)]
#[expect(clippy::disallowed_methods, reason = "has no event loop")]
mod tests;
mod topology;

pub use rebinding::{given, rebind};
pub use spare::spare;
pub use topology::Topology;

use crate::blocking::Blocking;
use choice::Place;
use claims::Claims;
use regrow_job::Description;
use regrow_job::binding::{Binding, Cpu};
use regrow_protocol::{Rank, Time};
use std::collections::BTreeMap;
use std::fs::File;
use std::io;

/// How often a choice is made again because another daemon has been quicker.
const ATTEMPTS: usize = 64;

pub struct Binder {
    topology: Topology,
    claims: Claims,
    /// For CPUs that have become free.
    next_look: Time,
}

impl Binder {
    /// `None` if the job binds no rank.
    #[expect(clippy::disallowed_methods, reason = "it may wait")]
    pub fn of(job: &Description, _: &Blocking) -> io::Result<Option<Binder>> {
        if job.programs.iter().all(|program| program.binding.is_none()) {
            return Ok(None);
        }
        let path = job.environment.get(claims::VARIABLE).map_or(claims::DEVICE, String::as_str);
        let explain = |cause| {
            io::Error::other(format!(
                "it cannot open {path} to claim CPUs: {cause}. Set {} to an existing file on each machine",
                claims::VARIABLE
            ))
        };
        let claims = Claims::new(File::options().write(true).open(path).map_err(explain)?);
        Ok(Some(Binder { topology: Topology::own()?, claims, next_look: Time::ZERO }))
    }

    /// The CPUs on which `rank` is to run on the machine `name`, which is this one. There are none if it is not bound.
    pub fn bind(&mut self, job: &Description, name: &str, rank: Rank) -> Vec<Cpu> {
        let binding = job.program_of(rank).binding.as_ref();
        binding.map(|binding| self.claim(binding, place(job, name, rank), rank)).unwrap_or_default()
    }

    /// Binds `rank` anew if it shares a CPU, and need not.
    fn find_free(&mut self, job: &Description, name: &str, rank: Rank) -> Option<Vec<Cpu>> {
        let (binding, own) = (job.program_of(rank).binding.as_ref()?, self.claims.of(rank));
        let others = |cpu| self.claims.count(cpu) - usize::from(own.contains(&cpu));
        let is_free = |cpus: &[Cpu]| cpus.iter().all(|&cpu| others(cpu) == 0);
        let best =
            || choice::share(binding, place(job, name, rank), &self.topology.only(&binding.only), others);
        (!is_free(&own) && is_free(&best())).then(|| self.bind(job, name, rank))
    }

    /// Whether a rank of any job has this CPU.
    pub fn is_claimed(&self, cpu: Cpu) -> bool {
        self.claims.count(cpu) > 0
    }

    pub fn release(&mut self, rank: Rank) {
        self.claims.release(rank);
    }

    fn claim(&mut self, binding: &Binding, place: Place, rank: Rank) -> Vec<Cpu> {
        let (topology, mut share) = (self.topology.only(&binding.only), Vec::new());
        for _ in 0..ATTEMPTS {
            self.release(rank);
            let loads =
                BTreeMap::from_iter(topology.cpus().into_iter().map(|cpu| (cpu, self.claims.count(cpu))));
            // Another job may end, and two ranks of this one would share their core for good.
            share = choice::share(binding, place, &topology, |cpu| (self.claims.count_own(cpu), loads[&cpu]));
            if share.iter().all(|&cpu| self.claims.add(cpu, loads[&cpu], rank)) {
                break;
            }
        }
        choice::widen(&share, binding.within, &topology)
    }
}

fn place(job: &Description, name: &str, rank: Rank) -> Place {
    let (home, dealt) = (&job.hosts[job.place_of(rank)], job.hosts.iter().zip(job.dealt()));
    let beside = dealt.filter(|(host, _)| crate::cores::is_one_computer(host.address, home.address));
    let mut ranks = Vec::from_iter(beside.flat_map(|(_, blocks)| blocks).flatten());
    ranks.sort_unstable();
    let index = ranks.partition_point(|&other| other < rank);
    let share =
        |&rank: &Rank| job.program_of(rank).binding.as_ref().map_or(0, |it| it.share.count() as usize);
    Place {
        index,
        ranks: ranks.len(),
        wanted_before: ranks[..index].iter().map(share).sum(),
        wanted: ranks.iter().map(share).sum(),
        has_moved: home.name != name,
    }
}
