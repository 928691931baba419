//! The buffers that a program attaches for buffered sends. The sender log takes their place, so they are only given back.

use std::cell::Cell;

use crate::abi::{Buffer, Out, Slot, sentinel};
use crate::comm::Comm;
use crate::constants::{ERR_ARG, ERR_BUFFER};
use crate::error::{Result, ensure, natural};
use crate::global::Global;
use crate::handle::Handle;
use crate::request::{self, Request};

/// An address and a size.
#[derive(Default)]
pub struct Attached(Cell<Option<(usize, usize)>>);

static OF_PROCESS: Global<Attached> = Global::new(Attached(Cell::new(None)));

impl Attached {
    fn attach(&self, buffer: Buffer, size: i64) -> Result<()> {
        let is_automatic = sentinel::is_automatic(buffer.address());
        let size = if is_automatic { 0 } else { natural(size, ERR_ARG, "The size")? };
        ensure!(self.0.get().is_none(), ERR_BUFFER, "A buffer is attached already. Detach that one first.");
        self.0.set((is_automatic || size > 0).then(|| (buffer.address().expose_provenance(), size)));
        Ok(())
    }

    fn detach(&self, address: Out, size: Out) -> Result<()> {
        let attached = self.0.take().unwrap_or_default();
        address.set(attached.0.cast_signed())?;
        size.set(attached.1)
    }
}

pub fn buffer_attach(buffer: Buffer, size: i64) -> Result<()> {
    OF_PROCESS.with(|attached| attached.attach(buffer, size))
}

pub fn buffer_detach(address: Out, size: Out) -> Result<()> {
    OF_PROCESS.with(|attached| attached.detach(address, size))
}

pub fn buffer_flush() -> Result<()> {
    Ok(())
}

pub fn buffer_iflush(out: Slot<Request>) -> Result<()> {
    out.set(request::sent())
}

pub fn comm_attach_buffer(comm: Handle<Comm>, buffer: Buffer, size: i64) -> Result<()> {
    comm.get()?.attached.attach(buffer, size)
}

pub fn comm_detach_buffer(comm: Handle<Comm>, address: Out, size: Out) -> Result<()> {
    comm.get()?.attached.detach(address, size)
}

pub fn comm_flush_buffer(comm: Handle<Comm>) -> Result<()> {
    comm.get().map(drop)
}

pub fn comm_iflush_buffer(comm: Handle<Comm>, out: Slot<Request>) -> Result<()> {
    comm.get().and_then(|_| buffer_iflush(out))
}
