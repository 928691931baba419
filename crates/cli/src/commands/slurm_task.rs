//! `regrow __slurm`: what srun runs on each node.

use super::node;
use super::node_restart::Restart;
use crate::args::NodeArgs;
use crate::launch::daemons::CANNOT_START;
use crate::launch::slurm::{Task, leave_srun};
use crate::words::{self, Result, refusal};
use regrow_nfs::OpenFresh;
use std::fs::File;
use std::path::Path;

pub fn perform(task: &Task) -> Result<i32> {
    let node = std::env::var("SLURMD_NODENAME").map_err(|_| refusal!("only srun starts this."))?;
    match task {
        Task::StandbyLauncher(orders) => orders.stand_by(&node),
        // The launcher reads what srun collects. Only a daemon that cannot start says anything there.
        Task::Daemon { job, newcomers } => be_daemon(job, node, newcomers).inspect_err(|cause| {
            words::answer(words::line(cause).trim_end());
        }),
    }
}

fn be_daemon(job: &Path, name: String, newcomers: &[String]) -> Result<i32> {
    // Through srun, the log would end with the batch host, and writing to it might then block.
    let log = job.join("logs").join(format!("{name}.log"));
    let opened = File::options().create(true).append(true).open_fresh(&log);
    let redirected = opened.and_then(|log| Ok(rustix::stdio::dup2_stderr(log)?));
    // A daemon that starts again has its log open already.
    redirected.or_else(|cause| Restart::inherited().served_leg().map(drop).ok_or(cause)).map_err(|cause| {
        refusal!(
            "machine {name}{CANNOT_START}cannot write {}: {cause}. Put the job directory where every node can reach it.",
            log.display()
        )
    })?;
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
    node::node(&args, leave_srun).map(|_| 0)
}
