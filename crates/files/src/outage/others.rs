//! A script or a child is never given a file server's error, since it would go on as if that were an answer.
//!
//! A call that does the same however often it is made is tried again. Any other waits for the server before it is made.
//! If it fails all the same, it may have taken effect or dropped earlier writes, and the job halts.

use super::{is_outage, is_outage_general, outage_of, wait_out_general, waited_in_vain};
use crate::{descriptor_named, nfs};
use libc::*;
use regrow_sys::paths::{show, start_of_last};
use regrow_sys::process::is_command;
use regrow_sys::procfs::path_of;
use regrow_sys::{Edited, End, Op, Returned, Role, Syscall, Target, Transfer, at, borrow, failure, halt_by};
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags};
use rustix::io::{Errno, Result};
use std::os::fd::RawFd;

/// What follows if a call fails in an outage.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Remedy {
    /// It changes nothing, and is tried again.
    LookAgain,
    ChangeAgain,
    Halt,
    /// It has closed a file that had nothing to store.
    Ignore,
}

/// A call by a script or a child that may reach a file server.
pub struct FileCall {
    call: Syscall,
    target: Target,
    remedy: Remedy,
    role: Role,
    /// Only of a file that the call closes.
    closed_path: Option<Vec<u8>>,
}

/// This does not ask the server, where the kernel can help it.
fn kind_of(fd: RawFd) -> Option<mode_t> {
    let (file, flags) = ((fd >= 0).then(|| borrow(fd))?, AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC);
    let mode = rustix::fs::statx(file, c"", flags, StatxFlags::TYPE).map(|it| it.stx_mode.into());
    match mode.or_else(|_| rustix::fs::fstat(file).map(|it| it.st_mode)) {
        Ok(mode) => Some(mode & S_IFMT),
        Err(errno) => is_outage(errno).then_some(S_IFREG),
    }
}

/// Pipes, sockets and terminals have the same errors for reasons of their own.
fn is_file(fd: RawFd) -> bool {
    matches!(kind_of(fd), Some(S_IFREG | S_IFDIR))
}

fn classify_name(call: Syscall) -> Remedy {
    match call.op() {
        _ if !call.changes_by_path() => Remedy::LookAgain,
        Op::Open { flags, .. } if flags & (O_CREAT | O_EXCL) == O_CREAT | O_EXCL => Remedy::Halt,
        Op::Edit(_, Edited::Attribute { .. }) => Remedy::Halt,
        Op::Open { .. } | Op::Edit(..) => Remedy::ChangeAgain,
        _ => Remedy::Halt,
    }
}

fn classify_open(call: Syscall) -> Option<(RawFd, Remedy)> {
    let flags = |fd: RawFd| rustix::fs::fcntl_getfl(borrow(fd.max(0))).unwrap_or(OFlags::empty());
    let is_synced = |fd| flags(fd).bits() as i32 & O_DSYNC != 0;
    let is_repeatable = |fd| is_synced(fd) && !flags(fd).contains(OFlags::APPEND);
    let (fd, remedy) = match call.op() {
        Op::Read(Transfer { fd, .. })
        | Op::Look { file: Target::Open(fd), .. }
        | Op::Enter(Target::Open(fd))
        | Op::List(fd)
        | Op::Seek { fd, .. }
        | Op::Map { fd: Some(fd), .. }
        | Op::Control { fd, command: F_SETFL }
        | Op::Lock { fd, .. } => (fd, Remedy::LookAgain),
        Op::Copy { from, to, .. } if kind_of(to.fd) == Some(S_IFIFO) => (from.fd, Remedy::LookAgain),
        Op::Write(Transfer { fd, flags: 0, .. }) | Op::Copy { to: End { fd, .. }, .. }
            if is_repeatable(fd) =>
        {
            (fd, Remedy::ChangeAgain)
        }
        Op::Edit(Target::Open(fd), Edited::Mode(_) | Edited::Owner { .. }) => (fd, Remedy::ChangeAgain),
        Op::Edit(Target::Open(fd), Edited::Length(_)) if is_synced(fd) => (fd, Remedy::ChangeAgain),
        Op::Sync(fd) if is_synced(fd) || kind_of(fd) == Some(S_IFDIR) => (fd, Remedy::ChangeAgain),
        Op::Request { fd, request: FICLONE | FICLONERANGE } => (fd, Remedy::ChangeAgain),
        Op::Close(fd) if is_synced(fd) || !flags(fd).intersects(OFlags::ACCMODE) => (fd, Remedy::Ignore),
        Op::Close(fd) | Op::Sync(fd) => (fd, Remedy::Halt),
        _ => (call.changed_descriptor()?, Remedy::Halt),
    };
    is_file(fd).then_some((fd, remedy))
}

