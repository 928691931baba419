//! Real files are changed as a program would, and put back. The model is a listing that was taken at the cut.

mod care;
mod common_logs;
mod crashes;
mod edits;
mod identity;
pub mod power;

use crate::record::BLOCK;
use crate::{Access, At, Error, Move, OnDoubt, Report, Undo, UndoRecorder};
use rustix::fs::{CWD, RenameFlags, XattrFlags};
use rustix::io::{Errno, Result};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::fs::{self, File, OpenOptions, Permissions};
use std::io::Write;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};
use tempfile::TempDir;

thread_local! {
    /// How many more steps this thread takes before it crashes.
    static STEPS_LEFT: Cell<Option<u32>> = const { Cell::new(None) };
}

pub fn crash_if_due() -> Result<()> {
    match STEPS_LEFT.get() {
        Some(0) => return Err(Errno::CANCELED),
        left => STEPS_LEFT.set(left.map(|left| left - 1)),
    }
    Ok(())
}

fn crashing_after<T>(steps: Option<u32>, work: impl FnOnce() -> T) -> T {
    STEPS_LEFT.set(steps);
    let result = work();
    STEPS_LEFT.set(None);
    result
}

type Name = &'static str;

#[derive(Clone, Debug)]
enum Change {
    /// Creates the file if need be, like the next two.
    Write(Name, u64, usize),
    Append(Name, usize),
    Resize(Name, u64),
    Protect(Name, u32),
    Remove(Name),
    Move(Name, Name),
    Exchange(Name, Name),
    /// Sets an extended attribute, and as root the owner too.
    Label(Name, u8),
    MakeDirectory(Name),
    HardLink(Name, Name),
    SoftLink(Name, Name),
    /// Deletes it, and goes on writing to it unseen.
    UseAsScratch(Name),
    /// Opens it for `WriteHeld`, which follows it wherever it goes.
    Hold(Name),
    WriteHeld(u64, usize),
    LinkHeld(Name),
}

#[derive(Debug, PartialEq, Eq)]
struct Entry {
    mode: u32,
    owner: u32,
    label: Option<u8>,
    changed: (i64, u32),
    /// A file's digest, time and number of links, a link's target, or a directory's time.
    contents: String,
}

type Listing = BTreeMap<PathBuf, Entry>;

struct World {
    job: TempDir,
    files: TempDir,
    cut: u64,
    held: Option<File>,
    /// Each write has bytes of its own.
    writes: Cell<u8>,
}

