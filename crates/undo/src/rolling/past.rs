//! How things were at one cut, from its records and those of every later cut.
//!
//! What has no record at one cut was unchanged until the next. So of all the records of a thing, the earliest counts.

use crate::keeping::{At, birth_of, examine};
use crate::record::{BLOCK, FileId, Key, Names, Original, Record, Subject, Was, ancestors};
use crate::shelf::{Shelf, as_path};
use crate::{Error, Undo};
use rustix::fs::{CWD, FileType, Statx};
use rustix::io::Errno;
use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::os::unix::fs::FileExt;

pub struct Name {
    pub was: Was,
    /// It has been something other than a directory, and what was then put under it has no records.
    pub was_vacated: bool,
}

pub struct File {
    pub original: Original,
    /// Whether it was there at the cut. Otherwise it was made before a later one.
    pub is_old: bool,
    pub is_copied: bool,
    /// Which shelf has each block.
    pub blocks: BTreeMap<u64, usize>,
    /// What blocks held when a link began to keep it.
    pub digests: BTreeMap<u64, u64>,
    /// The hard links that keep it. Those of earlier cuts are among them.
    pub links: Vec<Vec<u8>>,
    /// Another of its names at the cut, which it still has.
    pub sibling: Option<Vec<u8>>,
    /// The names that it has had, or was about to be given, besides the first.
    pub places: Vec<Vec<u8>>,
}

pub struct Past {
    /// That of the cut itself is first, even if it has yet to be made.
    pub shelves: Vec<Shelf>,
    pub names: BTreeMap<Vec<u8>, Name>,
    pub files: BTreeMap<FileId, File>,
    pub unseen: BTreeSet<String>,
}

impl File {
    /// What `path` names, if it is this file.
    pub fn at(&self, path: &[u8]) -> Option<Statx> {
        examine(At(CWD, path)).ok().filter(|status| {
            FileType::from_raw_mode(status.stx_mode.into()).is_file()
                && status.stx_ino == self.original.id.inode
                && birth_of(status).zip(self.original.birth).is_none_or(|(now, then)| now == then)
        })
    }

    /// A name that it has now, if it had that at the cut or the job gave it that.
    pub fn find(&self) -> Option<&[u8]> {
        [&self.original.path]
            .into_iter()
            .chain(&self.places)
            .chain(&self.sibling)
            .map(Vec::as_slice)
            .find(|it| self.at(it).is_some())
    }

    /// Whether it can be given a name again.
    pub fn is_kept(&self) -> bool {
        self.is_copied || self.sibling.is_some() || !self.links.is_empty()
    }

