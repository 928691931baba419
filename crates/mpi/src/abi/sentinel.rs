//! Variables that mean something by their address alone, such as Fortran's `MPI_IN_PLACE`.
//!
//! A Fortran executable defines the common blocks too, and its definitions win. So these must be reached
//! through the dynamic symbol table: linking with `-Bsymbolic` would silently break them.

#![allow(non_upper_case_globals)]

use std::mem::MaybeUninit;

use super::{Ints, RawStatus};

/// As aligned as gfortran makes a common block, or the linker warns.
#[repr(C, align(16))]
struct Common<const INTEGERS: usize>([i32; INTEGERS]);

macro_rules! variables {
    ($($name:ident: $type:ty,)*) => {$(
        #[unsafe(no_mangle)]
        static mut $name: MaybeUninit<$type> = MaybeUninit::zeroed();
    )*};
}

variables! {
    // MPI_BOTTOM, MPI_IN_PLACE, MPI_STATUS_IGNORE.
    mpipriv1_: Common<7>,
    // MPI_STATUSES_IGNORE, MPI_ERRCODES_IGNORE.
    mpipriv2_: Common<6>,
    // MPI_ARGVS_NULL, MPI_ARGV_NULL.
    mpiprivc_: Common<1>,
    // MPI_UNWEIGHTED.
    mpifcmb5_: Common<1>,
    // MPI_WEIGHTS_EMPTY.
    mpifcmb9_: Common<1>,
    // MPI_BUFFER_AUTOMATIC.
    mpifcmba_: Common<1>,
    // An executable has copies of these, and the loader complains unless the sizes are MPICH's.
    MPIR_F08_MPI_BOTTOM: i32,
    MPIR_F08_MPI_IN_PLACE: i32,
    MPIR_F08_MPI_STATUS_IGNORE_OBJ: RawStatus,
    MPIR_F08_MPI_STATUSES_IGNORE_OBJ: RawStatus,
    __mpi_f08_link_constants_MOD_mpi_unweighted: i32,
    __mpi_f08_link_constants_MOD_mpi_weights_empty: i32,
    __mpi_f08_link_constants_MOD_mpi_errcodes_ignore: i32,
    __mpi_f08_link_constants_MOD_mpi_argv_null: u8,
    __mpi_f08_link_constants_MOD_mpi_argvs_null: u8,
    __mpi_f08_link_constants_MOD_mpi_buffer_automatic: i32,
    // The same, as Intel's compilers and flang name them.
    mpi_f08_link_constants_mp_mpi_unweighted_: i32,
    mpi_f08_link_constants_mp_mpi_weights_empty_: i32,
    mpi_f08_link_constants_mp_mpi_errcodes_ignore_: i32,
    mpi_f08_link_constants_mp_mpi_argv_null_: u8,
    mpi_f08_link_constants_mp_mpi_argvs_null_: u8,
    mpi_f08_link_constants_mp_mpi_buffer_automatic_: i32,
    _QMmpi_f08_link_constantsEmpi_unweighted: i32,
    _QMmpi_f08_link_constantsEmpi_weights_empty: i32,
    _QMmpi_f08_link_constantsEmpi_errcodes_ignore: i32,
    _QMmpi_f08_link_constantsEmpi_argv_null: u8,
    _QMmpi_f08_link_constantsEmpi_argvs_null: u8,
    _QMmpi_f08_link_constantsEmpi_buffer_automatic: i32,
    // Profilers call `mpirinitf_` unless this is 0, and then read the pointers below.
    MPIR_F_NeedInit: i32,
}

macro_rules! integer {
    ($block:ident[$index:literal]) => {
        (&raw mut $block).cast::<i32>().wrapping_add($index).cast::<u8>()
    };
}

