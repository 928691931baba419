//! What the whole job has made on its computers' own disks: by ranks, running or ended, by their children and by their scripts.
//!
//! ```text
//! claims/disk-HOST    each name that is about to be made, written or removed on that computer
//! claims/hosts-RANK   the computers to which that rank has moved
//! claims/origin-X/    the computers on which ranks that began on X have arrived
//! ```
//!
//! The ranks that began on one computer have the same *origin*, and expect one disk. A rank that has moved makes their
//! directories again. Their files are *left behind*, unless the same are here, and whoever looks for one halts the job.
//! So does the use of a file that ranks of another origin have made here.

use super::claims::{Log, frame, frames};
use super::location::open_path;
use super::names::{Name, unless_absent};
use super::own_disk::this_host;
use super::table::{examine, inode_of};
use super::{Place, flags_of, join, moved, parent, path_of, second_place, show};
use crate::Session;
use crate::script::{cannot_be_watched, is_a_file, is_command, named_file};
use crate::syscall::{Syscall, borrow};
use crate::undoing::calls::changed_through_descriptor;
use libc::*;
use regrow_shm::{Board, fd};
use regrow_undo::identity::FileId;
use rustix::fs::{CWD, Mode, OFlags};
use rustix::io::Result;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::os::fd::{AsFd, BorrowedFd, RawFd};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// How much of the end of a computer's list is read first.
const RECENT: u64 = 256 << 10;
const SHARE: &str = "Keep a job's files on a file system that every machine shares";

/// What shows that a file on another disk, or on this one after a reboot, is as good.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
struct Proof {
    computer: u32,
    id: FileId,
    digest: Option<u128>,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
enum Event {
    /// Nothing that it held before is left.
    Made,
    Appended,
    Overwritten,
    Directory(u32),
    Removed,
    RenamedFrom(Vec<u8>),
    Proved(Proof),
    /// The file that is here is as good as one that was left behind.
    Adopted,
    /// It is still here from an earlier leg.
    Kept,
}

#[derive(Serialize, Deserialize)]
struct Entry {
    path: Vec<u8>,
    event: Event,
    origin: u32,
    rank: u32,
    is_by_script: bool,
    cut: u64,
    /// The job directory, if that is on the same own disk.
    home: Option<FileId>,
    /// Its place among the entries of its origin on all computers. See [`stamp`].
    stamp: u64,
}

#[derive(Clone, Default)]
struct Item {
    /// The computer that has it as it now is. Zero if none has, because it has been changed in place on two.
    host: u32,
    rank: u32,
    is_by_script: bool,
    /// A script has made it, and it has only ever been appended to.
    is_log: bool,
    /// A directory's.
    mode: Option<u32>,
    proof: Option<Proof>,
    /// As in its entry. After a resume any job directory will do, since the files are copied with it.
    home: Option<FileId>,
    is_from_archive: bool,
    /// A rank has adopted it in this leg.
    is_adopted: bool,
    /// That of the entry which last changed it, or zero if that was in an earlier leg.
    stamp: u64,
}

impl Item {
    /// Whether whatever is beside the job directory here at its `path` is this file. It has to have been beside the same one.
    fn is_shared(&self, board: &Board<BorrowedFd>, path: &[u8]) -> bool {
        self.home
            .is_some_and(|then| self.is_from_archive || home_of(board, path).is_none_or(|now| now == then))
    }
}

/// The path of a file that is on another computer, with its item's stamp.
type Left = (Vec<u8>, u64);

/// A rank's time on one computer, in one leg.
#[derive(Clone, Default)]
struct Stay {
    claims: Vec<u8>,
    host: u32,
    read: u64,
    /// A resume has gone back to before this cut.
    until: u64,
    /// Only its neighbours have been there. A copy that they adopt is not the rank's.
    is_apart: bool,
}

/// What a rank knows of the names that have been made by those of its origin.
#[derive(Default)]
pub struct Inventory {
    origin: u32,
    stays: Vec<Stay>,
    items: BTreeMap<Vec<u8>, Item>,
    /// Files that a computer still has, though their names have passed to another, each with the stamp of that.
    outdated: BTreeMap<(u32, Vec<u8>), u64>,
    /// Whether each call has to be [checked](why_missed), since the rank or its neighbours may have moved.
    has_moved: bool,
    has_been_elsewhere: bool,
}

/// What a process of a rank that has moved has read of this leg's lists, so that no call has to read them all again.
#[derive(Default)]
struct Watch {
    /// Of those on whose computers ranks of its origin have arrived.
    apart: Inventory,
    here: Stay,
    /// The names that ranks of other origins have on this computer.
    foreign: BTreeSet<Vec<u8>>,
}

fn with_watch<T>(board: &Board<BorrowedFd>, action: impl FnOnce(&mut Watch) -> T) -> T {
    static WATCH: Mutex<Option<Watch>> = Mutex::new(None);
    let (claims, host, origin) = (board.claims(), this_host(), origin(board));
    // Another thread may have it, or may have had it when this process was forked. A fresh one is only slower.
    let (mut kept, mut fresh) = (WATCH.try_lock(), None);
    let slot = kept.as_deref_mut().unwrap_or(&mut fresh);
    slot.take_if(|it| (&it.here.claims, it.here.host, it.apart.origin) != (&claims, host, origin));
    action(slot.get_or_insert_with(|| Watch {
        apart: Inventory { origin, ..Inventory::default() },
        here: Stay { claims, host, ..Stay::default() },
        foreign: BTreeSet::new(),
    }))
}

fn own_board() -> Board<BorrowedFd<'static>> {
    Board(borrow(fd::BOARD))
}

