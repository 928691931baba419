//! NFS has no `O_TMPFILE`, but keeps a file that is unlinked while it is open.

use rustix::fs::{self, Mode, OFlags};
use rustix::io::{Errno, Result};
use rustix::rand::{GetRandomFlags, getrandom};
use std::os::fd::OwnedFd;

/// A file without a name on the file system of `directory`.
pub fn create_nameless(directory: &[u8]) -> Result<OwnedFd> {
    let (flags, mode) = (OFlags::RDWR | OFlags::CLOEXEC, Mode::RUSR | Mode::WUSR);
    match fs::open(directory, flags | OFlags::TMPFILE, mode) {
        Err(Errno::OPNOTSUPP) if fs::statfs(directory)?.f_type == fs::NFS_SUPER_MAGIC => {
            let mut random = [0; 16];
            getrandom(&mut random, GetRandomFlags::empty())?;
            let path = [directory, format!("/.nfs{:032x}", u128::from_ne_bytes(random)).as_bytes()].concat();
            let file = fs::open(&path[..], flags | OFlags::CREATE | OFlags::EXCL, mode)?;
            fs::unlink(path).map(|()| file)
        }
        file => file,
    }
}
