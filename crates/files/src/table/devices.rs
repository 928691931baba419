//! A file system keeps the device number that the rank first saw. Programs know a file by that and its inode, and each
//! computer numbers its mounts as it makes them.
//!
//! A file system is known again by where it is mounted. The first receipt that has its number says so too.

use crate::claims::{Key, key};
use crate::renumbering::publish;
use libc::makedev;
use regrow_sys::limits::lift_limits;
use regrow_sys::mounts::{self, Mount};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A file system that the program has been told of.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Device {
    shown: u64,
    /// Digests of its mount points, or of its number if the table of mounts lacks that.
    names: Vec<Key>,
}

/// The device that is uppermost at each mount point.
struct Mounts(BTreeMap<Key, u64>);

impl Mounts {
    fn read() -> Mounts {
        let _lifted = lift_limits();
        Mounts::of(mounts::read())
    }

    fn of(all: Vec<Mount>) -> Mounts {
        Mounts(
            all.into_iter().filter(|it| it.kind != b"autofs").map(|it| (key(&it.point), it.device)).collect(),
        )
    }

    fn names_of(&self, real: u64) -> Vec<Key> {
        let points = Vec::from_iter(self.0.iter().filter(|it| *it.1 == real).map(|it| *it.0));
        if points.is_empty() { vec![key(&real)] } else { points }
    }
}

#[derive(Default)]
pub struct Devices {
    known: Vec<Device>,
    /// What this computer's numbers are shown as. No two are shown alike.
    here: BTreeMap<u64, u64>,
}

impl Devices {
    pub fn shown(&mut self, real: u64) -> u64 {
        self.here.get(&real).copied().unwrap_or_else(|| self.assign(real, &Mounts::read()))
    }

    fn assign(&mut self, real: u64, mounts: &Mounts) -> u64 {
        // The kernel gives out these numbers from the bottom.
        let spare = (0..1 << 20).rev().map(|minor| makedev(0, minor));
        let is_free = |&number: &u64| self.real(number).is_none() && !self.is_known(number);
        let fresh = || [real].into_iter().chain(spare).find(is_free).unwrap_or(real);
        let shown = self.recognise(real, mounts).unwrap_or_else(fresh);
        self.here.insert(real, shown);
        publish(&self.here);
        shown
    }

    fn recognise(&self, real: u64, mounts: &Mounts) -> Option<u64> {
        let names = mounts.names_of(real);
        let same = self.known.iter().rev().filter(|it| it.names.iter().any(|name| names.contains(name)));
        same.map(|it| it.shown).find(|&shown| self.real(shown).is_none())
    }

    fn real(&self, shown: u64) -> Option<u64> {
        self.here.iter().find(|it| *it.1 == shown).map(|it| *it.0)
    }

    fn is_known(&self, shown: u64) -> bool {
        self.known.iter().any(|it| it.shown == shown)
    }

    /// Live. What a receipt with this number has to carry.
    pub fn introduce(&self, shown: u64) -> Option<Device> {
        let real = self.real(shown).filter(|_| !self.is_known(shown))?;
        Some(Device { shown, names: Mounts::read().names_of(real) })
    }

    /// Takes that from the receipt, live or in replay.
    pub fn learn(&mut self, device: Option<Device>) {
        let Some(device) = device.filter(|it| !self.is_known(it.shown)) else { return };
        let is_predecessors = self.real(device.shown).is_none();
        self.known.push(device);
        if is_predecessors {
            self.find_again();
        }
    }

    /// The process may be on another computer.
    pub fn find_again(&mut self) {
        self.find_among(&Mounts::read());
    }

    fn find_among(&mut self, mounts: &Mounts) {
        self.here.clear();
        for device in self.known.iter().rev() {
            if let Some(&real) = device.names.iter().find_map(|name| mounts.0.get(name)) {
                self.here.entry(real).or_insert(device.shown);
            }
        }
        publish(&self.here);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn mounts(all: &[(u32, &str, &str)]) -> Mounts {
        let line =
            |(minor, point, kind): &(u32, &str, &str)| format!("9 1 0:{minor} / {point} rw - {kind} x rw\n");
        Mounts::of(mounts::parse(String::from_iter(all.iter().map(line)).as_bytes()))
    }

    fn after_seeing(first: &Mounts) -> Devices {
        let mut devices = Devices::default();
        for real in std::collections::BTreeSet::from_iter(first.0.values().copied()) {
            assert_eq!(devices.assign(real, first), real);
            devices.learn(Some(Device { shown: real, names: first.names_of(real) }));
        }
        devices
    }

    #[test]
    fn file_systems_that_have_swapped_numbers_keep_theirs_and_a_new_one_takes_neither() {
        let mut devices =
            after_seeing(&mounts(&[(41, "/home", "nfs"), (42, "/data", "nfs"), (43, "/old", "nfs")]));
        let next = mounts(&[(42, "/home", "nfs"), (41, "/data", "nfs"), (43, "/new", "nfs")]);
        devices.find_among(&next);
        assert_eq!([42, 41].map(|real| devices.shown(real)), [41, 42]);
        assert!(![41, 42, 43].contains(&devices.assign(43, &next)));
    }

    #[test]
    fn a_file_system_is_known_by_any_of_its_mount_points_once_an_automounter_has_brought_it() {
        let mut devices = after_seeing(&mounts(&[(41, "/home/a", "nfs"), (41, "/home/b", "nfs")]));
        devices.find_among(&mounts(&[(30, "/home/b", "autofs")]));
        assert_eq!(devices.assign(50, &mounts(&[(30, "/home/b", "autofs"), (50, "/home/b", "nfs")])), 41);
    }
}
