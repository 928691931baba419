//! The lines after the program run again after a failure if they have changed nothing, or have only made directories.
//!
//! Nothing is taken back, since a process outside the job may have seen it. A directory stays, and is then *owed*: it is
//! hidden from this script until that makes it again, as it must. Another process may have answered the new directory by
//! changing files, so this holds only if the lines had looked at none before they made it.

use super::changes::{is_a_file, may_change, named_file};
use super::{board, halt, history, witness};
use crate::files::{Log, Name, Place, descriptor_named, frame, frames, is_in_system, parent, path_of, show};
use crate::outage::patiently;
use crate::syscall::{Returned, Syscall, borrow, failure};
use crate::undoing::others;
use libc::*;
use regrow_undo::identity::FileId;
use rustix::fs::{AtFlags, CWD, OFlags};
use rustix::io::{Errno, FdFlags, Result};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

const MOST_DIRECTORIES: usize = 256;
/// A shell reads its script through a descriptor with at least this number, which its commands do not inherit.
const SHELLS_OWN: i32 = 10;

/// What is known of a directory.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Directory {
    Begun,
    Failed,
    Made(FileId),
    Owed(FileId),
}

fn name() -> Vec<u8> {
    format!("last-lines-{}", board().rank()).into()
}

/// Those that the script has made, or may have.
fn directories() -> Result<BTreeMap<Vec<u8>, Directory>> {
    let _lifted = crate::lift_limits();
    let (mut bytes, _) = patiently(|_| Log::of_rank(&board()).read(&name(), u64::MAX))?.unwrap_or_default();
    let mut all = BTreeMap::new();
    for (path, news) in frames::<(Vec<u8>, Directory)>(&mut bytes) {
        let known = all.entry(path).or_insert(news);
        // Two processes of the script may have raced for it.
        if matches!(news, Directory::Made(_) | Directory::Owed(_))
            || matches!(known, Directory::Begun | Directory::Failed)
        {
            *known = news;
        }
    }
    all.retain(|_, directory| *directory != Directory::Failed);
    Ok(all)
}

fn note(path: &[u8], directory: Directory) -> Result<()> {
    let (log, _lifted) = (Log::of_rank(&board()), crate::lift_limits());
    patiently(|_| log.write(log.open(&name(), OFlags::APPEND | OFlags::SYNC)?, &frame(&(path, directory))))
}

fn identify(path: &[u8]) -> Result<Option<FileId>> {
    patiently(|_| Name::of(AT_FDCWD, path)).map(|name| name.file.map(|(id, _)| id))
}

fn status(call: Syscall, place: Place) -> Result<rustix::fs::Stat> {
    let directory = if place.directory < 0 { CWD } else { borrow(place.directory) };
    rustix::fs::statat(directory, call.path(place.argument), AtFlags::empty())
}

/// Whether the call gives another process something, or takes something from it, other than through a file.
fn reaches_others(call: Syscall, place: Option<Place>) -> bool {
    let is_fifo = |place: Place| {
        is_a_file(call.path(place.argument))
            && status(call, place).is_ok_and(|it| it.st_mode & S_IFMT == S_IFIFO)
    };
    match call.number {
        SYS_open | SYS_openat => place.is_some_and(is_fifo),
        SYS_io_setup | SYS_io_uring_setup | SYS_open_by_handle_at => true,
        SYS_shmat | SYS_semop | SYS_semtimedop | SYS_msgsnd | SYS_msgrcv | SYS_mq_open => true,
        _ => crate::route::reaches_server(call),
    }
}

/// Whether the call can tell the script something of the user's files. A shell's search for `mkdir` does not, and nor
/// does that command's way to its directory.
fn is_a_look(call: Syscall, place: Option<Place>) -> bool {
    let is_users = |path: &[u8]| is_a_file(path) && !is_in_system(path);
    let shows_users = |fd: i32| {
        let is_private = || rustix::io::fcntl_getfd(borrow(fd)).is_ok_and(|it| it == FdFlags::CLOEXEC);
        named_file(fd).is_some() && !(fd >= SHELLS_OWN && is_private()) && is_users(&path_of(fd))
    };
    let looks = match (call.number, place.map(|place| call.path(place.argument))) {
        (SYS_getdents64, _) => is_users(&path_of(call.int(0))),
        (SYS_read | SYS_pread64 | SYS_readv | SYS_preadv | SYS_preadv2, _) => shows_users(call.int(0)),
        (SYS_fstat | SYS_lseek | SYS_splice, _) => shows_users(call.int(0)),
        (SYS_sendfile, _) => shows_users(call.int(1)),
        (SYS_mmap, _) => shows_users(call.int(4)),
        _ if let Some(fd) = place.and_then(|place| descriptor_named(call, place)) => shows_users(fd),
        (_, Some(b".") | None) => false,
        (_, Some(path)) => is_users(path) && !path.ends_with(b"/mkdir"),
    };
    looks && !history::is_command(&["mkdir"])
}

