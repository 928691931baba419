//! `regrow join`: lends the nodes of a Slurm allocation to a running job, as spares.
//!
//! An allocation cannot grow, so this is how a long job makes good the nodes that it has lost.

use super::drain::drain;
use crate::args::DrainArgs;
use crate::contact::survey::Survey;
use crate::launch::daemons::Daemons;
use crate::launch::slurm::Allocation;
use crate::signals::Signals;
use crate::words::{Result, count, refusal, say};
use regrow_job::JobDir;
use std::path::Path;
use std::time::Duration;

const LOOK_EVERY: Duration = Duration::from_millis(250);
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(5);
/// How long before the allocation's time limit its nodes are drained. A short one gives a quarter of its time.
const MARGIN: Duration = Duration::from_secs(10 * 60);

/// Returns when the job has ended, so that the allocation does too.
pub fn join(path: &Path) -> Result<i32> {
    let job = JobDir::open(path)?;
    let survey = Survey::take_patiently(&job)?;
    survey.require_unended(&job)?;
    let allocation = Allocation::find()?.ok_or_else(|| {
        refusal!(
            "`join` lends the nodes of a Slurm allocation, and this is not inside one. Try: sbatch --no-kill --nodes=2 --wrap 'regrow join {0}'. \
             Without Slurm, run `regrow node {0} --name NAME --address HOST` on each new machine.",
            path.display()
        )
    })?;
    survey.require_running(&job)?;

    let first = job.description().hosts[0].address;
    let mut machines = allocation.machines(
        &job.description().site,
        first.port(),
        job.description().id,
        first.ip().is_loopback(),
    )?;
    if first.ip().is_loopback() && machines.iter().any(|machine| !machine.address.ip().is_loopback()) {
        return Err(refusal!(
            "the job in {} is within one computer, so other nodes cannot reach it. Stop it, and resume it on several.",
            path.display()
        ));
    }
    let members = || survey.view.roster.machines.values().filter(|machine| !machine.lost);
    machines.retain(|machine| members().all(|member| member.name != machine.name));
    if machines.is_empty() {
        return Err(refusal!(
            "every node of Slurm job {} is in the job already. Ask for others, with --exclusive or --exclude.",
            allocation.name
        ));
    }
    if machines.len() > 1 {
        allocation.warn();
    }

    let signals = Signals::catch()?;
    let mut daemons = Daemons::join(&job, &allocation, &machines)?;
    say(format_args!(
        "Slurm job {} lends {}, until the job ends",
        allocation.name,
        count(machines.len(), "spare")
    ));
    let (names, path) = (Vec::from_iter(machines.into_iter().map(|it| it.name)), job.path().to_owned());
    std::thread::spawn(move || drain_before_the_limit(&allocation, &path, &names));
    while daemons.any_running() {
        if let Some(signal) = signals.take() {
            return Ok(128 + signal);
        }
        std::thread::sleep(LOOK_EVERY);
        let failure = daemons.reap().into_iter().next();
        daemons.absences().into_iter().for_each(say);
        // If srun failed later on, then so did a node, and the job has dealt with that.
        if let Some(failure) = failure.filter(|_| job.committed_end().is_none()) {
            return Err(failure);
        }
    }
    say("the daemons have left, and their nodes are free");
    Ok(0)
}

/// At the limit all of its nodes would fail at once, and those may be more than the job can lose.
fn drain_before_the_limit(allocation: &Allocation, job: &Path, names: &[String]) {
    let mut margin = None;
    loop {
        // An operator may change the limit, and Slurm may fail to answer.
        let Some(left) = allocation.time_left() else {
            std::thread::sleep(MARGIN / 4);
            continue;
        };
        let margin = *margin.get_or_insert(MARGIN.min(left / 4));
        if left <= margin {
            say(format_args!("Slurm job {} is near its time limit", allocation.name));
            // A rank may hold something for a while that keeps it from moving.
            while let Err(refusal) = drain_those_known(job, names) {
                say(refusal);
                std::thread::sleep(TRY_AGAIN_AFTER);
            }
            return;
        }
        std::thread::sleep((left - margin).min(MARGIN / 4));
    }
}

/// The job has never heard of a node whose daemon did not start, and forgets one that was lost long ago.
fn drain_those_known(path: &Path, names: &[String]) -> Result<i32> {
    let job = JobDir::open(path)?;
    let survey = Survey::take_patiently(&job)?;
    survey.require_running(&job)?;
    let is_known = |name: &&String| survey.view.roster.machines.values().any(|it| it.name == **name);
    let machines = Vec::from_iter(names.iter().filter(is_known).cloned());
    if machines.is_empty() {
        return Ok(0);
    }
    drain(&DrainArgs { job: path.into(), machines, racks: Vec::new(), force: true })
}
