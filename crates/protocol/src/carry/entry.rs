//! A stretch of one incarnation's receipts, and its coding.
//!
//! ```text
//! | rank | shape | incarnation | safe | at - safe | length | holders ... | receipts ...
//!                 unless zero         '------------ unless it is a bare mark ----------'
//! ```
//!
//! The numbers are varints, and a holder takes two bytes. Nothing refers to another entry, so lists can be joined and cut.

use crate::IncarnationId;

const IS_RESTARTED: u64 = 1;
const HAS_RECEIPTS: u64 = 2;
const IS_SPREAD: u64 = 4;
const HOLDERS_SHIFT: u32 = 3;

/// Its positions count the bytes of the encoded receipts that the rank itself has made, from zero in each incarnation.
/// Each is between two receipts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry<'a> {
    pub origin: IncarnationId,
    /// All before this is safe. It is no more than `at`.
    pub safe: u64,
    pub at: u64,
    /// Empty in a *bare mark*, whose `at` is its `safe`.
    pub bytes: &'a [u8],
}

/// The machines that have all from an entry's safe mark to its end, besides the one that sends it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Holders<'a> {
    pub machines: &'a [[u8; 2]],
    /// Whether some holder is in another rack than the sender.
    pub is_spread: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Malformed;

impl<'a> Entry<'a> {
    #[inline]
    pub fn end(&self) -> u64 {
        self.at + self.bytes.len() as u64
    }

    #[inline]
    pub fn encode(&self, list: &mut Vec<u8>) {
        self.encode_with(Holders::default(), list);
    }

    /// Each entry in `list`, up to the first that is malformed.
    pub fn all(mut list: &'a [u8]) -> impl Iterator<Item = Result<Entry<'a>, Malformed>> {
        std::iter::from_fn(move || {
            let entry = (!list.is_empty()).then(|| Entry::split_off(&mut list))?;
            Some(entry.map(|(entry, _)| entry).ok_or(Malformed).inspect_err(|_| list = &[]))
        })
    }

    #[inline]
    pub(super) fn encode_with(&self, holders: Holders, list: &mut Vec<u8>) {
        let IncarnationId { rank, incarnation } = self.origin;
        let mut shape = u64::from(incarnation > 0) * IS_RESTARTED;
        if !self.bytes.is_empty() {
            shape |= HAS_RECEIPTS | (u64::from(holders.is_spread) * IS_SPREAD);
            shape |= (holders.machines.len() as u64) << HOLDERS_SHIFT;
        }
        put(rank.into(), list);
        put(shape, list);
        if incarnation > 0 {
            put(incarnation.into(), list);
        }
        put(self.safe, list);
        if !self.bytes.is_empty() {
            put(self.at - self.safe, list);
            put(self.bytes.len() as u64, list);
            holders.machines.iter().for_each(|machine| list.extend_from_slice(machine));
            list.extend_from_slice(self.bytes);
        }
    }

    // Its result is large, and the caller stalls if it has to load that from memory.
    #[inline(always)]
    pub(super) fn split_off(list: &mut &'a [u8]) -> Option<(Entry<'a>, Holders<'a>)> {
        let (rank, shape) = (take(list)?.try_into().ok()?, take(list)?);
        let incarnation = if shape & IS_RESTARTED == 0 { 0 } else { take(list)?.try_into().ok()? };
        let (origin, safe) = (IncarnationId { rank, incarnation }, take(list)?);
        if shape & HAS_RECEIPTS == 0 {
            return Some((Entry { origin, safe, at: safe, bytes: &[] }, Holders::default()));
        }
        let (at, len) = (safe + take(list)?, take(list)?);
        let machines = list.split_off(..2 * (shape >> HOLDERS_SHIFT) as usize)?.as_chunks().0;
        let entry = Entry { origin, safe, at, bytes: list.split_off(..len as usize)? };
        Some((entry, Holders { machines, is_spread: shape & IS_SPREAD != 0 }))
    }
}

#[inline]
fn put(mut number: u64, list: &mut Vec<u8>) {
    while number >= 0x80 {
        list.push(number as u8 | 0x80);
        number >>= 7;
    }
    list.push(number as u8);
}

/// It takes at most 56 bits, so no sum of a few overflows.
#[inline(always)]
fn take(list: &mut &[u8]) -> Option<u64> {
    let mut number = 0;
    for place in 0..8 {
        let byte = *list.split_off_first()?;
        number |= u64::from(byte & 0x7f) << (7 * place);
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}
