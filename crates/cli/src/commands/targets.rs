//! `regrow targets`: the job's machines, as a file that Prometheus can watch.

use crate::contact::survey::Survey;
use crate::launch::build::hand_over_other_format;
use crate::words::{Result, answer, say};
use regrow_job::{Error, JobDir};
use std::path::Path;

pub fn targets(path: &Path) -> Result<i32> {
    let listed = match JobDir::open(path) {
        Err(Error::Format { found: 2 | 3, metrics_port: None, .. }) => None,
        opened => {
            hand_over_other_format(path)?;
            list(&opened?)?
        }
    };
    if listed.is_none() {
        say(format_args!(
            "the job in {} serves no metrics. Start one with --metrics-port for that.",
            path.display()
        ));
    }
    // The output is usually redirected to a file that Prometheus watches, which must stay valid.
    answer(listed.as_deref().unwrap_or("[]"));
    Ok(0)
}

fn list(job: &JobDir) -> Result<Option<String>> {
    let survey = Survey::take(job)?;
    let targets = regrow_job::targets(&job.name(), job.description(), &survey.view.roster);
    // Whatever listens there now is not this job.
    Ok(targets.map(|targets| if survey.end.is_some() { "[]".into() } else { targets }))
}
