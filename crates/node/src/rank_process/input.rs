//! Rank 0's stdin: a pipe, which a thread fills from the stored copy.
//!
//! All of that is checked and held in memory first, so later damage to the file cannot reach the rank.

#![expect(clippy::disallowed_methods, reason = "all of this is done by threads that may wait")]

use super::input_readers::is_awaited;
use crate::blocking::{self, Blocking, Job};
use regrow_job::{JobDir, StoredInput};
use regrow_shm::{Board, Want};
use regrow_undo::outage::{may_pass, outlast};
use rustix::event::{PollFd, PollFlags, poll};
use std::fs::File;
use std::io::{self, PipeWriter, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::{Arc, Mutex, OnceLock, Weak};
use std::time::{Duration, Instant};

const NAP: Duration = Duration::from_millis(50);
/// How often the job directory is asked for a late stdin that nobody wants, and the readers of a lost one are looked for.
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A launcher that has not been heard of for this long is taken to have gone.
const SILENCE: Duration = Duration::from_secs(300);

/// The thread ends when this is dropped.
#[derive(Default)]
pub struct Input {
    /// The rank opens the pipe through this.
    reader: OnceLock<File>,
    warning: Mutex<Option<String>>,
}

impl Input {
    /// `None` if it is empty. Every job has the file, so that no error can pass for an empty stdin.
    pub fn open(
        self: &Arc<Self>,
        job: &Job,
        board: &Board<File>,
        blocking: &Blocking,
    ) -> io::Result<Option<&File>> {
        let directory = job.directory(blocking).clone();
        let stored = outlast(|| directory.read_input()).map_err(|error| {
            io::Error::other(format!("{}, its stdin: {error}", directory.input().display()))
        })?;
        if matches!(&stored, StoredInput::Whole(bytes) if bytes.is_empty()) {
            return Ok(None);
        }
        let (reader, pipe) = io::pipe()?;
        let reader = self.reader.get_or_init(|| OwnedFd::from(reader).into());
        rustix::io::ioctl_fionbio(&pipe, true)?;
        board.set_input(reader.as_fd())?;
        let mut feeder =
            Feeder { input: Arc::downgrade(self), board: Board(board.0.try_clone()?), pipe, fed: 0 };
        match &stored {
            // A program may look just once for whether it has any input.
            StoredInput::Whole(bytes) if feeder.write(bytes) => return Ok(Some(reader)),
            StoredInput::Whole(_) => {}
            _ => board.set_late_input(true),
        }
        if !job.description().protection {
            board.want_input(Want::Inherited);
        }
        blocking::spawn("stdin", move |_| feeder.run(&directory, stored))?;
        Ok(Some(reader))
    }

    /// It continues a sentence that starts with the rank's name.
    pub fn take_warning(&self) -> Option<String> {
        self.warning.lock().expect("nothing panics with it").take()
    }
}

struct Feeder {
    input: Weak<Input>,
    board: Board<File>,
    pipe: PipeWriter,
    fed: usize,
}

impl Feeder {
    fn run(&mut self, job: &JobDir, stored: StoredInput) {
        match self.receive(job, stored) {
            Some(Ok(bytes)) => {
                self.board.set_late_input(false);
                while self.is_needed() && !self.write(&bytes) {
                    let _ = poll(
                        &mut [PollFd::new(&self.pipe, PollFlags::OUT)],
                        LOOK_EVERY.try_into().ok().as_ref(),
                    );
                }
            }
            Some(Err(cause)) => self.hold(&cause, job.description().protection),
            None => {}
        }
    }

    fn is_needed(&self) -> bool {
        self.input.strong_count() > 0
    }

    fn is_wanted(&self) -> bool {
        [Want::Inherited, Want::Polled, Want::Awaited]
            .into_iter()
            .any(|want| self.board.is_input_wanted(want))
    }

    /// Writes what fits, and says whether that was the last.
    fn write(&mut self, bytes: &[u8]) -> bool {
        self.board.set_input_fed(None);
        self.fed += self.pipe.write(&bytes[self.fed..]).unwrap_or(0);
        self.board.set_input_fed(Some(self.fed as u64));
        self.fed == bytes.len()
    }

    /// Waits for a stdin that is late. The error follows "because".
    fn receive(&self, job: &JobDir, mut stored: StoredInput) -> Option<Result<Vec<u8>, String>> {
        let (mut heard, mut looked, mut has_asked) = ((None, Instant::now()), Instant::now(), false);
        while self.is_needed() {
            match stored {
                StoredInput::Whole(bytes) => return Some(Ok(bytes)),
                StoredInput::Lost(cause) => return Some(Err(cause)),
                StoredInput::Coming { renewed } if heard.0 != Some(renewed) => {
                    heard = (Some(renewed), Instant::now())
                }
                _ if heard.1.elapsed() > SILENCE => {
                    let cause = "the command that started the job has not stored it, and has been silent for five minutes";
                    return Some(Err(cause.into()));
                }
                _ => {}
            }
            std::thread::sleep(NAP);
            if self.is_wanted() || looked.elapsed() >= LOOK_EVERY {
                (looked, has_asked) =
                    (Instant::now(), has_asked || self.is_wanted() && job.want_input().is_ok());
                stored = match job.read_input() {
                    // The directory may be away from its path for a while.
                    Err(error) if may_pass(&error) || job.require_own().is_err() => stored,
                    read => read.unwrap_or_else(|error| StoredInput::Lost(error.to_string())),
                };
            }
        }
        None
    }

    /// To close the pipe would say that this was all. A job that never reads it can do without.
    fn hold(&self, cause: &str, is_protected: bool) {
        let mut has_warned = false;
        while let Some(input) = self.input.upgrade() {
            if self.board.is_input_wanted(Want::Awaited) || self.is_wanted() && is_awaited(&self.pipe) {
                self.board.complain(&format!("it reads its stdin, which is lost because {cause}"));
                self.board.kill_first_process();
            } else if !has_warned && (!is_protected || self.board.is_input_wanted(Want::Polled)) {
                let text = format!(
                    "will never get its stdin, because {cause}. If the program waits for that, end the job, and give it a file"
                );
                (has_warned, *input.warning.lock().expect("nothing panics with it")) = (true, Some(text));
            }
            drop(input);
            std::thread::sleep(LOOK_EVERY);
        }
    }
}
