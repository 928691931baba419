//! Files that are mapped into memory. What the program reads or writes there passes no system call.

use super::show;
use super::table::{State, examine};
use crate::Session;
use crate::session::Question;
use crate::syscall::{Returned, Syscall, borrow};

impl Session<'_> {
    /// Replay maps the real file, if that has not changed.
    pub(super) fn map(&mut self, call: Syscall) -> Returned {
        let fd = call.int(4);
        let file = &self.outside.files.table[fd];
        if file.state == State::Scratch {
            return call.execute();
        }
        let name = show(&file.found.path).into_owned();
        let can_write = call.int(3) & libc::MAP_SHARED != 0 && file.is_writable();
        let version = || {
            let status = examine(borrow(fd), b"").ok()?;
            Some((status.stx_size, status.stx_mtime.tv_sec, status.stx_mtime.tv_nsec))
        };
        self.settle();
        let mut is_live = false;
        let recorded = self.remember(Question::about(call.number, call.args[1]), |session| {
            session.require(Some(fd));
            is_live = true;
            version()
        });
        if is_live {
            if can_write {
                self.warn_once("mapping", || {
                    format!(
                        "can write to {name} through a shared mapping, which cannot be replayed. The job will \
                         halt if this rank fails before a checkpoint without that mapping"
                    )
                });
                self.await_lease_for(call);
                self.outside.has_writable_mapping = true;
            }
            return call.execute();
        }
        if can_write {
            self.recorder
                .halt(format!("it wrote to {name} through a shared mapping, which cannot be replayed"));
        }
        self.reopen(fd);
        self.require(Some(fd));
        if version() != recorded {
            self.recorder.halt(format!("{name} has changed since the rank mapped it into its memory"));
        }
        let result = call.execute();
        // Replay goes on, and when it ends the file's offset will have to be set.
        self.outside.files.table[fd].state = State::Detached;
        result
    }
}
