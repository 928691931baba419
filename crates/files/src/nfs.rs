//! On NFS the server answers every call of the job's, so that it does not matter which machine makes it (`regrow_nfs`).

use super::location::open_path;
use super::table::{File, Found, Kind, State};
use crate::outage::is_outage;
use crate::session::Session;
use libc::*;
use regrow_nfs::{bypass_cache, drop_mapped_pages, drop_pages, flush_stores, is_regular, refresh_at};
use regrow_shm::clock;
use regrow_sys::paths::{parent, show};
use regrow_sys::process::sleep;
use regrow_sys::procfs::path_of;
use regrow_sys::{
    Edited, Look, Op, Returned, Syscall, Target, Transfer, at, borrow, failure, returned, role,
};
use rustix::fs::{AtFlags, CWD, FileType, Mode, OFlags, StatxFlags, fcntl_getfl, fcntl_setfl};
use rustix::io::{Errno, Result};
use std::os::fd::{AsFd, BorrowedFd, RawFd};
use std::time::Duration;

const LONGEST_CREATION: Duration = Duration::from_secs(3);

/// In an outage the cache would answer the call. Any other error is for the call itself to give.
pub(super) fn only_outage(result: Result<()>) -> Result<()> {
    result.or_else(|errno| if is_outage(errno) && errno != Errno::STALE { Err(errno) } else { Ok(()) })
}

fn for_descriptor(fd: RawFd, action: impl FnOnce(BorrowedFd) -> Result<()>) -> Result<()> {
    if fd < 0 { Ok(()) } else { only_outage(action(borrow(fd))) }
}

/// Whether an NFS server that answers for its path no longer has the file or directory. That will not pass, as an outage does.
pub fn is_deleted_on_server(fd: RawFd) -> bool {
    let is_stale = || refresh_at(at(fd), b"") == Err(Errno::STALE);
    // A stale file cannot be asked for its kind of file system, so that is learnt from the nearest directory.
    let is_served = |path: Vec<u8>| {
        let mut upwards =
            std::iter::successors(Some(&path[..]), |it| Some(parent(it)).filter(|up| up.len() < it.len()));
        let nearest = upwards.find(|it| !matches!(refresh_at(CWD, it), Err(Errno::NOENT | Errno::NOTDIR)));
        nearest.is_some_and(|it| refresh_at(CWD, it).is_ok() && regrow_nfs::is_at(CWD, it))
    };
    is_stale() && is_served(path_of(fd)) && is_stale()
}

/// Comes before a live call by any process of the job.
pub fn refresh_for(call: Syscall) -> Result<()> {
    for place in call.places() {
        only_outage(refresh_at(at(place.directory), call.path(place.argument)))?;
    }
    let fd = match call.op() {
        Op::Look { file: Target::Open(fd), at: Look::Status | Look::Attributes, .. }
        | Op::Edit(Target::Open(fd), Edited::Length(_) | Edited::Space { .. })
        | Op::List(fd)
        | Op::Seek { fd, whence: SEEK_END.. }
        | Op::Request { fd, request: FIONREAD } => fd,
        _ => return Ok(()),
    };
    for_descriptor(fd, |file| refresh_at(file, b""))
}

/// There once the job has mapped the file for writing on this computer. A mapped page would be written back over a
/// direct write, so the file is then written through the cache.
fn mark_of_stores(file: BorrowedFd) -> Result<String> {
    let it = rustix::fs::statx(file, c"", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::INO)?;
    let job = role::find_board().map_or(0, |board| board.job_id());
    Ok(format!("/dev/shm/regrow-mapped-{job:x}-{}-{}", it.stx_dev_minor, it.stx_ino))
}

fn is_stored_into(file: BorrowedFd) -> bool {
    mark_of_stores(file).and_then(rustix::fs::lstat).is_ok()
}

/// Comes before each call by any process of the job.
pub fn note_stores(call: Syscall) {
    if let Op::Map { fd: Some(fd @ 0..), flags } = call.op()
        && call.int(2) & PROT_WRITE != 0
        && flags & MAP_SHARED != 0
        && let file = borrow(fd)
        && is_regular(file) == Ok(true)
    {
        let _ = mark_of_stores(file)
            .and_then(|mark| rustix::fs::mknodat(CWD, mark, FileType::RegularFile, Mode::RUSR, 0));
        if let Ok(status) = rustix::fs::fstat(file) {
            super::parted::note_mapping(&path_of(fd), status.st_ino);
        }
    }
}

