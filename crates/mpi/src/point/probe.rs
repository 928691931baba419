//! Probing, and matched probes.

use std::rc::Rc;

use regrow_rank::Pattern;

use crate::abi::{Buffer, Out, Slot, Statuses};
use crate::comm::Comm;
use crate::constants::{ERR_REQUEST, MESSAGE_NO_PROC, MESSAGE_NULL};
use crate::datatype::{Data, Datatype};
use crate::error::Result;
use crate::handle::{Handle, object};
use crate::progress;
use crate::request::{self, Outcome, Request, State};
use crate::status::Status;

/// What a matched probe found. It has been received, since nothing else may match it.
pub struct Message {
    payload: Vec<u8>,
    status: Status,
    comm: Rc<Comm>,
}

object!(Message, "message", MESSAGE_NULL, ERR_REQUEST, |_| None);

type Search = fn(Pattern) -> Option<regrow_rank::Status>;

const WAIT: Search = |pattern| Some(progress::probe(pattern));
const LOOK: Search = |pattern| {
    progress::poll_background();
    regrow_rank::try_probe(pattern)
};

/// Whether there is a message. If `claim` is given, the message is taken and its handle put there.
fn find(
    search: Search,
    from: i32,
    tag: i32,
    comm: Handle<Comm>,
    claim: Option<Slot<Message>>,
    out: Statuses,
) -> Result<bool> {
    let comm = comm.get()?;
    let Some(pattern) = super::pattern(&comm, from, tag)? else {
        out.set(Status::FROM_NOBODY);
        claim.map_or(Ok(()), |claim| claim.set(Handle::new(MESSAGE_NO_PROC)))?;
        return Ok(true);
    };
    let Some(found) = search(pattern) else {
        claim.map_or(Ok(()), |claim| claim.set(Handle::NULL))?;
        return Ok(false);
    };
    let status = super::status(&comm, found);
    out.set(status);
    if let Some(claim) = claim {
        // No earlier message has this source and tag, or the probe would have found that one.
        let exact = Pattern { source: Some(found.source), tag: Some(found.tag), ..pattern };
        let mut payload = vec![0; found.len as usize];
        // SAFETY: `payload` outlives the wait.
        progress::wait(unsafe { regrow_rank::receive(exact, payload.as_mut_ptr(), payload.len()) });
        super::to_self::note_received(found.source);
        claim.create(Message { payload, status, comm })?;
    }
    Ok(true)
}

pub fn probe(from: i32, tag: i32, comm: Handle<Comm>, status: Statuses) -> Result<()> {
    find(WAIT, from, tag, comm, None, status).map(drop)
}

pub fn iprobe(from: i32, tag: i32, comm: Handle<Comm>, flag: Out, status: Statuses) -> Result<()> {
    flag.set(find(LOOK, from, tag, comm, None, status)?)
}

pub fn mprobe(
    from: i32,
    tag: i32,
    comm: Handle<Comm>,
    message: Slot<Message>,
    status: Statuses,
) -> Result<()> {
    find(WAIT, from, tag, comm, Some(message), status).map(drop)
}

pub fn improbe(
    from: i32,
    tag: i32,
    comm: Handle<Comm>,
    flag: Out,
    message: Slot<Message>,
    status: Statuses,
) -> Result<()> {
    flag.set(find(LOOK, from, tag, comm, Some(message), status)?)
}

fn deliver(slot: Slot<Message>, data: &Data) -> Result<Outcome> {
    if slot.handle()?.raw() == MESSAGE_NO_PROC {
        slot.set(Handle::NULL)?;
        return Ok(Outcome::of(Status::FROM_NOBODY));
    }
    let message = slot.handle()?.get()?;
    slot.free()?;
    data.unpack(&message.payload);
    Ok(Outcome::of_receive(message.status, data.len(), &message.comm))
}

pub fn mrecv(
    buffer: Buffer,
    count: i64,
    datatype: Handle<Datatype>,
    message: Slot<Message>,
    status: Statuses,
) -> Result<()> {
    deliver(message, &Data::new(buffer, count, datatype)?)?.report(status)
}

pub fn imrecv(
    buffer: Buffer,
    count: i64,
    datatype: Handle<Datatype>,
    message: Slot<Message>,
    out: Slot<Request>,
) -> Result<()> {
    request::give(State::Done(deliver(message, &Data::new(buffer, count, datatype)?)?), out)
}
