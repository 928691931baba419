//! `regrow report`: the job's history as one HTML file, which needs no network and has no script.

mod chart;
mod page;

use crate::commands::status;
use crate::contact::survey::Survey;
use crate::rights::Destination;
use crate::words::{Result, answer, refusal, units};
use page::Page;
use regrow_job::JobDir;
use std::path::Path;

pub fn report(path: &Path, output: Option<&Path>) -> Result<i32> {
    let output = output.map_or_else(|| path.join("report.html"), Path::to_owned);
    if output == Path::new("-") {
        answer(html_of(path)?);
        return Ok(0);
    }
    let unwritable = |cause| {
        refusal!("cannot write the report to {}: {cause}. Name another file with --output.", output.display())
    };
    let destination = Destination::choose(&output).map_err(unwritable)?;
    destination.write(&html_of(path)?).map_err(unwritable)?;
    answer(output.display());
    Ok(0)
}

fn html_of(path: &Path) -> Result<String> {
    let job = JobDir::open(path)?;
    let survey = Survey::take(&job)?;
    let description = job.description();
    let page = Page {
        name: &job.name(),
        program: &Vec::from_iter(description.distinct_programs().map(|it| it.path.to_string_lossy()))
            .join(" : "),
        ranks: description.ranks,
        k: description.k,
        state: survey.view.state,
        timeline: &survey.timeline(&job.history(&survey.view.events)),
        waits: survey
            .answered
            .values()
            .chain(survey.left.values().filter(|_| survey.answered.is_empty()))
            .map(|costs| costs.waits)
            .sum(),
        lateness: &status::lateness_of(&status::ranks(&survey)),
        written_ms: units::now_ms(),
    };
    Ok(page.html())
}
