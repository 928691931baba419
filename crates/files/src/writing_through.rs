//! What children and scripts write is made to last by syncing its whole file system, and FUSE tells its server nothing of that.
//! So on FUSE they open files with `O_SYNC`. So they do on NFS, where that keeps an append from being widened to its page.

use libc::*;
use regrow_shm::Board;
use regrow_sys::paths::parent;
use regrow_sys::{Returned, Syscall, at, mounts};
use rustix::fs::{AtFlags, Mode, OFlags};
use std::os::fd::{AsFd, BorrowedFd};

pub(super) fn system_at(directory: BorrowedFd, path: &[u8]) -> rustix::io::Result<i64> {
    let file = rustix::fs::openat(directory, path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
    regrow_undo::identity::system_of(file.as_fd())
}

/// The kind of file system that has the file at `path`, or will.
pub(super) fn system_for(
    path: &[u8],
    look: impl Fn(&[u8]) -> rustix::io::Result<i64>,
) -> rustix::io::Result<i64> {
    look(path).or_else(|_| look(if path.contains(&b'/') { parent(path) } else { b"." }))
}

/// Comes before each call, and tells the rank which file system it has to sync.
pub fn note_system(board: &Board<BorrowedFd>, call: Syscall) {
    let status = match call.place() {
        Some(place) if crate::may_change(call) => {
            let (directory, path) = (at(place.directory), call.path(place.argument));
            let holder = if path.contains(&b'/') { parent(path) } else { b"." };
            // A link may lead from one to another.
            [holder, path].map(|path| rustix::fs::statat(directory, path, AtFlags::empty()).ok())
        }
        Some(_) => return,
        None => [call.changed_descriptor().and_then(crate::named_file), None],
    };
    status.into_iter().flatten().for_each(|status| board.note_changed_system(status.st_dev));
}

/// Where the file systems that have been noted are mounted, other than that of the device `except`.
pub(super) fn changed_mounts(board: &Board<BorrowedFd>, except: Option<u64>) -> Vec<Vec<u8>> {
    let is_changed = board.changed_systems();
    let changed = mounts::read().into_iter().filter(|it| is_changed(it.device) && Some(it.device) != except);
    changed.map(|it| it.point).collect()
}

/// Makes the call, if it opens such a file for writing.
pub fn open(board: &Board<BorrowedFd>, call: Syscall) -> Option<Returned> {
    let place = call.place()?;
    let flags = call.open_flags().filter(|flags| flags & O_ACCMODE != O_RDONLY)? | O_SYNC;
    let directory = at(place.directory);
    let path = call.path(place.argument);
    let system =
        system_for(path, |path| crate::outage::others::look_before(call, || system_at(directory, path)));
    matches!(system, Ok(FUSE_SUPER_MAGIC | NFS_SUPER_MAGIC)).then_some(())?;
    let call = call.with_directories().with(2, flags as usize);
    Some(crate::lease::change(board, call, call).unwrap_or_else(|| call.execute()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_file_system_in_which_a_child_makes_a_file_is_synced_wherever_the_rank_works() {
        let file = tempfile::tempfile().unwrap();
        let board = Board(file.as_fd());
        let open = |flags: i32| {
            let args = [c"/dev/shm/absent".as_ptr() as usize, flags as usize, 0, 0, 0, 0];
            note_system(&board, Syscall { number: SYS_open, args });
            changed_mounts(&board, None)
        };
        assert!(open(O_RDONLY).is_empty());
        let device = |path: &[u8]| rustix::fs::stat(path).ok().map(|status| status.st_dev);
        assert!(open(O_WRONLY | O_CREAT).iter().any(|mount| device(mount) == device(b"/dev/shm")));
    }
}