/// Whether a program ends before the name of its dynamic loader does. The kernel then gives `EIO`, on any disk.
fn is_cut_short(program: &[u8]) -> bool {
    let flags = OFlags::CLOEXEC | OFlags::NONBLOCK;
    let Ok(file) = rustix::fs::open(program, flags, Mode::empty()) else { return false };
    let number = |at: u64, len: usize| {
        let mut bytes = [0; 8];
        (rustix::io::pread(&file, &mut bytes[..len], at) == Ok(len)).then(|| u64::from_le_bytes(bytes))
    };
    // These are places in the header of a 64-bit ELF file, and in those of its segments.
    let last_of_name = || {
        (number(0, 5)?.to_le_bytes().starts_with(b"\x7fELF\x02")).then_some(())?;
        let table = number(32, 8)?;
        let mut segments = (0..number(56, 2)?).map_while(|index| table.checked_add(56 * index));
        let segment = segments.find(|&at| number(at, 4) == Some(PT_INTERP.into()))?;
        number(segment + 8, 8)?.checked_add(number(segment + 32, 8)?)?.checked_sub(1)
    };
    last_of_name().is_some_and(|at| rustix::io::pread(&file, &mut [0u8][..], at) == Ok(0))
}

/// The other name of a `rename` or a `link`, or the source of a copy. It may be on another file system.
fn second_target(call: Syscall) -> Option<Target> {
    match call.op() {
        Op::Copy { from, .. } => is_file(from.fd).then_some(Target::Open(from.fd)),
        _ => call.second_place().map(Target::Name),
    }
}

/// The answer to a look that one of the checks of `call` takes at its file. An error would pass for "no such file".
pub fn look_before<T>(call: Syscall, look: impl Fn() -> Result<T>) -> Result<T> {
    let outage = |seen: &Result<T>| seen.as_ref().err().copied().filter(|&errno| is_outage(errno));
    let mut seen = look();
    if outage(&seen).is_some()
        && let Some(call) = FileCall::of(call).filter(|it| it.is_served() && !it.is_own())
    {
        call.wait_out(|| {
            seen = look();
            outage(&seen).map_or(Ok(()), Err)
        });
    }
    seen
}

impl FileCall {
    fn of(call: Syscall) -> Option<FileCall> {
        let role = Role::of_helper()?;
        let (target, remedy) = match (call.op(), call.place()) {
            (Op::Exec(place), _) => (Target::Name(place), Remedy::LookAgain),
            (_, Some(place)) => (Target::Name(place), classify_name(call)),
            _ => classify_open(call).map(|(fd, remedy)| (Target::Open(fd), remedy))?,
        };
        let closed_path = (call.number == SYS_close && remedy == Remedy::Halt).then(|| path_of(call.int(0)));
        Some(FileCall { call, target, remedy, role, closed_path })
    }

    /// Comes before the checks of any call.
    pub fn begin(call: Syscall) -> Option<FileCall> {
        crate::end_helpers_change(call);
        let this = FileCall::of(call)?;
        if nfs::prepare_for_others(call).is_err() && this.is_served() {
            this.wait_out(|| nfs::prepare_for_others(call));
        }
        if matches!(this.remedy, Remedy::ChangeAgain | Remedy::Halt) {
            let second = second_target(call).map(|target| FileCall { target, closed_path: None, ..this });
            for it in std::iter::once(&this).chain(&second) {
                if it.probe().is_err() && it.is_served() {
                    it.wait_out(|| it.probe());
                }
            }
        }
        Some(this)
    }