fn list_of(host: u32) -> Vec<u8> {
    format!("disk-{host:x}").into()
}

fn computer() -> u32 {
    crc32fast::hash(rustix::system::uname().nodename().to_bytes())
}

/// The job directory's file system is shared, whatever its kind.
fn is_with_job(board: &Board<BorrowedFd>, path: &[u8]) -> bool {
    let device = |path: &[u8]| rustix::fs::lstat(path).ok().map(|it| it.st_dev);
    device(path).is_some_and(|own| Some(own) == device(&join(parent(&board.claims()), b".")))
}

/// The job directory, if it is on this computer's own disk, and `path` is there too.
fn home_of(board: &Board<BorrowedFd>, path: &[u8]) -> Option<FileId> {
    let job = is_with_job(board, &join(parent(path), b".")).then(|| join(parent(&board.undo()), b"."))?;
    let job = open_path(CWD, &job).ok().filter(|job| regrow_undo::is_on_own_disk(job.as_fd()))?;
    FileId::of(job.as_fd()).ok()
}

fn origin(board: &Board<BorrowedFd>) -> u32 {
    board.origin().unwrap_or_else(this_host)
}

/// The computers on which ranks of one origin have arrived, in the leg of `claims`.
fn arrivals(claims: &[u8], origin: u32) -> Result<BTreeSet<u32>> {
    let names = Log::of_children(claims.to_vec()).list(format!("origin-{origin:x}").as_bytes())?;
    Ok(names.iter().filter_map(|name| u32::from_str_radix(name, 16).ok()).collect())
}

/// A clock for the ranks of one origin: the length of all the lists that they may add to. It stays at zero until they move.
fn stamp(board: &Board<BorrowedFd>) -> Result<u64> {
    let mut hosts = arrivals(&board.claims(), origin(board))?;
    hosts.insert(origin(board));
    hosts.into_iter().try_fold(1, |sum, host| {
        let list = rustix::fs::open(join(&board.claims(), &list_of(host)), OFlags::CLOEXEC, Mode::empty());
        Ok(sum + unless_absent(list)?.map_or(Ok(0), |list| regrow_undo::identity::true_size(list.as_fd()))?)
    })
}

fn append(
    board: &Board<BorrowedFd>,
    cut: u64,
    is_by_script: bool,
    events: &[(Vec<u8>, Event)],
) -> Result<()> {
    if events.is_empty() {
        return Ok(());
    }
    let (origin, rank, log) = (origin(board), board.rank(), Log::of_children(board.claims()));
    let stamp = if board.has_moved() { stamp(board)? } else { 0 };
    let entry = |(path, event): (Vec<u8>, Event)| {
        frame(&Entry { home: home_of(board, &path), path, event, origin, rank, is_by_script, cut, stamp })
    };
    board.note_own_disk_in_use();
    let list = log.open(&list_of(this_host()), OFlags::APPEND)?;
    log.write(list, &Vec::from_iter(events.iter().cloned().flat_map(entry)))
}

/// The name that a call means. One in a directory that is missing is taken as it is spelt.
fn resolve(directory: i32, path: &[u8], follows: bool) -> Result<(Name, Vec<u8>)> {
    let (mut name, mut spelt) = (Name::of(directory, path)?, path.to_vec());
    for _ in (0..super::open::MOST_LINKS).take_while(|_| follows) {
        let Some(Ok(next)) = name.file.map(|_| rustix::fs::readlink(name.path(), Vec::new())) else { break };
        spelt = next.into_bytes();
        spelt = if spelt.starts_with(b"/") { spelt } else { join(&name.directory.path, &spelt) };
        name = Name::of(AT_FDCWD, &spelt)?;
    }
    let path = if name.directory.path.is_empty() { spelt } else { name.path() };
    Ok((name, path))
}

fn is_removal(call: Syscall) -> bool {
    matches!(call.number, SYS_unlink | SYS_unlinkat | SYS_rmdir)
}

fn is_rename(call: Syscall) -> bool {
    matches!(call.number, SYS_rename | SYS_renameat | SYS_renameat2)
}

fn is_making(call: Syscall) -> bool {
    matches!(call.number, SYS_mkdir | SYS_mkdirat | SYS_symlink | SYS_symlinkat | SYS_link | SYS_linkat)
}

