//! **A command that is cut short is run again if it has left no trace,** or only a *draft*: one new file, which it has
//! not yet closed, and which nobody else has read or changed. The successor deletes that.
//!
//! ```text
//! claims/command-7    the trail of the latest command of rank 7
//! ```
//!
//! The command's processes write each step there before they take it. Whatever is finished may have been seen by a rank
//! that only reads, and claims nothing. So that is never taken back, and the trail ends with the first such step.

use super::claims::{Action, Claim, Log, Tick, frame, frames};
use super::location::{Location, open_path, path_of};
use super::names::{Name, unless_absent};
use super::{Place, change, child_claims, flags_of, is_lock_call, open_descriptors, show};
use crate::Session;
use crate::script::is_a_file;
use crate::syscall::{Returned, Syscall, borrow, buffer};
use crate::threads::real_pid;
use crate::undoing::calls::changed_through_descriptor;
use crate::undoing::others::{await_any_lease, insist_on, own_family};
use libc::*;
use regrow_shm::{Board, fd};
use regrow_undo::identity::FileId;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, Stat, StatVfsMountFlags, StatxFlags, Timespec, Timestamps};
use rustix::io::{Errno, Result};
use serde::{Deserialize, Serialize};
use std::os::fd::{AsFd, BorrowedFd, RawFd};

const PIPEFS_MAGIC: i64 = 0x5049_5045;
/// Bounds the trail of a command that makes and deletes ever more files.
const LONGEST: i64 = 1 << 20;

#[derive(Serialize, Deserialize)]
enum Step {
    /// Tells this trail from that of another command.
    Begin(Tick, u32, u64),
    /// The draft is about to be made under this name, in this incarnation.
    Make(Name, u32),
    /// It has been, and was last read then.
    Made(Location, Option<(i64, u32)>),
    /// It has been deleted, or could not be made. A process that was paused may say so late, of an earlier incarnation's.
    Gone(u32),
    /// Something is about to be done that cannot be taken back. The text continues "it had".
    Last(String),
}

/// What the receipt that announces a command says of its trail. A copy of the job directory has another file, or none.
#[derive(Serialize, Deserialize)]
pub struct Trail {
    file: FileId,
    since: Tick,
    /// The incarnation and the family that began it.
    began: (u32, u64),
}

fn name(rank: u32) -> Vec<u8> {
    format!("command-{rank}").into()
}

fn board() -> Board<BorrowedFd<'static>> {
    Board(borrow(fd::LENT_BOARD))
}

/// The process that has made the draft, and its device and inode. All are zero if there is none.
type Draft = [u64; 3];

/// In a child. `None` unless it belongs to a command whose trail has not ended.
fn draft() -> Option<Draft> {
    let [family, draft @ ..] = board().command();
    (family != 0 && own_family() == Ok(family)).then_some(draft)
}

fn is_draft(status: &Stat, draft: Draft) -> bool {
    draft[1..] == [status.st_dev, status.st_ino]
}

/// Once this has returned, any successor will see the step, since it reads the trail only after the lease has run out.
fn take(step: &Step) -> Result<()> {
    // A process that has outlived its rank must leave the successor's trail alone.
    await_any_lease(&board());
    let _lifted = crate::lift_limits();
    let mut log = Log::of_children(board().claims());
    let file = log.open(&name(board().rank()), OFlags::APPEND)?;
    log.is_remote = !regrow_undo::is_on_own_disk(file.as_fd());
    log.write(&file, &frame(step))?;
    let is_too_long = matches!(step, Step::Gone(_)) && rustix::fs::fstat(&file)?.st_size > LONGEST;
    await_any_lease(&board());
    if is_too_long { end("made a great many files") } else { Ok(()) }
}

/// In a child: comes before something that must not be done twice. `what` continues "it had".
pub(super) fn end(what: &str) -> Result<()> {
    if draft().is_some() {
        take(&Step::Last(what.into()))?;
        board().end_command();
    }
    Ok(())
}

/// What a call by a command does.
enum Deed {
    Nothing,
    MakesDraft(Name),
    WritesDraft,
    DeletesDraft(Name),
    Lasts(String),
}

/// What is left to do for a call that concerns the draft. Such a call has been claimed.
pub enum Sequel {
    None,
    Made,
    Deleted,
}

