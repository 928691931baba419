//! A live [`Engine`] that is given arbitrary receipts and forecasts to replay, and arbitrary streams of envelopes.

use crate::{decode_all, encode};
use regrow_protocol::forecast::{Forecast, Outcomes};
use regrow_protocol::rank::envelope::{Envelope, Header, trailer};
use regrow_protocol::rank::{
    Address, Arrival, Buffer, Engine, HowMany, Pattern, Port, Query, Report, Stall, Timing,
};
use regrow_protocol::receipt::{Outcome, Receipt};
use regrow_protocol::{Mark, ORIGIN, Rank};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

const RANKS: u8 = 3;

#[derive(Serialize, Deserialize)]
enum Step {
    Arrive {
        source: u8,
        bytes: Vec<u8>,
    },
    Receive {
        source: Option<u8>,
        tag: Option<i32>,
    },
    SendSynchronously {
        to: u8,
    },
    Wait,
    Query {
        how_many: u8,
        probes: bool,
        blocking: bool,
    },
    Cancel,
    Read,
    Capture,
    /// Glances at a clock this many times, this many microseconds apart.
    Time {
        readings: u8,
        apart: u16,
    },
    StopHoldingOut,
    /// Arbitrary bytes hardly ever make an envelope that is sealed.
    ArriveSealed {
        source: u8,
        tag: i32,
        len: u64,
        synchronous: bool,
        payload: Vec<u8>,
    },
    Forget,
}

struct Sink;

impl Buffer for Sink {
    fn write(&mut self, _: u64, _: &[u8]) {}
}

struct Link {
    inbox: VecDeque<(Rank, Vec<u8>)>,
    ends: [Mark; RANKS as usize],
}

impl Port for Link {
    fn take<T>(&mut self, consume: impl FnOnce(Arrival) -> T) -> Option<T> {
        let (source, bytes) = self.inbox.pop_front()?;
        let end = &mut self.ends[source as usize];
        *end = end.after(&bytes);
        Some(consume(Arrival { source, bytes: &bytes, end: *end, is_digested: source == 0 }))
    }

    fn append(&mut self, _: Rank, len: usize, mut fill: impl FnMut(&mut [u8]) -> u32) -> usize {
        fill(&mut vec![0; len]);
        len
    }

    fn report(&mut self, _: Report) {}

    fn missed(&mut self, _: u64) {}
}

pub fn feed(bytes: &[u8]) {
    let Ok((receipts, steps)) = postcard::take_from_bytes(bytes) else { return };
    // A call that stalls ends the run: the program would be stuck in it, or halted.
    let _ = run(receipts, steps);
}

fn run(receipts: Vec<u8>, steps: &[u8]) -> Result<(), Stall> {
    let link = &mut Link { inbox: VecDeque::new(), ends: [Mark::START; _] };
    let rank = |byte: u8| Rank::from(byte % RANKS);
    let mut engine = Engine::new(RANKS.into(), 100).with_timing(Timing::Ahead).with_evidence(1);
    let (mut requests, mut now) = (Vec::new(), 0);
    engine.resume(link, receipts)?;
    for step in decode_all(steps) {
        if let Step::Wait | Step::Query { .. } | Step::Cancel | Step::Read = step {
            engine.begin();
        }
        match step {
            Step::Arrive { source, bytes } => link.inbox.push_back((rank(source), bytes)),
            Step::ArriveSealed { source, tag, len, synchronous, payload } => {
                let waiting = link.inbox.iter().filter(|piece| piece.0 == rank(source));
                let start =
                    waiting.fold(link.ends[rank(source) as usize], |mark, piece| mark.after(&piece.1));
                let envelope = Envelope { context: 0, tag, len, synchronous };
                link.inbox.push_back((rank(source), sealed(start, envelope, &payload)));
            }
            Step::Receive { source, tag } => {
                requests.push(engine.receive(
                    link,
                    Pattern { source: source.map(rank), context: 0, tag },
                    Sink,
                ));
            }
            Step::SendSynchronously { to } => {
                let mut sending = engine.start_send(Address { to: rank(to), context: 0, tag: 0 }, &[], true);
                engine.poll_send(link, &mut sending, &[])?;
                requests.extend(sending.request);
            }
            Step::Wait => _ = requests.pop().map(|request| engine.poll_wait(link, request)).transpose()?,
            Step::Query { how_many, probes, blocking } => {
                let how_many = [HowMany::One, HowMany::Several, HowMany::All][usize::from(how_many % 3)];
                let probe = probes.then_some(Pattern { source: None, context: 0, tag: None });
                engine.poll_query(link, Query { requests: &requests, how_many, probe, blocking })?;
            }
            Step::Cancel => requests.last().map_or(Ok(()), |&request| engine.poll_cancel(link, request))?,
            Step::Read => drop(engine.poll_read(link, || Some(Outcome::Number(1)))?),
            Step::Capture => drop(engine.capture(link)?),
            Step::Time { readings, apart } => {
                for _ in 0..readings {
                    now += 1000 * u64::from(apart);
                    engine.begin_glance();
                    engine.poll_read(link, || Some(Outcome::Number(now)))?;
                }
            }
            Step::Forget => requests.pop().into_iter().for_each(|request| engine.forget(request)),
            Step::StopHoldingOut => engine.stop_holding_out(),
        }
    }
    Ok(())
}

