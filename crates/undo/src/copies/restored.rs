//! A stopped job's files may have been copied or restored, though its directory has not. Or they have been moved, and
//! those of another run have taken their paths. Only equal contents prove a copy: names, lengths and times do not.

use crate::copies::{AtCut, Fate, OpenFile};
use crate::inputs::{BRIEF_SEARCH, PIECE, SEARCH, SMALL, hash, open_fresh};
use crate::{Error, OnDoubt, Undo, as_path, record};
use rustix::fs::OFlags;
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// A stop reads a directory only if its tree has at most so many entries, and [`SMALL`] bytes.
const FEW: usize = 64;

#[derive(PartialEq, Serialize)]
enum Entry {
    File(u64),
    Link(OsString),
    Directory,
    Special,
}

impl Undo {
    /// Whether others have the paths of some of `files`, and are copies. If not, ranks look for the originals.
    pub(crate) fn are_restored(&self, files: &[OpenFile], on_doubt: OnDoubt) -> Result<bool, Error> {
        let (fates, doubts) = self.find_copies(files)?;
        let replaced = || files.iter().filter(|it| matches!(fates.get(&it.id), Some(Fate::Copied { .. })));
        let path = |file: &OpenFile| self.job.join(as_path(&file.path));
        let input = |file: &OpenFile| file.needed.and_then(|it| it.input);
        let is_as_at_stop = |file: &OpenFile| match input(file) {
            Some(input) => self.has_contents(&path(file), input),
            None => file.digest.is_some() && file.digest == digest_if_small(&path(file)),
        };
        let seems_same = |file: &OpenFile| match fates[&file.id] {
            Fate::Copied { version, .. } if input(file).is_none() => Some(version.1) == file.modified,
            _ => is_as_at_stop(file),
        };
        let directories = BTreeMap::from_iter(
            replaced().filter(|it| it.at_cut == AtCut::Directory).map(|it| (path(it), it)),
        );
        if directories.is_empty() {
            let is_whole = doubts.is_empty() && !fates.values().any(|it| matches!(it, Fate::Missing));
            // Ranks compare an input's contents themselves.
            if !is_whole || replaced().all(|it| input(it).is_some()) || !replaced().all(seems_same) {
                return Ok(false);
            }
        }
        let refuses = on_doubt == OnDoubt::Refuse;
        for (copy, directory) in &directories {
            let is_it = |it: &Path| self.is_at(directory, it);
            if self.job.canonicalize().is_ok_and(|job| job.ancestors().any(is_it)) {
                return Ok(false);
            }
            match self.search_for(copy, directory, SEARCH, is_it) {
                Some(original) => match compare(copy, &original) {
                    Some(true) => {}
                    None if refuses => return Err(Error::PartialCopy { copy: copy.clone(), original }),
                    _ => return Ok(false),
                },
                None if refuses && !is_as_at_stop(directory) => return Err(Error::Unproven(copy.clone())),
                None => {}
            }
        }
        let mut others = replaced().filter(|it| !path(it).ancestors().any(|it| directories.contains_key(it)));
        match others.find(|it| refuses && !is_as_at_stop(it)) {
            Some(file) => Err(Error::Unproven(path(file))),
            None => Ok(true),
        }
    }

    /// For a job directory that is a copy. Says why what has the path of one of `files` is not that file's copy.
    pub(super) fn false_copies(&self, files: &[OpenFile]) -> Result<BTreeSet<String>, Error> {
        let (fates, mut doubts) = self.find_copies(files)?;
        let known = files.iter().filter(|it| it.at_cut != AtCut::Elsewhere);
        for file in BTreeMap::from_iter(known.map(|it| (it.id, it))).into_values() {
            let Some(Fate::Copied { path, version, .. }) = fates.get(&file.id) else { continue };
            let path = as_path(path);
            let differs = match (file.at_cut, file.digest) {
                // Its user may have added to a true copy.
                (AtCut::Directory, _) => (self
                    .search_for(path, file, BRIEF_SEARCH, |it| self.is_at(file, it)))
                .is_some_and(|original| is_stranger(path, &original)),
                (at_cut, _) if at_cut != (AtCut::File { len: version.0 }) => false,
                (_, Some(digest)) => digest_if_small(path).is_some_and(|it| it != digest),
                (_, None) => file.needed.and_then(|it| it.input).is_some_and(|input| {
                    file.is_as_learnt && input.is_known(&self.job) && !self.has_contents(path, input)
                }),
            };
            doubts
                .extend(differs.then(|| format!("{} does not hold what it did at the stop", path.display())));
        }
        Ok(doubts)
    }

    /// A backup may have been copied over an output, which keeps its id. To empty one is to take it away.
    pub(super) fn refuse_older_outputs(&self, files: &[OpenFile]) -> Result<(), Error> {
        let logs = self.common_logs()?;
        for file in files.iter().filter(|it| it.is_output() && !logs.contains(&it.id)) {
            let (AtCut::File { len }, path) = (file.at_cut, self.job.join(as_path(&file.path))) else {
                continue;
            };
            let is_older = |now: std::fs::Metadata| {
                (1..len).contains(&now.len())
                    || now.len() == len
                        && Some(now.mtime()) < file.modified
                        && (file.digest.is_none() || file.digest != digest_if_small(&path))
            };
            if self.is_at(file, &path) && regrow_nfs::metadata(&path).is_ok_and(is_older) {
                return Err(Error::Older(path));
            }
        }
        Ok(())
    }

