//! `regrow stop`: has the job end with an archive, and waits for that.
//!
//! The wish is the consensus group's to keep, so the job stops even if this command is killed.

use crate::console;
use crate::contact::client::Client;
use crate::contact::survey::Survey;
use crate::words::{Result, refusal, say, way_on};
use regrow_control::{JobState, STOPPED, View, What};
use regrow_job::{ExitRecord, JobDir, Request};
use regrow_protocol::roster::{Proposal, Step};
use std::path::Path;
use std::time::{Duration, Instant};

/// The pause between two looks is this fraction of the wait so far, within these bounds.
const LOOKS: u32 = 10;
const PAUSE: [Duration; 2] = [Duration::from_millis(50), Duration::from_secs(5)];
/// Each repeats it to the consensus group for as long as it lives.
const MACHINES_ASKED: usize = 3;
/// How long no machine may answer. A job that has not started gets the same.
const SILENCE: Duration = Duration::from_secs(30);

pub fn stop(path: &Path) -> Result<i32> {
    let job = JobDir::open(path)?;
    let mut survey = Survey::take(&job)?;
    if survey.view.state == JobState::Stopped {
        if !survey.answered.is_empty() {
            await_exit_records(&job, &survey.view)?;
        }
        say(format_args!("the job had been stopped already. {}", way_on::after_failure(&job)));
        return Ok(STOPPED);
    } else if !job.description().protection {
        return Err(refusal!(
            "the job runs with --protection off, so it has no checkpoints to archive. Nothing was changed. SIGTERM to `regrow run` ends it."
        ));
    }
    let (mut client, began) = (Client::new(&job)?, Instant::now());
    let (mut refused, mut heard) = (None, began);
    while survey.view.state != JobState::Stopped {
        if let Some(end) = &survey.end {
            let report = way_on::after(end, false, &job);
            let ended =
                format!("the job has ended with code {}, so it cannot be stopped. {report}", end.code);
            return Err(refusal!("{}", ended.trim_end()));
        } else if !survey.answered.is_empty() {
            heard = Instant::now();
        } else if survey.view.state == JobState::Halted || heard.elapsed() > SILENCE {
            return Err(refusal!(
                "no machine of the job answers, so it cannot write an archive. {}",
                way_on::after_failure(&job)
            ));
        }
        let roster = &survey.view.roster;
        if !roster.ranks.is_empty() {
            let refused = *refused.get_or_insert(roster.archives.refused_stops);
            if roster.archives.refused_stops > refused {
                return Err(refusal!("{}.", refusal_in(&survey.view)));
            } else if !roster.archives.is_stopping {
                ask(&mut client, &survey, Step::Stop { refused });
            }
        }
        let next_look = Instant::now() + (began.elapsed() / LOOKS).clamp(PAUSE[0], PAUSE[1]);
        while let Some(left) = next_look.checked_duration_since(Instant::now()) {
            client.wait(left);
            client.receive(|_, _, _, _| {});
            client.mesh.drain_failures().for_each(drop);
        }
        survey = Survey::take_within(&job, SILENCE)?;
    }
    await_exit_records(&job, &survey.view)?;
    console::await_collector(&job);
    // The daemons left before they could. One archive too many does no harm.
    let _ = job.prune_archives(&survey.view.roster.archives.kept);
    say(format_args!("stopped. {}", way_on::after_failure(&job)));
    Ok(STOPPED)
}

/// A backup may be made as soon as this command returns. So the job directory must show the stop, and have the output
/// that the ranks' daemons leave before their exit records.
fn await_exit_records(job: &JobDir, view: &View) -> Result<()> {
    let began = Instant::now();
    while began.elapsed() < SILENCE {
        let survey = Survey::take_among_other_jobs(job)?;
        let mut hosts = view.roster.hosts.iter().filter_map(|id| view.roster.machines.get(id));
        if hosts.all(|it| survey.left.contains_key(&it.name) || survey.failed.contains_key(&it.address)) {
            break;
        }
        std::thread::sleep((began.elapsed() / LOOKS).clamp(PAUSE[0], PAUSE[1]));
    }
    if let Some(end) = view.roster.end.clone().filter(|_| job.committed_end().is_none())
        && let Err(cause) = job.write_exit_record(&ExitRecord::of_onlooker("stop", view, end, true))
    {
        say(format_args!(
            "warning: cannot note the stop in {}: {cause}. The job can be resumed, but a copy of it would be refused",
            job.path().display()
        ));
    }
    Ok(())
}

fn ask(client: &mut Client, survey: &Survey, step: Step) {
    let request = Request::Propose(Proposal::Archive(step));
    let machines = survey.view.roster.machines.iter().filter(|(id, _)| survey.answered.contains_key(id));
    for (&id, machine) in machines.take(MACHINES_ASKED) {
        client.mesh.send(id, machine.address, |frame| request.encode(frame));
    }
}

fn refusal_in(view: &View) -> String {
    let mut whats = view.events.iter().rev().map(|event| &event.what);
    let refusal = whats.find(|what| matches!(what, What::ArchiveGivenUp { refuses_stop: true, .. }));
    refusal.map_or_else(|| "the job cannot be archived, and goes on".to_owned(), What::to_string)
}
