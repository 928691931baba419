//! Makes a machine forget what it has cached of the files and names that a roll-back has changed from another.
//!
//! A roll-back restores a file's size and time, which is all that a FUSE client judges its cached pages by. And GlusterFS
//! believes an old name for as long as the file is in use under any name, so that a rename to it does nothing.

use crate::identity::is_on_own_disk;
use crate::outage::{is_outage, wait_out};
use crate::recording::{found, look, through};
use crate::{Error, Undo, as_path, directory};
use rustix::fs::{Advice, fadvise};
use rustix::io::Errno;
use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::os::fd::AsFd;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::Duration;

pub(crate) const TOUCHED: &str = "touched";

/// A little longer than FUSE and GlusterFS believe a name or a file's attributes, unless they are told otherwise.
const FUSE_CACHE: Duration = Duration::from_millis(1200);

impl Undo {
    /// Those of earlier roll-backs stay, since a machine may sit out a leg.
    pub(crate) fn note_touched<'a>(&self, paths: impl Iterator<Item = &'a Vec<u8>>) -> Result<(), Error> {
        let mut touched = self.touched()?;
        touched.extend(paths.cloned());
        self.replace(
            TOUCHED,
            &touched.iter().flat_map(|it| it.iter().copied().chain([0])).collect::<Vec<u8>>(),
        )
    }

    pub(crate) fn touched(&self) -> Result<BTreeSet<Vec<u8>>, Error> {
        let path = self.directory.join(TOUCHED);
        crate::recording::refresh(&self.directory).map_err(Error::io("look at", &self.directory))?;
        let list = match regrow_nfs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            list => list.map_err(Error::io("read", path))?,
        };
        Ok(list.split(|&byte| byte == 0).filter(|it| !it.is_empty()).map(Into::into).collect())
    }

    /// Call on each machine of a resumed job, before a rank starts there. It changes no file, and may be repeated.
    pub fn drop_stale_caches(&self) -> Result<(), Error> {
        let may_pass = |error: &Error| matches!(error, Error::Io { cause, .. } if Errno::from_io_error(cause).is_some_and(is_outage));
        wait_out(may_pass, |_| self.try_to_drop_caches())
    }

    fn try_to_drop_caches(&self) -> Result<(), Error> {
        let touched = self.touched()?;
        let mut paths: Vec<&Path> = touched.iter().map(|it| as_path(it)).collect();
        paths.sort();
        let directories: BTreeSet<&Path> = paths.iter().flat_map(|it| it.ancestors().skip(1)).collect();
        let is_fuse =
            |it: &&Path| rustix::fs::statfs(*it).is_ok_and(|it| it.f_type == libc::FUSE_SUPER_MAGIC);
        let has_fuse = directories.iter().any(is_fuse);
        // An old name is found out only if it is looked up before the file's true one. It is so in one of two orders.
        for _ in 0..if has_fuse { 2 } else { 1 } {
            std::thread::sleep(if has_fuse { FUSE_CACHE } else { Duration::ZERO });
            paths.iter().try_for_each(|path| drop_cache(path).map_err(Error::io("look at", path)))?;
            paths.reverse();
        }
        Ok(())
    }
}

fn drop_cache(path: &Path) -> rustix::io::Result<()> {
    let Some(seen) = look(path.as_os_str().as_bytes())? else { return Ok(()) };
    if seen.status()?.is_none() || !seen.kind.is_file() || is_on_own_disk(seen.file.as_fd()) {
        return Ok(());
    }
    let file = found(directory::open_unnoticed(&through(seen.file.as_fd())))?;
    file.map_or(Ok(()), |file| fadvise(file, 0, None, Advice::DontNeed))
}
