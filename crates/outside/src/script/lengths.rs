//! The status of a file that a script is writing again, as in `exec >log; [ -f log ]`.
//!
//! The file already has what the first run wrote later. So a hollow file in the job directory is emptied and lengthened
//! in its place, and the script is given the length and the times of that.

use super::board;
use super::changes::named_file;
use super::history::in_job_directory;
use crate::syscall::Syscall;
use libc::*;
use rustix::fs::{Mode, OFlags, Stat};
use rustix::io::Errno;
use std::os::fd::RawFd;

/// A longer file is no log, and each write to it would cost one in the job directory.
const LONGEST: i64 = 1 << 20;

/// A file's device and inode.
pub type File = (u64, u64);

fn name((device, inode): File) -> Vec<u8> {
    format!("length-{}-{}-{device:x}-{inode:x}", board().rank(), board().incarnation()).into()
}

/// The status of the hollow file, if all that this incarnation has done to `file` is to empty it and write it in order.
pub fn hollow(file: File) -> Option<Stat> {
    in_job_directory(|log| match rustix::fs::stat(log.path(&name(file))) {
        Err(Errno::NOENT) => Ok(None),
        status => status.map(Some),
    })
}

fn followed(fd: RawFd) -> Option<File> {
    let status = (super::is_repeating() && !board().has_checkpoint()).then(|| named_file(fd))??;
    (status.st_size <= LONGEST).then_some((status.st_dev, status.st_ino))
}

/// The script takes `fd` to have just been emptied.
pub fn begin(fd: RawFd) {
    if let Some(file) = followed(fd) {
        let _lifted = crate::lift_limits();
        in_job_directory(|log| log.open(&name(file), OFlags::TRUNC));
    }
}

/// The script is about to write `len` bytes at `start`.
pub fn extend(fd: RawFd, start: u64, len: u64) {
    let Some(file) = followed(fd).filter(|_| len > 0) else { return };
    let _lifted = crate::lift_limits();
    match hollow(file) {
        // Something else has written the bytes in between.
        Some(status) if start > status.st_size as u64 => give_up(fd),
        Some(_) => drop(in_job_directory(|log| {
            let flags = OFlags::WRONLY | OFlags::CLOEXEC;
            match rustix::fs::open(log.path(&name(file)), flags, Mode::empty()) {
                Err(Errno::NOENT) => Ok(0),
                hollow => rustix::io::pwrite(hollow?, &[0], start + len - 1),
            }
        })),
        None => {}
    }
}

/// The script is about to change the length in another way.
pub fn give_up(fd: RawFd) {
    if let Some(file) = followed(fd) {
        in_job_directory(|log| match rustix::fs::unlink(log.path(&name(file))) {
            Err(Errno::NOENT) => Ok(()),
            result => result,
        });
    }
}

/// `call` has filled in a status. If that is of `file`, and not of a link to it, it gets the length and the times of `hollow`.
pub fn show(call: Syscall, file: File, hollow: &Stat) {
    let blocks = |block: u64| (hollow.st_size as u64).next_multiple_of(block.max(512)) / 512;
    if call.number == SYS_statx {
        let Some(mut it) = call.input::<statx>(4).filter(|it| it.stx_ino == file.1) else { return };
        (it.stx_size, it.stx_blocks) =
            (hollow.st_size as u64, it.stx_blocks.min(blocks(it.stx_blksize.into())));
        (it.stx_mtime.tv_sec, it.stx_mtime.tv_nsec) = (hollow.st_mtime, hollow.st_mtime_nsec as u32);
        it.stx_ctime = it.stx_mtime;
        return call.output(4, it);
    }
    let at = if call.number == SYS_newfstatat { 2 } else { 1 };
    let Some(mut it) = call.input::<stat>(at).filter(|it| it.st_ino == file.1) else { return };
    (it.st_size, it.st_blocks) = (hollow.st_size, it.st_blocks.min(blocks(it.st_blksize as u64) as i64));
    (it.st_mtime, it.st_mtime_nsec) = (hollow.st_mtime, hollow.st_mtime_nsec as i64);
    (it.st_ctime, it.st_ctime_nsec) = (it.st_mtime, it.st_mtime_nsec);
    call.output(at, it);
}
