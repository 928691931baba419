//! An open file's size, mode, hints and consistency.

use super::transfer::Direction;
use super::{Disk, File, Writing, highest, once, together};
use crate::abi::{Out, Slot};
use crate::constants::{ERR_ARG, ERR_NOT_SAME};
use crate::error::{Result, ensure, natural};
use crate::group::Group;
use crate::handle::Handle;
use crate::info::Info;

/// Checks an argument that all ranks must give alike.
pub(super) fn common(file: &File, value: i64, what: &str) -> Result<i64> {
    let check = |highest| {
        ensure!(highest == value as u64, ERR_NOT_SAME, "The ranks gave different values for {what}.");
        Ok(value)
    };
    together(&file.comm, highest(&file.comm, value as u64).and_then(check))
}

fn change_size(file: Handle<File>, size: i64, change: fn(&Disk, u64) -> Result<()>) -> Result<()> {
    let file = file.get()?;
    file.check_seekable()?;
    Writing::check(&file)?;
    let size = natural(common(&file, size, "the size")?, ERR_ARG, "The size")?;
    once(&file.comm, || change(&file.disk, size as u64))
}

pub fn file_set_size(file: Handle<File>, size: i64) -> Result<()> {
    change_size(file, size, Disk::resize)
}

pub fn file_preallocate(file: Handle<File>, size: i64) -> Result<()> {
    change_size(file, size, Disk::allocate)
}

pub fn file_get_size(file: Handle<File>, size: Out) -> Result<()> {
    size.set(file.get()?.disk.size()?)
}

pub fn file_get_amode(file: Handle<File>, mode: Out) -> Result<()> {
    mode.set(file.get()?.mode)
}

pub fn file_get_group(file: Handle<File>, group: Slot<Group>) -> Result<()> {
    group.set(Handle::insert(file.get()?.comm.group.clone()))
}

pub fn file_get_info(file: Handle<File>, hints: Slot<Info>) -> Result<()> {
    hints.create(file.get()?.hints.clone())
}

pub fn file_set_info(file: Handle<File>, hints: Handle<Info>) -> Result<()> {
    let file = file.get()?;
    together(&file.comm, file.hints.update(hints))
}

pub fn file_get_atomicity(file: Handle<File>, flag: Out) -> Result<()> {
    flag.set(file.get()?.is_atomic.get())
}

pub fn file_set_atomicity(file: Handle<File>, is_atomic: bool) -> Result<()> {
    let file = file.get()?;
    common(&file, is_atomic.into(), "the flag")?;
    file.is_atomic.set(is_atomic);
    Ok(())
}

pub fn file_sync(file: Handle<File>) -> Result<()> {
    file.get()?.disk.sync()
}
