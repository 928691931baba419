//! Looks for files that are no longer where they were last seen. This does not call the C library, so a rank can use it.

use crate::as_path;
use crate::directory::open_unnoticed;
use rustix::fs::{self, Dir, FileType};
use std::collections::{BTreeSet, VecDeque};
use std::path::PathBuf;

pub struct Entry {
    pub path: PathBuf,
    /// It says only which entries are worth a look. A file is known by its id.
    pub inode: u64,
}

/// The entries of one directory after another, nearest to `starts` first, on the file systems of those alone.
///
/// All paths are absolute, and without symbolic links. For a start that has gone, the nearest directory above it is
/// taken. What is `left_out` is not entered.
pub fn outwards(
    starts: impl IntoIterator<Item = PathBuf>,
    left_out: impl IntoIterator<Item = PathBuf>,
) -> impl Iterator<Item = Vec<Entry>> {
    let device_of = |path: &PathBuf| {
        let status = fs::lstat(path).ok()?;
        FileType::from_raw_mode(status.st_mode).is_dir().then_some(status.st_dev)
    };
    let nearest = |start: PathBuf| start.ancestors().map(PathBuf::from).find(|it| device_of(it).is_some());
    let mut queue = VecDeque::from_iter(starts.into_iter().filter_map(nearest));
    let (devices, mut visited) =
        (BTreeSet::from_iter(queue.iter().filter_map(device_of)), BTreeSet::from_iter(left_out));
    std::iter::from_fn(move || {
        let (directory, mut entries) = (queue.pop_front()?, Vec::new());
        if !visited.insert(directory.clone())
            || !device_of(&directory).is_some_and(|it| devices.contains(&it))
        {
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
