//! Calls that take a descriptor: which are recorded, and which module deals with each.

use super::ask::Asked;
use super::table::{State, is_listed};
use super::turns::{self, Ask};
use super::{copy, in_pieces, locks, refuse};
use crate::Session;
use crate::children::pipes::is_copied_to_logs;
use crate::session::Question;
use crate::threads::{self, Patience};
use libc::*;
use regrow_shm::fd;
use regrow_sys::limits::{lift_if_tight, lift_limits};
use regrow_sys::{Filled, Returned, Syscall, borrow, buffer, failure};
use rustix::io::{Errno, FdFlags};
use std::ops::RangeInclusive;
use std::os::fd::RawFd;

/// The most that is written under one look at the lease, except by an append.
const MOST_WRITTEN: usize = 8 << 20;
/// The flags of `preadv2` and `pwritev2` that are understood. Those that do not sync or append are only advice.
const KNOWN_FLAGS: i32 =
    RWF_HIPRI | RWF_DSYNC | RWF_SYNC | RWF_NOWAIT | RWF_APPEND | RWF_NOAPPEND | RWF_DONTCACHE;
/// What `F_SETFL` can change.
pub(super) const SETTABLE: i32 = O_APPEND | O_NONBLOCK | O_DIRECT | O_NOATIME;

/// Whether Regrow has this descriptor, or needs it to restore the rank or to start a program.
pub(super) fn is_reserved(fd: RawFd) -> bool {
    fd >= fd::ALL[0] && fd::UNCAPTURED.contains(&fd)
}

/// Whether this descriptor is the program's, and calls on it go straight to the kernel.
pub fn is_unrecorded(fd: RawFd) -> bool {
    !is_listed(fd) && !is_reserved(fd)
}

pub fn concerns_us(call: Syscall) -> bool {
    let listed = |index| is_listed(call.int(index));
    match call.number {
        SYS_close_range | SYS_getcwd | SYS_fchdir => true,
        SYS_close => listed(0) || is_reserved(call.int(0)),
        SYS_mmap => call.int(3) & MAP_ANONYMOUS == 0 && listed(4),
        SYS_dup2 | SYS_dup3 if is_reserved(call.int(1)) => true,
        SYS_sendfile if is_copied_to_logs(call.int(0)) => true,
        SYS_splice if is_copied_to_logs(call.int(2)) => true,
        SYS_dup2 | SYS_dup3 | SYS_sendfile => listed(0) || listed(1),
        SYS_copy_file_range | SYS_splice => listed(0) || listed(2),
        _ => listed(0),
    }
}

