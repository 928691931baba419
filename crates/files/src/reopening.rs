//! Regrow's own descriptions of the program's files.
//!
//! The kernel drops a process's `fcntl` locks on a file when it closes any descriptor of that. So a file is best looked at
//! [apart](with_own) from the program's descriptors. After any other opening the locks are renewed before the program goes on.

use super::kernel_locks::set;
use super::lock_records::Owner;
use super::table::{File, State};
use crate::session::Session;
use regrow_sys::failure;
use regrow_sys::procfs::proc_path;
use rustix::fs::{Mode, OFlags};
use rustix::io::Result;
use std::os::fd::{OwnedFd, RawFd};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

static MAY_HAVE_DROPPED: AtomicBool = AtomicBool::new(false);

/// Another description of the same file, whatever its name is now.
pub fn reopen(fd: RawFd, flags: OFlags) -> Result<OwnedFd> {
    if !flags.contains(OFlags::PATH) && !regrow_undo::is_recorders_thread() {
        MAY_HAVE_DROPPED.store(true, Relaxed);
    }
    regrow_nfs::open_undelegated(proc_path(fd).as_bytes(), flags | OFlags::CLOEXEC, Mode::empty())
}

/// Gives `action` such a description, whose closing drops no lock. It can use no other descriptor.
pub fn with_own<T>(fd: RawFd, flags: OFlags, action: impl FnOnce(&OwnedFd) -> Result<T>) -> Result<T> {
    let mut result = None;
    regrow_undo::run_apart(|| action(&reopen(fd, flags)?).map(|it| result = Some(it)))?;
    Ok(result.expect("it has succeeded"))
}

impl Session<'_> {
    /// Call before the program goes on.
    #[inline]
    pub fn renew_locks_if_dropped(&mut self) {
        if MAY_HAVE_DROPPED.load(Relaxed) {
            self.renew_dropped_locks();
        }
    }

    #[cold]
    fn renew_dropped_locks(&mut self) {
        MAY_HAVE_DROPPED.store(false, Relaxed);
        let is_in_kernel =
            |it: &File| it.state == State::Attached && !it.locks.is_lapsed && it.locks.borrowed_at.is_none();
        for fd in self.files.table.select(is_in_kernel) {
            let file = &self.files.table[fd];
            let mut locks = file.locks.locks.iter().filter(|lock| lock.owner == Owner::Process);
            if locks.any(|lock| set(fd, lock) == failure(libc::EAGAIN)) {
                self.recorder.halt(format!(
                    "its lock on {} was free while Regrow looked at that file, and another process has taken it",
                    file.name()
                ));
            }
        }
    }
}
