//! Proof that the lines after the program have changed no file, beyond making directories.
//!
//! Lines that run again find what they did the first time, and may then skip the rest: `if mkdir lock; then ...`.
//! Watching them cannot show that. So the rank leaves a file in the job directory as it exits, and the script deletes
//! that before its first change. A successor that does not find it halts.

use super::{board, halt};
use crate::fence::{self, Fence};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;

/// In place of an incarnation: the exit has no receipt, so a successor would not know to look for a file.
pub const UNRECORDED: u32 = u32::MAX - 1;

fn path(incarnation: u32) -> Vec<u8> {
    [board().claims(), format!("/script-{}-{incarnation}", board().rank()).into_bytes()].concat()
}

/// It need not be durable, or even be made: its absence proves nothing.
pub fn leave() -> u32 {
    let incarnation = board().incarnation();
    let _ = rustix::fs::open(path(incarnation), OFlags::CREATE | OFlags::CLOEXEC, Mode::RUSR);
    incarnation
}

/// Opening it asks the file server, and not a cache.
pub fn exists(incarnation: u32) -> bool {
    rustix::fs::open(path(incarnation), OFlags::CLOEXEC, Mode::empty()).is_ok()
}

pub fn remove(incarnation: u32) {
    if incarnation == UNRECORDED {
        fence::raise(
            Fence::Exit,
            "it failed after the program had exited from a signal handler or beside a busy thread, so how far its \
             script got cannot be known",
        );
    }
    remove_file(&path(incarnation));
    board().set_witness(None);
}

pub fn remove_file(path: &[u8]) {
    let _lifted = crate::lift_limits();
    let directory = crate::files::parent(path);
    let removed = crate::outage::patiently(|_| match rustix::fs::unlink(path) {
        Ok(()) | Err(Errno::NOENT) => {
            rustix::fs::open(directory, OFlags::CLOEXEC, Mode::empty()).and_then(rustix::fs::fsync)
        }
        failed => failed,
    });
    if let Err(errno) = removed {
        halt(&format!("its script cannot note in the job directory that it changes files: {errno}"));
    }
}
