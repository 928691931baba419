//! A filter writes its file before the rank's receipts are saved, so a lost incarnation may have fed it more than its
//! successor ever does. **Each file that a restored companion can write counts as wrong, until its offset has come to where
//! the predecessor's left the end.** The bytes on the way are compared as they are written.
//!
//! The keeper shares those offsets, so it does not matter how a filter ends. The board lists the files that are left, and
//! the daemon makes a doubt of each as the rank exits.

#![expect(clippy::disallowed_methods, reason = "the keeper is a process of its own, with no event loop")]

use regrow_shm::{Board, clock, is_plain_output};
use rustix::fs::{AtFlags, FileType, StatxFlags};
use rustix::io::Errno;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

const NAP: Duration = Duration::from_millis(20);

pub struct Outputs(Vec<Output>);

struct Output {
    file: OwnedFd,
    path: String,
    /// Its length, once no predecessor could write any more.
    end: Option<u64>,
}

pub struct Watch {
    /// It is dropped once no companion is left.
    running: Sender<()>,
    thread: JoinHandle<()>,
}

impl Output {
    fn is_confirmed(&mut self) -> bool {
        let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC;
        let length = || rustix::fs::statx(&self.file, "", flags, StatxFlags::SIZE).map(|it| it.stx_size);
        self.end = self.end.or_else(|| length().ok());
        self.end.zip(rustix::fs::tell(&self.file).ok()).is_some_and(|(end, offset)| offset >= end)
    }
}

impl Outputs {
    /// Call before any companion is restored.
    pub fn list<'a>(board: &Board<BorrowedFd>, files: impl Iterator<Item = &'a OwnedFd>) -> Outputs {
        let is_output = |file: &&OwnedFd| {
            rustix::fs::fcntl_getfl(file).is_ok_and(is_plain_output)
                && rustix::fs::fstat(file).map_or(true, |it| FileType::from_raw_mode(it.st_mode).is_file())
        };
        let describe = |file: &OwnedFd| {
            let path = std::fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd()))?;
            std::io::Result::Ok(Output {
                file: file.try_clone()?,
                path: path.display().to_string(),
                end: None,
            })
        };
        let outputs = files.filter(is_output).map(describe).collect::<Result<_, _>>();
        let outputs = Outputs(outputs.unwrap_or_else(|_| super::give_up(board)));
        outputs.publish(board);
        outputs
    }

    fn publish(&self, board: &Board<BorrowedFd>) {
        board.set_unconfirmed_files(self.0.iter().map(|it| it.path.as_str()));
    }

    /// Call once this process forks no more.
    pub fn watch(mut self, board: Board<BorrowedFd<'static>>) -> Watch {
        let (running, ended) = mpsc::channel();
        let thread = thread::spawn(move || {
            if self.0.is_empty() || !await_lease(&board) {
                return;
            }
            let mut is_last_look = false;
            while !self.0.is_empty() && !is_last_look {
                is_last_look = ended.recv_timeout(NAP) == Err(RecvTimeoutError::Disconnected);
                if self.0.extract_if(.., Output::is_confirmed).count() > 0 {
                    self.publish(&board);
                }
            }
        });
        Watch { running, thread }
    }
}

impl Watch {
    pub fn finish(self) {
        drop(self.running);
        let _ = self.thread.join();
    }
}

/// False if the daemon has gone. The path of the `regrow` command leads through its directory in `/proc`.
fn await_lease(board: &Board<BorrowedFd>) -> bool {
    while board.lease() <= clock() {
        if rustix::fs::stat(board.regrow()).err() == Some(Errno::NOENT) {
            return false;
        }
        board.wish_for_lease();
        thread::sleep(NAP);
    }
    true
}
