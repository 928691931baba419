//! `regrow events`: the job's history, oldest first. The text is condensed, and the JSON has every event.

use crate::args::Question;
use crate::contact::survey::Survey;
use crate::words::{Result, answer, say, story, units};
use regrow_control::{Event, What};
use regrow_job::JobDir;
use serde_json::{Value, json};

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
        answer(Value::from_iter(events.iter().map(flatten)));
    } else {
        story::condense(&events).iter().for_each(|(event, line)| {
            answer(format_args!("{}  {line}", units::date_and_exact_time(event.unix_ms)))
        });
    }
    Ok(0)
}

/// For programs, which should not have to know this machine's zone.
fn utc(event: &Event) -> String {
    format!("{:.3}", crate::words::units::local(event.unix_ms).timestamp())
}

/// One object, in which `kind` says which other fields there are.
fn flatten(event: &Event) -> Value {
    let (kind, mut object) = match json!(event.what) {
        Value::Object(tagged) => {
            tagged.into_iter().next().map(|(kind, fields)| (kind.into(), fields)).unwrap_or_default()
        }
        kind => (kind, json!({})),
    };
    object["number"] = event.number.into();
    object["unix_ms"] = event.unix_ms.into();
    object["time"] = utc(event).into();
    object["kind"] = kind;
    object["message"] = event.what.to_string().into();
    object
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_event_is_one_flat_object() {
        let flat = |what| flatten(&Event { number: 2, unix_ms: 1500, what });
        let lost = flat(What::MachineLost {
            machine: "m1".into(),
            rack: "r0".into(),
            reason: "silent".into(),
            silent_ms: 0,
        });
        assert_eq!(
            [&lost["kind"], &lost["machine"], &lost["time"]],
            ["machine_lost", "m1", "1970-01-01T00:00:01.500Z"]
        );
        assert_eq!(flat(What::WaitOver)["kind"], "wait_over");
    }
}
