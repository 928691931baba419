//! `sendfile`, `copy_file_range` and `splice`. What they copy must be recorded, so each becomes reads and writes.

use super::ask::Asked;
use super::table::is_listed;
use super::turns::{self, Ask};
use crate::session::{Layer, Question};
use libc::*;
use regrow_sys::upcalls::make;
use regrow_sys::{End, Filled, Returned, Syscall, borrow, failure};

/// What a pipe holds.
const PIECE: usize = 64 << 10;

/// Reads or writes at one `end` of the copy. `numbers` are the calls without an offset and with one. `ahead` is added to the offset.
fn transfer(call: Syscall, end: End, numbers: [i64; 2], bytes: &mut [u8], ahead: usize) -> Returned {
    let (at, start) = (end.at(call), bytes.as_mut_ptr() as usize);
    let args = [end.fd as usize, start, bytes.len(), (at.unwrap_or(0) as usize).wrapping_add(ahead), 0, 0];
    make(Syscall { number: numbers[usize::from(at.is_some())], args })
}

/// `len_at` is the argument that has the length.
pub fn copy(call: Syscall, from: End, to: End, len_at: usize) -> Option<Returned> {
    let (len, are_files) = (call.args[len_at].min(i32::MAX as usize), is_listed(from.fd) && is_listed(to.fd));
    let (refusal, len) = turns::enter(Ask::Descriptor(call.int(0)), |session| {
        // Asked to copy nothing, the kernel still says whether it would, except in a `splice`.
        let fds = [Some(from.fd), Some(to.fd)];
        let asked = Asked { question: Question::about(call.number, len), fds };
        let refusal = session.ask(call.with(len_at, 0), asked, Filled::Whole(0, 0));
        let (further, room) = session.remember(asked.question, |session| {
            session.require_all(asked);
            let (refusal, left) = further_refusal(call, from, to, len);
            (refusal, left.or_else(|| room_in_pipe(to.fd)))
        });
        (refusal.min(further), len.min(room.unwrap_or(len)))
    })?;
    if refusal < 0 || len == 0 {
        return Some(refusal);
    }
    if call.number == SYS_splice && call.args[5] as u32 & SPLICE_F_NONBLOCK != 0 && !is_listed(from.fd) {
        let mut source = pollfd { fd: from.fd, events: POLLIN, revents: 0 };
        if make(Syscall { number: SYS_poll, args: [&raw mut source as usize, 1, 0, 0, 0, 0] }) == 0 {
            return Some(failure(EAGAIN));
        }
    }
    let (mut piece, mut done) = (vec![0; len.min(PIECE)], 0);
    let last = loop {
        let wanted = piece.len().min(len - done);
        let read = transfer(call, from, [SYS_read, SYS_pread64], &mut piece[..wanted], done);
        let (mut left, mut written) = (&mut piece[..read.max(0) as usize], 0);
        while !left.is_empty() && written >= 0 {
            written = transfer(call, to, [SYS_write, SYS_pwrite64], left, done);
            done += written.max(0) as usize;
            left = &mut left[written.max(0) as usize..];
        }
        if !left.is_empty() && from.at(call).is_none() {
            let back = left.len().wrapping_neg();
            make(Syscall { number: SYS_lseek, args: [from.fd as usize, back, SEEK_CUR as usize, 0, 0, 0] });
        }
        // A pipe might not give or take more until the program has seen to its other end.
        if read < wanted as i64 || written < 0 || done == len || !are_files && call.number == SYS_splice {
            break read.min(written);
        }
    };
    for end in [from, to] {
        end.offset.zip(end.at(call)).into_iter().for_each(|(index, at)| call.output(index, at + done as u64));
    }
    Some(if done > 0 { done as i64 } else { last })
}

/// Live: the kernel copies no more than a pipe has room for, since the caller may be its only reader.
fn room_in_pipe(fd: i32) -> Option<usize> {
    let capacity =
        Syscall { number: SYS_fcntl, args: [fd as usize, F_GETPIPE_SZ as usize, 0, 0, 0, 0] }.execute();
    let capacity = usize::try_from(capacity).ok()?;
    // What it holds may lie in pages that are not full, so only one more page is sure to fit.
    Some(if rustix::io::ioctl_fionread(borrow(fd)) == Ok(0) { capacity } else { PIPE_BUF })
}

/// Live: the errors that the kernel gives only if there is something to copy. With that goes the most that it copies within
/// one file, where it goes by the length from before the call.
fn further_refusal(call: Syscall, from: End, to: End, len: usize) -> (Returned, Option<usize>) {
    let look = |end: End| {
        let file = (end.fd >= 0).then(|| borrow(end.fd))?;
        let start = end.at(call).unwrap_or_else(|| rustix::fs::tell(file).unwrap_or(0)) as i64;
        Some((rustix::fs::fstat(file).ok()?, rustix::fs::fcntl_getfl(file).ok()?.bits() as i32, start))
    };
    let (Some((source, source_flags, read_at)), Some((target, target_flags, written_at))) =
        (look(from), look(to))
    else {
        return (failure(EBADF), None);
    };
    let is_pipe = |status: &rustix::fs::Stat| status.st_mode & S_IFMT == S_IFIFO;
    let len = (len as i64).min(source.st_size.saturating_sub(read_at));
    let is_within = call.number == SYS_copy_file_range
        && (source.st_dev, source.st_ino) == (target.st_dev, target.st_ino);
    let refusal = match call.number {
        _ if is_within && read_at.abs_diff(written_at) < len.max(0) as u64 => failure(EINVAL),
        SYS_splice if source_flags & O_ACCMODE == O_WRONLY || target_flags & O_ACCMODE == O_RDONLY => {
            failure(EBADF)
        }
        SYS_splice if !is_pipe(&source) && !is_pipe(&target) || target_flags & O_APPEND != 0 => {
            failure(EINVAL)
        }
        _ => 0,
    };
    (refusal, is_within.then_some(len.max(0) as usize))
}
