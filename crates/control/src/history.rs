//! A machine's copy of the ledger, and the latest decisions, for passing on to others.

use crate::{Command, Ledger};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// A machine that has missed more than these gets the whole ledger.
const DECISIONS_KEPT: usize = 128;

/// What one entry of Raft's log holds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Batch {
    pub unix_ms: u64,
    pub commands: Vec<Command>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Decision {
    /// The index of the decision before it, or 0 for the start.
    pub follows: u64,
    /// Its place in Raft's log.
    pub index: u64,
    /// A [`Batch`], encoded. That is a tenth of its size, and many are kept.
    pub batch: Vec<u8>,
}

/// Decisions come from Raft and from other machines, whichever is first. It never falls behind Raft.
pub(crate) struct History {
    pub ledger: Ledger,
    /// 0 until the start.
    pub index: u64,
    recent: VecDeque<Decision>,
}

impl History {
    pub fn new(ledger: Ledger) -> History {
        History { ledger, index: 0, recent: VecDeque::new() }
    }

    /// Takes the next entry that this machine's own Raft has committed.
    pub fn commit(&mut self, index: u64, batch: Batch) {
        let counts = self.index > 0 || matches!(batch.commands.first(), Some(Command::Start(_)));
        if counts && index > self.index {
            let batch = postcard::to_stdvec(&batch).expect("a Vec accepts every write");
            self.follow(Decision { follows: self.index, index, batch });
        }
    }

    /// Applies `decision` if it is the next.
    pub fn follow(&mut self, decision: Decision) {
        if decision.follows != self.index {
            return;
        }
        let Ok(Batch { unix_ms, commands }) = postcard::from_bytes(&decision.batch) else { return };
        self.ledger.apply(unix_ms, &commands);
        self.index = decision.index;
        if self.recent.len() == DECISIONS_KEPT {
            self.recent.pop_front();
        }
        self.recent.push_back(decision);
    }

    pub fn install(&mut self, index: u64, ledger: Ledger) {
        if index > self.index {
            *self = History { ledger, index, recent: VecDeque::new() };
        }
    }

    /// The decisions that follow `index`, if all are still here.
    pub fn after(&self, index: u64) -> Option<Vec<Decision>> {
        let first = self.recent.iter().position(|decision| decision.follows == index)?;
        Some(self.recent.range(first..).cloned().collect())
    }
}
