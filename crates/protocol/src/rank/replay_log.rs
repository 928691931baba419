//! The receipts that a restarted rank has yet to replay.

use crate::receipt::{Call, Receipt, Tally, is_glance};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct ReplayLog {
    bytes: Vec<u8>,
    /// Where the next receipt to replay starts.
    head: usize,
    /// No receipt between `head` and here concerns the current call or a later one.
    scout: usize,
    /// Likewise, for the tally of the current send or a later one.
    tally_scout: usize,
}

impl ReplayLog {
    pub fn new(bytes: Vec<u8>) -> ReplayLog {
        ReplayLog { bytes, ..ReplayLog::default() }
    }

    pub fn remaining(&self) -> usize {
        self.bytes.len() - self.head
    }

    pub fn head(&self) -> Option<Receipt> {
        self.at(self.head).map(|(receipt, _)| receipt)
    }

    pub fn pop(&mut self) {
        (_, self.head) = self.at(self.head).expect("only a receipt that was seen is popped");
        if self.remaining() == 0 {
            *self = ReplayLog::default();
        }
    }

    /// The first receipt that is tied to a call, leaving out misses and glances from before `call`.
    ///
    /// Deliveries may be replayed in an earlier or later call than the one that made them, since the
    /// program cannot tell. Any other receipt binds its call to replay all that comes before it.
    pub fn next_bound(&mut self, call: Call) -> Option<Receipt> {
        self.scout = self.scout.max(self.head);
        loop {
            match self.at(self.scout)? {
                (
                    Receipt::Delivery { .. } | Receipt::Sent(_) | Receipt::Printed(_) | Receipt::Forecast(_),
                    next,
                ) => self.scout = next,
                (Receipt::Missed { through }, next) if through < call => self.scout = next,
                (Receipt::Decided { call: made, .. }, next) if made < call && is_glance(made) => {
                    self.scout = next
                }
                (receipt, _) => return Some(receipt),
            }
        }
    }

    /// Whether the first execution had made other sends, when it had made as many.
    pub fn contradicts(&mut self, sends: Tally) -> bool {
        self.tally_scout = self.tally_scout.max(self.head);
        loop {
            match self.at(self.tally_scout) {
                Some((Receipt::Sent(tally), _)) if tally.count >= sends.count => {
                    return tally.count == sends.count && tally != sends;
                }
                Some((_, next)) => self.tally_scout = next,
                None => return false,
            }
        }
    }

    fn at(&self, position: usize) -> Option<(Receipt, usize)> {
        let (receipt, rest) = Receipt::decode(&self.bytes[position..])?;
        Some((receipt, self.bytes.len() - rest.len()))
    }
}
