//! Makes each file hold what it held at the cut.

use super::Rolling;
use super::past::File;
use crate::record::BLOCK;
use crate::undo_log::read_at;
use crate::{Error, as_path, step};
use regrow_nfs::OpenFresh;
use std::fs::{self, OpenOptions, Permissions};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::Path;

/// Of a larger file only the parts that are written over or cut off are set aside.
const LARGEST_COPIED_ASIDE: u64 = 16 << 20;

impl Rolling<'_> {
    pub(super) fn restore_contents(&mut self) -> Result<(), Error> {
        for file in self.past.files.values() {
            let is_remade = file.places.is_empty();
            let is_back =
                |path: &&Vec<u8>| self.past.stays(file, path) || self.report.put_back.contains(as_path(path));
            let Some(path) = file.names.iter().find(is_back).map(|it| as_path(it)) else { continue };
            let found = regrow_nfs::metadata(path).map_err(Error::io("look at", path))?;
            if !is_remade
                && (found.len() != file.original.len || self.changed_blocks(file, path).next().is_some())
            {
                if found.len() <= LARGEST_COPIED_ASIDE {
                    self.aside.copy(path)?;
                } else {
                    let had_room = self.aside.copy_blocks(path, self.changed_blocks(file, path).collect())?;
                    if !had_room && self.on_doubt == super::OnDoubt::Refuse {
                        return Err(Error::NoRoom(path.into()));
                    }
                    if found.len() > file.original.len {
                        self.aside.copy_end(path, file.original.len)?;
                    }
                }
                // What it held at the cut may have been private.
                let _ = fs::set_permissions(
                    path,
                    Permissions::from_mode(found.mode() & file.original.attributes.mode | 0o600),
                );
                let opened = OpenOptions::new().write(true).open_fresh(path);
                opened.and_then(|it| self.fill(file, &it)).map_err(Error::io("put back", path))?;
                self.report.put_back.insert(path.into());
            }
            finish(file, path).map_err(Error::io("put back", path))?;
            self.changed.insert(path, file.original.attributes.changed);
        }
        Ok(())
    }

    pub(super) fn restore_common_logs(&mut self) -> Result<(), Error> {
        for (path, (len, appends)) in self.past.common_logs.iter().filter(|(_, (_, it))| !it.is_empty()) {
            self.aside.copy_end(path, *len)?;
            crate::common_logs::take_out(path, *len, appends).map_err(Error::io("put back", path))?;
            self.report.put_back.insert(path.clone());
        }
        Ok(())
    }

    fn changed_blocks(&self, file: &File, path: &Path) -> impl Iterator<Item = u64> {
        let opened = regrow_nfs::open(path);
        let is_same = move |index: u64| {
            let now = opened.as_ref().ok().and_then(|it| read_at(it, index * BLOCK, BLOCK).ok());
            now.is_some() && now == self.past.block(file, index).ok()
        };
        file.blocks_from(0).filter(move |&index| file.has_block(index) && !is_same(index))
    }

    pub(super) fn fill(&self, file: &File, opened: &fs::File) -> io::Result<()> {
        let len = opened.metadata()?.len();
        for index in file.blocks_from(0).filter(|&index| file.has_block(index)) {
            let bytes = self.past.block(file, index)?;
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

/// Restores the attributes, and syncs. An earlier roll-back may have been cut short just before this.
fn finish(file: &File, path: &Path) -> io::Result<()> {
    step()?;
    let opened = regrow_nfs::open(path);
    file.original.attributes.restore(path)?;
    opened.or_else(|_| OpenOptions::new().write(true).open_fresh(path))?.sync_all()
}
