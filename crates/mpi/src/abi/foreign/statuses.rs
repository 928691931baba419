//! The statuses of the other ABIs. Open MPI's ends here, and the standard's has two more integers.
//!
//! ```text
//!  0        4     8       12          16      24
//!  | source | tag | error | cancelled | bytes |
//! ```

use super::{Abi, Dialect, Family};
use crate::abi::{RawStatus, sentinel};
use crate::status::Status;
use smallvec::SmallVec;

/// In the fields that a call has not written.
const UNTOUCHED: i32 = i32::MIN;

#[derive(Clone, Copy)]
#[repr(C, packed(4))]
struct Foreign {
    source: i32,
    tag: i32,
    error: i32,
    cancelled: i32,
    bytes: u64,
}

impl Dialect {
    pub fn status_len(&self) -> usize {
        if self.abi == Abi::OpenMpi { size_of::<Foreign>() } else { 32 }
    }

    /// # Safety
    /// `at` is a status of the program's.
    pub unsafe fn read_status(&self, at: *const u8) -> RawStatus {
        // SAFETY: the caller's promise.
        let Foreign { source, tag, error, cancelled, bytes } = unsafe { at.cast::<Foreign>().read() };
        let (source, tag) = (self.inward(Family::Rank, source.into()), self.inward(Family::Tag, tag.into()));
        RawStatus::new(
            Status { source, tag, bytes, cancelled: cancelled != 0 },
            self.inward(Family::Error, error.into()),
        )
    }

    /// Writes the parts that differ from `before`.
    ///
    /// # Safety
    /// As for [`Self::read_status`].
    pub unsafe fn write_status(&self, at: *mut u8, status: RawStatus, before: Option<RawStatus>) {
        // SAFETY: the caller's promise.
        let theirs = unsafe { &mut *at.cast::<Foreign>() };
        if before.is_none_or(|it| it.error != status.error) {
            theirs.error = self.outward(Family::Error, status.error) as i32;
        }
        if before.is_none_or(|it| it.to_integers()[..4] != status.to_integers()[..4]) {
            let Status { source, tag, bytes, cancelled } = status.status();
            theirs.source = self.outward(Family::Rank, source) as i32;
            theirs.tag = self.outward(Family::Tag, tag) as i32;
            (theirs.cancelled, theirs.bytes) = (cancelled.into(), bytes);
        }
    }
}

/// Copies of the program's, which go back when this is dropped.
pub struct Copies {
    dialect: &'static Dialect,
    theirs: *mut u8,
    is_read: bool,
    own: SmallVec<[RawStatus; 4]>,
}

impl Copies {
    /// # Safety
    /// `theirs` is a sentinel or has `count` statuses, and outlives the result.
    #[inline(never)]
    pub unsafe fn new(dialect: &'static Dialect, theirs: *mut u8, count: usize, is_read: bool) -> Copies {
        let count = if dialect.sentinels[2..4].contains(&theirs.addr()) { 0 } else { count };
        let mut copies = Copies { dialect, theirs, is_read, own: SmallVec::new() };
        copies.own = (0..count).map(|index| copies.before(index)).collect();
        copies
    }

    fn at(&self, index: usize) -> *mut u8 {
        self.theirs.wrapping_add(index * self.dialect.status_len())
    }

    fn before(&self, index: usize) -> RawStatus {
        match self.is_read {
            // SAFETY: the promise made to `new`.
            true => unsafe { self.dialect.read_status(self.at(index)) },
            false => RawStatus::from_integers([UNTOUCHED; 5]),
        }
    }

    #[inline(never)]
    pub fn address(&mut self) -> *mut u8 {
        match self.own.is_empty() {
            true if self.dialect.in_fortran => sentinel::in_fortran()[2],
            true => std::ptr::without_provenance_mut(1),
            false => self.own.as_mut_ptr().cast(),
        }
    }
}

impl Drop for Copies {
    #[inline(never)]
    fn drop(&mut self) {
        for (index, &status) in self.own.iter().enumerate() {
            // SAFETY: the promise made to `new`.
            unsafe { self.dialect.write_status(self.at(index), status, Some(self.before(index))) };
        }
    }
}
