//! Secures the files that have none of their names, so that whatever is in the way can be set aside in any order.

use super::past::{File, Past};
use crate::record::{BLOCK, Record, Times, Was, parent};
use crate::undo_log::read_at;
use crate::{Error, Undo, as_path, directory, step};
use rustix::io::{Errno, Result};
use std::os::unix::ffi::OsStrExt;

impl Past {
    /// One that still exists is held by a link. No program is running that could notice.
    pub fn hold(&mut self, undo: &Undo) -> std::result::Result<(), Error> {
        let adrift = self.files.iter().filter(|(_, file)| self.anchor(file).is_none()).map(|(&id, _)| id);
        for id in Vec::from_iter(adrift) {
            let (file, held) = (&self.files[&id], undo.held(id));
            let link = |place: &Vec<u8>| {
                step()?;
                directory::make(held.parent().unwrap_or(&held))?;
                rustix::fs::link(&place[..], &held)
            };
            let is_held = matches!(file.places.first().map(link), Some(Ok(()) | Err(Errno::EXIST)));
            let is_copied = !is_held && (file.whole.is_some() || !file.places.is_empty());
            if is_copied {
                self.copy(file).map_err(Error::io("keep", as_path(&file.original.path)))?;
            }
            let file = self.files.get_mut(&id).expect("it was listed");
            if is_copied {
                file.places.clear();
                file.blocks.retain(|_, undo_log| *undo_log == 0);
                file.whole = Some(0);
            }
            file.places.extend(is_held.then(|| held.as_os_str().as_bytes().to_vec()));
        }
        let made = [undo.directory.join(crate::HELD), undo.directory.clone()];
        made.iter()
            .filter(|it| regrow_nfs::exists(it))
            .try_for_each(|it| directory::sync(it).map_err(Error::io("sync", it)))
    }

    /// It will come back with another id. Earlier records know it by its old one, and make sense only together with
    /// those that say how it was lost. So these go on the cut's own undo log, which stays.
    fn copy(&self, file: &File) -> Result<()> {
        let (undo_log, id) = (&self.undo_logs[0], file.original.id);
        undo_log.create()?;
        undo_log.put(&Record::File(file.original.clone()), [])?;
        undo_log.sync(&[])?;
        if file.whole != Some(0) {
            let opened =
                file.places.first().map(|place| directory::open_unnoticed(as_path(place))).transpose()?;
            let block = |index| match &opened {
                Some(opened) if !file.has_block(index) => read_at(opened, index * BLOCK, BLOCK),
                _ => self.block(file, index),
            };
            undo_log.put(&Record::Whole(id), file.blocks_from(0).map(block))?;
            undo_log.sync(&[])?;
        }
        for path in file.names.iter().filter(|path| self.names.contains_key(*path)) {
            // Whoever finds the name's record takes its directory's time to be kept too.
            let of_its_own = match self.names.get(parent(path)).map(|name| &name.was) {
                Some(Was::Directory(_, attributes)) => {
                    Some(Times { modified: attributes.modified, changed: attributes.changed, names: None })
                }
                _ => None,
            };
            if let Some(times) = self.modified.get(parent(path)).copied().or(of_its_own) {
                undo_log.put(&Record::Modified(parent(path).to_vec(), times), [])?;
            }
            undo_log.put(&Record::Name(path.clone(), Was::File(id)), [])?;
        }
        undo_log.sync(&[])
    }
}
