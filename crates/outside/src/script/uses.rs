//! The paths that a rank, its children and its script use after `MPI_Finalize`, in a log in the job directory.
//!
//! No script is past its program before every rank has come that far. So these logs show whether anybody can have seen
//! what the [last lines](super::last_lines) of another rank's script did. Each use is noted before it is made.
//!
//! ```text
//! claims/uses/7.2         rank 7, incarnation 2
//! claims/uses/7.2.lost    it may have used anything
//! ```

use super::changes::{cannot_be_watched, is_a_file};
use crate::files::{Log, Place, frame, frames, is_in_system, join, parent, path_of, second_place};
use crate::outage::patiently;
use crate::syscall::Syscall;
use libc::*;
use regrow_shm::{Board, Uses};
use rustix::fs::OFlags;
use rustix::io::{Errno, Result};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::os::fd::{BorrowedFd, RawFd};
use std::sync::Mutex;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Whoever has used so much is not followed any further.
const LONGEST: u64 = 256 << 10;
/// As many symbolic links as the kernel follows.
const MOST_LINKS: usize = 40;

/// What this process has noted. To forget it only makes the log longer.
static NOTED: Mutex<BTreeSet<u64>> = Mutex::new(BTreeSet::new());

#[derive(Serialize, Deserialize)]
pub struct Use {
    /// It is absolute, and has no symbolic link before its last part.
    path: Vec<u8>,
    is_listing: bool,
}

impl Use {
    /// Whether it can have shown or changed what is called `path`.
    pub fn meets(&self, path: &[u8]) -> bool {
        matches!(self.path.strip_prefix(path), Some([] | [b'/', ..]))
            || self.is_listing && parent(path) == self.path
    }
}

/// Uses of the system's own files are left out.
pub fn is_followed(path: &[u8]) -> bool {
    path.starts_with(b"/") && is_a_file(path) && !is_in_system(path)
}

fn name(board: &Board<BorrowedFd>) -> Vec<u8> {
    format!("uses/{}.{}", board.rank(), board.incarnation()).into()
}

/// The rank has passed the barrier of `MPI_Finalize`. Without a log it counts as having used anything.
pub fn begin(board: &Board<BorrowedFd>, has_unseen_company: bool) {
    let (log, _lifted) = (Log::of_rank(board), crate::lift_limits());
    let has_scripts = rustix::fs::stat(log.path(b"scripts")).is_ok();
    if has_scripts && board.uses() == Uses::Unnoted {
        board.set_uses(Uses::Noted);
        if log.open(&name(board), OFlags::empty()).is_err() || has_unseen_company {
            give_up(board);
        }
    }
}

pub fn give_up(board: &Board<BorrowedFd>) {
    let (log, _lifted) = (Log::of_rank(board), crate::lift_limits());
    let lost = [&name(board)[..], b".lost"].concat();
    // A new name needs no room.
    let rename = || rustix::fs::rename(log.path(&name(board)), log.path(&lost));
    let mark = |errno| match errno {
        // The rank has no log at all, which says as much.
        Errno::NOENT if board.incarnation() == 0 => Ok(()),
        _ => log.open(&lost, OFlags::empty()).map(drop),
    };
    if let Err(errno) = patiently(|_| rename().or_else(mark)) {
        super::halt_by(board, &format!("its script cannot use the job directory: {errno}"));
    }
    board.set_uses(Uses::Lost);
}

/// Call as a program starts. Says whether it may use files unseen, when that has come to matter.
pub fn note_program(board: &Board<BorrowedFd>) -> bool {
    let is_unseen = board.uses() != Uses::Unnoted && crate::patch::program_bypasses_library();
    if is_unseen && board.uses() == Uses::Noted {
        give_up(board);
    }
    is_unseen
}

