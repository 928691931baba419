//! What a record says of how things were at a cut.
//!
//! Names are recorded by path, and contents by the file's id, since a file may be renamed while others write to it.

use crate::Changed;
use crate::attributes::{Attributes, Time};
use crate::identity::FileId;
use serde::{Deserialize, Serialize};

/// Old contents are kept in pieces of this size. Each costs two syncs, and a change of one byte costs a piece.
pub const BLOCK: u64 = 1 << 20;

/// A file among those of all file systems.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Id {
    /// A digest of where its file system is mounted, or zero for that of the job directory.
    pub volume: u64,
    pub file: FileId,
}

/// A regular file as it was at the cut.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Original {
    pub id: Id,
    pub path: Vec<u8>,
    /// If not, it was open under a name that it no longer had.
    pub is_path_true: bool,
    /// How many hard links it had.
    pub names: u32,
    pub len: u64,
    pub attributes: Attributes,
}

/// What a path was the name of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Was {
    Nothing,
    File(Id),
    Directory(FileId, Attributes),
    /// A symbolic link with its target, or a named pipe or a socket.
    Other(Vec<u8>, Attributes),
}

impl Was {
    /// If not, whatever is under this path has been put there since, and needs no records.
    pub fn is_directory(&self) -> bool {
        matches!(self, Was::Directory(..))
    }
}

/// Paths are absolute, and have no symbolic link before their last part.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    Name(Vec<u8>, Was),
    File(Original),
    /// The bytes of one block of the file follow.
    Block(Id, u64),
    /// All its bytes follow. Where a block of the same cut has a record, that is the earlier, and counts instead.
    Whole(Id),
    /// The file was about to be given this name.
    Moved(Id, Vec<u8>),
    /// The directory was about to be moved, and everything in it has a record.
    Listed(Vec<u8>),
    /// The job has made this on the own disk of the computer with this boot id. The record goes when that does.
    Stray(Vec<u8>, Vec<u8>),
    /// Something has been done that cannot be taken back. The text continues "after the archive".
    Unseen(String),
    /// A name was about to be made in this directory, which had no record of its own.
    Entered(Vec<u8>, FileId),
    /// A name was about to change in this directory, which had no record of its own.
    Modified(Vec<u8>, Times),
    /// A shared file system other than the job directory's was mounted here.
    Mounted(Vec<u8>),
    /// Like `Stray`, in a job of one computer, whose name it has. A roll-back on that computer can reach it.
    OnComputer(Vec<u8>, Vec<u8>),
    /// These old bytes of the file were about to be written over, or cut off.
    Written(Id, Vec<Run>),
    /// Marks say the same of bytes in this block. Some may be lost with [this cache](crate::recording::ranges::cache_of).
    Marked(Id, u64, Option<Key>),
    /// The job was about to change this part of the file's attributes, which were these.
    Granted(Id, Access, Attributes),
}

/// The parts of a file's attributes that say who may use it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Access {
    /// With the access control lists, since a change of either changes the other.
    Mode,
    /// With the group.
    Owner,
}

impl Access {
    pub const ALL: [Access; 2] = [Access::Mode, Access::Owner];
}

/// `count` pieces of `len` bytes, which begin `stride` bytes apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    pub start: u64,
    pub len: u64,
    pub stride: u64,
    pub count: u64,
}

/// Those of a directory at the cut.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Times {
    pub modified: Time,
    pub changed: Changed,
    /// A digest of the names that it had, if that is known.
    pub names: Option<Key>,
}

pub fn digest_of_names(directory: &[u8]) -> rustix::io::Result<Option<Key>> {
    let names = crate::recording::found(crate::directory::list(crate::as_path(directory)))?;
    Ok(names.map(|names| {
        names.iter().filter(|it| !crate::stamps::is_hidden(it)).fold(0, |all, name| all ^ digest(name))
    }))
}

/// A digest of what a record is about, and the name of its file. There is one record at most about each thing.
pub type Key = u128;

pub fn digest(subject: &impl Serialize) -> Key {
    xxhash_rust::xxh3::xxh3_128(&postcard::to_stdvec(subject).expect("a Vec has room"))
}

pub fn key_of_name(path: &[u8]) -> Key {
    digest(&(0u8, path))
}

pub fn key_of_file(id: Id) -> Key {
    digest(&(1u8, id))
}

pub fn key_of_times(directory: &[u8]) -> Key {
    digest(&(9u8, directory))
}

pub fn key_of_access(id: Id, access: Access) -> Key {
    digest(&(14u8, id, access))
}

impl Record {
    pub fn key(&self) -> Key {
        match self {
            Record::Name(path, _) => key_of_name(path),
            Record::File(original) => key_of_file(original.id),
            Record::Modified(path, _) => key_of_times(path),
            &Record::Granted(id, access, _) => key_of_access(id, access),
            whole => digest(whole),
        }
    }
}

/// The directories above `path`, from the top, without the root.
pub fn ancestors(path: &[u8]) -> impl Iterator<Item = &[u8]> {
    (1..path.len()).filter(|&at| path[at] == b'/').map(|at| &path[..at])
}

pub fn parent(path: &[u8]) -> &[u8] {
    ancestors(path).last().unwrap_or(b"/")
}