/// Whether this is a rename that will fail because its new name is taken. `mv` tries one before it moves into a directory.
pub(super) fn is_vain_rename(call: Syscall) -> bool {
    call.number == SYS_renameat2
        && call.args[4] as u32 & RENAME_NOREPLACE != 0
        && Name::of(call.int(2), call.path(3)).is_ok_and(|to| to.file.is_some())
}

/// Whether a call that is to remove `path` will fail, because that is of the other kind or is not empty.
fn is_vain_removal(call: Syscall, path: &[u8]) -> bool {
    let is_for_directory =
        call.number == SYS_rmdir || call.number == SYS_unlinkat && call.int(2) & AT_REMOVEDIR != 0;
    let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    match rustix::fs::open(path, flags, Mode::empty()).and_then(rustix::fs::Dir::new) {
        Ok(names) => {
            !is_for_directory || names.flatten().any(|it| !matches!(it.file_name().to_bytes(), b"." | b".."))
        }
        Err(errno) => is_for_directory && errno == rustix::io::Errno::NOTDIR,
    }
}

/// Comes before a call that may change a name.
fn list(board: &Board<BorrowedFd>, cut: u64, is_by_script: bool, call: Syscall) -> Result<()> {
    let Some(place) = crate::route::place_of(call) else { return Ok(()) };
    let flags = flags_of(call, place);
    let is_change = flags.is_some_and(|it| it & (O_WRONLY | O_CREAT | O_TRUNC) != 0);
    if !(is_change || call.number == SYS_truncate || is_making(call) || is_removal(call) || is_rename(call))
        || !is_a_file(call.path(place.argument))
        || !board.has_real_address()
    {
        return Ok(());
    }
    let follows = flags.is_some() || call.number == SYS_truncate;
    let (name, mut path) = resolve(place.directory, call.path(place.argument), follows)?;
    // Among several computers, the job directory may be a copy, or this one may serve only part of that disk.
    let is_shared = || !board.spans_hosts() && is_with_job(board, &name.directory.path);
    if name.directory.host.is_none() || !is_a_file(&path) || is_shared() {
        return Ok(());
    }
    let changed = if follows && name.file.is_some() { &path } else { &name.directory.path };
    if rustix::fs::access(&changed[..], rustix::fs::Access::WRITE_OK).is_err() {
        return Ok(());
    }
    let is_regular = || examine(CWD, &path).is_ok_and(|it| u32::from(it.stx_mode) & S_IFMT == S_IFREG);
    let event = match (flags, name.file.is_some()) {
        (Some(flags), false) if flags & O_CREAT == 0 => return Ok(()),
        (Some(flags), true) if flags & O_EXCL != 0 || !is_regular() => return Ok(()),
        (Some(flags), _) if flags & (O_APPEND | O_TRUNC) == O_APPEND => Event::Appended,
        // Fortran opens its input so. It is listed when it is changed.
        (Some(flags), true) if flags & (O_WRONLY | O_TRUNC) == 0 => return Ok(()),
        (Some(flags), true) if flags & O_TRUNC == 0 => Event::Overwritten,
        (Some(_), _) => Event::Made,
        (None, false) if matches!(call.number, SYS_mkdir | SYS_mkdirat) => {
            Event::Directory(call.args[place.argument + 1] as u32)
        }
        (None, false) if is_making(call) => Event::Made,
        (None, true) if call.number == SYS_truncate && is_regular() => Event::Overwritten,
        (None, true) if is_vain_rename(call) => return Ok(()),
        (None, true) if is_removal(call) && !is_vain_removal(call, &path) => Event::Removed,
        (None, true) if let Some(to) = second_place(call).filter(|_| is_rename(call)) => {
            let (to, device) = (Name::of(to.directory, call.path(to.argument))?, |path: &[u8]| {
                rustix::fs::stat(path).ok().map(|it| it.st_dev)
            });
            if device(&to.directory.path) != device(&name.directory.path) {
                return Ok(());
            }
            Event::RenamedFrom(std::mem::replace(&mut path, to.path()))
        }
        _ => return Ok(()),
    };
    append(board, cut, is_by_script, &[(path, event)])
}

/// Comes before a change through `fd`. A file that is opened to read and write is not listed until then.
fn list_changed(board: &Board<BorrowedFd>, cut: u64, is_by_script: bool, fd: RawFd) -> Result<()> {
    /// A digest of what this process has listed last, for each class of descriptors.
    static LISTED: [AtomicU64; 64] = [const { AtomicU64::new(0) }; 64];
    let flags = rustix::fs::fcntl_getfl(borrow(fd)).unwrap_or(OFlags::RDONLY);
    let Some(status) = flags.contains(OFlags::RDWR).then(|| named_file(fd)).flatten() else { return Ok(()) };
    let (path, slot) = (path_of(fd), &LISTED[fd as usize % LISTED.len()]);
    let digest = xxhash_rust::xxh3::xxh3_64(&frame(&(&path, status.st_ino, this_host(), board.claims())));
    if slot.load(Relaxed) != digest
        && regrow_undo::is_on_own_disk(borrow(fd))
        && rustix::fs::lstat(&path[..]).is_ok_and(|it| it.st_ino == status.st_ino)
        && (board.spans_hosts() || !is_with_job(board, &path))
    {
        let event = if flags.contains(OFlags::APPEND) { Event::Appended } else { Event::Overwritten };
        append(board, cut, is_by_script, &[(path, event)])?;
    }
    slot.store(digest, Relaxed);
    Ok(())
}

