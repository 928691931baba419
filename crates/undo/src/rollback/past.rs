//! How things were at one cut, from its records and those of every later cut, and where its files are now.
//!
//! What has no record at one cut was unchanged until the next. So of all the records of a thing, the earliest counts.

use super::edits::Overwritten;
use super::shares::Shares;
use crate::attributes::Attributes;
use crate::identity::FileId;
use crate::record::{
    Access, BLOCK, Id, Key, Original, Record, Run, Times, Was, ancestors, key_of_file, key_of_name,
};
use crate::recording::ranges::{UNKNOWN_CACHE, cache_of};
use crate::recording::shares::key_of_share;
use crate::undo_log::UndoLog;
use crate::{Error, Undo, as_path};
use rustix::fs::FileType;
use rustix::io::Errno;
use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;

pub struct Name {
    pub was: Was,
    /// No directory that is there now can stay. What was in it at the cut has records, and what has come since may have none.
    pub is_cleared: bool,
}

pub struct File {
    /// With the access that it is to have, which is not that of the cut if somebody else has changed it.
    pub original: Original,
    /// How each part of its access was before the job first changed that.
    pub granted: BTreeMap<Access, Attributes>,
    /// The first undo log that has all of it.
    pub whole: Option<usize>,
    /// The first that has each block, up to that one.
    pub blocks: BTreeMap<u64, usize>,
    pub overwritten: Overwritten,
    /// Its names at the cut, as far as they are known.
    pub names: BTreeSet<Vec<u8>>,
    /// Its names now, as far as they are known. While records are read, those that it may have.
    pub places: BTreeSet<Vec<u8>>,
    /// Before anything is checked or touched.
    pub len_now: u64,
    /// It has lost bytes that no record has. That is no harm to a file which was made after the cut.
    is_cut_short: bool,
}

pub struct Past {
    /// That of the cut itself is first, even if it has yet to be made.
    pub undo_logs: Vec<UndoLog>,
    pub names: BTreeMap<Vec<u8>, Name>,
    /// Those that were there at the cut.
    pub files: BTreeMap<Id, File>,
    /// The directories in which names were made, as they were then.
    pub entered: BTreeSet<(Vec<u8>, FileId)>,
    /// The times of the directories whose names have changed. A record of such a one's own name may have later ones.
    pub modified: BTreeMap<Vec<u8>, Times>,
    /// Where shared file systems were mounted.
    pub mounts: BTreeSet<Vec<u8>>,
    /// What the job has made on the own disk of another computer than this, and its name.
    pub remote: BTreeSet<(Vec<u8>, Vec<u8>)>,
    /// Each continues "after the archive".
    pub unseen: BTreeSet<String>,
    pub shares: Shares,
    /// What earlier roll-backs to this cut have put back.
    names_put_back: BTreeSet<Vec<u8>>,
    files_put_back: BTreeSet<FileId>,
    /// Whether it has left anything on a machine's own disk, in a job of several.
    pub has_strays: bool,
    /// See [`Undo::alive_at`].
    pub alive: Option<i64>,
}

/// What is at `path`, which is not followed if it is a symbolic link.
pub fn identify(path: &[u8]) -> Result<Option<(FileType, FileId)>, Error> {
    let identify = |seen: crate::recording::Seen| Ok((seen.kind, FileId::of(seen.file.as_fd())?));
    crate::recording::look(path)
        .and_then(|seen| seen.map(identify).transpose())
        .map_err(Error::io("look at", as_path(path)))
}

impl File {
    fn settle_access(&mut self) -> rustix::io::Result<()> {
        let seen = self.places.first().map(|place| crate::recording::look(place)).transpose()?.flatten();
        let now = match (&seen, seen.as_ref().map(|it| it.status()).transpose()?.flatten()) {
            (Some(seen), Some(status)) => Some(Attributes::of(seen.file.as_fd(), &status)?),
            _ => None,
        };
        for access in Access::ALL {
            let wanted = self.granted.get(&access).or(now.as_ref());
            wanted.into_iter().for_each(|it| self.original.attributes.adopt(access, it));
        }
        Ok(())
    }

