//! What one search covers: the machines, the programs, and what goes wrong.

use crate::Bug;
use crate::process::MOST_RANKS;
use regrow_protocol::carry::Mode;
use regrow_protocol::{Copies, Rank};

/// One step of a rank's program.
///
/// One that ends with `Finish` runs the real engine. Any other has one peer, for `Send` and `Receive`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Makes a receipt. Every incarnation that is free to choose chooses differently.
    Choose,
    /// Sends a byte that depends on its place in the stream, and on every choice so far.
    Send,
    /// Waits for a byte, and makes a receipt.
    Receive,
    /// Like `Choose`, but the receipt may be carried.
    Observe,
    /// Like `Send`, to this rank. The byte also depends on those that it has awaited.
    Tell(Rank),
    /// Waits for the next byte of its only source, as a receive does that was forecast long ago.
    Await(Rank),
    /// Answers the daemon's request for a capture, which follows any new receipt. Replay skips it.
    Checkpoint,
    /// The same, but it goes on if there is no request. No time passes here, so one that is put off may never come.
    CheckpointIfAsked,
    /// Forecasts all of the program's later receives, and its choices. Every possible forecast is tried.
    Foretell,
    /// Posts a receive from this source, or from any.
    Post(Option<Rank>),
    /// Posts a receive that accepts only a `SendTagged` of this source.
    PostTagged(Rank),
    /// Waits for the latest receive.
    Wait,
    WaitAny,
    /// Asks once whether any receive is complete.
    Poll,
    /// Asks once whether this source has a message that no receive has got.
    Probe(Rank),
    /// Sends a byte that depends on all that timing has decided.
    SendTo(Rank),
    SendTagged(Rank),
    /// The same, as a one-sided message.
    Put(Rank),
    /// From here on, its waits and polls serve one-sided messages.
    Expose,
    Finish,
}

#[derive(Clone, Copy, Debug)]
pub enum Victim {
    HomeOf(Rank),
    /// Each machine that has no rank is tried.
    Bystander,
}

/// Machines are lost only while `can_lose` says that one may be.
#[derive(Clone, Copy, Debug)]
pub enum Fault {
    /// The rank is restarted where it is.
    Crash(Rank),
    /// The rank is restarted elsewhere. Its old machine stays a replica, and runs it until it hears.
    Move(Rank),
    /// The machine is gone, with its disk. What it had sent may still arrive.
    Die(Victim),
    /// The machine is declared lost, but goes on as a zombie.
    Replace(Victim),
    /// Any one copy of a checkpoint rots. Its vault finds out when it next reads it.
    Damage,
    /// The rank's machine stops waiting for whatever it waits for, such as an announcement or a notice.
    Impatience(Rank),
}

#[derive(Clone, Copy, Debug)]
#[must_use]
pub struct Scenario {
    pub k: usize,
    pub machines: usize,
    /// Indexed by rank. Each rank starts on the machine with its number.
    pub programs: &'static [&'static [Step]],
    /// How many steps of each program are run, and all their messages delivered, before the search.
    pub calm: [usize; MOST_RANKS],
    /// These happen in this order, each at any moment.
    pub faults: &'static [Fault],
    /// How often a packet may overtake its like, be repeated, fail, or have its answers delayed.
    /// Delaying a packet, even for ever, is always free.
    pub mishaps: u8,
    /// The source and the receiver of each lane. Those ends that can be are opened after the calm steps.
    pub lanes: &'static [(Rank, Rank)],
    /// How often a driver may open or close an end, lose a piece on a lane, or leave a rank's bytes to its daemon.
    pub whims: u8,
    pub mode: Mode,
    pub copies: Copies,
    /// The machine to which the first incarnation of rank 0 has a logger lane. Then k must be 2.
    pub logger: Option<usize>,
    /// Whether each sweep follows the last at once while anything is held. Otherwise there are only those of a repair.
    pub sweeps: bool,
    /// Whether a stream's first bytes get their receipt, as in a real job, even if ranks forecast or carry. In other scenarios they always do.
    pub notes_receivers: bool,
    /// Whether machines that have no rank hear of rosters, and so retire their replicas.
    pub bystanders_learn: bool,
    /// Whether checkpoints lean on each other. Otherwise each rank takes its own alone, with whole tails.
    pub leans: bool,
    /// Whether a rank waits for a restarted receiver to capture again. Otherwise it stores its tail.
    pub has_heavy_tails: bool,
    /// Only payloads, lanes, receipts, wait-for probes and rosters take time. All else arrives, or is decided, at once.
    pub is_brisk: bool,
    /// In a brisk scenario, the only machine that hears of rosters late. Without one, any may.
    pub laggard: Option<usize>,
    /// The faults exceed k-1, so the job may halt. It still may not go on from the wrong state.
    pub may_halt: bool,
    pub bug: Option<Bug>,
    /// Which of its [`guesses`](Scenario::guesses) a search is for.
    pub guess: usize,
}

