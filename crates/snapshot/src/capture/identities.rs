//! Hashes each mapped file once, so that later captures only `stat` it.

use std::ffi::CStr;

use rustix::fs::Stat;
use rustix::io::Result;

use super::descriptors::OpenFile;
use crate::image::FileIdentity;
use crate::scratch::Table;
use crate::{procfs, sys};

/// Device, inode, size and time of change: on one machine, these pin down a file's contents.
type Version = (u64, u64, i64, i64, u64);

pub struct Identities(Table<(Version, FileIdentity)>);

impl Identities {
    /// Bounds the search, for a program that keeps mapping new files.
    const MOST: usize = 4096;

    pub fn new() -> Result<Self> {
        Table::new().map(Self)
    }

    pub fn of(&mut self, path: &CStr, status: &Stat, open: &[OpenFile]) -> Result<FileIdentity> {
        let version = (status.st_dev, status.st_ino, status.st_size, status.st_ctime, status.st_ctime_nsec);
        if let Some((_, identity)) = self.0.iter().find(|(known, _)| *known == version) {
            return Ok(*identity);
        }
        // Closing a descriptor of our own would drop the program's POSIX locks on the file.
        let borrowed = (open.iter().filter(|file| file.is(status)))
            .find_map(|file| FileIdentity::of(sys::borrow(file.fd)).ok());
        let identity = borrowed.map_or_else(|| FileIdentity::of(procfs::open(path)?), Ok)?;
        if self.0.len() == Self::MOST {
            self.0.clear();
        }
        self.0.push((version, identity))?;
        Ok(identity)
    }
}
