//! The other names under which a program may ask for MPI, all of which must lead to Regrow's library.
//!
//! A program's `DT_RPATH` outranks `LD_LIBRARY_PATH`, so the loader would find the MPI that it was built against. But the
//! loader does not search for a soname that it has loaded already. An *alias* is an empty library with such a soname,
//! which needs Regrow's and is preloaded with it. `scripts/stage` makes them.

use std::path::Path;

/// Within the directory of Regrow's library.
pub const ALIASES: [&str; 3] =
    ["regrow/alias-mpich.so", "regrow/alias-mpifort.so", "regrow/alias-mpichfort.so"];
/// What the job's build of Regrow's library is pinned as, wherever it was installed.
pub const LIBRARY: &str = "/libmpi.so.12";

/// Whether `path` leads to the library for C or Fortran of any MPI with MPICH's ABI.
pub(crate) fn is_mpi(path: &Path) -> bool {
    let stems = ["libmpi.so.12", "libmpich.so.12", "libmpifort.so.12", "libmpichfort.so.12"];
    let begins = |path: &Path, stem: &str| {
        path.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(stem.as_bytes()))
    };
    begins(path, "libmpi")
        && path.canonicalize().is_ok_and(|file| stems.iter().any(|stem| begins(&file, stem)))
}
