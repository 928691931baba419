//! Makes each file hold what it held at the cut.

use super::Rolling;
use super::past::File;
use crate::record::{BLOCK, Original};
use crate::shelf::as_path;
use crate::{Error, step};
use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, UTIME_OMIT};
use std::fs::{self, OpenOptions, Permissions};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::Path;

/// A file that somebody may have edited by hand is no larger, and a copy of it costs little.
const LARGEST_COPIED_ASIDE: u64 = 16 << 20;

impl Rolling<'_> {
    pub(super) fn restore_contents(&mut self) -> Result<(), Error> {
        for file in self.past.files.values() {
            let home = &file.original.path;
            let only_link = file.links.first().filter(|link| {
                file.at(link).is_some_and(|status| status.stx_nlink as usize == file.links.len())
            });
            if file.is_old && file.at(home).is_some() {
                let path = as_path(home);
                if self.differs(file, path)? {
                    if fs::metadata(path).is_ok_and(|found| found.len() <= LARGEST_COPIED_ASIDE) {
                        self.aside.copy(path)?;
                    }
                    self.rewrite(file, path).map_err(Error::io("put back", path))?;
                    self.report.put_back.insert(path.into());
                }
                finish(&file.original, path).map_err(Error::io("put back", path))?;
            } else if let Some(link) = only_link {
                // It had no name at the cut, but was still open. A roll-back to an earlier cut would need it.
                self.rewrite(file, as_path(link))
                    .and_then(|()| finish(&file.original, as_path(link)))
                    .map_err(Error::io("put back", as_path(link)))?;
            }
        }
        Ok(())
    }

    fn differs(&self, file: &File, path: &Path) -> Result<bool, Error> {
        if fs::metadata(path).map_err(Error::io("look at", path))?.len() != file.original.len {
            return Ok(true);
        }
        let opened = fs::File::open(path);
        for &index in file.blocks.range(..file.original.blocks()).map(|(index, _)| index) {
            let then = self.past.block(file, index)?;
            let mut now = vec![0; then.len()];
            if !opened.as_ref().is_ok_and(|it| it.read_exact_at(&mut now, index * BLOCK).is_ok())
                || now != then
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn rewrite(&self, file: &File, path: &Path) -> io::Result<()> {
        let mode = fs::metadata(path)?.mode();
        if mode & 0o200 == 0 {
            let _ = fs::set_permissions(path, Permissions::from_mode(mode | 0o200));
        }
        self.fill(file, &OpenOptions::new().write(true).open(path)?)
    }

    /// Makes a file that was deleted anew, from its blocks.
    pub(super) fn remake(&self, file: &File, path: &Path) -> io::Result<()> {
        self.fill(file, &fs::File::create_new(path)?)?;
        finish(&file.original, path)
    }

    fn fill(&self, file: &File, opened: &fs::File) -> io::Result<()> {
        let len = opened.metadata()?.len();
        for &index in file.blocks.range(..file.original.blocks()).map(|(index, _)| index) {
            let bytes = self.past.block(file, index).map_err(io::Error::other)?;
            // A hole stays one.
            if index * BLOCK < len || bytes.iter().any(|&byte| byte != 0) {
                step()?;
                opened.write_all_at(&bytes, index * BLOCK)?;
            }
        }
        step()?;
        opened.set_len(file.original.len)
    }
}

/// Restores the mode and the time, and syncs. An earlier roll-back may have been cut short just before this.
fn finish(original: &Original, path: &Path) -> io::Result<()> {
    step()?;
    let opened = fs::File::open(path);
    if fs::metadata(path)?.mode() & 0o7777 != original.mode {
        fs::set_permissions(path, Permissions::from_mode(original.mode))?;
    }
    let times = Timestamps {
        last_access: Timespec { tv_sec: 0, tv_nsec: UTIME_OMIT },
        last_modification: Timespec { tv_sec: original.modified.0, tv_nsec: original.modified.1.into() },
    };
    // Only a file's owner may, and a job can write to the files of others.
    let _ = rustix::fs::utimensat(CWD, path, &times, AtFlags::empty());
    opened.or_else(|_| OpenOptions::new().write(true).open(path))?.sync_all()
}
