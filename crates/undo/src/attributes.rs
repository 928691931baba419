//! What a file, a directory or a link has besides its name and its contents.

use crate::{Access, Changed};
use rustix::fs::{self, AtFlags, CWD, FileType, Gid, Mode, Statx, Timespec, Timestamps, Uid, XattrFlags};
use rustix::io::{Errno, Result};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::os::fd::BorrowedFd;
use std::path::Path;

/// Seconds and nanoseconds.
pub type Time = (i64, u32);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attributes {
    /// With the bits that say what kind of thing it is.
    pub mode: u32,
    pub owner: (u32, u32),
    pub modified: Time,
    pub changed: Changed,
    extended: BTreeMap<Vec<u8>, Vec<u8>>,
}

/// The user's own extended attributes, and access control lists. The others belong to the system.
fn extended(path: &Path) -> Result<BTreeMap<Vec<u8>, Vec<u8>>> {
    let read = |call: &dyn Fn(&mut [u8]) -> Result<usize>| {
        let mut bytes = vec![0; 1 << 16];
        match call(&mut bytes) {
            Err(Errno::OPNOTSUPP | Errno::NODATA | Errno::ACCESS | Errno::PERM) => Ok(None),
            len => Ok(Some(bytes[..len?].to_vec())),
        }
    };
    let (names, mut all) = (read(&|bytes| fs::listxattr(path, bytes))?.unwrap_or_default(), BTreeMap::new());
    for name in names.split(|&byte| byte == 0) {
        let is_users = name.starts_with(b"user.") && !name.starts_with(crate::stamps::ATTRIBUTE.as_bytes());
        if is_users || name.starts_with(b"system.posix_acl") || name == b"system.nfs4_acl" {
            all.extend(read(&|bytes| fs::getxattr(path, name, bytes))?.map(|value| (name.to_vec(), value)));
        }
    }
    Ok(all)
}

impl Attributes {
    pub fn of(file: BorrowedFd, status: &Statx) -> Result<Attributes> {
        Ok(Attributes {
            mode: status.stx_mode.into(),
            owner: (status.stx_uid, status.stx_gid),
            modified: (status.stx_mtime.tv_sec, status.stx_mtime.tv_nsec),
            changed: Changed::of(status),
            extended: extended(&crate::recording::through(file))?,
        })
    }

    pub fn kind(&self) -> FileType {
        FileType::from_raw_mode(self.mode)
    }

    /// The permission bits, or the group.
    pub fn value(&self, access: Access) -> u32 {
        if access == Access::Mode { self.mode & 0o777 } else { self.owner.1 }
    }

    /// Takes that part from `other`.
    pub fn adopt(&mut self, access: Access, other: &Attributes) {
        if access == Access::Owner {
            return self.owner = other.owner;
        }
        let is_list = |name: &[u8]| name.starts_with(b"system.");
        self.mode = other.mode;
        self.extended.retain(|name, _| !is_list(name));
        self.extended.extend(other.extended.clone().into_iter().filter(|(name, _)| is_list(name)));
    }

    /// Gives them to `path`. It asks only for what differs, since a job may write to files that it does not own.
    pub fn restore(&self, path: &Path) -> Result<()> {
        let now = fs::lstat(path)?;
        if (now.st_uid, now.st_gid) != self.owner {
            let (user, group) = (Uid::from_raw(self.owner.0), Gid::from_raw(self.owner.1));
            let change = |user| fs::chownat(CWD, path, user, Some(group), AtFlags::SYMLINK_NOFOLLOW);
            // Only root may give a file away, and the user has accepted that. A group may be beyond reach too.
            match change(Some(user)).or_else(|_| change(None)) {
                Err(Errno::PERM | Errno::INVAL) => {}
                changed => changed?,
            }
        }
        if self.kind() != FileType::Symlink {
            let extended = extended(path)?;
            if extended != self.extended {
                let _ = fs::chmod(path, Mode::from_raw_mode(now.st_mode | 0o600));
            }
            for name in extended.keys().filter(|&name| !self.extended.contains_key(name)) {
                fs::removexattr(path, &name[..])?;
            }
            for (name, value) in self.extended.iter().filter(|&(name, it)| extended.get(name) != Some(it)) {
                fs::setxattr(path, &name[..], value, XattrFlags::empty())?;
            }
            if fs::lstat(path)?.st_mode != self.mode {
                fs::chmod(path, Mode::from_raw_mode(self.mode))?;
            }
        }
        set_modified(path, self.modified);
        Ok(())
    }
}

pub fn set_modified(path: &Path, (seconds, nanoseconds): Time) {
    let times = Timestamps {
        last_access: Timespec { tv_sec: 0, tv_nsec: fs::UTIME_OMIT },
        last_modification: Timespec { tv_sec: seconds, tv_nsec: nanoseconds.into() },
    };
    // Only the owner may set the time.
    let _ = fs::utimensat(CWD, path, &times, AtFlags::SYMLINK_NOFOLLOW);
}
