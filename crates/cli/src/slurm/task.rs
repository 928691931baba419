//! What srun runs on each node, and the command lines that ask for it.

use super::{Allocation, deputy};
use crate::args::NodeArgs;
use crate::node::{self, CANNOT_START};
use crate::report::{self, Result, refusal};
use clap::Subcommand;
use regrow_control::Founder;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Command;

#[derive(Debug, Subcommand)]
pub enum Task {
    Daemon {
        job: PathBuf,
        /// `NAME,ADDRESS,RACK` of each node that the job's description does not list
        newcomers: Vec<String>,
    },
    Deputy(deputy::Orders),
}

impl Task {
    pub fn perform(&self) -> Result<i32> {
        let node = std::env::var("SLURMD_NODENAME").map_err(|_| refusal!("only srun starts this."))?;
        match self {
            Task::Deputy(orders) => orders.stand_by(&node),
            // The launcher reads what srun collects. Only a daemon that cannot start says anything there.
            Task::Daemon { job, newcomers } => be_daemon(job, node, newcomers).inspect_err(|cause| {
                report::answer(report::line(cause).trim_end());
            }),
        }
    }
}

impl Allocation {
    /// The step that runs a daemon of `job` on each of `machines`.
    pub fn daemons(&self, regrow: &Path, job: &Path, machines: &[Founder], are_new: bool) -> Command {
        let mut srun = self.srun(&machines.iter().map(|machine| &*machine.name).collect::<Vec<_>>());
        srun.arg(regrow).args(["__slurm", "daemon"]).arg(job);
        if are_new {
            srun.args(machines.iter().map(|it| format!("{},{},{}", it.name, it.address, it.rack)));
        }
        srun
    }
}

fn be_daemon(job: &Path, name: String, newcomers: &[String]) -> Result<i32> {
    // Through srun, the log would end with the batch host, and writing to it might then block.
    let log = job.join("logs").join(format!("{name}.log"));
    let opened = File::options().create(true).append(true).open(&log);
    opened.and_then(|log| Ok(rustix::stdio::dup2_stderr(log)?)).map_err(|cause| {
        refusal!(
            "machine {name}{CANNOT_START}cannot write {}: {cause}. Put the job directory where every node can reach it.",
            log.display()
        )
    })?;
    let own =
        newcomers.iter().find_map(|entry| entry.strip_prefix(&name)?.strip_prefix(',')?.split_once(','));
    let (address, rack) = own.map(|(address, rack)| (address.to_owned(), rack.to_owned())).unzip();
    let args =
        NodeArgs { job: job.into(), name, address, via: None, rack, store: None, signals_on_stdin: true };
    // The job's code is the launcher's to give. Here srun would report it as an error, once for each node.
    node::node(&args).map(|_| 0)
}