/// In a child: comes before each call. The draft is claimed for the family, which keeps it apart from what others claim.
pub fn before(call: Syscall) -> Result<Option<Sequel>> {
    let Some(draft) = draft() else { return Ok(None) };
    Ok(match judge(call, draft)? {
        Deed::Nothing => None,
        Deed::Lasts(what) => end(&what).map(|()| None)?,
        Deed::WritesDraft => Some(Sequel::None),
        Deed::MakesDraft(name) => {
            child_claims::note_own_disk(&name, true)?;
            child_claims::claim_for_family(&[name.claim(Action::MakeName)])?;
            take(&Step::Make(name, board().incarnation()))?;
            Some(Sequel::Made)
        }
        Deed::DeletesDraft(name) => {
            child_claims::note_own_disk(&name, false)?;
            child_claims::claim_for_family(&[name.claim(Action::RemoveName)])?;
            Some(Sequel::Deleted)
        }
    })
}

pub fn after(sequel: &Sequel, result: Returned) {
    insist_on(|| match sequel {
        Sequel::Made if result >= 0 => {
            let file = borrow(result as RawFd);
            let (location, status) = (Location::of(file)?, rustix::fs::fstat(file)?);
            child_claims::claim_for_family(&[Claim::whole(location.key(), Action::Write)])?;
            take(&Step::Made(location, backdate(file)))?;
            board().set_draft([real_pid() as u64, status.st_dev, status.st_ino]);
            Ok(())
        }
        Sequel::Made => take(&Step::Gone(board().incarnation())),
        Sequel::Deleted if result == 0 => {
            board().set_draft([0; 3]);
            take(&Step::Gone(board().incarnation()))
        }
        _ => Ok(()),
    });
}

/// Makes even a read within this tick of the kernel's clock move the time of last access, and returns that time.
fn backdate(file: BorrowedFd) -> Option<(i64, u32)> {
    let last_access = Timespec { tv_sec: last_read(file)?.0 - 1, tv_nsec: 0 };
    let last_modification = Timespec { tv_sec: 0, tv_nsec: rustix::fs::UTIME_OMIT };
    rustix::fs::futimens(file, &Timestamps { last_access, last_modification }).ok()?;
    last_read(file)
}

/// `None` if its file system does not keep that.
fn last_read(file: BorrowedFd) -> Option<(i64, u32)> {
    let is_kept = !rustix::fs::fstatvfs(file).ok()?.f_flag.contains(StatVfsMountFlags::NOATIME);
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC;
    let status = rustix::fs::statx(file, c"", flags, StatxFlags::ATIME).ok()?;
    (is_kept && status.stx_mask & STATX_ATIME != 0)
        .then_some((status.stx_atime.tv_sec, status.stx_atime.tv_nsec))
}

fn judge(call: Syscall, draft: Draft) -> Result<Deed> {
    let lasts = |what: &str| Ok(Deed::Lasts(what.into()));
    let is_server = |start: usize, len: usize| {
        // SAFETY: the kernel would read this address.
        start != 0 && crate::route::is_server(unsafe { buffer(start, (len as socklen_t as usize).min(128)) })
    };
    let has_server = |it: msghdr| is_server(it.msg_name as usize, it.msg_namelen as usize);
    match call.number {
        SYS_kill | SYS_tkill | SYS_rt_sigqueueinfo if call.int(1) != 0 => return lasts("sent a signal"),
        SYS_tgkill | SYS_rt_tgsigqueueinfo if call.int(0) != real_pid() => return lasts("sent a signal"),
        SYS_connect | SYS_bind if is_server(call.args[1], call.args[2]) => return lasts("used a socket"),
        SYS_sendto if is_server(call.args[4], call.args[5]) => return lasts("used a socket"),
        SYS_sendmsg if call.input(1).is_some_and(has_server) => return lasts("used a socket"),
        _ if crate::route::is_unseen(call) => return lasts("made a call whose effects cannot be seen"),
        _ if is_lock_call(call) => return lasts("used a lock"),
        _ if draft[0] == real_pid() as u64 && closes(call, draft)? => return lasts("finished a file"),
        _ => {}
    }
    if let Some(place) = crate::route::place_of(call) {
        return judge_path(call, place, draft);
    }
    let Some((fd, _)) = changed_through_descriptor(call) else { return Ok(Deed::Nothing) };
    let Some(status) = unless_absent(rustix::fs::fstat(borrow(fd)))? else { return Ok(Deed::Nothing) };
    Ok(match status.st_mode & S_IFMT {
        _ if is_draft(&status, draft) && call.number == SYS_mmap => Deed::Lasts("mapped a file".into()),
        _ if is_draft(&status, draft) && is_about_attributes(call) => Deed::Nothing,
        _ if is_draft(&status, draft) => Deed::WritesDraft,
        S_IFIFO | S_IFSOCK => Deed::Nothing,
        S_IFCHR if major(status.st_rdev) == 1 => Deed::Nothing,
        S_IFREG if status.st_nlink == 0 || is_cache(&path_of(fd)) => Deed::Nothing,
        _ => Deed::Lasts(format!("changed {}", show(&path_of(fd)))),
    })
}

