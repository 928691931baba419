//! MPICH's bindings for C++, which are the one library of another MPI that a rank loads. They only call those for C.
//!
//! Some builds link them with MPICH's network libraries all the same. Those must not be loaded: UCX patches the C library's
//! memory calls, and tries them out on System V shared memory, which cannot be replayed.

use object::elf::{DT_NEEDED, Dyn64, FileHeader64};
use object::read::elf::FileHeader;
use object::{LittleEndian as LE, pod};
use std::path::Path;

const NETWORKS: [&str; 10] = [
    "libucp.",
    "libucs.",
    "libuct.",
    "libucm.",
    "libucc.",
    "libfabric.",
    "libibverbs.",
    "librdmacm.",
    "libpsm2.",
    "libhcoll.",
];

pub fn is_cxx_bindings(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().as_encoded_bytes();
    name.starts_with(b"libmpicxx.so") || name.starts_with(b"libmpichcxx.so")
}

pub fn is_network_library(name: &[u8]) -> bool {
    NETWORKS.iter().any(|stem| name.starts_with(stem.as_bytes()))
}

/// Makes each request for a network library repeat the first of the others. `None` if the file cannot be understood.
pub(crate) fn drop_networks(file: &mut [u8]) -> Option<()> {
    let sections = FileHeader64::<LE>::parse(&*file).ok()?.sections(LE, &*file).ok()?;
    let (entries, strings) = sections.dynamic(LE, &*file).ok()??;
    let strings = sections.strings(LE, &*file, strings).ok()?;
    let is_network =
        |&index: &usize| strings.get(entries[index].d_val.get(LE) as u32).is_ok_and(is_network_library);
    let needed = (0..entries.len()).filter(|&index| entries[index].d_tag.get(LE) == DT_NEEDED);
    let (networks, others): (Vec<_>, Vec<_>) = needed.partition(is_network);
    let (first, at, len) =
        (entries[*others.first()?], entries.as_ptr().addr() - file.as_ptr().addr(), entries.len());
    let (entries, _) = pod::slice_from_bytes_mut::<Dyn64<LE>>(&mut file[at..], len).ok()?;
    networks.into_iter().for_each(|index| entries[index] = first);
    Some(())
}
