//! The kernel's calls for locks on files, in the terms of a [`Lock`]. None of them waits.

use super::lock_records::{Lock, Owner, Strength};
use super::open::open_descriptors;
use libc::*;
use regrow_sys::{Returned, Syscall, borrow, failure};
use std::os::fd::RawFd;
use std::time::Duration;

/// The first and the longest pause between two tries for a lock.
const PAUSES: (Duration, Duration) = (Duration::from_micros(50), Duration::from_millis(4));
const STRENGTHS: [Strength; 3] = [Strength::None, Strength::Shared, Strength::Exclusive];

fn to_flock(lock: &Lock) -> flock {
    let len = if lock.range.end == u64::MAX { 0 } else { lock.range.end - lock.range.start };
    let l_type = [F_UNLCK, F_RDLCK, F_WRLCK][lock.strength as usize] as i16;
    flock { l_type, l_whence: SEEK_SET as i16, l_start: lock.range.start as i64, l_len: len as i64, l_pid: 0 }
}

/// Asks the kernel, and does not wait.
pub(super) fn set(fd: RawFd, lock: &Lock) -> Returned {
    let range = to_flock(lock);
    let (number, command) = match lock.owner {
        Owner::Flock => (SYS_flock, [LOCK_UN, LOCK_SH, LOCK_EX][lock.strength as usize] | LOCK_NB),
        Owner::Process => (SYS_fcntl, F_SETLK),
        Owner::Description => (SYS_fcntl, F_OFD_SETLK),
    };
    Syscall { number, args: [fd as usize, command as usize, &raw const range as usize, 0, 0, 0] }.execute()
}

/// What a query has found: the strength, range and process of a lock that is in the way, or the kernel's error.
pub(super) type Answer = Result<Option<(i16, [i64; 2], i32)>, Returned>;

/// Asks the kernel which lock is in the way.
pub(super) fn test(fd: RawFd, wanted: &Lock) -> Answer {
    let (mut found, command) =
        (to_flock(wanted), if wanted.owner == Owner::Process { F_GETLK } else { F_OFD_GETLK });
    let args = [fd as usize, command as usize, &raw mut found as usize, 0, 0, 0];
    match (Syscall { number: SYS_fcntl, args }).execute() {
        0 => Ok((i32::from(found.l_type) != F_UNLCK).then_some((
            found.l_type,
            [found.l_start, found.l_len],
            found.l_pid,
        ))),
        error => Err(error),
    }
}

/// A query's answer for a lock that only a record shows.
pub(super) fn of_no_process(lock: &Lock) -> Answer {
    let found = to_flock(lock);
    Ok(Some((found.l_type, [found.l_start, found.l_len], -1)))
}

/// Ends the program's query.
pub(super) fn answer(call: Syscall, found: Answer) -> Returned {
    let Some(asked) = call.input::<flock>(2) else { return failure(EFAULT) };
    match found {
        Ok(Some((l_type, [l_start, l_len], l_pid))) => {
            call.output(2, flock { l_type, l_whence: SEEK_SET as i16, l_start, l_len, l_pid })
        }
        Ok(None) => call.output(2, flock { l_type: F_UNLCK as i16, ..asked }),
        Err(error) => return error,
    };
    0
}

/// The kernel has granted `wanted`, but a record is in the way. Leaves what was `held` before, with no gap in between.
pub(super) fn give_back(fd: RawFd, wanted: &Lock, held: &[(RawFd, Lock)]) -> Returned {
    let mut gained = vec![Lock { strength: Strength::None, ..wanted.clone() }];
    // A `flock` that fails to change its strength is lost, as in the kernel.
    for (fd, lock) in held.iter().filter(|(_, it)| it.owner != Owner::Flock || it == wanted) {
        set(*fd, lock);
        lock.cut_from(&mut gained);
    }
    gained.iter().for_each(|lock| _ = set(fd, lock));
    failure(EAGAIN)
}

pub(super) fn is_taken(result: Returned) -> bool {
    result == failure(EAGAIN) || result == failure(EACCES)
}

pub(super) fn waits(call: Syscall) -> bool {
    if call.number == SYS_flock {
        call.int(1) & LOCK_NB == 0
    } else {
        matches!(call.int(1), F_SETLKW | F_OFD_SETLKW)
    }
}

/// Holds back the signals that would interrupt a wait in the kernel, so that they arrive only during a pause.
pub(super) struct Pauses {
    mask: sigset_t,
    can_be_interrupted: bool,
    next: Duration,
}

impl Pauses {
    pub(super) fn begin() -> Pauses {
        // SAFETY: zeros are valid for these types, and the calls only fill them or change this thread's mask.
        unsafe {
            let (mut held, mut mask, mut action) = std::mem::zeroed::<(sigset_t, sigset_t, sigaction)>();
            let mut can_be_interrupted = false;
            for signal in
                (1..=SIGSYS).filter(|it| ![SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGSYS].contains(it))
            {
                sigaction(signal, std::ptr::null(), &mut action);
                if action.sa_sigaction > SIG_IGN && action.sa_flags & SA_RESTART == 0 {
                    sigaddset(&mut held, signal);
                    can_be_interrupted = true;
                }
            }
            pthread_sigmask(SIG_BLOCK, &held, &mut mask);
            Pauses { mask, can_be_interrupted, next: PAUSES.0 }
        }
    }

