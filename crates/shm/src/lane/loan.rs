//! Within a machine a long piece is *lent*: its frame says where it lies in the sender's log, and the receiver reads it from there.
//!
//! That spares the sender a copy, and it need not stay until a message has passed through a ring. The receiver has the log as
//! a file that it can only read, and checks its copy against the stream's digest as it does any piece.
//!
//! A loan holds nothing back, so its page may be spilled and then used again, or lose its memory. Whoever does that first *recalls*
//! the loan at the [outlet](super::Outlet), where the receiver looks after it has read. A recalled loan is a lost frame, and
//! the daemons repair the stream. See journal/long-messages.md.

use super::frame::{CARRIED, Frame, LONGEST_PIECE};
use super::grant::Socket;
use super::memory::{FIRST_CREDIT, LaneMemory, WIDE_RING};
use crate::Corrupt;
use crate::sync::fence;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;

/// A shorter piece is copied through the ring in less time than a system call takes.
pub const SHORTEST_LOAN: usize = 16 << 10;
/// A loan costs as much credit as a piece of this length. That bounds how many the sender has to remember.
pub const CHARGED: usize = 480;

/// A ring's lines cross between two cores twice, which costs more than a loan's system call.
/// But reading small pages costs so much that it only beats waiting for room in a ring.
pub fn is_worth_lending(message: usize, has_huge_pages: bool) -> bool {
    message >= if has_huge_pages { LONGEST_PIECE } else { WIDE_RING }
}

#[derive(Clone, Copy)]
pub struct Loan {
    /// Where the piece starts in the sender log.
    pub start: usize,
    pub len: usize,
    /// The stream's digest at its end.
    pub digest: u32,
}

impl Loan {
    pub fn encode(self) -> [u8; 16] {
        (self.start as u128 | (self.len as u128) << 64 | u128::from(self.digest) << 96).to_le_bytes()
    }

    #[inline]
    pub fn in_frame(frame: &Frame) -> Option<Loan> {
        if frame.digest.is_some() || frame.stream == CARRIED {
            return None;
        }
        let fields = u128::from_le_bytes(frame.bytes.try_into().ok()?);
        Some(Loan {
            start: fields as usize,
            len: usize::from((fields >> 64) as u16),
            digest: (fields >> 96) as u32,
        })
    }

    /// Fills `copy` with the piece, which has this `position` in that `stream` of the lane.
    pub fn read(
        self,
        log: Option<&Socket>,
        (memory, stream): (&LaneMemory, usize),
        position: u64,
        copy: &mut [u8],
    ) -> Result<(), Corrupt> {
        let offset = self.start.saturating_add(crate::LOG_START) as u64;
        let read = rustix::io::pread(log.ok_or(Corrupt)?, copy, offset);
        // If that saw anything which followed a recall, this sees the recall. Nobody recalls on a lane that has been retired.
        fence(SeqCst);
        let is_valid = position >= memory.outlet(stream).recalled() && !memory.is_broken();
        (read == Ok(self.len) && is_valid).then_some(()).ok_or(Corrupt)
    }
}

/// The loans of one stream that its receiver may have yet to read, oldest first.
#[derive(Default)]
pub struct OpenLoans(VecDeque<OpenLoan>);

pub struct OpenLoan {
    pub start: usize,
    /// Its end in the stream, and the credit that had been spent by then.
    pub end: u64,
    pub spent: u64,
}

impl OpenLoans {
    pub fn add(&mut self, loan: OpenLoan) {
        self.0.push_back(loan);
    }

    /// Drops those for which the receiver has given credit back.
    pub fn settle(&mut self, credit: u64) {
        while self.0.pop_front_if(|loan| loan.spent + FIRST_CREDIT <= credit).is_some() {}
    }

    /// Drops all up to the last that is in this part of the log, and gives the end of that one.
    pub fn drop_through(&mut self, log: &Range<usize>) -> Option<u64> {
        let last = self.0.iter().rposition(|loan| log.contains(&loan.start))?;
        self.0.drain(..=last).next_back().map(|loan| loan.end)
    }
}
