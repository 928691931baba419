//! Locks on files. They die with the process, and others may take them before the rank is back.
//!
//! A lock that was only tried for guards against a second copy of the program, and is taken again if
//! it can be. A lock that was waited for is how ranks take turns, and another may have had its turn in
//! the middle of this one's. That cannot be made right.

use super::reading::Asked;
use super::show;
use super::table::State;
use crate::Session;
use crate::syscall::{Returned, Syscall};
use libc::*;
use std::os::fd::RawFd;

pub struct Lock {
    call: Syscall,
    /// `None` for `flock`.
    range: Option<flock>,
    pub(super) was_awaited: bool,
}

impl Lock {
    /// Whether a call on `range` replaces or releases all of this lock.
    fn is_within(&self, range: Option<flock>) -> bool {
        let end = |range: flock| if range.l_len == 0 { i64::MAX } else { range.l_start + range.l_len };
        match (self.range, range) {
            (Some(own), Some(range)) => range.l_start <= own.l_start && end(own) <= end(range),
            (own, range) => own.is_none() && range.is_none(),
        }
    }
}

impl Session<'_> {
    pub(super) fn lock(&mut self, call: Syscall, asked: Asked) -> Returned {
        let range: Option<flock> = if call.number == SYS_fcntl { call.input(2) } else { None };
        let (is_release, was_awaited) = match range {
            Some(range) => {
                (i32::from(range.l_type) == F_UNLCK, matches!(call.int(1), F_SETLKW | F_OFD_SETLKW))
            }
            None => (call.int(1) & LOCK_UN != 0, call.int(1) & LOCK_NB == 0),
        };
        let result = self.change(call, asked);
        if result == 0 {
            let file = &mut self.outside.files.table[call.int(0)];
            file.locks.retain(|lock| !lock.is_within(range));
            if !is_release {
                file.locks.push(Lock { call, range, was_awaited });
            }
            if !is_release && was_awaited {
                let path = file.found.path.clone();
                self.warn_once("lock", || {
                    format!(
                        "waits for a lock on {}. The job will halt if the rank fails while it holds one",
                        show(&path)
                    )
                });
            }
        }
        result
    }

    /// Closing releases locks, so the next holder must find all that was written under them settled.
    pub(super) fn release_locks(&mut self, fd: RawFd) {
        if !self.outside.files.table[fd].locks.is_empty() {
            self.settle();
            if !self.recorder.is_replaying() {
                self.recorder.await_lease();
            }
        }
    }

    pub(super) fn lock_again(&mut self, fd: RawFd) {
        let file = &self.outside.files.table[fd];
        if file.locks.iter().any(|lock| lock.was_awaited) {
            self.recorder.halt(format!(
                "it failed while it held a lock on {}, and others may have changed the file since",
                show(&file.found.path)
            ));
        }
        for lock in file.locks.iter().filter(|_| file.state == State::Attached) {
            // If this fails, the holder is most likely the rank's own earlier incarnation.
            let call = lock.call.with(0, fd as usize);
            lock.range
                .as_ref()
                .map_or(call, |range| call.with(2, std::ptr::from_ref(range) as usize))
                .execute();
        }
    }
}
