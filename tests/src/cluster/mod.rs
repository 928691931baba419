//! A job on machines whose power, network and disks the test controls.
//!
//! The test starts each daemon, as a scheduler would. So no launcher tidies up after them, and each must
//! leave by itself when the job ends.

mod disks;
mod network;
mod power;

pub use disks::DiskCall;
pub use network::Way;

use crate::namespaces::Namespaces;
use crate::process::Process;
use crate::{Job, Outcome, Program, Status, assert_no_orphans, shared_library, staged_build, succeed};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::{IpAddr, Ipv4Addr};
use std::ops::{Deref, DerefMut};
use std::path::PathBuf;
use std::process::Child;

const LEADS: &str = "leads the consensus group";

pub struct Cluster {
    /// Dropped before the job, which kills what is left of them.
    machines: BTreeMap<String, Machine>,
    job: Job,
    /// The firewall's rules, each after the name of the machine or fault that it is there for.
    rules: Vec<(String, String)>,
    /// The locks that daemons' disk calls are waiting for.
    gates: Vec<(String, File)>,
    /// How many daemons have been started. It numbers their logs.
    boots: usize,
}

struct Machine {
    ip: IpAddr,
    rack: String,
    daemon: Option<Child>,
    log: String,
    paused: Vec<Process>,
}

impl Cluster {
    /// Starts every machine, and attaches a console.
    pub fn run(options: &str, program: &Program) -> Cluster {
        let mut cluster = Cluster::init(options, program);
        cluster.boot_all();
        cluster
    }

    /// Runs `orphans.c` until [`end_orphans`](Self::end_orphans), and waits until it is fully protected.
    pub fn run_orphans(options: &str) -> Cluster {
        let options = format!("{options} --checkpoint-every 500ms");
        let mut cluster = Cluster::run(&options, &Program::new("orphans.c", "0"));
        cluster.wait_for_checkpoints(1);
        cluster.wait_for_repair();
        cluster
    }

    /// `regrow run` starts the daemons, so the test can only fault the network.
    pub fn launch(options: &str, program: &Program) -> Cluster {
        let mut job = Job::new(&staged_build(), options);
        job.workspace.namespaces = Some(Namespaces::new());
        let mut run = job.describe("run --job job", options, program);
        job.console = Some(job.workspace.spawn("console", &mut run));
        Cluster { job, machines: BTreeMap::new(), rules: Vec::new(), gates: Vec::new(), boots: 0 }
    }

    /// No machine is on yet.
    pub fn init(options: &str, program: &Program) -> Cluster {
        let mut job = Job::new(&staged_build(), options);
        job.workspace.namespaces = Some(Namespaces::new());
        succeed(&mut job.describe("init job", options, program));
        let founders = job.look().expect("a job has a status before it starts").machines.into_iter();
        let machines = founders
            .map(|founder| (founder.name, Machine::new(founder.address.ip(), founder.rack.unwrap())))
            .collect();
        Cluster { job, machines, rules: Vec::new(), gates: Vec::new(), boots: 0 }
    }

    /// Starts the machines that have never been on, and attaches a console.
    pub fn boot_all(&mut self) -> &mut Cluster {
        let fresh = self.machines.iter().filter(|(_, machine)| machine.log.is_empty());
        for name in fresh.map(|(name, _)| name.clone()).collect::<Vec<_>>() {
            self.boot(&name);
        }
        self.attach();
        self
    }

    /// Starts a daemon. Under a new name, it is on a new machine in a rack of its own.
    pub fn boot(&mut self, name: &str) -> &mut Cluster {
        self.boot_after(name, "true")
    }

    /// The same, after shell commands whose mounts this machine alone sees.
    pub fn boot_after(&mut self, name: &str, commands: &str) -> &mut Cluster {
        self.heal(name);
        self.boots += 1;
        let unused = Ipv4Addr::from_bits(0x7fff_0000 + self.boots as u32).into();
        let machine = self.machines.entry(name.into()).or_insert_with(|| Machine::new(unused, name.into()));
        assert!(machine.daemon.is_none(), "{name} is on already");
        let workspace = &self.job.workspace;
        let (regrow, Machine { ip, rack, .. }) = (workspace.build.join("bin/regrow"), &machine);
        let script = format!("{commands} && exec \"$0\" node job --name {name} --address {ip} --rack {rack}");
        let mut command = workspace.command("unshare");
        command.args(["--mount", "sh", "-c", &script]).arg(regrow);
        command.env("LD_PRELOAD", shared_library("libraries/faulty_disk.c"));
        command.env("FAULTY_DISK", workspace.directory.join("disks").join(name));
        machine.log = format!("job/logs/{name}-{}", self.boots);
        fs::create_dir_all(workspace.directory.join("job/logs")).unwrap();
        machine.daemon = Some(workspace.spawn(&machine.log, &mut command));
        self
    }

    /// The machines that are on.
    pub fn names(&self) -> Vec<String> {
        let on = self.machines.iter().filter(|(_, machine)| machine.daemon.is_some());
        on.map(|(name, _)| name.clone()).collect()
    }

    /// What the machine's latest daemon has logged.
    pub fn log_of(&self, name: &str) -> String {
        self.workspace.read(&format!("{}.err", self.machines[name].log))
    }

    pub fn wait_for_leader(&mut self) -> &mut Cluster {
        let logs: Vec<_> = self.machines.values().map(|machine| format!("{}.err", machine.log)).collect();
        self.job.wait("a leader", |job| {
            logs.iter().find(|log| job.workspace.read(log).contains(LEADS)).map(drop)
        });
        self
    }

