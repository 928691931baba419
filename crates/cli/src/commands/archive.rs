//! `regrow archive`: has a running job write an archive, and waits for it.

use crate::contact::orders::Liaison;
use crate::contact::survey::Survey;
use crate::words::{Result, refusal, say};
use regrow_control::What;
use regrow_job::JobDir;
use regrow_protocol::roster::{Proposal, Step};
use std::path::Path;

/// An attempt may be given up for a passing reason, such as a failure or a command that a rank is running.
const ATTEMPTS: usize = 3;

pub fn archive(path: &Path) -> Result<i32> {
    let job = JobDir::open(path)?;
    let survey = Survey::take(&job)?;
    survey.require_running(&job)?;
    if !job.description().protection {
        return Err(refusal!("the job runs with --protection off, so it has no checkpoints to archive."));
    }
    // One that is under way may have been cut before this was asked.
    let earlier = survey.view.roster.archives.begun;
    let mut liaison = Liaison::new(&job, &survey)?;
    loop {
        let (roster, events) = (&liaison.view.roster, &liaison.view.events);
        if let Some(&archived) = roster.archives.kept.last().filter(|it| it.number > earlier) {
            say(What::Archived(archived));
            return Ok(0);
        }
        let is_ours = |what: &&What| matches!(what, What::ArchiveGivenUp { number, .. } if *number > earlier);
        if let Some(last) = events.iter().map(|event| &event.what).filter(is_ours).nth(ATTEMPTS - 1) {
            return Err(refusal!("{last}. The job goes on."));
        }
        let begin = Proposal::Archive(Step::Begin { number: roster.archives.begun + 1 });
        liaison.follow(roster.may_begin_archive().then_some(begin))?;
    }
}
