//! **A command that is cut short is run again, and goes on where the first run stopped.**
//!
//! Nothing is taken back, since another process may have seen it. Instead the command's processes leave a *trail*: each
//! change to a file, and all that they had learnt of files and of the date before it. A second run is shown the same things, and must ask
//! for the same changes in the same order. Those are only feigned. At the end of the trail it goes live, and any difference
//! before that halts the job. So does a look at anything else that may have changed since (`present`). Other processes
//! therefore see each change once, as if one run had paused.
//!
//! What no trail can hold, such as a signal or a lock, raises [`Fence::Command`] instead. The fence falls once the status of
//! every child is saved, and none has left a process behind.

mod descent;
mod following;
mod present;
mod step;
mod tape;

pub use following::{
    follow, follow_libraries, follow_reading, is_covered, is_repeating, keep_before_removal,
};
pub use present::{asks_the_time_or_after_others, is_steady};

use super::claims::{Key, key};
use super::location::{Location, open_path};
use super::names::unless_absent;
use crate::fence::{self, Fence};
use crate::session::Session;
use crate::{is_a_file, lease, may_change};
use libc::*;
use regrow_shm::Board;
use regrow_sys::changes::is_writable;
use regrow_sys::limits::lift_limits;
use regrow_sys::loan::{has_descendants, own_family};
use regrow_sys::paths::show;
use regrow_sys::process::{command_name, real_pid};
use regrow_sys::procfs::path_of;
use regrow_sys::{Op, Place, Role, Syscall, borrow, buffer, end_incarnation};
use rustix::fs::{CWD, Mode, OFlags};
use rustix::io::Result;
use std::os::fd::{AsFd, BorrowedFd};
use tape::{Tape, Word};

const PIPEFS_MAGIC: i64 = 0x5049_5045;

/// Begins the trail `id`, which follows the calls of `family`. It takes the place of any other.
///
/// If it `is_repeat`, a predecessor may have had it, and the caller must hold a lease. The result says whether that one had
/// a change under way.
pub fn begin(board: &Board<BorrowedFd>, family: u64, id: Key, is_repeat: bool) -> Result<bool> {
    let (tape, _lifted) = (Tape(board), lift_limits());
    let _turn = tape.await_turn()?;
    tape.clear(id)?;
    let is_in_doubt = is_repeat && tape.load()?;
    tape.set(Word::Device, step::glance(AT_FDCWD, &board.claims()).map_or(0, |it| step::device_of(&it)));
    tape.set(Word::Owner, family);
    Ok(is_in_doubt)
}

pub fn require_caught_up(board: &Board<BorrowedFd>) {
    if Tape(board).is_behind() {
        halt_for_difference(board);
    }
}

pub fn halt_for_difference(board: &Board<BorrowedFd>) -> ! {
    board.complain(&format!(
        "a command that a failure had cut short did not do the same when it was run again. The first time it had {}",
        Tape(board).next_deed()
    ));
    end_incarnation(board)
}

/// In a child that [is repeating](is_repeating).
pub fn halt_for_look() -> ! {
    let board = Role::Child.board();
    board.complain(&format!(
        "a command that a failure had cut short cannot be run again, since `{}` looks at other processes, at the date or \
         through /proc in a way that is not recorded. After that it had {}",
        command_name(),
        Tape(&board).next_deed()
    ));
    end_incarnation(&board)
}

/// Ends the trail. `await_needless` returns once no successor can want it.
pub fn discard(board: &Board<BorrowedFd>, await_needless: impl FnOnce()) {
    let (tape, _lifted) = (Tape(board), lift_limits());
    let _turn = tape.await_turn();
    if tape.get(Word::HasFile) != 0 {
        await_needless();
        tape.remove_files();
    }
    let _ = tape.clear(0);
}

/// In a child: comes before something that must not be done twice. `what` continues "it had".
pub(super) fn end(what: &str) {
    // The first wait keeps a process that has outlived its rank from raising a fence for nothing.
    let board = Role::Child.board();
    if own_family() == Ok(Tape(&board).get(Word::Owner)) {
        require_caught_up(&board);
        Tape(&board).set(Word::Owner, 0);
    }
    lease::await_on(&board);
    fence::raise(Fence::Command, &format!("it had {what}"));
    lease::await_on(&board);
}

/// In a child: comes before each call.
pub fn before(call: Syscall) {
    if !is_covered()
        && !fence::is_raised(Fence::Command)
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
        start != 0
            && regrow_sys::sockets::is_server(unsafe { buffer(start, (len as socklen_t as usize).min(128)) })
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
        _ if matches!(call.op(), Op::Request { request, .. } if !regrow_sys::changes::is_harmless(request)) =>
        {
            return lasts("made a call whose effects cannot be seen");
        }
        SYS_execve => return Ok(None),
        _ if crate::segments::is_unseen(call) => {
            return lasts("made a call whose effects cannot be seen");
        }
        SYS_flock if is_readers_lock(call) => return Ok(None),
        _ if matches!(call.op(), Op::Lock { .. }) => return lasts("used a lock"),
        _ => {}
    }
    if let Some(place) = call.place() {
        return judge_path(call, place);
    }
    let Some(fd) = call.changed_descriptor() else { return Ok(None) };
    let is_private = is_passing(borrow(fd)) || is_cache(&path_of(fd));
    Ok((!is_private).then(|| format!("changed {}", show(&path_of(fd)))))
}

/// Whether this is the lock that HDF5 takes to read a file. That guards nothing else, so to lose it is as if the reader had
/// begun later. A file server keeps it for a lost machine, and a writer must then know to wait.
fn is_readers_lock(flock: Syscall) -> bool {
    [LOCK_SH | LOCK_NB, LOCK_UN].contains(&flock.int(1))
        && flock.int(0) >= 0
        && !is_writable(flock.int(0))
        && super::lock_gaps::is_hdf5(flock.int(0))
        && super::lock_holders::enlist_reader().is_ok()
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
    let (directory, path) = (regrow_sys::at(place.directory), call.path(place.argument));
    let lasts = match call.open_flags() {
        // Shells try the terminal, and a rank has none.
        _ if is_cache(path) || path == b"/dev/tty" => false,
        None => may_change(call),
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
    pub fn home_of_fences(&self) -> Option<Key> {
        let at = Location::of(open_path(CWD, &self.files.claims.directory).ok()?.as_fd()).ok()?;
        Some(key(&(at.id, at.host)))
    }

    /// Live, in a successor: fails unless the command can be run again. The error says why, if that is known.
    pub fn require_no_trace(&mut self, home: Option<Key>) -> std::result::Result<(), Option<String>> {
        // Until then the command may still be at work.
        self.recorder.await_lease();
        match fence::standing(Fence::Command) {
            None if home.is_some() && home == self.home_of_fences() => Ok(()),
            words => Err(words),
        }
    }

    /// Live: `family` is about to start.
    pub fn begin_trail(&mut self, family: u64, id: Key, is_repeat: bool) {
        let board = Role::Rank.board();
        if !is_repeat {
            // Without a trail, its first change raises the fence.
            let _ = begin(&board, family, id, false);
        } else if self.in_job_directory(|_| begin(&board, family, id, true)) {
            self.note_calls_of_helpers();
        } else {
            self.in_job_directory(|log| log.forget_helpers());
        }
    }

    /// Call when all that a child has left is in receipts.
    pub fn lower_fence_of_commands(&mut self) {
        if fence::is_raised(Fence::Command) && !self.helpers.may_be_running() && !has_descendants() {
            self.recorder.await_lease();
            fence::lower(Fence::Command);
        }
    }
}
