//! MPICH's calls for taking back error classes, codes and strings, which MPI 4.1 has under other names.

use super::entry;
use crate::error::{Owner, codes};

#[unsafe(no_mangle)]
extern "C" fn MPIX_Delete_error_class(class: i32) -> i32 {
    entry::call::<true>("MPIX_Delete_error_class", Owner::Nobody, || codes::remove_error_code(class), || {})
}

#[unsafe(no_mangle)]
extern "C" fn MPIX_Delete_error_code(code: i32) -> i32 {
    entry::call::<true>("MPIX_Delete_error_code", Owner::Nobody, || codes::remove_error_code(code), || {})
}

#[unsafe(no_mangle)]
extern "C" fn MPIX_Delete_error_string(code: i32) -> i32 {
    entry::call::<true>(
        "MPIX_Delete_error_string",
        Owner::Nobody,
        || codes::add_error_string(code, String::new()),
        || {},
    )
}
