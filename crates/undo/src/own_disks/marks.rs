//! *Marks*: changes to the mode, owner, times or extended attributes of a directory or a symbolic link.
//!
//! They are not made again after a move. Unlike a lost file, a lost mark says nothing of the names below it,
//! unless it has *closed* the directory to its owner.

use super::{Change, Kind, Lists, NOWHERE, upwards, within};
use rustix::io::Result;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Digests of which attribute is set, and to what.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub attribute: u64,
    pub value: u64,
}

impl Mark {
    const MODE: u64 = 0;

    /// A mode is kept whole.
    pub fn of_mode(mode: u32) -> Mark {
        Mark { attribute: Mark::MODE, value: mode.into() }
    }
}

fn is_closed(mode: u64) -> bool {
    mode & 0o700 != 0o700
}

/// Who has set which attribute, and where.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Setting {
    group: u32,
    attribute: u64,
    disk: u32,
}

type Values = BTreeMap<Setting, u64>;

/// The latest values, by name.
#[derive(Default)]
pub(super) struct Marks(BTreeMap<Vec<u8>, Values>);

impl Marks {
    pub(super) fn apply(&mut self, group: u32, disk: u32, path: &[u8], change: &Change) {
        match change {
            &Change::Marked(Mark { attribute, value }) => {
                self.0.entry(path.into()).or_default().insert(Setting { group, attribute, disk }, value);
            }
            // The marked one has gone from this disk, and the job has not removed it.
            Change::Directory { is_new: true, .. } if let Some(marks) = self.0.get_mut(path) => {
                let gone = Vec::from_iter(marks.extract_if(.., |it, _| it.disk == disk));
                marks.extend(gone.into_iter().map(|(it, value)| (Setting { disk: NOWHERE, ..it }, value)));
            }
            Change::Removed => _ = self.take_tree(group, path),
            Change::RenamedFrom(from) => {
                for (old, marks) in self.take_tree(group, from) {
                    self.0.entry([path, &old[from.len()..]].concat()).or_default().extend(marks);
                }
            }
            _ => {}
        }
    }

    fn take_tree(&mut self, group: u32, top: &[u8]) -> Vec<(Vec<u8>, Values)> {
        let names = Vec::from_iter(within(&self.0, top).map(|(path, _)| path.clone()).chain([top.into()]));
        let take = |path: Vec<u8>| {
            let taken = self.0.get_mut(&path)?.extract_if(.., |it, _| it.group == group).collect();
            Some((path, taken))
        };
        names.into_iter().filter_map(take).collect()
    }

    fn has_closed(&self, path: &[u8]) -> bool {
        let closes = |(it, mode): (&Setting, &u64)| it.attribute == Mark::MODE && is_closed(*mode);
        self.0.get(path).is_some_and(|marks| marks.iter().any(closes))
    }

    /// Whether any value differs from the one that `group` has set on `disk`.
    fn differ(&self, path: &[u8], group: u32, disk: u32) -> bool {
        self.0.get(path).is_some_and(|marks| {
            marks.iter().any(|(&it, value)| marks.get(&Setting { group, disk, ..it }) != Some(value))
        })
    }
}

impl Lists {
    /// Whether `path` may lack a mark that the group has made on another computer, or have one of another group's.
    pub fn has_lost_mark(&self, path: &[u8]) -> bool {
        self.marks.0.contains_key(path)
            && (self.viewer.disk_of(path))
                .is_some_and(|disk| self.marks.differ(path, self.viewer.group, disk))
    }

    /// The directory, at `path` or above it, that has lost a mode which would have refused a call, or let it through.
    pub fn lost_closure<'a>(&self, path: &'a [u8]) -> Option<&'a [u8]> {
        let was_made_closed = |path: &[u8]| {
            self.own
                .get(path)
                .is_some_and(|it| matches!(it.kind, Kind::Directory { mode } if is_closed(mode.into())))
        };
        upwards(path).find(|it| self.has_lost_mark(it) && (self.marks.has_closed(it) || was_made_closed(it)))
    }

    /// Lists again the marks that were made in an earlier boot of `computer`, whose disks have kept them.
    pub(super) fn keep_marks(&self, computer: u32, cut: u64) -> Result<()> {
        for (path, marks) in self.marks.0.iter().filter(|(path, _)| self.has_lost_mark(path)) {
            for (&Setting { group, attribute, disk }, &value) in marks {
                if group == self.viewer.group && self.computers.get(&disk) == Some(&computer) {
                    self.list(path, Change::Marked(Mark { attribute, value }), cut)?;
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GROUP: u32 = 1;
    const HOME: u32 = 1;
    const SPARE: u32 = 2;

    fn mode(value: u64) -> Change {
        Change::Marked(Mark { attribute: Mark::MODE, value })
    }

    fn marked_at_home() -> Marks {
        let mut marks = Marks::default();
        marks.apply(GROUP, HOME, b"/d/e", &mode(0o700));
        marks
    }

    #[test]
    fn a_mark_is_lost_on_another_disk_until_the_same_is_made_there() {
        let mut marks = marked_at_home();
        assert!(!marks.differ(b"/d/e", GROUP, HOME) && !marks.differ(b"/d", GROUP, SPARE));
        for (value, is_lost) in [(0o755, true), (0o700, false)] {
            marks.apply(GROUP, SPARE, b"/d/e", &mode(value));
            assert_eq!(marks.differ(b"/d/e", GROUP, SPARE), is_lost);
        }
    }

    #[test]
    fn a_mark_is_renamed_and_removed_with_its_directory() {
        let mut marks = marked_at_home();
        marks.apply(GROUP, HOME, b"/new", &Change::RenamedFrom(b"/d".into()));
        assert!(marks.differ(b"/new/e", GROUP, SPARE) && !marks.differ(b"/d/e", GROUP, SPARE));
        marks.apply(GROUP, SPARE, b"/new", &Change::Removed);
        assert!(!marks.differ(b"/new/e", GROUP, SPARE));
    }

    #[test]
    fn a_mark_is_lost_at_home_if_another_group_changes_it_or_the_disk_is_cleared() {
        for (group, change) in [(7, mode(0o755)), (GROUP, Change::Directory { mode: 0, is_new: true })] {
            let mut marks = marked_at_home();
            marks.apply(group, HOME, b"/d/e", &change);
            assert!(marks.differ(b"/d/e", GROUP, HOME));
        }
    }
}
