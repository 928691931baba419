//! Requests. They have a table of their own, so that making one allocates nothing.

pub mod complete;
pub mod generalized;
mod state;

use std::rc::Rc;

pub use state::{Outcome, State};

use crate::abi::{Handles, Section, Slot};
use crate::constants::{ERR_COUNT, ERR_REQUEST, REQUEST_NULL};
use crate::error::{Error, Result, bail, natural};
use crate::global::Global;
use crate::handle::Handle;

const NULL: Handle<Request> = Handle::new(REQUEST_NULL);
/// A send that was complete at once takes no entry. Its handle is this and its [`serial`].
const SENT: i32 = 0x6c00_0000;
const SERIALS: i32 = (1 << 26) - 1;
const FIRST_HANDLE: i32 = i32::MIN | REQUEST_NULL;

static TABLE: Global<Table> = Global::new(Table { entries: Vec::new(), vacant: Vec::new() });
static LATEST_SERIAL: Global<i32> = Global::new(0);

struct Table {
    entries: Vec<Option<Request>>,
    vacant: Vec<usize>,
}

pub struct Request {
    state: State,
    /// What `MPI_Start` does, if the request is persistent.
    start: Option<Rc<dyn Fn() -> State>>,
    sections: Vec<Section>,
    /// How many calls have returned other requests since this one was started or last looked at.
    passes: usize,
    serial: i32,
}

/// Numbers an operation as it begins.
#[inline(always)]
fn serial() -> i32 {
    LATEST_SERIAL.with(|latest| {
        *latest = (*latest + 1) & SERIALS;
        *latest
    })
}

/// How many operations have begun since this one.
fn age(handle: Handle<Request>) -> i32 {
    let serial =
        if is_sent(handle) { handle.raw() } else { with(handle, |request| request.serial).unwrap_or(0) };
    LATEST_SERIAL.with(|latest| latest.wrapping_sub(serial) & SERIALS)
}

/// The request of a send that is complete already.
#[inline(always)]
pub fn sent() -> Handle<Request> {
    Handle::new(SENT | serial())
}

#[inline(always)]
fn is_sent(handle: Handle<Request>) -> bool {
    handle.raw() & !SERIALS == SENT
}

#[inline(always)]
fn position(handle: Handle<Request>) -> usize {
    handle.raw().wrapping_sub(FIRST_HANDLE) as u32 as usize
}

/// `visit` must not call the program.
#[inline(always)]
fn with<R>(handle: Handle<Request>, visit: impl FnOnce(&mut Request) -> R) -> Result<R> {
    let visited = TABLE.with(|table| table.entries.get_mut(position(handle))?.as_mut().map(visit));
    visited.ok_or_else(|| {
        let detail = format!("{:#010x} names no request. It has completed, or was never made.", handle.raw());
        Error::new(ERR_REQUEST, detail)
    })
}

#[inline(always)]
fn insert(request: Request) -> Handle<Request> {
    TABLE.with(|table| {
        let position = table.vacant.pop().unwrap_or_else(|| {
            assert!(table.entries.len() < 1 << 26, "the program has leaked 2^26 requests");
            table.entries.push(None);
            table.entries.len() - 1
        });
        table.entries[position] = Some(request);
        Handle::new(FIRST_HANDLE + position as i32)
    })
}

#[inline(always)]
fn remove(handle: Handle<Request>) -> Option<Request> {
    TABLE.with(|table| {
        table.vacant.push(position(handle));
        table.entries[position(handle)].take()
    })
}

#[inline(always)]
fn take_state(handle: Handle<Request>) -> Result<State> {
    with(handle, |request| std::mem::replace(&mut request.state, State::Inactive))
}

/// Gives the program a request for an operation that has begun.
#[inline(always)]
pub fn give(state: State, out: Slot<Request>) -> Result<()> {
    out.set(insert(Request { state, start: None, sections: Vec::new(), passes: 0, serial: serial() }))
}

pub fn give_persistent(out: Slot<Request>, start: impl Fn() -> State + 'static) -> Result<()> {
    out.set(insert(Request {
        state: State::Inactive,
        start: Some(Rc::new(start)),
        sections: Vec::new(),
        passes: 0,
        serial: 0,
    }))
}

/// Keeps a Fortran array section's copy for as long as the request may use it.
pub fn keep_section(handle: Handle<Request>, mut section: Section) {
    // A request with no entry is a send that needs it no more.
    let _ = with(handle, |request| {
        // A flush completes a one-sided call too, so its result cannot wait for the request.
        if matches!(request.state, State::Done(_)) {
            section.copy_out();
        }
        request.sections.push(section);
    });
}

fn start_one(handle: Handle<Request>) -> Result<()> {
    let start = with(handle, |request| match (&request.state, &request.start) {
        (State::Inactive, Some(start)) => {
            request.sections.iter_mut().for_each(Section::copy_in);
            Ok(start.clone())
        }
        _ => bail!(ERR_REQUEST, "Only a persistent request that is not active can be started."),
    })??;
    let state = start();
    with(handle, |request| (request.state, request.passes, request.serial) = (state, 0, serial()))
}

pub fn start(request: Slot<Request>) -> Result<()> {
    start_one(request.handle()?)
}

pub fn startall(count: i32, requests: Handles<Request>) -> Result<()> {
    (0..natural(count, ERR_COUNT, "The count")?).try_for_each(|index| start_one(requests.get(index)?))
}

pub fn cancel(request: Slot<Request>) -> Result<()> {
    let handle = request.handle()?;
    if is_sent(handle) {
        return Ok(());
    }
    let targets = with(handle, |request| match &request.state {
        State::Receiving(receiving) => (Some(receiving.request()), None),
        State::Awaited(receive) => (Some(*receive), None),
        State::Generalized(generalized) => (None, Some(generalized.clone())),
        _ => (None, None),
    })?;
    targets.0.into_iter().for_each(regrow_rank::cancel);
    targets.1.map_or(Ok(()), |generalized| generalized.cancel())
}

pub fn request_free(slot: Slot<Request>) -> Result<()> {
    let handle = slot.handle()?;
    if !is_sent(handle) {
        match take_state(handle)? {
            // The program will still complete it, by a copy of the handle.
            State::Generalized(generalized) if generalized.abandon() => {
                with(handle, |request| request.state = State::Generalized(generalized))?;
            }
            state => state.abandon(remove(handle).map(|request| request.sections).unwrap_or_default())?,
        }
    }
    slot.set(NULL)
}
