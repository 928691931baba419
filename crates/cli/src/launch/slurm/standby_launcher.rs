//! Standing in for the batch script, after the node that ran it has failed.
//!
//! Under `--no-kill` Slurm may let such a job run on, and so does Regrow. But nobody would collect its
//! output, make up for its lost nodes, hear that its time is nearly up, or give its nodes back when it ends.
//! So a few nodes have a standby launcher each, and the first of those that Slurm still counts does all that.

use super::commands::{Standing, ask, field, options_like};
use super::no_kill::script;
use super::task::daemons_step_name;
use super::{Allocation, Borrower};
use crate::args::programs::continued_lines;
use crate::commands::run::has_default_directory;
use crate::contact::survey::Survey;
use crate::launch::build;
use crate::launch::daemons::Daemons;
use crate::launch::installation::Installation;
use crate::words::{self, Result, say};
use clap::Args;
use regrow_control::Founder;
use regrow_job::JobDir;
use regrow_nfs::OpenFresh;
use regrow_protocol::roster::End;
use std::fmt::Display;
use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// A job that loses a sixth of its nodes loses all of these, and the batch host, once in 8,000 times.
const STANDBY_LAUNCHERS: usize = 4;
/// How long before the time limit the job is stopped. Slurm does not show what `--signal` asked for.
const MARGIN: Duration = Duration::from_secs(15 * 60);
/// The code of `regrow stop` when it has done so.
const STOPPED: i32 = 75;
const STEP_NAME: &str = "regrow-standby";
/// With so little time left, the allocation is not kept for other work.
const LAST_MOMENT: Duration = Duration::from_secs(2 * 60);

#[derive(Clone, Debug, Args)]
pub struct Orders {
    job: PathBuf,
    allocation: String,
    /// The node that the launcher runs on
    launcher: String,
    /// The standby launchers, in the order in which they take over
    #[arg(required = true)]
    nodes: Vec<String>,
    /// The file that the launcher's own lines go to
    #[arg(long)]
    batch_log: Option<PathBuf>,
}

impl Allocation {
    /// The step that runs the standby launchers, if this process is on a node that they could outlive.
    pub fn standby_launchers(&self, regrow: &Path, job: &Path, machines: &[Founder]) -> Option<Command> {
        let this_node = self.this_node.as_deref()?;
        let others: Vec<&str> =
            machines.iter().map(|it| &*it.name).filter(|&name| name != this_node).collect();
        // Nodes that are far apart in the list are in different racks.
        let count = others.len().min(STANDBY_LAUNCHERS);
        let nodes: Vec<&str> =
            (1..=count).rev().map(|part| others[part * others.len() / count - 1]).collect();
        if nodes.is_empty() {
            return None;
        }
        let mut srun = self.lasting_srun(STEP_NAME, &nodes);
        srun.args(build::words_to_run(regrow))
            .args(["__slurm", "standby-launcher"])
            .arg(job)
            .args([&self.name, this_node])
            .args(nodes);
        if let Some(log) = regrow_nfs::read_link("/proc/self/fd/2").ok().filter(|path| path.is_file()) {
            srun.arg("--batch-log").arg(log);
        }
        Some(srun)
    }
}

