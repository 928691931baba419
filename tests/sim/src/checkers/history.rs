//! Each rank has one history.
//!
//! Whatever any incarnation has let out is that history. Its successors must write the same bytes
//! again, and receivers must get exactly those bytes, in order, in each of their own incarnations.
//! A successor checks its replay against what a receiver says it has, so no predecessor may add to that afterwards.

use super::{Common, Fact, Verdict, agrees, ensure, offset};
use regrow_protocol::{Destination, Incarnation, IncarnationId, ORIGIN, Rank};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct History {
    streams: BTreeMap<(Rank, Destination), Vec<u8>>,
    /// The latest incarnation of each source that each receiver has answered.
    answered: BTreeMap<(IncarnationId, Rank), Incarnation>,
}

impl History {
    pub fn observe(&mut self, fact: &Fact, common: &Common) -> Verdict {
        if let Fact::Delivered { incarnation_id, source, lane: Some(sender), .. } = *fact {
            ensure!(
                self.answered.get(&(incarnation_id, source)).is_none_or(|&answered| answered <= sender),
                "{incarnation_id:?} took bytes from a lane of rank {source} after its successor had been answered"
            );
        }
        match *fact {
            Fact::Answered { sender, by } if sender.incarnation > 0 => {
                let answered = self.answered.entry((by, sender.rank)).or_default();
                *answered = sender.incarnation.max(*answered);
            }
            _ if common.diverges => {}
            Fact::Appended { to: Destination::Stdout, .. }
            | Fact::Shipped { to: Destination::Stdout, .. }
                if common.races => {}
            Fact::Appended { incarnation_id, to, at, bytes }
                if incarnation_id.incarnation > 0 && common.is_current(incarnation_id) =>
            {
                let known = self.streams.entry((incarnation_id.rank, to)).or_default();
                ensure!(
                    agrees(known, at, bytes),
                    "{incarnation_id:?} wrote other bytes for {to:?} at {at} than had left"
                );
            }
            Fact::Shipped { incarnation_id, to, at, bytes, .. } => {
                let known = self.streams.entry((incarnation_id.rank, to)).or_default();
                ensure!(offset(at) <= known.len(), "{incarnation_id:?} skipped bytes for {to:?} before {at}");
                ensure!(
                    agrees(known, at, bytes),
                    "{incarnation_id:?} shipped other bytes to {to:?} at {at} than had left"
                );
                known.extend(bytes.get(known.len() - offset(at)..).unwrap_or_default());
            }
            Fact::Delivered { incarnation_id, source, bytes, end, .. } => {
                let known = self.streams.entry((source, Destination::Rank(incarnation_id.rank))).or_default();
                ensure!(
                    known.get(..offset(end)).is_some_and(|sent| sent.ends_with(bytes)),
                    "{incarnation_id:?} got bytes up to {end} that rank {source} never sent"
                );
            }
            _ => {}
        }
        Ok(())
    }
}

/// Compares the end of a delivery with the `pieces` that its sender has shipped, in order, and that are not history yet.
/// Gives the rest of it and where that ends, unless they differ.
pub fn strip_tentative<'a, 'b>(
    mut bytes: &'a [u8],
    mut end: u64,
    pieces: impl DoubleEndedIterator<Item = (u64, &'b [u8])>,
) -> Option<(&'a [u8], u64)> {
    for (at, piece) in pieces.rev() {
        if let Some(shipped) = end.checked_sub(at).and_then(|len| piece.get(..len as usize)) {
            let overlap = &shipped[shipped.len().saturating_sub(bytes.len())..];
            (bytes, end) = (bytes.strip_suffix(overlap)?, end - overlap.len() as u64);
        }
    }
    Some((bytes, if bytes.is_empty() { ORIGIN } else { end }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_delivery_must_end_with_the_unsafe_bytes_that_were_shipped() {
        let strip = |bytes: &'static [u8], end| {
            strip_tentative(bytes, end, [(10, &b"ebb"[..]), (13, b"flood")].into_iter())
        };
        assert_eq!(strip(b"anebbflo", 16), Some((&b"an"[..], 10)));
        assert_eq!(strip(b"loo", 17), Some((&[][..], ORIGIN)));
        assert_eq!(strip(b"anabbflo", 16), None);
    }
}
