//! The thread that follows the journal and prints it.
//!
//! The journal is the only queue between the job and the terminal. A slow reader of stdout
//! therefore costs no memory, and holds up neither the job nor the console's watch over it.

use super::journal::{Item, Reader};
use super::lines::Lines;
use super::streams::{Entry, StreamId};
use crate::words::output::{publish_notes, write_all};
use crate::words::{self, count};
use regrow_job::JobDir;
use regrow_protocol::roster::Finish;
use regrow_protocol::{Destination, Mark, ORIGIN, Rank};
use regrow_undo::outage::may_pass;
use rustix::io::Errno;
use std::collections::BTreeMap;
use std::fmt::Display;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

/// How often to look for what another console has collected.
const FOLLOW_EVERY: Duration = Duration::from_millis(100);
/// How many entries to print before looking for notices again.
const BATCH: usize = 256;
/// How long a file server gets to show the whole of a record, while the journal is being written.
const RECORD_PATIENCE: Duration = Duration::from_secs(3);
const OUTPUTS: [Destination; 2] = [Destination::Stdout, Destination::Stderr];
const WHY_MISSING: &str =
    "it went into another copy of the job directory, or what this one held has been damaged or removed";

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
    /// Until when an outage of the file server is waited out, once the journal is complete.
    deadline: Option<Instant>,
    /// Why some of the program's stdout could not be printed.
    failure: Option<io::ErrorKind>,
    /// Where the streams of the ranks that have exited end.
    finishes: Arc<BTreeMap<Rank, Finish>>,
    /// Some output has never reached this console, or its stderr.
    lacks_output: bool,
}

