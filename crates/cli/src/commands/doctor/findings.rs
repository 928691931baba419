//! What the doctor has found, and how that is printed: one line for all machines with the same trouble.

use crate::words::{count, story};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

/// For each topic, the gravest first.
const MOST_LINES: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Topic {
    Job,
    Program,
    Machines,
    System,
    Cpus,
    Memory,
    Store,
    Files,
    Limits,
    Clocks,
    Ports,
    Verbs,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Severity {
    /// The job would not start, or could not be relied on to finish with the right answer.
    Fatal,
    Warning,
    Note,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Finding {
    pub topic: Topic,
    pub severity: Severity,
    /// Says what to do, unless it is a note.
    pub text: String,
}

#[derive(Default)]
pub struct Findings {
    /// Each with its machine, if it is about one.
    all: Vec<(Finding, Option<String>)>,
    checked: BTreeSet<Topic>,
    /// The machine that the next finding is about.
    subject: Option<String>,
}

impl Findings {
    pub fn on(&mut self, machine: &str) -> &mut Findings {
        self.subject = Some(machine.to_owned());
        self
    }

    pub fn add(&mut self, finding: Finding) {
        self.checked.insert(finding.topic);
        self.all.push((finding, self.subject.take()));
    }

    pub fn fatal(&mut self, topic: Topic, text: impl Into<String>) {
        self.add(Finding { topic, severity: Severity::Fatal, text: text.into() });
    }

    pub fn warn(&mut self, topic: Topic, text: impl Into<String>) {
        self.add(Finding { topic, severity: Severity::Warning, text: text.into() });
    }

    pub fn note(&mut self, topic: Topic, text: impl Into<String>) {
        self.add(Finding { topic, severity: Severity::Note, text: text.into() });
    }

    /// Has `topic` shown as in order, unless something is found.
    pub fn pass(&mut self, topic: Topic) {
        self.checked.insert(topic);
    }

    pub fn has_fatal(&self) -> bool {
        self.all.iter().any(|(finding, _)| finding.severity == Severity::Fatal)
    }

    pub fn take(&mut self) -> impl Iterator<Item = Finding> {
        self.all.drain(..).map(|(finding, _)| finding)
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (mut fatal, mut warnings) = (0, 0);
        for &topic in &self.checked {
            // Machines differ in their figures, and the first one's stand for all. But those of ports are in names.
            let mut alike = BTreeMap::new();
            for (place, (finding, machine)) in self.all.iter().filter(|(it, _)| it.topic == topic).enumerate()
            {
                let is_figure = |c: char| c.is_ascii_digit() && machine.is_some() && topic != Topic::Ports;
                let key = (finding.severity, finding.text.replace(is_figure, ""));
                alike.entry(key).or_insert((place, finding, BTreeSet::new())).2.extend(machine.as_deref());
            }
            let mut lines = Vec::from_iter(alike.into_values());
            lines.sort_by_key(|&(place, finding, _)| (finding.severity, place));
            let topic = format!("{topic:?}").to_lowercase();
            if lines.is_empty() {
                writeln!(f, "ok       {topic}")?;
            }
            let untold = lines.len().saturating_sub(MOST_LINES);
            for (line, (_, Finding { severity, text, .. }, machines)) in lines.into_iter().enumerate() {
                let (word, tally) = match severity {
                    Severity::Fatal => ("FATAL", &mut fatal),
                    Severity::Warning => ("warning", &mut warnings),
                    Severity::Note => ("note", &mut 0),
                };
                *tally += 1;
                let place = if machines.is_empty() { String::new() } else { story::names(machines) + ": " };
                if line < MOST_LINES {
                    writeln!(f, "{word:9}{topic:10}{place}{text}")?;
                }
            }
            if untold > 0 {
                writeln!(f, "{:9}{topic:10}and {untold} more", "")?;
            }
        }
        let verdict = if fatal == 0 { "The job can be started" } else { "Do not start the job like this" };
        write!(f, "\n{verdict}: {fatal} fatal, {}.", count(warnings, "warning"))
    }
}