pub fn on_descriptor(call: Syscall) -> Option<Returned> {
    let fd = call.int(0);
    let has_offset = matches!(call.number, SYS_pread64 | SYS_preadv | SYS_pwrite64 | SYS_pwritev)
        || matches!(call.number, SYS_preadv2 | SYS_pwritev2) && call.args[3] as i64 != -1;
    let at = has_offset.then_some(call.args[3] as u64);
    let flags = if matches!(call.number, SYS_preadv2 | SYS_pwritev2) { call.int(5) } else { 0 };
    match call.number {
        _ if at.is_some_and(|at| at > i64::MAX as u64) => Some(failure(EINVAL)),
        _ if flags & !KNOWN_FLAGS != 0 => refuse("a flag of `preadv2` or `pwritev2`", Errno::OPNOTSUPP),
        _ if flags & RWF_APPEND != 0 && flags & RWF_NOAPPEND != 0 => Some(failure(EINVAL)),
        _ if let Some(errno) = call.flaw_of_buffers() => Some(failure(errno)),
        // SAFETY: the kernel would fill this buffer.
        SYS_read | SYS_pread64 => read(fd, unsafe { buffer(call.args[1], call.args[2]) }, at),
        // SAFETY: the kernel would read this buffer, and nothing else is done to it.
        SYS_write | SYS_pwrite64 => write(fd, unsafe { buffer(call.args[1], call.args[2]) }, at, 0),
        SYS_readv | SYS_preadv | SYS_preadv2 => {
            let mut whole = vec![0; call.total()];
            let result = read(fd, &mut whole, at)?;
            let mut rest = &whole[..result.max(0) as usize];
            for part in call.parts() {
                let (now, later) = rest.split_at(part.len().min(rest.len()));
                part[..now.len()].copy_from_slice(now);
                rest = later;
            }
            Some(result)
        }
        SYS_writev | SYS_pwritev | SYS_pwritev2 => write(fd, &call.bytes_written(), at, flags),
        SYS_sendfile | SYS_copy_file_range | SYS_splice => copy::copy(call),
        SYS_ioctl if matches!(call.args[1] as u64, FIOCLEX | FIONCLEX) => None,
        SYS_ioctl if call.args[1] as u64 == FIONBIO => {
            let wanted = if call.input::<c_int>(2)? == 0 { 0 } else { O_NONBLOCK };
            with_file(fd, |session| {
                let flags = session.outside.files.table[fd].found.flags & !O_NONBLOCK | wanted;
                let args = [fd as usize, F_SETFL as usize, flags as usize, 0, 0, 0];
                session.use_descriptor(Syscall { number: SYS_fcntl, args })
            })
        }
        // A file is no terminal.
        SYS_ioctl if call.args[1] as u64 != FIONREAD && call.int(1) >> 8 & 0xff == b'T'.into() => {
            Some(failure(ENOTTY))
        }
        SYS_ioctl if call.args[1] as u64 != FIONREAD => refuse("`ioctl` on a file", Errno::NOTTY),
        SYS_fcntl if matches!(call.int(1), F_SETLEASE | F_NOTIFY) => {
            refuse("`F_SETLEASE` and `F_NOTIFY`", Errno::INVAL)
        }
        SYS_flock => locks::lock(call),
        SYS_fcntl if matches!(call.int(1), F_SETLK | F_SETLKW | F_OFD_SETLK | F_OFD_SETLKW) => {
            locks::lock(call)
        }
        SYS_fcntl if matches!(call.int(1), F_GETFD | F_SETFD) => None,
        SYS_fadvise64 | SYS_readahead | SYS_sync_file_range => {
            call.execute();
            Some(0)
        }
        SYS_close if !is_listed(fd) => Some(failure(EBADF)),
        SYS_getcwd if !threads::is_recorded_thread() => None,
        SYS_getcwd => turns::enter(Ask::Descriptor(AT_FDCWD), |session| {
            session.ask(call, Asked::of(Question::about(call.number, 0), AT_FDCWD), Filled::Counted(0))
        }),
        SYS_close_range => threads::enter(Patience::Endless, |session| session.close_range(call)),
        SYS_dup2 | SYS_dup3 if is_reserved(call.int(1)) => {
            refuse("`dup2` onto one of Regrow's descriptors (959 to 1009, 1020 and 1021)", Errno::BADF)
        }
        SYS_dup | SYS_dup2 | SYS_dup3 => turns::enter(Ask::Descriptor(fd), |session| session.duplicate(call)),
        SYS_fchdir => turns::enter(Ask::Descriptor(fd), |session| {
            session.change_directory(Some(call), Asked::of(Question::about(call.number, fd as usize), fd))
        }),
        SYS_mmap => with_file(call.int(4), |session| {
            session.drop_mapped_pages(
                borrow(call.int(4)),
                &session.outside.files.table[call.int(4)].found.clone(),
            );
            let files = &mut session.outside.files;
            files.remade.reads.note_mapping(files.table[call.int(4)].found.at.id);
            session.map(call)
        }),
        SYS_lseek => {
            Some(transfer(fd, |session| session.use_descriptor(call))?.unwrap_or_else(|error| error))
        }
        _ => with_file(fd, |session| session.use_descriptor(call)),
    }
}

fn read(fd: RawFd, buffer: &mut [u8], at: Option<u64>) -> Option<Returned> {
    let mut done = 0;
    loop {
        let read = |session: &mut Session| {
            let (rest, at) = (&mut buffer[done..], at.map(|at| at + done as u64));
            let answer = session.read(fd, rest, at);
            session.outside.files.note_read(fd, at, rest.len(), answer.0);
            answer
        };
        match transfer(fd, read) {
            Some(Ok((len, true))) => done += len as usize,
            Some(Ok((len @ 0.., false))) => return Some(done as Returned + len),
            failed if done == 0 => return failed.map(|it| it.map_or_else(|error| error, |(error, _)| error)),
            _ => return Some(done as Returned),
        }
    }
}