/// C's names for some of the same addresses.
macro_rules! pointers {
    ($($name:ident = $target:expr;)*) => {
        $(#[unsafe(no_mangle)] static mut $name: *mut u8 = $target;)*
    };
}

pointers! {
    MPI_UNWEIGHTED = integer!(mpifcmb5_[0]);
    MPI_WEIGHTS_EMPTY = integer!(mpifcmb9_[0]);
    MPI_F_STATUS_IGNORE = integer!(mpipriv1_[2]);
    MPI_F_STATUSES_IGNORE = integer!(mpipriv2_[0]);
    MPI_F08_STATUS_IGNORE = integer!(MPIR_F08_MPI_STATUS_IGNORE_OBJ[0]);
    MPI_F08_STATUSES_IGNORE = integer!(MPIR_F08_MPI_STATUSES_IGNORE_OBJ[0]);
    MPI_F_ERRCODES_IGNORE = integer!(mpipriv2_[5]);
    MPI_F_ARGVS_NULL = integer!(mpiprivc_[0]);
    MPI_F_ARGV_NULL = integer!(mpiprivc_[0]).wrapping_add(1);
    MPIR_F_MPI_BOTTOM = integer!(mpipriv1_[0]);
    MPIR_F_MPI_IN_PLACE = integer!(mpipriv1_[1]);
    MPIR_F_MPI_UNWEIGHTED = integer!(mpifcmb5_[0]);
    MPIR_F_MPI_WEIGHTS_EMPTY = integer!(mpifcmb9_[0]);
    MPIR_F_MPI_BUFFER_AUTOMATIC = integer!(mpifcmba_[0]);
    MPI_T_PVAR_ALL_HANDLES = std::ptr::dangling_mut();
}

/// Under MPICH this sets those pointers, which here are right from the start.
#[unsafe(no_mangle)]
extern "C" fn mpirinitf_() {}

/// `MPI_BOTTOM`, `MPI_IN_PLACE`, `MPI_STATUS_IGNORE` and `MPI_UNWEIGHTED`.
pub fn in_fortran() -> [*mut u8; 4] {
    [integer!(mpipriv1_[0]), integer!(mpipriv1_[1]), integer!(mpipriv1_[2]), integer!(mpifcmb5_[0])]
}

pub fn is_bottom(address: *mut u8) -> bool {
    address == integer!(mpipriv1_[0]) || address == integer!(MPIR_F08_MPI_BOTTOM[0])
}

pub fn is_in_place(address: *mut u8) -> bool {
    address == integer!(mpipriv1_[1]) || address == integer!(MPIR_F08_MPI_IN_PLACE[0])
}

pub fn is_status_ignore(address: *mut u8) -> bool {
    address == integer!(mpipriv1_[2])
        || address == integer!(mpipriv2_[0])
        || address == integer!(MPIR_F08_MPI_STATUS_IGNORE_OBJ[0])
        || address == integer!(MPIR_F08_MPI_STATUSES_IGNORE_OBJ[0])
}

/// Whether it is `MPI_BUFFER_AUTOMATIC` in any language.
pub fn is_automatic(address: *mut u8) -> bool {
    address.addr().cast_signed() == -2
        || address == integer!(mpifcmba_[0])
        || address == integer!(__mpi_f08_link_constants_MOD_mpi_buffer_automatic[0])
        || address == integer!(mpi_f08_link_constants_mp_mpi_buffer_automatic_[0])
        || address == integer!(_QMmpi_f08_link_constantsEmpi_buffer_automatic[0])
}

fn is_unweighted(address: *mut u8) -> bool {
    address == integer!(mpifcmb5_[0])
        || address == integer!(__mpi_f08_link_constants_MOD_mpi_unweighted[0])
        || address == integer!(mpi_f08_link_constants_mp_mpi_unweighted_[0])
        || address == integer!(_QMmpi_f08_link_constantsEmpi_unweighted[0])
}

/// The weights of a graph's edges, or `None` for `MPI_UNWEIGHTED` in any language.
///
/// # Safety
/// As for [`Ints::of_i32`].
pub unsafe fn weights(address: *mut u8) -> Option<Ints> {
    // SAFETY: the caller's promise.
    (!is_unweighted(address)).then(|| unsafe { Ints::of_i32(address) })
}

/// The weights of a graph's edges, with C's `MPI_UNWEIGHTED` in place of that of `mpi_f08`.
pub fn weights_in_c(address: *mut u8) -> *mut u8 {
    if is_unweighted(address) { integer!(mpifcmb5_[0]) } else { address }
}
