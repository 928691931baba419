//! **A command that is cut short is run again if it has left no trace.**
//!
//! ```text
//! claims/command-7    the trail of the latest command of rank 7
//! ```
//!
//! A process of the command ends the trail before it first does something that another could see. Nothing of that is taken
//! back, not even a file that is unfinished, since a rank that only opens or lists it claims nothing. A shared lock ends with the
//! command, and nobody has seen it unless a request for that file has been refused (`lock_records`).

use super::claims::{Key, Tick, frame, frames};
use super::location::{Location, open_path, path_of};
use super::names::unless_absent;
use super::own_disk::own_host;
use super::{Log, Place, change, flags_of, is_lock_call, show};
use crate::Session;
use crate::script::{is_a_file, may_change};
use crate::syscall::{Syscall, borrow, buffer};
use crate::threads::real_pid;
use crate::undoing::calls::changed_through_descriptor;
use crate::undoing::others::{await_any_lease, own_family};
use libc::*;
use regrow_shm::{Board, fd};
use regrow_undo::identity::FileId;
use rustix::fs::{CWD, Dir, Mode, OFlags};
use rustix::io::Result;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::os::fd::{AsFd, BorrowedFd};

const PIPEFS_MAGIC: i64 = 0x5049_5045;
/// These ask about a terminal or a pipe, or concern only the descriptor.
const HARMLESS_REQUESTS: [Ioctl; 8] =
    [TCGETS, TCGETS2, TIOCGWINSZ, TIOCGPGRP, FIONREAD, FIONBIO, FIOCLEX, FIONCLEX];

#[derive(Serialize, Deserialize, PartialEq)]
enum Step {
    /// Tells this trail from that of another command, by the time, the incarnation and the family.
    Begin(Tick, u32, u64),
    /// Something is about to be done that cannot be taken back. The text continues "it had".
    Last(String),
    /// A shared lock is about to be taken on this file.
    Shared(Key),
}

/// What the receipt that announces a command says of its trail.
#[derive(Serialize, Deserialize)]
pub struct Trail {
    file: Identity,
    first: Step,
}

/// A copy of the job directory has another file, or none. On a machine's own disk the trail is not synced, so it proves
/// nothing once that machine has been started again.
type Identity = (FileId, Option<u32>);

fn identity(file: BorrowedFd) -> Result<Identity> {
    Ok((FileId::of(file)?, own_host(file)))
}

fn name(rank: u32) -> Vec<u8> {
    format!("command-{rank}").into()
}

fn board() -> Board<BorrowedFd<'static>> {
    Board(borrow(fd::LENT_BOARD))
}

/// In a child: whether it belongs to a command whose trail has not ended.
fn is_traceless() -> bool {
    let family = board().command();
    family != 0 && own_family() == Ok(family)
}

/// In a child: comes before something that must not be done twice. `what` continues "it had".
/// Any successor will see this, since it reads the trail only after the lease has run out.
pub(super) fn end(what: &str) -> Result<()> {
    if is_traceless() {
        add(&Step::Last(what.into()))?;
        board().set_command(0);
    }
    Ok(())
}

fn add(step: &Step) -> Result<()> {
    // A process that has outlived its rank must leave the successor's trail alone.
    await_any_lease(&board());
    let _lifted = crate::lift_limits();
    let mut log = Log::of_children(board().claims());
    let file = log.open(&name(board().rank()), OFlags::APPEND)?;
    log.is_remote = !regrow_undo::is_on_own_disk(file.as_fd());
    log.write(&file, &frame(step))?;
    await_any_lease(&board());
    Ok(())
}

/// In a child: comes before each call.
pub fn before(call: Syscall) -> Result<()> {
    if !is_traceless() {
        Ok(())
    } else if let Some(file) = shared_by(call) {
        add(&Step::Shared(file))
    } else {
        judge(call)?.map_or(Ok(()), |what| end(&what))
    }
}

/// The file on which the call takes or releases a shared `flock`, as a reader of HDF5 does. `None` if the rank may have
/// that open, since a lock on one of its descriptions outlasts the command.
fn shared_by(call: Syscall) -> Option<Key> {
    if call.number != SYS_flock || !matches!(call.int(1) & !LOCK_NB, LOCK_SH | LOCK_UN) || call.int(0) < 0 {
        return None;
    }
    let (file, of_rank) = (borrow(call.int(0)), format!("/proc/{}/fd", board().rank_process()?));
    let inode = |status: rustix::fs::Stat| (status.st_dev, status.st_ino);
    let (own, is_open) =
        (inode(rustix::fs::fstat(file).ok()?), |fd: &str| rustix::fs::stat(format!("{of_rank}/{fd}")));
    for entry in
        Dir::new(rustix::fs::open(&of_rank, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty()).ok()?).ok()?
    {
        if is_open(entry.ok()?.file_name().to_str().ok()?).map(inode) == Ok(own) {
            return None;
        }
    }
    // A rank that has died meanwhile shows none.
    let is_alive =
        is_open(&fd::BOARD.to_string()).map(inode).ok()? == inode(rustix::fs::fstat(board().0).ok()?);
    Some(Location::of(file).ok().filter(|_| is_alive)?.key())
}

