//! One real [`Engine`]. The test plays its program, its daemon and every other rank.

use regrow_protocol::forecast::{Forecast, Outcomes};
use regrow_protocol::rank::envelope::{TRAILER, trailer};
use regrow_protocol::rank::{
    Address, Answer, Arrival, Buffer, Engine, HowMany, ONE_SIDED, Pattern, Port, Query, Recalled, Report,
    Request, Stall, Status, Timing,
};
use regrow_protocol::receipt::{Call, Outcome, Receipt};
use regrow_protocol::{Mark, Rank};
use std::cell::Cell;
use std::collections::VecDeque;
use std::rc::Rc;

const RANKS: usize = 4;
pub const UNEXPECTED_LIMIT: usize = 100_000;

pub const ANY: Pattern = Pattern { source: None, context: 0, tag: None };

pub fn from(source: Rank) -> Pattern {
    Pattern { source: Some(source), ..ANY }
}

/// `MPI_Testany`.
pub fn test_any(requests: &[Request]) -> Query<'_> {
    Query { requests, how_many: HowMany::One, probe: None, blocking: false }
}

/// `MPI_Waitany`.
pub fn wait_any(requests: &[Request]) -> Query<'_> {
    Query { blocking: true, ..test_any(requests) }
}

/// `MPI_Waitsome`.
pub fn wait_some(requests: &[Request]) -> Query<'_> {
    Query { how_many: HowMany::Several, ..wait_any(requests) }
}

/// `MPI_Iprobe`.
pub fn probe(pattern: Pattern) -> Query<'static> {
    Query { probe: Some(pattern), ..test_any(&[]) }
}

/// A buffer that only counts its bytes, and whose copies can be counted.
#[derive(Clone, Debug, Default)]
pub struct Counted(Rc<Cell<usize>>);

impl Buffer for Counted {
    fn write(&mut self, _: u64, bytes: &[u8]) {
        self.0.update(|count| count + bytes.len());
    }
}

#[derive(Clone, Default)]
pub struct Link {
    pub inbox: VecDeque<(Rank, Vec<u8>, Mark)>,
    pub appended: Vec<u8>,
    pub reports: Vec<Report>,
    /// How many more bytes the sender log takes, if it is nearly full.
    pub room: Option<usize>,
    pub is_digested: bool,
}

impl Port for Link {
    fn take<T>(&mut self, consume: impl FnOnce(Arrival) -> T) -> Option<T> {
        self.inbox.pop_front().map(|(source, bytes, end)| {
            consume(Arrival { source, bytes: &bytes, end, is_digested: self.is_digested })
        })
    }

    fn append(&mut self, _: Rank, len: usize, mut fill: impl FnMut(&mut [u8]) -> u32) -> usize {
        let mut bytes = vec![0; len];
        if let Some(room) = &mut self.room {
            bytes.truncate(*room);
            *room -= bytes.len();
        }
        fill(&mut bytes);
        self.appended.extend(&bytes);
        bytes.len()
    }

    fn report(&mut self, report: Report) {
        self.reports.push(report);
    }

    fn missed(&mut self, _: Call) {}
}

#[derive(Clone)]
pub struct Solo {
    pub engine: Engine<Counted>,
    pub link: Link,
    /// Where each source's stream has got to.
    streams: [Mark; RANKS],
    buffer: Counted,
    /// Whether the latest call has yet to finish, so that the next one repeats it.
    is_pending: bool,
}

impl Solo {
    pub fn new(timing: Timing) -> Solo {
        Solo {
            engine: Engine::new(RANKS as u32, UNEXPECTED_LIMIT).with_timing(timing),
            link: Link::default(),
            streams: [Mark::START; RANKS],
            buffer: Counted::default(),
            is_pending: false,
        }
    }

    /// One that makes no forecasts, except those that the test writes.
    pub fn plain() -> Solo {
        Solo::new(Timing::After)
    }

    /// The incarnation that follows a plain one which had no checkpoint. Nothing has been sent to it yet.
    pub fn successor(&self) -> Solo {
        self.successor_from(Solo::plain())
    }

    pub fn successor_from(&self, mut checkpoint: Solo) -> Solo {
        let mut log = Vec::new();
        self.receipts().skip(checkpoint.receipts().count()).for_each(|receipt| receipt.encode(&mut log));
        checkpoint.link = Link::default();
        checkpoint.engine.resume(&mut checkpoint.link, log).expect("no call has been made yet");
        checkpoint
    }

    pub fn checkpoint(&mut self) -> Solo {
        self.engine.capture(&mut self.link).expect("a capture waits for nothing");
        self.clone()
    }

    pub fn receipts(&self) -> impl Iterator<Item = &Receipt> {
        self.link.reports.iter().filter_map(|it| if let Report::Receipt(it) = it { Some(it) } else { None })
    }

    pub fn forecasts(&self) -> impl Iterator<Item = &Forecast> {
        self.receipts().filter_map(|it| if let Receipt::Forecast(it) = it { Some(it) } else { None })
    }

    pub fn times_reported(&self, report: Report) -> usize {
        self.link.reports.iter().filter(|&it| *it == report).count()
    }

    pub fn buffers_in_use(&self) -> usize {
        Rc::strong_count(&self.buffer.0) - 1
    }

    pub fn bytes_in_buffers(&self) -> usize {
        self.buffer.0.get()
    }

    // What others do.

    /// Puts the next piece of a stream in the inbox, and says where it ends.
    pub fn hear(&mut self, source: Rank, bytes: &[u8]) -> u64 {
        let end = &mut self.streams[source as usize];
        *end = end.after(bytes);
        self.link.inbox.push_back((source, bytes.to_vec(), *end));
        end.position
    }

