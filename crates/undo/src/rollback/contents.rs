//! Makes each file hold what it held at the cut.

use super::past::File;
use super::{OnDoubt, Rolling};
use crate::record::{Access, BLOCK, Record};
use crate::{Error, as_path, step};
use regrow_nfs::OpenFresh;
use std::fs::{self, OpenOptions, Permissions};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

/// Of a larger file only the parts that are written over or cut off are set aside.
const LARGEST_COPIED_ASIDE: u64 = 16 << 20;

impl Rolling<'_> {
    pub(super) fn restore_contents(&mut self) -> Result<(), Error> {
        for file in self.past.files.values() {
            let is_remade = file.places.is_empty();
            let is_back =
                |path: &&Vec<u8>| self.past.stays(file, path) || self.report.put_back.contains(as_path(path));
            let Some(path) = file.names.iter().find(is_back).map(|it| as_path(it)) else { continue };
            let mark = if is_remade { None } else { self.restore_bytes(file, path)? };
            finish(file, path).map_err(Error::io("put back", path))?;
            // Only its owner can give a file its old time.
            let is_as_at_cut =
                |it: fs::Metadata| (it.mtime(), it.mtime_nsec() as u32) == file.original.attributes.modified;
            let _ = mark.filter(|_| regrow_nfs::metadata(path).is_ok_and(is_as_at_cut)).map(fs::remove_file);
            self.changed.insert(path, file.original.attributes.changed);
        }
        Ok(())
    }

    /// If it has written, it returns its mark.
    fn restore_bytes(&mut self, file: &File, path: &Path) -> Result<Option<PathBuf>, Error> {
        let found = regrow_nfs::metadata(path).map_err(Error::io("look at", path))?;
        let mut changed = Vec::new();
        for index in file.blocks_from(0).filter(|&index| file.has_block(index)) {
            let [now, old] = self.past.versions(file, path, index).map_err(Error::io("put back", path))?;
            changed.extend((now != old).then_some(index));
        }
        if found.len() == file.original.len && changed.is_empty() {
            return Ok(None);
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
        let mark =
            self.past.mark_as_writer(file.original.id.file, path.as_os_str().as_encoded_bytes(), false);
        let write = |opened: fs::File| {
            for index in changed {
                write_block(&opened, found.len(), index, &self.past.block(file, index)?)?;
            }
            step()?;
            let most = if self.on_doubt == OnDoubt::Refuse { file.len_now } else { found.len() };
            let has_grown = regrow_nfs::metadata(path)?.len() > most.max(file.original.len);
            if has_grown { Ok(false) } else { opened.set_len(file.original.len).map(|()| true) }
        };
        let opened = OpenOptions::new().write(true).open_fresh(path);
        if !opened.and_then(write).map_err(Error::io("put back", path))? {
            return Err(Error::Growing(path.into()));
        }
        self.report.put_back.insert(path.into());
        Ok(mark)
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
        self.report.unsaved.extend((!had_room).then(|| path.into()));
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
fn finish(file: &File, path: &Path) -> io::Result<()> {
    step()?;
    let opened = regrow_nfs::open(path);
    file.original.attributes.restore(path)?;
    opened.or_else(|_| OpenOptions::new().write(true).open_fresh(path))?.sync_all()
}
