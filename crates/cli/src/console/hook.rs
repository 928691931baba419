//! Runs the command of `--on-event` for each event, in order, on a thread of its own.
//!
//! The job directory has the number of the last event that was handed over, so the next console goes on from there, even in another leg.

use crate::words::{event_json, say};
use regrow_control::Event;
use regrow_job::{EventHook, JobDir};
use std::io::{self, Write};
use std::process::{Command, Stdio};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

/// A command that takes longer runs on, and holds up neither the next one nor the console's exit.
const LONGEST_WAIT: Duration = Duration::from_secs(10);
/// The same once the console has waited that long to exit. Commands then still start in order, and none is left out.
const HURRIED_WAIT: Duration = Duration::from_millis(100);

pub struct Hook {
    events: Sender<Event>,
    /// It gets a word for each command that is started, and is closed when the thread has had all events.
    done: Receiver<()>,
    queued: u64,
    /// When the console wants to have left, once it is leaving.
    deadline: Arc<OnceLock<Instant>>,
}

impl Hook {
    pub fn start(job: &JobDir) -> Option<Hook> {
        let (hook, job) = (job.description().on_event.clone()?, job.clone());
        let ((events, queue), (working, done)) = (mpsc::channel::<Event>(), mpsc::channel());
        let queued = job.last_hooked_event();
        let deadline = Arc::<OnceLock<Instant>>::default();
        let leaving_by = deadline.clone();
        thread::spawn(move || {
            for event in queue.iter().filter(|event| event.number > job.last_hooked_event()) {
                // At worst another console runs the command again.
                let _ = job.note_hooked_event(event.number);
                let ((running, ended), hook, job) = (mpsc::channel::<()>(), hook.clone(), job.clone());
                thread::spawn(move || {
                    if let Err(cause) = run(&hook, &job, &event) {
                        say(format_args!(
                            "the command of --on-event failed for event {}: {cause}",
                            event.number
                        ));
                    }
                    drop(running);
                });
                let _ = working.send(());
                let left = leaving_by.get().map(|at| at.saturating_duration_since(Instant::now()));
                let _ = ended.recv_timeout(left.unwrap_or(LONGEST_WAIT).max(HURRIED_WAIT));
            }
        });
        Some(Hook { events, done, queued, deadline })
    }

    pub fn follow(&mut self, events: &[Event]) {
        for event in &events[events.partition_point(|event| event.number <= self.queued)..] {
            self.queued = event.number;
            self.events.send(event.clone()).expect("the thread lasts as long as the queue");
        }
    }

    pub fn finish(self) {
        drop(self.events);
        self.deadline.get_or_init(|| Instant::now() + LONGEST_WAIT);
        // Only a job directory that hangs keeps the thread silent for longer.
        while self.done.recv_timeout(LONGEST_WAIT + 10 * HURRIED_WAIT).is_ok() {}
    }
}

fn run(hook: &EventHook, job: &JobDir, event: &Event) -> io::Result<()> {
    let redirects = regrow_undo::Undo::in_job(job.path()).redirects().map_err(io::Error::other)?;
    let mut shell = Command::new("/bin/sh");
    shell
        .args(["-c", &hook.command])
        .current_dir(redirects.of(&hook.cwd))
        .env("REGROW_JOB", std::path::absolute(job.path())?);
    let mut child = shell.stdin(Stdio::piped()).stdout(io::stderr()).spawn()?;
    // It need not read the event.
    let _ = child
        .stdin
        .take()
        .expect("it is piped")
        .write_all(format!("{}\n", event_json::flatten(event)).as_bytes());
    let status = child.wait()?;
    if status.success() { Ok(()) } else { Err(io::Error::other(status.to_string())) }
}
