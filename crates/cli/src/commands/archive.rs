//! `regrow archive`: has a running job write an archive, and waits for it.

use crate::contact::orders::Liaison;
use crate::contact::survey::Survey;
use crate::words::{Result, refusal, say};
use regrow_control::What;
use regrow_job::JobDir;
use regrow_protocol::roster::{Proposal, Step};
use std::path::Path;
use std::time::{Duration, Instant};

/// An attempt may be given up for a passing reason, such as a failure or a command that a rank is running.
const ATTEMPTS: usize = 6;
/// The rest before the next attempt grows by this much each time.
const REST: Duration = Duration::from_secs(1);

pub fn archive(path: &Path) -> Result<i32> {
    let job = JobDir::open(path)?;
    let survey = Survey::take_patiently(&job)?;
    survey.require_running(&job)?;
    if !job.description().protection {
        return Err(refusal!("the job runs with --protection off, so it has no checkpoints to archive."));
    }
    // One that is under way may have been cut before this was asked.
    let earlier = survey.view.roster.archives.begun;
    let mut liaison = Liaison::new(&job, &survey)?;
    let mut last_busy = Instant::now();
    loop {
        let (roster, events) = (&liaison.view.roster, &liaison.view.events);
        if let Some(&archived) = roster.archives.kept.last().filter(|it| it.number > earlier) {
            say(What::Archived(archived));
            return Ok(0);
        }
        let is_ours = |what: &&What| matches!(what, What::ArchiveGivenUp { number, .. } if *number > earlier);
        let given_up = Vec::from_iter(events.iter().map(|event| &event.what).filter(is_ours));
        if let Some(last) = given_up.get(ATTEMPTS - 1) {
            return Err(refusal!("{last}. The job goes on."));
        }
        if !roster.may_begin_archive() {
            last_busy = Instant::now();
        }
        let is_due = roster.may_begin_archive() && last_busy.elapsed() >= REST * given_up.len() as u32;
        let begin = Proposal::Archive(Step::Begin { number: roster.archives.begun + 1 });
        liaison.follow(is_due.then_some(begin))?;
    }
}