    /// The call has been made if there is a `result`. To try it again, it is first shown to `answer`.
    pub fn finish(self, result: Option<Returned>, answer: fn(Role, Syscall) -> Option<Returned>) -> Returned {
        let call = self.call;
        let mut result = result.or_else(|| nfs::answer_for_others(call)).unwrap_or_else(|| call.execute());
        let is_copy = matches!(call.number, SYS_sendfile | SYS_splice);
        let is_exec = matches!(call.op(), Op::Exec(_));
        let outage = |result| {
            outage_of(result).filter(|&errno| match errno {
                // That is the pipe's error.
                Errno::PIPE => !is_copy,
                Errno::IO if is_exec => !is_cut_short(&crate::programs::program_of(call)),
                _ => true,
            })
        };
        let Some(errno) = outage(result).filter(|_| self.is_served()) else {
            return self.doubt_if_unread(result);
        };
        match self.remedy {
            Remedy::Ignore => result = 0,
            Remedy::Halt => halt_by(&self.role.board(), &self.why_in_doubt(errno)),
            // The checks that come before the call could not see the file either.
            Remedy::LookAgain | Remedy::ChangeAgain => self.wait_out(|| {
                result = answer(self.role, call).unwrap_or_else(|| call.execute());
                outage(result).map_or(Ok(()), Err)
            }),
        }
        result
    }

    /// No wait brings back a file that the server has deleted, and a shell takes that error for the file's end.
    fn doubt_if_unread(&self, result: Returned) -> Returned {
        let is_read = matches!(self.call.op(), Op::Read(_));
        if is_read && result == failure(ESTALE) && !self.is_own() && !self.role.board().is_dismissed() {
            regrow_sys::doubt::note(&format!(
                "has a script or a command that could not read {}, which another machine has deleted or replaced",
                show(&self.path())
            ));
        }
        result
    }

    fn path(&self) -> Vec<u8> {
        match self.target {
            Target::Open(fd) => self.closed_path.clone().unwrap_or_else(|| path_of(fd)),
            Target::Name(place) => match (self.call.path(place.argument), descriptor_named(self.call, place))
            {
                (_, Some(fd)) => path_of(fd),
                (b"", _) => path_of(place.directory),
                (path, _) => path.to_vec(),
            },
        }
    }

    /// Regrow's own work in its directories comes through the C library too, and waits by itself.
    fn is_own(&self) -> bool {
        let (path, board) = (self.path(), self.role.board());
        [board.undo(), board.claims()].iter().any(|it| !it.is_empty() && path.starts_with(it))
    }

    /// Whether an error may be that of a file server, and is the job's concern.
    fn is_served(&self) -> bool {
        let (path, board) = (self.path(), self.role.board());
        crate::is_a_file(&path)
            && !path.starts_with(b"/sys/")
            && (self.remedy == Remedy::LookAgain || !self.is_own())
            && !board.is_dismissed()
            // `df` looks at every mount, and says which of them have failed.
            && !is_command(&["df"])
            && ![Some(self.target), second_target(self.call)].into_iter().flatten().any(|it| self.is_deleted(it))
    }

    fn is_deleted(&self, target: Target) -> bool {
        match target {
            Target::Open(fd) => nfs::is_deleted_on_server(fd),
            Target::Name(place) if let Some(fd) = descriptor_named(self.call, place) => {
                nfs::is_deleted_on_server(fd)
            }
            Target::Name(place) => {
                !self.call.path(place.argument).starts_with(b"/")
                    && nfs::is_deleted_on_server(place.directory)
            }
        }
    }

    /// Fails if the server is out of reach. To ask it afresh about an open file would make NFS write that out each time.
    fn probe(&self) -> Result<()> {
        let outcome = match self.target {
            Target::Open(fd) => rustix::fs::fstat(borrow(fd)).map(drop),
            Target::Name(place) => {
                let path = self.call.path(place.argument);
                let directory = at(place.directory);
                let (above, flags) =
                    (&path[..start_of_last(path)], AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC);
                rustix::fs::statx(directory, above, flags, StatxFlags::MTIME).map(drop)
            }
        };
        outcome.or_else(|errno| if is_outage(errno) { Err(errno) } else { Ok(()) })
    }

    fn wait_out(&self, mut attempt: impl FnMut() -> Result<()>) {
        let board = self.role.board();
        if let Err(errno) = wait_out_general(is_outage_general, |_| !board.is_dismissed(), |_| attempt())
            && !board.is_dismissed()
        {
            let verb = if self.remedy == Remedy::LookAgain { "look at" } else { "change" };
            halt_by(&board, &waited_in_vain(&format!("{verb} {}", show(&self.path())), errno));
        }
    }

    fn why_in_doubt(&self, errno: Errno) -> String {
        format!(
            "a command's change to {} may have been lost or made in part, and cannot safely be made again: \
             {errno}. See to the file server, and resume",
            show(&self.path())
        )
    }
}
