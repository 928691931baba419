//! Reads the parts of one sender log that are on disk, on workers, so that the event loop never has to.
//!
//! The protocol asks, is told to wait, and asks again after each flush. So what has been read is kept only until it has
//! been used, or until nobody has asked for a while.

use super::page::Extents;
use crate::blocking::{Blocking, Pending, Workers};
use regrow_protocol::machine::TICK;
use regrow_protocol::{Destination, Mark};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

/// How much is read at once.
pub const CHUNK: u64 = 1 << 20;
/// Other streams wait for their turn.
const MOST_READS: usize = 16;
/// In ticks.
const KEPT_FOR: u32 = 40;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Subject {
    /// The bytes that the stream is to ship next.
    Bytes(Destination),
    /// A digest that starts at this mark.
    Digest(Destination, Mark),
}

enum Outcome {
    Awaited(Pending<Outcome>),
    /// With the position of the first.
    Bytes(u64, Vec<u8>),
    Digest(Mark),
}

struct Read {
    subject: Subject,
    outcome: Outcome,
    is_used: bool,
    /// Ticks since the disk last delivered anything for it, or since it was last used. They do not pass while the
    /// daemon is paused.
    idle: Arc<AtomicU32>,
}

pub struct Reader {
    workers: Workers,
    reads: Vec<Read>,
    /// Why the log cannot be read back, if it cannot. That is final.
    pub failure: Option<String>,
}

impl Reader {
    pub fn new(workers: Workers) -> Reader {
        Reader { workers, reads: Vec::new(), failure: None }
    }

    /// The bytes, if they have been read. Otherwise they are asked for, with some that follow.
    pub fn bytes(&mut self, to: Destination, stream: &Extents, range: Range<u64>) -> Option<&[u8]> {
        let (subject, len) = (Subject::Bytes(to), (range.end - range.start) as usize);
        let holds =
            |start: u64, bytes: &[u8]| start <= range.start && range.end <= start + bytes.len() as u64;
        match self.find(subject) {
            Some(Outcome::Awaited(_)) => return None,
            Some(Outcome::Bytes(start, bytes)) if holds(*start, bytes) => {}
            _ => {
                let end = stream.range().end.min(range.start + CHUNK).max(range.end);
                self.begin(subject, stream, range.start..end, |part, _, blocking| {
                    let mut bytes = vec![0; part.size() as usize];
                    part.read_into(part.range().start, &mut bytes, blocking)?;
                    Ok(Outcome::Bytes(part.range().start, bytes))
                });
                return None;
            }
        }
        let Some(Outcome::Bytes(start, bytes)) = self.find(subject) else {
            unreachable!("they were just there")
        };
        Some(&bytes[(range.start - *start) as usize..][..len])
    }

    /// The mark at `end`, if all that is on disk from `start` on has been digested. Otherwise that is asked for.
    pub fn digest(&mut self, to: Destination, stream: &Extents, start: Mark, end: u64) -> Option<Mark> {
        let subject = Subject::Digest(to, start);
        // A rank that replays adds to the stream meanwhile, so `end` may have moved.
        let known = match self.find(subject) {
            Some(Outcome::Awaited(_)) => return None,
            Some(&Outcome::Digest(known)) if known.position <= end => known,
            _ => start,
        };
        stream.digest(known, end).or_else(|| {
            self.begin(subject, stream, known.position..end, move |part, idle, blocking| {
                let (mut mark, mut buffer) = (known, Vec::new());
                while mark.position < end {
                    buffer.resize(CHUNK.min(end - mark.position) as usize, 0);
                    part.read_into(mark.position, &mut buffer, blocking)?;
                    mark = mark.after(&buffer);
                    idle.store(0, Relaxed);
                }
                Ok(Outcome::Digest(mark))
            });
            None
        })
    }

    /// A disk that delivers nothing for `patience` has lost the log.
    pub fn tick(&mut self, patience: Duration) {
        self.reads.retain_mut(|read| {
            read.collect(&mut self.failure);
            let idle = read.idle.fetch_add(1, Relaxed);
            let is_awaited = matches!(read.outcome, Outcome::Awaited(_));
            if is_awaited && TICK * idle >= patience {
                self.failure
                    .get_or_insert_with(|| format!("the disk has not answered for {} s", patience.as_secs()));
            }
            is_awaited || idle < KEPT_FOR
        });
    }

    fn find(&mut self, subject: Subject) -> Option<&Outcome> {
        let read = self.reads.iter_mut().find(|read| read.subject == subject)?;
        read.collect(&mut self.failure);
        if !matches!(read.outcome, Outcome::Awaited(_)) {
            read.is_used = true;
            read.idle.store(0, Relaxed);
        }
        Some(&read.outcome)
    }

    /// Does nothing if there is no room for another read.
    fn begin(
        &mut self,
        subject: Subject,
        stream: &Extents,
        range: Range<u64>,
        work: impl FnOnce(Extents, &AtomicU32, &Blocking) -> io::Result<Outcome> + Send + 'static,
    ) {
        self.reads.retain(|read| read.subject != subject);
        if self.reads.len() == MOST_READS {
            let Some(used) = self.reads.iter().position(|read| read.is_used) else { return };
            self.reads.remove(used);
        }
        let (part, idle) = (stream.part(range), Arc::<AtomicU32>::default());
        let shared = idle.clone();
        let pending = self.workers.run("log-read", move |blocking| work(part, &shared, blocking));
        self.reads.push(Read { subject, outcome: Outcome::Awaited(pending), is_used: false, idle });
    }
}

impl Read {
    /// One that has failed is awaited for ever.
    fn collect(&mut self, failure: &mut Option<String>) {
        let Outcome::Awaited(pending) = &self.outcome else { return };
        match pending.poll() {
            Some(Ok(outcome)) => {
                self.outcome = outcome;
                self.idle.store(0, Relaxed);
            }
            Some(Err(error)) => _ = failure.get_or_insert_with(|| error.to_string()),
            None => {}
        }
    }
}
