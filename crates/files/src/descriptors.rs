//! Calls that take a descriptor: which are recorded, and which module deals with each.

use super::ask::Asked;
use super::table::{State, is_listed};
use super::turns::{self, Ask};
use super::{copy, in_pieces, locks, refuse};
use crate::pipes::is_copied_to_logs;
use crate::session::{Layer, Question, Session};
use libc::*;
use regrow_shm::fd;
use regrow_sys::limits::{lift_if_tight, lift_limits};
use regrow_sys::loan::reserve_number;
use regrow_sys::{Edited, Filled, Look, Op, Returned, Syscall, Target, Transfer, borrow, buffer, failure};
use regrow_threads as threads;
use regrow_threads::Patience;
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
    match call.op() {
        Op::CloseRange | Op::WorkingDirectory | Op::Enter(_) => true,
        Op::Close(fd) => !is_unrecorded(fd),
        Op::Duplicate { onto: Some(onto), .. } if !is_unrecorded(onto) => true,
        Op::Copy { to, .. } if call.number != SYS_copy_file_range && is_copied_to_logs(to.fd) => true,
        op => op.descriptors().any(is_listed),
    }
}

pub fn on_descriptor(call: Syscall) -> Option<Returned> {
    match call.op() {
        Op::Read(transfer) | Op::Write(transfer) if let Some(refusal) = refusal(call, transfer) => {
            Some(refusal)
        }
        Op::Read(Transfer { fd, at, is_vector: false, .. }) => {
            // SAFETY: the kernel would fill this buffer.
            read(fd, unsafe { buffer(call.args[1], call.args[2]) }, at)
        }
        Op::Read(Transfer { fd, at, .. }) => {
            let mut whole = vec![0; call.total()];
            let result = read(fd, &mut whole, at)?;
            let mut rest = &whole[..result.max(0) as usize];
            call.parts().for_each(|part| _ = std::io::Read::read(&mut rest, part));
            Some(result)
        }
        Op::Write(Transfer { fd, at, is_vector: false, .. }) => {
            // SAFETY: the kernel would read this buffer, and nothing else is done to it.
            write(fd, unsafe { buffer(call.args[1], call.args[2]) }, at, 0)
        }
        Op::Write(Transfer { fd, at, flags, .. }) => write(fd, &call.bytes_written(), at, flags),
        Op::Copy { from, to, len } => copy::copy(call, from, to, len),
        Op::Request { request: FIOCLEX | FIONCLEX, .. } | Op::Control { command: F_GETFD | F_SETFD, .. } => {
            None
        }
        Op::Request { fd, request: FIONBIO } => {
            let wanted = if call.input::<c_int>(2)? == 0 { 0 } else { O_NONBLOCK };
            with_file(fd, |session| {
                let flags = session.files.table[fd].found.flags & !O_NONBLOCK | wanted;
                let args = [fd as usize, F_SETFL as usize, flags as usize, 0, 0, 0];
                session.use_descriptor(Syscall { number: SYS_fcntl, args })
            })
        }
        Op::Request { fd, request: FIONREAD } => with_file(fd, |session| session.use_descriptor(call)),
        // A file is no terminal.
        Op::Request { request, .. } if request >> 8 & 0xff == b'T'.into() => Some(failure(ENOTTY)),
        Op::Request { .. } if let Some(call) = super::striping::as_attribute(call) => on_descriptor(call),
        Op::Request { .. } => refuse("`ioctl` on a file", Errno::NOTTY),
        Op::Control { command: F_SETLEASE | F_NOTIFY, .. } => {
            refuse("`F_SETLEASE` and `F_NOTIFY`", Errno::INVAL)
        }
        Op::Lock { is_query: false, .. } => locks::lock(call),
        Op::Advise(_) => {
            call.execute();
            Some(0)
        }
        Op::Close(fd) if !is_listed(fd) => Some(failure(EBADF)),
        Op::WorkingDirectory if !threads::is_recorded_thread() => None,
        Op::WorkingDirectory => turns::enter(Ask::Descriptor(AT_FDCWD), |session| {
            session.ask(call, Asked::of(Question::about(call.number, 0), AT_FDCWD), Filled::Counted(0))
        }),
        Op::CloseRange => Session::enter(Patience::Endless, |session| session.close_range(call)),
        Op::Duplicate { onto: Some(onto), .. } if is_reserved(onto) => {
            refuse("`dup2` onto one of Regrow's descriptors (959 to 1009, 1020 and 1021)", Errno::BADF)
        }
        Op::Duplicate { fd, .. } if call.number != SYS_fcntl => {
            turns::enter(Ask::Descriptor(fd), |session| session.duplicate(call))
        }
        Op::Enter(Target::Open(fd)) => turns::enter(Ask::Descriptor(fd), |session| {
            session.change_directory(Some(call), Asked::of(Question::about(call.number, fd as usize), fd))
        }),
        Op::Map { fd: Some(fd), .. } => with_file(fd, |session| {
            session.drop_mapped_pages(borrow(fd), &session.files.table[fd].found.clone());
            let files = &mut session.files;
            files.remade.reads.note_mapping(files.table[fd].found.at.id);
            session.map(call)
        }),
        Op::Seek { fd, .. } => {
            Some(transfer(fd, |session| session.use_descriptor(call))?.unwrap_or_else(|error| error))
        }
        _ => with_file(call.int(0), |session| session.use_descriptor(call)),
    }
}

