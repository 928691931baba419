//! Fortran's way of returning an error code.

/// # Safety
/// `ierror` is writable, or null because `mpi_f08` lets a program leave it out.
pub unsafe fn report(code: i32, ierror: *mut i32) {
    if !ierror.is_null() {
        // SAFETY: the caller's promise.
        unsafe { ierror.write(code) };
    }
}
