//! The records of one cut: a directory with a file for each.
//!
//! A record is written under a name of its own, synced, and then linked to its key. So it is whole or absent, and
//! of two that race the first stands. A link is atomic on NFS, which an append is not.

use crate::record::{FileId, Key, Record, Subject};
use crate::{Error, step};
use rustix::fs::{self, Dir, Mode, OFlags};
use rustix::io::{Errno, Result};
use rustix::rand::{GetRandomFlags, getrandom};
use rustix::thread::{Timespec, nanosleep};
use std::ffi::OsStr;
use std::io::ErrorKind;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use xxhash_rust::xxh3::xxh3_64;

/// Where a shelf goes while it is being deleted.
pub const BIN: &str = "bin";
const KEPT: &[u8] = b".kept";
const DROPPED: &[u8] = b".dropped";
const TALLY: &[u8] = b".tally";

#[derive(Clone)]
pub struct Shelf {
    pub cut: u64,
    path: Vec<u8>,
}

pub fn as_path(bytes: &[u8]) -> &Path {
    Path::new(OsStr::from_bytes(bytes))
}

/// The names in a directory. One that is not there has none.
pub fn list(directory: &[u8]) -> Result<Vec<Vec<u8>>> {
    let opened = match fs::open(directory, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty()) {
        Err(Errno::NOENT) => return Ok(Vec::new()),
        opened => opened?,
    };
    let names = Dir::new(opened)?.map(|entry| Ok(entry?.file_name().to_bytes().to_vec()));
    names.filter(|name| !matches!(name.as_deref(), Ok(b"." | b".."))).collect()
}

/// The cuts that have a shelf in `directory`, or have had, in order.
pub fn cuts(directory: &[u8]) -> Result<Vec<u64>> {
    let number = |name: Vec<u8>| str::from_utf8(name.strip_suffix(TALLY).unwrap_or(&name)).ok()?.parse().ok();
    let mut cuts: Vec<u64> = list(directory)?.into_iter().filter_map(number).collect();
    cuts.sort_unstable();
    cuts.dedup();
    Ok(cuts)
}

/// On a network file system, a directory that another machine is making can be in the way before it can be seen.
fn make_directory(path: &[u8]) -> Result<()> {
    for _ in 0..100 {
        match fs::mkdir(path, Mode::RWXU) {
            Err(Errno::EXIST) if fs::stat(path).is_ok() => return Ok(()),
            Err(Errno::EXIST) => _ = nanosleep(&Timespec { tv_sec: 0, tv_nsec: 50_000_000 }),
            made => return made,
        }
    }
    Err(Errno::EXIST)
}

