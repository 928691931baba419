//! A stopped job's files may have been copied or restored, though its directory has not. Or they have been moved, and
//! those of another run have taken their paths. This tells the two apart.

use crate::copies::{AtCut, Fate, OpenFile};
use crate::inputs::SEARCH;
use crate::{Error, OnDoubt, Undo, as_path};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// So many entries of a directory are compared with its copy.
const MOST_COMPARED: usize = 10_000;
/// So many are looked at for each rank at a stop, and so many of those are noted.
const SAMPLE: (usize, usize) = (64, 4);

impl Undo {
    /// Whether others have the paths of some of `files`, and pass for copies.
    pub(crate) fn are_restored(&self, files: &[OpenFile], on_doubt: OnDoubt) -> Result<bool, Error> {
        let (fates, doubts) = self.find_copies(files)?;
        let replaced = || files.iter().filter(|it| matches!(fates.get(&it.id), Some(Fate::Copied { .. })));
        let path = |file: &OpenFile| self.job.join(as_path(&file.path));
        if let Some(directory) = replaced().find(|it| it.at_cut == AtCut::Directory) {
            let (copy, is_it) = (path(directory), |it: &Path| self.is_at(directory, it));
            if self.job.canonicalize().is_ok_and(|job| job.ancestors().any(is_it)) {
                return Ok(false);
            }
            let has_some = || directory.sample.chunks(1).any(|it| it[0].1 > 0 && has_sample(&copy, it));
            return match self.search_for(&copy, directory, SEARCH, is_it) {
                None => Ok(has_sample(&copy, &directory.sample)),
                Some(original) if has_all_of(&copy, &original, &mut 0) => Ok(true),
                Some(original) if has_some() && on_doubt == OnDoubt::Refuse => {
                    Err(Error::PartialCopy { copy, original })
                }
                Some(_) => Ok(false),
            };
        } else if fates.values().any(|it| matches!(it, Fate::Missing)) {
            return Ok(false);
        }
        // Ranks compare an input's contents themselves. Of another file there is only its length and its time to go by.
        let is_input = |file: &OpenFile| file.needed.is_some_and(|it| it.input.is_some());
        let is_same = |file: &OpenFile| match file.needed.and_then(|it| it.input) {
            Some(input) => self.has_contents(&path(file), input),
            None => {
                matches!(fates[&file.id], Fate::Copied { version: (_, seconds, _), .. } if Some(seconds) == file.modified)
            }
        };
        Ok(doubts.is_empty() && !replaced().all(is_input) && replaced().all(is_same))
    }

    /// Whether another directory has the path of one of `files`.
    pub fn has_other_directory(&self, files: &[OpenFile]) -> Result<bool, Error> {
        let fates = self.find_copies(files)?.0;
        Ok(files
            .iter()
            .any(|it| it.needed.is_none() && matches!(fates.get(&it.id), Some(Fate::Copied { .. }))))
    }
}

/// Whether `copy` has each name of `original`, and each file at its length.
fn has_all_of(copy: &Path, original: &Path, compared: &mut usize) -> bool {
    *compared += 1;
    match [copy, original].map(regrow_nfs::symlink_metadata) {
        _ if *compared > MOST_COMPARED => true,
        [Ok(_), Ok(it)] if it.is_dir() => regrow_nfs::read_dir(original).is_ok_and(|all| {
            all.flatten().all(|it| has_all_of(&copy.join(it.file_name()), &it.path(), compared))
        }),
        [Ok(copy), Ok(original)] => copy.size() == original.size(),
        _ => false,
    }
}

pub(super) fn sample(directory: &Path) -> Vec<(Vec<u8>, u64)> {
    let entries = regrow_nfs::read_dir(directory).into_iter().flatten().flatten().take(SAMPLE.0);
    let mut files = Vec::from_iter(
        entries.filter_map(|it| Some((it.file_name(), it.metadata().ok().filter(|it| it.is_file())?))),
    );
    files.sort_by_key(|(_, it)| (it.mtime(), it.mtime_nsec()));
    files.into_iter().rev().take(SAMPLE.1).map(|(name, it)| (name.into_encoded_bytes(), it.size())).collect()
}

/// A batch job's log grows after the stop, so it is enough if half are no longer than they were.
fn has_sample(directory: &Path, sample: &[(Vec<u8>, u64)]) -> bool {
    let growth = |(name, len): &(Vec<u8>, u64)| {
        regrow_nfs::metadata(directory.join(as_path(name))).ok()?.size().checked_sub(*len)
    };
    let grown = sample.iter().map(growth).collect::<Option<Vec<_>>>();
    grown.is_some_and(|grown| 2 * grown.iter().filter(|&&it| it == 0).count() >= grown.len())
}
