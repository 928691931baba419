//! `regrow events`: the job's history, oldest first. The text is condensed, and the JSON has every event.

use crate::args::Question;
use crate::contact::survey::Survey;
use crate::words::{Result, answer, event_json, say, story, units};
use regrow_control::{Event, What};
use regrow_job::JobDir;
use serde_json::Value;

pub fn events(question: &Question) -> Result<i32> {
    let job = JobDir::open(&question.job)?;
    let survey = Survey::take(&job)?;
    let mut events = job.history(&survey.view.events);
    match survey.end {
        // Nobody decided this end, so it is in no history, and its time is only known to be by now.
        Some(end) if !events.last().is_some_and(|event| matches!(event.what, What::Ended(_))) => {
            events.push(Event {
                number: events.last().map_or(1, |last| last.number + 1),
                unix_ms: units::now_ms(),
                what: What::Ended(end),
            })
        }
        None if survey.answered.is_empty() && job.has_started() => {
            say(if events.is_empty() {
                "no machine answers, and none has left the job's history here"
            } else {
                "no machine answers, so this is only what a console wrote down"
            });
        }
        _ => {}
    }
    if let Some(first) = events.first().filter(|first| first.number > 1) {
        say(format_args!("the first {} events are no longer kept", first.number - 1));
    }
    if question.json {
        answer(Value::from_iter(events.iter().map(event_json::flatten)));
    } else {
        story::condense(&events).iter().for_each(|(event, line)| {
            answer(format_args!("{}  {line}", units::date_and_exact_time(event.unix_ms)))
        });
    }
    Ok(0)
}