/// [`refresh_for`] a script or a child. No table follows its descriptors, so each is looked at whenever it is used.
pub fn prepare_for_others(call: Syscall) -> Result<()> {
    let transfer = |fd| {
        for_descriptor(fd, |file| match bypass_cache(file)? {
            false => Ok(()),
            true if is_stored_into(file) => {
                drop_pages(file).and(fcntl_setfl(file, fcntl_getfl(file)? - OFlags::DIRECT))
            }
            true if fcntl_getfl(file)?.contains(OFlags::APPEND) => drop_pages(file),
            true => flush_stores(file),
        })
    };
    match call.op() {
        Op::Read(it) | Op::Write(it) => transfer(it.fd),
        Op::Copy { from, to, .. } => transfer(from.fd).and(transfer(to.fd)),
        // The loader's mappings are of kept copies, which never change.
        Op::Map { fd: Some(fd), flags } if flags & MAP_DENYWRITE == 0 => {
            for_descriptor(fd, drop_mapped_pages)
        }
        _ => refresh_for(call),
    }
}

/// Makes a call of a script's or a child's, if `O_DIRECT` would change what that does.
pub fn answer_for_others(call: Syscall) -> Option<Returned> {
    let Op::Read(Transfer { fd, is_vector, .. }) = call.op() else {
        return set_appending(call).or_else(|| open_undelegated(call));
    };
    (fd >= 0 && call.flaw_of_buffers().is_none() && is_regular(borrow(fd)) == Ok(true)).then_some(())?;
    // The kernel may zero bytes beyond the count.
    let mut own = vec![0; call.total().min(i32::MAX as usize)];
    let whole = [own.as_mut_ptr() as usize, own.len()];
    let [start, len] = if is_vector { [&raw const whole as usize, 1] } else { whole };
    let result = call.with(1, start).with(2, len).execute();
    let mut rest = &own[..result.max(0) as usize];
    call.parts().for_each(|part| _ = std::io::Read::read(&mut rest, part));
    Some(result)
}

/// Makes an opening for reading.
fn open_undelegated(call: Syscall) -> Option<Returned> {
    let place = call.place()?;
    let flags = call.open_flags().filter(|&flags| !regrow_sys::opens_for_change(flags))?;
    let asked = OFlags::from_bits_retain(flags as u32);
    regrow_nfs::may_be_delegated(at(place.directory), call.path(place.argument), asked).then_some(())?;
    let result = call.with(place.argument + 1, (flags | O_DIRECT) as usize).execute();
    let _ = for_descriptor(result as RawFd, |file| fcntl_setfl(file, asked));
    Some(result)
}

/// Makes an `F_SETFL` that asks for `O_APPEND` and `O_DIRECT` on NFS, which the kernel would refuse. `fdopen` does so, since it
/// passes on the flags that it finds.
fn set_appending(call: Syscall) -> Option<Returned> {
    let Op::Control { fd: fd @ 0.., command: F_SETFL } = call.op() else { return None };
    let flags = OFlags::from_bits_retain(call.int(2) as u32);
    let file = flags.contains(OFlags::APPEND | OFlags::DIRECT).then(|| borrow(fd))?;
    is_regular(file).ok()?.then(|| returned(fcntl_setfl(file, flags - OFlags::DIRECT).map(|()| 0)))
}

/// Live. Adds `O_DSYNC` to an `openat` for appending on NFS. That keeps an append from being widened to its page.
/// Any other gets `O_DIRECT`, and so no delegation.
pub(super) fn with_flags_for_nfs(call: Syscall) -> Syscall {
    let (directory, path, flags) = (at(call.int(0)), call.path(1), call.int(2));
    let added = match flags & O_APPEND {
        0 if regrow_nfs::may_be_delegated(directory, path, OFlags::from_bits_retain(flags as u32)) => {
            O_DIRECT
        }
        O_APPEND if regrow_nfs::is_at(directory, path) => O_DSYNC,
        _ => 0,
    };
    call.with(2, call.args[2] | added as usize)
}

