//! The device and inode numbers by which the dynamic loader tells whether it has a library already.
//!
//! A kept copy has other numbers on another machine, and in a copy of the job directory, where another library may have its old
//! ones. So the loader is shown the numbers that a library had as the process started, and for a later one a digest of its name.

use regrow_code::Name;
use regrow_sys::procfs::path_of;
use regrow_sys::{Returned, Syscall};
use std::sync::OnceLock;

/// No real device has this bit.
const MADE_UP: u64 = 1 << 63;

/// What the loader had loaded before it could ask here, with the numbers that it was given.
static FIRST: OnceLock<Vec<(Vec<u8>, [u64; 2])>> = OnceLock::new();

/// Call as the loader is diverted.
pub fn note_first() {
    let examine = |(.., path): (_, _, Vec<u8>)| {
        rustix::fs::stat(&path[..]).ok().map(|status| (path, [status.st_dev, status.st_ino]))
    };
    let mut files = regrow_files::programs::mapped_files();
    files.dedup_by(|one, other| one.2 == other.2);
    FIRST.get_or_init(|| files.into_iter().filter_map(examine).collect());
}

/// The loader examines a file that it has opened. The answer goes to this `argument`.
#[inline(never)]
pub fn examine(call: Syscall, argument: usize) -> Returned {
    let result = call.execute();
    let Some(mut status) = (result == 0).then(|| call.input::<libc::stat>(argument)).flatten() else {
        return result;
    };
    let path = path_of(call.int(0));
    let name = Name::in_path(&path);
    let is_same = |first: &[u8]| first == path || name.is_some() && Name::in_path(first) == name;
    [status.st_dev, status.st_ino] =
        match (FIRST.get().into_iter().flatten().find(|it| is_same(&it.0)), &name) {
            (Some(first), _) => first.1,
            (None, Some(name)) => [u64::MAX, regrow_files::claims::key(name)],
            (None, None) => [status.st_dev | MADE_UP, status.st_ino],
        };
    call.output(argument, status);
    result
}
