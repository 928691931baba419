//! Open files that the rank and the processes of its script share, and with them one offset: `exec >log`.
//!
//! Each process has an image of its own, from which it would get a description of its own, at a stale offset.
//! So `regrow __finish` opens each shared one once, where the rank left it, and gives that to all who had it.

use super::family;
use crate::Session;
use crate::syscall::{Syscall, borrow};
use regrow_shm::fd;
use rustix::fs::{FileType, OFlags};
use std::os::fd::RawFd;

const KCMP_FILE: usize = 0;

pub struct Shared {
    /// The file, and its `flags` and `offset`, when the script was captured.
    path: Vec<u8>,
    flags: u32,
    offset: u64,
    /// The rank's number for the description, if it has it too.
    own: Option<u64>,
    /// Places in the line of ancestors, each with a descriptor.
    holders: Vec<(usize, RawFd)>,
}

pub fn descriptors(pid: u32) -> impl Iterator<Item = RawFd> {
    let entries = rustix::fs::open(format!("/proc/{pid}/fd"), OFlags::CLOEXEC, rustix::fs::Mode::empty());
    let entries = entries.and_then(rustix::fs::Dir::new).into_iter().flatten().flatten();
    let fds = entries.filter_map(|entry| entry.file_name().to_str().ok()?.parse().ok());
    fds.filter(|fd| !fd::UNCAPTURED.contains(fd))
}

pub fn flags_and_offset((pid, fd): (u32, RawFd)) -> Option<(u32, u64)> {
    let text = String::from_utf8(family::read(pid, &format!("fdinfo/{fd}"))).ok()?;
    let field = |name| text.lines().find_map(|line| line.strip_prefix(name)).map(str::trim);
    let flags = u32::from_str_radix(field("flags:")?, 8).ok()? & !OFlags::CLOEXEC.bits();
    Some((flags, field("pos:")?.parse().ok()?))
}

/// The path, flags and offset of a regular file that has a name.
fn describe((pid, fd): (u32, RawFd)) -> Option<(Vec<u8>, u32, u64)> {
    let status = rustix::fs::stat(format!("/proc/{pid}/fd/{fd}")).ok()?;
    (FileType::from_raw_mode(status.st_mode).is_file() && status.st_nlink > 0).then_some(())?;
    let (flags, offset) = flags_and_offset((pid, fd))?;
    Some((family::link(pid, &format!("fd/{fd}")), flags, offset))
}

/// A flag that means nothing to a regular file shows through every descriptor of its description.
fn is_shared_with_rank(own: RawFd, other: (u32, RawFd)) -> bool {
    let (Ok(flags), before) = (rustix::fs::fcntl_getfl(borrow(own)), describe(other)) else { return false };
    let _ = rustix::fs::fcntl_setfl(borrow(own), flags ^ OFlags::NONBLOCK);
    let seen = describe(other);
    let _ = rustix::fs::fcntl_setfl(borrow(own), flags);
    seen != before
}

/// For two that have the same file, flags and offset. That has to do where a sandbox forbids asking.
pub fn are_distinct(one: (u32, RawFd), other: (u32, RawFd)) -> bool {
    let args = [one.0 as usize, other.0 as usize, KCMP_FILE, one.1 as usize, other.1 as usize, 0];
    Syscall { number: libc::SYS_kcmp, args }.execute_for_regrow() > 0
}

impl Session<'_> {
    /// The ancestors must be waiting.
    pub(super) fn find_shared(&mut self, ancestors: &[u32]) -> Vec<Shared> {
        let (own, mut all) = (self.outside.placeholders(), Vec::<Shared>::new());
        for (place, &pid) in ancestors.iter().enumerate() {
            for fd in descriptors(pid) {
                let Some((path, flags, offset)) = describe((pid, fd)) else { continue };
                let own = own.iter().find(|&&own| is_shared_with_rank(own, (pid, fd)));
                let own = own.map(|&own| self.watch_description(own));
                let same = all.iter_mut().find(|it| {
                    let first = (ancestors[it.holders[0].0], it.holders[0].1);
                    (&it.path, it.flags, it.offset, it.own) == (&path, flags, offset, own)
                        && !are_distinct(first, (pid, fd))
                });
                match same {
                    Some(same) => same.holders.push((place, fd)),
                    None => all.push(Shared { path, flags, offset, own, holders: vec![(place, fd)] }),
                }
            }
        }
        all.retain(|it| it.own.is_some() || it.holders.iter().any(|holder| holder.0 != it.holders[0].0));
        all
    }

    pub(super) fn argument_for(&mut self, shared: &Shared) -> Vec<u8> {
        let now = shared.own.map(|own| self.last_known(own));
        let (path, offset) = now.unwrap_or_else(|| (shared.path.clone(), shared.offset));
        argument(shared.flags, offset, &shared.holders, path)
    }
}

/// An argument of `regrow __finish`: `FLAGS OFFSET PLACE FD PLACE FD ...:PATH`.
pub fn argument(flags: u32, offset: u64, holders: &[(usize, RawFd)], path: Vec<u8>) -> Vec<u8> {
    let holders = String::from_iter(holders.iter().map(|(place, fd)| format!(" {place} {fd}")));
    [format!("{flags} {offset}{holders}:").into_bytes(), path].concat()
}
