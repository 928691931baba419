//! Daemons that answer, and will not talk: they have another key, or are another version.
//!
//! To the rest of this command they look like machines that are gone, and that would be the wrong thing to say.

use crate::contact::survey::Survey;
use crate::words::{Result, say};
use regrow_job::JobDir;
use regrow_transport::{Channel, Error};
use std::thread;
use std::time::Duration;

const ASKED: usize = 3;
/// A daemon of the right job gets this many chances to answer.
const SURVEYS: usize = 3;
/// A daemon that is starting must not wait long for machines that are silent.
const PATIENCE: Duration = Duration::from_millis(250);

/// Completes a sentence that starts with the daemon.
pub fn explain(error: &Error) -> Option<String> {
    match error {
        Error::WrongKey | Error::AnotherJob => Some(
            "has a different key. Either this directory is not the one that the job was started from, or the job \
             is gone and another has its port. Use the job's own directory, or a fresh copy."
                .into(),
        ),
        Error::EncryptionDiffers => {
            Some("differs about encryption. Use the job's own directory, or a fresh copy.".into())
        }
        Error::Version { ours, theirs } => Some(format!(
            "is another version of Regrow (protocol {theirs}, where this one has {ours}). \
             Use the Regrow that started the job."
        )),
        _ => None,
    }
}

/// For commands that take no survey. Every daemon of a large job may do this at once, so it asks only a few.
///
/// While a job is still to start, another job on some of its addresses is no proof of a mistake. It gets a warning.
pub fn rule_out(job: &JobDir, may_be_starting: bool) -> Result<()> {
    let (addresses, credentials) = (job.addresses(), job.credentials());
    // The id is random.
    let first = credentials.me.0 as usize % addresses.len().max(1);
    let few = addresses.iter().cycle().skip(first).take(ASKED.min(addresses.len()));
    let is_suspicious = thread::scope(|scope| {
        let calls = Vec::from_iter(few.map(|&address| {
            scope.spawn(move || {
                regrow_transport::dial(address, &job.credentials(), Channel::Client, None, PATIENCE).err()
            })
        }));
        calls.into_iter().filter_map(|call| call.join().ok()?).any(|error| explain(&error).is_some())
    });
    let surveys = (0..SURVEYS).filter(|_| is_suspicious).map(|_| Survey::take(job).err());
    match surveys.collect::<Option<Vec<_>>>().and_then(|mut refusals| refusals.pop()) {
        Some(refusal) if !may_be_starting => return Err(refusal),
        Some(refusal) => say(format_args!("warning: {refusal} Going on, in case the job is only starting.")),
        None => {}
    }
    Ok(())
}