/// The descriptor through which `call` changes what a file holds.
pub(crate) fn rewritten_by(call: Syscall) -> Option<RawFd> {
    let is_attribute = matches!(call.number, SYS_fchmod | SYS_fchown | SYS_fsetxattr | SYS_fremovexattr);
    changed_through_descriptor(call).filter(|_| !is_attribute).map(|(fd, _)| fd)
}

/// Those in the last bytes of a computer's list.
fn entries(board: &Board<BorrowedFd>, host: u32, most: u64) -> Result<Vec<Entry>> {
    let read = Log::of_children(board.claims()).read(&list_of(host), most)?;
    Ok(frames(&mut read.unwrap_or_default().0))
}

/// What ranks of this origin have made or changed on other computers within `wanted`. Directories above it are made here too,
/// and so are those within it that the caller would see.
fn made_apart(board: &Board<BorrowedFd>, wanted: &[u8], sees: impl Fn(&[u8]) -> bool) -> Result<Vec<Left>> {
    with_watch(board, |Watch { apart, here, .. }| {
        if apart.stays.is_empty() {
            if arrivals(&here.claims, apart.origin)?.iter().all(|&host| host == this_host()) {
                return Ok(Vec::new());
            }
            apart.stay(&here.claims, this_host());
        }
        apart.follow()?;
        let above = (1..wanted.len()).filter(|&at| wanted[at] == b'/');
        let above = above.filter_map(|at| apart.items.get_key_value(&wanted[..at]));
        let within = apart.items.range(wanted.to_vec()..).take_while(|(path, _)| path.starts_with(wanted));
        let is_apart = |&(path, item): &(&Vec<u8>, &Item)| {
            item.host != this_host()
                && !(item.is_shared(board, path) && is_with_job(board, &join(parent(path), b".")))
        };
        let mut files = Vec::new();
        for (path, item) in above.chain(within).filter(is_apart) {
            match item.mode {
                Some(mode) if moved(wanted, path, b"").is_some() || sees(path) => {
                    _ = rustix::fs::mkdir(&path[..], Mode::from_raw_mode(mode))
                }
                None if path.starts_with(wanted) => files.push((path.clone(), item.stamp)),
                _ => {}
            }
        }
        Ok(files)
    })
}

/// Whether ranks of another origin have listed `path` on this computer, and it has not gone since.
fn is_foreign(board: &Board<BorrowedFd>, path: &[u8]) -> Result<bool> {
    with_watch(board, |Watch { apart, here, foreign }| {
        for entry in here.news()? {
            if let Event::RenamedFrom(from) = &entry.event {
                foreign.remove(from);
            }
            if entry.event == Event::Removed {
                foreign.remove(&entry.path);
            } else if entry.origin != apart.origin {
                foreign.insert(entry.path);
            }
        }
        Ok(foreign.contains(path))
    })
}

