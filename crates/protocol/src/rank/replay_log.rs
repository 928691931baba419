//! The receipts that a restarted rank has yet to replay.

use crate::receipt::{Call, Receipt, Tally, is_glance};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct ReplayLog {
    bytes: Vec<u8>,
    /// Where the next receipt to replay starts.
    head: Cursor,
    /// That receipt and the start of the next. Every call looks at it, and a run of misses is millions of calls.
    decoded: Option<(Receipt, Cursor)>,
    /// No receipt between `head` and here concerns the current call or a later one.
    scout: Cursor,
    /// Likewise, for the tally of the current send or a later one.
    tally_scout: Cursor,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Cursor {
    offset: usize,
    /// That of the next [short receipt](crate::short_receipt).
    base: Call,
}

impl ReplayLog {
    pub fn new(bytes: Vec<u8>, base: Call) -> ReplayLog {
        let head = Cursor { offset: 0, base };
        ReplayLog { decoded: decode(&bytes, head), bytes, head, ..ReplayLog::default() }
    }

    pub fn remaining(&self) -> usize {
        self.bytes.len() - self.head.offset
    }

    pub fn head(&self) -> Option<Receipt> {
        self.decoded.as_ref().map(|(receipt, _)| receipt.clone())
    }

    /// Whether the next receipt is of a run of misses that goes on beyond `call`.
    #[inline]
    pub fn misses_beyond(&self, call: Call) -> bool {
        matches!(self.decoded, Some((Receipt::Missed { through }, _)) if through > call)
    }

    /// Returns the base of the next short receipt.
    pub fn pop(&mut self) -> Call {
        let (_, next) = self.decoded.take().expect("only a receipt that was seen is popped");
        (self.head, self.decoded) = (next, decode(&self.bytes, next));
        if self.remaining() == 0 {
            *self = ReplayLog::default();
        }
        next.base
    }

    /// The first receipt that is tied to a call, leaving out misses and glances from before `call`.
    ///
    /// Deliveries may be replayed in an earlier or later call than the one that made them, since the
    /// program cannot tell. Any other receipt binds its call to replay all that comes before it.
    pub fn next_bound(&mut self, call: Call) -> Option<Receipt> {
        let found = self.bounds(call).next();
        self.scout = found.as_ref().map_or(Cursor { offset: self.bytes.len(), base: 0 }, |it| it.0);
        found.map(|it| it.1)
    }

    /// All such receipts with their positions, for a call that need not have begun.
    pub fn bounds(&self, call: Call) -> impl Iterator<Item = (Cursor, Receipt)> {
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
            | Receipt::Receiver(_)
            | Receipt::Wrote(_)
            | Receipt::Backlog(_)
            | Receipt::Threads(_)
            | Receipt::Placed { .. }
            | Receipt::Forecast(_) => false,
            Receipt::Short(_) => unreachable!("it has been expanded"),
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

    #[inline]
    fn at(&self, cursor: Cursor) -> Option<(Receipt, Cursor)> {
        if cursor == self.head { self.decoded.clone() } else { decode(&self.bytes, cursor) }
    }
}

fn decode(bytes: &[u8], Cursor { offset, mut base }: Cursor) -> Option<(Receipt, Cursor)> {
    let (receipt, rest) = Receipt::decode(&bytes[offset..])?;
    Some((receipt.expand(&mut base), Cursor { offset: bytes.len() - rest.len(), base }))
}
