//! What an origin asks of a target's memory, and how that is done there.
//!
//! Operations travel one after another, each followed by its packed operand.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::memory::Memory;
use super::{Win, answer};
use crate::datatype::{Data, Shape};
use crate::error::Result;
use crate::op;

/// Some items of a datatype, in a target's window.
#[derive(Serialize, Deserialize)]
pub struct Region {
    /// In bytes from the window's base.
    pub offset: i64,
    pub count: usize,
    pub shape: Shape,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub enum Change {
    /// `MPI_Get`, which unlike the others has no order among accumulations.
    None,
    Put,
    /// With a predefined operation, which may be `MPI_REPLACE` or `MPI_NO_OP`.
    Accumulate(i32),
    /// The operand is the new value, and then the one to compare with.
    Swap,
}

#[derive(Serialize, Deserialize)]
pub struct Operation {
    pub region: Region,
    pub change: Change,
    /// Whether the origin is sent what the region held before.
    pub fetches: bool,
    pub operand_len: usize,
}

impl Region {
    /// Packed, in bytes.
    pub fn len(&self) -> usize {
        self.count * self.shape.size
    }

    /// From its first byte to its last. It must not be empty.
    pub fn span(&self) -> Range<i64> {
        let last = (self.count as i64 - 1).saturating_mul(self.shape.extent());
        let start = self.offset.saturating_add(self.shape.true_lower_bound());
        start.saturating_add(last.min(0))
            ..start.saturating_add(self.shape.true_extent()).saturating_add(last.max(0))
    }
}

impl Operation {
    /// Appends all but the operand.
    pub fn encode(&self, bytes: &mut Vec<u8>) {
        postcard::to_io(self, bytes).expect("a Vec accepts every write");
    }

    /// Each operation in `bytes`, with its operand.
    pub fn all(mut bytes: &[u8]) -> impl Iterator<Item = (Operation, &[u8])> {
        std::iter::from_fn(move || {
            let (operation, rest) = (!bytes.is_empty())
                .then(|| postcard::take_from_bytes::<Operation>(bytes).expect("this library encoded it"))?;
            let operand;
            (operand, bytes) = rest.split_at(operation.operand_len);
            Some((operation, operand))
        })
    }

    /// `fetch` is shown the region as it was, if the operation fetches.
    pub fn apply(&self, operand: &[u8], memory: &Memory, fetch: impl FnOnce(&Data)) -> Result<()> {
        let target = memory.locate(&self.region)?;
        if self.fetches {
            fetch(&target);
        }
        match self.change {
            _ if operand.is_empty() => {}
            Change::None | Change::Put => target.unpack(operand),
            Change::Accumulate(op) => {
                let kernel = op::kernel(op, &self.region.shape).expect("its origin has checked it");
                let mut packed = target.packed();
                kernel(operand, &mut packed[..operand.len()]);
                packed.store();
            }
            Change::Swap => {
                let (new, expected) = operand.split_at(target.len());
                if *target.packed() == *expected {
                    target.unpack(new);
                }
            }
        }
        Ok(())
    }
}

/// Applies every operation of one origin, and answers those that fetch. Fails if any names memory that is not attached.
pub fn apply_all(win: &Win, origin: usize, operations: &[u8]) -> Result<()> {
    let mut outcome = Ok(());
    for (operation, operand) in Operation::all(operations) {
        match operation.apply(operand, &win.memory, |old| answer::send(win, origin, old)) {
            Ok(()) => {}
            Err(_) if operation.fetches => {
                win.service.borrow_mut().note_refusal(origin);
                answer::send(win, origin, &[]);
            }
            Err(error) => outcome = Err(error),
        }
    }
    outcome
}
