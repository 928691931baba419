//! Fortran's arguments as C's, for a call that goes through a wrapper in C, as it does in MPICH.
//!
//! Each function relies on its pointers as the entry point does.

use super::{Language, OutText, sentinel};
use crate::constants::MAX_LIBRARY_VERSION_STRING;
use std::cell::Cell;
use std::ffi::{CStr, OsString};
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;

thread_local! {
    /// That of the callbacks in the call which is on its way through a wrapper.
    pub static LANGUAGE: Cell<Language> = const { Cell::new(Language::C) };
}

pub fn status(address: *mut u8) -> *mut u8 {
    if sentinel::is_status_ignore(address) { std::ptr::without_provenance_mut(1) } else { address }
}

pub unsafe fn text(address: *mut u8, len: usize) -> Vec<u8> {
    // SAFETY: the caller's promise.
    let mut bytes = OsString::from(unsafe { super::text::from_fortran::<PathBuf>(address, len) }).into_vec();
    bytes.push(0);
    bytes
}

/// Has no NUL until the call has written it.
pub fn room_for_text(len: usize) -> Vec<u8> {
    vec![b' '; len.max(MAX_LIBRARY_VERSION_STRING as usize) + 1]
}

pub unsafe fn return_text(room: &[u8], address: *mut u8, len: usize) {
    if let Ok(text) = CStr::from_bytes_until_nul(room) {
        // SAFETY: the caller's promise.
        let _ = unsafe { OutText::from_fortran(address, len) }.set(&text.to_string_lossy(), len);
    }
}

pub unsafe fn widen(address: *mut u8, count: i32) -> Vec<i64> {
    // SAFETY: the caller's promise.
    (0..count as isize).map(|at| unsafe { address.cast::<i32>().offset(at).read() }.into()).collect()
}

/// `MPI_UNDEFINED` is negative, and stays as it is.
pub unsafe fn count_from_one(indices: *mut u8, count: i32) {
    for at in 0..count as isize {
        // SAFETY: the caller's promise.
        let index = unsafe { &mut *indices.cast::<i32>().offset(at) };
        *index += i32::from(*index >= 0);
    }
}
