//! The files that tie a rank to its machine, so that moving it would halt the job or lose something.

use super::table::{Kind, State, examine};
use super::{Files, show};
use rustix::fs::CWD;

impl Files {
    /// Timing decides when this is asked, so it makes no receipt.
    pub fn roots(&self) -> Option<String> {
        let own_disk = |path: &[u8]| format!("has {} on its machine's own disk", show(path));
        let mut open = self.table.descriptors().map(|fd| &self.table[fd]);
        let held = open.find_map(|file| {
            let path = &file.found.path;
            if file.locks.iter().any(|lock| lock.was_awaited) {
                Some(format!("holds a lock on {} that it waited for", show(path)))
            } else if file.state != State::Attached || file.found.kind == Kind::Directory {
                None
            } else {
                (self.own_disk.spans_hosts && file.found.host.is_some()).then(|| own_disk(path))
            }
        });
        let mut written = self.own_disk.written.keys().filter(|_| self.own_disk.spans_hosts);
        held.or_else(|| written.find(|path| examine(CWD, path).is_ok()).map(|path| own_disk(path)))
    }
}
