//! Regrow's own lines. They go to stderr, because stdout belongs to the program.

pub mod bundles;
pub mod event_json;
pub mod imbalance;
pub mod lateness;
pub mod output;
pub mod story;
pub mod timeline;
pub mod tuning;
pub mod units;
pub mod verbs;
pub mod wait_graph;
pub mod way_on;

use std::fmt;
use std::io::{self, ErrorKind};
use std::sync::OnceLock;

/// The exit code for bad usage or configuration.
pub const REFUSED: i32 = 2;
/// Takes the place of a code of 0, if not all output has been printed.
pub const INCOMPLETE: i32 = 1;
/// The exit code of a job that Regrow gave up on.
pub const HALTED: i32 = 70;

/// Why nothing was started: what happened, what it means and what to do.
#[derive(Debug)]
pub struct Refusal(pub String);

pub type Result<T> = std::result::Result<T, Refusal>;

impl fmt::Display for Refusal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl From<regrow_job::Error> for Refusal {
    fn from(error: regrow_job::Error) -> Refusal {
        Refusal(error.to_string())
    }
}

macro_rules! refusal {
    ($($format:tt)*) => { $crate::words::Refusal(format!($($format)*)) };
}
pub(crate) use refusal;

pub fn line(text: impl fmt::Display) -> String {
    format!("regrow: {text}\n")
}

/// Unlike `eprintln!`, this writes the line in one piece and survives a closed stderr.
pub fn say(text: impl fmt::Display) {
    let _ = output::write_all(rustix::stdio::stderr(), line(text).as_bytes());
}

/// Why some of this command's answer has not been printed.
static UNPRINTED: OnceLock<io::Error> = OnceLock::new();

/// Prints the answer to a question. If that fails, [`exit`] says so.
pub fn answer(text: impl fmt::Display) {
    note_printing(output::write_all(rustix::stdio::stdout(), format!("{text}\n").as_bytes()));
}

/// A reader that has gone, such as `head`, is no error.
pub fn note_printing(outcome: io::Result<()>) {
    if let Some(cause) = outcome.err().filter(|cause| cause.kind() != ErrorKind::BrokenPipe) {
        let _ = UNPRINTED.set(cause);
    }
}

/// Ends the command with `code`, unless that would claim success for an answer that was not delivered.
pub fn exit(code: i32) -> ! {
    let unprinted = UNPRINTED.get().inspect(|cause| say(format_args!("cannot write to stdout: {cause}.")));
    std::process::exit(if code == 0 && unprinted.is_some() { INCOMPLETE } else { code })
}

/// "1 machine", or "3 machines".
pub fn count(number: usize, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

/// Ascending numbers as "0-3, 7".
pub fn spans(numbers: impl IntoIterator<Item = u32>) -> String {
    let numbers: Vec<u32> = numbers.into_iter().collect();
    let span = |run: &[u32]| match run {
        [first, .., last] => format!("{first}-{last}"),
        _ => run[0].to_string(),
    };
    numbers.chunk_by(|a, b| a + 1 == *b).map(span).collect::<Vec<_>>().join(", ")
}