    /// The first directory that had the job directory in it, at `home`, and whose path now leads to one without it. It is
    /// one of `files`, or has been copied with one of them in it.
    pub fn first_left_behind(&self, files: &[OpenFile], home: &Path) -> Option<PathBuf> {
        let job = self.job.canonicalize().ok()?;
        let left_behind = |file: &OpenFile| {
            let open = as_path(&file.path);
            let both = open.ancestors().find(|it| it.is_absolute() && home.starts_with(it))?;
            let (now, below) = (open.canonicalize().ok()?, open.strip_prefix(both).ok()?);
            if job.starts_with(both.canonicalize().ok()?) || self.is_at(file, &now) {
                return None;
            }
            let copy = job.ancestors().nth(home.strip_prefix(both).ok()?.iter().count());
            let has_own_copy = || {
                let own = copy.and_then(|it| it.join(below).canonicalize().ok());
                own.is_some_and(|it| it != now) && !self.has_been_at(both, both).unwrap_or(false)
            };
            (both == open || has_own_copy()).then(|| both.into())
        };
        files.iter().filter(|it| it.needed.is_none()).find_map(left_behind)
    }

    /// Whether another directory has the path of one of `files`.
    pub fn has_other_directory(&self, files: &[OpenFile]) -> Result<bool, Error> {
        let fates = self.find_copies(files)?.0;
        Ok(files
            .iter()
            .any(|it| it.needed.is_none() && matches!(fates.get(&it.id), Some(Fate::Copied { .. }))))
    }
}

/// All that is under `top`, by relative paths. `None` if that is more than `most` entries, or cannot be read.
fn tree(top: &Path, most: usize) -> Option<BTreeMap<OsString, Entry>> {
    let (mut all, mut left) = (BTreeMap::new(), vec![PathBuf::new()]);
    while let Some(directory) = left.pop() {
        for found in regrow_nfs::read_dir(top.join(&directory)).ok()? {
            let found = found.ok().filter(|_| all.len() < most)?;
            if crate::stamps::is_hidden(found.file_name().as_encoded_bytes()) {
                continue;
            }
            let name = directory.join(found.file_name());
            let entry = match regrow_nfs::symlink_metadata(found.path()).ok()? {
                it if it.is_file() => Entry::File(it.len()),
                it if it.is_symlink() => Entry::Link(regrow_nfs::read_link(found.path()).ok()?.into()),
                it if it.is_dir() => Entry::Directory,
                _ => Entry::Special,
            };
            left.extend((entry == Entry::Directory).then(|| name.clone()));
            all.insert(name.into(), entry);
        }
    }
    Some(all)
}

/// The files that are not empty, with their lengths.
fn filled(tree: &BTreeMap<OsString, Entry>) -> impl Iterator<Item = (&OsString, u64)> {
    tree.iter().filter_map(|(name, entry)| match *entry {
        Entry::File(len @ 1..) => Some((name, len)),
        _ => None,
    })
}

fn contents(path: &Path, len: u64) -> Option<Vec<u128>> {
    let file = open_fresh(path, OFlags::RDONLY)?;
    (0..len.div_ceil(PIECE)).map(|piece| hash(file.as_fd(), piece, len).ok()).collect()
}

/// Whether two directories are equal throughout, or have no file in common. `None` for anything else.
fn compare(copy: &Path, original: &Path) -> Option<bool> {
    let (copies, originals) = (tree(copy, usize::MAX)?, tree(original, usize::MAX)?);
    let mut are_equal = filled(&originals).map(|(name, len)| {
        copies.get(name) == Some(&Entry::File(len))
            && contents(&copy.join(name), len)
                .is_some_and(|it| Some(it) == contents(&original.join(name), len))
    });
    match are_equal.next() {
        None => Some(copies == originals),
        Some(true) => (copies == originals && are_equal.all(|it| it)).then_some(true),
        Some(false) => are_equal.all(|it| !it).then_some(false),
    }
}

/// Whether `original` has files, and none has a namesake of its length in `other`, or, if it is small, one of its contents.
fn is_stranger(other: &Path, original: &Path) -> bool {
    let Some(all) = tree(original, crate::search::MOST_ENTRIES) else { return false };
    let is_there = |(name, len): (&OsString, u64)| {
        regrow_nfs::metadata(other.join(name)).is_ok_and(|it| it.len() == len)
            && digest_if_small(&other.join(name)) == digest_if_small(&original.join(name))
    };
    filled(&all).next().is_some() && !filled(&all).any(is_there)
}

/// Of a file, or of every name and byte under a directory.
pub(super) fn digest_if_small(path: &Path) -> Option<u128> {
    let status = regrow_nfs::metadata(path).ok()?;
    if status.is_file() {
        let len = Some(status.len()).filter(|&it| it <= SMALL)?;
        return Some(record::digest(&contents(path, len)?));
    }
    let tree = tree(path, FEW).filter(|tree| filled(tree).map(|it| it.1).sum::<u64>() <= SMALL)?;
    let all = filled(&tree).map(|(name, len)| contents(&path.join(name), len)).collect::<Option<Vec<_>>>()?;
    Some(record::digest(&(tree, all)))
}
