//! Notices a program that spins on a clock, which would otherwise make ten million receipts a second.
//!
//! Its clocks then move only in steps, since a reading that has not moved needs no receipt.

// All times are in nanoseconds.

/// After `TOLERATED` readings in a row that are closer together than this, clocks move in steps of `COARSE`.
const CLOSE: u64 = 2_000;
const TOLERATED: u32 = 16;
const COARSE: u64 = 20_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Spinning {
    looked: u64,
    streak: u32,
}

impl Spinning {
    pub fn note_reading(&mut self, now: u64) {
        let is_close = now.saturating_sub(std::mem::replace(&mut self.looked, now)) < CLOSE;
        self.streak = if is_close { self.streak.saturating_add(1) } else { 0 };
    }

    /// Whether the latest reading should repeat the one before, though its clock has gained `interval`.
    pub fn hides(&self, interval: u64) -> bool {
        self.streak >= TOLERATED && interval < COARSE
    }
}