    /// Whether a signal has interrupted it.
    pub(super) fn pause(&mut self) -> bool {
        let mut time = timespec { tv_sec: 0, tv_nsec: self.next.subsec_nanos().into() };
        self.next = PAUSES.1.min(2 * self.next);
        let args = [0, 0, &raw mut time as usize, &raw const self.mask as usize, size_of::<u64>(), 0];
        Syscall { number: SYS_ppoll, args }.execute() == failure(EINTR) && self.can_be_interrupted
    }
}

impl Drop for Pauses {
    fn drop(&mut self) {
        // SAFETY: this is the mask that the thread had.
        unsafe { pthread_sigmask(SIG_SETMASK, &self.mask, std::ptr::null_mut()) };
    }
}

/// What the call asks for of a file with these flags. `None` if the kernel will refuse it.
pub(super) fn request(call: Syscall, flags: i32, locate: impl FnOnce(i32) -> i64) -> Option<Lock> {
    let command = call.int(1);
    if flags & O_PATH != 0 {
        return None;
    } else if call.number == SYS_flock {
        let strength = [LOCK_UN, LOCK_SH, LOCK_EX].iter().position(|&it| it == command & !LOCK_NB)?;
        return Some(Lock { strength: STRENGTHS[strength], owner: Owner::Flock, range: 0..u64::MAX });
    }
    let asking: flock = call.input(2)?;
    let strength =
        STRENGTHS[[F_UNLCK, F_RDLCK, F_WRLCK].iter().position(|&it| it == asking.l_type.into())?];
    let forbidden = [-1, O_WRONLY, O_RDONLY][strength as usize];
    let origin = match asking.l_whence.into() {
        _ if flags & O_ACCMODE == forbidden && !matches!(command, F_GETLK | F_OFD_GETLK) => return None,
        SEEK_SET => 0,
        whence @ (SEEK_CUR | SEEK_END) => locate(whence),
        _ => return None,
    };
    let here = origin.checked_add(asking.l_start)?;
    let there = here.checked_add(asking.l_len)?;
    let end = if asking.l_len == 0 { u64::MAX } else { here.max(there) as u64 };
    let owner =
        if matches!(command, F_GETLK | F_SETLK | F_SETLKW) { Owner::Process } else { Owner::Description };
    let is_valid = owner == Owner::Process || asking.l_pid == 0;
    Some(Lock { owner, strength, range: here.min(there).try_into().ok().filter(|_| is_valid)?..end })
}

pub(super) fn origin(fd: RawFd, whence: i32) -> i64 {
    let size = || rustix::fs::fstat(borrow(fd)).map(|status| status.st_size as u64);
    (if whence == SEEK_CUR { rustix::fs::tell(borrow(fd)) } else { size() }).unwrap_or(0) as i64
}

/// The kernel shows a process's lock only at the descriptor through which it was taken.
pub(super) fn shown_locks_replaced_by(fd: RawFd, wanted: &Lock) -> Vec<(RawFd, Lock)> {
    let inode = |fd| rustix::fs::fstat(borrow(fd)).ok().map(|it| (it.st_dev, it.st_ino));
    let listed = (wanted.owner == Owner::Process).then(|| open_descriptors().ok()).flatten();
    let (file, owners) = (inode(fd), listed.unwrap_or(vec![fd]));
    let of = |fd| locks_shown_by("self", fd).into_iter().map(move |lock| (fd, lock));
    let all = owners.into_iter().filter(|&other| inode(other) == file).flat_map(of);
    all.filter(|(_, held)| held.owner == wanted.owner && held.meets(wanted)).collect()
}

/// The locks that the kernel shows as taken through a process's descriptor. Some file systems show none.
pub fn locks_shown_by(process: impl std::fmt::Display, fd: RawFd) -> Vec<Lock> {
    let parse = |line: &str| {
        let words: Vec<_> = line.split_whitespace().collect();
        let ["lock:", _, kind, _, access, .., start, last] = words[..] else { return None };
        Some(Lock {
            owner: match kind {
                "FLOCK" => Owner::Flock,
                "OFDLCK" => Owner::Description,
                "POSIX" => Owner::Process,
                _ => return None,
            },
            strength: if access == "READ" { Strength::Shared } else { Strength::Exclusive },
            range: start.parse().ok()?..last.parse().map_or(u64::MAX, |last: u64| last + 1),
        })
    };
    let text = std::fs::read_to_string(format!("/proc/{process}/fdinfo/{fd}"));
    text.unwrap_or_default().lines().filter_map(parse).collect()
}
