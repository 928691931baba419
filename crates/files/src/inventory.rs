//! Each call of a rank, a command or a script, as the [lists of own disks](regrow_undo::own_disks) see it.
//!
//! A change is listed before it is made. Once a rank has come to this computer or left it, a call that depends on a lost
//! name halts the job. One that writes, replaces or deletes it goes on.

mod aliases;
mod election;
mod marks;

pub use aliases::with_aliases;
pub use election::Election;

use super::own_disk::this_host;
use super::{is_in_system, parted};
use crate::outage::insist;
use crate::undoing::unsynced;
use crate::{is_a_file, lease, named_file};
use libc::*;
use regrow_shm::Board;
use regrow_sys::paths::{MOST_LINKS, join, parent, show, start_of_last};
use regrow_sys::process::{is_command, real_pid, sleep};
use regrow_sys::procfs::{self, path_of};
use regrow_sys::{Edited, End, Made, Op, Place, Syscall, Target, Transfer, at, borrow, halt_by, role};
use regrow_undo::identity::{is_own_disk, is_shared, system_of};
use regrow_undo::own_disks::{Author, Change, Kind, Lists, Loss, Viewer, heeds_umask};
use rustix::fs::{Mode, OFlags};
use rustix::io::{Errno, Result};
use std::os::fd::{BorrowedFd, RawFd};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

pub(super) const SHARE: &str = "Keep a job's files on a file system that every machine shares";

/// A digest of what this process has listed last, for each class of descriptors.
static LISTED: [AtomicU64; 64] = [const { AtomicU64::new(0) }; 64];

/// What a call does with a name.
#[derive(Clone, Copy, PartialEq)]
enum Use {
    Read,
    /// Of a directory, to this depth.
    List(usize),
    /// It matters only whether the name is there.
    Find,
    Append,
    Write,
    Replace,
    Delete,
    /// Of a directory, which the call would spare if it held the group's files.
    DeleteIfEmpty,
}

/// Runs `action` with what this process has read of the lists.
pub(super) fn with_lists<T>(
    board: &Board<BorrowedFd>,
    action: impl FnOnce(&mut Lists) -> Result<T>,
) -> Result<T> {
    static LISTS: Mutex<Option<Lists>> = Mutex::new(None);
    // The daemon lists the rank's arrival beside its start, which must not wait for a file server.
    while board.group() == 0 && !board.is_dismissed() {
        sleep(Duration::from_millis(2));
    }
    let viewer = viewer(board);
    // Another thread may have it, or may have had it when this process was forked. A fresh one is only slower.
    let (mut kept, mut fresh) = (LISTS.try_lock(), None);
    let slot = kept.as_deref_mut().unwrap_or(&mut fresh);
    slot.take_if(|lists| lists.viewer != viewer);
    let lists = slot.get_or_insert_with(|| Lists::new(viewer));
    lists.author = author(board);
    action(lists).map_err(|errno| crate::undoing::as_outage_if_away(board, errno))
}

/// Whether this is a script that may change a file after a capture has read it, and not list that again.
fn is_beside_rank(board: &Board<BorrowedFd>) -> bool {
    role::is_in_script() && board.rank_process().is_some()
}

pub(super) fn new_helped() -> u64 {
    super::claims::key(&(this_host(), regrow_shm::clock())) | 1
}

fn author(board: &Board<BorrowedFd>) -> Author {
    let helped = if role::is_rank() { 0 } else { new_helped() };
    if is_beside_rank(board) { Author::Others } else { Author::Rank { rank: board.rank(), helped } }
}

pub(crate) fn viewer(board: &Board<BorrowedFd>) -> Viewer {
    Viewer { job: parent(&board.undo()).into(), leg: board.leg(), host: this_host(), group: board.group() }
}

/// Whether the name could be a result. Python makes its caches again, and OpenMP's runtimes their marks.
pub(crate) fn counts(path: &[u8]) -> bool {
    path.starts_with(b"/")
        && is_a_file(path)
        && !path.windows(21).any(|part| part == b"__KMP_REGISTERED_LIB_")
}

