//! A rank that runs the real [`Engine`], so that what it forecasts, corrects and replays is the real thing.

use crate::Step;
use crate::process::{MOST_RANKS, Streams};
use regrow_protocol::forecast::Forecast;
use regrow_protocol::machine::RankEvent;
use regrow_protocol::rank::{
    Address, Arrival, Buffer, Engine, HowMany, ONE_SIDED, Pattern, Port, Query, Report, Request, Stall,
};
use regrow_protocol::receipt::{Call, Outcome};
use regrow_protocol::{Destination, Incarnation, Mark, Rank};
use std::collections::VecDeque;

/// Every payload is one byte.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Byte(u8);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Driver {
    pub engine: Engine<Byte>,
    /// The receipts to resume with, until its first step.
    pub script: Option<Vec<u8>>,
    open: Vec<Request>,
    /// A request that a choice has returned, and that is still to be waited for.
    chosen: Option<Request>,
    is_in_call: bool,
    ranks: Rank,
    /// A digest of all that timing has decided.
    state: u8,
}

pub type Inbox = VecDeque<(Rank, Vec<u8>, Mark)>;

pub struct Link<'a> {
    pub inbox: &'a mut Inbox,
    pub sent: &'a mut Streams,
    pub events: Vec<RankEvent>,
    /// The length of each stream at [`Report::NewGround`].
    pub ground: &'a mut Option<[usize; MOST_RANKS]>,
}

impl Driver {
    pub fn new(ranks: usize) -> Driver {
        let (engine, ranks) = (Engine::new(ranks as Rank, usize::MAX), ranks as Rank);
        Driver { engine, ranks, script: None, open: Vec::new(), chosen: None, is_in_call: false, state: 0 }
    }

    /// Goes on with a step until it has finished or stalls.
    pub fn step(
        &mut self,
        step: Step,
        forecasts: Vec<Forecast>,
        incarnation: Incarnation,
        link: &mut Link,
    ) -> Result<(), Stall> {
        self.script.take().map_or(Ok(()), |script| self.engine.resume(link, script))?;
        match step {
            Step::Foretell => forecasts.into_iter().for_each(|it| self.engine.forecast(link, it)),
            Step::Choose => {
                let read = || Some(Outcome::Number(incarnation.into()));
                let found = self.call(|engine| engine.poll_read(link, read))?;
                let Some(Outcome::Number(number)) = found else { return Err(Stall::Diverged("it is lost")) };
                self.notice(number as u8);
            }
            Step::Post(source) => {
                self.open.push(self.engine.receive(link, Pattern { source, context: 0, tag: None }, Byte(0)));
            }
            Step::PostTagged(source) => {
                let pattern = Pattern { source: Some(source), context: 0, tag: Some(1) };
                self.open.push(self.engine.receive(link, pattern, Byte(0)));
            }
            Step::Wait => {
                self.wait(*self.open.last().expect("a receive is open"), link)?;
                self.open.pop();
            }
            Step::WaitAny => {
                if self.chosen.is_none() {
                    let index = self.ask(true, link)?.expect("a wait has an answer");
                    self.chosen = Some(self.open.remove(index));
                }
                self.wait(self.chosen.expect("it has been chosen"), link)?;
                self.chosen = None;
            }
            Step::Poll => drop(self.ask(false, link)?),
            Step::Probe(source) => {
                let probe = Some(Pattern { source: Some(source), context: 0, tag: None });
                let query = Query { requests: &[], how_many: HowMany::One, probe, blocking: false };
                let found =
                    self.serving(link, false, |engine, link| engine.poll_query(link, query))?.probed();
                self.notice(found.map_or(0, |found| found.tag as u8 + 1));
            }
            Step::Expose => self.engine.open_service(0..self.ranks),
            Step::SendTo(to) | Step::SendTagged(to) | Step::Put(to) => {
                let context = if step == Step::Put(to) { ONE_SIDED } else { 0 };
                let tag = i32::from(step == Step::SendTagged(to));
                let mut sending = self.engine.start_send(Address { to, context, tag }, &[self.state], false);
                self.engine.poll_send(link, &mut sending, &[self.state])?;
                // So no two of its messages are alike.
                self.notice(0);
            }
            Step::Finish => self.call(|engine| engine.poll_finish(link))?,
            Step::Checkpoint | Step::CheckpointIfAsked => {
                let capture = self.engine.capture(link)?;
                link.events.push(RankEvent::Captured { capture, image_len: 1 });
            }
            Step::Send | Step::Receive | Step::Observe | Step::Tell(_) | Step::Await(_) => {
                unreachable!("those are for ranks without an engine")
            }
        }
        Ok(())
    }

    fn wait(&mut self, request: Request, link: &mut Link) -> Result<(), Stall> {
        let (status, buffer) = self.serving(link, true, |engine, link| engine.poll_wait(link, request))?;
        self.notice(status.source as u8);
        self.notice(buffer.expect("a receive has a buffer").0);
        Ok(())
    }

    fn ask(&mut self, blocking: bool, link: &mut Link) -> Result<Option<usize>, Stall> {
        let requests = self.open.clone();
        let query = Query { requests: &requests, how_many: HowMany::One, probe: None, blocking };
        let index = self.serving(link, blocking, |engine, link| engine.poll_query(link, query))?.index();
        self.notice(index.map_or(0, |index| index as u8 + 1));
        Ok(index)
    }

    /// Makes a wait or a poll, anew after each time that one-sided messages have ended it.
    fn serving<T>(
        &mut self,
        link: &mut Link,
        blocking: bool,
        poll: impl Fn(&mut Engine<Byte>, &mut Link) -> Result<T, Stall>,
    ) -> Result<T, Stall> {
        loop {
            match self.call(|engine| engine.poll_or_serve(link, blocking, &poll))? {
                Ok(result) => return Ok(result),
                Err(served) => served.iter().for_each(|it| self.notice(it.payload[0] ^ it.source as u8)),
            }
        }
    }

    fn call<T>(&mut self, poll: impl FnOnce(&mut Engine<Byte>) -> Result<T, Stall>) -> Result<T, Stall> {
        if !std::mem::replace(&mut self.is_in_call, true) {
            self.engine.begin();
        }
        poll(&mut self.engine).inspect(|_| self.is_in_call = false)
    }

    fn notice(&mut self, outcome: u8) {
        self.state = self.state.wrapping_mul(5).wrapping_add(outcome).wrapping_add(1);
    }
}

impl Buffer for Byte {
    fn write(&mut self, _: u64, bytes: &[u8]) {
        self.0 = *bytes.first().unwrap_or(&self.0);
    }
}

impl Port for Link<'_> {
    fn take<T>(&mut self, consume: impl FnOnce(Arrival) -> T) -> Option<T> {
        self.inbox
            .pop_front()
            .map(|(source, bytes, end)| consume(Arrival { source, bytes: &bytes, end, is_digested: true }))
    }

    fn append(&mut self, to: Rank, len: usize, mut fill: impl FnMut(&mut [u8]) -> u32) -> usize {
        let mut bytes = vec![0; len];
        fill(&mut bytes);
        self.sent[to as usize].extend(&bytes);
        self.events.push(RankEvent::Appended { to: Destination::Rank(to), len: bytes.len() as u64 });
        bytes.len()
    }

    fn report(&mut self, report: Report) {
        if report == Report::NewGround {
            *self.ground = Some(self.sent.each_ref().map(Vec::len));
        }
        self.events.push(RankEvent::Report(report));
    }

    // No rank prints, and the engine itself records a miss before a send.
    fn missed(&mut self, _: Call) {}
}
