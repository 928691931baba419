//! A file keeps its id whatever is done to it, and no later file gets it.

use crate::identity::FileId;
use rustix::fs::{Mode, OFlags};
use std::collections::BTreeSet;
use std::fs;
use std::os::fd::AsFd;
use std::path::Path;
use tempfile::TempDir;

pub fn id_of(path: &Path) -> FileId {
    FileId::of(rustix::fs::open(path, OFlags::PATH | OFlags::NOFOLLOW, Mode::empty()).unwrap().as_fd())
        .unwrap()
}

#[test]
fn a_file_keeps_its_id_when_it_is_written_moved_and_deleted() {
    let top = TempDir::new().unwrap();
    let [first, directory, second] = ["a", "d", "d/b"].map(|name| top.path().join(name));
    let file = fs::File::create(&first).unwrap();
    let id = id_of(&first);
    fs::write(&first, "more").unwrap();
    fs::create_dir(&directory).unwrap();
    fs::rename(&first, &second).unwrap();
    assert_eq!(id_of(&second), id);
    assert_ne!(id_of(&directory), id);
    fs::remove_file(&second).unwrap();
    assert_eq!(FileId::of(file.as_fd()), Ok(id));
}

#[test]
fn an_id_that_is_proof_is_never_given_again() {
    let (top, mut seen) = (TempDir::new().unwrap(), BTreeSet::new());
    let path = top.path().join("a");
    for _ in 0..200 {
        fs::write(&path, []).unwrap();
        let id = id_of(&path);
        assert!(seen.insert(id) || !id.is_proof(), "{id:?}");
        fs::remove_file(&path).unwrap();
    }
}
