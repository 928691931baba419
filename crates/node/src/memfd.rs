//! Files in memory that only this user can open.

use rustix::fs::{MemfdFlags, Mode};
use std::fs::File;
use std::io;

pub fn private_memory(name: &str) -> io::Result<File> {
    let file = rustix::fs::memfd_create(name, MemfdFlags::CLOEXEC)?;
    rustix::fs::fchmod(&file, Mode::RUSR | Mode::WUSR)?;
    Ok(file.into())
}
