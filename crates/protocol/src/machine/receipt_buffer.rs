//! A rank's encoded receipts between two positions, as its own machine and each logger keep them.
//!
//! They reach tens of MiB for each of dozens of ranks. One buffer for each would stop the daemon to be copied
//! whenever it doubled, and would never give memory back. So they lie in segments. Those that are trimmed are
//! used again, since all buffers are trimmed at once, and to free that much would stop the daemon too.

use std::collections::VecDeque;

/// Segments end at multiples of this, so equal contents are laid out alike.
const SEGMENT: u64 = 256 << 10;
/// A buffer that has needed no spent segment for this many ticks frees one in each.
const PATIENCE: u32 = 80;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ReceiptBuffer {
    base: u64,
    end: u64,
    /// None is empty.
    segments: VecDeque<Vec<u8>>,
    /// Empty ones of full size, and the ticks since one was last needed.
    spent: Vec<Vec<u8>>,
    idle: u32,
}

impl ReceiptBuffer {
    pub fn starting_at(base: u64) -> ReceiptBuffer {
        ReceiptBuffer { base, end: base, segments: VecDeque::new(), spent: Vec::new(), idle: 0 }
    }

    pub fn base(&self) -> u64 {
        self.base
    }

    pub fn end(&self) -> u64 {
        self.end
    }

    pub fn size(&self) -> u64 {
        self.end - self.base
    }

    pub fn append(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            let room = SEGMENT - self.end % SEGMENT;
            if room == SEGMENT || self.segments.is_empty() {
                // Most ranks write few receipts, and never need a whole segment.
                let capacity = if self.size() >= SEGMENT / 2 { SEGMENT } else { 0 };
                self.segments
                    .push_back(self.spent.pop().unwrap_or_else(|| Vec::with_capacity(capacity as usize)));
                self.idle = 0;
            }
            let (now, later) = bytes.split_at(bytes.len().min(room as usize));
            self.segments.back_mut().expect("there is one").extend_from_slice(now);
            (self.end, bytes) = (self.end + now.len() as u64, later);
        }
    }

    /// Forgets what comes before `position`. One beyond the end leaves the buffer empty, and starting there.
    pub fn trim(&mut self, position: u64) {
        while self.base < position
            && let Some(first) = self.segments.front_mut()
        {
            let covered = (position - self.base).min(first.len() as u64);
            first.drain(..covered as usize);
            let spent = self.segments.pop_front_if(|first| first.is_empty());
            self.spent.extend(spent.filter(|spent| spent.capacity() as u64 >= SEGMENT));
            self.base += covered;
        }
        (self.base, self.end) = (self.base.max(position), self.end.max(position));
    }

    pub fn tick(&mut self) {
        if self.idle < PATIENCE {
            self.idle += u32::from(!self.spent.is_empty());
        } else {
            self.spent.pop();
        }
    }

    /// Up to `most` bytes from `at`. They are none only if the buffer has none there.
    pub fn run(&self, at: u64, most: u64) -> &[u8] {
        if !(self.base..self.end).contains(&at) {
            return &[];
        }
        let segment = &self.segments[(at / SEGMENT - self.base / SEGMENT) as usize];
        let run = &segment[(at % SEGMENT).min(at - self.base) as usize..];
        &run[..most.min(run.len() as u64) as usize]
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    #[test]
    fn a_buffer_that_falls_idle_gives_its_memory_back() {
        let mut receipt_buffer = ReceiptBuffer::starting_at(0);
        receipt_buffer.append(&vec![1; 4 * SEGMENT as usize]);
        receipt_buffer.trim(receipt_buffer.end());
        assert_eq!(receipt_buffer.spent.len(), 4);
        (0..PATIENCE + 4).for_each(|_| receipt_buffer.tick());
        assert!(receipt_buffer.spent.is_empty());
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]
        #[test]
        fn a_buffer_gives_back_what_was_appended_and_not_trimmed(
            steps in prop::collection::vec((0..2 * SEGMENT, 0..2 * SEGMENT, 1..2 * SEGMENT), 1..6),
        ) {
            let bytes = |from: u64, to: u64| (from..to).map(|at| (at % 251) as u8).collect::<Vec<_>>();
            let (mut receipt_buffer, mut base, mut end) = (ReceiptBuffer::starting_at(crate::ORIGIN), crate::ORIGIN, crate::ORIGIN);
            for (appended, trimmed, most) in steps {
                receipt_buffer.append(&bytes(end, end + appended));
                base += trimmed;
                end = base.max(end + appended);
                receipt_buffer.trim(base);
                let mut read = Vec::new();
                while let run @ [_, ..] = receipt_buffer.run(base + read.len() as u64, most) {
                    read.extend_from_slice(run);
                }
                let mut alike = ReceiptBuffer::starting_at(base);
                alike.append(&bytes(base, end));
                prop_assert!(read == bytes(base, end) && receipt_buffer.segments == alike.segments);
            }
        }
    }
}
