//! Choosing the network that a job uses. Only a host knows its own interfaces, so each is asked for its address.

use super::installation::Installation;
use super::{daemons, remote};
use crate::args::MachineOptions;
use crate::words::{Result, answer, refusal};
use ipnet::IpNet;
use regrow_control::Founder;
use regrow_job::Site;
use std::env;
use std::io;
use std::net::IpAddr;
use std::process::{Child, Output, Stdio};

/// Added to a host's name, it gives the host's address on the network that the job should use.
pub const SUFFIX: &str = "REGROW_NODE_SUFFIX";
/// The first that is set counts.
const VARIABLES: [&str; 4] =
    ["REGROW_INTERFACE", "HYDRA_IFACE", "I_MPI_HYDRA_IFACE", "OMPI_MCA_btl_tcp_if_include"];
/// A login may print other lines too.
const ANSWER: &str = "regrow-address ";

/// The interface that `on` or a variable names, or else the one from `before`.
pub fn interface(on: &MachineOptions, before: Option<String>) -> Result<Option<String>> {
    let variable = || VARIABLES.iter().find_map(|name| env::var(name).ok().filter(|value| !value.is_empty()));
    let interface = on.interface.clone().or_else(variable).or(before).filter(|it| !it.is_empty());
    let is_name = |it: &str| {
        !it.is_empty() && !it.starts_with('-') && !it.contains(['/', ' ']) && it.parse::<IpAddr>().is_err()
    };
    let bad = interface
        .iter()
        .flat_map(|list| choices(list))
        .find(|it| !is_name(it) && it.parse::<IpNet>().is_err());
    match bad {
        Some(bad) => {
            Err(refusal!("`{bad}` is neither an interface, such as ib0, nor a subnet, such as 10.2.0.0/16."))
        }
        None => Ok(interface),
    }
}

fn choices(list: &str) -> impl Iterator<Item = &str> {
    list.split(',').map(str::trim)
}

/// The name that has the address of `host`, if the user has given a suffix for that.
pub fn suffixed(host: &str) -> Option<String> {
    let suffix = env::var(SUFFIX).ok()?;
    let is_whole = host.ends_with(&suffix) || host.parse::<IpAddr>().is_ok();
    Some(if is_whole { host.to_owned() } else { format!("{host}{suffix}") })
}

/// `regrow __address`: prints this host's address on `interface`. Under srun it is preceded by the node's name.
pub fn tell_address(interface: &str) -> Result<i32> {
    let all = if_addrs::get_if_addrs().map_err(|cause| refusal!("cannot list the interfaces: {cause}."))?;
    let usable = Vec::from_iter(all.iter().filter(|it| !it.is_link_local()));
    let address_on = |choice: &str| {
        let subnet = choice.parse::<IpNet>();
        let on_it = usable
            .iter()
            .filter(|it| subnet.as_ref().map_or(it.name == choice, |net| net.contains(&it.ip())));
        on_it.map(|it| it.ip()).min_by_key(IpAddr::is_ipv6)
    };
    let ip = choices(interface).find_map(address_on).ok_or_else(|| {
        let others = Vec::from_iter(usable.iter().map(|it| format!("{} ({})", it.name, it.ip())));
        refusal!("it has no address on {interface}, but only on {}", others.join(", "))
    })?;
    answer(format_args!("{ANSWER}{} {ip}", env::var("SLURMD_NODENAME").unwrap_or_default()));
    Ok(0)
}

/// What [`tell_address`] has printed, on any number of hosts.
pub fn answers(output: &Output) -> Vec<(String, IpAddr)> {
    let parse = |line: &str| {
        let (node, ip) = line.split_once(ANSWER)?.1.trim_end().split_once(' ')?;
        Some((node.to_owned(), ip.parse().ok()?))
    };
    String::from_utf8_lossy(&output.stdout).lines().filter_map(parse).collect()
}

pub fn last_words(output: &Output) -> String {
    let said = String::from_utf8_lossy(&output.stderr);
    let line = said.lines().rfind(|line| line.starts_with("regrow: ")).or(said.lines().last());
    line.map_or(output.status.to_string(), |line| {
        line.trim_start_matches("regrow: ").trim_end_matches(['.', '\r']).into()
    })
}

/// Gives each of `founders` its address on the site's interface, if it has chosen one.
pub fn move_onto_interface(site: &Site, founders: &mut [Founder]) -> Result<()> {
    let Some(interface) = &site.interface else { return Ok(()) };
    let regrow = Installation::find()?.executable;
    daemons::allow_descriptors(2 * founders.len() as u64 + daemons::OWN_DESCRIPTORS);
    let ask = |founder: &Founder| {
        let mut command =
            remote::command(site, founder, &regrow, &["__address".as_ref(), interface.as_ref()]);
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()
    };
    let questions = Vec::from_iter(founders.iter().map(ask));
    let outputs = Vec::from_iter(questions.into_iter().map(|it| it.and_then(Child::wait_with_output)));
    for (founder, output) in founders.iter_mut().zip(outputs) {
        let cannot_run = |cause: io::Error| format!("cannot run {}: {cause}", remote::name(site));
        let found =
            output.map_err(cannot_run).and_then(|it| answers(&it).pop().ok_or_else(|| last_words(&it)));
        let (_, ip) = found.map_err(|cause| {
            refusal!(
                "cannot learn the address of {} on {interface}: {cause}. Give --interface a network that every host is on.",
                remote::host(founder)
            )
        })?;
        // Hosts within one computer all have the whole of its loopback interface.
        if !(ip.is_loopback() && founder.address.ip().is_loopback()) {
            founder.address.set_ip(ip);
        }
    }
    Ok(())
}
