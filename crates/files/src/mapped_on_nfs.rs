//! An NFS client never asks its server about a page that is mapped. So whenever the rank may have been told of a change,
//! it asks about each such file, and drops the pages of one that may have changed.

use super::file_times::FileTime;
use super::location::Location;
use super::reopening::with_own;
use super::table::{Kind, examine};
use crate::session::Session;
use regrow_undo::identity::FileId;
use rustix::fs::{AtFlags, CWD, OFlags, Statx, StatxFlags};
use std::collections::BTreeMap;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

/// How long to search for one that has been moved.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Known {
    Nothing,
    /// Any later change gives it another time of change than this.
    Settled(FileTime),
    /// It has been deleted, or is on another kind of server.
    Exempt,
}

#[derive(Default)]
pub struct MappedOnNfs(BTreeMap<FileId, (Location, Known)>);

fn changed(status: &Statx) -> FileTime {
    FileTime::new(status.stx_ctime.tv_sec, status.stx_ctime.tv_nsec)
}

fn refresh(at: &mut Location, known: Known) -> rustix::io::Result<Known> {
    let look = || rustix::fs::statx(CWD, &at.path[..], AtFlags::STATX_FORCE_SYNC, StatxFlags::CTIME);
    let is_unchanged = |it: Statx| it.stx_ino == at.id.inode && Known::Settled(changed(&it)) == known;
    if known == Known::Exempt || known != Known::Nothing && look().is_ok_and(is_unchanged) {
        return Ok(known);
    }
    let Some(file) = regrow_nfs::is_at(CWD, &at.path).then(|| at.follow(PATIENCE)).flatten() else {
        return Ok(Known::Exempt);
    };
    let time = changed(&examine(file.as_fd(), b"")?);
    let known = if time.age() > super::file_times::SKEW { Known::Settled(time) } else { Known::Nothing };
    let dropped =
        with_own(file.as_raw_fd(), OFlags::RDONLY, |file| regrow_nfs::drop_mapped_pages(file.as_fd()));
    super::names::unless_absent(dropped).map(|_| known)
}

impl Session<'_> {
    /// It makes no receipt.
    pub(super) fn refresh_mappings(&mut self, may_have_received: bool) {
        let files = &mut self.files;
        if !(files.own_disk.spans_hosts && (may_have_received || files.has_learnt)) {
            return;
        }
        let mut earlier = std::mem::take(&mut files.mapped_on_nfs.0);
        let real =
            files.mappings.values().filter(|it| !it.is_replayed && it.call.int(2) & libc::PROT_WRITE == 0);
        let may_change = real
            .filter_map(|it| it.needed_file())
            .filter(|it| it.kind == Kind::Regular && it.at.host.is_none() && it.mode & 0o222 != 0);
        for (id, at) in BTreeMap::from_iter(may_change.map(|it| (it.at.id, it.at.clone()))) {
            let (mut at, known) = earlier.remove(&id).unwrap_or((at, Known::Nothing));
            let known = match known {
                Known::Exempt => known,
                _ => self.persist("read a file that it has mapped", |_| refresh(&mut at, known)),
            };
            self.files.mapped_on_nfs.0.insert(id, (at, known));
        }
    }
}
