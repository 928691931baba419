//! Events as programs get them.

use regrow_control::Event;
use serde_json::{Value, json};

/// For programs, which should not have to know this machine's zone.
fn utc(event: &Event) -> String {
    format!("{:.3}", crate::words::units::local(event.unix_ms).timestamp())
}

/// One object, in which `kind` says which other fields there are.
pub fn flatten(event: &Event) -> Value {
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
    use regrow_control::What;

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
