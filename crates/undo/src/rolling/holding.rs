//! Makes the cut's own shelf hold the files that a roll-back is about to move, and lets go of them afterwards.

use super::past::{File, Past};
use crate::record::{BLOCK, Record, Subject, Was};
use crate::shelf::{Shelf, as_path};
use crate::{Error, step};
use rustix::io::Errno;
use std::io;
use std::os::unix::fs::FileExt;

impl Past {
    /// A file that was only renamed is not on any shelf. Once it is, whatever has its name can be set aside in any
    /// order. Says whether there was such a file.
    pub fn hold_moved_files(&self) -> Result<bool, Error> {
        let mut has_held = false;
        for (path, name) in &self.names {
            let Was::File(id) = name.was else { continue };
            let file = &self.files[&id];
            if let Some(found) = file.find().filter(|_| !file.is_kept() && !self.stays(file, path)) {
                self.hold(file, found).map_err(Error::io("keep", as_path(found)))?;
                has_held = true;
            }
        }
        if has_held {
            self.shelves[0].sync(&[]).map_err(Error::io("sync", as_path(self.shelves[0].path())))?;
        }
        Ok(has_held)
    }

    fn hold(&self, file: &File, found: &[u8]) -> io::Result<()> {
        let (shelf, original) = (&self.shelves[0], &file.original);
        shelf.create()?;
        step()?;
        if let Ok(()) | Err(Errno::EXIST) = rustix::fs::link(found, shelf.link_to(original.id)) {
            return Ok(());
        }
        shelf.put(&Record::File(original.clone()), &[])?;
        let opened = std::fs::File::open(as_path(found))?;
        for index in (0..original.blocks()).filter(|index| !file.blocks.contains_key(index)) {
            let mut bytes = vec![0; original.len_of_block(index)];
            opened.read_exact_at(&mut bytes, index * BLOCK)?;
            shelf.put(&Record::Block { file: original.id, index }, &bytes)?;
        }
        shelf.sync(&[])?;
        Ok(shelf.put(&Record::Copied(original.id), &[]).map(drop)?)
    }

    /// Drops the records of later cuts, and the links to files that are back. Programs such as `gzip` mind those.
    pub fn let_go(&self) -> Result<(), Error> {
        let shelf = &self.shelves[0];
        self.inherit_copies().map_err(Error::io("write in", as_path(shelf.path())))?;
        self.shelves[1..].iter().rev().try_for_each(Shelf::remove)?;
        // Those who left them are gone. One that stays costs only a needless copy.
        let _ = std::fs::remove_dir_all(as_path(&shelf.marks()));
        let is_back = |file: &&File| file.is_old && file.at(&file.original.path).is_some();
        let back: Vec<_> = self.files.values().filter(is_back).map(|file| file.original.id).collect();
        shelf.drop_links(&back).map_err(Error::io("write in", as_path(shelf.path())))
    }

    /// A file that came back as a copy has another inode. Earlier records know it by its old one, and make sense only
    /// together with those that say how it was lost. So these move to the cut's own shelf, where they are just as true.
    fn inherit_copies(&self) -> rustix::io::Result<()> {
        let shelf = &self.shelves[0];
        shelf.create()?;
        for (&id, file) in self.files.iter().filter(|(_, file)| file.is_old && file.is_copied) {
            shelf.put(&Record::File(file.original.clone()), &[])?;
            for (&index, &holder) in file.blocks.iter().filter(|&(_, &holder)| holder != 0) {
                let key = Subject::Block(id, index).key();
                step()?;
                match rustix::fs::link(self.shelves[holder].path_of(key), shelf.path_of(key)) {
                    Ok(()) | Err(Errno::EXIST) => {}
                    failed => return failed,
                }
            }
            shelf.sync(&[])?;
            shelf.put(&Record::Copied(id), &[])?;
        }
        shelf.sync(&[])?;
        for (path, name) in &self.names {
            if matches!(name.was, Was::File(id) if self.files[&id].is_copied) {
                shelf.put(&Record::Name { path: path.clone(), was: name.was.clone() }, &[])?;
            }
        }
        shelf.sync(&[])
    }
}
