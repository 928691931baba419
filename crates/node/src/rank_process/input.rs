//! What rank 0 reads as its stdin.

#![expect(clippy::disallowed_methods, reason = "all of this is done by threads that may wait")]

use crate::blocking::{Blocking, Job};
use regrow_shm::Board;
use regrow_shm::late_input::{DATA, Wait};
use regrow_undo::outage::{is_outage, wait_out};
use rustix::io::Errno;
use std::fs::{self, File};
use std::io::{self, PipeWriter};
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::PathBuf;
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

/// Whether a thread on this machine is held in a call that reads `pipe`.
fn is_awaited(pipe: &PipeWriter) -> bool {
    let Ok(own) = fs::read_link(format!("/proc/self/fd/{}", pipe.as_raw_fd())) else { return false };
    let list = |path: PathBuf| fs::read_dir(path).into_iter().flatten().flatten().map(|entry| entry.path());
    let reads = |thread: PathBuf| {
        let call = fs::read_to_string(thread.join("syscall")).ok()?;
        let [number, fd] = *call.split(' ').collect::<Vec<_>>().first_chunk()?;
        [libc::SYS_read, libc::SYS_readv, libc::SYS_splice].contains(&number.parse().ok()?).then_some(())?;
        let fd = u32::from_str_radix(fd.strip_prefix("0x")?, 16).ok()?;
        fs::read_link(thread.join(format!("fd/{fd}"))).ok().filter(|it| *it == own)
    };
    list("/proc".into()).flat_map(|process| list(process.join("task"))).any(|thread| reads(thread).is_some())
}
