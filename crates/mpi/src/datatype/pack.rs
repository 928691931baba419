//! Packing into a buffer of the program's.

use super::shape::product;
use super::{Data, Datatype, external};
use crate::abi::{Buffer, Out};
use crate::comm::Comm;
use crate::constants::{ERR_ARG, ERR_COUNT, ERR_TRUNCATE, ERR_UNSUPPORTED_DATAREP};
use crate::error::{Result, ensure, natural};
use crate::handle::Handle;

type Type = Handle<Datatype>;

/// Lends `visit` the next `len` bytes of a packed buffer, and moves the position past them.
fn advance(
    buffer: Buffer,
    size: i64,
    position: Out,
    len: usize,
    visit: impl FnOnce(&mut [u8]),
) -> Result<()> {
    let start = natural(position.get()?, ERR_ARG, "The position")?;
    let fits = start + len <= natural(size, ERR_COUNT, "The packed buffer's size")?;
    ensure!(fits, ERR_TRUNCATE, "{len} bytes from position {start} do not fit in a packed buffer of {size}.");
    buffer.offset(start as i64).with_bytes(len, visit)?;
    position.set(start + len)
}

fn report_size(count: i64, size_of_one: usize, size: Out) -> Result<()> {
    size.set(product(natural(count, ERR_COUNT, "The count")? as i64, size_of_one as i64)?)
}

fn check_representation(name: &str) -> Result<()> {
    ensure!(
        name == "external32",
        ERR_UNSUPPORTED_DATAREP,
        "The representation is `{name}`. Use `external32`."
    );
    Ok(())
}

pub fn pack(
    from: Buffer,
    count: i64,
    datatype: Type,
    to: Buffer,
    size: i64,
    at: Out,
    _: Handle<Comm>,
) -> Result<()> {
    let data = Data::new(from, count, datatype)?;
    advance(to, size, at, data.len(), |packed| data.pack_into(packed))
}

pub fn unpack(
    from: Buffer,
    size: i64,
    at: Out,
    to: Buffer,
    count: i64,
    datatype: Type,
    _: Handle<Comm>,
) -> Result<()> {
    let data = Data::new(to, count, datatype)?;
    advance(from, size, at, data.len(), |packed| data.unpack(packed))
}

pub fn pack_size(count: i64, datatype: Type, _: Handle<Comm>, size: Out) -> Result<()> {
    report_size(count, datatype.get()?.shape.size, size)
}

pub fn pack_external(
    name: String,
    from: Buffer,
    count: i64,
    datatype: Type,
    to: Buffer,
    size: i64,
    at: Out,
) -> Result<()> {
    check_representation(&name)?;
    let data = Data::new(from, count, datatype)?;
    let signature = data.datatype().shape.signature.repeated(data.count());
    advance(to, size, at, external::size(&signature), |packed| {
        external::encode(&signature, &data.packed(), packed)
    })
}

pub fn unpack_external(
    name: String,
    from: Buffer,
    size: i64,
    at: Out,
    to: Buffer,
    count: i64,
    datatype: Type,
) -> Result<()> {
    check_representation(&name)?;
    let data = Data::new(to, count, datatype)?;
    let signature = data.datatype().shape.signature.repeated(data.count());
    advance(from, size, at, external::size(&signature), |packed| {
        let mut native = data.room();
        external::decode(&signature, packed, &mut native);
        native.store();
    })
}

pub fn pack_external_size(name: String, count: i64, datatype: Type, size: Out) -> Result<()> {
    check_representation(&name)?;
    report_size(count, external::size(&datatype.get()?.shape.signature), size)
}