    pub fn is_at(&self, path: &[u8]) -> Result<bool, Error> {
        Ok(identify(path)? == Some((FileType::RegularFile, self.original.id.file)))
    }

    /// Whether it had hard links that are not known, and that a copy would not have.
    pub fn has_other_names(&self) -> bool {
        self.names.len() < self.original.names as usize
    }

    /// The blocks from `first` on, by their index.
    pub fn blocks_from(&self, first: u64) -> std::ops::Range<u64> {
        first..self.original.len.div_ceil(BLOCK)
    }

    /// Whether the records hold all that it had from `len` on.
    pub fn can_grow_from(&self, len: u64) -> bool {
        len >= self.original.len || self.blocks_from(len / BLOCK).all(|it| self.has_block(it))
    }

    pub fn has_block(&self, index: u64) -> bool {
        self.whole.is_some() || self.blocks.contains_key(&index)
    }
}

impl Past {
    pub fn read(undo: &Undo, cut: u64) -> Result<Past, Error> {
        let all = undo.undo_logs()?;
        let undo_logs =
            [undo.undo_log(cut)].into_iter().chain(all.iter().filter(|it| it.cut > cut).cloned()).collect();
        let (names, files, entered, modified, mounts, remote, unseen, shares) = Default::default();
        let mut past = Past {
            undo_logs,
            names,
            files,
            entered,
            modified,
            mounts,
            remote,
            unseen,
            shares,
            names_put_back: BTreeSet::new(),
            files_put_back: BTreeSet::new(),
            has_strays: false,
            alive: undo.alive,
        };
        past.shares.is_interrupted = undo.bound(crate::NEWEST)?.is_some();
        all.iter().filter(|it| it.cut == cut && it.is_before(cut)).try_for_each(|it| past.add_retired(it))?;
        (0..past.undo_logs.len()).try_for_each(|undo_log| past.add(undo_log))?;
        for (path, name) in &past.names {
            let Was::File(id) = name.was else { continue };
            let record = past.undo_logs[0].path_of(key_of_file(id));
            let file =
                past.files.get_mut(&id).ok_or(Error::Damaged { record, file: Some(as_path(path).into()) })?;
            file.names.insert(path.clone());
        }
        let mut files = std::mem::take(&mut past.files);
        for (&id, file) in &mut files {
            let Original { path, is_path_true, .. } = &file.original;
            file.names.extend((*is_path_true && past.is_untouched(path)).then(|| path.clone()));
            let held = undo.held(id).as_os_str().as_bytes().to_vec();
            for place in std::mem::take(&mut file.places).into_iter().chain(file.names.clone()).chain([held])
            {
                if file.is_at(&place)? {
                    file.places.insert(place);
                }
            }
        }
        // Under a name that was new, it is a later file.
        files.retain(|_, file| !file.names.is_empty() || !file.original.is_path_true);
        let cut_short = files.values().filter(|file| file.is_cut_short);
        past.unseen.extend(cut_short.map(|file| crate::recording::cut_short(&file.original.path)));
        past.search(undo, &mut files)?;
        let carried_off = past.carried_off(undo)?;
        past.unseen.extend(carried_off.iter().map(|path| super::doubts::moved_or_deleted(path)));
        for (_, file) in files.extract_if(.., |_, file| file.names.is_empty()) {
            let links = |path: &Vec<u8>| rustix::fs::lstat(&path[..]).map_or(u64::MAX, |it| it.st_nlink);
            if file.places.first().is_none_or(|it| links(it) > file.places.len() as u64) {
                let path = as_path(&file.original.path).display();
                past.unseen.insert(format!(
                    "the job changed a file that had been moved from {path} while it was open"
                ));
            }
        }
        for file in files.values_mut() {
            let now = file.places.first().and_then(|it| regrow_nfs::metadata(as_path(it)).ok());
            file.len_now = now.map_or(0, |it| it.len());
            file.settle_access().map_err(Error::io("look at", as_path(&file.original.path)))?;
        }
        past.files = files;
        past.set_logs_apart(&undo.common_logs()?);
        Ok(past)
    }

