//! The short form of the receipts that clocks make, which is about four bytes.
//!
//! ```text
//! | 1 | step: 4 bits | length: 3 bits |  calls, glances: only if step is 15  |  number: `length` bytes  |
//! ```
//!
//! It gives its call as a step from that of the short receipt before it, which is its *base*. Step 0 is the next glance, and 1 to 14
//! are the first glance after that many calls. A checkpoint holds the base, so only replay has to follow it.
//! No other receipt begins with a byte whose high bit is set.

use crate::receipt::{Call, GLANCE_BITS, Outcome, Receipt};
use serde::{Deserialize, Serialize};

const MARK: u8 = 0x80;
const SPELT_OUT: u8 = 15;
const LONGEST_NUMBER: usize = 7;
const CALL_SHIFT: u32 = GLANCE_BITS.count_ones();

/// Stands for a [`Receipt::Decided`] with a number, or for a [`Receipt::Missed`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Short {
    calls: u64,
    /// Since the last of those calls, or since the base if there is none.
    glances: u16,
    number: Option<u64>,
}

impl Short {
    /// The room that [`encode`](Self::encode) needs.
    pub const ROOM: usize = 24;

    /// The receipt of `call`, which missed if it has no number. It is short if it can be, and then `base` moves on.
    #[inline]
    pub fn receipt(base: &mut Call, call: Call, number: Option<u64>) -> Receipt {
        if call < *base || number >= Some(1 << (8 * LONGEST_NUMBER)) {
            return in_full(call, number);
        }
        let base = std::mem::replace(base, call);
        let calls = (call >> CALL_SHIFT) - (base >> CALL_SHIFT);
        let glances = if calls == 0 { call - base } else { call & GLANCE_BITS } as u16;
        Receipt::Short(Short { calls, glances, number })
    }

    /// The receipt that it stands for. `base` moves on.
    pub fn expand(self, base: &mut Call) -> Receipt {
        if self.calls > 0 {
            *base = (*base & !GLANCE_BITS).wrapping_add(self.calls << CALL_SHIFT);
        }
        *base = base.wrapping_add(self.glances.into());
        in_full(*base, self.number)
    }

    #[inline]
    pub fn encode(self, room: &mut [u8; Short::ROOM]) -> &[u8] {
        let (step, start) = if self.glances == 1 && self.calls < SPELT_OUT.into() {
            (self.calls as u8, 1)
        } else {
            let step = postcard::to_slice(&(self.calls, self.glances), &mut room[1..]);
            (SPELT_OUT, 1 + step.expect("there is room").len())
        };
        let len = self.number.map_or(0, |number| (number | 1).ilog2() as usize / 8 + 1).min(LONGEST_NUMBER);
        room[0] = MARK | step << 3 | len as u8;
        room[start..start + 8].copy_from_slice(&self.number.unwrap_or(0).to_le_bytes());
        &room[..start + len]
    }

    #[inline]
    pub(crate) fn begins(log: &[u8]) -> bool {
        log.first() >= Some(&MARK)
    }

    /// The short receipt with which `log` begins, and the bytes after it.
    #[inline]
    pub(crate) fn decode(log: &[u8]) -> Option<(Short, &[u8])> {
        let (&first, rest) = log.split_first().filter(|_| Short::begins(log))?;
        let ((calls, glances), rest) = match first >> 3 & SPELT_OUT {
            SPELT_OUT => postcard::take_from_bytes(rest).ok()?,
            calls => ((calls.into(), 1), rest),
        };
        let (number, rest) = rest.split_at_checked(usize::from(first) & LONGEST_NUMBER)?;
        let number = number.iter().rev().map(|&byte| u64::from(byte)).reduce(|high, low| high << 8 | low);
        Some((Short { calls, glances, number }, rest))
    }
}

fn in_full(call: Call, number: Option<u64>) -> Receipt {
    match number {
        Some(number) => Receipt::Decided { call, outcome: Outcome::Number(number) },
        None => Receipt::Missed { through: call },
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BASE: Call = (7 << CALL_SHIFT) + 3;

    fn encoded(call: Call, number: Option<u64>) -> Vec<u8> {
        let mut log = Vec::new();
        Short::receipt(&mut { BASE }, call, number).encode(&mut log);
        log
    }

    #[test]
    fn any_call_and_number_come_back_from_the_log_and_leave_both_sides_one_base() {
        let calls = [0, 7, 8, 21, 22, 1 << 40]
            .map(|call| [0, 1, 3, 4, 5, 0xffff].map(|it| (call << CALL_SHIFT) + it));
        let numbers = (0..64).flat_map(|bit| [Some(1 << bit), Some((1 << bit) - 1)]).chain([None]);
        for (number, &call) in numbers.flat_map(|it| std::iter::repeat(it).zip(calls.as_flattened())) {
            let (mut writers, mut readers, mut log) = (BASE, BASE, Vec::new());
            Short::receipt(&mut writers, call, number).encode(&mut log);
            let (read, rest) = Receipt::decode(&log).unwrap();
            assert_eq!((read.expand(&mut readers), rest), (in_full(call, number), &[][..]));
            assert_eq!(readers, writers);
        }
    }

    #[test]
    fn a_reading_after_eight_waits_takes_one_byte_more_than_its_number() {
        assert_eq!(encoded((15 << CALL_SHIFT) + 1, Some(0xab_cdef)).len(), 4);
    }
}
