//! Lets the kernel free a store's blocks after the daemon has gone.
//!
//! Whoever drops the last reference to a deleted file waits until its pages and blocks are free, which takes 0.1 to 0.3 s for each
//! GiB on a disk that is mounted with `discard`. A descriptor that has been sent and not received is such a reference. If only the
//! same message refers to the receiving socket, the kernel's collector of garbage drops both: since Linux 6.9 on a thread
//! of its own, and before that in `close`. See journal/start-and-exit.md.

use crate::blocking::Blocking;
use rustix::fs::{Mode, OFlags};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags};
use std::fs;
use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::Path;

/// In blocks of 512 bytes. A smaller file is freed in a millisecond.
const LARGE: i64 = (4 << 20) / 512;
const FILES_PER_MESSAGE: usize = 32;

/// Keeps files in being. Drop it once they have been deleted and closed.
pub struct LateClose {
    sender: UnixStream,
    receiver: UnixStream,
}

impl LateClose {
    /// Takes the large files in `store`, and those from there that this process has open without a name.
    #[expect(clippy::disallowed_methods, reason = "it may wait")]
    pub fn of_store(store: &Path, _: &Blocking) -> io::Result<LateClose> {
        let (sender, receiver) = UnixStream::pair()?;
        let paths = |directory| fs::read_dir(directory).map(|it| it.flatten().map(|entry| entry.path()));
        let open = paths(Path::new("/proc/self/fd"))?;
        let open =
            Vec::from_iter(open.filter(|link| fs::read_link(link).is_ok_and(|it| it.starts_with(store))));
        let files = paths(store)?
            .chain(open)
            .flat_map(|it| rustix::fs::open(it, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()));
        let (late_close, mut files) =
            (LateClose { sender, receiver }, files.filter(is_slow_to_free).peekable());
        while files.peek().is_some() {
            late_close.add(&Vec::from_iter(files.by_ref().take(FILES_PER_MESSAGE)))?;
        }
        Ok(late_close)
    }

    fn add(&self, files: &[OwnedFd]) -> io::Result<()> {
        let files = Vec::from_iter(files.iter().map(AsFd::as_fd).chain([self.receiver.as_fd()]));
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(FILES_PER_MESSAGE + 1))];
        let mut rights = SendAncillaryBuffer::new(&mut space);
        rights.push(SendAncillaryMessage::ScmRights(&files));
        rustix::net::sendmsg(&self.sender, &[IoSlice::new(&[0])], &mut rights, SendFlags::DONTWAIT)?;
        Ok(())
    }
}

/// Memory is given back at once, since the next job may need it. NFS would give an open file another name, in place of deleting it.
#[expect(clippy::disallowed_methods, reason = "its caller may wait")]
fn is_slow_to_free(file: &OwnedFd) -> bool {
    rustix::fs::fstat(file).is_ok_and(|it| it.st_blocks >= LARGE)
        && regrow_undo::is_on_own_disk(file.as_fd())
        && rustix::fs::fstatfs(file).is_ok_and(|it| it.f_type != libc::TMPFS_MAGIC)
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustix::event::{PollFd, PollFlags, Timespec, poll};

    #[test]
    fn a_file_stays_open_until_the_drop_and_is_closed_after_it() {
        let ((sender, receiver), (reader, writer)) = (UnixStream::pair().unwrap(), io::pipe().unwrap());
        let is_closed = |tv_sec| {
            poll(&mut [PollFd::new(&reader, PollFlags::IN)], Some(&Timespec { tv_sec, tv_nsec: 0 })) == Ok(1)
        };
        let late_close = LateClose { sender, receiver };
        late_close.add(&[writer.into()]).unwrap();
        assert!(!is_closed(0));
        drop(late_close);
        // A collection that was under way has missed it. Closing any local socket begins the next, as a daemon's exit does.
        assert!((0..60).any(|_| is_closed(1) || UnixStream::pair().is_err()));
    }
}
