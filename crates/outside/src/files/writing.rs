//! Writes at a known offset, and settling them.
//!
//! A write that the kernel has accepted may still die with the machine, in its cache. Writing it again
//! in replay is safe only if no other rank can have written over it meanwhile. So before a rank does
//! anything that another could learn from, it *settles*: it syncs what it has written, and makes a
//! receipt of that. Replay drops the writes that were settled, and makes the others again.
//!
//! A write that succeeds needs no receipt of its own, since making it twice does no harm. A run of
//! writes therefore waits for the loggers once.

use super::reading::Asked;
use super::show;
use super::table::{State, is_listed};
use crate::Session;
use crate::session::Question;
use crate::syscall::{Returned, Syscall, borrow, failure, returned};
use regrow_protocol::rank::Recalled;
use std::os::fd::RawFd;

/// Replay holds unsettled writes in memory, so a rank settles after this many bytes.
const MOST_UNSETTLED: u64 = 64 << 20;

/// What has been written since the rank last settled.
#[derive(Default)]
pub struct Unsettled {
    pub is_any: bool,
    len: u64,
    digest: crc32fast::Hasher,
}

impl Session<'_> {
    /// Call before the rank sends or posts a receive: either may tell another rank how far it has come.
    pub fn prepare_to_communicate(&mut self) {
        self.settle();
        if !self.recorder.is_replaying() {
            self.attach();
        }
    }

    pub(super) fn write(&mut self, fd: RawFd, bytes: &[u8], at: Option<u64>) -> Returned {
        let write = || {
            returned(match at {
                Some(at) => rustix::io::pwrite(borrow(fd), bytes, at),
                None => rustix::io::write(borrow(fd), bytes),
            })
        };
        let file = &self.outside.files.table[fd];
        if file.state == State::Scratch {
            return write();
        } else if !file.is_writable() {
            return failure(libc::EBADF);
        } else if bytes.is_empty() {
            return 0;
        } else if file.found.flags & libc::O_APPEND != 0 {
            return self.append(fd, bytes, at.is_none());
        }
        let (start, inode) = (at.unwrap_or(file.found.offset), file.found.shown);
        // Writes are made again description by description, so those of two must not overlap.
        let table = &self.outside.files.table;
        if !file.is_unsettled
            && !table.select(|other| other.is_unsettled && other.found.shown == inode).is_empty()
        {
            self.settle();
        }
        let question = Question::about(libc::SYS_write, fd as usize);
        let recalled = self.recorder.recall();
        let result = match &recalled {
            Recalled::Live => {
                self.attach();
                self.require(Some(fd));
                self.await_lease_to_write(fd, start..start + bytes.len() as u64);
                let result = write();
                if result == bytes.len() as i64 {
                    self.recorder.pass();
                } else {
                    self.recorder.note(Some(question.encode(&result, &[])));
                }
                result
            }
            Recalled::Missed => bytes.len() as i64,
            Recalled::Found(outcome) => question.decode(outcome, &mut []).unwrap_or_else(|| self.stray()),
        };

        let Ok(len @ 1..) = usize::try_from(result) else { return result };
        let files = &mut self.outside.files;
        let (file, end) = (&mut files.table[fd], start + len as u64);
        if recalled != Recalled::Live {
            file.doubtful.push((start, bytes[..len].to_vec()));
        }
        if at.is_none() {
            file.found.offset = end;
        }
        file.found.size = file.found.size.max(end);
        (file.is_unsettled, files.unsettled.is_any) = (true, true);
        files.unsettled.digest.update(&start.to_le_bytes());
        files.unsettled.digest.update(&bytes[..len]);
        files.unsettled.len += len as u64;
        if files.unsettled.len >= MOST_UNSETTLED {
            self.settle();
        }
        result
    }

    /// Writes all of `bytes` as if the program had, be `fd` a file or not.
    pub(crate) fn write_for_program(&mut self, fd: RawFd, mut bytes: &[u8]) {
        if crate::children::pipes::is_copied_to_logs(fd) {
            self.write_logs(bytes);
        }
        while !bytes.is_empty() {
            let result = match is_listed(fd) {
                true => self.write(fd, bytes, None),
                false => returned(rustix::io::write(borrow(fd), bytes)),
            };
            match result {
                1.. => bytes = &bytes[result as usize..],
                _ if result == failure(libc::EINTR) => {}
                _ => return,
            }
        }
    }

    pub(super) fn resized(&mut self, fd: RawFd, size: u64) {
        let files = &mut self.outside.files;
        let file = &mut files.table[fd];
        (file.found.size, file.is_unsettled, files.unsettled.is_any) = (size, true, true);
        for (start, bytes) in &mut file.doubtful {
            bytes.truncate(size.saturating_sub(*start) as usize);
        }
    }

    pub(crate) fn settle(&mut self) {
        if !self.outside.files.unsettled.is_any {
            return;
        }
        let digest = std::mem::take(&mut self.outside.files.unsettled).digest.finalize();
        let written = self.outside.files.table.select(|file| file.is_unsettled);
        let recorded = self.remember(Question::about(libc::SYS_sync, 0), |session| {
            written.iter().for_each(|&fd| session.sync(fd));
            digest
        });
        if recorded != digest {
            let table = &self.outside.files.table;
            let names: Vec<_> = written.iter().map(|&fd| show(&table[fd].found.path)).collect();
            let how = format!("what it wrote to {} differs from the first time", names.join(" or "));
            self.diverge(&how);
        }
        for fd in written {
            self.put_off_sync(fd);
            let file = &mut self.outside.files.table[fd];
            file.is_unsettled = false;
            if !file.is_reopened_by_script {
                file.doubtful = Vec::new();
            }
        }
    }

    /// A change that does no harm if it is made twice in a row.
    pub(super) fn change(&mut self, call: Syscall, asked: Asked) -> Returned {
        self.settle();
        self.remember(asked.question, |session| {
            session.require(asked.fd);
            session.await_lease_for(call);
            call.execute()
        })
    }
}
