//! Finds out whether a directory's file server answers, without waiting for one that does not.

use std::fs::File;
use std::path::Path;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

const TIMEOUT: Duration = Duration::from_secs(1);
/// How long an answer is taken to hold.
const FRESH: Duration = Duration::from_millis(200);

#[derive(Default)]
pub enum Probe {
    #[default]
    Untried,
    Answered(Instant),
    /// A thread is still waiting for the server, and no other is started until it returns.
    Overdue(Receiver<()>),
}

impl Probe {
    /// An error is an answer too.
    pub fn answers(&mut self, directory: &Path) -> bool {
        let (returned, patience) = match std::mem::take(self) {
            Probe::Answered(at) if at.elapsed() < FRESH => {
                *self = Probe::Answered(at);
                return true;
            }
            Probe::Overdue(returned) => (returned, Duration::ZERO),
            Probe::Untried | Probe::Answered(_) => {
                let (directory, (sender, returned)) = (directory.to_owned(), mpsc::channel());
                // Opening a directory is one of the few things that make NFS ask its server.
                let _ = thread::Builder::new().spawn(move || {
                    let _ = File::open(directory);
                    sender.send(())
                });
                (returned, TIMEOUT)
            }
        };
        let is_overdue = returned.recv_timeout(patience) == Err(RecvTimeoutError::Timeout);
        *self = if is_overdue { Probe::Overdue(returned) } else { Probe::Answered(Instant::now()) };
        !is_overdue
    }
}
