//! The end of replay: real files take the places of the placeholders.

use super::descriptors::replace_descriptor;
use super::naming::moved;
use super::paths::Place;
use super::table::{Birth, Found, Kind, State, examine, inode_of};
use super::{parent, show};
use crate::Session;
use crate::syscall::{Syscall, borrow};
use crate::undoing::was_remade;
use rustix::fs::{CWD, Dir, Mode, OFlags, SeekFrom};
use std::collections::BTreeMap;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

/// Bounds the memory of a program that leaves ever more files on its machine's own disk.
const MOST_REMEMBERED: usize = 1 << 16;

/// A digest of this kernel's boot id, or zero if that has to be read again.
static HOST: AtomicU32 = AtomicU32::new(0);

/// This process has just been restored.
pub fn forget_host() {
    HOST.store(0, Relaxed);
}

fn this_host() -> u32 {
    if HOST.load(Relaxed) == 0 {
        let mut id = [0; 36];
        let _ = rustix::fs::open(c"/proc/sys/kernel/random/boot_id", OFlags::CLOEXEC, Mode::empty())
            .and_then(|file| rustix::io::read(file, &mut id));
        HOST.store(crc32fast::hash(&id).max(1), Relaxed);
    }
    HOST.load(Relaxed)
}

/// This host, if `file` is on a file system that only this host has.
pub fn own_host(file: BorrowedFd) -> Option<u32> {
    regrow_undo::is_on_own_disk(file).then(this_host)
}

/// The files that the rank has written to disks that other machines cannot see.
#[derive(Default)]
pub struct OwnDisk {
    pub(super) spans_hosts: bool,
    /// Each with the host that has it.
    pub(super) written: BTreeMap<Vec<u8>, u32>,
    /// Those that the rank has had to leave behind.
    left: BTreeMap<Vec<u8>, u32>,
}

impl OwnDisk {
    /// A run of the job begins. `host_now` says which host has a file, if it is still within reach.
    pub fn resume(&mut self, spans_hosts: bool, host_now: impl Fn(&[u8]) -> Option<Option<u32>>) {
        self.spans_hosts = spans_hosts;
        self.written
            .retain(|path, host| host_now(path).unwrap_or(Some(*host)).map(|now| *host = now).is_some());
    }

    pub fn forget(&mut self, path: &[u8]) {
        self.written.remove(path);
        self.left.remove(path);
    }

    pub fn rename(&mut self, from: &[u8], to: &[u8]) {
        self.forget(to);
        let inside = self.written.range(from.to_vec()..).take_while(|(path, _)| path.starts_with(from));
        let renamed: Vec<_> =
            inside.filter_map(|(path, _)| Some((path.clone(), moved(path, from, to)?))).collect();
        for (old, new) in renamed {
            self.written.remove(&old).map(|host| self.written.insert(new, host));
        }
    }
}

