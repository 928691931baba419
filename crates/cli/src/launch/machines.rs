//! From the command line's options to the machines that found a job.

use crate::args::{MachineOptions, text_file};
use crate::contact::address;
use crate::launch::hosts::{self, Host, Hosts};
use crate::launch::slurm::Allocation;
use crate::launch::{batch_hosts, network, remote};
use crate::words::{Result, refusal, say};
use regrow_control::{Founder, Order};
use regrow_job::Site;
use std::collections::HashMap;
use std::net::SocketAddr;

/// What `options` and the variables say of the site. The rest stays as `before`.
pub fn site(options: &MachineOptions, before: Site) -> Result<Site> {
    let (is_simulated, is_slurms) = (options.machines.is_some(), Allocation::of(options)?.is_some());
    let instead = match is_simulated {
        true => "the machines of --machines are all within this computer",
        false => "under Slurm, daemons are started with srun",
    };
    warn_of_idle(options, is_simulated || is_slurms, is_simulated, instead);
    let launcher = remote::launcher(options, before.launcher)?.filter(|_| !is_simulated && !is_slurms);
    let interface = network::interface(options, before.interface)?.filter(|_| !is_simulated);
    if let Some(interface) = interface.as_ref().filter(|_| std::env::var_os(network::SUFFIX).is_some()) {
        say(format_args!("warning: {} has no effect: the job uses {interface}", network::SUFFIX));
    }
    Ok(Site { launcher, interface, ..before })
}

/// Warns of `--launcher` and of `--interface`, if each is given and has no effect.
pub fn warn_of_idle(
    options: &MachineOptions,
    is_launcher_idle: bool,
    is_interface_idle: bool,
    instead: &str,
) {
    let names_launcher = options.launcher.is_some() || options.launcher_exec.is_some();
    for (option, is_idle) in [
        ("--launcher", is_launcher_idle && names_launcher),
        ("--interface", is_interface_idle && options.interface.is_some()),
    ] {
        is_idle.then(|| say(format_args!("warning: {option} has no effect: {instead}")));
    }
}

/// `ranks` tells which nodes of an allocation are left over. `random` chooses the addresses and ports
/// that the user has left open.
pub fn founders(
    options: &MachineOptions,
    site: &mut Site,
    ranks: Option<u32>,
    random: u64,
) -> Result<(Vec<Founder>, Order)> {
    if let Some(allocation) = spanning_allocation(options)? {
        if options.racks.is_some() {
            return Err(refusal!(
                "--racks goes with --machines. Under Slurm, the racks are those of its topology."
            ));
        }
        let ranks = ranks.unwrap_or_else(|| allocation.tasks(options));
        return Ok((allocation.founders(options, site, ranks, random)?, Order::default()));
    }
    let allocated = batch_allocation(options)?;
    if options.machines.is_none()
        && (options.spare_count() > 0 && allocated.is_none() || options.racks.is_some())
    {
        return Err(refusal!(
            "--spares and --racks go with --machines. In a hosts file, write `spare` and `rack=R`."
        ));
    }
    let (mut founders, order) = match listed_hosts(options)?.or(allocated) {
        Some(listed) => (on_hosts(&listed.hosts, site, address::port(random))?, listed.order()),
        None => {
            site.launcher = None;
            if options.machines.is_none() {
                warn_of_idle(options, true, true, "no hosts are named, so the job runs on this computer");
            }
            let machines = options.machines.unwrap_or(1);
            (on_loopback(machines, options.spare_count(), options.racks, random)?, Order::default())
        }
    };
    for founder in &mut founders {
        founder.slots = options.slots.or(founder.slots);
    }
    // As MPICH's `-ppn` does, `--slots` deals so many neighbours to each host.
    Ok((founders, if options.slots.is_some() { Order::default() } else { order }))
}

/// The allocation whose nodes are the job's machines, unless that is only this node.
pub fn spanning_allocation(options: &MachineOptions) -> Result<Option<Allocation>> {
    Ok(Allocation::of(options)?.filter(|allocation| !allocation.is_this_node()))
}

fn listed_hosts(options: &MachineOptions) -> Result<Option<Hosts>> {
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
pub fn batch_allocation(options: &MachineOptions) -> Result<Option<Hosts>> {
    if options.names_machines() || Allocation::find()?.is_some() {
        return Ok(None);
    }
    let Some((source, text)) = batch_hosts::read()? else { return Ok(None) };
    let (mut listed, spares) = (parse(&source, &text)?, options.spare_count() as usize);
    if spares >= listed.hosts.len() {
        return Err(refusal!(
            "--spares {spares} leaves no host of the allocation for the ranks. Ask for more hosts, or fewer spares."
        ));
    }
    listed.hosts.iter_mut().rev().take(spares).for_each(|host| host.spare = true);
    Ok(Some(listed))
}

fn parse(source: &str, text: &str) -> Result<Hosts> {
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

fn on_hosts(hosts: &[Host], site: &Site, default_port: u16) -> Result<Vec<Founder>> {
    let founder = |host: &Host| {
        let suffixed = network::suffixed(&host.host).filter(|_| site.interface.is_none());
        let known_as = suffixed.as_ref().unwrap_or(&host.host);
        let ip = address::resolve(known_as)
            .map_err(|cause| refusal!("cannot find the host {known_as}: {cause}. Check its name."))?;
        let port = host.port.unwrap_or(default_port);
        let shares_host = hosts.iter().filter(|other| other.host == host.host).count() > 1;
        let name = if shares_host { format!("{}:{port}", host.host) } else { host.host.clone() };
        let rack = host.rack.clone().unwrap_or_else(|| host.host.clone());
        Ok(Founder { name, address: SocketAddr::new(ip, port), rack, slots: host.slots, spare: host.spare })
    };
    let mut founders = hosts.iter().map(founder).collect::<Result<Vec<_>>>()?;
    network::move_onto_interface(site, &mut founders)?;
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
        let founders = on_hosts(
            &hosts::parse("127.0.0.1 port=7\n127.0.0.1\n127.0.0.2").unwrap().hosts,
            &Site::default(),
            9,
        )
        .unwrap();
        let names: Vec<_> = founders.iter().map(|founder| founder.name.as_str()).collect();
        assert_eq!(names, ["127.0.0.1:7", "127.0.0.1:9", "127.0.0.2"]);
        assert_eq!((&founders[0].rack, remote::host(&founders[0])), (&founders[1].rack, "127.0.0.1"));
    }
}
