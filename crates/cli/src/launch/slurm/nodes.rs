//! From an allocation's nodes to a job's machines: which of them are alive, where, and in which rack.

use super::Allocation;
use super::commands::{self, Standing, field};
use crate::args::MachineOptions;
use crate::contact::address;
use crate::launch::installation::Installation;
use crate::launch::network::{self, SUFFIX};
use crate::launch::{build, machines};
use crate::words::{Result, count, refusal, say};
use regrow_control::Founder;
use regrow_job::Site;
use std::collections::{HashMap, HashSet};
use std::net::{IpAddr, SocketAddr};
use std::process::Stdio;

const ANSWER: &str = r#"echo "here $SLURMD_NODENAME $SLURM_TOPOLOGY_ADDR""#;

impl Allocation {
    /// The machines of a job of `ranks`. Nodes that it does not need are spares.
    pub fn founders(
        &self,
        options: &MachineOptions,
        site: &Site,
        ranks: u32,
        random: u64,
    ) -> Result<Vec<Founder>> {
        let spares = options.spare_count() as usize;
        if spares >= self.slots.len() {
            return Err(refusal!(
                "--spares {spares} leaves no node of Slurm job {} for the ranks. Ask for more nodes, or fewer spares.",
                self.name
            ));
        }
        let mut founders = self.machines(site, address::port(random), random, false)?;
        // Spares are there to stand in, also for nodes that failed before the start.
        let mut left = ranks;
        for (index, founder) in founders.iter_mut().enumerate() {
            founder.slots = options.slots.or(founder.slots);
            founder.spare = left == 0 || index >= self.slots.len() - spares;
            left -= if founder.spare { 0 } else { founder.slots.unwrap_or(0).min(left) };
        }
        let spares = founders.iter().filter(|founder| founder.spare).count();
        say(format_args!(
            "Slurm job {}: {} on {}, with {}, in {}",
            self.name,
            count(ranks as usize, "rank"),
            count(founders.len() - spares, "node"),
            count(spares, "spare"),
            count(founders.iter().map(|founder| &founder.rack).collect::<HashSet<_>>().len(), "rack"),
        ));
        if left > 0 {
            say(format_args!(
                "those nodes have room for only {}, so ranks will share CPUs and slow the whole job. Ask Slurm for more",
                count((ranks - left) as usize, "task")
            ));
        }
        Ok(founders)
    }

    /// The nodes that are alive, each with its slots. `on_loopback` if their job is known to be within one computer.
    pub fn machines(&self, site: &Site, port: u16, random: u64, on_loopback: bool) -> Result<Vec<Founder>> {
        let mut racks = self.call_the_roll()?;
        let chosen = site.interface.as_ref().map(|it| self.addresses_on(it, &mut racks)).transpose()?;
        // A site may hide this table. Names are addresses too, unless it says otherwise.
        let table = commands::ask("scontrol", &["--oneliner", "show", "nodes"]).unwrap_or_default();
        let entry = |(row, line)| Some((field(line, "NodeName")?, (row, field(line, "NodeAddr")?)));
        let table: HashMap<&str, (u32, &str)> = (0..).zip(table.lines()).filter_map(entry).collect();

        let mut machines = Vec::new();
        for (name, &slots) in commands::names(&self.nodes)?.into_iter().zip(&self.slots) {
            let Some(rack) = racks.get(&name).cloned() else { continue };
            let listed = || table.get(&*name).map_or(&*name, |&(_, host)| host).to_owned();
            let host = network::suffixed(&name).unwrap_or_else(listed);
            let ip = chosen.as_ref().map_or_else(|| address::resolve(&host), |all| Ok(all[&name])).map_err(|cause| {
                refusal!(
                    "cannot find {host}, the address of node {name}: {cause}. Set {SUFFIX} to what must follow a node's name to make its address."
                )
            })?;
            let address = SocketAddr::new(ip, port);
            machines.push(Founder { name, address, rack, slots: Some(slots), spare: false });
        }

        // Several slurmd on one computer have one address. Each gets its own, as with `--machines`.
        let is_shared = machines.len() > 1 && machines.iter().all(|it| it.address == machines[0].address);
        if (is_shared || on_loopback) && machines.iter().all(|it| address::is_local(it.address.ip())) {
            for (index, machine) in (0..).zip(&mut machines) {
                let row = table.get(&*machine.name).map_or(index, |&(row, _)| row);
                machine.address.set_ip(address::loopback(random, row));
            }
        }
        machines::check_addresses(&mut machines)?;
        Ok(machines)
    }

