//! What a rank has of each incarnation's receipts that it does not know to be safe, and who else has them.

use super::entry::Holders;
use super::{Entry, Holder, Settings};
use crate::IncarnationId;
use crate::roster::CHASSIS;
use smallvec::SmallVec;
use std::cmp::Reverse;
use std::ops::{Index, IndexMut, Range};

/// A row's place in the table.
pub type Slot = u32;
/// That of the rank's own receipts.
pub const OWN: Slot = 0;
const IN_ROW: usize = 48;
const NONE: Slot = Slot::MAX;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Row {
    pub origin: IncarnationId,
    pub safe: u64,
    /// How far it is to be carried. This is no less than `safe`.
    pub end: u64,
    /// The position of the first of `bytes`, which may go on beyond `end`.
    pub start: u64,
    /// Like the holders, a few lie in the row itself, since a large job's table is in no cache.
    pub bytes: SmallVec<[u8; IN_ROW]>,
    /// The cursor that follows its latest growth.
    pub changed: u64,
    /// Up to k-2 other machines that have all from `safe` to `end`. With this one and the next, that is enough.
    /// Where a chassis is presumed they are the farthest, and at least one.
    others: SmallVec<[[u8; 2]; 8]>,
    /// Whether a machine in another rack has that much.
    is_spread: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Table {
    rows: Vec<Row>,
    /// For each rank, the row of its latest incarnation.
    slots: Vec<Slot>,
}

impl Table {
    pub fn new(own: IncarnationId, ranks: u32) -> Table {
        let mut slots = vec![NONE; ranks as usize];
        slots[own.rank as usize] = OWN;
        Table { rows: vec![Row::new(own)], slots }
    }

    /// `None` if its receipts need no carrying. An incarnation sends nothing until all that counts of its predecessors'
    /// is saved again, and that goes for this rank too.
    #[inline]
    pub fn slot_of(&mut self, origin: IncarnationId) -> Option<Slot> {
        let slot = *self.slots.get(origin.rank as usize)?;
        match self.rows.get(slot as usize) {
            Some(row) if row.origin == origin => Some(slot),
            Some(row) if row.origin > origin || slot == OWN => None,
            _ => Some(self.add(origin)),
        }
    }

    #[cold]
    fn add(&mut self, origin: IncarnationId) -> Slot {
        let slot = self.rows.len() as Slot;
        let replaced = std::mem::replace(&mut self.slots[origin.rank as usize], slot);
        if let Some(row) = self.rows.get_mut(replaced as usize) {
            row.note_safe(row.end);
        }
        self.rows.push(Row::new(origin));
        slot
    }
}

impl Index<Slot> for Table {
    type Output = Row;

    #[inline]
    fn index(&self, slot: Slot) -> &Row {
        &self.rows[slot as usize]
    }
}

impl IndexMut<Slot> for Table {
    #[inline]
    fn index_mut(&mut self, slot: Slot) -> &mut Row {
        &mut self.rows[slot as usize]
    }
}

impl Row {
    fn new(origin: IncarnationId) -> Row {
        Row {
            origin,
            safe: 0,
            end: 0,
            start: 0,
            changed: 0,
            bytes: SmallVec::new(),
            others: SmallVec::new(),
            is_spread: false,
        }
    }

    /// Where its bytes end.
    #[inline]
    pub fn filled(&self) -> u64 {
        self.start + self.bytes.len() as u64
    }

    #[inline]
    pub fn note_safe(&mut self, safe: u64) {
        self.safe = self.safe.max(safe);
        self.end = self.end.max(safe);
    }

    /// Drops the safe bytes, unless that would move more than it frees.
    #[inline]
    pub fn trim(&mut self) {
        let dead = self.safe.saturating_sub(self.start);
        if dead >= self.bytes.len() as u64 {
            self.bytes.clear();
            self.start += dead;
        } else if dead > (IN_ROW.max(self.bytes.len()) / 2) as u64 {
            self.bytes.drain(..dead as usize);
            self.start += dead;
        }
    }

    /// Puts `bytes` behind its end, which stays where it is.
    #[inline]
    pub fn stage(&mut self, bytes: &[u8]) {
        self.bytes.truncate((self.end - self.start) as usize);
        self.trim();
        self.bytes.extend_from_slice(bytes);
    }

    /// Moves its end on. No other machine is known to have that much.
    #[inline]
    pub fn extend_to(&mut self, end: u64) {
        (self.end, self.is_spread) = (end, false);
        self.others.clear();
    }

    /// Takes note that `sender` and `holders` have all up to `end`, as this machine does.
    #[inline(always)]
    pub fn count(&mut self, end: u64, sender: Holder, holders: Holders, settings: &Settings) {
        let (known, me) = (self.others.len(), settings.holder.machine.to_le_bytes());
        let mut add = |machine| {
            if machine != me && !self.others.contains(&machine) {
                self.others.push(machine);
            }
        };
        holders.machines.iter().copied().for_each(&mut add);
        add(sender.machine.to_le_bytes());
        let is_spread = self.is_spread || holders.is_spread || sender.rack != settings.holder.rack;
        let k = settings.replicas as usize;
        let is_enough = self.others.len() + 1 >= k && (is_spread || !settings.spans_racks);
        if is_enough && !(settings.spans_chassis && self.is_in_one_chassis(me)) {
            self.note_safe(end);
        }
        if end != self.end {
            return self.others.truncate(known);
        }
        self.is_spread = is_spread;
        if settings.spans_chassis && self.safe < end {
            self.others.sort_unstable_by_key(|&other| Reverse(place(other).abs_diff(place(me))));
        }
        self.others.truncate(k.saturating_sub(2).max(settings.spans_chassis.into()));
    }

    #[inline]
    fn is_in_one_chassis(&self, me: [u8; 2]) -> bool {
        let places = self.others.iter().copied().map(place);
        let (first, last) =
            places.fold((place(me), place(me)), |(first, last), it| (first.min(it), last.max(it)));
        u32::from(last - first) < CHASSIS
    }

    /// What is unsafe of `range`. `None` if some of that has been dropped.
    #[inline]
    pub fn entry(&self, range: Range<u64>) -> Option<(Entry<'_>, Holders<'_>)> {
        let at = range.start.max(self.safe);
        let bytes = match at < range.end {
            true => &self.bytes[at.checked_sub(self.start)? as usize..(range.end - self.start) as usize],
            false => &[],
        };
        let holders = Holders { machines: &self.others, is_spread: self.is_spread };
        Some((Entry { origin: self.origin, safe: self.safe, at, bytes }, holders))
    }
}

#[inline]
fn place(machine: [u8; 2]) -> u16 {
    u16::from_le_bytes(machine)
}
