//! Deleted files, pipes and event counters that several of the script's processes have open, or one and the rank.
//!
//! Each image has a copy of its own, so after a restore none would see what another does there, or has done since it
//! was captured. They are given a stand-in instead, and the job halts if the script uses that.
//! The same stand-in takes the place of a named file that cannot be found again.

use super::halt;
use super::sharing::{are_distinct, descriptors};
use libc::*;
use regrow_files::programs::cannot_be_watched;
use regrow_files::{is_deleted, open_descriptors};
use regrow_sys::process::{command_name, real_pid};
use regrow_sys::procfs::{self, flags_and_offset, path_of};
use regrow_sys::{Op, Place, Syscall, at, borrow};
use rustix::fs::{AtFlags, FileType, MemfdFlags, Mode, OFlags};
use std::os::fd::{AsRawFd, OwnedFd, RawFd};

const STAND_IN: &str = "/memfd:regrow-lost";

/// One descriptor of something that has no name.
struct Held {
    place: usize,
    by: (u32, RawFd),
    inode: (u64, u64),
    kind: FileType,
    access: OFlags,
}

impl Held {
    fn at(place: usize, (pid, fd): (u32, RawFd)) -> Option<Held> {
        let status = rustix::fs::stat(format!("/proc/{pid}/fd/{fd}")).ok()?;
        let (kind, path) = (FileType::from_raw_mode(status.st_mode), procfs::link(pid, &format!("fd/{fd}")));
        (is_deleted(&status, &path) || !path.starts_with(b"/")).then_some(())?;
        // The daemon gives each incarnation that pipe anew.
        (super::board().input() != Some([status.st_dev, status.st_ino])).then_some(())?;
        let access = OFlags::from_bits_retain(flags_and_offset((pid, fd))?.0) & OFlags::ACCMODE;
        Some(Held { place, by: (pid, fd), inode: (status.st_dev, status.st_ino), kind, access })
    }

    /// All event counters have one inode.
    fn is(&self, other: &Held) -> bool {
        self.inode == other.inode
            && (self.kind != FileType::Unknown || are_distinct(self.by, other.by) != Some(true))
    }

    /// A copy of a pipe's end will do if it only writes, or if nothing will ever come. No process can be captured
    /// whose pipe leads to another that still has the other end.
    fn can_be_copied(&self, all: &[Held]) -> bool {
        let is_empty = || {
            let path = format!("/proc/{}/fd/{}", self.by.0, self.by.1);
            let pipe = rustix::fs::open(path, OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty());
            pipe.and_then(rustix::io::ioctl_fionread) == Ok(0)
        };
        let has_writer = || all.iter().any(|it| it.is(self) && it.access != OFlags::RDONLY);
        self.kind == FileType::Fifo && (self.access == OFlags::WRONLY || !has_writer() && is_empty())
    }
}

/// Places in the line of ancestors, each with a descriptor. The ancestors must be waiting.
pub fn find_shared(ancestors: &[u32]) -> Vec<(usize, RawFd)> {
    let processes = ancestors.iter().copied().chain([real_pid() as u32]).enumerate();
    let all = Vec::from_iter(
        processes.flat_map(|(place, pid)| descriptors(pid).filter_map(move |fd| Held::at(place, (pid, fd)))),
    );
    let is_shared = |held: &Held| all.iter().any(|other| other.place != held.place && other.is(held));
    let lost = all.iter().filter(|it| it.place < ancestors.len() && is_shared(it) && !it.can_be_copied(&all));
    lost.map(|it| (it.place, it.by.1)).collect()
}

pub fn make_stand_in() -> rustix::io::Result<OwnedFd> {
    rustix::fs::memfd_create(&STAND_IN["/memfd:".len()..], MemfdFlags::empty())
}

fn is_stand_in(fd: RawFd) -> bool {
    fd >= 0
        && rustix::fs::fstat(borrow(fd)).is_ok_and(|status| status.st_nlink == 0 && status.st_size == 0)
        && path_of(fd).starts_with(STAND_IN.as_bytes())
}

fn leads_to_stand_in(call: Syscall, Place { directory, argument, .. }: Place) -> bool {
    let (from, path) = (at(directory), call.path(argument));
    let open = || rustix::fs::openat(from, path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
    match path {
        [] => is_stand_in(directory),
        _ => {
            rustix::fs::statat(from, path, AtFlags::empty()).is_ok_and(|status| status.st_nlink == 0)
                && open().is_ok_and(|file| is_stand_in(file.as_raw_fd()))
        }
    }
}

/// A stand-in may only be duplicated, passed on to a program that is watched, and closed.
fn uses_stand_in(call: Syscall) -> bool {
    match call.op() {
        op if let Some(place) = op.place() => leads_to_stand_in(call, place),
        Op::Close(_) | Op::Duplicate { .. } | Op::Control { .. } => false,
        Op::Pipe => call.number == SYS_tee && [call.int(0), call.int(1)].into_iter().any(is_stand_in),
        Op::Exec(_) => {
            open_descriptors().is_ok_and(|fds| fds.into_iter().any(is_stand_in))
                && (call.number == SYS_execveat || cannot_be_watched(call))
        }
        op => op.descriptors().any(is_stand_in),
    }
}

pub fn check(call: Syscall) {
    if uses_stand_in(call) {
        halt(&format!(
            "the script that started it cannot be brought back: `{}` was about to use a deleted file or a pipe \
             that several processes had open, or a file that has been deleted, replaced or left on a lost \
             machine. Use a file that keeps its name",
            command_name()
        ));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stand_in_may_be_closed_by_any_call_and_locked_by_none() {
        let stand_in = make_stand_in().unwrap();
        let fd = stand_in.as_raw_fd() as usize;
        let uses = |number, second| uses_stand_in(Syscall { number, args: [fd, second, 0, 0, 0, 0] });
        assert!(uses(SYS_flock, LOCK_EX as usize) && uses(SYS_fcntl, F_SETLK as usize));
        assert!(!uses(SYS_close, 0) && !uses(SYS_close_range, fd) && !uses(SYS_fcntl, F_GETFD as usize));
    }
}
