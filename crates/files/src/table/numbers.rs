//! A file on an own disk keeps the inode number that the rank was shown, open or not. On the next computer, the file that is at
//! the same path stands for it. The first receipt that has its number says where it is.

use super::{Inode, examine, inode_of};
use crate::location::open_path;
use crate::this_host;
use regrow_sys::Role;
use regrow_sys::limits::lift_limits;
use regrow_sys::paths::moved;
use regrow_sys::procfs::path_of;
use regrow_undo::is_on_own_disk;
use rustix::fs::{CWD, Mode, OFlags};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

/// Files that others have deleted are looked for whenever their count has doubled, from this one on.
const LEAST_PRUNED: usize = 4096;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting {
    path: Vec<u8>,
    shown: Inode,
    /// The computer, and what that calls the file.
    real: (u32, Inode),
}

#[derive(Default)]
pub struct Numbers {
    /// By their paths.
    known: BTreeMap<Vec<u8>, Sighting>,
    /// How many of those are shown with each number.
    taken: BTreeMap<Inode, u32>,
    /// What this computer's are shown as. `None` until they have been looked for here.
    here: Option<BTreeMap<Inode, Inode>>,
    /// Which of its devices are own disks.
    own_disks: BTreeMap<u64, bool>,
    pruned_to: usize,
}

fn may_move() -> bool {
    Role::Rank.board().has_real_address()
}

fn inode_at(path: &[u8]) -> Option<Inode> {
    let file = open_path(CWD, path).ok().filter(|it| is_on_own_disk(it.as_fd()))?;
    examine(file.as_fd(), b"").ok().as_ref().map(inode_of)
}

impl Numbers {
    /// Live.
    pub fn shown(&mut self, real: Inode) -> Option<Inode> {
        let find = |it: &Sighting| {
            Some((if it.real.0 == this_host() { it.real.1 } else { inode_at(&it.path)? }, it.shown))
        };
        let here = self.here.get_or_insert_with(|| {
            let _lifted = lift_limits();
            self.known.values().filter_map(find).collect()
        });
        here.get(&real).copied().filter(|shown| self.taken.contains_key(shown))
    }

    pub fn is_taken(&self, shown: Inode) -> bool {
        self.taken.contains_key(&shown)
    }

    /// Live. What a receipt has to carry that shows `real` as `shown`, if it is at `path` on an own disk.
    pub fn introduce(&mut self, path: &[u8], real: Inode, shown: Inode) -> Option<Sighting> {
        may_move().then(|| self.prune())?;
        let sighting = Sighting { path: path.into(), shown, real: (this_host(), real) };
        (self.known.get(path) != Some(&sighting)).then_some(sighting)
    }

    /// The same for any file, which a call has found at `path` in `directory`.
    pub fn introduce_at(
        &mut self,
        (directory, path): (BorrowedFd, &[u8]),
        real: Inode,
        shown: Inode,
    ) -> Option<Sighting> {
        (self.own_disks.get(&real.0) != Some(&false) && may_move()).then_some(())?;
        let _lifted = lift_limits();
        let file = [OFlags::NOFOLLOW, OFlags::empty()].into_iter().find_map(|flags| {
            let file =
                rustix::fs::openat(directory, path, flags | OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
            file.ok().filter(|file| examine(file.as_fd(), b"").is_ok_and(|it| inode_of(&it) == real))
        })?;
        self.own_disks.entry(real.0).or_insert_with(|| is_on_own_disk(file.as_fd())).then_some(())?;
        self.introduce(&path_of(file.as_raw_fd()), real, shown)
    }

    /// Takes that from the receipt, live or in replay.
    pub fn learn(&mut self, sighting: Option<Sighting>) {
        let Some(sighting) = sighting else { return };
        self.forget(&sighting.path);
        match &mut self.here {
            Some(here) if sighting.real.0 == this_host() => _ = here.insert(sighting.real.1, sighting.shown),
            here => *here = None,
        }
        *self.taken.entry(sighting.shown).or_default() += 1;
        self.known.insert(sighting.path.clone(), sighting);
    }

    pub fn forget(&mut self, path: &[u8]) {
        let Some(Sighting { shown, real, .. }) = self.known.remove(path) else { return };
        self.taken.entry(shown).and_modify(|count| *count -= 1);
        if self.taken[&shown] == 0 {
            self.taken.remove(&shown);
            self.here.iter_mut().filter(|_| real.0 == this_host()).for_each(|it| _ = it.remove(&real.1));
        }
    }

    pub fn rename(&mut self, from: &[u8], to: &[u8], swaps: bool) {
        let within = |old: &[u8], new: &[u8]| {
            let near = self.known.range(old.to_vec()..).take_while(|it| it.0.starts_with(old));
            Vec::from_iter(near.filter_map(|(path, it)| Some((moved(path, old, new)?, it.clone()))))
        };
        let (moving, displaced) = (within(from, to), within(to, from));
        moving.iter().chain(&displaced).for_each(|(_, it)| self.forget(&it.path));
        for (path, it) in moving.into_iter().chain(displaced.into_iter().filter(|_| swaps)) {
            self.learn(Some(Sighting { path, ..it }));
        }
    }

    /// The process may be on another computer, or files have been put in place on this one.
    pub fn find_again(&mut self) {
        (self.here, self.own_disks) = Default::default();
    }

    /// Live.
    fn prune(&mut self) {
        if self.known.len() > LEAST_PRUNED.max(2 * self.pruned_to) {
            let _lifted = lift_limits();
            let gone = Vec::from_iter(self.known.keys().filter(|it| inode_at(it).is_none()).cloned());
            gone.iter().for_each(|path| self.forget(path));
            (self.pruned_to, self.here) = (self.known.len(), None);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_file_from_another_computer_lends_its_number_to_the_one_that_is_now_at_its_path() {
        let (home, mut numbers) = (tempfile::tempdir().unwrap(), Numbers::default());
        let [old, moved, replaced] = ["old", "moved", "replaced"].map(|it| home.path().join(it));
        [&moved, &replaced].into_iter().for_each(|path| std::fs::write(path, "").unwrap());
        let [old, moved, replaced] =
            [old, moved, replaced].map(|it| it.into_os_string().into_encoded_bytes());
        for (path, host, number) in [(&old, !this_host(), 1), (&replaced, this_host(), 2)] {
            numbers.learn(Some(Sighting {
                path: path.clone(),
                shown: (0, number),
                real: (host, (0, number)),
            }));
        }
        numbers.rename(&old, &moved, false);
        assert_eq!([&moved, &replaced].map(|it| numbers.shown(inode_at(it).unwrap())), [Some((0, 1)), None]);
        numbers.forget(&moved);
        assert_eq!([1, 2].map(|number| numbers.is_taken((0, number))), [false, true]);
    }
}