fn sealed(start: Mark, envelope: Envelope, payload: &[u8]) -> Vec<u8> {
    let mut bytes = [&Header::Message(envelope).encode(), payload].concat();
    bytes.extend(trailer(start.after(&bytes).digest));
    bytes
}

/// A stream of these payloads, each with whether it is synchronous.
fn messages(payloads: &[(bool, &[u8])]) -> Vec<u8> {
    let mut bytes = Vec::new();
    for &(synchronous, payload) in payloads {
        let envelope = Envelope { context: 0, tag: 0, len: payload.len() as u64, synchronous };
        bytes.extend(sealed(Mark::START.after(&bytes), envelope, payload));
    }
    bytes
}

pub fn samples() -> Vec<Vec<u8>> {
    let mut bytes = messages(&[(true, &[7, 7]), (false, &[])]);
    bytes.extend(Header::Acknowledgement(ORIGIN).encode());
    let receipts = encode(&[
        Receipt::Delivery { source: 1, sequence: ORIGIN, receive: ORIGIN },
        Receipt::Decided { call: ORIGIN + 1, outcome: Outcome::Several(vec![0]) },
        Receipt::Missed { through: ORIGIN + 2 },
        Receipt::Acknowledged { call: ORIGIN + 3 },
        Receipt::Decided { call: ORIGIN + 3, outcome: Outcome::Probed { source: 1, sequence: ORIGIN + 1 } },
    ]);
    let steps = encode(&[
        Step::Arrive { source: 1, bytes },
        Step::Receive { source: None, tag: None },
        Step::Query { how_many: 1, probes: false, blocking: true },
        Step::Read,
        Step::Query { how_many: 0, probes: true, blocking: false },
        Step::SendSynchronously { to: 1 },
        Step::Cancel,
        Step::Wait,
        Step::Capture,
    ]);
    let samples = [receipts, Vec::new()].map(|receipts| [encode(&receipts), steps.clone()].concat());
    let forecasts = [100_000, u64::MAX].map(|time| forecast_sample(time, messages(&[(false, &[][..]); 6])));
    [samples, forecasts].concat()
}

/// Follows forecasts of each kind until a verdict comes, and then goes on long enough to make its own.
fn forecast_sample(time: u64, bytes: Vec<u8>) -> Vec<u8> {
    let forecast = |outcomes| Receipt::Forecast(Forecast { first: ORIGIN, outcomes });
    let receipts = encode(&[
        forecast(Outcomes::Named { count: 3 }),
        forecast(Outcomes::Wildcards { count: 9, lead: 0, cycle: vec![1, 2] }),
        forecast(Outcomes::Choices { count: 2 }),
        Receipt::Decided { call: ORIGIN + 1, outcome: Outcome::Number(time) },
    ]);
    let start = encode(&[
        Step::Time { readings: 2, apart: 100 },
        Step::Arrive { source: 1, bytes },
        Step::Arrive { source: 2, bytes: Vec::new() },
    ]);
    let lap = encode(&[
        Step::Receive { source: None, tag: None },
        Step::Query { how_many: 0, probes: false, blocking: true },
        Step::StopHoldingOut,
        Step::Wait,
        Step::Time { readings: 40, apart: 100 },
        Step::SendSynchronously { to: 1 },
        Step::Forget,
    ]);
    [encode(&receipts), start, lap.repeat(6)].concat()
}
