//! Strings: ended by NUL in C, and padded with blanks in Fortran.

use std::ffi::{CStr, OsStr};
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use super::Out;
use crate::constants::ERR_ARG;
use crate::error::{Result, ensure};

/// What an implementation takes a string as. A file's name must keep its bytes, whatever their encoding.
pub trait Text {
    fn of(bytes: &[u8]) -> Self;
}

impl Text for String {
    fn of(bytes: &[u8]) -> Self {
        Self::from_utf8_lossy(bytes).into_owned()
    }
}

impl Text for PathBuf {
    fn of(bytes: &[u8]) -> Self {
        OsStr::from_bytes(bytes).into()
    }
}

/// # Safety
/// `address` is null, which reads as empty, or a C string.
pub unsafe fn from_c<T: Text>(address: *mut u8) -> T {
    if address.is_null() {
        return T::of(&[]);
    }
    // SAFETY: the caller's promise.
    T::of(unsafe { CStr::from_ptr(address.cast()) }.to_bytes())
}

/// # Safety
/// `address` is valid for `len` bytes.
pub unsafe fn from_fortran<T: Text>(address: *mut u8, len: usize) -> T {
    if len == 0 {
        return T::of(&[]);
    }
    // SAFETY: the caller's promise.
    let mut bytes = unsafe { std::slice::from_raw_parts(address, len) };
    while let [b' ', rest @ ..] | [rest @ .., b' '] = bytes {
        bytes = rest;
    }
    // MPICH passes the rest on to C, so programs may end a string with `char(0)`.
    T::of(CStr::from_bytes_until_nul(bytes).map_or(bytes, CStr::to_bytes))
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
