//! Moving the file pointers, and asking where they are.

use super::settings::common;
use super::{File, highest, together};
use crate::abi::Out;
use crate::constants::{ERR_ARG, SEEK_CUR, SEEK_END, SEEK_SET};
use crate::error::{Result, bail, natural};
use crate::handle::Handle;

fn sought(file: &File, current: u64, offset: i64, whence: i32) -> Result<u64> {
    file.check_seekable()?;
    let view = file.view.borrow();
    let origin = match whence {
        SEEK_SET => 0,
        SEEK_CUR => current,
        SEEK_END => view.tiling.first_item_from(file.disk.size()?, view.unit()),
        _ => bail!(ERR_ARG, "{whence} is not MPI_SEEK_SET, MPI_SEEK_CUR or MPI_SEEK_END."),
    };
    Ok(natural(offset.saturating_add_unsigned(origin), ERR_ARG, "The new position")? as u64)
}

pub fn file_seek(file: Handle<File>, offset: i64, whence: i32) -> Result<()> {
    let file = file.get()?;
    file.own_pointer.set(sought(&file, file.own_pointer.get(), offset, whence)?);
    Ok(())
}

pub fn file_seek_shared(file: Handle<File>, offset: i64, whence: i32) -> Result<()> {
    let file = file.get()?;
    common(&file, offset, "the offset")?;
    let current = file.shared_pointer.agree(&file.comm)?;
    let position = together(&file.comm, sought(&file, current, offset, whence))?;
    // Machines may have cached different sizes, and the copies of the pointer must stay equal.
    file.shared_pointer.set(highest(&file.comm, position)?);
    Ok(())
}

pub fn file_get_position(file: Handle<File>, position: Out) -> Result<()> {
    position.set(file.get()?.own_pointer.get())
}

pub fn file_get_position_shared(file: Handle<File>, position: Out) -> Result<()> {
    let file = file.get()?;
    position.set(file.shared_pointer.advance(&file.comm, 0)?)
}
