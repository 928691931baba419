//! The records of one cut: a directory with a file for each.
//!
//! ```text
//! | digest of the rest: 8 | length of the record: 4 | the record, by postcard | blocks, with holes for zeroes |
//! ```
//!
//! A record is written under a name of its own, synced, and then linked to its key. So it is whole or absent, and
//! of two that race the first stands. A link is atomic on NFS, which an append is not.

mod thinning;

use crate::directory::{self, list};
use crate::record::{BLOCK, Key, Record};
use crate::{Error, TALLIES, step};
use rustix::fs::{self, Mode, OFlags};
use rustix::io::{Errno, Result, retry_on_intr};
use rustix::rand::{GetRandomFlags, getrandom};
use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::os::fd::{AsFd, OwnedFd};
use std::path::{Path, PathBuf};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const HEADER: usize = 12;

/// That of the undo log to which the job adds.
const IN_USE: u32 = u32::MAX;

#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct UndoLog {
    pub cut: u64,
    /// Orders those of one cut. See [`UndoLog::retire`].
    generation: u32,
    pub path: PathBuf,
}

pub fn random_key() -> Result<Key> {
    let mut random = [0; 16];
    getrandom(&mut random, GetRandomFlags::empty())?;
    Ok(Key::from_ne_bytes(random))
}

/// As much of these bytes as the file has.
pub fn read_at(file: impl AsFd, start: u64, len: u64) -> Result<Vec<u8>> {
    let (mut bytes, mut done) = (vec![0; len as usize], 0);
    while let more @ 1.. =
        retry_on_intr(|| rustix::io::pread(&file, &mut bytes[done..], start + done as u64))?
    {
        done += more;
    }
    bytes.truncate(done);
    Ok(bytes)
}

fn write_at(file: &OwnedFd, mut start: u64, mut bytes: &[u8]) -> Result<()> {
    while !bytes.is_empty() {
        let len = retry_on_intr(|| rustix::io::pwrite(file, bytes, start))?;
        (start, bytes) = (start + len as u64, &bytes[len..]);
    }
    Ok(())
}

/// Adds a block to a record's digest, and returns what has to be stored of it.
fn absorb<'a>(digest: &mut u64, index: u64, bytes: &'a [u8]) -> &'a [u8] {
    let bytes = &bytes[..bytes.iter().rposition(|&byte| byte != 0).map_or(0, |at| at + 1)];
    if !bytes.is_empty() {
        *digest = xxh3_64_with_seed(bytes, digest.wrapping_add(index));
    }
    bytes
}

/// A record's file, open for reading.
pub struct Stored {
    pub record: Record,
    file: OwnedFd,
    start: u64,
}

impl Stored {
    /// Zeroes at its end may be left out.
    pub fn block(&self, index: u64) -> Result<Vec<u8>> {
        read_at(&self.file, self.start + index * BLOCK, BLOCK)
    }

    /// Damage is `BADMSG`.
    pub fn verify(self) -> Result<Record> {
        let (head, len) = (read_at(&self.file, 0, self.start)?, fs::fstat(&self.file)?.st_size as u64);
        let mut digest = xxh3_64(&head[HEADER..]);
        for index in 0..(len - self.start).div_ceil(BLOCK) {
            absorb(&mut digest, index, &self.block(index)?);
        }
        (head[..8] == digest.to_le_bytes()).then_some(self.record).ok_or(Errno::BADMSG)
    }
}

impl UndoLog {
    pub fn new(directory: &Path, cut: u64) -> UndoLog {
        UndoLog { cut, generation: IN_USE, path: directory.join(cut.to_string()) }
    }

    pub fn named(directory: &Path, name: &str) -> Option<UndoLog> {
        let Some((cut, generation)) = name.split_once('-') else {
            return Some(UndoLog::new(directory, name.parse().ok()?));
        };
        Some(UndoLog {
            cut: cut.parse().ok()?,
            generation: generation.parse().ok()?,
            path: directory.join(name),
        })
    }

    /// Whether a roll-back to `cut` has no use for it.
    pub fn is_before(&self, cut: u64) -> bool {
        (self.cut, self.generation) < (cut, IN_USE)
    }

    pub fn path_of(&self, key: Key) -> PathBuf {
        self.path.join(format!("{key:032x}"))
    }

