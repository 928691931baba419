//! To bind a local socket makes a file. Replay needs a real socket, so it makes that file again, and must then also repeat
//! the rank's removal or renaming of it.
//!
//! If the name can no longer be had, the socket gets one that nobody knows. That halts the job if the rank still needs it.

use super::turns::{self, Ask};
use crate::session::{Layer, Question, Session};
use libc::*;
use regrow_sys::paths::show;
use regrow_sys::{Returned, Syscall, borrow, buffer, failure, role};
use regrow_threads::Patience;
use std::os::fd::RawFd;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

static HAS_UNREACHABLE: AtomicBool = AtomicBool::new(false);

/// A socket that replay has bound.
pub struct Replayed {
    /// Empty once it has been removed.
    path: Vec<u8>,
    inode: u64,
    is_unreachable: bool,
}

impl Replayed {
    fn give_up(&mut self) {
        self.is_unreachable = true;
        HAS_UNREACHABLE.store(true, Relaxed);
    }
}

fn socket_at(fd: RawFd) -> Option<u64> {
    rustix::fs::fstat(borrow(fd)).ok().filter(|it| it.st_mode & S_IFMT == S_IFSOCK).map(|it| it.st_ino)
}

/// The call's result, if it has been dealt with.
#[inline(never)]
pub fn route(call: Syscall) -> Option<Returned> {
    match call.number {
        SYS_bind if role::is_rank() => bind(call),
        SYS_accept | SYS_accept4 | SYS_read | SYS_readv | SYS_preadv2 | SYS_recvfrom | SYS_recvmsg
        | SYS_recvmmsg
            if HAS_UNREACHABLE.load(Relaxed) && call.int(0) >= 0 && role::is_rank() =>
        {
            let socket = socket_at(call.int(0))?;
            Session::enter(Patience::Brief, |session| session.refuse_socket(|it| it.inode == socket));
            None
        }
        _ => None,
    }
}

/// The file that the call makes, if it binds a socket to a path.
pub fn bound_path<'call>(call: Syscall) -> Option<&'call [u8]> {
    (call.number == SYS_bind).then_some(())?;
    let len = Some(call.args[2] as u32 as usize).filter(|&len| len <= size_of::<sockaddr_un>())?;
    // SAFETY: the kernel would read this address.
    let address = unsafe { buffer(call.args[1], len) };
    let path = address.strip_prefix(&(AF_UNIX as sa_family_t).to_ne_bytes())?;
    path.split(|&byte| byte == 0).next().filter(|it| !it.is_empty())
}

fn bind(call: Syscall) -> Option<Returned> {
    let path = bound_path(call)?;
    turns::enter(Ask::Path(AT_FDCWD, path), |session| session.bind(call, path))
}

impl Session<'_> {
    fn bind(&mut self, call: Syscall, path: &[u8]) -> Returned {
        let question = Question::new(call.number, path);
        let intent = self.intend(question, |session| {
            let name = session.look_up(AT_FDCWD, path);
            (name.path(), name.file.is_some())
        });
        let ((path, was_taken), mut is_made) = (intent.before, false);
        let result = self.remember(question, |session| {
            session.await_lease_for(call, false);
            let result = call.execute();
            is_made = result == 0;
            // The predecessor has made it.
            if intent.in_doubt && !was_taken && result == failure(EADDRINUSE) { 0 } else { result }
        });
        if result == 0 && !is_made {
            let mut socket =
                Replayed { path, inode: socket_at(call.int(0)).unwrap_or(0), is_unreachable: false };
            if call.execute() < 0 {
                // The kernel then chooses a name. Nothing will come, so no wait may last.
                call.with(2, size_of::<sa_family_t>()).execute();
                let _ = rustix::net::shutdown(borrow(call.int(0)), rustix::net::Shutdown::Read);
                socket.give_up();
            }
            self.files.sockets.push(socket);
            self.files.expect_attaching();
        }
        result
    }

    /// The program has been told that the name `from` has become `to`, which is empty for a removal.
    pub(super) fn follow_socket(&mut self, from: &[u8], to: &[u8]) {
        for socket in self.files.sockets.iter_mut().filter(|it| it.path == from) {
            let is_there = rustix::fs::lstat(from).is_ok_and(|it| it.st_mode & S_IFMT == S_IFSOCK);
            if !socket.is_unreachable && is_there {
                // Whatever has the new name by now stays.
                if !to.is_empty() && rustix::fs::link(from, to).is_err() {
                    socket.give_up();
                }
                let _ = rustix::fs::unlink(from);
            }
            socket.path = to.into();
        }
    }

    /// Replay has ended.
    pub(super) fn require_sockets(&mut self) {
        if !self.files.sockets.is_empty() {
            let open = Vec::from_iter(self.inherited_descriptors().into_iter().filter_map(socket_at));
            self.refuse_socket(|it| !it.path.is_empty() && open.contains(&it.inode));
            HAS_UNREACHABLE.store(false, Relaxed);
        }
    }

    fn refuse_socket(&mut self, is_needed: impl Fn(&Replayed) -> bool) {
        if let Some(socket) = self.files.sockets.iter().find(|it| it.is_unreachable && is_needed(it)) {
            let what = format!("the socket {}", show(&socket.path));
            self.recorder
                .halt(format!("it used {}, and what passed through that was not recorded", what.trim_end()));
        }
    }
}