fn sync_directory(path: &[u8]) -> Result<()> {
    match fs::fsync(fs::open(path, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?) {
        // Such a file system has nothing to sync.
        Err(Errno::INVAL) => Ok(()),
        synced => synced.map(|()| crate::has_synced(as_path(path))),
    }
}

pub fn random_key() -> Result<Key> {
    let mut random = [0; 16];
    getrandom(&mut random, GetRandomFlags::empty())?;
    Ok(Key::from_ne_bytes(random))
}

fn write_all(file: &OwnedFd, mut bytes: &[u8]) -> Result<()> {
    while !bytes.is_empty() {
        bytes = &bytes[rustix::io::retry_on_intr(|| rustix::io::write(file, bytes))?..];
    }
    Ok(())
}

impl Shelf {
    pub fn new(directory: &[u8], cut: u64) -> Shelf {
        Shelf { cut, path: [directory, format!("/{cut}").as_bytes()].concat() }
    }

    pub fn path(&self) -> &[u8] {
        &self.path
    }

    pub fn path_of(&self, key: Key) -> Vec<u8> {
        [&self.path[..], format!("/{key:032x}").as_bytes()].concat()
    }

    /// Where a hard link keeps a file that has lost its name.
    pub fn link_to(&self, file: FileId) -> Vec<u8> {
        self.beside(Subject::Link(file).key(), KEPT)
    }

    /// Where processes leave marks for each other.
    pub fn marks(&self) -> Vec<u8> {
        [&self.path[..], b"/marks"].concat()
    }

    pub fn mark(&self, key: Key, kind: &str) -> Vec<u8> {
        [&self.marks()[..], format!("/{key:032x}.{kind}").as_bytes()].concat()
    }

    fn beside(&self, key: Key, suffix: &[u8]) -> Vec<u8> {
        [&self.path_of(key)[..], suffix].concat()
    }

    /// Whether the link with this key is there, or was dropped on purpose.
    pub fn has_had_link(&self, key: Key) -> bool {
        [KEPT, DROPPED].into_iter().any(|suffix| fs::stat(self.beside(key, suffix)).is_ok())
    }

    pub fn drop_links(&self, files: &[FileId]) -> Result<()> {
        let linked: Vec<_> = files.iter().filter(|&&file| fs::stat(self.link_to(file)).is_ok()).collect();
        for &&file in &linked {
            let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::CLOEXEC;
            fs::open(self.beside(Subject::Link(file).key(), DROPPED), flags, Mode::RUSR | Mode::WUSR)?;
        }
        if !linked.is_empty() {
            self.sync(&[])?;
        }
        for &file in linked {
            step()?;
            // Another rank may have been first.
            let _ = fs::unlink(self.link_to(file));
        }
        Ok(())
    }

    fn tally(&self) -> Vec<u8> {
        [&self.path[..], TALLY].concat()
    }

    /// Makes the shelf, unless another has, and makes sure that it lasts.
    pub fn create(&self) -> Result<()> {
        let levels: Vec<&[u8]> = crate::record::ancestors(&self.path).chain([&self.path[..]]).collect();
        for pair in levels[levels.len().saturating_sub(3)..].windows(2) {
            step()?;
            make_directory(pair[1])?;
            sync_directory(pair[0])?;
        }
        make_directory(&self.marks())
    }

    pub fn has(&self, key: Key) -> bool {
        fs::stat(self.path_of(key)).is_ok()
    }

    /// A record and its bytes. A damaged one is `BADMSG`.
    pub fn get(&self, key: Key) -> Result<Option<(Record, Vec<u8>)>> {
        let file = match fs::open(self.path_of(key), OFlags::CLOEXEC, Mode::empty()) {
            Err(Errno::NOENT) => return Ok(None),
            file => file?,
        };
        let mut encoded =
            vec![0; (fs::fstat(&file)?.st_size as usize).min(2 * crate::record::BLOCK as usize)];
        let mut filled = 0;
        while let len @ 1.. = rustix::io::retry_on_intr(|| rustix::io::read(&file, &mut encoded[filled..]))? {
            filled += len;
        }
        let (record, bytes) = Record::decode(&encoded[..filled], key).ok_or(Errno::BADMSG)?;
        Ok(Some((record, bytes.to_vec())))
    }

    /// Says whether this record is the one that stands. It lasts only after [`Shelf::sync`].
    pub fn put(&self, record: &Record, bytes: &[u8]) -> Result<bool> {
        let draft = self.beside(random_key()?, b".draft");
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        let file = fs::open(&draft[..], flags, Mode::RUSR | Mode::WUSR)?;
        step()?;
        write_all(&file, &record.encode(bytes))?;
        fs::fdatasync(&file)?;
        step()?;
        let linked = fs::link(&draft[..], self.path_of(record.subject().key()));
        drop(file);
        step()?;
        fs::unlink(&draft[..])?;
        match linked {
            Err(Errno::EXIST) => Ok(false),
            linked => linked.map(|()| true),
        }
    }

    /// Makes every record on the shelf last, whoever put it there, and then tallies those that the caller did.
    /// A tally is not synced, and appends to it may collide. It only ever says too little.
    pub fn sync(&self, put: &[Key]) -> Result<()> {
        step()?;
        sync_directory(&self.path)?;
        if put.is_empty() {
            return Ok(());
        }
        let entry = |key: &Key| [&key.to_le_bytes()[..], &xxh3_64(&key.to_le_bytes()).to_le_bytes()].concat();
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::APPEND | OFlags::CLOEXEC;
        let tally = fs::open(self.tally(), flags, Mode::RUSR | Mode::WUSR)?;
        write_all(&tally, &put.iter().flat_map(entry).collect::<Vec<u8>>())
    }

    /// The keys of the records that are there, and of those that should be.
    pub fn keys(&self) -> std::result::Result<Vec<Key>, Error> {
        let names = list(&self.path).map_err(Error::io("read", as_path(&self.path)))?;
        let key = |name: Vec<u8>| Key::from_str_radix(str::from_utf8(&name).ok()?, 16).ok();
        let mut keys: Vec<Key> = names.into_iter().filter_map(key).collect();
        let tally = match std::fs::read(as_path(&self.tally())) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            tally => tally.map_err(Error::io("read", as_path(&self.tally())))?,
        };
        keys.extend(tally.windows(24).filter_map(|entry| {
            let (key, digest) = entry.split_first_chunk::<16>()?;
            (xxh3_64(key).to_le_bytes() == digest).then_some(Key::from_le_bytes(*key))
        }));
        keys.sort_unstable();
        keys.dedup();
        Ok(keys)
    }

    /// Takes the shelf away in one step, since some of its records make no sense without the others.
    pub fn remove(&self) -> std::result::Result<(), Error> {
        let (path, tally) = (as_path(&self.path), self.tally());
        let (directory, bin) = (path.parent().unwrap_or(path), path.with_file_name(BIN));
        let unless_gone = |done: std::io::Result<()>| match done {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
            _ => Ok(step()?),
        };
        unless_gone(std::fs::remove_dir_all(&bin))
            .and_then(|()| unless_gone(std::fs::remove_file(as_path(&tally))))
            .and_then(|()| crate::sync(directory))
            .and_then(|()| unless_gone(std::fs::rename(path, &bin)))
            .and_then(|()| crate::sync(directory))
            .and_then(|()| unless_gone(std::fs::remove_dir_all(&bin)))
            .map_err(Error::io("remove", path))
    }
}
