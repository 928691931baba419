//! Makes each file hold what it held at the cut.

use super::past::File;
use super::{OnDoubt, Rolling};
use crate::record::{Access, BLOCK, Record, digest};
use crate::{Error, as_path, step};
use regrow_nfs::OpenFresh;
use std::fs::{self, OpenOptions, Permissions};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::Path;
use std::time::Duration;

/// Of a larger file only the parts that are written over or cut off are set aside.
const LARGEST_COPIED_ASIDE: u64 = 16 << 20;
const UNSAVED: &str = "unsaved";

impl Rolling<'_> {
    pub(super) fn restore_contents(&mut self) -> Result<(), Error> {
        for file in self.past.files.values() {
            let is_remade = file.places.is_empty();
            let is_back =
                |path: &&Vec<u8>| self.past.stays(file, path) || self.report.put_back.contains(as_path(path));
            let Some(path) = file.names.iter().find(is_back).map(|it| as_path(it)) else { continue };
            if !is_remade {
                self.restore_bytes(file, path)?;
            }
            // An edit must still show in the file's times.
            let is_edited = self.report.edited.contains(path);
            finish(file, path, is_edited).map_err(Error::io("put back", path))?;
            self.changed.extend((!is_edited).then_some((path, file.original.attributes.changed)));
        }
        Ok(())
    }

    fn restore_bytes(&mut self, file: &File, path: &Path) -> Result<(), Error> {
        let found = regrow_nfs::metadata(path).map_err(Error::io("look at", path))?;
        let mut changed = Vec::new();
        for index in file.blocks_from(0).filter(|&index| file.has_block(index)) {
            let versions = self.past.versions(file, path, index).map_err(Error::io("put back", path))?;
            changed.extend((versions.wanted() != versions.now).then_some(index));
            self.report.edited.extend((versions.wanted() != versions.old).then(|| path.into()));
        }
        if found.len() == file.original.len && changed.is_empty() {
            return Ok(());
        }
        self.set_aside(file, path, found.len(), &changed)?;
        // What it held at the cut may have been private.
        let mode = found.mode() & file.original.attributes.mode | 0o600;
        if mode != found.mode() {
            // The next roll-back must not take this for the user's mode.
            let (undo_log, original) = (&self.past.undo_logs[0], &file.original);
            let record = Record::Granted(original.id, Access::Mode, original.attributes.clone());
            let _ =
                undo_log.create().and_then(|()| undo_log.put(&record, [])).and_then(|_| undo_log.sync(&[]));
            step().map_err(Error::io("put back", path))?;
            let _ = fs::set_permissions(path, Permissions::from_mode(mode));
        }
        let write = |opened: fs::File| {
            for index in changed {
                let versions = self.past.versions(file, path, index)?;
                write_block(&opened, found.len(), index, versions.wanted())?;
            }
            step()?;
            opened.set_len(file.original.len)
        };
        OpenOptions::new()
            .write(true)
            .open_fresh(path)
            .and_then(write)
            .map_err(Error::io("put back", path))?;
        self.report.put_back.insert(path.into());
        Ok(())
    }

    /// Copies what is about to go, in case somebody has edited the job's own bytes. With no sign of that, it needs no room.
    fn set_aside(&mut self, file: &File, path: &Path, len: u64, changed: &[u64]) -> Result<(), Error> {
        let had_room = match len <= LARGEST_COPIED_ASIDE {
            true => self.aside.copy(path)?,
            false => {
                self.aside.copy_blocks(path, changed)?
                    && (len <= file.original.len || self.aside.copy_end(path, file.original.len)?)
            }
        };
        if had_room {
            return Ok(());
        }
        // The next roll-back must not take this one's writes for an edit.
        let mark =
            self.past.undo_logs[0].marks().join(format!("{:032x}.{UNSAVED}", digest(&file.original.id)));
        if self.on_doubt == OnDoubt::Refuse
            && file.is_edited_later(path, Duration::ZERO)
            && !regrow_nfs::exists(&mark)
        {
            return Err(Error::NoRoom(path.into()));
        }
        let _ = self.past.undo_logs[0].create().map(|()| fs::File::create(mark));
        self.report.unsaved.insert(path.into());
        Ok(())
    }

    pub(super) fn restore_common_logs(&mut self) -> Result<(), Error> {
        for (path, (len, appends)) in self.past.common_logs.iter().filter(|(_, (_, it))| !it.is_empty()) {
            let had_room = self.aside.copy_end(path, *len)?;
            if !had_room && self.on_doubt == OnDoubt::Refuse {
                return Err(Error::NoRoom(path.clone()));
            }
            self.undo.take_out(path, (self.past.undo_logs[0].cut, *len), appends, had_room)?;
            self.report.put_back.insert(path.clone());
        }
        Ok(())
    }

    /// Fills a new, empty file.
    pub(super) fn fill(&self, file: &File, opened: &fs::File) -> io::Result<()> {
        for index in file.blocks_from(0).filter(|&index| file.has_block(index)) {
            write_block(opened, 0, index, &self.past.block(file, index)?)?;
        }
        step()?;
        opened.set_len(file.original.len)
    }
}

/// Beyond `len`, a hole stays one.
fn write_block(file: &fs::File, len: u64, index: u64, bytes: &[u8]) -> io::Result<()> {
    if index * BLOCK < len || bytes.iter().any(|&byte| byte != 0) {
        step()?;
        file.write_all_at(bytes, index * BLOCK)?;
    }
    Ok(())
}

/// Restores the attributes, and syncs. An earlier roll-back may have been cut short just before this.
fn finish(file: &File, path: &Path, is_edited: bool) -> io::Result<()> {
    step()?;
    let opened = regrow_nfs::open(path);
    let mut attributes = file.original.attributes.clone();
    if is_edited {
        attributes.modified = regrow_nfs::metadata(path).map(|it| (it.mtime(), it.mtime_nsec() as u32))?;
    }
    attributes.restore(path)?;
    opened.or_else(|_| OpenOptions::new().write(true).open_fresh(path))?.sync_all()
}
