//! Array sections such as `a(1:n:2, :)`, which `mpi_f08` passes by gfortran's descriptor:
//!
//! ```text
//!  0      8        16            24        28     29     32     40
//!  | base | offset | element len | version | rank | .... | span | then rank times: stride, lower, upper
//! ```
//!
//! MPI treats a section as if its elements were contiguous. So the call works on a contiguous copy,
//! which lives until the operation completes. The operation may use only a part of that, while the program or another
//! operation changes the rest of the array. So only the bytes that have changed in the copy are copied back.

use super::Slot;
use crate::request::{self, Request};
use crate::scratch::Scratch;

#[repr(C)]
struct Descriptor {
    base: *mut u8,
    offset: isize,
    element_len: usize,
    version: i32,
    rank: u8,
    kind: u8,
    attribute: i16,
    /// The bytes that a stride of one stands for.
    span: isize,
}

#[repr(C)]
struct Dimension {
    stride: isize,
    lower: isize,
    upper: isize,
}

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
    /// `descriptor` is one of gfortran's.
    pub unsafe fn start(descriptor: *mut u8) -> *mut u8 {
        // SAFETY: the caller's promise.
        unsafe { (*descriptor.cast::<Descriptor>()).base }
    }

    /// The address for the call to use, and the copy behind it if the array is not contiguous.
    ///
    /// # Safety
    /// `descriptor` is one of gfortran's, and its array outlives the operation.
    pub unsafe fn of(descriptor: *mut u8, written: bool) -> (*mut u8, Option<Self>) {
        let descriptor = descriptor.cast::<Descriptor>();
        // SAFETY: the caller's promise. The dimensions follow the fixed part.
        let (array, dimensions) = unsafe {
            let rank = (*descriptor).rank.into();
            (&*descriptor, std::slice::from_raw_parts(descriptor.add(1).cast::<Dimension>(), rank))
        };
        let element_len = array.element_len as isize;
        // gfortran leaves the span unset in some descriptors of whole elements.
        let span = array.span.max(element_len);
        let dimensions = dimensions.iter().map(|d| ((d.upper - d.lower + 1).max(0), d.stride * span));
        let (mut len, mut contiguous) = (element_len, true);
        for (count, distance) in dimensions.clone() {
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
            dimensions: dimensions.collect(),
            copy: Scratch::zeroed(len as usize),
            original: Scratch::zeroed(if written { len as usize } else { 0 }),
        };
        section.copy_in();
        (section.copy.as_mut_ptr(), Some(section))
    }

    /// Copies the result out now, or leaves that to `request` if the call made one.
    pub fn after_call(mut self, request: Option<Slot<Request>>) {
        match request.and_then(|slot| slot.handle().ok()) {
            Some(handle) => request::keep_section(handle, self),
            None => self.copy_out(),
        }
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