impl World {
    /// With `is_apart`, the files and the job are on different file systems if this computer has two.
    fn new(is_apart: bool) -> World {
        let in_memory = || TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).unwrap();
        let files = if is_apart { TempDir::new().unwrap() } else { in_memory() };
        World { job: in_memory(), files, cut: 0, held: None, writes: Cell::new(0) }
    }

    fn undo(&self) -> Undo {
        Undo::in_job(self.job.path())
    }

    fn path(&self, name: &str) -> PathBuf {
        self.files.path().canonicalize().unwrap().join(name)
    }

    fn recorder(&self) -> UndoRecorder {
        UndoRecorder::new(self.undo().directory().as_os_str().as_bytes(), self.cut, false)
    }

    fn pass_cut(&mut self) -> Listing {
        self.undo().begin().unwrap();
        self.cut += 1;
        self.listing()
    }

    fn run(&mut self, changes: &[Change]) {
        let mut recorder = self.recorder();
        changes.iter().for_each(|change| self.make(&mut recorder, change).unwrap());
    }

    fn roll_back(&mut self, cut: u64) -> std::result::Result<Report, Error> {
        (self.cut, self.held) = (cut, None);
        self.undo().roll_back(cut, OnDoubt::Refuse)
    }

    fn bytes(&self, len: usize) -> Vec<u8> {
        self.writes.set(self.writes.get().wrapping_add(1));
        vec![self.writes.get(); len]
    }

    fn open(&self, recorder: &mut UndoRecorder, name: Name, appends: bool) -> Result<Option<File>> {
        recorder.before_creating(at(&self.path(name)))?;
        Ok(OpenOptions::new().write(true).append(appends).create(true).open(self.path(name)).ok())
    }

    fn write(&self, recorder: &mut UndoRecorder, file: Option<&File>, start: u64, len: usize) -> Result<()> {
        let Some(file) = file else { return Ok(()) };
        recorder.before_writing(file.as_fd(), start..start + len as u64)?;
        file.write_all_at(&self.bytes(len), start).unwrap();
        Ok(())
    }

    /// A change that the system refuses is as good a test as any. An error is the recorder's.
    fn make(&mut self, recorder: &mut UndoRecorder, change: &Change) -> Result<()> {
        match *change {
            Change::Write(name, start, len) => {
                let file = self.open(recorder, name, false)?;
                self.write(recorder, file.as_ref(), start, len)?;
                close(recorder, file);
            }
            Change::WriteHeld(start, len) => self.write(recorder, self.held.as_ref(), start, len)?,
            Change::Hold(name) => self.held = self.open(recorder, name, false)?,
            Change::Append(name, len) => {
                let Some(mut file) = self.open(recorder, name, true)? else { return Ok(()) };
                recorder.before_appending(file.as_fd(), len as u64)?;
                file.write_all(&self.bytes(len)).unwrap();
                close(recorder, Some(file));
            }
            Change::Resize(name, len) => {
                let Some(file) = self.open(recorder, name, false)? else { return Ok(()) };
                recorder.before_writing_at(at(&self.path(name)), len..u64::MAX)?;
                file.set_len(len).unwrap();
            }
            Change::Protect(name, mode) => {
                recorder.before_granting(at(&self.path(name)), true, Access::Mode, Some(mode & 0o777))?;
                let _ = fs::set_permissions(self.path(name), Permissions::from_mode(mode));
            }
            Change::Remove(name) => {
                recorder.before_removing(at(&self.path(name)))?;
                let _ = fs::remove_file(self.path(name)).or_else(|_| fs::remove_dir(self.path(name)));
            }
            Change::Move(from, to) => {
                recorder.before_moving(at(&self.path(from)), at(&self.path(to)), Move::Replacing)?;
                let _ = fs::rename(self.path(from), self.path(to));
            }
            Change::Exchange(one, other) => {
                let [one, other] = [one, other].map(|name| self.path(name));
                recorder.before_moving(at(&one), at(&other), Move::Exchanging)?;
                let _ = rustix::fs::renameat_with(CWD, one, CWD, other, RenameFlags::EXCHANGE);
            }
            Change::Label(name, label) => {
                for access in Access::ALL {
                    recorder.before_granting(at(&self.path(name)), false, access, None)?;
                }
                let _ = rustix::fs::lsetxattr(self.path(name), "user.label", &[label], XattrFlags::empty());
                let _ = std::os::unix::fs::lchown(self.path(name), Some(label.into()), None);
            }
            Change::LinkHeld(name) => {
                let (Some(file), to) = (&self.held, self.path(name)) else { return Ok(()) };
                recorder.before_linking(At(file.as_fd(), b""), at(&to))?;
                let from = crate::recording::through(file.as_fd());
                let _ = rustix::fs::linkat(CWD, from, CWD, to, rustix::fs::AtFlags::SYMLINK_FOLLOW);
            }
            Change::MakeDirectory(name) => {
                recorder.before_making(at(&self.path(name)))?;
                let _ = fs::create_dir(self.path(name));
            }
            Change::HardLink(from, to) => {
                recorder.before_linking(at(&self.path(from)), at(&self.path(to)))?;
                let _ = fs::hard_link(self.path(from), self.path(to));
            }
            Change::SoftLink(target, name) => {
                recorder.before_making(at(&self.path(name)))?;
                let _ = symlink(target, self.path(name));
            }
            Change::UseAsScratch(name) => {
                let Some(file) = self.open(recorder, name, false)? else { return Ok(()) };
                self.make(recorder, &Change::Remove(name))?;
                if file.metadata().unwrap().nlink() == 0 {
                    file.write_all_at(&self.bytes(10), 0).unwrap();
                }
            }
        }
        Ok(())
    }

    /// As the job is shown it.
    fn time_of_change(&self, path: &Path) -> (i64, u32) {
        let found = fs::symlink_metadata(path).unwrap();
        let time = (found.ctime(), found.ctime_nsec() as u32);
        crate::Moment::Change
            .shown(found.ino(), time, self.undo().directory().as_os_str().as_bytes())
            .unwrap()
    }

    fn listing(&self) -> Listing {
        let (mut listing, mut directories) = (Listing::new(), vec![self.path("")]);
        while let Some(directory) = directories.pop() {
            for path in fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
                let found = fs::symlink_metadata(&path).unwrap();
                let contents = if found.is_file() {
                    let digest = xxhash_rust::xxh3::xxh3_64(&fs::read(&path).unwrap());
                    format!("{digest} {:?} {}", found.modified().unwrap(), found.nlink())
                } else {
                    directories.extend(found.is_dir().then(|| path.clone()));
                    format!(
                        "{:?} {:?}",
                        fs::read_link(&path).ok(),
                        found.is_dir().then(|| found.modified().unwrap())
                    )
                };
                let mut label = [0];
                let label = rustix::fs::lgetxattr(&path, "user.label", &mut label).ok().map(|_| label[0]);
                let changed = self.time_of_change(&path);
                let entry = Entry { mode: found.mode(), owner: found.uid(), label, changed, contents };
                listing.insert(path.strip_prefix(self.path("")).unwrap().into(), entry);
            }
        }
        listing
    }

    fn records(&self, cut: u64) -> Vec<PathBuf> {
        let undo_log = self.undo().undo_log(cut);
        undo_log.keys().unwrap().into_iter().map(|key| undo_log.path_of(key)).collect()
    }
}

fn close(recorder: &mut UndoRecorder, file: Option<File>) {
    file.iter().for_each(|it| recorder.before_closing(it.as_raw_fd()..=it.as_raw_fd()));
}

fn at(path: &Path) -> At<'_> {
    At(CWD, path.as_os_str().as_bytes())
}

/// A model's files, at the first cut.
fn model(is_apart: bool) -> (World, Listing) {
    let mut world = World::new(is_apart);
    fs::create_dir_all(world.path("d/e")).unwrap();
    for (name, len) in [("a", 100), ("b", 2 * BLOCK as usize + 100), ("d/a", 0), ("d/e/a", 10)] {
        fs::write(world.path(name), world.bytes(len)).unwrap();
    }
    let listing = world.pass_cut();
    (world, listing)
}
