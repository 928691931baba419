//! One rank's program in motion. It is plain data, so a checkpoint is a clone, even in mid-call.

use super::one_sided::{ANSWERS, is_answered};
use super::{Act, Entry, Letter, Op, Prediction, Received, Record, Sight, Workload, wild};
use crate::rng::{Rng, mix};
use regrow_protocol::forecast::{Forecast, Outcomes};
use regrow_protocol::machine::Exit;
use regrow_protocol::rank::{
    Address, Answer, Buffer, Engine, HowMany, ONE_SIDED, OneSided, Pattern, PendingSend, Port, Query,
    Request, Stall, Status,
};
use regrow_protocol::receipt::{self, GLANCE_BITS, Outcome};
use regrow_protocol::{Destination, Mark, ORIGIN, Rank};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

/// In nanoseconds. A reading is recorded as the time since the one before.
const LONGEST_STEP: u64 = 1_000_000;

/// All that a program can reach.
pub trait System: Port {
    fn print(&mut self, to: Destination, place: usize, text: &[u8]);

    /// Something that differs from one reading to the next, and between incarnations.
    fn clock(&mut self) -> u64;

    fn note(&mut self, entry: Entry);
}

/// What a program needs next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Ran,
    /// It is polling, and found nothing.
    Missed,
    Compute(Duration),
    Child(Duration),
    Effect,
    Linger,
    Exit(Exit),
    Crash,
}

#[derive(Clone, Debug, Default)]
pub struct Bytes(Vec<u8>);

impl Buffer for Bytes {
    fn write(&mut self, offset: u64, bytes: &[u8]) {
        assert_eq!(offset, self.0.len() as u64, "a payload is written in order");
        self.0.extend_from_slice(bytes);
    }
}

/// The engine call that has been started, and must be repeated until it finishes.
#[derive(Clone, Debug)]
enum Call {
    None,
    Begun,
    Sending(PendingSend, Vec<u8>),
}

#[derive(Clone, Debug)]
pub struct Program {
    pub engine: Engine<Bytes>,
    pub record: Record,
    ops: Arc<[Op]>,
    sensitive: bool,
    prediction: Prediction,
    next: usize,
    call: Call,
    /// The number of the latest call, by the program's own count.
    number: receipt::Call,
    /// Each with its place in the record, if it is a receive.
    open: Vec<(Request, Option<usize>)>,
    /// Requests to wait for before anything else.
    due: Vec<(Request, Option<usize>)>,
    /// A sum over this step's messages, which their order does not affect.
    arrived: u64,
    latest_source: Rank,
    sent_to: BTreeMap<Rank, u64>,
    /// The source that the latest probe of any source found.
    probed: Option<Rank>,
    acts: usize,
    ranks: u32,
    /// Added to the length of the next message, by a program that has diverged.
    padding: usize,
    /// The thread that came first in the latest race.
    winner: u64,
    /// The origins of served messages, to be answered before anything else.
    unanswered: VecDeque<Rank>,
    /// Whether the latest call has ended early, and the present step with it.
    has_served: bool,
    /// How many polls for one-sided messages it has made.
    looks: u64,
    /// The latest call that tried to cancel a receive.
    cancel: receipt::Call,
}

impl Program {
    pub fn new(workload: &Workload, rank: Rank, carries: bool) -> Program {
        let prediction = workload.prediction;
        let mut engine = Engine::new(workload.ranks(), workload.unexpected_limit).with_carrying(carries);
        if workload.ops[rank as usize].iter().any(|op| matches!(op, Op::Serve { .. })) {
            engine.open_service(0..workload.ranks());
        }
        Program {
            engine: engine.with_timing(prediction.timing).with_evidence(prediction.evidence),
            prediction,
            number: ORIGIN,
            probed: None,
            acts: 0,
            ranks: workload.ranks(),
            record: Record { state: rank.into(), ..Record::default() },
            ops: workload.ops[rank as usize].clone(),
            sensitive: workload.sensitive,
            next: 0,
            call: Call::None,
            open: Vec::new(),
            due: Vec::new(),
            arrived: 0,
            latest_source: 0,
            padding: 0,
            winner: 0,
            unanswered: VecDeque::new(),
            has_served: false,
            looks: 0,
            cancel: 0,
            sent_to: BTreeMap::new(),
        }
    }