/// What the call may do that lasts. What is there now decides nothing, since another process may change that before the call.
fn judge(call: Syscall) -> Result<Option<String>> {
    let lasts = |what: &str| Ok(Some(what.into()));
    let is_server = |start: usize, len: usize| {
        // SAFETY: the kernel would read this address.
        start != 0 && crate::route::is_server(unsafe { buffer(start, (len as socklen_t as usize).min(128)) })
    };
    let has_server = |it: msghdr| is_server(it.msg_name as usize, it.msg_namelen as usize);
    match call.number {
        SYS_kill | SYS_tkill | SYS_rt_sigqueueinfo if call.int(1) != 0 => return lasts("sent a signal"),
        SYS_tgkill | SYS_rt_tgsigqueueinfo if call.int(0) != real_pid() => return lasts("sent a signal"),
        // What is sent through such a descriptor is not watched.
        SYS_pidfd_open => return lasts("sent a signal"),
        SYS_connect | SYS_bind if is_server(call.args[1], call.args[2]) => return lasts("used a socket"),
        SYS_sendto if is_server(call.args[4], call.args[5]) => return lasts("used a socket"),
        SYS_sendmsg | SYS_sendmmsg if call.input(1).is_some_and(has_server) => return lasts("used a socket"),
        SYS_ioctl if !HARMLESS_REQUESTS.contains(&(call.args[1] as u32).into()) => {
            return lasts("made a call whose effects cannot be seen");
        }
        SYS_execve => return Ok(None),
        _ if crate::route::is_unseen(call) => return lasts("made a call whose effects cannot be seen"),
        _ if is_lock_call(call) => return lasts("used a lock"),
        _ => {}
    }
    if let Some(place) = crate::route::place_of(call) {
        return judge_path(call, place);
    }
    let Some((fd, _)) = changed_through_descriptor(call) else { return Ok(None) };
    let is_private = is_passing(borrow(fd)) || is_cache(&path_of(fd));
    Ok((!is_private).then(|| format!("changed {}", show(&path_of(fd)))))
}

/// Python makes its caches again.
fn is_cache(path: &[u8]) -> bool {
    !is_a_file(path) && !path.starts_with(b"/dev/") && !path.starts_with(b"/proc/")
}

/// Whether it is a pipe with no name, whose other users have died with the rank, or a device such as `/dev/null`.
fn is_passing(file: BorrowedFd) -> bool {
    rustix::fs::fstat(file).is_ok_and(|status| match status.st_mode & S_IFMT {
        S_IFCHR => major(status.st_rdev) == 1,
        S_IFIFO => rustix::fs::fstatfs(file).is_ok_and(|it| it.f_type == PIPEFS_MAGIC),
        _ => false,
    })
}

/// Whether even to read it may take something from another process.
fn is_channel(file: BorrowedFd) -> bool {
    let is_special = |mode| matches!(mode & S_IFMT, S_IFIFO | S_IFCHR);
    rustix::fs::fstat(file).is_ok_and(|it| is_special(it.st_mode)) && !is_passing(file)
}

fn judge_path(call: Syscall, place: Place) -> Result<Option<String>> {
    let (directory, path) = (change::at(place.directory), call.path(place.argument));
    let lasts = match flags_of(call, place) {
        // Shells try the terminal, and a rank has none.
        _ if is_cache(path) || path == b"/dev/tty" => false,
        None => may_change(call, Some(place)),
        Some(flags) if flags & O_PATH != 0 => false,
        Some(flags) => {
            let file = rustix::fs::openat(directory, path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
            let file = unless_absent(file)?;
            let is = |test: fn(BorrowedFd) -> bool| file.as_ref().is_some_and(|file| test(file.as_fd()));
            is(is_channel) || flags & (O_CREAT | O_TRUNC) != 0 && !is(is_passing)
        }
    };
    Ok(lasts.then(|| format!("changed {}", if path.is_empty() { "a file".into() } else { show(path) })))
}

impl Session<'_> {
    /// Live, before a command is announced. `None` if the job directory cannot be used, which a command can do without.
    pub(crate) fn begin_trail(&mut self) -> Option<Trail> {
        // The last trail is needed until the result of its command has been saved.
        self.recorder.await_lease();
        let log = &mut self.outside.files.claims;
        let first =
            Step::Begin(log.tick(false).ok()?, log.incarnation, crate::undoing::others::latest_family());
        let file = log.open(&name(log.rank), OFlags::APPEND | OFlags::TRUNC).ok()?;
        log.write(&file, &frame(&first)).ok()?;
        Some(Trail { file: identity(file.as_fd()).ok()?, first })
    }

    /// Live, in a successor: fails unless it is as if the command had not begun. The error continues "it had", if more is known.
    pub(crate) fn require_no_trace(&mut self, trail: &Trail) -> std::result::Result<(), Option<String>> {
        // Until then the command may still be at work.
        self.recorder.await_lease();
        let (file, bytes) = self
            .in_job_directory(|log| {
                let Some((bytes, _)) = log.read(&name(log.rank), u64::MAX)? else { return Ok(None) };
                Ok(Some((identity(open_path(CWD, &log.path(&name(log.rank)))?.as_fd())?, bytes)))
            })
            .ok_or(None)?;
        let steps = frames::<Step>(&mut bytes.clone());
        let (Some(first @ &Step::Begin(began, ..)), mut shared) = (steps.first(), BTreeSet::new()) else {
            return Err(None);
        };
        for step in steps[1..].iter().filter(|_| *first == trail.first) {
            match step {
                Step::Begin(..) => return Err(None),
                Step::Last(what) => return Err(Some(what.clone())),
                Step::Shared(file) => shared.insert(*file),
            };
        }
        if file != trail.file
            || *first != trail.first
            || bytes != Vec::from_iter(steps.iter().flat_map(frame))
        {
            return Err(None);
        }
        // Neither a program that cannot be watched nor one with a copy of the job directory says that it was refused.
        let may_be_hidden = !shared.is_empty() && (self.has_unwatched_run(began) || self.lacks_logs());
        if may_be_hidden || shared.into_iter().any(|file| self.in_job_directory(|log| log.abandon_lock(file)))
        {
            return Err(Some("used a lock".into()));
        }
        Ok(())
    }
}
