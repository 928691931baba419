//! Makes the paths of a rank, its script and its children follow the [directories that were moved](regrow_undo::copies::moved).

use crate::files::{Place, parent, path_of, second_place};
use crate::syscall::{Returned, Syscall};
use regrow_shm::Board;
use regrow_undo::copies::moved::Moves;
use std::cell::Cell;
use std::ffi::CString;
use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicPtr, Ordering};

/// The latest leg in which this process has looked, and what it found. No lock would be safe in a handler or after a fork.
static KNOWN: AtomicPtr<(u32, Option<Moves>)> = AtomicPtr::new(std::ptr::null_mut());

/// The result of a call that was not made, because it [is outdated](is_outdated). No program gets it from the kernel.
pub const FOLLOW_AGAIN: Returned = -513;

thread_local!(static FOLLOWED_IN_LEG: Cell<Option<u32>> = const { Cell::new(None) });

thread_local! {
    /// The arguments of this thread's latest call, before and after its paths were followed.
    static LATEST: Cell<[[usize; 6]; 2]> = const { Cell::new([[0; 6]; 2]) };
}

/// Whether the job has been stopped and resumed since the paths of this thread's call were followed.
pub fn is_outdated() -> bool {
    FOLLOWED_IN_LEG.get().is_some_and(|leg| Board::inherited().is_some_and(|board| board.leg() != leg))
}

/// The call to make in the place of this one. `paths` keeps what that points to.
#[inline(never)]
pub fn follow(call: Syscall, paths: &mut Vec<CString>) -> Syscall {
    // A thread may be cancelled anywhere in a wait, and the way to a thread-local variable cannot be unwound.
    if crate::route::place_of(call).is_none() && call.number != libc::SYS_execve {
        return call;
    }
    follow_paths(call, paths)
}

#[inline(never)]
fn follow_paths(mut call: Syscall, paths: &mut Vec<CString>) -> Syscall {
    if !crate::threads::is_inside() {
        FOLLOWED_IN_LEG.set(None);
    }
    let asked = call.args;
    for place in places(call) {
        if let Some(path) = moved(call, place) {
            call = call.with(place.argument, paths.push_mut(path).as_ptr() as usize);
        }
    }
    if !crate::threads::is_inside() {
        LATEST.set([asked, call.args]);
    }
    call
}

/// The call with the program's own paths. Where those lead depends on links, which may have changed by the time of a replay.
pub fn as_asked(call: Syscall) -> Syscall {
    let [asked, followed] = LATEST.get();
    if call.args == followed { Syscall { args: asked, ..call } } else { call }
}

fn places(call: Syscall) -> impl Iterator<Item = Place> {
    let program =
        (call.number == libc::SYS_execve).then_some(Place { directory: libc::AT_FDCWD, argument: 0 });
    [crate::route::place_of(call), second_place(call), program].into_iter().flatten()
}

fn moves() -> Option<(Board<BorrowedFd<'static>>, &'static Moves)> {
    let board = Board::lent().or_else(Board::inherited)?;
    let leg = board.leg();
    if !crate::threads::is_inside() {
        FOLLOWED_IN_LEG.set(FOLLOWED_IN_LEG.get().or(Some(leg)));
    }
    if leg == 0 {
        return None;
    }
    // SAFETY: what it points to is never changed or freed.
    let moves = match unsafe { KNOWN.load(Ordering::Acquire).as_ref() } {
        Some((of, moves)) if *of == leg => moves,
        _ => {
            let moves = crate::outage::patiently(|_| Moves::read(&board.undo()))
                .unwrap_or_else(|errno| crate::script::halt_by(&board, &super::complaint(errno)));
            let known = Box::leak(Box::new((leg, moves)));
            KNOWN.store(known, Ordering::Release);
            &known.1
        }
    };
    Some((board, moves.as_ref()?))
}

/// Where a path that has no links now leads, if that is elsewhere.
pub fn new_place(path: &[u8]) -> Option<Vec<u8>> {
    let (board, moves) = moves()?;
    moves.follow(path).filter(|_| !is_in_job(&board, path))
}

fn moved(call: Syscall, place: Place) -> Option<CString> {
    let path = Some(call.path(place.argument)).filter(|it| !it.is_empty())?;
    let (board, moves) = moves()?;
    let path = if path.starts_with(b"/") {
        path.to_vec()
    } else if moves.are_nested() {
        return None;
    } else {
        // A directory that the process has is the one that it means, even under an old path.
        let start =
            Some(path_of(place.directory)).filter(|it| it.starts_with(b"/") && moves.follow(it).is_none())?;
        [&start[..], b"/", path].concat()
    };
    let moved = moves.follow_through_links(&path, follows_last_link(call))?;
    CString::new(moved).ok().filter(|_| !is_in_job(&board, &path))
}

/// The job directory itself may have been put under an old path.
fn is_in_job(board: &Board<BorrowedFd>, path: &[u8]) -> bool {
    path.starts_with(&[parent(&board.undo()), b"/"].concat())
}

/// For a call that a traced program is about to make with its own path.
pub fn require_same_file(call: Syscall) {
    let id = |directory, path: &[u8]| {
        let directory = if directory < 0 { rustix::fs::CWD } else { crate::syscall::borrow(directory) };
        rustix::fs::statat(directory, path, rustix::fs::AtFlags::empty())
            .ok()
            .map(|it| (it.st_dev, it.st_ino))
    };
    for place in places(call) {
        let path = call.path(place.argument);
        if moved(call, place)
            .is_some_and(|new| id(libc::AT_FDCWD, new.as_bytes()) != id(place.directory, path))
        {
            halt_for_old_path(path);
        }
    }
}

/// For a command that leaves. Its loader's calls are not seen.
#[inline(never)]
pub fn require_own_libraries() {
    for (_, is_code, path) in moves().iter().flat_map(|_| crate::code::mapped_files()) {
        if is_code && new_place(&path).is_some() {
            halt_for_old_path(&path);
        }
    }
}

fn halt_for_old_path(path: &[u8]) {
    let Some((board, _)) = moves() else { return };
    crate::script::halt_by(
        &board,
        &format!(
            "a command has sought {} in a directory that has been moved, and cannot be led to the new place",
            String::from_utf8_lossy(path)
        ),
    )
}

fn follows_last_link(call: Syscall) -> bool {
    use libc::*;
    match call.number {
        SYS_chdir | SYS_stat | SYS_access | SYS_faccessat | SYS_truncate | SYS_chmod | SYS_fchmodat
        | SYS_execve => true,
        SYS_newfstatat | SYS_faccessat2 | SYS_utimensat => call.int(3) & AT_SYMLINK_NOFOLLOW == 0,
        SYS_statx => call.int(2) & AT_SYMLINK_NOFOLLOW == 0,
        _ => (crate::route::place_of(call).and_then(|place| crate::files::flags_of(call, place)))
            .is_some_and(|flags| flags & (O_NOFOLLOW | O_EXCL) == 0),
    }
}
