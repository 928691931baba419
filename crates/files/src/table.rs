//! The files that the rank has open, as the program knows them. Replay keeps this up to date, while
//! the kernel knows only placeholders. The working directory is one of them, under the number `AT_FDCWD`.

mod devices;
mod numbers;

use super::file_times::FileTime;
use super::location::Location;
use super::locks::Held;
use super::scratch::Attributes;
use super::write::Written;
use devices::{Device, Devices};
use numbers::{Numbers, Sighting};
use regrow_sys::paths::show;
use regrow_undo::identity::{is_hidden, status_with_true_times};
use rustix::fs::{AtFlags, Statx, StatxFlags};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};
use std::os::fd::{BorrowedFd, RawFd};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// One bit for each descriptor that the kernel can give by default: set if it is in the table.
static LISTED: [AtomicU64; 1 << 14] = [const { AtomicU64::new(0) }; 1 << 14];

/// Any thread may ask, without a lock.
pub fn is_listed(fd: RawFd) -> bool {
    LISTED.get(fd as usize / 64).is_some_and(|word| word.load(Relaxed) >> (fd as usize % 64) & 1 == 1)
}

/// A device and an inode number.
pub type Inode = (u64, u64);

/// An empty path means `directory` itself. A symbolic link is not followed. The times may be late: see [`version`].
pub fn examine(directory: BorrowedFd, path: &[u8]) -> rustix::io::Result<Statx> {
    let flags = AtFlags::EMPTY_PATH | AtFlags::SYMLINK_NOFOLLOW;
    rustix::fs::statx(directory, path, flags, StatxFlags::BASIC_STATS)
}

pub fn inode_of(status: &Statx) -> Inode {
    (rustix::fs::makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    Regular,
    /// Large, and protected against writing. What is read from it is only checked, if it cannot be kept.
    Input,
    /// Or a symbolic link, opened with `O_PATH`.
    Directory,
    /// A directory or a symbolic link that has been removed. What it holds is fixed, so another can stand in for it.
    Removed,
    /// Its contents are made as they are read, like those of `/dev/urandom` and `/proc/meminfo`.
    Generated,
    /// A pipe that the process has at this descriptor too. It is never listed, and replay opens it again.
    Pipe(RawFd),
}

/// The size and the time of modification. It changes whenever the contents do, once that time [is past](FileTime::is_past).
pub type Version = (u64, i64, u32);

pub fn time_of((_, seconds, nanoseconds): Version) -> FileTime {
    FileTime::new(seconds, nanoseconds)
}

pub fn version(file: BorrowedFd) -> Option<Version> {
    status_with_true_times(file).ok().as_ref().map(version_of)
}

pub fn version_of(status: &Statx) -> Version {
    (status.stx_size, status.stx_mtime.tv_sec, status.stx_mtime.tv_nsec)
}

/// What opening a file found. It is a receipt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Found {
    pub kind: Kind,
    pub at: Location,
    /// As `F_GETFL` gives them.
    pub flags: i32,
    /// When it was opened.
    pub mode: u16,
    pub offset: u64,
    /// What the program is told, in this incarnation and all later ones.
    pub shown: Inode,
    /// Its file system, if no earlier receipt has had that.
    pub device: Option<Device>,
    /// Likewise where it is, if that is on an own disk.
    pub sighting: Option<Sighting>,
    /// Of the contents, if it is on a machine's own disk and the rank might have to use another machine's copy.
    pub digest: Option<u128>,
    /// It has no name yet, and may be given one.
    pub is_linkable: bool,
    /// When it was opened.
    pub version: Version,
    /// What it held then or at the latest capture, if the rank may only be reading it.
    pub input: Option<regrow_undo::inputs::Input>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Attached,
    /// Its descriptors are placeholders. After replay that means that it has not been found.
    Detached,
    /// It has no name, and no other process has it open. Checkpoints contain it, and replay really writes it.
    Scratch,
}

/// One open file description, which duplicated descriptors share.
pub struct File {
    pub found: Found,
    pub state: State,
    /// What this machine calls it.
    pub inode: Inode,
    pub locks: Held,
    /// `None` unless it has been written since the rank last settled.
    pub written: Option<Written>,
    /// Of a file or directory that has no name, when it lost that or at the latest capture.
    pub attributes: Option<Attributes>,
    /// How many links a scratch file was first shown with. NFS leaves it one, and a successor may have to make it elsewhere.
    pub links: Option<u32>,
    /// At the latest capture, if it was then still at its path.
    pub captured_version: Option<Version>,
    /// Its last path before a file server's client gave it a hidden name, which goes with this process.
    pub former_path: Option<Vec<u8>>,
    /// The latest capture did not find it under any name.
    pub is_lost: bool,
    /// What it held then, if a copy can stand in for it (`deleted`).
    pub remains: Option<super::scratch::Kept>,
    /// It had no name then, and no process had it open for writing.
    pub is_final: bool,
    /// The rank has been restored with those, and has a copy of its own.
    pub is_copy: bool,
    /// Where a capture found the kernel's offset, if something unseen had moved it and no receipt says so yet.
    /// A capture can make no receipt, so only a rank that is restored from it takes this up.
    pub captured_offset: Option<u64>,
    /// Of a directory that the program is listing.
    pub listing: Option<super::listing::Listing>,
}

impl File {
    pub fn new(found: Found, state: State, inode: Inode) -> File {
        File {
            found,
            state,
            inode,
            locks: Held::default(),
            written: None,
            attributes: None,
            links: None,
            captured_version: None,
            former_path: None,
            is_lost: false,
            remains: None,
            is_final: false,
            is_copy: false,
            captured_offset: None,
            listing: None,
        }
    }

