//! What srun is asked to run on each node, as a command line.

use super::{Allocation, standby_launcher};
use crate::launch::build;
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
    StandbyLauncher(standby_launcher::Orders),
}

/// It tells the steps of one job from those of others in its allocation.
pub(super) fn daemons_step_name(job: &Path) -> String {
    format!("regrow-{:08x}", crc32fast::hash(job.as_os_str().as_encoded_bytes()))
}

impl Allocation {
    /// An srun that passes SIGINT on to its tasks, and kills them at SIGTERM.
    ///
    /// Each task first closes its stdout and stderr, so that srun hangs up on its node. When a node is back from a crash, Slurm has
    /// srun test a connection that it still has to that node, and end the whole step in spite of `--no-kill`. See journal/slurm.md.
    pub(super) fn lasting_srun(&self, step_name: &str, nodes: &[&str]) -> Command {
        let mut srun = self.srun(nodes);
        srun.arg(format!("--job-name={step_name}"));
        // Slurm keeps a task's stderr open for its own messages, so that must not lead to srun. Only a name with the task's
        // number in it is opened on the node, and one in the job directory would fail the step for one node that lacks that.
        let stderr = format!("/dev/shm/regrow-{:016x}", crate::random::new_id().unwrap_or_default());
        srun.args(["--disable-status", &format!("--error={stderr}-%t")]);
        srun.args(["/bin/sh", "-c", r#"exec >/dev/null 2>&1; rm -f "$0-$SLURM_PROCID"; exec "$@""#, &stderr]);
        srun
    }

    /// The step that runs a daemon of `job` on each of `machines`.
    pub fn daemons(&self, regrow: &Path, job: &Path, machines: &[Founder], are_new: bool) -> Command {
        let mut srun = self.lasting_srun(
            &daemons_step_name(job),
            &machines.iter().map(|machine| &*machine.name).collect::<Vec<_>>(),
        );
        srun.args(build::words_to_run(regrow)).args(["__slurm", "daemon"]).arg(job);
        if are_new {
            srun.args(machines.iter().map(|it| format!("{},{},{}", it.name, it.address, it.rack)));
        }
        srun
    }
}