impl Orders {
    /// Lasts until the launcher dismisses it, or the allocation ends.
    pub fn stand_by(&self, me: &str) -> Result<i32> {
        // That is how the launcher dismisses it. Death by the signal would show as a failed step.
        let _ = signal_hook::flag::register_conditional_shutdown(libc::SIGINT, 0, Arc::new(true.into()));
        // Slurm sends them to every step, and they are the daemons' to pass on.
        let _unheeded = regrow_node::SignalRelay::catch(Duration::ZERO);
        let (job, regrow, period) = (JobDir::open(&self.job)?, Installation::find()?.executable, period());
        let (mut console, mut has_taken_over) = (None::<Child>, false);
        let (allocation, mut returned, mut borrower, began) =
            (Allocation::of_task(&self.allocation), Daemons::default(), None, Instant::now());
        loop {
            std::thread::sleep(period);
            // Slurm's controller may be away for a while.
            let Ok(Standing { batch_host, nodes, time_left }) = Standing::of(&self.allocation) else {
                continue;
            };
            let first = self.nodes.iter().find(|node| nodes.contains(node));
            // With no batch script, Slurm names the host that asked for the allocation.
            let is_needless = nodes.contains(&batch_host) || nodes.contains(&self.launcher);
            if is_needless || first.is_none_or(|first| first != me) {
                continue;
            }
            if !std::mem::replace(&mut has_taken_over, true) {
                super::watch_for_reboots(&self.job);
                let orders = self.clone();
                borrower = Borrower::start(&job, &allocation, move |text| orders.tell(text));
                if self.can_resume()
                    && let Err(cause) = self.submit_requeuer(&batch_host)
                {
                    self.tell(format_args!(
                        "if {batch_host} comes back, Slurm may end the job for good. {cause}"
                    ));
                }
                self.tell(format_args!(
                    "{batch_host} has failed, and the batch script with it. The job goes on, and {me} looks after it. \
                     All of its output, from the start, is in {}",
                    self.output().display()
                ));
            }
            // A rank may hold something for a while that no archive can bring back, so a refusal is not the last word.
            if time_left.is_some_and(|left| left < MARGIN) && job.committed_end().is_none() {
                borrower = None;
                self.stop_and_requeue(&regrow);
            } else if let Some(survey) =
                Survey::take(&job).ok().filter(|it| it.end.is_none() && it.view.has_quorum)
            {
                returned.reap();
                returned.bring_back(&job, Some(&allocation), &survey.view.roster, began.elapsed());
                borrower.iter_mut().for_each(|it| it.follow(&survey.view.roster));
            }
            if console.as_mut().is_some_and(|console| matches!(console.try_wait(), Ok(None))) {
                continue;
            }
            // A console may leave on a guess, for which no job should be cancelled.
            match console.as_ref().and_then(|_| job.committed_end().or_else(|| halt_of_most(&job, &nodes))) {
                Some(end) => {
                    borrower = None;
                    // The script that the requeue brings back bounds how often this happens.
                    if end.halted && job.newest_archive().is_some() && self.can_resume() {
                        self.requeue(
                            "the job has halted, and goes back into the queue to go on from its archive",
                        );
                    } else {
                        self.give_nodes_back(end.code);
                    }
                }
                None => console = self.attach(&regrow).inspect_err(|cause| say(cause)).ok(),
            }
        }
    }

    fn output(&self) -> PathBuf {
        self.job.join("logs").join("console.log")
    }

    fn attach(&self, regrow: &Path) -> io::Result<Child> {
        let output = File::create(self.output())?;
        let mut attach = build::command_to_run(regrow);
        attach
            .arg("attach")
            .arg(&self.job)
            .stdin(Stdio::null())
            .stdout(output.try_clone()?)
            .stderr(output)
            .spawn()
    }

    fn stop_and_requeue(&self, regrow: &Path) {
        self.tell("the time limit is near, so the job is being stopped");
        match build::command_to_run(regrow).arg("stop").arg(&self.job).stdin(Stdio::null()).output() {
            Ok(stop) if stop.status.code() == Some(STOPPED) => {}
            Ok(stop) => {
                return self
                    .tell(String::from_utf8_lossy(&stop.stderr).trim().trim_start_matches("regrow: "));
            }
            Err(cause) => return self.tell(format_args!("cannot run `regrow stop`: {cause}")),
        }
        if self.can_resume() {
            self.requeue("the job has stopped, and goes back into the queue");
        }
    }

    fn requeue(&self, why: &str) {
        self.await_other_work();
        self.tell(why);
        if let Err(cause) = ask("scontrol", &["requeue", &self.allocation]) {
            self.tell(cause);
        }
    }

    /// Any other script would begin again, and write over the job's files.
    fn can_resume(&self) -> bool {
        // A script that has left the directory's name to chance would not find it, and no job would be in the way of its new one.
        let has_known_name = |job: JobDir| job.leg() > 0 || !has_default_directory(&job);
        JobDir::open(&self.job).is_ok_and(has_known_name)
            && script(&self.allocation).is_some_and(|script| runs_resume(&script))
    }

    /// If the batch host wakes, Slurm kills the script there, and then the whole allocation as failed. Only another job outlives that.
    fn submit_requeuer(&self, batch_host: &str) -> Result<()> {
        let (name, record) = (&self.allocation, ask("scontrol", &["show", "job", &self.allocation])?);
        let value = |name| field(&record, name).filter(|&value| value != "(null)");
        // After a requeue the job has a script again, whose failure stands.
        let restarts = value("Restarts").unwrap_or("0");
        let is_failed = format!("grep -cE ' (JobState=(FAILED|NODE_FAIL)|Restarts={restarts}) '");
        // That node still takes the job for running, and would refuse it. Slurm would then drain the node and hold the job.
        let excluded = Vec::from_iter(value("ExcNodeList").into_iter().chain([batch_host])).join(",");
        let mut args = vec![
            format!("--dependency=afternotok:{name}"),
            format!("--exclude={excluded}"),
            format!(
                "--wrap=[ $(scontrol show job {name} | {is_failed}) = 2 ] || exit 0; scontrol requeuehold {name}; \
                 scontrol update JobId={name} ExcNodeList='{excluded}'; scontrol release {name}"
            ),
        ];
        args.extend(options_like(&record));
        let small = "--job-name=regrow-requeue --kill-on-invalid-dep=yes --nodes=1 --ntasks=1 --time=5 \
                     --output=/dev/null --error=/dev/null";
        ask("sbatch", &Vec::from_iter(small.split(' ').chain(args.iter().map(String::as_str)))).map(drop)
    }

