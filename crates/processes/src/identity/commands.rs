//! The commands of a restarted rank know it and its threads by their first ids, as in `ps -p PID`, `/proc/PID/status` and `$PPID`.
//!
//! No command gets such an id, and whatever else has one on this computer is hidden from them.

use super::home::{open_as, renew};
use super::procfs::{edit_stat, id_in};
use libc::*;
use regrow_shm::FirstIds;
use regrow_sys::limits::lift_limits;
use regrow_sys::masks::without_signals;
use regrow_sys::procfs::path_of;
use regrow_sys::{Returned, Role, Syscall, role, upcalls};
use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// Whether any of the rank's ids has changed.
static HAVE_CHANGED: AtomicBool = AtomicBool::new(false);

// Whether the call has real ids already.
thread_local!(static IS_TRANSLATED: Cell<bool> = const { Cell::new(false) });

/// Call as a program starts. A copy of the rank inherits what the rank has found.
pub fn watch() {
    let ids = role::find_board().and_then(|board| board.first_ids());
    HAVE_CHANGED.store(ids.is_some_and(|ids| !ids.pairs.is_empty()), Relaxed);
}

/// `None` unless this is a command of such a rank.
fn ids() -> Option<FirstIds> {
    (HAVE_CHANGED.load(Relaxed) && role::is_child()).then(|| Role::Child.board().first_ids())?
}

/// Comes before the rank or a command starts a thread or a process.
pub fn spare_first_ids() -> Option<Returned> {
    let ids = HAVE_CHANGED.load(Relaxed).then(|| role::find_board()?.first_ids())??;
    let _lifted = lift_limits();
    without_signals(|| regrow_snapshot::revived::skip_ids(|| ids.pairs.iter().map(|pair| pair[0])));
    None
}

pub fn with_real_id(mut call: Syscall) -> Syscall {
    for at in regrow_sys::process::arguments_with_ids(call) {
        call.args[at] =
            ids().and_then(|ids| ids.real(call.int(at))).map_or(call.args[at], |real| real as usize);
    }
    call
}

pub fn answer(call: Syscall) -> Option<Returned> {
    (HAVE_CHANGED.load(Relaxed) && role::is_child()).then(|| translate(call).or_else(|| show(call)))?
}

/// Makes a call that has a first id.
#[inline(never)]
fn translate(call: Syscall) -> Option<Returned> {
    if IS_TRANSLATED.take() {
        return None;
    }
    let make = |call| {
        IS_TRANSLATED.set(true);
        let result = upcalls::make(call);
        IS_TRANSLATED.set(false);
        Some(result)
    };
    let Some(place) = call.place() else {
        return Some(with_real_id(call)).filter(|real| real.args != call.args).and_then(make);
    };
    // The path of a directory that is open has real ids.
    let path = call.path(place.argument).iter().any(u8::is_ascii_digit).then(|| absolute_path(call))??;
    let (id, rest) = id_in(&path, b"/proc/")?;
    let (ids, thread) = (ids()?, id_in(rest, b"/task/"));
    let real = |id| ids.real(id).unwrap_or(id);
    let (task, rest) =
        thread.map_or((String::new(), rest), |(tid, rest)| (format!("/task/{}", real(tid)), rest));
    let real = [format!("/proc/{}{task}", real(id)).as_bytes(), rest, b"\0"].concat();
    (real[..real.len() - 1] != path).then(|| make(call.with(place.argument, real.as_ptr() as usize)))?
}

fn absolute_path(call: Syscall) -> Option<Vec<u8>> {
    let place = call.place()?;
    Some(match call.path(place.argument) {
        path if place.directory == AT_FDCWD || path.starts_with(b"/") || path.is_empty() => path.to_vec(),
        path => [&path_of(place.directory)[..], b"/", path].concat(),
    })
}

/// Makes a call whose answer may have a real id.
#[inline(never)]
fn show(call: Syscall) -> Option<Returned> {
    match call.number {
        SYS_getppid => ids()?.first(call.execute() as i32).map(Into::into),
        SYS_read | SYS_pread64 | SYS_readv => renew(call, &show_contents),
        SYS_getdents64 if path_of(call.int(0)) == b"/proc" => {
            let ids = ids()?;
            crate::script::ids::check(&Role::Child.board(), call);
            super::listing::renumber(call, |id| {
                ids.first(id).or_else(|| ids.real(id).is_none().then_some(id))
            })
        }
        _ => {
            let path = call.open_flags().and_then(|_| absolute_path(call))?;
            matches!(id_in(&path, b"/proc/")?.1, b"/stat" | b"/status")
                .then(|| open_as(call, &path, &show_contents))?
        }
    }
}

/// Puts first ids into a `stat` or a `status`.
fn show_contents(text: &[u8]) -> Option<Vec<u8>> {
    let ids = ids()?;
    let show = |id: &str| ids.first(id.parse().ok()?).map(|first| first.to_string());
    if !text.starts_with(b"Name:") {
        let is_ranks = show(str::from_utf8(text.split(|&byte| byte == b' ').next()?).ok()?).is_some();
        return edit_stat(text, |field, id| match field {
            1 | 4 => show(id),
            _ => (field == 22 && is_ranks).then(|| ids.start.to_string()),
        });
    }
    let edit = |line: &str| {
        let (name, id) = line.split_once(":\t").filter(|it| ["Tgid", "Pid", "PPid"].contains(&it.0))?;
        Some(format!("{name}:\t{}", show(id)?))
    };
    let lines = str::from_utf8(text).ok()?.lines();
    Some(String::from_iter(lines.map(|line| edit(line).unwrap_or_else(|| line.into()) + "\n")).into())
}