    /// Whether the blocks that the job has not changed are as they were when `link` was made.
    fn is_sound_at(&self, link: &[u8]) -> std::io::Result<bool> {
        for (&index, &digest) in self.digests.iter().filter(|(index, _)| !self.blocks.contains_key(index)) {
            let mut bytes = vec![0; self.original.len_of_block(index)];
            match std::fs::File::open(as_path(link))
                .and_then(|it| it.read_exact_at(&mut bytes, index * BLOCK))
            {
                Err(error) if error.kind() == ErrorKind::PermissionDenied => break,
                read => read?,
            }
            if xxhash_rust::xxh3::xxh3_64(&bytes) != digest {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether the records hold all that it had from `len` on.
    fn can_grow_from(&self, len: u64) -> bool {
        len >= self.original.len
            || (len / BLOCK..self.original.blocks()).all(|it| self.blocks.contains_key(&it))
    }
}

impl Past {
    pub fn read(undo: &Undo, cut: u64) -> Result<Past, Error> {
        let cuts = undo.cuts()?;
        let shelves = [cut].into_iter().chain(cuts.iter().copied().filter(|&it| it > cut));
        let mut past = Past {
            shelves: shelves.map(|cut| undo.shelf(cut)).collect(),
            names: BTreeMap::new(),
            files: BTreeMap::new(),
            unseen: BTreeSet::new(),
        };
        for shelf in 0..past.shelves.len() {
            past.add(shelf)?;
        }
        for (path, name) in &past.names {
            if let Was::File(id) = name.was
                && let Some(file) = past.files.get_mut(&id)
            {
                file.places.extend(Some(path.clone()).filter(|path| *path != file.original.path));
            }
        }
        for (&id, file) in &mut past.files {
            let links = cuts.iter().map(|&cut| undo.shelf(cut).link_to(id));
            file.links = links.filter(|link| file.at(link).is_some()).collect();
            // The file itself is better than a copy, since it may have other names.
            file.is_copied &= file.links.is_empty();
        }
        past.find_siblings();
        Ok(past)
    }

    fn add(&mut self, index: usize) -> Result<(), Error> {
        let shelf = self.shelves[index].clone();
        let (mut records, mut damaged) = (Vec::new(), None);
        for key in shelf.keys()? {
            match shelf.get(key) {
                Ok(Some((record, _))) => records.push(record),
                Ok(None) if shelf.has_had_link(key) => {}
                Ok(None) | Err(Errno::BADMSG) => damaged = Some(key),
                Err(errno) => return Err(Error::io("read", as_path(&shelf.path_of(key)))(errno)),
            }
        }
        // Directories come before what is in them, and names before files, and files before their blocks.
        records.sort_by_cached_key(|record| match record {
            Record::Name { path, .. } => (0, path.len()),
            Record::File(_) => (1, 0),
            _ => (2, 0),
        });
        for record in records {
            match record {
                Record::Name { path, .. } if self.is_in_new_directory(&path) => {}
                Record::Name { path, was } => {
                    let was_vacated = !was.is_directory();
                    self.names.entry(path).or_insert(Name { was, was_vacated }).was_vacated |= was_vacated;
                }
                Record::File(original) => {
                    let is_old = matches!(original.names, Names::One | Names::Several(_))
                        && !self.is_in_new_directory(&original.path)
                        && self.names.get(&original.path).is_none_or(|it| it.was == Was::File(original.id));
                    let (id, blocks, links) = (original.id, BTreeMap::new(), Vec::new());
                    self.files.entry(id).or_insert(File {
                        original,
                        is_old,
                        is_copied: false,
                        blocks,
                        digests: BTreeMap::new(),
                        links,
                        sibling: None,
                        places: Vec::new(),
                    });
                }
                // The power may have failed before the file's own record lasted. Then it was not changed either.
                Record::Block { file, index: block } => {
                    self.files.get_mut(&file).map(|file| file.blocks.entry(block).or_insert(index));
                }
                Record::Copied(file) => {
                    self.files.get_mut(&file).into_iter().for_each(|it| it.is_copied = true)
                }
                Record::Moved { file, to } => self.files.get_mut(&file).map_or((), |it| it.places.push(to)),
                Record::Digests { file, len, blocks } => {
                    let Some(file) = self.files.get_mut(&file) else { continue };
                    let is_comparable = |&(index, _): &(u64, u64)| {
                        len == file.original.len || (index + 1) * BLOCK <= len.min(file.original.len)
                    };
                    let blocks: Vec<_> = blocks.into_iter().filter(is_comparable).collect();
                    file.digests.extend(blocks);
                }
                Record::Unseen(what) => drop(self.unseen.insert(what)),
            }
        }
        damaged.map_or(Ok(()), |key| Err(self.damage(index, key)))
    }

    /// Whether `file` has that name now, and will not lose it when a directory, or a link in the place of one, is set aside.
    pub fn stays(&self, file: &File, path: &[u8]) -> bool {
        let is_replaced = |above: &[u8]| self.names.contains_key(above) && as_path(above).is_symlink();
        file.at(path).is_some() && !self.is_in_new_directory(path) && !ancestors(path).any(is_replaced)
    }

    pub fn is_in_new_directory(&self, path: &[u8]) -> bool {
        ancestors(path).any(|it| self.names.get(it).is_some_and(|name| name.was_vacated))
    }

    /// Names the file that a record was about, if the others show that.
    fn damage(&self, shelf: usize, key: Key) -> Error {
        let is_about = |original: &&Original| {
            let whole = [
                Subject::Name(&original.path),
                Subject::File(original.id),
                Subject::Copied(original.id),
                Subject::Link(original.id),
                Subject::Digests(original.id),
            ];
            let blocks = (0..original.blocks()).map(|index| Subject::Block(original.id, index));
            whole.into_iter().chain(blocks).any(|subject| subject.key() == key)
        };
        let original = self.files.values().map(|file| &file.original).find(is_about);
        Error::Damaged {
            record: as_path(&self.shelves[shelf].path_of(key)).into(),
            file: original.map(|original| as_path(&original.path).into()),
        }
    }

    /// Refuses if any file would come out wrong.
    pub fn check_files(&self) -> Result<(), Error> {
        for (path, name) in &self.names {
            if let Was::File(id) = name.was
                && !self.files.contains_key(&id)
            {
                let record = as_path(&self.shelves[0].path_of(Subject::File(id).key())).into();
                return Err(Error::Damaged { record, file: Some(as_path(path).into()) });
            }
        }
        let mut paths = BTreeSet::new();
        for file in self.files.values().filter(|file| file.is_old) {
            let (id, path) = (file.original.id, &file.original.path);
            if !paths.insert(path) {
                return Err(Error::Ambiguous(as_path(path).into()));
            }
            if let Some(block) =
                (0..file.original.blocks()).find(|it| file.is_copied && !file.blocks.contains_key(it))
            {
                return Err(self.damage(0, Subject::Block(id, block).key()));
            }
            let is_named = self.names.contains_key(path);
            let found = if is_named {
                file.find().or(file.links.first().map(Vec::as_slice)).and_then(|it| file.at(it))
            } else {
                file.at(path)
            };
            match found {
                Some(status) if !file.can_grow_from(status.stx_size) => {
                    return Err(Error::Tampered(as_path(path).into(), "cut short"));
                }
                None if !is_named && examine(At(CWD, path)).is_ok() => {
                    return Err(Error::Tampered(as_path(path).into(), "replaced"));
                }
                _ => {}
            }
            if let Some(link) = file.links.first().filter(|_| file.find().is_none())
                && !file.is_sound_at(link).map_err(Error::io("read", as_path(link)))?
            {
                return Err(Error::Damaged {
                    record: as_path(link).into(),
                    file: Some(as_path(path).into()),
                });
            }
        }
        Ok(())
    }

    /// What the file held there at the cut.
    pub fn block(&self, file: &File, index: u64) -> Result<Vec<u8>, Error> {
        let (shelf, key) = (file.blocks[&index], Subject::Block(file.original.id, index).key());
        let Ok(Some((_, mut bytes))) = self.shelves[shelf].get(key) else {
            return Err(self.damage(shelf, key));
        };
        bytes.resize(file.original.len_of_block(index), 0);
        Ok(bytes)
    }
}
