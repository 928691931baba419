//! Sending. The sender log takes a copy, so every mode but the synchronous one is complete at once.

use regrow_rank::Address;

use crate::abi::{Buffer, Slot};
use crate::comm::Comm;
use crate::datatype::{Data, Datatype};
use crate::error::Result;
use crate::handle::Handle;
use crate::progress;
use crate::request::{self, Request, State};

type Type = Handle<Datatype>;

/// A send whose arguments have been checked.
pub(super) struct Send {
    data: Data,
    address: Option<Address>,
}

impl Send {
    #[inline(always)]
    pub fn new(
        buffer: Buffer,
        count: i64,
        datatype: Type,
        to: i32,
        tag: i32,
        comm: Handle<Comm>,
    ) -> Result<Self> {
        let address = super::address(&*comm.get()?, to, tag)?;
        Ok(Self { data: Data::new(buffer, count, datatype)?, address })
    }

    #[inline(always)]
    pub fn standard(&self) {
        match (self.address, self.data.contiguous()) {
            (Some(address), Some(_)) => regrow_rank::send_bytes(address, &self.data.packed()),
            (Some(address), None) => regrow_rank::send(address, &self.data),
            (None, _) => {}
        }
    }

    fn synchronous(&self) -> Option<regrow_rank::Request> {
        Some(regrow_rank::send_synchronous(self.address?, &self.data))
    }

    fn start_synchronous(&self) -> State {
        let Some((request, address)) = self.synchronous().zip(self.address) else { return State::DONE };
        super::to_self::note_started(request, address.to);
        State::Sending(request)
    }
}

pub fn send(buffer: Buffer, count: i64, datatype: Type, to: i32, tag: i32, comm: Handle<Comm>) -> Result<()> {
    Send::new(buffer, count, datatype, to, tag, comm)?.standard();
    Ok(())
}

pub fn ssend(
    buffer: Buffer,
    count: i64,
    datatype: Type,
    to: i32,
    tag: i32,
    comm: Handle<Comm>,
) -> Result<()> {
    if let Some(request) = Send::new(buffer, count, datatype, to, tag, comm)?.synchronous() {
        progress::wait(request);
    }
    Ok(())
}

pub fn isend(
    buffer: Buffer,
    count: i64,
    datatype: Type,
    to: i32,
    tag: i32,
    comm: Handle<Comm>,
    out: Slot<Request>,
) -> Result<()> {
    send(buffer, count, datatype, to, tag, comm)?;
    out.set(request::sent())
}

pub fn issend(
    buffer: Buffer,
    count: i64,
    datatype: Type,
    to: i32,
    tag: i32,
    comm: Handle<Comm>,
    out: Slot<Request>,
) -> Result<()> {
    request::give(Send::new(buffer, count, datatype, to, tag, comm)?.start_synchronous(), out)
}

pub fn send_init(
    buffer: Buffer,
    count: i64,
    datatype: Type,
    to: i32,
    tag: i32,
    comm: Handle<Comm>,
    out: Slot<Request>,
) -> Result<()> {
    let send = Send::new(buffer, count, datatype, to, tag, comm)?;
    request::give_persistent(out, move || {
        send.standard();
        State::DONE
    })
}

pub fn ssend_init(
    buffer: Buffer,
    count: i64,
    datatype: Type,
    to: i32,
    tag: i32,
    comm: Handle<Comm>,
    out: Slot<Request>,
) -> Result<()> {
    let send = Send::new(buffer, count, datatype, to, tag, comm)?;
    request::give_persistent(out, move || send.start_synchronous())
}
