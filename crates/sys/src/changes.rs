//! **The one rule for whether a system call changes a file, and which.** The lease, fences, claims, the records for a resume
//! and the waits for a file server all ask here. So a call cannot be a change to one of them and none to another.

use crate::op::opens_for_change;
use crate::{Edited, Made, Op, Syscall, Target, borrow, buffer};
use libc::*;
use rustix::fs::OFlags;
use std::ops::Range;
use std::os::fd::RawFd;

/// For an append, and for a change to a file's length or attributes alone.
pub const NO_BYTES: Range<u64> = 0..0;

fn flags(fd: RawFd) -> OFlags {
    (fd >= 0).then(|| rustix::fs::fcntl_getfl(borrow(fd)).ok()).flatten().unwrap_or(OFlags::empty())
}

pub fn is_writable(fd: RawFd) -> bool {
    flags(fd).intersects(OFlags::ACCMODE)
}

/// These ask about a terminal, a pipe or a file's holes, or concern only the descriptor.
pub fn is_harmless(request: Ioctl) -> bool {
    const FS_IOC_FIEMAP: Ioctl = 0xc020_660b;
    [FS_IOC_FIEMAP, TCGETS, TCGETS2, TIOCGWINSZ, TIOCGPGRP, FIONREAD, FIONBIO, FIOCLEX, FIONCLEX]
        .contains(&request)
}

/// `how` is the flags of `pwritev2`, which overrule those of the descriptor.
fn written(fd: RawFd, at: Option<u64>, len: usize, how: i32) -> Range<u64> {
    if how & RWF_APPEND != 0 || how & RWF_NOAPPEND == 0 && flags(fd).contains(OFlags::APPEND) {
        return NO_BYTES;
    }
    let start = at.unwrap_or_else(|| rustix::fs::tell(borrow(fd)).unwrap_or(0));
    start..start.saturating_add(len as u64)
}

impl Edited {
    /// Whether it leaves the file's bytes and length alone.
    pub fn is_attribute(self) -> bool {
        !matches!(self, Edited::Length(_) | Edited::Space { .. })
    }
}

impl Syscall {
    /// Whether it may change the file or the name that its path gives.
    pub fn changes_by_path(&self) -> bool {
        match self.op() {
            Op::Open { flags, .. } => opens_for_change(flags),
            Op::Make(..) | Op::Link { .. } | Op::Remove { .. } | Op::Move { .. } => true,
            op => matches!(op, Op::Edit(Target::Name(_), _)),
        }
    }

    /// All that a change other than a write says, but for the files that it names. A replay or a second run that would have
    /// made another change must not pass for the same.
    pub fn operands(&self) -> Vec<u8> {
        let numbers = |all: &[u64]| Vec::from_iter(all.iter().flat_map(|it| it.to_le_bytes()));
        let mut all = match self.op() {
            Op::Open { flags, mode, .. } => {
                numbers(&[flags as u64, if flags & O_CREAT == 0 { 0 } else { mode.into() }])
            }
            Op::Make(_, Made::SymbolicLink) => self.path(0).to_vec(),
            Op::Make(_, Made::Directory { mode } | Made::Node { mode }) | Op::Edit(_, Edited::Mode(mode)) => {
                numbers(&[mode.into()])
            }
            Op::Link { .. } => Vec::new(),
            Op::Remove { flags, .. } => numbers(&[flags as u64]),
            Op::Move { flags, .. } => numbers(&[flags.into()]),
            Op::Edit(_, Edited::Length(len)) => numbers(&[len]),
            Op::Edit(_, Edited::Space { mode, start, len }) => numbers(&[mode as u64, start, len]),
            Op::Edit(_, Edited::Owner { user, group }) => numbers(&[user.into(), group.into()]),
            Op::Edit(_, Edited::Attribute { is_set: false }) => self.path(1).to_vec(),
            Op::Edit(_, Edited::Attribute { is_set: true }) => {
                /// The kernel refuses a longer value without reading it.
                const LONGEST: usize = 64 << 10;
                let len = if self.args[3] <= LONGEST { self.args[3] } else { 0 };
                // SAFETY: the kernel would read this buffer.
                [self.path(1), &[0, self.int(4) as u8], unsafe { buffer(self.args[2], len) }].concat()
            }
            Op::Edit(Target::Name(place), Edited::Times) if self.number == SYS_utime => {
                self.input::<[u64; 2]>(place.argument + 1).map(|times| numbers(&times)).unwrap_or_default()
            }
            Op::Edit(Target::Name(place), Edited::Times) => {
                let times = self.input::<[[i64; 2]; 2]>(place.argument + 1).into_iter().flatten();
                // The kernel ignores the seconds of these, so a program need not set them.
                let meant = |[seconds, part]: [i64; 2]| {
                    [if matches!(part, UTIME_NOW | UTIME_OMIT) { 0 } else { seconds }, part]
                };
                times.flat_map(meant).flat_map(i64::to_le_bytes).collect()
            }
            _ => return Vec::new(),
        };
        all.extend(self.places().map(|place| u8::from(place.follows)));
        all
    }

