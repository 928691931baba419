//! What a record says of how things were at a cut, and its bytes.
//!
//! ```text
//! | digest of the rest: 8 | the record, by postcard | a block's bytes |
//! ```
//!
//! Names are recorded by path, and contents by inode, since a file may be renamed while others write to it.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

/// Old contents are kept in pieces of this size. Each costs two syncs, and a change of one byte costs a piece.
pub const BLOCK: u64 = 1 << 20;

/// A file, as every machine knows it. Device numbers differ between machines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FileId {
    /// A digest of where its file system is mounted, or zero for that of the job directory.
    pub volume: u64,
    pub inode: u64,
}

/// Seconds since 1970, and nanoseconds.
pub type Time = (i64, u32);

/// A regular file as it was at the cut.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Original {
    pub id: FileId,
    /// Tells it from a later file with the same inode number, where the file system says.
    pub birth: Option<Time>,
    pub path: Vec<u8>,
    pub names: Names,
    pub len: u64,
    pub mode: u32,
    pub modified: Time,
}

/// Which names a file had, apart from the links that keep it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Names {
    /// It had been deleted, and was still open.
    None,
    One,
    Several(u32),
    /// It was open under a name that it no longer had.
    Unknown,
}

impl Original {
    pub fn blocks(&self) -> u64 {
        self.len.div_ceil(BLOCK)
    }

    pub fn len_of_block(&self, index: u64) -> usize {
        self.len.saturating_sub(index * BLOCK).min(BLOCK) as usize
    }
}

/// What a path was the name of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Was {
    Nothing,
    File(FileId),
    Directory {
        mode: u32,
    },
    Link {
        target: Vec<u8>,
    },
    /// A named pipe or a socket. The mode says which.
    Special {
        mode: u32,
    },
}

impl Was {
    /// If not, whatever is under this path has been put there since, and needs no records.
    pub fn is_directory(&self) -> bool {
        matches!(self, Was::Directory { .. })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    /// The path is absolute, and has no symbolic link before its last part.
    Name {
        path: Vec<u8>,
        was: Was,
    },
    File(Original),
    /// Its bytes follow, less any zeroes at their end.
    Block {
        file: FileId,
        index: u64,
    },
    /// Every block of the file has been kept, because a hard link to it could not be.
    Copied(FileId),
    /// The file was about to be given this name. A hard link would find it too, but programs can see those.
    Moved {
        file: FileId,
        to: Vec<u8>,
    },
    /// Digests of some blocks of a file that a link keeps, by their index, and the length that they were taken of.
    Digests {
        file: FileId,
        len: u64,
        blocks: Vec<(u64, u64)>,
    },
    /// Something has been done that cannot be taken back. The text continues "after the archive".
    Unseen(String),
}

/// What a record is about. There is one record at most about each thing.
#[derive(Clone, Copy, Serialize)]
pub enum Subject<'a> {
    Name(&'a [u8]),
    File(FileId),
    Block(FileId, u64),
    Copied(FileId),
    Moved(FileId, &'a [u8]),
    /// The hard link that keeps a deleted file.
    Link(FileId),
    Digests(FileId),
    Unseen(&'a str),
}

/// A digest of a subject. It is the name of the record's file.
pub type Key = u128;

impl Subject<'_> {
    pub fn key(self) -> Key {
        xxh3_128(&postcard::to_stdvec(&self).expect("a Vec has room"))
    }
}

impl Record {
    pub fn subject(&self) -> Subject<'_> {
        match self {
            Record::Name { path, .. } => Subject::Name(path),
            Record::File(original) => Subject::File(original.id),
            &Record::Block { file, index } => Subject::Block(file, index),
            &Record::Copied(file) => Subject::Copied(file),
            Record::Moved { file, to } => Subject::Moved(*file, to),
            &Record::Digests { file, .. } => Subject::Digests(file),
            Record::Unseen(what) => Subject::Unseen(what),
        }
    }

    pub fn encode(&self, bytes: &[u8]) -> Vec<u8> {
        let mut encoded = postcard::to_extend(self, vec![0; 8]).expect("a Vec has room");
        encoded.extend_from_slice(&bytes[..bytes.iter().rposition(|&byte| byte != 0).map_or(0, |at| at + 1)]);
        let digest = xxh3_64(&encoded[8..]);
        encoded[..8].copy_from_slice(&digest.to_le_bytes());
        encoded
    }

    /// `None` unless this is the whole record for `key`.
    pub fn decode(encoded: &[u8], key: Key) -> Option<(Record, &[u8])> {
        let (digest, rest) = encoded.split_first_chunk()?;
        let (record, bytes) = postcard::take_from_bytes::<Record>(rest).ok()?;
        (u64::from_le_bytes(*digest) == xxh3_64(rest) && record.subject().key() == key)
            .then_some((record, bytes))
    }
}

/// The directories above `path`, from the top, without the root.
pub fn ancestors(path: &[u8]) -> impl Iterator<Item = &[u8]> {
    (1..path.len()).filter(|&at| path[at] == b'/').map(|at| &path[..at])
}