/// Why a process of a rank that has moved must not make the call.
fn why_missed(board: &Board<BorrowedFd>, call: Syscall) -> Result<Option<String>> {
    let left_behind = || frames::<(Left, bool)>(&mut board.left_behind());
    let left = || Vec::from_iter(left_behind().into_iter().map(|(left, _)| left));
    let recent = || entries(board, this_host(), RECENT);
    let origin = origin(board);
    let still_left = |mut paths: Vec<Left>| -> Result<Vec<Left>> {
        for most in [RECENT, u64::MAX] {
            for entry in if paths.is_empty() { Vec::new() } else { entries(board, this_host(), most)? } {
                let is_anew = matches!(entry.event, Event::Made | Event::Removed | Event::RenamedFrom(_));
                // The rank may have been here before.
                let is_replaced = |(path, stamp): &Left| *path == entry.path && *stamp <= entry.stamp;
                paths.retain(|left| !(is_anew && entry.origin == origin && is_replaced(left)));
            }
        }
        Ok(paths)
    };
    let refuse_any = |paths: Vec<Left>| -> Result<Option<String>> {
        Ok(still_left(paths)?.first().map(|(path, _)| {
            format!(
                "it looks for {}, which the job has left on the disk of another machine. {SHARE}",
                show(path)
            )
        }))
    };
    let place = match call.number {
        SYS_getdents64 if is_command(&["rm"]) => return Ok(None),
        SYS_getdents64 => {
            let directory = path_of(call.int(0));
            let is_own = super::own_disk::own_host(borrow(call.int(0).max(0))).is_some()
                && !super::is_in_system(&directory);
            let is_inside = |path: &[u8]| parent(path) == directory;
            let apart = if is_own { made_apart(board, &directory, is_inside)? } else { Vec::new() };
            let inside = left_behind().into_iter().filter(|((path, _), _)| parent(path) == directory);
            let (logs, files): (Vec<_>, Vec<_>) = inside.partition(|&(_, is_log)| is_log);
            // A listing shows only names, so a log is begun here, as its next line would begin it. To read it still halts the job.
            let is_missing = |(path, _): &Left| rustix::fs::lstat(&path[..]).is_err();
            let mut missed = still_left(logs.into_iter().map(|(left, _)| left).filter(is_missing).collect())?;
            let flags = OFlags::CREATE | OFlags::CLOEXEC;
            missed
                .retain(|(path, _)| rustix::fs::open(&path[..], flags, Mode::from_raw_mode(0o666)).is_err());
            missed.extend(files.into_iter().map(|(left, _)| left));
            missed.extend(apart.into_iter().filter(|left| parent(&left.0) == directory && is_missing(left)));
            return refuse_any(missed);
        }
        SYS_execve if cannot_be_watched(call) => {
            let may_be_apart = |path: &[u8]| !super::is_in_system(path);
            let apart = made_apart(board, b"/", may_be_apart)?.into_iter().filter(|it| may_be_apart(&it.0));
            return refuse_any(left().into_iter().chain(apart).collect());
        }
        SYS_execve => Some(Place { directory: AT_FDCWD, argument: 0 }),
        _ => crate::route::place_of(call),
    };
    let flags = place.and_then(|place| flags_of(call, place));
    // A log may be written on, as long as nobody reads it.
    if flags.is_some_and(|flags| flags & (O_ACCMODE | O_APPEND | O_TRUNC | O_EXCL) == O_WRONLY | O_APPEND) {
        return Ok(None);
    }
    let removes = is_removal(call) || is_command(&["rm"]);
    for (index, place) in [place, second_place(call)].into_iter().flatten().enumerate() {
        if call.path(place.argument).is_empty() || !is_a_file(call.path(place.argument)) {
            continue;
        }
        let (name, path) = resolve(place.directory, call.path(place.argument), !removes && !is_rename(call))?;
        let replaces = flags.is_some_and(|flags| flags & (O_CREAT | O_TRUNC | O_EXCL) == O_CREAT | O_TRUNC)
            || index == 1 && is_rename(call);
        let is_left =
            |(it, _): &Left| moved(it, &path, b"").is_some_and(|rest| rest.is_empty() || is_rename(call));
        let may_be_apart =
            (name.directory.host.is_some() || name.directory.path.is_empty()) && !super::is_in_system(&path);
        let apart = if may_be_apart { made_apart(board, &path, |_| false)? } else { Vec::new() };
        match refuse_any(left().into_iter().chain(apart).filter(is_left).collect())? {
            // What it held does not matter to the one who deletes it.
            Some(_) if removes => {
                let flags = OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
                let _ = rustix::fs::open(&path[..], flags, Mode::RUSR | Mode::WUSR);
            }
            refusal @ Some(_) if !replaces => return Ok(refusal),
            _ => {}
        }
        // It is for those who have come to keep out of the way of those who were here.
        if name.file.is_none()
            || !may_be_apart
            || board.has_stayed()
            || is_with_job(board, &name.directory.path)
        {
            continue;
        }
        let mut listed = recent()?;
        if !listed.iter().any(|entry| entry.path == path) && is_foreign(board, &path)? {
            listed = entries(board, this_host(), u64::MAX)?;
        }
        let of_path = listed.into_iter().rev().filter(|entry| entry.path == path);
        let mut since = Vec::from_iter(of_path.take_while(|it| it.event != Event::Removed));
        // Ranks of two origins can share a file that is the same for both, until one of them changes it.
        if !replaces
            && flags.is_none_or(|flags| flags & O_WRONLY == 0)
            && let Some(at) = since.iter().position(|it| it.event == Event::Adopted && it.origin == origin)
        {
            since.truncate(at);
            since.retain(|it| !matches!(it.event, Event::Adopted | Event::Kept | Event::Proved(_)));
        }
        if since.iter().any(|it| it.origin != origin && !matches!(it.event, Event::Directory(_))) {
            return Ok(Some(format!(
                "it has moved to a machine whose ranks have a file of their own at {}. Give the job a spare, or put the \
                 rank's number in that name",
                show(&path)
            )));
        }
    }
    Ok(None)
}

/// Comes before a call by a child or a script.
pub fn before_call(board: &Board<BorrowedFd>, call: Syscall) {
    let is_look =
        crate::route::place_of(call).is_some() || matches!(call.number, SYS_getdents64 | SYS_execve);
    // A server that a rank has left running may outlive the job directory.
    let is_listed = !is_look && board.has_real_address() && !board.is_dismissed();
    let rewritten = is_listed.then(|| rewritten_by(call)).flatten();
    let attempt = |_| {
        if let Some(fd) = rewritten {
            return list_changed(board, board.cut(), crate::script::is_watched(), fd).map(|()| None);
        }
        let refusal =
            if board.has_moved() { unless_absent(why_missed(board, call))?.flatten() } else { None };
        refusal.map_or_else(
            || list(board, board.cut(), crate::script::is_watched(), call).map(|()| None),
            |it| Ok(Some(it)),
        )
    };
    match (rewritten.is_some() || is_look && board.has_real_address())
        .then(|| crate::outage::patiently(attempt))
    {
        Some(Ok(Some(refusal))) => crate::script::halt_by(board, &refusal),
        Some(Err(errno)) => {
            crate::script::halt_by(board, &format!("it cannot use the job directory: {errno}"))
        }
        _ => {}
    }
}

