//! The layout of an image.
//!
//! ```text
//!   0         32          4096                              manifest_at
//!   | header  | (unused)  | contents of pages, files, pipes | manifest: Record, Record, ... |
//! ```
//!
//! The header is four little-endian words: magic, `manifest_at`, the manifest's length, and its hash.
//! It is written last. The contents carry no checksum: whoever stores an image guards its bytes.

#![forbid(unsafe_code)]

mod parse;
#[cfg(any(test, feature = "fuzz"))]
pub mod sample;

use std::os::fd::{AsFd, RawFd};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

pub use parse::{Image, Region};

use crate::layout::Layout;
use crate::platform::Platform;

/// Ends with the version of the layout.
const MAGIC: u64 = u64::from_le_bytes(*b"regrowP4");
pub const CONTENTS_AT: u64 = 4096;

pub struct Header {
    pub manifest: Extent,
    hash: u64,
}

impl Header {
    pub const LEN: usize = 32;

    pub fn new(manifest_at: u64, manifest: &[u8]) -> Header {
        Header { manifest: Extent { at: manifest_at, len: manifest.len() as u64 }, hash: xxh3_64(manifest) }
    }

    pub fn encode(&self) -> [[u8; 8]; 4] {
        [MAGIC, self.manifest.at, self.manifest.len, self.hash].map(u64::to_le_bytes)
    }
}

/// The directory of an unlinked file that came from `memfd_create`.
pub const IN_MEMORY: &[u8] = b"/memfd:";

/// The name of a file in memory that is mapped in the place of another.
pub const STAND_IN: &str = "stand-in";

/// Begins the abstract name that the peer of a [`Source::Disconnected`] had.
pub const DISCONNECTED: &[u8] = b"regrow-disconnected-";

pub const OF_THREADS: &[u8] = b"/proc/self/task/";

/// Whether the kernel makes up what the file holds.
pub fn is_generated(path: &[u8]) -> bool {
    path.starts_with(b"/proc/") || path.starts_with(b"/sys/")
}