impl Printer {
    /// If it `goes_on`, the lines that earlier legs have printed are left out.
    pub fn start(job: &JobDir, tagged: bool, goes_on: bool) -> Printer {
        let shared = Arc::<Mutex<Shared>>::default();
        let terminal = Terminal {
            stdout: Lines::new(tagged),
            stderr: Lines::new(tagged),
            buffer: Vec::new(),
            buffered_for: Destination::Stdout,
            job: job.clone(),
            reached: BTreeMap::new(),
            missing: BTreeMap::new(),
            goes_on,
            shared: shared.clone(),
        };
        if job.description().protection {
            publish_notes(job.clone());
        }
        let journal = Reader::new(job.leg_path(), job.description().id);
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

    /// Prints the rest of the journal, then `last_words`, and then what is missing.
    pub fn finish(&self, last_words: Vec<String>, is_stopped: bool, finishes: Arc<BTreeMap<Rank, Finish>>) {
        lock(&self.shared).finishes = finishes;
        lock(&self.shared).is_stopped = is_stopped;
        lock(&self.shared).last_words = Some(last_words);
        self.wake();
    }

    /// Call before `finish`.
    pub fn outlast_outages(&self, patience: Duration) {
        lock(&self.shared).deadline = Some(Instant::now() + patience);
    }

    pub fn has_finished(&self) -> bool {
        self.thread.is_finished()
    }

    pub fn failure(&self) -> Option<io::ErrorKind> {
        lock(&self.shared).failure
    }

    /// Ask once it has finished.
    pub fn lacks_output(&self) -> bool {
        lock(&self.shared).lacks_output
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
    job: JobDir,
    /// The position of each stream, and how many bytes before that were skipped.
    reached: BTreeMap<StreamId, Mark>,
    missing: BTreeMap<StreamId, u64>,
    goes_on: bool,
    shared: Arc<Mutex<Shared>>,
}

impl Terminal {
    fn follow(mut self, mut journal: Reader) {
        let mut has_told_of_wait = false;
        loop {
            // Taken before reading, so that the reading finds all that was collected before them.
            let (notices, last_words) = {
                let mut shared = lock(&self.shared);
                (std::mem::take(&mut shared.notices), shared.last_words.clone())
            };
            journal.patience = if last_words.is_some() { Duration::ZERO } else { RECORD_PATIENCE };
            let printed = self.print_batch(&mut journal);
            notices.iter().for_each(|notice| self.say(notice));
            self.flush();
            match (printed, last_words) {
                (Ok(BATCH), _) => {}
                (_, None) => thread::park_timeout(regrow_beat::until_next(FOLLOW_EVERY)),
                (printed, Some(last_words)) => {
                    let is_stopped = lock(&self.shared).is_stopped;
                    // After a stop, the next leg prints whatever the journal lacks.
                    let printed =
                        printed.and_then(|_| if is_stopped { Ok(()) } else { self.print_left_output() });
                    let is_patient = lock(&self.shared).deadline.is_some_and(|it| Instant::now() < it);
                    if let Err(cause) = &printed
                        && may_pass(cause)
                        && is_patient
                    {
                        if !std::mem::replace(&mut has_told_of_wait, true) {
                            self.say(format_args!("waiting to read the rest of the job's output: {cause}"));
                        }
                        thread::park_timeout(FOLLOW_EVERY);
                        continue;
                    }
                    for to in OUTPUTS.into_iter().filter(|_| !is_stopped) {
                        let (lines, out) = self.select(to);
                        lines.finish(out);
                    }
                    if let Err(cause) = printed {
                        lock(&self.shared).failure = Some(cause.kind());
                        self.say(format_args!("cannot read the rest of the job's output: {cause}"));
                    }
                    last_words.iter().for_each(|line| self.say(line));
                    self.tell_of_missing_output();
                    return self.flush();
                }
            }
        }
    }

    fn print_batch(&mut self, journal: &mut Reader) -> io::Result<usize> {
        for printed in 0..BATCH {
            let Some(item) = journal.next()? else { return Ok(printed) };
            self.print(item);
        }
        Ok(BATCH)
    }

    fn print(&mut self, Item { stream, entry, is_carried }: Item) {
        let (is_old, before) = (is_carried && self.goes_on, self.reached(stream));
        let (lines, out) = self.select(stream.to);
        let out = if is_old { &mut Vec::new() } else { out };
        match entry {
            Entry::Bytes(bytes) => lines.push(stream.rank, bytes, out),
            Entry::Gap(_) => lines.cut(stream.rank, out),
        }
        let reached = entry.end_after(stream, before);
        self.reached.insert(stream, reached);
        if matches!(entry, Entry::Gap(_)) && !is_old {
            if self.missing.is_empty() {
                self.say(format_args!("some earlier output is not shown: {WHY_MISSING}"));
            }
            *self.missing.entry(stream).or_default() += reached.position - before.position;
        }
    }

    /// The console that should have put it in the journal may be paused, or unable to write.
    fn print_left_output(&mut self) -> io::Result<()> {
        for piece in self.job.left_output()? {
            let stream = StreamId { rank: piece.rank, to: piece.destination };
            let reached = self.reached(stream).position;
            if piece.positions.contains(&reached)
                && let Some(bytes) = self.job.read_left_output(&piece)?
            {
                let new = bytes.get((reached - piece.positions.start) as usize..).unwrap_or_default();
                self.print(Item { stream, entry: Entry::Bytes(new), is_carried: false });
            }
        }
        Ok(())
    }

    fn tell_of_missing_output(&mut self) {
        let finishes = lock(&self.shared).finishes.clone();
        for (&rank, finish) in finishes.iter() {
            for (to, printed) in OUTPUTS.into_iter().zip(finish.printed) {
                let stream = StreamId { rank, to };
                if let lacking @ 1.. = printed.saturating_sub(self.reached(stream).position - ORIGIN) {
                    *self.missing.entry(stream).or_default() += lacking;
                }
            }
        }
        self.tell_of_bad_joins(&finishes);
        let Some((&StreamId { rank, to }, _)) = self.missing.first_key_value() else { return };
        lock(&self.shared).lacks_output = true;
        let bytes = count(self.missing.values().sum::<u64>() as usize, "byte");
        let name = if to == Destination::Stdout { "stdout" } else { "stderr" };
        let others = match self.missing.len() - 1 {
            0 => String::new(),
            others => format!(" and {}", count(others, "other stream")),
        };
        self.say(format_args!(
            "output is missing here, {bytes} of the {name} of rank {rank}{others}: {WHY_MISSING}."
        ));
    }

    /// No daemon checks where output that was left with the job joins that of another incarnation.
    fn tell_of_bad_joins(&mut self, finishes: &BTreeMap<Rank, Finish>) {
        let differs = |&(&rank, finish): &(&Rank, &Finish)| {
            let stream = StreamId { rank, to: Destination::Stdout };
            !self.missing.contains_key(&stream)
                && finish.digest.is_some_and(|digest| digest != self.reached(stream).digest)
        };
        if let Some((rank, _)) = finishes.iter().find(differs) {
            lock(&self.shared).lacks_output = true;
            self.say(format_args!(
                "some lines of the stdout of rank {rank} are missing here, and others repeated: it was restarted \
                 while no console was attached, and its threads printed them in another order."
            ));
        }
    }

    fn reached(&self, stream: StreamId) -> Mark {
        *self.reached.get(&stream).unwrap_or(&Mark::START)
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
            // Whoever has closed it does not want it. Of any other loss, only the exit code can tell.
            let is_lost = write_all(rustix::stdio::stderr(), &self.buffer)
                .is_err_and(|cause| !matches!(Errno::from_io_error(&cause), Some(Errno::PIPE | Errno::BADF)));
            if is_lost && self.reached.keys().any(|stream| stream.to == Destination::Stderr) {
                lock(&self.shared).lacks_output = true;
            }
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