    /// This cut can do without a record of those.
    fn add_retired(&mut self, undo_log: &UndoLog) -> Result<(), Error> {
        for stored in undo_log.keys()?.into_iter().filter_map(|key| undo_log.open(key).ok()?) {
            match stored.record {
                Record::Name(path, _) => _ = self.names_put_back.insert(path),
                Record::File(original) => _ = self.files_put_back.insert(original.id.file),
                _ => {}
            }
        }
        Ok(())
    }

    /// Whether the job has changed this name since the cut, in any leg.
    pub fn has_changed_name(&self, path: &[u8]) -> bool {
        self.names.contains_key(path) || self.names_put_back.contains(path)
    }

    /// The same for files.
    pub fn changed_files(&self) -> BTreeSet<FileId> {
        self.files.keys().map(|it| it.file).chain(self.files_put_back.iter().copied()).collect()
    }

    fn add(&mut self, index: usize) -> Result<(), Error> {
        let undo_log = self.undo_logs[index].clone();
        let this_cache = cache_of(&undo_log.path).ok().flatten().filter(|&it| it != UNKNOWN_CACHE);
        let (mut records, mut damaged) = (Vec::new(), None);
        for key in undo_log.keys()? {
            match undo_log.open(key).and_then(|stored| stored.ok_or(Errno::BADMSG)?.verify()) {
                Ok(record) => records.push(record),
                Err(Errno::BADMSG) => damaged = Some(key),
                Err(errno) => return Err(Error::io("read", undo_log.path_of(key))(errno)),
            }
        }
        for record in &records {
            if let Record::File(original) = record {
                self.shares.forget_unmade_cut(original);
            }
        }
        self.shares.read(&undo_log.marks())?;
        // Directories come before what is in them, and names and files before what is said of them.
        records.sort_by_cached_key(|record| match record {
            Record::Modified(path, _) => (0, 2 * path.len()),
            Record::Name(path, _) => (0, 2 * path.len() + 1),
            Record::File(_) => (1, 0),
            _ => (2, 0),
        });
        for record in records {
            if let (Record::Written(id, _) | Record::Marked(id, ..), 0) = (&record, index) {
                self.files.get_mut(id).into_iter().for_each(|file| file.overwritten.keys.push(record.key()));
            }
            match record {
                Record::Written(id, runs) => {
                    let Some(file) = self.files.get_mut(&id) else { continue };
                    file.overwritten.surely.extend(runs.into_iter().flat_map(Run::pieces));
                }
                Record::Marked(id, block, cached_by) => {
                    let has_marks = self.shares.writers.contains_key(&key_of_share(id.file))
                        && (cached_by.is_none() || cached_by == this_cache);
                    let file = self.files.get_mut(&id).filter(|_| !has_marks);
                    file.map(|file| file.overwritten.perhaps.insert(block));
                }
                Record::Granted(id, access, before) => {
                    self.files.get_mut(&id).map(|file| file.granted.entry(access).or_insert(before));
                }
                Record::Modified(path, _) if !self.is_untouched(&path) => {}
                Record::Modified(path, times) => _ = self.modified.entry(path).or_insert(times),
                Record::Name(path, _) if self.is_doomed(&path) => {}
                Record::Name(path, was) => {
                    let is_cleared = !was.is_directory();
                    self.names.entry(path).or_insert(Name { was, is_cleared }).is_cleared |= is_cleared;
                }
                Record::File(original) => {
                    let (len, whole, (blocks, names, places)) = (original.len, None, Default::default());
                    let file = self.files.entry(original.id).or_insert(File {
                        original,
                        granted: BTreeMap::new(),
                        whole,
                        blocks,
                        names,
                        places,
                        overwritten: Overwritten::default(),
                        len_now: 0,
                        is_cut_short: false,
                    });
                    file.is_cut_short |= !file.can_grow_from(len);
                }
                // The power may have failed before the file's own record lasted. Then it was not changed either.
                Record::Block(id, block) => {
                    let file = self.files.get_mut(&id).filter(|file| file.whole.is_none_or(|it| it == index));
                    file.map(|file| file.blocks.entry(block).or_insert(index));
                }
                Record::Whole(id) => _ = self.files.get_mut(&id).map(|file| file.whole.get_or_insert(index)),
                Record::Moved(id, to) => _ = self.files.get_mut(&id).map(|file| file.places.insert(to)),
                // Whatever is there now may have been given names in the instant in which it was moved.
                Record::Listed(path) => _ = self.names.get_mut(&path).map(|name| name.is_cleared = true),
                Record::Stray(path, _) => {
                    self.has_strays = true;
                    self.unseen
                        .insert(format!("the job left {} on a machine's own disk", as_path(&path).display()));
                }
                Record::Entered(path, id) => _ = self.entered.insert((path, id)),
                Record::Mounted(top) => _ = self.mounts.insert(top),
                Record::OnComputer(_, computer) if computer == crate::computer() => {}
                Record::OnComputer(path, computer) => _ = self.remote.insert((path, computer)),
                Record::Unseen(what) => _ = self.unseen.insert(what),
            }
        }
        let runs = std::mem::take(&mut self.shares.runs);
        for (id, File { overwritten, .. }) in &mut self.files {
            let key = key_of_share(id.file);
            overwritten.surely.extend(runs.get(&key).into_iter().flatten().copied().flat_map(Run::pieces));
        }
        damaged.map_or(Ok(()), |key| Err(self.damage(index, key)))
    }

