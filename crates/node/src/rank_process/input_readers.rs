//! Finds out from `/proc` whether a process that is not watched waits for a pipe.

#![expect(clippy::disallowed_methods, reason = "all of this is done by threads that may wait")]

use std::fs::{self, File};
use std::io::PipeWriter;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

/// Whether a thread on this machine is held in a call that waits for `pipe` alone.
pub fn is_awaited(pipe: &PipeWriter) -> bool {
    let Ok(own) = fs::read_link(format!("/proc/self/fd/{}", pipe.as_raw_fd())) else { return false };
    let list = |path: PathBuf| fs::read_dir(path).into_iter().flatten().flatten().map(|entry| entry.path());
    let waits = |thread: PathBuf| {
        let is_own = |fd: &u64| fs::read_link(thread.join(format!("fd/{fd}"))).is_ok_and(|it| it == own);
        awaited_by(&thread).is_some_and(|fds| !fds.is_empty() && fds.iter().all(is_own))
    };
    list("/proc".into()).flat_map(|process| list(process.join("task"))).any(waits)
}

/// The descriptors that the thread with this directory in `/proc` reads or polls, if that has no timeout.
fn awaited_by(thread: &Path) -> Option<Vec<u64>> {
    const MOST: u64 = 1024;
    let call = fs::read_to_string(thread.join("syscall")).ok()?;
    let (number, args) = call.split_once(' ')?;
    let args =
        Vec::from_iter(args.split(' ').map_while(|it| u64::from_str_radix(it.strip_prefix("0x")?, 16).ok()));
    let memory = |address: u64, len: u64| {
        let mut bytes = vec![0; if address == 0 { 0 } else { len as usize }];
        File::open(thread.join("mem")).ok()?.read_exact_at(&mut bytes, address).ok().map(|()| bytes)
    };
    let polled = |address, count: u64| {
        let entries = memory(address, (count <= MOST).then(|| count * size_of::<libc::pollfd>() as u64)?)?;
        let fd = |entry: &[u8]| u64::try_from(i32::from_ne_bytes(*entry.first_chunk()?)).ok();
        Some(entries.chunks(size_of::<libc::pollfd>()).filter_map(fd).collect())
    };
    match (number.parse().ok()?, *args.first_chunk::<5>()?) {
        (libc::SYS_read | libc::SYS_readv | libc::SYS_splice, [fd, ..]) => Some(vec![fd]),
        (libc::SYS_poll | libc::SYS_ppoll | libc::SYS_select | libc::SYS_pselect6, _)
            if !is_held_by_a_poll(thread) =>
        {
            None
        }
        (libc::SYS_poll, [entries, count, timeout, ..]) if (timeout as i32) < 0 => polled(entries, count),
        (libc::SYS_ppoll, [entries, count, 0, ..]) => polled(entries, count),
        (libc::SYS_select | libc::SYS_pselect6, [count @ ..=MOST, read, write, except, 0]) => {
            let sets = [read, write, except].map(|set| memory(set, count.div_ceil(8)));
            let sets = sets.into_iter().collect::<Option<Vec<_>>>()?;
            let has = |set: &Vec<u8>, fd: u64| {
                set.get(fd as usize / 8).is_some_and(|bits| bits >> (fd % 8) & 1 == 1)
            };
            Some((0..count).filter(|&fd| sets.iter().any(|set| has(set, fd))).collect())
        }
        _ => None,
    }
}

/// A second thread often watches stdin only in case something comes, and an alarm is a timeout too.
fn is_held_by_a_poll(thread: &Path) -> bool {
    let status = fs::read_to_string(thread.join("status")).unwrap_or_default();
    let field = |name| status.lines().find_map(|line| line.strip_prefix(name)).map(str::trim);
    let caught = field("SigCgt:").and_then(|mask| u64::from_str_radix(mask, 16).ok());
    field("Pid:") == field("Tgid:") && caught.is_some_and(|mask| mask >> (libc::SIGALRM - 1) & 1 == 0)
}