fn is_about_attributes(call: Syscall) -> bool {
    matches!(call.number, SYS_fchmod | SYS_fchown | SYS_fsetxattr | SYS_fremovexattr)
}

/// Python makes its caches again.
fn is_cache(path: &[u8]) -> bool {
    !is_a_file(path) && !path.starts_with(b"/dev/") && !path.starts_with(b"/proc/")
}

/// Whether the process that has made the draft is about to close its last descriptor of it.
fn closes(call: Syscall, draft: Draft) -> Result<bool> {
    let is_closed = |fd: RawFd| match call.number {
        SYS_close => fd == call.int(0),
        SYS_dup2 | SYS_dup3 => fd == call.int(1),
        SYS_close_range => (call.args[0] as u32..=call.args[1] as u32).contains(&(fd as u32)),
        SYS_execve | SYS_execveat => rustix::io::fcntl_getfd(borrow(fd)).is_ok_and(|it| !it.is_empty()),
        _ => true,
    };
    let has_it = |fd: RawFd| fd >= 0 && rustix::fs::fstat(borrow(fd)).is_ok_and(|it| is_draft(&it, draft));
    let may_close = match call.number {
        SYS_close => has_it(call.int(0)),
        SYS_dup2 | SYS_dup3 => has_it(call.int(1)),
        number => matches!(number, SYS_close_range | SYS_execve | SYS_execveat | SYS_exit_group),
    };
    let _lifted = may_close.then(crate::lift_limits);
    Ok(may_close && open_descriptors()?.into_iter().all(|fd| is_closed(fd) || !has_it(fd)))
}