    /// Whether it will be set aside with a directory above it.
    pub fn is_doomed(&self, path: &[u8]) -> bool {
        ancestors(path).any(|it| self.names.get(it).is_some_and(|name| name.is_cleared))
    }

    /// Whether it names what it named at the cut, for all that the job has done.
    pub fn is_untouched(&self, path: &[u8]) -> bool {
        !self.names.contains_key(path) && !self.is_doomed(path)
    }

    /// Whether the file had this name at the cut, has it now, and will keep it.
    pub fn stays(&self, file: &File, path: &[u8]) -> bool {
        file.names.contains(path) && file.places.contains(path) && !self.is_doomed(path)
    }

    /// A name from which the file itself can be given its others.
    pub fn anchor<'a>(&self, file: &'a File) -> Option<&'a [u8]> {
        file.places.iter().map(Vec::as_slice).find(|path| self.stays(file, path))
    }

    /// Names the file that a record was about, if the others show that.
    fn damage(&self, undo_log: usize, key: Key) -> Error {
        let is_about = |file: &&File| {
            let Original { id, ref path, .. } = file.original;
            [key_of_name(path), Record::Whole(id).key()].contains(&key)
                || file.blocks_from(0).any(|index| Record::Block(id, index).key() == key)
        };
        let file = self.files.values().find(is_about).map(|file| as_path(&file.original.path).into());
        Error::Damaged { record: self.undo_logs[undo_log].path_of(key), file }
    }

    /// What the file held there at the cut. A record must have it.
    pub fn block(&self, file: &File, index: u64) -> rustix::io::Result<Vec<u8>> {
        let (undo_log, record, within) = match (file.blocks.get(&index), file.whole) {
            (Some(&undo_log), _) => (undo_log, Record::Block(file.original.id, index), 0),
            (None, whole) => (whole.ok_or(Errno::BADMSG)?, Record::Whole(file.original.id), index),
        };
        let mut bytes = self.undo_logs[undo_log].open(record.key())?.ok_or(Errno::BADMSG)?.block(within)?;
        bytes.resize((file.original.len - index * BLOCK).min(BLOCK) as usize, 0);
        Ok(bytes)
    }
}
