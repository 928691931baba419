//! What srun is asked to run on each node, as a command line.

use super::{Allocation, deputy};
use clap::Subcommand;
use regrow_control::Founder;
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
