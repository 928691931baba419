//! Fortran's error codes, truth values and derived types.

/// Intel's compilers look at the lowest bit alone, and their `.not.` may turn this library's 1 into -2.
pub fn is_true(logical: impl Into<i64>) -> bool {
    !matches!(logical.into(), 0 | -2)
}

/// # Safety
/// `ierror` is writable, or null because `mpi_f08` lets a program leave it out.
pub unsafe fn report(code: i32, ierror: *mut i32) {
    if !ierror.is_null() {
        // SAFETY: the caller's promise.
        unsafe { ierror.write(code) };
    }
}

/// gfortran's description of a derived type, which goes with a polymorphic argument.
#[repr(C)]
pub struct TypeTable {
    hash: i32,
    size: usize,
    extends: usize,
    default: &'static i32,
    copy: Copier,
    finalize: usize,
    deallocate: usize,
}

type Copier = unsafe extern "C" fn(*mut i32, *mut i32);

impl TypeTable {
    pub const fn new(hash: i32, default: &'static [i32], copy: Copier) -> Self {
        Self {
            hash,
            size: size_of_val(default),
            extends: 0,
            default: &default[0],
            copy,
            finalize: 0,
            deallocate: 0,
        }
    }
}
