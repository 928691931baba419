//! From the command line's options to the machines that found a job.

use crate::args::{MachineOptions, text_file};
use crate::contact::address;
use crate::launch::batch_hosts;
use crate::launch::hosts::{self, Host};
use crate::launch::slurm::Allocation;
use crate::words::{Result, refusal};
use regrow_control::Founder;
use std::collections::HashMap;
use std::net::SocketAddr;

/// `ranks` tells which nodes of an allocation are left over. `random` chooses the addresses and ports
/// that the user has left open.
pub fn founders(options: &MachineOptions, ranks: Option<u32>, random: u64) -> Result<Vec<Founder>> {
    if let Some(allocation) = spanning_allocation(options)? {
        if options.racks.is_some() {
            return Err(refusal!(
                "--racks goes with --machines. Under Slurm, the racks are those of its topology."
            ));
        }
        return allocation.founders(options, ranks.unwrap_or_else(|| allocation.tasks(options)), random);
    }
    let allocated = batch_allocation(options)?;
    if options.machines.is_none()
        && (options.spares.is_some() && allocated.is_none() || options.racks.is_some())
    {
        return Err(refusal!(
            "--spares and --racks go with --machines. In a hosts file, write `spare` and `rack=R`."
        ));
    }
    let mut founders = match listed_hosts(options)?.or(allocated) {
        Some(hosts) => on_hosts(&hosts, address::port(random))?,
        None => {
            on_loopback(options.machines.unwrap_or(1), options.spares.unwrap_or(0), options.racks, random)?
        }
    };
    for founder in &mut founders {
        founder.slots = options.slots.or(founder.slots);
    }
    Ok(founders)
}

/// The allocation whose nodes are the job's machines, unless that is only this node.
pub fn spanning_allocation(options: &MachineOptions) -> Result<Option<Allocation>> {
    Ok(Allocation::of(options)?.filter(|allocation| !allocation.is_this_node()))
}

fn listed_hosts(options: &MachineOptions) -> Result<Option<Vec<Host>>> {
    let (source, text) = match (&options.hosts, &options.host_list) {
        (Some(file), _) => {
            let source = format!("the hosts file {}", file.display());
            let text = text_file::read(file, &source)?;
            (source, text)
        }
        (None, Some(list)) => ("the list of hosts".to_owned(), hosts::lines_of(list)),
        (None, None) => return Ok(None),
    };
    parse(&source, &text).map(Some)
}

/// The hosts that PBS or LSF has allocated, unless `options` or Slurm name others.
pub fn batch_allocation(options: &MachineOptions) -> Result<Option<Vec<Host>>> {
    if options.names_machines() || Allocation::find()?.is_some() {
        return Ok(None);
    }
    let Some((source, text)) = batch_hosts::read()? else { return Ok(None) };
    let (mut hosts, spares) = (parse(&source, &text)?, options.spares.unwrap_or(0) as usize);
    if spares >= hosts.len() {
        return Err(refusal!(
            "--spares {spares} leaves no host of the allocation for the ranks. Ask for more hosts, or fewer spares."
        ));
    }
    hosts.iter_mut().rev().take(spares).for_each(|host| host.spare = true);
    Ok(Some(hosts))
}

fn parse(source: &str, text: &str) -> Result<Vec<Host>> {
    hosts::parse(text).map_err(|problem| {
        refusal!("{source} is malformed: {problem}. Write lines of `host[:slots] [port=P] [rack=R] [spare]`.")
    })
}

fn on_loopback(machines: u32, spares: u32, racks: Option<u32>, random: u64) -> Result<Vec<Founder>> {
    if let Some(racks) = racks.filter(|&racks| racks > machines + spares) {
        return Err(refusal!(
            "{racks} racks need at least {racks} machines. Lower --racks, or raise --machines."
        ));
    }
    // Spares are dealt apart, round the racks, so that losing one rack does not lose them all.
    let rack = |index: u32| match racks {
        None => index,
        Some(racks) if index < machines => index * racks.min(machines) / machines,
        Some(racks) if racks > machines => index % racks,
        Some(racks) => (index - machines) % racks,
    };
    let port = address::port(random);
    let founder = |index| Founder {
        name: format!("m{index}"),
        address: SocketAddr::new(address::loopback(random, index), port),
        rack: format!("r{}", rack(index)),
        slots: None,
        spare: index >= machines,
    };
    Ok((0..machines + spares).map(founder).collect())
}

fn on_hosts(hosts: &[Host], default_port: u16) -> Result<Vec<Founder>> {
    let founder = |host: &Host| {
        let ip = address::resolve(&host.host)
            .map_err(|cause| refusal!("cannot find the host {}: {cause}. Check its name.", host.host))?;
        let port = host.port.unwrap_or(default_port);
        let shares_host = hosts.iter().filter(|other| other.host == host.host).count() > 1;
        let name = if shares_host { format!("{}:{port}", host.host) } else { host.host.clone() };
        let rack = host.rack.clone().unwrap_or_else(|| host.host.clone());
        Ok(Founder { name, address: SocketAddr::new(ip, port), rack, slots: host.slots, spare: host.spare })
    };
    let mut founders = hosts.iter().map(founder).collect::<Result<Vec<_>>>()?;
    check_addresses(&mut founders)?;
    Ok(founders)
}

/// Sees that each machine has an address of its own, which the others can reach.
pub fn check_addresses(founders: &mut [Founder]) -> Result<()> {
    // Many systems resolve their own name to a loopback address, which other machines cannot reach.
    if let Some(peer) =
        founders.iter().map(|founder| founder.address).find(|address| !address::is_local(address.ip()))
    {
        for founder in founders.iter_mut().filter(|founder| founder.address.ip().is_loopback()) {
            founder.address.set_ip(address::facing(peer).map_err(|cause| {
                refusal!("{} cannot reach {}: {cause}. Check the hosts' addresses.", founder.name, peer.ip())
            })?);
        }
    }

    let mut owners = HashMap::new();
    for Founder { name, address, .. } in &*founders {
        if let Some(other) = owners.insert(address, name) {
            return Err(refusal!(
                "{other} and {name} are both {address}. List a machine once, or give each a `port=`."
            ));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn racks(machines: u32, spares: u32, racks: Option<u32>) -> String {
        let founders = on_loopback(machines, spares, racks, 7).unwrap();
        founders.iter().map(|founder| founder.rack.as_str()).collect::<Vec<_>>().join(" ")
    }

    #[test]
    fn racks_are_dealt_in_blocks_and_share_the_spares() {
        assert_eq!(racks(3, 1, None), "r0 r1 r2 r3");
        assert_eq!(racks(6, 2, Some(3)), "r0 r0 r1 r1 r2 r2 r0 r1");
        assert_eq!(racks(2, 2, Some(3)), "r0 r1 r2 r0");
    }

    #[test]
    fn daemons_that_share_a_host_are_named_by_port_and_share_its_rack() {
        let founders = on_hosts(&hosts::parse("127.0.0.1 port=7\n127.0.0.1\n127.0.0.2").unwrap(), 9).unwrap();
        let names: Vec<_> = founders.iter().map(|founder| founder.name.as_str()).collect();
        assert_eq!(names, ["127.0.0.1:7", "127.0.0.1:9", "127.0.0.2"]);
        assert_eq!(
            (&founders[0].rack, crate::launch::ssh::host(&founders[0])),
            (&founders[1].rack, "127.0.0.1")
        );
    }
}