    /// How many ops it has finished.
    pub fn progress(&self) -> usize {
        self.next
    }

    pub fn op(&self) -> Op {
        self.ops[self.next]
    }

    /// Makes at most one call to the engine.
    pub fn step(&mut self, system: &mut impl System) -> Result<Step, Stall> {
        let step = self.try_step(system);
        if std::mem::take(&mut self.has_served) { Ok(Step::Ran) } else { step }
    }

    fn try_step(&mut self, system: &mut impl System) -> Result<Step, Stall> {
        let is_between_calls = matches!(self.call, Call::None) && self.op() != Op::Linger;
        if is_between_calls && system.clock() % 100 < self.prediction.wild {
            let (rng, next) = (&mut Rng::new(system.clock()), self.engine.next_numbers());
            self.engine.forecast(system, wild::draw(rng, next, self.ranks));
        }
        if let Some(&origin) = self.unanswered.front() {
            self.send(system, Address { to: origin, context: ANSWERS, tag: 0 }, 8, false)?;
            self.unanswered.pop_front();
            return Ok(Step::Ran);
        }
        if let Some(&(request, place)) = self.due.last() {
            let (status, buffer) =
                self.wait(system, true, |engine, system| engine.poll_wait(system, request))?;
            self.due.pop();
            place.into_iter().for_each(|place| self.take(system, place, status, buffer.as_ref()));
            return Ok(Step::Ran);
        }
        let mut step = Step::Ran;
        match self.op() {
            Op::Send { address, len, synchronous } => self.send(system, address, len, synchronous)?,
            Op::Reply { context, len } => {
                self.send(system, Address { to: self.latest_source, context, tag: 0 }, len, false)?;
            }
            Op::Post(pattern) => {
                let posted = self.post(system, pattern);
                self.open.push(posted);
            }
            Op::Probe { pattern, blocking } => {
                let Some(found) = self.probe(system, pattern, blocking)? else {
                    return Ok(self.miss(system));
                };
                // Programs expect to get what they have probed, even if they ask with wildcards again.
                let exact = Pattern { source: Some(found.source), tag: Some(found.tag), ..pattern };
                let posted = self.post(system, if self.next.is_multiple_of(2) { exact } else { pattern });
                self.record.receives.last_mut().expect("it was just posted").0 = exact;
                self.open.push(posted);
            }
            Op::Glance(pattern) => drop(self.probe(system, pattern, false)?),
            Op::Cancel => {
                let &(request, place) = self.open.last().expect("a receive was posted");
                if let (Call::None, Some(place)) = (&self.call, place) {
                    let call = (self.number | GLANCE_BITS) + 1;
                    self.act(system, Act::TryToCancel { receive: ORIGIN + place as u64, call });
                }
                self.call(|engine| engine.poll_cancel(system, request))?;
                self.cancel = self.number;
                self.due.extend(self.open.pop());
            }
            Op::Forget => self.engine.forget(self.open.pop().expect("a request is open").0),
            Op::Wait => self.due.extend(self.open.pop()),
            Op::Complete { .. } if self.open.is_empty() => {}
            Op::Complete { how_many, blocking } => return self.complete(system, how_many, blocking),
            Op::Serve { until } => {
                if self.looks % 4 == 3 {
                    let query = Query { requests: &[], how_many: HowMany::One, probe: None, blocking: false };
                    self.ask(system, query)?;
                    system.note(Entry::Saw(Sight::Miss { call: self.number, choice: None }));
                } else {
                    self.wait(system, false, Engine::poll_nothing)?;
                }
                self.looks += 1;
                if self.record.served.len() < until {
                    return Ok(self.miss(system));
                }
            }
            Op::Clock { coarse } => self.read_clock(system, coarse, u64::MAX)?,
            Op::Reading => {
                self.begin_glance();
                self.read_clock(system, false, LONGEST_STEP)?;
            }
            Op::Peek { stray: false } => {
                self.begin_glance();
                self.read_clock(
                    system,
                    true,
                    if self.next.is_multiple_of(8) { u64::MAX } else { LONGEST_STEP },
                )?;
            }
            Op::Peek { stray: true }
                if matches!(self.call, Call::None) && system.clock().is_multiple_of(2) => {}
            Op::Peek { stray: true } => {
                self.begin_glance();
                self.call(|engine| engine.poll_read(system, || Some(Outcome::Number(0))))?;
            }
            Op::Expect(source) => {
                let [_, wildcard, _] = self.engine.next_numbers();
                self.engine.forecast(system, Forecast::wildcard(wildcard, source));
            }
            Op::ExpectNamed => {
                let [first, ..] = self.engine.next_numbers();
                self.engine.forecast(system, Forecast { first, outcomes: Outcomes::Named { count: 1 } });
            }
            Op::Print(to) => self.print(system, to),
            Op::Race(turn) => {
                if turn == 0 {
                    self.winner = system.clock() % 3;
                }
                let line = |thread: u64| format!("thread {thread} has {:08x}\n", self.record.state as u32);
                let start = self.record.stdout.len() - turn as usize * line(turn).len();
                system.print(Destination::Stdout, start, line((self.winner + turn) % 3).as_bytes());
                self.record.stdout.extend(line(turn).into_bytes());
            }
            Op::Remark => {
                let unrecorded = system.clock();
                let line = format!("remark {:x}\n", unrecorded >> (unrecorded % 32));
                self.record.stderr.extend_from_slice(line.as_bytes());
                system.print(Destination::Stderr, self.next, line.as_bytes());
            }
            Op::Effect => step = Step::Effect,
            Op::Compute(time) => step = Step::Compute(time),
            Op::Child(time) => step = Step::Child(time),
            Op::Fold => {
                self.record.state = mix(self.record.state, std::mem::take(&mut self.arrived));
                self.record.steps += 1;
            }
            Op::Finish => self.call(|engine| engine.poll_finish(system))?,
            Op::Linger => return Ok(Step::Linger),
            Op::Exit(exit) => return Ok(Step::Exit(exit)),
            Op::Diverge => {
                let unrecorded = system.clock();
                self.record.state = mix(self.record.state, unrecorded);
                self.padding = [0, 200][unrecorded as usize % 2];
            }
            Op::Crash => return Ok(Step::Crash),
        }
        self.next += 1;
        Ok(step)
    }

