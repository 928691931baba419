//! The address of a program's data.

use super::sentinel;
use crate::constants::ERR_BUFFER;
use crate::error::{Result, ensure};

const IN_PLACE: *mut u8 = std::ptr::without_provenance_mut(usize::MAX);

/// Valid for whatever the count and datatype that came with it describe. Null is `MPI_BOTTOM`.
#[derive(Clone, Copy, PartialEq)]
pub struct Buffer(*mut u8);

impl Buffer {
    /// # Safety
    /// `address` is valid for the data that it will be used with, for as long as it is used.
    pub unsafe fn from_c(address: *mut u8) -> Self {
        Self(address)
    }

    /// # Safety
    /// As for [`Self::from_c`].
    pub unsafe fn from_fortran(address: *mut u8) -> Self {
        if sentinel::is_in_place(address) {
            Self(IN_PLACE)
        } else if sentinel::is_bottom(address) {
            Self(std::ptr::null_mut())
        } else {
            Self(address)
        }
    }

    pub fn is_in_place(self) -> bool {
        self.0 == IN_PLACE
    }

    pub fn address(self) -> *mut u8 {
        self.0
    }

    /// The buffer that starts `bytes` further on.
    pub fn offset(self, bytes: i64) -> Self {
        if self.is_in_place() { self } else { Self(self.0.wrapping_offset(bytes as isize)) }
    }

    /// Lends `visit` the buffer as plain bytes, for a call whose arguments say that it has `len` of them.
    pub fn with_bytes<T>(self, len: usize, visit: impl FnOnce(&mut [u8]) -> T) -> Result<T> {
        if len == 0 {
            return Ok(visit(&mut []));
        }
        ensure!(
            !self.0.is_null() && !self.is_in_place(),
            ERR_BUFFER,
            "A buffer of {len} bytes has no address."
        );
        // SAFETY: the promise made when this buffer was made.
        Ok(visit(unsafe { std::slice::from_raw_parts_mut(self.0, len) }))
    }
}
