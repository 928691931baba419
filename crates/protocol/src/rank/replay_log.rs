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
        let found = self.bounds(call).next();
        self.scout = found.as_ref().map_or(self.bytes.len(), |it| it.0);
        found.map(|it| it.1)
    }

    /// All such receipts with their positions, for a call that need not have begun.
    pub fn bounds(&self, call: Call) -> impl Iterator<Item = (usize, Receipt)> {
        let mut scout = self.scout.max(self.head);
        let all = std::iter::from_fn(move || {
            let (receipt, next) = self.at(scout)?;
            Some((std::mem::replace(&mut scout, next), receipt))
        });
        all.filter(move |(_, receipt)| match *receipt {
            Receipt::Missed { through } => through >= call,
            Receipt::Decided { call: made, .. } => made >= call || !is_glance(made),
            Receipt::Acknowledged { .. } => true,
            Receipt::Delivery { .. }
            | Receipt::Sent(_)
            | Receipt::Printed(_)
            | Receipt::Stderr { .. }
            | Receipt::Fence
            | Receipt::Forecast(_) => false,
        })
    }

    /// The receipts that may concern the current call or a later one.
    pub fn ahead(&self) -> impl Iterator<Item = Receipt> {
        let first = self.at(self.scout.max(self.head));
        std::iter::successors(first, |&(_, next)| self.at(next)).map(|(receipt, _)| receipt)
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
