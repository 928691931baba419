//! Array sections such as `a(1:n:2, :)`, which `mpi_f08` passes by [descriptor](super::descriptor).
//!
//! MPI treats a section as if its elements were contiguous. So the call works on a contiguous copy,
//! which lives until the operation completes. The operation may use only a part of that, while the program or another
//! operation changes the rest of the array. So only the bytes that have changed in the copy are copied back.

use super::descriptor::Array;
use super::{Buffer, Slot};
use crate::constants::ERR_BUFFER;
use crate::error::end_job;
use crate::request::{self, Request};
use crate::scratch::Scratch;

pub struct Section {
    base: *mut u8,
    element_len: usize,
    /// Each dimension's number of elements and their distance in bytes, the fastest first.
    dimensions: Vec<(isize, isize)>,
    copy: Scratch,
    /// The copy as it was when it last agreed with the array. Empty if the call only reads it.
    original: Scratch,
}

impl Section {
    /// The address of the first element.
    ///
    /// # Safety
    /// `descriptor` is a Fortran compiler's.
    pub unsafe fn start(descriptor: *mut u8) -> *mut u8 {
        // SAFETY: the caller's promise.
        unsafe { Array::described_by(descriptor).base }
    }

    /// Ends the job if the array that `call` would go on using ends as that returns. Only gfortran 12 or later shows that.
    ///
    /// # Safety
    /// `descriptor` is a Fortran compiler's.
    pub unsafe fn require_variable(descriptor: *mut u8, call: &str, is_from_12: fn() -> bool) {
        // SAFETY: the caller's promise.
        if unsafe { Array::described_by(descriptor) }.is_gfortrans_temporary() && is_from_12() {
            let why = format!(
                "gfortran passed {call} a copy of an array, which ends as that call returns. It does so for an expression, \
                 and for a section such as `cells%salt`. Pass an array of your own, or the first element with a datatype. \
                 If it is a function's pointer that is counted from 0, compile the file with Regrow's mpifort."
            );
            end_job(ERR_BUFFER, &why)
        }
    }

    /// The address for the call to use, and the copy behind it if the array is not contiguous.
    ///
    /// # Safety
    /// `descriptor` is a Fortran compiler's, and its array outlives the operation.
    pub unsafe fn of(descriptor: *mut u8, written: bool) -> (*mut u8, Option<Self>) {
        // SAFETY: the caller's promise.
        let array = unsafe { Array::described_by(descriptor) };
        let (mut len, mut contiguous) = (array.element_len as isize, true);
        for (count, distance) in array.dimensions() {
            contiguous &= count == 1 || distance == len;
            len *= count;
        }
        // An assumed-size array is contiguous, and looks empty.
        if contiguous || len == 0 {
            return (array.base, None);
        }
        let mut section = Self {
            base: array.base,
            element_len: array.element_len,
            dimensions: array.dimensions().collect(),
            copy: Scratch::zeroed(len as usize),
            original: Scratch::zeroed(if written { len as usize } else { 0 }),
        };
        section.copy_in();
        (section.copy.as_mut_ptr(), Some(section))
    }

    /// Copies the result out now, or leaves that to the one-sided operation or the `request` that the call made.
    pub fn after_call(self, request: Option<Slot<Request>>) {
        let Some(mut section) = crate::window::keep_section(self) else { return };
        match request.and_then(|slot| slot.handle().ok()) {
            Some(handle) => request::keep_section(handle, section),
            None => section.copy_out(),
        }
    }

    /// Whether a call that was given `buffer` works on this copy.
    pub fn is_at(&self, buffer: Buffer) -> bool {
        self.copy.as_ptr() == buffer.address()
    }

    pub fn copy_in(&mut self) {
        // SAFETY: `each_element` gives an element of the live array, and as many bytes of the copy.
        self.each_element(|element, copy, _| unsafe { element.copy_to(copy.as_mut_ptr(), copy.len()) });
        if !self.original.is_empty() {
            self.original.copy_from_slice(&self.copy);
        }
    }

    pub fn copy_out(&mut self) {
        if self.original.is_empty() {
            return;
        }
        self.each_element(|element, copy, original| {
            for (at, (new, old)) in
                copy.iter().zip(original).enumerate().filter(|(_, (new, old))| **new != **old)
            {
                *old = *new;
                // SAFETY: `each_element` gives an element of the live array, and as many bytes of the copy.
                unsafe { element.add(at).write(*new) };
            }
        });
    }

    /// Gives `visit` each element, its copy, and its original if there is one.
    fn each_element(&mut self, visit: impl Fn(*mut u8, &mut [u8], &mut [u8])) {
        let mut originals = self.original.chunks_exact_mut(self.element_len);
        let mut position = vec![0; self.dimensions.len()];
        let mut element = self.base;
        for copy in self.copy.chunks_exact_mut(self.element_len) {
            visit(element, copy, originals.next().unwrap_or_default());
            for (index, &(count, distance)) in position.iter_mut().zip(&self.dimensions) {
                *index += 1;
                element = element.wrapping_offset(distance);
                if *index < count {
                    break;
                }
                *index = 0;
                element = element.wrapping_offset(-count * distance);
            }
        }
    }
}
