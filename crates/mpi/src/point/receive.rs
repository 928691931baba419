//! Receiving, alone or together with a send.

use std::rc::Rc;

use regrow_rank::Pattern;

use super::send::Send;
use super::{Incoming, truncated};
use crate::abi::{Buffer, Section, Slot, Statuses};
use crate::comm::Comm;
use crate::datatype::{Data, Datatype};
use crate::error::Result;
use crate::handle::Handle;
use crate::progress;
use crate::request::{self, Outcome, Request, State};
use crate::status::Status;

type Type = Handle<Datatype>;

/// A receive whose arguments have been checked.
struct Receive {
    data: Data,
    pattern: Option<Pattern>,
    comm: Rc<Comm>,
}

/// A receive that has been posted.
pub struct Receiving {
    incoming: Incoming,
    comm: Rc<Comm>,
}

impl Receive {
    #[inline(always)]
    fn new(
        buffer: Buffer,
        count: i64,
        datatype: Type,
        from: i32,
        tag: i32,
        comm: Handle<Comm>,
    ) -> Result<Self> {
        let comm = comm.get()?;
        Ok(Self {
            data: Data::new(buffer, count, datatype)?,
            pattern: super::pattern(&comm, from, tag)?,
            comm,
        })
    }

    #[inline(always)]
    fn post(&self) -> State {
        let Some(pattern) = self.pattern else { return State::Done(Outcome::of(Status::FROM_NOBODY)) };
        State::Receiving(Receiving { incoming: Incoming::post(pattern, &self.data), comm: self.comm.clone() })
    }
}

impl Receiving {
    pub fn request(&self) -> regrow_rank::Request {
        self.incoming.request
    }

    #[inline(always)]
    pub fn wait(self) -> Outcome {
        let matched = progress::wait(self.request());
        self.finish(matched)
    }

    #[inline(always)]
    pub fn finish(self, matched: regrow_rank::Status) -> Outcome {
        let capacity = self.incoming.capacity;
        let status = super::status(&self.comm, matched);
        let mismatch = self.incoming.mismatch(status.bytes);
        super::to_self::note_received(matched.source);
        match mismatch {
            Some(error) => Outcome { status, error: Some(error.on(&self.comm)) },
            None => Outcome::of_receive(status, capacity, &self.comm),
        }
    }

    /// Lets the receive complete with nobody to see its status.
    pub fn abandon(self, mut sections: Vec<Section>) {
        if !self.incoming.is_scattered() && sections.is_empty() {
            return regrow_rank::forget(self.request());
        }
        progress::spawn(async move {
            progress::completion(self.request()).await;
            drop(self);
            sections.iter_mut().for_each(Section::copy_out);
        });
    }
}

impl Outcome {
    #[inline(always)]
    pub(super) fn of_receive(status: Status, capacity: usize, comm: &Rc<Comm>) -> Self {
        let error = (status.bytes > capacity as u64).then(|| truncated(status.bytes, capacity).on(comm));
        Self { status: Status { bytes: status.bytes.min(capacity as u64), ..status }, error }
    }
}

pub fn recv(
    buffer: Buffer,
    count: i64,
    datatype: Type,
    from: i32,
    tag: i32,
    comm: Handle<Comm>,
    status: Statuses,
) -> Result<()> {
    Receive::new(buffer, count, datatype, from, tag, comm)?.post().wait().report(status)
}

pub fn irecv(
    buffer: Buffer,
    count: i64,
    datatype: Type,
    from: i32,
    tag: i32,
    comm: Handle<Comm>,
    out: Slot<Request>,
) -> Result<()> {
    request::give(Receive::new(buffer, count, datatype, from, tag, comm)?.post(), out)
}

pub fn recv_init(
    buffer: Buffer,
    count: i64,
    datatype: Type,
    from: i32,
    tag: i32,
    comm: Handle<Comm>,
    out: Slot<Request>,
) -> Result<()> {
    let receive = Receive::new(buffer, count, datatype, from, tag, comm)?;
    request::give_persistent(out, move || receive.post())
}

/// The send has its copy before the receive is posted, so the two may share a buffer.
fn exchange(send: Send, receive: Receive) -> State {
    send.standard();
    receive.post()
}

pub fn sendrecv(
    outgoing: Buffer,
    send_count: i64,
    send_type: Type,
    to: i32,
    send_tag: i32,
    incoming: Buffer,
    count: i64,
    datatype: Type,
    from: i32,
    tag: i32,
    comm: Handle<Comm>,
    status: Statuses,
) -> Result<()> {
    let send = Send::new(outgoing, send_count, send_type, to, send_tag, comm)?;
    exchange(send, Receive::new(incoming, count, datatype, from, tag, comm)?).wait().report(status)
}

pub fn isendrecv(
    outgoing: Buffer,
    send_count: i64,
    send_type: Type,
    to: i32,
    send_tag: i32,
    incoming: Buffer,
    count: i64,
    datatype: Type,
    from: i32,
    tag: i32,
    comm: Handle<Comm>,
    out: Slot<Request>,
) -> Result<()> {
    let send = Send::new(outgoing, send_count, send_type, to, send_tag, comm)?;
    request::give(exchange(send, Receive::new(incoming, count, datatype, from, tag, comm)?), out)
}

pub fn sendrecv_replace(
    buffer: Buffer,
    count: i64,
    datatype: Type,
    to: i32,
    send_tag: i32,
    from: i32,
    tag: i32,
    comm: Handle<Comm>,
    status: Statuses,
) -> Result<()> {
    sendrecv(buffer, count, datatype, to, send_tag, buffer, count, datatype, from, tag, comm, status)
}

pub fn isendrecv_replace(
    buffer: Buffer,
    count: i64,
    datatype: Type,
    to: i32,
    send_tag: i32,
    from: i32,
    tag: i32,
    comm: Handle<Comm>,
    out: Slot<Request>,
) -> Result<()> {
    isendrecv(buffer, count, datatype, to, send_tag, buffer, count, datatype, from, tag, comm, out)
}