    /// The same for a message that was made as the first of a stream, and so needs another trailer.
    pub fn hear_message(&mut self, source: Rank, message: &[u8]) -> u64 {
        self.hear(source, &moved(message, self.streams[source as usize]))
    }

    pub fn hear_from(&mut self, sources: impl IntoIterator<Item = Rank>) {
        let message = message(8);
        sources.into_iter().for_each(|source| _ = self.hear_message(source, &message));
    }

    pub fn hear_one_sided(&mut self, sources: impl IntoIterator<Item = Rank>) {
        let mut origin = Solo::plain();
        let mut sending =
            origin.engine.start_send(Address { to: 0, context: ONE_SIDED, tag: 0 }, &[0], false);
        origin.engine.poll_send(&mut origin.link, &mut sending, &[0]).expect("the log has room");
        sources.into_iter().for_each(|source| _ = self.hear_message(source, &origin.link.appended));
    }

    /// The daemon's verdict that no predecessor can have had more of this stream.
    pub fn hear_no_more(&mut self, source: Rank) {
        self.hear(source, &[]);
    }

    // What the program does.

    pub fn forecast(&mut self, first: u64, outcomes: Outcomes) {
        self.engine.forecast(&mut self.link, Forecast { first, outcomes });
    }

    /// Forecasts that the next wildcard receive gets a message from this source.
    pub fn foresee(&mut self, source: Rank) {
        let [_, wildcard, _] = self.engine.next_numbers();
        self.engine.forecast(&mut self.link, Forecast::wildcard(wildcard, source));
    }

    pub fn try_send(&mut self, to: Rank, len: usize, synchronous: bool) -> Result<Option<Request>, Stall> {
        let mut sending =
            self.engine.start_send(Address { to, context: 0, tag: 0 }, &vec![0; len], synchronous);
        self.engine.poll_send(&mut self.link, &mut sending, &vec![0; len]).map(|()| sending.request)
    }

    pub fn send(&mut self, to: Rank) {
        self.try_send(to, 8, false).expect("the log has room");
    }

    pub fn send_synchronously(&mut self, to: Rank) -> Request {
        self.try_send(to, 8, true).expect("the log has room").expect("it has a request")
    }

    pub fn post(&mut self, pattern: Pattern) -> Request {
        self.engine.receive(&mut self.link, pattern, self.buffer.clone())
    }

    pub fn wait(&mut self, request: Request) -> Result<Status, Stall> {
        self.call(|engine, link| engine.poll_wait(link, request)).map(|(status, _)| status)
    }

    /// The sources of the one-sided messages that ended the wait early. There are none if the request is complete.
    pub fn wait_or_serve(&mut self, request: Request) -> Result<Vec<Rank>, Stall> {
        let wait = |engine: &mut Engine<Counted>, link: &mut Link| engine.poll_wait(link, request);
        let served = self.call(|engine, link| engine.poll_or_serve(link, true, wait))?.err();
        Ok(served.iter().flatten().map(|message| message.source).collect())
    }

    /// `MPI_Recv`, of a message that is in the inbox. Returns its source.
    pub fn receive(&mut self, pattern: Pattern) -> Rank {
        let request = self.post(pattern);
        self.wait(request).expect("its message is here").source
    }

    pub fn ask(&mut self, query: Query) -> Result<Answer, Stall> {
        self.call(|engine, link| engine.poll_query(link, query))
    }

    pub fn cancel(&mut self, request: Request) -> Result<(), Stall> {
        self.call(|engine, link| engine.poll_cancel(link, request))
    }

    pub fn recall(&mut self) -> Result<Recalled, Stall> {
        self.call(|engine, link| engine.poll_recall(link))
    }

    /// Reads a file that now holds `number`.
    pub fn read(&mut self, number: u64) -> Result<Option<Outcome>, Stall> {
        self.call(|engine, link| engine.poll_read(link, || Some(Outcome::Number(number))))
    }

    /// Glances at a calendar that now shows `number`.
    pub fn glance(&mut self, number: u64) -> Result<Option<Outcome>, Stall> {
        self.attempt(Engine::begin_glance, |engine, link| {
            engine.poll_read(link, || Some(Outcome::Number(number)))
        })
    }

    fn call<T>(
        &mut self,
        poll: impl FnOnce(&mut Engine<Counted>, &mut Link) -> Result<T, Stall>,
    ) -> Result<T, Stall> {
        self.attempt(Engine::begin, poll)
    }

    fn attempt<T>(
        &mut self,
        begin: fn(&mut Engine<Counted>),
        poll: impl FnOnce(&mut Engine<Counted>, &mut Link) -> Result<T, Stall>,
    ) -> Result<T, Stall> {
        if !self.is_pending {
            begin(&mut self.engine);
        }
        let result = poll(&mut self.engine, &mut self.link);
        self.is_pending = matches!(result, Err(Stall::Pending));
        result
    }
}

/// A message as it would be at `start` in a stream.
pub fn moved(message: &[u8], start: Mark) -> Vec<u8> {
    let body = &message[..message.len() - TRAILER];
    [body, &trailer(start.after(body).digest)].concat()
}

/// What a send of `len` bytes adds to an empty stream.
pub fn message(len: usize) -> Vec<u8> {
    let mut sender = Solo::plain();
    sender.try_send(0, len, false).expect("the log has room");
    sender.link.appended
}

pub fn synchronous_message() -> Vec<u8> {
    let mut sender = Solo::plain();
    sender.send_synchronously(0);
    sender.link.appended
}

/// What a rank answers to the first message of a stream, if that is synchronous.
pub fn acknowledgement() -> Vec<u8> {
    let mut receiver = Solo::plain();
    receiver.hear(0, &synchronous_message());
    receiver.receive(ANY);
    receiver.link.appended
}
