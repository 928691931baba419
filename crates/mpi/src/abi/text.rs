//! Strings: ended by NUL in C, and padded with blanks in Fortran.

use std::ffi::CStr;

use super::Out;
use crate::constants::ERR_ARG;
use crate::error::{Result, ensure};

/// # Safety
/// `address` is null, which reads as empty, or a C string.
pub unsafe fn from_c(address: *mut u8) -> String {
    if address.is_null() {
        return String::new();
    }
    // SAFETY: the caller's promise.
    unsafe { CStr::from_ptr(address.cast()) }.to_string_lossy().into_owned()
}

/// # Safety
/// `address` is valid for `len` bytes.
pub unsafe fn from_fortran(address: *mut u8, len: usize) -> String {
    if len == 0 {
        return String::new();
    }
    // SAFETY: the caller's promise.
    String::from_utf8_lossy(unsafe { std::slice::from_raw_parts(address, len) }).trim_matches(' ').into()
}

/// A string that a call writes.
pub struct OutText {
    address: *mut u8,
    fortran_len: Option<usize>,
}

impl OutText {
    /// # Safety
    /// `address` is null, or has the room that MPI asks for this parameter.
    pub unsafe fn from_c(address: *mut u8) -> Self {
        Self { address, fortran_len: None }
    }

    /// # Safety
    /// `address` is valid for `len` bytes.
    pub unsafe fn from_fortran(address: *mut u8, len: usize) -> Self {
        Self { address, fortran_len: Some(len) }
    }

    /// How many bytes this language needs after the characters.
    pub fn terminator_len(&self) -> usize {
        usize::from(self.fortran_len.is_none())
    }

    /// Writes at most `limit` characters, and returns how many.
    pub fn set(&self, text: &str, limit: usize) -> Result<usize> {
        ensure!(!self.address.is_null(), ERR_ARG, "The string to be written is a null pointer.");
        let len = text.len().min(limit).min(self.fortran_len.unwrap_or(usize::MAX));
        // SAFETY: Fortran said how much room there is. In C, MPI asks for `limit` characters and a NUL.
        let room =
            unsafe { std::slice::from_raw_parts_mut(self.address, self.fortran_len.unwrap_or(len + 1)) };
        room[..len].copy_from_slice(&text.as_bytes()[..len]);
        room[len..].fill(if self.fortran_len.is_some() { b' ' } else { 0 });
        Ok(len)
    }

    /// For the calls that fill a string of `capacity`, one of the `MPI_MAX_` constants, and report its length.
    pub fn set_with_len(&self, text: &str, capacity: i32, len: Out) -> Result<()> {
        len.set(self.set(text, capacity as usize - 1)?)
    }
}
