//! The options that bind ranks to CPUs, and what they come to together.

mod syntax;
#[cfg(test)]
mod tests;
mod variables;

pub use variables::Variables;

use crate::words::{Result, refusal};
use clap::{Args, value_parser};
use regrow_job::binding::{Binding, Cpu, Domain, Level, MOST_CPUS, Share};
use syntax::{BindTo, MapBy};

#[derive(Clone, Debug, Default, PartialEq, Eq, Args)]
pub struct BindingOptions {
    // Keeps ranks near their memory, and the bound threads of different ranks apart. Off unless Slurm or OpenMP is told
    // to bind, since it gained nothing measurable on one socket, and one core is too few for a rank with threads. Turn it on
    // for hybrid programs, and on machines of several sockets. See journal/binding.md.
    /// Where each rank may run: none, hwthread, core, l3cache, numa or socket, perhaps with `:N`; auto, for an equal part
    /// of the machine; or CPUs, as in user:0+1,2+3 [default: none, unless a variable of Slurm, an MPI or OpenMP asks for it]
    #[arg(long, alias = "cpu-bind", value_name = "WHAT", value_parser = syntax::bind_to)]
    pub bind_to: Option<BindTo>,
    /// Bind each rank to this many cores, or hardware threads if there are too few cores [default: Slurm's --cpus-per-task]
    #[arg(long, alias = "cpus-per-task", value_name = "N", value_parser = value_parser!(u32).range(1..=i64::from(MOST_CPUS)))]
    pub cpus_per_rank: Option<u32>,
    /// Deal a machine's ranks round its parts, as in socket, numa:PE=4 or ppr:2:socket [default: fill it in order]
    #[arg(long, value_name = "WHAT", value_parser = syntax::map_by)]
    pub map_by: Option<MapBy>,
    /// Run ranks only on these CPUs, such as 2-31 [default: all that their daemon may use]
    #[arg(long, value_name = "LIST", value_parser = syntax::cpu_set)]
    pub cpu_set: Option<Box<[Cpu]>>,
}

impl BindingOptions {
    /// A program's options, over those of the `job`.
    pub fn over(&self, job: &BindingOptions) -> BindingOptions {
        let is_own = self.has_count() || self.bind_to == Some(BindTo::None);
        let of_job = if is_own { &BindingOptions::default() } else { job };
        BindingOptions {
            bind_to: self.bind_to.clone().or(of_job.bind_to.clone()),
            cpus_per_rank: self.cpus_per_rank.or(of_job.cpus_per_rank),
            map_by: self.map_by.or(of_job.map_by),
            cpu_set: self.cpu_set.clone().or(job.cpu_set.clone()),
        }
    }

    /// Whether they say how many CPUs a rank gets.
    fn has_count(&self) -> bool {
        self.cpus_per_rank.or(self.map_by.and_then(|map| map.cpus)).is_some()
            || matches!(
                self.bind_to,
                Some(
                    BindTo::Auto
                        | BindTo::Listed(_)
                        | BindTo::Domain(Domain(Level::Thread | Level::Core, 2..))
                )
            )
    }

    /// `None` if ranks are not to be bound.
    pub fn binding(&self, variables: Variables) -> Result<Option<Binding>> {
        let BindingOptions { bind_to, cpus_per_rank, map_by, cpu_set } = variables.complete(self)?;
        let map = map_by.unwrap_or_default();
        let of_domain = match bind_to {
            Some(BindTo::Domain(Domain(Level::Thread | Level::Core, count @ 2..))) => Some(count),
            _ => None,
        };
        let mut counts = [cpus_per_rank, map.cpus, of_domain].into_iter().flatten();
        let cpus = counts.next();
        if let Some((one, other)) = cpus.zip(counts.find(|&other| Some(other) != cpus)) {
            return Err(refusal!(
                "the options for binding give each rank both {one} and {other} CPUs. Say it once."
            ));
        }
        let round = map.domain.filter(|domain| domain.0 != Level::Machine);
        let loose = if map.are_threads { Share::Threads } else { Share::Cpus }(cpus.unwrap_or(1));
        let binding = match bind_to.or(round.filter(|_| cpus.is_none()).map(BindTo::Domain)) {
            None if cpus.is_some() => Binding::of(loose),
            None | Some(BindTo::None) if cpu_set.is_none() => return Ok(None),
            None | Some(BindTo::None) => Binding { within: Domain(Level::Machine, 1), ..Binding::of(loose) },
            Some(BindTo::Auto) => Binding::of(cpus.map_or(Share::Equal, |_| loose)),
            Some(BindTo::Listed(listed)) => Binding { listed, ..Binding::of(Share::Threads(1)) },
            Some(BindTo::Domain(Domain(Level::Thread, count))) => {
                Binding::of(Share::Threads(cpus.unwrap_or(count)))
            }
            Some(BindTo::Domain(Domain(Level::Core, count))) if cpus_per_rank.is_none() => {
                Binding::of(Share::Cores(cpus.unwrap_or(count)))
            }
            Some(BindTo::Domain(Domain(Level::Core, _))) => {
                Binding { within: Domain(Level::Core, 1), ..Binding::of(loose) }
            }
            Some(BindTo::Domain(within)) => {
                Binding { within, round: map_by.is_none().then_some((within, 1)), ..Binding::of(loose) }
            }
        };
        let round = round.map(|domain| (domain, map.ranks_in_each.unwrap_or(1))).or(binding.round);
        Ok(Some(Binding { round, only: cpu_set.unwrap_or_default().into(), ..binding }))
    }
}
