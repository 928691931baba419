//! Says, in an extended attribute, what a rank's own calls have left in a file (`own_calls`). A successor may write over
//! that again, and over nothing else.
//!
//! It is set before each change, to the contents before and after it, so it is true wherever the rank fails. Only
//! the bytes that are about to be lost are read for that. After any other change it no longer fits.

use super::location::{proc_path, reopen};
use super::{descriptors::parts, flags_of};
use crate::syscall::{Syscall, borrow, buffer};
use crate::undoing::calls::changed_through_descriptor;
use libc::*;
use regrow_shm::{Board, fd};
use rustix::fs::{OFlags, XattrFlags};
use rustix::io::{Errno, Result};
use std::ops::Range;
use std::os::fd::{AsRawFd, RawFd};

const ATTRIBUTE: &str = "user.regrow.written";

const PIECE: usize = 1 << 16;

/// A length, and the [`sum`] of the bytes.
type Contents = (u64, u128);

fn noted(fd: RawFd) -> Result<[Contents; 2]> {
    let mut value = [0; 64];
    let len = rustix::fs::getxattr(proc_path(fd), ATTRIBUTE, &mut value[..])?;
    match postcard::from_bytes::<(u32, _)>(&value[..len]) {
        Ok((rank, contents)) if rank == Board(borrow(fd::BOARD)).rank() => Ok(contents),
        _ => Err(Errno::NODATA),
    }
}

fn note(fd: RawFd, contents: [Contents; 2]) -> Result<()> {
    let value = postcard::to_stdvec(&(Board(borrow(fd::BOARD)).rank(), contents)).expect("a Vec has room");
    rustix::fs::setxattr(proc_path(fd), ATTRIBUTE, &value, XattrFlags::empty())
}

/// A checksum of bytes that lie at `start` in a file. Those of a file's parts add up, and zeros count for nothing.
fn sum(start: u64, bytes: &[u8]) -> u128 {
    let skipped = (start % 8) as usize;
    let (first, rest) = bytes.split_at(bytes.len().min(8 - skipped));
    let word = |skipped: usize, bytes: &[u8]| {
        let mut word = [0; 8];
        word[skipped..][..bytes.len()].copy_from_slice(bytes);
        u128::from(u64::from_le_bytes(word))
    };
    let weight = |index: u64| u128::from(xxhash_rust::xxh3::xxh3_64(&index.to_le_bytes()) | 1);
    let words = [word(skipped, first)].into_iter().chain(rest.chunks(8).map(|bytes| word(0, bytes)));
    words.zip(start / 8..).fold(0, |total, (word, index)| total.wrapping_add(word * weight(index)))
}

/// Where a write at `start` will end, and the sum of its bytes. Like the kernel, it stops at memory that cannot be read.
fn sum_of_write(start: u64, call: Syscall) -> (u64, u128) {
    let buffers = match call.number {
        SYS_write | SYS_pwrite64 => vec![(call.args[1], call.args[2])],
        _ => parts(call).map(|part| (part.as_ptr() as usize, part.len())).collect(),
    };
    let (mut end, mut total) = (start, 0u128);
    for (address, len) in buffers {
        let mut piece = vec![0u8; len.min(PIECE)];
        for done in (0..len).step_by(PIECE) {
            let wanted = PIECE.min(len - done);
            let (to, from) = ([piece.as_mut_ptr() as usize, wanted], [address + done, wanted]);
            let args =
                [crate::threads::real_pid() as usize, to.as_ptr() as usize, 1, from.as_ptr() as usize, 1, 0];
            let bytes = match (Syscall { number: SYS_process_vm_readv, args }).execute_for_regrow() {
                copied @ 0.. => &piece[..copied as usize],
                refused if refused == -i64::from(EFAULT) => &[],
                // SAFETY: the kernel would read this buffer.
                _ => &*unsafe { buffer(address + done, wanted) },
            };
            total = total.wrapping_add(sum(end, bytes));
            end = end.saturating_add(bytes.len() as u64);
            if bytes.len() < wanted {
                return (end, total);
            }
        }
    }
    (end, total)
}

/// The call may be about to change a file of that `size`, or has just opened and emptied it.
pub fn before_change(fd: RawFd, size: u64, call: Syscall) {
    let noted = noted(fd).ok().map(|it| it[1]).filter(|last| last.0 == size);
    let last = if size == 0 { Some((0, 0)) } else { noted };
    let cut_to = |len: u64| (len, len..size, 0);
    let (len, lost, added) = match call.number {
        SYS_write | SYS_pwrite64 | SYS_writev | SYS_pwritev | SYS_pwritev2 => {
            let start = match changed_through_descriptor(call) {
                Some((_, range)) if !range.is_empty() => range.start,
                // Replay gets past an append only if it has emptied the file, and that is noted.
                _ if noted.is_some() => size,
                _ => return,
            };
            let (end, added) = sum_of_write(start, call);
            (if end > start { size.max(end) } else { size }, start..end.min(size), added)
        }
        SYS_truncate | SYS_ftruncate => cut_to(call.args[1] as u64),
        _ if crate::route::place_of(call)
            .and_then(|at| flags_of(call, at))
            .is_some_and(|it| it & O_TRUNC != 0) =>
        {
            cut_to(0)
        }
        _ => return,
    };
    let kept = || match last {
        _ if lost == (0..size) => Some(0),
        _ if lost.is_empty() => Some(last?.1),
        _ => Some(last?.1.wrapping_sub(may_close(fd).then(|| contents_of(fd, lost.clone()))??.1)),
    };
    if let Some(after) = kept().map(|kept| (len, kept.wrapping_add(added))) {
        let _ = note(fd, [last.unwrap_or(after), after]);
    }
}

/// Whether the file may hold anything else. A file system without such attributes cannot tell, and this then says no.
pub fn may_be_anothers(fd: RawFd) -> bool {
    // A predecessor that has been cut off may still be writing.
    (0..3).all(|_| match noted(fd) {
        Ok(noted) => {
            contents_of(fd, 0..u64::MAX).filter(|it| noted.contains(it)).map(|it| note(fd, [it; 2])).is_none()
        }
        Err(errno) => errno != Errno::NOTSUP,
    })
}

/// Where that part of the file ends, and its sum.
fn contents_of(fd: RawFd, range: Range<u64>) -> Option<Contents> {
    let file = reopen(fd, OFlags::RDONLY).ok()?;
    let room = |from: u64| (range.end - from).min(PIECE as u64) as usize;
    let (mut end, mut total, mut piece) = (range.start, 0u128, vec![0; room(range.start)]);
    while let len @ 1.. = rustix::io::pread(&file, &mut piece[..room(end)], end).ok()? {
        total = total.wrapping_add(sum(end, &piece[..len]));
        end += len as u64;
    }
    if !may_close(file.as_raw_fd()) {
        std::mem::forget(file);
    }
    Some((end, total))
}

/// To close any descriptor of a file drops the program's locks on it.
fn may_close(fd: RawFd) -> bool {
    let mut lock = flock { l_type: F_WRLCK as i16, l_whence: 0, l_start: 0, l_len: 0, l_pid: 0 };
    let args = [fd as usize, F_OFD_GETLK as usize, &raw mut lock as usize, 0, 0, 0];
    Syscall { number: SYS_fcntl, args }.execute_for_regrow();
    lock.l_type == F_UNLCK as i16
}