/// After this the lines cannot run again. On a machine that has been replaced they are doing so already, so it waits.
pub fn give_up() {
    if let Some(incarnation) = board().witness() {
        witness::remove(incarnation);
        if incarnation != witness::UNRECORDED {
            others::await_any_lease(&board());
        }
    }
}

/// Surrounds a call by a script. `answer` gives its result, if it has made the call.
pub fn follow(
    call: Syscall,
    place: Option<Place>,
    answer: impl FnOnce() -> Option<Returned>,
) -> Option<Returned> {
    let is_mkdir = matches!(call.number, SYS_mkdir | SYS_mkdirat);
    if !is_mkdir && board().witness().is_some() && !board().has_looked() && is_a_look(call, place) {
        board().note_look();
    }
    if board().is_directory_owed()
        && let Some(result) = hide_owed(call, place, is_mkdir)
    {
        return Some(result);
    }
    let Some(incarnation) = board().witness() else { return answer() };
    let Some(place) = place.filter(|_| is_mkdir && incarnation != witness::UNRECORDED) else {
        if may_change(call, place) || reaches_others(call, place) {
            give_up();
        }
        return answer();
    };
    // `mkdir -p` tries every directory on its way.
    if status(call, place).is_ok() {
        return Some(failure(EEXIST));
    }
    others::await_lease(&board(), call);
    // The first time this name was taken, and the directories that came after it may have told its owner to free it.
    if board().is_directory_owed() {
        halt(&format!(
            "it failed while the lines after the program were running, and the second time they were about to make \
             {}, which they had not made the first time. Run those after `regrow run`",
            show(call.path(place.argument))
        ));
    }
    // One that is made a second time has been removed by another.
    let is_followed = |path: &Vec<u8>| {
        !board().has_looked()
            && directories().is_ok_and(|all| all.len() < MOST_DIRECTORIES && !all.contains_key(path))
            && note(path, Directory::Begun).is_ok()
    };
    let Some(path) = absolute(call, place).filter(is_followed) else {
        give_up();
        return answer();
    };
    let result = answer().unwrap_or_else(|| call.execute());
    let outcome = identify(&path).map(|id| id.map_or(Directory::Begun, Directory::Made));
    // If this fails the directory stays in doubt, and a successor halts.
    let _ = if result == 0 { outcome } else { Ok(Directory::Failed) }.and_then(|it| note(&path, it));
    Some(result)
}

fn absolute(call: Syscall, place: Place) -> Option<Vec<u8>> {
    patiently(|_| Name::of(place.directory, call.path(place.argument))).ok().map(|name| name.path())
}

fn hide_owed(call: Syscall, place: Option<Place>, is_mkdir: bool) -> Option<Returned> {
    (place.is_some() || call.number == SYS_getdents64).then_some(())?;
    let fail = |errno: Errno| -> ! { halt(&format!("its script cannot use the job directory: {errno}")) };
    let mut owed = directories().unwrap_or_else(|errno| fail(errno));
    owed.retain(|_, directory| matches!(directory, Directory::Owed(_)));
    let Some(place) = place else {
        let listed = path_of(call.int(0));
        return Some(history::list_without(
            call,
            owed.keys().map(Vec::as_slice).filter(|it| parent(it) == listed),
        ));
    };
    let path = absolute(call, place)?;
    let Directory::Owed(id) = owed.remove(&path)? else { return None };
    if !is_mkdir {
        return Some(failure(ENOENT));
    }
    others::await_lease(&board(), call);
    note(&path, Directory::Made(id)).unwrap_or_else(|errno| fail(errno));
    board().set_directory_owed(!owed.is_empty());
    Some(0)
}

/// An earlier incarnation has begun the lines, and `left` names its witness. The error says why they cannot run again.
pub fn begin_again(left: u32) -> std::result::Result<(), String> {
    if !witness::exists(left) {
        return Err("they may have changed files".into());
    }
    let failed = |errno: Errno| format!("the directories that they made are not known: {errno}");
    for (path, directory) in directories().map_err(failed)? {
        match (directory, identify(&path).map_err(failed)?) {
            (Directory::Made(id) | Directory::Owed(id), Some(now)) if id == now => {
                note(&path, Directory::Owed(id)).map_err(failed)?;
                board().set_directory_owed(true);
            }
            _ => return Err(format!("they may have made {}", show(&path))),
        }
    }
    Ok(())
}