    /// Each node's address on `interface`. One that has none, as when its link is down, is taken out of `nodes`.
    fn addresses_on(
        &self,
        interface: &str,
        nodes: &mut HashMap<String, String>,
    ) -> Result<HashMap<String, IpAddr>> {
        let mut srun = self.srun(&Vec::from_iter(nodes.keys().map(String::as_str)));
        srun.args(build::words_to_run(&Installation::find()?.executable)).args(["__address", interface]);
        let output =
            srun.stdin(Stdio::null()).output().map_err(|cause| refusal!("cannot run srun: {cause}."))?;
        let addresses = HashMap::from_iter(network::answers(&output));
        let mut absent =
            Vec::from_iter(nodes.extract_if(|node, _| !addresses.contains_key(node)).map(|it| it.0));
        absent.sort();
        if absent.len() > nodes.len() {
            return Err(refusal!(
                "cannot learn the address of {} on {interface}: {}. Give --interface a network that every node is on.",
                count(absent.len(), "node"),
                network::last_words(&output)
            ));
        } else if !absent.is_empty() {
            say(format_args!(
                "going on without {}, for want of an address on {interface}",
                absent.join(", ")
            ));
        }
        Ok(addresses)
    }

    /// The rack of each node that can run a task.
    ///
    /// Slurm takes minutes to notice a dead node, and until then ends any step that is started on it,
    /// on all nodes and in spite of `--no-kill`. So a step of no value goes first.
    fn call_the_roll(&self) -> Result<HashMap<String, String>> {
        let nodes = Standing::of(&self.name)?.nodes;
        let mut srun = self.srun(&nodes.iter().map(String::as_str).collect::<Vec<_>>());
        let output = srun.args(["/bin/sh", "-c", ANSWER]).stdin(Stdio::null()).output().map_err(|cause| {
            refusal!("cannot run srun: {cause}. Put it on the PATH, or name the machines with --hosts.")
        })?;
        let racks: HashMap<_, _> =
            String::from_utf8_lossy(&output.stdout).lines().filter_map(answer).collect();
        if racks.is_empty() {
            // Slurm may have noticed meanwhile, and refuses a step that names a node which it has taken away.
            if Standing::of(&self.name)?.nodes.len() < nodes.len() {
                return self.call_the_roll();
            }
            return Err(refusal!(
                "srun can start nothing in Slurm job {}. See that `srun hostname` works there. It said:\n{}",
                self.name,
                String::from_utf8_lossy(&output.stderr).trim()
            ));
        }
        let absent: Vec<_> = nodes.into_iter().filter(|node| !racks.contains_key(node)).collect();
        if !absent.is_empty() {
            say(format_args!("going on without {}, where srun can start nothing", absent.join(", ")));
        }
        Ok(racks)
    }
}

/// A node's name and rack. The rack is its nearest switch or its block, and without those the node itself.
fn answer(line: &str) -> Option<(String, String)> {
    let (name, path) = line.strip_prefix("here ")?.split_once(' ')?;
    let above = path.strip_suffix(name).unwrap_or_default();
    let rack = above.rsplit('.').find(|part| !part.is_empty()).unwrap_or(name);
    Some((name.to_owned(), rack.to_owned()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_rack_is_the_nearest_switch() {
        let rack = |line| answer(line).unwrap().1;
        assert_eq!(rack("here n1 top.leaf3.n1"), "leaf3");
        assert_eq!(rack("here n1.lab top..leaf[3-4].n1.lab"), "leaf[3-4]");
        assert_eq!([rack("here n1 n1"), rack("here n1 ")], ["n1", "n1"]);
        assert_eq!(answer("Welcome to the cluster"), None);
    }
}
