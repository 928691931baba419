//! `--rehearse`: restarts one rank early in the run, and says whether it could be replayed.

use crate::contact::orders::Liaison;
use crate::contact::survey::Survey;
use crate::words::{Result, refusal, say};
use regrow_control::{JobState, What};
use regrow_job::JobDir;
use regrow_protocol::roster::{Task, Victims};
use regrow_protocol::{IncarnationId, Rank};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

/// It usually does what the others do, and uses files besides.
const RANK: Rank = 0;
/// The first covers the start. By the second a large model has reached its time steps.
const MOMENTS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(180)];
/// A difference in what was replayed can halt the job just after the rank has caught up.
const SETTLED_AFTER: Duration = Duration::from_secs(1);

/// Call once the job is running. The thread ends with the console.
pub fn start(job: JobDir) {
    let began = Instant::now();
    thread::spawn(move || {
        for moment in MOMENTS {
            sleep(moment.saturating_sub(began.elapsed()));
            match rehearse(&job) {
                Ok(()) => say(format_args!(
                    "rehearsal passed: rank {RANK} was restarted, and repeated its work exactly"
                )),
                // The report of the end says more.
                Err(_) if Survey::take(&job).is_ok_and(|survey| survey.end.is_some()) => return,
                Err(refusal) => say(format_args!("no rehearsal: {refusal}")),
            }
        }
    });
}

fn rehearse(job: &JobDir) -> Result<()> {
    let (survey, victim) = await_work(job, RANK)?;
    let mut liaison = Liaison::new(job, &survey)?;
    let kill = Task::Kill { victims: Victims::Ranks([victim].into()), is_forced: false };
    liaison.order(kill)?.map_err(|reason| refusal!("{}.", reason.split(". ").next().unwrap_or_default()))?;
    let is_back = |what: &What| matches!(*what, What::RankCaughtUp { rank: RANK, incarnation } if incarnation > victim.incarnation);
    while !liaison.view.events.iter().any(|event| is_back(&event.what)) {
        liaison.follow(None)?;
    }
    let caught_up = Instant::now();
    while caught_up.elapsed() < SETTLED_AFTER {
        liaison.follow(None)?;
    }
    Ok(())
}

/// Waits until the rank has something to replay.
pub(super) fn await_work(job: &JobDir, rank: Rank) -> Result<(Survey, IncarnationId)> {
    let began = Instant::now();
    loop {
        let survey = Survey::take(job)?;
        survey.require_unended(job)?;
        let placement = survey.view.roster.placement(rank).filter(|_| survey.view.state == JobState::Running);
        if let Some(id) = placement.map(|it| IncarnationId { rank, incarnation: it.incarnation })
            && let Some(report) = survey.reports.get(&id)
            && (report.deliveries + report.payload_bytes > 0 || job.description().ranks == 1)
        {
            return match &report.rooted {
                Some(reason) => Err(refusal!("rank {rank} may not survive a failure, because it {reason}.")),
                None => Ok((survey, id)),
            };
        }
        // A survey asks every machine.
        sleep(Duration::from_millis(200) + began.elapsed() / 4);
    }
}
