//! Carried receipts as daemons keep and exchange them: stretches of bytes, with no holders.

use crate::IncarnationId;
use crate::carry::Entry;
use std::collections::BTreeMap;

/// Some of the receipts that one incarnation made itself, which are counted in bytes from 0. Unlike an [`Entry`], it says
/// nothing of what is safe, and may begin within a receipt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stretch<'a> {
    pub origin: IncarnationId,
    pub start: u64,
    pub receipts: &'a [u8],
}

impl<'a> From<Entry<'a>> for Stretch<'a> {
    fn from(entry: Entry<'a>) -> Stretch<'a> {
        Stretch { origin: entry.origin, start: entry.at, receipts: entry.bytes }
    }
}

impl Stretch<'_> {
    pub fn end(&self) -> u64 {
        self.start.saturating_add(self.receipts.len() as u64)
    }

    pub fn encode(&self, list: &mut Vec<u8>) {
        Entry { origin: self.origin, safe: 0, at: self.start, bytes: self.receipts }.encode(list);
    }

    /// Those in `list`, up to the first that is malformed.
    pub fn all(list: &[u8]) -> impl Iterator<Item = Stretch<'_>> {
        Entry::all(list).flatten().map(Stretch::from)
    }
}

/// A union of stretches. No two of them overlap or touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Stretches(BTreeMap<(IncarnationId, u64), Vec<u8>>);

impl Stretches {
    pub fn add(&mut self, new: Stretch) {
        if new.end() == new.start || new.end() == u64::MAX {
            return;
        }
        let origin = new.origin;
        // Those of one ring come in order.
        if let Some((&(of, start), last)) = self.0.range_mut(..=(origin, u64::MAX)).next_back()
            && (of, start + last.len() as u64) == (origin, new.start)
        {
            return last.extend_from_slice(new.receipts);
        }
        let start = self.reaching(origin, new.start).map_or(new.start, |before| before.start);
        let later = (origin, start + 1)..=(origin, new.end());
        let last = self.0.extract_if(later, |_, _| true).last();
        let joined = self.0.entry((origin, start)).or_default();
        let mut extend = |at: u64, bytes: &[u8]| {
            let known = start + joined.len() as u64 - at;
            joined.extend_from_slice(bytes.get(known as usize..).unwrap_or_default());
        };
        extend(new.start, new.receipts);
        last.into_iter().for_each(|((_, at), bytes)| extend(at, &bytes));
    }

    pub fn iter(&self) -> impl Iterator<Item = Stretch<'_>> {
        self.0.iter().map(|(&(origin, start), receipts)| Stretch { origin, start, receipts })
    }

    /// The receipts of `origin` from `start` up to the first gap.
    pub fn rest(&self, origin: IncarnationId, start: u64) -> &[u8] {
        self.reaching(origin, start).map_or(&[], |first| &first.receipts[(start - first.start) as usize..])
    }

    /// A list for [`Stretch::all`].
    pub fn encode(&self) -> Vec<u8> {
        let mut list = Vec::new();
        self.iter().for_each(|stretch| stretch.encode(&mut list));
        list
    }

    /// The one that contains `position`, or ends there.
    fn reaching(&self, origin: IncarnationId, position: u64) -> Option<Stretch<'_>> {
        let (&(_, start), receipts) = self.0.range((origin, 0)..=(origin, position)).next_back()?;
        Some(Stretch { origin, start, receipts }).filter(|stretch| stretch.end() >= position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use std::collections::BTreeSet;

    proptest! {
        #[test]
        fn a_union_has_each_byte_that_was_added_in_the_fewest_stretches(
            added in prop::collection::vec((0..2u32, 0..40u8, 0..9u8), 0..16),
            start in 0..50u8,
        ) {
            let origin = |rank| IncarnationId { rank, incarnation: 0 };
            let (mut union, mut each) = (Stretches::default(), BTreeSet::new());
            for (rank, start, len) in added {
                let receipts = Vec::from_iter(start..start + len);
                union.add(Stretch { origin: origin(rank), start: start.into(), receipts: &receipts });
                each.extend(receipts.into_iter().map(|byte| (rank, byte)));
            }
            let list = union.encode();
            let read = Stretch::all(&list).flat_map(|it| it.receipts.iter().map(move |&byte| (it.origin.rank, byte)));
            prop_assert!(read.eq(each.iter().copied()));
            prop_assert!(Stretch::all(&list).all(|it| it.start == u64::from(it.receipts[0])));
            prop_assert!(Stretch::all(&list).all(|it| !each.contains(&(it.origin.rank, it.end() as u8))));
            let rest = Vec::from_iter((start..).take_while(|&byte| each.contains(&(0, byte))));
            prop_assert_eq!(union.rest(origin(0), start.into()), rest);
        }
    }
}
