//! Makes the paths of a rank, its script and its children lead into the [stand-in for their `TMPDIR`](regrow_undo::redirects).

use regrow_shm::Board;
use regrow_sys::procfs::path_of;
use regrow_sys::{Place, Returned, Syscall, at, halt_by, role};
use regrow_undo::redirects::Redirects;
use std::cell::Cell;
use std::ffi::CString;
use std::os::fd::BorrowedFd;
use std::sync::atomic::{AtomicPtr, Ordering};

/// The latest leg in which this process has looked, and what it found. No lock would be safe in a handler or after a fork.
static KNOWN: AtomicPtr<(u32, Option<Redirects>)> = AtomicPtr::new(std::ptr::null_mut());

/// The result of a call that was not made, because it [is outdated](is_outdated). No program gets it from the kernel.
pub const FOLLOW_AGAIN: Returned = -513;

thread_local!(static FOLLOWED_IN_LEG: Cell<Option<u32>> = const { Cell::new(None) });

/// Whether the job has been stopped and resumed since the paths of this thread's call were followed.
pub fn is_outdated() -> bool {
    FOLLOWED_IN_LEG.get().is_some_and(|leg| Board::inherited().is_some_and(|board| board.leg() != leg))
}

/// The call to make in the place of this one. `paths` keeps what that points to.
#[inline(never)]
pub fn follow(call: Syscall, paths: &mut Vec<CString>) -> Syscall {
    // A thread may be cancelled anywhere in a wait, and the way to a thread-local variable cannot be unwound.
    if !call.has_path() {
        return call;
    }
    follow_paths(call, paths)
}

#[inline(never)]
fn follow_paths(mut call: Syscall, paths: &mut Vec<CString>) -> Syscall {
    if !regrow_threads::is_inside() {
        FOLLOWED_IN_LEG.set(None);
    }
    for place in call.places() {
        if let Some(path) = redirected(call, place) {
            call = call.with(place.argument, paths.push_mut(path).as_ptr() as usize);
        }
    }
    call
}

fn redirects() -> Option<(Board<BorrowedFd<'static>>, &'static Redirects)> {
    let board = role::find_board()?;
    let leg = board.leg();
    if !regrow_threads::is_inside() {
        FOLLOWED_IN_LEG.set(FOLLOWED_IN_LEG.get().or(Some(leg)));
    }
    if leg == 0 {
        return None;
    }
    // SAFETY: what it points to is never changed or freed.
    let redirects = match unsafe { KNOWN.load(Ordering::Acquire).as_ref() } {
        Some((of, redirects)) if *of == leg => redirects,
        _ => {
            let redirects = crate::outage::patiently(|_| Redirects::read(&board.undo()))
                .unwrap_or_else(|errno| halt_by(&board, &super::complaint(errno)));
            let known = Box::leak(Box::new((leg, redirects)));
            KNOWN.store(known, Ordering::Release);
            &known.1
        }
    };
    Some((board, redirects.as_ref()?))
}

/// Where a path that has no links now leads, if that is elsewhere.
pub fn new_place(path: &[u8]) -> Option<Vec<u8>> {
    redirects()?.1.follow(path)
}

fn redirected(call: Syscall, place: Place) -> Option<CString> {
    let path = Some(call.path(place.argument)).filter(|it| !it.is_empty())?;
    let (_, redirects) = redirects()?;
    // `mkdir -p` walks down an absolute path by relative steps.
    let path = match path.starts_with(b"/") {
        true => path.to_vec(),
        false => [&path_of(place.directory)[..], b"/", path].concat(),
    };
    CString::new(redirects.follow(&path)?).ok()
}

/// For a call that a traced program is about to make with its own path.
pub fn require_same_file(call: Syscall) {
    let id = |directory, path: &[u8]| {
        let directory = at(directory);
        rustix::fs::statat(directory, path, rustix::fs::AtFlags::empty())
            .ok()
            .map(|it| (it.st_dev, it.st_ino))
    };
    for place in call.places() {
        let path = call.path(place.argument);
        if redirected(call, place)
            .is_some_and(|new| id(libc::AT_FDCWD, new.as_bytes()) != id(place.directory, path))
        {
            halt_for_old_path(path);
        }
    }
}

fn halt_for_old_path(path: &[u8]) {
    let Some((board, _)) = redirects() else { return };
    halt_by(
        &board,
        &format!(
            "a command has sought {} in a `TMPDIR` that has been replaced, and cannot be led to the new place",
            String::from_utf8_lossy(path)
        ),
    )
}