    /// The script may have started other jobs beside this one, which would end with the allocation.
    fn await_other_work(&self) {
        // This job's own steps never end if a node has crashed under them.
        let own = daemons_step_name(&self.job);
        let idle = ["batch", "extern", "interactive", "regrow", STEP_NAME, &own];
        // With `enable_stepmgr` the batch host kept the list of steps, so there may be none to be had.
        let record = ask("scontrol", &["show", "job", &self.allocation]).unwrap_or_default();
        let is_list_lost = field(&record, "StepMgrEnabled") == Some("Yes");
        let is_alone = || {
            let steps = ask("squeue", &["--noheader", "--steps", "--jobs", &self.allocation, "--format=%j"]);
            steps.map_or(is_list_lost, |names| {
                names.lines().all(|it| idle.contains(&it.trim()) || it.starts_with("CLUSTER:"))
            })
        };
        let is_too_late = || {
            Standing::of(&self.allocation).is_ok_and(|it| it.time_left.is_some_and(|left| left < LAST_MOMENT))
        };
        let period = period();
        while !is_alone() && !is_too_late() {
            std::thread::sleep(period);
        }
    }

    fn give_nodes_back(&self, code: i32) {
        self.await_other_work();
        self.tell(format_args!(
            "the job has ended with code {code}. The rest of the batch script cannot run, so Slurm job {} is cancelled to free its nodes",
            self.allocation
        ));
        if let Err(cause) = ask("scancel", &[&self.allocation]) {
            self.tell(cause);
        }
    }

    /// Stderr leads nowhere.
    fn tell(&self, text: impl Display) {
        let path = self.batch_log.clone().unwrap_or_else(|| self.job.join("logs").join("deputy.log"));
        let log = File::options().create(true).append(true).open_fresh(path);
        let _ = log.and_then(|mut log| log.write_all(words::line(text).as_bytes()));
    }
}

/// Without a quorum no end is committed, and each daemon gives up by itself. A few that do may only have been cut off.
fn halt_of_most(job: &JobDir, nodes: &[String]) -> Option<End> {
    let survey = Survey::take(job).ok()?;
    let left = nodes.iter().filter(|&node| survey.left.contains_key(node)).count();
    survey.end.filter(|_| survey.answered.is_empty() && 2 * left > nodes.len())
}

/// A fifth of the time that Slurm takes to notice a dead node: a minute, by default.
fn period() -> Duration {
    let configuration = ask("scontrol", &["show", "config"]).unwrap_or_default();
    let setting = configuration.lines().find_map(|line| line.strip_prefix("SlurmdTimeout"));
    let seconds = setting.and_then(|text| text.split_whitespace().find_map(|word| word.parse::<u64>().ok()));
    Duration::from_secs(
        seconds.filter(|&seconds| seconds > 0).map_or(60, |seconds| (seconds / 5).clamp(1, 60)),
    )
}

/// Whether the script has `regrow resume` other than in a comment, or in what it prints.
fn runs_resume(script: &str) -> bool {
    continued_lines(script).iter().filter_map(|line| shlex::split(line)).any(|words| {
        let line = words.join(" ");
        line.match_indices("regrow resume").any(|(at, _)| {
            let is_start = |word: &&str| ["&&", "||", "|"].contains(word) || word.ends_with(';');
            !line[..at].rsplit(' ').take_while(|it| !is_start(it)).any(|it| ["echo", "printf"].contains(&it))
        })
    })
}

#[cfg(test)]
mod tests {
    use super::runs_resume;

    #[test]
    fn a_script_that_only_mentions_a_resume_cannot_resume() {
        for script in [
            "# regrow resume job",
            "mpiexec ./a # or regrow resume job",
            "a || echo 'try: regrow resume job'",
        ] {
            assert!(!runs_resume(script), "{script}");
        }
        for script in ["0) regrow resume \"$job\" & ;;", "echo again; /opt/bin/regrow \\\n resume job"] {
            assert!(runs_resume(script), "{script}");
        }
    }
}
