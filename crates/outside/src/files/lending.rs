//! Open files that a child inherits. It reads and writes them unseen, so the rank looks when it has ended.

use super::MOST_RECORDED;
use super::table::{Kind, State};
use crate::Session;
use crate::session::Question;
use crate::syscall::borrow;
use rustix::fs::{Mode, OFlags, SeekFrom};
use std::os::fd::{AsFd, RawFd};

/// An open file's offset and size.
type Extent = (u64, u64);

fn extent(fd: RawFd) -> Extent {
    let size = rustix::fs::fstat(borrow(fd)).map_or(0, |status| status.st_size as u64);
    (rustix::fs::tell(borrow(fd)).unwrap_or(0), size)
}

/// What another process has written must not die in this machine's cache, since replay will not write it again.
/// Where that was is not known, so this takes the file system of the working directory.
pub fn sync_working_directory() {
    if let Ok(directory) = rustix::fs::open(c".", OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())
        && super::own_disk::own_host(directory.as_fd()).is_none()
    {
        let _ = rustix::fs::syncfs(&directory);
        // That much does reach the server of a FUSE file system.
        let _ = rustix::fs::fsync(directory);
    }
}

/// Files without a name as they were before a child started. The table does not follow those.
#[derive(Default)]
pub struct Lent(Vec<(RawFd, Extent)>);

impl Session<'_> {
    /// Live: a child is about to start.
    pub(crate) fn require_inherited_files(&mut self) {
        let table = &self.outside.files.table;
        let is_inherited =
            |&fd: &RawFd| rustix::io::fcntl_getfd(borrow(fd)).is_ok_and(|flags| flags.is_empty());
        let inherited: Vec<_> = table.descriptors().filter(is_inherited).chain([libc::AT_FDCWD]).collect();
        inherited.into_iter().for_each(|fd| self.require(fd));
    }

    pub(crate) fn lend_files(&self) -> Lent {
        let scratch = self.outside.files.table.select(|file| file.state == State::Scratch);
        Lent(scratch.into_iter().map(|fd| (fd, extent(fd))).collect())
    }

    /// `lent` is `None` if an earlier incarnation ran the child.
    pub(crate) fn take_back_files(&mut self, question: Question, lent: Option<&Lent>) {
        self.outside.has_had_helpers = true;
        let used: Vec<(RawFd, Extent)> = self.remember(question, |session| {
            let lent = lent.unwrap_or_else(|| session.halt_for_child());
            sync_working_directory();
            let table = &session.outside.files.table;
            let is_used = |&(fd, now): &(RawFd, Extent)| match table[fd].state {
                State::Scratch => !lent.0.contains(&(fd, now)),
                State::Attached => now.0 != table[fd].found.offset,
                _ => false,
            };
            let open = table.select(|file| matches!(file.found.kind, Kind::Regular | Kind::Input));
            let used: Vec<_> = open.into_iter().map(|fd| (fd, extent(fd))).filter(is_used).collect();
            used.iter().for_each(|&(fd, _)| session.sync(fd));
            used
        });
        for (fd, (offset, size)) in used {
            let file = &mut self.outside.files.table[fd];
            if file.state == State::Scratch {
                self.take_back_scratch(question, fd, size, lent.is_none());
                let _ = rustix::fs::seek(borrow(fd), SeekFrom::Start(offset));
            } else {
                file.found.offset = offset;
                self.put_off_sync(fd);
            }
        }
    }

    /// Replay really writes such a file, so it needs what the child put there.
    fn take_back_scratch(&mut self, question: Question, fd: RawFd, size: u64, is_replayed: bool) {
        for start in (0..size).step_by(MOST_RECORDED) {
            let mut piece = vec![0; MOST_RECORDED.min((size - start) as usize)];
            let len = self.remember_filling(question, &mut piece, |session, piece| {
                if is_replayed {
                    session.halt_for_child();
                }
                let len = rustix::io::pread(borrow(fd), piece, start).unwrap_or(0);
                (len, len)
            });
            if is_replayed {
                let _ = rustix::io::pwrite(borrow(fd), &piece[..len], start);
            }
        }
        if is_replayed {
            let _ = rustix::fs::ftruncate(borrow(fd), size);
        }
    }
}