    /// The descriptor whose file it may change. That may be a pipe or a device too.
    pub fn changed_descriptor(&self) -> Option<RawFd> {
        let fd = match self.op() {
            Op::Edit(Target::Open(fd), _) => fd,
            Op::Write(transfer) => transfer.fd,
            Op::Copy { to, .. } => to.fd,
            // Each file system has requests of its own, and those that change bytes need a descriptor that can write.
            Op::Request { fd, request } if !is_harmless(request) && is_writable(fd) => fd,
            // The mapping may be made writable later, and what is stored there passes no system call.
            Op::Map { fd: Some(fd), flags } if flags & MAP_SHARED != 0 && is_writable(fd) => fd,
            _ => return None,
        };
        (fd >= 0).then_some(fd)
    }

    /// The same, and which of its bytes.
    pub fn changed_bytes(&self) -> Option<(RawFd, Range<u64>)> {
        let fd = self.changed_descriptor()?;
        let range = match self.op() {
            Op::Write(transfer) => written(fd, transfer.at, self.total(), transfer.flags),
            Op::Copy { to, len, .. } => written(fd, to.at(*self), self.args[len], 0),
            Op::Edit(_, Edited::Length(len)) => len..u64::MAX,
            Op::Edit(_, Edited::Space { mode, start, len }) if mode & !FALLOC_FL_KEEP_SIZE != 0 => {
                let is_in_place = mode & (FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE) != 0;
                start..if is_in_place { start.saturating_add(len) } else { u64::MAX }
            }
            Op::Edit(..) => NO_BYTES,
            Op::Map { .. } => self.args[5] as u64..self.args[5].saturating_add(self.args[1]) as u64,
            _ => 0..u64::MAX,
        };
        Some((fd, range))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_is_told_from_another_by_each_of_its_flags() {
        let name = c"name".as_ptr() as usize;
        let calls = [
            (SYS_unlinkat, 2, AT_REMOVEDIR),
            (SYS_linkat, 4, AT_SYMLINK_FOLLOW),
            (SYS_renameat2, 4, RENAME_NOREPLACE as i32),
            (SYS_fchownat, 4, AT_SYMLINK_NOFOLLOW),
            (SYS_fchmodat2, 3, AT_SYMLINK_NOFOLLOW),
            (SYS_utimensat, 3, AT_SYMLINK_NOFOLLOW),
            (SYS_fsetxattr, 4, XATTR_CREATE),
        ];
        for (number, argument, flag) in calls {
            let call = Syscall { number, args: [0, name, 0, 0, 0, 0] };
            assert_ne!(call.with(argument, flag as usize).operands(), call.operands(), "{number}");
            // The kernel ignores the upper half of an `int`, so that may hold anything.
            assert_eq!(call.with(argument, 1 << 32).operands(), call.operands(), "{number}");
        }
    }
}
