//! The small files that ranks have read, such as namelists. A resumed rank goes on with what it read, so an edit has no effect,
//! and the resume says so. Nothing else depends on this list, so any error only leaves a file out.
//!
//! ```text
//! JOB/inputs/read/0023-1f3a            a link whose text is when the file was first read, its digest and its path, of 23 bytes
//! JOB/inputs/read/0023-1f3a.changing   a rank that had read it has changed it, or has read something else there
//! ```

use crate::inputs::{Input, SMALL, hash, open_fresh};
use crate::{as_path, directory, record};
use rustix::fs::{self, OFlags};
use std::collections::BTreeSet;
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

const LIST: &str = "inputs/read";
const CHANGING: &str = ".changing";
/// A job may have files for each of thousands of ranks. Those with short paths are looked at first.
const PATIENCE: Duration = Duration::from_secs(5);

struct Entry {
    /// When it was read, and when it had been modified then.
    read: Duration,
    modified: Duration,
    digest: u128,
    path: PathBuf,
}

impl Entry {
    fn at(link: &Path) -> Option<Entry> {
        let text = fs::readlink(link, Vec::new()).ok()?.into_bytes();
        let mut words = text.splitn(4, |&byte| byte == b' ');
        let mut number = || u128::from_str_radix(str::from_utf8(words.next()?).ok()?, 16).ok();
        let [read, modified] = [number()?, number()?].map(|it| Duration::from_nanos(it as u64));
        Some(Entry { read, modified, digest: number()?, path: as_path(words.next()?).into() })
    }

    fn text(&self) -> Vec<u8> {
        let numbers = format!("{:x} {:x} {:x} ", self.read.as_nanos(), self.modified.as_nanos(), self.digest);
        [numbers.as_bytes(), self.path.as_os_str().as_bytes()].concat()
    }

    /// One that has gone was not edited.
    fn is_edited(&self) -> bool {
        let Some(file) = open_fresh(&self.path, OFlags::RDONLY) else { return false };
        fs::fstat(&file).is_ok_and(|it| {
            let size = it.st_size as u64;
            it.st_mode & libc::S_IFMT == libc::S_IFREG
                && (size > SMALL || hash(file.as_fd(), 0, size).is_ok_and(|it| it != self.digest))
        })
    }
}

fn link_of(job: &Path, path: &[u8], suffix: &str) -> PathBuf {
    job.join(format!("{LIST}/{:04}-{:032x}{suffix}", path.len(), record::digest(&path)))
}

/// A rank has opened `path` at `now`, by its calendar. Nothing is made unless the job directory `is_own`.
pub fn note_read(job: &Path, path: &[u8], input: &Input, now: Duration, is_own: impl Fn() -> bool) {
    let (Some(digest), link) = (input.digest, link_of(job, path, "")) else { return };
    match Entry::at(&link) {
        Some(entry) if entry.digest == digest => {}
        _ if !is_own() => {}
        Some(_) => note_changing(job, path),
        None => {
            let modified = Duration::new(input.version.1.max(0) as u64, input.version.2);
            let text = Entry { read: now, modified, digest, path: as_path(path).into() }.text();
            if fs::symlink(&text[..], &link) == Err(rustix::io::Errno::NOENT) {
                for directory in [job.join("inputs"), job.join(LIST)] {
                    // The program's umask may have left it closed.
                    let _ = directory::make(&directory).and_then(|_| fs::chmod(&directory, fs::Mode::RWXU));
                }
                let _ = fs::symlink(&text[..], &link);
            }
        }
    }
}

/// The file is the job's own to change, or the program follows its changes.
pub fn note_changing(job: &Path, path: &[u8]) {
    let _ = fs::symlink(c"-", link_of(job, path, CHANGING));
}

/// The files from before the job was `created` that its ranks had read when it was `archived`, and that now hold something else.
pub fn edited(job: &Path, created: SystemTime, archived: SystemTime) -> Vec<PathBuf> {
    let (began, list) = (Instant::now(), job.join(LIST));
    let names = regrow_nfs::read_dir(&list).into_iter().flatten().flatten();
    let names = BTreeSet::from_iter(names.filter_map(|it| it.file_name().into_string().ok()));
    let steady = names.iter().filter(|name| !names.contains(&format!("{name}{CHANGING}")));
    (steady.take_while(|_| began.elapsed() < PATIENCE).filter_map(|name| Entry::at(&list.join(name))))
        .filter(|it| {
            UNIX_EPOCH + it.modified <= created && UNIX_EPOCH + it.read <= archived && it.is_edited()
        })
        .map(|it| it.path)
        .collect()
}
