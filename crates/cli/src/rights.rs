//! Root acts on another user's job as that user, who may have put links anywhere in it.
//!
//! Of root's own rights the command keeps only that to read. The kernel keeps rights for each thread, and threads inherit them.

use crate::words::{Result, refusal};
use rustix::process::{Gid, Uid, geteuid};
use rustix::thread::{self, CapabilitySet, CapabilitySets};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::OnceLock;
use std::{fs, io};

const NO_GROUP: u32 = 65534;

static OWNER: OnceLock<Uid> = OnceLock::new();

/// Does nothing unless this is root, and `job` is another user's. Call it before there is a second thread.
pub fn act_as_owner_of(job: &Path) -> Result<()> {
    if !geteuid().is_root() {
        return Ok(());
    }
    let Some(found) = regrow_nfs::metadata(job).ok().filter(|it| it.uid() != 0) else { return Ok(()) };
    let user = *OWNER.get_or_init(|| Uid::from_raw(found.uid()));
    let group = Gid::from_raw(if found.gid() == 0 { NO_GROUP } else { found.gid() });
    thread::set_thread_groups(&[])
        .and_then(|()| thread::set_thread_res_gid(group, group, Gid::ROOT))
        .and_then(|()| thread::set_thread_res_uid(user, user, Uid::ROOT))
        .and_then(|()| keep_only(CapabilitySet::DAC_READ_SEARCH))
        .map_err(|cause| {
            refusal!("cannot act as the owner of {}: {cause}. Run this as that user.", job.display())
        })
}

fn keep_only(wanted: CapabilitySet) -> rustix::io::Result<()> {
    let held = thread::capabilities(None)?;
    thread::set_capabilities(None, CapabilitySets { effective: wanted & held.permitted, ..held })
}

/// Whether this is root, acting as another user.
pub fn are_borrowed() -> bool {
    OWNER.get().is_some()
}

/// A file for what a command has read from a job.
pub struct Destination<'a> {
    path: &'a Path,
    is_roots: bool,
}

impl<'a> Destination<'a> {
    /// Call it before the job is read. What the owner will get to see is read with the owner's rights alone.
    pub fn choose(path: &'a Path) -> io::Result<Self> {
        let Some(owner) = OWNER.get() else { return Ok(Self { path, is_roots: false }) };
        let is_owners =
            |place: &Path| regrow_nfs::symlink_metadata(place).is_ok_and(|it| it.uid() == owner.as_raw());
        let leads_to_owners =
            |place: &Path| fs::canonicalize(place).is_ok_and(|it| it.ancestors().any(is_owners));
        let is_roots = !std::path::absolute(path)?.ancestors().any(|it| is_owners(it) || leads_to_owners(it));
        if !is_roots {
            keep_only(CapabilitySet::empty())?;
        }
        Ok(Self { path, is_roots })
    }

    /// This must be the command's last act, since root may have its rights back afterwards.
    pub fn write(self, text: &str) -> io::Result<()> {
        if self.is_roots {
            thread::set_thread_res_uid(Uid::ROOT, Uid::ROOT, Uid::ROOT)?;
            thread::set_thread_res_gid(Gid::ROOT, Gid::ROOT, Gid::ROOT)?;
        }
        fs::write(self.path, text)
    }
}
