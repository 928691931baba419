//! The callbacks that MPI supplies, such as `MPI_COMM_DUP_FN`. C's null callbacks are null pointers.

use crate::constants::SUCCESS;

#[unsafe(no_mangle)]
pub unsafe extern "C" fn MPIR_Dup_fn(
    _: i32,
    _: i32,
    _: i64,
    value: i64,
    copy: *mut i64,
    keep: *mut i32,
) -> i32 {
    // SAFETY: a copy callback is given room for both.
    unsafe { (*copy, *keep) = (value, 1) };
    SUCCESS
}

/// # Safety
/// The pointers are those of a Fortran copy callback whose values are `T`s.
pub unsafe fn duplicate<T: Copy>(value: *mut T, copy: *mut T, keep: *mut i32, ierror: *mut i32) {
    // SAFETY: the caller's promise.
    unsafe { (*copy, *keep, *ierror) = (*value, 1, SUCCESS) };
}

/// # Safety
/// As for [`duplicate`].
pub unsafe fn drop_copy<T>(_value: *mut T, _copy: *mut T, keep: *mut i32, ierror: *mut i32) {
    // SAFETY: the caller's promise.
    unsafe { (*keep, *ierror) = (0, SUCCESS) };
}

/// # Safety
/// `ierror` is writable.
pub unsafe fn delete_nothing(ierror: *mut i32) {
    // SAFETY: the caller's promise.
    unsafe { *ierror = SUCCESS };
}
