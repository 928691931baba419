//! The code that a process has loaded so far.
//!
//! The loader knows two names for one library only by the inode, and a kept file may be in the job directory, in the machine's
//! store and at its origin. So a process that has one of those must be given the same again, or it would load the library twice.

use crate::Name;
use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

pub(crate) struct Mapped(Vec<PathBuf>);

impl Mapped {
    pub fn by(pid: Option<u32>) -> Mapped {
        let maps = pid.and_then(|pid| fs::read(format!("/proc/{pid}/maps")).ok()).unwrap_or_default();
        let file = |line: &[u8]| {
            let mut fields = line.splitn(6, |&byte| byte == b' ');
            let (is_code, path) = (fields.nth(1)?.contains(&b'x'), fields.nth(3)?.trim_ascii_start());
            // The kernel writes a new line in a path as an escape.
            let path =
                str::from_utf8(path).map_or_else(|_| path.to_vec(), |it| it.replace("\\012", "\n").into());
            is_code.then(|| OsStr::from_bytes(&path).into())
        };
        Mapped(maps.split(|&byte| byte == b'\n').filter_map(file).collect())
    }

    /// One that has been deleted has another name here, and is not found.
    pub fn copy_of(&self, name: &Name) -> Option<PathBuf> {
        self.0.iter().find(|path| name_of(path).as_ref() == Some(name)).cloned()
    }

    /// The name by which the process has the same library, if `name`'s origin is another hard link to that.
    pub fn by_first_link(pid: Option<u32>, name: Name) -> Name {
        let file = |name: &Name| {
            regrow_nfs::metadata(name.origin())
                .ok()
                .filter(|it| it.nlink() > 1)
                .map(|it| (it.dev(), it.ino()))
        };
        let mut alike = Vec::from_iter(Mapped::by(pid).0.iter().filter_map(|path| name_of(path)));
        alike.retain(|it| it.is_same_build(&name));
        if alike.contains(&name) {
            return name;
        }
        alike.into_iter().find(|it| file(it).is_some_and(|it| Some(it) == file(&name))).unwrap_or(name)
    }

    /// The file at `origin` itself, as a loader takes it when it gets no answer.
    pub fn original(&self, origin: &Path) -> Option<PathBuf> {
        self.0.iter().find(|path| *path == origin).cloned()
    }

    pub fn any_copy_of(&self, origin: &Path) -> Option<PathBuf> {
        self.0.iter().find(|path| name_of(path).is_some_and(|name| name.origin() == origin)).cloned()
    }
}

fn name_of(path: &Path) -> Option<Name> {
    Name::in_path(path.as_os_str().as_bytes())
}
