//! What rank 0 reads as its stdin.

#![expect(clippy::disallowed_methods, reason = "all of this is done by threads that may wait")]

use crate::blocking::{Blocking, Job};
use regrow_shm::Board;
use regrow_shm::late_input::{DATA, END, Wait};
use regrow_undo::outage::{is_outage, wait_out};
use rustix::io::Errno;
use std::fs::{self, File};
use std::io::{self, PipeWriter};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

/// How often the readers of a stdin that is lost are looked for.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// `None` if it is empty. Every job has one of the two files, so that no error can pass for an empty stdin.
pub fn open(job: &Job, board: &Board<File>, blocking: &Blocking) -> io::Result<Option<File>> {
    let directory = job.directory(blocking);
    let may_pass = |error: &io::Error| Errno::from_io_error(error).is_some_and(is_outage);
    let opened = wait_out(may_pass, |_| match File::open(directory.input()) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            Ok((File::open(directory.path().join(DATA))?, None))
        }
        opened => opened.and_then(|file| file.metadata().map(|status| (file, Some(status.len())))),
    });
    let (file, len) = opened
        .and_then(|opened| wait_out(may_pass, |_| directory.check_input([DATA, END])).map(|()| opened))
        .map_err(|error| io::Error::other(format!("{}, its stdin: {error}", directory.input().display())))?;
    if len.is_none() && !job.description().protection {
        return pipe_from(file, directory.path().to_owned(), Board(board.0.try_clone()?)).map(Some);
    } else if len.is_none() {
        board.note_late_input();
    }
    Ok((len != Some(0)).then_some(file))
}

/// With protection off no call is diverted, so only a real pipe can make a reader wait.
fn pipe_from(mut late: File, job: PathBuf, board: Board<File>) -> io::Result<File> {
    let (reader, mut writer) = io::pipe()?;
    std::thread::Builder::new().name("stdin".into()).spawn(move || {
        let mut wait = Wait::default();
        let has_come = std::iter::repeat_with(|| wait.has_come(&job)).find(|it| *it != Ok(false));
        let cause = match has_come {
            Some(Err(cause)) => cause,
            _ => match io::copy(&mut late, &mut writer) {
                Err(cause) if cause.kind() != io::ErrorKind::BrokenPipe => {
                    format!("it cannot be read: {cause}")
                }
                _ => return,
            },
        };
        // To close the pipe would say that this was all. A job that never reads it can do without.
        while !is_awaited(&writer) {
            std::thread::sleep(LOOK_EVERY);
        }
        board.complain(&format!("it reads its stdin, which is lost because {cause}"));
        board.kill_first_process();
        std::mem::forget(writer);
    })?;
    Ok(OwnedFd::from(reader).into())
}

/// Whether a thread on this machine is held in a call that waits for `pipe` alone.
fn is_awaited(pipe: &PipeWriter) -> bool {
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