impl Session<'_> {
    /// Call before anything is done live.
    #[inline]
    pub(crate) fn attach(&mut self) {
        if std::mem::take(&mut self.outside.files.is_detached) {
            self.attach_all();
        }
    }

    #[cold]
    fn attach_all(&mut self) {
        self.require_children();
        self.enter_directory_again();
        self.report_left_behind();
        for fd in self.outside.files.table.select(|file| file.state == State::Scratch) {
            self.outside.files.table[fd].inode = examine(borrow(fd), b"").as_ref().map_or((0, 0), inode_of);
        }
        let detached = self.outside.files.table.select(|file| file.state == State::Detached);
        detached.iter().for_each(|&fd| self.reopen(fd));
        // Closing any descriptor of a file drops its locks, so these come after all the opening.
        for fd in detached {
            self.lock_again(fd);
            self.write_again(fd);
        }
    }

    pub(super) fn reopen(&mut self, fd: RawFd) {
        let table = &mut self.outside.files.table;
        let duplicates = table.duplicates(fd);
        let file = &mut table[fd];
        match find(&file.found, file.is_writable()) {
            Ok(opened) => {
                let _ = rustix::fs::seek(&opened, SeekFrom::Start(file.found.offset));
                duplicates.into_iter().for_each(|fd| replace_descriptor(opened.as_raw_fd(), fd));
                file.inode = examine(opened.as_fd(), b"").as_ref().map_or((0, 0), inode_of);
                file.state = State::Attached;
            }
            Err(reason) => (file.state, file.inode) = (State::Lost(reason), (0, 0)),
        }
    }

    fn write_again(&mut self, fd: RawFd) {
        let file = &mut self.outside.files.table[fd];
        let was_reopened = std::mem::take(&mut file.is_reopened_by_script);
        for (mut start, bytes) in std::mem::take(&mut file.doubtful) {
            self.require(Some(fd));
            let mut rest = &bytes[..];
            while !rest.is_empty() {
                self.await_lease_to_write(fd, start..start + rest.len() as u64);
                let len = rustix::io::pwrite(borrow(fd), rest, start).unwrap_or_else(|errno| {
                    let path = show(&self.outside.files.table[fd].found.path);
                    self.recorder.halt(format!("what it wrote to {path} cannot be written again: {errno}"))
                });
                (start, rest) = (start + len as u64, &rest[len..]);
            }
        }
        if was_reopened {
            self.sync(fd);
        }
    }

    /// Replay is about to close a file that a script has emptied, so it cannot wait to fill it again.
    pub(super) fn finish_with_script(&mut self, fd: RawFd) {
        if self.outside.files.table[fd].is_reopened_by_script {
            self.reopen(fd);
            self.write_again(fd);
        }
    }

    /// The program is about to end, or to become another.
    pub(crate) fn leave_files(&mut self) {
        self.outside.files.table.select(|_| true).into_iter().for_each(|fd| self.finish_with_script(fd));
    }

    pub(super) fn note_written(&mut self, found: &Found) {
        let own_disk = &mut self.outside.files.own_disk;
        let Some(host) = found.host else { return };
        own_disk.left.remove(&found.path);
        if own_disk.written.len() < MOST_REMEMBERED {
            own_disk.written.insert(found.path.clone(), host);
        }
        if !own_disk.spans_hosts {
            return;
        }
        self.warn_once("own disk", || {
            format!(
                "writes {} on its machine's own disk. If that machine is lost, so is the file. Keep a job's \
                 files on a file system that every machine shares",
                show(&found.path)
            )
        });
    }

    fn report_left_behind(&mut self) {
        const NAMED: usize = 5;
        let OwnDisk { written, left, .. } = &mut self.outside.files.own_disk;
        let mut gone: BTreeMap<_, _> = written.extract_if(.., |_, host| *host != this_host()).collect();
        if !gone.is_empty() {
            let names: Vec<_> = gone.keys().take(NAMED).map(|path| show(path)).collect();
            let more =
                if gone.len() > NAMED { format!(" and {} more", gone.len() - NAMED) } else { String::new() };
            self.recorder.warn(format!(
                "left {}{more} on the disk of a lost machine. The job will halt if it needs what was there",
                names.join(", ")
            ));
        }
        left.append(&mut gone);
    }

    pub(super) fn refuse_if_left_behind(&mut self, call: Syscall, place: Place, flags: i32) {
        let left = &self.outside.files.own_disk.left;
        if left.is_empty() || flags & libc::O_TRUNC != 0 {
            return;
        }
        let path = self.outside.files.table.look_up(call, place).path;
        if left.contains_key(&path) {
            self.recorder.halt(format!(
                "it needs {}, which it had written to the disk of a lost machine. Keep a job's files on a \
                 file system that every machine shares",
                show(&path)
            ));
        }
    }
}

/// Opens the file that `found` describes, and no other. The error is a reason, for the user.
fn find(found: &Found, is_writable: bool) -> Result<OwnedFd, String> {
    let only_at_first = OFlags::CREATE | OFlags::EXCL | OFlags::TRUNC | OFlags::DIRECT;
    let flags = (OFlags::from_bits_retain(found.flags as u32) - only_at_first) | OFlags::CLOEXEC;
    let open = |path: &[u8]| rustix::fs::open(path, flags, Mode::empty()).map_err(|errno| errno.to_string());
    if found.kind == Kind::Generated {
        return open(&found.path);
    }
    let has_moved = found.host.is_some_and(|host| host != this_host());
    if has_moved && is_writable {
        return Err("it was on the lost machine's own disk".into());
    }
    let status = examine(CWD, &found.path);
    let is_same = |status| Birth::of(status) == found.birth || was_remade(&found.path, inode_of(status).1);
    if !has_moved && status.as_ref().is_ok_and(is_same) {
        return open(&found.path);
    }
    let directory = parent(&found.path);
    if !has_moved && examine(CWD, directory).is_ok_and(|status| Birth::of(&status) == found.directory_birth) {
        // Inode numbers mean here what they meant there, so this name is no longer that file's.
        return open(
            &renamed(directory, found.birth).ok_or("another process has deleted, moved or replaced it")?,
        );
    }
    // This is a copy of the file, or a file system that numbers inodes as it goes.
    match status.map_err(|errno| errno.to_string())?.stx_size {
        size if size == found.size || found.kind == Kind::Directory || is_writable && size > found.size => {
            open(&found.path)
        }
        size => Err(format!("it had {} bytes, and the file of that name here has {size}", found.size)),
    }
}

fn renamed(directory: &[u8], birth: Birth) -> Option<Vec<u8>> {
    let opened = rustix::fs::open(directory, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty()).ok()?;
    let entries = Dir::new(opened).ok()?.flatten().filter(|entry| entry.ino() == birth.inode);
    let mut paths = entries.map(|entry| [directory, b"/", entry.file_name().to_bytes()].concat());
    paths.find(|path| examine(CWD, path).is_ok_and(|status| Birth::of(&status) == birth))
}