impl Stay {
    /// What has been added to its list since the last call.
    fn news(&mut self) -> Result<Vec<Entry>> {
        let path = join(&self.claims, &list_of(self.host));
        let Some(list) = unless_absent(rustix::fs::open(path, OFlags::CLOEXEC, Mode::empty()))? else {
            return Ok(Vec::new());
        };
        let mut bytes = vec![0; super::location::refresh(&list)?.saturating_sub(self.read) as usize];
        let len = rustix::io::pread(&list, &mut bytes[..], self.read)?;
        // The last entry may not be whole yet.
        let whole = bytes[..len].iter().rposition(|&byte| byte == 0).map_or(0, |at| at + 1);
        self.read += whole as u64;
        Ok(frames(&mut [&[0], &bytes[..whole]].concat()))
    }
}

impl Inventory {
    /// A leg has begun, from the archive of `cut`.
    pub(super) fn enter_leg(&mut self, cut: u64) {
        self.stays.iter_mut().for_each(|stay| stay.until = stay.until.min(cut));
        self.items.values_mut().for_each(|item| (item.is_from_archive, item.stamp) = (true, 0));
        self.items.values_mut().for_each(|item| item.is_adopted = false);
        self.outdated.values_mut().for_each(|stamp| *stamp = 0);
    }

    fn stay(&mut self, claims: &[u8], host: u32) -> bool {
        std::mem::take(&mut self.stay_apart(claims, host, u64::MAX).is_apart)
    }

    fn stay_apart(&mut self, claims: &[u8], host: u32, until: u64) -> &mut Stay {
        let known = self.stays.iter().position(|stay| stay.host == host && stay.claims == claims);
        let index = known.unwrap_or(self.stays.len());
        let new = || Stay { claims: claims.to_vec(), host, read: 0, until, is_apart: true };
        self.stays.extend(known.is_none().then(new));
        &mut self.stays[index]
    }

    /// Reads what has been added to the lists of its stays and its neighbours', and applies it in the order in which it happened.
    fn follow(&mut self) -> Result<()> {
        let legs = BTreeMap::from_iter(self.stays.iter().map(|stay| (stay.claims.clone(), stay.until)));
        for (claims, until) in legs {
            for host in arrivals(&claims, self.origin)? {
                self.stay_apart(&claims, host, until);
            }
        }
        let (mut stays, mut news) = (self.stays.clone(), Vec::new());
        for stay in &mut stays {
            let (leg, mut latest) = (self.stays.iter().position(|it| it.claims == stay.claims), 0);
            for entry in stay.news()? {
                let is_copy = stay.is_apart && entry.event == Event::Adopted;
                if entry.origin == self.origin && entry.cut < stay.until && !is_copy {
                    latest = entry.stamp.max(latest);
                    news.push(((leg, latest), stay.host, stay.until != u64::MAX, entry));
                }
            }
        }
        self.stays = stays;
        news.sort_by_key(|&(order, ..)| order);
        news.into_iter()
            .for_each(|(_, host, is_from_archive, entry)| self.apply(host, is_from_archive, entry));
        Ok(())
    }

    fn apply(&mut self, host: u32, is_from_archive: bool, entry: Entry) {
        let Entry { path, event, rank, is_by_script, home, .. } = entry;
        let stamp = if is_from_archive { 0 } else { entry.stamp };
        let new = Item { host, rank, is_by_script, home, is_from_archive, stamp, ..Item::default() };
        if !matches!(event, Event::Kept | Event::Proved(_)) {
            if !matches!(event, Event::Appended | Event::Overwritten) {
                self.outdated.remove(&(host, path.clone()));
            }
            let old = self.items.get(&path).filter(|old| old.host != host && old.mode.is_none());
            self.outdated.extend(old.map(|old| ((old.host, path.clone()), stamp)));
        }
        match event {
            Event::Made => _ = self.items.insert(path, new),
            Event::Directory(mode) => _ = self.items.insert(path, Item { mode: Some(mode), ..new }),
            Event::Removed => _ = self.items.remove(&path),
            // What was left behind is still missing from it.
            Event::Appended | Event::Overwritten => {
                let item = self.items.entry(path).or_insert(Item { is_log: is_by_script, ..new });
                item.is_log &= event == Event::Appended;
                item.proof.iter_mut().for_each(|proof| proof.digest = None);
                item.stamp = stamp;
                if item.host != host {
                    (item.host, item.proof) = (0, None);
                }
            }
            Event::RenamedFrom(from) => {
                self.items.entry(from.clone()).or_insert(new);
                let inside = self.items.range(from.clone()..).take_while(|(old, _)| old.starts_with(&from));
                let names = Vec::from_iter(
                    inside.filter_map(|(old, _)| Some((old.clone(), moved(old, &from, &path)?))),
                );
                for (old, now) in names {
                    self.items.remove(&old).map(|item| self.items.insert(now, Item { host, stamp, ..item }));
                }
            }
            Event::Kept => {}
            Event::Proved(proof) => {
                self.items
                    .get_mut(&path)
                    .filter(|it| (it.host, it.rank) == (host, rank))
                    .map(|it| it.proof.replace(proof));
            }
            Event::Adopted => {
                if let Some(it) = self.items.get_mut(&path) {
                    (it.host, it.proof, it.rank) = (host, None, rank);
                    it.is_adopted = !is_from_archive;
                    // A client of a file server cannot tell what the job directory is called there.
                    if home.is_some() {
                        (it.home, it.is_from_archive) = (home, is_from_archive);
                    }
                }
            }
        }
    }