    /// It has been seen at `path`. Returns where it was seen before.
    pub fn note_path(&mut self, path: Vec<u8>) -> Vec<u8> {
        let last = std::mem::replace(&mut self.found.at.path, path);
        if !is_hidden(&last) {
            self.former_path = Some(last.clone());
        }
        last
    }

    /// Whether every replay believes this of the offset, whichever checkpoint it starts from.
    pub fn is_known_at(&self, offset: u64) -> bool {
        self.found.offset == offset && self.captured_offset.is_none()
    }

    /// A receipt has said where the offset is.
    pub fn follow(&mut self, offset: u64) {
        (self.found.offset, self.captured_offset) = (offset, None);
    }

    pub fn is_writable(&self) -> bool {
        self.found.flags & libc::O_ACCMODE != libc::O_RDONLY
    }

    pub fn name(&self) -> String {
        show(&self.found.at.path).into_owned()
    }
}

#[derive(Default)]
pub struct Table {
    files: BTreeMap<u64, File>,
    descriptors: BTreeMap<RawFd, u64>,
    opened: u64,
    /// The descriptions that the script has too. Once the rank has closed one, this says where it left it.
    pub watched: BTreeMap<u64, Option<(Vec<u8>, u64)>>,
    /// The numbers of the rank's own semaphores. The C library remembers those, as if their files were open.
    pub reserved: Vec<Inode>,
    pub devices: Devices,
    pub numbers: Numbers,
}

impl Table {
    pub fn insert(&mut self, fd: RawFd, file: File) {
        self.opened += 1;
        self.files.insert(self.opened, file);
        self.list(fd, self.opened);
    }

    pub fn duplicate(&mut self, original: RawFd, copy: RawFd) {
        self.list(copy, self.descriptors[&original]);
    }

    fn list(&mut self, fd: RawFd, file: u64) {
        self.remove(fd);
        self.descriptors.insert(fd, file);
        LISTED.get(fd as usize / 64).map(|word| word.fetch_or(1 << (fd % 64), Relaxed));
    }

    pub fn remove(&mut self, fd: RawFd) {
        let Some(file) = self.descriptors.remove(&fd) else { return };
        LISTED.get(fd as usize / 64).map(|word| word.fetch_and(!(1 << (fd % 64)), Relaxed));
        if !self.descriptors.values().any(|&other| other == file) {
            let closed = self.files.remove(&file).map(|it| (it.found.at.path, it.found.offset));
            self.watched.entry(file).and_modify(|last| *last = closed);
        }
    }

    pub fn contains(&self, fd: RawFd) -> bool {
        self.descriptors.contains_key(&fd)
    }

    /// A number that duplicates share, and that no other description ever has.
    pub fn description(&self, fd: RawFd) -> u64 {
        self.descriptors[&fd]
    }

    /// All but the working directory.
    pub fn descriptors(&self) -> impl Iterator<Item = RawFd> {
        self.descriptors.range(0..).map(|(&fd, _)| fd)
    }

    /// `fd` and its duplicates.
    pub fn duplicates(&self, fd: RawFd) -> Vec<RawFd> {
        self.descriptors().filter(|other| self.descriptors[other] == self.descriptors[&fd]).collect()
    }

    /// One descriptor of each file that `wanted` picks, in the order in which they were opened.
    pub fn select(&self, wanted: impl Fn(&File) -> bool) -> Vec<RawFd> {
        let picked = self.descriptors.iter().filter(|(_, file)| wanted(&self.files[file]));
        picked.map(|(&fd, &file)| (file, fd)).collect::<BTreeMap<_, _>>().into_values().collect()
    }

    pub fn files(&mut self) -> impl Iterator<Item = &mut File> {
        self.files.values_mut()
    }

    /// What to tell the program that this machine's `inode` is.
    ///
    /// Fortran and HDF5 remember the inodes of their open files, to notice one being opened twice. So
    /// an open file must keep its number, and no other file may be given it.
    pub fn shown(&mut self, inode: Inode) -> Inode {
        if let Some(file) = self.files.values().find(|file| file.inode == inode) {
            return file.found.shown;
        }
        let is_open =
            |shown| self.reserved.contains(&shown) || self.files.values().any(|it| it.found.shown == shown);
        if let Some(shown) = self.numbers.shown(inode).filter(|&shown| !is_open(shown)) {
            return shown;
        }
        let mut shown = (self.devices.shown(inode.0), inode.1);
        while is_open(shown) || self.numbers.is_taken(shown) {
            shown.1 = shown.1.wrapping_add(1 << 56);
        }
        shown
    }

    /// Live or in replay: what to tell the program of the file that it knows as `shown`, which has been found with `links`.
    pub fn links(&mut self, shown: Inode, mut links: u32) -> u32 {
        for file in self.files.values_mut().filter(|it| it.state == State::Scratch && it.found.shown == shown)
        {
            links = *file.links.get_or_insert(links);
        }
        links
    }
}

impl Index<RawFd> for Table {
    type Output = File;

    fn index(&self, fd: RawFd) -> &File {
        &self.files[&self.descriptors[&fd]]
    }
}

impl IndexMut<RawFd> for Table {
    fn index_mut(&mut self, fd: RawFd) -> &mut File {
        self.files.get_mut(&self.descriptors[&fd]).expect("a listed descriptor has a file")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_file_is_shown_with_the_number_of_a_semaphore_from_another_machine() {
        let mut table = Table { reserved: vec![(1, 2), (1, 2 + (1 << 56))], ..Table::default() };
        let shown = table.shown((1, 2));
        assert!(!table.reserved.contains(&shown));
        assert_eq!(table.shown((1, 3)), (1, 3));
    }
}