fn judge_path(call: Syscall, place: Place, draft: Draft) -> Result<Deed> {
    let (directory, path) = (change::at(place.directory), call.path(place.argument));
    let changes =
        || Deed::Lasts(format!("changed {}", if path.is_empty() { "a file".into() } else { show(path) }));
    let look = |flags| unless_absent(rustix::fs::statat(directory, path, flags));
    if is_cache(path) {
        return Ok(Deed::Nothing);
    }
    let Some(flags) = flags_of(call, place) else {
        return Ok(match call.number {
            SYS_unlink | SYS_unlinkat
                if look(AtFlags::SYMLINK_NOFOLLOW)?.is_some_and(|it| is_draft(&it, draft)) =>
            {
                Deed::DeletesDraft(Name::of(place.directory, path)?)
            }
            _ if child_claims::claims_of_call(call)?.is_empty() => Deed::Nothing,
            _ => changes(),
        });
    };
    let is_unnamed = || {
        let file = rustix::fs::openat(directory, path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
        file.and_then(rustix::fs::fstatfs).is_ok_and(|it| it.f_type == PIPEFS_MAGIC)
    };
    Ok(match look(AtFlags::empty())?.map(|status| status.st_mode & S_IFMT) {
        // Even to read one takes something from another process.
        Some(S_IFIFO) if flags & O_PATH == 0 && !is_unnamed() => changes(),
        Some(S_IFREG) if flags & O_TRUNC != 0 => changes(),
        Some(_) => Deed::Nothing,
        None if flags & O_CREAT == 0 => Deed::Nothing,
        None => match Name::of(place.directory, path)? {
            // Others are expected to append too. A name that is there is a dangling link.
            name if flags & O_APPEND != 0 || name.file.is_some() || draft != [0; 3] => changes(),
            name => Deed::MakesDraft(name),
        },
    })
}

impl Session<'_> {
    /// Live, before a command is announced. `None` if the job directory cannot be used, which a command can do without.
    pub(crate) fn begin_trail(&mut self) -> Option<Trail> {
        // The last trail is needed until the result of its command has been saved.
        self.recorder.await_lease();
        let log = &mut self.outside.files.claims;
        let (since, began) =
            (log.tick(false).ok()?, (log.incarnation, crate::undoing::others::latest_family()));
        let file = log.open(&name(log.rank), OFlags::APPEND | OFlags::TRUNC).ok()?;
        log.write(&file, &frame(&Step::Begin(since, began.0, began.1))).ok()?;
        Some(Trail { file: FileId::of(file.as_fd()).ok()?, since, began })
    }

    /// Live, in a successor: makes it as if the command had not begun. The error continues "it had", if more is known.
    pub(crate) fn take_command_back(&mut self, trail: &Trail) -> std::result::Result<(), Option<String>> {
        // Until then the command may still be taking steps.
        self.recorder.await_lease();
        let (file, mut bytes) = self
            .in_job_directory(|log| {
                let Some((bytes, _)) = log.read(&name(log.rank), u64::MAX)? else { return Ok(None) };
                Ok(Some((FileId::of(open_path(CWD, &log.path(&name(log.rank)))?.as_fd())?, bytes)))
            })
            .ok_or(None)?;
        let written = bytes.split(|&byte| byte == 0).filter(|frame| !frame.is_empty()).count();
        let steps: Vec<Step> = frames(&mut bytes);
        let is_own = matches!(steps[..], [Step::Begin(since, a, b), ..] if (since, (a, b)) == (trail.since, trail.began));
        if file != trail.file || !is_own || steps.len() != written {
            return Err(None);
        }
        let (mut name, mut made, mut maker) = (None, None, 0);
        for step in steps.into_iter().skip(1) {
            match step {
                Step::Last(what) => return Err(Some(what)),
                Step::Make(new, by) if name.is_none() => (name, maker) = (Some(new), by),
                Step::Made(file, read) if name.is_some() && made.is_none() => made = Some((file, read)),
                Step::Gone(by) if by == maker => (name, made) = (None, None),
                _ => return Err(Some("made several files".into())),
            }
        }
        if let Some(name) = name
            && !self.delete_draft(&name, made, trail.since)
        {
            return Err(Some(format!("made {}, which another process may have used", show(&name.path()))));
        }
        self.in_job_directory(|log| {
            log.write(log.open(&self::name(log.rank), OFlags::APPEND)?, &frame(&Step::Gone(maker)))
        });
        Ok(())
    }

    /// Says whether the draft has gone, with proof that nobody else has used it.
    fn delete_draft(
        &mut self,
        name: &Name,
        made: Option<(Location, Option<(i64, u32)>)>,
        since: Tick,
    ) -> bool {
        let (path, removal) = (name.path(), name.claim(Action::RemoveName));
        let now = self.look_up(AT_FDCWD, &path);
        if name.directory.is_on_another_host() && now.file.is_none() {
            return true;
        }
        let mut claims = vec![removal.clone()];
        claims.extend(made.as_ref().map(|(file, _)| Claim::whole(file.key(), Action::Write)));
        if now.directory.id != name.directory.id || self.has_rival_of_command(&claims, since, name) {
            return false;
        } else if now.file.is_none() {
            // It was never made, or the command or an earlier successor has deleted it.
            return true;
        }
        let is_unused = self.persist("look at a command's file", |log| {
            let Some((file, read @ Some(_))) = &made else { return Ok(false) };
            let Some(found) = unless_absent(open_path(CWD, &path))? else { return Ok(false) };
            Ok(FileId::of(found.as_fd())? == file.id
                && rustix::fs::fstat(&found)?.st_nlink == 1
                && last_read(found.as_fd()) == *read
                && log.read(super::late::UNSEEN_READS, 0)?.is_none())
        });
        if !is_unused {
            return false;
        }
        // This claim is ended with those of the command, once that has been run again.
        self.in_job_directory(|log| {
            let holder = format!("{}.0", log.rank);
            Log::of_children(log.directory.clone()).open_claims(&holder, std::slice::from_ref(&removal))
        });
        let terminated = [&path[..], b"\0"].concat();
        let call = Syscall { number: SYS_unlink, args: [terminated.as_ptr() as usize, 0, 0, 0, 0, 0] };
        self.await_lease_for(call);
        let result = self.execute_leased(call);
        self.note_changed(&path);
        [0, crate::syscall::failure(Errno::NOENT.raw_os_error())].contains(&result)
    }

    fn has_rival_of_command(&mut self, claims: &[Claim], since: Tick, name: &Name) -> bool {
        let doing = format!("a command was writing {}", show(&name.path()));
        // The rank's own families have all died, so their claims stay as they are.
        let own = self.in_job_directory(|log| log.open_rivals_among(&format!("{}.", log.rank), claims));
        self.rivals(claims, since, name.directory.host.is_none(), &doing).len() != own.len()
    }
}