impl Scenario {
    pub const fn new(programs: &'static [&'static [Step]], faults: &'static [Fault]) -> Scenario {
        Scenario {
            k: 2,
            machines: 4,
            programs,
            calm: [0; MOST_RANKS],
            faults,
            mishaps: 0,
            lanes: &[],
            whims: 0,
            mode: Mode::Daemon,
            copies: Copies::Whole,
            logger: None,
            sweeps: false,
            notes_receivers: false,
            bystanders_learn: false,
            leans: false,
            has_heavy_tails: false,
            is_brisk: false,
            laggard: None,
            may_halt: false,
            bug: None,
            guess: 0,
        }
    }

    pub const fn replicas(self, k: usize, machines: usize) -> Scenario {
        Scenario { k, machines, ..self }
    }

    pub const fn storing(self, copies: Copies) -> Scenario {
        Scenario { copies, ..self }
    }

    pub const fn calm(self, calm: usize) -> Scenario {
        Scenario { calm: [calm; MOST_RANKS], ..self }
    }

    pub const fn calm_by_rank(self, first: usize, second: usize) -> Scenario {
        Scenario { calm: [first, second, 0], ..self }
    }

    pub const fn lanes(self, lanes: &'static [(Rank, Rank)]) -> Scenario {
        Scenario { lanes, ..self }
    }

    /// Every machine takes part in a gather, and so must hear of rosters.
    pub const fn carrying(self) -> Scenario {
        Scenario { mode: Mode::Carry, ..self.bystanders_learn() }
    }

    pub const fn asking(self, logger: usize) -> Scenario {
        Scenario { logger: Some(logger), ..self.carrying() }
    }

    pub const fn noting_receivers(self) -> Scenario {
        Scenario { notes_receivers: true, ..self }
    }

    pub const fn sweeping(self) -> Scenario {
        Scenario { sweeps: true, ..self }
    }

    pub const fn whims(self, whims: u8) -> Scenario {
        Scenario { whims, ..self }
    }

    pub const fn mishaps(self, mishaps: u8) -> Scenario {
        Scenario { mishaps, ..self }
    }

    pub const fn bystanders_learn(self) -> Scenario {
        Scenario { bystanders_learn: true, ..self }
    }

    pub const fn leaning(self) -> Scenario {
        Scenario { leans: true, ..self }
    }

    /// Whether it matters when a restarted rank is repaired, which otherwise only multiplies the rosters.
    pub fn depends_on_repairs(&self) -> bool {
        self.leans
            || self.faults.iter().skip(1).any(|fault| matches!(fault, Fault::Die(_) | Fault::Replace(_)))
    }

    pub const fn brisk(self) -> Scenario {
        Scenario { is_brisk: true, ..self }
    }

    pub const fn laggard(self, machine: usize) -> Scenario {
        Scenario { laggard: Some(machine), ..self.brisk() }
    }

    pub const fn may_halt(self) -> Scenario {
        Scenario { may_halt: true, ..self }
    }

    pub const fn guess(self, guess: usize) -> Scenario {
        Scenario { guess, ..self }
    }

    pub const fn with(self, bug: Bug) -> Scenario {
        Scenario { bug: Some(bug), ..self }
    }
}