    pub fn stop_lingering(&mut self) {
        assert_eq!(self.op(), Op::Linger);
        self.next += 1;
    }

    fn call<T>(&mut self, poll: impl FnOnce(&mut Engine<Bytes>) -> Result<T, Stall>) -> Result<T, Stall> {
        if let Call::None = self.call {
            self.engine.begin();
            (self.call, self.number) = (Call::Begun, (self.number | GLANCE_BITS) + 1);
        }
        poll(&mut self.engine).inspect(|_| self.call = Call::None)
    }

    /// A wait or a poll, which one-sided messages may end early.
    fn wait<S: System, T>(
        &mut self,
        system: &mut S,
        blocking: bool,
        poll: impl FnOnce(&mut Engine<Bytes>, &mut S) -> Result<T, Stall>,
    ) -> Result<T, Stall> {
        self.call(|engine| engine.poll_or_serve(system, blocking, poll))?.map_err(|messages| {
            self.serve(system, &messages);
            Stall::Pending
        })
    }

    fn serve(&mut self, system: &mut impl System, messages: &[OneSided]) {
        let first = self.record.served.len();
        for OneSided { source, payload } in messages {
            self.unanswered.extend(is_answered(payload.len()).then_some(source));
            let payload = Mark::START.after(payload);
            self.record.served.push(Letter { peer: *source, context: ONE_SIDED, tag: 0, payload });
            self.notice(mix((*source).into(), payload.digest));
        }
        system.note(Entry::Saw(Sight::Served {
            call: self.number,
            letters: self.record.served[first..].to_vec(),
        }));
        self.has_served = true;
    }

