//! The commands of a restarted rank know it by its first id, as in `ps -p PID`, `/proc/PID/status` and `$PPID`.
//!
//! Whatever has that id on this computer is hidden from them.

#![allow(non_upper_case_globals, reason = "the kernel's names")]

use super::procfs::{edit_stat, id_in};
use crate::files::{flags_of, path_of};
use crate::route::{self, place_of};
use crate::syscall::{Returned, Syscall, buffer};
use crate::threads::real_pid;
use libc::*;
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};

/// The rank's first id, and its real one.
static IDS: [AtomicI32; 2] = [const { AtomicI32::new(0) }; 2];

/// Call as a program starts. A copy of the rank inherits what the rank has found.
pub fn watch() {
    if let Some(board) = regrow_shm::Board::lent().or_else(regrow_shm::Board::inherited) {
        IDS.iter().zip(board.rank_ids()).for_each(|(kept, id)| kept.store(id, Relaxed));
    }
}

/// `None` unless this is a command, and the two differ.
fn ids() -> Option<[i32; 2]> {
    let [first, real] = IDS.each_ref().map(|id| id.load(Relaxed));
    (first != real && crate::undoing::others::is_child()).then_some([first, real])
}

/// A command that has been given the first id itself, or whose child has, means that process by it.
pub fn with_real_id(mut call: Syscall) -> Syscall {
    let Some([first, real]) = ids() else { return call };
    let is_own = || first == real_pid() || crate::script::parent_of(first as u32) == Some(real_pid() as u32);
    let arguments = super::ids::arguments_with_ids(call);
    call.args[arguments]
        .iter_mut()
        .filter(|id| **id as i32 == first && !is_own())
        .for_each(|id| *id = real as usize);
    call
}

pub fn answer(call: Syscall) -> Option<Returned> {
    answer_with(call, ids()?)
}

#[inline(never)]
fn answer_with(call: Syscall, [first, real]: [i32; 2]) -> Option<Returned> {
    let translated = with_real_id(call);
    match call.number {
        _ if translated.args != call.args => return Some(route::make(translated)),
        SYS_getppid => return (call.execute() == real.into()).then_some(first.into()),
        SYS_getdents64 if path_of(call.int(0)) == b"/proc" => return list(call, [first, real]),
        _ => {}
    }
    let place = place_of(call)?;
    let path = match call.path(place.argument) {
        path if place.directory == AT_FDCWD || path.starts_with(b"/") || path.is_empty() => path.to_vec(),
        path => [&path_of(place.directory)[..], b"/", path].concat(),
    };
    let (pid, rest) = id_in(&path, b"/proc/")?;
    if pid == first {
        let path = [format!("/proc/{real}").as_bytes(), rest, b"\0"].concat();
        return Some(route::make(call.with(place.argument, path.as_ptr() as usize)));
    }
    flags_of(call, place)?;
    let show = |id: &str| (id.parse() == Ok(real)).then(|| first.to_string());
    match rest {
        b"/stat" => super::home::open_as(call, &|line| {
            edit_stat(line, |field, id| matches!(field, 1 | 4).then(|| show(id))?)
        }),
        b"/status" => super::home::open_as(call, &|text| {
            let edit = |line: &str| {
                let (name, id) =
                    line.split_once(":\t").filter(|it| ["Tgid", "Pid", "PPid"].contains(&it.0))?;
                Some(format!("{name}:\t{}", show(id)?))
            };
            let lines = str::from_utf8(text).ok()?.lines();
            Some(String::from_iter(lines.map(|line| edit(line).unwrap_or_else(|| line.into()) + "\n")).into())
        }),
        _ => None,
    }
}

/// `getdents64` in `/proc`. Each entry has its length at byte 16, and its name from byte 19.
fn list(call: Syscall, [first, real]: [i32; 2]) -> Option<Returned> {
    /// The rank's entry may grow by this much.
    const GROWTH: usize = 8;
    let room = (call.args[2] as u32 as usize).checked_sub(GROWTH)?;
    crate::script::ids::check(&regrow_shm::Board::lent()?, call, None);
    let mut shown = Vec::new();
    while shown.is_empty() {
        let result = call.with(2, room).execute();
        if result <= 0 {
            return Some(result);
        }
        // SAFETY: the kernel has just filled this.
        let mut rest = &*unsafe { buffer(call.args[1], result as usize) };
        while let Some(head) = rest.first_chunk::<19>() {
            let entry = rest.split_off(..usize::from(u16::from_ne_bytes([head[16], head[17]])))?;
            match id_in(entry[19..].split(|&byte| byte == 0).next()?, b"").map(|(id, _)| id) {
                Some(id) if id == first => {}
                Some(id) if id == real => {
                    let mut entry = [&head[..], first.to_string().as_bytes()].concat();
                    let len = (entry.len() + 1).next_multiple_of(8);
                    entry.resize(len, 0);
                    entry[16..18].copy_from_slice(&(len as u16).to_ne_bytes());
                    shown.extend(entry);
                }
                _ => shown.extend(entry),
            }
        }
    }
    // SAFETY: the kernel would have been free to fill this much.
    unsafe { buffer(call.args[1], shown.len()) }.copy_from_slice(&shown);
    Some(shown.len() as Returned)
}
