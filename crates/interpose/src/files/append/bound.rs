//! An NFS client whose attributes have expired asks where the file ends from within an append. If its link is cut then, it
//! gets the answer after a successor has appended the same bytes, and appends them again.
//!
//! The kernel applies the limit on a file's size only after that answer. So such an append is *bounded*, by a limit that
//! leaves room for it only at the end that was known under the lease. Another program's append that comes just before it
//! then cuts it in two, and the limit binds every thread. So it is left out while the client will not ask.

use crate::Session;
use crate::files::writing_through::mounts;
use crate::syscall::{Returned, borrow};
use regrow_shm::clock;
use rustix::fs::{AtFlags, StatxFlags};
use std::os::fd::RawFd;
use std::time::Duration;

/// The default of `acregmin`, which a table of mounts leaves out.
const USUALLY_CACHED: u64 = 3;

#[derive(Clone, Copy)]
pub struct Bound {
    fd: RawFd,
    len: u64,
    /// A call that is made before this needs none.
    from: Duration,
}

impl Bound {
    /// `execute` makes the call, unless the time that it is given has passed. `None` if nothing was appended for either reason.
    pub fn apply(
        self,
        lease: Duration,
        execute: impl FnOnce(Duration) -> Option<Returned>,
    ) -> Option<Returned> {
        if clock() < self.from {
            return execute(lease.min(self.from));
        }
        let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        match rustix::fs::statx(borrow(self.fd), c"", flags, StatxFlags::SIZE) {
            Ok(known) => crate::limits::within_size(known.stx_size + self.len, || execute(lease)),
            Err(errno) => Some(crate::syscall::returned(Err(errno))),
        }
    }
}

/// How long that file system's client believes a file's attributes, at least.
fn least_cached(device: u64) -> Duration {
    let Some((_, fields)) = mounts().into_iter().find(|it| it.0 == device) else { return Duration::ZERO };
    let options = crate::files::show(fields.last().map_or(&[], Vec::as_slice));
    let given = options.split(',').find_map(|it| it.strip_prefix("acregmin=")?.parse().ok());
    Duration::from_secs(given.unwrap_or(USUALLY_CACHED))
}

impl Session<'_> {
    /// For `len` bytes of a file whose attributes are about to be refreshed.
    pub(super) fn bound_for(&self, fd: RawFd, len: usize) -> Bound {
        let from = clock() + least_cached(self.outside.files.table[fd].inode.0) / 2;
        Bound { fd, len: len as u64, from }
    }
}
