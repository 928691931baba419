//! Hashes each mapped file once, so that later captures only `stat` it.
//!
//! A kept copy of the job's code is not even looked up again, since its server may hang, and its path says what it holds.
//! Should it change all the same, a restore finds that it differs, and refuses.

use std::ffi::CStr;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use rustix::fs::Stat;
use rustix::io::Result;

use super::descriptors::OpenFile;
use crate::image::FileIdentity;
use crate::scratch::Table;
use crate::{procfs, sys};

/// Device, inode, size and time of change: on one machine, these pin down a file's contents.
type Version = (u64, u64, i64, i64, u64);

pub struct Identities {
    by_version: Table<(Version, FileIdentity)>,
    /// Of the kept copies, by the digests of their paths.
    fixed: Table<(u64, FileIdentity)>,
}

fn digest(path: &[u8]) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(path)
}

impl Identities {
    /// Bounds the search, for a program that keeps mapping new files.
    const MOST: usize = 4096;

    pub fn new() -> Result<Self> {
        Ok(Self { by_version: Table::new()?, fixed: Table::new()? })
    }

    pub fn of_fixed(&self, path: &[u8]) -> Option<FileIdentity> {
        let wanted = digest(path);
        self.fixed.iter().find(|(known, _)| *known == wanted).map(|&(_, identity)| identity)
    }

    pub fn of(
        &mut self,
        is_kept: bool,
        path: &CStr,
        status: &Stat,
        open: &[OpenFile],
    ) -> Result<FileIdentity> {
        let identity = self.of_version(path, status, open)?;
        if is_kept && self.fixed.len() < Self::MOST {
            self.fixed.push((digest(path.to_bytes()), identity))?;
        }
        Ok(identity)
    }

    fn of_version(&mut self, path: &CStr, status: &Stat, open: &[OpenFile]) -> Result<FileIdentity> {
        let version = (status.st_dev, status.st_ino, status.st_size, status.st_ctime, status.st_ctime_nsec);
        if let Some((_, identity)) = self.by_version.iter().find(|(known, _)| *known == version) {
            return Ok(*identity);
        }
        // Closing a descriptor of our own would drop the program's POSIX locks on the file.
        let borrowed = (open.iter().filter(|file| file.is(status)))
            .find_map(|file| FileIdentity::of(sys::borrow(file.fd)).ok());
        let identity = borrowed.map_or_else(|| FileIdentity::of(procfs::open(path)?), Ok)?;
        if self.by_version.len() == Self::MOST {
            self.by_version.clear();
        }
        self.by_version.push((version, identity))?;
        Ok(identity)
    }
}
