//! `regrow doctor`: looks for what would stop a job, or leave it unprotected, before it is started.
//!
//! ```text
//!  doctor --Plan--> an examiner on each machine: limits, libraries, disks, a trial; it listens on the daemon's port
//!         --Call-->   it reads its clock, calls its peers, and looks for their marks in its store
//!         --end of stdin-->   it removes its mark, and exits
//! ```
//!
//! Examiners are started as daemons would be, so they get the same limits and mounts. The program is never run.

mod binary;
mod dialogue;
mod disks;
mod examiner;
mod findings;
mod limits;
mod platforms;
mod ports;
mod sizing;
mod trial;
mod verbs;
mod visits;

pub use examiner::examine;
pub use trial::rank as trial_rank;

use crate::args::DoctorArgs;
use crate::commands::run;
use crate::launch::slurm::Allocation;
use crate::launch::{binding, checks, describe, spares};
use crate::random;
use crate::words::{Result, answer, count};
use dialogue::{Plan, Request};
use disks::Mark;
use findings::{Findings, Topic};
use regrow_job::Description;
use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;
use visits::Visits;

/// The exit code if anything is fatal.
const UNFIT: i32 = 1;
/// A rank's clocks follow the calendar of the machine that it is on.
const MOST_SKEW: Duration = Duration::from_secs(5);

pub fn doctor(args: &DoctorArgs) -> Result<i32> {
    let (options, id) = (&args.run.options, random::new_id()?);
    let programs = options.programs()?;
    let path = args.run.job.clone().unwrap_or_else(|| run::default_directory(&programs, id));
    let (path, mut findings) = (describe::absolute(&path)?, Findings::default());
    match describe::describe(options, &programs, id, &path) {
        Ok(job) => check(job, &path, args, &mut findings)?,
        Err(refusal) => findings.fatal(Topic::Job, format!("{refusal} Nothing else was checked.")),
    }
    answer(&findings);
    Ok(if findings.has_fatal() { UNFIT } else { 0 })
}

fn check(job: Description, path: &Path, args: &DoctorArgs, findings: &mut Findings) -> Result<()> {
    let on = &args.run.options.on;
    check_layout(&job, findings);
    if job.protection && job.k > 1 {
        let outlook = spares::Outlook::of(&job, &[], Allocation::of(on)?.as_ref());
        match outlook.warning() {
            Some(text) => findings.warn(Topic::Job, text),
            None => findings.note(Topic::Job, outlook.to_string()),
        }
    }
    if let Err(refusal) = checks::new_job(&job) {
        findings.fatal(Topic::Job, refusal.to_string());
    }
    match binding::check(&job, on) {
        Ok(warning) => warning.into_iter().for_each(|text| findings.warn(Topic::Job, format!("{text}."))),
        Err(refusal) => findings.fatal(Topic::Job, refusal.to_string()),
    }
    if let Some(warning) = Allocation::of(on)?.and_then(|allocation| allocation.warning()) {
        findings.warn(Topic::Job, warning);
    }
    let static_size = job.distinct_programs().map(|it| binary::check(&job, it, findings)).max().unwrap_or(0);
    let state = sizing::State {
        bytes: args.rank_memory.unwrap_or(static_size),
        is_known: args.rank_memory.is_some(),
    };

    let job_mark = disks::mark_job_directory(&job, path, state, findings);
    let leave = |cwd| Mark::leave(cwd, job.id, "cwd", "").ok();
    let cwd_marks = Vec::from_iter(job.working_directories().into_iter().filter_map(leave));
    let plan = Plan {
        job: job.clone(),
        job_mark: job_mark.as_ref().map(|it| it.path().into()),
        cwd_marks: cwd_marks.iter().map(|it| it.path().into()).collect(),
    };

    let mut visits = Visits::start(&job, on)?;
    visits.ask(&Request::Plan(Box::new(plan)), findings)?;
    let listening = visits.listening();
    visits.ask(&Request::Call { listening: listening.clone() }, findings)?;
    ports::call_as_console(&job, &listening, findings);
    let machines = visits.end();

    if !machines.is_empty() {
        platforms::compare(&job, &machines, findings);
        sizing::check(&job, state, &machines, findings);
        [Topic::Limits, Topic::Clocks, Topic::Ports].into_iter().for_each(|topic| findings.pass(topic));
        job.protection.then(|| findings.pass(Topic::System));
    }
    for machine in machines.iter().filter(|machine| machine.skew > MOST_SKEW / 2) {
        let text = format!(
            "its calendar is {} s or more from this machine's. All must agree within {} s, or the clocks of a \
             rank that moves will jump or stand still by that much. Have NTP set the clocks.",
            machine.skew.as_secs(),
            MOST_SKEW.as_secs()
        );
        if machine.skew > MOST_SKEW {
            findings.on(&machine.name).fatal(Topic::Clocks, text);
        } else {
            findings.on(&machine.name).warn(Topic::Clocks, text);
        }
    }
    Ok(())
}

fn check_layout(job: &Description, findings: &mut Findings) {
    let (machines, k) = (job.hosts.len(), job.k as usize);
    let racks = job.hosts.iter().map(|host| &host.rack).collect::<BTreeSet<_>>().len();
    let spares = spares::of(job);
    findings.note(
        Topic::Job,
        format!(
            "{} on {}, with {}, in {}; k = {k}",
            count(job.ranks as usize, "rank"),
            count(machines - spares, "machine"),
            count(spares, "spare"),
            count(racks, "rack")
        ),
    );
    if !job.protection {
        return findings
            .warn(Topic::Job, "protection is off, so any failure ends the job. Leave out --protection off.");
    } else if k == 1 {
        let text =
            "with k = 1 the job survives a crashed rank, but not the loss of its machine. Use five machines.";
        return findings.warn(Topic::Job, text);
    }
    if spares == 0 {
        let text = "there is no spare, so a lost machine's ranks will be packed onto others, and slow the whole job. \
                    Add some with --spares, or with `spare` in the hosts file.";
        findings.warn(Topic::Job, text);
    }
    if racks < 3 {
        findings.warn(Topic::Job, "the loss of a rack would halt the job. Spread it over three or more.");
    }
    if let Some(text) = crate::launch::describe::rack_too_large(job) {
        findings.warn(Topic::Job, text);
    }
    if job.archive_every.is_none() {
        findings.note(Topic::Job, "without --archive-every, a halt or a power cut costs the whole run");
    }
}