    /// Where processes leave marks for each other.
    pub fn marks(&self) -> PathBuf {
        self.path.join("marks")
    }

    /// One is beside the undo log. The other stays when the directory of undo logs is emptied, or an older one takes its place.
    fn tallies(&self) -> [PathBuf; 2] {
        let job = self.path.ancestors().nth(2).unwrap_or(&self.path);
        [self.path.with_extension("tally"), job.join(TALLIES).join(self.path.file_name().unwrap_or_default())]
    }

    /// Makes the undo log, unless another has, and makes sure that it lasts.
    pub fn create(&self) -> Result<()> {
        for level in [self.path.parent().unwrap_or(&self.path), &self.path] {
            step()?;
            directory::make(level)?;
            directory::sync(level.parent().unwrap_or(level))?;
        }
        directory::make(&self.marks()).map(drop)
    }

    pub fn has(&self, key: Key) -> Result<bool> {
        match fs::stat(self.path_of(key)) {
            Err(Errno::NOENT) => Ok(false),
            found => found.map(|_| true),
        }
    }

    /// A damaged record is `BADMSG`, here or when it is verified.
    pub fn open(&self, key: Key) -> Result<Option<Stored>> {
        let file = match fs::open(self.path_of(key), OFlags::CLOEXEC, Mode::empty()) {
            Err(Errno::NOENT) => return Ok(None),
            file => file?,
        };
        let len = u32::from_le_bytes(read_at(&file, 8, 4)?.try_into().map_err(|_| Errno::BADMSG)?);
        let start = HEADER as u64 + u64::from(len);
        if start > fs::fstat(&file)?.st_size as u64 {
            return Err(Errno::BADMSG);
        }
        let record = postcard::from_bytes(&read_at(&file, HEADER as u64, len.into())?).ok();
        let record = record.filter(|it: &Record| it.key() == key).ok_or(Errno::BADMSG)?;
        Ok(Some(Stored { record, file, start }))
    }

    /// Says whether this record is the one that stands. It lasts only after [`UndoLog::sync`].
    pub fn put(&self, record: &Record, blocks: impl IntoIterator<Item = Result<Vec<u8>>>) -> Result<bool> {
        let draft = self.path_of(random_key()?).with_extension("draft");
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        let file = fs::open(&draft, flags, Mode::RUSR | Mode::WUSR)?;
        let write = || {
            let encoded = postcard::to_stdvec(record).expect("a Vec has room");
            let (start, mut digest) = ((HEADER + encoded.len()) as u64, xxh3_64(&encoded));
            for (index, bytes) in (0..).zip(blocks) {
                write_at(&file, start + index * BLOCK, absorb(&mut digest, index, &bytes?))?;
            }
            step()?;
            let len = encoded.len() as u32;
            write_at(&file, 0, &[&digest.to_le_bytes()[..], &len.to_le_bytes(), &encoded].concat())?;
            fs::fdatasync(file)?;
            step()?;
            // Those who have seen that the whole file is kept write to it freely, so the block may be of no cut.
            if let &Record::Block(id, _) = record {
                crate::recording::refresh(&self.path)?;
                if self.has(Record::Whole(id).key())? {
                    return Err(Errno::EXIST);
                }
            }
            fs::link(&draft, self.path_of(record.key()))
        };
        let linked = write();
        step()?;
        let _ = fs::unlink(&draft);
        match linked {
            Err(Errno::EXIST) => Ok(false),
            linked => linked.map(|()| true),
        }
    }

    /// Makes every record on the undo log last, whoever put it there, and then tallies those that the caller did.
    /// Only the beginning of a tally is synced, and appends to it may collide. It only ever says too little.
    pub fn sync(&self, put: &[Key]) -> Result<()> {
        step()?;
        directory::sync(&self.path)?;
        if put.is_empty() {
            return Ok(());
        }
        let entry = |key: &Key| [&key.to_le_bytes()[..], &xxh3_64(&key.to_le_bytes()).to_le_bytes()].concat();
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::APPEND | OFlags::CLOEXEC;
        let entries = Vec::from_iter(put.iter().flat_map(entry));
        let open = |path: &Path| fs::open(path, flags, Mode::RUSR | Mode::WUSR);
        let [beside, apart] = self.tallies();
        rustix::io::write(open(&beside)?, &entries)?;
        let tallies = apart.parent().unwrap_or(&apart);
        let tally = match open(&apart) {
            Err(Errno::NOENT) => directory::make(tallies).and_then(|_| open(&apart)),
            tally => tally,
        }?;
        let is_first = fs::fstat(&tally)?.st_size == 0;
        rustix::io::write(&tally, &entries)?;
        if is_first {
            fs::fdatasync(tally)?;
            tallies.ancestors().take(2).try_for_each(directory::sync)?;
        }
        Ok(())
    }

