//! `regrow __slurm`: what srun runs on each node.

use super::node;
use super::node_restart::Restart;
use crate::args::NodeArgs;
use crate::launch::daemons::log_of;
use crate::launch::slurm::{NO_LOG, Task};
use crate::words::{Result, refusal};
use regrow_nfs::OpenFresh;
use std::fs::File;
use std::path::Path;

pub fn perform(task: &Task) -> Result<i32> {
    let node = std::env::var("SLURMD_NODENAME").map_err(|_| refusal!("only srun starts this."))?;
    match task {
        Task::StandbyLauncher(orders) => orders.stand_by(&node),
        Task::Daemon { job, newcomers } => be_daemon(job, node, newcomers),
    }
}

fn be_daemon(job: &Path, name: String, newcomers: &[String]) -> Result<i32> {
    // Through srun, the log would end with the batch host, and writing to it might then block.
    let opened = File::options().create(true).append(true).open_fresh(log_of(job, &name));
    let redirected = opened.and_then(|log| Ok(rustix::stdio::dup2_stderr(log)?));
    // A daemon that starts again has its log open already.
    if redirected.is_err() && Restart::inherited().served_leg().is_none() {
        return Ok(NO_LOG);
    }
    let own =
        newcomers.iter().find_map(|entry| entry.strip_prefix(&name)?.strip_prefix(',')?.split_once(','));
    let (address, rack) = own.map(|(address, rack)| (address.to_owned(), rack.to_owned())).unzip();
    let args = NodeArgs {
        job: job.into(),
        name,
        address,
        via: None,
        rack,
        store: None,
        signals_on_stdin: false,
        launched: newcomers.is_empty(),
    };
    // The job's code is the launcher's to give. Here srun would report it as an error, once for each node.
    node::node(&args).map(|_| 0)
}
