//! What a script hands to the program, besides arguments and files. A script that runs again finds files as the job
//! has left them, so it may hand over something else: `RUN=$(cat next) ./model`.
//!
//! The environment is a receipt, and a program that was given another is started again with the first. What a pipe holds
//! is checked, all of it and at once: a part that had not been read when the rank failed must be the same too.

use super::family;
use crate::files::MOST_RECORDED;
use crate::session::Question;
use crate::syscall::borrow;
use crate::{Session, code, threads};
use regrow_shm::clock;
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::fs::{FileType, OFlags};
use rustix::pipe::{PipeFlags, SpliceFlags, fcntl_getpipe_size, fcntl_setpipe_size};
use std::os::fd::{BorrowedFd, RawFd};
use std::time::Duration;
use xxhash_rust::xxh3::xxh3_128;

/// How long whoever writes to a pipe is given to finish: the first time, and if it did so then.
const PATIENCE: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(60));
/// The most that the kernel lets a pipe hold by default.
const CAPACITY: usize = 1 << 20;
const NAP: Timespec = Timespec { tv_sec: 0, tv_nsec: 1_000_000 };

fn is_input(fd: RawFd) -> bool {
    let kind = rustix::fs::fstat(borrow(fd)).map(|status| FileType::from_raw_mode(status.st_mode));
    // Some shells make their pipelines of sockets.
    (kind == Ok(FileType::Fifo) || kind == Ok(FileType::Socket) && !matches!(fd, 1 | 2))
        && rustix::fs::fcntl_getfl(borrow(fd)).is_ok_and(|flags| !flags.contains(OFlags::WRONLY))
}

/// Of all that will ever come through `pipe`, which keeps it: another process may be the one to read it.
fn digest(pipe: BorrowedFd, deadline: Duration) -> Option<u128> {
    let has_writer = || {
        let mut poll = [PollFd::from_borrowed_fd(pipe, PollFlags::empty())];
        let _ = rustix::event::poll(&mut poll, Some(&NAP));
        !poll[0].revents().contains(PollFlags::HUP)
    };
    while has_writer() {
        let capacity = fcntl_getpipe_size(pipe).ok()?;
        let held = rustix::io::ioctl_fionread(pipe).ok()? as usize;
        if clock() > deadline {
            return None;
        } else if held > 0 && capacity < CAPACITY {
            let _ = fcntl_setpipe_size(pipe, CAPACITY);
        }
    }
    let mut bytes = vec![0; rustix::io::ioctl_fionread(pipe).ok()? as usize];
    if !bytes.is_empty() {
        let (copy, into_copy) = rustix::pipe::pipe_with(PipeFlags::CLOEXEC | PipeFlags::NONBLOCK).ok()?;
        fcntl_setpipe_size(&into_copy, fcntl_getpipe_size(pipe).ok()?).ok()?;
        rustix::pipe::tee(pipe, &into_copy, bytes.len(), SpliceFlags::NONBLOCK).ok()?;
        (rustix::io::read(copy, &mut bytes[..]) == Ok(bytes.len())).then_some(())?;
    }
    Some(xxh3_128(&bytes))
}

impl Session<'_> {
    /// This must make the process's first receipts, so that the program which takes its place finds them too.
    pub(crate) fn require_first_environment(&mut self) {
        let (own, question) =
            (family::read(threads::real_pid() as u32, "environ"), Question::about(libc::SYS_execve, 2));
        let own_digest = xxh3_128(&own);
        let (len, count, digest) =
            self.remember(question, |_| (own.len(), code::count_variables(), own_digest));
        let mut first = vec![0; len];
        for (index, piece) in first.chunks_mut(MOST_RECORDED).enumerate() {
            self.remember_filling(question, piece, |_, piece| {
                let rest = own.get(index * MOST_RECORDED..).unwrap_or_default();
                let len = rest.len().min(piece.len());
                piece[..len].copy_from_slice(&rest[..len]);
                ((), len)
            });
        }
        if digest == own_digest {
            return;
        }
        let variables = Vec::from_iter(first.split_inclusive(|&byte| byte == 0));
        // A library that has cut a variable into pieces where it lay leaves more strings than there were.
        if xxh3_128(&first) == digest && count == Some(variables.len()) {
            code::start_again(&variables);
        }
        self.refuse_input("has given the program other environment variables");
    }

    pub(crate) fn require_first_pipes(&mut self) {
        let mut pipes = self.inherited_descriptors();
        pipes.retain(|&fd| is_input(fd));
        let digests = |patience| {
            let deadline = clock() + patience;
            Vec::from_iter(pipes.iter().map(|&fd| (fd, digest(borrow(fd), deadline))))
        };
        let mut is_live = false;
        let first = self.remember(Question::about(libc::SYS_pipe, 0), |_| {
            is_live = true;
            digests(PATIENCE.0)
        });
        match first.iter().find(|(_, digest)| digest.is_none()) {
            Some((fd, _)) if is_live => self.recorder.warn(format!(
                "is given a pipe as descriptor {fd} whose contents are too long or too slow to be checked. The job \
                 will halt if this rank fails before a checkpoint"
            )),
            Some((fd, _)) => self.refuse_input(&format!(
                "nothing proves that the pipe at descriptor {fd} holds the same as the first time"
            )),
            None if is_live || first == digests(PATIENCE.1) => {}
            None => self.refuse_input("has given the program other input through a pipe"),
        }
    }

    fn refuse_input(&mut self, how: &str) -> ! {
        self.recorder.halt(format!(
            "the script that starts it had to run again, and {how}. Have the program read that from a file"
        ))
    }
}