    /// The keys of the records that are there, and of those that should be.
    pub fn keys(&self) -> std::result::Result<BTreeSet<Key>, Error> {
        let names = list(&self.path).map_err(Error::io("read", &self.path))?;
        let key = |name: Vec<u8>| Key::from_str_radix(str::from_utf8(&name).ok()?, 16).ok();
        let mut keys: BTreeSet<Key> = names.into_iter().filter_map(key).collect();
        for path in self.tallies() {
            let tally = match regrow_nfs::read(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
                tally => tally.map_err(Error::io("read", &path))?,
            };
            keys.extend(tally.windows(24).filter_map(|entry| {
                let (key, digest) = entry.split_first_chunk::<16>()?;
                (xxh3_64(key).to_le_bytes() == digest).then_some(Key::from_le_bytes(*key))
            }));
        }
        Ok(keys)
    }

    /// Nobody may be adding to the undo log. Its tallies go first, since they must never say too much.
    pub fn remove_records(&self, keys: &[Key]) -> std::result::Result<(), Error> {
        let mut others = self.keys()?;
        let keys = Vec::from_iter(keys.iter().filter(|key| others.remove(key)));
        if keys.is_empty() {
            return Ok(());
        }
        let remove = |path: &Path| crate::unless_gone(std::fs::remove_file(path));
        let remove_tally = |it: &PathBuf| remove(it).and_then(|()| crate::sync(it.parent().unwrap_or(it)));
        (self.tallies().iter().filter(|it| regrow_nfs::exists(it)).try_for_each(remove_tally))
            .and_then(|()| keys.iter().try_for_each(|&&key| remove(&self.path_of(key))))
            .map_err(Error::io("remove", &self.path))?;
        self.sync(&Vec::from_iter(others)).map_err(Error::io("write in", &self.path))
    }

    /// Takes the undo log away in one step, since some of its records make no sense without the others.
    pub fn remove(&self) -> std::result::Result<(), Error> {
        let bin = self.path.with_file_name("bin");
        let empty = || crate::unless_gone(std::fs::remove_dir_all(&bin));
        empty()
            .and_then(|()| self.rename(&bin))
            .and_then(|()| empty())
            .map_err(Error::io("remove", &self.path))
    }

    /// Call once the files are back. The resumed job then begins new records, of the files as the user has left them. Earlier
    /// cuts still need these, for the files that have come back as copies. `all` are the job's undo logs.
    pub fn retire(&self, all: &BTreeSet<UndoLog>) -> std::result::Result<(), Error> {
        let keys = Vec::from_iter(self.keys()?);
        let last =
            all.iter().filter(|it| it.cut == self.cut && it.is_before(self.cut)).map(|it| it.generation);
        let generation = last.max().unwrap_or(0) + 1;
        let path = self.path.with_file_name(format!("{}-{generation}", self.cut));
        let retired = UndoLog { cut: self.cut, generation, path };
        let retire = || self.rename(&retired.path).and_then(|()| Ok(retired.sync(&keys)?));
        if keys.is_empty() { Ok(()) } else { retire().map_err(Error::io("write in", &self.path)) }
    }

    fn rename(&self, to: &Path) -> std::io::Result<()> {
        for tally in self.tallies() {
            crate::unless_gone(std::fs::remove_file(&tally))?;
            match directory::sync(tally.parent().unwrap_or(&tally)) {
                Err(Errno::NOENT) => {}
                synced => synced?,
            }
        }
        crate::unless_gone(std::fs::rename(&self.path, to))?;
        Ok(directory::sync(self.path.parent().unwrap_or(&self.path))?)
    }
}