    /// Makes the next `call` a glance.
    fn begin_glance(&mut self) {
        if let Call::None = self.call {
            self.engine.begin_glance();
            (self.call, self.number) = (Call::Begun, self.number + 1);
        }
    }

    fn read_clock(&mut self, system: &mut impl System, coarse: bool, bound: u64) -> Result<(), Stall> {
        let reading = system.clock() % bound;
        let read = || (!coarse || reading.is_multiple_of(2)).then_some(Outcome::Number(reading));
        let found = self.call(|engine| engine.poll_read(system, read))?;
        self.notice(if let Some(Outcome::Number(time)) = found { time } else { 0 });
        let call = self.number;
        let answer = |outcome| Sight::Answer { call, choice: None, outcome, of: 0 };
        system.note(Entry::Saw(found.map_or(Sight::Miss { call, choice: None }, answer)));
        Ok(())
    }

    fn send(
        &mut self,
        system: &mut impl System,
        address: Address,
        len: usize,
        synchronous: bool,
    ) -> Result<(), Stall> {
        if let Call::None = self.call {
            let Address { to, context, tag } = address;
            let count = *self.sent_to.entry(to).and_modify(|count| *count += 1).or_insert(1);
            let seed = mix(mix(self.record.state, to.into()), count);
            let len = if self.sensitive && len > 0 { len + seed as usize % 4 } else { len };
            let len = len + std::mem::take(&mut self.padding);
            let payload: Vec<u8> = (0..).flat_map(|word| mix(seed, word).to_le_bytes()).take(len).collect();
            let letter = Letter { peer: to, context, tag, payload: Mark::START.after(&payload) };
            self.record.sent.push(letter);
            system.note(Entry::Sent(ORIGIN + count - 1, letter));
            self.call = Call::Sending(self.engine.start_send(address, &payload, synchronous), payload);
        }
        let Call::Sending(sending, payload) = &mut self.call else { unreachable!("one call at a time") };
        self.engine.poll_send(system, sending, payload)?;
        self.open.extend(sending.request.map(|request| (request, None)));
        self.call = Call::None;
        Ok(())
    }

    fn post(&mut self, system: &mut impl System, pattern: Pattern) -> (Request, Option<usize>) {
        self.record.receives.push((pattern, Received::Unseen));
        let [named, ..] = self.engine.next_numbers();
        let request = self.engine.receive(system, pattern, Bytes::default());
        let source = pattern.source.or(self.probed.filter(|_| self.engine.next_numbers()[0] > named));
        self.act(system, Act::Post(Pattern { source, ..pattern }));
        (request, Some(self.record.receives.len() - 1))
    }

    fn act(&mut self, system: &mut impl System, act: Act) {
        system.note(Entry::Did(self.acts, act));
        self.acts += 1;
    }

    fn take(&mut self, system: &mut impl System, place: usize, status: Status, buffer: Option<&Bytes>) {
        let (pattern, received) = &mut self.record.receives[place];
        let pattern = *pattern;
        if status.cancelled {
            *received = Received::Cancelled;
            self.notice(1);
            system.note(Entry::Saw(Sight::Answer {
                call: self.cancel,
                choice: None,
                outcome: Outcome::Cancelled { receive: regrow_protocol::ORIGIN + place as u64 },
                of: 0,
            }));
            let posted = self.post(system, pattern);
            return self.due.push(posted);
        }
        let payload = Mark::START.after(&buffer.expect("a receive gives its buffer back").0);
        assert_eq!(payload.position - Mark::START.position, status.len, "a payload is whole");
        let letter = Letter { peer: status.source, context: pattern.context, tag: status.tag, payload };
        *received = Received::Letter(letter);
        system.note(Entry::Saw(Sight::Delivery { receive: ORIGIN + place as u64, letter }));
        let gist = mix(mix(status.source.into(), status.tag as u64), payload.digest);
        self.arrived = self.arrived.wrapping_add(gist);
        if pattern.context != ANSWERS {
            self.latest_source = status.source;
        }
        self.notice(gist);
    }

