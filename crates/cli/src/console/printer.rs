//! The thread that follows the journal and prints it.
//!
//! The journal is the only queue between the job and the terminal. A slow reader of stdout
//! therefore costs no memory, and holds up neither the job nor the console's watch over it.

use super::journal::Reader;
use super::lines::Lines;
use super::streams::Entry;
use crate::words;
use regrow_protocol::Destination;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use std::fmt::Display;
use std::io;
use std::os::fd::BorrowedFd;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::Duration;

/// How often to look for what another console has collected.
const FOLLOW_EVERY: Duration = Duration::from_millis(100);
/// How many entries to print before looking for notices again.
const BATCH: usize = 256;

pub struct Printer {
    thread: JoinHandle<()>,
    shared: Arc<Mutex<Shared>>,
}

#[derive(Default)]
struct Shared {
    notices: Vec<String>,
    /// Set once the journal is complete, with the lines that are to follow it.
    last_words: Option<Vec<String>>,
    /// The next leg will complete the lines that are unfinished, and print them whole.
    is_stopped: bool,
    /// Why some of the program's stdout could not be printed.
    failure: Option<io::ErrorKind>,
}

impl Printer {
    /// Lines that end within the first `printed` bytes of the journal are left out.
    pub fn start(job: &Path, tagged: bool, printed: u64) -> Printer {
        let shared = Arc::<Mutex<Shared>>::default();
        let terminal = Terminal {
            stdout: Lines::new(tagged),
            stderr: Lines::new(tagged),
            buffer: Vec::new(),
            buffered_for: Destination::Stdout,
            told_of_gap: false,
            printed,
            shared: shared.clone(),
        };
        let journal = Reader::new(job);
        Printer { thread: thread::spawn(move || terminal.follow(journal)), shared }
    }

    /// The journal has grown.
    pub fn wake(&self) {
        self.thread.thread().unpark();
    }

    /// Prints one of Regrow's own lines, between those of the program.
    pub fn say(&self, text: impl Display) {
        lock(&self.shared).notices.push(text.to_string());
        self.wake();
    }

    /// Prints the rest of the journal, and then `last_words`.
    pub fn finish(&self, last_words: Vec<String>, is_stopped: bool) {
        lock(&self.shared).is_stopped = is_stopped;
        lock(&self.shared).last_words = Some(last_words);
        self.wake();
    }

    pub fn has_finished(&self) -> bool {
        self.thread.is_finished()
    }

    pub fn failure(&self) -> Option<io::ErrorKind> {
        lock(&self.shared).failure
    }
}

fn lock(shared: &Mutex<Shared>) -> MutexGuard<'_, Shared> {
    shared.lock().expect("a panic ends the process")
}

struct Terminal {
    stdout: Lines,
    stderr: Lines,
    /// One buffer for both, so that they keep their order where they lead to the same place.
    buffer: Vec<u8>,
    buffered_for: Destination,
    told_of_gap: bool,
    printed: u64,
    shared: Arc<Mutex<Shared>>,
}

impl Terminal {
    fn follow(mut self, mut journal: Reader) {
        loop {
            // Taken before reading, so that the reading finds all that was collected before them.
            let (notices, last_words) = {
                let mut shared = lock(&self.shared);
                (std::mem::take(&mut shared.notices), shared.last_words.clone())
            };
            let printed = self.print_batch(&mut journal);
            notices.iter().for_each(|notice| self.say(notice));
            self.flush();
            match (printed, last_words) {
                (Ok(BATCH), _) => {}
                (_, None) => thread::park_timeout(FOLLOW_EVERY),
                (printed, Some(last_words)) => {
                    let is_stopped = lock(&self.shared).is_stopped;
                    for to in [Destination::Stdout, Destination::Stderr].into_iter().filter(|_| !is_stopped) {
                        let (lines, out) = self.select(to);
                        lines.finish(out);
                    }
                    if let Err(cause) = printed {
                        lock(&self.shared).failure = Some(cause.kind());
                        self.say(format_args!("cannot read the rest of the job's output: {cause}"));
                    }
                    last_words.iter().for_each(|line| self.say(line));
                    return self.flush();
                }
            }
        }
    }

    fn print_batch(&mut self, journal: &mut Reader) -> io::Result<usize> {
        for printed in 0..BATCH {
            let is_old = journal.offset() < self.printed;
            let Some((stream, entry)) = journal.next()? else { return Ok(printed) };
            let (lines, out) = self.select(stream.to);
            match entry {
                Entry::Bytes(bytes) if is_old => lines.push(stream.rank, bytes, &mut Vec::new()),
                Entry::Gap(_) if is_old => lines.cut(stream.rank, &mut Vec::new()),
                Entry::Bytes(bytes) => lines.push(stream.rank, bytes, out),
                Entry::Gap(_) => {
                    lines.cut(stream.rank, out);
                    if !std::mem::replace(&mut self.told_of_gap, true) {
                        self.say("some earlier output is not shown: it was collected into a copy of the job directory that is not this one");
                    }
                }
            }
        }
        Ok(BATCH)
    }

    fn say(&mut self, text: impl Display) {
        let (lines, out) = self.select(Destination::Stderr);
        lines.close(out);
        out.extend_from_slice(words::line(text).as_bytes());
    }

    fn select(&mut self, to: Destination) -> (&mut Lines, &mut Vec<u8>) {
        if self.buffered_for != to || self.buffer.len() >= 1 << 16 {
            self.flush();
            self.buffered_for = to;
        }
        (if to == Destination::Stdout { &mut self.stdout } else { &mut self.stderr }, &mut self.buffer)
    }

    fn flush(&mut self) {
        if self.buffered_for != Destination::Stdout {
            let _ = write_all(rustix::stdio::stderr(), &self.buffer);
        } else if lock(&self.shared).failure.is_none()
            && let Err(cause) = write_all(rustix::stdio::stdout(), &self.buffer)
        {
            if cause.kind() != io::ErrorKind::BrokenPipe {
                words::say(format_args!(
                    "cannot write to stdout: {cause}. `regrow attach` prints the output again."
                ));
            }
            lock(&self.shared).failure = Some(cause.kind());
        }
        self.buffer.clear();
    }
}

/// Also waits for a descriptor that another process has made nonblocking, as ssh does.
fn write_all(fd: BorrowedFd, mut bytes: &[u8]) -> io::Result<()> {
    while !bytes.is_empty() {
        match rustix::io::write(fd, bytes) {
            Ok(written) => bytes = &bytes[written..],
            Err(Errno::AGAIN | Errno::INTR) => drop(poll(&mut [PollFd::new(&fd, PollFlags::OUT)], None)),
            Err(errno) => return Err(errno.into()),
        }
    }
    Ok(())
}
