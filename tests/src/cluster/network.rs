//! Cuts and resets, made by the firewall of the cluster's own network. A cut drops packets without a word.

use super::Cluster;
use crate::succeed;

/// Which of a machine's packets are lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    In,
    Out,
    Both,
}

impl Cluster {
    /// Cuts each machine off from all others, and from the console, until it is healed.
    pub fn isolate(&mut self, names: &[&str], way: Way) -> &mut Cluster {
        for &name in names {
            for (field, spared) in [("saddr", Way::In), ("daddr", Way::Out)] {
                if way != spared {
                    self.rules.push((name.into(), format!("ip {field} {} drop", self.machines[name].ip)));
                }
            }
        }
        self.apply_rules()
    }

    /// Cuts a machine off as most firewalls do, which is to say that its ports are unreachable.
    pub fn reject(&mut self, name: &str) -> &mut Cluster {
        for field in ["saddr", "daddr"] {
            self.rules.push((
                name.into(),
                format!("ip {field} {} meta l4proto != icmp reject", self.machines[name].ip),
            ));
        }
        self.apply_rules()
    }

    /// Cuts every link between the two sides, until the first machine of `left` is healed.
    pub fn cut_between(&mut self, left: &[&str], right: &[&str]) -> &mut Cluster {
        self.drop_between(left, right, "")
    }

    /// The same, for packets that also match `filter`, in the language of nftables.
    pub fn drop_between(&mut self, left: &[&str], right: &[&str], filter: &str) -> &mut Cluster {
        let [ones, others] = [left, right].map(|side| {
            side.iter().map(|&name| self.machines[name].ip.to_string()).collect::<Vec<_>>().join(", ")
        });
        for (from, to) in [(&ones, &others), (&others, &ones)] {
            self.rules
                .push((left[0].into(), format!("ip saddr {{ {from} }} ip daddr {{ {to} }} {filter} drop")));
        }
        self.apply_rules()
    }

    /// Cuts the console off from all signs of the job until it gives up, and gives its exit code.
    pub fn outlast_console(&mut self) -> Option<i32> {
        self.isolate_console().without_signs_of_life(|job| {
            job.wait("the console to give up", |job| job.has_ended().then_some(()))
        });
        self.heal("console").job.console.take().unwrap().wait().unwrap().code()
    }

    /// Until `console` is healed.
    pub fn isolate_console(&mut self) -> &mut Cluster {
        self.rules.push(("console".into(), "ip saddr 127.0.0.1 drop".into()));
        self.apply_rules()
    }

    /// The same, but each of its packets is answered by a reset.
    pub fn reject_console(&mut self) -> &mut Cluster {
        let rule = "ip saddr 127.0.0.1 tcp flags & rst == 0 reject with tcp reset";
        self.rules.push(("console".into(), rule.into()));
        self.apply_rules()
    }

    /// Attaches a console that takes itself to be part of a batch script.
    pub fn attach_under_slurm(&mut self) -> &mut Cluster {
        let workspace = &self.job.workspace;
        let mut attach = workspace.command("unshare");
        attach.arg("--mount").arg(workspace.build.join("bin/regrow")).args(["attach", "job"]);
        self.job.console = Some(self.job.workspace.spawn("console", attach.env("SLURM_JOB_ID", "1")));
        self
    }

    /// Runs `commands` among the mounts that such a console alone sees.
    pub fn shell_on_console(&self, commands: &str) {
        let console = self.job.console.as_ref().unwrap().id();
        let directory = self.job.workspace.directory.display();
        self.shell(&format!("nsenter --mount --target {console} env --chdir {directory} {commands}"));
    }

    /// The machine keeps its connections, and accepts others, but can open none.
    pub fn forbid_calls(&mut self, name: &str) -> &mut Cluster {
        let rule = format!("ip saddr {} tcp flags & (syn|ack) == syn drop", self.machines[name].ip);
        self.rules.push((name.into(), rule));
        self.apply_rules()
    }

    /// Answers every large TCP packet between two machines by a reset.
    pub fn reset_large_between(&mut self, one: &str, other: &str) -> &mut Cluster {
        let ends = format!("{{ {}, {} }}", self.machines[one].ip, self.machines[other].ip);
        let rule = "meta l4proto tcp meta length > 1400 reject with tcp reset";
        self.rules.push((one.into(), format!("ip saddr {ends} ip daddr {ends} {rule}")));
        self.apply_rules()
    }

    /// Answers one in `one_in` of all TCP packets with data by a reset, until `"resets"` is healed.
    pub fn reset_connections(&mut self, one_in: u32) -> &mut Cluster {
        // Small packets put most of the resets inside a frame.
        self.shell("ip link set lo mtu 1500 gso_max_segs 1");
        let rule = format!("meta length > 100 numgen random mod {one_in} == 0 counter reject with tcp reset");
        self.rules.push(("resets".into(), format!("meta l4proto tcp {rule}")));
        self.apply_rules()
    }

    /// Drops one in so many of the packets that lanes send as datagrams, on a network of Ethernet's packets. Daemons have lower ports.
    pub fn drop_datagrams_of_lanes(&mut self, one_in: u64) -> &mut Cluster {
        self.shell("ip link set lo mtu 1500 gso_max_segs 1");
        self.rules.push((
            "lanes".into(),
            format!("udp dport >= 32768 numgen random mod {one_in} == 0 counter drop"),
        ));
        self.apply_rules()
    }

    /// Waits until this many resets have been made since the firewall last changed.
    pub fn wait_for_resets(&mut self, count: u64) -> &mut Cluster {
        self.wait_for_packets("connections to be reset", count)
    }

    /// Waits until the rule that counts packets has had this many.
    pub fn wait_for_packets(&mut self, what: &str, count: u64) -> &mut Cluster {
        self.job.wait(what, |job| {
            let rules = succeed(job.workspace.command("nft").args(["list", "ruleset"]));
            let made = rules.split_whitespace().skip_while(|word| *word != "packets").nth(1);
            (made.expect("packets are counted").parse::<u64>().unwrap() >= count).then_some(())
        });
        self
    }

    pub fn heal(&mut self, name: &str) -> &mut Cluster {
        let healed = self.rules.extract_if(.., |(owner, _)| owner == name).count();
        if healed > 0 { self.apply_rules() } else { self }
    }

    pub fn heal_all(&mut self) -> &mut Cluster {
        self.rules.clear();
        self.apply_rules()
    }

    /// One transaction, so that all the rules take effect together.
    fn apply_rules(&mut self) -> &mut Cluster {
        let rules: String = self.rules.iter().map(|(_, rule)| format!("{rule}; ")).collect();
        let chain = format!("chain input {{ type filter hook input priority 0; {rules} }}");
        succeed(self.workspace.command("nft").arg(format!("flush ruleset; table ip faults {{ {chain}; }}")));
        self
    }
}
