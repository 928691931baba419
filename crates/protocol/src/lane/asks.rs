//! Logger lanes: a rank has its receipts saved by ranks on its loggers' machines, and no daemon is woken.
//!
//! ```text
//!   rank ==== ask ====> any waiting rank on each of k-1 loggers ---> ring ---> that machine's daemon
//!        <== answer ===
//! ```
//!
//! The rank's own machine is the k-th logger, since its daemon reads the rank's ring even after a crash. Five rules make
//! an answer as good as a daemon's acknowledgement:
//!
//! 1. An *ask* has every receipt that is not safe: the rank's own, and those that it has been passed.
//! 2. It clears holds only once every one of its loggers has answered. See [`Asks`].
//! 3. None is made while a hold is in force that is for more than receipts. See [`Gate::askable`](super::Gate::askable).
//! 4. A rank keeps an ask and commits it before it answers. That fails once its daemon has closed the lane, which
//!    that does, and reads what was kept, before it says anything to a successor of the asker.
//!    See [`Machine::may_answer`](crate::machine::Machine::may_answer).
//! 5. No answer counts once the asker's daemon has withdrawn its loggers, which that does before the flush that follows
//!    a roster. See [`Machine::loggers_to_ask`](crate::machine::Machine::loggers_to_ask).

use super::{Clearance, Gate};
use crate::carry::{Carrier, Due};
use std::collections::VecDeque;
use std::ops::Range;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Ask<N> {
    clears: Clearance,
    /// How far into the table it reaches.
    cursor: u64,
    note: N,
}

/// The asks on one set of logger lanes, which lose nothing unless they lose all that follows. Each has a note of the driver's.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Asks<N> {
    /// For each logger, the number of the latest ask that it has answered. It then has all before that too.
    answered: Vec<u64>,
    asked: u64,
    cursor: u64,
    /// The latest asks, oldest first.
    open: VecDeque<Ask<N>>,
}

impl<N> Asks<N> {
    pub fn new(loggers: usize) -> Asks<N> {
        Asks { answered: vec![0; loggers], asked: 0, cursor: 0, open: VecDeque::new() }
    }

    /// Asks for all appends so far. Returns the number and the entries that must go to every logger, or `None` if the
    /// appends have to wait for the daemon, which has cleared so much.
    ///
    /// `keep` writes a record to the rank's own ring, and says where, unless that is full or sealed.
    pub fn ask<'a>(
        &mut self,
        gate: &Gate,
        carrier: &'a mut Carrier,
        by_daemon: Clearance,
        keep: impl FnOnce(&[u8]) -> Option<Range<u64>>,
        note: N,
    ) -> Option<(u64, &'a [u8])> {
        let clears = gate.askable(by_daemon)?;
        if let news @ [_, ..] = carrier.stage_own(Due::All)? {
            let record = keep(news)?;
            carrier.keep_own(record);
        }
        let cursor = carrier.cursor();
        let entries = carrier.frame(self.cursor)?;
        self.open.push_back(Ask { clears, cursor, note });
        (self.asked, self.cursor) = (self.asked + 1, cursor);
        Some((self.asked, entries))
    }

    /// Says whether that can be the logger's next answer. If not, its lane is broken.
    #[must_use]
    pub fn handle_answer(&mut self, logger: usize, number: u64) -> bool {
        let is_due = (self.answered[logger] + 1..=self.asked).contains(&number);
        if is_due {
            self.answered[logger] = number;
        }
        is_due
    }

    /// Whether this logger has yet to answer the latest ask.
    #[inline]
    pub fn awaits(&self, logger: usize) -> bool {
        self.answered[logger] < self.asked
    }

    /// If all have answered the oldest ask, clears its appends, and returns its note.
    pub fn settle(&mut self, gate: &mut Gate, carrier: &mut Carrier) -> Option<N> {
        let oldest = self.asked + 1 - self.open.len() as u64;
        let ask = self.open.pop_front_if(|_| self.answered.iter().all(|&number| number >= oldest))?;
        carrier.note_logged(ask.cursor);
        gate.by_loggers = ask.clears;
        Some(ask.note)
    }

    /// The note of the oldest ask that has not been settled.
    pub fn oldest(&self) -> Option<&N> {
        self.open.front().map(|ask| &ask.note)
    }

    /// Whether an ask is under way for appends that need so much.
    pub fn would_clear(&self, needs: Clearance) -> bool {
        self.open.back().is_some_and(|ask| ask.clears.covers(needs))
    }
}
