//! Makes whoever reads a [late stdin](regrow_shm::late_input) wait for it: rank 0, its script, or a child.
//!
//! Only a call that depends on the contents waits, since runtimes look at their stdin whether or not the program reads it.
//! The file's size means nothing yet, so they are told that it is the pipe that it stands for.

#![allow(non_upper_case_globals, reason = "the kernel's names")]

use super::path_of;
use super::table::is_listed;
use crate::syscall::{Returned, Syscall, borrow};
use crate::threads::{self, Patience};
use libc::*;
use regrow_shm::late_input::{DATA, Wait};
use regrow_shm::{Board, fd};
use std::ffi::OsStr;
use std::os::fd::{BorrowedFd, RawFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

static IS_LATE: AtomicBool = AtomicBool::new(false);
static HAS_COME: AtomicBool = AtomicBool::new(false);

/// Call as a program starts.
pub fn watch() {
    IS_LATE
        .store(Board::inherited().or_else(Board::lent).is_some_and(|board| board.has_late_input()), Relaxed);
}

fn board() -> Board<BorrowedFd<'static>> {
    Board::lent().filter(|_| !threads::is_rank()).unwrap_or(Board(borrow(fd::BOARD)))
}

/// In replay a rank's descriptor may be a placeholder, so its table has to say.
fn is_input(fd: RawFd) -> bool {
    let is_its_path = |path: &[u8]| path.ends_with(DATA.as_bytes());
    if !threads::is_rank() {
        return is_its_path(&path_of(fd));
    }
    let by_table = |session: &mut crate::Session| {
        is_listed(fd) && is_its_path(&session.outside.files.table[fd].found.at.path)
    };
    fd >= 0 && is_listed(fd) && threads::enter(Patience::Endless, by_table) == Some(true)
}

pub fn before_call(call: Syscall) {
    if !IS_LATE.load(Relaxed) || HAS_COME.load(Relaxed) {
        return;
    }
    let fd = match call.number {
        SYS_read | SYS_pread64 | SYS_readv | SYS_preadv | SYS_preadv2 | SYS_copy_file_range | SYS_splice => {
            call.int(0)
        }
        SYS_lseek if !matches!(call.int(2), SEEK_SET | SEEK_CUR) => call.int(0),
        SYS_sendfile => call.int(1),
        SYS_mmap if call.int(3) & MAP_ANONYMOUS == 0 => call.int(4),
        _ => return,
    };
    let mut wait = Wait::default();
    // A rank takes its checkpoints at each look, and may be restored into a job directory that has moved.
    while is_input(fd) {
        let undo = board().undo();
        let job = Path::new(OsStr::from_bytes(&undo)).parent().expect("it is in the job directory");
        let has_come = {
            let _lifted = crate::lift_limits();
            wait.has_come(job)
        };
        match has_come {
            Ok(false) => {}
            Ok(true) => return HAS_COME.store(true, Relaxed),
            Err(cause) => {
                if threads::is_rank() {
                    threads::enter(Patience::Endless, |session| {
                        session.recorder.halt(format!("it reads its stdin, which is lost because {cause}"))
                    });
                }
                crate::halt_by(&board(), &format!("it reads its stdin, which is lost because {cause}"));
            }
        }
    }
}

/// `result` is `None` if the call has not been made.
pub fn after_call(call: Syscall, result: Option<Returned>) -> Option<Returned> {
    let (status, mode) = match call.number {
        _ if !IS_LATE.load(Relaxed) => return result,
        SYS_fstat => (1, std::mem::offset_of!(stat, st_mode)),
        SYS_newfstatat if call.path(1).is_empty() => (2, std::mem::offset_of!(stat, st_mode)),
        SYS_statx if call.path(1).is_empty() => (4, std::mem::offset_of!(statx, stx_mode)),
        _ => return result,
    };
    if !is_input(call.int(0)) {
        return result;
    }
    let result = result.unwrap_or_else(|| call.execute());
    if result == 0 {
        call.with(status, call.args[status] + mode).output(status, (S_IFIFO | 0o600) as u16);
    }
    Some(result)
}
