//! The memory that a rank shares with its daemon: an inbox, the sender log, reports and a pipe for output.

use super::lanes::RankLanes;
use crate::checkers::Taken;
use crate::rng::mix;
use crate::workload::{Entry, System};
use regrow_protocol::machine::RankEvent;
use regrow_protocol::message::Pressure;
use regrow_protocol::rank::{Arrival, Port, Report};
use regrow_protocol::receipt::Call;
use regrow_protocol::{Destination, Mark, ORIGIN, Rank};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

/// One stream of the sender log.
#[derive(Clone, Debug)]
pub struct Stream {
    /// The position of the first of `bytes`. All that are before `freed` are only kept for the checkers.
    pub start: u64,
    pub bytes: Vec<u8>,
    pub freed: u64,
    /// How far the daemon has been told of it.
    pub announced: u64,
    /// All before this can be read only from the disk. It begins with the tail that was inherited.
    pub on_disk: u64,
    /// The mark at `start`.
    pub base: Mark,
}

#[derive(Default)]
pub struct Link {
    pub lanes: Option<RankLanes>,
    inbox: VecDeque<(Rank, Vec<u8>, Mark)>,
    inbox_room: usize,
    /// The daemon has been refused, and waits to hear of room.
    inbox_is_awaited: bool,
    pub inbox_has_room: bool,
    pub taken: Taken,
    pub streams: BTreeMap<Destination, Stream>,
    log_size: usize,
    /// The bytes for other ranks that are not freed. Output does not count, as it is in the daemon's memory.
    backlog: usize,
    is_full: bool,
    pub events: VecDeque<RankEvent>,
    /// The latest missed poll, or zero.
    pub note: Call,
    /// The digest of all its messages, until the daemon has made a receipt of that.
    pub wrote: Option<u64>,
    pub pipe: Vec<(Destination, Vec<u8>)>,
    /// Until the daemon has read some, what it adds to the stream is inherited.
    pub has_own_stderr: bool,
    pub has_added_stderr: bool,
    /// Where its stderr ended at its latest capture.
    pub stderr_captured: u64,
    pub diary: Vec<Entry>,
    /// The true time, in nanoseconds.
    pub time: u64,
    clock: u64,
}

impl Stream {
    pub fn new(base: Mark, bytes: Vec<u8>) -> Stream {
        let start = base.position;
        let end = start + bytes.len() as u64;
        Stream { start, base, freed: start, announced: end, on_disk: end, bytes }
    }

    pub fn read(&self, range: Range<u64>) -> &[u8] {
        assert!(
            range.start >= self.freed,
            "the protocol reads {range:?}, and has freed up to {}",
            self.freed
        );
        &self.bytes[(range.start - self.start) as usize..(range.end - self.start) as usize]
    }
}

impl Link {
    pub fn new(
        inbox_size: usize,
        log_size: usize,
        taken: Taken,
        streams: BTreeMap<Destination, Stream>,
        lanes: Option<RankLanes>,
        clock: u64,
    ) -> Link {
        let backlog = streams.range(..Destination::Stdout).map(|(_, stream)| stream.bytes.len()).sum();
        Link { lanes, inbox_room: inbox_size, taken, streams, log_size, backlog, clock, ..Link::default() }
    }

    pub fn stream(&mut self, to: Destination) -> &mut Stream {
        self.streams.entry(to).or_insert_with(|| Stream::new(Mark::START, Vec::new()))
    }

    pub fn has_mail(&self) -> bool {
        !self.inbox.is_empty() || self.lanes.as_ref().is_some_and(RankLanes::has_mail)
    }

    fn take_from_inbox(&mut self) -> Option<(Rank, Vec<u8>, Mark)> {
        loop {
            let (source, bytes, end) = self.inbox.pop_front()?;
            self.inbox_room += bytes.len();
            self.inbox_has_room |= std::mem::take(&mut self.inbox_is_awaited);
            let Some(lanes) = &mut self.lanes else { return Some((source, bytes, end)) };
            let fresh = lanes.merger.trim(source, &bytes, end);
            if fresh != Some(&bytes) {
                lanes.noteworthy.push("inbox pieces that a lane had brought");
            }
            if let Some(fresh) = fresh {
                return Some((source, fresh.to_vec(), end));
            }
        }
    }

