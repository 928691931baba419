//! `MPI_Status`, which has one layout in every language:
//!
//! ```text
//!  0               4                              8        12    16      20
//!  | bytes, low 32 | bytes, high 31 | cancelled 1 | source | tag | error |
//! ```

use super::sentinel;
use crate::constants::ERR_ARG;
use crate::error::{Result, ensure};
use crate::status::Status;

#[derive(Clone, Copy)]
#[repr(C)]
pub struct RawStatus {
    count_low: u32,
    count_high_and_cancelled: u32,
    source: i32,
    tag: i32,
    pub error: i32,
}

impl RawStatus {
    pub fn new(status: Status, error: i32) -> Self {
        Self {
            count_low: status.bytes as u32,
            count_high_and_cancelled: ((status.bytes >> 32) as u32) << 1 | u32::from(status.cancelled),
            source: status.source,
            tag: status.tag,
            error,
        }
    }

    pub fn status(self) -> Status {
        Status {
            source: self.source,
            tag: self.tag,
            bytes: u64::from(self.count_high_and_cancelled >> 1) << 32 | u64::from(self.count_low),
            cancelled: self.count_high_and_cancelled & 1 == 1,
        }
    }

    pub fn to_integers(self) -> [i32; 5] {
        [self.count_low as i32, self.count_high_and_cancelled as i32, self.source, self.tag, self.error]
    }

    pub fn from_integers([low, high, source, tag, error]: [i32; 5]) -> Self {
        Self { count_low: low as u32, count_high_and_cancelled: high as u32, source, tag, error }
    }
}

/// One status or an array of them. Writing does nothing if the program passed `MPI_STATUS_IGNORE`.
#[derive(Clone, Copy)]
pub struct Statuses(*mut RawStatus);

impl Statuses {
    const IGNORE: Self = Self(std::ptr::null_mut());

    /// # Safety
    /// `address` is null, `MPI_STATUS_IGNORE`, or valid for as many statuses as the call has.
    pub unsafe fn from_c(address: *mut u8) -> Self {
        if address.addr() == 1 { Self::IGNORE } else { Self(address.cast()) }
    }

    /// # Safety
    /// As for [`Self::from_c`].
    pub unsafe fn from_fortran(address: *mut u8) -> Self {
        if sentinel::is_status_ignore(address) { Self::IGNORE } else { Self(address.cast()) }
    }

    pub fn at(self, index: usize) -> Self {
        if self.0.is_null() { self } else { Self(self.0.wrapping_add(index)) }
    }

    pub fn raw(self) -> Result<RawStatus> {
        ensure!(!self.0.is_null(), ERR_ARG, "This call reads its status, which cannot be MPI_STATUS_IGNORE.");
        // SAFETY: not null, so valid by the promise made when this was made.
        Ok(unsafe { self.0.read() })
    }

    pub fn get(self) -> Result<Status> {
        Ok(self.raw()?.status())
    }

    /// Leaves the error field alone, as the standard asks of calls that complete one request.
    #[inline]
    pub fn set(self, status: Status) {
        if !self.0.is_null() {
            // SAFETY: not null, so valid by the promise made when this was made.
            unsafe { self.0.write(RawStatus::new(status, (*self.0).error)) };
        }
    }

    #[inline]
    pub fn set_error(self, code: i32) {
        if !self.0.is_null() {
            // SAFETY: not null, so valid by the promise made when this was made.
            unsafe { (*self.0).error = code };
        }
    }
}
