//! The carried receipts that a machine holds outside its ranks' rings, until a sweep frees them.
//!
//! They come from the ranks that it logs for, from gathers, and from rings after a restart. Only a gather decodes them.

use super::stretches::{Stretch, Stretches};
use crate::message::Want;
use crate::{IncarnationId, Rank};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;

/// Stretches from the ring of `owner`, before `end`. Each depends only on what is safe, or in the same owner's lots.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Lot {
    owner: IncarnationId,
    end: u64,
    list: Vec<u8>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Pool {
    lots: VecDeque<Lot>,
    freed: u64,
    /// How much of each owner's ring is known to be safe.
    safe: BTreeMap<IncarnationId, u64>,
    /// Each rank's latest incarnation to end on this machine, and how many bytes of its own receipts others may hold.
    ended: BTreeMap<Rank, (IncarnationId, u64)>,
}

impl Pool {
    /// The `end` of a lot that is safe already, and of one that will never be known to be.
    pub const SAFE: u64 = 0;
    pub const UNSAFE: u64 = u64::MAX;

    pub fn keep(&mut self, owner: IncarnationId, end: u64, list: Vec<u8>) {
        if !list.is_empty() {
            self.safe.entry(owner).or_default();
            self.lots.push_back(Lot { owner, end, list });
        }
    }

    pub fn note_safe(&mut self, owner: IncarnationId, end: u64) {
        self.safe.entry(owner).and_modify(|safe| *safe = end.max(*safe));
    }

    /// All that is left of the owner's ring has been pooled.
    pub fn note_end(&mut self, owner: IncarnationId, shared: u64) {
        self.ended.insert(owner.rank, (owner, shared));
    }

    /// Whether no other machine can add to what is `found`. A rank writes its receipts to its own ring before they leave,
    /// behind all that they depend on.
    pub fn has_all(&self, want: Want, found: &Stretches) -> bool {
        let end = want.start + found.rest(want.origin, want.start).len() as u64;
        self.ended
            .get(&want.origin.rank)
            .is_some_and(|&(owner, shared)| owner == want.origin && end >= shared)
    }

    /// The numbers of the lots that it has.
    pub fn kept(&self) -> Range<u64> {
        self.freed..self.freed + self.lots.len() as u64
    }

    pub fn free(&mut self, end: u64) {
        if end > self.freed {
            self.lots.drain(..(end - std::mem::replace(&mut self.freed, end)) as usize);
            let owners = BTreeSet::from_iter(self.lots.iter().map(|lot| lot.owner));
            self.safe.retain(|owner, _| owners.contains(owner));
        }
    }

    pub fn bytes(&self) -> u64 {
        self.lots.iter().map(|lot| lot.list.len() as u64).sum()
    }

    /// What is wanted, and all that is unsafe of what that, or a logger's copy of the same ranks' receipts, may depend on.
    pub fn find(&self, wants: &[Want]) -> Stretches {
        let wants = BTreeMap::from_iter(wants.iter().map(|want| (want.origin.rank, want)));
        let is_unsafe = |lot: &Lot| lot.end > self.safe[&lot.owner];
        let (mut found, mut owners) = (Stretches::default(), BTreeSet::new());
        for lot in &self.lots {
            for stretch in Stretch::all(&lot.list) {
                let want = wants.get(&stretch.origin.rank);
                if let Some(want) = want.filter(|it| it.origin == stretch.origin && stretch.end() > it.start)
                {
                    let start = want.start.max(stretch.start);
                    let receipts = &stretch.receipts[(start - stretch.start) as usize..];
                    found.add(Stretch { start, receipts, ..stretch });
                    owners.extend(is_unsafe(lot).then_some(lot.owner));
                }
            }
        }
        let is_involved = |lot: &Lot| owners.contains(&lot.owner) || wants.contains_key(&lot.owner.rank);
        for lot in self.lots.iter().filter(|lot| is_unsafe(lot) && is_involved(lot)) {
            Stretch::all(&lot.list).for_each(|stretch| found.add(stretch));
        }
        found
    }
}
