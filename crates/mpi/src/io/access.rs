//! The calls that read and write. Each is a [`Direction`], a place in the file, and a way to report.
//!
//! The data has always moved by the time that a call returns. So the nonblocking forms give a request
//! that is complete, and the end of a split collective only reports.

use super::transfer::{Access, Direction, alone, collectively};
use super::{File, together};
use crate::abi::{Buffer, Slot, Statuses};
use crate::collective;
use crate::constants::{ERR_ARG, ERR_IO};
use crate::datatype::{Data, Datatype};
use crate::error::{Error, Result, ensure, natural};
use crate::handle::Handle;
use crate::request::{self, Outcome, Request, State};
use crate::status::Status;

type Type = Handle<Datatype>;

/// How a call tells the program how many bytes it moved.
pub trait Report {
    fn report(self, bytes: u64) -> Result<()>;
}

impl Report for Statuses {
    fn report(self, bytes: u64) -> Result<()> {
        self.set(Status { bytes, ..Status::EMPTY });
        Ok(())
    }
}

impl Report for Slot<Request> {
    fn report(self, bytes: u64) -> Result<()> {
        request::give(State::Done(Outcome::of(Status { bytes, ..Status::EMPTY })), self)
    }
}

/// A split collective, which keeps the number for its end.
struct Split(Handle<File>);

impl Split {
    fn begin(file: Handle<File>) -> Result<Self> {
        let is_free = file.get()?.split.get().is_none();
        ensure!(is_free, ERR_IO, "Another split collective has begun on this file. End that one first.");
        Ok(Self(file))
    }
}

impl Report for Split {
    fn report(self, bytes: u64) -> Result<()> {
        self.0.get()?.split.set(Some(bytes));
        Ok(())
    }
}

fn at_offset(file: &File, offset: i64, data: Result<Data>) -> Access {
    file.check_seekable()?;
    Ok((natural(offset, ERR_ARG, "The offset")? as u64, data?))
}

fn at_own_pointer(
    file: &File,
    data: Result<Data>,
    transfer: fn(&File, Access) -> Result<u64>,
) -> Result<u64> {
    let bytes = transfer(file, at_offset(file, file.own_pointer.get() as i64, data.clone()))?;
    let (view, data) = (file.view.borrow(), data?);
    // After a short read MPI moves the pointer by what was asked for. MPICH does so only in a view with gaps.
    let len = view.len_in_file(&data, if view.has_gaps() { data.len() as u64 } else { bytes });
    file.own_pointer.update(|offset| offset + len / view.unit());
    Ok(bytes)
}

pub fn at<D: Direction>(
    file: Handle<File>,
    offset: i64,
    buffer: Buffer,
    count: i64,
    datatype: Type,
    out: impl Report,
) -> Result<()> {
    let file = file.get()?;
    out.report(alone::<D>(&file, at_offset(&file, offset, Data::new(buffer, count, datatype)))?)
}

pub fn at_all<D: Direction>(
    file: Handle<File>,
    offset: i64,
    buffer: Buffer,
    count: i64,
    datatype: Type,
    out: impl Report,
) -> Result<()> {
    let file = file.get()?;
    out.report(collectively::<D>(&file, at_offset(&file, offset, Data::new(buffer, count, datatype)))?)
}

pub fn next<D: Direction>(
    file: Handle<File>,
    buffer: Buffer,
    count: i64,
    datatype: Type,
    out: impl Report,
) -> Result<()> {
    out.report(at_own_pointer(&*file.get()?, Data::new(buffer, count, datatype), alone::<D>)?)
}

pub fn next_all<D: Direction>(
    file: Handle<File>,
    buffer: Buffer,
    count: i64,
    datatype: Type,
    out: impl Report,
) -> Result<()> {
    out.report(at_own_pointer(&*file.get()?, Data::new(buffer, count, datatype), collectively::<D>)?)
}

/// At the shared pointer, in rank order.
pub fn ordered<D: Direction>(
    file: Handle<File>,
    buffer: Buffer,
    count: i64,
    datatype: Type,
    out: impl Report,
) -> Result<()> {
    let (file, data) = (file.get()?, Data::new(buffer, count, datatype));
    let items = data.clone().and_then(|data| D::check(&file).and(file.view.borrow().items_in(&data)));
    let own = together(&file.comm, items)?.to_le_bytes();
    let all = collective::run(&file.comm, async |link| collective::allgather_bytes(link, &own).await)?;
    let start = file.shared_pointer.agree(&file.comm)?;
    let end_of =
        |ranks| start + all.as_chunks().0.iter().take(ranks).copied().map(u64::from_le_bytes).sum::<u64>();
    file.shared_pointer.set(end_of(file.comm.group.len()));
    out.report(collectively::<D>(&file, Ok((end_of(file.comm.rank), data?)))?)
}

/// At the shared pointer, in the order of arrival.
pub fn shared<D: Direction>(
    file: Handle<File>,
    buffer: Buffer,
    count: i64,
    datatype: Type,
    out: impl Report,
) -> Result<()> {
    let (file, data) = (file.get()?, Data::new(buffer, count, datatype)?);
    D::check(&file)?;
    let items = file.view.borrow().items_in(&data)?;
    out.report(alone::<D>(&file, Ok((file.shared_pointer.advance(&file.comm, items)?, data)))?)
}

pub fn begin_at<D: Direction>(
    file: Handle<File>,
    offset: i64,
    buffer: Buffer,
    count: i64,
    datatype: Type,
) -> Result<()> {
    at_all::<D>(file, offset, buffer, count, datatype, Split::begin(file)?)
}

pub fn begin_next<D: Direction>(
    file: Handle<File>,
    buffer: Buffer,
    count: i64,
    datatype: Type,
) -> Result<()> {
    next_all::<D>(file, buffer, count, datatype, Split::begin(file)?)
}

pub fn begin_ordered<D: Direction>(
    file: Handle<File>,
    buffer: Buffer,
    count: i64,
    datatype: Type,
) -> Result<()> {
    ordered::<D>(file, buffer, count, datatype, Split::begin(file)?)
}

pub fn end(file: Handle<File>, _: Buffer, status: Statuses) -> Result<()> {
    let bytes = file.get()?.split.take();
    status.report(bytes.ok_or_else(|| Error::new(ERR_IO, "No split collective has begun on this file."))?)
}