fn write(fd: RawFd, bytes: &[u8], at: Option<u64>, flags: i32) -> Option<Returned> {
    let appends = (flags & (RWF_APPEND | RWF_NOAPPEND) != 0).then_some(flags & RWF_APPEND != 0);
    let result = in_pieces(bytes.len(), MOST_WRITTEN, |done, len| {
        let written = transfer(fd, |session| {
            // Another rank's append could land between two pieces.
            let has_flag = session.outside.files.table[fd].found.flags & O_APPEND != 0;
            let len = if appends.unwrap_or(has_flag) { bytes.len() - done } else { len };
            session.write(fd, &bytes[done..][..len], at.map(|at| at + done as u64), appends)
        });
        Some(written?.unwrap_or_else(|error| error))
    })?;
    if result > 0 && flags & (RWF_SYNC | RWF_DSYNC) != 0 {
        let synced = on_descriptor(Syscall { number: SYS_fsync, args: [fd as usize, 0, 0, 0, 0, 0] });
        return synced.filter(|&synced| synced < 0).or(Some(result));
    }
    Some(result)
}

pub(super) fn with_file(fd: RawFd, action: impl FnOnce(&mut Session) -> Returned) -> Option<Returned> {
    let result = transfer(fd, |session| {
        let _lifted = lift_limits();
        action(session)
    });
    Some(result?.unwrap_or_else(|error| error))
}

/// The same for the calls that a program makes for each block, where lifting its limits would cost as much as the call.
fn transfer<T>(fd: RawFd, action: impl FnOnce(&mut Session) -> T) -> Option<Result<T, Returned>> {
    turns::enter_under_limits(Ask::Descriptor(fd), |session| {
        let _lifted = lift_if_tight();
        // Another thread may have closed it while this one waited.
        if !is_listed(fd) {
            return Err(failure(EBADF));
        }
        if !threads::is_recorded_thread() {
            session.warn_of_thread(&session.outside.files.table[fd].name());
        }
        Ok(action(session))
    })
}

pub fn close_range_but(call: Syscall, spared: RangeInclusive<RawFd>) -> Returned {
    let (first, last) = (call.args[0] as u32, call.args[1] as u32);
    let (below, above) = (*spared.start() as u32 - 1, *spared.end() as u32 + 1);
    let ranges = [(first, last.min(below)), (first.max(above), last)].into_iter();
    let close = |(first, last): (u32, u32)| call.with(0, first as usize).with(1, last as usize).execute();
    ranges.filter(|(first, last)| first <= last).map(close).min().unwrap_or(0)
}

/// Makes `fd` a duplicate of `with`, and leaves it as likely to survive `exec` as it was.
pub fn replace_descriptor(with: RawFd, fd: RawFd) {
    let closes = rustix::io::fcntl_getfd(borrow(fd)).is_ok_and(|flags| flags.contains(FdFlags::CLOEXEC));
    let flags = if closes { O_CLOEXEC as usize } else { 0 };
    Syscall { number: SYS_dup3, args: [with as usize, fd as usize, flags, 0, 0, 0] }.execute_for_regrow();
}

