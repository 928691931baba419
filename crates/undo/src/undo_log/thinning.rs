//! Frees what the cuts of archives that were given up have kept in vain.
//!
//! Every cut begins a new undo log, whether or not its archive becomes valid. So a job whose archives keep failing would
//! keep one more copy of each file that it rewrites for every attempt. A roll-back needs only the first record of a thing.

use crate::record::{Id, Key, Record, Was, key_of_file, key_of_name};
use crate::undo_log::UndoLog;
use crate::{Error, Undo};
use rustix::io::Result;

impl Undo {
    /// Call after each attempt that is given up. `archive` is the newest that is valid, if there has been any.
    pub fn thin_out(&self, archive: Option<u64>) -> std::result::Result<(), Error> {
        let cuts = self.cuts()?;
        // A process in the background may still use the one before the latest.
        let Some(&cut) = cuts.iter().rev().nth(2) else { return Ok(()) };
        let Some(archive) = archive else { return self.forget_before(cut + 1) };
        if cut <= archive {
            return Ok(());
        }
        let (undo_log, earlier) =
            (self.undo_log(cut), Vec::from_iter(cuts.range(archive..cut).map(|&it| self.undo_log(it))));
        let mut needless = Vec::new();
        for key in undo_log.keys()? {
            let is =
                is_needless(key, &undo_log, &earlier).map_err(Error::io("read", undo_log.path_of(key)))?;
            needless.extend(is.then_some(key));
        }
        undo_log.remove_records(&needless)
    }
}

fn first(undo_logs: &[UndoLog], key: Key) -> Result<Option<Record>> {
    let stored = undo_logs.iter().find_map(|it| it.open(key).transpose()).transpose()?;
    Ok(stored.map(|it| it.record))
}

/// Whether it holds bytes that an `earlier` undo log has too, or those of a file that was made since the first of these began.
fn is_needless(key: Key, undo_log: &UndoLog, earlier: &[UndoLog]) -> Result<bool> {
    let own = std::slice::from_ref(undo_log);
    let Some(Record::Whole(id) | Record::Block(id, _)) = first(own, key)? else { return Ok(false) };
    // An old file gets a record before it gets a new name.
    let is_new = |id: Id| match (first(earlier, key_of_file(id))?, first(own, key_of_file(id))?) {
        (None, Some(Record::File(file))) if file.is_path_true && file.names == 1 => {
            let name = first(earlier, key_of_name(&file.path))?;
            Result::Ok(matches!(name, Some(Record::Name(_, was)) if was != Was::File(id)))
        }
        _ => Ok(false),
    };
    Ok(first(earlier, key)?.is_some() || first(earlier, Record::Whole(id).key())?.is_some() || is_new(id)?)
}
