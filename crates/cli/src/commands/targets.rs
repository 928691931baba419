//! `regrow targets`: the job's machines, as a file that Prometheus can watch.

use crate::contact::survey::Survey;
use crate::words::{Result, answer, refusal};
use regrow_job::JobDir;
use std::path::Path;

pub fn targets(path: &Path) -> Result<i32> {
    let job = JobDir::open(path)?;
    let survey = Survey::take(&job)?;
    let targets =
        regrow_job::targets(&job.name(), job.description(), &survey.view.roster).ok_or_else(|| {
            refusal!(
                "the job in {} serves no metrics. Start one with --metrics-port for that.",
                path.display()
            )
        })?;
    // Whatever listens there now is not this job.
    answer(if survey.end.is_some() { "[]" } else { &targets });
    Ok(0)
}
