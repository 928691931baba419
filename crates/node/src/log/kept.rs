//! What a daemon keeps of a crashed rank's sender log, since the checkpoint that its successor starts from may leave that out.
//!
//! The rank may have written over its log as it died. So a stream is used only if it leads to the digest in that checkpoint.

use super::page::Extents;
use super::reading::CHUNK;
use super::{Log, Stream};
use crate::blocking::{Blocking, Pending, Workers};
use regrow_protocol::machine::Tail;
use regrow_protocol::{Destination, Mark};
use regrow_vault::with_patience;
use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

/// Each stream, with the mark at which it begins.
type Streams = BTreeMap<Destination, (Mark, Extents)>;

pub struct KeptLog {
    streams: Streams,
    /// The tails of the checkpoint that it has been checked against, or is being.
    tails: Vec<Tail>,
    checking: Option<Pending<Streams>>,
    /// What comes before those tails, and has proved sound.
    sound: Streams,
}

impl KeptLog {
    pub fn new(log: &Log, parts: &[Tail]) -> KeptLog {
        let part =
            |it: &Tail| Some((it.stream, (it.base, log.stream(it.stream)?.part(it.base.position..it.end))));
        let streams = parts.iter().filter_map(part).collect();
        KeptLog { streams, tails: Vec::new(), checking: None, sound: Streams::new() }
    }

    /// Says whether it is known what goes in front of these tails. A disk that takes longer than `patience` has lost its part.
    pub fn poll_check(&mut self, tails: &[Tail], workers: &Workers, patience: Duration) -> bool {
        if self.tails != tails {
            let before = Vec::from_iter(tails.iter().filter_map(|tail| {
                let (start, bytes) = self.streams.get(&tail.stream)?;
                let range = start.position..tail.base.position;
                (!range.is_empty() && range.end <= bytes.range().end)
                    .then(|| (*tail, *start, bytes.part(range)))
            }));
            (self.tails, self.sound) = (tails.to_vec(), Streams::new());
            self.checking = Some(workers.run("kept-log", move |blocking| {
                let sound = before.into_iter().filter(|(tail, start, bytes)| {
                    digest(tail.stream, *start, bytes.clone(), patience, blocking)
                        .is_ok_and(|end| end == tail.base)
                });
                Ok(sound.map(|(tail, start, bytes)| (tail.stream, (start, bytes))).collect())
            }));
        }
        if let Some(outcome) = self.checking.as_ref().and_then(Pending::poll) {
            (self.checking, self.sound) = (None, outcome.unwrap_or_default());
        }
        self.checking.is_none()
    }

    /// Gives the mark at which the stream of `log` then begins. That must have no more than `tail` so far.
    pub fn prepend_to(&self, log: &mut Log, tail: Tail) -> Mark {
        let leads_there = |it: &&(Mark, Extents)| it.1.range().end == tail.base.position;
        let Some((start, before)) = self.sound.get(&tail.stream).filter(leads_there) else {
            return tail.base;
        };
        let Stream { extents, .. } = log.streams.get_mut(&tail.stream).expect("it has inherited the tail");
        let inherited = std::mem::replace(extents, before.clone());
        extents.extend(&inherited, inherited.range());
        *log.total(tail.stream) += before.size();
        log.has_used_disk = true;
        *start
    }
}

#[expect(clippy::disallowed_methods, reason = "it has a thread of its own")]
fn digest(
    to: Destination,
    start: Mark,
    bytes: Extents,
    patience: Duration,
    _: &Blocking,
) -> io::Result<Mark> {
    with_patience(patience, move |progress| {
        let (mut mark, mut buffer) = (start, Vec::new());
        while mark.position < bytes.range().end {
            buffer.resize(CHUNK.min(bytes.range().end - mark.position) as usize, 0);
            bytes.read_by_pages(
                mark.position,
                &mut buffer,
                || progress.note(),
                &Blocking::outside_the_loop(),
            )?;
            mark = mark.after_in(to, &buffer);
        }
        Ok(mark)
    })?
}