    pub fn deliver(&mut self, source: Rank, bytes: &[u8], end: Mark) -> bool {
        let fits = bytes.len() <= self.inbox_room;
        if fits {
            self.inbox_room -= bytes.len();
            self.inbox.push_back((source, bytes.to_vec(), end));
        }
        self.inbox_is_awaited |= !fits;
        fits
    }

    pub fn free(&mut self, to: Destination, end: u64) {
        let stream = self.stream(to);
        assert!((stream.freed..=stream.announced).contains(&end), "only what is in the log can be freed");
        let freed = end - std::mem::replace(&mut stream.freed, end);
        if let Destination::Rank(_) = to {
            self.backlog -= freed as usize;
            self.is_full = false;
        }
    }

    /// Puts what an earlier log had in front of a stream, if the two meet. Gives the mark at which that then begins.
    pub fn prepend(&mut self, to: Destination, earlier: &Stream) -> Mark {
        let stream = self.streams.get_mut(&to).expect("it has a tail");
        let missing =
            stream.start.checked_sub(earlier.start).and_then(|len| earlier.bytes.get(..len as usize));
        if let Some(missing) = missing.filter(|missing| earlier.base.after(missing) == stream.base) {
            self.backlog += missing.len();
            *stream = Stream::new(earlier.base, [missing, &stream.bytes].concat());
        }
        stream.base
    }

    pub fn pressure(&self) -> Pressure {
        match self.is_full {
            true => Pressure::Full,
            false if self.backlog > self.log_size / 2 => Pressure::Filling,
            false => Pressure::None,
        }
    }
}

impl Port for Link {
    fn take<T>(&mut self, consume: impl FnOnce(Arrival) -> T) -> Option<T> {
        let first =
            self.lanes.as_mut().and_then(|lanes| lanes.rng.one_in(2).then(|| lanes.take(&mut self.diary))?);
        let ((source, bytes, end), is_digested) = (first.zip(Some(true)))
            .or_else(|| self.take_from_inbox().zip(Some(false)))
            .or_else(|| self.lanes.as_mut()?.take(&mut self.diary).zip(Some(true)))?;
        *self.taken.entry(source).or_insert(ORIGIN) += bytes.len() as u64;
        Some(consume(Arrival { source, bytes: &bytes, end, is_digested }))
    }

    fn append(&mut self, rank: Rank, wanted: usize, mut fill: impl FnMut(&mut [u8]) -> u32) -> usize {
        let to = Destination::Rank(rank);
        let len = wanted.min(self.log_size.saturating_sub(self.backlog));
        self.is_full = len < wanted;
        if len > 0 {
            self.backlog += len;
            let stream = self.stream(to);
            let at = stream.start + stream.bytes.len() as u64;
            let start = stream.bytes.len();
            stream.bytes.resize(start + len, 0);
            fill(&mut stream.bytes[start..]);
            if let Some(hold) = self.lanes.as_mut().and_then(|it| it.before_append(rank, at, len as u64)) {
                self.report(hold);
            }
            self.diary.push(Entry::Wrote(to, len as u64));
            self.events.push_back(RankEvent::Appended { to, len: len as u64 });
        }
        len
    }

    fn report(&mut self, mut report: Report) {
        if let Some(lanes) = &self.lanes {
            report = lanes.bend(report);
        }
        if self.lanes.as_mut().is_none_or(|lanes| lanes.note_report(&report)) {
            if let Report::Receipt(receipt) | Report::Carried(receipt) = &report {
                self.diary.push(Entry::Made(receipt.clone()));
            }
            self.events.push_back(RankEvent::Report(report));
        }
    }

    fn missed(&mut self, call: Call) {
        self.note = call;
    }

    fn wrote(&mut self, digest: u64) {
        self.wrote = Some(digest);
    }
}

impl System for Link {
    fn print(&mut self, to: Destination, place: usize, text: &[u8]) {
        self.diary.push(Entry::Line { to, place, text: text.to_vec() });
        self.diary.push(Entry::Wrote(to, text.len() as u64));
        self.pipe.push((to, text.to_vec()));
    }

    fn clock(&mut self) -> u64 {
        self.clock = mix(self.clock, 1);
        self.clock
    }

    fn note(&mut self, entry: Entry) {
        self.diary.push(entry);
    }
}
