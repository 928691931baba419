//! Files that lose their name while they are open, as Fortran's scratch units do at once.
//!
//! Such a file dies with the process, so it is treated as memory: checkpoints contain it, and replay
//! makes it anew, from what it held when its name went.

use super::descriptors::replace_descriptor;
use super::table::{Inode, Kind, State, examine};
use super::{MOST_RECORDED, parent, show};
use crate::Session;
use crate::session::Question;
use crate::syscall::borrow;
use rustix::fs::{MemfdFlags, Mode, OFlags, SeekFrom};
use std::os::fd::{AsRawFd, OwnedFd, RawFd};

/// A larger file is most likely an old version that is being replaced, and will not be read again.
const MOST_KEPT: u64 = 64 << 20;

impl Session<'_> {
    fn open_as(&self, inode: Option<Inode>) -> Vec<RawFd> {
        self.outside.files.table.select(|file| {
            Some(file.found.shown) == inode
                && file.state != State::Scratch
                && file.found.kind != Kind::Directory
        })
    }

    /// Records the contents of the file that is about to lose its name, if the rank has it open.
    pub(super) fn keep_if_open(&mut self, inode: Option<Inode>) -> Option<Vec<u8>> {
        let fd = *self.open_as(inode).first()?;
        let question = Question::about(libc::SYS_unlink, fd as usize);
        let size = self.remember(question, |session| {
            let is_there = session.outside.files.table[fd].state == State::Attached;
            let status = examine(borrow(fd), b"").ok().filter(|it| is_there && it.stx_size <= MOST_KEPT);
            status.filter(|status| status.stx_nlink == 1).map(|status| status.stx_size)
        })?;
        let mut contents = vec![0; size as usize];
        let mut is_whole = true;
        for (index, piece) in contents.chunks_mut(MOST_RECORDED).enumerate() {
            is_whole &= self.remember_filling(question, piece, |_, piece| {
                // Our own description can read even if the program's cannot.
                let read = reopen(fd, OFlags::RDONLY)
                    .and_then(|own| rustix::io::pread(own, &mut *piece, (index * MOST_RECORDED) as u64));
                (read == Ok(piece.len()), piece.len())
            });
        }
        is_whole.then_some(contents)
    }

    /// The file's name has gone. Without `contents`, it will be lost if the rank fails.
    pub(super) fn become_scratch(&mut self, inode: Option<Inode>, contents: Option<Vec<u8>>) {
        let Some(contents) = contents else { return };
        let mut anew = None;
        for fd in self.open_as(inode) {
            if self.outside.files.table[fd].state != State::Attached
                && let Err(errno) = self.substitute(fd, &mut anew, &contents)
            {
                let path = &self.outside.files.table[fd].found.path;
                self.recorder.halt(format!("its scratch file {} cannot be made again: {errno}", show(path)));
            }
            self.outside.files.table[fd].state = State::Scratch;
        }
    }

    fn substitute(
        &mut self,
        fd: RawFd,
        anew: &mut Option<OwnedFd>,
        contents: &[u8],
    ) -> rustix::io::Result<()> {
        let files = &mut self.outside.files;
        let found = &files.table[fd].found;
        let anew = match anew {
            Some(anew) => anew,
            None => anew.insert(create(parent(&found.path), contents)?),
        };
        let flags = OFlags::from_bits_retain(found.flags as u32) & (OFlags::ACCMODE | OFlags::APPEND);
        let opened = reopen(anew.as_raw_fd(), flags)?;
        rustix::fs::seek(&opened, SeekFrom::Start(found.offset))?;
        files.table.duplicates(fd).into_iter().for_each(|fd| replace_descriptor(opened.as_raw_fd(), fd));
        // Its new inode has yet to be noted.
        files.is_detached = true;
        Ok(())
    }
}

fn reopen(fd: RawFd, flags: OFlags) -> rustix::io::Result<OwnedFd> {
    rustix::fs::open(format!("/proc/self/fd/{fd}"), flags | OFlags::CLOEXEC, Mode::empty())
}

/// On the same file system if possible: a scratch file may grow too large for memory.
fn create(directory: &[u8], mut contents: &[u8]) -> rustix::io::Result<OwnedFd> {
    let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC;
    let create_in = |directory: &[u8]| rustix::fs::open(directory, flags, Mode::RUSR | Mode::WUSR);
    let file = create_in(directory)
        .or_else(|_| create_in(b"/var/tmp"))
        .or_else(|_| rustix::fs::memfd_create("scratch", MemfdFlags::CLOEXEC))?;
    while !contents.is_empty() {
        contents = &contents[rustix::io::write(&file, contents)?..];
    }
    Ok(file)
}