/// Makes an `openat`. Ranks create files with `O_EXCL`, and on NFS 3 such a file has the mode 0 until a second request.
pub(super) fn open_despite_creation(call: Syscall) -> Returned {
    let (directory, path) = (at(call.int(0)), call.path(1));
    let is_being_created = || {
        let file = refresh_at(directory, path).and_then(|()| open_path(directory, path));
        file.is_ok_and(|file| {
            is_regular(file.as_fd()) == Ok(true)
                && rustix::fs::fstat(file).is_ok_and(|it| it.st_mode & 0o7777 == 0 && it.st_size == 0)
        })
    };
    let result = call.execute();
    if result != failure(EACCES) {
        return result;
    }
    let end = clock() + LONGEST_CREATION;
    while is_being_created() && clock() < end {
        sleep(Duration::from_millis(5));
    }
    call.execute()
}

impl Session<'_> {
    /// Whether `ESTALE` may be the answer for a file or a directory that the rank has open, or works in.
    pub(crate) fn has_any_deleted_on_server(&self) -> bool {
        self.files.table.select(|it| it.found.at.host.is_none()).into_iter().any(is_deleted_on_server)
    }

    /// Live, before one of the rank's own calls.
    pub(super) fn refresh_for(&mut self, call: Syscall) {
        if refresh_for(call).is_err() {
            let name = call.place().map_or(&b"an open file"[..], |place| call.path(place.argument));
            self.wait_out(&format!("look at {}", show(name)), |_| refresh_for(call));
        }
        let (fd, table) = (call.int(0), &self.files.table);
        let is_look = matches!(call.number, SYS_fstat | SYS_lseek)
            || matches!(call.number, SYS_newfstatat | SYS_statx) && call.path(1).is_empty();
        if is_look
            && fd >= 0
            && table.contains(fd)
            && table[fd].found.at.host.is_none()
            && is_regular(borrow(fd)) == Err(Errno::STALE)
        {
            self.replace_stale_input(fd);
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
        let File { found, state, .. } = &self.files.table[fd];
        *state != State::Scratch
            && (found.kind == Kind::Regular || found.flags & O_DIRECT != 0)
            && found.at.host.is_none()
            && is_regular(borrow(fd)) == Ok(true)
    }

    /// Live, before a file that [`is_uncached`](Self::is_uncached) is read or written.
    ///
    /// An append has to go through the cache. Only there does the kernel keep those of one machine apart.
    pub(super) fn prepare_transfer(&mut self, fd: RawFd) -> Result<()> {
        flush_stores(borrow(fd)).unwrap_or_else(|errno| {
            if !is_deleted_on_server(fd) {
                self.halt_unstored(fd, errno)
            }
        });
        if self.files.table[fd].found.flags & O_APPEND == 0 { Ok(()) } else { drop_pages(borrow(fd)) }
    }

    /// Live: reads such a file.
    pub(super) fn read_uncached(
        &mut self,
        fd: RawFd,
        buffer: &mut [u8],
        read: impl Fn(&mut [u8]) -> Result<usize>,
    ) -> Result<usize> {
        self.prepare_transfer(fd)?;
        // The kernel may zero bytes beyond the count, and replay would not.
        let mut own = vec![0; buffer.len()];
        let len = match self.files.table[fd].found.flags & O_APPEND != 0 && !self.helpers.may_be_running() {
            true => regrow_nfs::with_flags(borrow(fd), OFlags::DIRECT, || read(&mut own))?,
            false => read(&mut own),
        }?;
        buffer[..len].copy_from_slice(&own[..len]);
        Ok(len)
    }

    /// Live: writes it.
    pub(super) fn write_uncached(
        &mut self,
        fd: RawFd,
        is_append: bool,
        write: impl FnOnce(&mut Self) -> Returned,
    ) -> Result<Returned> {
        self.prepare_transfer(fd)?;
        let file = borrow(fd);
        match self.files.table[fd].found.flags & O_APPEND == 0 && (is_append || is_stored_into(file)) {
            true => {
                let result =
                    regrow_nfs::with_flags(file, OFlags::empty(), || drop_pages(file).map(|()| write(self)))?;
                // Its receipt will say that it has arrived.
                self.prepare_transfer(fd).and(result)
            }
            false => Ok(write(self)),
        }
    }
}