    /// The machine that was the last to say that it leads the consensus group.
    pub fn leader(&self) -> String {
        let said = |name: String| {
            let log = self.log_of(&name);
            Some((log.lines().rfind(|line| line.contains(LEADS))?.to_owned(), name))
        };
        // Lines start with their time.
        self.names().into_iter().filter_map(said).max().expect("a machine leads").1
    }

    /// Waits until every rank runs, every machine that is on is up, and k-1 may fail.
    pub fn wait_for_repair(&mut self) -> Status {
        let names = self.names();
        self.wait_until("the job to be repaired", |status| status.is_repaired(&names))
    }

    pub fn wait_until_lost(&mut self, name: &str) -> &mut Cluster {
        let is_lost = |status: &Status| status.machine(name).is_some_and(|machine| machine.state == "lost");
        self.wait_to_see(&format!("{name} to be lost"), is_lost);
        self
    }

    /// Lets `orphans.c` end once it is past all recoveries, and checks it as [`Job::finish`] does.
    pub fn end_orphans(mut self) -> Outcome {
        self.wait_for_recovery();
        self.wait_for_progress().tell("enough");
        let outcome = self.finish();
        assert_no_orphans(&outcome);
        outcome
    }

    pub fn finish(self) -> Outcome {
        self.conclude(Job::finish)
    }

    pub fn stop(self) -> Outcome {
        self.conclude(Job::stop)
    }

    pub fn stop_with_doubt(self, words: &str) -> Outcome {
        self.conclude(|job| job.stop_with_doubt(words))
    }

    pub fn finish_with(self, code: i32) -> Outcome {
        self.conclude(|job| job.finish_with(code))
    }

    /// Faults that are still in force stay so until the job has gone.
    fn conclude(self, finish: impl FnOnce(Job) -> Outcome) -> Outcome {
        let outcome = finish(self.job);
        for mut daemon in self.machines.into_values().filter_map(|mut machine| machine.daemon.take()) {
            daemon.wait().unwrap();
        }
        outcome
    }

    /// Notes that the ranks on these machines must be restarted.
    pub fn expect_to_lose(&mut self, names: &[&str]) -> &mut Cluster {
        let status = self.wait_to_see("a status", |_| true);
        let ranks = names.iter().flat_map(|name| status.ranks_on(name));
        self.job.victims.extend(ranks.map(|rank| (rank, status.ranks[rank].incarnation)));
        self
    }

    /// Notes that the ranks on these machines may be restarted.
    pub fn endanger(&mut self, names: &[&str]) -> &mut Cluster {
        let status = self.wait_to_see("a status", |_| true);
        self.may_restart(names.iter().flat_map(|name| status.ranks_on(name)))
    }

    pub fn may_restart(&mut self, ranks: impl IntoIterator<Item = usize>) -> &mut Cluster {
        self.job.endangered.extend(ranks);
        self
    }

    /// Runs shell commands in the job's directory, network and mounts.
    pub fn shell(&self, commands: &str) -> String {
        succeed(self.workspace.command("sh").args(["-c", commands]))
    }

    /// The same, among the mounts that one machine alone sees.
    pub fn shell_on(&self, name: &str, commands: &str) -> String {
        let daemon = self.daemon(name).unwrap_or_else(|| panic!("{name} has no daemon")).pid.to_string();
        let mut shell = self.workspace.command("nsenter");
        shell.args(["--mount", "--target", &daemon, "env", "--chdir"]).arg(&self.workspace.directory);
        succeed(shell.args(["sh", "-c", commands]))
    }

    /// Waits until the machine's daemon has logged `text` so many `times`, and insists that it lives.
    pub fn wait_for_log(&mut self, name: &str, text: &str, times: usize) -> &mut Cluster {
        let (log, daemon) = (format!("{}.err", self.machines[name].log), self.daemon(name));
        self.job.wait(&format!("{name} to log `{text}`"), |job| {
            let log = job.workspace.read(&log);
            assert!(daemon.is_some_and(Process::is_alive), "the daemon of {name} has exited:\n{log}");
            (log.matches(text).count() >= times).then_some(())
        });
        self
    }

    /// Gives the exit code of the machine's daemon.
    pub fn wait_for_exit(&mut self, name: &str) -> Option<i32> {
        let daemon = self.machines.get_mut(name).unwrap().daemon.as_mut().expect("it is on");
        let exit = self.job.wait("the daemon to exit", |_| daemon.try_wait().unwrap());
        self.machines.get_mut(name).unwrap().daemon = None;
        exit.code()
    }

    pub(crate) fn store_of(&self, name: &str) -> PathBuf {
        self.workspace.directory.join("store").join(name)
    }
}

impl Machine {
    fn new(ip: IpAddr, rack: String) -> Machine {
        Machine { ip, rack, daemon: None, log: String::new(), paused: Vec::new() }
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        if std::thread::panicking()
            && let Some(Ok(Some(exit))) = self.daemon.as_mut().map(Child::try_wait)
        {
            eprintln!("The daemon that logged to {}.err had ended by itself, with {exit}.", self.log);
        }
    }
}

impl Deref for Cluster {
    type Target = Job;

    fn deref(&self) -> &Job {
        &self.job
    }
}

impl DerefMut for Cluster {
    fn deref_mut(&mut self) -> &mut Job {
        &mut self.job
    }
}