/// The error for a read or a write that is not to be made.
fn refusal(call: Syscall, Transfer { at, flags, .. }: Transfer) -> Option<Returned> {
    match () {
        _ if at.is_some_and(|at| at > i64::MAX as u64) => Some(failure(EINVAL)),
        _ if flags & !KNOWN_FLAGS != 0 => refuse("a flag of `preadv2` or `pwritev2`", Errno::OPNOTSUPP),
        _ if flags & RWF_APPEND != 0 && flags & RWF_NOAPPEND != 0 => Some(failure(EINVAL)),
        _ => call.flaw_of_buffers().map(failure),
    }
}

fn read(fd: RawFd, buffer: &mut [u8], at: Option<u64>) -> Option<Returned> {
    let mut done = 0;
    loop {
        let read = |session: &mut Session| {
            let (rest, at) = (&mut buffer[done..], at.map(|at| at + done as u64));
            let answer = session.read(fd, rest, at);
            session.files.note_read(fd, at, rest.len(), answer.0);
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
            let has_flag = session.files.table[fd].found.flags & O_APPEND != 0;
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
            session.warn_of_thread(&session.files.table[fd].name());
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
        let asked = Asked::of(Question::new(call.number | i64::from(fd) << 10, &call.operands()), fd);
        match call.op() {
            Op::Close(_) => {
                self.close(fd);
                call.execute().max(0)
            }
            Op::Duplicate { .. } => self.duplicate(call),
            Op::Look { at: Look::Status, filled, .. } => self.ask(call, asked, filled),
            Op::Control { command: F_GETFL, .. } => self.files.table[fd].found.flags.into(),
            Op::Control { command: F_SETFL, .. } => {
                self.settle();
                let result =
                    self.ask(call.with(2, call.args[2] & !O_DIRECT as usize), asked, Filled::Whole(0, 0));
                if result == 0 {
                    let flags = &mut self.files.table[fd].found.flags;
                    *flags = *flags & !SETTABLE | call.int(2) & SETTABLE;
                    // Replay really writes a scratch file.
                    self.set_flags(borrow(fd), call.int(2));
                }
                result
            }
            Op::Lock { .. } => self.test_lock(call, asked),
            Op::Seek { .. } if self.is_scratch(Some(fd)) && !self.is_private_scratch(fd) => {
                self.ask(call, asked, Filled::Whole(0, 0))
            }
            _ if self.files.table[fd].state == State::Scratch => {
                let result = call.execute();
                self.halt_if_outage(fd, result);
                result
            }
            Op::Request { .. } => self.ask(call, asked, Filled::Whole(2, size_of::<c_int>())),
            Op::Look { filled, .. } => self.ask(call, asked, filled),
            Op::List(_) => self.list_directory(call, asked),
            Op::Seek { .. } => self.seek(call, asked),
            Op::Sync(_) => {
                self.settle();
                self.ask(call, asked, Filled::Whole(0, 0))
            }
            Op::Control { .. } => self.ask(call, asked, Filled::Whole(0, 0)),
            Op::Edit(_, Edited::Length(_) | Edited::Space { .. })
                if self.files.table[fd].is_copy && self.files.table[fd].is_writable() =>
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
        if let Op::Duplicate { onto: Some(onto), .. } = call.op()
            && is_valid
            && onto != original
        {
            self.close(onto);
        }
        let copy = call.execute();
        if copy >= 0 && copy != original.into() && is_listed(original) {
            self.files.table.duplicate(original, copy as RawFd);
        }
        copy
    }

    /// Forgets `fd`, which the caller is about to close.
    fn close(&mut self, fd: RawFd) {
        if !is_listed(fd) {
            return;
        }
        if self.files.table[fd].written.is_some() {
            self.settle();
        }
        self.files.undo_recorder.iter_mut().for_each(|recorder| recorder.before_closing(fd..=fd));
        self.release_locks(fd);
        self.unlist(fd);
    }

    /// Spares the descriptors that link the rank to its daemon.
    fn close_range(&mut self, call: Syscall) -> Returned {
        let (first, last) = (call.args[0] as u32, call.args[1] as u32);
        if call.args[2] as u32 & CLOSE_RANGE_CLOEXEC == 0 {
            let listed: Vec<RawFd> = self.files.table.descriptors().collect();
            listed
                .into_iter()
                .filter(|&fd| (first..=last).contains(&(fd as u32)))
                .for_each(|fd| self.close(fd));
        }
        let result = close_range_but(call, fd::ALL[0]..=fd::ALL[fd::ALL.len() - 1]);
        let closed = fd::RESERVED.into_iter().filter(|&fd| (first..=last).contains(&(fd as u32)));
        closed.for_each(reserve_number);
        self.files.claims.note_closed();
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
