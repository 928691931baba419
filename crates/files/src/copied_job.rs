//! A job that is resumed from a copy, or from a backup. `regrow resume` has decided which file stands for each that was
//! open (`regrow_undo::copies`), and an old id is never searched for: that would find the original.

use super::Files;
use super::location::Location;
use super::lock_records::{Owner, Strength};
use super::table::{Kind, State};
use crate::session::{Helpers, Session};
use regrow_code::Name;
use regrow_undo::copies::{Fate, Fates, OpenFile};
use regrow_undo::inputs::Needed;
use regrow_undo::locks::HeldLock;
use std::collections::BTreeSet;

impl Files {
    /// Before a capture: each file that a restored rank or its script would have to find by its id.
    pub fn open_files(&self, helpers: &dyn Helpers) -> Vec<Vec<u8>> {
        let Files { table, mappings, .. } = self;
        let working_directory = self.has_working_directory().then_some(libc::AT_FDCWD);
        let open = table.descriptors().chain(working_directory).map(|fd| &table[fd]);
        let open = open
            .filter(|it| !it.is_lost && !it.is_copy && it.attributes.is_none() && it.state != State::Scratch);
        let of_script = helpers.needed_files().into_iter().filter(|it| Name::in_path(&it.at.path).is_none());
        let (mut seen, locked) = (BTreeSet::new(), table.select(|file| !file.locks.locks.is_empty()));
        let attached = table.select(|file| file.state == State::Attached && file.captured_version.is_some());
        let mapped = mappings.values().filter(|it| !it.is_replayed).map(|it| it.file.at.id);
        let attached =
            BTreeSet::from_iter(attached.into_iter().map(|fd| table[fd].found.at.id).chain(mapped));
        let writable = table.descriptors().map(|fd| &table[fd].found).chain(helpers.needed_files());
        let writable =
            BTreeSet::from_iter(writable.filter(|it| it.flags & libc::O_ACCMODE != 0).map(|it| it.at.id));
        // Of those that have one file, the first knows best where it is.
        (open.map(|it| &it.found).chain(mappings.values().filter_map(|it| it.needed_file())).chain(of_script))
            .filter(|it| matches!(it.kind, Kind::Regular | Kind::Input | Kind::Directory))
            .filter(|it| !it.at.is_on_another_host() && !it.at.is_given_up() && seen.insert(it.at.id))
            .map(|it| {
                let is_mapped =
                    mappings.values().any(|mapping| mapping.is_of(it.shown) && mapping.needs_same_contents());
                let needed = (it.kind != Kind::Directory).then_some(Needed { input: it.input, is_mapped });
                let descriptions =
                    locked.iter().map(|&fd| &table[fd]).filter(|file| file.found.at.id == it.at.id);
                let locks = descriptions.flat_map(|file| &file.locks.locks).map(|lock| HeldLock {
                    range: (lock.owner != Owner::Flock).then(|| lock.range.clone()),
                    is_exclusive: lock.strength == Strength::Exclusive,
                });
                OpenFile::new(it.at.id, &it.at.path, it.at.host.is_some(), needed)
                    .locked(locks.collect())
                    .writable(writable.contains(&it.at.id))
                    .just_found(attached.contains(&it.at.id))
                    .encode()
            })
            .collect()
    }
}

impl Session<'_> {
    /// `renew_host` is for the files besides those in the table, which have had theirs.
    pub(super) fn take_copied_files(&mut self, fates: &Fates, renew_host: impl Fn(&mut Location)) {
        let apply = |at: &mut Location| match fates.get(&at.id) {
            Some(Fate::Copied { id, path, .. }) => (at.id, at.path) = (*id, path.clone()),
            Some(Fate::Missing) => at.give_up(),
            None => {}
        };
        let files = &mut self.files;
        files.table.files().for_each(|file| apply(&mut file.found.at));
        let mapped = files.mappings.values_mut().map(|it| &mut it.file);
        let locked = files.script_files.iter_mut().map(|it| &mut it.found);
        for found in mapped.chain(locked).chain(self.helpers.files_mut(true)) {
            renew_host(&mut found.at);
            apply(&mut found.at);
        }
    }
}
