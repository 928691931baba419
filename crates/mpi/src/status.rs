//! What a completed operation reports.

use crate::abi::{Ints, Out, RawStatus, Statuses};
use crate::constants::*;
use crate::datatype::Datatype;
use crate::error::{Result, natural};
use crate::handle::Handle;

#[derive(Clone, Copy)]
pub struct Status {
    pub source: i32,
    pub tag: i32,
    pub bytes: u64,
    pub cancelled: bool,
}

impl Status {
    pub const EMPTY: Self = Self { source: ANY_SOURCE, tag: ANY_TAG, bytes: 0, cancelled: false };
    pub const FROM_NOBODY: Self = Self { source: PROC_NULL, ..Self::EMPTY };
}

pub fn get_count(status: Statuses, datatype: Handle<Datatype>, count: Out) -> Result<()> {
    let (bytes, size) = (status.get()?.bytes, datatype.get()?.shape.size as u64);
    match bytes {
        0 => count.set(0),
        _ if bytes.is_multiple_of(size) => count.set(bytes / size),
        _ => count.set(UNDEFINED),
    }
}

pub fn get_elements(status: Statuses, datatype: Handle<Datatype>, count: Out) -> Result<()> {
    match datatype.get()?.shape.signature.elements_in(status.get()?.bytes) {
        Some(elements) => count.set(elements),
        None => count.set(UNDEFINED),
    }
}

pub fn test_cancelled(status: Statuses, flag: Out) -> Result<()> {
    flag.set(status.get()?.cancelled)
}

pub fn status_set_cancelled(status: Statuses, cancelled: bool) -> Result<()> {
    status.set(Status { cancelled, ..status.get()? });
    Ok(())
}

pub fn status_get_source(status: Statuses, source: Out) -> Result<()> {
    source.set(status.get()?.source)
}

pub fn status_set_source(status: Statuses, source: i32) -> Result<()> {
    status.get().map(|old| status.set(Status { source, ..old }))
}

pub fn status_get_tag(status: Statuses, tag: Out) -> Result<()> {
    tag.set(status.get()?.tag)
}

pub fn status_set_tag(status: Statuses, tag: i32) -> Result<()> {
    status.get().map(|old| status.set(Status { tag, ..old }))
}

pub fn status_get_error(status: Statuses, code: Out) -> Result<()> {
    code.set(status.raw()?.error)
}

pub fn status_set_error(status: Statuses, code: i32) -> Result<()> {
    status.raw().map(|_| status.set_error(code))
}

pub fn status_set_elements(
    status: Statuses,
    datatype: Handle<Datatype>,
    count: impl Into<i64>,
) -> Result<()> {
    let bytes = datatype.get()?.shape.signature.bytes_in(natural(count, ERR_COUNT, "The count")? as u64);
    status.set(Status { bytes, ..status.get()? });
    Ok(())
}

pub fn status_c2f(from: Statuses, to: Ints) -> Result<()> {
    to.write(from.raw()?.to_integers())
}

pub fn status_f2c(from: Ints, to: Statuses) -> Result<()> {
    let integers = from.read(F_STATUS_SIZE)?;
    write_whole(RawStatus::from_integers(std::array::from_fn(|index| integers[index] as i32)), to);
    Ok(())
}

pub fn status_copy(from: Statuses, to: Statuses) -> Result<()> {
    write_whole(from.raw()?, to);
    Ok(())
}

fn write_whole(raw: RawStatus, to: Statuses) {
    to.set(raw.status());
    to.set_error(raw.error);
}
