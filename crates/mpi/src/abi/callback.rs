//! Functions of the program, and the words that the library keeps for them.

use super::Out;
use super::foreign::{self, Dialect, Family};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Language {
    C,
    Fortran,
    /// Fortran's attribute calls from MPI-1, whose values are default integers.
    Fortran77,
}

/// A function of the program, or null.
#[derive(Clone, Copy)]
pub struct Callback {
    address: *mut u8,
    /// `None` under MPICH's ABI.
    pub dialect: Option<&'static Dialect>,
}

impl Callback {
    /// # Safety
    /// `address` is null, or a function with the signature that MPI gives this parameter in the caller's language.
    pub unsafe fn new(address: *mut u8) -> Self {
        Self { address, dialect: foreign::caller() }
    }

    pub fn address(self) -> *mut u8 {
        self.address
    }

    /// A handle as the function knows it. Read as an int, it is MPICH's on a little-endian machine.
    pub fn show(self, raw: i32) -> i64 {
        self.dialect.map_or(raw.into(), |it| it.outward(Family::of_object(raw), raw))
    }

    pub fn show_code(self, code: i32) -> i32 {
        self.dialect.map_or(code, |it| it.outward(Family::Error, code) as i32)
    }

    /// The code that the function has returned.
    pub fn take_code(self, code: i32) -> i32 {
        self.dialect.map_or(code, |it| it.inward(Family::Error, code.into()))
    }

    pub fn is_null(self) -> bool {
        self.address.is_null()
    }

    /// # Safety
    /// `F` is the function's type, and the callback is not null.
    pub unsafe fn function<F: Copy>(self) -> F {
        const { assert!(size_of::<F>() == size_of::<*mut u8>()) };
        // SAFETY: the caller's promise.
        unsafe { std::mem::transmute_copy(&self.address) }
    }
}

/// A function with the state that it is given at each call, as MPICH's bindings for C++ pass one since 4.3.
pub struct Closure {
    pub function: Callback,
    pub destructor: Callback,
    pub state: i64,
}

impl Drop for Closure {
    fn drop(&mut self) {
        if !self.destructor.is_null() {
            // SAFETY: not null, and a destructor takes the state.
            unsafe { self.destructor.function::<unsafe extern "C" fn(i64)>()(self.state) }
        }
    }
}

/// An attribute's value or a callback's extra state: a pointer in C, and an integer in Fortran.
#[derive(Clone, Copy)]
pub struct Word {
    pub value: i64,
    pub language: Language,
}

pub struct OutWord {
    pub out: Out,
    pub language: Language,
}