/// The deepest directory on `path` that is here. The parts below it go on the stack `rest`.
fn descend(directory: RawFd, mut path: &[u8], rest: &mut Vec<Vec<u8>>) -> Vec<u8> {
    let (flags, mode) = (OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
    loop {
        let (above, last) = path.split_at(start_of_last(path));
        rest.extend(last.split(|&byte| byte == b'/').next().map(Vec::from));
        match rustix::fs::openat(at(directory), [above, b"."].concat(), flags, mode) {
            Ok(above) => return path_of(std::os::fd::AsRawFd::as_raw_fd(&above)),
            Err(_) if above.len() > 1 => path = above,
            Err(_) => return Vec::new(),
        }
    }
}

/// The absolute path that a call means. Its directories need not be here. An empty one stands for the descriptor's own file.
fn named(call: Syscall, place: Place, follows: bool) -> Vec<u8> {
    if call.path(place.argument).is_empty() {
        return path_of(place.directory);
    }
    let (mut rest, mut links) = (Vec::new(), 0);
    let mut here = descend(place.directory, call.path(place.argument), &mut rest);
    while let Some(part) = rest.pop() {
        let (next, may_follow) = (join(&here, &part), (follows || !rest.is_empty()) && links < MOST_LINKS);
        here = match &part[..] {
            b"" | b"." => here,
            b".." => parent(&here).into(),
            _ if may_follow && let Ok(target) = rustix::fs::readlink(&next[..], Vec::new()) => {
                let target = target.into_bytes();
                let target = if target.starts_with(b"/") { target } else { join(&here, &target) };
                links += 1;
                descend(AT_FDCWD, &target, &mut rest)
            }
            _ => next,
        };
    }
    here
}

/// Whether this process may act on finding that its directory is there already, as in `if mkdir lock`.
fn may_elect_by_mkdir() -> bool {
    let is_lenient = |word: &[u8]| match word {
        [b'-', b'-', name @ ..] => name.starts_with(b"p"),
        [b'-', letters @ ..] => letters.contains(&b'p'),
        _ => false,
    };
    let line = || procfs::read(real_pid() as u32, "cmdline");
    !(is_command(&["cp", "install", "rsync", "tar", "unzip"])
        || is_command(&["mkdir"]) && line().split(|&byte| byte == 0).any(is_lenient))
}

/// For a look through a descriptor, which may be another computer's copy of an input. A log goes on in an empty stand-in,
/// which the C library examines before it writes there.
fn examined(fd: RawFd) -> Vec<(Vec<u8>, Use)> {
    let is_input = fd >= 0
        && rustix::fs::fcntl_getfl(borrow(fd)).is_ok_and(|flags| !flags.contains(OFlags::WRONLY))
        && system_of(borrow(fd)).is_ok_and(is_own_disk)
        && rustix::fs::fstat(borrow(fd))
            .is_ok_and(|it| matches!(it.st_mode & S_IFMT, S_IFREG | S_IFDIR | S_IFLNK));
    Vec::from_iter(is_input.then(|| (path_of(fd), Use::Read)))
}

/// The names on which a call depends.
fn uses(call: Syscall) -> Vec<(Vec<u8>, Use)> {
    let place = match call.op() {
        Op::List(fd) if !is_command(&["rm"]) => return vec![(path_of(fd), Use::List(1))],
        Op::Read(Transfer { fd, .. })
        | Op::Copy { from: End { fd, .. }, .. }
        | Op::Map { fd: Some(fd), .. } => {
            return vec![(path_of(fd), Use::Read)];
        }
        Op::Look { file: Target::Open(fd), .. } => return examined(fd),
        Op::Look { file: Target::Name(place), .. } if call.path(place.argument).is_empty() => {
            return examined(place.directory);
        }
        Op::Exec(place) => Some(place),
        op => op.place(),
    };
    let Some(place) = place.filter(|place| !call.path(place.argument).is_empty()) else { return Vec::new() };
    let how = match call.op() {
        Op::Open { flags, .. } if flags & (O_CREAT | O_EXCL) == O_CREAT | O_EXCL => Use::Find,
        Op::Open { flags, .. } if flags & (O_CREAT | O_TRUNC) == O_CREAT | O_TRUNC => Use::Replace,
        Op::Open { flags, .. } if flags & O_TRUNC != 0 => Use::Write,
        Op::Open { flags, .. } if flags & (O_ACCMODE | O_APPEND) == O_WRONLY | O_APPEND => Use::Append,
        Op::Open { flags, .. } if flags & O_ACCMODE == O_WRONLY => Use::Write,
        Op::Open { flags, .. } if flags & (O_PATH | O_DIRECTORY) == 0 => Use::Read,
        Op::Edit(_, Edited::Length(_)) => Use::Write,
        Op::Remove { flags, .. } if flags & AT_REMOVEDIR != 0 && !is_command(&["rm"]) => Use::DeleteIfEmpty,
        Op::Remove { .. } => Use::Delete,
        Op::Move { .. } => Use::List(usize::MAX),
        Op::Make(_, Made::Node { mode }) if !matches!(mode & S_IFMT, 0 | S_IFREG) => Use::Read,
        Op::Make(..) | Op::Link { .. } => Use::Find,
        // These examine a name before they replace or delete it. To read or rename it halts them as any other.
        _ if is_command(&["rm"]) => Use::Delete,
        _ if is_command(&["cp", "mv"]) => Use::Find,
        _ => Use::Read,
    };
    let mut uses = vec![(named(call, place, false), how)];
    if matches!(how, Use::Read | Use::Append | Use::Write | Use::Replace) {
        // Only the link's target is written.
        let target = Some(named(call, place, true)).filter(|target| *target != uses[0].0);
        uses[0].1 = if target.is_some() { Use::Read } else { how };
        uses.extend(target.map(|target| (target, how)));
    }
    let second = match call.op() {
        Op::Move { flags: 0, .. } => Use::Replace,
        Op::Move { flags: RENAME_NOREPLACE, .. } => Use::Find,
        _ => Use::List(usize::MAX),
    };
    uses.extend(call.second_place().map(|place| (named(call, place, false), second)));
    uses
}

pub(super) fn names_used_by(call: Syscall) -> Vec<Vec<u8>> {
    uses(call).into_iter().map(|(path, _)| path).collect()
}

/// Why the job must halt rather than use `path` so. If it may go on, what the call needs has been put in place.
fn why_missed(board: &Board<BorrowedFd>, path: &[u8], how: Use) -> Result<Option<String>> {
    let depth = if let Use::List(depth) = how { depth } else { (how == Use::DeleteIfEmpty).into() };
    let find = |lists: &Lists| {
        let is_seen = |&(below, loss): &(&[u8], Loss)| {
            (depth > 1 || parent(below) == path)
                && (how != Use::DeleteIfEmpty || loss == Loss::Elsewhere(Kind::File))
        };
        let below = || (depth > 0).then(|| lists.lost_within(path).find(is_seen)).flatten();
        // Shells and `ls` sort what they find.
        let is_reordered =
            how == Use::List(1) && lists.is_reordered(path) && !is_command(&["sh", "bash", "ls"]);
        let order = is_reordered.then_some((path, Loss::Elsewhere(Kind::File)));
        lists.lost_at(path).or_else(below).or(order).map(|(name, loss)| (name.to_vec(), loss))
    };
    let lost = with_lists(board, |lists| {
        if lists.is_group_alone(board.ranks_here()) && find(lists).is_none() {
            return Ok(None);
        }
        lists.follow()?;
        lists.make_directories(path, depth, board.cut())?;
        lists.follow().map(|()| find(lists))
    })?;
    let Some((name, loss)) = lost else { return Ok(None) };
    let (is_itself, name) = (name == path, show(&name));
    match (loss, how) {
        (_, Use::Read | Use::List(_)) => {}
        _ if !is_itself => {}
        (Loss::Elsewhere(Kind::File), Use::Replace) => return Ok(None),
        (Loss::Elsewhere(Kind::File), _) => {
            // It stands in for the file, and is as lost as that until it has been replaced.
            let flags = OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
            let _ = rustix::fs::open(path, flags, Mode::RUSR | Mode::WUSR);
            return Ok(None);
        }
        (Loss::Foreign(Kind::File), Use::Append | Use::Delete) => {
            regrow_sys::doubt::note(&format!(
                "has changed {name}, which ranks of another machine had made on this one's own disk"
            ));
            return Ok(None);
        }
        (Loss::Foreign(Kind::File), _) | (Loss::Elsewhere(Kind::Directory { .. }), _) => {}
        (Loss::Elsewhere(_), Use::Find) => {}
        _ => return Ok(None),
    }
    Ok(Some(match loss {
        Loss::Elsewhere(_) => {
            format!("it looks for {name}, which the job has left on the disk of another machine. {SHARE}")
        }
        Loss::Foreign(_) => format!(
            "it shares a computer with ranks that began on another, and have a file of their own at {name}. Give the job a \
             spare, or put the rank's number in that name"
        ),
    }))
}

/// Why the job must halt rather than make the call.
pub(super) fn refusal(board: &Board<BorrowedFd>, call: Syscall) -> Result<Option<String>> {
    if board.ranks_here() == 0 || !board.lists_own_disks() {
        return Ok(None);
    }
    for (path, how) in uses(call) {
        // The path of a directory is asked about as that of a name in it, since it may be the top of a disk.
        let is_own = || viewer(board).disk_of(&join(&path, b"-")).is_some();
        if counts(&path) && !is_in_system(&path) && !path.starts_with(b"/sys/") && is_own() {
            if let refusal @ Some(_) = why_missed(board, &path, how)? {
                return Ok(refusal);
            }
            marks::doubt_if_missed(board, call, &path)?;
        }
    }
    Ok(None)
}

/// Whether a call that is to remove or replace `path` will fail, because that is of the other kind or is not empty.
fn is_vain_removal(is_for_directory: bool, path: &[u8]) -> bool {
    let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    match rustix::fs::open(path, flags, Mode::empty()).and_then(rustix::fs::Dir::new) {
        Ok(names) => {
            !is_for_directory || names.flatten().any(|it| !matches!(it.file_name().to_bytes(), b"." | b".."))
        }
        Err(errno) => is_for_directory && errno == rustix::io::Errno::NOTDIR,
    }
}

/// The bits that a new name at `path` would lack. The call that reads the umask would also set it, for every thread.
fn umask_for(path: &[u8]) -> u32 {
    let status = procfs::read_at(b"/proc/thread-self/status");
    let line = status.split(|&byte| byte == b'\n').find_map(|line| line.strip_prefix(b"Umask:\t"));
    let umask = line.and_then(|it| u32::from_str_radix(str::from_utf8(it).ok()?, 8).ok());
    umask.filter(|_| heeds_umask(path)).unwrap_or(0)
}

/// What a call that names a file is about to change. A change that is bound to fail must not be listed, since a name would
/// pass for replaced or deleted.
fn changes(call: Syscall, place: Place, viewer: &Viewer) -> Vec<(Vec<u8>, Change)> {
    let op = call.op();
    let (is_in_place, is_attribute) = match op {
        Op::Edit(_, edited) => (true, edited.is_attribute()),
        _ if call.path(place.argument).is_empty() => return Vec::new(),
        Op::Open { flags, .. } if flags & (O_WRONLY | O_CREAT | O_TRUNC) != 0 && flags & O_PATH == 0 => {
            (true, false)
        }
        // A socket, a pipe or a device holds nothing.
        Op::Make(_, Made::Node { mode }) if !matches!(mode & S_IFMT, 0 | S_IFREG) => return Vec::new(),
        Op::Make(..) | Op::Link { .. } | Op::Remove { .. } | Op::Move { .. } => (false, false),
        _ => return Vec::new(),
    };
    let path = named(call, place, place.follows);
    if !counts(&path) || !viewer.may_be_own(&path) {
        return Vec::new();
    }
    let status = |path: &[u8]| rustix::fs::lstat(path).ok();
    let kind = status(&path).map(|it| it.st_mode & S_IFMT);
    let changed = if kind.is_some() && is_in_place { &path } else { parent(&path) };
    if !is_attribute && rustix::fs::access(changed, rustix::fs::Access::WRITE_OK).is_err() {
        return Vec::new();
    }
    let change = match (op, kind) {
        (Op::Open { flags, .. }, None) if flags & O_CREAT != 0 => Change::Made { is_new: true },
        (Op::Open { flags, .. }, Some(S_IFREG)) if flags & (O_EXCL | O_TRUNC) == O_TRUNC => {
            Change::Made { is_new: false }
        }
        // Fortran opens its input to read and write, so such a file is listed when it is changed.
        (Op::Open { flags, .. }, Some(S_IFREG)) if flags & (O_EXCL | O_WRONLY) == O_WRONLY => Change::Written,
        (Op::Edit(_, Edited::Length(0)), Some(S_IFREG)) => Change::Made { is_new: false },
        (Op::Edit(..), Some(S_IFREG)) => Change::Written,
        (Op::Edit(_, edited), Some(S_IFDIR | S_IFLNK)) if is_attribute => marks::change(call, edited),
        (Op::Make(_, Made::Directory { mode }), None | Some(S_IFDIR)) => Change::Directory {
            mode: status(&path).map_or_else(|| mode & !umask_for(&path), |it| it.st_mode & 0o7777),
            is_new: kind.is_none(),
        },
        (Op::Link { from, .. }, None) => {
            return vec![(named(call, from, true), Change::Linked), (path, Change::Made { is_new: true })];
        }
        (Op::Make(..), None) => Change::Made { is_new: true },
        // A socket or a pipe holds nothing.
        (Op::Remove { flags, .. }, Some(S_IFREG | S_IFDIR | S_IFLNK))
            if !is_vain_removal(flags & AT_REMOVEDIR != 0, &path) =>
        {
            Change::Removed
        }
        (Op::Move { to, flags, .. }, Some(S_IFREG | S_IFDIR | S_IFLNK)) => {
            let (to, device) =
                (named(call, to, false), |path: &[u8]| status(parent(path)).map(|it| it.st_dev));
            return match flags {
                _ if device(&to) != device(&path) || to == path => Vec::new(),
                // `mv` tries this before it moves into a directory.
                RENAME_NOREPLACE if status(&to).is_some() => Vec::new(),
                RENAME_EXCHANGE => [path, to].map(|path| (path, Change::Made { is_new: false })).into(),
                _ if is_vain_removal(kind == Some(S_IFDIR), &to) => Vec::new(),
                _ => vec![(to, Change::RenamedFrom(path))],
            };
        }
        _ => return Vec::new(),
    };
    vec![(path, change)]
}

fn append(board: &Board<BorrowedFd>, cut: u64, changes: Vec<(Vec<u8>, Change)>) -> Result<()> {
    for (path, change) in changes {
        super::require_own_directory()?;
        board.note_own_disk_in_use();
        with_lists(board, |lists| {
            let may_share = board.ranks_here() != 0 && !lists.is_group_alone(board.ranks_here());
            if may_share {
                lists.follow()?;
            }
            let may_remove = may_share && matches!(change, Change::Removed | Change::RenamedFrom(_));
            lists.list(&path, change, cut)?;
            if may_remove && let Some(joint) = lists.follow().map(|()| lists.removed_joint.take())? {
                regrow_sys::doubt::note(&format!(
                    "has removed {}, which ranks of another machine had made on this one's own disk",
                    show(&joint)
                ));
            }
            Ok(())
        })?;
    }
    Ok(())
}

fn note_changed_paths(board: &Board<BorrowedFd>, call: Syscall) {
    let note = |path: &[u8], is_tree| {
        unsynced::note(board, path, is_tree);
        _ = counts(path) && parted::note_change(board, path);
    };
    for place in call.places().filter(|_| crate::may_change(call)) {
        let path = named(call, place, false);
        let kind = rustix::fs::lstat(&path[..]).map(|it| it.st_mode & S_IFMT);
        note(&path, matches!(call.op(), Op::Move { .. }) && kind == Ok(S_IFDIR));
        if kind == Ok(S_IFLNK) {
            note(&named(call, place, true), false);
        }
    }
}

/// Comes before a call that may change a name. An [`Election`] is listed as it is held.
pub(super) fn list(board: &Board<BorrowedFd>, cut: u64, call: Syscall) -> Result<()> {
    match call.place().filter(|_| board.lists_own_disks()) {
        Some(place) => {
            note_changed_paths(board, call);
            // This is not listed, and may open a later file that has the name and the number of one that is.
            if call.open_flags().is_some_and(|flags| flags & O_ACCMODE == O_RDWR) {
                LISTED.iter().for_each(|it| it.store(0, Relaxed));
            }
            let list = || append(board, cut, changes(call, place, &viewer(board)));
            Election::of(board, call).map_or_else(list, |_| Ok(()))
        }
        None => marks::list_through_descriptor(board, cut, call),
    }
}

/// Comes before a change through `fd`.
pub(super) fn list_written(board: &Board<BorrowedFd>, cut: u64, fd: RawFd) -> Result<()> {
    let Some(status) = named_file(fd).filter(|_| board.lists_own_disks()) else { return Ok(()) };
    let (path, slot) = (path_of(fd), &LISTED[fd as usize % LISTED.len()]);
    let writer = (real_pid(), is_beside_rank(board));
    let digest =
        super::claims::key(&(&path, status.st_ino, this_host(), board.leg(), board.ranks_here(), writer));
    let may_be_own = |system| is_own_disk(system) || !is_shared(system) && viewer(board).may_be_own(&path);
    let is_new = slot.load(Relaxed) != digest && counts(&path);
    // That is asked again each time, since a rank that has left may not have arrived yet.
    if is_new && parted::note_change(board, &path) {
        return Ok(());
    } else if is_new && system_of(borrow(fd)).is_ok_and(may_be_own) {
        unsynced::note(board, &path, false);
        append(board, cut, vec![(path, Change::Written)])?;
    }
    slot.store(digest, Relaxed);
    Ok(())
}

/// Comes before a call by a child or a script.
pub fn before_call(board: &Board<BorrowedFd>, call: Syscall) {
    if !board.lists_own_disks() {
        return;
    }
    let attempt = |_| {
        if let refusal @ Some(_) = refusal(board, call)? {
            return Ok(refusal);
        }
        call.changed_descriptor().map_or(Ok(()), |fd| list_written(board, board.cut(), fd))?;
        list(board, board.cut(), call).map(|()| None)
    };
    // A daemon that is asked for a lease tells the user that the job directory is away.
    let await_directory = |errno: &Errno| {
        if *errno == Errno::NOTCONN {
            lease::await_on(board);
        }
    };
    if let Some(refusal) = insist(board, |waited| attempt(waited).inspect_err(await_directory)) {
        halt_by(board, &refusal);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_on_an_own_disk_is_listed_whichever_call_makes_or_changes_it() {
        let home = tempfile::tempdir_in("/dev/shm").unwrap();
        let at = |name: &str| format!("{}/{name}", home.path().display());
        std::fs::write(at("file"), "").and_then(|()| std::os::unix::fs::symlink("file", at("link"))).unwrap();
        let listed = |number, name, mode: mode_t| {
            let (call, path) = (Syscall { number, args: [0, mode as usize, 0, 0, 0, 0] }, at(name) + "\0");
            let place = call.place().unwrap();
            changes(call.with(place.argument, path.as_ptr() as usize), place, &Viewer::default())
        };
        for number in [SYS_chmod, SYS_utimes, SYS_futimesat, SYS_chown, SYS_setxattr, SYS_removexattr] {
            assert_eq!(listed(number, "link", 0), [(at("file").into(), Change::Written)], "{number}");
        }
        assert!(
            matches!(&listed(SYS_lchown, "link", 0)[..], [(it, Change::Marked(_))] if it.ends_with(b"/link"))
        );
        assert_eq!(listed(SYS_mknod, "new", 0o600), [(at("new").into(), Change::Made { is_new: true })]);
        assert_eq!(listed(SYS_mknod, "new", S_IFIFO), []);
    }

    #[test]
    fn an_empty_path_lists_the_file_of_its_descriptor() {
        let home = tempfile::tempdir_in("/dev/shm").unwrap();
        let [path, second] = ["file", "second"].map(|name| format!("{}/{name}", home.path().display()));
        let file = std::fs::write(&path, "").and_then(|()| std::fs::File::open(&path)).unwrap();
        let (fd, empty) = (std::os::fd::AsRawFd::as_raw_fd(&file) as usize, c"".as_ptr() as usize);
        let listed = |call: Syscall| changes(call, call.place().unwrap(), &Viewer::default());
        for number in [SYS_utimensat, SYS_futimesat, SYS_fchownat, SYS_fchmodat2] {
            for name in [0, empty] {
                let call = Syscall { number, args: [fd, name, 0, 0, 0, 0] };
                assert_eq!(listed(call), [(path.clone().into(), Change::Written)], "{number}");
            }
        }
        let second = second + "\0";
        let link = Syscall { number: SYS_linkat, args: [fd, empty, fd, second.as_ptr() as usize, 0, 0] };
        assert_eq!(listed(link)[0], (path.into(), Change::Linked));
        assert_eq!(listed(Syscall { number: SYS_unlinkat, args: [fd, empty, 0, 0, 0, 0] }), []);
    }

    #[test]
    fn either_call_that_runs_a_program_depends_on_its_file() {
        let path = c"/dev/shm/absent".as_ptr() as usize;
        let plain = Syscall { number: SYS_execve, args: [path, 0, 0, 0, 0, 0] };
        for call in [plain, Syscall { number: SYS_execveat, args: [AT_FDCWD as usize, path, 0, 0, 0, 0] }] {
            assert_eq!(names_used_by(call), [b"/dev/shm/absent"]);
        }
    }
}
