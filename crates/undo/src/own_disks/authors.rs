//! Who has changed a file, so that a rank which has a copy of it knows whether that is whole.

use super::{Change, Kind, Lists, Loss, digest_of};
use rustix::io::Result;
use serde::{Deserialize, Serialize};

/// Of one change, or of all that a file has had.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Author {
    /// Several ranks, or a process whose later changes may not be listed.
    #[default]
    Others,
    /// `helped` stands for the latest change by a child or a script of that rank, and is zero if there was none.
    Rank { rank: u32, helped: u64 },
}

impl Author {
    pub(super) fn and_then(self, next: Author) -> Author {
        match (self, next) {
            (Author::Rank { rank, .. }, Author::Rank { rank: same, helped }) if rank == same => {
                if helped == 0 { self } else { next }
            }
            _ => Author::Others,
        }
    }
}

/// Of a file of which a rank has a copy.
pub enum Standing {
    /// Somebody else may have changed it since.
    Changed,
    Here(Vec<u8>),
    /// It had this path on another computer.
    Lost(Vec<u8>),
}

impl Lists {
    /// The files on this computer that no other rank has changed, each with its `helped`.
    pub fn files_of(&self, wanted: u32) -> Vec<(Vec<u8>, u64)> {
        let here = self.own.iter().filter(|(_, it)| it.kind == Kind::File && it.disk == self.viewer.host);
        let own = here.filter_map(|(path, name)| match name.author {
            Author::Rank { rank, helped } if rank == wanted => Some((path.clone(), helped)),
            _ => None,
        });
        own.collect()
    }

    /// Whether the group's names in that directory may now come in another order.
    pub fn is_reordered(&self, directory: &[u8]) -> bool {
        let is_in_it = |path: &[u8]| super::above(path).next() == Some(directory);
        let mut names = super::within(&self.own, directory)
            .filter(|(path, it)| it.kind != Kind::Removed && is_in_it(path));
        self.refilled.contains(directory) && names.nth(1).is_some()
    }

    pub fn standing(&self, name: &[u8], rank: u32, helped: u64) -> Standing {
        let path = self.present_alias(name).unwrap_or_else(|| name.into());
        match self
            .own
            .get(&path)
            .filter(|it| it.kind == Kind::File && it.author == Author::Rank { rank, helped })
        {
            None => Standing::Changed,
            Some(it) if it.disk == self.viewer.host => Standing::Here(path),
            Some(_) => Standing::Lost(path),
        }
    }

    /// Lists that the lost file which was at `last` is about to be put back, and says where. It stays lost until it is listed
    /// as made. `None` if that would overwrite a file which is not the group's.
    pub fn make_room_for(&mut self, last: &[u8], cut: u64) -> Result<Option<Vec<u8>>> {
        self.make_directories(last, 0, cut)?;
        self.follow()?;
        let path = if self.is_contested(last) { self.alias_of(last) } else { last.into() };
        let is_free = !super::exists(&path) || self.changed_here.contains(&digest_of(&path));
        let is_clear = |(lost, loss)| lost == path && matches!(loss, Loss::Elsewhere(_));
        let has_directory = super::above(&path).next().is_some_and(super::exists);
        if !(is_free
            && has_directory
            && self.viewer.is_private(&path)
            && self.lost_at(&path).is_none_or(is_clear))
        {
            return Ok(None);
        } else if path != last {
            self.list(&path, Change::AliasOf(last.into()), cut)?;
        }
        self.list(&path, Change::Written, cut).map(|()| Some(path))
    }
}
