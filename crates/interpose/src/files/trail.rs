//! **A command that is cut short is run again if it has left no trace.**
//!
//! A child raises [`Fence::Command`] before it first does something that another process could see. The fence falls once
//! the status of every child is saved, and none has left a process behind.

use super::claims::{Key, key};
use super::location::{Location, open_path, path_of};
use super::names::unless_absent;
use super::{Place, change, flags_of, is_lock_call, show};
use crate::Session;
use crate::fence::{self, Fence};
use crate::script::{is_a_file, may_change};
use crate::syscall::{Syscall, borrow, buffer};
use crate::threads::real_pid;
use crate::undoing::calls::changed_through_descriptor;
use crate::undoing::others::{await_any_lease, has_descendants};
use libc::*;
use regrow_shm::{Board, fd};
use rustix::fs::{CWD, Mode, OFlags};
use rustix::io::Result;
use std::os::fd::{AsFd, BorrowedFd};

const PIPEFS_MAGIC: i64 = 0x5049_5045;
/// These ask about a terminal or a pipe, or concern only the descriptor.
const HARMLESS_REQUESTS: [Ioctl; 8] =
    [TCGETS, TCGETS2, TIOCGWINSZ, TIOCGPGRP, FIONREAD, FIONBIO, FIOCLEX, FIONCLEX];

/// In a child: comes before something that must not be done twice. `what` continues "it had".
pub(super) fn end(what: &str) {
    // The first wait keeps a process that has outlived its rank from raising a fence for nothing.
    let board = Board(borrow(fd::LENT_BOARD));
    await_any_lease(&board);
    fence::raise(Fence::Command, &format!("it had {what}"));
    await_any_lease(&board);
}

/// In a child: comes before each call.
pub fn before(call: Syscall) {
    if !fence::is_raised(Fence::Command)
        && let Some(what) = judge(call).unwrap_or_else(|_| Some("used a file".into()))
    {
        end(&what);
    }
}

/// What the call may do that lasts. What is there now decides nothing, since another process may change that before the call.
pub fn judge(call: Syscall) -> Result<Option<String>> {
    let lasts = |what: &str| Ok(Some(what.into()));
    let is_server = |start: usize, len: usize| {
        // SAFETY: the kernel would read this address.
        start != 0 && crate::route::is_server(unsafe { buffer(start, (len as socklen_t as usize).min(128)) })
    };
    let has_server = |it: msghdr| is_server(it.msg_name as usize, it.msg_namelen as usize);
    match call.number {
        SYS_kill | SYS_tkill | SYS_rt_sigqueueinfo | SYS_pidfd_send_signal if call.int(1) != 0 => {
            return lasts("sent a signal");
        }
        SYS_tgkill | SYS_rt_tgsigqueueinfo if call.int(0) != real_pid() => return lasts("sent a signal"),
        // Such a descriptor may be handed to a process that is not watched.
        SYS_pidfd_open => return lasts("sent a signal"),
        SYS_connect | SYS_bind if is_server(call.args[1], call.args[2]) => return lasts("used a socket"),
        SYS_sendto if is_server(call.args[4], call.args[5]) => return lasts("used a socket"),
        SYS_sendmsg | SYS_sendmmsg if call.input(1).is_some_and(has_server) => return lasts("used a socket"),
        SYS_ioctl if !HARMLESS_REQUESTS.contains(&(call.args[1] as u32).into()) => {
            return lasts("made a call whose effects cannot be seen");
        }
        SYS_execve => return Ok(None),
        _ if crate::route::is_unseen(call) => return lasts("made a call whose effects cannot be seen"),
        _ if is_lock_call(call) => return lasts("used a lock"),
        _ => {}
    }
    if let Some(place) = crate::route::place_of(call) {
        return judge_path(call, place);
    }
    let Some((fd, _)) = changed_through_descriptor(call) else { return Ok(None) };
    let is_private = is_passing(borrow(fd)) || is_cache(&path_of(fd));
    Ok((!is_private).then(|| format!("changed {}", show(&path_of(fd)))))
}

/// Python makes its caches again.
fn is_cache(path: &[u8]) -> bool {
    !is_a_file(path) && !path.starts_with(b"/dev/") && !path.starts_with(b"/proc/")
}

/// Whether it is a pipe with no name, whose other users have died with the rank, or a device such as `/dev/null`.
fn is_passing(file: BorrowedFd) -> bool {
    rustix::fs::fstat(file).is_ok_and(|status| match status.st_mode & S_IFMT {
        S_IFCHR => major(status.st_rdev) == 1,
        S_IFIFO => rustix::fs::fstatfs(file).is_ok_and(|it| it.f_type == PIPEFS_MAGIC),
        _ => false,
    })
}

/// Whether even to read it may take something from another process.
fn is_channel(file: BorrowedFd) -> bool {
    let is_special = |mode| matches!(mode & S_IFMT, S_IFIFO | S_IFCHR);
    rustix::fs::fstat(file).is_ok_and(|it| is_special(it.st_mode)) && !is_passing(file)
}

fn judge_path(call: Syscall, place: Place) -> Result<Option<String>> {
    let (directory, path) = (change::at(place.directory), call.path(place.argument));
    let lasts = match flags_of(call, place) {
        // Shells try the terminal, and a rank has none.
        _ if is_cache(path) || path == b"/dev/tty" => false,
        None => may_change(call, Some(place)),
        Some(flags) if flags & O_PATH != 0 => false,
        Some(flags) => {
            let file = rustix::fs::openat(directory, path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
            let file = unless_absent(file)?;
            let is = |test: fn(BorrowedFd) -> bool| file.as_ref().is_some_and(|file| test(file.as_fd()));
            is(is_channel) || flags & (O_CREAT | O_TRUNC) != 0 && !is(is_passing)
        }
    };
    Ok(lasts.then(|| format!("changed {}", if path.is_empty() { "a file".into() } else { show(path) })))
}

impl Session<'_> {
    /// Tells the job directory from a copy of it, which lacks the fences of other machines. `None` if it cannot be used,
    /// which a command can do without.
    pub(crate) fn home_of_fences(&self) -> Option<Key> {
        let at = Location::of(open_path(CWD, &self.outside.files.claims.directory).ok()?.as_fd()).ok()?;
        Some(key(&(at.id, at.host)))
    }

    /// Live, in a successor: fails unless it is as if the command had not begun. The error says why, if that is known.
    pub(crate) fn require_no_trace(&mut self, home: Option<Key>) -> std::result::Result<(), Option<String>> {
        // Until then the command may still be at work.
        self.recorder.await_lease();
        match fence::standing(Fence::Command) {
            None if home.is_some() && home == self.home_of_fences() => Ok(()),
            words => Err(words),
        }
    }

    /// Call when all that a child has left is in receipts.
    pub(crate) fn lower_fence_of_commands(&mut self) {
        if fence::is_raised(Fence::Command) && !self.outside.children.may_be_running() && !has_descendants() {
            self.recorder.await_lease();
            fence::lower(Fence::Command);
        }
    }
}