impl Session<'_> {
    fn use_descriptor(&mut self, call: Syscall) -> Returned {
        let fd = call.int(0);
        // A replay that would have made another change must not pass for the same.
        let change = match call.number {
            SYS_ftruncate => call.args[1].to_le_bytes().to_vec(),
            SYS_fallocate => {
                [call.int(1) as usize, call.args[2], call.args[3]].map(usize::to_le_bytes).concat()
            }
            SYS_fchmod => call.int(1).to_le_bytes().to_vec(),
            SYS_fchown => [call.int(1), call.int(2)].map(i32::to_le_bytes).concat(),
            SYS_fsetxattr => super::paths::attribute(call),
            SYS_fremovexattr => call.path(1).to_vec(),
            _ => Vec::new(),
        };
        let asked = Asked::of(Question::new(call.number | i64::from(fd) << 10, &change), fd);
        match (call.number, call.int(1)) {
            (SYS_close, _) => {
                self.close(fd);
                call.execute().max(0)
            }
            (SYS_fcntl, F_DUPFD | F_DUPFD_CLOEXEC) => self.duplicate(call),
            (SYS_fstat, _) => self.ask(call, asked, Filled::Whole(1, size_of::<stat>())),
            (SYS_fcntl, F_GETFL) => self.outside.files.table[fd].found.flags.into(),
            (SYS_fcntl, F_SETFL) => {
                self.settle();
                let result =
                    self.ask(call.with(2, call.args[2] & !O_DIRECT as usize), asked, Filled::Whole(0, 0));
                if result == 0 {
                    let flags = &mut self.outside.files.table[fd].found.flags;
                    *flags = *flags & !SETTABLE | call.int(2) & SETTABLE;
                    // Replay really writes a scratch file.
                    self.set_flags(borrow(fd), call.int(2));
                }
                result
            }
            (SYS_fcntl, F_GETLK | F_OFD_GETLK) => self.test_lock(call, asked),
            (SYS_lseek, _) if self.is_scratch(Some(fd)) && !self.is_private_scratch(fd) => {
                self.ask(call, asked, Filled::Whole(0, 0))
            }
            _ if self.outside.files.table[fd].state == State::Scratch => {
                let result = call.execute();
                self.halt_if_outage(fd, result);
                result
            }
            (SYS_ioctl, _) => self.ask(call, asked, Filled::Whole(2, size_of::<c_int>())),
            (SYS_fstatfs, _) => self.ask(call, asked, Filled::Whole(1, size_of::<statfs>())),
            (SYS_flistxattr, _) => self.ask(call, asked, Filled::Counted(1)),
            (SYS_fgetxattr, _) => self.ask(call, asked, Filled::Counted(2)),
            (SYS_getdents64, _) => self.list_directory(call, asked),
            (SYS_lseek, _) => self.seek(call, asked),
            (SYS_fsync | SYS_fdatasync, _) => {
                self.settle();
                self.ask(call, asked, Filled::Whole(0, 0))
            }
            (SYS_fcntl, _) => self.ask(call, asked, Filled::Whole(0, 0)),
            (SYS_ftruncate | SYS_fallocate, _)
                if self.outside.files.table[fd].is_copy && self.outside.files.table[fd].is_writable() =>
            {
                self.halt_for_copy(fd)
            }
            _ => self.edit(call, asked),
        }
    }

    /// Placeholders are duplicated like anything else, so this needs no receipt.
    pub(super) fn duplicate(&mut self, call: Syscall) -> Returned {
        let original = call.int(0);
        let is_valid = original >= 0 && rustix::io::fcntl_getfd(borrow(original)).is_ok();
        if matches!(call.number, SYS_dup2 | SYS_dup3) && is_valid && call.int(1) != original {
            self.close(call.int(1));
        }
        let copy = call.execute();
        if copy >= 0 && copy != original.into() && is_listed(original) {
            self.outside.files.table.duplicate(original, copy as RawFd);
        }
        copy
    }

    /// Forgets `fd`, which the caller is about to close.
    fn close(&mut self, fd: RawFd) {
        if !is_listed(fd) {
            return;
        }
        if self.outside.files.table[fd].written.is_some() {
            self.settle();
        }
        self.outside.undo_recorder.iter_mut().for_each(|recorder| recorder.before_closing(fd..=fd));
        self.release_locks(fd);
        self.unlist(fd);
    }

    /// Spares the descriptors that link the rank to its daemon.
    fn close_range(&mut self, call: Syscall) -> Returned {
        let (first, last) = (call.args[0] as u32, call.args[1] as u32);
        if call.args[2] as u32 & CLOSE_RANGE_CLOEXEC == 0 {
            let listed: Vec<RawFd> = self.outside.files.table.descriptors().collect();
            listed
                .into_iter()
                .filter(|&fd| (first..=last).contains(&(fd as u32)))
                .for_each(|fd| self.close(fd));
        }
        let result = close_range_but(call, fd::ALL[0]..=fd::ALL[fd::ALL.len() - 1]);
        let closed = fd::RESERVED.into_iter().filter(|&fd| (first..=last).contains(&(fd as u32)));
        closed.for_each(crate::undoing::others::reserve_number);
        self.outside.files.claims.note_closed();
        result
    }

    pub(super) fn warn_of_thread(&mut self, path: &str) {
        self.warn_once("thread", || {
            format!(
                "uses the file {path} from a second thread. That can be replayed unless threads race for one file, \
                 lock or list of tasks. Then the job may halt if this rank fails"
            )
        });
    }
}
