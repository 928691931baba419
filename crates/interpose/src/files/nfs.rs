//! On NFS the server answers every call of the job's, so that it does not matter which machine makes it (`regrow_nfs`).

use super::change::at;
use super::table::{Found, Kind};
use super::{Place, second_place, show};
use crate::Session;
use crate::outage::is_outage;
use crate::route::place_of;
use crate::syscall::{Returned, Syscall, borrow, returned};
use libc::*;
use regrow_nfs::{bypass_cache, drop_mapped_pages, drop_pages, flush_stores, is_regular, refresh_at};
use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};
use rustix::io::{Errno, Result};
use std::os::fd::{BorrowedFd, RawFd};

/// In an outage the cache would answer the call. Any other error is for the call itself to give.
fn only_outage(result: Result<()>) -> Result<()> {
    result.or_else(|errno| if is_outage(errno) && errno != Errno::STALE { Err(errno) } else { Ok(()) })
}

fn for_descriptor(fd: RawFd, action: impl FnOnce(BorrowedFd) -> Result<()>) -> Result<()> {
    if fd < 0 { Ok(()) } else { only_outage(action(borrow(fd))) }
}

/// Comes before a live call by any process of the job.
pub fn refresh_for(call: Syscall) -> Result<()> {
    let first = match call.number {
        SYS_execve => Some(Place { directory: AT_FDCWD, argument: 0 }),
        _ => place_of(call),
    };
    for place in [first, second_place(call)].into_iter().flatten() {
        only_outage(refresh_at(at(place.directory), call.path(place.argument)))?;
    }
    let refresh = || for_descriptor(call.int(0), |file| refresh_at(file, b""));
    match call.number {
        SYS_fstat | SYS_ftruncate | SYS_fallocate | SYS_getdents64 | SYS_fgetxattr | SYS_flistxattr => {
            refresh()
        }
        SYS_lseek if call.int(2) >= SEEK_END => refresh(),
        SYS_ioctl if call.args[1] as u64 == FIONREAD => refresh(),
        _ => Ok(()),
    }
}

/// The same for a script or a child. No table follows its descriptors, so each is looked at whenever it is used.
pub fn prepare_for_others(call: Syscall) -> Result<()> {
    let transfer = |index| {
        for_descriptor(call.int(index), |file| match bypass_cache(file)? {
            false => Ok(()),
            true if fcntl_getfl(file)?.contains(OFlags::APPEND) => drop_pages(file),
            true => flush_stores(file),
        })
    };
    match call.number {
        SYS_read | SYS_pread64 | SYS_readv | SYS_preadv | SYS_preadv2 => transfer(0),
        SYS_write | SYS_pwrite64 | SYS_writev | SYS_pwritev | SYS_pwritev2 => transfer(0),
        SYS_sendfile => transfer(0).and(transfer(1)),
        SYS_copy_file_range | SYS_splice => transfer(0).and(transfer(2)),
        // The loader's mappings are of kept copies, which never change.
        SYS_mmap if call.int(3) & (MAP_ANONYMOUS | MAP_DENYWRITE) == 0 => {
            for_descriptor(call.int(4), drop_mapped_pages)
        }
        _ => refresh_for(call),
    }
}

/// Makes an `F_SETFL` that asks for `O_APPEND` and `O_DIRECT` on NFS, which the kernel would refuse. `fdopen` does so, since it
/// passes on the flags that it finds.
pub fn set_appending(call: Syscall) -> Option<Returned> {
    let is_meant = call.number == SYS_fcntl && call.int(1) == F_SETFL && call.int(0) >= 0;
    let flags = OFlags::from_bits_retain(call.int(2) as u32);
    let file = (is_meant && flags.contains(OFlags::APPEND | OFlags::DIRECT)).then(|| borrow(call.int(0)))?;
    is_regular(file).ok()?.then(|| returned(fcntl_setfl(file, flags - OFlags::DIRECT).map(|()| 0)))
}

impl Session<'_> {
    /// Live, before one of the rank's own calls.
    pub(super) fn refresh_for(&mut self, call: Syscall) {
        if refresh_for(call).is_err() {
            let name = place_of(call).map_or(&b"an open file"[..], |place| call.path(place.argument));
            self.wait_out(&format!("look at {}", show(name)), |_| refresh_for(call));
        }
    }

    /// `file` has just been opened. Only a large file that is protected against writing is read through the cache.
    pub(super) fn bypass_cache(&mut self, file: BorrowedFd, found: &Found) {
        if found.kind == Kind::Regular && found.at.host.is_none() {
            self.wait_out("bypass a file's cache", |_| only_outage(bypass_cache(file).map(drop)));
        }
    }

    /// `file` is about to be mapped, or may be.
    pub(super) fn drop_mapped_pages(&mut self, file: BorrowedFd, found: &Found) {
        if found.kind == Kind::Regular && found.at.host.is_none() {
            self.wait_out("drop a file's cache", |_| only_outage(drop_mapped_pages(file)));
        }
    }

    pub(super) fn is_uncached(&self, fd: RawFd) -> bool {
        let found = &self.outside.files.table[fd].found;
        (found.kind == Kind::Regular || found.flags & O_DIRECT != 0)
            && found.at.host.is_none()
            && is_regular(borrow(fd)) == Ok(true)
    }

    /// Live: reads or writes a file that [`is_uncached`](Self::is_uncached). `transfer` is told whether the description
    /// has lost its `O_APPEND` for the call.
    pub(super) fn transfer_uncached(
        &mut self,
        fd: RawFd,
        transfer: impl FnOnce(&mut Self, bool) -> Returned,
    ) -> Returned {
        let file = borrow(fd);
        flush_stores(file).unwrap_or_else(|errno| self.halt_unstored(fd, errno));
        let result = match self.outside.files.table[fd].found.flags & O_APPEND {
            0 => Ok(transfer(self, false)),
            _ if self.outside.children.may_be_running() => drop_pages(file).map(|()| transfer(self, false)),
            _ => regrow_nfs::without_appending(file, || transfer(self, true)),
        };
        result.unwrap_or_else(|errno| returned(Err(errno)))
    }
}
