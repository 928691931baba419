//! What the launcher can tell of a binding beforehand, from its own CPUs.

use crate::args::MachineOptions;
use crate::args::binding::BindingOptions;
use crate::contact::address;
use crate::words::{Result, refusal, say, spans};
use regrow_job::Description;
use regrow_job::binding::{Domain, Level};
use regrow_node::Topology;
use std::collections::BTreeSet;

fn topology() -> Result<Topology> {
    Topology::own()
        .map_err(|cause| refusal!("cannot learn which CPUs there are: {cause}. Give --bind-to none."))
}

/// `on`, with the slots that `--map-by ppr:N:socket` comes to if all machines are like this one.
pub fn mapped_slots(options: &BindingOptions, on: &MachineOptions) -> Result<MachineOptions> {
    let map = options.map_by.unwrap_or_default();
    let slots = match (map.domain, map.ranks_in_each) {
        (Some(domain), Some(each)) => Some(each * topology()?.domains(domain).len() as u32),
        (Some(Domain(Level::Machine, _)), None) => {
            say("warning: ranks are dealt to machines in blocks, and not in turn as --map-by node asks");
            None
        }
        _ => None,
    };
    Ok(MachineOptions { slots: on.slots.or(slots), ..on.clone() })
}

/// Gives a warning, if any. Only daemons that the launcher starts itself, on this computer, are known to have its CPUs.
pub fn check(job: &Description, on: &MachineOptions) -> Result<Option<String>> {
    let bound = Vec::from_iter(job.programs.iter().filter_map(|it| Some((it.binding.as_ref()?, it.ranks))));
    if bound.is_empty()
        || !job.hosts.iter().all(|host| address::is_local(host.address.ip()))
        || super::machines::spanning_allocation(on)?.is_some()
    {
        return Ok(None);
    }
    let cpus = BTreeSet::from_iter(topology()?.cpus());
    let given = spans(cpus.iter().copied());
    let mut named =
        bound.iter().flat_map(|(binding, _)| binding.listed.iter().flatten().chain(&binding.only));
    if let Some(cpu) = named.find(|cpu| !cpus.contains(cpu)) {
        return Err(refusal!(
            "ranks are to run on CPU {cpu}, and this job may use only {given}. Name those, or give --bind-to core."
        ));
    }
    let wanted: u64 =
        bound.iter().map(|&(binding, ranks)| u64::from(binding.share.count()) * u64::from(ranks)).sum();
    let warning =
        format!("the ranks are bound to {wanted} CPUs in all, and will share the job's, which are {given}");
    Ok((wanted > cpus.len() as u64).then_some(warning))
}
