//! Looks for files that are no longer where they were last seen. This does not call the C library, so a rank can use it.

use crate::as_path;
use crate::directory::open_unnoticed;
use rustix::fs::{self, Dir, FileType};
use std::collections::{BTreeSet, VecDeque};
use std::path::PathBuf;

/// After so many entries a search gives up. A roll-back that needs what it has not found is refused.
pub const MOST_ENTRIES: usize = 200_000;

pub struct Entry {
    pub path: PathBuf,
    /// It says only which entries are worth a look. A file is known by its id.
    pub inode: u64,
}

/// The entries of one directory after another, nearest to `starts` first, on the file systems of those alone.
///
/// All paths are absolute. A start says only where a directory once was: any part of it may have gone since, or have
/// become a file or a symbolic link. What is `left_out` is not entered.
pub fn outwards(
    starts: impl IntoIterator<Item = PathBuf>,
    left_out: impl IntoIterator<Item = PathBuf>,
) -> impl Iterator<Item = Vec<Entry>> {
    let device_of = |path: &PathBuf| {
        let status = fs::lstat(path).ok()?;
        FileType::from_raw_mode(status.st_mode).is_dir().then_some(status.st_dev)
    };
    // A link in the path may lead to another file system, so the search also begins just above the first link.
    let nearest = |start: PathBuf| {
        let above = Vec::from_iter(start.ancestors().map(PathBuf::from));
        let through_links = above.iter().find(|it| device_of(it).is_some());
        let before_links = above.iter().rev().take_while(|it| device_of(it).is_some()).last();
        [through_links.cloned(), before_links.cloned()]
    };
    let mut queue = VecDeque::from_iter(starts.into_iter().flat_map(nearest).flatten());
    let (devices, mut visited) =
        (BTreeSet::from_iter(queue.iter().filter_map(device_of)), BTreeSet::from_iter(left_out));
    std::iter::from_fn(move || {
        let (directory, mut entries) = (queue.pop_front()?, Vec::new());
        if !visited.insert(directory.clone()) {
            return Some(entries);
        }
        let device = device_of(&directory);
        if !device.is_some_and(|it| devices.contains(&it)) {
            // Only the edge of the file system ends the way up. A directory that has just been moved does not.
            queue.extend(directory.parent().filter(|_| device.is_none()).map(Into::into));
            return Some(entries);
        }
        // These may be anybody's directories, so their times of access are left alone.
        for entry in open_unnoticed(&directory).and_then(Dir::new).into_iter().flatten().map_while(Result::ok)
        {
            let name = entry.file_name().to_bytes();
            if !matches!(name, b"." | b"..") {
                let path = directory.join(as_path(name));
                let may_be_directory = matches!(entry.file_type(), FileType::Directory | FileType::Unknown);
                queue.extend(may_be_directory.then(|| path.clone()));
                entries.push(Entry { path, inode: entry.ino() });
            }
        }
        queue.extend(directory.parent().map(Into::into));
        Some(entries)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;

    fn finds(search: impl Iterator<Item = Vec<Entry>>, path: PathBuf) -> bool {
        search.take(30).flatten().any(|entry| entry.path == path)
    }

    #[test]
    fn a_link_that_has_taken_the_name_of_a_directory_does_not_lead_the_search_astray() {
        let home = tempfile::tempdir().unwrap();
        let at = |path: &str| home.path().canonicalize().unwrap().join(path);
        fs::create_dir_all(at("moved/self")).unwrap();
        fs::create_dir_all(at("other/self")).unwrap();
        fs::write(at("moved/self/file"), "").unwrap();
        std::os::unix::fs::symlink("other", at("near")).unwrap();
        std::os::unix::fs::symlink("/proc/sys", at("far")).unwrap();

        assert!(finds(outwards([at("near/self")], []), at("moved/self/file")));
        assert!(finds(outwards([at("far/vm")], []), at("moved/self/file")));
    }

    #[test]
    fn the_search_goes_on_above_a_directory_that_is_moved_meanwhile() {
        let home = tempfile::tempdir().unwrap();
        let at = |path: &str| home.path().canonicalize().unwrap().join(path);
        fs::create_dir_all(at("a/b")).unwrap();
        fs::write(at("a/b/file"), "").unwrap();

        let search = outwards([at("a/b")], []);
        fs::rename(at("a"), at("c")).unwrap();
        assert!(finds(search, at("c/b/file")));
    }
}
