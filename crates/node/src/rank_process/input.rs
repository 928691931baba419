//! What rank 0 reads as its stdin.

#![expect(clippy::disallowed_methods, reason = "all of this is done by threads that may wait")]

use crate::blocking::{Blocking, Job};
use regrow_shm::Board;
use regrow_shm::late_input::{DATA, Wait};
use regrow_undo::outage::{is_outage, wait_out};
use rustix::io::Errno;
use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::path::PathBuf;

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
        return pipe_from(file, directory.path().to_owned()).map(Some);
    } else if len.is_none() {
        board.note_late_input();
    }
    Ok((len != Some(0)).then_some(file))
}

/// With protection off no call is diverted, so only a real pipe can make a reader wait.
fn pipe_from(mut late: File, job: PathBuf) -> io::Result<File> {
    let (reader, mut writer) = io::pipe()?;
    std::thread::Builder::new().name("stdin".into()).spawn(move || {
        let mut wait = Wait::default();
        let has_come = std::iter::repeat_with(|| wait.has_come(&job)).find(|it| *it != Ok(false));
        if has_come != Some(Ok(true)) || io::copy(&mut late, &mut writer).is_err() {
            // To close the pipe would say that this was all.
            tracing::warn!("rank 0 will wait for ever for whatever it has not had of its stdin");
            std::mem::forget(writer);
        }
    })?;
    Ok(OwnedFd::from(reader).into())
}