    /// A file that would be left behind if the rank moved.
    pub(super) fn root(&self) -> Option<&Vec<u8>> {
        let is_root = |(path, item): &(&Vec<u8>, &Item)| {
            item.host == this_host()
                && item.mode.is_none()
                && !item.is_log
                && rustix::fs::lstat(&path[..]).is_ok()
                && !is_with_job(&own_board(), path)
        };
        self.items.iter().find(is_root).map(|(path, _)| path)
    }
}

impl Session<'_> {
    /// `origin` is the computer on which the rank's first incarnation ran.
    pub(crate) fn begin_inventory(&mut self, origin: u32) {
        let files = &mut self.outside.files;
        files.inventory.origin = origin;
        if Board::inherited().is_some_and(|board| board.has_real_address()) {
            files.inventory.stay(&files.claims.directory, origin);
            files.is_detached |= origin != this_host();
        }
    }

    /// Live, before one of the rank's own calls.
    pub(super) fn refuse_if_missed(&mut self, call: Syscall) {
        if self.outside.files.inventory.has_moved
            && let Some(refusal) =
                self.in_job_directory(|_| unless_absent(why_missed(&own_board(), call))).flatten()
        {
            self.recorder.halt(refusal);
        }
    }

    /// Live, before a change that has been announced.
    pub(crate) fn list_in_inventory(&mut self, call: Syscall) {
        if !self.outside.files.inventory.stays.is_empty() {
            let cut = self.recorder.cut();
            self.in_job_directory(|_| list(&own_board(), cut, false, call));
        }
    }

    /// Live, before a change through `fd`.
    pub(crate) fn list_before_change(&mut self, fd: RawFd) {
        let super::Files { inventory, table, .. } = &mut self.outside.files;
        if inventory.stays.is_empty()
            || table.contains(fd) && (table[fd].found.at.host.is_none() || table[fd].is_in_inventory)
        {
            return;
        }
        if table.contains(fd) {
            table[fd].is_in_inventory = true;
        }
        let cut = self.recorder.cut();
        self.in_job_directory(|_| list_changed(&own_board(), cut, false, fd));
    }

    fn prove(&mut self, path: &[u8], needs_digest: bool) -> Option<Proof> {
        let (file, files) = (open_path(CWD, path).ok()?, &mut self.outside.files);
        let (id, status) = (FileId::of(file.as_fd()).ok()?, examine(file.as_fd(), b"").ok()?);
        // To open and close a file that the rank has too would drop its locks.
        let digest = match files.table.select(|file| file.inode == inode_of(&status)).first() {
            _ if !needs_digest => None,
            Some(&fd) if files.table[fd].state == super::table::State::Attached => {
                files.table[fd].found.digest
            }
            _ if u32::from(status.stx_mode) & S_IFMT == S_IFREG => {
                let opened = rustix::fs::open(path, OFlags::CLOEXEC, Mode::empty()).ok();
                opened.and_then(|opened| files.own_disk.digest(id, opened.as_fd()))
            }
            _ => rustix::fs::readlink(path, Vec::new())
                .ok()
                .map(|it| xxhash_rust::xxh3::xxh3_128(it.as_bytes())),
        };
        Some(Proof { computer: computer(), id, digest })
    }

    /// Live, before a capture. It makes no receipt, and what fails is tried again at the next.
    pub(super) fn take_stock(&mut self) {
        let (board, files) = (own_board(), &mut self.outside.files);
        let is_current = |stay: &Stay| stay.host == this_host() && stay.claims == files.claims.directory;
        if !files.inventory.stays.iter().any(is_current)
            || !board.is_own_disk_in_use()
            || files.inventory.follow().is_err()
        {
            return;
        }
        let is_due =
            |it: &Item| (it.host, it.rank, it.mode, it.proof) == (this_host(), board.rank(), None, None);
        let due = files.inventory.items.iter().filter(|(_, item)| is_due(item));
        let due = Vec::from_iter(due.map(|(path, item)| (path.clone(), item.is_by_script && !item.is_log)));
        let prove = |(path, is_staged): (Vec<u8>, bool)| {
            let proof = self.prove(&path, is_staged)?;
            Some((path, Event::Proved(proof)))
        };
        let events = Vec::from_iter(due.into_iter().filter_map(prove));
        let _ = append(&board, self.recorder.cut(), false, &events)
            .and_then(|()| self.outside.files.inventory.follow());
    }

    /// Replay has ended, perhaps on another computer.
    pub(super) fn arrive(&mut self) {
        let (board, mut inventory) = (own_board(), std::mem::take(&mut self.outside.files.inventory));
        if inventory.origin == 0 || Board::inherited().is_none_or(|board| !board.has_real_address()) {
            return self.outside.files.inventory = inventory;
        }
        let (claims, hosts) = (board.claims(), format!("hosts-{}", board.rank()).into_bytes());
        let (mut earlier, _) = self.in_job_directory(|log| log.read(&hosts, u64::MAX)).unwrap_or_default();
        frames(&mut earlier).into_iter().for_each(|host| _ = inventory.stay(&claims, host));
        if inventory.stay(&claims, this_host()) {
            self.in_job_directory(|log| log.write(log.open(&hosts, OFlags::APPEND)?, &frame(&this_host())));
        }
        inventory.has_moved |= inventory.stays.iter().any(|stay| stay.host != this_host());
        inventory.has_been_elsewhere |=
            inventory.stays.iter().any(|it| it.host != this_host() && !it.is_apart);
        // A resume may have put its neighbours on other computers.
        inventory.has_moved |= self.outside.files.leg.is_resumed && board.spans_hosts();
        self.in_job_directory(|_| inventory.follow());
        board.set_origin(inventory.origin);
        if inventory.has_moved || self.outside.files.leg.is_resumed {
            let mark = format!("origin-{:x}/{:x}", inventory.origin, this_host());
            self.in_job_directory(|log| log.open(mark.as_bytes(), OFlags::empty()));
        }
        let is_from_archive = inventory.stays.iter().any(|stay| stay.claims != claims);
        let is_kept =
            |it: &Item| is_from_archive && (it.host, it.rank, it.mode) == (this_host(), board.rank(), None);
        let kept = inventory.items.iter().filter(|(_, item)| is_kept(item));
        let mut events = Vec::from_iter(kept.map(|(path, _)| (path.clone(), Event::Kept)));
        // A copy of the job directory may lack the lists that a stamp has counted.
        let now = if inventory.has_moved { self.in_job_directory(|_| stamp(&board)) } else { 0 };
        let (mut left, entry) =
            (Vec::new(), |path, item: &Item| frame(&((path, item.stamp.min(now)), item.is_log)));
        // What neighbours have made in this leg may yet go again, so each call asks for that.
        let is_apart = |item: &Item| {
            let is_there = |stay: &Stay| stay.is_apart && stay.host == item.host && stay.claims == claims;
            !item.is_from_archive && inventory.stays.iter().any(is_there)
        };
        for (path, item) in inventory.items.iter().filter(|(_, it)| it.host != this_host() && !is_apart(it)) {
            if let Some(mode) = item.mode {
                let _ = rustix::fs::mkdir(&path[..], Mode::from_raw_mode(mode));
                left.extend(rustix::fs::lstat(&path[..]).is_err().then(|| entry(path, item)));
                continue;
            }
            let is_proved = item.proof.is_some_and(|then| {
                self.prove(path, then.digest.is_some()).is_some_and(|now| match then.digest {
                    Some(_) => then.digest == now.digest,
                    None => (then.computer, then.id) == (now.computer, now.id),
                })
            });
            if is_proved {
                self.outside.files.own_disk.find_again(path);
            }
            match is_proved || is_with_job(&board, path) && item.is_shared(&board, path) {
                true => events.push((path.clone(), Event::Adopted)),
                false => left.push(entry(path, item)),
            }
        }
        let is_here = |path: &[u8]| rustix::fs::lstat(path).is_ok();
        // A neighbour that has arrived first adopts this rank's files too.
        for (path, item) in &inventory.items {
            if item.is_adopted && item.host == this_host() && is_here(path) {
                self.outside.files.own_disk.find_again(path);
            }
        }
        // It has been removed elsewhere, and at most been added to here since.
        for ((host, path), &stamp) in inventory.outdated.iter().filter(|((host, _), _)| *host == this_host())
        {
            let item = inventory.items.get(path);
            if item.is_none_or(|it| it.host == *host) && is_here(path) && !is_with_job(&board, path) {
                left.push(entry(path, &Item { stamp, ..item.cloned().unwrap_or_default() }));
            }
        }
        if inventory.items.values().any(|item| item.mode.is_none()) {
            board.note_own_disk_in_use();
        }
        if inventory.has_moved {
            board.note_move(&left.concat(), !inventory.has_been_elsewhere);
        }
        let cut = self.recorder.cut();
        self.in_job_directory(|_| append(&board, cut, false, &events));
        // The lists of earlier legs are complete.
        inventory.stays.retain(|stay| stay.claims == claims);
        self.outside.files.inventory = inventory;
    }
}