/// Bytes of the image.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Extent {
    pub at: u64,
    pub len: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Record<'a> {
    /// Names, for a user, something that cannot come back. Such an image holds no memory.
    Unrestorable(&'a str),
    #[serde(borrow)]
    Process(Process<'a>),
    /// In order of address.
    Mapping(Mapping<'a>),
    /// Belongs to the latest mapping.
    Pages(Pages),
    Descriptor(Descriptor<'a>),
    /// Part of the unlinked file, or all that is in the pipe, that an earlier descriptor made.
    Contents {
        fd: RawFd,
        offset: u64,
        contents: Extent,
    },
    Lock(Lock),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Process<'a> {
    pub platform: Platform,
    pub layout: Layout,
    pub vdso: crate::vdso::Place,
    pub vdso_code: &'a [u8],
    /// The bounds of code, data, heap, stack, arguments and environment, as in `struct prctl_mm_map`.
    pub bounds: [u64; 11],
    pub auxiliary_vector: &'a [u8],
    pub directory: &'a [u8],
    /// As `PR_GET_THP_DISABLE` gives it.
    pub refuses_huge_pages: u64,
    /// Where the main thread resumes.
    pub stack_pointer: u64,
    pub thread_pointer: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Mapping<'a> {
    pub start: u64,
    pub end: u64,
    pub protection: u8,
    pub settings: Settings,
    /// Of its file. It only helps to find one that has been moved.
    pub inode: u64,
    #[serde(borrow)]
    pub backing: Backing<'a>,
}

/// What `mmap`, `mlock` and `madvise` have set for a mapping.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Settings {
    pub is_locked: bool,
    /// `MAP_NORESERVE`. The kernel joins only mappings that agree in all of these, and `mremap` needs them joined.
    pub is_unreserved: bool,
    /// A bit for each of [`ADVICE`].
    pub advice: u8,
}

/// The advice that lasts, with its name among the `VmFlags` of `/proc/self/smaps`.
pub const ADVICE: [(i32, &[u8]); 8] = [
    (libc::MADV_DONTFORK, b"dc"),
    (libc::MADV_WIPEONFORK, b"wf"),
    (libc::MADV_DONTDUMP, b"dd"),
    (libc::MADV_HUGEPAGE, b"hg"),
    (libc::MADV_NOHUGEPAGE, b"nh"),
    (libc::MADV_SEQUENTIAL, b"sr"),
    (libc::MADV_RANDOM, b"rr"),
    (libc::MADV_MERGEABLE, b"mg"),
];

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Backing<'a> {
    Anonymous,
    /// Memory that grows downwards, as the main stack does.
    Stack,
    /// Pages that the image lacks are read from the file, so it must be the same one.
    File {
        path: &'a [u8],
        offset: u64,
        shared: bool,
        identity: FileIdentity,
    },
    /// The unlinked file that is open at this descriptor. What is written through that shows in the mapping.
    Unlinked {
        fd: RawFd,
        offset: u64,
        shared: bool,
    },
    /// A shared mapping of a file, as [`SharedMemory`](crate::SharedMemory) describes it.
    Shared {
        path: &'a [u8],
        offset: u64,
        identity: FileIdentity,
        may_store: bool,
        is_watched: bool,
    },
    /// Anonymous memory that a child of `fork` would share.
    SharedAnonymous,
    /// A private mapping of a [`STAND_IN`] for a file. Pages that the image lacks could not be read, and still cannot.
    StandIn,
    /// A file of the machine's. It is mapped where it is the same, and is otherwise a [`Backing::StandIn`].
    OfMachine {
        path: &'a [u8],
        offset: u64,
        shared: bool,
        identity: FileIdentity,
    },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Pages {
    pub address: u64,
    pub contents: Extent,
    /// They are those of a [`Backing::StandIn`] itself, which the process has not stored into.
    pub are_of_file: bool,
}

/// What makes two files the same on different machines, where inodes and times differ.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FileIdentity {
    pub size: u64,
    pub hash: u64,
}

impl FileIdentity {
    pub fn of(file: impl AsFd) -> rustix::io::Result<FileIdentity> {
        let (mut size, mut hash, mut chunk) = (0, Xxh3Default::new(), [0; 1 << 14]);
        loop {
            match rustix::io::pread(&file, &mut chunk, size)? {
                0 => return Ok(FileIdentity { size, hash: hash.digest() }),
                len => {
                    hash.update(&chunk[..len]);
                    size += len as u64;
                }
            }
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Descriptor<'a> {
    pub fd: RawFd,
    pub close_on_exec: bool,
    /// The access mode and status flags.
    pub flags: u32,
    pub offset: u64,
    #[serde(borrow)]
    pub source: Source<'a>,
}

/// Where a descriptor comes from in the restored process.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Source<'a> {
    /// Whatever the restoring process has at this number, if anything.
    Inherited,
    /// The restoring process's stdin, stdout or stderr.
    Launcher(u8),
    /// A `dup` of an earlier descriptor: they share an offset.
    Duplicate(RawFd),
    /// The same unlinked file or pipe as an earlier descriptor, opened separately.
    Sibling(RawFd),
    /// A file, directory or device. A restore never changes its contents.
    Path(&'a [u8]),
    Unlinked {
        directory: &'a [u8],
        size: u64,
    },
    Pipe {
        capacity: u32,
    },
    EventCounter {
        count: u64,
        semaphore: bool,
    },
    /// An empty file in memory, so that nothing done to it can reach a real one.
    Placeholder,
    /// A file of the machine's, whose contents follow. They stand in for it where it is not the same.
    OfMachine {
        path: &'a [u8],
        identity: FileIdentity,
    },
    /// A socket whose other end has been closed.
    Disconnected {
        is_datagram: bool,
    },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Lock {
    pub fd: RawFd,
    pub kind: LockKind,
    pub exclusive: bool,
    pub start: u64,
    /// Zero reaches to the end of the file.
    pub len: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum LockKind {
    Flock,
    Posix,
    OpenFile,
}

/// The records of a manifest, ending with an error if one cannot be decoded.
pub fn records(mut manifest: &[u8]) -> impl Iterator<Item = postcard::Result<Record<'_>>> {
    std::iter::from_fn(move || {
        let rest = Some(std::mem::take(&mut manifest)).filter(|rest| !rest.is_empty())?;
        Some(postcard::take_from_bytes(rest).map(|(record, rest)| {
            manifest = rest;
            record
        }))
    })
}
