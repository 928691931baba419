//! `--borrow-nodes`: asks Slurm for nodes as a job's spares are used up.
//!
//! Slurm takes a dead node out of an allocation for good, and an allocation cannot grow. So each further node, which may
//! well be a repaired one, comes in a job of its own that runs `regrow join`. Such a job can only fail as one machine.
//! The requests are known by their name in Slurm's queue, so a standby launcher goes on where the launcher has left off.

use super::Allocation;
use super::commands::{ask, field, options_like};
use super::task::daemons_step_name;
use crate::launch::daemons::log_of;
use crate::launch::installation::Installation;
use crate::launch::{build, spares};
use crate::words::{Result, refusal};
use regrow_job::JobDir;
use regrow_protocol::roster::Roster;
use std::collections::HashSet;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

/// While spares are lacking. A request may have been cancelled, or its node may have failed to join.
const LOOK_EVERY: Duration = Duration::from_secs(60);
/// So a cause that fails every request does not fill the queue.
const REQUESTS_FOR_A_LOSS: usize = 3;

/// Dropping it withdraws the requests that still wait.
pub struct Borrower {
    rosters: Option<Sender<Arc<Roster>>>,
    thread: Option<JoinHandle<()>>,
    /// The version of the latest roster, and how many of its machines were idle.
    told: (u64, Option<usize>),
}

struct Requests {
    job: JobDir,
    allocation: Allocation,
    made: usize,
}

impl Borrower {
    /// `None` unless the job has asked for this. It never waits for Slurm before it is dropped.
    pub fn start(
        job: &JobDir,
        allocation: &Allocation,
        tell: impl Fn(String) + Send + 'static,
    ) -> Option<Borrower> {
        let description = job.description();
        if !description.site.borrows_nodes || !description.protection || description.k == 1 {
            return None;
        }
        // A request may wait in the queue for hours, so it is made while some spares are left.
        let reserve = (spares::of(description) / 3).max(1);
        let mut requests = Requests { job: job.clone(), allocation: allocation.clone(), made: 0 };
        let (rosters, news) = mpsc::channel::<Arc<Roster>>();
        let work = move || {
            let mut roster = Arc::default();
            loop {
                match news.recv_timeout(LOOK_EVERY) {
                    Ok(later) => roster = news.try_iter().last().unwrap_or(later),
                    Err(RecvTimeoutError::Timeout) => {}
                    Err(RecvTimeoutError::Disconnected) => break,
                }
                match requests.make_up(reserve.saturating_sub(idle(&roster)), &roster) {
                    Ok(0) => {}
                    Ok(made) => {
                        tell(format!("the spares are running out, so Slurm has been asked for {made} more"))
                    }
                    Err(cause) => {
                        tell(format!("the spares are running out, and no more could be asked for. {cause}"))
                    }
                }
            }
            if requests.made > 0 || !roster.departed.is_empty() {
                let _ = ask("scancel", &["--state=PENDING", &requests.name(), &requests.user()]);
            }
        };
        let thread = thread::Builder::new().name("borrower".into()).spawn(work).ok();
        Some(Borrower { rosters: Some(rosters), thread, told: (0, None) })
    }

    pub fn follow(&mut self, roster: &Arc<Roster>) {
        if std::mem::replace(&mut self.told.0, roster.version) == roster.version || roster.end.is_some() {
            return;
        }
        let idle = idle(roster);
        if self.told.1.replace(idle) != Some(idle) {
            self.rosters.iter().for_each(|rosters| _ = rosters.send(roster.clone()));
        }
    }
}

impl Drop for Borrower {
    fn drop(&mut self) {
        self.rosters = None;
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

fn idle(roster: &Roster) -> usize {
    let busy = HashSet::<_>::from_iter(roster.ranks.distinct().map(|rank| rank.machine));
    let is_idle = |&id| !roster.is_lost(id) && !roster.is_draining(id) && !busy.contains(&id);
    roster.machines.keys().filter(|&id| is_idle(id)).count()
}

impl Requests {
    fn name(&self) -> String {
        format!("--name={}-spare", daemons_step_name(self.job.path()))
    }

    fn user(&self) -> String {
        format!("--user={}", rustix::process::getuid().as_raw())
    }

    /// Sees that so many nodes are on their way. Gives how many it has asked for.
    fn make_up(&mut self, lacking: usize, roster: &Roster) -> Result<usize> {
        let allowed = (REQUESTS_FOR_A_LOSS * (roster.departed.len() + 1)).saturating_sub(self.made);
        if lacking == 0 || allowed == 0 || roster.ranks.is_empty() {
            return Ok(0);
        }
        let states = "--states=PENDING,CONFIGURING,RUNNING";
        let queue = ask("squeue", &["--noheader", states, "--format=node=%N", &self.name(), &self.user()])?;
        let has_joined =
            |node: &str| roster.machines.values().any(|machine| machine.name == node && !machine.lost);
        let coming =
            queue.lines().filter_map(|line| field(line, "node")).filter(|node| !has_joined(node)).count();
        let wanted = lacking.saturating_sub(coming).min(allowed);
        self.made += wanted;
        (0..wanted).try_for_each(|_| self.submit()).map(|()| wanted)
    }

    fn submit(&self) -> Result<()> {
        let record = ask("scontrol", &["show", "job", &self.allocation.name])?;
        let (regrow, job) = (Installation::find()?.executable, self.job.path());
        let words = [build::words_to_run(&regrow), vec!["join".as_ref(), job.as_ref()]].concat();
        let words = Vec::from_iter(words.iter().map(|word| word.to_string_lossy()));
        let join = shlex::try_join(words.iter().map(|word| &**word)).map_err(|cause| refusal!("{cause}."))?;
        let log = log_of(job, "borrowed").to_string_lossy().replace('%', "%%");

        let mut args = options_like(&record);
        for (option, name) in
            [("constraint", "Features"), ("reservation", "Reservation"), ("exclude", "ExcNodeList")]
        {
            args.extend(
                field(&record, name).filter(|&it| it != "(null)").map(|it| format!("--{option}={it}")),
            );
        }
        // It lasts no longer than this allocation, and Slurm drops it if it has not started by the end of that.
        if let Some(left) = self.allocation.time_left().map(|left| left.as_secs().div_ceil(60) + 1) {
            args.extend([
                format!("--time={left}"),
                "--time-min=1".into(),
                format!("--deadline=now+{left}minutes"),
            ]);
        }
        args.extend(
            ["--nodes=1", "--exclusive", "--mem=0", "--no-requeue", "--open-mode=append"].map(String::from),
        );
        args.extend([
            self.name().replacen("name", "job-name", 1),
            format!("--output={log}"),
            format!("--error={log}"),
        ]);
        args.push(format!("--wrap=exec {join}"));
        ask("sbatch", &Vec::from_iter(args.iter().map(String::as_str))).map(drop)
    }
}