/// Comes before each call.
pub fn note(board: &Board<BorrowedFd>, call: Syscall) {
    if board.uses() != Uses::Noted || call.number == SYS_close {
        return;
    } else if matches!(call.number, SYS_execveat | SYS_openat2 | SYS_io_setup | SYS_io_uring_setup)
        || call.number == SYS_execve && cannot_be_watched(call)
    {
        return give_up(board);
    }
    let program = (call.number == SYS_execve).then_some(Place { directory: AT_FDCWD, argument: 0 });
    let places = [crate::route::place_of(call), second_place(call), program].into_iter().flatten();
    let descriptors: &[usize] = match call.number {
        SYS_mmap => &[4],
        SYS_sendfile => &[0, 1],
        SYS_copy_file_range | SYS_splice => &[0, 2],
        SYS_getcwd | SYS_close_range | SYS_dup | SYS_dup2 | SYS_dup3 => &[],
        _ if crate::route::takes_descriptor(call) => &[0],
        _ => &[],
    };
    let paths = places.flat_map(|place| trail(call, place));
    let paths =
        paths.chain(descriptors.iter().map(|&index| call.int(index)).filter(|&fd| fd >= 0).map(name_of));
    for path in paths.filter(|path| is_followed(path)) {
        let (log, entry) =
            (Log::of_rank(board), frame(&Use { path, is_listing: call.number == SYS_getdents64 }));
        // A process may be restored in another leg.
        let digest = xxh3_64_with_seed(&entry, xxh3_64(&log.directory));
        if NOTED.try_lock().is_ok_and(|noted| noted.contains(&digest)) {
            continue;
        }
        let _lifted = crate::lift_limits();
        let append = |_| {
            let file = log.open(
                &name(board),
                OFlags::APPEND | if board.spans_hosts() { OFlags::SYNC } else { OFlags::empty() },
            )?;
            log.write(&file, &entry).and(rustix::fs::tell(&file))
        };
        if !patiently(append).is_ok_and(|len| len <= LONGEST) {
            return give_up(board);
        }
        let _ = NOTED.try_lock().map(|mut noted| noted.insert(digest));
    }
}

fn name_of(fd: RawFd) -> Vec<u8> {
    let path = if fd < 0 { super::link(crate::threads::real_pid() as u32, "cwd") } else { path_of(fd) };
    path.strip_suffix(b" (deleted)").unwrap_or(&path).to_vec()
}

/// The names that decide where a path leads, apart from the directories above them. The last is where it ends.
pub fn trail(call: Syscall, place: Place) -> Vec<Vec<u8>> {
    let parts = |path: &[u8]| Vec::from_iter(path.rsplit(|&byte| byte == b'/').map(<[u8]>::to_vec));
    let path = call.path(place.argument);
    let mut at = if path.starts_with(b"/") { b"/".to_vec() } else { name_of(place.directory) };
    let (mut rest, mut trail) = (parts(path), Vec::new());
    while let Some(part) = rest.pop() {
        let next = join(&at, &part);
        match &part[..] {
            b"" | b"." => {}
            b".." => at = parent(trail.push_mut(at)).to_vec(),
            _ => match rustix::fs::readlink(&next[..], Vec::new()) {
                Ok(target) if trail.len() < MOST_LINKS => {
                    let target = target.as_bytes().strip_suffix(b" (deleted)").unwrap_or(target.as_bytes());
                    rest.extend(parts(target));
                    trail.push(next);
                    at = if target.starts_with(b"/") { b"/".to_vec() } else { at };
                }
                Err(Errno::INVAL) => at = next,
                // The rest may lead somewhere by the time of the call.
                _ => {
                    at = next;
                    trail.push(at.clone());
                }
            },
        }
    }
    trail.push(at);
    trail
}

/// All that the other ranks have used. `None` if that is not known.
pub fn of_others(log: &Log) -> Result<Option<Vec<Use>>> {
    let (mut uses, mut ranks) = (Vec::new(), BTreeSet::from([log.rank]));
    for name in log.list(b"uses")? {
        let rank = name.split('.').next().and_then(|rank| rank.parse().ok());
        let Some(rank) = rank.filter(|&rank| rank != log.rank) else { continue };
        let read = log.read(format!("uses/{name}").as_bytes(), u64::MAX)?;
        let Some((mut bytes, _)) = read.filter(|_| !name.ends_with(".lost")) else { return Ok(None) };
        uses.extend(frames::<Use>(&mut bytes));
        ranks.insert(rank);
    }
    Ok((ranks.len() == log.ranks as usize).then_some(uses))
}
