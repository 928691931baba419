//! The programs that simulated ranks run: lists of [`Op`]s, interpreted over the real engine.

mod diary;
mod failure_free;
mod one_sided;
mod phases;
mod program;
mod record;
mod wild;

pub(crate) use diary::{Act, Entry, Sight};
pub(crate) use failure_free::failure_free;
pub(crate) use program::{Program, Step, System};
pub(crate) use record::{Letter, Received, Record};

use regrow_protocol::machine::Exit;
use regrow_protocol::rank::{Address, HowMany, Pattern, Timing};
use regrow_protocol::{Destination, Rank};
use std::sync::Arc;
use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Workload {
    /// Indexed by rank.
    pub ops: Vec<Arc<[Op]>>,
    /// Whether all that a rank sends and prints depends on every earlier outcome of timing.
    /// Otherwise the answer is the same in every run.
    pub sensitive: bool,
    /// Beyond this many bytes of unexpected messages, the engine throttles.
    pub unexpected_limit: usize,
    pub prediction: Prediction,
}

/// How the ranks forecast.
#[derive(Clone, Copy, Debug)]
pub struct Prediction {
    pub timing: Timing,
    pub evidence: u32,
    /// The percentage of steps before which a wild forecast is written.
    pub wild: u64,
}

impl Prediction {
    pub const NONE: Prediction = Prediction { timing: Timing::After, evidence: 8, wild: 0 };
    pub const USUAL: Prediction = Prediction { timing: Timing::Ahead, ..Prediction::NONE };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Op {
    /// A synchronous send joins the open requests.
    Send {
        address: Address,
        len: usize,
        synchronous: bool,
    },
    /// Sends to the source of the latest message.
    Reply {
        context: u64,
        len: usize,
    },
    /// Adds a receive to the open requests.
    Post(Pattern),
    /// Probes until a message fits, and then posts a receive for it.
    Probe {
        pattern: Pattern,
        blocking: bool,
    },
    /// Probes once, and only notes the outcome.
    Glance(Pattern),
    /// Cancels the latest receive, and posts it again if that worked.
    Cancel,
    /// Forgets the latest request.
    Forget,
    /// Waits for the latest request.
    Wait,
    /// Asks about all open requests, until none is left.
    Complete {
        how_many: HowMany,
        blocking: bool,
    },
    /// Polls for one-sided messages, until it has served this many since the start. Most of those polls leave no receipt.
    Serve {
        until: usize,
    },
    /// Reads a clock. A coarse one often has nothing new to say.
    Clock {
        coarse: bool,
    },
    /// Like `Clock`, as a glance. A stray one is made only by some incarnations, and its result is ignored.
    Peek {
        stray: bool,
    },
    /// A glance at a fine clock, which has moved on by as many nanoseconds as a step may take.
    Reading,
    /// Forecasts that the next wildcard receive gets a message from this source.
    Expect(Rank),
    /// Forecasts the next receive that names its source.
    ExpectNamed,
    Print(Destination),
    /// Writes a line to stderr that differs in each incarnation, in its length too.
    Remark,
    /// Takes this turn of [`RACE`]. Timing decides which thread's line comes in which.
    Race(u64),
    /// Changes a file, for which it needs a lease.
    Effect,
    Compute(Duration),
    /// Waits this long for another program, which uses files. The rank cannot be captured or isolated meanwhile.
    Child(Duration),
    /// Ends a step of the program: what has arrived now shapes what is sent.
    Fold,
    /// The end of `MPI_Finalize`. Its barrier is ordinary messages, and is left out so that ranks may end at any point.
    Finish,
    /// Keeps the job alive until it has been healed and inspected.
    Linger,
    Exit(Exit),
    /// A flaw: the state, and the next message's length, come to depend on something that no receipt records.
    Diverge,
    /// A flaw: a segmentation fault, in every incarnation.
    Crash,
}

/// Three threads print a line each.
pub const RACE: [Op; 4] = [Op::Race(0), Op::Race(1), Op::Compute(Duration::from_micros(300)), Op::Race(2)];

impl Workload {
    /// A program of the given ops for each rank, followed by printing its answer and an orderly exit.
    pub fn of(ranks: impl IntoIterator<Item = Vec<Op>>) -> Workload {
        let ending = [Op::Fold, Op::Print(Destination::Stdout), Op::Finish, Op::Exit(Exit::Orderly(0))];
        let ops = ranks.into_iter().map(|ops| ops.into_iter().chain(ending).collect()).collect();
        Workload { ops, sensitive: false, unexpected_limit: 1 << 20, prediction: Prediction::NONE }
    }

    /// In each step, every rank sends to the next, receives from any, prints, and computes for 10 ms.
    pub fn ring(ranks: u32, steps: u64) -> Workload {
        let step = |rank: Rank, context| {
            [
                Op::send((rank + 1) % ranks, context, 40),
                Op::Post(Pattern { source: None, context, tag: None }),
                Op::Wait,
                Op::Fold,
                Op::Print(Destination::Stdout),
                Op::Compute(Duration::from_millis(10)),
            ]
        };
        Workload::of((0..ranks).map(|rank| (0..steps).flat_map(|context| step(rank, context)).collect()))
    }

    /// In each step, every rank does its work, and then trades a message with its four neighbours on a torus.
    pub fn halo(width: u32, height: u32, steps: u64, work: &[Op]) -> Workload {
        let ops = |rank: Rank| {
            let at = |right, down| (rank / width + down) % height * width + (rank + right) % width;
            let neighbours = [at(1, 0), at(width - 1, 0), at(0, 1), at(0, height - 1)];
            let mut step = work.to_vec();
            step.extend(
                neighbours.map(|from| Op::Post(Pattern { source: Some(from), context: 0, tag: None })),
            );
            step.extend(neighbours.map(|to| Op::send(to, 0, 40)));
            step.extend([Op::Complete { how_many: HowMany::One, blocking: true }, Op::Fold]);
            step.repeat(steps as usize)
        };
        Workload { prediction: Prediction::USUAL, ..Workload::of((0..width * height).map(ops)) }
    }

    pub fn ranks(&self) -> u32 {
        self.ops.len() as u32
    }

    pub fn contains(&self, wanted: impl Fn(&Op) -> bool) -> bool {
        self.ops.iter().flat_map(|ops| ops.iter()).any(wanted)
    }

    pub fn insert(&mut self, rank: Rank, at: usize, op: Op) {
        let mut ops = self.ops[rank as usize].to_vec();
        ops.insert(at, op);
        self.ops[rank as usize] = ops.into();
    }

    /// Puts `more` after each print.
    pub fn follow_prints_with(&mut self, more: &[Op]) {
        let followed = |&old: &Op| [&[old][..], if let Op::Print(_) = old { more } else { &[] }].concat();
        self.ops.iter_mut().for_each(|ops| *ops = ops.iter().flat_map(followed).collect());
    }

    /// Makes `rank` keep the job alive, once it has nothing else to do.
    pub fn linger(&mut self, rank: Rank) {
        self.insert(rank, self.ops[rank as usize].len() - 1, Op::Linger);
    }
}

impl Op {
    /// A standard send with tag 0.
    pub fn send(to: Rank, context: u64, len: usize) -> Op {
        Op::Send { address: Address { to, context, tag: 0 }, len, synchronous: false }
    }
}
