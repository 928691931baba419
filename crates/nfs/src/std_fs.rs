//! What Regrow's own code calls in place of `std::fs`. `clippy.toml` in this crate's `lint` holds others to that.

use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use std::fs::{self, File, Metadata, OpenOptions, ReadDir};
use std::io::{Read, Result};
use std::os::fd::AsFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

/// A server that is out of reach must not leave the answer to the cache. Any other error is left to the call.
fn fresh(path: &impl AsRef<Path>) -> Result<&Path> {
    match crate::refresh_at(rustix::fs::CWD, path.as_ref().as_os_str().as_encoded_bytes()) {
        Err(errno @ (Errno::IO | Errno::TIMEDOUT)) => Err(errno.into()),
        _ => Ok(path.as_ref()),
    }
}

pub trait OpenFresh {
    /// Opens what the path leads to on the server, past the cache.
    fn open_fresh(&self, path: impl AsRef<Path>) -> Result<File>;
}

impl OpenFresh for OpenOptions {
    fn open_fresh(&self, path: impl AsRef<Path>) -> Result<File> {
        let file = self.open(fresh(&path)?)?;
        crate::bypass_cache(file.as_fd())?;
        Ok(file)
    }
}

pub fn open(path: impl AsRef<Path>) -> Result<File> {
    let path = fresh(&path)?.as_os_str().as_encoded_bytes();
    let file = rustix::io::retry_on_intr(|| crate::open_undelegated(path, OFlags::CLOEXEC, Mode::empty()))?;
    crate::bypass_cache(file.as_fd())?;
    Ok(file.into())
}

pub fn read(path: impl AsRef<Path>) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    open(path)?.read_to_end(&mut bytes).map(|_| bytes)
}

pub fn read_to_string(path: impl AsRef<Path>) -> Result<String> {
    std::io::read_to_string(open(path)?)
}

/// The copy is new, and gets the same permissions.
pub fn copy(from: impl AsRef<Path>, to: impl AsRef<Path>) -> Result<()> {
    let mut from = open(from)?;
    let mut to = File::options().write(true).create_new(true).mode(0o600).open(to)?;
    std::io::copy(&mut from, &mut to)?;
    to.set_permissions(from.metadata()?.permissions())
}

pub fn read_dir(path: impl AsRef<Path>) -> Result<ReadDir> {
    fs::read_dir(fresh(&path)?)
}

pub fn read_link(path: impl AsRef<Path>) -> Result<PathBuf> {
    fs::read_link(fresh(&path)?)
}

pub fn metadata(path: impl AsRef<Path>) -> Result<Metadata> {
    fs::metadata(fresh(&path)?)
}

pub fn symlink_metadata(path: impl AsRef<Path>) -> Result<Metadata> {
    fs::symlink_metadata(fresh(&path)?)
}

pub fn try_exists(path: impl AsRef<Path>) -> Result<bool> {
    fs::exists(fresh(&path)?)
}

pub fn exists(path: impl AsRef<Path>) -> bool {
    try_exists(path).unwrap_or(false)
}
