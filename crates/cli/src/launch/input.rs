//! The launcher's stdin. It is stored with the job, so that rank 0 can read it on any machine, and again.

use crate::words::{Result, refusal, say};
use bytesize::ByteSize;
use regrow_job::{InputCheck, JobDir, RENEW_EVERY, StoredInput};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::FileType;
use rustix::io::Errno;
use std::io::{IsTerminal, stdin};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

const MOST: usize = 256 << 20;

/// Schedulers and test runners hand down pipes that they never write to or close. So the job starts after this long.
const PATIENCE: Duration = Duration::from_millis(200);

pub enum Input {
    Whole(Vec<u8>),
    /// A terminal, or a pipe on which nothing has come yet.
    Late,
    /// That of a resume, in the place of one that never came. It may hold the rest of a script, so it is left alone until it is wanted.
    Substitute,
}

/// All of a file, or of a pipe that is not silent.
pub fn read() -> Result<Input> {
    match rustix::fs::fstat(stdin()).map(|status| FileType::from_raw_mode(status.st_mode)) {
        Ok(_) if stdin().is_terminal() => Ok(Input::Late),
        Ok(FileType::Fifo | FileType::Socket) if !is_ready(PATIENCE) => Ok(Input::Late),
        Ok(FileType::RegularFile | FileType::Fifo | FileType::Socket) => read_to_end(|| (), || true)
            .map(Input::Whole)
            .map_err(|cause| refusal!("cannot store stdin, because {cause}.")),
        Ok(_) | Err(Errno::BADF) => Ok(Input::Whole(Vec::new())),
        Err(cause) => Err(refusal!("cannot read stdin: {cause}.")),
    }
}

/// For a resume, before any daemon starts. If the job's stdin has never come, this command's takes its place.
pub fn substitute(job: &JobDir) -> Result<Option<Receiver>> {
    let Ok(StoredInput::Coming { .. } | StoredInput::Lost(_)) = job.read_input() else { return Ok(None) };
    Input::Substitute.keep(job).map(|()| Input::Substitute.receive_rest(job))
}

fn is_ready(within: Duration) -> bool {
    poll(&mut [PollFd::new(&stdin(), PollFlags::IN)], within.try_into().ok().as_ref()) == Ok(1)
}

/// A job in the background would be stopped for reading its terminal.
fn may_read_terminal() -> bool {
    rustix::termios::tcgetpgrp(stdin()).map_or(true, |group| group == rustix::process::getpgrp())
}

/// Calls `renew` now and then. The error follows "because".
fn read_to_end(
    mut renew: impl FnMut(),
    mut may_read: impl FnMut() -> bool,
) -> std::result::Result<Vec<u8>, String> {
    let (mut input, mut piece, mut renewed) = (Vec::new(), vec![0; 1 << 16], Instant::now());
    while input.len() <= MOST {
        if renewed.elapsed() >= RENEW_EVERY {
            renew();
            renewed = Instant::now();
        }
        // The answer may change during the wait.
        match (may_read() && is_ready(RENEW_EVERY) && may_read())
            .then(|| rustix::io::read(stdin(), &mut piece[..]))
        {
            Some(Ok(0)) => return Ok(input),
            Some(Ok(len)) => input.extend(&piece[..len]),
            None | Some(Err(Errno::INTR | Errno::AGAIN)) => {}
            Some(Err(cause)) => return Err(format!("it cannot be read: {cause}")),
        }
    }
    Err(format!(
        "it is longer than {}, which is too much to store with the job. Have the program open the file itself",
        ByteSize(MOST as u64)
    ))
}

impl Input {
    pub fn check(&self) -> InputCheck {
        match self {
            Input::Whole(bytes) => InputCheck::of(bytes),
            Input::Late | Input::Substitute => InputCheck::Late,
        }
    }

    /// Call before any daemon starts.
    pub fn keep(&self, job: &JobDir) -> Result<()> {
        match self {
            Input::Whole(bytes) => job.keep_input(Some(bytes))?,
            Input::Late | Input::Substitute => job.keep_input(None)?,
        }
        Ok(())
    }

    /// For a command that cannot stay.
    pub fn give_up_rest(self, job: &JobDir) -> Result<()> {
        if let Input::Late = self {
            if !stdin().is_terminal() {
                say("nothing came on stdin, so rank 0 cannot read it. Give it a file instead, or /dev/null");
            }
            job.end_input(Err("nothing had come when `regrow init` ended"))?;
        }
        Ok(())
    }

    /// Stores a late stdin when it has come, for as long as the result lives.
    pub fn receive_rest(self, job: &JobDir) -> Option<Receiver> {
        let is_substitute = match self {
            Input::Whole(_) => return None,
            Input::Late => false,
            Input::Substitute => true,
        };
        let (receiver, job) = (Receiver(Arc::new(Mutex::new(Some(job.clone())))), job.clone());
        let shared = Receiver(receiver.0.clone());
        std::thread::spawn(move || {
            // What is typed may be meant for a pager, or for the shell afterwards.
            let is_terminal = stdin().is_terminal();
            let mut is_wanted = !is_terminal && !is_substitute;
            let may_read = || {
                if !is_wanted && job.is_input_wanted() {
                    is_wanted = true;
                    if is_terminal && job.description().protection {
                        say("rank 0 may read its stdin. It gets what you type when you end that with Ctrl-D");
                    }
                }
                let may_read = is_wanted && (!is_terminal || may_read_terminal());
                if !may_read {
                    std::thread::sleep(PATIENCE);
                }
                may_read
            };
            let read = read_to_end(|| _ = job.renew_input(), may_read)
                // A terminal that has been hung up reads as if it had ended, and is then no terminal.
                .and_then(|bytes| {
                    if is_substitute && !is_terminal && bytes.is_empty() {
                        // A scheduler gives every command an empty one.
                        Err("it had not come before the job was resumed, and the resume was given none"
                            .into())
                    } else if is_terminal == stdin().is_terminal() {
                        Ok(bytes)
                    } else {
                        Err("its terminal was hung up".into())
                    }
                });
            shared
                .end(read.as_deref().map_err(String::as_str))
                .inspect(|cause| say(format_args!("rank 0 cannot read its stdin, because {cause}")));
        });
        Some(receiver)
    }
}

/// Holds the job until the end of its stdin has been written down.
pub struct Receiver(Arc<Mutex<Option<JobDir>>>);

impl Receiver {
    /// Gives the reason why there is no stdin. If even that cannot be written, a reader gives up by itself.
    fn end(&self, input: std::result::Result<&[u8], &str>) -> Option<String> {
        let mut job = self.0.lock().ok()?;
        let job = job.take()?;
        let stored = input.map_err(String::from).and_then(|bytes| {
            job.end_input(Ok(bytes)).map_err(|cause| format!("it cannot be stored: {cause}"))
        });
        stored.err().inspect(|cause| _ = job.end_input(Err(cause)))
    }
}

impl Drop for Receiver {
    fn drop(&mut self) {
        self.end(Err("it had not all come when the command that started the job ended"));
    }
}
