//! What the twins do for the arguments that are more than one value.

use super::{Abi, Dialect, Family};
use crate::abi::sentinel;
use crate::comm::Comm;
use crate::constants::*;
use crate::handle::Handle;
use crate::topology::Topology;
use smallvec::SmallVec;
use std::ffi::CStr;

/// In the places that a call has not written.
const UNTOUCHED: i32 = i32::MIN + 1;

/// Copies of the program's handles or integers. Those that the call changes go back when this is dropped.
pub struct Copies {
    dialect: &'static Dialect,
    family: Family,
    theirs: *mut u8,
    before: SmallVec<[i32; 8]>,
    /// With one more, since C's `MPI_File` has eight bytes.
    own: SmallVec<[i32; 8]>,
}

impl Copies {
    /// # Safety
    /// `theirs` is null or has `count` of them, and outlives the result.
    #[inline(never)]
    pub unsafe fn new(
        dialect: &'static Dialect,
        family: Family,
        theirs: *mut u8,
        count: usize,
        is_read: bool,
    ) -> Copies {
        // SAFETY: the caller's promise.
        let read = |index| unsafe {
            match family.is_handle() && !dialect.in_fortran {
                _ if !is_read => UNTOUCHED,
                true => dialect.inward(family, theirs.cast::<i64>().add(index).read_unaligned()),
                false => dialect.inward(family, theirs.cast::<i32>().add(index).read_unaligned().into()),
            }
        };
        let before = SmallVec::from_iter((0..if theirs.is_null() { 0 } else { count }).map(read));
        let mut own = SmallVec::from_slice(&before);
        own.push(0);
        Copies { dialect, family, theirs, own, before }
    }

    #[inline(never)]
    pub fn address(&mut self) -> *mut u8 {
        if self.theirs.is_null() { self.theirs } else { self.own.as_mut_ptr().cast() }
    }
}

impl Drop for Copies {
    #[inline(never)]
    fn drop(&mut self) {
        for (index, (&own, _)) in
            self.own.iter().zip(&self.before).enumerate().filter(|(_, (own, before))| own != before)
        {
            let value = self.dialect.outward(self.family, own);
            // SAFETY: the promise made to `new`.
            unsafe {
                match self.family.is_handle() && !self.dialect.in_fortran {
                    true => self.theirs.cast::<i64>().add(index).write_unaligned(value),
                    false => self.theirs.cast::<i32>().add(index).write_unaligned(value as i32),
                }
            }
        }
    }
}

/// A string that may be longer here than the program has room for.
pub struct Text {
    theirs: *mut u8,
    their_len: *mut u8,
    room: usize,
    own: Vec<u8>,
}

impl Text {
    /// # Safety
    /// `theirs` is null or has the room that the program's ABI demands, and `their_len` is null or an `int`.
    #[inline(never)]
    pub unsafe fn new(dialect: &Dialect, theirs: *mut u8, their_len: *mut u8, limit: i32) -> Text {
        Text { theirs, their_len, room: dialect.room(limit), own: vec![u8::MAX; limit as usize + 1] }
    }

    #[inline(never)]
    pub fn address(&mut self) -> *mut u8 {
        if self.theirs.is_null() { self.theirs } else { self.own.as_mut_ptr() }
    }
}

impl Drop for Text {
    #[inline(never)]
    fn drop(&mut self) {
        let Ok(text) = CStr::from_bytes_until_nul(&self.own) else { return };
        let len = text.count_bytes().min(self.room - 1);
        // SAFETY: the promise made to `new`.
        unsafe {
            self.theirs.copy_from(self.own.as_ptr(), len);
            self.theirs.add(len).write(0);
            if let Some(theirs) = self.their_len.cast::<i32>().as_mut() {
                *theirs = len as i32;
            }
        }
    }
}

impl Dialect {
    #[inline(never)]
    pub fn buffer(&self, theirs: *mut u8) -> *mut u8 {
        match self.sentinels[..2].iter().position(|&it| it == theirs.addr()) {
            Some(which) if self.in_fortran => sentinel::in_fortran()[which],
            Some(1) => std::ptr::without_provenance_mut(usize::MAX),
            _ if self.abi == Abi::Standard && theirs.addr() == 2 => {
                std::ptr::without_provenance_mut(usize::MAX - 1)
            }
            _ => theirs,
        }
    }

    pub fn is_in_place(&self, theirs: *mut u8) -> bool {
        theirs.addr() == self.sentinels[1]
    }

    pub fn weights(&self, theirs: *mut u8) -> *mut u8 {
        if theirs.addr() == self.sentinels[4] { sentinel::in_fortran()[3] } else { theirs }
    }

    /// The standard's `MPI_COMM_DUP_FN` is no function.
    pub fn function(&self, theirs: *mut u8) -> *mut u8 {
        if theirs.addr() == 1 { crate::attribute::predefined::MPIR_Dup_fn as *mut u8 } else { theirs }
    }

    pub fn displacement(&self, theirs: i64) -> i64 {
        let is_current = theirs == self.outward(Family::Displacement, DISPLACEMENT_CURRENT as i32);
        if is_current { DISPLACEMENT_CURRENT } else { theirs }
    }

    /// Translates the value that a call has found for one of MPI's own attributes.
    ///
    /// # Safety
    /// `value` has just been given that attribute. In C it is the address of an `int`.
    pub unsafe fn attribute(&self, key: i32, value: *mut u8, is_wide: bool) {
        let family = match key - i32::from(self.in_fortran) {
            HOST | IO => Family::Rank,
            WIN_CREATE_FLAVOR => Family::Flavor,
            WIN_MODEL => Family::Model,
            _ => return,
        };
        // SAFETY: the caller's promise.
        unsafe {
            match (self.in_fortran, is_wide) {
                (true, true) => *value.cast::<i64>() = self.outward(family, *value.cast()),
                (true, false) => *value.cast::<i32>() = self.outward(family, *value.cast()) as i32,
                (false, _) => {
                    *value.cast::<*const i64>() = self.constant(family, **value.cast::<*const i32>())
                }
            }
        }
    }

    /// Translates the constants among the integers that `MPI_Type_get_contents` has given.
    ///
    /// # Safety
    /// That call has given `count` of them, for a datatype with this combiner.
    pub unsafe fn contents(&self, combiner: i32, integers: *mut i32, count: usize) {
        // SAFETY: the caller's promise. Either kind ends with its order, and a distributed array has three lists before that.
        unsafe {
            let translate =
                |family, at: usize| *integers.add(at) = self.outward(family, *integers.add(at)) as i32;
            if combiner == COMBINER_DARRAY {
                let dimensions = *integers.add(2) as usize;
                for at in count - 1 - 3 * dimensions..count - 1 - 2 * dimensions {
                    translate(Family::Distribution, at);
                    translate(Family::Block, at + dimensions);
                }
            }
            if matches!(combiner, COMBINER_SUBARRAY | COMBINER_DARRAY) {
                translate(Family::Order, count - 1);
            }
        }
    }
}

/// How many datatypes a call like `MPI_Alltoallw` has for sending and for receiving. None if it is going to fail.
pub fn blocks(comm: i32, are_neighbors: bool) -> [usize; 2] {
    let _entry = regrow_rank::threads::enter(true);
    let Ok(comm) = Handle::<Comm>::new(comm).get() else { return [0; 2] };
    match Topology::of(&comm).map(|it| it.neighbors(comm.rank)) {
        _ if !are_neighbors => [comm.peers().len(); 2],
        Ok(neighbors) => [neighbors.destinations.len(), neighbors.sources.len()],
        Err(_) => [0; 2],
    }
}