    /// Also gives the query's number, if it was a choice.
    fn ask(&mut self, system: &mut impl System, query: Query) -> Result<(Answer, Option<u64>), Stall> {
        let [.., choice] = self.engine.next_numbers();
        let answer = self.wait(system, query.blocking, |engine, system| engine.poll_query(system, query))?;
        Ok((answer, Some(choice).filter(|&choice| self.engine.next_numbers()[2] > choice)))
    }

    fn probe(
        &mut self,
        system: &mut impl System,
        pattern: Pattern,
        blocking: bool,
    ) -> Result<Option<Status>, Stall> {
        let query = Query { requests: &[], how_many: HowMany::One, probe: Some(pattern), blocking };
        let (answer, choice) = self.ask(system, query)?;
        let found = if let Answer::Probed(status) = answer { Some(status) } else { None };
        self.probed = found.filter(|_| pattern.source.is_none()).map(|status| status.source).or(self.probed);
        self.notice(found.map_or(0, |status| mix(status.source.into(), status.len)));
        let (call, before) = (self.number, ORIGIN + self.record.receives.len() as u64);
        system.note(Entry::Saw(found.map_or(
            Sight::Miss { call, choice },
            |Status { source, tag, len, .. }| {
                let payload = Mark { position: ORIGIN + len, ..Mark::START };
                Sight::Probed {
                    call,
                    choice,
                    pattern,
                    before,
                    letter: Letter { peer: source, context: pattern.context, tag, payload },
                }
            },
        )));
        Ok(found)
    }

    fn complete(
        &mut self,
        system: &mut impl System,
        how_many: HowMany,
        blocking: bool,
    ) -> Result<Step, Stall> {
        if how_many == HowMany::All && blocking {
            self.due.append(&mut self.open);
            return Ok(Step::Ran);
        }
        let requests: Vec<Request> = self.open.iter().map(|&(request, _)| request).collect();
        let query = Query { requests: &requests, how_many, probe: None, blocking };
        let (answer, choice) = self.ask(system, query)?;
        let (indices, outcome) = match answer {
            Answer::One(index) => (vec![index], Outcome::One(index)),
            Answer::Several(indices) => (indices.clone(), Outcome::Several(indices)),
            Answer::All => ((0..requests.len() as u32).collect(), Outcome::All),
            Answer::Missed => {
                system.note(Entry::Saw(Sight::Miss { call: self.number, choice }));
                return Ok(self.miss(system));
            }
            Answer::Probed(_) => unreachable!("nothing was probed"),
        };
        system.note(Entry::Saw(Sight::Answer { call: self.number, choice, outcome, of: requests.len() }));
        for index in indices.into_iter().rev() {
            self.notice(index.into());
            self.due.push(self.open.remove(index as usize));
        }
        Ok(Step::Ran)
    }

    fn miss(&mut self, system: &mut impl System) -> Step {
        self.notice(2);
        if self.sensitive && self.record.state.is_multiple_of(16) {
            self.print(system, Destination::Stdout);
        }
        Step::Missed
    }

    fn print(&mut self, system: &mut impl System, to: Destination) {
        let line = format!("{:08x}\n", self.record.state as u32);
        let kept = if to == Destination::Stdout { &mut self.record.stdout } else { &mut self.record.stderr };
        // Remarks shift the lines of stderr, each of which has an op to itself.
        let place = if to == Destination::Stdout { kept.len() } else { self.next };
        kept.extend_from_slice(line.as_bytes());
        system.print(to, place, line.as_bytes());
    }

    /// Lets something that timing decided shape all that follows, in a program that is sensitive to it.
    fn notice(&mut self, outcome: u64) {
        if self.sensitive {
            self.record.state = mix(self.record.state, outcome);
        }
    }
}
