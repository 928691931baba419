//! Shows a file that a resume has put back with the times of change and birth that it had at the archive.

use crate::outage::patiently;
use libc::*;
use regrow_shm::Board;
use regrow_sys::{Returned, Role, Syscall, buffer, halt_by};
use regrow_undo::Moment;
use rustix::io::Result;
use std::os::fd::BorrowedFd;

/// `answer` is what a successful call with this number has filled in.
pub fn show(board: &Board<BorrowedFd>, number: i64, answer: &mut [u8]) -> Result<()> {
    let shown = |moment: Moment, inode, time: (i64, u32)| match board.rolled_back().contains(&time.0) {
        true => moment.shown(inode, time, &board.undo()),
        false => Ok(time),
    };
    // SAFETY: a successful call of each kind has filled `answer` with the structure that is read.
    unsafe {
        match number {
            _ if answer.is_empty() => {}
            SYS_stat | SYS_lstat | SYS_fstat | SYS_newfstatat => {
                let mut it = answer.as_ptr().cast::<stat>().read_unaligned();
                let (seconds, nanoseconds) =
                    shown(Moment::Change, it.st_ino, (it.st_ctime, it.st_ctime_nsec as u32))?;
                (it.st_ctime, it.st_ctime_nsec) = (seconds, nanoseconds.into());
                answer.as_mut_ptr().cast::<stat>().write_unaligned(it);
            }
            SYS_statx => {
                let mut it = answer.as_ptr().cast::<statx>().read_unaligned();
                for (moment, time) in
                    [(Moment::Change, &mut it.stx_ctime), (Moment::Birth, &mut it.stx_btime)]
                {
                    (time.tv_sec, time.tv_nsec) = shown(moment, it.stx_ino, (time.tv_sec, time.tv_nsec))?;
                }
                answer.as_mut_ptr().cast::<statx>().write_unaligned(it);
            }
            _ => {}
        }
    }
    Ok(())
}

/// The same for a call by a script or a child, which has been made if there is a `result`.
pub fn show_to_others(call: Syscall, result: Option<Returned>) -> Option<Returned> {
    let Some((argument, len)) = call.status() else { return result };
    let Some(board) = Role::of_helper().map(Role::board).filter(|it| !it.rolled_back().is_empty()) else {
        return result;
    };
    let result = result.unwrap_or_else(|| call.execute());
    // SAFETY: the kernel has just filled this buffer.
    let answer = unsafe { buffer(call.args[argument], if result < 0 { 0 } else { len }) };
    if let Err(errno) = patiently(|_| show(&board, call.number, answer)) {
        halt_by(&board, &format!("JOB/undo cannot be read: {errno}. Mend that, and resume"));
    }
    Some(result)
}
